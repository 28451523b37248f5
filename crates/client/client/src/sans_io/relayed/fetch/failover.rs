//! Which relay an operation uses, and when it may go direct.
//!
//! The direct path shows the reader's address to the operators. An operation takes it only if every relay has failed that
//! operation, or has failed another a moment ago. Older failures only order the relays.

use std::time::Duration;

use rand::RngExt;

use super::{Interruption, RelayProgress, RelayedFetch};
use crate::RefusalReason;
use crate::sans_io::lookup::RowRequirements;
use crate::sans_io::relayed::relays::{FailureCause, OutageState, Relays};
use crate::sans_io::relayed::request_status::RequestStatus;

/// A transport repeats the error of a connection attempt for 20 ms.
const RECONNECTION_DELAY: Duration = Duration::from_millis(25);
/// A relay that keeps replying to other requests may fail this many of one operation's. Any other may fail one.
const MAX_FAILED_REQUEST_COUNT: u32 = 3;
/// While its last URL answers other queries, an operation repeats this many requests that are lost there. Otherwise it repeats one.
const MAX_LOST_REQUEST_COUNT: u32 = 3;
/// Without the direct path, an operation tries all relays this often, and waits [`PASS_DELAY`] longer before each further pass.
const MAX_PASS_COUNT: u32 = 3;
const PASS_DELAY: Duration = Duration::from_millis(500);
/// An operation waits at most this long for the only relay that is not down to accept requests again.
const MAX_REFUSAL_WAIT: Duration = Duration::from_secs(1);
/// After this many refusals in a row, every lookup that the relays refuse goes direct. Before, that fraction of them does.
/// Relays that only refuse thus block nobody for good, and a real overload sends few readers to the operators.
const MAX_OVERLOAD_COUNT: u32 = 32;

/// What one relay has done to one operation.
#[derive(Default)]
pub(super) struct RelayRecord {
    /// Present once the relay has failed the operation.
    pub failure: Option<FailureCause>,
    pub refusal_count: u32,
    /// The operation does not turn to the relay or probe it before this time.
    pub available_at: Duration,
    /// The latest request for a view that was sent only to see whether the relay replies.
    pub probe: Option<RequestStatus>,
    /// Since when the relay has had a `probe` outstanding.
    pub probed_at: Duration,
    failed_request_count: u32,
    request_failed_at: Duration,
}

impl RelayRecord {
    pub fn is_candidate(&self) -> bool {
        self.failure.is_none() && self.refusal_count == 0
    }

    fn is_refusing(&self) -> bool {
        self.failure.is_none() && self.refusal_count > 0
    }
}

impl RelayedFetch {
    /// Returns the index of the relay in use, after choosing one if there is none.
    pub(super) fn select_relay(
        &mut self,
        relays: &mut Relays,
        requirements: &RowRequirements,
        now: Duration,
    ) -> Result<usize, Interruption> {
        let index = match self.relay_index {
            Some(index) => index,
            None => self.choose_next_relay(relays, requirements, now)?,
        };
        if now < self.records[index].available_at {
            return Err(Interruption::WaitUntil(self.records[index].available_at));
        }
        self.use_relay(index, now);
        if now < relays.relays[index].blocked_until { Err(Interruption::Overloaded) } else { Ok(index) }
    }

    pub(super) fn use_relay(&mut self, relay_index: usize, now: Duration) {
        if self.relay_index.replace(relay_index) != Some(relay_index) {
            self.progress = RelayProgress { selected_at: now, started_at: now, ..RelayProgress::default() };
            self.records[relay_index].probe = None;
        }
    }

    fn choose_next_relay(
        &mut self,
        relays: &mut Relays,
        requirements: &RowRequirements,
        now: Duration,
    ) -> Result<usize, Interruption> {
        let refusing_count = self.records.iter().filter(|record| record.is_refusing()).count();
        // One relay's claim of an overload may be false or local. A second one is final, which bounds the requests in a real one.
        if refusing_count > 1 {
            return Err(self.refuse_as_overloaded(relays, now));
        }
        match relays.check_outage(now) {
            OutageState::Absent => {}
            OutageState::Current => return Err(Interruption::GoDirect),
            OutageState::ProbesDue => {
                (0..self.records.len()).for_each(|index| self.probe_relay(relays, index, requirements, now));
                return Err(Interruption::GoDirect);
            }
        }
        let records = &self.records;
        if let Some(index) = relays.choose_relay(&|index| records[index].is_candidate(), &mut self.rng, now) {
            return Ok(index);
        }
        let Some(index) = records.iter().position(RelayRecord::is_refusing) else {
            return Err(self.handle_total_failure(relays, now));
        };
        // A single URL stands for all of the owner's relays, so its refusal is not one relay's word.
        if !relays.allows_direct_path || records.len() == 1 {
            return Err(self.refuse_as_overloaded(relays, now));
        }
        let may_retry = records[index].refusal_count == 1 && records[index].available_at <= now + MAX_REFUSAL_WAIT;
        if may_retry { Ok(index) } else { Err(Interruption::GoDirect) }
    }

    fn refuse_as_overloaded(&mut self, relays: &Relays, now: Duration) -> Interruption {
        let relay = &relays.relays[self.last_refusal_index];
        if relays.allows_direct_path && self.rng.random_range(0..MAX_OVERLOAD_COUNT) < relay.overload_count {
            return Interruption::GoDirect;
        }
        Interruption::Refuse(RefusalReason::Overloaded, relay.retry_at.saturating_sub(now))
    }

