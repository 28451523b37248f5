//! One sharing of a round's queries: sealing, removal of the pads, and verification.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE, Quorum};
use tpir_protocol::relay::RelayedQuery;
use tpir_protocol::sealing::{QueryContext, SealedQuery};
use tpir_sealing::{PadSecret, VerifiedKey};

use super::exchange::{QueryResult, RelayExchange};
use super::offer::Offer;
use super::query_prefix::QueryPrefix;
use super::request_status::RequestStatus;
use crate::sans_io::deferred::run_deferred_code;
use crate::sans_io::lookup::Lookup;
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::secret_query::Sharing;
use crate::sans_io::session::Session;

/// Everything that an attempt needs besides its lookups.
pub(super) struct AttemptPlan {
    pub id: u64,
    pub relay_index: usize,
    /// The session's revision at which `keys` were verified.
    pub trust_revision: u32,
    pub snapshot: Snapshot,
    /// Present while `snapshot` lacks the dictionary of this offer. No answer may be verified until then.
    pub incomplete_offer: Option<Offer>,
    /// In ascending order. They are a quorum unless `is_full`.
    pub keys: Vec<(OperatorId, Arc<VerifiedKey>)>,
    pub is_full: bool,
    pub needs_view: bool,
    /// The attempt takes it when it starts. It has the same keys and version.
    pub prefix: Option<QueryPrefix>,
}

pub(super) struct RelayedAttempt {
    pub plan: AttemptPlan,
    pub started_at: Duration,
    pub failure: AttemptFailure,
    pub requests: Vec<RequestStatus>,
    /// One for each lookup.
    sharings: Vec<Sharing>,
    /// In the order of the plan's keys.
    pad_secrets: Vec<(OperatorId, PadSecret)>,
    pending: OperatorSet,
    /// Without their pads. Those of a full query are indexed by operator. A quorum's sum is at the index of its first member.
    answers: [Option<Vec<u8>>; OPERATOR_COUNT],
    rejected_quorums: Vec<Quorum>,
}

/// What the replies have said so far. It is advice, except for `has_wrong_answer`.
#[derive(Clone, Copy, Default)]
pub(super) struct AttemptFailure {
    pub operators: OperatorSet,
    pub is_version_refused: bool,
    pub is_overloaded: bool,
    pub has_wrong_answer: bool,
}

