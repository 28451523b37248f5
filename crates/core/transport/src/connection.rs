//! One HTTP/2 connection. It uses h2 directly, because hyper's client adds two tasks and three channels to a request.

use std::future::{pending, poll_fn};
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::future::OptionFuture;
use h2::client::{Builder, ResponseFuture, SendRequest};
use h2::{Ping, PingPong, Reason, SendStream};
use http::{Request, Response, StatusCode};
use tokio::sync::{Notify, OwnedSemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use crate::dial::{connect_any_address, resolve_address, wait_until_name_moves};
use crate::frame_limiter::{FrameCredit, FrameLimiter};
use crate::lost_path::wait_until_path_is_lost;
use crate::stall::UploadProgress;
use crate::traffic::{Traffic, count_traffic};
use crate::{BoxError, BufferedSocket, NetError, ReplyBody, SocketDriver, TlsClientConfig, hash_certificate_key};

/// Large enough that a share or an answer is one frame, which the receiver does not copy.
pub const MAX_HTTP2_FRAME_BYTES: u32 = 256 << 10;

const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
const MAX_HEADER_BYTES: u32 = 16 << 10;
/// Applies until the server's settings arrive. RFC 9113 recommends that servers allow at least this many.
const INITIAL_MAX_STREAM_COUNT: usize = 100;
/// A resolver waits 5 s by default for each name server that is down, and has up to three.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(20);
/// Covers the TCP and TLS handshakes.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection is pinged if it receives nothing for this long after a request has started or was seen open.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(6);
/// An upload that delivers less within [`KEEP_ALIVE_TIMEOUT`] does not excuse a missed ping.
const MIN_MOVED_BYTES: u64 = 32 << 10;
const STREAM_LIMIT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// These show that the connection has reached another server than the intended one. A node of another role lacks the route.
const WRONG_SERVER_STATUSES: [StatusCode; 2] = [StatusCode::MISDIRECTED_REQUEST, StatusCode::NOT_FOUND];

/// A request's body. h2 drops it, and so releases the permit, when it has been sent or discarded.
pub(crate) struct RequestData {
    pub bytes: Bytes,
    pub progress: Option<UploadProgress>,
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
        if let Some(progress) = &self.progress {
            progress.record_progress();
        }
    }
}

/// The settings and counters that a client's successive connections share.
pub(crate) struct Link {
    pub address: String,
    /// Equals `address` until [`crate::HttpClient::redirect_connections`] changes it.
    pub dialed_address: watch::Sender<String>,
    /// `None` if each connection resolves `dialed_address`.
    pub socket_addresses: Option<Arc<[SocketAddr]>>,
    /// `None` for HTTP/2 without TLS, which only a relay on a loopback address offers.
    pub tls: Option<TlsClientConfig>,
    /// Given by the client's creator, and possibly shared with other clients.
    pub shared_traffic: Arc<Traffic>,
    pub traffic: Arc<Traffic>,
    /// See [`crate::HttpClient::for_slow_link`].
    pub is_slow: bool,
    /// Of the first connection.
    pub tcp_handshake_duration: OnceLock<Duration>,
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
    /// Notified when a request starts while no other is open.
    resumed: Notify,
    is_handle_dropped: AtomicBool,
    /// Whether a ping is overdue.
    is_unresponsive: AtomicBool,
    /// Whether new requests need a new connection, because this one has reached the wrong server.
    is_retired: AtomicBool,
    /// Whether a request has started since the name was last resolved.
    has_new_request: AtomicBool,
    /// The number of [`StreamSlot`]s.
    stream_count: AtomicUsize,
    slot_released: Notify,
    frame_credit: Arc<FrameCredit>,
    /// Notified when the server breaks the protocol in a way that h2 accepts.
    violated: Notify,
}

impl Activity {
    fn retire(&self) {
        self.is_retired.store(true, Ordering::Release);
    }
}

/// Counts one request against the server's limit on streams.
pub(crate) struct StreamSlot(Arc<Activity>);

impl StreamSlot {
    pub fn record_chunk(&self, byte_count: usize) {
        self.0.frame_credit.record_chunk(byte_count);
    }
}

impl Drop for StreamSlot {
    fn drop(&mut self) {
        self.0.stream_count.fetch_sub(1, Ordering::AcqRel);
        self.0.slot_released.notify_one();
    }
}

/// A request whose reply has not started. Dropping it resets the stream.
struct OpenRequest {
    stream: SendStream<RequestData>,
    unsent_body: Option<RequestData>,
    is_answered: bool,
}

