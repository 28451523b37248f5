//! The loop nest around the register tile: block, panel, Karatsuba form, Strassen product, tile.

use super::{
    layout::{add_sums_to_answers, get_strip_count},
    operands::prepare_operands,
    plan::Plan,
    tile::{TileBuffers, TileProduct},
};
use crate::{
    BLOCK_BYTES, PLANE_COUNT, Scratch,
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
    let plan = Plan::new::<I>(band, shares.len());
    let operands = scratch.operands.reserve_slice(plan.get_operand_count());
    isa.run_vectorized(
        #[inline(always)]
        || prepare_operands(&plan, shares, operands, &mut scratch.tile),
    );

    let sums = scratch.sums.reserve_slice(get_strip_count::<I>() * FORM_COUNT * plan.part_count * plan.group_count);
    let packed_strip = scratch.tile.reserve_slice(plan.step_count);
    let tile_products = list_tile_products::<I>(&plan);
    let prefetch_distance = band.row_count * BLOCK_BYTES / plan.panel_count * 2 + 2 * plan.part_count / 8;
    for block_index in 0..band.block_count {
        let block = bytemuck::cast_slice(band.get_block(block_index));
        let prefetcher =
            BandPrefetcher::new(band, block_index, prefetch_distance, tile_products.len() * plan.step_count);
        let mut buffers = TileBuffers { block, operands, packed_strip, sums, prefetcher };
        tile_products.iter().for_each(|product| product.multiply(isa, &mut buffers));
        isa.run_vectorized(
            #[inline(always)]
            || add_sums_to_answers(isa, sums, block_index, answers),
        );
    }
}

/// Lists the work of one block, which is the same for all blocks.
fn list_tile_products<I: GfniInstructionSet>(plan: &Plan) -> Vec<TileProduct<I>> {
    let mut tile_products = Vec::with_capacity(plan.panel_count * FORM_COUNT * plan.products.len() * plan.tiles.len());
    for first_strip in (0..get_strip_count::<I>()).step_by(plan.part_count) {
        for (form_index, form) in FORMS.iter().enumerate() {
            for (product_index, product) in plan.products.iter().enumerate() {
                let mut terms = arrayvec::ArrayVec::new();
                for plane in *form {
                    for (row_part, column_part) in &product.matrix_terms {
                        let plane_index = (first_strip + column_part) * PLANE_COUNT + plane;
                        terms.push((plane_index * plan.part_count + row_part) * plan.step_count);
                    }
                }
                for tile in &plan.tiles {
                    let outputs = product.outputs.iter().map(|output| {
                        let (query_part, column_part) = output.position;
                        let part_index =
                            ((first_strip + column_part) * FORM_COUNT + form_index) * plan.part_count + query_part;
                        (part_index * plan.group_count + tile.start, output.is_first)
                    });
                    let first_operand = plan.get_operand_range(form_index, product_index, tile).start;
                    tile_products.push(TileProduct::new(tile.len(), first_operand, terms.clone(), outputs.collect()));
                    if terms.len() > 1 {
                        terms.clear();
                    }
                }
            }
        }
    }
    tile_products
}
