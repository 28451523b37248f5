//! The check that a new leader makes before it signs. [`MirrorTally`] decides; see `journal/publisher-recovery.md`.

use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::future::{Either, join_all};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;
use tpir_protocol::replication::{StalledRecovery, UNEXPLAINED_VERSION_ADVICE};
use tpir_replication::{Evidence, MirrorTally, Position, PublisherLog, SourceClient, run_blocking};
use tpir_store::Store;

use crate::catch_up::{HEAD_TIMEOUT, MirrorRotation, RETRY_DELAY, WARNING_INTERVAL};
use crate::genesis::is_created_from_export;
use crate::raft::{LeaderId, Raft};
use crate::replica::Replica;

/// How long the last two mirrors may take to reply after a failover, and to deliver a version that they claim without
/// evidence.
const GRACE_PERIOD: Duration = Duration::from_millis(200);
const FIRST_WARNING_DELAY: Duration = Duration::from_secs(3);
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A replica that takes longer is down, or still copies the table.
const MARK_COMPLETION_TIMEOUT: Duration = Duration::from_secs(3);

/// How the session continues the table.
pub enum Continuation {
    /// The first leader of a new table signs version 2 next.
    FirstLeader,
    Epoch,
    /// The owner has accepted the loss of whatever is newer than the head, or has created the head from an export.
    ForcedEpoch {
        newest_signed_version: u64,
    },
}

