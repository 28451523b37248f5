//! Moving leadership away from a replica that cannot acknowledge edits, which Raft alone would keep as leader.

use std::sync::Arc;
use std::time::Duration;

use axum::routing::post;
use axum::{Extension, Router};
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tpir_pir::OPERATOR_COUNT;
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};
use tpir_protocol::{decode, encode};
use tpir_replication::http::RouteError;
use tpir_server_runtime::PeerIdentity;
use tpir_transport::HttpClient;

use crate::catch_up::HEAD_TIMEOUT;
use crate::raft::Raft;
use crate::replica::Replica;

/// `POST` an empty body, answered with the number of mirrors that reply to this replica.
const REACHABLE_MIRRORS_PATH: &str = "/v1/raft/reachable-mirrors";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Mirrors that start do not reach all replicas at the same moment.
const REQUIRED_CHECK_COUNT: u32 = 3;
const MAX_STATUS_BYTES: usize = 4096;

/// The route accepts only the owner.
pub fn build_router(replica: &Arc<Replica>) -> Router {
    let replica = replica.clone();
    let serve_request = async move |Extension(identity): Extension<PeerIdentity>| match identity {
        PeerIdentity::Owner => Ok(encode(&count_reachable_mirrors(&replica).await)),
        _ => Err(RouteError::Forbidden),
    };
    Router::new().route(REACHABLE_MIRRORS_PATH, post(serve_request))
}

/// Transfers leadership to a ready replica with a quorum of receipts while this replica cannot finish edits.
///
/// Returns after a transfer because of the disk. The caller must then end the session: Raft reports a new term only
/// after it has stored the vote.
pub async fn transfer_leadership_if_impaired(replica: &Replica, raft: &Raft) {
    let mut failed_check_count = 0u32;
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_disk_stalled = replica.member.is_disk_stalled();
        let (successor, reason) = if is_disk_stalled {
            (find_successor(replica, None).await, "the disk hangs")
        } else if (replica.has_expired_certificate)() {
            (find_successor(replica, None).await, "the certificate has expired")
        } else if replica.member.are_appends_failing() {
            (find_successor(replica, None).await, "entries reach too few replicas")
        } else if !replica.get_status().has_receipt_quorum() {
            (find_successor(replica, None).await, "too few mirrors reach this replica")
        } else if replica.recovery_override.is_stalled()
            && let own_count @ ..OPERATOR_COUNT = count_reachable_mirrors(replica).await
        {
            (find_successor(replica, Some(own_count + 1)).await, "another replica reaches more mirrors")
        } else {
            (None, "")
        };
        let Some(successor) = successor else {
            failed_check_count = 0;
            continue;
        };
        failed_check_count += 1;
        if is_disk_stalled || failed_check_count.is_multiple_of(REQUIRED_CHECK_COUNT) {
            tracing::warn!(successor, "{reason}; transferring leadership");
            if replica.member.are_appends_failing() {
                replica.member.defer_campaigns();
            }
            let _ = timeout(CHECK_INTERVAL, raft.trigger().transfer_leader(successor)).await;
        }
        if is_disk_stalled {
            return;
        }
    }
}

/// Completes when this leader has lacked a majority for several checks. The others may have elected a leader, of which
/// it cannot hear, so it must stop ordering the mirrors to discard drafts.
pub async fn wait_until_isolated(replica: &Replica) {
    let mut failed_check_count = 0;
    while failed_check_count < REQUIRED_CHECK_COUNT {
        sleep(CHECK_INTERVAL).await;
        let status = replica.get_status();
        let has_majority = status.connected_replica_count >= status.get_majority_count();
        failed_check_count = if has_majority { 0 } else { failed_check_count + 1 };
    }
}

async fn count_reachable_mirrors(replica: &Replica) -> usize {
    let replies = join_all(replica.sources.mirrors.iter().map(|mirror| timeout(HEAD_TIMEOUT, mirror.get_head()))).await;
    replies.iter().filter(|reply| matches!(reply, Ok(Ok(_)))).count()
}

async fn find_successor(replica: &Replica, min_reachable_count: Option<usize>) -> Option<u64> {
    let fetch_candidate = async |(index, client): (usize, &HttpClient)| {
        let body = timeout(CHECK_INTERVAL, client.get(STATUS_PATH, MAX_STATUS_BYTES)).await.ok()?.ok()?;
        let status = serde_json::from_slice::<ReplicaStatus>(&body).ok()?;
        (status.is_ready && status.has_receipt_quorum()).then_some(())?;
        if let Some(min_count) = min_reachable_count {
            let request = client.post(REACHABLE_MIRRORS_PATH, Default::default(), MAX_STATUS_BYTES);
            let body = timeout(HEAD_TIMEOUT + CHECK_INTERVAL, request).await.ok()?.ok()?;
            (decode::<usize>(&body).ok()? >= min_count).then_some(())?;
        }
        Some((status.version, index as u64))
    };
    let clients = replica.member.get_heartbeat_clients().iter().enumerate();
    let is_eligible = |index| index != replica.config.replica_index && !replica.member.is_in_impaired_minority(index);
    let requests = clients.filter(|&(index, _)| is_eligible(index)).map(fetch_candidate);
    join_all(requests).await.into_iter().flatten().max().map(|(_, index)| index)
}
