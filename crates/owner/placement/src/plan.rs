//! One version under construction.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::anyhow;
use rayon::prelude::*;
use tpir_table::{
    Blob, Directory, Geometry, MAX_ROW_COUNT, MAX_VALUE_BYTES, MatrixChange, MatrixSize, MetadataDiff, PROBE_COUNT,
    RECORD_HEADER_BYTES, RowPatch, StoredRecord, decode_row, find_record, validate_key,
};

use crate::growth::{Dimensions, MAX_SATURATION, count_addable_rows, count_step_rows};
use crate::layout::Layout;
use crate::rebalance::{Compaction, Overflow, Rebalancer};
use crate::row::Item;
use crate::{PlacementError, Planner};

/// The limit on the records that return to an earlier probe, for each record that a request removes.
const RETURN_MOVES_PER_REMOVAL: usize = 16;
/// The same for each record that moves to an added row. These come in hundreds, so the limit is nearer the mean.
const RETURN_MOVES_PER_REMAP: usize = 4;
/// The size of the rows from which one call of [`Plan::reserve`] moves records to added rows.
const RESERVE_STEP_BYTES: usize = 6 << 20;
/// The same for a request that adds rows because it would otherwise widen rows of a fixed width.
const MAX_FIXED_WIDTH_STEP_BYTES: usize = 32 << 20;
/// Fewer keys or rows than twice this are read on the calling thread.
pub(crate) const MIN_TASK_LENGTH: usize = 128;

/// Returns a stored row by index.
pub type RowReader<'a> = dyn Fn(u32) -> anyhow::Result<Vec<u8>> + Sync + 'a;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Edit {
    Put(StoredRecord),
    /// Removes the record with this key, if there is one.
    Delete(Vec<u8>),
}

/// Records that are still to be added.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reservation {
    pub record_count: u64,
    /// The total size of their keys and payloads.
    pub content_bytes: u64,
    /// 0 if unknown.
    pub largest_record_bytes: u32,
}

/// Collects requests into one [`MatrixChange`]. It never changes its [`Planner`]; see [`Planner::apply`].
#[derive(Clone)]
pub struct Plan<'a> {
    planner: &'a Planner,
    read_row: &'a RowReader<'a>,
    layout: Layout,
    size: MatrixSize,
    writes: BTreeMap<Vec<u8>, Write>,
    /// The rows that may have lost a record other than by a write.
    source_rows: BTreeSet<u32>,
    changed_rows: BTreeSet<u32>,
    public_page: Option<Blob>,
}

/// A request that is placed, but not yet part of its plan.
pub struct PreparedRequest {
    rebalancer: Rebalancer,
    size: MatrixSize,
    writes: Vec<(Vec<u8>, Write)>,
}

impl PreparedRequest {
    /// The geometry that the request would lead to.
    pub fn get_geometry(&self) -> Geometry {
        self.rebalancer.layout.get_geometry()
    }

    /// The size that the request would lead to. The largest record is the largest that the plan's requests write.
    pub fn get_size(&self) -> MatrixSize {
        self.size
    }

    /// The size of the records that the request writes, without those that it moves.
    pub fn count_written_bytes(&self) -> usize {
        self.writes.iter().flat_map(|(_, write)| &write.record).map(StoredRecord::encoded_bytes).sum()
    }

    /// An upper bound on the size of the rows that the request rewrites.
    pub fn count_changed_bytes(&self) -> usize {
        let Rebalancer { source_rows, target_rows, layout, .. } = &self.rebalancer;
        BTreeSet::from_iter(source_rows.iter().chain(target_rows)).len() * layout.row_bytes()
    }
}

/// The pending state of a key.
#[derive(Clone)]
struct Write {
    /// Whether the planner's version has the key.
    is_stored: bool,
    record: Option<StoredRecord>,
}

impl<'a> Plan<'a> {
    pub(crate) fn new(planner: &'a Planner, read_row: &'a RowReader<'a>) -> Self {
        Self {
            planner,
            read_row,
            layout: planner.layout.clone(),
            size: MatrixSize {
                matrix: planner.matrix,
                record_count: planner.manifest.record_count,
                record_bytes: planner.manifest.record_bytes,
                // The rows are wide enough for the stored records already.
                largest_record_bytes: 0,
            },
            writes: BTreeMap::new(),
            source_rows: BTreeSet::new(),
            changed_rows: BTreeSet::new(),
            public_page: None,
        }
    }

    /// Returns the record with `key` as of the requests added so far.
    pub fn get_record(&self, key: &[u8]) -> Result<Option<StoredRecord>, PlacementError> {
        if let Some(write) = self.writes.get(key) {
            return Ok(write.record.clone());
        }
        let row_index = self.planner.directory.locate_variable_time(key);
        self.inspect_row(row_index, |row| Ok(find_record(row, key)?.map(|record| record.to_record())))
    }

