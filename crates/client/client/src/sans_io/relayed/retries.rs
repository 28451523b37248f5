//! Which version and operators a relayed attempt uses, given the earlier attempts through the same relay.
//!
//! Only evidence of a lie buys the full query, which is tried for each candidate, oldest first. The slowest honest operator's
//! version is among the candidates, and the list stays fixed, so two liars cannot make all of them fail. Operators that are
//! down or lack capacity cause further quorum queries, and one full query as the last resort.

use std::sync::Arc;

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_protocol::relay::{MAX_CANDIDATE_COUNT, View, draw_operator_ranks};
use tpir_sealing::VerifiedKey;

use super::attempt::AttemptFailure;
use super::offer::Offer;
use crate::sans_io::session::SessionState;

/// Two faulty operators can fail one quorum each. The other attempts allow for a passing lack of credit, and the limit keeps a
/// lying relay from causing more.
const MAX_QUORUM_FAILURE_COUNT: usize = 5;
/// One version may have expired. A second refusal suggests false claims, which only the full query can get past.
const MAX_VERSION_REFUSAL_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Retries {
    failed_operators: OperatorSet,
    quorum_failure_count: usize,
    version_refusal_count: usize,
    has_wrong_answer: bool,
    full_failure_count: usize,
    /// The candidates for the full queries that have not been tried, oldest first.
    untried_offers: Vec<Offer>,
}

impl Retries {
    pub fn needs_full_query(&self) -> bool {
        // After a wrong answer, another quorum would probably include the liar too.
        self.has_wrong_answer
            || self.version_refusal_count >= MAX_VERSION_REFUSAL_COUNT
            || self.quorum_failure_count >= MAX_QUORUM_FAILURE_COUNT
    }

    /// Returns whether the relay deserves another attempt.
    pub fn record_failure(&mut self, failure: AttemptFailure, is_full: bool) -> bool {
        self.failed_operators |= failure.operators;
        self.has_wrong_answer |= failure.has_wrong_answer;
        self.version_refusal_count += usize::from(failure.is_version_refused);
        if !is_full {
            self.quorum_failure_count += 1;
            return true;
        }
        self.untried_offers.drain(..self.untried_offers.len().min(1));
        self.full_failure_count += 1;
        // Another version helps only if operators have lied and some have not answered. If all have, the relay is at fault.
        let has_lie = self.has_wrong_answer || self.version_refusal_count > 0;
        let is_incomplete = failure.is_version_refused || !failure.operators.is_empty();
        has_lie && is_incomplete && self.full_failure_count < MAX_CANDIDATE_COUNT
    }

    /// Returns the version for the next attempt, or `None` if `view` has none at or above `min_version`. `renewal_count` is
    /// the number of times that a pinned group has restarted.
    pub fn choose_offer(
        &mut self,
        session: &mut SessionState,
        view: &Arc<View>,
        (min_version, renewal_count): (u64, u32),
        rng: &mut StdRng,
    ) -> Option<Offer> {
        if self.needs_full_query() {
            self.untried_offers
                .retain(|offer| offer.manifest.version >= min_version && session.verifier.is_trusted(&offer.manifest));
            if self.untried_offers.is_empty() {
                self.untried_offers = session.list_offers_oldest_first(view, min_version);
            }
            return self.untried_offers.first().cloned();
        }
        if self.quorum_failure_count == 0 && renewal_count == 0 {
            return session.iterate_offers(view, min_version).next();
        }
        // A group keeps no list across its restarts, so liars must not be able to predict its later choices.
        let offers = session.list_offers_oldest_first(view, min_version);
        let index = if renewal_count > 1 { rng.random_range(0..offers.len().max(1)) } else { 0 };
        offers.into_iter().nth(index)
    }

    /// Returns the keys of the members in ascending order, or `None` if fewer than five operators have a valid one.
    pub fn choose_members(
        &self,
        session: &mut SessionState,
        (view, keys_part): (&View, &Bytes),
        offer: &Offer,
        rng: &mut StdRng,
    ) -> Option<Vec<(OperatorId, Arc<VerifiedKey>)>> {
        let ranks = draw_operator_ranks(view.operator_penalties, || rng.random());
        let (supporters, working) = (offer.list_operators(), OperatorSet::ALL - self.failed_operators);
        let preferred = supporters & view.preferred_operators;
        let tiers = [preferred & working, supporters & working, working, preferred, OperatorSet::ALL];
        let member_count = if self.needs_full_query() { OPERATOR_COUNT } else { QUORUM_SIZE };
        let (mut keys, mut visited): ([Option<Arc<VerifiedKey>>; OPERATOR_COUNT], OperatorSet) = Default::default();
        for tier in tiers {
            while let Some(operator) = (tier - visited).iter().min_by_key(|operator| ranks[operator.index()]) {
                visited |= OperatorSet::from_iter([operator]);
                // Only the members' announcements are verified, since each takes two signature checks.
                if keys.iter().flatten().count() < member_count {
                    keys[operator.index()] = session.find_sealing_key(view, keys_part, operator);
                }
            }
        }
        let members = Vec::from_iter(OperatorId::all().zip(keys).filter_map(|(operator, key)| Some((operator, key?))));
        (members.len() >= QUORUM_SIZE).then_some(members)
    }
}
