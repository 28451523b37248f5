//! The scanned matrix.

use crate::Kernel;

const BLOCK_BYTES: usize = 192;

/// Reusable working memory for [`Matrix::accumulate`]. Keep one per thread.
#[derive(Default)]
pub struct Scratch {
    buckets: Vec<u8>,
}

/// A matrix over GF(8) of `row_count` rows of `block_count` 192-byte blocks.
pub struct Matrix {
    rows: Vec<Vec<u8>>,
    block_count: usize,
}

impl Matrix {
    /// Creates a zero matrix.
    pub fn new(_kernel: Kernel, row_count: usize, block_count: usize) -> Self {
        Self { rows: vec![vec![0; block_count * BLOCK_BYTES]; row_count], block_count }
    }

    /// Returns the number of rows.
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// Returns the number of blocks in a row.
    pub fn block_count(&self) -> usize {
        self.block_count
    }

    /// Returns the size of the matrix in memory.
    pub fn byte_count(&self) -> usize {
        self.rows.len() * self.block_count * BLOCK_BYTES
    }

    /// Extends the matrix with zeros. Panics if either dimension would shrink.
    pub fn grow(&mut self, row_count: usize, block_count: usize) {
        assert!(row_count >= self.rows.len() && block_count >= self.block_count, "a matrix cannot shrink");
        self.block_count = block_count;
        self.rows.resize(row_count, Vec::new());
        self.rows.iter_mut().for_each(|row| row.resize(block_count * BLOCK_BYTES, 0));
    }

    /// XORs whole row-major `rows` into the matrix, starting at `first_row_index`.
    pub fn xor_rows(&mut self, first_row_index: usize, rows: &[u8]) {
        for (index, row) in rows.chunks(self.block_count * BLOCK_BYTES).enumerate() {
            xor_bytes(&mut self.rows[first_row_index + index], row);
        }
    }

    /// Computes `answers[q] ^= sum_i shares[q][i] * row_i` for every query `q`.
    pub fn accumulate(&self, shares: &[&[u8]], answers: &mut [&mut [u8]], scratch: &mut Scratch) {
        assert_eq!(shares.len(), answers.len());
        let row_bytes = self.block_count * BLOCK_BYTES;
        for (share, answer) in shares.iter().zip(answers) {
            assert_eq!((share.len(), answer.len()), (self.rows.len().div_ceil(64) * 24, row_bytes));
            scratch.buckets.clear();
            scratch.buckets.resize(8 * row_bytes, 0);
            for (index, row) in self.rows.iter().enumerate() {
                let get_bit = |plane: usize| share[index / 64 * 24 + plane * 8 + index % 64 / 8] >> (index % 8) & 1;
                let symbol = usize::from(get_bit(0) | get_bit(1) << 1 | get_bit(2) << 2);
                xor_bytes(&mut scratch.buckets[symbol * row_bytes..][..row_bytes], row);
            }
            for (symbol, bucket) in scratch.buckets.chunks(row_bytes).enumerate() {
                for (source, target) in bucket.chunks(BLOCK_BYTES).zip(answer.chunks_mut(BLOCK_BYTES)) {
                    let mut factor = symbol;
                    for source_plane in source.chunks(64) {
                        for plane in (0..3).filter(|plane| factor >> plane & 1 == 1) {
                            xor_bytes(&mut target[plane * 64..][..64], source_plane);
                        }
                        factor = (factor << 1) ^ ((factor >> 2) * 0b1011);
                    }
                }
            }
        }
    }
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    assert_eq!(target.len(), source.len());
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}
