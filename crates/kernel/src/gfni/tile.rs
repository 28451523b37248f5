//! The inner loop: one tile of queries times one strip of the matrix.

use bytemuck::Zeroable;

use super::{MatrixStep, OperandStep, StripVectors, layout::get_strip_count};
use crate::{instruction_set::x86::GfniInstructionSet, karatsuba::FORM_COUNT, prefetch::BandPrefetcher};

pub(super) struct TileProduct<'a, V> {
    pub(super) operands: &'a [OperandStep],
    /// The strips whose sum is the matrix operand. If there are none, the operand is `packed_strip`.
    pub(super) terms: &'a [&'a [MatrixStep<V>]],
    /// Receives the sum of `terms` if there are several, for use by the following tiles.
    pub(super) packed_strip: &'a mut [MatrixStep<V>],
    /// Ordered by query group, form and strip.
    pub(super) sums: &'a mut [StripVectors<V>],
    /// For each output, the index in `sums` for the tile's first query group, and whether to overwrite or to add.
    pub(super) outputs: &'a [(usize, bool)],
    pub(super) prefetcher: &'a mut BandPrefetcher,
}

/// The calls of [`BandPrefetcher::prefetch_next`] in one step. With one tile, a step consumes two new cache lines.
pub(super) const PREFETCHES_PER_STEP: usize = 2;

/// Runs the loop that is specialized for `height` and for the number of terms.
#[inline(always)]
pub(super) fn multiply_tile<I: GfniInstructionSet>(isa: I, height: usize, product: TileProduct<I::Vector>) {
    macro_rules! dispatch_height {
        ($($height:literal)+) => {
            match height {
                $($height if const { $height <= I::MAX_TILE_HEIGHT } => dispatch_terms!($height, 0 1 2 4 8),)+
                _ => unreachable!("tile height {height} is out of range"),
            }
        };
    }
    macro_rules! dispatch_terms {
        ($height:literal, $($term_count:literal)+) => {
            match product.terms.len() {
                $($term_count => isa.run_vectorized(#[inline(always)] || run_loop::<I, $height, $term_count>(isa, product)),)+
                term_count => unreachable!("no product has {term_count} terms"),
            }
        };
    }
    dispatch_height!(1 2 3 4 5 6 7 8 9 10 11 12)
}

#[inline(always)]
fn run_loop<I: GfniInstructionSet, const HEIGHT: usize, const TERM_COUNT: usize>(
    isa: I,
    product: TileProduct<I::Vector>,
) {
    let operands = product.operands.as_chunks::<HEIGHT>().0;
    // Equal lengths let the compiler remove all bounds checks from the loop.
    let step_count = operands.len();
    let packed_strip = &mut product.packed_strip[..step_count];
    let mut terms = [&[][..]; TERM_COUNT];
    for (index, term) in terms.iter_mut().enumerate() {
        *term = &product.terms[index][..step_count];
    }
    let mut prefetcher = *product.prefetcher;
    let mut sums = [StripVectors::<I::Vector>::zeroed(); HEIGHT];
    for step_index in 0..step_count {
        for _ in 0..PREFETCHES_PER_STEP {
            prefetcher.prefetch_next();
        }
        let mut rows = if let Some(term) = terms.first() { term[step_index] } else { packed_strip[step_index] };
        if TERM_COUNT > 1 {
            for term in &terms[1..] {
                rows = [xor_strips(isa, rows[0], term[step_index][0]), xor_strips(isa, rows[1], term[step_index][1])];
            }
            packed_strip[step_index] = rows;
        }
        for (sums, words) in sums.iter_mut().zip(&operands[step_index]) {
            let (even, odd) = (isa.broadcast_word(words[0]), isa.broadcast_word(words[1]));
            *sums = [
                isa.xor3(sums[0], isa.multiply_bits(even, rows[0][0]), isa.multiply_bits(odd, rows[1][0])),
                isa.xor3(sums[1], isa.multiply_bits(even, rows[0][1]), isa.multiply_bits(odd, rows[1][1])),
            ];
        }
    }
    *product.prefetcher = prefetcher;

    let stride = FORM_COUNT * get_strip_count::<I>();
    for &(first_index, is_first) in product.outputs {
        let targets = &mut product.sums[first_index..][..=(HEIGHT - 1) * stride];
        for (index, &sum) in sums.iter().enumerate() {
            targets[index * stride] = if is_first { sum } else { xor_strips(isa, targets[index * stride], sum) };
        }
    }
}

#[inline(always)]
fn xor_strips<I: GfniInstructionSet>(
    isa: I,
    left: StripVectors<I::Vector>,
    right: StripVectors<I::Vector>,
) -> StripVectors<I::Vector> {
    [isa.xor(left[0], right[0]), isa.xor(left[1], right[1])]
}
