//! The part of a device's matrix that the CPU scans: the higher proof tiers, every tier's deltas, and the row deltas that
//! are too old for [`super::recent_deltas::RecentDeltas`].

use tpir_kernel::{Kernel, Scratch};
use tpir_protocol::feed::Shard;
use tpir_table::TIER_COUNT;

use crate::command::{Command, VersionUpdate};
use crate::job::Job;
use crate::known_answer::CheckFailure;
use crate::part::has_proof;
use crate::section::Section;
use crate::tiers::scan_tiers;

/// What the CPU adds to the device's answer to one job.
#[derive(Clone, Default)]
pub(super) struct HostPart {
    pub proof: Vec<u8>,
    /// The change of the row items from the newest version. Empty if the device corrects the job.
    pub correction: Vec<u8>,
}

pub(super) struct HostSections {
    /// Holds only the deltas.
    rows: Section,
    /// Empty unless the shard holds the proof. The first holds only the deltas.
    tiers: Vec<Section>,
    version: u64,
    /// Passes that started during a failed change must fail too.
    has_failed: bool,
}

impl HostSections {
    pub fn new(kernel: Kernel, shard: Shard) -> Self {
        let create_tier =
            |index| if index == 0 { Section::without_bands(kernel) } else { Section::new(kernel, Shard::WHOLE) };
        let tiers = (0..if has_proof(shard) { TIER_COUNT } else { 0 }).map(create_tier).collect();
        Self { rows: Section::without_bands(kernel), tiers, version: 0, has_failed: false }
    }

    pub fn get_delta_bytes(&self) -> usize {
        self.tiers.iter().chain([&self.rows]).map(|section| section.delta_log.byte_count()).sum()
    }

    pub fn apply_changes(&mut self, commands: &[Command], oldest_version: u64) -> Result<(), CheckFailure> {
        for command in commands {
            match command {
                Command::Update(update) => self.apply_update(&update.0),
                Command::Load { tier: Some(tier @ 1..), rows } => self.tiers[*tier].load_rows(&rows.0),
                _ => {}
            }
        }
        let mut sections = self.tiers.iter_mut().chain([&mut self.rows]);
        let result = sections.try_for_each(|section| section.delta_log.prune_deltas(oldest_version));
        result.inspect_err(|_| self.has_failed = true)
    }

    /// Returns a part for each of `jobs`, with a correction if `needs_correction` is true for its version.
    pub fn compute_parts(
        &self,
        jobs: &[&Job],
        needs_correction: impl Fn(u64) -> bool,
        scratch: &mut Scratch,
    ) -> Result<Vec<HostPart>, CheckFailure> {
        if self.has_failed {
            return Err(CheckFailure);
        }
        let mut parts = vec![HostPart::default(); jobs.len()];
        let proofs = jobs.iter().zip(&mut parts).map(|(&job, part)| (job, &mut part.proof));
        scan_tiers(&self.tiers, self.version, proofs, scratch)?;
        let old_jobs = jobs.iter().zip(&mut parts).filter(|(job, _)| needs_correction(job.version));
        let mut queries = Vec::from_iter(old_jobs.map(|(job, part)| {
            part.correction.resize(self.rows.block_count() * job.layout.product.item_bytes(), 0);
            job.create_query(&mut part.correction)
        }));
        if !queries.is_empty() {
            self.rows.delta_log.correct_answers(&mut queries, self.version, scratch)?;
        }
        Ok(parts)
    }

    fn apply_update(&mut self, VersionUpdate { version, rows, tiers }: &VersionUpdate) {
        self.rows.apply_update(*version, rows);
        self.tiers.iter_mut().zip(tiers).for_each(|(tier, update)| tier.apply_update(*version, update));
        self.version = *version;
    }
}
