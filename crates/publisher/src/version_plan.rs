//! Turning edits of logical records into the change of both matrices. Blocks.

use std::collections::HashMap;

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use tpir_placement::{Edit, PlacementError, Plan, Planner, PreparedRequest, RowReader};
use tpir_search::{IndexEdit, Indexer, RecordChange, is_searchable, update_index};
use tpir_store::View;
use tpir_table::{Dictionary, MatrixId, PerMatrix, Record, RequestRecord, StoredRecord, TableChange, TableError};

/// The limit on the rows that a [`RowCache`] keeps of each matrix.
const MAX_CACHED_BYTES: usize = 128 << 20;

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
}

/// Edits that are placed, but not yet part of their plan.
pub struct PreparedEdits {
    requests: PerMatrix<PreparedRequest>,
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
            let rows = Mutex::new(HashMap::<u32, Vec<u8>>::new());
            let max_row_count = MAX_CACHED_BYTES / view.get_manifest().matrices[matrix].geometry.row_bytes();
            Box::new(move |row_index| {
                if let Some(row) = rows.lock().get(&row_index) {
                    return Ok(row.clone());
                }
                let row = view.read_row(matrix, row_index)?;
                let mut rows = rows.lock();
                if rows.len() < max_row_count {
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
            max_value_bytes: view.get_manifest().max_value_bytes,
        }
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

    /// The size of the rows that the version rewrites, in both matrices.
    pub fn count_changed_bytes(&self) -> usize {
        self.plans.values().map(Plan::changed_bytes).sum()
    }

    /// Gives each of the distinct keys of `records` its record, or deletes it. On error, the plan is unchanged.
    pub fn write_records(&mut self, records: Vec<(Vec<u8>, Option<Record>)>) -> Result<(), PlanError> {
        let create_edit = |(key, record): (Vec<u8>, Option<Record>)| {
            let old_record = self.get_record(MatrixId::Records, &key)?.filter(is_searchable);
            let stored = record.as_ref().map(|record| self.get_dictionary().encode_record(record)).transpose()?;
            let edit = stored.map_or(Edit::Delete(key), Edit::Put);
            Ok(RecordEdit { edit, old_record, new_record: record.filter(is_searchable) })
        };
        let edits = records.into_par_iter().map(create_edit).collect::<Result<_, PlanError>>()?;
        let prepared = self.prepare_edits(edits)?;
        self.commit_edits(prepared);
        Ok(())
    }

    /// Places `edits`, whose keys are distinct, and their changes to the search index.
    pub fn prepare_edits(&self, edits: Vec<RecordEdit>) -> Result<PreparedEdits, PlanError> {
        let split_edit = |RecordEdit { edit, old_record, new_record }| (edit, (old_record, new_record));
        let (record_edits, record_pairs): (Vec<_>, Vec<_>) = edits.into_iter().map(split_edit).unzip();
        let changes =
            Vec::from_iter(record_pairs.iter().filter(|(old_record, new_record)| old_record != new_record).map(
                |(old_record, new_record)| RecordChange {
                    old_record: old_record.as_ref(),
                    new_record: new_record.as_ref(),
                },
            ));
        let (records, index) =
            rayon::join(|| self.plans.records.prepare_request(record_edits), || self.prepare_index(&changes));
        Ok(PreparedEdits { requests: PerMatrix { records: records?, index: index? } })
    }

    /// Adds `edits`, which must have been prepared since this plan last changed.
    pub fn commit_edits(&mut self, edits: PreparedEdits) {
        self.plans.records.commit_request(edits.requests.records);
        self.plans.index.commit_request(edits.requests.index);
    }

    /// See [`Plan::reserve`].
    pub fn reserve_records(&mut self, record_count: u64, stored_bytes: u64) -> Result<bool, PlanError> {
        Ok(self.plans.records.reserve(record_count, stored_bytes)?)
    }

    pub fn finish(self, requests: Vec<RequestRecord>) -> Result<TableChange, PlanError> {
        let PerMatrix { records, index } = self.plans;
        let (records, index) = rayon::join(|| records.finish(), || index.finish());
        let matrices = PerMatrix { records: records?, index: index? };
        Ok(TableChange { max_value_bytes: self.max_value_bytes, matrices, requests })
    }

    fn prepare_index(&self, changes: &[RecordChange]) -> Result<PreparedRequest, PlanError> {
        let read_value = |key: &[u8]| anyhow::Ok(self.get_record(MatrixId::Index, key)?.map(|record| record.value));
        let edits = update_index(self.indexer, changes, read_value).map_err(PlanError::Storage)?;
        let dictionary = &self.view.get_metadata().index.dictionary;
        let encode_edit = |IndexEdit { key, value }| match value {
            Some(value) => dictionary.encode_record(&Record::new(key, value)).map(Edit::Put),
            None => Ok(Edit::Delete(key)),
        };
        let edits: Vec<Edit> = edits.into_par_iter().map(encode_edit).collect::<Result<_, _>>()?;
        Ok(self.plans.index.prepare_request(edits)?)
    }
}

impl PreparedEdits {
    pub fn get_requests(&self) -> &PerMatrix<PreparedRequest> {
        &self.requests
    }
}

impl From<TableError> for PlanError {
    fn from(error: TableError) -> Self {
        Self::Placement(error.into())
    }
}
