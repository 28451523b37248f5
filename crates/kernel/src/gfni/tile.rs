//! The inner loop: one tile of queries times one strip of the matrix.

use arrayvec::ArrayVec;
use bytemuck::Zeroable;

use super::{MatrixStep, OperandStep, StripVectors, strassen::MAX_LEVEL_COUNT};
use crate::{instruction_set::x86::GfniInstructionSet, prefetch::BandPrefetcher};

/// The indices in `block` of the strips whose sum is the matrix operand. If there are several, their sum is also
/// written to `packed_strip`. If there are none, the operand is `packed_strip`.
pub(super) type Terms = ArrayVec<usize, { 2 << MAX_LEVEL_COUNT }>;
/// The indices in `sums` that receive the product, each with a flag to overwrite instead of adding.
pub(super) type Outputs = ArrayVec<(usize, bool), { 1 << MAX_LEVEL_COUNT }>;

pub(super) struct TileBuffers<'a, V> {
    pub(super) block: &'a [MatrixStep<V>],
    pub(super) operands: &'a [OperandStep],
    /// Its length is the number of steps of each product.
    pub(super) packed_strip: &'a mut [MatrixStep<V>],
    pub(super) sums: &'a mut [StripVectors<V>],
    pub(super) prefetcher: BandPrefetcher,
}

/// One run of the inner loop, specialized for the tile's height and the number of terms.
pub(super) struct TileProduct<I: GfniInstructionSet> {
    run_loop: fn(I, &Self, &mut TileBuffers<I::Vector>),
    first_operand: usize,
    terms: Terms,
    outputs: Outputs,
}

impl<I: GfniInstructionSet> TileProduct<I> {
    #[inline]
    pub(super) fn new(height: usize, first_operand: usize, terms: Terms, outputs: Outputs) -> Self {
        macro_rules! select_height {
            ($($height:literal)+) => {
                match height {
                    $($height if const { $height <= I::MAX_TILE_HEIGHT } => select_term_count!($height, 0 1 2 4 8),)+
                    _ => unreachable!("tile height {height} is out of range"),
                }
            };
        }
        macro_rules! select_term_count {
            ($height:literal, $($term_count:literal)+) => {
                match terms.len() {
                    $($term_count => run_vectorized_loop::<I, $height, $term_count>,)+
                    term_count => unreachable!("no product has {term_count} terms"),
                }
            };
        }
        Self { run_loop: select_height!(1 2 3 4 5 6 7 8 9 10 11 12), first_operand, terms, outputs }
    }

    #[inline]
    pub(super) fn multiply(&self, isa: I, buffers: &mut TileBuffers<I::Vector>) {
        (self.run_loop)(isa, self, buffers);
    }
}

fn run_vectorized_loop<I: GfniInstructionSet, const HEIGHT: usize, const TERM_COUNT: usize>(
    isa: I,
    product: &TileProduct<I>,
    buffers: &mut TileBuffers<I::Vector>,
) {
    isa.run_vectorized(
        #[inline(always)]
        move || run_loop::<I, HEIGHT, TERM_COUNT>(isa, product, buffers),
    );
}

#[inline(always)]
fn run_loop<I: GfniInstructionSet, const HEIGHT: usize, const TERM_COUNT: usize>(
    isa: I,
    product: &TileProduct<I>,
    buffers: &mut TileBuffers<I::Vector>,
) {
    // Equal lengths let the compiler remove all bounds checks from the loop.
    let packed_strip = &mut *buffers.packed_strip;
    let step_count = packed_strip.len();
    let operands = &buffers.operands[product.first_operand..].as_chunks::<HEIGHT>().0[..step_count];
    let mut terms = [&[][..]; TERM_COUNT];
    for (index, term) in terms.iter_mut().enumerate() {
        *term = &buffers.block[product.terms[index]..][..step_count];
    }
    let mut prefetcher = buffers.prefetcher;
    let mut sums = [StripVectors::<I::Vector>::zeroed(); HEIGHT];
    for step_index in 0..step_count {
        prefetcher.prefetch_next();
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
    buffers.prefetcher = prefetcher;

    for &(first_index, is_first) in &product.outputs {
        for (target, &sum) in buffers.sums[first_index..][..HEIGHT].iter_mut().zip(&sums) {
            *target = if is_first { sum } else { xor_strips(isa, *target, sum) };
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
