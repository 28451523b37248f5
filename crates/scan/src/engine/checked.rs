//! A matrix that verifies every scan with a known-answer query.

use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use tpir_kernel::{Kernel, Matrix, Scratch};
use tpir_pir::{BLOCK_BYTES, GROUP_BYTES, GROUP_PAIR_COUNT, OperatorId, add_half};

/// The largest `row_count` of a [`CheckedMatrix`].
pub(super) const MAX_ROW_COUNT: usize = tpir_kernel::BAND_ROW_COUNT;

/// Random non-zero symbols. The operators' points are exactly the non-zero field elements.
static CHECK_SYMBOLS: LazyLock<Vec<OperatorId>> = LazyLock::new(|| {
    let elements: Vec<_> = OperatorId::all().collect();
    (0..MAX_ROW_COUNT).filter_map(|_| elements.choose(&mut rand::rng()).copied()).collect()
});

static CHECK_SHARE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let get_plane = |group: &[OperatorId], plane: u8| {
        group.iter().rev().fold(0u64, |word, symbol| word << 1 | u64::from(symbol.get() >> plane & 1)).to_le_bytes()
    };
    CHECK_SYMBOLS
        .chunks(GROUP_PAIR_COUNT)
        .flat_map(|group| (0..3).flat_map(move |plane| get_plane(group, plane)))
        .collect()
});

/// The known-answer query returned a wrong answer, so memory or the CPU is faulty.
#[derive(Debug)]
pub(super) struct CheckFailure;

/// Returns the length of a share over `row_count` rows.
pub(super) fn get_share_bytes(row_count: usize) -> usize {
    row_count.div_ceil(GROUP_PAIR_COUNT) * GROUP_BYTES
}

pub(super) struct CheckedMatrix {
    matrix: Matrix,
    /// The answer to `CHECK_SHARE`, computed from the rows as they are written and without the kernel.
    expected_answer: Vec<u8>,
}

impl CheckedMatrix {
    pub fn new(kernel: Kernel, row_count: usize, block_count: usize) -> Self {
        Self {
            matrix: Matrix::new(kernel, row_count, block_count),
            expected_answer: vec![0; block_count * BLOCK_BYTES],
        }
    }

    pub fn row_count(&self) -> usize {
        self.matrix.row_count()
    }

    pub fn row_bytes(&self) -> usize {
        self.expected_answer.len()
    }

    pub fn byte_count(&self) -> usize {
        self.matrix.byte_count()
    }

    pub fn grow(&mut self, row_count: usize, block_count: usize) {
        self.matrix.grow(row_count, block_count);
        self.expected_answer.resize(block_count * BLOCK_BYTES, 0);
    }

    pub fn xor_rows(&mut self, first_row_index: usize, rows: &[u8]) {
        self.matrix.xor_rows(first_row_index, rows);
        for (row, &symbol) in rows.chunks_exact(self.row_bytes()).zip(&CHECK_SYMBOLS[first_row_index..]) {
            add_half(symbol, 1, row, &mut self.expected_answer);
        }
    }

    /// For each (share, answer) in `queries`, adds the product of share and matrix to the start of the answer.
    pub fn accumulate<'a>(
        &self,
        queries: impl Iterator<Item = (&'a [u8], &'a mut [u8])>,
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        let mut difference = self.expected_answer.clone();
        let (mut shares, mut answers): (Vec<_>, Vec<_>) =
            queries.map(|(share, answer)| (share, &mut answer[..self.row_bytes()])).unzip();
        shares.push(&CHECK_SHARE[..get_share_bytes(self.row_count())]);
        answers.push(&mut difference);
        self.matrix.accumulate(&shares, &mut answers, scratch);
        if difference.iter().fold(0, |bits, byte| bits | byte) == 0 { Ok(()) } else { Err(CheckFailure) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_in_any_row_or_plane_fails_the_check() {
        let mut checked = CheckedMatrix::new(Kernel::detect(), 100, 1);
        checked.xor_rows(0, &(0..100 * BLOCK_BYTES).map(|index| (index % 251) as u8).collect::<Vec<_>>());
        let mut scratch = Scratch::default();
        for row_index in 0..100 {
            let mut error = [0; BLOCK_BYTES];
            error[row_index * 67 % BLOCK_BYTES] = 1 << (row_index % 8);
            checked.matrix.xor_rows(row_index, &error);
            assert!(checked.accumulate(std::iter::empty(), &mut scratch).is_err());
            checked.matrix.xor_rows(row_index, &error);
            assert!(checked.accumulate(std::iter::empty(), &mut scratch).is_ok());
        }
    }
}
