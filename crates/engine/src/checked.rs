//! A matrix that verifies every scan with known-answer queries.

use std::ops::Range;

use tpir_kernel::{Kernel, Matrix, Scratch};
use tpir_pir::BLOCK_BYTES;

use crate::known_answer::{CHECK_QUERY_COUNT, CHECK_SHARES, CheckFailure, KnownAnswers, get_share_bytes};
use crate::update::BlockDelta;

/// The GFNI kernels write this many rows as fast as one.
const WRITE_ROW_COUNT: usize = 8;

/// Has at most [`tpir_kernel::BAND_ROW_COUNT`] rows and at least one block. Every change must be made twice: to the
/// blocks, and to `known_answers`.
pub(crate) struct CheckedMatrix {
    matrix: Matrix,
    pub known_answers: KnownAnswers,
}

impl CheckedMatrix {
    pub fn new(kernel: Kernel, row_count: usize, block_count: usize) -> Self {
        let mut checked = Self { matrix: Matrix::new(kernel, 0, 0), known_answers: KnownAnswers::default() };
        checked.grow(row_count, block_count);
        checked
    }

    /// Creates a matrix with one row per delta. Its scans fail unless `known_answers` describes equal deltas.
    pub fn from_deltas(kernel: Kernel, deltas: &[BlockDelta], known_answers: KnownAnswers) -> Self {
        let row_bytes = known_answers.block_count() * BLOCK_BYTES;
        let mut matrix = Matrix::new(kernel, deltas.len(), known_answers.block_count());
        let mut rows = Vec::new();
        for (index, deltas) in deltas.chunks(WRITE_ROW_COUNT).enumerate() {
            rows.clear();
            rows.resize(deltas.len() * row_bytes, 0);
            for (row, delta) in rows.chunks_exact_mut(row_bytes).zip(deltas) {
                row[delta.skipped_block_count * BLOCK_BYTES..][..delta.items.len()].copy_from_slice(&delta.items);
            }
            matrix.xor_rows(index * WRITE_ROW_COUNT, &rows);
        }
        Self { matrix, known_answers }
    }

    pub fn row_count(&self) -> usize {
        self.matrix.row_count()
    }

    pub fn byte_count(&self) -> usize {
        self.matrix.byte_count()
    }

    pub fn grow(&mut self, row_count: usize, block_count: usize) {
        self.matrix.grow(row_count, block_count);
        self.known_answers.grow(block_count);
    }

    pub fn xor_blocks(&mut self, first_row_index: usize, block_indices: Range<usize>, rows: &[u8]) {
        self.matrix.xor_blocks(first_row_index, block_indices, rows);
    }

    /// For each (share, answer) in `queries`, adds the product of share and matrix to the start of the answer.
    pub fn accumulate<'a>(
        &self,
        queries: impl Iterator<Item = (&'a [u8], &'a mut [u8])>,
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        let row_bytes = self.matrix.block_count() * BLOCK_BYTES;
        let mut check_answers = vec![0; CHECK_QUERY_COUNT * row_bytes];
        let (mut shares, mut answers): (Vec<_>, Vec<_>) =
            queries.map(|(share, answer)| (share, &mut answer[..row_bytes])).unzip();
        shares.extend(CHECK_SHARES.iter().map(|share| &share[..get_share_bytes(self.row_count())]));
        answers.extend(check_answers.chunks_exact_mut(row_bytes));
        self.matrix.accumulate(&shares, &mut answers, scratch);
        self.known_answers.verify_answers(&check_answers)
    }
}

#[cfg(test)]
mod tests {
    use tpir_table::synthetic::generate_value;

    use super::*;
    use crate::update::tests::compute_checksums;

    /// A byte of the matrix holds eight columns of one row, or one column of eight rows, depending on the kernel.
    #[test]
    fn every_error_in_one_byte_fails_the_check() {
        for kernel in Kernel::supported() {
            let (mut checked, mut scratch) = (CheckedMatrix::new(kernel, 24, 1), Scratch::default());
            for row_index in 0..24 {
                let row = generate_value(row_index as u64, BLOCK_BYTES);
                checked.xor_blocks(row_index, 0..1, &row);
                checked.known_answers.add_checksums(row_index, 0, &compute_checksums(&row));
            }
            for (byte_index, value) in (0..BLOCK_BYTES).flat_map(|index| (1..=u8::MAX).map(move |value| (index, value)))
            {
                let (mut row_error, mut column_error) = ([0; 8 * BLOCK_BYTES], [0; 8 * BLOCK_BYTES]);
                row_error[byte_index % 8 * BLOCK_BYTES + byte_index] = value;
                (0..8).for_each(|row| {
                    column_error[row * BLOCK_BYTES + byte_index] = (value >> row & 1) << (byte_index % 8)
                });
                for error in [row_error, column_error] {
                    checked.xor_blocks(byte_index % 3 * 8, 0..1, &error);
                    assert!(checked.accumulate(std::iter::empty(), &mut scratch).is_err());
                    checked.xor_blocks(byte_index % 3 * 8, 0..1, &error);
                }
            }
            assert!(checked.accumulate(std::iter::empty(), &mut scratch).is_ok());
        }
    }
}
