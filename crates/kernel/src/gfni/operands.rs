//! Transposition of shares into the operands that the inner loop broadcasts.

use std::arch::x86_64::__m128i;

use bytemuck::Zeroable;

use super::{GROUP_SIZE, OperandStep, STEP_ROW_COUNT, layout::interleave_group, plan::Plan};
use crate::{
    PLANE_COUNT, SHARE_GROUP_BYTES, SHARE_GROUP_ROW_COUNT, buffer::Buffer, instruction_set::x86::interleave_lane_bytes,
    karatsuba::FORMS, prefetch::prefetch_bytes,
};

const STEPS_PER_WORD: usize = SHARE_GROUP_ROW_COUNT / STEP_ROW_COUNT;

/// Fills `operands` with the share sums of every form and product of `plan`.
#[inline(always)]
pub(super) fn prepare_operands(plan: &Plan, shares: &[&[u8]], operands: &mut [OperandStep], buffer: &mut Buffer) {
    let padded_step_count = (plan.part_count * plan.step_count).next_multiple_of(STEPS_PER_WORD);
    for tile in &plan.tiles {
        // Ordered by query part, plane, step and query group.
        let plane_length = padded_step_count * tile.len();
        let planes = buffer.reserve_slice(plan.part_count * PLANE_COUNT * plane_length);
        for (query_part, planes) in planes.chunks_exact_mut(PLANE_COUNT * plane_length).enumerate() {
            for group_index in tile.clone() {
                // The sums of queries past the end of the batch are discarded, so any share can pad it.
                let first_query = (query_part * plan.group_count + group_index) * GROUP_SIZE;
                let get_share = |index: usize| shares[(first_query + index).min(shares.len() - 1)];
                (GROUP_SIZE..2 * GROUP_SIZE).map(get_share).for_each(prefetch_bytes);
                transpose_group(std::array::from_fn(get_share), tile.len(), &mut planes[group_index - tile.start..]);
            }
        }
        for (form_index, form) in FORMS.iter().enumerate() {
            for (product_index, product) in plan.products.iter().enumerate() {
                let sums = &mut operands[plan.get_operand_range(form_index, product_index, tile)];
                sums.fill([0; 2]);
                for plane in *form {
                    for (query_part, row_part) in &product.share_terms {
                        let term = &planes[(query_part * PLANE_COUNT + plane) * plane_length + row_part * sums.len()..];
                        for (sum, word) in sums.as_flattened_mut().iter_mut().zip(term.as_flattened()) {
                            *sum ^= word;
                        }
                    }
                }
            }
        }
    }
}

/// Writes the steps of one query group, plane after plane, to every `stride`-th element of `output`.
#[inline(always)]
fn transpose_group(shares: [&[u8]; GROUP_SIZE], stride: usize, output: &mut [OperandStep]) {
    let word_count = shares[0].len() / SHARE_GROUP_BYTES;
    let shares = shares.map(|share| &share.as_chunks::<SHARE_GROUP_BYTES>().0[..word_count]);
    for word_index in 0..word_count {
        for plane in 0..PLANE_COUNT {
            let mut lanes = [__m128i::zeroed(); GROUP_SIZE];
            for (lane, share) in lanes.iter_mut().zip(&shares) {
                *lane = bytemuck::cast([u64::from_le_bytes(share[word_index].as_chunks().0[plane]), 0]);
            }
            let first_step = (plane * word_count + word_index) * STEPS_PER_WORD;
            for (index, &lane) in interleave_group(lanes, interleave_lane_bytes)[..STEPS_PER_WORD].iter().enumerate() {
                output[(first_step + index) * stride] = bytemuck::cast(lane);
            }
        }
    }
}
