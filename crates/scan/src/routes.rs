//! HTTP handlers for clients and for the operator's other scan servers.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use futures::future::try_join_all;
use serde::Deserialize;
use tpir_net::{NetError, read_body};
use tpir_node::PeerIdentity;
use tpir_pir::{SPAN_BYTES, SPAN_GROUP_COUNT};
use tpir_protocol::lookup::{
    HEAD_PATH, HeadReply, MAX_ENVELOPE_BYTES, METADATA_PATH, MetadataReply, MetadataRequest, QUERY_PATH, QueryOutcome,
    QueryReply, QueryRequest, Refusal, ServerStatus,
};
use tpir_protocol::peer::{FORWARD_PATH, HEARTBEAT_PATH};
use tpir_protocol::{decode, encode};
use tpir_table::{Hash, MAX_GROUP_COUNT};

use crate::dispatch::Dispatcher;
use crate::forward::MAX_BATCH_QUERY_COUNT;
use crate::local::LoadedTable;
use crate::query::Query;

const MAX_QUERY_BYTES: usize = MAX_GROUP_COUNT as usize / SPAN_GROUP_COUNT * SPAN_BYTES + MAX_ENVELOPE_BYTES;
const MAX_PEER_REQUEST_BYTES: usize = MAX_BATCH_QUERY_COUNT * MAX_QUERY_BYTES;

/// A status and its plain-text reason.
type Rejection = (StatusCode, String);
type Outcome = Result<Bytes, Refusal>;

pub(crate) fn create_router(dispatcher: Arc<Dispatcher>) -> Router {
    Router::new()
        .route(QUERY_PATH, post(handle_query))
        .route(HEAD_PATH, post(handle_head))
        .route(METADATA_PATH, post(handle_metadata))
        .route(HEARTBEAT_PATH, post(handle_heartbeat))
        .route(FORWARD_PATH, post(handle_forward))
        .with_state(dispatcher)
}

/// Omits the newest manifest if it has `known_hash`.
pub(crate) fn get_status(dispatcher: &Dispatcher, known_hash: Option<&Hash>) -> ServerStatus {
    let range = dispatcher.local.read_table(|table| table.window.get_range(known_hash)).flatten();
    let is_draining = dispatcher.membership.drain_token.is_cancelled();
    let reports_fallbacks = dispatcher.fallback_monitor.lock().has_many_fallbacks(Instant::now());
    ServerStatus { range: range.filter(|_| dispatcher.has_every_shard()), is_draining, reports_fallbacks }
}

async fn handle_head(State(dispatcher): State<Arc<Dispatcher>>, body: Body) -> Result<Vec<u8>, Rejection> {
    read_request(body, 0).await?;
    Ok(encode(&HeadReply { status: get_status(&dispatcher, None), endpoints: dispatcher.membership.list_endpoints() }))
}

async fn handle_metadata(State(dispatcher): State<Arc<Dispatcher>>, body: Body) -> Result<Vec<u8>, Rejection> {
    let request: MetadataRequest = decode_request(&read_request(body, MAX_ENVELOPE_BYTES).await?)?;
    if let Some(manifest_hash) = &request.manifest_hash {
        dispatcher.local.wait_until(|window| window.find_version(manifest_hash).is_some()).await;
    }
    let reply: Option<MetadataReply> = dispatcher.local.read_table(|LoadedTable { window, .. }| {
        let version = request.manifest_hash.map_or(Some(window.newest()), |hash| window.find_version(&hash));
        Ok(window.create_metadata_update(version.ok_or(Refusal::VersionUnknown)?, &request))
    });
    Ok(encode(&reply.unwrap_or(Err(Refusal::Unavailable))))
}

async fn handle_query(State(dispatcher): State<Arc<Dispatcher>>, body: Body) -> Result<Vec<u8>, Rejection> {
    let body = read_request(body, MAX_QUERY_BYTES).await?;
    let request: QueryRequest = decode_request(&body)?;
    let received_at = Instant::now();
    let outcome = match dispatcher.reserve_request() {
        Ok(_reservation) => match resolve_query(&dispatcher, &request, &body).await? {
            Ok(query) => dispatcher.compute_answer(&query, request.priority).await,
            Err(refusal) => Err(refusal),
        },
        Err(refusal) => Err(refusal),
    };
    dispatcher.metrics.count_query(outcome.as_ref().err().copied());
    if outcome.is_ok() {
        dispatcher.metrics.query_duration.observe(received_at.elapsed().as_secs_f64());
    }
    Ok(encode(&QueryReply {
        status: get_status(&dispatcher, Some(&request.manifest_hash)),
        outcome: to_wire_outcome(&outcome),
    }))
}

async fn handle_heartbeat(
    State(dispatcher): State<Arc<Dispatcher>>,
    Extension(peer): Extension<PeerIdentity>,
    body: Body,
) -> Result<Vec<u8>, Rejection> {
    dispatcher.membership.learn_peers(&decode_request(&read_peer_request(&dispatcher, peer, body).await?)?);
    Ok(encode(&dispatcher.membership.create_heartbeat()))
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
        outcome_futures.push(async {
            Ok::<Outcome, Rejection>(match resolve_query(&dispatcher, request, &body).await? {
                Ok(query) => dispatcher.local.compute_part(&query).await,
                Err(refusal) => Err(refusal),
            })
        });
    }
    let outcomes = try_join_all(outcome_futures).await?;
    Ok(encode(&outcomes.iter().map(to_wire_outcome).collect::<Vec<_>>()))
}

/// Resolves the version of `request`, which borrows from `body`. Rejects a share whose length is not that version's.
async fn resolve_query(
    dispatcher: &Dispatcher,
    request: &QueryRequest<'_>,
    body: &Bytes,
) -> Result<Result<Query, Refusal>, Rejection> {
    let QueryRequest { matrix, kind, share, .. } = *request;
    let result = dispatcher.local.resolve_version(&request.manifest_hash, request.version).await;
    let result = result.map(|version| Query { version, matrix, kind, share: body.slice_ref(share) });
    let share_bytes = share.len();
    match result.as_ref().map(|query| query.geometry().share_bytes()) {
        Ok(expected_bytes) if share_bytes != expected_bytes => {
            Err((StatusCode::BAD_REQUEST, format!("share has {share_bytes} bytes, expected {expected_bytes}")))
        }
        _ => Ok(result),
    }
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

async fn read_request(body: Body, max_bytes: usize) -> Result<Bytes, Rejection> {
    read_body(body, max_bytes).await.map_err(|error| match error {
        NetError::TooLarge { .. } => (StatusCode::PAYLOAD_TOO_LARGE, error.to_string()),
        _ => (StatusCode::BAD_REQUEST, error.to_string()),
    })
}

fn decode_request<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Rejection> {
    decode(body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
}
