//! Consecutive deltas, which a version correction expands to a temporary matrix so that it runs on the batched kernel.
//!
//! Delta `i` becomes the plane of that matrix that bit `i` of a mask names, so each row holds three deltas.

use std::sync::{Arc, OnceLock};

use tpir_kernel::{Kernel, Matrix};
use tpir_pir::{BLOCK_BYTES, PLANE_BYTES, PLANE_COUNT, SPAN_GROUP_COUNT};

use crate::checked::CheckedMatrix;
use crate::delta_entries::DeltaEntries;
use crate::known_answer::{KnownAnswers, get_share_bytes};
use crate::part::Product;
use crate::transposed_shares::TransposedShares;
use crate::update::{ChecksumDelta, PieceDelta, Target};

const SPAN_DELTA_COUNT: usize = PLANE_COUNT * SPAN_GROUP_COUNT;
/// The GFNI kernels write this many rows as fast as one.
const WRITE_ROW_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct DeltaChunk {
    /// Never empty.
    pub deltas: Vec<PieceDelta>,
    pub entries: DeltaEntries,
    known_answers: KnownAnswers,
    pub byte_count: usize,
    cached_matrix: OnceLock<Arc<CheckedMatrix>>,
}

impl DeltaChunk {
    /// Appends a delta of `version`, at which a row has `block_count` blocks.
    pub fn push_delta(&mut self, version: u64, block_count: usize, delta: PieceDelta, checksums: &ChecksumDelta) {
        let index = self.deltas.len();
        let row_index = index / SPAN_DELTA_COUNT * SPAN_GROUP_COUNT + index % SPAN_GROUP_COUNT;
        let slot = Target::new(row_index, 1, 1 << (index / SPAN_GROUP_COUNT % PLANE_COUNT));
        self.known_answers.grow(block_count);
        self.known_answers.add_pieces(slot, checksums.skipped_block_count, &checksums.items);
        self.entries.push_entry(version, delta.target, checksums.target);
        self.drop_cached_matrix();
        self.byte_count += delta.items.len();
        self.deltas.push(delta);
    }

    pub fn drop_cached_matrix(&mut self) {
        self.cached_matrix.take();
    }

    pub fn get_matrix_bytes(&self) -> usize {
        self.get_row_count() * self.known_answers.block_count() * BLOCK_BYTES
    }

    pub fn get_mask_bytes(&self) -> usize {
        get_share_bytes(self.get_row_count())
    }

    /// Appends the bits of the masks that select the deltas between the version that each query scanned and the one it
    /// names: one mask for a binary query, and one for each plane of the answer to a full query.
    pub fn append_mask_bits(&self, product: Product, shares: &mut TransposedShares, words: &mut Vec<u64>) {
        let (start, bit_count) = (words.len(), self.get_mask_bytes() * u8::BITS as usize);
        words.resize(start + bit_count * product.item_bytes() / PLANE_BYTES, 0);
        let words = &mut words[start..];
        for (index, entry) in self.entries.items.iter().enumerate() {
            let [s0, s1, s2] = shares.sum_symbols(entry);
            let [f0, f1, f2] = [0, 1, 2].map(|plane| u64::from(entry.1.plane_mask >> plane & 1).wrapping_neg());
            match product {
                Product::Binary => words[index] = s0 & f0 ^ s1 & f1 ^ s2 & f2,
                // A plane mask is also the field element by which the piece was multiplied.
                Product::Full => {
                    words[index] = s0 & f0 ^ s1 & f2 ^ s2 & f1;
                    words[bit_count + index] = s0 & f1 ^ s1 & (f0 ^ f2) ^ s2 & (f1 ^ f2);
                    words[2 * bit_count + index] = s0 & f2 ^ s1 & f1 ^ s2 & (f0 ^ f2);
                }
            }
        }
    }

    /// Its scans fail unless the deltas still match the checksums that came with them.
    pub fn get_matrix(&self, kernel: Kernel, is_cached: bool) -> Arc<CheckedMatrix> {
        let create_matrix = || Arc::new(self.create_matrix(kernel));
        if is_cached { self.cached_matrix.get_or_init(create_matrix).clone() } else { create_matrix() }
    }

    fn create_matrix(&self, kernel: Kernel) -> CheckedMatrix {
        let (row_count, block_count) = (self.get_row_count(), self.known_answers.block_count());
        let mut content = Matrix::new(kernel, row_count, block_count);
        let mut blocks: Vec<[[u8; PLANE_BYTES]; PLANE_COUNT]> = Vec::new();
        for first_row_index in (0..row_count).step_by(WRITE_ROW_COUNT) {
            blocks.clear();
            blocks.resize(WRITE_ROW_COUNT.min(row_count - first_row_index) * block_count, [[0; _]; _]);
            for (row_index, row) in (first_row_index..).zip(blocks.chunks_exact_mut(block_count)) {
                let first_index = row_index / SPAN_GROUP_COUNT * SPAN_DELTA_COUNT + row_index % SPAN_GROUP_COUNT;
                let deltas = self.deltas[first_index..].iter().step_by(SPAN_GROUP_COUNT).take(PLANE_COUNT);
                for (plane, delta) in deltas.enumerate() {
                    let pieces = delta.items.as_chunks().0;
                    let blocks = &mut row[delta.skipped_block_count..][..pieces.len()];
                    blocks.iter_mut().zip(pieces).for_each(|(block, piece)| block[plane] = *piece);
                }
            }
            content.xor_rows(first_row_index, blocks.as_flattened().as_flattened());
        }
        CheckedMatrix { content, known_answers: self.known_answers.clone() }
    }

    fn get_row_count(&self) -> usize {
        let delta_count = self.deltas.len();
        delta_count / SPAN_DELTA_COUNT * SPAN_GROUP_COUNT + (delta_count % SPAN_DELTA_COUNT).min(SPAN_GROUP_COUNT)
    }
}
