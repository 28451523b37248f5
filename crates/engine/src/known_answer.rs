//! Secret queries, and the checksums of their answers.

use std::array;
use std::sync::LazyLock;

use rand::{Rng, RngExt};
use tpir_feed::Checksum;
use tpir_kernel::BAND_ROW_COUNT;
use tpir_pir::{BLOCK_BYTES, GROUP_BYTES, GROUP_PAIR_COUNT};
use tpir_protocol::feed::CHECKSUM_BYTES;

pub(crate) const CHECK_QUERY_COUNT: usize = 8;

/// Each byte of a share holds one plane of eight rows' symbols. The bytes at one offset in the eight shares are
/// linearly independent, so no error in one plane of those rows cancels in all answers. The GFNI kernels store
/// eight rows in each byte of the matrix.
pub(crate) static CHECK_SHARES: LazyLock<[Vec<u8>; CHECK_QUERY_COUNT]> = LazyLock::new(|| {
    let bases = Vec::from_iter((0..get_share_bytes(BAND_ROW_COUNT)).map(|_| generate_basis(&mut rand::rng())));
    array::from_fn(|query_index| bases.iter().map(|basis| basis[query_index]).collect())
});

/// A known-answer query returned a wrong answer, so memory or the CPU of this server or its mirror is faulty.
#[derive(Debug)]
pub(crate) struct CheckFailure;

/// Returns the length of a share over `row_count` rows.
pub(crate) fn get_share_bytes(row_count: usize) -> usize {
    row_count.div_ceil(GROUP_PAIR_COUNT) * GROUP_BYTES
}

/// Returns a uniformly random basis of GF(2)^8.
fn generate_basis(rng: &mut impl Rng) -> [u8; CHECK_QUERY_COUNT] {
    let mut reduced_vectors = Vec::new();
    array::from_fn(|_| {
        loop {
            let vector: u8 = rng.random();
            let remainder = reduced_vectors.iter().fold(vector, |remainder, other| remainder.min(remainder ^ other));
            if remainder != 0 {
                reduced_vectors.push(remainder);
                return vector;
            }
        }
    })
}

/// The checksums of a matrix's answers to [`CHECK_SHARES`], by block, plane and query. They accumulate from the rows'
/// checksums, and never from the blocks that the matrix receives.
#[derive(Clone, Default)]
pub(crate) struct KnownAnswers(Vec<[[u32; CHECK_QUERY_COUNT]; 3]>);

impl KnownAnswers {
    pub fn block_count(&self) -> usize {
        self.0.len()
    }

    pub fn grow(&mut self, block_count: usize) {
        self.0.resize(block_count, Default::default());
    }

    /// Records a change to one row. `checksums` are those of the blocks after the first `skipped_block_count`.
    pub fn add_checksums(&mut self, row_index: usize, skipped_block_count: usize, checksums: &[u8]) {
        let offset = row_index / GROUP_PAIR_COUNT * GROUP_BYTES + row_index % GROUP_PAIR_COUNT / 8;
        let symbol_bits: [[u32; CHECK_QUERY_COUNT]; 3] = array::from_fn(|bit| {
            CHECK_SHARES
                .each_ref()
                .map(|share| u32::from(share[offset + 8 * bit] >> (row_index % 8) & 1).wrapping_neg())
        });
        let checksums = checksums.as_chunks::<CHECKSUM_BYTES>().0;
        for (planes, checksum) in self.0[skipped_block_count..][..checksums.len()].iter_mut().zip(checksums) {
            for (Checksum(multiple), masks) in
                Checksum::from_bytes(checksum).compute_multiples().iter().zip(&symbol_bits)
            {
                for (sums, word) in planes.iter_mut().zip(multiple) {
                    *sums = array::from_fn(|query_index| sums[query_index] ^ word & masks[query_index]);
                }
            }
        }
    }

    /// `answers` holds the answers to [`CHECK_SHARES`] in order.
    pub fn verify_answers(&self, answers: &[u8]) -> Result<(), CheckFailure> {
        let actual = answers.as_chunks::<BLOCK_BYTES>().0.iter().map(Checksum::compute);
        let expected = (0..CHECK_QUERY_COUNT)
            .flat_map(|index| self.0.iter().map(move |planes| Checksum(planes.each_ref().map(|sums| sums[index]))));
        if actual.eq(expected) { Ok(()) } else { Err(CheckFailure) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_set_of_eight_adjacent_rows_cancels_in_every_query() {
        for offset in 0..get_share_bytes(BAND_ROW_COUNT) {
            for rows in 1..=u8::MAX {
                assert!(CHECK_SHARES.iter().any(|share| (share[offset] & rows).count_ones() % 2 == 1));
            }
        }
    }
}
