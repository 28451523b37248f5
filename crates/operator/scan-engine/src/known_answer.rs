//! Secret queries, and the checksums of their answers.

use std::array;
use std::sync::{Arc, LazyLock};

use rand::{Rng, RngExt};
use tpir_kernel::BAND_ROW_COUNT;
use tpir_pir::{PLANE_COUNT, SPAN_BYTES, SPAN_GROUP_COUNT};
use tpir_protocol::feed::{BLOCK_CHECKSUM_BYTES, CHECKSUM_BYTES};
use tpir_protocol::feed_checksum::compute_checksum;

use crate::update::Target;

pub(crate) const CHECK_QUERY_COUNT: usize = 8;

/// Each byte of a mask selects one plane of eight rows. The bytes at one offset in the eight masks are
/// linearly independent, so no error in one plane of those rows cancels in all answers. The GFNI kernels store
/// eight rows in each byte of the matrix. The selectors of one row's planes are independent too, because an error in a
/// delta reaches up to three planes.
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
    let spans = Vec::from_iter((0..row_count.div_ceil(SPAN_GROUP_COUNT)).map(|_| {
        let bases: [_; SPAN_BYTES / PLANE_COUNT] = array::from_fn(|_| generate_plane_bases(&mut rand::rng()));
        array::from_fn::<_, PLANE_COUNT, _>(|plane| bases.map(|planes| planes[plane]))
    }));
    let bases = spans.as_flattened().as_flattened();
    Arc::new(array::from_fn(|query_index| bases.iter().map(|basis| basis[query_index]).collect()))
}

/// Returns a basis for each plane of eight rows, such that no sum of one row's planes is zero in every mask.
fn generate_plane_bases(rng: &mut impl Rng) -> [[u8; CHECK_QUERY_COUNT]; PLANE_COUNT] {
    loop {
        let bases = array::from_fn(|_| generate_basis(rng));
        let find_selected_rows = |plane_mask: usize| {
            let planes = (0..PLANE_COUNT).filter(|plane| plane_mask >> plane & 1 == 1);
            let sum_planes = |query_index: usize| planes.clone().fold(0, |sum, plane| sum ^ bases[plane][query_index]);
            (0..CHECK_QUERY_COUNT).fold(0, |rows, query_index| rows | sum_planes(query_index))
        };
        if (1..1 << PLANE_COUNT).all(|plane_mask| find_selected_rows(plane_mask) == u8::MAX) {
            return bases;
        }
    }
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
    pub fn get_selectors(&self, target: Target) -> [u32; CHECK_QUERY_COUNT] {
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

    #[test]
    fn no_set_of_planes_of_one_row_cancels_in_every_query() {
        let known_answers = KnownAnswers::default();
        for (row_index, plane_mask) in (0..BAND_ROW_COUNT).flat_map(|index| (1..8).map(move |mask| (index, mask))) {
            assert_ne!(known_answers.get_selectors(Target::new(row_index, 1, plane_mask)), [0; CHECK_QUERY_COUNT]);
        }
    }
}
