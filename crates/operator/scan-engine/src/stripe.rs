//! A stripe: some of a shard's columns, with a circular scan that queries join between any two steps.
//!
//! A pass is step 0, the version step, followed by one step per band. A query takes part in each step exactly once.
//! The bands change only in the version step, which also corrects every answer to its query's version.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use tokio::sync::OwnedSemaphorePermit;
use tpir_kernel::{BAND_ROW_COUNT, Scratch};
use tpir_pir::{PLANE_BYTES, SPAN_GROUP_COUNT};
use tpir_protocol::feed::Shard;
use tpir_table::TIER_COUNT;

use crate::command::{Command, Statistics, VersionUpdate};
use crate::job::Job;
use crate::known_answer::CheckFailure;
use crate::pacer::{Pacer, Step};
use crate::part::Product;
use crate::query::Query;
use crate::section::Section;
use crate::settings::EngineSettings;
use crate::tiers::scan_tiers;

/// Allocations of one size start at equal offsets in their pages, so the kernel would update the same block of every
/// answer in the same few cache sets. Answers therefore start after a varying number of pieces, below this count.
const ANSWER_OFFSET_COUNT: usize = 32;

struct ActiveQuery {
    job: Arc<Job>,
    /// Copies of the job's fields, which save a cache miss in every step.
    product: Product,
    version: u64,
    share: Bytes,
    first_step: usize,
    /// The answer starts at `row_offset`.
    row_buffer: Vec<u8>,
    row_offset: usize,
    proof: Vec<u8>,
}

impl ActiveQuery {
    fn borrow_row_query(&mut self, block_count: usize) -> Query<'_> {
        self.row_buffer.resize(self.row_offset + block_count * self.product.item_bytes(), 0);
        let first_band_index = self.first_step.checked_sub(1);
        Query {
            product: self.product,
            version: self.version,
            first_span_index: first_band_index
                .map_or(u32::MAX, |index| (index * BAND_ROW_COUNT / SPAN_GROUP_COUNT) as u32),
            share: &self.share,
            answer: &mut self.row_buffer[self.row_offset..],
        }
    }
}

pub(crate) struct Stripe {
    pacer: Pacer,
    statistics: Arc<Statistics>,
    rows: Section,
    /// Empty except in the last stripe of the shard that holds the proof.
    tiers: Vec<Section>,
    /// The version of the bands.
    version: u64,
    oldest_version: u64,
    pending_updates: Vec<Arc<(VersionUpdate, OwnedSemaphorePermit)>>,
    queries: Vec<ActiveQuery>,
    next_step: usize,
}

