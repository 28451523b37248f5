//! One versioned matrix on a device, and the pass that answers a batch of queries.
//!
//! A device row holds the first proof tier, which takes the same share, and then the shard's blocks. The CPU computes
//! the other tiers, the tiers' corrections, and the corrections that are too old for [`RecentDeltas`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tpir_device::{BAND_ROW_COUNT, BAND_SHARE_BYTES, Device, DeviceMatrix, PassPlan};
use tpir_kernel::{Kernel, Scratch};
use tpir_pir::{BLOCK_BYTES, PLANE_BYTES};
use tpir_protocol::feed::Shard;
use tpir_table::TIER_COUNT;

use super::Failure;
use super::bands::{CheckedBand, RowBands, split_rows};
use super::recent_deltas::RecentDeltas;
use crate::command::{Command, Statistics, VersionUpdate};
use crate::job::Job;
use crate::known_answer::{CHECK_QUERY_COUNT, CheckFailure};
use crate::part::{Product, has_proof};
use crate::proof::TIER_BLOCK_COUNT;
use crate::section::Section;
use crate::settings::EngineSettings;
use crate::tiers::scan_tiers;
use crate::transposed_shares::LANE_COUNT;
use crate::update::InitialRows;

/// Returns the number of blocks that precede the shard's own in a device row.
pub(super) fn count_tier_blocks(shard: Shard) -> usize {
    if has_proof(shard) { TIER_BLOCK_COUNT } else { 0 }
}

pub(super) struct DeviceScan {
    kernel: Kernel,
    matrix: Box<dyn DeviceMatrix>,
    tier_block_count: usize,
    rows: RowBands,
    recent_deltas: RecentDeltas,
    /// Holds only the deltas.
    row_section: Section,
    /// Empty unless the shard holds the proof. The first holds only the deltas.
    tiers: Vec<Section>,
    version: u64,
    statistics: Arc<Statistics>,
}

impl DeviceScan {
    pub fn new(settings: EngineSettings, device: Arc<dyn Device>, statistics: Arc<Statistics>) -> Self {
        let EngineSettings { kernel, shard, .. } = settings;
        let create_tier =
            |index| if index == 0 { Section::without_bands(kernel) } else { Section::new(kernel, Shard::WHOLE) };
        Self {
            kernel,
            matrix: device.create_matrix(),
            tier_block_count: count_tier_blocks(shard),
            rows: RowBands::default(),
            recent_deltas: RecentDeltas::new(device),
            row_section: Section::without_bands(kernel),
            tiers: (0..if has_proof(shard) { TIER_COUNT } else { 0 }).map(create_tier).collect(),
            version: 0,
            statistics,
        }
    }

    /// Executes the loads and updates in `commands`, and frees the deltas that only versions below `oldest_version` need.
    pub fn apply_changes(&mut self, commands: &[Command], oldest_version: u64) -> Result<(), Failure> {
        for command in commands {
            match command {
                Command::Update(update) => self.apply_update(&update.0)?,
                Command::Load { tier, rows } => self.load_rows(*tier, &rows.0)?,
                Command::Prune(_) | Command::Query(_) => unreachable!("the queue passes only changes"),
            }
        }
        self.recent_deltas.prune_deltas(&mut *self.matrix, oldest_version)?;
        let mut delta_bytes = 0;
        for section in self.tiers.iter_mut().chain([&mut self.row_section]) {
            section.delta_log.prune_deltas(oldest_version)?;
            delta_bytes += section.delta_log.byte_count();
        }
        self.statistics.delta_bytes.store(delta_bytes as u64, Relaxed);
        let matrix_bytes = self.rows.bands.len() * BAND_ROW_COUNT * self.row_section.block_count() * BLOCK_BYTES;
        self.statistics.matrix_bytes.store(matrix_bytes as u64, Relaxed);
        Ok(())
    }