impl OpenRequest {
    /// h2 sends everything that is queued on an unopened stream, even after a reset. It assigns capacity only to an
    /// open stream, so the body is queued only then.
    fn poll_response(
        &mut self,
        response: &mut ResponseFuture,
        context: &mut Context,
    ) -> Poll<Result<Response<h2::RecvStream>, h2::Error>> {
        if let Some(body) = self.unsent_body.take_if(|body| {
            body.bytes.is_empty() || self.stream.capacity() > 0 || self.stream.poll_capacity(context).is_ready()
        }) {
            // If this fails, so does `response`.
            let _ = self.stream.send_data(body, true);
        }
        Pin::new(response).poll(context).map_ok(|response| {
            self.is_answered = true;
            // The server may reply before it has granted any capacity.
            if let Some(body) = self.unsent_body.take() {
                let _ = self.stream.send_data(body, true);
            }
            response
        })
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        // The headers may still be in h2's queue, so the permit goes there too.
        if let Some(body) = self.unsent_body.take() {
            let _ = self.stream.send_data(RequestData { bytes: Bytes::new(), ..body }, false);
        }
        if !self.is_answered {
            self.stream.send_reset(Reason::CANCEL);
        }
    }
}

impl Connection {
    pub fn accepts_requests(&mut self) -> bool {
        !self.activity.is_unresponsive.load(Ordering::Acquire)
            && !self.activity.is_retired.load(Ordering::Acquire)
            && !matches!(self.sender.poll_ready(&mut Context::from_waker(Waker::noop())), Poll::Ready(Err(_)))
    }

    pub fn retire(&self) {
        self.activity.retire();
    }

    /// Returns a future that sends the request once the server allows another stream, and awaits the reply.
    pub fn send_request(
        &self,
        request: Request<()>,
        body: RequestData,
    ) -> impl Future<Output = Result<Response<ReplyBody>, NetError>> + use<> {
        let (mut sender, activity) = (self.sender.clone(), self.activity.clone());
        async move {
            let slot = acquire_stream_slot(&mut sender, activity).await?;
            let (mut response, mut stream) = { sender }.send_request(request, false)?;
            stream.reserve_capacity(body.bytes.len().min(1));
            let mut request = OpenRequest { stream, unsent_body: Some(body), is_answered: false };
            let response = poll_fn(|context| {
                // h2 queues these without a limit, and no server of this system sends one.
                if let Poll::Ready(Some(Ok(_))) = response.poll_informational(context) {
                    slot.0.violated.notify_one();
                    return Poll::Ready(Err(NetError::Transport("the server sent an informational response".into())));
                }
                request.poll_response(&mut response, context).map_err(NetError::from)
            });
            let response = response.await?;
            if WRONG_SERVER_STATUSES.contains(&response.status()) {
                slot.0.retire();
            }
            Ok(response.map(|stream| ReplyBody { stream, slot, timer: None, byte_counter: None }))
        }
    }
}

