//! The one table of the operators' health, and the choice of five of them.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE, Quorum};
use tpir_protocol::advice::Advice;

use super::endpoints::{EndpointPool, Health, STALL_MARGIN};
use super::rate_limit::RateLimit;
use super::request::{Reply, RequestContext, RequestKind};
use super::sorting::sort_short_slice;
use super::statuses::MAX_STATUS_AGE;

/// Requests that are sent within this time of each other count as concurrent.
const CONCURRENCY_MARGIN: Duration = Duration::from_millis(20);
/// An operator that fails an attempt is avoided for this long. The time doubles until it answers a query again.
const MIN_AVOIDANCE_DURATION: Duration = Duration::from_millis(250);
const MAX_AVOIDANCE_DURATION: Duration = Duration::from_secs(16);
/// Bounds the time that a liar gains by advising a long delay.
pub(super) const MAX_EXCESS_DELAY: Duration = Duration::from_millis(400);

pub(super) struct Operators {
    /// Indexed by [`OperatorId::index`].
    operators: Vec<Operator>,
    /// Those that the newest root document has removed or may have removed. They count as down.
    pub(super) excluded: OperatorSet,
}

struct Operator {
    endpoints: EndpointPool,
    activity: Activity,
}

#[derive(Default)]
struct Activity {
    is_contacted: bool,
    /// When the latest of the answered requests was sent.
    answered_request_at: Option<Duration>,
    /// The same for successful queries.
    answered_query_at: Option<Duration>,
    replied_at: Option<Duration>,
    /// When bytes of an unfinished reply last arrived.
    transfer_at: Option<Duration>,
    head_latency: Option<Duration>,
    min_latency: Option<Duration>,
    /// The failures since the last reply, of which concurrent ones count once, and the time of the latest.
    failures: (u32, Duration),
    /// Whether the latest request got no reply at all, as opposed to a malformed one or one of a server that is starting.
    is_disconnected: bool,
    /// When the operator last reset a connection during its handshake, which is how a server sheds it.
    rejected_at: Option<Duration>,
    rate_limit: RateLimit,
    advice: Option<(Advice, Duration)>,
    /// When the latest of the requests whose replies carried advice was sent.
    advice_requested_at: Duration,
    avoided_until: Duration,
    avoidance_duration: Duration,
}

impl Operators {
    pub(super) fn new(pools: Vec<EndpointPool>) -> Self {
        let operators = pools.into_iter().map(|endpoints| Operator { endpoints, activity: Activity::default() });
        Self { operators: operators.collect(), excluded: OperatorSet::default() }
    }

    /// Gives `operator` new endpoints, and forgets all that the old ones did.
    pub(super) fn reset_operator(&mut self, operator: OperatorId, endpoints: EndpointPool) {
        self.operators[operator.index()] = Operator { endpoints, activity: Activity::default() };
    }

    pub(super) fn get_endpoints(&mut self, operator: OperatorId) -> &mut EndpointPool {
        &mut self.operators[operator.index()].endpoints
    }

    pub(super) fn get_endpoint_pool(&self, operator: OperatorId) -> &EndpointPool {
        &self.operators[operator.index()].endpoints
    }

    fn get_activity(&self, operator: OperatorId) -> &Activity {
        &self.operators[operator.index()].activity
    }

    fn get_activity_mut(&mut self, operator: OperatorId) -> &mut Activity {
        &mut self.operators[operator.index()].activity
    }

    pub(super) fn record_request(&mut self, operator: OperatorId) {
        self.get_activity_mut(operator).is_contacted = true;
    }

    pub(super) fn record_transfer(&mut self, operator: OperatorId, now: Duration) {
        self.get_activity_mut(operator).transfer_at = Some(now);
    }

    pub(super) fn record_connection(&mut self, operator: OperatorId, has_reply: bool) {
        self.get_activity_mut(operator).is_disconnected = !has_reply;
    }

