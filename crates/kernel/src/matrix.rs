//! The scanned matrix: argument checks and the division into bands.

use std::ops::Range;

use crate::{
    BAND_ROW_COUNT, BLOCK_BYTES, PLANE_BYTES, PLANE_COUNT, SHARE_GROUP_BYTES, SHARE_GROUP_ROW_COUNT,
    algorithm::Scratch, band::Band, kernel::Kernel,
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
    pub fn xor_blocks(&mut self, first_row_index: usize, block_indices: Range<usize>, mut rows: &[u8]) {
        assert!(
            block_indices.end <= self.block_count,
            "blocks {block_indices:?} exceed block_count {}",
            self.block_count
        );
        let row_bytes = block_indices.len() * BLOCK_BYTES;
        assert!(
            rows.len().is_multiple_of(row_bytes),
            "rows has {} bytes, expected a multiple of {row_bytes}",
            rows.len()
        );
        let end_index = first_row_index.saturating_add(rows.len().checked_div(row_bytes).unwrap_or(0));
        assert!(end_index <= self.row_count, "rows {first_row_index}..{end_index} exceed row_count {}", self.row_count);
        let mut row_index = first_row_index;
        while row_index < end_index {
            let (band_index, index_in_band) = (row_index / BAND_ROW_COUNT, row_index % BAND_ROW_COUNT);
            let row_count = (end_index - row_index).min(BAND_ROW_COUNT - index_in_band);
            let (band_rows, remaining_rows) = rows.split_at(row_count * row_bytes);
            self.kernel.algorithm.xor_blocks(
                &mut self.bands[band_index],
                index_in_band,
                block_indices.clone(),
                band_rows,
            );
            (row_index, rows) = (row_index + row_count, remaining_rows);
        }
    }

    /// XORs `pieces`, 64 bytes for each block from `first_block_index` on, into the planes that the bits of
    /// `plane_mask` name, in each of `row_indices`.
    ///
    /// # Panics
    /// If `pieces` extends past the last block, or `row_indices` past the last row.
    pub fn xor_pieces(&mut self, row_indices: Range<usize>, plane_mask: u8, first_block_index: usize, pieces: &[u8]) {
        let pieces = pieces.as_chunks::<PLANE_BYTES>().0;
        let row = Vec::from_iter(pieces.iter().flat_map(|piece| {
            (0..PLANE_COUNT).map(|plane| if plane_mask >> plane & 1 == 1 { *piece } else { [0; PLANE_BYTES] })
        }));
        let block_indices = first_block_index..first_block_index + pieces.len();
        self.xor_blocks(row_indices.start, block_indices, &row.as_flattened().repeat(row_indices.len()));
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
        assert_eq!(masks.shares.len(), masks.answers.len(), "each mask needs an answer");
        // Plane 0 of a product is s0 m0 + s2 m1 + s1 m2, so a mask is a share with two planes exchanged.
        let mut converted_masks = Vec::from_iter(masks.shares.iter().map(|mask| mask.to_vec()));
        for planes in converted_masks.iter_mut().flat_map(|mask| mask.as_chunks_mut::<SHARE_GROUP_BYTES>().0) {
            planes.as_chunks_mut::<8>().0.swap(1, 2);
        }
        let mut products = Vec::from_iter(masks.answers.iter().map(|answer| vec![0; PLANE_COUNT * answer.len()]));
        let all_shares = Vec::from_iter(converted_masks.iter().map(Vec::as_slice).chain(shares.shares.iter().copied()));
        let share_answers = shares.answers.iter_mut().map(|answer| &mut **answer);
        let mut all_answers = Vec::from_iter(products.iter_mut().map(Vec::as_mut_slice).chain(share_answers));
        self.accumulate(&all_shares, &mut all_answers, scratch);
        for (answer, product) in masks.answers.iter_mut().zip(&products) {
            for (piece, block) in answer.chunks_mut(PLANE_BYTES).zip(product.chunks(BLOCK_BYTES)) {
                piece.iter_mut().zip(block).for_each(|(target, byte)| *target ^= byte);
            }
        }
    }

    /// Computes `answers[q] ^= sum_i shares[q][i] * row_i` for every query `q`. Symbols past the last row are ignored.
    ///
    /// # Panics
    /// Unless there are as many answers as shares, each share has `ceil(row_count / 64) * 24` bytes, and each answer
    /// has `block_count * 192` bytes.
    pub fn accumulate(&self, shares: &[&[u8]], answers: &mut [&mut [u8]], scratch: &mut Scratch) {
        assert!(shares.len() == answers.len(), "got {} shares but {} answers", shares.len(), answers.len());
        let (share_bytes, answer_bytes) = (get_share_bytes(self.row_count), self.block_count * BLOCK_BYTES);
        for (share, answer) in shares.iter().zip(&*answers) {
            assert!(share.len() == share_bytes, "share has {} bytes, expected {share_bytes}", share.len());
            assert!(answer.len() == answer_bytes, "answer has {} bytes, expected {answer_bytes}", answer.len());
        }
        if shares.is_empty() {
            return;
        }
        let part_count = shares.len().div_ceil(self.kernel.algorithm.get_max_batch_size());
        let batch_size = shares.len().div_ceil(part_count).next_multiple_of(BATCH_ALIGNMENT);
        for (index, band) in self.bands.iter().enumerate() {
            let (offset, byte_count) = (get_share_bytes(index * BAND_ROW_COUNT), get_share_bytes(band.row_count));
            let shares: Vec<_> = shares.iter().map(|share| &share[offset..][..byte_count]).collect();
            for (shares, answers) in shares.chunks(batch_size).zip(answers.chunks_mut(batch_size)) {
                self.kernel.algorithm.accumulate(band, shares, answers, scratch);
            }
        }
    }
}

fn get_share_bytes(row_count: usize) -> usize {
    row_count.div_ceil(SHARE_GROUP_ROW_COUNT) * SHARE_GROUP_BYTES
}
