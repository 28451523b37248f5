//! The in-memory index from which versions are planned.

use std::collections::BTreeSet;
use std::sync::Arc;

use tpir_table::{Directory, Manifest, RecordRef, TableError, Transition, decode_row};

use crate::layout::Layout;
use crate::plan::{Plan, RowReader};
use crate::row::Item;

/// The key hashes and sizes of one version's records, in about 30 bytes a record. A clone shares that memory.
#[derive(Clone)]
pub struct Planner {
    pub(crate) manifest: Manifest,
    pub(crate) directory: Arc<Directory>,
    pub(crate) layout: Layout,
}

impl Planner {
    /// Creates a planner without records. Pass it every row of `manifest`'s version with [`Self::add_row`].
    pub fn new(manifest: &Manifest, directory: &Directory) -> Self {
        let mut layout = Layout::new(directory.row_count(), manifest.geometry.row_block_count);
        for (row_index, &separator) in (0..).zip(directory.separators()) {
            layout.set_separator(row_index, separator);
        }
        Self { manifest: manifest.clone(), directory: Arc::new(directory.clone()), layout }
    }

    pub fn add_row(&mut self, row: &[u8]) -> Result<(), TableError> {
        for record in decode_row(row)? {
            let item = Item::from_record(self.directory.seed(), record);
            self.layout.add_item(item).ok_or(TableError::ManifestMismatch { version: self.manifest.version })?;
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
    pub fn apply(&mut self, transition: &Transition) -> Result<(), TableError> {
        if transition.manifest.previous_hash != self.manifest.compute_hash() {
            return Err(TableError::ManifestMismatch { version: transition.manifest.version });
        }
        let (mut old_items, mut new_items) = (Vec::new(), Vec::new());
        for row in &transition.rows {
            let (old_records, new_records) = (decode_row(&row.old_row)?, decode_row(&row.new_row)?);
            old_items.extend(self.subtract_records(&old_records, &new_records));
            new_items.extend(self.subtract_records(&new_records, &old_records));
        }
        self.layout = self.build_next_layout(transition, old_items, new_items)?;
        self.manifest = transition.manifest.clone();
        self.directory = Arc::new(transition.directory.clone());
        Ok(())
    }

    fn build_next_layout(
        &self,
        transition: &Transition,
        old_items: Vec<Item>,
        new_items: Vec<Item>,
    ) -> Result<Layout, TableError> {
        let create_mismatch = || TableError::ManifestMismatch { version: transition.manifest.version };
        let mut layout = self.layout.clone();
        for item in old_items {
            layout.remove_item(item).ok_or_else(create_mismatch)?;
        }

        // An item that stays in its row may still reach that row through different probes.
        let old_separators = self.directory.separators();
        let mut changed_separators: Vec<_> = (0..).zip(transition.directory.separators().iter().copied()).collect();
        changed_separators.retain(|(row_index, separator)| old_separators.get(*row_index as usize) != Some(separator));
        let mut rerouted_items = BTreeSet::from_iter(layout.list_remapped_items(transition.directory.row_count()));
        for &(row_index, separator) in changed_separators.iter().filter(|(index, _)| *index < layout.row_count()) {
            rerouted_items.extend(layout.get_row(row_index).list_affected_items(separator));
        }
        let row_indices: Option<Vec<u32>> = rerouted_items.iter().map(|&item| layout.remove_item(item)).collect();
        let row_indices = row_indices.ok_or_else(create_mismatch)?;

        layout.row_block_count = transition.manifest.geometry.row_block_count;
        layout.set_row_count(transition.directory.row_count());
        for (row_index, separator) in changed_separators {
            layout.set_separator(row_index, separator);
        }
        for (item, row_index) in rerouted_items.into_iter().zip(row_indices) {
            if layout.add_item(item) != Some(row_index) {
                return Err(TableError::MisplacedRecord { row_index });
            }
        }
        for item in new_items {
            layout.add_item(item).ok_or_else(create_mismatch)?;
        }
        Ok(layout)
    }

    /// Returns the items of `records` for which `others`, sorted by key, has no record of the same key and size.
    fn subtract_records(&self, records: &[RecordRef], others: &[RecordRef]) -> impl Iterator<Item = Item> {
        let is_absent = |record: &&RecordRef| {
            others
                .binary_search_by_key(&(record.key, record.encoded_bytes()), |other| (other.key, other.encoded_bytes()))
                .is_err()
        };
        records.iter().filter(is_absent).map(|&record| Item::from_record(self.directory.seed(), record))
    }
}