    /// The geometry as of the requests added so far.
    pub fn get_geometry(&self) -> Geometry {
        self.layout.get_geometry()
    }

    /// The size of the stored records as of the requests added so far.
    pub fn get_record_bytes(&self) -> u64 {
        self.size.record_bytes
    }

    /// See [`PreparedRequest::get_size`].
    pub fn get_size(&self) -> MatrixSize {
        self.size
    }

    /// An upper bound on the number of rows that the version rewrites.
    pub fn changed_row_count(&self) -> usize {
        self.changed_rows.len()
    }

    /// [`Self::changed_row_count`] times the row width: the quantity that the publisher paces.
    pub fn changed_bytes(&self) -> usize {
        self.changed_row_count() * self.layout.row_bytes()
    }

    /// Applies `edits` in order, growing the table if necessary. On error, the plan is unchanged.
    pub fn add_request(&mut self, edits: impl IntoIterator<Item = Edit>) -> Result<(), PlacementError> {
        let request = self.prepare_request(edits, Compaction::Immediate)?;
        self.commit_request(request);
        Ok(())
    }

    /// The first half of [`Self::add_request`], for a request that changes several matrices or needs approval.
    pub fn prepare_request(
        &self,
        edits: impl IntoIterator<Item = Edit>,
        compaction: Compaction,
    ) -> Result<PreparedRequest, PlacementError> {
        let directory = &self.planner.directory;
        let mut rebalancer = Rebalancer::new(self.layout.clone(), MAX_SATURATION);
        rebalancer.compaction = compaction;
        let (mut size, mut new_items, mut writes) = (self.size, Vec::new(), Vec::new());
        let create_items = |(key, record): (Vec<u8>, Option<StoredRecord>)| {
            let old_record = self.get_record(&key)?;
            let items = [&old_record, &record]
                .map(|record| record.as_ref().map(|record| Item::from_record(directory.seed(), record.to_ref())));
            Ok((old_record != record).then_some((key, record, items)))
        };
        let edits = Vec::from_iter(validate_edits(edits)?).into_par_iter().with_min_len(MIN_TASK_LENGTH);
        let changes: Vec<_> = edits.map(create_items).collect::<Result<_, PlacementError>>()?;
        for (key, record, [old_item, new_item]) in changes.into_iter().flatten() {
            let is_consistent = if old_item == new_item {
                old_item.is_none_or(|item| rebalancer.rewrite_item(item).is_some())
            } else {
                new_items.extend(new_item);
                old_item.is_none_or(|item| rebalancer.remove_item(item).is_some())
            };
            if !is_consistent {
                let cause = anyhow!("it holds a record that the planner does not know");
                return Err(PlacementError::Storage { row_index: directory.locate_variable_time(&key), cause });
            }
            let [old_bytes, new_bytes] =
                [old_item, new_item].map(|item| item.map_or(0, |item| u64::from(item.byte_count)));
            size.record_count = size.record_count + u64::from(new_item.is_some()) - u64::from(old_item.is_some());
            size.record_bytes = size.record_bytes + new_bytes - old_bytes;
            size.largest_record_bytes = size.largest_record_bytes.max(new_bytes as u32);
            let is_stored = self.writes.get(&key).map_or(old_item.is_some(), |write| write.is_stored);
            writes.push((key, Write { is_stored, record }));
        }
        Ok(PreparedRequest { rebalancer: self.place_with_growth(&rebalancer, &new_items, size)?, size, writes })
    }

    /// Adds `request`, which must have been prepared since this plan last changed.
    pub fn commit_request(&mut self, request: PreparedRequest) {
        self.adopt_layout(request.rebalancer);
        self.size = request.size;
        self.writes.extend(request.writes);
    }

    /// Replaces the matrix's public page.
    pub fn set_public_page(&mut self, public_page: Blob) {
        self.public_page = Some(public_page);
    }

    /// Makes growth add rows instead of widening them.
    pub fn fix_row_width(&mut self) {
        self.layout.is_width_fixed = true;
    }

    /// Returns the size that `reservation` provides for, and the geometry that [`Self::reserve`] aims at.
    pub fn preview_reservation(&self, reservation: Reservation) -> Result<(MatrixSize, Geometry), PlacementError> {
        let (size, target) = self.choose_reservation_target(reservation)?;
        Ok((size, Geometry::from_min_row_count(target.row_count, target.row_block_count)))
    }

