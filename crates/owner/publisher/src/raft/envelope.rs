//! Who sends a Raft request, and to whom.
//!
//! Every replica has the owner's certificate, and its `replica_index` is only a setting. A receiver therefore accepts
//! a request only from the process that it reaches itself at the address of the sender's index.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::http::{HeaderMap, Request};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tpir_protocol::{decode, encode};
use tpir_replication::LogSummary;
use tpir_table::TableId;

use super::peer_processes::{PeerProcesses, ProcessId};
use crate::replica_addresses::ReplicaAddresses;

/// `POST` an empty message without an [`Envelope`], answered with the [`ProcessId`].
pub const PROCESS_ID_PATH: &str = "/v1/raft/process-id";
/// Carries the [`Envelope`], encoded like a message, in hexadecimal.
const ENVELOPE_HEADER: &str = "tpir-raft-envelope";
/// In a reply: the [`ProcessId`] of the receiver, in hexadecimal. Release 0.3.1 sends none.
pub const PROCESS_ID_HEADER: &str = "tpir-raft-process-id";
/// Every mirror polls within this time, and thereby learns that this replica has followed a move.
const MOVE_ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(2);
const PROCESS_ID_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PROCESS_ID_BYTES: usize = 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Envelope {
    table_id: TableId,
    sender_index: usize,
    sender_process_id: ProcessId,
    target_index: usize,
    replica_count: usize,
    pub sender_log: LogSummary,
}

/// This process's identity in the group.
pub struct GroupIdentity {
    table_id: TableId,
    pub replica_index: usize,
    pub process_id: ProcessId,
    replica_count: usize,
    addresses: Arc<ReplicaAddresses>,
    pub peer_processes: PeerProcesses,
}

impl Envelope {
    pub fn from_headers(headers: &HeaderMap) -> Result<Self> {
        let value =
            headers.get(ENVELOPE_HEADER).with_context(|| format!("the request has no {ENVELOPE_HEADER} header"))?;
        Ok(decode(&hex::decode(value)?)?)
    }

    pub fn build_request(&self, path: &str, body: &impl Serialize) -> Result<Request<Bytes>> {
        Ok(Request::post(path).header(ENVELOPE_HEADER, hex::encode(encode(self))).body(encode(body).into())?)
    }
}

impl GroupIdentity {
    pub fn new(
        table_id: TableId,
        replica_index: usize,
        replica_count: usize,
        addresses: Arc<ReplicaAddresses>,
    ) -> Self {
        let peer_processes = PeerProcesses::new(replica_count);
        Self { table_id, replica_index, process_id: rand::random(), replica_count, addresses, peer_processes }
    }

    pub fn create_envelope(&self, target_index: usize, sender_log: LogSummary) -> Envelope {
        let Self { table_id, replica_index: sender_index, process_id: sender_process_id, replica_count, .. } = *self;
        Envelope { table_id, sender_index, sender_process_id, target_index, replica_count, sender_log }
    }

    /// Fails unless `envelope` is meant for this replica.
    pub fn verify_target(&self, envelope: &Envelope) -> Result<()> {
        let &Envelope { table_id, target_index, replica_count, .. } = envelope;
        let (own_index, own_count) = (self.replica_index, self.replica_count);
        ensure!(table_id == self.table_id, "the sender has table {table_id}; expected {}", self.table_id);
        ensure!(replica_count == own_count, "the sender's group has {replica_count} replicas; expected {own_count}");
        ensure!(
            target_index == own_index,
            "the process at the address of replica {target_index} has replica_index {own_index}"
        );
        Ok(())
    }

    /// Fails unless `envelope` comes from the process at the address of its sender's index.
    pub async fn verify_sender(&self, envelope: &Envelope) -> Result<()> {
        let (&Envelope { sender_index, sender_process_id, .. }, own_index) = (envelope, self.replica_index);
        ensure!(sender_index < self.replica_count, "the sender's replica_index is out of range");
        ensure!(sender_index != own_index, "the sender and the receiver both have replica_index {own_index}");
        let previous_id = self.peer_processes.get_current_id(sender_index);
        if previous_id == Some(sender_process_id) {
            return Ok(());
        }
        let accept_sender = || self.accept_process(sender_index, previous_id, sender_process_id);
        if let Some(address) = self.addresses.read_new_address(sender_index).await
            && self.fetch_process_id(&address).await.is_ok_and(|process_id| process_id == sender_process_id)
        {
            let has_moved = self.addresses.move_replica(sender_index, &address);
            accept_sender()?;
            if has_moved {
                // The sender joins only after this reply, and the group must then survive the crash of this replica.
                tokio::time::sleep(MOVE_ANNOUNCEMENT_DELAY).await;
            }
            return Ok(());
        }
        let address = self.addresses.get_address(sender_index);
        let process_id = (self.fetch_process_id(&address).await)
            .with_context(|| format!("replica {own_index} cannot reach replica {sender_index} at {address}"))?;
        ensure!(
            process_id == sender_process_id,
            "the sender has replica_index {sender_index}, but replica {own_index} reaches another process at that \
             replica's address {address}"
        );
        accept_sender()
    }

    /// Like [`PeerProcesses::accept_process`]. Unless the process was current, the connections to the replica's address may
    /// have reached another one, so they are retired.
    pub fn accept_process(
        &self,
        replica_index: usize,
        previous_id: Option<ProcessId>,
        process_id: ProcessId,
    ) -> Result<()> {
        if self.peer_processes.get_current_id(replica_index) != Some(process_id) {
            self.addresses.retire_connections(replica_index);
        }
        self.peer_processes.accept_process(replica_index, previous_id, process_id)
    }

    /// Fails if the sender of `envelope` has been replaced since [`Self::verify_sender`].
    pub fn ensure_sender_is_current(&self, envelope: &Envelope) -> Result<()> {
        let &Envelope { sender_index, sender_process_id, .. } = envelope;
        let is_current = self.peer_processes.get_current_id(sender_index) == Some(sender_process_id);
        ensure!(is_current, "another process has replaced the sender as replica {sender_index}");
        Ok(())
    }

    /// Uses a new connection, since an open one may have reached another process while the name was stale.
    async fn fetch_process_id(&self, address: &str) -> Result<ProcessId> {
        let client = self.addresses.create_temporary_client(address);
        let request = client.post(PROCESS_ID_PATH, encode(&()).into(), MAX_PROCESS_ID_BYTES);
        Ok(decode(&tokio::time::timeout(PROCESS_ID_TIMEOUT, request).await??)?)
    }
}
