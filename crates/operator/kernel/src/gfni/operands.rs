//! Transposition of shares into the operands that the inner loop broadcasts.

use std::{arch::x86_64::__m128i, ops::Range};

use bytemuck::Zeroable;

use super::{GROUP_SIZE, OperandStep, STEP_ROW_COUNT, layout::interleave_group};
use crate::{
    PLANE_COUNT, SHARE_GROUP_BYTES, SHARE_GROUP_ROW_COUNT, buffer::Buffer, instruction_set::x86::interleave_lane_bytes,
    prefetch::prefetch_offset, product::Product,
};

const STEPS_PER_WORD: usize = SHARE_GROUP_ROW_COUNT / STEP_ROW_COUNT;

/// The shares of a batch, ordered by form, tile, step and query group: the order in which the scan reads them.
pub(super) struct Operands<'a> {
    steps: &'a mut [OperandStep],
    group_count: usize,
    step_count: usize,
}

impl<'a> Operands<'a> {
    #[inline(always)]
    pub(super) fn new<P: Product>(shares: &[&[u8]], tiles: &[Range<usize>], buffer: &'a mut Buffer) -> Self {
        let group_count = shares.len().div_ceil(GROUP_SIZE);
        let step_count = shares[0].len() / SHARE_GROUP_BYTES * STEPS_PER_WORD;
        let mut operands =
            Self { steps: buffer.reserve_slice(P::FORMS.len() * group_count * step_count), group_count, step_count };
        for tile in tiles {
            operands.fill_tile::<P>(shares, tile);
        }
        operands
    }

    #[inline(always)]
    pub(super) fn get_tile(&self, form_index: usize, tile: &Range<usize>) -> &[OperandStep] {
        &self.steps[self.locate_tile(form_index, tile)]
    }

    #[inline(always)]
    fn locate_tile(&self, form_index: usize, tile: &Range<usize>) -> Range<usize> {
        let first_group = form_index * self.group_count;
        (first_group + tile.start) * self.step_count..(first_group + tile.end) * self.step_count
    }

    #[inline(always)]
    fn fill_tile<P: Product>(&mut self, shares: &[&[u8]], tile: &Range<usize>) {
        let plane_ranges: [_; PLANE_COUNT] = std::array::from_fn(|plane| {
            self.locate_tile(P::FORMS.iter().position(|form| *form == [plane]).expect("each plane is a form"), tile)
        });
        let [p0, p1, p2] = self.steps.get_disjoint_mut(plane_ranges.clone()).expect("forms do not overlap");
        for group_index in tile.clone() {
            let [group, next_group] = [get_group(shares, group_index), get_group(shares, group_index + 1)];
            transpose_group(group, next_group, group_index - tile.start, tile.len(), [p0, p1, p2]);
        }
        for (form_index, form) in P::FORMS.iter().enumerate() {
            let &&[left, right] = form else { continue };
            let ranges = [self.locate_tile(form_index, tile), plane_ranges[left].clone(), plane_ranges[right].clone()];
            let [sums, left, right] = self.steps.get_disjoint_mut(ranges).expect("forms do not overlap");
            for ((sum, left), right) in
                sums.as_flattened_mut().iter_mut().zip(left.as_flattened()).zip(right.as_flattened())
            {
                *sum = left ^ right;
            }
        }
    }
}

/// Returns the shares of a query group. Sums past the end of the batch are discarded, so any share can pad it.
#[inline(always)]
fn get_group<'a>(shares: &[&'a [u8]], group_index: usize) -> [&'a [u8]; GROUP_SIZE] {
    std::array::from_fn(|index| shares[(group_index * GROUP_SIZE + index).min(shares.len() - 1)])
}

/// Writes the steps of `group` to every `stride`-th element of `planes` from `first_index`. Prefetches `next_group`.
#[inline(always)]
fn transpose_group(
    group: [&[u8]; GROUP_SIZE],
    next_group: [&[u8]; GROUP_SIZE],
    first_index: usize,
    stride: usize,
    mut planes: [&mut [OperandStep]; PLANE_COUNT],
) {
    let word_count = group[0].len() / SHARE_GROUP_BYTES;
    let group = group.map(|share| &share.as_chunks::<SHARE_GROUP_BYTES>().0[..word_count]);
    for word_index in 0..word_count {
        if word_index % 2 == 0 {
            next_group.iter().for_each(|share| prefetch_offset(share, (word_index + 1) * SHARE_GROUP_BYTES - 1));
        }
        for (plane, output) in planes.iter_mut().enumerate() {
            let mut lanes = [__m128i::zeroed(); GROUP_SIZE];
            for (lane, share) in lanes.iter_mut().zip(&group) {
                *lane = bytemuck::cast([u64::from_le_bytes(share[word_index].as_chunks().0[plane]), 0]);
            }
            for (index, &lane) in interleave_group(lanes, interleave_lane_bytes)[..STEPS_PER_WORD].iter().enumerate() {
                output[first_index + (word_index * STEPS_PER_WORD + index) * stride] = bytemuck::cast(lane);
            }
        }
    }
}
