//! The newest row deltas as additional rows on the device, so that one product answers at any recent version.
//!
//! A delta's row holds the change to its target row. A query that needs the delta undone repeats its symbol for the
//! target row at the delta's row.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_device::{BAND_ROW_COUNT, Device, DeviceError, DeviceMatrix};
use tpir_pir::{SPAN_BYTES, SPAN_GROUP_COUNT};

use super::Failure;
use super::bands::CheckedBand;
use super::health::RESERVED_BYTES;
use crate::delta_chunk::Query;
use crate::delta_entries::{DeltaEntries, sum_symbols};
use crate::job::Job;
use crate::known_answer::CheckFailure;
use crate::update::{MatrixUpdate, Target};

pub(super) struct DeltaBand {
    pub band: CheckedBand,
    /// One for each row in use.
    entries: DeltaEntries,
}

impl DeltaBand {
    /// Writes the part of `job`'s share that covers this band. `symbols` must be zero.
    pub fn write_symbols(&self, job: &Job, symbols: &mut [u8]) {
        let Job { version, share, layout, .. } = job;
        let query =
            Query { product: layout.product, version: *version, first_span_index: u32::MAX, share, answer: &mut [] };
        for (entries, span) in self.entries.items.chunks(SPAN_GROUP_COUNT).zip(symbols.as_chunks_mut::<SPAN_BYTES>().0)
        {
            if entries.last().is_some_and(|&(delta_version, _)| delta_version > *version) {
                span.copy_from_slice(sum_symbols(entries, &query, u64::MAX).map(u64::to_le_bytes).as_flattened());
            }
        }
    }
}

pub(super) struct RecentDeltas {
    device: Arc<dyn Device>,
    /// Oldest first.
    bands: VecDeque<DeltaBand>,
    /// The bands lack some deltas that a query below this version needs.
    oldest_version: u64,
}

impl RecentDeltas {
    pub fn new(device: Arc<dyn Device>) -> Self {
        Self { device, bands: VecDeque::new(), oldest_version: 0 }
    }

    pub fn can_correct(&self, version: u64) -> bool {
        version >= self.oldest_version
    }

    /// Returns the bands that a query at `version` needs, newest first.
    pub fn select_bands(&self, version: u64) -> Vec<&DeltaBand> {
        self.bands.iter().rev().take_while(|band| band.entries.get_newest_version() > version).collect()
    }

    /// Verifies the entries that [`Self::select_bands`] has read, given the length of its result.
    pub fn verify_entries(&self, selected_count: usize) -> Result<(), CheckFailure> {
        self.bands.iter().rev().take(selected_count + 1).try_for_each(|band| band.entries.verify_parity())
    }

    pub fn widen_rows(&mut self, block_count: usize) {
        self.bands.iter_mut().for_each(|band| band.band.known_answers.grow(block_count));
    }

    /// Appends the deltas of `version`. A device row has `block_count` blocks, and those of `update` start at
    /// `first_block_index`.
    /// The oldest deltas are dropped to stay within `max_band_count`, and to leave [`RESERVED_BYTES`] free.
    pub fn append_deltas(
        &mut self,
        matrix: &mut dyn DeviceMatrix,
        version: u64,
        update: &MatrixUpdate,
        (first_block_index, block_count): (usize, usize),
        max_band_count: usize,
    ) -> Result<(), Failure> {
        let deltas = update.pieces.iter().zip(&update.checksums);
        let deltas = Vec::from_iter(deltas.filter(|(delta, checksums)| delta.items.len() + checksums.items.len() > 0));
        let mut remaining_deltas = deltas.as_slice();
        while !remaining_deltas.is_empty() {
            if self.bands.back().is_none_or(|band| band.entries.items.len() == BAND_ROW_COUNT) {
                let is_full = self.bands.len() >= max_band_count || self.device.get_free_bytes()? <= RESERVED_BYTES;
                if let Some(DeltaBand { band, entries }) = self.bands.pop_front_if(|_| is_full) {
                    matrix.remove_band(band.id);
                    entries.verify_parity()?;
                    self.oldest_version = entries.get_newest_version();
                }
                match CheckedBand::new(matrix, block_count) {
                    Ok(band) => self.bands.push_back(DeltaBand { band, entries: DeltaEntries::default() }),
                    Err(DeviceError::OutOfMemory) => {
                        self.oldest_version = version;
                        return Ok(self.prune_deltas(matrix, version)?);
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            let DeltaBand { band, entries } = self.bands.back_mut().expect("a band with a free row exists");
            let count = remaining_deltas.len().min(BAND_ROW_COUNT - entries.items.len());
            let mut updates = Vec::new();
            for (delta, checksums) in remaining_deltas.split_off(..count).expect("count is within the slice") {
                let get_slot = |target: Target| Target::new(entries.items.len(), 1, target.plane_mask);
                updates.push(band.create_update(get_slot(delta.target), first_block_index, delta));
                band.add_checksums(get_slot(checksums.target), first_block_index, checksums);
                entries.push_entry(version, delta.target, checksums.target);
            }
            matrix.xor_pieces(&updates)?;
        }
        Ok(())
    }

    /// Frees the bands that no query at `oldest_version` or later needs.
    pub fn prune_deltas(&mut self, matrix: &mut dyn DeviceMatrix, oldest_version: u64) -> Result<(), CheckFailure> {
        while let Some(band) = self.bands.pop_front_if(|band| band.entries.get_newest_version() <= oldest_version) {
            matrix.remove_band(band.band.id);
            band.entries.verify_parity()?;
        }
        Ok(())
    }
}
