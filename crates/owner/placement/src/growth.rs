//! When the table grows, and in which dimension. journal/placement.md has the measurements behind the constants.

use tpir_table::{Geometry, MAX_ROW_COUNT, MatrixSize, PLANE_BYTES};

use crate::PlacementError;
use crate::layout::Layout;

/// A new table is at most this saturated.
pub(crate) const GENESIS_SATURATION: f64 = 0.68;
/// Above this saturation, a request that adds bytes first grows the table.
const GROWTH_SATURATION: f64 = 0.72;
/// Above this saturation, a request's eviction chains are abandoned and it is repeated on a larger table.
pub(crate) const MAX_SATURATION: f64 = 0.85;
/// With a fixed width, rows are added while [`Layout::estimate_unplaced_count`] exceeds this. Placing such an item takes
/// more added rows than one version of a large table can hold, or wider ones. Each doubling of the table meets some tens of times
/// this many.
pub(crate) const MAX_UNPLACED_COUNT: f64 = 1e-5;
/// Every node with a planner examines all keys once per growth step, so a step rewrites rows of at least this size.
const MIN_STEP_BYTES: usize = 2 << 20;
/// The capacity that a growth step adds, relative to the bytes that its request adds.
const STEP_HEADROOM: f64 = 1.25;
/// Widening moves no record, but scan servers reallocate their matrix, so it must multiply the capacity by this much.
const MIN_WIDENING_GAIN: f64 = 1.04;
/// The limit on the capacity after widening, relative to the capacity needed. It binds after a narrow manual width.
const MAX_WIDENING_EXCESS: f64 = 1.3;
/// A reservation widens rows to this multiple of the automatic width if it then adds no row, and so moves no record.
const MAX_RESERVE_WIDTH_RATIO: f64 = 1.1;
/// Extra capacity per reserved byte. Inserts into the last few percent of a table rewrite the most rows.
const RESERVE_HEADROOM: f64 = 0.03;

/// The dimensions of a layout. Unlike in a [`Geometry`], `row_count` may be any number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Dimensions {
    pub row_count: u32,
    pub row_block_count: u32,
    /// See [`Layout::is_width_fixed`].
    pub is_width_fixed: bool,
}

impl Dimensions {
    pub fn from_layout(layout: &Layout) -> Self {
        Self {
            row_count: layout.row_count(),
            row_block_count: layout.row_block_count,
            is_width_fixed: layout.is_width_fixed,
        }
    }

    /// Widens the rows for the largest record of `size`. A fixed width stays if a row can hold that record.
    pub fn fit_largest_record(self, size: MatrixSize) -> Self {
        if self.is_width_fixed && size.largest_record_bytes as usize <= self.row_block_count as usize * PLANE_BYTES {
            return self;
        }
        Self { row_block_count: self.row_block_count.max(size.compute_min_block_count()), ..self }
    }

    /// Returns the dimensions that `layout` needs before a request adds `added_bytes` and brings it to `size`.
    pub fn choose_for_request(layout: &Layout, size: MatrixSize, added_bytes: u64) -> Result<Self, PlacementError> {
        let current = Self::from_layout(layout).fit_largest_record(size);
        if added_bytes == 0 {
            return Ok(current);
        }
        let step_row_count = current.row_count.saturating_add(count_step_rows(layout, size, added_bytes));
        if layout.is_width_fixed && layout.estimate_unplaced_count() > MAX_UNPLACED_COUNT {
            // The rows may have to stay half empty.
            current
                .grow_capacity(size, current.row_count.saturating_add(count_step_rows(layout, size, 2 * added_bytes)))
        } else if layout.estimate_saturation() > GROWTH_SATURATION {
            current.grow_capacity(size, step_row_count)
        } else if is_bulk_addition(size, added_bytes) {
            current.grow_capacity(size, size.estimate_row_count(current.row_block_count).min(step_row_count))
        } else {
            Ok(current)
        }
    }

