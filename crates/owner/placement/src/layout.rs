//! The assignment of items to rows that a directory implies.

use std::sync::Arc;

use rayon::prelude::*;
use tpir_table::{Directory, Geometry, Hash, OPEN_SEPARATOR, PLANE_BYTES, PROBE_COUNT};

use crate::row::{Candidate, Item, Row};

const ROWS_PER_PAGE: usize = 128;
/// Keys spread uniformly over rows, so this many rows give the saturation to within about 0.01.
const SATURATION_SAMPLE_ROW_COUNT: u32 = 2048;
/// The resolution of [`Layout::estimate_unplaced_count`], in parts of a row.
const SIZE_CLASS_COUNT: usize = 96;

/// Invariant: each item is a candidate of every row in its probe sequence, up to the first row that accepts it.
///
/// Rows may overflow; [`crate::rebalance`] resolves that. Rows are copied on write, so a clone is a cheap checkpoint.
/// A method that returns `None` leaves the layout inconsistent, and the caller returns to its checkpoint.
#[derive(Clone)]
pub(crate) struct Layout {
    pub row_block_count: u32,
    /// Growth adds rows, and widens them only for a record that does not fit.
    pub is_width_fixed: bool,
    row_count: u32,
    pages: Vec<Arc<[Arc<Row>; ROWS_PER_PAGE]>>,
}

impl Layout {
    /// Creates an empty layout whose rows accept every signature.
    pub fn new(row_count: u32, row_block_count: u32) -> Self {
        let mut layout = Self { row_block_count, is_width_fixed: false, row_count: 0, pages: Vec::new() };
        layout.set_row_count(row_count);
        layout
    }

    pub fn row_count(&self) -> u32 {
        self.row_count
    }

    pub fn row_bytes(&self) -> usize {
        self.row_block_count as usize * PLANE_BYTES
    }

    pub fn get_geometry(&self) -> Geometry {
        Geometry::from_min_row_count(self.row_count, self.row_block_count)
    }

    pub fn get_row(&self, row_index: u32) -> &Row {
        &self.pages[row_index as usize / ROWS_PER_PAGE][row_index as usize % ROWS_PER_PAGE]
    }

    pub fn build_directory(&self, seed: Hash) -> Directory {
        let separators = (0..self.row_count).map(|row_index| self.get_row(row_index).separator).collect();
        Directory::new(seed, separators).expect("row_count is within the directory's limits")
    }

    /// Returns the index of the row that accepts `item`, or `None` if no row does.
    pub fn add_item(&mut self, item: Item) -> Option<u32> {
        self.visit_probed_rows(item, |row, candidate| {
            row.add_candidate(candidate);
            Some(())
        })
    }

    /// Returns the index of the row that held `item`, or `None` if the layout lacks it.
    pub fn remove_item(&mut self, item: Item) -> Option<u32> {
        self.visit_probed_rows(item, Row::remove_candidate)
    }

    /// The caller first removes the items of [`Row::list_affected_items`], and adds them again afterwards.
    pub fn set_separator(&mut self, row_index: u32, separator: u8) {
        self.get_row_mut(row_index).separator = separator;
    }

    /// The caller first removes the items of [`Self::list_remapped_items`], and adds them again afterwards.
    pub fn set_row_count(&mut self, row_count: u32) {
        let empty_row = Arc::new(Row::new());
        let empty_page = Arc::new(std::array::from_fn(|_| empty_row.clone()));
        self.pages.resize((row_count as usize).div_ceil(ROWS_PER_PAGE), empty_page);
        self.row_count = row_count;
    }

    /// Returns the items with a probe that would move to another row at `new_row_count`. An item may repeat.
    pub fn list_remapped_items(&self, new_row_count: u32) -> Vec<Item> {
        if new_row_count == self.row_count {
            return Vec::new();
        }
        let list_row_items = |row_index| {
            self.get_row(row_index).candidates().iter().filter_map(move |candidate| {
                let probe = candidate.key_hash.compute_probe(candidate.probe_index.into(), new_row_count);
                (probe.row_index != row_index).then_some(candidate.to_item())
            })
        };
        (0..self.row_count).into_par_iter().with_min_len(1024).flat_map_iter(list_row_items).collect()
    }

    /// Estimates the fraction of saturated rows. An insert rewrites about `1 / (1 - saturation)` rows.
    pub fn estimate_saturation(&self) -> f64 {
        let sample_count = self.row_count.min(SATURATION_SAMPLE_ROW_COUNT);
        let saturated_rows = (0..sample_count).filter(|&index| self.get_row(index).is_saturated(self.row_bytes()));
        saturated_rows.count() as f64 / f64::from(sample_count)
    }

    /// Estimates how many items every probe would reject if each had a new probe sequence. An item counts with at most
    /// two thirds of a row, since no moderate number of rows makes a larger one safe from rejection.
    pub fn estimate_unplaced_count(&self) -> f64 {
        let (sample_count, row_bytes) = (self.row_count.min(SATURATION_SAMPLE_ROW_COUNT), self.row_bytes());
        let get_size_class = |byte_count: usize| SIZE_CLASS_COUNT * byte_count / row_bytes;
        // Items by their size, and pairs of a row and a signature by the largest item that they accept.
        let [mut item_counts, mut probe_counts] = [[0_u32; SIZE_CLASS_COUNT + 1]; 2];
        for row in (0..sample_count).map(|row_index| self.get_row(row_index)) {
            let (mut free_bytes, mut signature) = (row_bytes, 0);
            for candidate in row.candidates().iter().take_while(|candidate| candidate.signature < row.separator) {
                probe_counts[get_size_class(free_bytes)] += u32::from(candidate.signature - signature);
                item_counts[get_size_class(candidate.byte_count as usize).min(2 * SIZE_CLASS_COUNT / 3)] += 1;
                (free_bytes, signature) =
                    (free_bytes.saturating_sub(candidate.byte_count as usize), candidate.signature);
            }
            probe_counts[get_size_class(free_bytes)] += u32::from(row.separator - signature);
        }
        let (mut rejected_fraction, mut unplaced_count) = (1.0, 0.0);
        for (item_count, probe_count) in item_counts.into_iter().zip(probe_counts).rev() {
            rejected_fraction -= f64::from(probe_count) / f64::from(sample_count * u32::from(OPEN_SEPARATOR));
            unplaced_count += f64::from(item_count) * f64::powi(rejected_fraction, PROBE_COUNT as i32);
        }
        unplaced_count * f64::from(self.row_count) / f64::from(sample_count)
    }

    fn visit_probed_rows(&mut self, item: Item, visit: impl Fn(&mut Row, Candidate) -> Option<()>) -> Option<u32> {
        let Item { key_hash, byte_count } = item;
        for probe_index in 0..PROBE_COUNT as u8 {
            let probe = key_hash.compute_probe(probe_index.into(), self.row_count);
            let row = self.get_row_mut(probe.row_index);
            visit(row, Candidate { signature: probe.signature, probe_index, key_hash, byte_count })?;
            if probe.signature < row.separator {
                return Some(probe.row_index);
            }
        }
        None
    }

    fn get_row_mut(&mut self, row_index: u32) -> &mut Row {
        let page = Arc::make_mut(&mut self.pages[row_index as usize / ROWS_PER_PAGE]);
        Arc::make_mut(&mut page[row_index as usize % ROWS_PER_PAGE])
    }
}
