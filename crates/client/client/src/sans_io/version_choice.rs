//! The choice of the version that an attempt names.
//!
//! The candidates are the operators' newest manifests, one per operator. The newest version of the slowest honest
//! operator is among them, and every honest operator serves it. Liars can make another candidate look better, so
//! the candidates stay fixed until each has been tried: new claims cannot postpone the one that succeeds.

use std::time::Duration;

use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_table::VerifiedManifest;

use super::manifests::ManifestCache;
use super::statuses::{ClaimedRange, Statuses};

/// The candidate versions of one lookup.
#[derive(Clone, Default)]
pub(super) struct Candidates([Candidate; OPERATOR_COUNT]);

#[derive(Clone, Default)]
enum Candidate {
    #[default]
    Unknown,
    Untried(ClaimedRange),
    Rejected,
}

impl Candidates {
    /// Returns the untried candidate at or above `min_version` that five operators serve, the most of them with a
    /// working feed and not `excluded`, and the newest among those.
    /// If none remains, starts again from the current claims.
    pub(super) fn choose_version(
        &mut self,
        statuses: &Statuses,
        verifier: &mut ManifestCache,
        min_version: u64,
        excluded: OperatorSet,
        now: Duration,
    ) -> Option<VerifiedManifest> {
        self.find_best(statuses, verifier, min_version, excluded, now).or_else(|| {
            *self = Self::default();
            self.find_best(statuses, verifier, min_version, excluded, now)
        })
    }

    pub(super) fn reject_version(&mut self, manifest: &VerifiedManifest) {
        for candidate in &mut self.0 {
            if matches!(candidate, Candidate::Untried(range) if range.newest == *manifest.signed()) {
                *candidate = Candidate::Rejected;
            }
        }
    }

    fn find_best(
        &mut self,
        statuses: &Statuses,
        verifier: &mut ManifestCache,
        min_version: u64,
        excluded: OperatorSet,
        now: Duration,
    ) -> Option<VerifiedManifest> {
        for (operator, candidate) in OperatorId::all().zip(&mut self.0) {
            if let (Candidate::Unknown, Some(range)) = (&candidate, statuses.get_range(operator, now)) {
                *candidate = Candidate::Untried(range.clone());
            }
        }
        loop {
            let eligible = self.0.iter().enumerate().filter_map(|(index, candidate)| {
                let Candidate::Untried(range) = candidate else { return None };
                let version = range.newest_version;
                let support = statuses.count_support(version, now);
                (version >= min_version && support >= QUORUM_SIZE).then_some((
                    (statuses.count_advancing_support(OperatorSet::ALL - excluded, version, now), version),
                    index,
                    range,
                ))
            });
            let (_, index, range) = eligible.max_by_key(|&(rank, ..)| rank)?;
            match verifier.verify(&range.newest) {
                Some(manifest) => return Some(manifest),
                None => self.0[index] = Candidate::Rejected,
            }
        }
    }
}
