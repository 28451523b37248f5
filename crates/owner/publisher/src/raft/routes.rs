//! Incoming Raft RPCs. Only holders of an owner certificate may send them.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::http::StatusCode;
use axum::routing::{MethodRouter, post};
use axum::{Extension, Router};
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use openraft::raft::{
    AppendEntriesRequest, SnapshotResponse, StreamAppendResult, TransferLeaderRequest, TransferLeaderResponse,
    VoteRequest, VoteResponse,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tpir_protocol::replication::MAX_VERSIONS_REPLY_BYTES;
use tpir_protocol::{decode, encode};
use tpir_server_runtime::PeerIdentity;

use super::member::Member;
use super::network::{APPEND_PATH, BOUND_PATH, PRE_VOTE_PATH, SNAPSHOT_PATH, TRANSFER_PATH, VOTE_PATH};
use super::state_machine::Raft;
use super::types::{Checkpoint, LogId, TypeConfig, Vote};
use super::vote_bound::VoteBound;
use crate::history::MAX_HISTORY_BATCH_BYTES;

const MAX_REQUEST_BYTES: usize = MAX_VERSIONS_REPLY_BYTES + MAX_HISTORY_BATCH_BYTES;
/// Bounds the memory of a follower that cannot apply entries, for example while it copies the table.
const MAX_UNAPPLIED_ENTRY_COUNT: u64 = 64;

pub fn build_router(member: &Arc<Member>) -> Router {
    Router::new()
        .route(BOUND_PATH, create_route(member, handle_bound))
        .route(APPEND_PATH, create_route(member, handle_append))
        .route(VOTE_PATH, create_route(member, handle_vote))
        .route(PRE_VOTE_PATH, create_route(member, handle_pre_vote))
        .route(SNAPSHOT_PATH, create_route(member, handle_snapshot))
        .route(TRANSFER_PATH, create_route(member, handle_transfer))
}

fn create_route<Request, Reply, F>(member: &Arc<Member>, handle: fn(Arc<Member>, Request) -> F) -> MethodRouter
where
    Request: DeserializeOwned + Send + 'static,
    Reply: Serialize + 'static,
    F: Future<Output = Result<Reply>> + Send + 'static,
{
    let member = member.clone();
    post(move |Extension(peer): Extension<PeerIdentity>, body: Body| async move {
        if peer != PeerIdentity::Owner {
            return Err((StatusCode::FORBIDDEN, "this route requires a certificate of the owner".into()));
        }
        let request = async { anyhow::Ok(decode(&tpir_transport::read_body(body, MAX_REQUEST_BYTES).await?)?) };
        let request = request.await.map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))?;
        let reply = handle(member, request).await;
        reply.map(|reply| encode(&reply)).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}")))
    })
}

fn get_running_raft(member: &Member) -> Result<&Raft> {
    member.get_raft().context("the replica has not joined the group yet")
}

/// Refuses an election whose candidate has a log that ends before the bound.
fn get_raft_for_election(member: &Member, last_log_id: Option<LogId>) -> Result<&Raft> {
    let raft = get_running_raft(member)?;
    ensure!(!member.is_below_bound(last_log_id), "the candidate's log ends before this replica's vote bound");
    Ok(raft)
}

/// Also served before the replica has joined, so that a restart of the whole group proceeds.
async fn handle_bound(member: Arc<Member>, replica_count: usize) -> Result<VoteBound> {
    let expected_count = member.network.clients().len();
    ensure!(
        replica_count == expected_count,
        "the sender's group has {replica_count} replicas; expected {expected_count}"
    );
    let header = member.log.get_header();
    Ok(VoteBound { vote: header.vote, last_log_id: header.last_log_id, reserved: false })
}

async fn handle_append(
    member: Arc<Member>,
    request: AppendEntriesRequest<TypeConfig>,
) -> Result<StreamAppendResult<TypeConfig>> {
    let raft = get_running_raft(&member)?;
    let metrics = raft.data_metrics().borrow_watched().clone();
    let unapplied_count = metrics.local_committed.next_index().saturating_sub(metrics.last_applied.next_index());
    ensure!(
        request.entries.is_empty() || unapplied_count < MAX_UNAPPLIED_ENTRY_COUNT,
        "{unapplied_count} committed entries are not applied yet"
    );
    Ok(raft.append_entries(request).await?.map_err(Into::into))
}

async fn handle_vote(member: Arc<Member>, request: VoteRequest<TypeConfig>) -> Result<VoteResponse<TypeConfig>> {
    Ok(get_raft_for_election(&member, request.last_log_id)?.vote(request).await?)
}

async fn handle_pre_vote(member: Arc<Member>, request: VoteRequest<TypeConfig>) -> Result<VoteResponse<TypeConfig>> {
    Ok(get_raft_for_election(&member, request.last_log_id)?.pre_vote(request).await?)
}

async fn handle_snapshot(
    member: Arc<Member>,
    (vote, checkpoint): (Vote, Checkpoint),
) -> Result<SnapshotResponse<TypeConfig>> {
    Ok(get_running_raft(&member)?.install_full_snapshot(vote, checkpoint.into_snapshot()).await?)
}

async fn handle_transfer(
    member: Arc<Member>,
    request: TransferLeaderRequest<TypeConfig>,
) -> Result<TransferLeaderResponse<TypeConfig>> {
    Ok(get_raft_for_election(&member, member.log.get_header().last_log_id)?.handle_transfer_leader(request).await?)
}
