//! The check that a new leader makes before it signs. See `journal/publisher-recovery.md`.
//!
//! An acknowledged version is on five mirrors, so any five mirrors with intact disks include three that have it, and
//! one of those is honest.

use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tpir_pir::QUORUM_SIZE;
use tpir_replication::MirrorTally;

use crate::catch_up::{HEAD_TIMEOUT, MirrorRotation, RETRY_DELAY, Sources, WARNING_INTERVAL};
use crate::raft::Member;

/// How long the last two mirrors may take to reply, and again to deliver an unacknowledged version that they claim.
const GRACE_PERIOD: Duration = Duration::from_millis(200);

/// Returns once the store has every acknowledged version, adopting from the mirrors whatever is newer than its head.
pub async fn compare_with_mirrors(sources: &Sources, member: &Member) -> Result<MirrorTally> {
    let get_version = || anyhow::Ok(sources.table.store.get_view()?.get_position().version);
    let mut rotation = MirrorRotation::default();
    let mut next_warning_at = Instant::now() + WARNING_INTERVAL;
    loop {
        let own_version = get_version()?;
        let tally = poll_mirrors(sources, own_version).await;
        if tally.has_quorum(member.is_new_table()) {
            // Adopting an unacknowledged version is optional, but saves its holders a snapshot.
            let pulls = tally.newer_indices.iter().map(|&index| sources.pull_from(&sources.mirrors[index]));
            let _ = timeout(GRACE_PERIOD, join_all(pulls)).await;
            return Ok(tally);
        }
        rotation.pull_from_next(sources, &tally.newer_indices).await;
        let version = get_version()?;
        if version > own_version {
            tracing::warn!(own_version, version, "adopted a newer version from a mirror");
            continue;
        }
        if Instant::now() >= next_warning_at {
            tracing::warn!(
                intact_count = tally.intact_count,
                "edits wait until five intact mirrors report their heads"
            );
            next_warning_at = Instant::now() + WARNING_INTERVAL;
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn poll_mirrors(sources: &Sources, own_version: u64) -> MirrorTally {
    let get_head = |index: usize| async move { (index, sources.mirrors[index].get_head().await) };
    let mut replies: FuturesUnordered<_> = (0..sources.mirrors.len()).map(get_head).collect();
    let (mut tally, mut deadline) = (MirrorTally::default(), Instant::now() + HEAD_TIMEOUT);
    while let Ok(Some((mirror_index, reply))) = timeout_at(deadline, replies.next()).await {
        if let Ok(reply) = reply {
            tally.add_reply(mirror_index, &reply, own_version);
        }
        if tally.intact_count >= QUORUM_SIZE {
            deadline = deadline.min(Instant::now() + GRACE_PERIOD);
        }
    }
    tally
}
