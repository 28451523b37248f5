//! An HTTP/2 client for one server.

use std::fmt;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Request, Response, Uri, header};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};

use crate::connection::{Connection, Link, MAX_HTTP2_FRAME_BYTES, RequestData, run_connection};
use crate::error::format_error_chain;
use crate::stall::{ReplyTimer, UploadProgress};
use crate::tls::ANONYMOUS_SERVER_NAME;
use crate::{BoxError, FrameStream, NetError, ReplyBody, TlsClientConfig, Traffic, read_body, read_frames};

/// Requests fail at once for this long after a failed connection attempt, so a dead server costs little CPU.
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// h2's queue is unbounded, and keeps the headers of a cancelled request until the socket accepts them.
const MAX_UNSENT_REQUESTS: usize = 256;
const MAX_ERROR_BODY_BYTES: usize = 16 << 10;

/// One connection, opened on first use and reopened after a failure. Clones share it.
///
/// A dead server is detected within 8 s. A live server that withholds its reply is not: the caller sets the timeout,
/// or uses [`HttpClient::with_stall_timeout`]. On Linux, a request on a connection that a NAT has forgotten fails within a second.
/// Dropping a request's future resets its stream; if the stream had not opened, the body is not sent.
/// A request that may have reached the server is never repeated.
///
/// A connection to the wrong server is retired: its open requests complete, and the next one resolves the name again. That
/// happens after status 421 or 404, and within a second once the name of a connection in use resolves to other addresses.
#[derive(Clone)]
pub struct HttpClient {
    shared: Arc<Shared>,
    stall_timeout: Option<Duration>,
}

struct Shared {
    link: Arc<Link>,
    unsent_request_permits: Arc<Semaphore>,
    state: Mutex<ConnectionState>,
    attempt_finished: Notify,
}

enum ConnectionState {
    Unused,
    Connecting,
    Open(Connection),
    Failed { error: NetError, failed_at: Instant, was_reset: bool },
}

impl HttpClient {
    /// `address` is `host:port`. Performs no I/O.
    pub fn new(address: impl Into<String>, tls: &TlsClientConfig) -> Self {
        Self::with_traffic(address, tls, Arc::default())
    }

    /// Like [`HttpClient::new`], adding the bytes of every connection to `traffic`.
    pub fn with_traffic(address: impl Into<String>, tls: &TlsClientConfig, traffic: Arc<Traffic>) -> Self {
        Self::from_parts(address.into(), None, Some(tls), traffic, false)
    }

    /// Like [`HttpClient::with_traffic`], for a link on which an upload can delay a ping for longer than its timeout.
    /// After a missed ping, new requests use a new connection, and open ones continue until their callers time out.
    /// The name is resolved only for a new connection.
    pub fn for_slow_link(address: impl Into<String>, tls: &TlsClientConfig, traffic: Arc<Traffic>) -> Self {
        Self::from_parts(address.into(), None, Some(tls), traffic, true)
    }

    pub(crate) fn from_parts(
        address: String,
        socket_addresses: Option<Arc<[SocketAddr]>>,
        tls: Option<&TlsClientConfig>,
        shared_traffic: Arc<Traffic>,
        is_slow: bool,
    ) -> Self {
        let shared = Arc::new(Shared {
            link: Arc::new(Link {
                dialed_address: watch::Sender::new(address.clone()),
                address,
                tls: tls.cloned(),
                shared_traffic,
                traffic: Arc::default(),
                is_slow,
                socket_addresses,
                tcp_handshake_duration: OnceLock::new(),
            }),
            unsent_request_permits: Arc::new(Semaphore::new(MAX_UNSENT_REQUESTS)),
            state: Mutex::new(ConnectionState::Unused),
            attempt_finished: Notify::new(),
        });
        Self { shared, stall_timeout: None }
    }

    /// Returns a client on the same connection. Each of its requests fails with [`NetError::Stalled`] once neither its
    /// body nor its reply has moved for `timeout`, however long the whole transfer takes.
    pub fn with_stall_timeout(&self, timeout: Duration) -> Self {
        Self { shared: self.shared.clone(), stall_timeout: Some(timeout) }
    }