    /// Returns the dimensions at which a later addition of `added_bytes`, which brings the table to `size`, is cheap.
    pub fn choose_for_reservation(self, size: MatrixSize, added_bytes: u64) -> Result<Self, PlacementError> {
        let row_block_count = self.fit_largest_record(size).row_block_count;
        if !is_bulk_addition(size, added_bytes) {
            return Ok(self);
        }
        let headroom = 1.0 + RESERVE_HEADROOM * added_bytes as f64 / size.record_bytes as f64;
        let count_rows = |block_count| (headroom * f64::from(size.estimate_row_count(block_count))) as u32;
        let balanced = Self { row_block_count, ..self }.grow_capacity(size, count_rows(row_block_count))?;
        let max_block_count = (MAX_RESERVE_WIDTH_RATIO * f64::from(choose_ideal_block_count(size)?)) as u32;
        let max_block_count = if self.is_width_fixed { 0 } else { max_block_count };
        let sufficient_block_count =
            (balanced.row_block_count..=max_block_count).find(|&block_count| count_rows(block_count) <= self.row_count);
        Ok(sufficient_block_count.map_or(balanced, |row_block_count| Self { row_block_count, ..self }))
    }

    /// Returns dimensions that suit `size`, with at least the capacity of `equivalent_row_count` current rows.
    pub fn grow_capacity(self, size: MatrixSize, equivalent_row_count: u32) -> Result<Self, PlacementError> {
        if equivalent_row_count <= self.row_count {
            return Ok(self);
        }

        let capacity_ratio = f64::from(equivalent_row_count) / f64::from(self.row_count);
        let max_block_count = (MAX_WIDENING_EXCESS * capacity_ratio * f64::from(self.row_block_count)) as u32;
        let row_block_count = choose_ideal_block_count(size)?.clamp(self.row_block_count, max_block_count);
        let [old_estimate, new_estimate] = [self.row_block_count, row_block_count]
            .map(|block_count| f64::from(size.estimate_row_count(block_count).max(1)));
        if self.is_width_fixed || old_estimate < MIN_WIDENING_GAIN * new_estimate {
            return Self { row_count: equivalent_row_count, ..self }.fit_limits();
        }
        let row_count = (f64::from(equivalent_row_count) * new_estimate / old_estimate).ceil() as u32;
        Self { row_count: row_count.max(self.row_count), row_block_count, ..self }.fit_limits()
    }

    /// Returns the dimensions to try after every probe of an item was rejected.
    pub fn widen_rows(self) -> Result<Self, PlacementError> {
        Self { row_block_count: self.row_block_count + self.row_block_count.div_ceil(8), ..self }.fit_limits()
    }

    /// Trades rows beyond the maximum count for width.
    fn fit_limits(self) -> Result<Self, PlacementError> {
        let row_count = self.row_count.min(MAX_ROW_COUNT);
        let block_count = u64::from(self.row_count) * u64::from(self.row_block_count);
        let row_block_count = block_count.div_ceil(row_count.into()).try_into().unwrap_or(u32::MAX);
        Geometry::from_min_row_count(row_count, row_block_count).validate().map_err(|_| PlacementError::TableFull)?;
        Ok(Self { row_count, row_block_count, ..self })
    }
}

fn choose_ideal_block_count(size: MatrixSize) -> Result<u32, PlacementError> {
    Ok(Geometry::choose(size, None).map_err(|_| PlacementError::TableFull)?.row_block_count)
}

/// Only such additions consult [`MatrixSize::estimate_row_count`], which jumps by several percent when the mean record
/// size crosses a divisor of the row width.
fn is_bulk_addition(size: MatrixSize, added_bytes: u64) -> bool {
    added_bytes > size.record_bytes / 200
}

/// Returns the number of rows that one growth step adds for a request of `added_bytes`.
pub(crate) fn count_step_rows(layout: &Layout, size: MatrixSize, added_bytes: u64) -> u32 {
    let request_row_count = (STEP_HEADROOM * added_bytes as f64 / layout.row_bytes() as f64).ceil() as u32;
    count_addable_rows(layout, size, MIN_STEP_BYTES).min(layout.row_count().div_ceil(50)).max(request_row_count)
}

/// Returns how many rows can be added while the moved records' source rows total about `max_changed_bytes`.
pub(crate) fn count_addable_rows(layout: &Layout, size: MatrixSize, max_changed_bytes: usize) -> u32 {
    let max_move_count = (max_changed_bytes / layout.row_bytes()) as u64;
    if size.record_count <= max_move_count {
        return MAX_ROW_COUNT;
    }
    let row_count = u64::from(layout.row_count());
    // The second term applies to a small table, in which every row can change within the limit.
    (max_move_count * row_count / size.record_count).max(max_move_count.saturating_sub(row_count)).max(1) as u32
}
