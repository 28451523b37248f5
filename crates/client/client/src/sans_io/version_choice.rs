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

/// Which of the versions that five operators serve a lookup tries first.
#[derive(Clone, Copy)]
pub(super) enum Preference {
    /// The one with the most claims from operators that have a working feed and are not in this set, then the newest.
    MostClaims { excluded: OperatorSet },
    /// The one that a lagging operator reaches first, and that raises the floor least.
    Oldest,
}

#[derive(Clone, Default)]
enum Candidate {
    #[default]
    Unknown,
    Untried(ClaimedRange),
    Rejected,
}

impl Candidates {
    /// Returns an untried candidate at or above `min_version` that five operators serve.
    /// If none remains, starts again from the current claims.
    pub(super) fn choose_version(
        &mut self,
        statuses: &Statuses,
        verifier: &mut ManifestCache,
        min_version: u64,
        preference: Preference,
        now: Duration,
    ) -> Option<VerifiedManifest> {
        self.find_best(statuses, verifier, min_version, preference, now).or_else(|| {
            *self = Self::default();
            self.find_best(statuses, verifier, min_version, preference, now)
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
        preference: Preference,
        now: Duration,
    ) -> Option<VerifiedManifest> {
        for (operator, candidate) in OperatorId::all().zip(&mut self.0) {
            // A candidate below `min_version` is never tried, so its replacement gives a liar no further attempt.
            let is_vacant = match candidate {
                Candidate::Unknown => true,
                Candidate::Untried(range) => range.newest_version < min_version,
                Candidate::Rejected => false,
            };
            if let Some(range) = statuses.get_range(operator, now).filter(|_| is_vacant) {
                *candidate = Candidate::Untried(range.clone());
            }
        }
        loop {
            let eligible = self.0.iter().enumerate().filter_map(|(index, candidate)| {
                let Candidate::Untried(range) = candidate else { return None };
                let version = range.newest_version;
                let support = statuses.count_support(version, now);
                let rank = match preference {
                    Preference::MostClaims { excluded } => {
                        (statuses.count_advancing_support(OperatorSet::ALL - excluded, version, now), version)
                    }
                    Preference::Oldest => (0, u64::MAX - version),
                };
                (version >= min_version && support >= QUORUM_SIZE).then_some((rank, index, range))
            });
            let (_, index, range) = eligible.max_by_key(|&(rank, ..)| rank)?;
            match verifier.verify(&range.newest) {
                Some(manifest) => return Some(manifest),
                None => self.0[index] = Candidate::Rejected,
            }
        }
    }
}
