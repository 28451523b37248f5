//! The background work on the history: verification against the table, expiry, and copying what is missing.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::StreamExt;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tpir_store::View;

use super::backfill::fill_gaps;
use super::batch::get_unix_time_ms;
use super::copying::run_with_view;
use super::peers::query_peers;
use super::store::History;
use crate::catch_up::RETRY_DELAY;
use crate::replica::Replica;

const AGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// For each [`RETRY_DELAY`]. That verifies 200 GB a day.
const SCRUB_BLOCK_COUNT: usize = 64;

/// Returns only if the history is damaged, cannot be written, or belongs to another table.
pub async fn maintain_history(replica: &Replica) -> Result<Infallible> {
    tokio::select! {
        result = follow_table(replica) => result,
        result = scrub_file(&replica.table.history) => result,
        result = fill_gaps(replica) => result,
        result = agree_on_aged_requests(replica) => result,
    }
}

async fn follow_table(replica: &Replica) -> Result<Infallible> {
    let (history, metrics) = (&replica.table.history, &replica.metrics);
    loop {
        // Read before the view, which is then at least as new.
        let is_caught_up = replica.is_caught_up();
        let is_table_confirmed = replica.is_table_confirmed();
        let inspect = move |history: &History, view: &View| {
            history.update_for_table(view, is_table_confirmed)?;
            let reader = history.begin_read(view)?;
            let (gaps, tables) = (reader.list_missing_requests()?, &reader.tables);
            let is_complete = gaps.is_within(&tables.extended_state.lost_requests);
            Ok((gaps, is_complete, tables.state.stored_bytes, history.measure_disk_space()?))
        };
        let inspection = run_with_view(replica, inspect).await?;
        if let Some((gaps, _, stored_bytes, disk_space)) = &inspection {
            metrics.disk_available_bytes.set(disk_space.available_bytes as i64);
            metrics.history_bytes.set(*stored_bytes as i64);
            metrics.history_missing_requests.set(gaps.unexpired.iter().map(|gap| (gap.end - gap.start) as i64).sum());
        }
        let is_complete = is_caught_up && inspection.is_some_and(|(_, is_complete, ..)| is_complete);
        history.is_complete.store(is_complete, Ordering::SeqCst);
        sleep(RETRY_DELAY).await;
    }
}

/// Stops the replica once any read has found the file damaged, so that another one leads and the next start replaces it.
async fn scrub_file(history: &History) -> Result<Infallible> {
    let mut block_index = 0;
    loop {
        let file = history.file.clone();
        block_index = spawn_blocking(move || file.scrub_blocks(block_index, SCRUB_BLOCK_COUNT)).await?;
        ensure!(
            !history.file.is_damaged(),
            "history.redb is damaged; start the replica again, which copies the history from the other replicas"
        );
        sleep(RETRY_DELAY).await;
    }
}

/// Lets a batch expire by age once this replica and a majority of the group find it too old, each by its own clock.
async fn agree_on_aged_requests(replica: &Replica) -> Result<Infallible> {
    let required_peer_count = replica.member.get_clients().len() / 2;
    loop {
        sleep(AGE_CHECK_INTERVAL).await;
        let count_aged_requests = |history: &History, view: &View| {
            let tables = history.begin_read(view)?.tables;
            let aged_count = tables.count_aged_requests(history.settings, get_unix_time_ms())?;
            Ok((aged_count > tables.state.expired_request_count).then_some(aged_count))
        };
        let Some(own_count) = run_with_view(replica, count_aged_requests).await?.flatten() else { continue };
        let (mut peers, mut counts) = (query_peers(replica), Vec::new());
        while select_agreed_count(own_count, &counts, required_peer_count) < own_count
            && let Some(peer) = peers.next().await
        {
            counts.extend(peer.ok().map(|peer| peer.status.aged_request_count));
        }
        let agreed_count = select_agreed_count(own_count, &counts, required_peer_count);
        replica.table.history.aged_request_count.store(agreed_count, Ordering::SeqCst);
    }
}

/// Returns the highest count, up to `own_count`, that `required_peer_count` of `peer_counts` reach.
pub(super) fn select_agreed_count(own_count: u64, peer_counts: &[u64], required_peer_count: usize) -> u64 {
    let is_agreed = |count: &u64| peer_counts.iter().filter(|&other| other >= count).count() >= required_peer_count;
    peer_counts.iter().chain([&own_count]).copied().filter(is_agreed).max().unwrap_or(0).min(own_count)
}
