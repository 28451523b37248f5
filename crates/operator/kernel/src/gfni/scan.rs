//! The loop nest around the register tile: block, strip, form, tile.

use super::{
    FormSums, GROUP_SIZE, MatrixStep, STEP_ROW_COUNT,
    layout::{add_sums_to_answers, get_strip_count},
    operands::Operands,
    tile::{multiply_tile, split_into_tiles},
};
use crate::{
    BLOCK_BYTES, PLANE_COUNT,
    algorithm::{BlockScanner, Scan},
    instruction_set::x86::GfniInstructionSet,
    prefetch::BandPrefetcher,
    product::Product,
};

pub(super) fn start_scan<'a, I: GfniInstructionSet + 'a, P: Product>(isa: I, scan: Scan<'a, '_>) -> BlockScanner<'a> {
    let Scan { band, shares, answers, buffers } = scan;
    let (group_count, step_count) = (shares.len().div_ceil(GROUP_SIZE), band.row_count / STEP_ROW_COUNT);
    let (strip_count, form_count) = (get_strip_count::<I>(), P::FORMS.len());
    let tiles = split_into_tiles::<I>(group_count);
    let operands = isa.run_vectorized(
        #[inline(always)]
        || Operands::new::<P>(shares, &tiles, &mut buffers.operands),
    );
    let sums: &mut [FormSums<I::Vector>] = buffers.sums.reserve_slice(strip_count * form_count);
    let block_step_count = strip_count * form_count * tiles.len() * step_count;
    // Karatsuba has read two of a strip's three planes just after a sixth of its work.
    let prefetch_distance = band.row_count * BLOCK_BYTES / strip_count / 2;
    Box::new(move |block_index| {
        let block: &[MatrixStep<I::Vector>] = bytemuck::cast_slice(band.get_block(block_index));
        let mut prefetcher = BandPrefetcher::new(band, block_index, prefetch_distance, block_step_count);
        for (strip, sums) in block.chunks_exact(PLANE_COUNT * step_count).zip(sums.chunks_exact_mut(form_count)) {
            for (form_index, (sums, form)) in sums.iter_mut().zip(P::FORMS).enumerate() {
                for tile in &tiles {
                    let operands = operands.get_tile(form_index, tile);
                    multiply_tile(isa, operands, strip, form, &mut sums[tile.clone()], &mut prefetcher);
                }
            }
        }
        isa.run_vectorized(
            #[inline(always)]
            || add_sums_to_answers::<I, P>(isa, sums, block_index, answers),
        );
    })
}
