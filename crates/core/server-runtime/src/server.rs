//! Listening sockets and connection admission. Only a [`ClientId`] outlasts `accept`, so nothing can log an address.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::BoxFuture;
use rustix::net::{RecvFlags, recv};
use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::server::TlsStream;
use tokio_util::task::TaskTracker;
use tpir_transport::tls::PEER_SERVER_NAME;
use tpir_transport::{BufferedSocket, ClientId, SocketDriver, read_tcp_info};

use crate::certificates::{Access, Certificates, ClientKind, get_expiry_timestamp};
use crate::client_limiter::{ConnectionReservation, LimitExceeded};
use crate::connection::{CloseReason, HttpService};
use crate::connection_table::{ConnectionSlot, ConnectionTable};
use crate::gate::{Gate, GatePass, SheddingMode};
use crate::monitoring::{ConnectionMetrics, Monitoring};
use crate::trusted_proxy::{ClientSource, read_proxy_header};
use crate::{Limits, PeerIdentity};

/// The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;
/// Replies beyond this wait in the process rather than in the kernel, so that admission sees a full network.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 256 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Handshakes allowed above `max_connections`, so that other nodes can connect to a full server.
const RESERVED_PEER_HANDSHAKES: usize = 256;
/// Bounds the file descriptors and the memory that the holder of a relay's key can occupy.
const MAX_LINK_COUNT: usize = 512;
/// A full table may evict a handshake that is older, so that silent connections cannot hold every slot.
const HANDSHAKE_PROTECTION_TIME: Duration = Duration::from_secs(2);
/// Covers a browser's hello with a hybrid key share.
const MAX_HELLO_BYTES: usize = 4096;

/// The connection of a relay that has authenticated itself.
pub type LinkStream = Box<TlsStream<BufferedSocket>>;
/// Serves a relay link until it closes. It must end soon after the node's shutdown token is cancelled.
pub type LinkHandler = Box<dyn Fn(LinkStream) -> BoxFuture<'static, ()> + Send + Sync>;

#[derive(Clone, Copy)]
pub(crate) enum Transport {
    Tls,
    Plaintext,
}

pub(crate) fn bind_listener(address: SocketAddr) -> Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    let listener = socket.bind(address).and_then(|()| socket.listen(ACCEPT_BACKLOG));
    listener.with_context(|| format!("cannot listen on {address}"))
}

/// Leaves file descriptors for other nodes and for the store, which stops if it cannot create a file.
pub(crate) fn compute_max_connections(limits: &Limits) -> usize {
    let configured_count = u64::from(limits.max_connections.get());
    let open_file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let max_connections =
        (open_file_limit / 4 * 3).saturating_sub(RESERVED_PEER_HANDSHAKES as u64).clamp(1, configured_count);
    if max_connections < configured_count {
        tracing::info!(max_connections, open_file_limit, "the limit on open files lowers max_connections");
    }
    max_connections as usize
}

/// Returns whether a whole TLS record has arrived on `stream` and lacks [`PEER_SERVER_NAME`]. A node sends its hello in one
/// record. Without this shortcut, shedding connections can take all the CPU time that the admitted ones need.
fn has_anonymous_hello(stream: &TcpStream) -> bool {
    let mut buffer = [0; MAX_HELLO_BYTES];
    let Ok((byte_count, _)) = recv(stream, &mut buffer, RecvFlags::PEEK) else { return false };
    let [_, _, _, high, low, ref payload @ ..] = buffer[..byte_count] else { return false };
    let record = payload.get(..u16::from_be_bytes([high, low]).into());
    record.is_some_and(|record| !record.windows(PEER_SERVER_NAME.len()).any(|name| name == PEER_SERVER_NAME.as_bytes()))
}

pub(crate) struct Server {
    pub connection_tasks: TaskTracker,
    service: HttpService,
    link_handler: Option<LinkHandler>,
    link_permits: Semaphore,
    certificates: Arc<Certificates>,
    metrics: ConnectionMetrics,
    anonymous_connections: Arc<ConnectionTable>,
    gate: Gate,
    reserved_permits: Arc<Semaphore>,
    /// Bounds the sockets of unauthenticated clients, including those that have lost their slot and are about to close.
    socket_permits: Arc<Semaphore>,
}

