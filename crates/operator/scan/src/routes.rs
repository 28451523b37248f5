//! HTTP handlers for clients and for the operator's other scan servers.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::future::try_join_all;
use tpir_pir::{MAX_FAULT_COUNT, SPAN_BYTES, SPAN_GROUP_COUNT};
use tpir_protocol::advice::{ADVICE_HEADER, SUSPEND_PATH, Suspension};
use tpir_protocol::encode;
use tpir_protocol::lookup::{
    DEVICE_PATH, HEAD_PATH, HeadReply, HeadRequest, MAX_ENVELOPE_BYTES, METADATA_PATH, MetadataReply, MetadataRequest,
    QUERY_PATH, QueryOutcome, QueryReply, QueryRequest, REPORT_PATH, Refusal, Report, ServerStatus,
};
use tpir_protocol::peer::{FORWARD_PATH, HEARTBEAT_PATH};
use tpir_scan_engine::CountGuard;
use tpir_server_runtime::{GateFraction, PeerIdentity, Rejection, decode_request, read_request};
use tpir_table::{Hash, MAX_GROUP_COUNT};
use tpir_transport::ClientId;

use crate::dispatch::{Dispatcher, QuerySource};
use crate::forward::MAX_BATCH_QUERY_COUNT;
use crate::local::{LoadedTable, LocalShard};
use crate::query::Query;
use crate::served_versions::ServedVersions;

const MAX_QUERY_BYTES: usize = MAX_GROUP_COUNT as usize / SPAN_GROUP_COUNT * SPAN_BYTES + MAX_ENVELOPE_BYTES;
const MAX_PEER_REQUEST_BYTES: usize = MAX_BATCH_QUERY_COUNT * MAX_QUERY_BYTES;

