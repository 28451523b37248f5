//! What each operator claims to serve, according to its best replica. Two of the operators may lie.

use std::cmp::Reverse;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tokio::time::Instant;
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_protocol::lookup::ServedRange;
use tpir_protocol::sealing::KeyId;
use tpir_table::SignedManifest;

use crate::link::Link;
use crate::operators::Operators;

/// Replicas report a version at different moments. Offering the newest at once would send queries to those that are otherwise idle.
const MAX_VERSION_LAG: u64 = 2;

/// The claims of each operator's replicas that serve a version.
pub(super) struct Replicas([Vec<Claim>; OPERATOR_COUNT]);

pub(super) struct Claims([Option<Claim>; OPERATOR_COUNT]);

#[derive(Clone)]
pub(super) struct Claim {
    pub link: Arc<Link>,
    pub newest: SignedManifest,
    versions: RangeInclusive<u64>,
    key_ids: Vec<KeyId>,
    is_silent: bool,
    has_failed_audit: bool,
    is_undesirable: bool,
    is_feed_stalled: bool,
    suspects: OperatorSet,
}

impl Replicas {
    pub fn collect(operators: &Operators, now: Instant) -> Self {
        let suspects = operators.list_suspects(now);
        let read_claim = |id, link: &Arc<Link>| {
            let state = link.lock_state()?;
            let ServedRange { newest, is_feed_stalled, .. } = state.status.range.clone()?;
            Some(Claim {
                link: link.clone(),
                versions: state.list_versions()?,
                newest: newest?,
                key_ids: state.status.key_ids.clone(),
                is_silent: state.is_silent(),
                has_failed_audit: suspects.contains(id),
                is_undesirable: state.is_undesirable(now),
                is_feed_stalled,
                suspects: state.status.suspects,
            })
        };
        let mut claims = [const { Vec::new() }; OPERATOR_COUNT];
        for id in OperatorId::all() {
            let links = operators.get_operator(id).links.load();
            claims[id.index()].extend(links.iter().filter_map(|link| read_claim(id, link)));
        }
        Self(claims)
    }

    /// Returns how many of the best replicas of `operator` hold the key, or `None` if no replica does.
    pub fn rank_key(&self, operator: OperatorId, key_id: &KeyId) -> Option<usize> {
        let (claims, holds_key) = (self.0[operator.index()].iter(), |claim: &&Claim| claim.key_ids.contains(key_id));
        claims.clone().find(holds_key).map(|_| iterate_best_claims(claims).filter(holds_key).count())
    }

    /// Only the replicas that hold an operator's offered key count, since no other can open a reader's query.
    pub fn select_claims(&self, get_key_id: impl Fn(OperatorId) -> Option<KeyId>) -> Claims {
        let mut claims = [const { None }; OPERATOR_COUNT];
        for (id, key_id) in OperatorId::all().filter_map(|id| Some((id, get_key_id(id)?))) {
            let holders = self.0[id.index()].iter().filter(|claim| claim.key_ids.contains(&key_id));
            claims[id.index()] = iterate_best_claims(holders).next().cloned();
        }
        Claims(claims)
    }
}

impl Claims {
    pub fn get_claim(&self, operator: OperatorId) -> Option<&Claim> {
        self.0[operator.index()].as_ref()
    }

    /// Returns the operators that claim to serve `version`, silent ones included.
    pub fn list_supporters(&self, version: u64) -> OperatorSet {
        self.list_operators(|claim| claim.versions.contains(&version))
    }

    /// Includes the silent operators, until they count as down.
    pub fn list_serving(&self) -> OperatorSet {
        self.list_operators(|_| true)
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

/// Iterates over those of the healthiest replicas' claims that are about as new as any of them.
fn iterate_best_claims<'a>(claims: impl Iterator<Item = &'a Claim> + Clone) -> impl Iterator<Item = &'a Claim> {
    let rank_health = |claim: &Claim| (claim.is_silent, claim.is_undesirable, claim.is_feed_stalled);
    let best_rank = claims.clone().map(|claim| (rank_health(claim), Reverse(*claim.versions.end()))).min();
    claims.filter(move |claim| {
        best_rank.is_some_and(|(best_health, Reverse(newest_version))| {
            rank_health(claim) == best_health && newest_version - claim.versions.end() <= MAX_VERSION_LAG
        })
    })
}
