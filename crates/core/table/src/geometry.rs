//! The dimensions of a matrix, and their automatic choice.

use serde::{Deserialize, Serialize};
use tpir_pir::{PLANE_COUNT, QUORUM_SIZE, SPAN_BYTES, SPAN_GROUP_COUNT};

use crate::{
    GROUP_ROW_COUNT, MatrixId, PLANE_BYTES, PROOF_BYTES, PerMatrix, RECORD_HEADER_BYTES, TREE_DEPTH, TableError,
};

pub const MAX_GROUP_COUNT: u32 = 1 << TREE_DEPTH;
pub const MAX_ROW_COUNT: u32 = GROUP_ROW_COUNT as u32 * MAX_GROUP_COUNT;
pub const MAX_ROW_BLOCK_COUNT: u32 = 1 << 16;

/// The least number of rows, and the step in which their number grows.
const SPAN_ROW_COUNT: u32 = (SPAN_GROUP_COUNT * GROUP_ROW_COUNT) as u32;
/// The range of candidate row widths, relative to the square root of the matrix's size. A width of 0.25 minimises
/// share plus answer, and wider rows shrink the directory. A search shares one directory between several lookups.
const WIDTH_RATIOS: PerMatrix<[f64; 2]> = PerMatrix { records: [0.48, 0.52], index: [0.37, 0.39] };
/// Rows hold at least this many records of mean size, since fewer pack badly.
const MIN_RECORDS_PER_ROW: f64 = 4.0;
/// A record nearly as wide as a row would be rejected by all its probes.
const MIN_LARGEST_RECORDS_PER_ROW: f64 = 1.5;
/// The mean number of unused record slots in a row of a new table, divided by the square root of its slot count.
/// It sets the length of eviction chains (journal/placement.md).
const SPARE_SLOT_FACTOR: f64 = 0.16;

/// The matrix has `6 * group_count` rows of `64 * row_block_count` bytes. An operator stores `row_block_count` blocks
/// for each group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Geometry {
    /// A multiple of 64.
    pub group_count: u32,
    pub row_block_count: u32,
}

/// The amount of data that a geometry must hold, in [`crate::StoredRecord::encoded_bytes`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatrixSize {
    pub matrix: MatrixId,
    pub record_count: u64,
    pub record_bytes: u64,
    pub largest_record_bytes: u32,
}

impl MatrixSize {
    /// Describes `record_count` incompressible untitled records of equal size.
    pub fn from_uniform_records(record_count: u64, key_bytes: u32, value_bytes: u32) -> Self {
        let encoded_bytes = (RECORD_HEADER_BYTES as u32).saturating_add(key_bytes).saturating_add(value_bytes);
        Self {
            matrix: MatrixId::Records,
            record_count,
            record_bytes: record_count.saturating_mul(encoded_bytes.into()),
            largest_record_bytes: encoded_bytes,
        }
    }

    /// Estimates the rows needed at a width of `row_block_count`, taking all records to be of mean size.
    pub fn estimate_row_count(&self, row_block_count: u32) -> u32 {
        let row_bytes = f64::from(row_block_count) * PLANE_BYTES as f64;
        let slot_count = (row_bytes / self.compute_mean_record_bytes()).floor().max(1.0);
        (self.record_count as f64 / (slot_count - SPARE_SLOT_FACTOR * slot_count.sqrt())).ceil() as u32
    }

    /// Returns the least width at which the largest record can be placed.
    pub fn compute_min_block_count(&self) -> u32 {
        count_blocks(MIN_LARGEST_RECORDS_PER_ROW * f64::from(self.largest_record_bytes))
    }

    fn compute_mean_record_bytes(&self) -> f64 {
        self.record_bytes.div_ceil(self.record_count.max(1)).max(1) as f64
    }

