//! One versioned matrix on a device, and the pass that answers a batch of queries.
//!
//! A device row holds the first proof tier, which takes the same share, and then the shard's blocks. The CPU computes
//! the rest, from [`HostSections`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;
use tpir_device::{BAND_ROW_COUNT, BAND_SHARE_BYTES, Device, DeviceMatrix, PassPlan};
use tpir_kernel::{Kernel, Scratch};
use tpir_pir::{BLOCK_BYTES, PLANE_BYTES, xor_bytes};

use super::Failure;
use super::bands::{CheckedBand, RowBands, count_tier_blocks, split_rows};
use super::host_sections::{HostPart, HostSections};
use super::recent_deltas::RecentDeltas;
use crate::command::{Command, Statistics, VersionUpdate};
use crate::job::Job;
use crate::known_answer::CHECK_QUERY_COUNT;
use crate::part::Product;
use crate::proof::TIER_BLOCK_COUNT;
use crate::settings::EngineSettings;
use crate::transposed_shares::LANE_COUNT;
use crate::update::InitialRows;

pub(super) struct DeviceScan {
    /// Uncontended, because the queue starts no task that conflicts with one before its `on_device_done`.
    content: RwLock<DeviceContent>,
    /// A change still holds this lock while the next passes start their products, so that the device does not wait.
    sections: RwLock<HostSections>,
    statistics: Arc<Statistics>,
}

impl DeviceScan {
    pub fn new(settings: EngineSettings, device: Arc<dyn Device>, statistics: Arc<Statistics>) -> Self {
        let EngineSettings { kernel, shard, .. } = settings;
        let content = DeviceContent {
            kernel,
            matrix: device.create_matrix(),
            tier_block_count: count_tier_blocks(shard),
            shard_block_count: 0,
            rows: RowBands::default(),
            recent_deltas: RecentDeltas::new(device),
        };
        Self { content: content.into(), sections: HostSections::new(kernel, shard).into(), statistics }
    }

    /// Executes the loads and updates in `commands`, and frees the deltas that only versions below `oldest_version` need.
    /// Calls `on_device_done` when the next task may start.
    pub fn apply_changes(
        &self,
        commands: &[Command],
        oldest_version: u64,
        on_device_done: impl FnOnce(),
    ) -> Result<(), Failure> {
        let mut content = self.content.write();
        content.apply_changes(commands, oldest_version)?;
        let matrix_bytes = content.rows.bands.len() * BAND_ROW_COUNT * content.shard_block_count * BLOCK_BYTES;
        self.statistics.matrix_bytes.store(matrix_bytes as u64, Relaxed);
        drop(content);
        let mut sections = self.sections.write();
        on_device_done();
        sections.apply_changes(commands, oldest_version)?;
        self.statistics.delta_bytes.store(sections.get_delta_bytes() as u64, Relaxed);
        Ok(())
    }

    /// Answers all of `jobs`, or none. Calls `on_device_done` when the device has finished, and a change may start.
    pub fn answer_queries(
        &self,
        jobs: &[Arc<Job>],
        scratch: &mut Scratch,
        on_device_done: impl FnOnce(),
    ) -> Result<(), Failure> {
        let mut jobs = Vec::from_iter(jobs.iter().map(|job| &**job));
        jobs.sort_by_key(|job| (job.layout.product == Product::Binary, job.version));
        let content = self.content.read();
        let DeviceContent { ref matrix, ref rows, ref recent_deltas, tier_block_count, .. } = *content;
        let delta_bands = recent_deltas.select_bands(&jobs);
        let bands = Vec::from_iter(rows.bands.iter().chain(delta_bands.iter().map(|band| &band.band)));
        let full_query_count = jobs.partition_point(|job| job.layout.product == Product::Full);
        let plan = PassPlan {
            bands: &Vec::from_iter(bands.iter().map(|band| band.id)),
            full_query_count,
            mask_count: jobs.len() - full_query_count + CHECK_QUERY_COUNT,
        };
        let pass = matrix.start_pass(plan, &mut |input| {
            let (shares, check_masks) = input.split_at_mut(jobs.len() * plan.share_bytes());
            content.write_shares(&jobs, shares.chunks_exact_mut(plan.share_bytes()));
            write_check_masks(&bands, check_masks);
        })?;

        recent_deltas.verify_entries(delta_bands.len())?;
        let needs_correction = |version| !recent_deltas.can_correct(version);
        let host_parts = self.sections.read().compute_parts(&jobs, needs_correction, scratch)?;
        let mut known_answers = rows.known_answers.clone();
        delta_bands.iter().for_each(|band| known_answers.add_band(&band.band.known_answers));

        let products = pass.wait_for_answers()?;
        drop(content);
        on_device_done();
        let (products, block_count) = ((*products).as_ref(), known_answers.block_count());
        let (mut products, check_answers) =
            products.split_at(products.len() - CHECK_QUERY_COUNT * block_count * PLANE_BYTES);
        known_answers.verify_answers(check_answers)?;
        for (job, HostPart { proof, correction }) in jobs.iter().zip(host_parts) {
            let item_bytes = job.layout.product.item_bytes();
            let product = products.split_off(..block_count * item_bytes).expect("the pass has an answer for each job");
            let (first_tier, items) = product.split_at(tier_block_count * item_bytes);
            let mut answer = [&proof, &items[..job.layout.byte_count() - proof.len()]].concat();
            xor_bytes(&mut answer, first_tier);
            xor_bytes(&mut answer[proof.len()..], &correction);
            job.submit_answer(answer);
        }
        Ok(())
    }
}

struct DeviceContent {
    kernel: Kernel,
    matrix: Box<dyn DeviceMatrix>,
    tier_block_count: usize,
    shard_block_count: usize,
    rows: RowBands,
    recent_deltas: RecentDeltas,
}

impl DeviceContent {
    fn apply_changes(&mut self, commands: &[Command], oldest_version: u64) -> Result<(), Failure> {
        for command in commands {
            match command {
                Command::Update(update) => self.apply_update(&update.0)?,
                Command::Load { tier, rows } => self.load_rows(*tier, &rows.0)?,
                Command::Prune(_) | Command::Query(_) => unreachable!("the queue passes only changes"),
            }
        }
        self.rows.sum_known_answers();
        Ok(self.recent_deltas.prune_deltas(&mut *self.matrix, oldest_version)?)
    }

    fn apply_update(&mut self, VersionUpdate { version, rows, tiers }: &VersionUpdate) -> Result<(), Failure> {
        self.shard_block_count = rows.block_count;
        let (matrix, block_count) = (&mut *self.matrix, (self.tier_block_count + rows.block_count).max(1));
        matrix.widen_rows(block_count)?;
        self.recent_deltas.widen_rows(block_count);
        self.rows.grow(matrix, rows.row_count, block_count)?;
        self.rows.apply_deltas(matrix, self.tier_block_count, &rows.pieces, &rows.checksums)?;
        if let Some(tier) = tiers.first() {
            self.rows.apply_deltas(matrix, 0, &tier.pieces, &tier.checksums)?;
        }
        self.recent_deltas.append_deltas(matrix, *version, rows, self.tier_block_count, &self.rows)
    }

    fn load_rows(&mut self, tier: Option<usize>, rows: &InitialRows) -> Result<(), Failure> {
        let (first_block_index, block_count) = match tier {
            None => (self.tier_block_count, self.shard_block_count),
            Some(0) => (0, TIER_BLOCK_COUNT),
            Some(_) => return Ok(()),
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