impl Stripe {
    pub fn new(settings: EngineSettings, columns: Shard, has_proof: bool, statistics: Arc<Statistics>) -> Self {
        let tier_count = if has_proof { TIER_COUNT } else { 0 };
        let cores_per_stripe = settings.core_count / f64::from(columns.count);
        Self {
            pacer: Pacer::new(
                settings.target_pass_duration,
                cores_per_stripe,
                settings.max_cpu_fraction,
                Instant::now(),
            ),
            statistics,
            rows: Section::new(settings.kernel, columns),
            tiers: (0..tier_count).map(|_| Section::new(settings.kernel, Shard::WHOLE)).collect(),
            version: 0,
            oldest_version: 0,
            pending_updates: Vec::new(),
            queries: Vec::new(),
            next_step: 0,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.queries.is_empty()
    }

    pub fn get_query_count(&self) -> usize {
        self.queries.len()
    }

    pub fn compute_thread_demand(&self) -> f64 {
        self.pacer.compute_thread_demand()
    }

    /// Returns the time before which the next step should not start.
    pub fn due_at(&self) -> Instant {
        self.pacer.due_at()
    }

    /// Executes `commands`, then one step if any query is in progress. The stripe has waited since `ready_at`.
    pub fn advance_scan(
        &mut self,
        commands: Vec<Command>,
        ready_at: Instant,
        scratch: &mut Scratch,
    ) -> Result<(), CheckFailure> {
        if self.is_idle() {
            self.next_step = 0;
        }
        commands.into_iter().for_each(|command| self.execute_command(command));
        if !self.is_idle() {
            let started_at = Instant::now();
            let step = self.run_step(scratch)?;
            self.pacer.record_step(step, ready_at, started_at, Instant::now());
            self.statistics.query_cost_ns.store(self.pacer.query_cost().as_nanos() as u64, Relaxed);
        }
        if self.is_idle() {
            self.apply_updates();
            self.prune_deltas()?;
        }
        Ok(())
    }

    fn execute_command(&mut self, command: Command) {
        match command {
            Command::Update(update) => self.pending_updates.push(update),
            Command::Load { tier, rows } => {
                // Loading precedes every query, and an update precedes each band to set the dimensions.
                self.apply_updates();
                if let Some(section) = tier.map_or(Some(&mut self.rows), |tier| self.tiers.get_mut(tier)) {
                    section.load_rows(&rows.0);
                }
            }
            Command::Prune(oldest_version) => self.oldest_version = oldest_version,
            Command::Query(job) => self.queries.push(ActiveQuery {
                product: job.layout.product,
                version: job.version,
                share: job.share.clone(),
                job,
                first_step: self.next_step,
                row_buffer: Vec::new(),
                row_offset: rand::random_range(..ANSWER_OFFSET_COUNT) * PLANE_BYTES,
                proof: Vec::new(),
            }),
        }
    }

    fn run_step(&mut self, scratch: &mut Scratch) -> Result<Step, CheckFailure> {
        let band_index = self.next_step.checked_sub(1);
        match band_index {
            None => self.run_version_step(scratch)?,
            Some(band_index) => {
                let mut queries = collect_row_queries(&mut self.queries, &self.rows);
                self.rows.scan_band(band_index, &mut queries, scratch)?;
            }
        }
        let batch_cost = self.queries.iter().map(|query| query.product.cost()).sum();
        self.next_step = (self.next_step + 1) % (self.rows.band_count() + 1);
        for query in self.queries.extract_if(.., |query| query.first_step == self.next_step) {
            query.job.submit_part(self.rows.columns(), &query.row_buffer[query.row_offset..], &query.proof);
        }
        let row_fraction = band_index.map_or(0.0, |index| self.rows.get_band_fraction(index));
        Ok(Step { row_fraction, batch_cost, ends_pass: self.next_step == 0 })
    }

    fn run_version_step(&mut self, scratch: &mut Scratch) -> Result<(), CheckFailure> {
        let previous_version = self.version;
        self.apply_updates();
        let mut queries = collect_row_queries(&mut self.queries, &self.rows);
        self.rows.delta_log.correct_answers(&mut queries, previous_version, scratch)?;
        if !self.tiers.is_empty() {
            let queries = self.queries.iter_mut().map(|query| (&*query.job, &mut query.proof));
            scan_tiers(&self.tiers, self.version, queries, scratch)?;
        }
        self.prune_deltas()
    }

    fn apply_updates(&mut self) {
        for update in self.pending_updates.drain(..) {
            let VersionUpdate { version, rows, tiers } = &update.0;
            self.rows.apply_update(*version, rows);
            self.tiers.iter_mut().zip(tiers).for_each(|(tier, update)| tier.apply_update(*version, update));
            self.version = *version;
        }
        self.statistics.matrix_bytes.store(self.rows.byte_count() as u64, Relaxed);
    }

    /// Every active query must already be corrected to its version.
    fn prune_deltas(&mut self) -> Result<(), CheckFailure> {
        let mut delta_bytes = 0;
        for section in self.tiers.iter_mut().chain([&mut self.rows]) {
            section.delta_log.prune_deltas(self.oldest_version)?;
            delta_bytes += section.delta_log.byte_count() as u64;
        }
        self.statistics.delta_bytes.store(delta_bytes, Relaxed);
        Ok(())
    }
}

fn collect_row_queries<'a>(queries: &'a mut [ActiveQuery], rows: &Section) -> Vec<Query<'a>> {
    queries.iter_mut().map(|query| query.borrow_row_query(rows.block_count())).collect()
}

#[cfg(test)]
mod tests;