    fn choose_reservation_target(&self, reservation: Reservation) -> Result<(MatrixSize, Dimensions), PlacementError> {
        let Reservation { record_count, content_bytes, largest_record_bytes } = reservation;
        let added_bytes = record_count.saturating_mul(RECORD_HEADER_BYTES as u64).saturating_add(content_bytes);
        let record_count = self.size.record_count.saturating_add(record_count);
        let record_bytes = self.size.record_bytes.saturating_add(added_bytes);
        let mean_record_bytes = (record_bytes / record_count.max(1)).min(MAX_VALUE_BYTES.into()) as u32;
        let largest_record_bytes = self.size.largest_record_bytes.max(mean_record_bytes).max(largest_record_bytes);
        let size = MatrixSize { record_count, record_bytes, largest_record_bytes, ..self.size };
        let target = Dimensions::from_layout(&self.layout).choose_for_reservation(size, added_bytes)?;
        let largest = MatrixSize { largest_record_bytes: reservation.largest_record_bytes, ..size };
        Ok((size, target.fit_largest_record(largest)))
    }

    /// Takes one bounded step towards the capacity for `reservation`. Returns whether that is reached; if not, call it
    /// again in the next version.
    pub fn reserve(&mut self, reservation: Reservation) -> Result<bool, PlacementError> {
        let (_, target) = self.choose_reservation_target(reservation)?;
        // Rows are added before they are widened, since a narrow row is cheaper to rewrite.
        let max_row_count = self.layout.row_count() + count_addable_rows(&self.layout, self.size, RESERVE_STEP_BYTES);
        let mut rebalancer = Rebalancer::new(self.layout.clone(), MAX_SATURATION);
        let is_reached = target.row_count <= max_row_count;
        let step = if is_reached {
            target
        } else {
            Dimensions { row_count: max_row_count, ..Dimensions::from_layout(&self.layout) }
        };
        rebalancer = self.place_from_dimensions(&rebalancer, &[], self.size, step)?;
        self.adopt_layout(rebalancer);
        Ok(is_reached)
    }

    /// Returns the version's content, for [`tpir_table::TableState::prepare_version`].
    pub fn finish(self) -> Result<MatrixChange, PlacementError> {
        let old_directory = &self.planner.directory;
        let directory = self.layout.build_directory(*old_directory.seed());
        let mut writes = self.list_moved_records(&directory)?;
        writes.extend(self.writes);

        let locate_key = |(key, _): &(Vec<u8>, Write)| {
            [old_directory, &directory].map(|directory| directory.locate_variable_time(key))
        };
        let row_indices: Vec<_> = writes.par_iter().with_min_len(MIN_TASK_LENGTH).map(locate_key).collect();
        let mut patches: BTreeMap<u32, RowPatch> = BTreeMap::new();
        for ((key, Write { is_stored, record }), [old_row_index, new_row_index]) in writes.into_iter().zip(row_indices)
        {
            if is_stored && (record.is_none() || old_row_index != new_row_index) {
                patches.entry(old_row_index).or_default().removed_keys.push(key);
            }
            if let Some(record) = record {
                patches.entry(new_row_index).or_default().inserted_records.push(record);
            }
        }
        Ok(MatrixChange {
            geometry: self.layout.get_geometry(),
            metadata_diff: MetadataDiff {
                directory_diff: old_directory.diff(&directory),
                public_page: self.public_page,
            },
            row_patches: patches.into_iter().map(|(row_index, patch)| RowPatch { row_index, ..patch }).collect(),
        })
    }

    fn place_with_growth(
        &self,
        checkpoint: &Rebalancer,
        items: &[Item],
        size: MatrixSize,
    ) -> Result<Rebalancer, PlacementError> {
        let added_bytes = size.record_bytes.saturating_sub(self.size.record_bytes);
        self.place_from_dimensions(
            checkpoint,
            items,
            size,
            Dimensions::choose_for_request(&self.layout, size, added_bytes)?,
        )
    }

    /// Adds `items` to a copy of `checkpoint` with `dimensions`, or with larger ones if they overflow.
    fn place_from_dimensions(
        &self,
        checkpoint: &Rebalancer,
        items: &[Item],
        size: MatrixSize,
        mut dimensions: Dimensions,
    ) -> Result<Rebalancer, PlacementError> {
        let mut step_row_count =
            count_step_rows(&self.layout, size, size.record_bytes.saturating_sub(self.size.record_bytes) / 4);
        let (mut rejected_items, mut may_add_rows) = (BTreeSet::new(), dimensions.is_width_fixed);
        loop {
            dimensions = match place_items(checkpoint.clone(), items, &rejected_items, dimensions) {
                Ok(rebalancer) => return Ok(rebalancer),
                Err(Overflow::ProbesExhausted(item)) => {
                    rejected_items.insert(item);
                    if std::mem::take(&mut may_add_rows)
                        && let Some(rebalancer) = self.place_with_added_rows(checkpoint, items, item, size, dimensions)
                    {
                        return Ok(rebalancer);
                    }
                    dimensions.widen_rows()?
                }
                Err(Overflow::Saturated) => {
                    dimensions.grow_capacity(size, dimensions.row_count.saturating_add(step_row_count))?
                }
            };
            step_row_count = step_row_count.saturating_mul(2);
        }
    }

