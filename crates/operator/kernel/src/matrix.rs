//! The scanned matrix: argument checks and the division into bands.

use std::ops::Range;

use crate::{
    BAND_ROW_COUNT, BLOCK_BYTES, PLANE_BYTES, SHARE_GROUP_BYTES, SHARE_GROUP_ROW_COUNT,
    algorithm::{Scan, Scratch, Update},
    band::Band,
    kernel::Kernel,
};

/// Batches are split at multiples of this size, so that only the last part can need padding.
const BATCH_ALIGNMENT: usize = 8;

/// Shares or masks, with an answer for each.
pub struct Batch<'a, 'b> {
    /// The shares or masks.
    pub shares: &'a [&'a [u8]],
    /// The sums to which their products are added.
    pub answers: &'a mut [&'b mut [u8]],
}

impl<'a> Batch<'a, '_> {
    /// Returns the parts of the shares that cover the band `band_index`, of `row_count` rows.
    fn select_band(&self, band_index: usize, row_count: usize) -> Vec<&'a [u8]> {
        let (offset, byte_count) = (get_share_bytes(band_index * BAND_ROW_COUNT), get_share_bytes(row_count));
        self.shares.iter().map(|share| &share[offset..][..byte_count]).collect()
    }
}

/// A matrix over GF(8) with `row_count` rows of `block_count` 192-byte blocks, in its kernel's layout.
pub struct Matrix {
    kernel: Kernel,
    row_count: usize,
    block_count: usize,
    bands: Vec<Band>,
}