    /// Returns the candidate width that gives the smallest matrix.
    fn choose_row_block_count(&self) -> u32 {
        let matrix_bytes = self.record_bytes as f64 * 1.04;
        let mean_row_bytes = matrix_bytes / f64::from(SPAN_ROW_COUNT);
        let min_row_bytes = (MIN_RECORDS_PER_ROW * self.compute_mean_record_bytes().min(mean_row_bytes))
            .max(1.25 * matrix_bytes / f64::from(MAX_ROW_COUNT));
        let [narrowest, widest] = WIDTH_RATIOS[self.matrix].map(|ratio| {
            count_blocks((ratio * matrix_bytes.sqrt()).max(min_row_bytes)).max(self.compute_min_block_count())
        });
        (narrowest..=widest)
            .min_by_key(|&block_count| u64::from(block_count) * u64::from(self.estimate_row_count(block_count)))
            .unwrap_or(narrowest)
    }
}

fn count_blocks(row_bytes: f64) -> u32 {
    ((row_bytes / PLANE_BYTES as f64).ceil() as u32).clamp(1, MAX_ROW_BLOCK_COUNT)
}

impl Geometry {
    /// Chooses the geometry for `size`. `row_bytes`, rounded up to whole blocks, overrides the automatic row width.
    ///
    /// The row count is accurate for records of equal size. Placement adds rows when sizes vary.
    pub fn choose(size: MatrixSize, row_bytes: Option<u32>) -> Result<Self, TableError> {
        let row_block_count =
            row_bytes.map_or_else(|| size.choose_row_block_count(), |bytes| bytes.div_ceil(PLANE_BYTES as u32));
        let geometry = Self::from_min_row_count(size.estimate_row_count(row_block_count), row_block_count);
        geometry.validate_row_length(size.largest_record_bytes as usize)?;
        geometry.validate()?;
        Ok(geometry)
    }

    /// Returns the smallest geometry with at least `row_count` rows.
    pub fn from_min_row_count(row_count: u32, row_block_count: u32) -> Self {
        Self { group_count: row_count.max(1).div_ceil(SPAN_ROW_COUNT) * SPAN_GROUP_COUNT as u32, row_block_count }
    }

    pub fn validate(&self) -> Result<(), TableError> {
        let is_valid = (1..=MAX_GROUP_COUNT).contains(&self.group_count)
            && self.group_count.is_multiple_of(SPAN_GROUP_COUNT as u32)
            && (1..=MAX_ROW_BLOCK_COUNT).contains(&self.row_block_count);
        if is_valid { Ok(()) } else { Err(TableError::InvalidGeometry(*self)) }
    }

    pub(crate) fn validate_row_length(&self, required_bytes: usize) -> Result<(), TableError> {
        if required_bytes > self.row_bytes() {
            return Err(TableError::RowOverflow { required_bytes, row_bytes: self.row_bytes() });
        }
        Ok(())
    }

    /// Returns whether neither dimension is smaller than that of `other`.
    pub fn contains(&self, other: Geometry) -> bool {
        self.group_count >= other.group_count && self.row_block_count >= other.row_block_count
    }

    pub fn row_count(&self) -> usize {
        GROUP_ROW_COUNT * self.group_count as usize
    }

    pub fn row_bytes(&self) -> usize {
        self.row_block_count as usize * PLANE_BYTES
    }

    /// The size of all rows. An operator stores and scans half of this.
    pub fn matrix_bytes(&self) -> u64 {
        self.row_count() as u64 * self.row_bytes() as u64
    }

    /// The size of the share sent to one operator.
    pub fn share_bytes(&self) -> usize {
        self.group_count as usize / SPAN_GROUP_COUNT * SPAN_BYTES
    }

    /// The size of one row with its Merkle path, which is one operator's answer to a quorum query.
    pub fn answer_bytes(&self) -> usize {
        PROOF_BYTES + self.row_bytes()
    }

    /// The size of one operator's answer to a full query: three rows with their Merkle paths.
    pub fn full_answer_bytes(&self) -> usize {
        PLANE_COUNT * self.answer_bytes()
    }

    /// The shares and answers of a lookup that needs no retry.
    pub fn lookup_bytes(&self) -> usize {
        QUORUM_SIZE * (self.share_bytes() + self.answer_bytes())
    }
}
