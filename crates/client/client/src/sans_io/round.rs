//! Concurrent requests for heads, metadata or answers, their replies so far, and the one rule for lateness.

use std::sync::Arc;
use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};

use super::operators::{MAX_EXCESS_DELAY, Operators};
use super::request::{Event, MIN_IDLE_TIMEOUT, Reply, Request};

/// Differences of latency below this are noise, from scheduling and from batched I/O.
pub(super) const MIN_LATE_MARGIN: Duration = Duration::from_millis(10);
/// No request is awaited for longer than this multiple of its expected latency, so a liar that keeps sending gains little.
const STALL_LATENCY_FACTOR: u32 = 4;
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// After a version refusal, the outstanding replies may be those of the liars whose claims selected the version.
const MIN_STALL_TIMEOUT_AFTER_VERSION_REFUSAL: Duration = Duration::from_millis(100);
const MAX_RESEND_COUNT: u32 = 2;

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
    /// In order of arrival.
    success_latencies: Vec<Duration>,
}

pub(super) struct Member {
    /// The endpoint of the latest request, and when that was sent.
    pub(super) endpoint: Arc<str>,
    pub(super) sent_at: Duration,
    pub(super) resend_count: u32,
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

impl Round {
    pub(super) fn new(id: u64, purpose: Purpose, now: Duration) -> Self {
        let (members, success_latencies) = Default::default();
        Self { id, purpose, started_at: now, idle_timeout: MIN_IDLE_TIMEOUT, members, success_latencies }
    }

    pub(super) fn id(&self) -> u64 {
        self.id
    }

    pub(super) fn started_at(&self) -> Duration {
        self.started_at
    }

    /// Records the first request to an operator, or a resend to one that has not succeeded.
    pub(super) fn add_request(&mut self, request: &Request) {
        let (endpoint, sent_at) = (request.endpoint.clone(), request.context.sent_at);
        let member = &mut self.members[request.operator.index()];
        let (resend_count, outstanding_count) =
            member.as_ref().map_or((0, 1), |member| (member.resend_count + 1, member.outstanding_count + 1));
        *member = Some(Member { endpoint, sent_at, resend_count, outstanding_count, reply: None });
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        let Some(member) = self.members[event.operator.index()].as_mut().filter(|member| member.reply.is_none()) else {
            return;
        };
        member.outstanding_count -= 1;
        let is_success = matches!(event.reply, Reply::Success(_));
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
        self.filter_members(|member| member.resend_count > 0)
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
        (self.list_pending() & self.filter_members(|member| member.resend_count >= MAX_RESEND_COUNT)).is_empty()
    }

    /// Returns the latency of the third success, which two liars cannot make lower than every honest operator's.
    /// Deadlines thereby adapt to slow links and loaded servers.
    pub(super) fn get_typical_latency(&self) -> Option<Duration> {
        self.success_latencies.get(MAX_FAULT_COUNT).copied()
    }

    pub(super) fn get_latest_success_latency(&self) -> Option<Duration> {
        self.success_latencies.last().copied()
    }

    /// `default_latency` is what to expect until there is a third success.
    pub(super) fn evaluate_progress(
        &self,
        operators: &Operators,
        default_latency: Option<Duration>,
        now: Duration,
    ) -> RoundState {
        let stalls_at = self.compute_stall_deadline(operators);
        let latency = self.get_typical_latency().or(default_latency);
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
        // What follows the last resend costs a whole round.
        let latency = (latency + queueing_delay) * if self.can_resend() { 1 } else { 2 };
        let last_success_at = self.started_at + self.get_latest_success_latency().unwrap_or_default();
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
