//! The difference between two versions of a matrix.

use std::ops::Range;

use bytes::Bytes;
use tpir_pir::{BLOCK_BYTES, GROUP_PAIR_COUNT};
use tpir_protocol::feed::{CHECKSUM_BYTES, Shard};

/// Some rows of one share group: bit `i` of `mask` is row `64 * group_index + i`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RowSet {
    pub group_index: usize,
    pub mask: u64,
}

impl RowSet {
    /// `row_count` must be a power of two below 64 that divides `first_row_index`.
    pub fn from_range(first_row_index: usize, row_count: usize) -> Self {
        let mask = ((1 << row_count) - 1) << (first_row_index % GROUP_PAIR_COUNT);
        Self { group_index: first_row_index / GROUP_PAIR_COUNT, mask }
    }

    pub fn get_row_indices(self) -> Range<usize> {
        let first_row_index = self.group_index * GROUP_PAIR_COUNT + self.mask.trailing_zeros() as usize;
        first_row_index..first_row_index + self.mask.count_ones() as usize
    }
}

/// Items to XOR into each of `rows`, one for each block after the first `skipped_block_count`.
pub(crate) struct RowDelta<const ITEM_BYTES: usize> {
    pub rows: RowSet,
    pub skipped_block_count: usize,
    pub items: Vec<u8>,
}

pub(crate) type BlockDelta = RowDelta<BLOCK_BYTES>;
pub(crate) type ChecksumDelta = RowDelta<CHECKSUM_BYTES>;

impl<const ITEM_BYTES: usize> RowDelta<ITEM_BYTES> {
    pub fn get_block_indices(&self) -> Range<usize> {
        self.skipped_block_count..self.skipped_block_count + self.items.len() / ITEM_BYTES
    }

    /// Returns the delta of the matrix that consists of `columns`.
    pub fn select_columns(&self, columns: Shard) -> Self {
        let (skipped_block_count, items) = columns.select_items::<ITEM_BYTES>(self.skipped_block_count, &self.items);
        Self { rows: self.rows, skipped_block_count, items }
    }
}

/// The dimensions of a matrix at one version, and its difference from the previous version.
pub(crate) struct MatrixUpdate {
    pub row_count: usize,
    pub block_count: usize,
    pub blocks: Vec<BlockDelta>,
    /// One for each of `blocks`.
    pub checksums: Vec<ChecksumDelta>,
}

impl MatrixUpdate {
    pub fn create_empty(row_count: usize, block_count: usize) -> Self {
        Self { row_count, block_count, blocks: Vec::new(), checksums: Vec::new() }
    }
}

/// The initial content of consecutive whole rows of one band. As in an update, each part has its own position.
pub(crate) struct InitialRows {
    /// The index of the first row, and the rows' blocks.
    pub blocks: (usize, Bytes),
    /// The index of the first row, and the checksums of the rows' blocks.
    pub checksums: (usize, Bytes),
}

impl InitialRows {
    pub fn new(first_row_index: usize, blocks: Bytes, checksums: Bytes) -> Self {
        Self { blocks: (first_row_index, blocks), checksums: (first_row_index, checksums) }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tpir_feed::Checksum;

    use super::*;

    pub fn compute_checksums(blocks: &[u8]) -> Vec<u8> {
        blocks.as_chunks().0.iter().flat_map(|block| Checksum::compute(block).0).flat_map(u32::to_le_bytes).collect()
    }

    pub fn create_checksum_delta(&RowDelta { rows, skipped_block_count, ref items }: &BlockDelta) -> ChecksumDelta {
        RowDelta { rows, skipped_block_count, items: compute_checksums(items) }
    }
}
