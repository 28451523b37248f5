//! Outgoing Raft RPCs.
//!
//! The timeouts that openraft suggests derive from the heartbeat interval and are too short for an entry of many
//! megabytes, so they are ignored. The transport's keep-alive fails the RPCs of a dead or paused peer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use hex::FromHex;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendError, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tpir_protocol::decode;
use tpir_server_runtime::Node;
use tpir_transport::{HttpClient, read_body};

use super::envelope::{GroupIdentity, PROCESS_ID_HEADER};
use super::timeline::Timeline;
use super::types::{Checkpoint, LeaderId, Snapshot, TypeConfig, Vote};
use crate::replica_addresses::ReplicaAddresses;

pub const BOUND_PATH: &str = "/v1/raft/floor";
pub const APPEND_PATH: &str = "/v1/raft/append";
pub const VOTE_PATH: &str = "/v1/raft/vote";
pub const PRE_VOTE_PATH: &str = "/v1/raft/pre-vote";
pub const SNAPSHOT_PATH: &str = "/v1/raft/snapshot";
pub const TRANSFER_PATH: &str = "/v1/raft/transfer";

/// Bounds an RPC to a live peer that neither reads nor replies.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REPLY_BYTES: usize = 4096;

#[derive(Clone)]
pub struct NetworkFactory {
    pub identity: Arc<GroupIdentity>,
    timeline: Timeline,
    clients: Arc<[HttpClient]>,
    /// Separate connections, so that a heartbeat never queues behind a large entry.
    heartbeat_clients: Arc<[HttpClient]>,
    /// By replica index, the term of the newest append with entries, if its transfer failed.
    failed_append_terms: Arc<Mutex<Vec<Option<u64>>>>,
}

/// The connection to one replica.
pub struct Network {
    factory: NetworkFactory,
    target_index: usize,
    client: HttpClient,
}

impl NetworkFactory {
    pub fn new(node: &Node, addresses: Arc<ReplicaAddresses>, replica_index: usize, timeline: Timeline) -> Self {
        let (table_id, replica_count) = (node.deployment().table_id, node.deployment().publishers.len());
        Self {
            timeline,
            clients: addresses.create_clients().into(),
            heartbeat_clients: addresses.create_clients().into(),
            failed_append_terms: Arc::new(vec![None; replica_count].into()),
            identity: Arc::new(GroupIdentity::new(table_id, replica_index, replica_count, addresses)),
        }
    }

    /// By replica index, this replica included.
    pub fn clients(&self) -> &[HttpClient] {
        &self.clients
    }

    /// Like [`Self::clients`], on connections that carry only small messages.
    pub fn get_heartbeat_clients(&self) -> &[HttpClient] {
        &self.heartbeat_clients
    }

    /// Lists the replicas to which the newest transfer of entries in `term` has failed. Heartbeats may still arrive.
    pub fn list_failing_peers(&self, term: u64) -> Vec<usize> {
        let failed_terms = self.failed_append_terms.lock();
        (0..failed_terms.len()).filter(|&index| failed_terms[index] == Some(term)).collect()
    }

    pub fn create_network(&self, target_index: usize, clients: &[HttpClient]) -> Network {
        Network { factory: self.clone(), target_index, client: clients[target_index].with_stall_timeout(STALL_TIMEOUT) }
    }
}

impl Network {
    pub fn get_address(&self) -> &str {
        self.client.address()
    }

    /// Returns the encoded reply.
    pub async fn send_request(&self, path: &str, body: &impl Serialize) -> Result<Bytes> {
        let NetworkFactory { identity, timeline, .. } = &self.factory;
        let request =
            identity.create_envelope(self.target_index, timeline.summarize_log().1).build_request(path, body)?;
        let previous_id = identity.peer_processes.get_current_id(self.target_index);
        let (head, body) = self.client.exchange_checked(request).await?.into_parts();
        let reply = read_body(body, MAX_REPLY_BYTES).await?;
        if let Some(process_id) = head.headers.get(PROCESS_ID_HEADER).map(FromHex::from_hex).transpose()? {
            identity.accept_process(self.target_index, previous_id, process_id)?;
        }
        Ok(reply)
    }

    async fn call<T: DeserializeOwned>(&self, path: &str, request: impl Serialize) -> Result<T, RPCError<TypeConfig>> {
        let result = self.send_request(path, &request).await.and_then(|reply| Ok(decode(&reply)?));
        Ok(result.map_err(convert_error)?)
    }

    async fn request_vote(
        &self,
        path: &str,
        request: VoteRequest<TypeConfig>,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        let response: VoteResponse<TypeConfig> = self.call(path, request).await?;
        Ok(if response.vote_granted {
            response
        } else {
            VoteResponse { vote: self.disown_vote(response.vote), ..response }
        })
    }

    /// A vote of another timeline may name this replica in a term that it has not reached. openraft would adopt it and
    /// go on campaigning or leading in the old term, so it gets a vote of that term which names the target.
    fn disown_vote(&self, vote: Vote) -> Vote {
        let LeaderId { term, node_id } = vote.leader_id;
        let own_term = self.factory.timeline.log.get_header().vote.map_or(0, |vote| vote.leader_id.term);
        let is_foreign = node_id == self.factory.identity.replica_index as u64 && term > own_term;
        if is_foreign { Vote::new(term, self.target_index as u64) } else { vote }
    }
}

/// `Unreachable` is the only error after which openraft backs off.
fn convert_error(error: anyhow::Error) -> Unreachable<TypeConfig> {
    Unreachable::new(&AnyError::error(format!("{error:#}")))
}

impl RaftNetworkFactory<TypeConfig> for NetworkFactory {
    type Network = Network;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Network {
        self.create_network(target as usize, &self.clients)
    }

    async fn new_heartbeat_client(&mut self, target: u64, _: &EmptyNode) -> Network {
        self.create_network(target as usize, &self.heartbeat_clients)
    }
}

impl RaftNetworkV2<TypeConfig> for Network {
    type SnapshotData = Checkpoint;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<AppendResult<TypeConfig>, RPCError<TypeConfig>> {
        let (term, has_entries) = (request.vote.leader_id.term, !request.entries.is_empty());
        let result = self.call(APPEND_PATH, request).await;
        if has_entries {
            self.factory.failed_append_terms.lock()[self.target_index] = result.is_err().then_some(term);
        }
        let result: StreamAppendResult<TypeConfig> = result?;
        Ok(result.map_err(|error| match error {
            StreamAppendError::HigherVote(vote) => StreamAppendError::HigherVote(self.disown_vote(vote)).into(),
            other => other.into(),
        }))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        self.request_vote(VOTE_PATH, request).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        self.request_vote(PRE_VOTE_PATH, request).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<TypeConfig>, RPCError<TypeConfig>> {
        let network = self.factory.create_network(self.target_index, &self.factory.heartbeat_clients);
        network.call(TRANSFER_PATH, request).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        tokio::select! {
            result = self.call::<SnapshotResponse<TypeConfig>>(SNAPSHOT_PATH, (vote, snapshot.snapshot)) => {
                Ok(SnapshotResponse::new(self.disown_vote(result?.vote)))
            }
            closed = cancel => Err(closed.into()),
        }
    }
}
