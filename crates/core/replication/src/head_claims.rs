//! The rule by which a mirror that has just started, or lost its table, decides that it has caught up. No I/O.

use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};

use crate::Position;
use crate::evidence::is_reached;

/// What a mirror has learned about the newest acknowledged version since it started.
///
/// Only the lowest claim of each source counts. Any claim from an honest source covers what it held at the start, so
/// new edits do not move the target.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HeadClaims {
    leader: Option<Position>,
    intact_mirrors: [Option<Position>; OPERATOR_COUNT],
    /// By source index, over all publishers and other mirrors.
    sources: Vec<SourceState>,
    /// The newest version that this mirror is known to have held.
    held_version: u64,
    /// The newest version whose signed acknowledgment counts. It never expires.
    acknowledged_version: u64,
}

/// Whether a source has had its one opportunity to show an acknowledgment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum SourceState {
    /// The source has neither replied nor timed out.
    Pending,
    Unreachable,
    Replied,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CatchUpStatus {
    Behind,
    /// The mirror has reached five intact mirrors and every acknowledgment. A source that becomes reachable can disprove this.
    Provisional,
    /// The mirror has reached a confirmed leader.
    Confirmed,
}

impl HeadClaims {
    pub fn new(source_count: usize) -> Self {
        let (leader, intact_mirrors, sources) = (None, Default::default(), vec![SourceState::Pending; source_count]);
        Self { leader, intact_mirrors, sources, held_version: 0, acknowledged_version: 0 }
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

    /// `version` is that of a verified acknowledgment.
    pub fn record_acknowledged_version(&mut self, version: u64) {
        self.acknowledged_version = self.acknowledged_version.max(version);
    }

    /// Records a reply that has shown an acknowledgment of `acknowledged_version`, unless a reply has counted before.
    /// `is_counted` means that the request was sent after this mirror's lost receipts had expired.
    pub fn record_reply(&mut self, source_index: usize, acknowledged_version: u64, is_counted: bool) {
        if self.sources[source_index] != SourceState::Replied {
            self.record_acknowledged_version(acknowledged_version);
        }
        if is_counted {
            self.sources[source_index] = SourceState::Replied;
        }
    }

    /// Stops waiting for the source. Its first reply still counts.
    pub fn record_timeout(&mut self, source_index: usize) {
        if self.sources[source_index] == SourceState::Pending {
            self.sources[source_index] = SourceState::Unreachable;
        }
    }

    pub fn get_acknowledged_version(&self) -> u64 {
        self.acknowledged_version
    }

    /// Returns whether `head_version` is below a version for which this mirror may have sent a receipt.
    pub fn is_rolled_back(&self, head_version: u64) -> bool {
        head_version < self.held_version
    }

    pub fn get_status(&self, head: Position, is_disk_intact: bool) -> CatchUpStatus {
        let is_claim_reached = |claim: &Option<Position>| claim.is_some_and(|claim| is_reached(claim, head));
        let intact_count =
            self.intact_mirrors.iter().filter(|claim| is_claim_reached(claim)).count() + usize::from(is_disk_intact);
        if self.is_rolled_back(head.version) || head.version < self.acknowledged_version {
            CatchUpStatus::Behind
        } else if is_claim_reached(&self.leader) {
            CatchUpStatus::Confirmed
        } else if intact_count >= QUORUM_SIZE && !self.sources.contains(&SourceState::Pending) {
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

    use super::*;

    fn create_position(version: u64) -> Position {
        Position { version, manifest_hash: [1; 32] }
    }

    /// Returns claims of intact mirrors at `versions`, with one further source that has timed out.
    fn create_claims(versions: &[u64]) -> HeadClaims {
        let mut claims = HeadClaims::new(1);
        claims.record_timeout(0);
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
    fn acknowledgments_count_up_to_the_first_counted_reply_of_a_source() {
        let mut claims = create_claims(&[5; 4]);
        for (version, is_counted, expected_version) in [(6, false, 6), (7, true, 7), (8, true, 7)] {
            claims.record_reply(0, version, is_counted);
            claims.record_timeout(0);
            assert_eq!(claims.get_acknowledged_version(), expected_version);
        }
        assert_eq!([6, 7].map(|version| claims.get_status(create_position(version), true)), [Behind, Provisional]);
    }

    #[test]
    fn acknowledgment_and_held_version_outrank_a_leader() {
        let (mut acknowledged, mut held) = (create_claims(&[5; 6]), create_claims(&[5; 6]));
        acknowledged.record_reply(0, 6, true);
        held.record_held_version(6);
        for mut claims in [acknowledged, held] {
            claims.record_confirmed_leader(create_position(5));
            assert_eq!([5, 6].map(|version| claims.get_status(create_position(version), true)), [Behind, Confirmed]);
        }
    }
}
