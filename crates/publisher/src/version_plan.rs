//! Turning edits of logical records into the change of both matrices. Blocks.

use std::collections::HashMap;

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use tpir_placement::{Edit, PlacementError, Plan, Planner, PreparedRequest, RowReader};
use tpir_store::View;
use tpir_table::{Blob, Dictionary, MatrixId, PerMatrix, Record, RequestRecord, StoredRecord, TableChange, TableError};

use crate::index::{IndexChange, IndexedFields, update_index};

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
    /// That of the index matrix, with the edits so far.
    public_page: Blob,
    pub max_value_bytes: u32,
}

/// The change of one key of the records matrix.
pub struct RecordEdit {
    /// Encoded with [`VersionPlan::get_dictionary`].
    pub edit: Edit,
    pub old_fields: Option<IndexedFields>,
    pub new_fields: Option<IndexedFields>,
}

/// Edits that are placed, but not yet part of their plan.
pub struct PreparedEdits {
    requests: PerMatrix<PreparedRequest>,
    public_page: Option<Blob>,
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
    /// `planners` are those of the view of `rows`.
    pub fn new(rows: &'a RowCache<'a>, planners: &'a PerMatrix<Planner>) -> Self {
        let view = rows.view;
        Self {
            view,
            plans: PerMatrix::from_fn(|matrix| planners[matrix].start_plan(&*rows.readers[matrix])),
            public_page: view.get_metadata().index.public_page.clone(),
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
            let old_fields = self.get_record(MatrixId::Records, &key)?.as_ref().and_then(IndexedFields::from_record);
            let stored = record.as_ref().map(|record| self.get_dictionary().encode_record(record)).transpose()?;
            let edit = stored.map_or(Edit::Delete(key), Edit::Put);
            Ok(RecordEdit { edit, old_fields, new_fields: record.as_ref().and_then(IndexedFields::from_record) })
        };
        let edits = records.into_par_iter().map(create_edit).collect::<Result<_, PlanError>>()?;
        let prepared = self.prepare_edits(edits)?;
        self.commit_edits(prepared);
        Ok(())
    }

    /// Places `edits`, whose keys are distinct, and their changes to the search index.
    pub fn prepare_edits(&self, edits: Vec<RecordEdit>) -> Result<PreparedEdits, PlanError> {
        let (mut record_edits, mut index_changes) = (Vec::new(), Vec::new());
        for RecordEdit { edit, old_fields, new_fields } in edits {
            if old_fields != new_fields {
                index_changes.push(IndexChange { key: get_edit_key(&edit).to_vec(), old_fields, new_fields });
            }
            record_edits.push(edit);
        }
        let (records, index) =
            rayon::join(|| self.plans.records.prepare_request(record_edits), || self.prepare_index(&index_changes));
        let (records, (index, public_page)) = (records?, index?);
        Ok(PreparedEdits { requests: PerMatrix { records, index }, public_page })
    }

    /// Adds `edits`, which must have been prepared since this plan last changed.
    pub fn commit_edits(&mut self, edits: PreparedEdits) {
        self.plans.records.commit_request(edits.requests.records);
        self.plans.index.commit_request(edits.requests.index);
        if let Some(public_page) = edits.public_page {
            self.plans.index.set_public_page(public_page.clone());
            self.public_page = public_page;
        }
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

    fn prepare_index(&self, changes: &[IndexChange]) -> Result<(PreparedRequest, Option<Blob>), PlanError> {
        if changes.is_empty() {
            return Ok((self.plans.index.prepare_request([])?, None));
        }
        let read_record = |key: &[u8]| Ok(self.get_record(MatrixId::Index, key)?);
        let update = update_index(changes, &self.public_page, read_record).map_err(PlanError::Storage)?;
        let dictionary = &self.view.get_metadata().index.dictionary;
        let puts = update.puts.par_iter().map(|record| dictionary.encode_record(record).map(Edit::Put));
        let puts: Vec<Edit> = puts.collect::<Result<_, _>>()?;
        let edits = puts.into_iter().chain(update.deleted_keys.into_iter().map(Edit::Delete));
        Ok((self.plans.index.prepare_request(edits)?, update.public_page))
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

fn get_edit_key(edit: &Edit) -> &[u8] {
    match edit {
        Edit::Put(record) => &record.key,
        Edit::Delete(key) => key,
    }
}
