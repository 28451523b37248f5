//! Whether a lookup sends a query at all, which one, and how it continues after a failed round. The inputs are reply
//! kinds, advice, time, and whether the answers verified.

use std::mem;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorSet, QUORUM_SIZE};

use super::attempt::{Attempt, Plan};
use super::backlog::MIN_BACKOFF;
use super::endpoints::{EndpointPool, Health};
use super::operators::Operators;
use super::round::{MIN_LATE_MARGIN, Round};
use super::session::SessionState;
use super::statuses::MAX_STATUS_AGE;
use crate::RefusalReason;

const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Bounds the rounds, over about 1.5 s, in which three operators reply but are not serving.
const MAX_UNAVAILABLE_ROUND_COUNT: u32 = 6;
/// The same if those operators do not even accept a connection, over about 0.4 s.
const MAX_DISCONNECTED_ROUND_COUNT: u32 = 4;
/// Older advice sheds no lookup.
const MAX_SHEDDING_ADVICE_AGE: Duration = Duration::from_secs(1);
/// A lookup that three operators' advice has shed for this long waits for nothing else. Their replies may be queued for seconds.
const MAX_SHEDDING_WAIT: Duration = Duration::from_millis(750);
/// A browser cannot tell a server that sheds its connection from a dead one. While no operator replies, it tries at most
/// this many further URLs of each.
const MAX_BLIND_FAILOVER_COUNT: usize = 4;
/// A proxy without a backend resets handshakes like an overloaded server. After resets, a lookup tries further endpoints in
/// this many rounds, and in as many more for each operator that replies and is not overloaded.
const RESET_FAILOVER_COUNT: usize = 3;
/// A lookup waits for operators to repeat their advice for this multiple of the head latency, and for two backoffs.
const ADVICE_LATENCY_FACTOR: u32 = 3;
/// A failure that precedes a lookup by longer does not refuse it, since the operator may have returned.
const MAX_FAILURE_AGE: Duration = Duration::from_millis(100);
/// Of 256 lookups, this many still try a quorum while operators report fallbacks, and this many include suspects.
/// Operators thereby see the liars stop.
const QUORUM_SAMPLE_COUNT: u8 = 16;
const SUSPECT_SAMPLE_COUNT: u8 = 2;

pub(super) enum Decision {
    Query(Plan),
    /// Heads to all seven must show first which operators are left. They are sent at this time.
    Probe(Duration),
    /// Advice from before the lookup would shed it, and may be outdated.
    AwaitAdvice,
    Shed,
}

#[derive(Default)]
pub(super) struct RetryPolicy {
    pub(super) priority: u8,
    sample_number: u8,
    /// Operators count as down only if they have failed since this time.
    min_failure_time: Duration,
    started_at: Duration,
    /// When the lookup stops waiting for operators to repeat their advice.
    advice_deadline: Option<Duration>,
    /// The failed rounds after which the lookup had further endpoints to try, and the others.
    failover_count: usize,
    unavailable_round_count: u32,
    /// Like `failover_count`, for the rounds whose resets may mean overload.
    reset_failover_count: usize,
    /// The only operators that the next head round asks at first.
    probed_operators: Option<OperatorSet>,
    quorum_failure_count: usize,
    /// Operators that have failed, been late or contradicted their claims in this lookup.
    pub(super) excluded: OperatorSet,
    overloaded: OperatorSet,
    /// Operators that have advised against this lookup's priority, and are still overloaded.
    shedding: OperatorSet,
    /// Since when three operators have advised against this lookup's priority without a break.
    shed_since: Option<Duration>,
    /// The members of a quorum whose answers did not verify.
    pub(super) unverified: OperatorSet,
    has_version_refusal: bool,
    /// Whether a head round has followed a failed quorum.
    has_probed: bool,
    has_probed_for_admission: bool,
}

impl RetryPolicy {
    pub(super) fn new(rng: &mut StdRng, now: Duration) -> Self {
        let min_failure_time = now.saturating_sub(MAX_FAILURE_AGE);
        // A `min_priority` of 1 only says that the operator is overloaded.
        let priority = rng.random::<u8>().max(1);
        Self { priority, sample_number: rng.random(), min_failure_time, started_at: now, ..Self::default() }
    }

