//! Moving leadership away from a replica that cannot acknowledge edits, which Raft alone would keep as leader.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};

use crate::raft::Raft;
use crate::replica::Replica;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Mirrors that start do not reach all replicas at the same moment.
const REQUIRED_CHECK_COUNT: u32 = 3;
const MAX_STATUS_BYTES: usize = 4096;

/// Transfers leadership while this replica's disk hangs or it lacks a quorum of receipts, if another replica is ready
/// and has one.
///
/// Returns after a transfer because of the disk. The caller must then end the session: Raft reports a new term only
/// after it has stored the vote.
pub async fn transfer_leadership_if_impaired(replica: &Replica, raft: &Raft) {
    let mut failed_check_count = 0u32;
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_disk_stalled = replica.member.is_disk_stalled();
        let is_impaired = is_disk_stalled || !replica.get_status().has_receipt_quorum();
        let successor = if is_impaired { find_successor(replica).await } else { None };
        let Some(successor) = successor else {
            failed_check_count = 0;
            continue;
        };
        failed_check_count += 1;
        if is_disk_stalled || failed_check_count.is_multiple_of(REQUIRED_CHECK_COUNT) {
            let reason = if is_disk_stalled { "the disk hangs" } else { "too few mirrors reach this replica" };
            tracing::warn!(successor, "{reason}; transferring leadership");
            let _ = timeout(CHECK_INTERVAL, raft.trigger().transfer_leader(successor)).await;
        }
        if is_disk_stalled {
            return;
        }
    }
}

async fn find_successor(replica: &Replica) -> Option<u64> {
    let requests = replica.member.get_clients().iter().map(async |client| {
        let body = timeout(CHECK_INTERVAL, client.get(STATUS_PATH, MAX_STATUS_BYTES)).await.ok()?.ok()?;
        serde_json::from_slice::<ReplicaStatus>(&body).ok()
    });
    let candidates = join_all(requests).await.into_iter().flatten().filter(|status| {
        status.replica_index != replica.config.replica_index && status.is_ready && status.has_receipt_quorum()
    });
    candidates.max_by_key(|status| status.version).map(|status| status.replica_index as u64)
}
