//! The interface that each scan algorithm implements.

use std::ops::Range;

use crate::{PLANE_COUNT, band::Band, buffer::Buffer, transpose::BitTile};

/// Reusable working memory for [`Matrix::accumulate_mixed`](crate::Matrix::accumulate_mixed). Keep one per thread.
#[derive(Default)]
pub struct Scratch {
    pub(crate) masks: ScanBuffers,
    pub(crate) shares: ScanBuffers,
}

impl Scratch {
    /// Returns whether a scan since the previous call has found an error in the values that it derives from the matrix.
    /// The answers of that scan may then be wrong for some shares and right for others.
    pub fn take_memory_error(&mut self) -> bool {
        std::mem::take(&mut self.masks.has_memory_error) | std::mem::take(&mut self.shares.has_memory_error)
    }
}

#[derive(Default)]
pub(crate) struct ScanBuffers {
    /// The shares, in the format that the kernel's inner loop reads.
    pub operands: Buffer,
    /// Values derived from the part of the matrix that is being scanned.
    pub tile: Buffer,
    /// The binary products of one block.
    pub sums: Buffer,
    /// Whether `tile` has changed during a scan.
    pub has_memory_error: bool,
    /// A bit of `tile` to flip before each use.
    #[cfg(test)]
    pub flipped_bit_index: Option<usize>,
}

/// The arguments of one batch's scan of a band.
pub(crate) struct Scan<'a, 'b> {
    pub band: &'a Band,
    /// Not empty. Each covers only the rows of `band`.
    pub shares: &'a [&'a [u8]],
    pub answers: &'a mut [&'b mut [u8]],
    pub buffers: &'a mut ScanBuffers,
}

/// Adds the products of the block with the given index to the answers of a [`Scan`].
pub(crate) type BlockScanner<'a> = Box<dyn FnMut(usize) + 'a>;

/// Bytes to XOR into some planes of a rectangle of a band.
#[derive(Clone)]
pub(crate) struct Update<'a> {
    pub row_indices: Range<usize>,
    pub block_indices: Range<usize>,
    pub plane_mask: u8,
    pub bytes: &'a [u8],
    /// The distances in `bytes` between consecutive rows, blocks and planes. Zero repeats the same bytes.
    pub strides: [usize; 3],
}

impl Update<'_> {
    #[inline(always)]
    pub fn has_plane(&self, plane: usize) -> bool {
        self.plane_mask >> plane & 1 == 1
    }

    /// Returns the bytes from the start of one plane of one block of one row.
    #[inline(always)]
    pub fn get_piece(&self, row_index: usize, block_index: usize, plane: usize) -> &[u8] {
        debug_assert!(plane < PLANE_COUNT);
        let [row_stride, block_stride, plane_stride] = self.strides;
        let (row_offset, block_offset) = (row_index - self.row_indices.start, block_index - self.block_indices.start);
        &self.bytes[row_offset * row_stride + block_offset * block_stride + plane * plane_stride..]
    }
}

/// A layout of a [`Band`] and the operations on it. [`Matrix`](crate::Matrix) has checked all arguments.
pub(crate) trait Algorithm: Send + Sync {
    /// Returns the number of bytes of each row that one strip holds.
    fn get_strip_width(&self) -> usize;

    /// Returns the size above which a batch is split evenly and the band is scanned once for each part.
    fn get_max_batch_size(&self) -> usize;

    fn apply_update(&self, band: &mut Band, update: &Update);

    fn transpose_tile(&self, tile: &mut BitTile);

    fn start_mask_scan<'a>(&'a self, scan: Scan<'a, '_>) -> BlockScanner<'a>;

    fn start_share_scan<'a>(&'a self, scan: Scan<'a, '_>) -> BlockScanner<'a>;
}
