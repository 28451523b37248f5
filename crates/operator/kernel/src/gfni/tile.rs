//! The inner loop: one tile of queries times one strip of the matrix.

use std::ops::Range;

use bytemuck::Zeroable;

use super::{MatrixStep, OperandStep, StripVectors};
use crate::{
    PLANE_COUNT, buffer::CACHE_LINE_BYTES, instruction_set::x86::GfniInstructionSet, prefetch::BandPrefetcher,
};

/// Returns the query groups of each tile. Heights differ by at most one.
pub(super) fn split_into_tiles<I: GfniInstructionSet>(group_count: usize) -> Vec<Range<usize>> {
    let tile_count = group_count.div_ceil(I::MAX_TILE_HEIGHT);
    (0..tile_count).map(|index| index * group_count / tile_count..(index + 1) * group_count / tile_count).collect()
}

/// Sets `sums`, one per query group, to the product of `operands` and the sum of the planes `form` of `strip`.
#[inline(always)]
pub(super) fn multiply_tile<I: GfniInstructionSet>(
    isa: I,
    operands: &[OperandStep],
    strip: &[MatrixStep<I::Vector>],
    form: &[usize],
    sums: &mut [StripVectors<I::Vector>],
    prefetcher: &mut BandPrefetcher,
) {
    macro_rules! dispatch {
        ($($height:literal)+) => {
            match (sums.len(), form.len()) {
                $(
                    ($height, 1) if const { $height <= I::MAX_TILE_HEIGHT } => dispatch!($height, false),
                    ($height, 2) if const { $height <= I::MAX_TILE_HEIGHT } => dispatch!($height, true),
                )+
                (height, plane_count) => unreachable!("no loop for height {height} and {plane_count} planes"),
            }
        };
        ($height:literal, $has_two_planes:literal) => {
            isa.run_vectorized(
                #[inline(always)]
                || run_loop::<I, $height, $has_two_planes>(isa, operands, strip, form, sums, prefetcher),
            )
        };
    }
    dispatch!(1 2 3 4 5 6 7 8 9 10 11 12)
}

#[inline(always)]
fn run_loop<I: GfniInstructionSet, const HEIGHT: usize, const HAS_TWO_PLANES: bool>(
    isa: I,
    operands: &[OperandStep],
    strip: &[MatrixStep<I::Vector>],
    form: &[usize],
    output: &mut [StripVectors<I::Vector>],
    prefetcher: &mut BandPrefetcher,
) {
    // Equal lengths let the compiler remove all bounds checks from the loop.
    let step_count = strip.len() / PLANE_COUNT;
    let operands = &operands.as_chunks::<HEIGHT>().0[..step_count];
    let first_plane = &strip[form[0] * step_count..][..step_count];
    let last_plane = &strip[form[form.len() - 1] * step_count..][..step_count];
    // Local copies stay in registers.
    let mut local_prefetcher = *prefetcher;
    let mut sums = [StripVectors::<I::Vector>::zeroed(); HEIGHT];
    for step_index in 0..step_count {
        // With a single tile of masks, each step consumes new cache lines.
        local_prefetcher.prefetch_next(if HAS_TWO_PLANES {
            2
        } else {
            size_of::<MatrixStep<I::Vector>>() / CACHE_LINE_BYTES
        });
        let mut rows = first_plane[step_index];
        if HAS_TWO_PLANES {
            for (sum, &term) in rows.as_flattened_mut().iter_mut().zip(last_plane[step_index].as_flattened()) {
                *sum = isa.xor(*sum, term);
            }
        }
        for (sums, words) in sums.iter_mut().zip(&operands[step_index]) {
            let (even, odd) = (isa.broadcast_word(words[0]), isa.broadcast_word(words[1]));
            *sums = [
                isa.xor3(sums[0], isa.multiply_bits(even, rows[0][0]), isa.multiply_bits(odd, rows[1][0])),
                isa.xor3(sums[1], isa.multiply_bits(even, rows[0][1]), isa.multiply_bits(odd, rows[1][1])),
            ];
        }
    }
    *prefetcher = local_prefetcher;
    output.copy_from_slice(&sums);
}
