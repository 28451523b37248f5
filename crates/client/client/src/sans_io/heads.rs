//! Head rounds, which learn the versions that operators serve.
//!
//! A reader that makes few lookups asks five operators, and the other two only if it needs them. Each operator that it
//! does not ask saves a connection.

use std::time::Duration;

use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, OperatorSet, QUORUM_SIZE};

use super::request::{MIN_IDLE_TIMEOUT, Request};
use super::round::{Action, DEFAULT_HEAD_LATENCY, MIN_LATE_MARGIN, Purpose, Round, RoundState};
use super::session::SessionState;

impl SessionState {
    /// Starts a round for a lookup of age `lookup_age`, and returns it with its requests. If `members` is `None`, the
    /// session chooses them.
    pub(super) fn start_head_round(
        &mut self,
        members: Option<OperatorSet>,
        lookup_age: Duration,
        rng: &mut StdRng,
        now: Duration,
    ) -> (Round, Vec<Request>) {
        let mut round = Round::new(self.allocate_round_id(), Purpose::Heads, now);
        // Later rounds wait as long as the lookup has run, so that a slow link does not restart them forever.
        round.idle_timeout = lookup_age.clamp(3 * DEFAULT_HEAD_LATENCY, MIN_IDLE_TIMEOUT);
        let quorum = self.operators.choose_quorum(self.operators.list_usable(now), |_| (), rng, now);
        let members = members.or(quorum.filter(|_| !self.is_busy()).map(OperatorSet::from)).unwrap_or(OperatorSet::ALL);
        let requests = self.extend_head_round(&mut round, members, rng, now);
        (round, requests)
    }

    pub(super) fn extend_head_round(
        &mut self,
        round: &mut Round,
        operators: OperatorSet,
        rng: &mut StdRng,
        now: Duration,
    ) -> Vec<Request> {
        let requests = self.create_head_requests(operators, round, rng, now);
        requests.iter().for_each(|request| round.add_request(request));
        requests
    }

    /// `undesirable` are the operators that the lookup would rather not query.
    pub(super) fn choose_head_action(&self, round: &Round, undesirable: OperatorSet, now: Duration) -> Action {
        let (successes, spares) = (round.list_successes(), OperatorSet::ALL - round.list_members());
        // A round of fewer than five asks the others only once one of its members has replied, or is silent.
        let probe_deadline = round.started_at() + DEFAULT_HEAD_LATENCY;
        let is_probing = round.list_members().len() < QUORUM_SIZE && successes.is_empty();
        if is_probing && !round.list_pending().is_empty() && now < probe_deadline {
            return Action::WaitUntil(probe_deadline);
        }
        let state = round.evaluate_progress(&self.operators, now);
        if successes.len() >= QUORUM_SIZE {
            // A stalled feed would hold the lookup at an old version.
            let undesirable = undesirable | successes.filter(|id| self.statuses.is_feed_stalled(id, now));
            // The other heads let the client choose a version that all seven serve.
            return match state {
                _ if !spares.is_empty() && !(undesirable & successes).is_empty() => Action::Send(spares),
                RoundState::OnTime { until } if round.list_resent().is_empty() => Action::WaitUntil(until),
                _ => Action::End,
            };
        }
        let has_third_head = round.get_typical_latency().is_some();
        let repeated = round.list_resendable(&self.operators, now);
        // Operators that shed a connection do so at the same moment, and then the other two would as well.
        let mut failures_end_at = self.operators.get_last_failure_time(round.list_failed()) + MIN_LATE_MARGIN;
        // A new reader tells overload from an outage by whether the remaining connections are closed too.
        if round.list_failed().len() > MAX_FAULT_COUNT && self.operators.list_known().is_empty() {
            failures_end_at = failures_end_at.max(round.started_at() + 2 * DEFAULT_HEAD_LATENCY);
        }
        match state {
            RoundState::OnTime { until } => Action::WaitUntil(until),
            RoundState::Failed if now < failures_end_at && !round.list_pending().is_empty() => {
                Action::WaitUntil(failures_end_at)
            }
            RoundState::Late { stalls_at } if (spares | repeated).is_empty() => Action::WaitUntil(stalls_at),
            // A resend needs no new connection, so it comes first.
            RoundState::Late { .. } if has_third_head && !repeated.is_empty() && round.list_resent().is_empty() => {
                Action::Send(repeated)
            }
            RoundState::Late { .. } => Action::Send(spares | repeated),
            RoundState::Failed if spares.is_empty() || round.list_failed().len() > MAX_FAULT_COUNT => Action::End,
            RoundState::Failed => Action::Send(spares),
        }
    }
}
