//! Moving leadership away from a replica that the mirrors cannot reach, which Raft alone would keep as leader.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::{sleep, timeout};
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};

use crate::raft::Raft;
use crate::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Mirrors that start do not reach all replicas at the same moment.
const REQUIRED_CHECK_COUNT: u32 = 3;
const MAX_STATUS_BYTES: usize = 4096;

/// Transfers leadership while this replica lacks a quorum of receipts and another has one.
pub async fn monitor_connectivity(replica: &Replica, raft: &Raft) -> Infallible {
    let mut failed_check_count = 0u32;
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(successor) = find_successor(replica).await else {
            failed_check_count = 0;
            continue;
        };
        failed_check_count += 1;
        if failed_check_count.is_multiple_of(REQUIRED_CHECK_COUNT) {
            tracing::warn!(successor, "too few mirrors reach this replica; transferring leadership");
            let _ = raft.trigger().transfer_leader(successor).await;
        }
    }
}

async fn find_successor(replica: &Replica) -> Option<u64> {
    let has_quorum = |status: ReplicaStatus| status.connected_mirror_count >= replica.config.edits.ack_quorum;
    if has_quorum(replica.get_status()) {
        return None;
    }
    for (node_id, client) in (0..).zip(replica.member.get_clients()) {
        if let Ok(Ok(body)) = timeout(CHECK_INTERVAL, client.get(STATUS_PATH, MAX_STATUS_BYTES)).await
            && serde_json::from_slice(&body).is_ok_and(has_quorum)
        {
            return Some(node_id);
        }
    }
    None
}