/// Returns once the store has every acknowledged version. If the replicas' files show a loss, it adopts from the mirrors
/// whatever is newer than its head.
pub async fn compare_with_mirrors(
    replica: &Replica,
    raft: &Raft,
    leader_id: LeaderId,
    end_token: &CancellationToken,
) -> Result<Continuation> {
    let (sources, recovery) = (&replica.sources, replica.recovery_override.begin_comparison());
    let get_head = || anyhow::Ok(sources.table.store.get_view()?.get_position());
    let (mut rotation, mut newest_signed_version) = (MirrorRotation::default(), 0);
    let mut next_warning_at = Instant::now() + FIRST_WARNING_DELAY;
    let mut export_session = None;
    loop {
        let head = get_head()?;
        let tally = poll_sources(replica, head, newest_signed_version).await;
        newest_signed_version = tally.get_newest_signed_version();
        let adoptable_indices = if tally.may_adopt_newer_version() { tally.get_newer_indices() } else { &[] };
        if tally.has_quorum() {
            let pulls = adoptable_indices.iter().map(|&index| sources.pull_from(&sources.mirrors[index], |_| false));
            let _ = timeout(GRACE_PERIOD, join_all(pulls)).await;
        } else if recovery.is_forced_at(head.version) && tally.has_enough_mirrors_for_receipts() {
            tracing::warn!(version = head.version, newest_signed_version, "the owner has forced the recovery");
            return Ok(Continuation::ForcedEpoch { newest_signed_version });
        } else {
            let missing_operators = tally.list_missing_indices().map(|index| index as u8 + 1).collect();
            let stall = StalledRecovery { version: head.version, newest_signed_version, missing_operators };
            if Instant::now() >= next_warning_at {
                if tally.has_unexplained_version() {
                    tracing::error!("edits wait for the owner: {stall}. {UNEXPLAINED_VERSION_ADVICE}");
                } else {
                    tracing::warn!(history = ?tally.get_publisher_log(), "edits wait for the mirrors: {stall}");
                }
                next_warning_at = Instant::now() + WARNING_INTERVAL;
            }
            recovery.report_stall(stall);
            if tally.may_export_head() {
                export_session
                    .get_or_insert_with(|| replica.export_leadership.begin_session(raft.clone(), leader_id, end_token));
            } else {
                export_session = None;
            }
            rotation.pull_from_next(sources, adoptable_indices, None).await;
        }
        let version = get_head()?.version;
        if version > head.version {
            tracing::warn!(own_version = head.version, version, "adopted a newer version from a mirror");
        } else if tally.has_quorum() {
            // A backup of the exported table may have this table's id and keys, and all nodes follow the highest number.
            if is_created_from_export(sources.table.store.get_view()?.get_manifest()) {
                return Ok(Continuation::ForcedEpoch { newest_signed_version });
            }
            return Ok(if tally.requires_epoch() { Continuation::Epoch } else { Continuation::FirstLeader });
        } else {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Completes when the mirrors have found a newer version since the comparison, and so send no receipts for `head`.
pub async fn wait_until_superseded(replica: &Replica, head: Position) {
    loop {
        sleep(RECHECK_INTERVAL).await;
        if poll_sources(replica, head, 0).await.is_head_superseded(replica.config.edits.ack_quorum) {
            return;
        }
    }
}

/// Gives the other replicas of a new group time to complete their high-water marks before its first edit. Without them, the
/// next leader could not tell the group from one that has lost most of its disks.
pub async fn wait_for_complete_marks(replica: &Replica) {
    let wait_for_mark = async |source: &SourceClient| {
        while !source.get_head().await.is_ok_and(|reply| reply.status.is_disk_intact) {
            sleep(RETRY_DELAY).await;
        }
    };
    let _ = timeout(MARK_COMPLETION_TIMEOUT, join_all(replica.sources.publishers.iter().map(wait_for_mark))).await;
}

/// After a cold start, every node gets the whole timeout, because any one of them may hold the only proof of a loss.
async fn poll_sources(replica: &Replica, head: Position, newest_signed_version: u64) -> MirrorTally {
    let (sources, store) = (&replica.sources, &replica.table.store);
    let (committed_position, replica_count) = (replica.member.get_committed_position(), sources.publishers.len() + 1);
    let is_cold_start = !replica.leadership.has_seen_leader.load(Ordering::SeqCst);
    let mut tally = MirrorTally::new(head, committed_position, newest_signed_version, replica_count, is_cold_start);
    let blocking_store = store.clone();
    if run_blocking(move || is_unedited_since_retirement(&blocking_store)).await.unwrap_or(false) {
        tally.record_retirement();
    }
    tally.add_replica(Evidence::from(store), Some(store.is_high_water_mark_complete()));
    let replicas = sources.publishers.iter();
    let replicas = replicas.map(|source| Either::Left(async move { (None, source.fetch_report(store).await) }));
    let mirrors = sources.mirrors.iter().enumerate();
    let mirrors =
        mirrors.map(|(index, source)| Either::Right(async move { (Some(index), source.fetch_report(store).await) }));
    let mut reports: FuturesUnordered<_> = replicas.chain(mirrors).collect();
    let mut deadline = Instant::now() + HEAD_TIMEOUT;
    while let Ok(Some(report)) = timeout_at(deadline, reports.next()).await {
        match report {
            (Some(mirror_index), (Some(reply), evidence)) => tally.add_mirror(mirror_index, &reply, evidence),
            (Some(_), (None, _)) => {}
            (None, (reply, evidence)) => tally.add_replica(evidence, reply.map(|reply| reply.status.is_disk_intact)),
        }
        if !is_cold_start && tally.get_publisher_log() == PublisherLog::Complete && tally.has_quorum() {
            deadline = deadline.min(Instant::now() + GRACE_PERIOD);
        }
    }
    tally.record_acknowledged_version(store.get_acknowledged_version());
    tally
}

/// Blocks.
fn is_unedited_since_retirement(store: &Store) -> Result<bool> {
    let (root, view) = (store.get_verifier().get_root(), store.get_view()?);
    // Release 0.2.0 retired keys at any number, and named no manifest.
    let retired = root.delegations.iter().filter(|delegation| delegation.is_retired && root.retirement_hash.is_some());
    let Some(retirement_version) = retired.map(|delegation| delegation.last_version).max() else { return Ok(false) };
    let Some(last_request) = view.get_manifest().request_count.checked_sub(1) else { return Ok(true) };
    Ok(view.find_request_batch(last_request)?.is_some_and(|(_, batch)| batch.version <= retirement_version))
}
