//! The difference between two versions of a matrix.
//!
//! Within the engine, a *row* is what the kernel stores for one group of the table: a sequence of blocks. A *piece* is
//! one plane of one block.

use std::ops::Range;

use bytes::Bytes;
use tpir_pir::{PLANE_BYTES, SPAN_GROUP_COUNT};
use tpir_protocol::feed::{CHECKSUM_BYTES, Shard};

/// Some planes of some consecutive rows of one span.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Target {
    pub span_index: u32,
    /// Bit `i` is row `64 * span_index + i`.
    pub row_mask: u64,
    /// Bit `p` is plane `p`.
    pub plane_mask: u8,
}

impl Target {
    /// `row_count` must be a power of two below 64 that divides `first_row_index`.
    pub fn new(first_row_index: usize, row_count: usize, plane_mask: u8) -> Self {
        let row_mask = ((1 << row_count) - 1) << (first_row_index % SPAN_GROUP_COUNT);
        Self { span_index: (first_row_index / SPAN_GROUP_COUNT) as u32, row_mask, plane_mask }
    }

    pub fn get_row_indices(self) -> Range<usize> {
        let first_row_index = self.span_index as usize * SPAN_GROUP_COUNT + self.row_mask.trailing_zeros() as usize;
        first_row_index..first_row_index + self.row_mask.count_ones() as usize
    }
}

/// Items to XOR into `target`, one for each block after the first `skipped_block_count`.
pub(crate) struct Delta<const ITEM_BYTES: usize> {
    pub target: Target,
    pub skipped_block_count: usize,
    pub items: Vec<u8>,
}

pub(crate) type PieceDelta = Delta<PLANE_BYTES>;
pub(crate) type ChecksumDelta = Delta<CHECKSUM_BYTES>;

impl<const ITEM_BYTES: usize> Delta<ITEM_BYTES> {
    /// Returns the delta of the matrix that consists of `columns`.
    pub fn select_columns(&self, columns: Shard) -> Self {
        let (skipped_block_count, items) = columns.select_items::<ITEM_BYTES>(self.skipped_block_count, &self.items);
        Self { target: self.target, skipped_block_count, items }
    }
}

/// The dimensions of a matrix at one version, and its difference from the previous version.
pub(crate) struct MatrixUpdate {
    pub row_count: usize,
    pub block_count: usize,
    pub pieces: Vec<PieceDelta>,
    /// One for each of `pieces`.
    pub checksums: Vec<ChecksumDelta>,
}

impl MatrixUpdate {
    pub fn create_empty(row_count: usize, block_count: usize) -> Self {
        Self { row_count, block_count, pieces: Vec::new(), checksums: Vec::new() }
    }
}

/// The initial content of consecutive whole rows of one band. As in an update, each part has its own position.
pub(crate) struct InitialRows {
    /// The index of the first row, and the rows' blocks.
    pub blocks: (usize, Bytes),
    /// The index of the first row, and the checksums of the rows' pieces.
    pub checksums: (usize, Bytes),
}

impl InitialRows {
    pub fn new(first_row_index: usize, blocks: Bytes, checksums: Bytes) -> Self {
        Self { blocks: (first_row_index, blocks), checksums: (first_row_index, checksums) }
    }
}

/// Returns the checksum of each piece.
pub(crate) fn compute_checksums(pieces: &[u8]) -> Vec<u8> {
    pieces
        .as_chunks()
        .0
        .iter()
        .flat_map(|piece| tpir_protocol::feed_checksum::compute_checksum(piece).to_le_bytes())
        .collect()
}

#[cfg(test)]
pub(crate) fn create_checksum_delta(&Delta { target, skipped_block_count, ref items }: &PieceDelta) -> ChecksumDelta {
    Delta { target, skipped_block_count, items: compute_checksums(items) }
}
