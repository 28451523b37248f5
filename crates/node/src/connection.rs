//! Serving HTTP on one established connection.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Method, Request, header};
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;
use tower_http::cors::{Any, CorsLayer};
use tower_http::timeout::TimeoutBody;

use crate::certificates::ClientKind;
use crate::{Limits, PeerIdentity};

const ANONYMOUS_STREAM_WINDOW_BYTES: u32 = 1 << 20;
const PEER_STREAM_WINDOW_BYTES: u32 = 8 << 20;
const STREAM_WINDOWS_PER_CONNECTION: u32 = 8;
const MAX_REQUESTS_PER_PEER_CONNECTION: u32 = 16_384;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(20);
const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(24 * 60 * 60);

pub(crate) struct HttpService {
    router: Router,
    browser_router: Router,
    anonymous_builder: Builder<TokioExecutor>,
    peer_builder: Builder<TokioExecutor>,
    pub read_timeout: Duration,
    idle_timeout: Duration,
    shutdown_token: CancellationToken,
}

impl HttpService {
    pub fn new(router: Router, limits: &Limits, shutdown_token: CancellationToken) -> Self {
        // Any origin may call: no route relies on cookies or other ambient credentials.
        let cors = CorsLayer::new()
            .allow_origin(Any)
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([header::CONTENT_TYPE])
            .max_age(PREFLIGHT_MAX_AGE);
        Self {
            browser_router: router.clone().layer(cors).with_state(()),
            // `with_state` builds each handler's service once instead of once per request.
            router: router.with_state(()),
            anonymous_builder: create_builder(limits.max_requests_per_connection.get(), ANONYMOUS_STREAM_WINDOW_BYTES),
            peer_builder: create_builder(MAX_REQUESTS_PER_PEER_CONNECTION, PEER_STREAM_WINDOW_BYTES),
            read_timeout: Duration::from_secs(limits.read_timeout_seconds.get().into()),
            idle_timeout: Duration::from_secs(limits.idle_timeout_seconds.get().into()),
            shutdown_token,
        }
    }

    /// Returns when the connection has closed. On shutdown or idle timeout, open requests complete first.
    pub async fn serve_connection<S>(&self, stream: S, kind: ClientKind)
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (builder, router, peer) = match kind {
            ClientKind::Peer(peer) => (&self.peer_builder, &self.router, peer),
            ClientKind::Native => (&self.anonymous_builder, &self.router, PeerIdentity::Anonymous),
            ClientKind::Browser => (&self.anonymous_builder, &self.browser_router, PeerIdentity::Anonymous),
        };
        let is_anonymous = peer == PeerIdentity::Anonymous;
        let has_new_request = AtomicBool::new(false);
        let service = hyper::service::service_fn(|mut request: Request<Incoming>| {
            has_new_request.store(true, Ordering::Relaxed);
            request.extensions_mut().insert(peer);
            router.clone().oneshot(request.map(|body| {
                if is_anonymous { Body::new(TimeoutBody::new(self.read_timeout, body)) } else { Body::new(body) }
            }))
        });
        let wait_until_idle = async {
            tokio::time::sleep(self.idle_timeout).await;
            while has_new_request.swap(false, Ordering::Relaxed) {
                tokio::time::sleep(self.idle_timeout).await;
            }
        };
        // Polling a token locks it, so each connection polls its own child.
        let shutdown_token = self.shutdown_token.child_token();
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            _ = &mut connection => return,
            () = shutdown_token.cancelled() => {}
            () = wait_until_idle, if is_anonymous => {}
        }
        connection.as_mut().graceful_shutdown();
        // An error here means that the client went away.
        let _ = connection.await;
    }
}

fn create_builder(max_request_count: u32, stream_window_bytes: u32) -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http1().timer(TokioTimer::new());
    builder
        .http2()
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .max_concurrent_streams(max_request_count)
        // After a stall, every open request may have been cancelled; the default of 20 would close the connection.
        .max_pending_accept_reset_streams(max_request_count as usize)
        .max_frame_size(tpir_net::MAX_HTTP2_FRAME_BYTES)
        .initial_stream_window_size(stream_window_bytes)
        .initial_connection_window_size(STREAM_WINDOWS_PER_CONNECTION * stream_window_bytes)
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_TIMEOUT);
    builder
}
