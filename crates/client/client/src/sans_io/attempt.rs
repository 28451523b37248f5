//! One sharing of a query, its round of requests, and what to do about a member that has failed or is late.
//!
//! A resend is the identical mask to the same operator, so it reveals nothing and costs one scan instead of five.

use std::time::Duration;

use tpir_pir::{OperatorId, OperatorSet, QUORUM_SIZE, Quorum};
use tpir_protocol::encode;
use tpir_protocol::lookup::{QueryKind, QueryRequest};

use super::metadata_cache::Snapshot;
use super::operators::Operators;
use super::request::RequestKind;
use super::round::{Action, MAX_RESEND_COUNT, Round, RoundState};
use super::secret_query::{SecretQuery, Sharing};
use super::silent_round::SilenceCheck;

/// Which query an attempt sends.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Plan {
    Quorum(Quorum),
    Full { is_fallback: bool },
}

pub(super) struct Attempt {
    pub(super) snapshot: Snapshot,
    pub(super) plan: Plan,
    pub(super) round: Round,
    pub(super) silence_check: SilenceCheck,
    sharing: Sharing,
    rejected_quorums: Vec<Quorum>,
}

impl Plan {
    pub(super) fn get_quorum(self) -> Option<Quorum> {
        if let Self::Quorum(quorum) = self { Some(quorum) } else { None }
    }

    pub(super) fn list_members(self) -> OperatorSet {
        self.get_quorum().map_or(OperatorSet::ALL, OperatorSet::from)
    }
}

impl Attempt {
    /// `round` has no members yet.
    pub(super) fn new(snapshot: Snapshot, plan: Plan, round: Round, sharing: Sharing) -> Self {
        Self { snapshot, plan, round, silence_check: SilenceCheck::default(), sharing, rejected_quorums: Vec::new() }
    }

    pub(super) fn version(&self) -> u64 {
        self.snapshot.manifest.version
    }

    /// Returns the kind and the body of the next request to `member`.
    pub(super) fn encode_request(&self, member: OperatorId, priority: u8) -> (RequestKind, Vec<u8>) {
        let (Snapshot { manifest, matrix, .. }, geometry) = (&self.snapshot, self.snapshot.geometry());
        let is_resend = self.round.list_members().contains(member);
        let (kind, answer_bytes) = match self.plan {
            Plan::Quorum(_) => (QueryKind::Quorum { is_resend }, geometry.answer_bytes()),
            Plan::Full { is_fallback } => (QueryKind::Full { is_fallback }, geometry.full_answer_bytes()),
        };
        let (version, manifest_hash, share) = (manifest.version, manifest.hash(), self.sharing.get_share(member));
        let request = QueryRequest { priority, version, manifest_hash, matrix: *matrix, kind, share };
        (RequestKind::Query { manifest: manifest.clone(), answer_bytes }, encode(&request))
    }

    /// Returns the first untried quorum of the answers so far that verifies, beginning with `likely_quorum`.
    pub(super) fn find_verified_quorum(
        &mut self,
        query: &mut SecretQuery,
        likely_quorum: Option<Quorum>,
    ) -> Option<Quorum> {
        if self.round.list_successes().len() < QUORUM_SIZE {
            return None;
        }
        likely_quorum.into_iter().chain(Quorum::all()).find(|&quorum| self.verify_quorum(query, quorum))
    }

    pub(super) fn has_rejected_quorum(&self) -> bool {
        !self.rejected_quorums.is_empty()
    }

    /// Returns every quorum of the answers so far that does not verify.
    pub(super) fn list_rejected_quorums(&mut self, query: &mut SecretQuery) -> Vec<Quorum> {
        Quorum::all().for_each(|quorum| _ = self.verify_quorum(query, quorum));
        self.rejected_quorums.clone()
    }

    fn verify_quorum(&mut self, query: &mut SecretQuery, quorum: Quorum) -> bool {
        let answers = quorum.members().map(|operator| self.round.get_answer(operator));
        if answers.iter().any(Option::is_none) || self.rejected_quorums.contains(&quorum) {
            return false;
        }
        let answers = answers.map(Option::unwrap_or_default);
        let is_verified = query.verify_answers(&self.sharing, &self.snapshot, quorum, answers);
        self.rejected_quorums.extend((!is_verified).then_some(quorum));
        is_verified
    }

    /// Decides the next step of a quorum query. Another quorum would be chosen from the `usable` operators. After
    /// [`Action::End`] this attempt still completes the lookup if its answers arrive first.
    pub(super) fn choose_action(&self, operators: &Operators, usable: OperatorSet, now: Duration) -> Action {
        let round = &self.round;
        let (failed, pending) = (round.list_failed(), round.list_pending());
        // A connection that the server has just closed fails once.
        if !failed.is_empty() && round.list_refusers().is_empty() && (failed & round.list_resent()).is_empty() {
            return Action::Send(failed);
        }
        let stalls_at = match round.evaluate_progress(operators, now) {
            RoundState::OnTime { until } => return Action::WaitUntil(until),
            RoundState::Failed => return Action::End,
            RoundState::Late { stalls_at } => stalls_at,
        };
        let may_answer_resend = |operator| match round.get_member(operator) {
            Some(member) if round.has_other_endpoint(operator, operators, now) => {
                member.count_endpoint_changes() < MAX_RESEND_COUNT
            }
            _ if !round.can_resend() => false,
            Some(member) if member.count_resends() > 0 => operators.is_active_since(operator, member.sent_at),
            _ => !operators.seems_paused(operator, now),
        };
        // Without a third answer, the link or the load may be the cause, and another quorum would add to it.
        let has_alternative = round.get_typical_latency().is_some() && (usable - pending).len() >= QUORUM_SIZE;
        let repeated = round.list_resendable(operators, now);
        if has_alternative && repeated.filter(may_answer_resend) != pending {
            Action::End
        } else if repeated.is_empty() {
            Action::WaitUntil(stalls_at)
        } else {
            Action::Send(repeated)
        }
    }
}
