//! Copying the batches that the Raft log did not deliver, or their archive, from the other replicas, and removing
//! expired batches.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::http::StatusCode;
use axum::routing::{MethodRouter, post};
use axum::{Extension, Router};
use bytes::Bytes;
use redb::Durability;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tpir_protocol::{decode, encode};
use tpir_server_runtime::PeerIdentity;
use tpir_transport::HttpClient;

use super::archive::{ArchivePage, ArchiveRequest};
use super::batch::{HistoryBatch, get_unix_time_ms};
use super::reader::HistoryReader;
use super::recorder::MAX_HISTORY_BATCH_BYTES;
use super::store::History;
use crate::catch_up::RETRY_DELAY;
use crate::replica::Replica;

/// Takes a range of request numbers, and returns the newest [`HistoryBatch`]es within it.
const BATCHES_PATH: &str = "/v1/raft/history";
/// Takes an [`ArchiveRequest`], and returns an [`ArchivePage`].
const ARCHIVE_PATH: &str = "/v1/raft/history-archive";
const REPLY_BYTES: usize = 2 << 20;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How often the others are asked again for batches that none of them had.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Ranges of requests whose batches are missing.
#[derive(Default, PartialEq)]
struct Gaps {
    unexpired: Vec<Range<u64>>,
    unarchived: Vec<Range<u64>>,
}

pub fn build_router(history: &History) -> Router {
    Router::new()
        .route(BATCHES_PATH, build_route(history, |reader, requests| reader.read_batches(requests, REPLY_BYTES)))
        .route(ARCHIVE_PATH, build_route(history, |reader, request| reader.read_archive_page(&request, REPLY_BYTES)))
}

/// Only holders of an owner certificate may use the route.
fn build_route<Request: DeserializeOwned + Send + 'static, Reply: Serialize + 'static>(
    history: &History,
    read_reply: fn(HistoryReader, Request) -> Result<Reply>,
) -> MethodRouter {
    let history = history.clone();
    post(async move |Extension(peer): Extension<PeerIdentity>, body: Bytes| {
        if peer != PeerIdentity::Owner {
            return Err((StatusCode::FORBIDDEN, "this route requires a certificate of the owner".into()));
        }
        let request = decode(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        let encode_reply =
            move || anyhow::Ok(encode(&read_reply(history.begin_read_at(u64::MAX, u64::MAX)?, request)?));
        let reply = async { spawn_blocking(encode_reply).await? };
        reply.await.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
    })
}

/// Returns only if the history cannot be read or written.
pub async fn maintain_history(replica: &Replica) -> Result<Infallible> {
    let history = &replica.table.history;
    let (mut unavailable_gaps, mut retry_at) = (Gaps::default(), Instant::now());
    loop {
        if let Some(gaps) = expire_and_list_gaps(replica).await?
            && (gaps != unavailable_gaps || Instant::now() >= retry_at)
        {
            if copy_batches(replica, &gaps.unexpired).await? || copy_archive(replica, &gaps.unarchived).await? {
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

/// Returns `None` while there is no table.
async fn expire_and_list_gaps(replica: &Replica) -> Result<Option<Gaps>> {
    let Ok(manifest) = replica.table.store.get_view().map(|view| view.get_manifest().clone()) else { return Ok(None) };
    let history = replica.table.history.clone();
    history.wait_for_insertion().await;
    let list_gaps = move || {
        history.remove_expired_batches(get_unix_time_ms())?;
        let reader = history.begin_read(&manifest)?;
        let gaps = reader.list_gaps()?.into_iter();
        let gaps =
            gaps.map(|(requests, _)| requests.start.max(reader.tables.state.expired_request_count)..requests.end);
        let unexpired = gaps.filter(|requests| !requests.is_empty()).collect();
        let unarchived = reader.list_unarchived_gaps()?.into_iter().map(|(requests, _)| requests).collect();
        let gaps = Gaps { unexpired, unarchived };
        anyhow::Ok((gaps, reader.tables.state.stored_bytes, history.measure_disk_space()?))
    };
    let (gaps, stored_bytes, disk_space) = spawn_blocking(list_gaps).await??;
    replica.metrics.disk_available_bytes.set(disk_space.available_bytes as i64);
    replica.metrics.history_bytes.set(stored_bytes as i64);
    replica.metrics.history_missing_requests.set(gaps.unexpired.iter().map(|gap| (gap.end - gap.start) as i64).sum());
    Ok(Some(gaps))
}

/// Stores the first reply that has batches for one of `gaps`, and returns whether there was one.
async fn copy_batches(replica: &Replica, gaps: &[Range<u64>]) -> Result<bool> {
    let clients = list_peers(replica);
    for requests in gaps.iter().rev().filter(|_| !clients.is_empty()) {
        let replies = clients.iter().map(|client| Box::pin(fetch_batches(client, requests)));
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
    let batches: Vec<HistoryBatch> = send_request(client, BATCHES_PATH, requests).await?;
    ensure!(!batches.is_empty(), "the replica has no batch of the requests {requests:?}");
    Ok(batches)
}

/// Merges the archive of the first replica that covers a part of `gaps`, and returns whether there was one.
async fn copy_archive(replica: &Replica, gaps: &[Range<u64>]) -> Result<bool> {
    let (clients, history) = (list_peers(replica), &replica.table.history);
    if gaps.is_empty() || clients.is_empty() {
        return Ok(false);
    }
    let first_pages = clients.into_iter().map(|client| {
        Box::pin(async move { anyhow::Ok((client, fetch_archive_page(client, gaps, String::new()).await?)) })
    });
    let Ok(((client, mut page), _)) = futures::future::select_ok(first_pages).await else { return Ok(false) };
    history.is_synchronized.store(false, Ordering::SeqCst);
    let mut ranges = page.ranges.clone();
    while let Some(last_key) = page.digests.keys().next_back().cloned() {
        let history = history.clone();
        spawn_blocking(move || history.write(Durability::Immediate, |writer| writer.merge_archive_page(page)))
            .await??;
        let Ok(next_page) = fetch_archive_page(client, gaps, last_key).await else { return Ok(true) };
        page = next_page;
        // The other replica may have lost its file between two pages.
        ranges.retain(|range| page.ranges.iter().any(|other| other.contains_requests(&range.requests)));
    }
    let history = history.clone();
    let add_ranges = move || {
        history.write(Durability::Immediate, |writer| {
            ranges.into_iter().try_for_each(|range| writer.add_archived_range(range))
        })
    };
    spawn_blocking(add_ranges).await?.map(|()| true)
}

/// Fails if the replica's archive covers no part of `gaps`.
async fn fetch_archive_page(client: &HttpClient, gaps: &[Range<u64>], after_key: String) -> Result<ArchivePage> {
    let request = ArchiveRequest { missing_requests: gaps.to_vec(), after_key };
    let page: ArchivePage = send_request(client, ARCHIVE_PATH, &request).await?;
    ensure!(!page.ranges.is_empty(), "the replica has archived none of the requests {gaps:?}");
    Ok(page)
}

async fn send_request<Reply: DeserializeOwned>(
    client: &HttpClient,
    path: &str,
    request: &impl Serialize,
) -> Result<Reply> {
    let reply = client.post(path, encode(request).into(), 2 * MAX_HISTORY_BATCH_BYTES);
    Ok(decode(&timeout(REQUEST_TIMEOUT, reply).await??)?)
}

fn list_peers(replica: &Replica) -> Vec<&HttpClient> {
    let clients = replica.member.get_clients().iter().enumerate();
    clients.filter(|&(index, _)| index != replica.config.replica_index).map(|(_, client)| client).collect()
}
