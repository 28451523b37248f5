//! Serving HTTP on one established connection.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::http::{HeaderName, Method, Request, StatusCode, Version, header};
use axum::response::{IntoResponse, Response};
use futures::StreamExt;
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tower::ServiceExt;
use tower_http::cors::{Any, CorsLayer};
use tower_http::timeout::TimeoutBody;
use tpir_protocol::advice::ADVICE_HEADER;
use tpir_protocol::lookup::QUERY_PATH;
use tpir_protocol::relay::{MAX_RELAYED_QUERY_BYTES, RELAY_PATH_PREFIX, RELAYED_QUERY_PATH};
use tpir_transport::{ClientId, SocketDriver};

use crate::activity::{ConnectionActivity, TrackedBody};
use crate::buffer_budget::ConnectionUsage;
use crate::certificates::ClientKind;
use crate::client_limiter::{ClientLimiter, LimitExceeded};
use crate::client_policy::ClientPolicies;
use crate::connection_table::ConnectionSlot;
use crate::gate::GatePass;
use crate::monitoring::ConnectionMetrics;
use crate::trusted_proxy::{ClientSource, TrustedProxies};
use crate::{GateFraction, Limits, PeerIdentity};

const PREFLIGHT_MAX_AGE: Duration = Duration::from_secs(24 * 60 * 60);
const OPERATOR_WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// Longer, because an export waits for the program that it is piped to.
const PUBLISHER_WRITE_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) enum CloseReason {
    Finished,
    /// The server, or the client's organisation, has too many connections, or the client's certificate is revoked.
    Rejected,
    WriteTimeout,
}

pub(crate) struct HttpService {
    router: Router,
    browser_router: Router,
    policies: ClientPolicies,
    pub proxies: TrustedProxies,
    pub client_limiter: Option<ClientLimiter>,
    pub read_timeout: Duration,
    write_timeout: Duration,
    idle_timeout: Duration,
    shutdown_token: CancellationToken,
}

impl HttpService {
    pub fn new(
        router: Router,
        own_identity: PeerIdentity,
        limits: &Limits,
        metrics: &ConnectionMetrics,
        shutdown_token: CancellationToken,
    ) -> Self {
        // Any origin may call: no route relies on cookies or other ambient credentials.
        let cors = CorsLayer::new()
            .allow_origin(Any)
            .allow_methods([Method::GET, Method::POST])
            .allow_headers([header::CONTENT_TYPE])
            .expose_headers([ADVICE_HEADER, tpir_protocol::relay::PARTS_HEADER].map(HeaderName::from_static))
            // These headers are constant, and nginx before 1.23 reads only the last of several `Vary` lines.
            .vary([])
            .max_age(PREFLIGHT_MAX_AGE);
        Self {
            browser_router: router.clone().layer(cors).with_state(()),
            // `with_state` builds each handler's service once instead of once per request.
            router: router.with_state(()),
            policies: ClientPolicies::new(own_identity, limits, &metrics.slow_evictions),
            proxies: TrustedProxies::default(),
            client_limiter: None,
            read_timeout: Duration::from_secs(limits.read_timeout_seconds.get().into()),
            write_timeout: match (limits.write_timeout_seconds, own_identity) {
                (Some(seconds), _) => Duration::from_secs(seconds.get().into()),
                (None, PeerIdentity::Owner) => PUBLISHER_WRITE_TIMEOUT,
                (None, _) => OPERATOR_WRITE_TIMEOUT,
            },
            idle_timeout: Duration::from_secs(limits.idle_timeout_seconds.get().into()),
            shutdown_token,
        }
    }

    pub fn evict_slow_anonymous_connections(&self, now: Instant) {
        if let Some(budget) = &self.policies.get_policy(PeerIdentity::Anonymous).buffer_budget {
            budget.evict_slow_connections(now);
        }
    }

