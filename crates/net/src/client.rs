//! An HTTP/2 client for one server.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Request, Response, Uri};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::client::conn::http2::SendRequest;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::connection::{Connection, open_connection};
use crate::tls::ANONYMOUS_SERVER_NAME;
use crate::{Body, FrameStream, NetError, TlsClientConfig, Traffic, create_body, read_body, read_frames};

/// Requests fail at once for this long after a failed connection attempt, so a dead server costs little CPU.
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
/// hyper's queue is unbounded, and keeps a cancelled request until the server allows another stream.
const MAX_UNSENT_REQUESTS: usize = 256;
const MAX_ERROR_BODY_BYTES: usize = 16 << 10;

/// One connection, opened on first use and reopened after a failure. Clones share it.
///
/// A dead server is detected within 8 s. A live server that withholds its reply is not: the caller sets the timeout.
/// Dropping a request's future resets its stream. A request that may have reached the server is never repeated.
#[derive(Clone)]
pub struct HttpClient(Arc<Shared>);

struct Shared {
    address: String,
    tls: TlsClientConfig,
    traffic: Arc<Traffic>,
    unsent_request_permits: Arc<Semaphore>,
    connection: Mutex<Option<watch::Receiver<ConnectionState>>>,
}

enum ConnectionState {
    Connecting,
    Open(Connection),
    Failed { error: NetError, failed_at: Instant },
}

impl HttpClient {
    /// `address` is `host:port`. Performs no I/O.
    pub fn new(address: impl Into<String>, tls: &TlsClientConfig) -> Self {
        Self::with_traffic(address, tls, Arc::default())
    }

    /// Like [`HttpClient::new`], adding the bytes of every connection to `traffic`.
    pub fn with_traffic(address: impl Into<String>, tls: &TlsClientConfig, traffic: Arc<Traffic>) -> Self {
        Self(Arc::new(Shared {
            address: address.into(),
            tls: tls.clone(),
            traffic,
            unsent_request_permits: Arc::new(Semaphore::new(MAX_UNSENT_REQUESTS)),
            connection: Mutex::new(None),
        }))
    }

    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// Opens the connection now, unless it is open.
    pub async fn connect(&self) -> Result<(), NetError> {
        self.get_sender().await.map(drop)
    }

    /// Returns the body of a 2xx reply; any other status is [`NetError::Status`].
    pub async fn get(&self, path: &str, max_reply_bytes: usize) -> Result<Bytes, NetError> {
        let request = Request::get(path).body(create_body(Bytes::new()))?;
        read_body(self.send_checked(request).await?, max_reply_bytes).await
    }

    /// Returns the body of a 2xx reply; any other status is [`NetError::Status`].
    pub async fn post(&self, path: &str, body: Bytes, max_reply_bytes: usize) -> Result<Bytes, NetError> {
        let request = Request::post(path).body(create_body(body))?;
        read_body(self.send_checked(request).await?, max_reply_bytes).await
    }

    /// Like [`HttpClient::post`], for a reply made by [`crate::create_frame_body`].
    pub async fn post_streaming(
        &self,
        path: &str,
        body: Bytes,
        max_frame_bytes: usize,
    ) -> Result<FrameStream, NetError> {
        let request = Request::post(path).body(create_body(body))?;
        Ok(read_frames(self.send_checked(request).await?, max_frame_bytes))
    }

    /// Sends `request`, whose URI is a path and query, and returns the reply whatever its status.
    pub async fn send(&self, mut request: Request<Body>) -> Result<Response<Incoming>, NetError> {
        let mut uri_parts = std::mem::take(request.uri_mut()).into_parts();
        uri_parts.scheme = Some(http::uri::Scheme::HTTPS);
        uri_parts.authority = Some(http::uri::Authority::from_static(ANONYMOUS_SERVER_NAME));
        *request.uri_mut() = Uri::from_parts(uri_parts).map_err(http::Error::from)?;
        let permit = self.0.unsent_request_permits.clone().acquire_owned().await;
        let request = request.map(|body| attach_guard(body, permit));

        let mut error = match self.get_sender().await?.try_send_request(request).await {
            Ok(response) => return Ok(response),
            Err(error) => error,
        };
        // hyper returns the request if the connection closed before any of it was written.
        let Some(request) = error.take_message() else { return Err(NetError::from_transport(error.into_error())) };
        self.get_sender().await?.send_request(request).await.map_err(NetError::from_transport)
    }

    /// Like [`HttpClient::send`], but a status other than 2xx is [`NetError::Status`].
    pub async fn send_checked(&self, request: Request<Body>) -> Result<Incoming, NetError> {
        let response = self.send(request).await?;
        let status = response.status();
        if status.is_success() {
            return Ok(response.into_body());
        }
        let body = read_body(response.into_body(), MAX_ERROR_BODY_BYTES).await.unwrap_or_default();
        Err(NetError::Status { status, message: String::from_utf8_lossy(&body).into_owned() })
    }

    async fn get_sender(&self) -> Result<SendRequest<Body>, NetError> {
        let mut connection = self.get_or_start_connection();
        let state = connection.wait_for(|state| !matches!(state, ConnectionState::Connecting)).await;
        match state.as_deref() {
            Ok(ConnectionState::Open(Connection { sender, .. })) => Ok(sender.clone()),
            Ok(ConnectionState::Failed { error, .. }) => Err(error.clone()),
            _ => Err(NetError::Connect { address: self.0.address.clone(), reason: "the runtime stopped".into() }),
        }
    }

    /// The attempt runs in its own task: concurrent requests share it, and cancelling one does not abort it.
    fn get_or_start_connection(&self) -> watch::Receiver<ConnectionState> {
        let mut current = self.0.connection.lock();
        if let Some(connection) = &*current {
            let is_usable = match &*connection.borrow() {
                ConnectionState::Connecting => connection.has_changed().is_ok(),
                ConnectionState::Open(Connection { sender, .. }) => !sender.is_closed(),
                ConnectionState::Failed { failed_at, .. } => failed_at.elapsed() < RECONNECT_DELAY,
            };
            if is_usable {
                return connection.clone();
            }
        }
        let (state_sender, connection) = watch::channel(ConnectionState::Connecting);
        let (address, tls, traffic) = (self.0.address.clone(), self.0.tls.clone(), self.0.traffic.clone());
        tokio::spawn(async move {
            state_sender.send_replace(match open_connection(&address, tls, traffic).await {
                Ok(connection) => ConnectionState::Open(connection),
                Err(error) => ConnectionState::Failed { error, failed_at: Instant::now() },
            });
        });
        current.insert(connection).clone()
    }
}

/// Returns a body that drops `guard` when it has been sent or discarded.
fn attach_guard(body: Body, guard: impl Send + 'static) -> Body {
    let body = body.inspect_err(move |_| {
        let _captured = &guard;
    });
    body.boxed_unsync()
}

impl fmt::Debug for HttpClient {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("HttpClient").field(&self.0.address).finish()
    }
}
