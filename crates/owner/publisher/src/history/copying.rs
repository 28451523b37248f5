//! The gaps of the history, and copying what they lack from one peer.

use std::ops::Range;

use anyhow::Result;
use redb::Durability;
use tokio::task::spawn_blocking;
use tpir_store::{StoreError, View};

use super::batch::HistoryBatch;
use super::peers::{Peer, REPLY_BYTES};
use super::reader::HistoryReader;
use super::store::{History, OtherTimeline};
use super::tables::BatchBinding;
use super::timeline::{Verdict, check_batch, contradicts_archive};
use crate::replica::Replica;

/// Ranges of requests that the history should have, and lacks.
#[derive(Default, PartialEq)]
pub(super) struct Gaps {
    pub unexpired: Vec<Range<u64>>,
    unarchived: Vec<Range<u64>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Outcome {
    /// The gaps have changed.
    Copied,
    /// The peer has none of the requests.
    Absent,
    /// The peer may have some of the requests.
    Unanswered,
}

impl Gaps {
    pub fn is_within(&self, ranges: &[Range<u64>]) -> bool {
        self.iterate_ranges().all(|gap| ranges.iter().any(|range| range.start <= gap.start && gap.end <= range.end))
    }

    pub fn iterate_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.unexpired.iter().chain(&self.unarchived).cloned()
    }
}

impl HistoryReader {
    pub(super) fn list_missing_requests(&self) -> Result<Gaps> {
        let select_from = |gaps: Vec<(Range<u64>, _)>, min_start: u64| {
            let ranges = gaps.into_iter().map(|(requests, _)| requests.start.max(min_start)..requests.end);
            ranges.filter(|requests| !requests.is_empty()).collect()
        };
        let archive_start = self.tables.extended_state.archive.start.request_count;
        Ok(Gaps {
            unexpired: select_from(self.list_gaps()?, self.tables.state.expired_request_count),
            unarchived: select_from(self.list_unarchived_gaps()?, archive_start),
        })
    }
}

impl History {
    /// Fills gaps with unverified batches that `view` confirms. Blocks.
    pub(super) fn restore_unverified_batches(&self, view: &View) -> Result<()> {
        for gap in self.begin_read(view)?.list_missing_requests()?.unexpired {
            loop {
                let batches = self.begin_read(view)?.tables.read_confirmed_batches(view, &gap, REPLY_BYTES)?;
                if batches.is_empty() {
                    break;
                }
                self.write_verified(view, |writer| {
                    batches.iter().try_for_each(|(batch, requests_hash)| {
                        let (requests, version) = (&batch.header.requests, batch.header.version);
                        writer.unverified_batches.remove((requests.start, requests.end, version, *requests_hash))?;
                        writer.insert_batch(batch, Some(BatchBinding::for_copy(batch, *requests_hash))).map(drop)
                    })
                })?;
            }
        }
        Ok(())
    }

    /// Stores those of `batches` that may be of `view`'s timeline, and returns whether there was a new one. Blocks.
    fn insert_copied_batches(&self, view: &View, batches: &[HistoryBatch]) -> Result<bool> {
        let mut is_changed = false;
        self.write_verified(view, |writer| {
            for batch in batches {
                let binding = match check_batch(view, &batch.header, None)? {
                    Verdict::Confirmed(hash) => Some(BatchBinding::for_copy(batch, hash)),
                    Verdict::Unknown => None,
                    Verdict::Contradicted | Verdict::Pending => continue,
                };
                is_changed |= writer.insert_batch(batch, binding)?;
            }
            Ok(())
        })?;
        Ok(is_changed)
    }

    /// Removes the stored batch with the requests of `batch`. Blocks.
    fn withdraw_batch(&self, batch: &HistoryBatch) -> Result<()> {
        self.write(Durability::Immediate, |writer| {
            let headers = writer.list_overlapping_headers(&batch.header.requests)?;
            headers.iter().try_for_each(|stored| writer.withdraw_batch(stored))
        })
    }
}

/// Runs the blocking `action` on the current version. Returns `None` if there is no table, if it is found damaged, or if
/// the history has yet to be verified against it.
pub(super) async fn run_with_view<T: Send + 'static>(
    replica: &Replica,
    action: impl FnOnce(&History, &View) -> Result<T> + Send + 'static,
) -> Result<Option<T>> {
    let table = replica.table.clone();
    match spawn_blocking(move || action(&table.history, &table.store.get_view()?)).await? {
        Err(error) if error.is::<StoreError>() || error.is::<OtherTimeline>() => Ok(None),
        result => result.map(Some),
    }
}