/// A body with its [`ADVICE_HEADER`].
type AdvisedReply = ([(&'static str, String); 1], Bytes);
type Outcome = Result<Bytes, Refusal>;

/// An encoded answer. The connection drops it once it is written, which admission then records.
struct TimedAnswer {
    bytes: Vec<u8>,
    client: ClientId,
    ready_at: Instant,
    local: Arc<LocalShard>,
}

impl AsRef<[u8]> for TimedAnswer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for TimedAnswer {
    fn drop(&mut self) {
        self.local.admission.record_write(self.client, self.ready_at, Instant::now());
    }
}

/// A share with the reservation for its query. The scan and the forwarder hold the share after a client has cancelled.
struct ReservedShare {
    share: Bytes,
    _reservation: CountGuard,
}

impl AsRef<[u8]> for ReservedShare {
    fn as_ref(&self) -> &[u8] {
        &self.share
    }
}

pub(crate) fn create_router(dispatcher: Arc<Dispatcher>) -> Router {
    Router::new()
        .route(QUERY_PATH, post(handle_query))
        .route(HEAD_PATH, post(handle_head))
        .route(METADATA_PATH, post(handle_metadata))
        .route(REPORT_PATH, post(handle_report))
        .route(DEVICE_PATH, post(handle_device))
        .route(SUSPEND_PATH, post(handle_suspend))
        .route(HEARTBEAT_PATH, post(handle_heartbeat))
        .route(FORWARD_PATH, post(handle_forward))
        .with_state(dispatcher)
}

/// Omits the newest manifest if it has `known_hash`. `answered_version` is one at which every shard has just answered.
pub(crate) fn get_status(
    dispatcher: &Dispatcher,
    known_hash: Option<&Hash>,
    answered_version: Option<u64>,
) -> ServerStatus {
    let other_shards = dispatcher.list_other_shards_versions(answered_version);
    let range = dispatcher.local.read_table(|table| table.window.get_range(&other_shards?, known_hash)).flatten();
    let is_draining = dispatcher.membership.drain_token.is_cancelled();
    let reports_fallbacks = dispatcher.fallback_monitor.lock().has_many_fallbacks(Instant::now());
    ServerStatus { range, is_draining, reports_fallbacks }
}

fn add_advice(dispatcher: &Dispatcher, gate_fraction: GateFraction, body: Bytes) -> AdvisedReply {
    ([(ADVICE_HEADER, dispatcher.get_advice(gate_fraction).to_string())], body)
}

async fn handle_device(State(dispatcher): State<Arc<Dispatcher>>) -> Result<String, StatusCode> {
    dispatcher.local.read_table(LoadedTable::get_device_name).ok_or(StatusCode::SERVICE_UNAVAILABLE)
}

async fn handle_head(
    State(dispatcher): State<Arc<Dispatcher>>,
    Extension(gate_fraction): Extension<GateFraction>,
    body: Body,
) -> Result<AdvisedReply, Rejection> {
    let body = read_request(body, MAX_ENVELOPE_BYTES).await?;
    let root_serial = if body.is_empty() { u64::MAX } else { decode_request::<HeadRequest>(&body)?.root_serial };
    // The status is read first, so that the chain is new enough to verify its manifest.
    let status = get_status(&dispatcher, None, None);
    let root_chain = dispatcher.membership.node.get_root_chain_after(root_serial);
    let reply = HeadReply { status, root_chain, endpoints: dispatcher.membership.list_endpoints() };
    Ok(add_advice(&dispatcher, gate_fraction, encode(&reply).into()))
}

async fn handle_report(
    State(dispatcher): State<Arc<Dispatcher>>,
    Extension(client): Extension<ClientId>,
    body: Body,
) -> Result<Vec<u8>, Rejection> {
    let Report { suspects } = decode_request(&read_request(body, MAX_ENVELOPE_BYTES).await?)?;
    if suspects.len() > MAX_FAULT_COUNT {
        return Err((StatusCode::BAD_REQUEST, format!("a report names at most {MAX_FAULT_COUNT} suspects")));
    }
    dispatcher.fallback_monitor.lock().record_report(client, suspects.into_iter().collect(), Instant::now());
    Ok(encode(&()))
}

async fn handle_suspend(
    State(dispatcher): State<Arc<Dispatcher>>,
    Extension(peer): Extension<PeerIdentity>,
    body: Body,
) -> Result<Vec<u8>, Rejection> {
    if peer != PeerIdentity::Owner {
        return Err((StatusCode::FORBIDDEN, format!("this route is for the owner, not for {peer}")));
    }
    let suspension: Suspension = decode_request(&read_request(body, MAX_ENVELOPE_BYTES).await?)?;
    if !suspension.is_valid() {
        return Err((StatusCode::BAD_REQUEST, format!("{suspension:?} names too many operators or lasts too long")));
    }
    tracing::info!(?suspension, "the owner has changed the suspended operators");
    let result = tokio::task::spawn_blocking(move || {
        dispatcher.state_files.apply_suspension(&suspension, &dispatcher.fallback_monitor)
    });
    if let Err(error) = result.await.unwrap_or_else(|error| Err(error.into())) {
        tracing::warn!(error = format!("{error:#}"), "cannot store the suspension");
        return Err((StatusCode::INTERNAL_SERVER_ERROR, format!("accepted only until a restart: {error:#}")));
    }
    Ok(encode(&()))
}

async fn handle_metadata(State(dispatcher): State<Arc<Dispatcher>>, body: Body) -> Result<Vec<u8>, Rejection> {
    let request: MetadataRequest = decode_request(&read_request(body, MAX_ENVELOPE_BYTES).await?)?;
    let bytes = encode(&dispatcher.local.create_metadata_reply(&request).await);
    Ok(match wait_for_link(&dispatcher, bytes.len()).await {
        Ok(()) => bytes,
        Err(refusal) => encode(&MetadataReply::Err(refusal)),
    })
}

/// Waits until the link has room for a reply of `byte_count` bytes, which counts as query memory meanwhile.
async fn wait_for_link(dispatcher: &Dispatcher, byte_count: usize) -> Result<(), Refusal> {
    let egress = dispatcher.membership.node.egress();
    let is_queued = !egress.get_delay(Instant::now()).is_zero();
    let _reservation = is_queued.then(|| dispatcher.local.admission.reserve_memory(byte_count)).transpose()?;
    egress.wait_for_turn(byte_count).await;
    Ok(())
}

async fn handle_query(
    State(dispatcher): State<Arc<Dispatcher>>,
    Extension(gate_fraction): Extension<GateFraction>,
    Extension(client): Extension<ClientId>,
    body: Body,
) -> Result<AdvisedReply, Rejection> {
    let body = read_request(body, MAX_QUERY_BYTES).await?;
    let request: QueryRequest = decode_request(&body)?;
    let received_at = Instant::now();
    let mut answered_version = None;
    let compute_answer = async |query: Query| {
        let source = QuerySource::Direct { priority: request.priority, gate_fraction };
        let answer = dispatcher.compute_answer(&query, source).await?;
        // The query's reservation covers the answer while that waits.
        dispatcher.membership.node.egress().wait_for_turn(answer.len()).await;
        answered_version = Some(query.version.manifest.version);
        Ok(answer)
    };
    let outcome = serve_query(&dispatcher, &request, &body, compute_answer).await?;
    dispatcher.metrics.count_query(outcome.as_ref().err().copied());
    let status = get_status(&dispatcher, Some(&request.manifest_hash), answered_version);
    let bytes = encode(&QueryReply { status, outcome: to_wire_outcome(&outcome) });
    if outcome.is_err() {
        return Ok(add_advice(&dispatcher, gate_fraction, bytes.into()));
    }
    let ready_at = Instant::now();
    dispatcher.record_answer(received_at, ready_at);
    let answer = TimedAnswer { bytes, client, ready_at, local: dispatcher.local.clone() };
    Ok(add_advice(&dispatcher, gate_fraction, Bytes::from_owner(answer)))
}

async fn handle_heartbeat(
    State(dispatcher): State<Arc<Dispatcher>>,
    Extension(peer): Extension<PeerIdentity>,
    body: Body,
) -> Result<(HeaderMap, Vec<u8>), Rejection> {
    dispatcher.membership.learn_peers(&decode_request(&read_peer_request(&dispatcher, peer, body).await?)?);
    // The oldest version is read first, so that it does not exceed the heartbeat's newest.
    let headers = dispatcher.local.get_served_versions().map(ServedVersions::to_headers).unwrap_or_default();
    Ok((headers, encode(&dispatcher.membership.create_heartbeat())))
}

async fn handle_forward(
    State(dispatcher): State<Arc<Dispatcher>>,
    Extension(peer): Extension<PeerIdentity>,
    body: Body,
) -> Result<Vec<u8>, Rejection> {
    let body = read_peer_request(&dispatcher, peer, body).await?;
    let requests: Vec<QueryRequest> = decode_request(&body)?;
    let mut outcome_futures = Vec::with_capacity(requests.len());
    for request in &requests {
        outcome_futures
            .push(serve_query(&dispatcher, request, &body, async |query| dispatcher.local.compute_part(&query).await));
    }
    let outcomes = try_join_all(outcome_futures).await?;
    Ok(encode(&outcomes.iter().map(to_wire_outcome).collect::<Vec<_>>()))
}

/// Reserves memory for `request`, which borrows from `body`, resolves its version and calls `compute`. Rejects a share
/// whose length is not that version's.
pub(crate) async fn serve_query(
    dispatcher: &Dispatcher,
    request: &QueryRequest<'_>,
    body: &Bytes,
    compute: impl AsyncFnOnce(Query) -> Outcome,
) -> Result<Outcome, Rejection> {
    let local = &dispatcher.local;
    let prepare = async {
        Ok((local.reserve_memory(request)?, local.resolve_version(&request.manifest_hash, request.version).await?))
    };
    let (reservation, version) = match prepare.await {
        Ok(prepared) => prepared,
        Err(refusal) => return Ok(Err(refusal)),
    };
    let share = Bytes::from_owner(ReservedShare { share: body.slice_ref(request.share), _reservation: reservation });
    let query = Query { version, matrix: request.matrix, kind: request.kind, share };
    let (share_bytes, expected_bytes) = (query.share.len(), query.geometry().share_bytes());
    if share_bytes != expected_bytes {
        return Err((StatusCode::BAD_REQUEST, format!("share has {share_bytes} bytes, expected {expected_bytes}")));
    }
    Ok(compute(query).await)
}

fn to_wire_outcome(outcome: &Outcome) -> QueryOutcome<'_> {
    outcome.as_deref().map_or_else(|&refusal| QueryOutcome::Refused(refusal), QueryOutcome::Answer)
}

async fn read_peer_request(dispatcher: &Dispatcher, peer: PeerIdentity, body: Body) -> Result<Bytes, Rejection> {
    let expected_peer = PeerIdentity::Operator(dispatcher.membership.operator);
    if peer != expected_peer {
        return Err((StatusCode::FORBIDDEN, format!("this route is for {expected_peer}, not for {peer}")));
    }
    read_request(body, MAX_PEER_REQUEST_BYTES).await
}