    fn handle_total_failure(&mut self, relays: &mut Relays, now: Duration) -> Interruption {
        if relays.allows_direct_path {
            if self.records.iter().all(|record| record.failure != Some(FailureCause::BelowMinVersion)) {
                relays.record_outage(self.round_started_at.unwrap_or(now), now);
            }
            return Interruption::GoDirect;
        }
        self.pass_count += 1;
        if self.pass_count >= MAX_PASS_COUNT {
            let reason = RefusalReason::RelaysFailed(self.last_failure_cause.describe_cause());
            return Interruption::Refuse(reason, Duration::ZERO);
        }
        let available_at = now + PASS_DELAY * self.pass_count;
        self.records.fill_with(|| RelayRecord { available_at, ..RelayRecord::default() });
        Interruption::WaitUntil(now)
    }

    /// Returns when the relay in use has taken too long, whatever it does. Time in the driver's queue or in a suspension is not
    /// counted.
    pub(super) fn compute_relay_deadline(&self, relays: &Relays, timeout: Duration) -> Option<Duration> {
        let (index, round_started_at) = (self.relay_index?, self.round_started_at?);
        let used_time = self.progress.started_at.saturating_sub(round_started_at);
        let duration = if relays.allows_direct_path {
            // The relays share half of the timeout. One that uses all of it must not leave the next without any.
            (used_time + compute_min_relay_time(timeout)).max(timeout / 2).min(compute_relay_budget(timeout))
        } else {
            self.has_other_candidate(index).then(|| used_time + timeout.saturating_sub(used_time) / 2)?
        };
        Some(round_started_at + duration)
    }

    /// Call it when the relay in use has reached its deadline. Another that has ignored probes for as long as it would be given
    /// next has failed too. With a short `timeout`, the operation would otherwise run out of time before it records an outage.
    pub(super) fn fail_silent_relays(&mut self, relays: &mut Relays, timeout: Duration, now: Duration) {
        for index in 0..self.records.len() {
            let (record, relay) = (&self.records[index], &relays.relays[index]);
            let is_silent = record.probe.as_ref().is_some_and(RequestStatus::is_pending)
                && now >= record.probed_at.max(relay.progress_at) + compute_min_relay_time(timeout);
            if is_silent && self.relay_index != Some(index) {
                self.records[index].probe = None;
                self.record_relay_failure(relays, index, FailureCause::Silent, now);
            }
        }
    }

    fn has_other_candidate(&self, relay_index: usize) -> bool {
        self.records.iter().enumerate().any(|(index, record)| index != relay_index && record.is_candidate())
    }

    /// The server may have closed the connection, so the first failed request is repeated on a new one.
    pub(super) fn record_failed_request(&mut self, relays: &mut Relays, relay_index: usize, now: Duration) {
        let (record, relay) = (&mut self.records[relay_index], &relays.relays[relay_index]);
        let may_retry = record.failed_request_count == 0
            || record.failed_request_count < MAX_FAILED_REQUEST_COUNT && relay.replied_at > record.request_failed_at;
        (record.failed_request_count, record.request_failed_at) = (record.failed_request_count + 1, now);
        record.available_at = now + RECONNECTION_DELAY;
        if !may_retry {
            self.record_relay_failure(relays, relay_index, FailureCause::Unreachable, now);
        } else if relay.view.is_none() {
            // The other relays are tried first.
            self.relay_index.take_if(|index| *index == relay_index);
        }
    }

    /// Behind a load balancer, the same URL may lead to a working relay next time.
    pub(super) fn record_lost_request(
        &mut self,
        relays: &mut Relays,
        relay_index: usize,
        sent_at: Duration,
        now: Duration,
    ) {
        let max_count = if relays.relays[relay_index].has_served_since(sent_at) { MAX_LOST_REQUEST_COUNT } else { 1 };
        self.lost_request_count += 1;
        if self.has_other_candidate(relay_index) || self.lost_request_count > max_count {
            self.record_relay_failure(relays, relay_index, FailureCause::Silent, now);
        }
    }

    pub(super) fn record_relay_failure(
        &mut self,
        relays: &mut Relays,
        relay_index: usize,
        cause: FailureCause,
        now: Duration,
    ) {
        (self.records[relay_index].failure, self.last_failure_cause) = (Some(cause), cause);
        self.relay_index.take_if(|index| *index == relay_index);
        relays.relays[relay_index].record_failure(cause, now);
    }

    pub(super) fn record_refusal(&mut self, relays: &Relays, relay_index: usize) {
        let record = &mut self.records[relay_index];
        (record.refusal_count, record.available_at) = (record.refusal_count + 1, relays.relays[relay_index].retry_at);
        (self.relay_index, self.last_refusal_index) = (None, relay_index);
    }

    pub(super) fn record_verified_row(&mut self, relays: &mut Relays, relay_index: usize, now: Duration) {
        relays.record_verified_row(relay_index, now);
        self.records[relay_index] = RelayRecord::default();
        self.progress = RelayProgress { selected_at: now, started_at: now, ..RelayProgress::default() };
    }
}

/// Returns the part of `timeout` that a relay gets after another has used all of its own.
pub(super) fn compute_min_relay_time(timeout: Duration) -> Duration {
    timeout / 6
}

/// Returns the part of `timeout` that all relays together may use. The rest is left for the direct path.
pub(super) fn compute_relay_budget(timeout: Duration) -> Duration {
    timeout / 3 * 2
}
