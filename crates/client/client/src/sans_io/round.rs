//! Concurrent requests for heads, metadata or answers, their replies so far, and the rules for lateness and resends.

use std::sync::Arc;
use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};

use super::backlog::MIN_BACKOFF;
use super::operators::{MAX_EXCESS_DELAY, Operators};
use super::request::{Event, MIN_IDLE_TIMEOUT, Reply, Request};

/// Differences of latency below this are noise, from scheduling and from batched I/O.
pub(super) const MIN_LATE_MARGIN: Duration = Duration::from_millis(10);
/// No request is awaited for longer than this multiple of its expected latency, so a liar that keeps sending gains little.
pub(super) const STALL_LATENCY_FACTOR: u32 = 4;
pub(super) const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// After a version refusal, the outstanding replies may be those of the liars whose claims selected the version.
const MIN_STALL_TIMEOUT_AFTER_VERSION_REFUSAL: Duration = Duration::from_millis(100);
/// Further resends go only to endpoints that the round has not asked, at doubling intervals.
pub(super) const MAX_RESEND_COUNT: u32 = 2;
/// The latency to expect before the first head. Other endpoints are tried after three times this.
pub(super) const DEFAULT_HEAD_LATENCY: Duration = Duration::from_millis(800);
/// After one or two replies, the next is expected within this multiple of their latency, even on a link that carries one
/// request at a time.
const EARLY_LATENCY_FACTOR: u32 = 2;
/// Replaces [`EARLY_LATENCY_FACTOR`] while an operator is overloaded, since latencies then vary widely.
const OVERLOADED_EARLY_LATENCY_FACTOR: u32 = 5;
/// A refused connection takes one round trip, and the first reply on a new connection this many.
const FIRST_REPLY_ROUND_TRIP_COUNT: u32 = 3;
/// Two fast operators cannot make a round expect its third reply sooner.
const MIN_EARLY_LATENCY: Duration = Duration::from_millis(160);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Heads,
    Metadata,
    Answers,
}

pub(super) struct Round {
    id: u64,
    purpose: Purpose,
    started_at: Duration,
    /// The round stalls at the latest when fewer than three operators have sent anything for this long.
    pub(super) idle_timeout: Duration,
    members: [Option<Member>; OPERATOR_COUNT],
    /// Measured from the start of the round, in order of arrival.
    success_latencies: Vec<Duration>,
    /// The longest latency of the first three successes, measured from each one's request, which may be a resend.
    request_latency: Duration,
    /// The longest latency of a failed request.
    failure_latency: Duration,
}

#[derive(Default)]
pub(super) struct Member {
    /// The endpoint of each request. Never empty.
    endpoints: Vec<Arc<str>>,
    /// When the latest request was sent.
    pub(super) sent_at: Duration,
    outstanding_count: u32,
    /// The first success, or else the last reply once no request is outstanding.
    reply: Option<Reply>,
}

pub(super) enum RoundState {
    OnTime {
        until: Duration,
    },
    Late {
        stalls_at: Duration,
    },
    /// The outstanding replies are too few, or count as unanswered.
    Failed,
}

pub(super) enum Action {
    WaitUntil(Duration),
    Send(OperatorSet),
    End,
}

impl Member {
    /// Returns the endpoint of the latest request.
    pub(super) fn get_endpoint(&self) -> &str {
        &self.endpoints[self.endpoints.len() - 1]
    }

    pub(super) fn count_resends(&self) -> u32 {
        self.endpoints.len() as u32 - 1
    }

    /// Returns the number of resends that went to another endpoint than the request before.
    pub(super) fn count_endpoint_changes(&self) -> u32 {
        self.endpoints.windows(2).filter(|pair| pair[0] != pair[1]).count() as u32
    }
}

impl Round {
    pub(super) fn new(id: u64, purpose: Purpose, now: Duration) -> Self {
        let (members, success_latencies, request_latency, failure_latency) = Default::default();
        Self {
            id,
            purpose,
            started_at: now,
            idle_timeout: MIN_IDLE_TIMEOUT,
            members,
            success_latencies,
            request_latency,
            failure_latency,
        }
    }

    pub(super) fn id(&self) -> u64 {
        self.id
    }

    pub(super) fn started_at(&self) -> Duration {
        self.started_at
    }

    /// Records the first request to an operator, or a resend to one that has not succeeded.
    pub(super) fn add_request(&mut self, request: &Request) {
        let member = self.members[request.operator.index()].get_or_insert_default();
        member.endpoints.push(request.endpoint.clone());
        member.outstanding_count += 1;
        (member.sent_at, member.reply) = (request.context.sent_at, None);
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        let Some(member) = self.members[event.operator.index()].as_mut().filter(|member| member.reply.is_none()) else {
            return;
        };
        member.outstanding_count -= 1;
        let is_success = matches!(event.reply, Reply::Success(_));
        let latency = event.received_at.saturating_sub(event.sent_at);
        if is_success && self.success_latencies.len() <= MAX_FAULT_COUNT {
            self.request_latency = self.request_latency.max(latency);
        } else if matches!(event.reply, Reply::Failed) {
            self.failure_latency = self.failure_latency.max(latency);
        }
        self.success_latencies.extend(is_success.then(|| event.received_at.saturating_sub(self.started_at)));
        member.reply = (is_success || member.outstanding_count == 0).then_some(event.reply);
    }

