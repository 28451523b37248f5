//! The records that have changed since a draft's version. It compares rows by their leaves, so it needs no log.

use std::collections::BTreeMap;

use anyhow::Result;
use rayon::prelude::*;
use tpir_search::is_searchable;
use tpir_store::{Store, View};
use tpir_table::{Hash, MatrixId, PerMatrix, Record, StoredRecord, decode_row, hash_row};

/// The switch applies the whole tail in one version while edits wait. These limits keep that to a few seconds.
const MAX_KEY_COUNT: usize = 10_000;
const MAX_VALUE_BYTES: usize = 48 << 20;
/// A new title rewrites a list for each of its words, which costs more than its record.
const MAX_INDEX_ROW_BYTES: usize = 80 << 20;
/// The old index does not show what these will cost if it is incomplete, or if their indexing was deferred.
const MAX_NEW_TITLE_COUNT: usize = 1200;
/// The index of a smaller table is cheap to rewrite whole.
const MIN_LARGE_TABLE_RECORD_COUNT: u64 = 50_000;

/// A tail of up to this multiple of those limits can be merged into the draft, which pauses no edit.
const MAX_MERGED_LOAD: f64 = 10.0;

#[derive(Debug, thiserror::Error)]
#[error("too many records or titles were edited during the relayout; repeat it when there are fewer edits")]
pub struct TailOverflow;

/// Each changed key's newest record, or `None` if it is deleted.
type Changes = Vec<(Vec<u8>, Option<Record>)>;

pub struct Tail {
    view: View,
    /// Those of the records matrix of `view`.
    leaves: Vec<Hash>,
    /// Those of the index matrix of the draft's version.
    initial_index_leaves: Vec<Hash>,
    records: BTreeMap<Vec<u8>, Option<Record>>,
    /// The number of times that a record has become searchable.
    new_title_count: usize,
    value_bytes: usize,
    /// The leaves of the index matrix of `view`.
    index_leaves: Vec<Hash>,
}

impl Tail {
    /// Starts at the store's version. Blocks.
    pub fn start(store: &Store) -> Result<Self> {
        let (view, leaves) = store.read_leaf_hashes()?;
        Ok(Self {
            view,
            leaves: leaves.records,
            initial_index_leaves: leaves.index.clone(),
            index_leaves: leaves.index,
            value_bytes: 0,
            records: BTreeMap::new(),
            new_title_count: 0,
        })
    }

    /// The newest version that the tail includes.
    pub fn get_view(&self) -> &View {
        &self.view
    }

    /// Fails if the tail has become too long to merge. Blocks.
    pub fn advance_to_head(&mut self, store: &Store) -> Result<()> {
        if store.get_position() == Some(self.view.get_position()) {
            return Ok(());
        }
        let (view, PerMatrix { records: leaves, index: index_leaves }) = store.read_leaf_hashes()?;
        self.index_leaves = index_leaves;
        self.check_load(MAX_MERGED_LOAD)?;
        let empty_leaf = hash_row(&[]);
        let has_changed = |&row_index: &usize| *self.leaves.get(row_index).unwrap_or(&empty_leaf) != leaves[row_index];
        let row_differences = (0..leaves.len()).into_par_iter().filter(has_changed);
        let row_differences = row_differences.map(|row_index| compare_row(&self.view, &view, row_index as u32));
        let (old_records, new_records): (Vec<_>, Vec<_>) = row_differences.collect::<Result<_>>()?;

        // A record that placement has only moved leaves one row and enters another unchanged.
        let mut old_records: BTreeMap<_, _> =
            old_records.into_iter().flatten().map(|record| (record.key.clone(), record)).collect();
        for (index, record) in new_records.into_iter().flatten().enumerate() {
            let old_record = old_records.remove(&record.key);
            if old_record.as_ref() != Some(&record) {
                let logical_record = decode_record(&view, &record)?;
                let old_record = old_record.map(|record| decode_record(&self.view, &record)).transpose()?;
                let was_searchable = old_record.as_ref().is_some_and(is_searchable);
                self.new_title_count += usize::from(is_searchable(&logical_record) && !was_searchable);
                self.value_bytes += logical_record.value.len();
                self.records.insert(record.key, Some(logical_record));
            }
            if index.is_multiple_of(MAX_NEW_TITLE_COUNT) {
                self.check_load(MAX_MERGED_LOAD)?;
            }
        }
        self.records.extend(old_records.into_keys().map(|key| (key, None)));
        (self.view, self.leaves) = (view, leaves);
        self.value_bytes = self.records.values().flatten().map(|record| record.value.len()).sum();
        Ok(self.check_load(MAX_MERGED_LOAD)?)
    }

    /// Returns the changes, and starts again at the newest version that they include.
    pub fn take_changes(&mut self) -> Changes {
        self.initial_index_leaves.clone_from(&self.index_leaves);
        (self.new_title_count, self.value_bytes) = (0, 0);
        std::mem::take(&mut self.records).into_iter().collect()
    }

    /// Fails if the tail exceeds `max_load` times one of the limits of a switch.
    pub fn check_load(&self, max_load: f64) -> Result<(), TailOverflow> {
        let matrices = &self.view.get_manifest().matrices;
        let is_large = matrices.records.record_count >= MIN_LARGE_TABLE_RECORD_COUNT;
        let index_rows = std::iter::zip(&self.initial_index_leaves, &self.index_leaves).filter(|(old, new)| old != new);
        let sizes = [
            (self.records.len(), MAX_KEY_COUNT),
            (self.value_bytes, MAX_VALUE_BYTES),
            (index_rows.count() * matrices.index.geometry.row_bytes(), MAX_INDEX_ROW_BYTES),
            (if is_large { self.new_title_count } else { 0 }, MAX_NEW_TITLE_COUNT),
        ];
        if sizes.iter().all(|&(size, limit)| size as f64 <= max_load * limit as f64) {
            Ok(())
        } else {
            Err(TailOverflow)
        }
    }
}

fn decode_record(view: &View, record: &StoredRecord) -> Result<Record> {
    Ok(view.get_metadata().records.dictionary.decode_record(record.to_ref())?)
}

/// Returns the records that only the old row has, and those that only the new one has.
fn compare_row(old_view: &View, new_view: &View, row_index: u32) -> Result<(Vec<StoredRecord>, Vec<StoredRecord>)> {
    let (old_row, new_row) =
        (old_view.read_row(MatrixId::Records, row_index)?, new_view.read_row(MatrixId::Records, row_index)?);
    let mut old_records: BTreeMap<_, _> =
        decode_row(&old_row)?.into_iter().map(|record| (record.key, record)).collect();
    let mut new_records = Vec::new();
    for record in decode_row(&new_row)? {
        if old_records.get(record.key) == Some(&record) {
            old_records.remove(record.key);
        } else {
            new_records.push(record.to_record());
        }
    }
    Ok((old_records.values().map(|record| record.to_record()).collect(), new_records))
}
