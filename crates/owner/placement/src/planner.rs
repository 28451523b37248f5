//! The in-memory index from which versions are planned.

use std::collections::BTreeSet;
use std::sync::Arc;

use rayon::prelude::*;
use tpir_table::{
    Directory, MatrixId, MatrixManifest, MatrixTransition, RowChange, StoredRecordRef, TableError, decode_row,
};

use crate::layout::Layout;
use crate::plan::{MIN_TASK_LENGTH, Plan, RowReader};
use crate::row::Item;

const PLANNER_MISMATCH: TableError = TableError::MatrixMismatch("planner's state");

/// The key hashes and sizes of the records of one version of a matrix, in about 30 bytes a record. A clone shares that memory.
#[derive(Clone)]
pub struct Planner {
    pub(crate) matrix: MatrixId,
    pub(crate) manifest: MatrixManifest,
    pub(crate) directory: Arc<Directory>,
    pub(crate) layout: Layout,
}

impl Planner {
    /// Creates a planner without records. Pass it every row of `manifest`'s version with [`Self::add_row`].
    pub fn new(matrix: MatrixId, manifest: &MatrixManifest, directory: &Directory) -> Self {
        let mut layout = Layout::new(directory.row_count(), manifest.geometry.row_block_count);
        for (row_index, &separator) in (0..).zip(directory.separators()) {
            layout.set_separator(row_index, separator);
        }
        Self { matrix, manifest: manifest.clone(), directory: Arc::new(directory.clone()), layout }
    }

    pub fn add_row(&mut self, row: &[u8]) -> Result<(), TableError> {
        for record in decode_row(row)? {
            let item = Item::from_record(self.directory.seed(), record);
            self.layout.add_item(item).ok_or(PLANNER_MISMATCH)?;
        }
        Ok(())
    }

    /// Starts planning the next version. `read_row` returns a row of the planner's version.
    pub fn start_plan<'a>(&'a self, read_row: &'a RowReader<'a>) -> Plan<'a> {
        Plan::new(self, read_row)
    }

    /// Advances to the next version, whichever replica planned it. On error, the planner is unchanged.
    ///
    /// Fails if the new directory maps a record that stays in its row to another row. [`tpir_table::TableState`] checks
    /// that only for changed rows, since it has no index of the keys.
    pub fn apply(&mut self, transition: &MatrixTransition) -> Result<(), TableError> {
        if transition.old_manifest != self.manifest {
            return Err(PLANNER_MISMATCH);
        }
        if transition.manifest == self.manifest {
            return Ok(());
        }
        let list_changed_items = |row: &RowChange| {
            let (old_records, new_records) = (decode_row(&row.old_row)?, decode_row(&row.new_row)?);
            let old_items = Vec::from_iter(self.subtract_records(&old_records, &new_records));
            Ok((old_items, Vec::from_iter(self.subtract_records(&new_records, &old_records))))
        };
        let rows = transition.rows.par_iter().with_min_len(MIN_TASK_LENGTH);
        let (old_items, new_items): (Vec<_>, Vec<_>) =
            rows.map(list_changed_items).collect::<Result<_, TableError>>()?;
        self.layout = self.build_next_layout(transition, old_items.concat(), new_items.concat())?;
        self.manifest = transition.manifest.clone();
        self.directory = Arc::new(transition.metadata.directory.clone());
        Ok(())
    }

    fn build_next_layout(
        &self,
        transition: &MatrixTransition,
        old_items: Vec<Item>,
        new_items: Vec<Item>,
    ) -> Result<Layout, TableError> {
        let mut layout = self.layout.clone();
        for item in old_items {
            layout.remove_item(item).ok_or(PLANNER_MISMATCH)?;
        }

        // An item that stays in its row may still reach that row through different probes.
        let old_separators = self.directory.separators();
        let mut changed_separators: Vec<_> =
            (0..).zip(transition.metadata.directory.separators().iter().copied()).collect();
        changed_separators.retain(|(row_index, separator)| old_separators.get(*row_index as usize) != Some(separator));
        let mut rerouted_items =
            BTreeSet::from_iter(layout.list_remapped_items(transition.metadata.directory.row_count()));
        for &(row_index, separator) in changed_separators.iter().filter(|(index, _)| *index < layout.row_count()) {
            rerouted_items.extend(layout.get_row(row_index).list_affected_items(separator));
        }
        let row_indices: Option<Vec<u32>> = rerouted_items.iter().map(|&item| layout.remove_item(item)).collect();
        let row_indices = row_indices.ok_or(PLANNER_MISMATCH)?;

        layout.row_block_count = transition.manifest.geometry.row_block_count;
        layout.set_row_count(transition.metadata.directory.row_count());
        for (row_index, separator) in changed_separators {
            layout.set_separator(row_index, separator);
        }
        for (item, row_index) in rerouted_items.into_iter().zip(row_indices) {
            if layout.add_item(item) != Some(row_index) {
                return Err(TableError::MisplacedRecord { row_index });
            }
        }
        for item in new_items {
            layout.add_item(item).ok_or(PLANNER_MISMATCH)?;
        }
        Ok(layout)
    }

    /// Returns the items of `records` for which `others`, sorted by key, has no record of the same key and size.
    fn subtract_records(&self, records: &[StoredRecordRef], others: &[StoredRecordRef]) -> impl Iterator<Item = Item> {
        let is_absent = |record: &&StoredRecordRef| {
            others
                .binary_search_by_key(&(record.key, record.encoded_bytes()), |other| (other.key, other.encoded_bytes()))
                .is_err()
        };
        records.iter().filter(is_absent).map(|&record| Item::from_record(self.directory.seed(), record))
    }
}
