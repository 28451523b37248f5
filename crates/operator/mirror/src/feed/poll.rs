//! The long poll that carries the head and new versions to a scan server.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::State;
use axum::http::HeaderMap;
use bytes::Bytes;
use tpir_protocol::feed::{DRAFT_ONLY_HEADER, MANIFEST_HEADER, PollOutcome, PollReply, PollRequest, TABLE_ID_HEADER};
use tpir_protocol::{decode, encode};
use tpir_replication::http::RouteError;
use tpir_replication::run_blocking;
use tpir_server_runtime::PeerIdentity;
use tpir_store::{Position, StoreError};
use tpir_table::SignedManifest;

use super::Feed;

/// Shorter than the time that a stopping node gives open requests.
const MAX_WAIT: Duration = Duration::from_secs(2);
/// A reply ends with the version that exceeds this size, counting all shards.
const BATCH_BYTES: usize = 16 << 20;

pub(super) async fn serve_poll(
    State(feed): State<Arc<Feed>>,
    Extension(identity): Extension<PeerIdentity>,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Vec<u8>, RouteError> {
    let request: PollRequest = decode(&body)?;
    feed.validate_request(identity, request.shard)?;
    // The version of another table's scan server would look like one that this mirror has lost.
    let table_id = feed.replica.store.get_verifier().get_root().table_id.to_string();
    let get_header = |name| headers.get(name).ok_or_else(|| RouteError::InvalidRequest(format!("{name} is missing")));
    let other_id = get_header(TABLE_ID_HEADER)?;
    if *other_id != table_id {
        return Err(RouteError::Misdirected(format!("the scan server has table {other_id:?}; expected {table_id}")));
    }
    let manifest = hex::decode(get_header(MANIFEST_HEADER)?).map(SignedManifest::from);
    let manifest = manifest.map_err(|error| RouteError::InvalidRequest(format!("{MANIFEST_HEADER}: {error}")))?;
    if !feed.replica.record_scan_server_version(request.version, &manifest) {
        return Err(RouteError::InvalidRequest(format!("the key of version {} is retired", request.version)));
    }
    feed.scan_servers.record_poll(&request, !headers.contains_key(DRAFT_ONLY_HEADER), Instant::now());
    feed.bulk_shares.record_request(request.instance_id, &headers, Instant::now());
    let (mut positions, mut catch_ups) = (feed.replica.store.subscribe(), feed.replica.subscribe_to_catch_up());
    tokio::select! {
        _ = positions.wait_for(|head| head.is_some_and(|head| head.version > request.version)) => {}
        _ = catch_ups.changed() => {}
        () = tokio::time::sleep(Duration::from_millis(request.wait_ms.into()).min(MAX_WAIT)) => {}
    }
    let reply = run_blocking(move || {
        // Read before the deltas, so that they reach the head whenever they fit in one reply.
        let head_version = feed.replica.grant_lease();
        let draft_hash = feed.replica.store.get_draft().map(|draft| draft.get_view().get_manifest().hash());
        let (head_version, outcome) = match collect_deltas(&feed, &request) {
            Err(StoreError::NoTable) => (None, PollOutcome::Deltas(Vec::new())),
            result => (head_version, result?),
        };
        let withdrawal = feed.replica.get_lease_withdrawal();
        let outcome = match outcome {
            PollOutcome::Deltas(deltas) if withdrawal.revokes_lease(request.version) => {
                PollOutcome::DeltasAfterStaleHead(deltas)
            }
            outcome => outcome,
        };
        let head_version = head_version.filter(|&version| withdrawal.allows_head(version));
        Ok::<_, StoreError>(encode(&PollReply {
            head_version,
            is_isolated: feed.replica.is_isolated(),
            draft_hash,
            outcome,
        }))
    });
    Ok(reply.await?)
}

fn collect_deltas(feed: &Feed, request: &PollRequest) -> Result<PollOutcome, StoreError> {
    let view = feed.replica.store.get_view()?;
    let head = view.get_position();
    let mut position = Position { version: request.version, manifest_hash: request.manifest_hash };
    // A relayout deletes the old layout's log. A scan server that lagged then skips to the draft's first version, and
    // verifies for itself that the log starts there.
    if request.loaded_draft_hash.is_some() && !view.contains_position(position)? {
        position = view.find_log_start()?.filter(|start| start.version > position.version).unwrap_or(position);
    }
    let (mut deltas, mut byte_count) = (Vec::new(), 0);
    while position != head && position.version <= head.version && byte_count <= BATCH_BYTES {
        let Some(delta) = feed.deltas.lock().get_delta_after(&view, position)? else {
            return Ok(PollOutcome::ReloadRequired);
        };
        position = delta.position;
        byte_count += delta.byte_count;
        deltas.push(delta.select_shard(request.shard));
    }
    Ok(PollOutcome::Deltas(deltas))
}
