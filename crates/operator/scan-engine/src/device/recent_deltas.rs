//! The newest row deltas as additional rows on the device, so that one product answers at any recent version.
//!
//! A delta's row holds the change to its target row. A query that needs the delta undone repeats its symbol for the
//! target row at the delta's row.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_device::{BAND_ROW_COUNT, Device, DeviceError, DeviceMatrix};
use tpir_kernel::Kernel;
use tpir_pir::{PLANE_COUNT, SPAN_GROUP_COUNT};

use super::Failure;
use super::bands::{CheckedBand, RowBands};
use super::health::RESERVED_BYTES;
use crate::delta_entries::DeltaEntries;
use crate::job::Job;
use crate::known_answer::CheckFailure;
use crate::query::Query;
use crate::transposed_shares::{LaneStrings, TransposedShares};
use crate::update::{MatrixUpdate, Target};

/// The deltas may take this many times the rows' memory and scan time, and at least [`MIN_BAND_COUNT`] bands.
const MAX_BAND_RATIO: usize = 2;
const MIN_BAND_COUNT: usize = 8;

pub(super) struct DeltaBand {
    pub band: CheckedBand,
    /// One for each row in use.
    entries: DeltaEntries,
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

    /// Returns the bands that `jobs` need, newest first.
    pub fn select_bands(&self, jobs: &[&Job]) -> Vec<&DeltaBand> {
        let version = jobs.iter().map(|job| self.get_corrected_version(job)).min().unwrap_or(u64::MAX);
        self.bands.iter().rev().take_while(|band| band.entries.get_newest_version() > version).collect()
    }

    /// Returns for each of at most 64 `jobs` the part of its share that covers [`Self::select_bands`].
    pub fn compute_symbols(&self, kernel: Kernel, jobs: &[&Job]) -> LaneStrings {
        let queries = Vec::from_iter(
            jobs.iter().map(|job| Query { version: self.get_corrected_version(job), ..job.create_query(&mut []) }),
        );
        let (mut shares, bands) = (TransposedShares::new(kernel, &queries, u64::MAX), self.select_bands(jobs));
        let mut words = vec![[[[0; SPAN_GROUP_COUNT]; PLANE_COUNT]; BAND_ROW_COUNT / SPAN_GROUP_COUNT]; bands.len()];
        for (band, spans) in bands.iter().zip(&mut words) {
            for (entries, [plane0, plane1, plane2]) in band.entries.items.chunks(SPAN_GROUP_COUNT).zip(spans) {
                for (index, entry) in entries.iter().enumerate() {
                    [plane0[index], plane1[index], plane2[index]] = shares.sum_symbols(entry);
                }
            }
        }
        LaneStrings::new(kernel, words.as_flattened().as_flattened().as_flattened(), jobs.len())
    }

    /// Returns the version at which the device answers `job`, where `u64::MAX` is the newest.
    fn get_corrected_version(&self, job: &Job) -> u64 {
        if self.can_correct(job.version) { job.version } else { u64::MAX }
    }

    /// Verifies the entries that [`Self::select_bands`] has read, given the length of its result.
    pub fn verify_entries(&self, selected_count: usize) -> Result<(), CheckFailure> {
        self.bands.iter().rev().take(selected_count + 1).try_for_each(|band| band.entries.verify_parity())
    }

    pub fn widen_rows(&mut self, block_count: usize) {
        self.bands.iter_mut().for_each(|band| band.band.known_answers.grow(block_count));
    }

    /// Appends the deltas by which `version` changes `rows`. The blocks of `update` start at `first_block_index`.
    pub fn append_deltas(
        &mut self,
        matrix: &mut dyn DeviceMatrix,
        version: u64,
        update: &MatrixUpdate,
        first_block_index: usize,
        rows: &RowBands,
    ) -> Result<(), Failure> {
        let (deltas, mut updates) = (update.pieces.iter().zip(&update.checksums), Vec::new());
        let mut deltas = deltas.filter(|(delta, checksums)| delta.items.len() + checksums.items.len() > 0).peekable();
        while let Some(&(delta, checksums)) = deltas.peek() {
            if !self.reserve_row(matrix, version, rows)? {
                self.oldest_version = version;
                return Ok(self.prune_deltas(matrix, version)?);
            }
            let DeltaBand { band, entries } = self.bands.back_mut().expect("a band with a free row exists");
            let get_slot = |target: Target| Target::new(entries.items.len(), 1, target.plane_mask);
            // An error in `delta` reaches both bands. A row where the check would miss that stays zero.
            if !rows.cancels_errors(delta.target, band, get_slot(delta.target)) {
                updates.push(band.create_update(get_slot(delta.target), first_block_index, delta));
                band.add_checksums(get_slot(checksums.target), first_block_index, checksums);
                deltas.next();
            }
            entries.push_entry(version, delta.target, checksums.target);
        }
        Ok(matrix.xor_pieces(&updates)?)
    }

    /// Gives the newest band a free row, and drops the oldest band to bound the memory. Returns false if the deltas of
    /// `version` do not fit.
    fn reserve_row(&mut self, matrix: &mut dyn DeviceMatrix, version: u64, rows: &RowBands) -> Result<bool, Failure> {
        if self.bands.back().is_some_and(|band| band.entries.items.len() < BAND_ROW_COUNT) {
            return Ok(true);
        }
        let max_band_count = (MAX_BAND_RATIO * rows.bands.len()).max(MIN_BAND_COUNT);
        let is_full = self.bands.len() >= max_band_count || self.device.get_free_bytes()? <= RESERVED_BYTES;
        if let Some(DeltaBand { band, entries }) = self.bands.pop_front_if(|_| is_full) {
            matrix.remove_band(band.id);
            entries.verify_parity()?;
            self.oldest_version = entries.get_newest_version();
        }
        match CheckedBand::new(matrix, rows.known_answers.block_count()) {
            Ok(band) => self.bands.push_back(DeltaBand { band, entries: DeltaEntries::default() }),
            Err(DeviceError::OutOfMemory) => return Ok(false),
            Err(error) => return Err(error.into()),
        }
        Ok(self.oldest_version < version)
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
