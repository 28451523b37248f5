//! HTTP handlers for readers.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, HeaderName, StatusCode, header};
use axum::routing::{get, post};
use axum::{Extension, Router};
use bytes::Bytes;
use tpir_pir::{EARLY_MASK_COUNT, OperatorSet};
use tpir_protocol::encode;
use tpir_protocol::injected_faults::{INJECTED_FAULTS_HEADER, InjectedFaults};
use tpir_protocol::relay::{
    MAX_RELAYED_QUERY_BYTES, PART_PATH_PREFIX, PARTS_HEADER, RELAYED_QUERY_PATH, RelayedOutcome, RelayedQuery,
    RelayedReply, VIEW_PATH, get_complete_view_path,
};
use tpir_protocol::relay_link::HEARTBEAT_INTERVAL;
use tpir_protocol::sealing::QueryContext;
use tpir_server_runtime::{GateFraction, Rejection, decode_request, read_request};
use tpir_table::{Hash, MatrixId, VerifiedManifest};
use tpir_transport::ClientId;

use crate::audit::{sample_query, start_comparison};
use crate::forwarding::{CombinedAnswer, ForwardingFailure, forward_query};
use crate::query_limits::matches_geometry;
use crate::state::Relay;

/// A shared cache may reuse a view for a second. A browser must not, since its floor may have passed that view.
const VIEW_CACHE_CONTROL: &str = "max-age=0, s-maxage=1";
const PART_CACHE_CONTROL: &str = "public, max-age=31536000, immutable";
/// Credit returns as fast as the operators answer, so the wait is short.
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// Another relay may offer a version this long before this one does.
const MAX_VERSION_WAIT: Duration = Duration::from_millis(200);