impl Matrix {
    /// Creates a zero matrix.
    pub fn new(kernel: Kernel, row_count: usize, block_count: usize) -> Self {
        let mut matrix = Self { kernel, row_count: 0, block_count: 0, bands: Vec::new() };
        matrix.grow(row_count, block_count);
        matrix
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the number of blocks in a row.
    pub fn block_count(&self) -> usize {
        self.block_count
    }

    /// Returns the size of the matrix in memory, where `row_count` is rounded up to a multiple of 16.
    pub fn byte_count(&self) -> usize {
        self.bands.iter().map(|band| band.bytes.len()).sum()
    }

    /// Extends the matrix with zeros. Adding rows copies at most the last band. Adding blocks copies a band of 2 MiB
    /// or more only each time its width doubles.
    ///
    /// # Panics
    /// If either dimension would shrink.
    pub fn grow(&mut self, row_count: usize, block_count: usize) {
        assert!(row_count >= self.row_count, "row_count cannot shrink from {} to {row_count}", self.row_count);
        assert!(
            block_count >= self.block_count,
            "block_count cannot shrink from {} to {block_count}",
            self.block_count
        );
        self.bands.resize_with(row_count.div_ceil(BAND_ROW_COUNT), Band::default);
        let strip_width = self.kernel.algorithm.get_strip_width();
        for (index, band) in self.bands.iter_mut().enumerate() {
            band.grow(BAND_ROW_COUNT.min(row_count - index * BAND_ROW_COUNT), block_count, strip_width);
        }
        (self.row_count, self.block_count) = (row_count, block_count);
    }

    /// XORs the row-major `rows` into the matrix, starting at `first_row_index`.
    ///
    /// # Panics
    /// If `rows` is not a whole number of rows, or extends past the last row.
    pub fn xor_rows(&mut self, first_row_index: usize, rows: &[u8]) {
        self.xor_blocks(first_row_index, 0..self.block_count, rows);
    }

    /// Like [`Self::xor_rows`], where `rows` holds only the blocks `block_indices` of each row.
    pub fn xor_blocks(&mut self, first_row_index: usize, block_indices: Range<usize>, rows: &[u8]) {
        let row_bytes = block_indices.len() * BLOCK_BYTES;
        assert!(
            rows.len().is_multiple_of(row_bytes),
            "rows has {} bytes, expected a multiple of {row_bytes}",
            rows.len()
        );
        let end_index = first_row_index.saturating_add(rows.len().checked_div(row_bytes).unwrap_or(0));
        let (row_indices, strides) = (first_row_index..end_index, [row_bytes, BLOCK_BYTES, PLANE_BYTES]);
        self.apply_update(Update { row_indices, block_indices, plane_mask: u8::MAX, bytes: rows, strides });
    }

    /// XORs `pieces`, 64 bytes for each block from `first_block_index` on, into the planes that the bits of
    /// `plane_mask` name, in each of `row_indices`.
    ///
    /// # Panics
    /// If `pieces` extends past the last block, or `row_indices` past the last row.
    pub fn xor_pieces(&mut self, row_indices: Range<usize>, plane_mask: u8, first_block_index: usize, pieces: &[u8]) {
        let block_indices = first_block_index..first_block_index + pieces.len() / PLANE_BYTES;
        self.apply_update(Update {
            row_indices,
            block_indices,
            plane_mask,
            bytes: pieces,
            strides: [0, PLANE_BYTES, 0],
        });
    }

    /// Adds to `answers[q]` the XOR of the planes that `masks[q]` names. A mask has a share's layout: its bit for
    /// plane `p` of symbol `i` names plane `p` of row `i`. An answer has 64 bytes for each block.
    ///
    /// # Panics
    /// Like [`Self::accumulate`].
    pub fn accumulate_masks(&self, masks: &[&[u8]], answers: &mut [&mut [u8]], scratch: &mut Scratch) {
        self.accumulate_mixed(Batch { shares: masks, answers }, Batch { shares: &[], answers: &mut [] }, scratch);
    }

    /// Computes [`Self::accumulate_masks`] for `masks` and [`Self::accumulate`] for `shares`, and reads the matrix once.
    pub fn accumulate_mixed(&self, masks: Batch, shares: Batch, scratch: &mut Scratch) {
        self.validate_batch(&masks, PLANE_BYTES);
        self.validate_batch(&shares, BLOCK_BYTES);
        let algorithm = self.kernel.algorithm;
        let part_count = masks.shares.len().max(shares.shares.len()).div_ceil(algorithm.get_max_batch_size());
        let [mask_part_size, share_part_size] = [masks.shares.len(), shares.shares.len()]
            .map(|count| count.max(1).div_ceil(part_count.max(1)).next_multiple_of(BATCH_ALIGNMENT));
        for (band_index, band) in self.bands.iter().enumerate() {
            let band_masks = masks.select_band(band_index, band.row_count);
            let band_shares = shares.select_band(band_index, band.row_count);
            let mut mask_parts = band_masks.chunks(mask_part_size).zip(masks.answers.chunks_mut(mask_part_size));
            let mut share_parts = band_shares.chunks(share_part_size).zip(shares.answers.chunks_mut(share_part_size));
            for _ in 0..part_count {
                let Scratch { masks: mask_buffers, shares: share_buffers } = scratch;
                let mut scanners = [
                    mask_parts.next().map(|(shares, answers)| {
                        algorithm.start_mask_scan(Scan { band, shares, answers, buffers: mask_buffers })
                    }),
                    share_parts.next().map(|(shares, answers)| {
                        algorithm.start_share_scan(Scan { band, shares, answers, buffers: share_buffers })
                    }),
                ];
                // The longer scan of a block goes first, because its arithmetic hides the read from DRAM.
                if 2 * band_shares.len() > band_masks.len() {
                    scanners.reverse();
                }
                for block_index in 0..band.block_count {
                    scanners.iter_mut().flatten().for_each(|scan_block| scan_block(block_index));
                }
            }
        }
    }

    /// Computes `answers[q] ^= sum_i shares[q][i] * row_i` for every query `q`. Symbols past the last row are ignored.
    ///
    /// # Panics
    /// Unless there are as many answers as shares, each share has `ceil(row_count / 64) * 24` bytes, and each answer
    /// has `block_count * 192` bytes.
    pub fn accumulate(&self, shares: &[&[u8]], answers: &mut [&mut [u8]], scratch: &mut Scratch) {
        self.accumulate_mixed(Batch { shares: &[], answers: &mut [] }, Batch { shares, answers }, scratch);
    }

    fn validate_batch(&self, Batch { shares, answers }: &Batch, answer_bytes_per_block: usize) {
        assert!(shares.len() == answers.len(), "got {} shares but {} answers", shares.len(), answers.len());
        let (share_bytes, answer_bytes) = (get_share_bytes(self.row_count), self.block_count * answer_bytes_per_block);
        for (share, answer) in shares.iter().zip(answers.iter()) {
            assert!(share.len() == share_bytes, "share has {} bytes, expected {share_bytes}", share.len());
            assert!(answer.len() == answer_bytes, "answer has {} bytes, expected {answer_bytes}", answer.len());
        }
    }

    /// `update` has row indices of the whole matrix.
    fn apply_update(&mut self, update: Update) {
        let Update { row_indices, block_indices, .. } = &update;
        assert!(
            block_indices.end <= self.block_count,
            "blocks {block_indices:?} exceed block_count {}",
            self.block_count
        );
        assert!(row_indices.end <= self.row_count, "rows {row_indices:?} exceed row_count {}", self.row_count);
        for band_index in row_indices.start / BAND_ROW_COUNT..row_indices.end.div_ceil(BAND_ROW_COUNT) {
            let first_index = band_index * BAND_ROW_COUNT;
            let (start, end) = (row_indices.start.max(first_index), row_indices.end.min(first_index + BAND_ROW_COUNT));
            let bytes = &update.bytes[(start - row_indices.start) * update.strides[0]..];
            let band_update = Update { row_indices: start - first_index..end - first_index, bytes, ..update.clone() };
            self.kernel.algorithm.apply_update(&mut self.bands[band_index], &band_update);
        }
    }
}

fn get_share_bytes(row_count: usize) -> usize {
    row_count.div_ceil(SHARE_GROUP_ROW_COUNT) * SHARE_GROUP_BYTES
}
