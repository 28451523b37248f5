//! One request to each of the seven operators, and the replies so far.

use std::sync::Arc;
use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, QUORUM_SIZE};

use super::request::{Event, MIN_IDLE_TIMEOUT, Reply, RequestContext};
use super::statuses::Statuses;

/// A round is stalled after this multiple of the latency of its third success, which is an honest operator's or
/// slower than one. The deadline thereby adapts to slow links and loaded servers.
const STALL_LATENCY_FACTOR: u32 = 4;
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// After a version refusal, the outstanding replies may be those of the liars whose claims selected the version.
const MIN_STALL_TIMEOUT_AFTER_VERSION_REFUSAL: Duration = Duration::from_millis(100);

pub(super) struct Round {
    id: u64,
    started_at: Duration,
    /// The round stalls at the latest when fewer than three operators have made progress for this long.
    pub(super) idle_timeout: Duration,
    endpoints: Vec<Arc<str>>,
    replies: [Option<Reply>; OPERATOR_COUNT],
    /// In order of arrival.
    success_latencies: Vec<Duration>,
}

impl Round {
    /// `contexts` holds one context per operator, in operator order.
    pub(super) fn new(contexts: &[RequestContext]) -> Self {
        Self {
            id: contexts[0].round_id,
            started_at: contexts[0].sent_at,
            idle_timeout: MIN_IDLE_TIMEOUT,
            endpoints: contexts.iter().map(|context| context.endpoint.clone()).collect(),
            replies: Default::default(),
            success_latencies: Vec::with_capacity(OPERATOR_COUNT),
        }
    }

    pub(super) fn id(&self) -> u64 {
        self.id
    }

    pub(super) fn started_at(&self) -> Duration {
        self.started_at
    }

    pub(super) fn handle_event(&mut self, event: Event) {
        if matches!(event.reply, Reply::Success(_)) {
            self.success_latencies.push(event.received_at.saturating_sub(self.started_at));
        }
        self.replies[event.operator.index()] = Some(event.reply);
    }

    pub(super) fn get_answer(&self, operator: OperatorId) -> Option<&[u8]> {
        match &self.replies[operator.index()] {
            Some(Reply::Success(answer)) => Some(answer),
            _ => None,
        }
    }

    /// Returns the latency of the fifth success.
    pub(super) fn get_quorum_latency(&self) -> Option<Duration> {
        self.success_latencies.get(QUORUM_SIZE - 1).copied()
    }

    pub(super) fn count_successes(&self) -> usize {
        self.success_latencies.len()
    }

    pub(super) fn count_overloaded(&self) -> usize {
        self.replies.iter().filter(|reply| matches!(reply, Some(Reply::Overloaded))).count()
    }

    pub(super) fn has_version_refusal(&self) -> bool {
        self.replies.iter().any(|reply| matches!(reply, Some(Reply::VersionRefused)))
    }

    pub(super) fn list_failed(&self) -> Vec<OperatorId> {
        OperatorId::all().filter(|operator| matches!(self.replies[operator.index()], Some(Reply::Failed))).collect()
    }

    /// Iterates over the operators that have not replied, with the endpoints that were asked.
    pub(super) fn iter_pending(&self) -> impl Iterator<Item = (OperatorId, &str)> {
        let operators = OperatorId::all().filter(|operator| self.replies[operator.index()].is_none());
        operators.map(|operator| (operator, &*self.endpoints[operator.index()]))
    }

    /// Returns whether outstanding replies could still complete a quorum.
    pub(super) fn can_progress(&self) -> bool {
        let pending_count = self.iter_pending().count();
        pending_count > 0 && self.count_successes() + pending_count >= QUORUM_SIZE
    }

    /// Returns the time after which the outstanding requests count as unanswered.
    pub(super) fn compute_stall_deadline(&self, statuses: &Statuses) -> Duration {
        let idle_deadline = self.started_at.max(statuses.get_transfer_time()) + self.idle_timeout;
        let Some(&latency) = self.success_latencies.get(MAX_FAULT_COUNT) else { return idle_deadline };
        let min_timeout =
            if self.has_version_refusal() { MIN_STALL_TIMEOUT_AFTER_VERSION_REFUSAL } else { MIN_STALL_TIMEOUT };
        idle_deadline.min(self.started_at + min_timeout.max(latency * STALL_LATENCY_FACTOR))
    }
}
