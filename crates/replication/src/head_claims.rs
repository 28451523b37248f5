//! The rule by which a mirror that has just started, or lost its table, decides that it has caught up. No I/O.

use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};

use crate::Position;
use crate::evidence::{compute_min_acknowledged_version, is_reached};

/// What a mirror has learned about the newest acknowledged version since it started.
///
/// Only the lowest claim of each source counts. Any claim from an honest source covers what it held at the start, so
/// new edits do not move the target.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HeadClaims {
    leader: Option<Position>,
    intact_mirrors: [Option<Position>; OPERATOR_COUNT],
    /// By source index, over all publishers and other mirrors.
    offers: Vec<Offer>,
    /// The newest version that this mirror is known to have held.
    held_version: u64,
    /// A version at least this high has provably had a quorum of receipts.
    acknowledged_version: u64,
}

/// Whether the mirror still waits for a source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Offer {
    /// The source has neither replied nor timed out.
    Pending,
    /// The source can deliver this version, which exists but may never have been acknowledged.
    Version(u64),
    /// The source is ignored until it replies.
    Unreachable,
    /// The source is another mirror and has failed to deliver. It cannot offer again, since it may be lying.
    Dismissed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUpStatus {
    Behind,
    /// The mirror has reached five intact mirrors and every offer. A source that becomes reachable can disprove this.
    Provisional,
    /// The mirror has reached a confirmed leader.
    Confirmed,
}

impl HeadClaims {
    pub fn new(source_count: usize) -> Self {
        let (leader, intact_mirrors, offers) = (None, Default::default(), vec![Offer::Pending; source_count]);
        Self { leader, intact_mirrors, offers, held_version: 0, acknowledged_version: 0 }
    }

    pub fn record_confirmed_leader(&mut self, position: Position) {
        keep_lowest(&mut self.leader, position);
    }

    /// `operator` is another operator than the mirror's own.
    pub fn record_intact_mirror(&mut self, operator: OperatorId, position: Position) {
        keep_lowest(&mut self.intact_mirrors[operator.index()], position);
    }

    /// `version` comes from the mirror's high-water mark or from one of its own scan servers.
    pub fn record_held_version(&mut self, version: u64) {
        self.held_version = self.held_version.max(version);
    }

    /// Returns whether the source may make a new offer, for which it must show a signed manifest.
    pub fn needs_evidence(&self, source_index: usize) -> bool {
        matches!(self.offers[source_index], Offer::Pending | Offer::Unreachable)
    }

    /// Records that the source has proved `signed_version` to exist, and claims `head_version`.
    pub fn record_offer(&mut self, source_index: usize, signed_version: u64, head_version: u64) {
        if self.needs_evidence(source_index) {
            self.offers[source_index] = Offer::Version(signed_version.min(head_version));
            self.record_signed_version(signed_version);
        }
    }

    /// Records that `signed_version` exists. Unlike a claim, that proof holds whenever it was obtained.
    pub fn record_signed_version(&mut self, signed_version: u64) {
        self.acknowledged_version = self.acknowledged_version.max(compute_min_acknowledged_version(signed_version));
    }

    /// Limits the source's offer to `head_version`, which it claims now. The mirror requests nothing above that.
    pub fn limit_offer(&mut self, source_index: usize, head_version: u64) {
        if let Offer::Version(version) = &mut self.offers[source_index] {
            *version = head_version.min(*version);
        }
    }

    /// Stops waiting for a source that has timed out.
    pub fn record_timeout(&mut self, source_index: usize, is_trusted: bool) {
        self.offers[source_index] = match self.offers[source_index] {
            Offer::Version(_) | Offer::Dismissed if !is_trusted => Offer::Dismissed,
            _ => Offer::Unreachable,
        };
    }

    /// Returns whether `head_version` is below a version for which this mirror may have sent a receipt.
    pub fn is_rolled_back(&self, head_version: u64) -> bool {
        head_version < self.held_version
    }

    /// Returns whether `head_version` is too old whatever the sources claim or withhold.
    pub fn is_provably_stale(&self, head_version: u64) -> bool {
        self.is_rolled_back(head_version) || head_version < self.acknowledged_version
    }