    pub(super) fn list_disconnected(&self) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| self.get_activity(operator).is_disconnected)
    }

    pub(super) fn record_rejection(&mut self, operator: OperatorId, now: Duration) {
        self.get_activity_mut(operator).rejected_at = Some(now);
    }

    pub(super) fn list_rejecting(&self, since: Duration) -> OperatorSet {
        self.list_disconnected().filter(|operator| self.get_activity(operator).rejected_at >= Some(since))
    }

    pub(super) fn record_rate_limit(&mut self, operator: OperatorId, retry_after: Option<&str>, now: Duration) {
        self.get_activity_mut(operator).rate_limit.record_reply(retry_after, now);
    }

    pub(super) fn is_rate_limited(&self, operator: OperatorId, time: Duration) -> bool {
        self.get_activity(operator).rate_limit.is_active(time)
    }

    /// Returns the operators that may receive no share at `now`. They count as down.
    pub(super) fn list_blocked(&self, now: Duration) -> OperatorSet {
        self.excluded | self.list_closed() | OperatorSet::ALL.filter(|operator| self.is_rate_limited(operator, now))
    }

    /// Returns the operators that have no endpoint for this client. They count as down.
    pub(super) fn list_closed(&self) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| self.get_endpoint_pool(operator).is_closed())
    }

    /// Returns whether enough operators have an endpoint for this client.
    pub(super) fn has_direct_quorum(&self) -> bool {
        self.list_closed().len() <= MAX_FAULT_COUNT
    }

    /// Returns how long three operators, so one honest one, still accept no request.
    pub(super) fn compute_rate_limit_delay(&self, now: Duration) -> Duration {
        select_third_latest(|operator| Some(self.get_activity(operator).rate_limit.get_end_time())).saturating_sub(now)
    }

    pub(super) fn record_advice(&mut self, context: &RequestContext, advice: Advice, now: Duration) {
        let activity = self.get_activity_mut(context.operator);
        activity.advice = Some((advice, now));
        activity.advice_requested_at = activity.advice_requested_at.max(context.sent_at);
    }

    /// Returns the operators that have given advice in reply to a request sent at or after `since`.
    pub(super) fn list_advising_since(&self, since: Duration) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| self.get_activity(operator).advice_requested_at >= since)
    }

    /// `health` is `None` if the reply says nothing about its endpoint.
    pub(super) fn record_reply(
        &mut self,
        context: &RequestContext,
        reply: &Reply,
        health: Option<Health>,
        now: Duration,
    ) {
        let progress_time = self.get_progress_time();
        let Operator { endpoints, activity } = &mut self.operators[context.operator.index()];
        endpoints.record_reply(&context.endpoint, health, context.sent_at, now);
        if let Reply::Failed = reply {
            let (failure_count, failed_at) = activity.failures;
            let is_new = failure_count == 0 || context.sent_at >= failed_at + CONCURRENCY_MARGIN;
            if health.is_some() && is_new && activity.answered_request_at <= Some(context.sent_at) {
                activity.failures = (failure_count.saturating_add(1), now);
            }
            return;
        }
        (activity.failures, activity.replied_at) = (Default::default(), Some(now));
        // An operator that has resumed after a pause is avoided for as long as it answers its backlog.
        if activity.answered_request_at.max(Some(context.sent_at)) < progress_time.checked_sub(STALL_MARGIN) {
            activity.avoided_until = activity.avoided_until.max(now + CONCURRENCY_MARGIN);
        }
        activity.answered_request_at = activity.answered_request_at.max(health.map(|_| context.sent_at));
        let latency = now.saturating_sub(context.sent_at);
        activity.min_latency = Some(activity.min_latency.unwrap_or(latency).min(latency));
        match (&context.kind, reply) {
            (RequestKind::Head, _) => activity.head_latency = Some(now.saturating_sub(context.sent_at)),
            (RequestKind::Query { .. }, Reply::Success(_)) => {
                activity.answered_query_at = activity.answered_query_at.max(Some(context.sent_at));
                if context.sent_at >= activity.avoided_until {
                    activity.avoidance_duration = Duration::ZERO;
                }
            }
            _ => {}
        }
    }

    /// Records that `operator` refused, failed or was late in a round that started at `started_at`.
    pub(super) fn record_fault(&mut self, operator: OperatorId, started_at: Duration, now: Duration) {
        let activity = self.get_activity_mut(operator);
        if started_at >= activity.avoided_until {
            let duration = (2 * activity.avoidance_duration).clamp(MIN_AVOIDANCE_DURATION, MAX_AVOIDANCE_DURATION);
            (activity.avoided_until, activity.avoidance_duration) = (now + duration, duration);
        }
    }

    pub(super) fn list_contacted(&self) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| self.get_activity(operator).is_contacted)
    }

    /// Returns the operators that have ever sent a status.
    pub(super) fn list_known(&self) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| self.get_activity(operator).answered_request_at.is_some())
    }

    /// Returns the operators whose every endpoint has failed.
    pub(super) fn list_unreachable(&self) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| !self.operators[operator.index()].endpoints.has_live_endpoint())
            | self.excluded
            | self.list_closed()
    }

    /// Returns the unreachable operators that have failed a new connection, so did not merely close an old one, both
    /// recently and at or after `since`.
    pub(super) fn list_down(&self, since: Duration, now: Duration) -> OperatorSet {
        let has_failed_to_connect = |operator| {
            let Activity { failures: (failure_count, failed_at), replied_at, .. } = *self.get_activity(operator);
            failure_count > u32::from(replied_at.is_some()) && since <= failed_at && now < failed_at + MAX_STATUS_AGE
        };
        self.list_unreachable().filter(has_failed_to_connect) | self.list_blocked(now)
    }

    pub(super) fn get_last_failure_time(&self, operators: OperatorSet) -> Duration {
        operators.iter().map(|operator| self.get_activity(operator).failures.1).max().unwrap_or_default()
    }

    /// Returns the time from which a failed request would show that an unreachable operator is down.
    pub(super) fn get_confirmation_time(&self, now: Duration) -> Duration {
        let unconfirmed = self.list_unreachable() - self.list_down(Duration::ZERO, now);
        now.max(self.get_last_failure_time(unconfirmed) + CONCURRENCY_MARGIN)
    }

    /// Returns the operators that are not known to be unreachable or silent.
    pub(super) fn list_usable(&self, now: Duration) -> OperatorSet {
        let (progress_time, known) = (self.get_progress_time(), self.list_known());
        (OperatorSet::ALL - self.list_blocked(now)).filter(|operator| {
            let margin = if known.contains(operator) { STALL_MARGIN } else { Duration::ZERO };
            self.operators[operator.index()].endpoints.is_available(now, progress_time.saturating_sub(margin))
        })
    }

    /// Returns the operators that have advised a `min_priority` above `priority` within `max_age`.
    pub(super) fn list_shedding(&self, priority: u8, max_age: Duration, now: Duration) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| priority < self.get_advice(operator, max_age, now).min_priority)
    }

    /// Returns the operators that say that they shed any lookups.
    pub(super) fn list_overloaded(&self, now: Duration) -> OperatorSet {
        self.list_shedding(0, MAX_STATUS_AGE, now)
    }

    /// Returns the operators that three others, so one honest one, suspect of wrong answers.
    pub(super) fn list_suspects(&self, now: Duration) -> OperatorSet {
        let accuses = |accuser, suspect| self.get_advice(accuser, MAX_STATUS_AGE, now).suspects.contains(suspect);
        OperatorSet::ALL.filter(|suspect| OperatorSet::ALL.filter(|id| accuses(id, suspect)).len() > MAX_FAULT_COUNT)
    }

    fn get_advice(&self, operator: OperatorId, max_age: Duration, now: Duration) -> Advice {
        let advice = self.get_activity(operator).advice.filter(|&(_, received_at)| now < received_at + max_age);
        advice.unwrap_or_default().0
    }

    /// A busy server, unlike a paused one, keeps answering earlier requests.
    pub(super) fn seems_paused(&self, operator: OperatorId, now: Duration) -> bool {
        let waiting_limit = self.get_progress_time().saturating_sub(CONCURRENCY_MARGIN);
        !self.operators[operator.index()].endpoints.is_available(now, waiting_limit)
    }

    /// Returns zero unless `operator` has had a fault since it last answered a query.
    pub(super) fn get_avoidance_duration(&self, operator: OperatorId) -> Duration {
        self.get_activity(operator).avoidance_duration
    }

    fn is_avoided(&self, operator: OperatorId, now: Duration) -> bool {
        now < self.get_activity(operator).avoided_until || self.seems_paused(operator, now)
    }

    pub(super) fn is_active_since(&self, operator: OperatorId, time: Duration) -> bool {
        self.get_activity(operator).replied_at > Some(time)
    }

    /// Returns whether bytes of an unfinished reply from `operator` have arrived recently.
    pub(super) fn is_transferring(&self, operator: OperatorId, now: Duration) -> bool {
        self.get_activity(operator).transfer_at.is_some_and(|time| now < time + MAX_STATUS_AGE)
    }

    /// Returns when something last arrived from any of `members` that has answered no request sent after `sent_at`.
    /// A connection on which later requests complete is not what delays an earlier one.
    pub(super) fn get_backlog_activity_time(&self, members: OperatorSet, sent_at: Duration) -> Duration {
        let activities = members.iter().map(|operator| self.get_activity(operator));
        let backlogged =
            activities.filter(|activity| activity.answered_request_at < Some(sent_at + CONCURRENCY_MARGIN));
        backlogged.filter_map(|activity| activity.replied_at.max(activity.transfer_at)).max().unwrap_or_default()
    }

    /// Returns how much longer than the third fastest of `members` the slowest of `pending` says that a query takes.
    pub(super) fn estimate_excess_delay(&self, pending: OperatorSet, members: OperatorSet, now: Duration) -> Duration {
        let get_delay = |operator| self.get_advice(operator, MAX_STATUS_AGE, now).delay;
        let typical_delay = select_third_lowest(|operator| members.contains(operator).then(|| get_delay(operator)));
        let max_delay = pending.iter().map(get_delay).max().unwrap_or_default();
        max_delay.saturating_sub(typical_delay.unwrap_or_default()).min(MAX_EXCESS_DELAY)
    }

    /// Returns the third-highest delay that the operators advise, which two liars cannot raise.
    pub(super) fn get_advised_delay(&self, now: Duration) -> Duration {
        select_third_latest(|operator| Some(self.get_advice(operator, MAX_STATUS_AGE, now).delay))
    }

    /// Returns the third-lowest of the operators' lowest latencies, which neither load nor a pause raises.
    pub(super) fn estimate_round_trip(&self) -> Duration {
        select_third_lowest(|operator| self.get_activity(operator).min_latency).unwrap_or_default()
    }

    /// Returns the third-lowest head latency, which two liars cannot move outside the honest operators' range.
    pub(super) fn estimate_head_latency(&self) -> Option<Duration> {
        select_third_lowest(|operator| self.get_activity(operator).head_latency)
    }

    /// Returns the latest time since which three operators, so one honest one, have sent part of a reply.
    pub(super) fn get_transfer_time(&self) -> Duration {
        select_third_latest(|operator| self.get_activity(operator).transfer_at)
    }

    /// Returns the latest time such that three operators, so one honest one, have answered a request sent since.
    pub(super) fn get_progress_time(&self) -> Duration {
        select_third_latest(|operator| self.get_activity(operator).answered_request_at)
    }

    /// Like [`Self::get_progress_time`], for queries. Heads are also quick while every scan is slow.
    pub(super) fn get_query_progress_time(&self) -> Duration {
        select_third_latest(|operator| self.get_activity(operator).answered_query_at)
    }

    /// Returns five random `candidates`, or `None` if there are fewer. It takes those with the lowest `get_penalty`, and
    /// then those whose connections are open. It never prefers the fastest, which would put a fast liar in every quorum.
    pub(super) fn choose_quorum<P: Ord>(
        &self,
        candidates: OperatorSet,
        get_penalty: impl Fn(OperatorId) -> P,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<Quorum> {
        let mut ranked = Vec::from_iter(candidates.iter().map(|operator| {
            let Activity { answered_request_at, is_contacted, replied_at, .. } = *self.get_activity(operator);
            let is_stale = replied_at.is_none_or(|time| now >= time + MAX_STATUS_AGE);
            let health = (answered_request_at.is_none(), !is_contacted, self.is_avoided(operator, now), is_stale);
            (get_penalty(operator), health, rng.random::<u32>(), operator)
        }));
        sort_short_slice(&mut ranked, |left, right| left < right);
        Quorum::new(ranked.into_iter().take(QUORUM_SIZE).map(|(.., operator)| operator).collect())
    }
}

fn sort_values(get_value: impl Fn(OperatorId) -> Option<Duration>) -> [Option<Duration>; OPERATOR_COUNT] {
    let mut values = [None; OPERATOR_COUNT];
    OperatorId::all().for_each(|operator| values[operator.index()] = get_value(operator));
    sort_short_slice(&mut values, |left, right| left < right);
    values
}

fn select_third_lowest(get_value: impl Fn(OperatorId) -> Option<Duration>) -> Option<Duration> {
    sort_values(get_value).into_iter().flatten().nth(MAX_FAULT_COUNT)
}

fn select_third_latest(get_time: impl Fn(OperatorId) -> Option<Duration>) -> Duration {
    sort_values(get_time)[OPERATOR_COUNT - 1 - MAX_FAULT_COUNT].unwrap_or_default()
}
