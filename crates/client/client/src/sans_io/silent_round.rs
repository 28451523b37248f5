//! A round of queries without any reply, which either silent replicas or a delay of all operators can cause.
//!
//! As at a relay, the client compares. It asks the same endpoints for their heads, and then other replicas. It resends the
//! queries only if those reply and the first still do not, so a delay of all operators causes no further query.

use std::time::Duration;

use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet};

use super::endpoints::STALL_MARGIN;
use super::request::{Request, RequestContext, RequestKind};
use super::round::{Action, MIN_STALL_TIMEOUT, Round, STALL_LATENCY_FACTOR};
use super::session::SessionState;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    AwaitingAnswers,
    AwaitingOwnHeads,
    AwaitingOtherHeads,
    /// After a pause of all servers, the first endpoints may reply just after the others.
    AwaitingLateHeads,
    Ended,
}

#[derive(Default)]
pub(super) struct SilenceCheck {
    stage: Stage,
    stage_started_at: Duration,
    /// Until then, a head may be queued behind the client's own uploads.
    uploaded_at: Duration,
    /// Earlier replies say nothing about the endpoints' present state.
    min_reply_time: Duration,
}

impl SilenceCheck {
    /// Returns the members to ask again or when to call again, or `None` if the check does not apply. Appends its heads to `heads`.
    pub(super) fn choose_action(
        &mut self,
        round: &Round,
        session: &mut SessionState,
        heads: &mut Vec<Request>,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<Action> {
        if self.stage == Stage::Ended || !round.list_successes().is_empty() {
            return None;
        }
        let operators = &session.operators;
        let head_timeout = STALL_MARGIN.max(operators.estimate_head_latency()? * STALL_LATENCY_FACTOR);
        // Queries that are sent into a longer silence do not count, or a busy client would never probe.
        if now < round.started_at() + MIN_STALL_TIMEOUT / 4 * 3 {
            self.uploaded_at = session.uplink.get_idle_time();
        }
        let due_at = match self.stage {
            Stage::AwaitingAnswers => self.uploaded_at.max(round.started_at() + MIN_STALL_TIMEOUT.max(head_timeout)),
            Stage::AwaitingOtherHeads => now,
            _ => self.stage_started_at + head_timeout,
        };
        if now < due_at {
            return Some(Action::WaitUntil(due_at));
        }
        if self.stage == Stage::AwaitingAnswers {
            self.min_reply_time = now - head_timeout;
        }
        let get_endpoint = |operator| round.get_member(operator).map_or("", |member| member.get_endpoint());
        let silent = round.list_pending().filter(|operator| {
            !operators.get_endpoint_pool(operator).has_replied_since(get_endpoint(operator), self.min_reply_time)
        });
        let is_busy = round.has_overload(operators, now) || operators.get_transfer_time() >= self.min_reply_time;
        let replaceable = silent.filter(|operator| round.has_other_endpoint(operator, operators, now));
        let active = silent.filter(|operator| operators.is_active_since(operator, self.min_reply_time));
        let (stage, probed) = match self.stage {
            _ if replaceable.len() <= MAX_FAULT_COUNT => (Stage::Ended, OperatorSet::default()),
            Stage::AwaitingAnswers | Stage::AwaitingOwnHeads if is_busy => (Stage::Ended, OperatorSet::default()),
            Stage::AwaitingAnswers => (Stage::AwaitingOwnHeads, replaceable),
            Stage::AwaitingOwnHeads => (Stage::AwaitingOtherHeads, replaceable - active),
            // The replies to another lookup's heads cause no event for this one.
            Stage::AwaitingOtherHeads if active.len() <= MAX_FAULT_COUNT => {
                return Some(Action::WaitUntil(now + head_timeout));
            }
            Stage::AwaitingOtherHeads => (Stage::AwaitingLateHeads, OperatorSet::default()),
            Stage::AwaitingLateHeads | Stage::Ended => {
                self.stage = Stage::Ended;
                return Some(Action::Send(replaceable));
            }
        };
        (self.stage, self.stage_started_at) = (stage, now);
        heads.extend(probed.iter().filter_map(|operator| self.create_probe(round, operator, session, rng, now)));
        Some(Action::WaitUntil(now + head_timeout))
    }

    /// Returns `None` if a concurrent lookup has just sent the same probe.
    fn create_probe(
        &self,
        round: &Round,
        operator: OperatorId,
        session: &mut SessionState,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<Request> {
        let (endpoints, is_own) =
            (round.list_avoided_endpoints(operator, false), self.stage == Stage::AwaitingOwnHeads);
        let (endpoint, pool) = (endpoints.last()?, session.operators.get_endpoints(operator));
        if !pool.try_probe(endpoint, is_own, self.min_reply_time, now) {
            return None;
        }
        let (round_id, kind, trust_revision) = (session.allocate_round_id(), RequestKind::Head, session.trust_revision);
        let context = if is_own {
            RequestContext {
                operator,
                endpoint: endpoint.clone(),
                sent_at: now,
                round_id,
                kind,
                trust_revision,
                upload: 0..0,
            }
        } else {
            session.create_context(operator, endpoints, round_id, kind, rng, now)
        };
        Some(Request::new(context, session.encode_head_request(operator)))
    }
}
