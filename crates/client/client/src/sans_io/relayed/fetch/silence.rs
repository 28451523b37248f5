//! The one rule for a request that a relay has not answered yet, whether it is a download, a query or a completion.
//!
//! Silence alone cannot tell a paused relay from slow operators or a slow link, so the operation compares. It first asks the
//! same relay for its public view, and then other relays. It moves only if another replies and the first does not. No query
//! is hedged: the attempt at the next relay has new masks.

use std::time::Duration;

use tpir_protocol::relay::{OperatorLoad, RELAYED_QUERY_TIMEOUT};

use super::{Interruption, RelayedFetch};
use crate::sans_io::lookup::RowRequirements;
use crate::sans_io::relayed::relays::{Download, FailureCause, PROBE_INTERVAL, Relay, Relays};
use crate::sans_io::relayed::request_status::{RequestOutcome, RequestStatus};
use crate::sans_io::uplink::Uplink;

/// The relay is probed after [`PROBE_ROUND_TRIP_COUNT`] round trips within these limits, and another after twice as long.
const MIN_PROBE_DELAY: Duration = Duration::from_millis(150);
const MAX_PROBE_DELAY: Duration = Duration::from_millis(500);
const PROBE_ROUND_TRIP_COUNT: u32 = 4;
/// After this long without a byte, the relay and all that were probed in vain have failed. All are probed at half of it.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// On a slow link, both this and the timeout of a request are this many round trips, because the direct path is slower still.
const TIMEOUT_ROUND_TRIP_COUNT: u32 = 20;
/// An upload shows no progress. It is given one round trip, or [`MIN_PROBE_DELAY`] if that is less, for each so many bytes.
const UPLOAD_BYTES_PER_ROUND_TRIP: usize = 8 << 10;
/// Replaces [`MIN_SILENCE_TIMEOUT`] while nothing has shown the link to be fast. The last relay to be probed then gets 3 s.
const UNKNOWN_LINK_TIMEOUT: Duration = Duration::from_millis(4500);
/// The same in a browser, which observes no handshake, so that its first sign of a relay takes four round trips.
const UNKNOWN_BROWSER_LINK_TIMEOUT: Duration = Duration::from_secs(8);
/// A request to a relay that answers later ones is lost after this long, unless the view reports slow operators.
pub(super) const MIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(2500);

/// The timers of the requests that an operation is waiting for.
pub(super) struct Wait {
    /// When the earliest of them was sent, which identifies the wait.
    sent_at: Duration,
    /// Since when the relay has sent nothing.
    silent_since: Duration,
    /// Since when the requests have neither advanced nor been queued behind earlier ones.
    stalled_since: Duration,
    /// The longest delay of a poll.
    max_poll_delay: Duration,
    own_upload_ends_at: Duration,
    /// Until when other operations' queries may share the uplink with the requests.
    shared_upload_ends_at: Duration,
}

impl Wait {
    /// Returns when the requests were sent, if they have stalled for so long that an error is their driver's timeout.
    pub fn find_lost_request(&self, now: Duration) -> Option<Duration> {
        (now >= self.stalled_since + MIN_REQUEST_TIMEOUT).then_some(self.sent_at)
    }

    pub fn postpone_timers(&mut self, delay: Duration, poll_delay: Duration) {
        (self.silent_since, self.stalled_since) = (self.silent_since + delay, self.stalled_since + delay);
        self.own_upload_ends_at += delay;
        self.max_poll_delay = self.max_poll_delay.max(poll_delay);
    }
}

