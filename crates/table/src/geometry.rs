//! The dimensions of the matrix, and their automatic choice.

use serde::{Deserialize, Serialize};
pub use tpir_pir::BLOCK_BYTES;
use tpir_pir::GROUP_PAIR_COUNT;

use crate::{MAX_VALUE_BYTES, PROOF_BYTES, RECORD_HEADER_BYTES, TREE_DEPTH, TableError, compute_max_record_bytes};

/// `pair_count` is a multiple of this.
pub const PAIRS_PER_GROUP: u32 = GROUP_PAIR_COUNT as u32;
pub const MAX_PAIR_COUNT: u32 = 1 << TREE_DEPTH;
pub const MAX_ROW_COUNT: u32 = 2 * MAX_PAIR_COUNT;
pub const MAX_ROW_BLOCK_COUNT: u32 = 1 << 15;

const SHARE_BITS_PER_PAIR: usize = 3;
/// Candidate row widths, relative to the width that minimises share plus answer. The upper bound costs 10% more
/// bytes than that minimum, and cuts the upload and the directory by 35%.
const WIDTH_RATIOS: [f64; 2] = [1.4, 1.55];
/// Rows hold at least this many records of mean size, since fewer pack badly.
const MIN_RECORDS_PER_ROW: f64 = 4.0;
/// A record nearly as wide as a row would be rejected by all its probes.
const MIN_LARGEST_RECORDS_PER_ROW: f64 = 1.5;
/// The mean number of unused record slots in a row of a new table, divided by the square root of its slot count.
/// It sets the length of eviction chains (journal/placement.md).
const SPARE_SLOT_FACTOR: f64 = 0.16;

/// The matrix has `2 * pair_count` rows of `row_block_count` blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Geometry {
    pub pair_count: u32,
    pub row_block_count: u32,
}

/// The amount of data that a geometry must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSize {
    pub record_count: u64,
    /// The sum of [`crate::Record::encoded_bytes`].
    pub record_bytes: u64,
    pub max_value_bytes: u32,
}

impl TableSize {
    /// Describes `record_count` untitled records of equal size.
    pub fn from_uniform_records(record_count: u64, key_bytes: u32, value_bytes: u32) -> Self {
        let encoded_bytes = RECORD_HEADER_BYTES as u64 + u64::from(key_bytes) + u64::from(value_bytes);
        Self {
            record_count,
            record_bytes: record_count.saturating_mul(encoded_bytes),
            max_value_bytes: value_bytes.max(crate::DEFAULT_MAX_VALUE_BYTES),
        }
    }

    fn compute_mean_record_bytes(&self) -> f64 {
        self.record_bytes.div_ceil(self.record_count.max(1)).max(1) as f64
    }

    /// Estimates the rows needed at a width of `row_block_count`, taking all records to be of mean size.
    pub fn estimate_row_count(&self, row_block_count: u32) -> u32 {
        let row_bytes = f64::from(row_block_count) * BLOCK_BYTES as f64;
        let slot_count = (row_bytes / self.compute_mean_record_bytes()).floor().max(1.0);
        (self.record_count as f64 / (slot_count - SPARE_SLOT_FACTOR * slot_count.sqrt())).ceil() as u32
    }

    /// Returns the candidate width that gives the smallest matrix.
    fn choose_row_block_count(&self) -> u32 {
        let matrix_bytes = self.record_bytes as f64 * 1.04;
        let balanced_row_bytes = (matrix_bytes * SHARE_BITS_PER_PAIR as f64 / 16.0).sqrt();
        let mean_row_bytes = matrix_bytes / f64::from(2 * PAIRS_PER_GROUP);
        let min_row_bytes = (MIN_RECORDS_PER_ROW * self.compute_mean_record_bytes())
            .min(MIN_RECORDS_PER_ROW * mean_row_bytes)
            .max(MIN_LARGEST_RECORDS_PER_ROW * compute_max_record_bytes(self.max_value_bytes) as f64)
            .max(1.25 * matrix_bytes / f64::from(MAX_ROW_COUNT));
        let [narrowest, widest] = WIDTH_RATIOS.map(|ratio| {
            let row_bytes = (ratio * balanced_row_bytes).max(min_row_bytes);
            ((row_bytes / BLOCK_BYTES as f64).ceil() as u32).min(MAX_ROW_BLOCK_COUNT)
        });
        (narrowest..=widest)
            .min_by_key(|&block_count| u64::from(block_count) * u64::from(self.estimate_row_count(block_count)))
            .unwrap_or(narrowest)
    }
}

impl Geometry {
    /// Chooses the geometry for `size`. `row_bytes`, rounded up to whole blocks, overrides the automatic row width.
    ///
    /// The row count is accurate for records of equal size. Placement adds rows when sizes vary.
    pub fn choose(size: TableSize, row_bytes: Option<u32>) -> Result<Self, TableError> {
        let row_block_count =
            row_bytes.map_or_else(|| size.choose_row_block_count(), |bytes| bytes.div_ceil(BLOCK_BYTES as u32));
        let geometry = Self::from_min_row_count(size.estimate_row_count(row_block_count), row_block_count);
        geometry.validate_value_limit(size.max_value_bytes)?;
        geometry.validate()?;
        Ok(geometry)
    }

    /// Returns the smallest geometry with at least `row_count` rows.
    pub fn from_min_row_count(row_count: u32, row_block_count: u32) -> Self {
        Self { pair_count: row_count.max(1).div_ceil(2).next_multiple_of(PAIRS_PER_GROUP), row_block_count }
    }

    pub fn validate(&self) -> Result<(), TableError> {
        let is_valid = (1..=MAX_PAIR_COUNT).contains(&self.pair_count)
            && self.pair_count.is_multiple_of(PAIRS_PER_GROUP)
            && (1..=MAX_ROW_BLOCK_COUNT).contains(&self.row_block_count);
        if is_valid { Ok(()) } else { Err(TableError::InvalidGeometry(*self)) }
    }

    /// Checks that a row holds the largest record that `max_value_bytes` admits.
    pub fn validate_value_limit(&self, max_value_bytes: u32) -> Result<(), TableError> {
        if max_value_bytes > MAX_VALUE_BYTES {
            return Err(TableError::ValueLimitTooLarge(max_value_bytes));
        }
        self.validate_row_length(compute_max_record_bytes(max_value_bytes))
    }

    pub(crate) fn validate_row_length(&self, required_bytes: usize) -> Result<(), TableError> {
        if required_bytes > self.row_bytes() {
            return Err(TableError::RowOverflow { required_bytes, row_bytes: self.row_bytes() });
        }
        Ok(())
    }

    /// Returns whether neither dimension is smaller than that of `other`.
    pub fn contains(&self, other: Geometry) -> bool {
        self.pair_count >= other.pair_count && self.row_block_count >= other.row_block_count
    }

    pub fn row_count(&self) -> usize {
        2 * self.pair_count as usize
    }

    pub fn row_bytes(&self) -> usize {
        self.row_block_count as usize * BLOCK_BYTES
    }

    /// The size of both halves of the matrix. An operator scans half of this.
    pub fn matrix_bytes(&self) -> u64 {
        self.row_count() as u64 * self.row_bytes() as u64
    }

    /// The size of the share sent to one operator.
    pub fn share_bytes(&self) -> usize {
        self.pair_count as usize * SHARE_BITS_PER_PAIR / 8
    }

    /// The size of one operator's answer: the Merkle path, then the row.
    pub fn answer_bytes(&self) -> usize {
        PROOF_BYTES + self.row_bytes()
    }
}
