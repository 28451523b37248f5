//! Binding the history to one table and one timeline. Blocks.
//!
//! A recovery or a restore reuses request numbers, so a batch counts only if the table's request chain has it. One that
//! the chain contradicts leaves a gap, and waits among the *unverified* batches in case the table is replaced again.

use std::ops::Range;

use anyhow::{Result, ensure};
use redb::ReadableTable;
use serde::{Deserialize, Serialize};
use tpir_store::View;
use tpir_table::{Hash, TableId, chain_requests};

use super::archive::ArchivedRange;
use super::batch::{BatchHeader, HistoryBatch, get_unix_time_ms};
use super::tables::{Access, BatchBinding, StoredHeader, Tables, Writer, read_headers};
use crate::checked_value::{decode_value, encode_value};

pub(super) const OTHER_TABLE_MESSAGE: &str =
    "history.redb belongs to another table; move it out of the data directory and start the replica again";

/// Identifies every request that a table has applied.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ChainPosition {
    pub request_count: u64,
    requests_hash: Hash,
}

/// What a version's request chain says about some requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// Holds the `requests_hash` that follows the requests.
    Confirmed(Hash),
    Contradicted,
    /// A later version may have the requests.
    Pending,
    /// The store no longer retains that part of the chain.
    Unknown,
}

/// What must be removed before the history describes a version.
#[derive(Default)]
pub(super) struct Contradictions {
    batches: Vec<StoredHeader>,
    has_archive: bool,
    gap_ends: Vec<u64>,
}

impl ChainPosition {
    pub fn from_view(view: &View) -> Self {
        Self { request_count: view.get_manifest().request_count, requests_hash: view.get_manifest().requests_hash }
    }

    /// Returns whether `view` is known to have this position or to descend from it.
    pub fn is_ancestor_of(self, view: &View) -> Result<bool> {
        let head = Self::from_view(view);
        if self.request_count >= head.request_count {
            return Ok((self.request_count, self.requests_hash) == (head.request_count, head.requests_hash));
        }
        let next_batch = view.find_request_batch(self.request_count)?;
        Ok(self.request_count == 0
            || next_batch.is_some_and(|(_, batch)| batch.previous_requests_hash == self.requests_hash))
    }
}

impl Contradictions {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && !self.has_archive && self.gap_ends.is_empty()
    }
}

/// Checks that `version` applied the requests that end at `end`, from `start` and with `requests_hash` if those are known.
fn check_requests(
    view: &View,
    (start, end): (Option<u64>, u64),
    version: u64,
    requests_hash: Option<Hash>,
) -> Result<Verdict> {
    let head = view.get_manifest();
    if version > head.version && start.unwrap_or(end - 1) >= head.request_count {
        return Ok(Verdict::Pending);
    } else if version > head.version || end > head.request_count {
        return Ok(Verdict::Contradicted);
    }
    let Some((requests, batch)) = view.find_request_batch(end - 1)?.filter(|(requests, _)| requests.start < end) else {
        return Ok(Verdict::Unknown);
    };
    let actual_hash = chain_requests(batch.previous_requests_hash, batch.version, &batch.requests);
    let is_equal = (start.unwrap_or(requests.start)..end, version) == (requests, batch.version)
        && requests_hash.is_none_or(|hash| hash == actual_hash);
    Ok(if is_equal { Verdict::Confirmed(actual_hash) } else { Verdict::Contradicted })
}

pub(super) fn check_batch(view: &View, header: &BatchHeader, requests_hash: Option<Hash>) -> Result<Verdict> {
    check_requests(view, (Some(header.requests.start), header.requests.end), header.version, requests_hash)
}

pub(super) fn contradicts_archive(view: &View, ranges: &[ArchivedRange]) -> Result<bool> {
    for range in ranges {
        if check_requests(view, (None, range.requests.end), *range.versions.end(), None)? == Verdict::Contradicted {
            return Ok(true);
        }
    }
    Ok(false)
}

impl<A: Access> Tables<A> {
    /// Reads only the batches that are not known to descend from a confirmed one.
    pub(super) fn find_contradictions(&self, view: &View) -> Result<Contradictions> {
        let mut contradictions = Contradictions::default();
        for stored in read_headers(&self.headers, 0..view.get_manifest().request_count)?.rev() {
            let stored = stored?;
            match check_batch(view, &stored.header, self.find_requests_hash(&stored.header)?)? {
                Verdict::Confirmed(_) if stored.header.requests.end > self.extended_state.verified_request_count => {}
                Verdict::Confirmed(_) | Verdict::Unknown => break,
                Verdict::Contradicted | Verdict::Pending => contradictions.batches.push(stored),
            }
        }
        contradictions.has_archive = contradicts_archive(view, &self.list_archived_ranges()?)?;
        for item in self.gap_versions.iter()? {
            let (end, version) = item.map(|(end, version)| (end.value(), version.value()))?;
            if check_requests(view, (None, end), version, None)? == Verdict::Contradicted {
                contradictions.gap_ends.push(end);
            }
        }
        Ok(contradictions)
    }

    /// Returns the stored batch that ends at `request_index`, unless its own hash proves it to be of `view`'s timeline.
    pub(super) fn find_unproven_predecessor(&self, view: &View, request_index: u64) -> Result<Option<HistoryBatch>> {
        let predecessor = read_headers(&self.headers, 0..request_index)?.next_back().transpose()?;
        let Some(StoredHeader { header, .. }) = predecessor else { return Ok(None) };
        let requests_hash = self.find_requests_hash(&header)?;
        let is_proven =
            requests_hash.is_some() && matches!(check_batch(view, &header, requests_hash)?, Verdict::Confirmed(_));
        (header.requests.end == request_index && !is_proven).then(|| self.read_batch(header)).transpose()
    }