    pub fn address(&self) -> &str {
        &self.shared.link.address
    }

    /// Makes the next request resolve the name again and open a new connection. Open requests continue.
    pub fn retire_connection(&self) {
        if let ConnectionState::Open(connection) = &*self.shared.state.lock() {
            connection.retire();
        }
    }

    /// Makes later connections dial `address`, and fails the open requests. [`HttpClient::address`] does not change.
    pub fn redirect_connections(&self, address: &str) {
        self.shared.link.dialed_address.send_replace(address.into());
        self.retire_connection();
    }

    /// Returns the TCP payload bytes that this client's connections have received, unfinished replies included.
    pub fn count_received_bytes(&self) -> u64 {
        self.shared.link.traffic.received.load(Ordering::Relaxed)
    }

    /// Returns the time that the first TCP handshake took, once one has completed. The server's process need not be running.
    pub fn get_tcp_handshake_duration(&self) -> Option<Duration> {
        self.shared.link.tcp_handshake_duration.get().copied()
    }

    /// Returns whether a connection is opening, or is open and accepts requests. Performs no I/O.
    pub fn is_connected(&self) -> bool {
        match &mut *self.shared.state.lock() {
            ConnectionState::Connecting => true,
            ConnectionState::Open(connection) => connection.accepts_requests(),
            ConnectionState::Unused | ConnectionState::Failed { .. } => false,
        }
    }

    /// Returns whether the server accepted the latest connection and reset it during the TLS handshake.
    pub fn was_handshake_reset(&self) -> bool {
        matches!(*self.shared.state.lock(), ConnectionState::Failed { was_reset: true, .. })
    }

    /// Opens the connection now, unless it is open.
    pub async fn connect(&self) -> Result<(), NetError> {
        self.use_connection(|_| ()).await
    }

    /// Returns the body of a 2xx reply; any other status is [`NetError::Status`].
    pub async fn get(&self, path: &str, max_reply_bytes: usize) -> Result<Bytes, NetError> {
        let request = Request::get(path).body(Bytes::new())?;
        read_body(self.send_checked(request).await?, max_reply_bytes).await
    }

    /// Returns the body of a 2xx reply; any other status is [`NetError::Status`].
    pub async fn post(&self, path: &str, body: Bytes, max_reply_bytes: usize) -> Result<Bytes, NetError> {
        let request = Request::post(path).body(body)?;
        read_body(self.send_checked(request).await?, max_reply_bytes).await
    }

    /// Like [`HttpClient::post`], for a reply made by [`crate::create_frame_body`].
    pub async fn post_streaming(
        &self,
        path: &str,
        body: Bytes,
        max_frame_bytes: usize,
    ) -> Result<FrameStream, NetError> {
        let request = Request::post(path).body(body)?;
        Ok(read_frames(self.send_checked(request).await?, max_frame_bytes))
    }

    /// Sends `request`, whose URI is a path and query or a whole URL, and returns the reply whatever its status.
    pub async fn send(&self, request: Request<Bytes>) -> Result<Response<ReplyBody>, NetError> {
        let Some(timeout) = self.stall_timeout else { return self.send_with_progress(request, None).await };
        let progress = UploadProgress::new();
        let mut response = tokio::select! {
            biased;
            response = self.send_with_progress(request, Some(progress.clone())) => response?,
            error = progress.wait_for_stall(timeout) => return Err(error),
        };
        response.body_mut().timer = Some(ReplyTimer::new(timeout));
        Ok(response)
    }

    async fn send_with_progress(
        &self,
        request: Request<Bytes>,
        progress: Option<UploadProgress>,
    ) -> Result<Response<ReplyBody>, NetError> {
        let (mut head, bytes) = request.into_parts();
        let mut uri_parts = head.uri.into_parts();
        uri_parts.scheme.get_or_insert(http::uri::Scheme::HTTPS);
        uri_parts.authority.get_or_insert(http::uri::Authority::from_static(ANONYMOUS_SERVER_NAME));
        head.uri = Uri::from_parts(uri_parts).map_err(http::Error::from)?;
        // This lets the server refuse an oversized body before it has arrived.
        if bytes.len() > MAX_HTTP2_FRAME_BYTES as usize {
            head.headers.insert(header::CONTENT_LENGTH, bytes.len().into());
        }
        let permit = self.shared.unsent_request_permits.clone().acquire_owned().await;
        let body = RequestData { bytes, progress, _permit: permit.expect("the semaphore is never closed") };
        self.use_connection(|connection| connection.send_request(Request::from_parts(head, ()), body)).await?.await
    }

