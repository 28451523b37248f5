//! Secret queries, and the checksums of their answers.

use std::array;
use std::sync::{Arc, LazyLock};

use rand::{Rng, RngExt};
use tpir_feed::compute_checksum;
use tpir_kernel::BAND_ROW_COUNT;
use tpir_pir::{PLANE_COUNT, SPAN_BYTES, SPAN_GROUP_COUNT};
use tpir_protocol::feed::{BLOCK_CHECKSUM_BYTES, CHECKSUM_BYTES};

use crate::update::Target;

pub(crate) const CHECK_QUERY_COUNT: usize = 8;

/// Each byte of a mask selects one plane of eight rows. The bytes at one offset in the eight masks are
/// linearly independent, so no error in one plane of those rows cancels in all answers. The GFNI kernels store
/// eight rows in each byte of the matrix.
type CheckMasks = [Vec<u8>; CHECK_QUERY_COUNT];

/// The masks of every band that is checked by itself.
pub(crate) static CHECK_MASKS: LazyLock<Arc<CheckMasks>> = LazyLock::new(|| generate_masks(BAND_ROW_COUNT));

/// A known-answer query returned a wrong answer, so memory or the CPU of this server or its mirror is faulty.
#[derive(Debug)]
pub(crate) struct CheckFailure;

/// Returns the length of a share over `row_count` rows.
pub(crate) fn get_share_bytes(row_count: usize) -> usize {
    row_count.div_ceil(SPAN_GROUP_COUNT) * SPAN_BYTES
}

fn generate_masks(row_count: usize) -> Arc<CheckMasks> {
    let bases = Vec::from_iter((0..get_share_bytes(row_count)).map(|_| generate_basis(&mut rand::rng())));
    Arc::new(array::from_fn(|query_index| bases.iter().map(|basis| basis[query_index]).collect()))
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

/// The checksums of a matrix's answers to secret masks, by block and query. They accumulate from the rows'
/// checksums, and never from the blocks that the matrix receives.
#[derive(Clone)]
pub(crate) struct KnownAnswers {
    masks: Arc<CheckMasks>,
    sums: Vec<[u32; CHECK_QUERY_COUNT]>,
}

impl Default for KnownAnswers {
    fn default() -> Self {
        Self { masks: CHECK_MASKS.clone(), sums: Vec::new() }
    }
}

impl KnownAnswers {
    /// For a band whose answers are added to those of other bands before the check. With [`CHECK_MASKS`], equal errors
    /// in two bands would always cancel.
    pub fn with_own_masks(row_count: usize, block_count: usize) -> Self {
        Self { masks: generate_masks(row_count), sums: vec![Default::default(); block_count] }
    }

    pub fn get_mask(&self, query_index: usize) -> &[u8] {
        &self.masks[query_index]
    }

    /// Adds the checksums of another band, so that `self` verifies the sum of both bands' answers.
    pub fn add_band(&mut self, other: &Self) {
        let other_sums = other.sums.as_flattened();
        self.sums.as_flattened_mut().iter_mut().zip(other_sums).for_each(|(sum, other)| *sum ^= other);
    }

    pub fn block_count(&self) -> usize {
        self.sums.len()
    }

    pub fn grow(&mut self, block_count: usize) {
        self.sums.resize(block_count, Default::default());
    }

    /// Records a change to a whole row, given the checksums of each block's planes.
    pub fn add_row(&mut self, row_index: usize, checksums: &[u8]) {
        let selectors: [_; PLANE_COUNT] =
            array::from_fn(|plane| self.get_selectors(Target::new(row_index, 1, 1 << plane)));
        for (sums, checksums) in self.sums.iter_mut().zip(checksums.as_chunks::<BLOCK_CHECKSUM_BYTES>().0) {
            for (checksum, selectors) in checksums.as_chunks().0.iter().zip(&selectors) {
                add_checksum(sums, checksum, selectors);
            }
        }
    }

    /// Records a change to `target`, given one checksum for each block after the first `skipped_block_count`.
    pub fn add_pieces(&mut self, target: Target, skipped_block_count: usize, checksums: &[u8]) {
        let (selectors, checksums) = (self.get_selectors(target), checksums.as_chunks().0);
        for (sums, checksum) in self.sums[skipped_block_count..][..checksums.len()].iter_mut().zip(checksums) {
            add_checksum(sums, checksum, &selectors);
        }
    }

    /// `answers` holds the answers to the masks in order.
    pub fn verify_answers(&self, answers: &[u8]) -> Result<(), CheckFailure> {
        let actual = answers.as_chunks().0.iter().map(compute_checksum);
        let expected = (0..CHECK_QUERY_COUNT).flat_map(|index| self.sums.iter().map(move |sums| sums[index]));
        if actual.eq(expected) { Ok(()) } else { Err(CheckFailure) }
    }

    /// Returns all ones for each mask that selects an odd number of the planes in `target`. The masks repeat in every band.
    fn get_selectors(&self, target: Target) -> [u32; CHECK_QUERY_COUNT] {
        self.masks.each_ref().map(|mask| {
            let spans = mask.as_chunks::<SPAN_BYTES>().0;
            let planes = spans[target.span_index as usize % spans.len()].as_chunks().0.iter().enumerate();
            let planes = planes.filter(|(plane, _)| target.plane_mask >> plane & 1 == 1);
            let word = planes.fold(0, |sum, (_, word)| sum ^ u64::from_le_bytes(*word));
            ((word & target.row_mask).count_ones() & 1).wrapping_neg()
        })
    }
}

fn add_checksum(
    sums: &mut [u32; CHECK_QUERY_COUNT],
    checksum: &[u8; CHECKSUM_BYTES],
    selectors: &[u32; CHECK_QUERY_COUNT],
) {
    *sums = array::from_fn(|index| sums[index] ^ u32::from_le_bytes(*checksum) & selectors[index]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_set_of_eight_adjacent_rows_cancels_in_every_query() {
        for offset in 0..get_share_bytes(BAND_ROW_COUNT) {
            for rows in 1..=u8::MAX {
                assert!(CHECK_MASKS.iter().any(|share| (share[offset] & rows).count_ones() % 2 == 1));
            }
        }
    }
}
