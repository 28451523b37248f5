//! Bands on a device with their known answers, and the bands of the newest version.

use tpir_device::{BAND_ROW_COUNT, BandId, DeviceError, DeviceMatrix, PieceUpdate};
use tpir_pir::{BLOCK_BYTES, PLANE_BYTES, PLANE_COUNT};
use tpir_protocol::feed::{BLOCK_CHECKSUM_BYTES, CHECKSUM_BYTES, Shard};

use crate::known_answer::KnownAnswers;
use crate::part::has_proof;
use crate::proof::TIER_BLOCK_COUNT;
use crate::update::{ChecksumDelta, Delta, InitialRows, PieceDelta, Target};

/// Returns the number of blocks that precede the shard's own in a device row.
pub(super) fn count_tier_blocks(shard: Shard) -> usize {
    if has_proof(shard) { TIER_BLOCK_COUNT } else { 0 }
}

pub(super) struct CheckedBand {
    pub id: BandId,
    pub known_answers: KnownAnswers,
}

impl CheckedBand {
    pub fn new(matrix: &mut dyn DeviceMatrix, block_count: usize) -> Result<Self, DeviceError> {
        Ok(Self { id: matrix.add_band()?, known_answers: KnownAnswers::with_own_masks(BAND_ROW_COUNT, block_count) })
    }

    /// Returns the update that adds `delta`, whose blocks start at `first_block_index`, to `target` of this band.
    pub fn create_update<'a>(
        &self,
        target: Target,
        first_block_index: usize,
        delta: &'a PieceDelta,
    ) -> PieceUpdate<'a> {
        let row_indices = target.get_row_indices();
        let first_row_index = row_indices.start % BAND_ROW_COUNT;
        PieceUpdate {
            band: self.id,
            row_indices: first_row_index..first_row_index + row_indices.len(),
            plane_mask: target.plane_mask,
            first_block_index: first_block_index + delta.skipped_block_count,
            pieces: &delta.items,
        }
    }

    /// The counterpart of [`Self::create_update`] for the known answers.
    pub fn add_checksums(&mut self, target: Target, first_block_index: usize, delta: &ChecksumDelta) {
        self.known_answers.add_pieces(target, first_block_index + delta.skipped_block_count, &delta.items);
    }
}

/// The rows of the newest version.
#[derive(Default)]
pub(super) struct RowBands {
    pub bands: Vec<CheckedBand>,
    /// The sum of the bands' known answers, as of the last [`Self::sum_known_answers`].
    pub known_answers: KnownAnswers,
}

impl RowBands {
    /// Returns whether equal errors in `target`, and in `slot` of `band`, would cancel in a pass over both.
    pub fn cancels_errors(&self, target: Target, band: &CheckedBand, slot: Target) -> bool {
        self.bands[get_band_index(target)].known_answers.get_selectors(target) == band.known_answers.get_selectors(slot)
    }

    /// `matrix` must already have `block_count` blocks.
    pub fn grow(
        &mut self,
        matrix: &mut dyn DeviceMatrix,
        row_count: usize,
        block_count: usize,
    ) -> Result<(), DeviceError> {
        self.known_answers.grow(block_count);
        self.bands.iter_mut().for_each(|band| band.known_answers.grow(block_count));
        while self.bands.len() * BAND_ROW_COUNT < row_count {
            self.bands.push(CheckedBand::new(matrix, block_count)?);
        }
        Ok(())
    }

    /// Applies the deltas of a matrix whose blocks start at `first_block_index`.
    pub fn apply_deltas(
        &mut self,
        matrix: &mut dyn DeviceMatrix,
        first_block_index: usize,
        pieces: &[PieceDelta],
        checksums: &[ChecksumDelta],
    ) -> Result<(), DeviceError> {
        matrix.xor_pieces(&Vec::from_iter(pieces.iter().map(|delta| {
            self.bands[get_band_index(delta.target)].create_update(delta.target, first_block_index, delta)
        })))?;
        for delta in checksums {
            self.bands[get_band_index(delta.target)].add_checksums(delta.target, first_block_index, delta);
        }
        Ok(())
    }

    pub fn sum_known_answers(&mut self) {
        let block_count = self.known_answers.block_count();
        self.known_answers = KnownAnswers::default();
        self.known_answers.grow(block_count);
        self.bands.iter().for_each(|band| self.known_answers.add_band(&band.known_answers));
    }
}

fn get_band_index(target: Target) -> usize {
    target.get_row_indices().start / BAND_ROW_COUNT
}

/// Returns `rows`, which have `block_count` blocks, as one delta for each plane of each row.
pub(super) fn split_rows(rows: &InitialRows, block_count: usize) -> (Vec<PieceDelta>, Vec<ChecksumDelta>) {
    fn split<const ITEM_BYTES: usize>(
        first_row_index: usize,
        bytes: &[u8],
        row_bytes: usize,
    ) -> Vec<Delta<ITEM_BYTES>> {
        let rows = (first_row_index..).zip(bytes.chunks_exact(row_bytes.max(1)));
        Vec::from_iter(rows.flat_map(|(row_index, row)| {
            (0..PLANE_COUNT).map(move |plane| {
                let items = row.as_chunks::<ITEM_BYTES>().0.iter().skip(plane).step_by(PLANE_COUNT);
                let items = Vec::from_iter(items.copied()).into_flattened();
                Delta { target: Target::new(row_index, 1, 1 << plane), skipped_block_count: 0, items }
            })
        }))
    }
    (
        split::<PLANE_BYTES>(rows.blocks.0, &rows.blocks.1, block_count * BLOCK_BYTES),
        split::<CHECKSUM_BYTES>(rows.checksums.0, &rows.checksums.1, block_count * BLOCK_CHECKSUM_BYTES),
    )
}