    /// Returns the unverified batches within `gap` that `view` confirms, up to the first that exceeds `max_bytes`.
    pub(super) fn read_confirmed_batches(
        &self,
        view: &View,
        gap: &Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<(HistoryBatch, Hash)>> {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        for item in self.unverified_batches.range((gap.start, 0, 0, [0; 32])..(gap.end, 0, 0, [0; 32]))? {
            let (key, value) = item?;
            let (start, end, version, requests_hash) = key.value();
            if byte_count > max_bytes {
                break;
            } else if let Verdict::Confirmed(_) =
                check_requests(view, (Some(start), end), version, Some(requests_hash))?
            {
                byte_count += value.value().len();
                batches.push((decode_value(value.value())?, requests_hash));
            }
        }
        Ok(batches)
    }

    pub(super) fn find_binding(&self, header: &BatchHeader) -> Result<Option<BatchBinding>> {
        self.bindings.get(header.requests.start)?.map(|value| decode_value(value.value())).transpose()
    }

    fn find_requests_hash(&self, header: &BatchHeader) -> Result<Option<Hash>> {
        Ok(self.find_binding(header)?.map(|binding| binding.requests_hash))
    }
}

impl Writer<'_> {
    /// Fails if the file names another table. A file without any history is bound to `table_id`.
    pub(super) fn check_table_id(&mut self, table_id: TableId) -> Result<()> {
        if let Some(stored_id) = self.extended_state.table_id {
            ensure!(stored_id == table_id, "{OTHER_TABLE_MESSAGE} (it has table {stored_id}; expected {table_id})");
        } else if self.headers.first()?.is_none() && self.state.expired_request_count == 0 {
            self.extended_state.table_id = Some(table_id);
        }
        Ok(())
    }

    /// Binds a file of release 0.3.0 or earlier, which names no table. `view` has every version that the group had
    /// committed when this replica started, so only another table's file can be ahead of it.
    pub(super) fn bind_to_table(&mut self, view: &View) -> Result<()> {
        let head = view.get_manifest();
        ensure!(self.state.expired_request_count <= head.request_count, OTHER_TABLE_MESSAGE);
        for stored in read_headers(&self.headers, head.request_count..u64::MAX)?.rev() {
            let header = stored?.header;
            ensure!(header.version <= head.version || self.find_binding(&header)?.is_some(), OTHER_TABLE_MESSAGE);
        }
        self.extended_state.table_id = Some(head.table_id);
        Ok(())
    }

    /// Afterwards, every batch that `view` includes is of its timeline, as far back as the store can tell.
    pub(super) fn remove_contradictions(&mut self, view: &View) -> Result<()> {
        let Contradictions { batches, has_archive, gap_ends } = self.find_contradictions(view)?;
        if let (Some(oldest), Some(newest)) = (batches.last(), batches.first()) {
            let (first_version, last_version) = (oldest.header.version, newest.header.version);
            tracing::warn!(first_version, last_version, "the history has versions that the table lacks; removing them");
        }
        batches.iter().try_for_each(|stored| self.withdraw_batch(stored))?;
        gap_ends.iter().try_for_each(|end| self.gap_versions.remove(end).map(drop))?;
        if has_archive {
            tracing::warn!("the history's archive has versions that the table lacks; discarding it");
            self.clear_archive()?;
        }
        self.extended_state.verified_request_count = view.get_manifest().request_count;
        Ok(())
    }

    /// Stores a batch of the Raft log. `view` is the current version, against which the history has been verified.
    pub(super) fn insert_committed_batch(
        &mut self,
        batch: &HistoryBatch,
        requests_hash: Hash,
        view: Option<&View>,
    ) -> Result<()> {
        let verdict = view.map(|view| check_batch(view, &batch.header, Some(requests_hash))).transpose()?;
        match verdict {
            Some(Verdict::Contradicted | Verdict::Unknown) => {
                return self.insert_unverified_batch(batch, requests_hash);
            }
            Some(Verdict::Confirmed(_) | Verdict::Pending) => {}
            None => {
                let verified_count = &mut self.extended_state.verified_request_count;
                *verified_count = batch.header.requests.start.min(*verified_count);
            }
        }
        if self.extended_state.table_id.is_none() {
            for StoredHeader { header, .. } in self.list_overlapping_headers(&batch.header.requests)? {
                // Within one table, a version has one content.
                let is_same_version = header.version == batch.header.version;
                ensure!(!is_same_version || self.read_batch(header)? == *batch, OTHER_TABLE_MESSAGE);
            }
        }
        self.insert_batch(batch, Some(BatchBinding { requests_hash, unix_time_ms: get_unix_time_ms() })).map(drop)
    }

    pub(super) fn insert_unverified_batch(&mut self, batch: &HistoryBatch, requests_hash: Hash) -> Result<()> {
        let BatchHeader { requests, version, .. } = &batch.header;
        if requests.start >= self.state.expired_request_count && !self.contains_batch(batch)? {
            let key = (requests.start, requests.end, *version, requests_hash);
            self.unverified_batches.insert(key, &*encode_value(batch))?;
        }
        Ok(())
    }

    /// Removes a batch. It is kept as an unverified one if it has a hash by which it can be confirmed again.
    pub(super) fn withdraw_batch(&mut self, stored: &StoredHeader) -> Result<()> {
        let (requests_hash, batch) =
            (self.find_requests_hash(&stored.header)?, self.read_batch(stored.header.clone())?);
        self.remove_batch(stored)?;
        // The table that replaced this batch's may have requests with the numbers of those that were lost.
        self.extended_state.lost_requests.clear();
        requests_hash.map_or(Ok(()), |requests_hash| self.insert_unverified_batch(&batch, requests_hash))
    }
}