    pub fn get_status(&self, head: Position, is_disk_intact: bool) -> CatchUpStatus {
        let is_claim_reached = |claim: &Option<Position>| claim.is_some_and(|claim| is_reached(claim, head));
        let intact_count =
            self.intact_mirrors.iter().filter(|claim| is_claim_reached(claim)).count() + usize::from(is_disk_intact);
        let is_offer_open = |offer: &Offer| match *offer {
            Offer::Pending => true,
            Offer::Version(version) => version > head.version,
            Offer::Unreachable | Offer::Dismissed => false,
        };
        if self.is_provably_stale(head.version) {
            CatchUpStatus::Behind
        } else if is_claim_reached(&self.leader) {
            CatchUpStatus::Confirmed
        } else if intact_count >= QUORUM_SIZE && !self.offers.iter().any(is_offer_open) {
            CatchUpStatus::Provisional
        } else {
            CatchUpStatus::Behind
        }
    }
}

fn keep_lowest(claim: &mut Option<Position>, position: Position) {
    if claim.is_none_or(|previous| position.version < previous.version) {
        *claim = Some(position);
    }
}

#[cfg(test)]
mod tests {
    use CatchUpStatus::*;
    use tpir_table::EPOCH_GAP;

    use super::*;

    fn create_position(version: u64) -> Position {
        Position { version, manifest_hash: [1; 32] }
    }

    /// Returns claims of intact mirrors at `versions`, with one further source that has timed out.
    fn create_claims(versions: &[u64]) -> HeadClaims {
        let mut claims = HeadClaims::new(1);
        claims.record_timeout(0, false);
        for (operator, &version) in std::iter::zip(OperatorId::all(), versions) {
            claims.record_intact_mirror(operator, create_position(version));
        }
        claims
    }

    #[test]
    fn intact_disk_needs_four_other_mirrors_and_lost_disk_needs_five() {
        let head = create_position(5);
        assert_eq!(create_claims(&[5; 3]).get_status(head, true), Behind);
        assert_eq!(create_claims(&[5; 4]).get_status(head, true), Provisional);
        assert_eq!(create_claims(&[5; 4]).get_status(head, false), Behind);
        assert_eq!(create_claims(&[5; 5]).get_status(head, false), Provisional);
        assert_eq!(create_claims(&[6; 6]).get_status(head, true), Behind);
    }

    #[test]
    fn claims_without_evidence_are_ignored() {
        assert_eq!(create_claims(&[u64::MAX, u64::MAX, 5, 5, 5, 4]).get_status(create_position(5), true), Provisional);
    }

    #[test]
    fn same_version_with_another_hash_is_not_reached() {
        let mut claims = create_claims(&[5; 6]);
        claims.record_confirmed_leader(create_position(5));
        assert_eq!(claims.get_status(Position { version: 5, manifest_hash: [2; 32] }, true), Behind);
    }

    #[test]
    fn advancing_leader_does_not_move_the_target() {
        let mut claims = HeadClaims::new(1);
        claims.record_confirmed_leader(create_position(5));
        claims.record_confirmed_leader(create_position(9));
        assert_eq!(claims.get_status(create_position(4), false), Behind);
        assert_eq!(claims.get_status(create_position(5), false), Confirmed);
    }

    #[test]
    fn mirror_that_withholds_an_offer_delays_catch_up_once_and_a_publisher_each_time() {
        for (is_trusted, expected_status) in [(false, Provisional), (true, Behind)] {
            let (mut claims, head) = (create_claims(&[5; 4]), create_position(5));
            claims.record_offer(0, 5 + EPOCH_GAP, u64::MAX);
            assert_eq!(claims.get_status(head, true), Behind);
            claims.record_timeout(0, is_trusted);
            assert_eq!(claims.get_status(head, true), Provisional);
            claims.record_offer(0, 6, 6);
            assert_eq!(claims.get_status(head, true), expected_status);
        }
    }

    #[test]
    fn proof_of_an_acknowledgment_and_a_held_version_outlast_their_source() {
        let (mut proved, mut held) = (create_claims(&[5; 6]), create_claims(&[5; 6]));
        proved.record_offer(0, 6 + EPOCH_GAP, 0);
        held.record_held_version(6);
        for mut claims in [proved, held] {
            claims.record_timeout(0, false);
            claims.record_confirmed_leader(create_position(5));
            assert_eq!([5, 6].map(|version| claims.get_status(create_position(version), true)), [Behind, Confirmed]);
        }
    }
}