    /// Adds rows until a probe accepts `rejected_item`. Returns `None` if that would rewrite over
    /// [`MAX_FIXED_WIDTH_STEP_BYTES`], or more than double the row count.
    fn place_with_added_rows(
        &self,
        checkpoint: &Rebalancer,
        items: &[Item],
        rejected_item: Item,
        size: MatrixSize,
        dimensions: Dimensions,
    ) -> Option<Rebalancer> {
        let max_added_count = count_addable_rows(&self.layout, size, MAX_FIXED_WIDTH_STEP_BYTES)
            .min(dimensions.row_count)
            .min(MAX_ROW_COUNT.saturating_sub(dimensions.row_count));
        let mut rejected_items = BTreeSet::from([rejected_item]);
        // An added fraction of the rows moves that fraction of the probes, so a smaller step rarely moves one of the item.
        let first_count = dimensions.row_count.div_ceil(PROBE_COUNT as u32).min(max_added_count);
        let double_count = |&count: &u32| (count < max_added_count).then(|| max_added_count.min(2 * count));
        for added_count in std::iter::successors(Some(first_count), double_count) {
            let dimensions = Dimensions { row_count: dimensions.row_count + added_count, ..dimensions };
            match place_items(checkpoint.clone(), items, &rejected_items, dimensions) {
                Ok(rebalancer) => return Some(rebalancer),
                Err(Overflow::ProbesExhausted(item)) => _ = rejected_items.insert(item),
                Err(Overflow::Saturated) => {}
            }
        }
        None
    }

    fn adopt_layout(&mut self, rebalancer: Rebalancer) {
        self.layout = rebalancer.layout;
        self.changed_rows.extend(rebalancer.source_rows.iter().chain(&rebalancer.target_rows));
        self.source_rows.extend(rebalancer.source_rows);
    }

    /// Returns a write for each unedited record that `directory` maps to another row.
    fn list_moved_records(&self, directory: &Directory) -> Result<Vec<(Vec<u8>, Write)>, PlacementError> {
        let list_row_writes = |&row_index: &u32| {
            let is_moved =
                |key: &[u8]| directory.locate_variable_time(key) != row_index && !self.writes.contains_key(key);
            self.inspect_row(row_index, |row| {
                let records = decode_row(row)?.into_iter().filter(|record| is_moved(record.key));
                let create_write =
                    |record: StoredRecord| (record.key.clone(), Write { is_stored: true, record: Some(record) });
                Ok(Vec::from_iter(records.map(|record| create_write(record.to_record()))))
            })
        };
        let row_indices = Vec::from_iter(&self.source_rows).into_par_iter().with_min_len(MIN_TASK_LENGTH);
        let writes: Vec<_> = row_indices.map(list_row_writes).collect::<Result<_, _>>()?;
        Ok(writes.into_iter().flatten().collect())
    }

    fn inspect_row<T>(
        &self,
        row_index: u32,
        inspect: impl FnOnce(&[u8]) -> anyhow::Result<T>,
    ) -> Result<T, PlacementError> {
        (self.read_row)(row_index)
            .and_then(|row| inspect(&row))
            .map_err(|cause| PlacementError::Storage { row_index, cause })
    }
}

/// Returns the final record of each edited key.
fn validate_edits(
    edits: impl IntoIterator<Item = Edit>,
) -> Result<BTreeMap<Vec<u8>, Option<StoredRecord>>, PlacementError> {
    let mut records = BTreeMap::new();
    for edit in edits {
        match edit {
            Edit::Put(record) => {
                record.to_ref().validate()?;
                records.insert(record.key.clone(), Some(record));
            }
            Edit::Delete(key) => {
                validate_key(&key)?;
                records.insert(key, None);
            }
        }
    }
    Ok(records)
}

/// `rejected_items` exhausted their probes in earlier attempts.
fn place_items(
    mut rebalancer: Rebalancer,
    items: &[Item],
    rejected_items: &BTreeSet<Item>,
    dimensions: Dimensions,
) -> Result<Rebalancer, Overflow> {
    rebalancer.layout.row_block_count = dimensions.row_block_count;
    let removal_count = rebalancer.source_rows.len();
    rebalancer.add_rows(dimensions.row_count)?;
    let remap_count = rebalancer.source_rows.len() - removal_count;
    let max_move_count = RETURN_MOVES_PER_REMOVAL * removal_count + RETURN_MOVES_PER_REMAP * remap_count;
    rejected_items.iter().try_for_each(|&item| rebalancer.fit_probed_rows(item))?;
    items.iter().try_for_each(|&item| rebalancer.add_item(item))?;
    rebalancer.lower_separators()?;
    rebalancer.raise_separators(max_move_count)?;
    Ok(rebalancer)
}
