//! The kernel for CPUs with GFNI, where one instruction multiplies 8 queries by 8 rows by one column per vector byte.
//!
//! Terms: a *group* is 8 queries or 8 rows. A *step* is two row groups, one iteration of the inner loop. A *strip* is
//! two vectors wide. A *tile* is the query groups whose sums for one strip stay in registers; its *height* counts them.

mod layout;
mod operands;
mod scan;
mod tile;

use crate::{
    algorithm::{Algorithm, BlockScanner, Scan, Update},
    band::Band,
    instruction_set::x86::GfniInstructionSet,
    product::{Binary, Karatsuba},
    transpose::{BitTile, transpose_tile},
};

const GROUP_SIZE: usize = 8;
const STEP_ROW_COUNT: usize = 2 * GROUP_SIZE;

/// Above this, operands that miss the L2 cache cost more than a second read of the matrix.
const MAX_GROUP_COUNT: usize = 80;

/// One strip of one group: 8 rows of the matrix, or the sums of 8 queries.
type StripVectors<V> = [V; 2];
/// One strip of one step of the matrix.
type MatrixStep<V> = [StripVectors<V>; 2];
/// One strip of one form's product, by query group. The constant length makes the offsets of the output stage constant,
/// and the spare element spreads them over the cache sets.
type FormSums<V> = [StripVectors<V>; MAX_GROUP_COUNT + 1];
/// One step of one query group: a word per row group, whose byte `j` holds the share bits of query `j`.
type OperandStep = [u64; 2];

pub(crate) struct Gfni<I>(pub(crate) I);

impl<I: GfniInstructionSet> Algorithm for Gfni<I> {
    fn get_strip_width(&self) -> usize {
        crate::PLANE_BYTES / layout::get_strip_count::<I>()
    }

    fn get_max_batch_size(&self) -> usize {
        MAX_GROUP_COUNT * GROUP_SIZE
    }

    fn apply_update(&self, band: &mut Band, update: &Update) {
        self.0.run_vectorized(
            #[inline(always)]
            || layout::apply_update(self.0, band, update),
        );
    }

    fn transpose_tile(&self, tile: &mut BitTile) {
        transpose_tile(self.0, tile);
    }

    fn start_mask_scan<'a>(&'a self, scan: Scan<'a, '_>) -> BlockScanner<'a> {
        scan::start_scan::<I, Binary>(self.0, scan)
    }

    fn start_share_scan<'a>(&'a self, scan: Scan<'a, '_>) -> BlockScanner<'a> {
        scan::start_scan::<I, Karatsuba>(self.0, scan)
    }
}
