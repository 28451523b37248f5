//! The phase in which a result waits for the concurrent operations that its version would overtake.

use std::time::Duration;

use super::{Lookup, MAX_DECODING_DURATION, MIN_STARVATION_AGE, Phase, Step, Transition, VerifiedResult};
use crate::sans_io::backlog::BacklogState;

/// A result waits for concurrent lookups at lower versions for this multiple of its own latency.
const HOLD_LATENCY_FACTOR: u32 = 2;
const MIN_HOLD_TIMEOUT: Duration = Duration::from_millis(50);
/// The timeout divided by this is left for the results at lower versions to return.
const RELEASE_TIMEOUT_DIVISOR: u32 = 32;
/// Released results return one version at a time, so each version adds up to this interval.
const MAX_RELEASED_RECHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Hold {
    started_at: Duration,
    /// How long the result waits for lookups without a reservation.
    timeout: Duration,
    /// The result waits for the lookups with a lower reservation id that await a lagging operator.
    end_lagging_id: u64,
    end_lagging_id_updated_at: Duration,
}

impl Hold {
    pub(super) fn new(result: &VerifiedResult, now: Duration) -> Self {
        let latency = now.saturating_sub(result.attempt_started_at);
        Self {
            started_at: now,
            timeout: MIN_HOLD_TIMEOUT.max(latency * HOLD_LATENCY_FACTOR),
            end_lagging_id: result.end_reservation_id,
            end_lagging_id_updated_at: now,
        }
    }
}

impl Lookup {
    pub(super) fn hold_result(&mut self, mut result: VerifiedResult, mut hold: Hold, now: Duration) -> Transition {
        // One result that overtook the rows being decoded would make all repeat, and reach their own deadlines.
        let ordering_deadline = self.deadline.saturating_add(MAX_DECODING_DURATION);
        let poll_time = if self.must_hold_result(&result, &mut hold, now) {
            self.compute_recheck_time(now)
        } else if !result.queue_entry.release(now) && now < ordering_deadline {
            self.compute_recheck_time(now).min(now + MAX_RELEASED_RECHECK_INTERVAL)
        } else {
            result.queue_entry.renew(now);
            let version = result.manifest.version;
            let started_at = self.floor.record_storage(version).then_some(now);
            return (Phase::Persisting { result, started_at }, Some(Step::PersistFloor(version)));
        };
        result.queue_entry.renew(poll_time);
        (Phase::Holding { result, hold }, Some(Step::WaitUntil(poll_time)))
    }

    /// A result waits for other lookups for `hold.timeout`, and for reservations until shortly before its own deadline.
    fn must_hold_result(&mut self, result: &VerifiedResult, hold: &mut Hold, now: Duration) -> bool {
        let version = result.manifest.version;
        let release_deadline = self.deadline - self.get_timeout() / RELEASE_TIMEOUT_DIVISOR;
        if now >= release_deadline || result.queue_entry.is_version_released() {
            return false;
        }
        if self.floor.would_overtake_reservation(version, result.end_reservation_id, result.verified_at, now)
            || self.must_await_lagging_lookups(version, hold, now)
        {
            // The results of other processes that wait with this one must then return in order of version.
            self.reserve_floor(now);
            // The reserving operation may need the permit.
            self.backlog_state = BacklogState::Outside;
            return true;
        }
        now < hold.started_at + hold.timeout && self.floor.would_overtake_lookup(version)
    }

    /// After a long wait, a result also waits for the lookups that have begun to await a lagging operator meanwhile, and so on
    /// until one wait is short. They would otherwise need a second lag, for which the results behind them have no time.
    fn must_await_lagging_lookups(&self, version: u64, hold: &mut Hold, now: Duration) -> bool {
        if self.floor.would_overtake_lagging_lookup(version, hold.end_lagging_id, now) {
            return true;
        }
        if now < hold.end_lagging_id_updated_at + MIN_STARVATION_AGE + hold.timeout {
            return false;
        }
        (hold.end_lagging_id, hold.end_lagging_id_updated_at) = (self.floor.get_next_reservation_id(), now);
        self.floor.would_overtake_lagging_lookup(version, hold.end_lagging_id, now)
    }
}
