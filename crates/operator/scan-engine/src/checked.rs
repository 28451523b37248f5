//! A matrix that verifies every scan with known-answer queries.

use tpir_kernel::{Batch, Kernel, Matrix, Scratch};
use tpir_pir::PLANE_BYTES;

use crate::known_answer::{CHECK_MASKS, CHECK_QUERY_COUNT, CheckFailure, KnownAnswers, get_share_bytes};
use crate::part::Product;

/// Has at most [`tpir_kernel::BAND_ROW_COUNT`] rows and at least one block. Every change must be made twice: to
/// `content`, and to `known_answers`.
pub(crate) struct CheckedMatrix {
    pub content: Matrix,
    pub known_answers: KnownAnswers,
}

impl CheckedMatrix {
    pub fn new(kernel: Kernel, row_count: usize, block_count: usize) -> Self {
        let mut checked = Self { content: Matrix::new(kernel, 0, 0), known_answers: KnownAnswers::default() };
        checked.grow(row_count, block_count);
        checked
    }

    pub fn grow(&mut self, row_count: usize, block_count: usize) {
        self.content.grow(row_count, block_count);
        self.known_answers.grow(block_count);
    }

    /// For each (product, share, answer) in `queries`, adds that product of share and matrix to the answer's start.
    pub fn accumulate<'a>(
        &self,
        queries: impl Iterator<Item = (Product, &'a [u8], &'a mut [u8])>,
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        let block_count = self.content.block_count();
        let mut check_answers = vec![0; CHECK_QUERY_COUNT * block_count * PLANE_BYTES];
        let (mut masks, mut shares): ((Vec<_>, Vec<_>), (Vec<_>, Vec<_>)) = Default::default();
        masks.0.extend(CHECK_MASKS.iter().map(|mask| &mask[..get_share_bytes(self.content.row_count())]));
        masks.1.extend(check_answers.chunks_exact_mut(block_count * PLANE_BYTES));
        for (product, share, answer) in queries {
            let batch = if product == Product::Binary { &mut masks } else { &mut shares };
            batch.extend([(share, &mut answer[..block_count * product.item_bytes()])]);
        }
        let [masks, shares] = [&mut masks, &mut shares].map(|(shares, answers)| Batch { shares, answers });
        self.content.accumulate_mixed(masks, shares, scratch);
        if scratch.take_memory_error() {
            return Err(CheckFailure);
        }
        self.known_answers.verify_answers(&check_answers)
    }
}

#[cfg(test)]
mod tests {
    use tpir_pir::BLOCK_BYTES;
    use tpir_table::synthetic::generate_value;

    use super::*;
    use crate::update::compute_checksums;

    /// A byte of the matrix holds eight columns of one row, or one column of eight rows, depending on the kernel.
    #[test]
    fn every_error_in_one_byte_fails_the_check() {
        for kernel in Kernel::supported() {
            let (mut checked, mut scratch) = (CheckedMatrix::new(kernel, 24, 1), Scratch::default());
            for row_index in 0..24 {
                let row = generate_value(row_index as u64, BLOCK_BYTES);
                checked.content.xor_rows(row_index, &row);
                checked.known_answers.add_row(row_index, &compute_checksums(&row));
            }
            for (byte_index, value) in (0..BLOCK_BYTES).flat_map(|index| (1..=u8::MAX).map(move |value| (index, value)))
            {
                let (mut row_error, mut column_error) = ([0; 8 * BLOCK_BYTES], [0; 8 * BLOCK_BYTES]);
                row_error[byte_index % 8 * BLOCK_BYTES + byte_index] = value;
                for row in 0..8 {
                    column_error[row * BLOCK_BYTES + byte_index] = (value >> row & 1) << (byte_index % 8);
                }
                for error in [row_error, column_error] {
                    checked.content.xor_rows(byte_index % 3 * 8, &error);
                    assert!(checked.accumulate(std::iter::empty(), &mut scratch).is_err());
                    checked.content.xor_rows(byte_index % 3 * 8, &error);
                }
            }
            assert!(checked.accumulate(std::iter::empty(), &mut scratch).is_ok());
        }
    }
}
