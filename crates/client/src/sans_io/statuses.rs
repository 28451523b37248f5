//! What each operator last claimed to serve, which is unverified, and when it last sent something.

use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_protocol::advice::Advice;
use tpir_table::SignedManifest;

/// An older claim is ignored, so a client that has been idle for this long starts with a head round.
const MAX_STATUS_AGE: Duration = Duration::from_secs(3);

/// A search may use a version that was current this long ago. With the lease of 30 s, that keeps the promise of 60 s.
const MAX_SEARCH_STATUS_AGE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Statuses {
    latest: [Option<Status>; OPERATOR_COUNT],
    pub(super) advice: [Advice; OPERATOR_COUNT],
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
    reports_fallbacks: bool,
    sent_at: Duration,
    received_at: Duration,
}

impl Statuses {
    /// Records the reply to a request sent at `sent_at`, unless a later request has been answered.
    pub(super) fn record_status(
        &mut self,
        operator: OperatorId,
        range: ClaimedRange,
        reports_fallbacks: bool,
        sent_at: Duration,
        now: Duration,
    ) {
        let latest = &mut self.latest[operator.index()];
        if latest.as_ref().is_none_or(|status| status.sent_at <= sent_at) {
            *latest = Some(Status { range, reports_fallbacks, sent_at, received_at: now });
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

    /// Returns when part of a reply last arrived from an operator that has answered no request sent since `sent_at`.
    /// A connection on which later requests complete is not what delays an earlier one.
    pub(super) fn get_slow_transfer_time(&self, sent_at: Duration) -> Duration {
        let operators = OperatorId::all().filter(|&operator| !self.has_answered_since(operator, sent_at));
        operators.filter_map(|operator| self.transfer_times[operator.index()]).max().unwrap_or_default()
    }

    /// Returns the newest manifest that each operator has claimed, however long ago.
    pub(super) fn list_claimed_manifests(&self) -> impl Iterator<Item = &SignedManifest> {
        self.latest.iter().flatten().map(|status| &status.range.newest)
    }

    pub(super) fn has_replied(&self, operator: OperatorId) -> bool {
        self.latest[operator.index()].is_some()
    }

    pub(super) fn has_replied_since(&self, operator: OperatorId, time: Duration) -> bool {
        self.latest[operator.index()].as_ref().is_some_and(|status| status.received_at >= time)
    }

    /// Returns whether `operator` has answered a request sent at or after `sent_at`.
    fn has_answered_since(&self, operator: OperatorId, sent_at: Duration) -> bool {
        self.latest[operator.index()].as_ref().is_some_and(|status| status.sent_at >= sent_at)
    }

    fn get_recent_status(&self, operator: OperatorId, now: Duration) -> Option<&Status> {
        self.latest[operator.index()].as_ref().filter(|status| now < status.received_at + MAX_STATUS_AGE)
    }

    pub(super) fn get_range(&self, operator: OperatorId, now: Duration) -> Option<&ClaimedRange> {
        self.get_recent_status(operator, now).map(|status| &status.range)
    }

    pub(super) fn is_feed_stalled(&self, operator: OperatorId, now: Duration) -> bool {
        self.get_range(operator, now).is_some_and(|range| range.is_feed_stalled)
    }

    pub(super) fn count_fallback_reports(&self, now: Duration) -> usize {
        let statuses = OperatorId::all().filter_map(|operator| self.get_recent_status(operator, now));
        statuses.filter(|status| status.reports_fallbacks).count()
    }

    /// Returns whether `operator` has recently claimed a range without `version`.
    pub(super) fn is_refused_by(&self, operator: OperatorId, version: u64, now: Duration) -> bool {
        self.get_range(operator, now).is_some() && !self.is_served_by(operator, version, now)
    }

    pub(super) fn is_served_by(&self, operator: OperatorId, version: u64, now: Duration) -> bool {
        self.get_range(operator, now)
            .is_some_and(|range| (range.oldest_version..=range.newest_version).contains(&version))
    }

    /// Returns whether, a short while ago, five operators had `version` and three, so one honest one, nothing newer.
    pub(super) fn was_recently_current(&self, version: u64, now: Duration) -> bool {
        let statuses = self.latest.iter().flatten().filter(|status| now < status.sent_at + MAX_SEARCH_STATUS_AGE);
        let newest_versions = statuses.map(|status| status.range.newest_version);
        newest_versions.clone().filter(|&newest| newest >= version).count() >= QUORUM_SIZE
            && newest_versions.filter(|&newest| newest <= version).count() > MAX_FAULT_COUNT
    }

    /// Returns the number of operators that claim to serve `version`.
    pub(super) fn count_support(&self, version: u64, now: Duration) -> usize {
        OperatorId::all().filter(|&operator| self.is_served_by(operator, version, now)).count()
    }

    /// Like [`Self::count_support`] among `operators`, without those whose feed has stalled. They would otherwise hold every
    /// lookup at their last version until their leases expire.
    pub(super) fn count_advancing_support(&self, operators: OperatorSet, version: u64, now: Duration) -> usize {
        operators.filter(|id| !self.is_feed_stalled(id, now) && self.is_served_by(id, version, now)).len()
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