    /// Answers all of `jobs`, or none. Calls `on_product_done` when the device has finished.
    pub fn answer_queries(
        &self,
        jobs: &[Arc<Job>],
        scratch: &mut Scratch,
        on_product_done: impl FnOnce(),
    ) -> Result<(), Failure> {
        let mut jobs = Vec::from_iter(jobs.iter().map(|job| &**job));
        jobs.sort_by_key(|job| (job.layout.product == Product::Binary, job.version));
        let delta_bands = self.recent_deltas.select_bands(&jobs);
        let bands = Vec::from_iter(self.rows.bands.iter().chain(delta_bands.iter().map(|band| &band.band)));
        let full_query_count = jobs.partition_point(|job| job.layout.product == Product::Full);
        let plan = PassPlan {
            bands: &Vec::from_iter(bands.iter().map(|band| band.id)),
            full_query_count,
            mask_count: jobs.len() - full_query_count + CHECK_QUERY_COUNT,
        };
        let mut pass = self.matrix.start_pass(plan, &mut |input| {
            let (shares, check_masks) = input.split_at_mut(jobs.len() * plan.share_bytes());
            self.write_shares(&jobs, shares.chunks_exact_mut(plan.share_bytes()));
            write_check_masks(&bands, check_masks);
        })?;

        self.recent_deltas.verify_entries(delta_bands.len())?;
        let mut proofs = vec![Vec::new(); jobs.len()];
        scan_tiers(&self.tiers, self.version, jobs.iter().copied().zip(&mut proofs), scratch)?;
        let corrections = self.compute_old_corrections(&jobs, scratch)?;
        let mut known_answers = self.rows.known_answers.clone();
        delta_bands.iter().for_each(|band| known_answers.add_band(&band.band.known_answers));

        let products = pass.wait_for_answers()?;
        on_product_done();
        let block_count = known_answers.block_count();
        let (mut products, check_answers) =
            products.split_at(products.len() - CHECK_QUERY_COUNT * block_count * PLANE_BYTES);
        known_answers.verify_answers(check_answers)?;
        for ((job, proof), correction) in jobs.iter().zip(proofs).zip(corrections) {
            let item_bytes = job.layout.product.item_bytes();
            let product = products.split_off(..block_count * item_bytes).expect("the pass has an answer for each job");
            let (first_tier, items) = product.split_at(self.tier_block_count * item_bytes);
            let mut answer = [&proof, &items[..job.layout.byte_count() - proof.len()]].concat();
            xor_bytes(&mut answer, first_tier);
            xor_bytes(&mut answer[proof.len()..], &correction);
            job.submit_answer(answer);
        }
        Ok(())
    }

    fn apply_update(&mut self, VersionUpdate { version, rows, tiers }: &VersionUpdate) -> Result<(), Failure> {
        let (matrix, block_count) = (&mut *self.matrix, (self.tier_block_count + rows.block_count).max(1));
        matrix.widen_rows(block_count)?;
        self.recent_deltas.widen_rows(block_count);
        self.rows.grow(matrix, rows.row_count, block_count)?;
        self.rows.apply_deltas(matrix, self.tier_block_count, &rows.pieces, &rows.checksums)?;
        if let Some(tier) = tiers.first() {
            self.rows.apply_deltas(matrix, 0, &tier.pieces, &tier.checksums)?;
        }
        self.recent_deltas.append_deltas(matrix, *version, rows, self.tier_block_count, &self.rows)?;
        self.row_section.apply_update(*version, rows);
        self.tiers.iter_mut().zip(tiers).for_each(|(tier, update)| tier.apply_update(*version, update));
        self.version = *version;
        Ok(())
    }

    fn load_rows(&mut self, tier: Option<usize>, rows: &InitialRows) -> Result<(), Failure> {
        let (first_block_index, block_count) = match tier {
            None => (self.tier_block_count, self.row_section.block_count()),
            Some(0) => (0, TIER_BLOCK_COUNT),
            Some(tier) => {
                self.tiers[tier].load_rows(rows);
                return Ok(());
            }
        };
        let (pieces, checksums) = split_rows(rows, block_count);
        Ok(self.rows.apply_deltas(&mut *self.matrix, first_block_index, &pieces, &checksums)?)
    }

    /// Writes each job's symbols for the row bands and then for the delta bands.
    fn write_shares<'a>(&self, jobs: &[&Job], mut shares: impl Iterator<Item = &'a mut [u8]>) {
        for jobs in jobs.chunks(LANE_COUNT) {
            let delta_symbols = self.recent_deltas.compute_symbols(self.kernel, jobs);
            for ((job, delta_symbols), share) in jobs.iter().zip(delta_symbols.iterate_strings()).zip(&mut shares) {
                let (row_part, delta_part) = share.split_at_mut(self.rows.bands.len() * BAND_SHARE_BYTES);
                copy_zero_extended(row_part, &job.share);
                copy_zero_extended(delta_part, delta_symbols);
            }
        }
    }

    /// Returns for each job the change of its row items from the newest version, or nothing if the device corrects it.
    fn compute_old_corrections(&self, jobs: &[&Job], scratch: &mut Scratch) -> Result<Vec<Vec<u8>>, CheckFailure> {
        let mut corrections = vec![Vec::new(); jobs.len()];
        let old_jobs =
            jobs.iter().zip(&mut corrections).filter(|(job, _)| !self.recent_deltas.can_correct(job.version));
        let mut queries = Vec::from_iter(old_jobs.map(|(job, answer)| {
            answer.resize(self.row_section.block_count() * job.layout.product.item_bytes(), 0);
            job.create_query(answer)
        }));
        if !queries.is_empty() {
            self.row_section.delta_log.correct_answers(&mut queries, self.version, scratch)?;
        }
        Ok(corrections)
    }
}

fn write_check_masks(bands: &[&CheckedBand], masks: &mut [u8]) {
    for (index, part) in masks.chunks_exact_mut(BAND_SHARE_BYTES).enumerate() {
        part.copy_from_slice(bands[index % bands.len()].known_answers.get_mask(index / bands.len()));
    }
}

/// Ignores the bytes of `source` past the length of `target`.
fn copy_zero_extended(target: &mut [u8], source: &[u8]) {
    let (prefix, padding) = target.split_at_mut(source.len().min(target.len()));
    prefix.copy_from_slice(&source[..prefix.len()]);
    padding.fill(0);
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}