    /// Returns when the lookup is refused in whatever phase it then waits, unless the advice changes.
    pub(super) fn update_shedding_deadline(&mut self, operators: &Operators, now: Duration) -> Option<Duration> {
        let is_shed = operators.list_shedding(self.priority, MAX_SHEDDING_ADVICE_AGE, now).len() > MAX_FAULT_COUNT;
        self.shed_since = is_shed.then(|| self.shed_since.unwrap_or(now));
        Some(self.shed_since? + MAX_SHEDDING_WAIT)
    }

    /// A lookup is shed, and sends nothing, if three operators shed it or are down. Two liars alone cannot shed it.
    pub(super) fn decide_next_step(
        &mut self,
        session: &SessionState,
        version: u64,
        rng: &mut StdRng,
        now: Duration,
    ) -> Decision {
        let operators = &session.operators;
        let lacks_quorum = |busy: OperatorSet, down| !busy.is_empty() && (busy | down).len() > MAX_FAULT_COUNT;
        let shedding = operators.list_shedding(self.priority, MAX_STATUS_AGE, now);
        // Recent advice stands unless its operator now sheds nothing. A second chance would admit more than servers expect.
        let recently_shedding = operators.list_shedding(self.priority, MAX_SHEDDING_ADVICE_AGE, now);
        self.shedding = self.shedding & operators.list_overloaded(now) | recently_shedding;
        let down = operators.list_down(self.min_failure_time, now);
        let busy = self.shedding | self.overloaded;
        let may_have_returned = down.filter(|operator| {
            let pool = operators.get_endpoint_pool(operator);
            self.failover_count < pool.count_endpoints() && pool.has_untried_endpoint(self.min_failure_time)
        }) - operators.list_blocked(now);
        if lacks_quorum(busy, down) && !lacks_quorum(busy, down - may_have_returned) {
            self.failover_count += 1;
            return Decision::Probe(now);
        }
        if lacks_quorum(self.shedding & operators.list_advising_since(self.started_at) | self.overloaded, down) {
            return Decision::Shed;
        }
        if lacks_quorum(self.shedding | self.overloaded, down) {
            let timeout =
                2 * MIN_BACKOFF + operators.estimate_head_latency().unwrap_or_default() * ADVICE_LATENCY_FACTOR;
            if now < *self.advice_deadline.get_or_insert(now + timeout) {
                return Decision::AwaitAdvice;
            }
        }
        if lacks_quorum(shedding | self.overloaded, operators.list_unreachable())
            && !mem::replace(&mut self.has_probed_for_admission, true)
        {
            return Decision::Probe(operators.get_confirmation_time(now));
        }
        let usable = self.list_usable(session, now);
        // A version that five claims selected may be one that only liars want.
        let lacks_claims = self.has_version_refusal && operators.list_known() != OperatorSet::ALL;
        let has_failed = self.quorum_failure_count > 0 && self.unverified.is_empty();
        if has_failed && !self.has_probed && (lacks_claims || usable.len() < QUORUM_SIZE) {
            return Decision::Probe(now);
        }

        let expects_unknown_liars = session.statuses.count_fallback_reports(now) > MAX_FAULT_COUNT
            && operators.list_suspects(now).is_empty()
            && self.sample_number >= QUORUM_SAMPLE_COUNT;
        // Two faulty operators can fail one quorum each.
        if !self.unverified.is_empty() || self.quorum_failure_count > MAX_FAULT_COUNT || expects_unknown_liars {
            return Decision::Query(Plan::Full { is_fallback: !self.unverified.is_empty() });
        }
        let candidates = usable.filter(|operator| !session.statuses.is_refused_by(operator, version, now));
        let suspects = self.list_suspects(session, now);
        let get_penalty = |operator| (suspects.contains(operator), shedding.contains(operator));
        let quorum = operators.choose_quorum(candidates, get_penalty, rng, now);
        Decision::Query(quorum.map_or(Plan::Full { is_fallback: false }, Plan::Quorum))
    }

    /// Returns the operators with which the round must start, if the previous failure has limited them.
    pub(super) fn record_head_round(&mut self) -> Option<OperatorSet> {
        self.has_probed |= self.quorum_failure_count > 0;
        self.probed_operators.take()
    }

