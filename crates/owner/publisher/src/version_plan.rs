//! Turning edits of logical records into the change of both matrices. Blocks.

use std::cell::LazyCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use anyhow::Result;
use dashmap::DashMap;
use rayon::prelude::*;
use tpir_placement::{Compaction, Edit, PlacementError, Plan, Planner, PreparedRequest, Reservation, RowReader};
use tpir_search::{
    IndexEdit, Indexer, PostingLocations, RecordChange, Vocabulary, is_searchable, update_index_with_cache,
    update_outdated_index,
};
use tpir_store::View;
use tpir_table::{
    Blob, Dictionary, MatrixId, PerMatrix, Record, RequestRecord, StoredRecord, TableChange, TableError, ValueFormat,
};

use crate::index::MANUAL_WIDTH_KEY;
use crate::index_backlog::{BacklogChange, IndexBacklog};
use crate::index_cache::IndexCache;
use crate::search_rules::{is_rules_key, read_rules};

/// The limit on the rows that a [`RowCache`] keeps of each matrix.
const MAX_CACHED_BYTES: usize = 128 << 20;
/// A title of this length is in about 30 lists of the search index.
const ORDINARY_TITLE_BYTES: usize = 64;
/// See [`choose_compaction`].
const MIN_RELEASE_TEXT_COUNT: usize = 16;

/// The rows that one version has read. Planning reads each changed row four times, and every read from the store
/// applies the row's pending patches again.
pub struct RowCache<'a> {
    view: &'a View,
    readers: PerMatrix<Box<RowReader<'a>>>,
}

/// One version under construction, on a version or a draft.
pub struct VersionPlan<'a> {
    view: &'a View,
    plans: PerMatrix<Plan<'a>>,
    indexer: &'a Indexer,
    /// Replaces `indexer` once [`Self::add_scopes`] has changed its vocabulary.
    extended_indexer: Option<Indexer>,
    /// It must be set if the index is of another revision than [`tpir_search::INDEX_REVISION`].
    pub posting_locations: Option<Arc<PostingLocations>>,
    /// The changes of committed edits that the index does not reflect yet. Updating a list once serves them all.
    pending_changes: Vec<RecordPair>,
    pub backlog_change: BacklogChange,
    /// Serves and receives the updates of the search index while it is set.
    pub index_cache: Option<&'a IndexCache>,
    /// The lists of the search index that this plan has compressed, without those of `index_cache`.
    pub compressed_list_count: AtomicU64,
    /// Whether [`Self::finish`] copies the search rules and the titles of their pins to the public page.
    pub refreshes_rules: bool,
    pub max_value_bytes: u32,
}

/// The change of one key of the records matrix.
pub struct RecordEdit {
    /// Encoded with [`VersionPlan::get_dictionary`].
    pub edit: Edit,
    /// `None` if it is absent or not searchable.
    pub old_record: Option<Record>,
    /// `None` if it is deleted or not searchable.
    pub new_record: Option<Record>,
    /// A new record, or one whose value changes under the same title and hints, enters the [`IndexBacklog`] instead of
    /// getting its new postings.
    pub defer_index: bool,
}

/// Edits that are placed, but not yet part of their plan.
pub struct PreparedEdits {
    pub records: PreparedRequest,
    /// Set by [`VersionPlan::prepare_index`].
    index: Option<PreparedRequest>,
    changes: Vec<RecordPair>,
    deferred_keys: Vec<Vec<u8>>,
    affects_rules: bool,
}

/// A searchable record before and after an edit.
struct RecordPair {
    old_record: Option<Record>,
    new_record: Option<Record>,
    /// See [`RecordChange::defers_insertions`].
    defers_insertions: bool,
}

