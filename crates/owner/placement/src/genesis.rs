//! The layout of a new matrix, at genesis or in a relayout.

use tpir_table::{Directory, Geometry, Hash, MatrixId, MatrixSize};

use crate::PlacementError;
use crate::growth::{Dimensions, GENESIS_SATURATION, MAX_UNPLACED_COUNT};
use crate::layout::Layout;
use crate::rebalance::{Overflow, Rebalancer};
use crate::row::Item;

/// Each record belongs to row [`Directory::locate_variable_time`] of its key, and no row overflows.
#[derive(Clone, Debug)]
pub struct MatrixLayout {
    pub geometry: Geometry,
    pub size: MatrixSize,
    pub directory: Directory,
}

/// Lays out `items`, which were created with `seed` from valid records with distinct keys.
///
/// `seed` should be random. `row_bytes` overrides the automatic row width.
pub fn plan_matrix(
    matrix: MatrixId,
    seed: Hash,
    items: &[Item],
    row_bytes: Option<u32>,
) -> Result<MatrixLayout, PlacementError> {
    let record_bytes = items.iter().map(|item| u64::from(item.byte_count)).sum();
    let largest_record_bytes = items.iter().map(|item| item.byte_count).max().unwrap_or(0);
    let size = MatrixSize { matrix, record_count: items.len() as u64, record_bytes, largest_record_bytes };
    let mut geometry = Geometry::choose(size, row_bytes)?;
    let mut attempt_count = 0;
    loop {
        let Geometry { row_block_count, .. } = geometry;
        let row_count = geometry.row_count() as u32;
        geometry = match place_items(items, Layout::new(row_count, row_block_count)) {
            Ok(layout) if row_bytes.is_none() || layout.estimate_unplaced_count() <= MAX_UNPLACED_COUNT => {
                return Ok(MatrixLayout { geometry, size, directory: layout.build_directory(seed) });
            }
            Err(Overflow::ProbesExhausted(_)) if row_bytes.is_none() => {
                let wider_block_count =
                    Dimensions { row_count, row_block_count, is_width_fixed: false }.widen_rows()?.row_block_count;
                Geometry::from_min_row_count(size.estimate_row_count(wider_block_count), wider_block_count)
            }
            // Steps start at 0.5% and lengthen, since the estimate is either close or far off.
            _ => Geometry::from_min_row_count(
                row_count + (row_count * (2 + attempt_count)).div_ceil(400),
                row_block_count,
            ),
        };
        geometry.validate().map_err(|_| PlacementError::TableFull)?;
        attempt_count += 1;
    }
}

fn place_items(items: &[Item], layout: Layout) -> Result<Layout, Overflow> {
    let mut rebalancer = Rebalancer::new(layout, GENESIS_SATURATION);
    items.iter().try_for_each(|&item| rebalancer.add_item(item))?;
    rebalancer.lower_separators()?;
    rebalancer.check_saturation()?;
    let mut layout = rebalancer.layout;
    for row_index in 0..layout.row_count() {
        layout.set_separator(row_index, layout.get_row(row_index).round_separator());
    }
    Ok(layout)
}
