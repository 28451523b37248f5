//! Incoming Raft RPCs. Only holders of an owner certificate may send them.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::body::Body;
use axum::http::{HeaderMap, StatusCode};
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
use tpir_replication::LogSummary;
use tpir_server_runtime::PeerIdentity;

use super::envelope::{Envelope, PROCESS_ID_HEADER, PROCESS_ID_PATH};
use super::member::Member;
use super::network::{APPEND_PATH, BOUND_PATH, PRE_VOTE_PATH, SNAPSHOT_PATH, TRANSFER_PATH, VOTE_PATH};
use super::state_machine::Raft;
use super::timeline::convert_to_log_id;
use super::types::{Checkpoint, LogId, TypeConfig, Vote};
use super::vote_bound::VoteBound;
use crate::history::MAX_HISTORY_BATCH_BYTES;

const MAX_REQUEST_BYTES: usize = MAX_VERSIONS_REPLY_BYTES + MAX_HISTORY_BATCH_BYTES;
/// Bounds the memory of a follower that cannot apply entries, for example while it copies the table.
const MAX_UNAPPLIED_ENTRY_COUNT: u64 = 64;

pub fn build_router(member: &Arc<Member>) -> Router {
    let process_id = member.network.identity.process_id;
    let serve_process_id = async move |Extension(peer)| authorize_peer(peer).map(|()| encode(&process_id));
    Router::new()
        .route(PROCESS_ID_PATH, post(serve_process_id))
        .route(BOUND_PATH, create_route(member, handle_bound))
        .route(APPEND_PATH, create_route(member, handle_append))
        .route(VOTE_PATH, create_route(member, handle_vote))
        .route(PRE_VOTE_PATH, create_route(member, handle_pre_vote))
        .route(SNAPSHOT_PATH, create_route(member, handle_snapshot))
        .route(TRANSFER_PATH, create_route(member, handle_transfer))
}

fn authorize_peer(peer: PeerIdentity) -> Result<(), (StatusCode, String)> {
    match peer {
        PeerIdentity::Owner => Ok(()),
        _ => Err((StatusCode::FORBIDDEN, "this route requires a certificate of the owner".into())),
    }
}

/// `handle` also gets the summary of the sender's log.
fn create_route<Request, Reply, F>(
    member: &Arc<Member>,
    handle: fn(Arc<Member>, LogSummary, Request) -> F,
) -> MethodRouter
where
    Request: DeserializeOwned + Send + 'static,
    Reply: Serialize + 'static,
    F: Future<Output = Result<Reply>> + Send + 'static,
{
    let member = member.clone();
    post(move |Extension(peer): Extension<PeerIdentity>, headers: HeaderMap, body: Body| async move {
        let with_status = |status: StatusCode| move |error: anyhow::Error| (status, format!("{error:#}"));
        let identity = member.network.identity.clone();
        authorize_peer(peer)?;
        let envelope = Envelope::from_headers(&headers).map_err(with_status(StatusCode::BAD_REQUEST))?;
        identity.verify_target(&envelope).map_err(with_status(StatusCode::MISDIRECTED_REQUEST))?;
        let parse_request = async { Ok(decode(&tpir_transport::read_body(body, MAX_REQUEST_BYTES).await?)?) };
        let request = parse_request.await.map_err(with_status(StatusCode::BAD_REQUEST))?;
        let create_reply = async {
            identity.verify_sender(&envelope).await?;
            let reply = handle(member, envelope.sender_log, request).await?;
            identity.ensure_sender_is_current(&envelope)?;
            Ok(([(PROCESS_ID_HEADER, hex::encode(identity.process_id))], encode(&reply)))
        };
        create_reply.await.map_err(with_status(StatusCode::SERVICE_UNAVAILABLE))
    })
}

fn get_running_raft(member: &Member) -> Result<Raft> {
    ensure!(member.timeline.replacement.borrow().is_none(), "the replica is replacing its Raft log");
    member.get_raft().context("the replica has not joined the group yet")
}