    fn list_suspects(&self, session: &SessionState, now: Duration) -> OperatorSet {
        session.operators.list_suspects(now).filter(|_| self.sample_number >= SUSPECT_SAMPLE_COUNT)
    }

    /// Returns the operators that this lookup queries only if it has no others. If it will be shed, there are none.
    pub(super) fn list_undesirable(&self, session: &SessionState, now: Duration) -> OperatorSet {
        let shedding = session.operators.list_shedding(self.priority, MAX_STATUS_AGE, now);
        (shedding | self.list_suspects(session, now)).filter(|_| shedding.len() <= MAX_FAULT_COUNT)
    }

    /// Returns the operators that a quorum at some version may include.
    pub(super) fn list_usable(&self, session: &SessionState, now: Duration) -> OperatorSet {
        session.operators.list_usable(now) - self.excluded - self.overloaded
    }

    /// Returns the refusal that ends the lookup at once, given an attempt in which no quorum has verified.
    pub(super) fn check_final_refusal(&mut self, round: &Round) -> Result<(), RefusalReason> {
        self.overloaded |= round.list_overloaded();
        if self.overloaded.len() > MAX_FAULT_COUNT {
            return Err(RefusalReason::Overloaded);
        }
        // A retry after seven answers would tell the operators nothing but the result of verification.
        if round.list_successes().len() == OPERATOR_COUNT {
            return Err(RefusalReason::Unverifiable);
        }
        Ok(())
    }

    /// Accounts for a quorum query that has failed, and returns the delay before the next attempt.
    pub(super) fn record_failed_quorum(
        &mut self,
        attempt: &Attempt,
        session: &mut SessionState,
        now: Duration,
    ) -> Duration {
        let round = &attempt.round;
        self.quorum_failure_count += 1;
        if round.list_successes().len() == QUORUM_SIZE {
            self.unverified = round.list_successes();
        }
        let version_refusers = round.list_version_refusers();
        self.has_version_refusal |= !version_refusers.is_empty();
        let late_members = round.list_pending().filter(|_| round.can_progress());
        let culprits = round.list_failed() | round.list_overloaded() | late_members;
        self.excluded |=
            culprits | version_refusers.filter(|id| !session.statuses.is_refused_by(id, attempt.version(), now));
        for operator in (culprits | version_refusers).iter() {
            session.operators.record_fault(operator, round.started_at(), now);
        }
        // The other members' refusals may be about to arrive.
        if round.list_refusers().is_empty() { Duration::ZERO } else { MIN_LATE_MARGIN }
    }

    /// Excludes the members for which `round` was still waiting when the floor passed its version.
    pub(super) fn record_late_members(&mut self, round: &Round, session: &mut SessionState, now: Duration) {
        self.excluded |= round.list_pending();
        round
            .list_pending()
            .iter()
            .for_each(|operator| session.operators.record_fault(operator, round.started_at(), now));
    }