/// Waits here and not in h2's queue, from which a cancelled request cannot be removed.
async fn acquire_stream_slot(
    sender: &mut SendRequest<RequestData>,
    activity: Arc<Activity>,
) -> Result<StreamSlot, NetError> {
    loop {
        let max_count = sender.current_max_send_streams();
        let increment = |count: usize| (count < max_count).then_some(count + 1);
        if let Ok(count) = activity.stream_count.fetch_update(Ordering::AcqRel, Ordering::Acquire, increment) {
            activity.frame_credit.record_request();
            activity.has_new_request.store(true, Ordering::Release);
            activity.changed.notify_one();
            if count == 0 {
                activity.resumed.notify_one();
            }
            // Several slots may have become free on one notification.
            if count + 1 < max_count {
                activity.slot_released.notify_one();
            }
            return Ok(StreamSlot(activity));
        }
        // h2 gives no notification when the limit rises or the connection fails.
        let _ = timeout(STREAM_LIMIT_CHECK_INTERVAL, activity.slot_released.notified()).await;
        poll_fn(|context| sender.poll_ready(context)).await?;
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
pub(crate) async fn run_connection(link: &Link, on_open: impl FnOnce(Connection)) -> Result<(), BoxError> {
    let mut addresses = link.dialed_address.subscribe();
    let address = addresses.borrow_and_update().clone();
    tokio::select! {
        biased;
        _ = addresses.changed() => Err("the server's address has changed".into()),
        result = run_connection_to(&address, link, on_open) => result,
    }
}

async fn run_connection_to(address: &str, link: &Link, on_open: impl FnOnce(Connection)) -> Result<(), BoxError> {
    let candidates = timeout(RESOLUTION_TIMEOUT, resolve_address(address, link.socket_addresses.as_deref())).await;
    let candidates = candidates.map_err(|_| format!("name resolution timed out after {RESOLUTION_TIMEOUT:?}"))??;
    let started_at = Instant::now();
    let deadline = started_at + CONNECT_TIMEOUT;
    let describe_timeout = |_| format!("timed out after {CONNECT_TIMEOUT:?}");
    let (stream, peer_address) =
        timeout_at(deadline, connect_any_address(candidates)).await.map_err(describe_timeout)??;
    link.tcp_handshake_duration.get_or_init(|| started_at.elapsed());
    let (socket, driver) = BufferedSocket::new(stream)?;
    let run_protocols = pin!(async {
        let socket = count_traffic(count_traffic(socket, link.traffic.clone()), link.shared_traffic.clone());
        let (stream, revocation) = match &link.tls {
            None => (Either::Left(socket), None),
            Some(tls) => {
                let handshake = TlsConnector::from(tls.config.clone()).connect(tls.server_name.clone(), socket);
                let stream = timeout_at(deadline, handshake).await.map_err(describe_timeout)??;
                let revocation = match (&tls.revocations, stream.get_ref().1.peer_certificates()) {
                    (Some(revocations), Some([certificate, ..])) => {
                        Some((revocations, hash_certificate_key(certificate)?))
                    }
                    _ => None,
                };
                (Either::Right(stream), revocation)
            }
        };
        if revocation.is_some_and(|(revocations, key)| revocations.contains(&key)) {
            return Err("the server's certificate is revoked".into());
        }
        let activity = Arc::<Activity>::default();
        // This does not wait for the server.
        let (sender, mut connection) = Builder::new()
            .enable_push(false)
            .initial_max_send_streams(INITIAL_MAX_STREAM_COUNT)
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_HTTP2_FRAME_BYTES)
            .max_header_list_size(MAX_HEADER_BYTES)
            .handshake(Box::new(FrameLimiter::new(stream, activity.frame_credit.clone())))
            .await?;
        let ping_pong = connection.ping_pong().expect("this is the first call");
        on_open(Connection { sender, activity: activity.clone() });
        let follow_name = async {
            let was_used = || activity.has_new_request.swap(false, Ordering::AcqRel);
            wait_until_name_moves(address, peer_address, was_used).await;
            activity.retire();
            pending().await
        };
        tokio::select! {
            biased;
            () = activity.violated.notified() => {}
            _ = &mut connection => {}
            Some(()) = OptionFuture::from(revocation.as_ref().map(|(set, key)| set.wait_until_revoked(key))) => {}
            () = wait_until_unusable(ping_pong, &activity, &driver, link.is_slow) => {}
            () = wait_until_path_is_lost(&activity.resumed, &driver, peer_address) => {}
            // A reader has other endpoints, and must not query its resolver every second.
            () = follow_name, if !link.is_slow => {}
        }
        Ok(())
    });
    driver.run_connection(run_protocols).await
}

/// Returns when the server misses a ping, or when it keeps an abandoned connection open by withholding its window.
async fn wait_until_unusable(mut ping_pong: PingPong, activity: &Activity, driver: &SocketDriver, is_slow_link: bool) {
    let has_open_request = || activity.stream_count.load(Ordering::Acquire) > 0;
    let has_handle = || !activity.is_handle_dropped.load(Ordering::Acquire);
    while has_handle() || has_open_request() {
        if has_handle() && !has_open_request() {
            activity.changed.notified().await;
        }
        let received_bytes = driver.get_received_bytes();
        sleep(KEEP_ALIVE_INTERVAL).await;
        if driver.get_received_bytes() != received_bytes {
            continue;
        }
        let mut pong = pin!(ping_pong.ping(Ping::opaque()));
        loop {
            let (received_bytes, backlog) = (driver.get_received_bytes(), driver.read_tcp_info());
            // A paused server's kernel also accepts bytes, but only until its buffer is full.
            let is_backlog_moving = || {
                backlog.zip(driver.read_tcp_info()).is_some_and(|(before, after)| {
                    before.has_unacknowledged_bytes && after.delivered_bytes > before.delivered_bytes + MIN_MOVED_BYTES
                })
            };
            match timeout(KEEP_ALIVE_TIMEOUT, &mut pong).await {
                Ok(Ok(_)) => break,
                // The acknowledgment is behind a reply that is still arriving.
                Err(_) if has_open_request() && driver.get_received_bytes() != received_bytes => {}
                // The ping may be behind a request that is still leaving.
                Err(_) if has_open_request() && is_slow_link => activity.is_unresponsive.store(true, Ordering::Release),
                Err(_) if has_open_request() && is_backlog_moving() => {}
                Ok(Err(_)) | Err(_) => return,
            }
        }
        activity.is_unresponsive.store(false, Ordering::Release);
    }
}