    /// Returns when the connection has closed. On shutdown, eviction or idle timeout, open requests complete first.
    /// `client` is `None` for a node.
    pub async fn serve_connection<S>(
        &self,
        stream: S,
        socket: &SocketDriver,
        kind: ClientKind,
        source: ClientSource,
        client: Option<(ConnectionSlot, GatePass)>,
    ) -> CloseReason
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
    {
        let (slot, pass) = client.unzip();
        let (router, peer) = match kind {
            ClientKind::Peer(peer, _) => (&self.router, peer),
            ClientKind::Native => (&self.router, PeerIdentity::Anonymous),
            ClientKind::Browser => (&self.browser_router, PeerIdentity::Anonymous),
        };
        let source = if pass.is_some() { source } else { ClientSource::Connection(ClientId::from_name(peer)) };
        let policy = self.policies.get_policy(peer);
        let Ok(_permit) = policy.connection_permits.as_ref().map(Semaphore::try_acquire).transpose() else {
            return CloseReason::Rejected;
        };
        let usage = policy.buffer_budget.clone().map(ConnectionUsage::new);
        let is_trusted = usage.is_none();
        let signals = slot.as_ref().map(|slot| slot.signals.clone()).unwrap_or_default();
        let activity = ConnectionActivity::new(slot, usage.clone(), self.read_timeout);
        let eviction_token = usage.as_ref().map(|usage| usage.eviction_token.clone()).unwrap_or_default();
        let service = hyper::service::service_fn(|mut request: Request<Incoming>| {
            let ends_lookup =
                request.method() == Method::POST && [QUERY_PATH, RELAYED_QUERY_PATH].contains(&request.uri().path());
            request.extensions_mut().insert(peer);
            if let ClientKind::Peer(_, key) = kind {
                request.extensions_mut().insert(key);
            }
            let refusal = self.admit_request(source, pass.as_ref(), &mut request);
            let pass = pass.as_ref().filter(|_| refusal.is_none());
            request
                .extensions_mut()
                .insert(pass.map_or(GateFraction(None), |pass| pass.record_request(ends_lookup, socket)));
            let open_request = (!is_trusted).then(|| activity.start_request(ends_lookup));
            let response = handle_request(router.clone(), request, refusal, usage.clone(), self.read_timeout);
            async { response.await.map(|response| response.map(|body| TrackedBody::new(body, open_request))) }
        });
        // Polling a token locks it, so each connection polls its own child.
        let shutdown_token = self.shutdown_token.child_token();
        let is_anonymous = peer == PeerIdentity::Anonymous;
        let mut stall = pin!(activity.wait_until_stalled(self.write_timeout));
        let mut connection = pin!(policy.builder.serve_connection(TokioIo::new(stream), service));
        tokio::select! {
            biased;
            _ = &mut connection => return CloseReason::Finished,
            () = &mut stall, if !is_trusted => return CloseReason::WriteTimeout,
            () = eviction_token.cancelled() => return CloseReason::Finished,
            () = shutdown_token.cancelled() => {}
            () = signals.close_token.cancelled() => {}
            () = activity.wait_until_idle(self.idle_timeout), if is_anonymous => {}
        }
        connection.as_mut().graceful_shutdown();
        tokio::select! {
            biased;
            // An error here means that the client went away.
            _ = &mut connection => {}
            () = stall, if !is_trusted => return CloseReason::WriteTimeout,
            () = signals.abort_token.cancelled() => {}
            () = eviction_token.cancelled() => {}
            // The client has not acknowledged the shutdown.
            () = activity.wait_until_idle(self.read_timeout), if is_anonymous => {}
        }
        CloseReason::Finished
    }

    /// Adds the client's id to `request`, or returns the reply that refuses it.
    fn admit_request(
        &self,
        source: ClientSource,
        pass: Option<&GatePass>,
        request: &mut Request<Incoming>,
    ) -> Option<Box<Response>> {
        let client = match self.proxies.identify_request(source, request.headers()) {
            Ok(client) => client,
            Err(rejection) => return Some(rejection.into_response().into()),
        };
        request.extensions_mut().insert(client);
        if pass.is_some_and(GatePass::refuses_requests) && request.uri().path().starts_with(RELAY_PATH_PREFIX) {
            return Some(LimitExceeded.into_response().into());
        }
        Some(self.client_limiter.as_ref()?.admit_request(client, request).err()?.into_response().into())
    }
}

/// HTTP/1.1 closes a connection with an unread body, and a proxy that is still sending it would see a failure of the server
/// instead of the refusal.
async fn discard_http1_body(request: Request<Body>) {
    if request.version() == Version::HTTP_2 {
        return;
    }
    let (mut chunks, mut byte_count) = (request.into_body().into_data_stream(), 0);
    while byte_count <= MAX_RELAYED_QUERY_BYTES
        && let Some(Ok(chunk)) = chunks.next().await
    {
        byte_count += chunk.len();
    }
}

/// `usage` is `None` for a trusted client.
async fn handle_request(
    router: Router,
    request: Request<Incoming>,
    refusal: Option<Box<Response>>,
    usage: Option<Arc<ConnectionUsage>>,
    read_timeout: Duration,
) -> Result<Response, Infallible> {
    let Some(usage) = usage else { return router.oneshot(request).await };
    // A reader takes any other error status for a failure of the relay, and would go direct.
    let is_relayed = request.uri().path().starts_with(RELAY_PATH_PREFIX);
    // The refusals have no body, so they cannot wait for the client's window.
    let Ok(_reservation) = usage.reserve_request() else {
        return Ok(if is_relayed {
            LimitExceeded.into_response()
        } else {
            StatusCode::SERVICE_UNAVAILABLE.into_response()
        });
    };
    let request = request.map(|body| usage.clone().limit_request_body(Body::new(TimeoutBody::new(read_timeout, body))));
    if let Some(refusal) = refusal {
        discard_http1_body(request).await;
        return Ok(*refusal);
    }
    let refused_chunk_count = usage.count_refused_chunks();
    let response = router.oneshot(request).await?;
    if is_relayed && response.status() == StatusCode::BAD_REQUEST && usage.count_refused_chunks() > refused_chunk_count
    {
        return Ok(LimitExceeded.into_response());
    }
    Ok(response.map(|body| usage.limit_reply_body(body)))
}