    pub(super) fn get_member(&self, operator: OperatorId) -> Option<&Member> {
        self.members[operator.index()].as_ref()
    }

    pub(super) fn get_answer(&self, operator: OperatorId) -> Option<&[u8]> {
        match &self.get_member(operator)?.reply {
            Some(Reply::Success(answer)) => Some(answer),
            _ => None,
        }
    }

    fn filter_members(&self, predicate: impl Fn(&Member) -> bool) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| self.get_member(operator).is_some_and(&predicate))
    }

    pub(super) fn list_members(&self) -> OperatorSet {
        self.filter_members(|_| true)
    }

    pub(super) fn list_resent(&self) -> OperatorSet {
        self.filter_members(|member| member.count_resends() > 0)
    }

    pub(super) fn list_pending(&self) -> OperatorSet {
        self.filter_members(|member| member.reply.is_none())
    }

    pub(super) fn list_successes(&self) -> OperatorSet {
        self.filter_members(|member| matches!(member.reply, Some(Reply::Success(_))))
    }

    pub(super) fn list_failed(&self) -> OperatorSet {
        self.filter_members(|member| matches!(member.reply, Some(Reply::Failed)))
    }

    pub(super) fn list_overloaded(&self) -> OperatorSet {
        self.filter_members(|member| matches!(member.reply, Some(Reply::Overloaded)))
    }

    pub(super) fn list_version_refusers(&self) -> OperatorSet {
        self.filter_members(|member| matches!(member.reply, Some(Reply::VersionRefused)))
    }

    pub(super) fn list_refusers(&self) -> OperatorSet {
        self.list_overloaded() | self.list_version_refusers()
    }

    /// Returns whether outstanding replies could still complete the round.
    pub(super) fn can_progress(&self) -> bool {
        let required_count = if self.purpose == Purpose::Metadata { 1 } else { QUORUM_SIZE };
        let pending = self.list_pending();
        !pending.is_empty() && (self.list_successes() | pending).len() >= required_count
    }

    pub(super) fn can_resend(&self) -> bool {
        self.count_resends() < MAX_RESEND_COUNT
    }

    /// Returns the most resends that any pending member has received.
    fn count_resends(&self) -> u32 {
        let pending = self.members.iter().flatten().filter(|member| member.reply.is_none());
        pending.map(Member::count_resends).max().unwrap_or(0)
    }

    /// Returns the pending members that a late round asks again: those with an endpoint that it has not asked, once it
    /// knows how slow the link is. Only a third reply shows that a member is worth a second request at the same endpoint.
    pub(super) fn list_resendable(&self, operators: &Operators, now: Duration) -> OperatorSet {
        if self.can_resend() && self.get_typical_latency().is_some() {
            return self.list_pending();
        }
        let may_fail_over = self.measure_link_latency(operators, now).is_some()
            && (self.can_resend() || !self.has_overload(operators, now));
        self.list_pending().filter(|operator| may_fail_over && self.has_other_endpoint(operator, operators, now))
    }

    /// Returns whether `operator` has a serving endpoint that the round has not asked.
    pub(super) fn has_other_endpoint(&self, operator: OperatorId, operators: &Operators, now: Duration) -> bool {
        let asked = self.list_avoided_endpoints(operator, false);
        operators.get_endpoint_pool(operator).has_other_endpoint(asked, now, operators.get_progress_time())
    }

    /// Returns the endpoints at which the round has asked `operator`. If `prefers_connection`, the first resend to a late
    /// member after a third reply avoids none, since only one reply may have stalled. After a member has failed, the round
    /// may need every other one, and does not spend that time.
    pub(super) fn list_avoided_endpoints(&self, operator: OperatorId, prefers_connection: bool) -> &[Arc<str>] {
        let may_have_stalled = |member: &Member| {
            member.reply.is_none() && member.count_resends() == 0 && self.get_typical_latency().is_some()
        };
        let may_keep_connection = prefers_connection && self.list_failed().is_empty();
        let member = self.get_member(operator).filter(|member| !(may_keep_connection && may_have_stalled(member)));
        member.map_or(&[], |member| &member.endpoints)
    }

    pub(super) fn has_overload(&self, operators: &Operators, now: Duration) -> bool {
        !(operators.list_overloaded(now) | operators.list_rejecting(self.started_at)).is_empty()
    }

    /// Returns the latency of the third success, which two liars cannot make lower than every honest operator's.
    /// Deadlines thereby adapt to slow links and loaded servers.
    pub(super) fn get_typical_latency(&self) -> Option<Duration> {
        self.success_latencies.get(MAX_FAULT_COUNT).copied()
    }

    /// Returns the time that the round has shown a reply to take. Failures show it only once no operator is left to replace
    /// a silent member, and not while they may mean overload.
    fn measure_link_latency(&self, operators: &Operators, now: Duration) -> Option<Duration> {
        if !self.success_latencies.is_empty() {
            return Some(self.request_latency);
        }
        let lacks_spares = self.list_failed().len() >= MAX_FAULT_COUNT;
        (lacks_spares && !self.has_overload(operators, now))
            .then(|| self.failure_latency * FIRST_REPLY_ROUND_TRIP_COUNT)
    }

    /// Returns the time that an outstanding request should take, or `None` if nothing shows how slow the link is.
    fn estimate_latency(&self, operators: &Operators, now: Duration) -> Option<Duration> {
        let Some(early_latency) = self.measure_link_latency(operators, now) else {
            return (self.purpose == Purpose::Heads).then_some(DEFAULT_HEAD_LATENCY);
        };
        if self.get_typical_latency().is_some() {
            return Some(early_latency);
        }
        let factor =
            if self.has_overload(operators, now) { OVERLOADED_EARLY_LATENCY_FACTOR } else { EARLY_LATENCY_FACTOR };
        Some(if self.purpose == Purpose::Heads {
            (early_latency * factor).clamp(MIN_EARLY_LATENCY, DEFAULT_HEAD_LATENCY)
        } else {
            // The first answers may come from liars, or from operators with a faster device.
            let advised_latency = operators.estimate_round_trip() + operators.get_advised_delay(now);
            (early_latency.max(advised_latency) * factor).max(MIN_EARLY_LATENCY)
        })
    }

    pub(super) fn evaluate_progress(&self, operators: &Operators, now: Duration) -> RoundState {
        let stalls_at = self.compute_stall_deadline(operators);
        let latency = self.estimate_latency(operators, now);
        match latency.map_or(stalls_at, |latency| self.compute_late_time(operators, latency, now)) {
            _ if !self.can_progress() || now >= stalls_at => RoundState::Failed,
            late_at if now < late_at => RoundState::OnTime { until: late_at.min(stalls_at) },
            _ => RoundState::Late { stalls_at },
        }
    }

    /// The outstanding requests are late a fifth of their expected latency after they were due, and after the members
    /// last sent anything that they may be queued behind. A loaded server or link therefore causes no further request.
    pub(super) fn compute_late_time(&self, operators: &Operators, latency: Duration, now: Duration) -> Duration {
        let (members, pending) = (self.list_members(), self.list_pending());
        let sent_times = pending.iter().filter_map(|operator| Some(self.get_member(operator)?.sent_at));
        let sent_at = sent_times.max().unwrap_or(self.started_at);
        let queueing_delay = match self.purpose {
            // An overloaded server's delay varies widely, and a further request would displace another reader's.
            _ if !(pending & operators.list_overloaded(now)).is_empty() => MAX_EXCESS_DELAY,
            Purpose::Answers => operators.estimate_excess_delay(pending, members, now),
            Purpose::Heads | Purpose::Metadata => Duration::ZERO,
        };
        let latency = match self.count_resends() {
            ..MAX_RESEND_COUNT => latency + queueing_delay,
            // What follows costs a whole round or a further connection.
            count => (latency + queueing_delay).max(MIN_BACKOFF) * 2_u32.saturating_pow(count - 1),
        };
        let last_success_at = self.started_at + self.success_latencies.last().copied().unwrap_or_default();
        let active_at = operators.get_backlog_activity_time(members, self.started_at).max(last_success_at);
        active_at.clamp(sent_at + latency, sent_at + latency * STALL_LATENCY_FACTOR) + MIN_LATE_MARGIN.max(latency / 5)
    }

    /// Returns the time after which the outstanding requests count as unanswered.
    pub(super) fn compute_stall_deadline(&self, operators: &Operators) -> Duration {
        let idle_deadline = self.started_at.max(operators.get_transfer_time()) + self.idle_timeout;
        let Some(latency) = self.get_typical_latency() else {
            // Answers to much later queries show that neither the link nor load is the cause.
            let stalls_at = self.started_at + MIN_STALL_TIMEOUT;
            let is_passed = self.purpose == Purpose::Answers && operators.get_query_progress_time() >= stalls_at;
            return if is_passed { stalls_at } else { idle_deadline };
        };
        let has_refusal = !self.list_version_refusers().is_empty();
        let min_timeout = if has_refusal { MIN_STALL_TIMEOUT_AFTER_VERSION_REFUSAL } else { MIN_STALL_TIMEOUT };
        idle_deadline.min(self.started_at + min_timeout.max(latency * STALL_LATENCY_FACTOR))
    }
}
