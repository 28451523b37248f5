//! One HTTP/2 connection. It uses h2 directly, because hyper's client adds two tasks and three channels to a request.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use h2::client::{Builder, SendRequest};
use h2::{Ping, PingPong, Reason};
use http::{Request, Response};
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsConnector;

use crate::dial::connect_socket;
use crate::traffic::{Traffic, count_traffic};
use crate::{BoxError, BufferedSocket, NetError, ReplyBody, SocketDriver, TlsClientConfig};

/// Large enough that a share or an answer is one frame, which the receiver does not copy.
pub const MAX_HTTP2_FRAME_BYTES: u32 = 256 << 10;

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// Applies until the server's settings arrive. RFC 9113 recommends that servers allow at least this many.
const INITIAL_MAX_STREAM_COUNT: usize = 100;
/// Covers name resolution and the TCP and TLS handshakes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection is pinged if it receives nothing for this long after a request has started or was seen open.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(6);

/// A request's body. h2 drops it, and so releases the permit, when it has been sent or discarded.
pub(crate) struct RequestData {
    pub bytes: Bytes,
    pub _permit: OwnedSemaphorePermit,
}

impl Buf for RequestData {
    fn remaining(&self) -> usize {
        self.bytes.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes
    }

    fn advance(&mut self, byte_count: usize) {
        self.bytes.advance(byte_count);
    }
}

/// The connection closes when this handle has been dropped and no request is open.
pub(crate) struct Connection {
    sender: SendRequest<RequestData>,
    activity: Arc<Activity>,
}

#[derive(Default)]
struct Activity {
    /// Notified when a request starts or the [`Connection`] is dropped.
    changed: Notify,
    is_handle_dropped: AtomicBool,
    /// Every open request holds a clone.
    request_token: Arc<()>,
}

impl Connection {
    pub fn accepts_requests(&mut self) -> bool {
        !matches!(self.sender.poll_ready(&mut Context::from_waker(Waker::noop())), Poll::Ready(Err(_)))
    }

    /// Queues a request and returns the future of its reply. After an error, none of the request has been sent.
    pub fn start_request(
        &self,
        request: Request<()>,
        body: RequestData,
    ) -> Result<impl Future<Output = Result<Response<ReplyBody>, NetError>> + use<>, NetError> {
        // One handle may queue only one request beyond the server's limit on streams.
        let (response, mut stream) = self.sender.clone().send_request(request, false)?;
        // If this fails, so does `response`.
        let _ = stream.send_data(body, true);
        let request_token = self.activity.request_token.clone();
        self.activity.changed.notify_one();
        // An explicit reset discards the unsent data of a cancelled request, provided that its stream has opened.
        let stream = scopeguard::guard(stream, |mut stream| stream.send_reset(Reason::CANCEL));
        Ok(async move {
            let response = response.await?;
            drop(scopeguard::ScopeGuard::into_inner(stream));
            Ok(response.map(|stream| ReplyBody { stream, _request_token: request_token }))
        })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.activity.is_handle_dropped.store(true, Ordering::Release);
        self.activity.changed.notify_one();
    }
}

/// Connects, passes the handle to `on_open` and runs the connection until it closes. Returns an error only if
/// `on_open` has not been called; a later one fails every open request instead.
pub(crate) async fn run_connection(
    address: &str,
    tls: TlsClientConfig,
    traffic: Arc<Traffic>,
    on_open: impl FnOnce(Connection),
) -> Result<(), BoxError> {
    let deadline = Instant::now() + CONNECT_TIMEOUT;
    let describe_timeout = |_| format!("timed out after {CONNECT_TIMEOUT:?}");
    let stream = timeout_at(deadline, connect_socket(address)).await.map_err(describe_timeout)??;
    let (socket, driver) = BufferedSocket::new(stream)?;
    let run_protocols = pin!(async {
        let handshake = TlsConnector::from(tls.config).connect(tls.server_name, count_traffic(socket, traffic));
        let stream = timeout_at(deadline, handshake).await.map_err(describe_timeout)??;
        // This does not wait for the server.
        let (sender, mut connection) = Builder::new()
            .enable_push(false)
            .initial_max_send_streams(INITIAL_MAX_STREAM_COUNT)
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_HTTP2_FRAME_BYTES)
            .max_header_list_size(MAX_HEADER_BYTES)
            .handshake(Box::new(stream))
            .await?;
        let ping_pong = connection.ping_pong().expect("this is the first call");
        let activity = Arc::<Activity>::default();
        on_open(Connection { sender, activity: activity.clone() });
        tokio::select! {
            biased;
            _ = &mut connection => {}
            () = wait_until_unusable(ping_pong, &activity, &driver) => {}
        }
        Ok(())
    });
    driver.run_connection(run_protocols).await
}

/// Returns when the server misses a ping, or when it keeps an abandoned connection open by withholding its window.
async fn wait_until_unusable(mut ping_pong: PingPong, activity: &Activity, driver: &SocketDriver) {
    let has_open_request = || Arc::strong_count(&activity.request_token) > 1;
    let has_handle = || !activity.is_handle_dropped.load(Ordering::Acquire);
    while has_handle() || has_open_request() {
        if has_handle() && !has_open_request() {
            activity.changed.notified().await;
        }
        let received_bytes = driver.get_received_bytes();
        sleep(KEEP_ALIVE_INTERVAL).await;
        if driver.get_received_bytes() == received_bytes
            && !matches!(timeout(KEEP_ALIVE_TIMEOUT, ping_pong.ping(Ping::opaque())).await, Ok(Ok(_)))
        {
            return;
        }
    }
}
