//! Serving HTTP on one established connection.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Semaphore, TryAcquireError};
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;
use tower_http::cors::{Any, CorsLayer};
use tower_http::timeout::TimeoutBody;

use crate::buffer_budget::ConnectionUsage;
use crate::certificates::ClientKind;
use crate::client_policy::ClientPolicies;
use crate::{Limits, PeerIdentity};

const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(24 * 60 * 60);

pub(crate) struct HttpService {
    router: Router,
    browser_router: Router,
    policies: ClientPolicies,
    pub read_timeout: Duration,
    idle_timeout: Duration,
    shutdown_token: CancellationToken,
}

impl HttpService {
    pub fn new(router: Router, own_identity: PeerIdentity, limits: &Limits, shutdown_token: CancellationToken) -> Self {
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
            policies: ClientPolicies::new(own_identity, limits),
            read_timeout: Duration::from_secs(limits.read_timeout_seconds.get().into()),
            idle_timeout: Duration::from_secs(limits.idle_timeout_seconds.get().into()),
            shutdown_token,
        }
    }

    /// Returns when the connection has closed. On shutdown or idle timeout, open requests complete first. Fails at
    /// once if the client's organisation has too many connections.
    pub async fn serve_connection<S>(&self, stream: S, kind: ClientKind) -> Result<(), TryAcquireError>
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (router, peer) = match kind {
            ClientKind::Peer(peer) => (&self.router, peer),
            ClientKind::Native => (&self.router, PeerIdentity::Anonymous),
            ClientKind::Browser => (&self.browser_router, PeerIdentity::Anonymous),
        };
        let policy = self.policies.get_policy(peer);
        let _permit = policy.connection_permits.as_ref().map(Semaphore::try_acquire).transpose()?;
        let usage = policy.buffer_budget.clone().map(ConnectionUsage::new);
        let has_new_request = AtomicBool::new(false);
        let service = hyper::service::service_fn(|mut request: Request<Incoming>| {
            has_new_request.store(true, Ordering::Relaxed);
            request.extensions_mut().insert(peer);
            handle_request(router.clone(), request, usage.clone(), self.read_timeout)
        });
        let wait_until_idle = async {
            tokio::time::sleep(self.idle_timeout).await;
            while has_new_request.swap(false, Ordering::Relaxed) {
                tokio::time::sleep(self.idle_timeout).await;
            }
        };
        // Polling a token locks it, so each connection polls its own child.
        let shutdown_token = self.shutdown_token.child_token();
        let mut connection = pin!(policy.builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            _ = &mut connection => return Ok(()),
            () = shutdown_token.cancelled() => {}
            () = wait_until_idle, if peer == PeerIdentity::Anonymous => {}
        }
        connection.as_mut().graceful_shutdown();
        // An error here means that the client went away.
        let _ = connection.await;
        Ok(())
    }
}

/// `usage` is `None` for a trusted client.
async fn handle_request(
    router: Router,
    request: Request<Incoming>,
    usage: Option<Arc<ConnectionUsage>>,
    read_timeout: Duration,
) -> Result<Response, Infallible> {
    let Some(usage) = usage else { return router.oneshot(request).await };
    // The refusal has no body, so it cannot wait for the client's window.
    let Ok(_reservation) = usage.reserve_request() else { return Ok(StatusCode::SERVICE_UNAVAILABLE.into_response()) };
    let request = request.map(|body| usage.clone().limit_request_body(Body::new(TimeoutBody::new(read_timeout, body))));
    Ok(router.oneshot(request).await?.map(|body| usage.limit_reply_body(body)))
}
