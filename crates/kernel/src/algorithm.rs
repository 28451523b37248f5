//! The interface that each scan algorithm implements.

use std::ops::Range;

use crate::{band::Band, buffer::Buffer};

/// Reusable working memory for [`Matrix::accumulate`](crate::Matrix::accumulate). Keep one per thread.
#[derive(Default)]
pub struct Scratch {
    /// The shares, in the format that the kernel's inner loop reads.
    pub(crate) operands: Buffer,
    /// Values derived from the part of the matrix that is being scanned.
    pub(crate) tile: Buffer,
    /// The Karatsuba products of one block.
    pub(crate) sums: Buffer,
}

/// A layout of a [`Band`] and the operations on it. [`Matrix`](crate::Matrix) has checked all arguments.
pub(crate) trait Algorithm: Send + Sync {
    /// Returns the number of bytes of each row that one strip holds.
    fn get_strip_width(&self) -> usize;

    /// Returns the size above which a batch is split evenly and the band is scanned once for each part.
    fn get_max_batch_size(&self) -> usize;

    /// `rows` holds the blocks `block_indices` of each row.
    fn xor_blocks(&self, band: &mut Band, first_row_index: usize, block_indices: Range<usize>, rows: &[u8]);

    /// `shares` is not empty and covers only the rows of `band`.
    fn accumulate(&self, band: &Band, shares: &[&[u8]], answers: &mut [&mut [u8]], scratch: &mut Scratch);
}
