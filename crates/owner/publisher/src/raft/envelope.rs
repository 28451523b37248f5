//! Who sends a Raft request, and to whom.
//!
//! Every replica has the owner's certificate, and its `replica_index` is only a setting. A receiver therefore accepts
//! a request only from the process that it reaches itself at the address of the sender's index.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::http::{HeaderMap, Request};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tpir_protocol::{decode, encode};
use tpir_replication::LogSummary;
use tpir_table::TableId;
use tpir_transport::HttpClient;

/// `POST` an empty message, answered with the [`ProcessId`].
pub const PROCESS_ID_PATH: &str = "/v1/raft/process-id";
/// Carries the [`Envelope`], encoded like a message, in hexadecimal. Release 0.3.0 sends none.
const ENVELOPE_HEADER: &str = "tpir-raft-envelope";
const PROCESS_ID_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_PROCESS_ID_BYTES: usize = 1024;

/// Random, and different after every start.
pub type ProcessId = [u8; 16];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Envelope {
    table_id: TableId,
    sender_index: usize,
    sender_process_id: ProcessId,
    target_index: usize,
    replica_count: usize,
    pub sender_log: LogSummary,
}

/// This process's place in the group.
pub struct GroupIdentity {
    table_id: TableId,
    pub replica_index: usize,
    pub process_id: ProcessId,
    /// By replica index, the process that last replied at that replica's address.
    peer_process_ids: Mutex<Vec<Option<ProcessId>>>,
}

impl Envelope {
    pub fn from_headers(headers: &HeaderMap) -> Result<Option<Self>> {
        headers.get(ENVELOPE_HEADER).map(|value| Ok(decode(&hex::decode(value)?)?)).transpose()
    }

    pub fn build_request(&self, path: &str, body: &impl Serialize) -> Result<Request<Bytes>> {
        Ok(Request::post(path).header(ENVELOPE_HEADER, hex::encode(encode(self))).body(encode(body).into())?)
    }
}

impl GroupIdentity {
    pub fn new(table_id: TableId, replica_index: usize, replica_count: usize) -> Self {
        Self { table_id, replica_index, process_id: rand::random(), peer_process_ids: vec![None; replica_count].into() }
    }

    pub fn create_envelope(&self, target_index: usize, sender_log: LogSummary) -> Envelope {
        let (sender_index, sender_process_id) = (self.replica_index, self.process_id);
        let replica_count = self.peer_process_ids.lock().len();
        Envelope { table_id: self.table_id, sender_index, sender_process_id, target_index, replica_count, sender_log }
    }

    /// Fails unless `envelope` is meant for this replica and comes from the process that `clients` reach at its
    /// sender's index.
    pub async fn verify_envelope(&self, envelope: &Envelope, clients: &[HttpClient]) -> Result<()> {
        let &Envelope { table_id, sender_index, sender_process_id, target_index, replica_count, .. } = envelope;
        let (own_index, own_count) = (self.replica_index, clients.len());
        ensure!(table_id == self.table_id, "the sender has table {table_id}; expected {}", self.table_id);
        ensure!(replica_count == own_count, "the sender's group has {replica_count} replicas; expected {own_count}");
        ensure!(
            target_index == own_index,
            "the process at the address of replica {target_index} has replica_index {own_index}"
        );
        let client = clients.get(sender_index).context("the sender's replica_index is out of range")?;
        ensure!(sender_index != own_index, "the sender and the receiver both have replica_index {own_index}");
        if self.peer_process_ids.lock()[sender_index] == Some(sender_process_id) {
            return Ok(());
        }
        let address = client.address();
        let process_id = fetch_process_id(client)
            .await
            .with_context(|| format!("replica {own_index} cannot reach replica {sender_index} at {address}"))?;
        self.peer_process_ids.lock()[sender_index] = Some(process_id);
        ensure!(
            process_id == sender_process_id,
            "the sender has replica_index {sender_index}, but replica {own_index} reaches another process at that \
             replica's address {address}"
        );
        Ok(())
    }
}

async fn fetch_process_id(client: &HttpClient) -> Result<ProcessId> {
    let request = client.post(PROCESS_ID_PATH, encode(&()).into(), MAX_PROCESS_ID_BYTES);
    Ok(decode(&tokio::time::timeout(PROCESS_ID_TIMEOUT, request).await??)?)
}
