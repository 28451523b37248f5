//! The loop nest around the register tile: block, strip, Karatsuba form, tile.

use super::{
    FormSums, GROUP_SIZE, MatrixStep, STEP_ROW_COUNT,
    layout::{add_sums_to_answers, get_strip_count},
    operands::Operands,
    tile::{multiply_tile, split_into_tiles},
};
use crate::{
    BLOCK_BYTES, PLANE_COUNT,
    algorithm::Scratch,
    band::Band,
    instruction_set::x86::GfniInstructionSet,
    karatsuba::{FORM_COUNT, FORMS},
    prefetch::BandPrefetcher,
};

pub(super) fn scan_band<I: GfniInstructionSet>(
    isa: I,
    band: &Band,
    shares: &[&[u8]],
    answers: &mut [&mut [u8]],
    scratch: &mut Scratch,
) {
    let (group_count, step_count) = (shares.len().div_ceil(GROUP_SIZE), band.row_count / STEP_ROW_COUNT);
    let strip_count = get_strip_count::<I>();
    let tiles = split_into_tiles::<I>(group_count);
    let operands = isa.run_vectorized(
        #[inline(always)]
        || Operands::new(shares, &tiles, &mut scratch.operands),
    );
    let sums: &mut [FormSums<I::Vector>] = scratch.sums.reserve_slice(strip_count * FORM_COUNT);
    let block_step_count = strip_count * FORM_COUNT * tiles.len() * step_count;
    // Two of a strip's three planes have been read just after a sixth of its work.
    let prefetch_distance = band.row_count * BLOCK_BYTES / strip_count / 2;
    for block_index in 0..band.block_count {
        let block: &[MatrixStep<I::Vector>] = bytemuck::cast_slice(band.get_block(block_index));
        let mut prefetcher = BandPrefetcher::new(band, block_index, prefetch_distance, block_step_count);
        for (strip, sums) in block.chunks_exact(PLANE_COUNT * step_count).zip(sums.chunks_exact_mut(FORM_COUNT)) {
            for (form_index, sums) in sums.iter_mut().enumerate() {
                for tile in &tiles {
                    let operands = operands.get_tile(form_index, tile);
                    multiply_tile(isa, operands, strip, FORMS[form_index], &mut sums[tile.clone()], &mut prefetcher);
                }
            }
        }
        isa.run_vectorized(
            #[inline(always)]
            || add_sums_to_answers(isa, sums, block_index, answers),
        );
    }
}
