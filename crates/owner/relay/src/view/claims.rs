//! What each operator claims to serve, according to its best replica. Two of the operators may lie.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tokio::time::Instant;
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_protocol::lookup::ServedRange;
use tpir_table::SignedManifest;

use crate::link::Link;
use crate::operators::Operators;

/// Replicas report a version at different moments. Offering the newest at once would send queries to those that are otherwise idle.
const MAX_VERSION_LAG: u64 = 2;

pub(super) struct Claims([Option<Claim>; OPERATOR_COUNT]);

pub(super) struct Claim {
    pub link: Arc<Link>,
    pub newest: SignedManifest,
    versions: RangeInclusive<u64>,
    is_silent: bool,
    has_failed_audit: bool,
    is_undesirable: bool,
    is_feed_stalled: bool,
    suspects: OperatorSet,
}

impl Claims {
    /// An operator has no claim unless `has_key`, since no reader could seal a query to it.
    pub fn collect(operators: &Operators, has_key: impl Fn(OperatorId) -> bool, now: Instant) -> Self {
        let suspects = operators.list_suspects(now);
        let read_claim = |id, link: &Arc<Link>| {
            let state = link.lock_state()?;
            let ServedRange { newest, is_feed_stalled, .. } = state.status.range.clone()?;
            Some(Claim {
                link: link.clone(),
                versions: state.list_versions()?,
                newest: newest?,
                is_silent: state.is_silent(),
                has_failed_audit: suspects.contains(id),
                is_undesirable: state.is_undesirable(now),
                is_feed_stalled,
                suspects: state.status.suspects,
            })
        };
        let mut claims = [const { None }; OPERATOR_COUNT];
        for id in OperatorSet::ALL.filter(has_key).iter() {
            let links = operators.get_operator(id).links.load();
            claims[id.index()] = select_claim(links.iter().filter_map(|link| read_claim(id, link)).collect());
        }
        Self(claims)
    }

    pub fn get_claim(&self, operator: OperatorId) -> Option<&Claim> {
        self.0[operator.index()].as_ref()
    }

    /// Returns the operators that claim to serve `version`, silent ones included.
    pub fn list_supporters(&self, version: u64) -> OperatorSet {
        self.list_operators(|claim| claim.versions.contains(&version))
    }

    pub fn list_responsive(&self) -> OperatorSet {
        self.list_operators(|claim| !claim.is_silent)
    }

    /// Returns the operators that readers should ask first.
    pub fn list_preferred(&self) -> OperatorSet {
        OperatorSet::ALL.filter(|id| self.list_faults(id) == [false; 4])
    }

    /// Returns the preferred operators, and as many of the least faulty others as a quorum needs.
    pub fn recommend_operators(&self) -> OperatorSet {
        let mut faults = Vec::from_iter(OperatorId::all().map(|id| self.list_faults(id)));
        faults.sort_unstable();
        self.list_responsive().filter(|id| self.list_faults(id) <= faults[QUORUM_SIZE - 1])
    }

    /// Returns whether `operator` is down or silent, is a suspect, has failed an audit, or is undesirable: the gravest first.
    /// A suspect must be named by three operators, so by an honest one.
    fn list_faults(&self, operator: OperatorId) -> [bool; 4] {
        let is_suspect = self.list_operators(|claim| claim.suspects.contains(operator)).len() > MAX_FAULT_COUNT;
        self.get_claim(operator)
            .map_or([true; 4], |claim| [claim.is_silent, is_suspect, claim.has_failed_audit, claim.is_undesirable])
    }

    /// Returns the rank of `version` among the candidates; higher is better. An operator whose feed has stalled does not
    /// count, since it would hold every lookup at its last version until its lease expires.
    pub fn rank_version(&self, version: u64) -> (usize, u64) {
        let advancing = self.list_operators(|claim| !claim.is_feed_stalled) & self.list_preferred();
        ((self.list_supporters(version) & advancing).len(), version)
    }

    fn list_operators(&self, predicate: impl Fn(&Claim) -> bool) -> OperatorSet {
        OperatorSet::ALL.filter(|id| self.get_claim(id).is_some_and(&predicate))
    }
}

/// Returns the claim of the first replica among the healthiest that is about as new as any of them.
fn select_claim(mut claims: Vec<Claim>) -> Option<Claim> {
    let rank_health = |claim: &Claim| (claim.is_silent, claim.is_undesirable, claim.is_feed_stalled);
    let (best_health, Reverse(newest_version)) =
        claims.iter().map(|claim| (rank_health(claim), Reverse(*claim.versions.end()))).min()?;
    claims.retain(|claim| rank_health(claim) == best_health);
    claims.into_iter().find(|claim| newest_version - claim.versions.end() <= MAX_VERSION_LAG)
}