/// A body with its `Cache-Control` header.
type CacheableReply = ([(HeaderName, &'static str); 1], Bytes);

pub(crate) fn create_router(relay: Arc<Relay>) -> Router {
    let route_view = |matrix| get(move |State(relay): State<Arc<Relay>>| async move { get_view(&relay, matrix) });
    let router = Router::new()
        .route(RELAYED_QUERY_PATH, post(handle_query))
        .route(VIEW_PATH, route_view(None))
        .route(&format!("{PART_PATH_PREFIX}{{hash}}"), get(handle_part));
    let add_route = |router: Router<_>, matrix| router.route(get_complete_view_path(matrix), route_view(Some(matrix)));
    MatrixId::ALL.into_iter().fold(router, add_route).with_state(relay)
}

fn get_view(relay: &Relay, included_matrix: Option<MatrixId>) -> (HeaderMap, CacheableReply) {
    let view = relay.views.get_current();
    let reply = included_matrix.map_or(&view.reply, |matrix| &view.complete_replies[matrix]);
    let parts_header = view.parts_header.clone().filter(|_| included_matrix.is_none());
    let headers = HeaderMap::from_iter(parts_header.map(|value| (HeaderName::from_static(PARTS_HEADER), value)));
    // A view may lack a quorum only briefly, and readers wait for less than a cache would keep it.
    let cache_control = if view.is_usable() { VIEW_CACHE_CONTROL } else { "no-store" };
    (headers, ([(header::CACHE_CONTROL, cache_control)], reply.clone()))
}

async fn handle_part(State(relay): State<Arc<Relay>>, Path(hash): Path<String>) -> (StatusCode, CacheableReply) {
    match <Hash as hex::FromHex>::from_hex(hash).ok().and_then(|hash| relay.views.find_part(&hash)) {
        Some(part) => (StatusCode::OK, ([(header::CACHE_CONTROL, PART_CACHE_CONTROL)], part)),
        // Another relay behind the same cache may have the part. Status 404 would make a native client reconnect.
        None => (StatusCode::GONE, ([(header::CACHE_CONTROL, "no-store")], "this relay has no such part".into())),
    }
}

async fn handle_query(
    State(relay): State<Arc<Relay>>,
    Extension(gate_fraction): Extension<GateFraction>,
    Extension(client): Extension<ClientId>,
    request: Request,
) -> Result<Body, Rejection> {
    let faults = parse_injected_faults(&relay, request.headers())?;
    let body = read_request(request.into_body(), MAX_RELAYED_QUERY_BYTES).await?;
    let query: RelayedQuery = decode_request(&body)?;
    query.validate().map_err(|reason| (StatusCode::BAD_REQUEST, reason.into()))?;
    if query.members.len() != EARLY_MASK_COUNT {
        return Ok(answer_query(&relay, gate_fraction, client, (query, &body), faults).await.into());
    }
    // A page delays its ranking until the reply to its early masks starts, so the headers do not wait for the scan.
    Ok(Body::from_stream(futures::stream::once(async move {
        let query = tpir_protocol::decode(&body).expect("the same bytes have been decoded above");
        Ok::<_, Infallible>(answer_query(&relay, gate_fraction, client, (query, &body), faults).await)
    })))
}

/// Returns the encoded [`RelayedReply`].
async fn answer_query(
    relay: &Arc<Relay>,
    gate_fraction: GateFraction,
    client: ClientId,
    (query, body): (RelayedQuery<'_>, &[u8]),
    faults: InjectedFaults,
) -> Vec<u8> {
    let received_at = Instant::now();
    // The sum and its encoding are in memory together.
    let memory_bytes = body.len() + 2 * query.answer_bytes as usize;
    let lone_member = (query.members.len() == 1).then(|| query.members[0].0);
    let operator_permit =
        lone_member.map(|member| relay.query_memory.reserve_for_operator(member, client, memory_bytes));
    let result = if let Some(resumption_end) = relay.admission.find_resumption_end(received_at) {
        // A reader that is still waiting repeats its query, which must arrive after that time.
        tokio::time::sleep_until(resumption_end.into()).await;
        Err(ForwardingFailure::from_operators(OperatorSet::default()))
    } else if !relay.admission.admit_query(&query, gate_fraction, received_at) {
        Err(ForwardingFailure::Overloaded)
    } else if !wait_for_version(relay, &query.context).await || !has_known_geometry(relay, &query) {
        // Another relay may have offered the reader a new layout or version. The reply's view tells it what this one serves.
        Err(ForwardingFailure::Fault { operators: OperatorSet::default(), is_version_refused: true })
    } else if let Some(None) = operator_permit {
        Err(ForwardingFailure::NoCredit(lone_member.into_iter().collect()))
    } else if let Some(_reservation) = relay.query_memory.reserve_bytes(client, memory_bytes) {
        if query.context.is_full {
            start_comparison(relay, query.context, &faults);
        }
        forward_query(relay, &query, Some(client).filter(|client| client.is_public()), &faults).await
    } else {
        Err(ForwardingFailure::Overloaded)
    };
    let outcome = match result {
        Ok(CombinedAnswer { ref nonces, ref sum }) => {
            relay.metrics.count_query("answered");
            relay.metrics.query_duration.observe(received_at.elapsed().as_secs_f64());
            relay.admission.record_answer(Instant::now());
            sample_query(relay, &query, &faults, false);
            RelayedOutcome::Answer { nonces: nonces.clone(), sum }
        }
        Err(ForwardingFailure::Fault { operators, is_version_refused }) => {
            relay.metrics.count_query("failed");
            if !operators.is_empty() {
                sample_query(relay, &query, &faults, true);
            }
            RelayedOutcome::Failed { operators, is_version_refused }
        }
        Err(ForwardingFailure::NoCredit(operators)) => {
            relay.metrics.count_query("redirected");
            RelayedOutcome::Failed { operators, is_version_refused: false }
        }
        Err(ForwardingFailure::Overloaded) => {
            relay.metrics.count_query("overloaded");
            RelayedOutcome::Overloaded { retry_after_ms: RETRY_AFTER.as_millis() as u32 }
        }
    };
    let view = relay.views.get_current();
    let includes_view = query.needs_view || matches!(outcome, RelayedOutcome::Failed { .. });
    encode(&RelayedReply { outcome, view: includes_view.then_some(&view.reply) })
}

/// The relay reserves memory for the sizes that a query claims and forwards its bytes, so a signed manifest must have them.
fn has_known_geometry(relay: &Relay, query: &RelayedQuery) -> bool {
    let is_match =
        |manifest: &VerifiedManifest| matches_geometry(query, manifest.matrices[query.context.matrix].geometry);
    relay.views.get_current().recent_manifests.iter().any(is_match)
}

/// Returns whether an operator can answer or refuse a query with `context` at once. It would hold the credit of a query for a future
/// version while it waits for that, so the relay waits instead. An older manifest may be one that only another relay has offered.
async fn wait_for_version(relay: &Relay, context: &QueryContext) -> bool {
    let check_version = || {
        let view = relay.views.get_current();
        let is_named = |manifest: &&VerifiedManifest| manifest.hash() == context.manifest_hash;
        let named_version = view.recent_manifests.iter().find(is_named).map(|manifest| manifest.version);
        let has_newer_version = || view.recent_manifests.iter().any(|manifest| manifest.version >= context.version);
        named_version.map(|version| version == context.version).or_else(|| has_newer_version().then_some(true))
    };
    let deadline = Instant::now() + MAX_VERSION_WAIT;
    loop {
        match check_version() {
            None if Instant::now() < deadline => tokio::time::sleep(HEARTBEAT_INTERVAL).await,
            result => return result == Some(true),
        }
    }
}

fn parse_injected_faults(relay: &Relay, headers: &HeaderMap) -> Result<InjectedFaults, Rejection> {
    let Some(value) = headers.get(INJECTED_FAULTS_HEADER) else { return Ok(InjectedFaults::default()) };
    if !relay.accepts_injected_faults {
        return Err((StatusCode::FORBIDDEN, "this relay does not set relay.accepts_injected_faults".into()));
    }
    let faults = InjectedFaults::parse_header(value.as_bytes());
    faults.ok_or_else(|| (StatusCode::BAD_REQUEST, format!("the {INJECTED_FAULTS_HEADER} header is malformed")))
}
