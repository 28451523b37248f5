//! The loop nest around the register tile: block, Karatsuba form, Strassen product, strip, tile.

use super::{
    MatrixStep,
    layout::{add_sums_to_answers, get_strip_count},
    operands::prepare_operands,
    plan::Plan,
    tile::{PREFETCHES_PER_STEP, TileProduct, multiply_tile},
};
use crate::{
    Scratch,
    band::Band,
    instruction_set::x86::GfniInstructionSet,
    karatsuba::{FORM_COUNT, FORMS},
    prefetch::{AnswerPrefetcher, BandPrefetcher},
};

pub(super) fn scan_band<I: GfniInstructionSet>(
    isa: I,
    band: &Band,
    shares: &[&[u8]],
    answers: &mut [&mut [u8]],
    scratch: &mut Scratch,
) {
    let plan = Plan::new::<I>(band, shares.len());
    let operands = scratch.operands.reserve_slice(plan.get_operand_count());
    isa.run_vectorized(
        #[inline(always)]
        || prepare_operands(&plan, shares, operands, &mut scratch.tile),
    );

    let group_stride = FORM_COUNT * get_strip_count::<I>();
    let sums = scratch.sums.reserve_slice(plan.part_count * plan.group_count * group_stride);
    let packed_strip = scratch.tile.reserve_slice(plan.step_count);
    let tile_count = FORM_COUNT * plan.products.len() * plan.strip_count * plan.tiles.len();
    let (mut terms, mut outputs) = (Vec::new(), Vec::new());
    for block_index in 0..band.block_count {
        let prefetcher =
            &mut BandPrefetcher::new(band, block_index, tile_count * plan.step_count * PREFETCHES_PER_STEP);
        let mut answer_prefetcher = AnswerPrefetcher::new(answers, block_index, tile_count);
        for (form_index, form) in FORMS.iter().enumerate() {
            for (product_index, product) in plan.products.iter().enumerate() {
                for strip_index in 0..plan.strip_count {
                    let get_strip_index = |column_part: usize| column_part * plan.strip_count + strip_index;
                    terms.clear();
                    for &plane in *form {
                        let steps: &[MatrixStep<I::Vector>] = bytemuck::cast_slice(band.get_plane(block_index, plane));
                        terms.extend(product.matrix_terms.iter().map(|&(row_part, column_part)| {
                            &steps[(get_strip_index(column_part) * plan.part_count + row_part) * plan.step_count..]
                        }));
                    }
                    outputs.clear();
                    outputs.extend(product.outputs.iter().map(|output| {
                        let (query_part, column_part) = output.position;
                        let index_in_group = form_index * get_strip_count::<I>() + get_strip_index(column_part);
                        (query_part * plan.group_count * group_stride + index_in_group, output.is_first)
                    }));
                    for tile in &plan.tiles {
                        answer_prefetcher.prefetch_next();
                        let tile_product = TileProduct {
                            operands: &operands[plan.get_operand_range(form_index, product_index, tile)],
                            terms: if tile.start == 0 || terms.len() == 1 { &terms } else { &[] },
                            packed_strip,
                            sums: &mut sums[tile.start * group_stride..],
                            outputs: &outputs,
                            prefetcher,
                        };
                        multiply_tile(isa, tile.len(), tile_product);
                    }
                }
            }
        }
        isa.run_vectorized(
            #[inline(always)]
            || add_sums_to_answers(isa, sums, block_index, answers),
        );
    }
}