impl RecordPair {
    fn new(old_record: Option<Record>, new_record: Option<Record>) -> Self {
        Self { old_record, new_record, defers_insertions: false }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum PlanError {
    #[error(transparent)]
    Placement(#[from] PlacementError),
    /// The stored table cannot be read. The edits are not at fault.
    #[error("{0:#}")]
    Storage(anyhow::Error),
}

impl<'a> RowCache<'a> {
    pub fn new(view: &'a View) -> Self {
        let readers = PerMatrix::from_fn(|matrix| -> Box<RowReader> {
            let (rows, miss_count) = (DashMap::<u32, Vec<u8>>::new(), AtomicUsize::new(0));
            let max_row_count = MAX_CACHED_BYTES / view.get_manifest().matrices[matrix].geometry.row_bytes();
            Box::new(move |row_index| {
                if let Some(row) = rows.get(&row_index) {
                    return Ok(row.clone());
                }
                let row = view.read_row(matrix, row_index)?;
                if miss_count.fetch_add(1, Ordering::Relaxed) < max_row_count {
                    rows.insert(row_index, row.clone());
                }
                Ok(row)
            })
        });
        Self { view, readers }
    }

    pub fn read_row(&self, matrix: MatrixId, row_index: u32) -> Result<Vec<u8>> {
        (self.readers[matrix])(row_index)
    }
}

impl<'a> VersionPlan<'a> {
    /// `planners` and `indexer` are those of the view of `rows`.
    pub fn new(rows: &'a RowCache<'a>, planners: &'a PerMatrix<Planner>, indexer: &'a Indexer) -> Self {
        let view = rows.view;
        Self {
            view,
            plans: PerMatrix::from_fn(|matrix| planners[matrix].start_plan(&*rows.readers[matrix])),
            indexer,
            extended_indexer: None,
            posting_locations: None,
            pending_changes: Vec::new(),
            backlog_change: BacklogChange::default(),
            index_cache: None,
            compressed_list_count: AtomicU64::new(0),
            refreshes_rules: false,
            max_value_bytes: view.get_manifest().max_value_bytes,
        }
    }

    fn get_indexer(&self) -> &Indexer {
        self.extended_indexer.as_ref().unwrap_or(self.indexer)
    }

    /// Each of `scopes` is the key prefixes of a credential. The search index must know them before its edits.
    /// Returns whether all fit in the public page.
    pub fn add_scopes(&mut self, scopes: &[impl AsRef<[String]>]) -> bool {
        let vocabulary = self.get_indexer().get_vocabulary();
        let is_new = |prefixes: &&[String]| !vocabulary.get_scopes().has_scope(prefixes);
        let new_scopes = Vec::from_iter(scopes.iter().map(AsRef::as_ref).filter(is_new));
        if new_scopes.is_empty() {
            return true;
        }
        let mut vocabulary = vocabulary.clone();
        let added_count = new_scopes.iter().filter(|prefixes| vocabulary.add_scope(prefixes)).count();
        if added_count > 0 {
            self.extended_indexer = Some(Indexer::new(vocabulary));
        }
        added_count == new_scopes.len()
    }

    /// That of the records matrix.
    pub fn get_dictionary(&self) -> &'a Dictionary {
        &self.view.get_metadata().records.dictionary
    }

    pub fn get_records_plan(&self) -> &Plan<'a> {
        &self.plans.records
    }

    /// Returns the record with `key` as of the edits so far.
    pub fn get_record(&self, matrix: MatrixId, key: &[u8]) -> Result<Option<Record>, PlanError> {
        let dictionary = &self.view.get_metadata()[matrix].dictionary;
        let decode_record = |stored: StoredRecord| dictionary.decode_record(stored.to_ref());
        let record = self.plans[matrix].get_record(key)?.map(decode_record).transpose();
        record.map_err(|error| PlanError::Storage(error.into()))
    }

    /// The size of the rows that the version rewrites, in both matrices, without the pending index changes.
    pub fn count_changed_bytes(&self) -> usize {
        self.plans.values().map(Plan::changed_bytes).sum()
    }

    /// Gives each of the distinct keys of `records` its record, or deletes it. On error, the plan is unchanged.
    pub fn write_records(&mut self, records: Vec<(Vec<u8>, Option<Record>)>) -> Result<(), PlanError> {
        let create_edit = |(key, record): (Vec<u8>, Option<Record>)| {
            let old_record = self.get_record(MatrixId::Records, &key)?.filter(is_searchable);
            let stored = record.as_ref().map(|record| self.get_dictionary().encode_record(record)).transpose()?;
            let edit = stored.map_or(Edit::Delete(key), Edit::Put);
            Ok(RecordEdit { edit, old_record, new_record: record.filter(is_searchable), defer_index: false })
        };
        let edits = records.into_par_iter().map(create_edit).collect::<Result<_, PlanError>>()?;
        let prepared = self.prepare_edits(edits)?;
        self.commit_edits(prepared);
        Ok(())
    }

    /// Places `edits`, whose keys are distinct, in the records matrix.
    pub fn prepare_edits(&self, edits: Vec<RecordEdit>) -> Result<PreparedEdits, PlanError> {
        let (mut record_edits, mut changes, mut deferred_keys) = (Vec::new(), Vec::new(), Vec::new());
        let is_rule_or_pin = |key: &[u8]| is_rules_key(key) || self.get_indexer().get_vocabulary().is_pinned(key);
        let affects_rules = edits.iter().any(|edit| match &edit.edit {
            Edit::Put(StoredRecord { key, .. }) | Edit::Delete(key) => is_rule_or_pin(key),
        });
        let has_unindexed_records =
            LazyCell::new(|| IndexBacklog::read(self.view).map_or(true, |backlog| backlog.unindexed_count > 0));
        for RecordEdit { edit, old_record, new_record, defer_index } in edits {
            record_edits.push(edit);
            // Deferring only insertions leaves the index incomplete, but never with an entry of a former record.
            if defer_index && old_record.is_none() {
                deferred_keys.extend(new_record.map(|record| record.key));
            } else if defer_index && self.can_defer_text(old_record.as_ref(), new_record.as_ref()) {
                deferred_keys.extend(new_record.as_ref().map(|record| record.key.clone()));
                changes.push(RecordPair { old_record, new_record, defers_insertions: true });
            } else if !has_same_postings(old_record.as_ref(), new_record.as_ref()) {
                changes.push(RecordPair::new(old_record, new_record));
            } else if !defer_index && new_record.is_some() && *has_unindexed_records {
                // The record may be a deferred one. Inserting a posting again changes nothing.
                changes.push(RecordPair::new(None, new_record));
            }
        }
        let compaction = choose_compaction(changes.iter(), record_edits.len());
        let records = self.plans.records.prepare_request(record_edits, compaction)?;
        Ok(PreparedEdits { records, index: None, changes, deferred_keys, affects_rules })
    }

    /// A change of the declaration alone is never deferred, because `tpir declare` does not wait for the index.
    fn can_defer_text(&self, old_record: Option<&Record>, new_record: Option<&Record>) -> bool {
        self.posting_locations.is_none()
            && RecordChange::new(old_record, new_record).keeps_title_and_hints()
            && old_record.map(|record| &record.value) != new_record.map(|record| &record.value)
    }

    /// Returns edits that only add the stored `records` to the search index, in case they were deferred.
    pub fn prepare_indexing(&self, records: Vec<Record>) -> Result<PreparedEdits, PlanError> {
        let changes =
            records.into_iter().filter(is_searchable).map(|record| RecordPair::new(None, Some(record))).collect();
        Ok(PreparedEdits { changes, ..self.prepare_edits(Vec::new())? })
    }

    /// Places the index changes of `edits` now instead of later, and returns the size of the rows that they rewrite.
    pub fn prepare_index(&self, edits: &mut PreparedEdits) -> Result<usize, PlanError> {
        if edits.changes.is_empty() {
            return Ok(0);
        }
        let request = self.place_index_changes(self.pending_changes.iter().chain(&edits.changes))?;
        Ok(edits.index.insert(request).count_changed_bytes())
    }

    /// Adds `edits`, which must have been prepared since this plan last changed.
    pub fn commit_edits(&mut self, edits: PreparedEdits) {
        self.plans.records.commit_request(edits.records);
        self.backlog_change.deferred_keys.extend(edits.deferred_keys);
        if self.posting_locations.is_some() {
            // An index of another revision gets only some of a new title's postings, and none of a new text's.
            self.backlog_change.partial_count +=
                edits.changes.iter().filter(|pair| pair.new_record.is_some()).count() as u64;
        }
        self.refreshes_rules |= edits.affects_rules;
        match edits.index {
            Some(request) => {
                self.plans.index.commit_request(request);
                self.pending_changes.clear();
            }
            None => self.pending_changes.extend(edits.changes),
        }
    }

    /// See [`count_index_changes`].
    pub fn count_pending_index_changes(&self) -> usize {
        count_index_changes(&self.pending_changes)
    }

    /// Applies the pending changes to the search index.
    pub fn flush_index_changes(&mut self) -> Result<(), PlanError> {
        let changes = std::mem::take(&mut self.pending_changes);
        if !changes.is_empty() {
            let request = self.place_index_changes(changes.iter())?;
            self.plans.index.commit_request(request);
        }
        Ok(())
    }

    /// Keeps a row width that the owner chose while the records matrix grows.
    pub fn keep_manual_width(&mut self) -> Result<(), PlanError> {
        if self.get_record(MatrixId::Index, &MANUAL_WIDTH_KEY)?.is_some() {
            self.plans.records.fix_row_width();
        }
        Ok(())
    }

    /// See [`Plan::reserve`].
    pub fn reserve_records(&mut self, reservation: Reservation) -> Result<bool, PlanError> {
        Ok(self.plans.records.reserve(reservation)?)
    }

    pub fn finish(mut self, requests: Vec<RequestRecord>) -> Result<TableChange, PlanError> {
        self.flush_index_changes()?;
        let mut vocabulary = self.extended_indexer.as_ref().map(|indexer| indexer.get_vocabulary().clone());
        if self.refreshes_rules {
            let (_, rules) =
                read_rules(|key| Ok(self.get_record(MatrixId::Records, key)?)).map_err(PlanError::Storage)?;
            vocabulary = self.get_indexer().get_vocabulary().with_rules(rules).or(vocabulary);
        }
        let mut public_page = vocabulary.as_ref().map(Vocabulary::encode);
        if !self.backlog_change.is_empty() {
            let mut backlog = IndexBacklog::read(self.view).map_err(PlanError::Storage)?;
            let edits =
                backlog.apply_change(std::mem::take(&mut self.backlog_change), self.view.get_position().version);
            self.plans.index.add_request(edits)?;
            let vocabulary = vocabulary.as_ref().unwrap_or(self.get_indexer().get_vocabulary());
            let is_complete = backlog.unindexed_count == 0;
            let page = if is_complete { vocabulary.encode_as_complete() } else { vocabulary.encode_as_incomplete() };
            public_page = page.or(public_page);
        }
        if let Some(public_page) = public_page {
            self.plans.index.set_public_page(Blob::pack(&public_page)?);
        }
        let matrices = self.plans.try_map(|_, plan| plan.finish())?;
        Ok(TableChange { max_value_bytes: self.max_value_bytes, matrices, requests })
    }

    fn place_index_changes<'b>(
        &self,
        pairs: impl Iterator<Item = &'b RecordPair> + Clone,
    ) -> Result<PreparedRequest, PlanError> {
        let changes = Vec::from_iter(pairs.clone().map(create_change));
        let read_value = |key: &[u8]| anyhow::Ok(self.get_record(MatrixId::Index, key)?.map(|record| record.value));
        let (indexer, layout_id) = (self.get_indexer(), self.view.get_manifest().layout_id);
        let cache = self.index_cache.map(|cache| cache.select_partition(layout_id, indexer.get_vocabulary()));
        let edits = match &self.posting_locations {
            Some(locations) => update_outdated_index(indexer, locations, &changes, read_value),
            None => update_index_with_cache(indexer, &changes, cache.as_ref().map(|cache| &cache.updates), read_value),
        };
        let edits = edits.map_err(PlanError::Storage)?;
        let dictionary = &self.view.get_metadata().index.dictionary;
        let compress_list = |list: &Record| {
            self.compressed_list_count.fetch_add(1, Ordering::Relaxed);
            // One edit rewrites many lists. The next relayout compresses them fully.
            dictionary.encode_record_quickly(list)
        };
        let encode_edit = |IndexEdit { key, value }| match (value, &cache) {
            (Some(value), Some(cache)) => {
                cache.encodings.get_or_compute(&key, Record::new(&*key, value), compress_list).map(Edit::Put)
            }
            (Some(value), None) => compress_list(&Record::new(key, value)).map(Edit::Put),
            (None, _) => Ok(Edit::Delete(key)),
        };
        let edits: Vec<Edit> = edits.into_par_iter().map(encode_edit).collect::<Result<_, _>>()?;
        Ok(self.plans.index.prepare_request(edits, choose_compaction(pairs, changes.len()))?)
    }
}

