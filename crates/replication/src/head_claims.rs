//! The rule by which a mirror that has just started, or lost its table, decides that it has caught up. No I/O.

use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};

/// The lowest head that each source has claimed since the mirror started.
///
/// Any such claim from an honest source covers what it held at the start. A source that claims more than it delivers
/// is never counted, so it cannot delay the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct HeadClaims {
    leader: Option<u64>,
    mirrors: [Option<u64>; OPERATOR_COUNT],
}

impl HeadClaims {
    pub fn record_confirmed_leader(&mut self, version: u64) {
        keep_lowest(&mut self.leader, version);
    }

    /// `operator` is another operator than the mirror's own.
    pub fn record_intact_mirror(&mut self, operator: OperatorId, version: u64) {
        keep_lowest(&mut self.mirrors[operator.index()], version);
    }

    /// Returns whether `head_version` has reached a confirmed leader, or five intact mirrors counting this one.
    pub fn is_caught_up(&self, head_version: u64, is_disk_intact: bool) -> bool {
        let is_reached = |claim: &Option<u64>| claim.is_some_and(|version| version <= head_version);
        let mirror_count = self.mirrors.iter().filter(|claim| is_reached(claim)).count() + usize::from(is_disk_intact);
        is_reached(&self.leader) || mirror_count >= QUORUM_SIZE
    }
}

fn keep_lowest(claim: &mut Option<u64>, version: u64) {
    *claim = Some(claim.map_or(version, |previous| previous.min(version)));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_claims(versions: &[u64]) -> HeadClaims {
        let mut claims = HeadClaims::default();
        for (operator, &version) in std::iter::zip(OperatorId::all(), versions) {
            claims.record_intact_mirror(operator, version);
        }
        claims
    }

    #[test]
    fn intact_disk_needs_four_other_mirrors_and_lost_disk_needs_five() {
        assert!(!create_claims(&[5; 3]).is_caught_up(5, true));
        assert!(create_claims(&[5; 4]).is_caught_up(5, true));
        assert!(!create_claims(&[5; 4]).is_caught_up(5, false));
        assert!(create_claims(&[5; 5]).is_caught_up(5, false));
        assert!(!create_claims(&[5; 6]).is_caught_up(4, true));
    }

    #[test]
    fn unreachable_claims_are_ignored() {
        assert!(create_claims(&[u64::MAX, u64::MAX, 5, 5, 5, 4]).is_caught_up(5, true));
    }

    #[test]
    fn advancing_leader_does_not_move_the_target() {
        let mut claims = HeadClaims::default();
        claims.record_confirmed_leader(5);
        claims.record_confirmed_leader(9);
        assert!(!claims.is_caught_up(4, false));
        assert!(claims.is_caught_up(5, false));
    }
}
