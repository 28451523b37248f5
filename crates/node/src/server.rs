//! Listening sockets and connection admission. Client addresses are dropped at `accept`, so nothing can log them.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio_util::task::TaskTracker;
use tpir_net::BufferedSocket;

use crate::Limits;
use crate::certificates::{Certificates, ClientKind};
use crate::connection::HttpService;
use crate::monitoring::ConnectionMetrics;

/// The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Handshakes allowed above `max_connections`, so that other nodes can connect to a full server.
const RESERVED_PEER_HANDSHAKES: usize = 256;

#[derive(Clone, Copy)]
pub(crate) enum Transport {
    Tls,
    Plaintext,
}

pub(crate) fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    let listener = socket.bind(address).and_then(|()| socket.listen(ACCEPT_BACKLOG));
    listener.with_context(|| format!("cannot listen on {address}"))
}

/// Leaves file descriptors for other nodes and for the store, which stops if it cannot create a file.
fn compute_max_connections(limits: &Limits) -> usize {
    let configured_count = u64::from(limits.max_connections.get());
    let open_file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_connections =
        (open_file_limit / 4 * 3).saturating_sub(RESERVED_PEER_HANDSHAKES as u64).clamp(1, configured_count);
    if max_connections < configured_count {
        tracing::info!(max_connections, open_file_limit, "the limit on open files lowers max_connections");
    }
    max_connections as usize
}

pub(crate) struct Server {
    pub connection_tasks: TaskTracker,
    service: HttpService,
    certificates: Arc<Certificates>,
    metrics: ConnectionMetrics,
    anonymous_permits: Semaphore,
    reserved_permits: Semaphore,
}

impl Server {
    pub fn new(
        service: HttpService,
        certificates: Arc<Certificates>,
        metrics: ConnectionMetrics,
        limits: &Limits,
    ) -> Self {
        Self {
            connection_tasks: TaskTracker::new(),
            service,
            certificates,
            metrics,
            anonymous_permits: Semaphore::new(compute_max_connections(limits)),
            reserved_permits: Semaphore::new(RESERVED_PEER_HANDSHAKES),
        }
    }

    /// Runs until dropped.
    pub async fn accept_connections(self: Arc<Self>, listener: TcpListener, transport: Transport) {
        loop {
            match listener.accept().await {
                Ok((socket, _)) => drop(self.connection_tasks.spawn(self.clone().track_connection(socket, transport))),
                Err(error) if error.kind() == std::io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn track_connection(self: Arc<Self>, socket: TcpStream, transport: Transport) {
        self.metrics.accepted.inc();
        self.metrics.open.inc();
        if let Err(error) = self.run_connection(socket, transport).await {
            self.metrics.handshake_failures.inc();
            tracing::debug!(%error, "TLS handshake failed");
        }
        self.metrics.open.dec();
    }

    async fn run_connection(&self, stream: TcpStream, transport: Transport) -> Result<()> {
        let (socket, driver) = BufferedSocket::new(stream)?;
        // The first bytes have usually arrived. Yielding polls for them now instead of after a scan server's poll delay.
        tokio::task::yield_now().await;
        driver.run_connection(pin!(self.handle_connection(socket, transport))).await
    }

    async fn handle_connection(&self, socket: BufferedSocket, transport: Transport) -> Result<()> {
        let anonymous_permit = self.anonymous_permits.try_acquire();
        let is_full = anonymous_permit.is_err();
        match (anonymous_permit.or_else(|_| self.reserved_permits.try_acquire()), transport) {
            (Ok(_permit), Transport::Plaintext) if !is_full => {
                self.service.serve_connection(socket, ClientKind::Browser).await?;
                return Ok(());
            }
            (Ok(permit), Transport::Tls) => {
                let handshake = self.certificates.accept_tls(socket, is_full);
                if let Some((stream, kind)) = tokio::time::timeout(self.service.read_timeout, handshake).await?? {
                    let _permit = (!matches!(kind, ClientKind::Peer(_))).then_some(permit);
                    // Each of hyper's states would otherwise have room for the 1 KiB stream.
                    if self.service.serve_connection(Box::new(stream), kind).await.is_ok() {
                        return Ok(());
                    }
                }
            }
            _ => {}
        }
        self.metrics.rejected.inc();
        Ok(())
    }
}