enum Admission {
    AnyClient(ConnectionSlot, GatePass),
    PeerOnly(OwnedSemaphorePermit),
}

impl Server {
    pub fn new(
        service: HttpService,
        link_handler: Option<LinkHandler>,
        certificates: Arc<Certificates>,
        monitoring: &Monitoring,
        max_connections: usize,
    ) -> Self {
        let metrics = monitoring.connection_metrics.clone();
        let is_relay = certificates.own_identity == PeerIdentity::Relay;
        let shedding_mode = if is_relay { SheddingMode::Refuse } else { SheddingMode::Reset };
        Self {
            connection_tasks: TaskTracker::new(),
            anonymous_connections: ConnectionTable::new(max_connections, metrics.evicted.clone()),
            gate: Gate::new(monitoring.load_controller.clone(), monitoring.egress.clone(), shedding_mode),
            reserved_permits: Arc::new(Semaphore::new(RESERVED_PEER_HANDSHAKES)),
            socket_permits: Arc::new(Semaphore::new(max_connections + RESERVED_PEER_HANDSHAKES)),
            service,
            link_handler,
            link_permits: Semaphore::new(MAX_LINK_COUNT),
            certificates,
            metrics,
        }
    }

    /// Runs until dropped.
    pub async fn monitor_link(self: Arc<Self>) {
        self.gate.monitor_link().await;
    }

