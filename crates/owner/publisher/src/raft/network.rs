//! Outgoing Raft RPCs.
//!
//! The timeouts that openraft suggests derive from the heartbeat interval and are too short for an entry of many
//! megabytes, so they are ignored. The transport's keep-alive fails the RPCs of a dead or paused peer.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tpir_protocol::{decode, encode};
use tpir_server_runtime::Node;
use tpir_transport::HttpClient;

use super::types::{Checkpoint, Snapshot, TypeConfig, Vote};

pub const BOUND_PATH: &str = "/v1/raft/floor";
pub const APPEND_PATH: &str = "/v1/raft/append";
pub const VOTE_PATH: &str = "/v1/raft/vote";
pub const PRE_VOTE_PATH: &str = "/v1/raft/pre-vote";
pub const SNAPSHOT_PATH: &str = "/v1/raft/snapshot";
pub const TRANSFER_PATH: &str = "/v1/raft/transfer";

/// Bounds an RPC to a live peer that does not reply.
const RPC_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REPLY_BYTES: usize = 4096;

#[derive(Clone)]
pub struct NetworkFactory {
    clients: Arc<[HttpClient]>,
    /// Separate connections, so that a heartbeat never queues behind a large entry.
    heartbeat_clients: Arc<[HttpClient]>,
}

pub struct Network(HttpClient);

impl NetworkFactory {
    pub fn new(node: &Node) -> Self {
        let addresses = &node.deployment().publishers;
        let create_clients = || addresses.iter().map(|address| node.create_owner_client(address)).collect();
        Self { clients: create_clients(), heartbeat_clients: create_clients() }
    }

    /// By replica index, this replica included.
    pub fn clients(&self) -> &[HttpClient] {
        &self.clients
    }
}

pub async fn call_peer<T: DeserializeOwned>(client: &HttpClient, path: &str, request: &impl Serialize) -> Result<T> {
    Ok(decode(&client.post(path, encode(request).into(), MAX_REPLY_BYTES).await?)?)
}

impl Network {
    async fn call<T: DeserializeOwned>(&self, path: &str, request: impl Serialize) -> Result<T, RPCError<TypeConfig>> {
        let result = tokio::time::timeout(RPC_TIMEOUT, call_peer(&self.0, path, &request)).await;
        Ok(result.unwrap_or_else(|elapsed| Err(elapsed.into())).map_err(convert_error)?)
    }
}

/// `Unreachable` is the only error after which openraft backs off.
fn convert_error(error: anyhow::Error) -> Unreachable<TypeConfig> {
    Unreachable::new(&AnyError::error(format!("{error:#}")))
}

impl RaftNetworkFactory<TypeConfig> for NetworkFactory {
    type Network = Network;

    async fn new_client(&mut self, target: u64, _: &EmptyNode) -> Network {
        Network(self.clients[target as usize].clone())
    }

    async fn new_heartbeat_client(&mut self, target: u64, _: &EmptyNode) -> Network {
        Network(self.heartbeat_clients[target as usize].clone())
    }
}

impl RaftNetworkV2<TypeConfig> for Network {
    type SnapshotData = Checkpoint;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<AppendResult<TypeConfig>, RPCError<TypeConfig>> {
        let result: StreamAppendResult<TypeConfig> = self.call(APPEND_PATH, request).await?;
        Ok(result.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        self.call(VOTE_PATH, request).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<VoteResponse<TypeConfig>, RPCError<TypeConfig>> {
        self.call(PRE_VOTE_PATH, request).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<TypeConfig>, RPCError<TypeConfig>> {
        self.call(TRANSFER_PATH, request).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        tokio::select! {
            result = self.call(SNAPSHOT_PATH, (vote, snapshot.snapshot)) => Ok(result?),
            closed = cancel => Err(closed.into()),
        }
    }
}
