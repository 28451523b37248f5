//! Concurrent requests of one kind to some operators, and the replies so far.

use std::sync::Arc;
use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};

use super::request::{Event, Reply, Request};
use super::statuses::Statuses;

/// A round is stalled after this multiple of the latency of its third success, which is an honest operator's or
/// slower than one. The deadline thereby adapts to slow links and loaded servers.
pub(super) const STALL_LATENCY_FACTOR: u32 = 4;
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// After a version refusal, the outstanding replies may be those of the liars whose claims selected the version.
const MIN_STALL_TIMEOUT_AFTER_VERSION_REFUSAL: Duration = Duration::from_millis(100);

pub(super) struct Round {
    id: u64,
    started_at: Duration,
    /// The round stalls at the latest when fewer than three operators have made progress for this long.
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
    /// Whether the operator has refused a resend, which shows that it is running but busy.
    pub(super) is_busy: bool,
    outstanding_count: u32,
    /// The first success, or else the last reply once no request is outstanding.
    reply: Option<Reply>,
}

impl Round {
    pub(super) fn new(id: u64, now: Duration) -> Self {
        let success_latencies = Vec::with_capacity(OPERATOR_COUNT);
        Self { id, started_at: now, idle_timeout: Duration::ZERO, members: Default::default(), success_latencies }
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
        *member = Some(Member { endpoint, sent_at, resend_count, is_busy: false, outstanding_count, reply: None });
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        let Some(member) = self.members[event.operator.index()].as_mut().filter(|member| member.reply.is_none()) else {
            return;
        };
        member.outstanding_count -= 1;
        let reply = match event.reply {
            Reply::Success(_) => {
                self.success_latencies.push(event.received_at.saturating_sub(self.started_at));
                return member.reply = Some(event.reply);
            }
            // Resends have a budget of their own, so this is not the overload of a first attempt.
            Reply::Overloaded if event.is_resend => {
                member.is_busy = true;
                Reply::Failed
            }
            reply => reply,
        };
        member.reply = (member.outstanding_count == 0).then_some(reply);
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

    /// Returns the latency of the third success, which two liars cannot make lower than every honest operator's.
    pub(super) fn get_typical_latency(&self) -> Option<Duration> {
        self.success_latencies.get(MAX_FAULT_COUNT).copied()
    }

    /// Returns the latency of the fifth success.
    pub(super) fn get_quorum_latency(&self) -> Option<Duration> {
        self.success_latencies.get(QUORUM_SIZE - 1).copied()
    }

    pub(super) fn get_last_success_time(&self) -> Duration {
        self.started_at + self.success_latencies.last().copied().unwrap_or_default()
    }

    pub(super) fn count_successes(&self) -> usize {
        self.success_latencies.len()
    }

    pub(super) fn filter_members(&self, predicate: impl Fn(&Member) -> bool) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| self.get_member(operator).is_some_and(&predicate))
    }

    pub(super) fn list_members(&self) -> OperatorSet {
        self.filter_members(|_| true)
    }

    pub(super) fn list_pending(&self) -> OperatorSet {
        self.filter_members(|member| member.reply.is_none())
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

    /// Returns whether outstanding replies could still complete a quorum.
    pub(super) fn can_progress(&self) -> bool {
        let pending_count = self.list_pending().len();
        pending_count > 0 && self.count_successes() + pending_count >= QUORUM_SIZE
    }

    /// Returns the time after which the outstanding requests count as unanswered.
    pub(super) fn compute_stall_deadline(&self, statuses: &Statuses) -> Duration {
        let idle_deadline = self.started_at.max(statuses.get_transfer_time()) + self.idle_timeout;
        let Some(latency) = self.get_typical_latency() else { return idle_deadline };
        let has_refusal = !self.list_version_refusers().is_empty();
        let min_timeout = if has_refusal { MIN_STALL_TIMEOUT_AFTER_VERSION_REFUSAL } else { MIN_STALL_TIMEOUT };
        idle_deadline.min(self.started_at + min_timeout.max(latency * STALL_LATENCY_FACTOR))
    }
}