    /// Like [`HttpClient::send`], but a status other than 2xx is [`NetError::Status`].
    pub async fn send_checked(&self, request: Request<Bytes>) -> Result<ReplyBody, NetError> {
        Ok(self.exchange_checked(request).await?.into_body())
    }

    /// Like [`HttpClient::send_checked`], with the reply's headers.
    pub async fn exchange_checked(&self, request: Request<Bytes>) -> Result<Response<ReplyBody>, NetError> {
        let response = self.send(request).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = read_body(response.into_body(), MAX_ERROR_BODY_BYTES).await.unwrap_or_default();
        Err(NetError::Status { status, message: String::from_utf8_lossy(&body).into_owned() })
    }

    /// Calls `action` with the open connection. A failed connection attempt is not repeated.
    async fn use_connection<T>(&self, action: impl FnOnce(&Connection) -> T) -> Result<T, NetError> {
        let mut has_waited = false;
        loop {
            let (attempt_finished, previous_state) = {
                let mut state = self.shared.state.lock();
                if let ConnectionState::Open(connection) = &mut *state
                    && (has_waited || connection.accepts_requests())
                {
                    return Ok(action(connection));
                }
                if let ConnectionState::Failed { error, failed_at, .. } = &*state
                    && (has_waited || failed_at.elapsed() < RECONNECT_DELAY)
                {
                    return Err(error.clone());
                }
                (self.shared.attempt_finished.notified(), std::mem::replace(&mut *state, ConnectionState::Connecting))
            };
            if !matches!({ previous_state }, ConnectionState::Connecting) {
                self.start_connection();
            }
            attempt_finished.await;
            has_waited = true;
        }
    }

    /// The attempt runs in its own task: concurrent requests share it, and cancelling one does not abort it.
    fn start_connection(&self) {
        let link = self.shared.link.clone();
        let mut attempt = ConnectionAttempt(Arc::downgrade(&self.shared));
        let process_id = std::process::id();
        tokio::spawn(async move {
            let result = {
                let mut connection = pin!(run_connection(&link, |connection| attempt.set_result(Ok(connection))));
                // The child of a `fork` would encrypt with the parent's keys and sequence numbers.
                let is_owner = || std::process::id() == process_id;
                poll_fn(|context| if is_owner() { connection.as_mut().poll(context) } else { Poll::Pending }).await
            };
            if let Err(error) = result {
                attempt.set_result(Err(error));
            }
        });
    }
}

/// Ends a client's [`ConnectionState::Connecting`] exactly once, at the latest when it is dropped.
struct ConnectionAttempt(Weak<Shared>);

impl ConnectionAttempt {
    fn set_result(&mut self, result: Result<Connection, BoxError>) {
        let Some(client) = std::mem::take(&mut self.0).upgrade() else { return };
        *client.state.lock() = match result {
            Ok(connection) => ConnectionState::Open(connection),
            Err(error) => ConnectionState::Failed {
                was_reset: (error.downcast_ref::<io::Error>())
                    .is_some_and(|error| matches!(error.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe)),
                error: NetError::Connect {
                    address: client.link.dialed_address.borrow().clone(),
                    reason: format_error_chain(&*error),
                },
                failed_at: Instant::now(),
            },
        };
        client.attempt_finished.notify_waiters();
    }
}

impl Drop for ConnectionAttempt {
    fn drop(&mut self) {
        self.set_result(Err("the runtime stopped".into()));
    }
}

impl fmt::Debug for HttpClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("HttpClient").field(&self.shared.link.address).finish()
    }
}
