//! Finding the batches that the Raft log did not deliver, or their archive, here and on the other replicas.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use tokio::time::{Instant, sleep};

use super::copying::{Gaps, Outcome, copy_from_peer, list_gaps, run_with_view};
use super::peers::query_peers;
use super::quarantine::Quarantine;
use super::store::History;
use crate::catch_up::RETRY_DELAY;
use crate::replica::Replica;

/// How often the others are asked again for batches that none of them delivered.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Returns only if the history cannot be read or written.
pub(super) async fn fill_gaps(replica: &Replica) -> Result<Infallible> {
    let (mut unavailable_gaps, mut retry_at) = (Gaps::default(), Instant::now());
    let mut quarantine = Quarantine::load(replica.config.data_directory.clone()).await?;
    loop {
        // Read before the view, which is then at least as new.
        let is_table_confirmed = replica.is_table_confirmed();
        let gaps = list_gaps(replica).await?;
        if is_table_confirmed && gaps == Some(Gaps::default()) {
            quarantine.delete_files().await;
        }
        if let Some(gaps) = gaps
            && gaps != Gaps::default()
            && (gaps != unavailable_gaps || Instant::now() >= retry_at)
        {
            if search_replicas(replica, &gaps, &mut quarantine).await? {
                retry_at = Instant::now();
                continue;
            }
            (unavailable_gaps, retry_at) = (gaps, Instant::now() + RETRY_INTERVAL);
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Looks for the requests of `gaps` here and on the other replicas, and returns whether the gaps have changed.
async fn search_replicas(replica: &Replica, gaps: &Gaps, quarantine: &mut Quarantine) -> Result<bool> {
    run_with_view(replica, History::restore_unverified_batches).await?;
    if list_gaps(replica).await?.as_ref() != Some(gaps) {
        return Ok(true);
    }
    let (mut peers, mut has_every_answer) = (query_peers(replica), true);
    while let Some(peer) = peers.next().await {
        let outcome = match peer {
            Ok(peer) => copy_from_peer(replica, &peer, gaps).await?,
            Err(_) => Outcome::Unanswered,
        };
        if outcome == Outcome::Copied {
            quarantine.delete_files_if_disk_is_full(replica).await?;
            return Ok(true);
        }
        has_every_answer &= outcome == Outcome::Absent;
    }
    quarantine.restore_batches(replica).await?;
    // A reply also adds nothing if the Raft log has delivered the same batches meanwhile.
    if list_gaps(replica).await?.as_ref() != Some(gaps) {
        return Ok(true);
    }
    run_with_view(replica, History::record_gap_versions).await?;
    let ranges = Vec::from_iter(gaps.iterate_ranges());
    *replica.table.history.requested_ranges.lock() = ranges.clone();
    if has_every_answer {
        run_with_view(replica, |history, view| history.record_lost_requests(view, ranges)).await?;
    }
    Ok(false)
}
