//! The division of one call's work into Strassen products and register tiles.

use std::ops::Range;

use super::{
    GROUP_SIZE, STEP_ROW_COUNT,
    layout::get_strip_count,
    strassen::{Product, get_products},
};
use crate::{band::Band, instruction_set::x86::GfniInstructionSet, karatsuba::FORM_COUNT};

/// Queries, rows and columns are each split into `part_count` equal parts. The other counts are those of one part.
pub(super) struct Plan {
    pub(super) products: &'static [Product],
    pub(super) part_count: usize,
    pub(super) group_count: usize,
    pub(super) step_count: usize,
    pub(super) panel_count: usize,
    /// The query groups of each tile.
    pub(super) tiles: Vec<Range<usize>>,
}

impl Plan {
    pub(super) fn new<I: GfniInstructionSet>(band: &Band, batch_size: usize) -> Self {
        let level_count = choose_level_count(band, batch_size);
        let part_count = 1 << level_count;
        let group_count = batch_size.div_ceil(GROUP_SIZE * part_count);
        let tile_count = group_count.div_ceil(I::MAX_TILE_HEIGHT);
        let get_boundary = |tile_index: usize| (tile_index * group_count).div_ceil(tile_count);
        Self {
            products: get_products(level_count),
            part_count,
            group_count,
            step_count: band.row_count / STEP_ROW_COUNT / part_count,
            panel_count: get_strip_count::<I>() / part_count,
            tiles: (0..tile_count).map(|index| get_boundary(index)..get_boundary(index + 1)).collect(),
        }
    }

    pub(super) fn get_operand_count(&self) -> usize {
        FORM_COUNT * self.products.len() * self.group_count * self.step_count
    }

    /// Locates the operands of one tile of one product, which are ordered by step and then by query group.
    #[inline]
    pub(super) fn get_operand_range(
        &self,
        form_index: usize,
        product_index: usize,
        tile: &Range<usize>,
    ) -> Range<usize> {
        let first_group = (form_index * self.products.len() + product_index) * self.group_count;
        (first_group + tile.start) * self.step_count..(first_group + tile.end) * self.step_count
    }
}

fn choose_level_count(band: &Band, batch_size: usize) -> usize {
    let level_count = usize::from(batch_size >= 768 && band.row_count >= 2048 && band.block_count >= 8);
    level_count.min((band.row_count / STEP_ROW_COUNT).trailing_zeros() as usize)
}
