//! What each operator last claimed to serve, which is unverified, and when it last sent something.

use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId};
use tpir_table::SignedManifest;

/// An older claim is ignored, so a client that has been idle for this long starts with a head round.
const MAX_STATUS_AGE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Statuses {
    latest: [Option<Status>; OPERATOR_COUNT],
    head_latencies: [Option<Duration>; OPERATOR_COUNT],
    /// When bytes of an unfinished reply last arrived.
    transfer_times: [Option<Duration>; OPERATOR_COUNT],
}

/// The versions that an operator claims to serve, and its manifest of the newest.
#[derive(Clone)]
pub(super) struct ClaimedRange {
    pub(super) oldest_version: u64,
    pub(super) newest_version: u64,
    pub(super) newest: SignedManifest,
    pub(super) is_feed_stalled: bool,
}

struct Status {
    range: ClaimedRange,
    sent_at: Duration,
    received_at: Duration,
}

impl Statuses {
    /// Records the reply to a request sent at `sent_at`, unless a later request has been answered.
    pub(super) fn record_range(&mut self, operator: OperatorId, range: ClaimedRange, sent_at: Duration, now: Duration) {
        let latest = &mut self.latest[operator.index()];
        if latest.as_ref().is_none_or(|status| status.sent_at <= sent_at) {
            *latest = Some(Status { range, sent_at, received_at: now });
        }
    }

    pub(super) fn record_head_latency(&mut self, operator: OperatorId, latency: Duration) {
        self.head_latencies[operator.index()] = Some(latency);
    }

    pub(super) fn record_transfer(&mut self, operator: OperatorId, now: Duration) {
        self.transfer_times[operator.index()] = Some(now);
    }

    /// Returns whether bytes of an unfinished reply from `operator` have arrived recently.
    pub(super) fn is_transferring(&self, operator: OperatorId, now: Duration) -> bool {
        self.transfer_times[operator.index()].is_some_and(|time| now < time + MAX_STATUS_AGE)
    }

    /// Returns the latest time since which three operators, so one honest one, have sent part of a reply.
    pub(super) fn get_transfer_time(&self) -> Duration {
        select_third_latest(self.transfer_times)
    }

    pub(super) fn get_range(&self, operator: OperatorId, now: Duration) -> Option<&ClaimedRange> {
        let status = self.latest[operator.index()].as_ref()?;
        (now < status.received_at + MAX_STATUS_AGE).then_some(&status.range)
    }

    pub(super) fn is_served_by(&self, operator: OperatorId, version: u64, now: Duration) -> bool {
        self.get_range(operator, now)
            .is_some_and(|range| (range.oldest_version..=range.newest_version).contains(&version))
    }

    /// Returns the number of operators that claim to serve `version`.
    pub(super) fn count_support(&self, version: u64, now: Duration) -> usize {
        OperatorId::all().filter(|&operator| self.is_served_by(operator, version, now)).count()
    }

    /// Like [`Self::count_support`], without the operators whose feed has stalled. They would otherwise hold every
    /// lookup at their last version until their leases expire.
    pub(super) fn count_advancing_support(&self, version: u64, now: Duration) -> usize {
        let is_advancing = |operator| self.get_range(operator, now).is_some_and(|range| !range.is_feed_stalled);
        OperatorId::all()
            .filter(|&operator| is_advancing(operator) && self.is_served_by(operator, version, now))
            .count()
    }

    /// Returns the latest time such that three operators, so one honest one, have answered a request sent since.
    pub(super) fn get_progress_time(&self) -> Duration {
        select_third_latest(self.latest.each_ref().map(|status| status.as_ref().map(|status| status.sent_at)))
    }

    /// Returns the third-lowest head latency, which two liars cannot move outside the honest operators' range.
    pub(super) fn estimate_head_latency(&self) -> Option<Duration> {
        let mut latencies = self.head_latencies;
        latencies.sort_unstable();
        latencies.into_iter().flatten().nth(MAX_FAULT_COUNT)
    }
}

fn select_third_latest(mut times: [Option<Duration>; OPERATOR_COUNT]) -> Duration {
    times.sort_unstable();
    times[OPERATOR_COUNT - 1 - MAX_FAULT_COUNT].unwrap_or_default()
}
