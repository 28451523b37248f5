//! Opening one HTTP/2 connection.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rand::seq::SliceRandom;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_util::task::AbortOnDropHandle;

use crate::coalescing::CoalescingSocket;
use crate::error::format_error_chain;
use crate::traffic::{Traffic, count_traffic};
use crate::{Body, BoxError, NetError, TlsClientConfig};

/// Large enough that a share or an answer is one frame, which the receiver does not copy.
pub const MAX_HTTP2_FRAME_BYTES: u32 = 256 << 10;

const READ_BUFFER_BYTES: usize = 32 << 10;
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
/// Covers name resolution and the TCP and TLS handshakes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
/// A connection with an open request is pinged after this long without a received frame.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(2);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(6);

pub(crate) struct Connection {
    pub sender: SendRequest<Body>,
    /// Opens the streams, and would wait forever on a server that allows none. Open streams do not need it.
    _dispatcher: AbortOnDropHandle<hyper::Result<()>>,
}

/// Disables Nagle's algorithm and adds a read buffer, without which rustls makes one system call per 4 KiB.
pub fn prepare_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(READ_BUFFER_BYTES, socket))
}

pub(crate) async fn open_connection(
    address: &str,
    tls: TlsClientConfig,
    traffic: Arc<Traffic>,
) -> Result<Connection, NetError> {
    let reason = match tokio::time::timeout(CONNECT_TIMEOUT, perform_handshakes(address, tls, traffic)).await {
        Ok(Ok(connection)) => return Ok(connection),
        Ok(Err(error)) => format_error_chain(&*error),
        Err(_) => format!("timed out after {CONNECT_TIMEOUT:?}"),
    };
    Err(NetError::Connect { address: address.into(), reason })
}

async fn perform_handshakes(
    address: &str,
    tls: TlsClientConfig,
    traffic: Arc<Traffic>,
) -> Result<Connection, BoxError> {
    let socket = count_traffic(prepare_socket(connect_socket(address).await?)?, traffic);
    let stream = TlsConnector::from(tls.config).connect(tls.server_name, socket).await?;
    let (sender, dispatcher) = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_HTTP2_FRAME_BYTES)
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_TIMEOUT)
        .handshake(TokioIo::new(CoalescingSocket::new(stream)))
        .await?;
    // A connection error also fails every open request, which reports it.
    Ok(Connection { sender, _dispatcher: AbortOnDropHandle::new(tokio::spawn(dispatcher)) })
}

/// Connects to a random address of the host, so that one DNS name spreads new clients over several servers.
async fn connect_socket(address: &str) -> io::Result<TcpStream> {
    let mut candidates: Vec<_> = tokio::net::lookup_host(address).await?.collect();
    candidates.shuffle(&mut rand::rng());
    race_connections(candidates, TcpStream::connect).await
}

/// Returns the first connection to succeed. The next attempt starts on a failure or after [`NEXT_ADDRESS_DELAY`].
async fn race_connections<T, F: Future<Output = io::Result<T>>>(
    mut candidates: Vec<SocketAddr>,
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::Error::other("the host has no address");
    loop {
        attempts.extend(candidates.pop().map(&connect));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(socket)) => return Ok(socket),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(NEXT_ADDRESS_DELAY), if !candidates.is_empty() => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn silent_and_refusing_addresses_are_skipped() {
        let [accepting, refusing, silent] = [1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let connect_mock = |address| async move {
            if address == silent {
                std::future::pending::<()>().await;
            }
            if address == refusing { Err(io::ErrorKind::ConnectionRefused.into()) } else { Ok(address) }
        };
        assert_eq!(race_connections(vec![accepting, refusing, silent], connect_mock).await.unwrap(), accepting);
        let error = race_connections(vec![refusing, refusing], connect_mock).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