/// Refuses an election whose candidate has a log that ends before the bound.
fn get_raft_for_election(member: &Member, last_log_id: Option<LogId>) -> Result<Raft> {
    let raft = get_running_raft(member)?;
    ensure!(!member.is_below_bound(last_log_id), "the candidate's log ends before this replica's vote bound");
    Ok(raft)
}

fn get_raft_for_candidate(member: &Member, candidate: LogSummary, request: &VoteRequest<TypeConfig>) -> Result<Raft> {
    let raft = get_raft_for_election(member, request.last_log_id)?;
    member.timeline.check_candidate(&candidate)?;
    Ok(raft)
}

/// `log_ids` are those that the leader's request names.
fn get_raft_for_leader(
    member: &Member,
    leader: LogSummary,
    vote: Vote,
    log_ids: impl Iterator<Item = LogId>,
) -> Result<Raft> {
    let raft = get_running_raft(member)?;
    // Raft would take such a vote for this replica's own, and lead too.
    ensure!(vote.leader_id.node_id != *raft.node_id(), "the leader has this replica's replica_index");
    member.timeline.check_leader(&leader, vote, log_ids)?;
    Ok(raft)
}

/// Also served before the replica has joined, so that a restart of the whole group proceeds.
async fn handle_bound(member: Arc<Member>, _: LogSummary, _replica_count: usize) -> Result<(VoteBound, LogSummary)> {
    member.end_unconfirmed_session().await;
    let (vote, summary) = member.timeline.summarize_log();
    let bound = VoteBound { vote, last_log_id: Some(convert_to_log_id(summary.last_entry)), reserved: false };
    Ok((bound, summary))
}

async fn handle_append(
    member: Arc<Member>,
    leader: LogSummary,
    request: AppendEntriesRequest<TypeConfig>,
) -> Result<StreamAppendResult<TypeConfig>> {
    let log_ids = request.prev_log_id.into_iter().chain(request.entries.iter().map(|entry| entry.log_id));
    let raft = get_raft_for_leader(&member, leader, request.vote, log_ids)?;
    let metrics = raft.data_metrics().borrow_watched().clone();
    let unapplied_count = metrics.local_committed.next_index().saturating_sub(metrics.last_applied.next_index());
    ensure!(
        request.entries.is_empty() || unapplied_count < MAX_UNAPPLIED_ENTRY_COUNT,
        "{unapplied_count} committed entries are not applied yet"
    );
    Ok(raft.append_entries(request).await?.map_err(Into::into))
}

async fn handle_vote(
    member: Arc<Member>,
    candidate: LogSummary,
    request: VoteRequest<TypeConfig>,
) -> Result<VoteResponse<TypeConfig>> {
    Ok(get_raft_for_candidate(&member, candidate, &request)?.vote(request).await?)
}

async fn handle_pre_vote(
    member: Arc<Member>,
    candidate: LogSummary,
    request: VoteRequest<TypeConfig>,
) -> Result<VoteResponse<TypeConfig>> {
    Ok(get_raft_for_candidate(&member, candidate, &request)?.pre_vote(request).await?)
}

async fn handle_snapshot(
    member: Arc<Member>,
    leader: LogSummary,
    (vote, checkpoint): (Vote, Checkpoint),
) -> Result<SnapshotResponse<TypeConfig>> {
    let raft = get_raft_for_leader(&member, leader, vote, checkpoint.last_applied.into_iter())?;
    Ok(raft.install_full_snapshot(vote, checkpoint.into_snapshot()).await?)
}

async fn handle_transfer(
    member: Arc<Member>,
    _: LogSummary,
    request: TransferLeaderRequest<TypeConfig>,
) -> Result<TransferLeaderResponse<TypeConfig>> {
    member.renew_campaign_deferral();
    Ok(get_raft_for_election(&member, member.log.get_header().last_log_id)?.handle_transfer_leader(request).await?)
}