    /// Runs until dropped.
    pub async fn accept_connections(self: Arc<Self>, listener: TcpListener, transport: Transport) {
        loop {
            match listener.accept().await {
                Ok((stream, address)) => {
                    self.start_connection(stream, self.service.proxies.identify_source(address.ip()), transport).await
                }
                Err(error) if error.kind() == std::io::ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// `source` is `None` if the connection starts with a PROXY protocol header.
    async fn start_connection(self: &Arc<Self>, stream: TcpStream, source: Option<ClientSource>, transport: Transport) {
        self.metrics.accepted.inc();
        // The limits on each client come first, so that a refused connection evicts nobody and adds no load.
        let Ok(client_reservation) = self.admit_client(source) else {
            _ = stream.set_zero_linger();
            self.metrics.rejected.inc();
            return;
        };
        // The gate measures a connection's own network path, which for a proxy says nothing about its clients.
        let client = match source {
            Some(ClientSource::Connection(client)) => client,
            _ => ClientId::create_unique(),
        };
        let Some(admission) = self.admit_connection(&stream, client, transport) else {
            self.metrics.rejected.inc();
            return;
        };
        if matches!(&admission, Admission::AnyClient(_, pass) if pass.refuses_requests()) {
            self.metrics.rejected.inc();
        }
        // After an admission, this waits only for tasks that are already closing their sockets.
        let mut socket_permit = self.socket_permits.clone().acquire_owned().await.ok();
        let server = self.clone();
        self.connection_tasks.spawn(async move {
            let _client_reservation = client_reservation;
            server.metrics.open.inc();
            match server.run_connection(stream, transport, source, admission, &mut socket_permit).await {
                Ok(CloseReason::Finished) => {}
                Ok(CloseReason::Rejected) => _ = server.metrics.rejected.inc(),
                Ok(CloseReason::WriteTimeout) => _ = server.metrics.write_timeouts.inc(),
                Err(error) => {
                    server.metrics.handshake_failures.inc();
                    tracing::debug!(%error, "TLS handshake failed");
                }
            }
            server.metrics.open.dec();
        });
    }

    fn admit_client(&self, source: Option<ClientSource>) -> Result<Option<ConnectionReservation>, LimitExceeded> {
        match (&self.service.client_limiter, source) {
            (Some(limiter), Some(ClientSource::Connection(client))) => limiter.admit_connection(client),
            _ => Ok(None),
        }
    }

    fn admit_connection(&self, stream: &TcpStream, client: ClientId, transport: Transport) -> Option<Admission> {
        let now = Instant::now();
        if self.anonymous_connections.is_short_of_slots() {
            self.service.evict_slow_anonymous_connections(now);
        }
        let admit_client = |pass| Some(Admission::AnyClient(self.anonymous_connections.admit_connection(now)?, pass));
        match (
            self.gate.admit_connection(client, read_tcp_info(stream).unwrap_or_default(), now).and_then(admit_client),
            transport,
        ) {
            (Some(admission), _) => Some(admission),
            (None, Transport::Tls) if has_anonymous_hello(stream) => {
                // A failure only costs the packets of an orderly close.
                _ = stream.set_zero_linger();
                None
            }
            (None, Transport::Tls) => {
                Some(Admission::PeerOnly(self.reserved_permits.clone().try_acquire_owned().ok()?))
            }
            (None, Transport::Plaintext) => None,
        }
    }

    /// Releases `admission` and `socket_permit` as soon as the client has authenticated as a node.
    async fn run_connection(
        &self,
        stream: TcpStream,
        transport: Transport,
        source: Option<ClientSource>,
        admission: Admission,
        socket_permit: &mut Option<OwnedSemaphorePermit>,
    ) -> Result<CloseReason> {
        let (socket, driver) = BufferedSocket::new(stream)?;
        let connection = pin!(self.handle_connection(socket, &driver, transport, source, admission, socket_permit));
        driver.run_connection(connection).await
    }

    async fn handle_connection(
        &self,
        mut socket: BufferedSocket,
        driver: &SocketDriver,
        transport: Transport,
        source: Option<ClientSource>,
        admission: Admission,
        socket_permit: &mut Option<OwnedSemaphorePermit>,
    ) -> Result<CloseReason> {
        let (mut client, peer_permit) = match admission {
            Admission::AnyClient(slot, pass) => (Some((slot, pass)), None),
            Admission::PeerOnly(permit) => (None, Some(permit)),
        };
        let (source, _client_reservation) = match source {
            Some(source) => (source, None),
            None => {
                // A proxy sends the header at once, and the connection cannot be evicted until then.
                let header = tokio::time::timeout(HANDSHAKE_PROTECTION_TIME, read_proxy_header(&mut socket));
                let source = ClientSource::Connection(header.await??);
                let Ok(reservation) = self.admit_client(Some(source)) else {
                    driver.reset_on_close();
                    return Ok(CloseReason::Rejected);
                };
                (source, reservation)
            }
        };
        driver.set_egress(client.as_ref().map(|(_, pass)| (self.gate.egress.clone(), pass.client)));
        if let Transport::Plaintext = transport {
            return Ok(self.service.serve_connection(socket, driver, ClientKind::Browser, source, client).await);
        }
        let peers_only = match &client {
            Some((_, pass)) => !self.gate.wait_for_turn(pass).await,
            None => true,
        };
        let handshake = self.certificates.accept_tls(socket, peers_only);
        let eviction = client.as_ref().map(async |(slot, _)| {
            tokio::time::sleep(HANDSHAKE_PROTECTION_TIME).await;
            slot.mark_idle(Instant::now() + self.service.read_timeout);
            slot.signals.abort_token.cancelled().await;
        });
        let accepted = tokio::select! {
            biased;
            result = tokio::time::timeout(self.service.read_timeout, handshake) => result??,
            Some(()) = futures::future::OptionFuture::from(eviction) => None,
        };
        let Some((stream, access)) = accepted else {
            driver.reset_on_close();
            return Ok(CloseReason::Rejected);
        };
        drop(peer_permit);
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let peer = access.get_peer_key().zip(certificate.map(get_expiry_timestamp).transpose()?);
        let revocation =
            peer.map(|(key, expiry_timestamp)| Box::pin(self.certificates.wait_until_invalid(key, expiry_timestamp)));
        if revocation.is_some() {
            (client, *socket_permit) = (None, None);
            driver.set_egress(None);
        }
        // Each of hyper's states would otherwise have room for the 1 KiB stream.
        let stream = Box::new(stream);
        let serve_client = async {
            match access {
                Access::Http(kind) => self.service.serve_connection(stream, driver, kind, source, client).await,
                Access::RelayLink(_) => self.serve_link(stream).await,
            }
        };
        Ok(tokio::select! {
            biased;
            Some(()) = futures::future::OptionFuture::from(revocation) => CloseReason::Rejected,
            reason = serve_client => reason,
        })
    }

    async fn serve_link(&self, stream: LinkStream) -> CloseReason {
        let (Some(handler), Ok(_permit)) = (&self.link_handler, self.link_permits.try_acquire()) else {
            return CloseReason::Rejected;
        };
        handler(stream).await;
        CloseReason::Finished
    }
}
