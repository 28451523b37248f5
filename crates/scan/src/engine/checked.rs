//! A matrix that verifies every scan with a known-answer query.

use std::ops::Range;
use std::sync::LazyLock;

use rand::seq::IndexedRandom;
use tpir_kernel::{Kernel, Matrix, Scratch};
use tpir_pir::{BLOCK_BYTES, GROUP_BYTES, GROUP_PAIR_COUNT, OperatorId, add_half};

use super::update::RowDelta;

/// The largest `row_count` of a [`CheckedMatrix`].
const MAX_ROW_COUNT: usize = tpir_kernel::BAND_ROW_COUNT;
/// The GFNI kernels write this many rows as fast as one.
const WRITE_ROW_COUNT: usize = 8;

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

/// A matrix's answer to [`CHECK_SHARE`], computed from the rows as they are written and without the kernel.
#[derive(Clone, Default)]
pub(super) struct KnownAnswer(Vec<u8>);

impl KnownAnswer {
    pub fn grow(&mut self, block_count: usize) {
        self.0.resize(block_count * BLOCK_BYTES, 0);
    }

    /// `rows` holds the blocks `block_indices` of each row. The range must not be empty.
    pub fn xor_blocks(&mut self, first_row_index: usize, block_indices: Range<usize>, rows: &[u8]) {
        let rows = rows.chunks_exact(block_indices.len() * BLOCK_BYTES);
        for (row, &symbol) in rows.zip(&CHECK_SYMBOLS[first_row_index..]) {
            add_half(symbol, 1, row, &mut self.0[block_indices.start * BLOCK_BYTES..]);
        }
    }
}

pub(super) struct CheckedMatrix {
    matrix: Matrix,
    known_answer: KnownAnswer,
}

impl CheckedMatrix {
    pub fn new(kernel: Kernel, row_count: usize, block_count: usize) -> Self {
        let known_answer = KnownAnswer(vec![0; block_count * BLOCK_BYTES]);
        Self { matrix: Matrix::new(kernel, row_count, block_count), known_answer }
    }

    /// Creates a matrix with one row per delta. Its scans fail unless `known_answer` was computed from equal deltas.
    pub fn from_deltas(kernel: Kernel, deltas: &[RowDelta], known_answer: KnownAnswer) -> Self {
        let row_bytes = known_answer.0.len();
        let mut matrix = Matrix::new(kernel, deltas.len(), row_bytes / BLOCK_BYTES);
        let mut rows = Vec::new();
        for (index, deltas) in deltas.chunks(WRITE_ROW_COUNT).enumerate() {
            rows.clear();
            rows.resize(deltas.len() * row_bytes, 0);
            for (row, delta) in rows.chunks_exact_mut(row_bytes).zip(deltas) {
                row[delta.skipped_block_count * BLOCK_BYTES..][..delta.blocks.len()].copy_from_slice(&delta.blocks);
            }
            matrix.xor_rows(index * WRITE_ROW_COUNT, &rows);
        }
        Self { matrix, known_answer }
    }

    pub fn row_count(&self) -> usize {
        self.matrix.row_count()
    }

    pub fn byte_count(&self) -> usize {
        self.matrix.byte_count()
    }

    pub fn grow(&mut self, row_count: usize, block_count: usize) {
        self.matrix.grow(row_count, block_count);
        self.known_answer.grow(block_count);
    }

    pub fn xor_blocks(&mut self, first_row_index: usize, block_indices: Range<usize>, rows: &[u8]) {
        self.known_answer.xor_blocks(first_row_index, block_indices.clone(), rows);
        self.matrix.xor_blocks(first_row_index, block_indices, rows);
    }

    /// For each (share, answer) in `queries`, adds the product of share and matrix to the start of the answer.
    pub fn accumulate<'a>(
        &self,
        queries: impl Iterator<Item = (&'a [u8], &'a mut [u8])>,
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        let mut difference = self.known_answer.0.clone();
        let (mut shares, mut answers): (Vec<_>, Vec<_>) =
            queries.map(|(share, answer)| (share, &mut answer[..self.known_answer.0.len()])).unzip();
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
        checked.xor_blocks(0, 0..1, &(0..100 * BLOCK_BYTES).map(|index| (index % 251) as u8).collect::<Vec<_>>());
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
