//! The routes by which replicas read one another's history. Only holders of an owner certificate may use them.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::http::StatusCode;
use axum::routing::{MethodRouter, post};
use axum::{Extension, Router};
use bytes::Bytes;
use futures::Stream;
use futures::stream::FuturesUnordered;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tpir_protocol::{decode, encode};
use tpir_server_runtime::PeerIdentity;
use tpir_store::{Store, View};
use tpir_transport::HttpClient;

use super::archive::{ArchivePage, ArchiveRequest};
use super::batch::{HistoryBatch, get_unix_time_ms};
use super::recorder::MAX_HISTORY_BATCH_BYTES;
use super::store::History;
use super::timeline::ChainPosition;
use crate::local_table::LocalTable;
use crate::replica::Replica;

/// Takes the sender's [`ChainPosition`], and returns a [`PeerStatus`].
const STATUS_PATH: &str = "/v1/raft/history-status";
/// Takes a range of request numbers, and returns the newest [`HistoryBatch`]es that overlap it.
const BATCHES_PATH: &str = "/v1/raft/history";
/// Takes an [`ArchiveRequest`], and returns an [`ArchivePage`].
const ARCHIVE_PATH: &str = "/v1/raft/history-archive";
pub(super) const REPLY_BYTES: usize = 2 << 20;
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Another replica that has replied, and whose table is not known to be of another timeline, or a quarantined file.
pub(super) struct Peer<'a> {
    source: Source<'a>,
    pub status: PeerStatus,
}

enum Source<'a> {
    Replica(&'a HttpClient),
    File(History, &'a Store),
}

type ReadReply<Request, Reply> = fn(&History, &View, Request) -> Result<Reply>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PeerStatus {
    /// The replica serves no later batch.
    pub position: ChainPosition,
    descends_from_sender: bool,
    /// The requests before this one are older than the retention period, by this replica's clock.
    pub aged_request_count: u64,
}

pub fn build_router(table: &LocalTable) -> Router {
    Router::new()
        .route(STATUS_PATH, build_route(table, read_status))
        .route(BATCHES_PATH, build_route(table, read_batches))
        .route(ARCHIVE_PATH, build_route(table, read_archive_page))
}

fn build_route<Request: DeserializeOwned + Send + 'static, Reply: Serialize + 'static>(
    table: &LocalTable,
    read_reply: ReadReply<Request, Reply>,
) -> MethodRouter {
    let table = table.clone();
    post(async move |Extension(peer): Extension<PeerIdentity>, body: Bytes| {
        if peer != PeerIdentity::Owner {
            return Err((StatusCode::FORBIDDEN, "this route requires a certificate of the owner".into()));
        }
        let request = decode(&body).map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        let encode_reply = move || anyhow::Ok(encode(&read_reply(&table.history, &table.store.get_view()?, request)?));
        let reply = async { spawn_blocking(encode_reply).await? };
        reply.await.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
    })
}

fn read_batches(history: &History, view: &View, requests: Range<u64>) -> Result<Vec<HistoryBatch>> {
    history.restore_unverified_batches(view)?;
    history.begin_read(view)?.read_batches(requests, REPLY_BYTES)
}

fn read_archive_page(history: &History, view: &View, request: ArchiveRequest) -> Result<ArchivePage> {
    history.begin_read(view)?.read_archive_page(&request, REPLY_BYTES)
}

fn read_status(history: &History, view: &View, sender_position: ChainPosition) -> Result<PeerStatus> {
    Ok(PeerStatus {
        position: ChainPosition::from_view(view),
        descends_from_sender: sender_position.is_ancestor_of(view)?,
        aged_request_count: history
            .begin_read(view)?
            .tables
            .count_aged_requests(history.settings, get_unix_time_ms())?,
    })
}

/// Yields one result for each other replica, in the order of their replies.
pub(super) fn query_peers(replica: &Replica) -> impl Stream<Item = Result<Peer<'_>>> + Unpin {
    let clients = replica.member.get_clients().iter().enumerate();
    let clients = clients.filter(|&(index, _)| index != replica.config.replica_index);
    FuturesUnordered::from_iter(clients.map(|(_, client)| Peer::query(client, &replica.table)))
}

impl<'a> Peer<'a> {
    async fn query(client: &'a HttpClient, table: &LocalTable) -> Result<Self> {
        let position = ChainPosition::from_view(&table.store.get_view()?);
        let status: PeerStatus = timeout(STATUS_TIMEOUT, send_request(client, STATUS_PATH, &position)).await??;
        let view = table.store.get_view()?;
        ensure!(
            status.descends_from_sender || spawn_blocking(move || status.position.is_ancestor_of(&view)).await??,
            "the table of the replica at {} is not known to share this replica's requests",
            client.address()
        );
        Ok(Self { source: Source::Replica(client), status })
    }

    /// Verifies the history at `path` against the table, as a replica that started with that file would.
    pub async fn open_file(path: PathBuf, table: &'a LocalTable) -> Result<Self> {
        let (settings, store) = (table.history.settings, table.store.clone());
        let open_history = move || {
            let history = History::open_file(&path, settings)?;
            let view = store.get_view()?;
            let history = history.with_table(view.get_manifest().table_id, Some(&view))?;
            anyhow::Ok((read_status(&history, &view, ChainPosition::from_view(&view))?, history))
        };
        let (status, history) = spawn_blocking(open_history).await??;
        Ok(Self { source: Source::File(history, &table.store), status })
    }

    pub async fn fetch_batches(&self, requests: &Range<u64>) -> Result<Vec<HistoryBatch>> {
        self.fetch_reply(BATCHES_PATH, read_batches, requests.clone()).await
    }

    /// The page has no ranges if the replica's archive covers no part of `gaps`.
    pub async fn fetch_archive_page(&self, gaps: &[Range<u64>], after_key: String) -> Result<ArchivePage> {
        let request = ArchiveRequest { missing_requests: gaps.to_vec(), after_key };
        self.fetch_reply(ARCHIVE_PATH, read_archive_page, request).await
    }

    async fn fetch_reply<Request: Serialize + Send + Sync + 'static, Reply: DeserializeOwned + Send + 'static>(
        &self,
        path: &str,
        read_reply: ReadReply<Request, Reply>,
        request: Request,
    ) -> Result<Reply> {
        match &self.source {
            Source::Replica(client) => send_request(client, path, &request).await,
            Source::File(history, store) => {
                let (history, view) = (history.clone(), store.get_view()?);
                spawn_blocking(move || read_reply(&history, &view, request)).await?
            }
        }
    }
}

async fn send_request<Reply: DeserializeOwned>(
    client: &HttpClient,
    path: &str,
    request: &impl Serialize,
) -> Result<Reply> {
    let client = client.with_stall_timeout(STALL_TIMEOUT);
    Ok(decode(&client.post(path, encode(request).into(), 2 * MAX_HISTORY_BATCH_BYTES).await?)?)
}