impl RelayedAttempt {
    /// Draws new shares for each of `lookups`, and seals all of one operator's in one new context. Returns the attempt with
    /// its requests.
    pub fn start(
        session: &Session,
        mut plan: AttemptPlan,
        lookups: &mut [&mut Lookup],
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<(Self, Vec<RelayExchange>)> {
        let (members, Snapshot { manifest, matrix, .. }) =
            (plan.keys.iter().map(|&(id, _)| id).collect(), &plan.snapshot);
        let quorum = if plan.is_full { None } else { Some(Quorum::new(members)?) };
        let (sharings, mut sealed_shares) = match (plan.prefix.take(), &mut *lookups) {
            (Some(prefix), [lookup]) if !plan.is_full => {
                let (sharing, sealed_shares) = prefix.complete_sharing(lookup, &plan.snapshot);
                (vec![sharing], sealed_shares)
            }
            _ => {
                let sharings = lookups.iter_mut().map(|lookup| lookup.start_relayed_attempt(&plan.snapshot, quorum));
                (sharings.collect(), Vec::new())
            }
        };
        let context = QueryContext {
            version: manifest.version,
            manifest_hash: manifest.hash(),
            matrix: *matrix,
            is_full: plan.is_full,
            share_count: sharings.len().try_into().ok()?,
        };
        for (operator, key) in &plan.keys[sealed_shares.len()..] {
            let shares = Vec::from_iter(sharings.iter().map(|sharing| sharing.get_share(*operator))).concat();
            sealed_shares.push(key.seal_shares(&context, &shares, rng).ok()?);
        }
        let sealed_queries = plan.keys.iter().zip(&sealed_shares);
        let sealed_queries = Vec::from_iter(
            sealed_queries.map(|((id, key), (ciphertext, _))| (*id, SealedQuery { key_id: key.get_id(), ciphertext })),
        );
        let answer_bytes = (sharings.len() * plan.get_answer_bytes()).try_into().ok()?;
        let timeout = lookups.first()?.deadline().saturating_sub(now);
        let exchanges = sealed_queries.chunks(if plan.is_full { 1 } else { QUORUM_SIZE }).map(|members| {
            let query = RelayedQuery { context, answer_bytes, needs_view: plan.needs_view, members: members.into() };
            RelayExchange::for_query(session, plan.relay_index, (plan.id, plan.trust_revision), &query, timeout, now)
        });
        let (exchanges, (failure, answers, rejected_quorums)) = (Vec::from_iter(exchanges), Default::default());
        let requests = exchanges.iter().map(RelayExchange::get_status).collect();
        let pad_secrets = plan.keys.iter().zip(sealed_shares).map(|((id, _), (_, secret))| (*id, secret)).collect();
        let attempt = Self {
            plan,
            started_at: now,
            failure,
            requests,
            sharings,
            pad_secrets,
            pending: members,
            answers,
            rejected_quorums,
        };
        Some((attempt, exchanges))
    }

    /// Records the reply to the request that named `members`.
    pub fn record_result(&mut self, members: OperatorSet, result: QueryResult) {
        self.pending = self.pending - members;
        match result {
            QueryResult::Answer { nonces, sum } => {
                let mut sum = sum.to_vec();
                let secrets = self.pad_secrets.iter().filter(|(operator, _)| members.contains(*operator));
                for ((_, secret), nonce) in secrets.zip(&nonces) {
                    for (share_index, answer) in (0..).zip(sum.chunks_mut(self.plan.get_answer_bytes())) {
                        secret.remove_pad(nonce, share_index, answer);
                    }
                }
                if let Some(first_member) = members.iter().next() {
                    self.answers[first_member.index()] = Some(sum);
                }
            }
            QueryResult::Overloaded => self.failure.is_overloaded = true,
            QueryResult::Failed { operators, is_version_refused } => {
                self.failure.operators |= operators;
                self.failure.is_version_refused |= is_version_refused;
            }
            QueryResult::NoReply => {}
        }
    }

    /// Returns the first untried quorum whose answers verify for every lookup. The result depends only on the errors in
    /// the answers.
    pub fn find_verified_quorum(&mut self, lookups: &mut [&mut Lookup]) -> Option<Quorum> {
        let (snapshot, answer_bytes) = (&self.plan.snapshot, self.plan.get_answer_bytes());
        if !self.plan.is_full {
            let sum = self.answers.iter_mut().find_map(Option::take)?;
            let mut parts = lookups.iter_mut().zip(&self.sharings).zip(sum.chunks(answer_bytes));
            self.failure.has_wrong_answer =
                !parts.all(|((lookup, sharing), sum)| lookup.get_query().verify_sum(sharing, snapshot, sum.into()));
            return Quorum::new(self.list_members()).filter(|_| !self.failure.has_wrong_answer);
        }
        run_deferred_code(|| {
            Quorum::all().find(|&quorum| {
                let answers = quorum.members().map(|operator| self.answers[operator.index()].as_deref());
                if answers.contains(&None) || self.rejected_quorums.contains(&quorum) {
                    return false;
                }
                let is_verified =
                    lookups.iter_mut().zip(&self.sharings).enumerate().all(|(index, (lookup, sharing))| {
                        let answers =
                            answers.map(|answer| &answer.unwrap_or_default()[index * answer_bytes..][..answer_bytes]);
                        lookup.get_query().verify_answers(sharing, snapshot, quorum, answers)
                    });
                self.rejected_quorums.extend((!is_verified).then_some(quorum));
                self.failure.has_wrong_answer |= !is_verified;
                is_verified
            })
        })
    }

    /// Returns whether the outstanding replies can still complete an untried quorum.
    pub fn can_progress(&self) -> bool {
        !self.pending.is_empty() && self.pending.len() + self.answers.iter().flatten().count() >= QUORUM_SIZE
    }

    pub fn has_reply(&self) -> bool {
        self.pending != self.list_members()
    }

    /// Returns whether the attempt has one sharing for each of `lookups`.
    pub fn covers_lookups(&self, lookups: &[&mut Lookup]) -> bool {
        self.sharings.len() == lookups.len()
    }

    fn list_members(&self) -> OperatorSet {
        self.pad_secrets.iter().map(|&(operator, _)| operator).collect()
    }
}

impl AttemptPlan {
    /// Returns the length of one operator's answer to one share.
    fn get_answer_bytes(&self) -> usize {
        let geometry = self.snapshot.geometry();
        if self.is_full { geometry.full_answer_bytes() } else { geometry.answer_bytes() }
    }
}
