//! Copying the batches that the Raft log did not deliver from the other replicas, and removing expired ones.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Extension, Router};
use bytes::Bytes;
use redb::Durability;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tpir_net::HttpClient;
use tpir_node::PeerIdentity;
use tpir_protocol::{decode, encode};

use super::batch::{HistoryBatch, get_unix_time_ms};
use super::recorder::MAX_HISTORY_BATCH_BYTES;
use super::store::History;
use crate::catch_up::RETRY_DELAY;
use crate::replica::Replica;

/// Takes a range of request numbers, and returns the newest [`HistoryBatch`]es within it.
const BATCHES_PATH: &str = "/v1/raft/history";
const REPLY_BYTES: usize = 2 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the others are asked again for batches that none of them had.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Only holders of an owner certificate may use the route.
pub fn build_router(history: &History) -> Router {
    let history = history.clone();
    let serve_batches = async move |Extension(peer): Extension<PeerIdentity>, body: Bytes| {
        if peer != PeerIdentity::Owner {
            return Err((StatusCode::FORBIDDEN, "this route requires a certificate of the owner".into()));
        }
        let requests: Range<u64> = decode(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        let read_batches = move || history.begin_read_at(u64::MAX, u64::MAX)?.read_batches(requests, REPLY_BYTES);
        let reply = async { anyhow::Ok(encode(&spawn_blocking(read_batches).await??)) };
        reply.await.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
    };
    Router::new().route(BATCHES_PATH, post(serve_batches))
}

/// Returns only if the history cannot be read or written.
pub async fn maintain_history(replica: &Replica) -> Result<Infallible> {
    let history = &replica.table.history;
    let (mut unavailable_gaps, mut retry_at) = (Vec::new(), Instant::now());
    loop {
        if let Some(gaps) = expire_and_list_gaps(replica).await?
            && (gaps != unavailable_gaps || Instant::now() >= retry_at)
        {
            if copy_batches(replica, &gaps).await? {
                history.is_synchronized.store(false, Ordering::SeqCst);
                retry_at = Instant::now();
                continue;
            }
            history.is_synchronized.store(true, Ordering::SeqCst);
            (unavailable_gaps, retry_at) = (gaps, Instant::now() + RETRY_INTERVAL);
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns the ranges of requests whose batches are missing and not expired, or `None` while there is no table.
async fn expire_and_list_gaps(replica: &Replica) -> Result<Option<Vec<Range<u64>>>> {
    let Ok(manifest) = replica.table.store.get_view().map(|view| view.get_manifest().clone()) else { return Ok(None) };
    let history = replica.table.history.clone();
    history.wait_for_insertion().await;
    let list_gaps = move || {
        history.remove_expired_batches(get_unix_time_ms())?;
        let reader = history.begin_read(&manifest)?;
        let gaps = reader.list_gaps()?.into_iter();
        let gaps =
            gaps.map(|(requests, _)| requests.start.max(reader.tables.state.expired_request_count)..requests.end);
        let gaps = Vec::from_iter(gaps.filter(|requests| !requests.is_empty()));
        anyhow::Ok((gaps, reader.tables.state.stored_bytes, history.measure_disk_space()?))
    };
    let (gaps, stored_bytes, disk_space) = spawn_blocking(list_gaps).await??;
    replica.metrics.disk_available_bytes.set(disk_space.available_bytes as i64);
    replica.metrics.history_bytes.set(stored_bytes as i64);
    replica.metrics.history_missing_requests.set(gaps.iter().map(|gap| (gap.end - gap.start) as i64).sum());
    Ok(Some(gaps))
}

/// Stores the first reply that has batches for one of `gaps`, and returns whether there was one.
async fn copy_batches(replica: &Replica, gaps: &[Range<u64>]) -> Result<bool> {
    let clients = replica.member.get_clients().iter().enumerate();
    let clients = Vec::from_iter(clients.filter(|&(index, _)| index != replica.config.replica_index));
    for requests in gaps.iter().rev().filter(|_| !clients.is_empty()) {
        let replies = clients.iter().map(|(_, client)| Box::pin(fetch_batches(client, requests)));
        if let Ok((batches, _)) = futures::future::select_ok(replies).await {
            let history = replica.table.history.clone();
            spawn_blocking(move || history.insert_batches(&batches, Durability::Immediate)).await??;
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails if the replica has no such batch.
async fn fetch_batches(client: &HttpClient, requests: &Range<u64>) -> Result<Vec<HistoryBatch>> {
    let reply = client.post(BATCHES_PATH, encode(requests).into(), 2 * MAX_HISTORY_BATCH_BYTES);
    let batches: Vec<HistoryBatch> = decode(&timeout(REQUEST_TIMEOUT, reply).await??)?;
    anyhow::ensure!(!batches.is_empty(), "the replica has no batch of the requests {requests:?}");
    Ok(batches)
}