impl RelayedFetch {
    /// Applies the rule to `requests`, which are those of one step at the relay in use.
    pub(super) fn await_requests(
        &mut self,
        relays: &mut Relays,
        requests: &[RequestStatus],
        min_timeout: Duration,
        requirements: &RowRequirements,
        now: Duration,
    ) -> Interruption {
        let relay_index = self.relay_index.expect("requests are awaited only at a selected relay");
        let (round_trip, relay) = (relays.get_round_trip().unwrap_or_default(), &relays.relays[relay_index]);
        let wait = self.update_wait(relay, &relays.uplink, requests, round_trip, now);
        let (sent_at, max_poll_delay) = (wait.sent_at, wait.max_poll_delay);
        // Concurrent uploads share the link, and a probe of this relay is queued behind them, unlike that of another.
        let is_found_silent = relay.is_found_silent_since(sent_at);
        let shared_time =
            if is_found_silent { Duration::ZERO } else { wait.shared_upload_ends_at.saturating_sub(sent_at) };
        let uploaded_at = wait.own_upload_ends_at + shared_time;
        let (silent_since, stalled_since) = (wait.silent_since.max(uploaded_at), wait.stalled_since.max(uploaded_at));
        let load = relay.view.as_ref().map_or(OperatorLoad::Light, |received| received.view.operator_load);
        let link_timeout = compute_link_timeout(round_trip);
        let probe_all_delay = MIN_SILENCE_TIMEOUT.max(link_timeout) / 2;
        let silence_timeout = match relays.get_round_trip().or(relays.handshake_duration) {
            Some(round_trip) => MIN_SILENCE_TIMEOUT.max(compute_link_timeout(round_trip)),
            None if relays.has_http_cache => UNKNOWN_BROWSER_LINK_TIMEOUT,
            None => UNKNOWN_LINK_TIMEOUT,
        };
        // A relay that has shown signs of life during this wait, or that reports load, gets fewer probes.
        let probe_delay = if relay.progress_at > sent_at || load != OperatorLoad::Light {
            PROBE_INTERVAL
        } else {
            // A client that lacks CPU time also handles replies late, and further connections would cost it more.
            let round_trip = round_trip.max(max_poll_delay * 2).min(PROBE_INTERVAL);
            (round_trip * PROBE_ROUND_TRIP_COUNT).clamp(MIN_PROBE_DELAY, MAX_PROBE_DELAY).max(round_trip)
        };
        // Each move costs the operators a query, so it doubles the delay of the next.
        let hedge_delay = (probe_delay * (2 << self.move_count.min(u8::BITS))).min(probe_all_delay);
        let [probes_at, hedges_at, probes_all_at, fails_at] =
            [probe_delay, hedge_delay, probe_all_delay, silence_timeout].map(|delay| silent_since + delay);
        let request_timeout = if load == OperatorLoad::Slow { RELAYED_QUERY_TIMEOUT } else { min_timeout };
        let lost_at = stalled_since + request_timeout.max(link_timeout);
        let is_overdue = now >= hedges_at || is_found_silent;

        if !is_overdue && now >= lost_at {
            return Interruption::RequestLost { sent_at };
        }
        self.collect_probes(relays, relay_index, now);
        if is_overdue && let Some(index) = self.find_responsive_relay(relays, relay_index, silent_since, now) {
            return Interruption::Move(index);
        }
        // A probed relay whose handshake has advanced gets as long again for its reply.
        let probed_indices =
            (0..self.records.len()).filter(|&index| index != relay_index && self.records[index].probe.is_some());
        let handshake_time =
            probed_indices.map(|index| relays.relays[index].connection_active_at).max().unwrap_or_default();
        if now >= fails_at.max(handshake_time.min(fails_at) + probe_all_delay) {
            for index in 0..self.records.len() {
                if self.records[index].probe.take().is_some() {
                    self.record_relay_failure(relays, index, FailureCause::Silent, now);
                }
            }
            return Interruption::RelayFailed(FailureCause::Silent);
        }
        // A prompt reply shows that the uplink has no such queue, which would otherwise delay the timers of a later silence.
        let seems_queued = shared_time > MIN_PROBE_DELAY && relays.uplink.get_idle_time() > now + MIN_PROBE_DELAY;
        if now >= probes_at || seems_queued {
            self.probe_relay(relays, relay_index, requirements, now);
        }
        // After a refusal, further connections would add to the overload, until another relay has failed by its silence.
        let has_refusal = self.records.iter().any(|record| record.refusal_count > 0);
        if is_overdue
            && (!has_refusal || self.records.iter().any(|record| record.failure == Some(FailureCause::Silent)))
        {
            self.probe_other_relays(relays, relay_index, now >= probes_all_at, requirements, now);
        }
        let timers = [probes_at, hedges_at, probes_all_at, lost_at].into_iter().filter(|&time| time > now);
        // The reply to another operation's probe causes no event for this one.
        Interruption::WaitUntil(
            timers.fold(if is_overdue { requirements.recheck_time } else { fails_at }, Duration::min),
        )
    }

