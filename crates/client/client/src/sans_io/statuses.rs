//! What each operator last claimed to serve, which is unverified.

use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_table::SignedManifest;

/// An older claim is ignored, so a client that has been idle for this long starts with a head round.
pub(super) const MAX_STATUS_AGE: Duration = Duration::from_secs(3);

/// A search may use a version that was current this long ago. With the lease of 30 s, that keeps the promise of 60 s.
pub(super) const MAX_SEARCH_STATUS_AGE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(super) struct Statuses {
    latest: [Option<Status>; OPERATOR_COUNT],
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

    /// Returns the newest manifest that each operator has claimed, however long ago.
    pub(super) fn list_claimed_manifests(&self) -> impl Iterator<Item = &SignedManifest> {
        self.latest.iter().flatten().map(|status| &status.range.newest)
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

    /// Returns whether three operators, so one honest one, claim `version` or a newer one.
    pub(super) fn is_published(&self, version: u64, now: Duration) -> bool {
        let has_version = |operator| self.get_range(operator, now).is_some_and(|range| range.newest_version >= version);
        OperatorSet::ALL.filter(has_version).len() > MAX_FAULT_COUNT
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
}