impl PreparedEdits {
    /// The size of the lists that [`VersionPlan::prepare_index`] has placed.
    pub fn count_written_index_bytes(&self) -> usize {
        self.index.as_ref().map_or(0, PreparedRequest::count_written_bytes)
    }

    /// See [`count_index_changes`].
    pub fn count_index_changes(&self) -> usize {
        count_index_changes(&self.changes)
    }
}

/// Of a declaration, the search index uses only whether the value is HTML.
fn has_same_postings(old_record: Option<&Record>, new_record: Option<&Record>) -> bool {
    let (Some(old), Some(new)) = (old_record, new_record) else { return old_record == new_record };
    let is_html = |record: &Record| record.declaration.format == Some(ValueFormat::Html);
    old.has_same_content(new) && is_html(old) == is_html(new)
}

/// A bulk request that defers the texts of most of its `edit_count` edits is part of a release that a relayout follows.
fn choose_compaction<'a>(pairs: impl Iterator<Item = &'a RecordPair>, edit_count: usize) -> Compaction {
    let deferred_count = pairs.filter(|pair| pair.defers_insertions).count();
    if deferred_count > MIN_RELEASE_TEXT_COUNT.max(edit_count / 2) {
        Compaction::Deferred
    } else {
        Compaction::Immediate
    }
}

fn create_change(RecordPair { old_record, new_record, defers_insertions }: &RecordPair) -> RecordChange<'_> {
    RecordChange {
        old_record: old_record.as_ref(),
        new_record: new_record.as_ref(),
        defers_insertions: *defers_insertions,
    }
}

/// A record with a long title or many keywords counts as several changes, since it is in as many more lists.
fn count_index_changes(changes: &[RecordPair]) -> usize {
    let count_text_bytes =
        |record: &Record| record.title.iter().chain(&record.hints.keywords).map(String::len).sum::<usize>();
    let count_changes =
        |pair: &RecordPair| pair.old_record.iter().chain(&pair.new_record).map(count_text_bytes).max().unwrap_or(0);
    changes.iter().map(|pair| count_changes(pair).div_ceil(ORDINARY_TITLE_BYTES).max(1)).sum()
}

impl From<TableError> for PlanError {
    fn from(error: TableError) -> Self {
        Self::Placement(error.into())
    }
}