    fn update_wait(
        &mut self,
        relay: &Relay,
        uplink: &Uplink,
        requests: &[RequestStatus],
        round_trip: Duration,
        now: Duration,
    ) -> &Wait {
        let sent_at = requests.iter().map(|request| request.sent_at).min().unwrap_or(now);
        self.progress.wait.take_if(|wait| wait.sent_at != sent_at);
        let wait = self.progress.wait.get_or_insert_with(|| {
            let since = now + estimate_upload_time(sum_upload_bytes(requests), round_trip);
            Wait {
                sent_at,
                silent_since: since,
                stalled_since: since,
                max_poll_delay: Duration::ZERO,
                own_upload_ends_at: since,
                shared_upload_ends_at: now,
            }
        });
        // Later queries also delay the requests. Those sent into a longer silence do not count, or it would never end.
        let active_at = sent_at.max(relay.progress_at);
        if now <= active_at + MAX_PROBE_DELAY && relay.answered_query_sent_at <= sent_at {
            let own_time = uplink.compute_upload_duration(sum_upload_bytes(requests) as u64);
            let queue_time = uplink.get_idle_time().saturating_sub(now + own_time);
            // A queue is taken to be no older than it is long, so that a steady stream of queries adds nothing.
            let ends_at = now.min(active_at + queue_time) + queue_time;
            wait.shared_upload_ends_at = wait.shared_upload_ends_at.max(ends_at);
        }
        wait.shared_upload_ends_at = wait.shared_upload_ends_at.min(uplink.get_idle_time());
        wait.silent_since = wait.silent_since.max(relay.progress_at);
        let stall_times = requests.iter().map(|request| relay.compute_stall_time(request));
        wait.stalled_since = stall_times.fold(wait.stalled_since, Duration::max);
        wait
    }

    /// A failed probe of the relay in use is ignored, since the awaited requests show the same failure.
    fn collect_probes(&mut self, relays: &mut Relays, relay_index: usize, now: Duration) {
        for index in 0..self.records.len() {
            let Some(probe) = self.records[index].probe.take_if(|probe| !probe.is_pending()) else { continue };
            match probe.get_outcome() {
                RequestOutcome::Failed(FailureCause::Unreachable) if index != relay_index => {
                    self.record_failed_request(relays, index, now);
                }
                RequestOutcome::Failed(cause) if index != relay_index => {
                    self.record_relay_failure(relays, index, cause, now);
                }
                _ => {}
            }
        }
    }

    /// Returns another relay that has replied after `time`.
    fn find_responsive_relay(
        &mut self,
        relays: &mut Relays,
        relay_index: usize,
        time: Duration,
        now: Duration,
    ) -> Option<usize> {
        let is_responsive =
            Vec::from_iter(
                relays.relays.iter().zip(&self.records).map(|(relay, record)| {
                    record.is_candidate() && relay.replied_at > time && now >= relay.blocked_until
                }),
            );
        relays.choose_relay(&|index| index != relay_index && is_responsive[index], &mut self.rng, now)
    }

    /// Keeps one probe of another relay outstanding, or with `probes_all` one of each.
    fn probe_other_relays(
        &mut self,
        relays: &mut Relays,
        relay_index: usize,
        probes_all: bool,
        requirements: &RowRequirements,
        now: Duration,
    ) {
        let records = &self.records;
        let is_candidate = |index: usize| index != relay_index && records[index].is_candidate();
        let mut indices = Vec::from_iter((0..records.len()).filter(|&index| is_candidate(index)));
        if !probes_all {
            let has_probe = indices.iter().any(|&index| records[index].probe.is_some());
            indices = Vec::from_iter(relays.find_best_relay(&is_candidate, &mut self.rng, now).filter(|_| !has_probe));
        }
        indices.into_iter().for_each(|index| self.probe_relay(relays, index, requirements, now));
    }

    /// Asks the relay for its view, unless a recent request has. A second probe is sent because the first may have been lost.
    pub(super) fn probe_relay(
        &mut self,
        relays: &mut Relays,
        relay_index: usize,
        requirements: &RowRequirements,
        now: Duration,
    ) {
        let (record, relay) = (&self.records[relay_index], &relays.relays[relay_index]);
        if now < record.available_at.max(relay.blocked_until) {
            return;
        }
        let probe = match &relay.latest_view_request {
            Some(request) if request.is_pending() && now < request.sent_at + PROBE_INTERVAL => request.clone(),
            // A request that fails at once must not be repeated at every poll.
            Some(request) if now < request.sent_at + MIN_PROBE_DELAY => return,
            _ => self.start_download(relays, relay_index, Download::View(None), requirements, now),
        };
        let record = &mut self.records[relay_index];
        if record.probe.replace(probe).is_none() {
            record.probed_at = now;
        }
    }
}

fn compute_link_timeout(round_trip: Duration) -> Duration {
    RELAYED_QUERY_TIMEOUT.min(round_trip * TIMEOUT_ROUND_TRIP_COUNT)
}

fn sum_upload_bytes(requests: &[RequestStatus]) -> usize {
    requests.iter().map(|request| request.upload_bytes).sum()
}

fn estimate_upload_time(byte_count: usize, round_trip: Duration) -> Duration {
    round_trip.min(MIN_PROBE_DELAY) * (byte_count / UPLOAD_BYTES_PER_ROUND_TRIP) as u32
}