/// Returns `None` while there is no table.
pub(super) async fn list_gaps(replica: &Replica) -> Result<Option<Gaps>> {
    run_with_view(replica, |history, view| history.begin_read(view)?.list_missing_requests()).await
}

/// Returns whether `peer` has nothing left that this replica lacks.
pub(super) async fn copy_all_from_peer(replica: &Replica, peer: &Peer<'_>) -> Result<bool> {
    while let Some(gaps) = list_gaps(replica).await? {
        let outcome = copy_from_peer(replica, peer, &gaps).await?;
        if outcome != Outcome::Copied {
            return Ok(outcome == Outcome::Absent);
        }
    }
    Ok(false)
}

/// Stores one reply of batches, or else the peer's archive. Fails only if this replica's history does.
pub(super) async fn copy_from_peer(replica: &Replica, peer: &Peer<'_>, gaps: &Gaps) -> Result<Outcome> {
    for requests in gaps.unexpired.iter().rev() {
        match copy_batches(replica, peer, requests).await? {
            Outcome::Absent => {}
            outcome => return Ok(outcome),
        }
    }
    let outcome = copy_archive(replica, peer, &gaps.unarchived).await?;
    let is_behind = gaps.iterate_ranges().any(|gap| gap.end > peer.status.position.request_count);
    Ok(if outcome == Outcome::Absent && is_behind { Outcome::Unanswered } else { outcome })
}

async fn copy_batches(replica: &Replica, peer: &Peer<'_>, requests: &Range<u64>) -> Result<Outcome> {
    let Ok(batches) = peer.fetch_batches(requests).await else { return Ok(Outcome::Unanswered) };
    let Some(start) = batches.last().map(|oldest| oldest.header.requests.start) else { return Ok(Outcome::Absent) };
    // The gap may have followed batches of another timeline that are too old for the store to contradict.
    let find_predecessor =
        move |history: &History, view: &View| history.begin_read(view)?.tables.find_unproven_predecessor(view, start);
    let Some(predecessor) = run_with_view(replica, find_predecessor).await? else { return Ok(Outcome::Unanswered) };
    if let Some(predecessor) = predecessor {
        let Ok(copies) = peer.fetch_batches(&(start - 1..start)).await else { return Ok(Outcome::Unanswered) };
        if copies.first().is_some_and(|copy| *copy != predecessor) {
            let history = replica.table.history.clone();
            spawn_blocking(move || history.withdraw_batch(&predecessor)).await??;
        }
    }
    let insert = move |history: &History, view: &View| history.insert_copied_batches(view, &batches);
    Ok(match run_with_view(replica, insert).await? {
        Some(true) => Outcome::Copied,
        Some(false) => Outcome::Absent,
        None => Outcome::Unanswered,
    })
}

/// Merges the peer's archive if it covers a part of `gaps`.
async fn copy_archive(replica: &Replica, peer: &Peer<'_>, gaps: &[Range<u64>]) -> Result<Outcome> {
    if gaps.is_empty() {
        return Ok(Outcome::Absent);
    }
    let Ok(mut page) = peer.fetch_archive_page(gaps, String::new()).await else { return Ok(Outcome::Unanswered) };
    let (history, mut ranges, checked_ranges) = (&replica.table.history, page.ranges.clone(), page.ranges.clone());
    match run_with_view(replica, move |_, view| contradicts_archive(view, &checked_ranges)).await? {
        Some(false) if !ranges.is_empty() => {}
        Some(_) => return Ok(Outcome::Absent),
        None => return Ok(Outcome::Unanswered),
    }
    while let Some(last_key) = page.digests.keys().next_back().cloned() {
        let history = history.clone();
        spawn_blocking(move || history.write(Durability::Immediate, |writer| writer.merge_archive_page(page)))
            .await??;
        let Ok(next_page) = peer.fetch_archive_page(gaps, last_key).await else { return Ok(Outcome::Unanswered) };
        page = next_page;
        // The other replica may have lost its file between two pages.
        ranges.retain(|range| page.ranges.iter().any(|other| other.contains_requests(&range.requests)));
    }
    let history = history.clone();
    let add_ranges = move || {
        history.write(Durability::Immediate, |writer| {
            ranges.into_iter().try_for_each(|range| writer.add_archived_range(range))
        })
    };
    spawn_blocking(add_ranges).await?.map(|()| Outcome::Copied)
}