    /// Accounts for any round that has failed. Returns whether three operators are unavailable, in which case heads
    /// detect their recovery without making the others scan.
    pub(super) fn record_failed_round(
        &mut self,
        round: &Round,
        session: &mut SessionState,
        now: Duration,
    ) -> Result<bool, RefusalReason> {
        if now >= round.compute_stall_deadline(&session.operators) {
            session.mark_endpoints(round, round.list_pending(), Health::Failed, now);
        }
        let (failed, operators) = (round.list_failed(), &session.operators);
        if failed.len() <= MAX_FAULT_COUNT {
            return Ok(false);
        }
        let since = self.min_failure_time;
        let advising = operators.list_overloaded(now) - failed;
        let healthy = (OperatorSet::ALL - failed - advising).filter(|id| operators.is_active_since(id, since));
        // Beside a healthy operator, three may be two liars and one lost handshake.
        let shedding_count = (advising | operators.list_rejecting(since)).len();
        let is_shed = shedding_count > MAX_FAULT_COUNT + usize::from(!healthy.is_empty());
        let has_failover = if is_shed {
            advising.len() <= MAX_FAULT_COUNT && self.try_reset_failover(failed, healthy.len(), operators)
        } else {
            self.try_failover(failed, !healthy.is_empty(), operators)
        };
        if has_failover {
            return Ok(true);
        }
        self.unavailable_round_count += 1;
        // Overloaded servers close new connections, so every further round from a new reader adds to their load.
        let disconnected = operators.list_disconnected();
        let is_shut_out = is_shed
            || (operators.list_known() - advising).is_empty()
                && (failed & disconnected | advising).len() >= QUORUM_SIZE;
        let lacks_endpoints = (operators.list_down(since, now) & disconnected).len() > MAX_FAULT_COUNT;
        let max_round_count = match (is_shut_out, lacks_endpoints) {
            (true, true) => 1,
            (true, false) if self.reset_failover_count > 0 && healthy.is_empty() => 1,
            (true, false) => 2,
            (false, true) => MAX_DISCONNECTED_ROUND_COUNT,
            (false, false) => MAX_UNAVAILABLE_ROUND_COUNT,
        };
        if self.unavailable_round_count < max_round_count {
            return Ok(true);
        }
        // The round has ended at its third failure, so it may not include every unreachable operator.
        let unavailable = (failed | operators.list_unreachable()).iter().collect();
        Err(if shedding_count > MAX_FAULT_COUNT {
            RefusalReason::Overloaded
        } else {
            RefusalReason::Unavailable(unavailable)
        })
    }

    /// Returns whether other endpoints of the `failed` operators can still complete a quorum, and counts the round if so.
    fn try_failover(&mut self, failed: OperatorSet, has_healthy_operator: bool, operators: &Operators) -> bool {
        let can_continue = self.can_fail_over(failed, operators, |pool| {
            let is_blind = pool.is_for_browser() && !has_healthy_operator;
            // An endpoint that fails only some kinds of request would otherwise count as untried for ever.
            let max_count = pool.count_endpoints().min(if is_blind { MAX_BLIND_FAILOVER_COUNT } else { usize::MAX });
            self.failover_count < max_count
        });
        self.failover_count += usize::from(can_continue);
        can_continue
    }

    /// Like [`Self::try_failover`], after resets that may mean overload. Until an operator is healthy, the next round asks
    /// only three of the `failed` ones: every quorum includes one of them, and each connection adds to an overload.
    fn try_reset_failover(&mut self, failed: OperatorSet, healthy_count: usize, operators: &Operators) -> bool {
        let is_within_limit = self.reset_failover_count < RESET_FAILOVER_COUNT * (1 + healthy_count);
        if !self.can_fail_over(failed, operators, |_| is_within_limit) {
            return false;
        }
        self.reset_failover_count += 1;
        let rotated = failed.iter().chain(failed.iter()).skip(usize::from(self.sample_number) % failed.len());
        self.probed_operators = (healthy_count == 0).then(|| rotated.take(MAX_FAULT_COUNT + 1).collect());
        true
    }

    /// Returns whether all but two of the `failed` operators have an untried endpoint in a pool that `is_within_limit`.
    fn can_fail_over(
        &self,
        failed: OperatorSet,
        operators: &Operators,
        is_within_limit: impl Fn(&EndpointPool) -> bool,
    ) -> bool {
        let remaining = (failed - operators.excluded).filter(|operator| {
            let pool = operators.get_endpoint_pool(operator);
            is_within_limit(pool) && pool.has_untried_endpoint(self.min_failure_time)
        });
        (failed - remaining).len() <= MAX_FAULT_COUNT
    }

    /// Returns a random delay of up to a third of `lookup_age`, so that a lookup that waits for a version ends soon after
    /// that is served. Unavailable operators get fewer rounds.
    pub(super) fn draw_backoff(&self, lookup_age: Duration, rng: &mut StdRng) -> Duration {
        let range = match self.unavailable_round_count {
            0 => MIN_BACKOFF..=(lookup_age / 3).max(MIN_BACKOFF),
            count => MIN_BACKOFF * (1 << (count - 1))..=MIN_BACKOFF * 3 * (1 << (count - 1)),
        };
        rng.random_range((*range.start()).min(MAX_BACKOFF / 2)..=(*range.end()).min(MAX_BACKOFF))
    }
}
