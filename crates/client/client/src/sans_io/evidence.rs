//! Which operators have provably sent wrong answers.
//!
//! A quorum that does not verify has a liar, so the two operators outside it are not the faulty pair. An operator is
//! proven to lie once it is in every pair that remains. Like verification, this depends only on the errors in answers.

use std::time::Duration;

use tpir_pir::{OperatorSet, Quorum};

/// The faulty operators may be others after this long.
const MAX_EVIDENCE_AGE: Duration = Duration::from_secs(60);

/// The quorums that have failed to verify, each with the time of its latest failure.
#[derive(Default)]
pub(super) struct Evidence(Vec<(Quorum, Duration)>);

impl Evidence {
    /// Records the quorums that have failed in one lookup.
    pub(super) fn record_failures(&mut self, quorums: &[Quorum], now: Duration) {
        self.0.retain(|(quorum, failed_at)| !quorums.contains(quorum) && now < *failed_at + MAX_EVIDENCE_AGE);
        self.0.extend(quorums.iter().map(|&quorum| (quorum, now)));
        if self.list_possible_pairs().next().is_none() {
            self.0.retain(|(quorum, _)| quorums.contains(quorum));
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `down` are the operators that are faulty in another way.
    pub(super) fn list_liars(&self, down: OperatorSet) -> OperatorSet {
        let pairs = self.list_possible_pairs().filter(|&pair| (down - pair).is_empty());
        pairs.reduce(|left, right| left & right).unwrap_or_default() - down
    }

    fn list_possible_pairs(&self) -> impl Iterator<Item = OperatorSet> {
        let quorums = Quorum::all().filter(|quorum| self.0.iter().all(|(failed, _)| failed != quorum));
        quorums.map(|quorum| OperatorSet::ALL - quorum.into())
    }
}
