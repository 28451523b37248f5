//! Head rounds, which learn the versions that operators serve.
//!
//! A reader that makes few lookups asks five operators, and the other two only if it needs them. Each operator that it
//! does not ask saves a connection.

use std::time::Duration;

use rand::rngs::StdRng;
use tpir_pir::OperatorSet;

use super::request::{MIN_IDLE_TIMEOUT, Request};
use super::resend::MAX_RESEND_COUNT;
use super::round::Round;
use super::session::SessionState;

/// If most of the chosen endpoints are silent, there is no latency to adapt to. Others are tried after this long.
const MIN_HEAD_TIMEOUT: Duration = Duration::from_millis(2500);
/// After the fifth of seven heads, the last two get as long again, within these bounds. Their ranges let the client
/// choose a version that all seven serve.
const MIN_HEAD_GRACE: Duration = Duration::from_millis(2);
const MAX_HEAD_GRACE: Duration = Duration::from_millis(25);
/// A head is late after 1.5 times the latency of the third head, and at least this much after it.
const MIN_LATE_MARGIN: Duration = Duration::from_millis(10);
/// The other two operators are asked when a head is late, or after this long if there is no third head.
const MAX_EXTENSION_DELAY: Duration = Duration::from_secs(1);

pub(super) struct HeadRound {
    pub(super) round: Round,
    /// When the round was extended to the other two operators.
    extended_at: Option<Duration>,
}

impl HeadRound {
    /// Starts a round for a lookup of age `lookup_age`, and adds its requests to `outbox`.
    pub(super) fn start(
        session: &mut SessionState,
        asks_all: bool,
        lookup_age: Duration,
        outbox: &mut impl Extend<Request>,
        rng: &mut StdRng,
        now: Duration,
    ) -> Self {
        let mut round = Round::new(session.allocate_round_id(), now);
        // Later rounds wait as long as the lookup has run, so that a slow link does not restart them forever.
        round.idle_timeout = lookup_age.clamp(MIN_HEAD_TIMEOUT, MIN_IDLE_TIMEOUT);
        let usable = session.operators.list_usable(&session.statuses, now);
        let quorum = session.operators.choose_quorum(usable, &session.statuses, rng, now);
        let quorum = quorum.filter(|_| !asks_all && !session.is_busy());
        let operators = quorum.map_or(OperatorSet::ALL, |quorum| quorum.members().into_iter().collect());
        let mut heads = Self { round, extended_at: None };
        heads.add_operators(operators, session, outbox, rng, now);
        heads
    }

    /// Returns the time until which to wait, or `None` if the round has ended.
    pub(super) fn poll(
        &mut self,
        session: &mut SessionState,
        outbox: &mut impl Extend<Request>,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<Duration> {
        let (started_at, others) = (self.round.started_at(), OperatorSet::ALL - self.round.list_members());
        if !others.is_empty() {
            if self.round.get_quorum_latency().is_none() {
                let delay = self.round.get_typical_latency().map_or(MAX_EXTENSION_DELAY, compute_late_delay);
                if self.round.can_progress() && now < started_at + delay {
                    return Some(started_at + delay);
                }
            } else if !self.round.list_members().iter().any(|member| session.statuses.is_feed_stalled(member, now)) {
                return None;
            }
            self.extended_at = Some(now);
            self.add_operators(others, session, outbox, rng, now);
        }
        let mut resend_time = self.get_resend_time();
        if resend_time.is_some_and(|time| now >= time) {
            self.add_operators(self.round.list_pending(), session, outbox, rng, now);
            resend_time = self.get_resend_time();
        }
        let deadline = match self.round.get_quorum_latency() {
            Some(latency) => match self.extended_at {
                None => started_at + latency + latency.clamp(MIN_HEAD_GRACE, MAX_HEAD_GRACE),
                // Five have replied, but one of them would hold the lookup at an old version.
                Some(extended_at) if extended_at >= started_at + latency => {
                    extended_at + 2 * latency.max(MIN_LATE_MARGIN)
                }
                Some(_) => now,
            },
            None => self.round.compute_stall_deadline(&session.statuses),
        };
        (self.round.can_progress() && now < deadline).then_some(resend_time.map_or(deadline, |time| time.min(deadline)))
    }

    /// Returns when to repeat the outstanding requests, if the round still needs some of them.
    fn get_resend_time(&self) -> Option<Duration> {
        let latency = self.round.get_typical_latency().filter(|_| self.round.get_quorum_latency().is_none())?;
        let members = || self.round.list_pending().iter().filter_map(|operator| self.round.get_member(operator));
        let sent_at = members().map(|member| member.sent_at).max()?.max(self.extended_at.unwrap_or_default());
        let can_resend = self.round.can_progress() && members().all(|member| member.resend_count < MAX_RESEND_COUNT);
        can_resend.then(|| sent_at + compute_late_delay(latency))
    }

    fn add_operators(
        &mut self,
        operators: OperatorSet,
        session: &mut SessionState,
        outbox: &mut impl Extend<Request>,
        rng: &mut StdRng,
        now: Duration,
    ) {
        let requests = session.create_head_requests(operators, self.round.id(), rng, now);
        requests.iter().for_each(|request| self.round.add_request(request));
        outbox.extend(requests);
    }
}

fn compute_late_delay(typical_latency: Duration) -> Duration {
    typical_latency + MIN_LATE_MARGIN.max(typical_latency / 2)
}
