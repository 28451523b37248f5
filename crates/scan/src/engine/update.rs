//! The difference between two versions of a matrix.

use std::ops::Range;

use tpir_pir::{BLOCK_BYTES, GROUP_PAIR_COUNT};
use tpir_protocol::feed::Shard;

/// Some rows of one share group: bit `i` of `mask` is row `64 * group_index + i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct RowSet {
    pub group_index: usize,
    pub mask: u64,
}

impl RowSet {
    /// `row_count` must be a power of two below 64 that divides `first_row_index`.
    pub fn from_range(first_row_index: usize, row_count: usize) -> Self {
        let mask = ((1 << row_count) - 1) << (first_row_index % GROUP_PAIR_COUNT);
        Self { group_index: first_row_index / GROUP_PAIR_COUNT, mask }
    }

    pub fn get_first_row_index(self) -> usize {
        self.group_index * GROUP_PAIR_COUNT + self.mask.trailing_zeros() as usize
    }
}

/// Blocks to XOR into each of `rows`, after the first `skipped_block_count` blocks.
pub(super) struct RowDelta {
    pub rows: RowSet,
    pub skipped_block_count: usize,
    pub blocks: Vec<u8>,
}

impl RowDelta {
    pub fn get_block_indices(&self) -> Range<usize> {
        self.skipped_block_count..self.skipped_block_count + self.blocks.len() / BLOCK_BYTES
    }

    /// Returns the delta of the matrix that consists of `columns`, unless it is zero.
    pub fn select_columns(&self, columns: Shard) -> Option<Self> {
        let (skipped_block_count, blocks) = columns.select_blocks(self.skipped_block_count, &self.blocks)?;
        Some(Self { rows: self.rows, skipped_block_count, blocks })
    }
}

/// The dimensions of a matrix at one version, and its difference from the previous version.
pub(super) struct MatrixUpdate {
    pub row_count: usize,
    pub block_count: usize,
    pub deltas: Vec<RowDelta>,
}
