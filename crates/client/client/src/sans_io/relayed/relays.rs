//! What a session knows of its relays: their health, their views, and the parts that it has downloaded.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::StdRng;
use tpir_protocol::deployment::ClientConfig;
use tpir_protocol::relay::{View, ViewReply, hash_part};
use tpir_table::{Hash, MatrixId};

use super::keys::KeyCache;
use super::offer::Offer;
use super::request_status::RequestStatus;
use crate::sans_io::uplink::Uplink;

/// The least time between two probes of a relay that does not reply.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Operations skip the relays only if all were asked in vain this recently.
const MAX_OUTAGE_AGE: Duration = Duration::from_secs(2);
/// Bounds the time for which one false reply keeps a client from its relays.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);
const PART_CACHE_CAPACITY: usize = 24;

/// Returns the time since the Unix epoch. Announcements expire by it, so it must advance while the device sleeps.
pub type WallClock = Arc<dyn Fn() -> Duration + Send + Sync>;

pub(in crate::sans_io) struct Relays {
    pub(super) relays: Vec<Relay>,
    /// Whether the configuration allows the direct path, and five operators have an endpoint on it.
    pub(super) allows_direct_path: bool,
    is_fallback_configured: bool,
    /// Whether the driver's HTTP cache may hold parts, which makes it worth a round trip to ask for them by name.
    pub(super) has_http_cache: bool,
    pub(super) clock: WallClock,
    pub(super) keys: KeyCache,
    /// The offers of the latest attempts, newest first. A pinned group returns to its offer after the view has moved on.
    pub(super) recent_offers: VecDeque<Offer>,
    /// When an attempt last asked for the view to be included in its reply. `None` before the first attempt.
    pub(super) view_requested_at: Option<Duration>,
    pub(super) current_index: Option<usize>,
    /// Present while every relay is failing. It is when all were last asked.
    outage_checked_at: Option<Duration>,
    /// When every relay last failed an operation. After it, only probes have renewed `outage_checked_at`.
    outage_recorded_at: Duration,
    /// An estimate for the client's own link, which includes the transfer of a view.
    round_trip: Option<Duration>,
    /// The duration of the latest TCP handshake that the driver has reported. A paused relay's host still completes it.
    pub(super) handshake_duration: Option<Duration>,
    pub(super) uplink: Uplink,
    /// The most recently used comes first.
    parts: VecDeque<(Hash, Bytes)>,
}

#[derive(Default)]
pub(super) struct Relay {
    pub url: Arc<str>,
    pub view: Option<ReceivedView>,
    /// The outstanding downloads. Concurrent operations share them.
    pub downloads: Vec<(Download, RequestStatus)>,
    pub latest_view_request: Option<RequestStatus>,
    /// When bytes last arrived.
    pub progress_at: Duration,
    /// Like `progress_at`, but a handshake's few bytes suffice.
    pub connection_active_at: Duration,
    /// When a view or the reply to a query last arrived. A part may come from the driver's cache.
    pub replied_at: Duration,
    /// When the latest request with such a reply was sent.
    pub answered_request_sent_at: Duration,
    /// The same for queries alone. Earlier ones have left the uplink.
    pub answered_query_sent_at: Duration,
    /// Whether the next view must include its parts, because the relay has lacked one.
    pub needs_complete_view: bool,
    /// The time that the relay's latest refusal has stated.
    pub retry_at: Duration,
    /// The relay gets no request of any operation before this time.
    pub blocked_until: Duration,
    /// The number of times that the relay has been blocked since its last verified row.
    pub overload_count: u32,
    verified_row_at: Option<Duration>,
    /// The latest failure since the relay's last verified row, and its time.
    failure: Option<(FailureCause, Duration)>,
}

pub(super) struct ReceivedView {
    pub view: Arc<View>,
    pub requested_at: Duration,
    pub received_at: Duration,
    /// Whether the session has processed the view's root document.
    pub is_root_processed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Download {
    /// The matrix is the one whose parts the reply includes.
    View(Option<MatrixId>),
    Part(Hash),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailureCause {
    Unreachable,
    Silent,
    TooSlow,
    Invalid,
    NoQuorum,
    BelowFloor,
    /// The version that the caller asks for may not exist yet, so this says nothing about other operations.
    BelowMinVersion,
    AttemptsFailed,
}

pub(super) enum OutageState {
    Absent,
    Current,
    /// The caller must ask every relay for its view. It need not wait for the replies.
    ProbesDue,
}

impl FailureCause {
    pub fn describe_cause(self) -> &'static str {
        match self {
            Self::Unreachable => "it is unreachable or replies with an error",
            Self::Silent => "it does not reply",
            Self::TooSlow => "it has used half of the timeout",
            Self::Invalid => "its replies are invalid",
            Self::NoQuorum => {
                "it offers fewer than five operators with valid announcements, or its own, the operators' or this device's clock is wrong"
            }
            Self::BelowFloor => "its versions are older than one that this client has returned",
            Self::BelowMinVersion => "its versions are older than min_version",
            Self::AttemptsFailed => "no five answers from it have verified",
        }
    }
}

impl Relays {
    /// Without a quorum, going direct would only show the client's address to the operators.
    pub(in crate::sans_io) fn set_direct_quorum(&mut self, has_direct_quorum: bool) {
        self.allows_direct_path = self.is_fallback_configured && has_direct_quorum;
    }

    pub(in crate::sans_io) fn new(config: &ClientConfig, has_http_cache: bool, clock: WallClock) -> Self {
        Self {
            relays: config
                .relay_urls
                .iter()
                .map(|url| Relay { url: url.as_str().into(), ..Relay::default() })
                .collect(),
            allows_direct_path: config.allows_direct_path(),
            is_fallback_configured: config.allows_direct_path(),
            has_http_cache,
            clock,
            keys: KeyCache::default(),
            recent_offers: VecDeque::new(),
            view_requested_at: None,
            current_index: None,
            outage_checked_at: None,
            outage_recorded_at: Duration::ZERO,
            round_trip: None,
            handshake_duration: None,
            uplink: Uplink::default(),
            parts: VecDeque::new(),
        }
    }

    /// Returns the best of the relays whose index satisfies `is_candidate`: one that accepts requests, and whose last failure
    /// is the oldest. The session keeps to one, and so to one connection, until another has failed or refused less.
    pub(super) fn find_best_relay(
        &self,
        is_candidate: &dyn Fn(usize) -> bool,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<usize> {
        let candidates = self.relays.iter().enumerate().filter(|&(index, _)| is_candidate(index));
        let ranks = candidates.map(|(index, relay)| {
            let (is_blocked, failed_at) = (now < relay.blocked_until, relay.failure.map(|(_, time)| time));
            let is_other = Some(index) != self.current_index;
            ((is_blocked, failed_at, relay.overload_count, is_other, rng.random::<u32>()), index)
        });
        ranks.min().map(|(_, index)| index)
    }

    /// Makes the result of [`Self::find_best_relay`] the relay to which the session keeps.
    pub(super) fn choose_relay(
        &mut self,
        is_candidate: &dyn Fn(usize) -> bool,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<usize> {
        self.find_best_relay(is_candidate, rng, now).inspect(|&index| self.current_index = Some(index))
    }

    /// Records that every relay has failed an operation that began at `started_at`. That is no outage if one has served another.
    pub(super) fn record_outage(&mut self, started_at: Duration, now: Duration) {
        if self.relays.iter().all(|relay| !relay.has_served_since(started_at)) {
            (self.outage_checked_at, self.outage_recorded_at) = (Some(now), now);
        }
    }

    /// Ends an outage that the request sent at `sent_at` may have renewed, since its relay might still have replied.
    pub(super) fn record_cancellation(&mut self, sent_at: Duration) {
        self.outage_checked_at.take_if(|_| sent_at > self.outage_recorded_at);
    }

    pub(super) fn has_outage(&self, now: Duration) -> bool {
        self.allows_direct_path && self.outage_checked_at.is_some_and(|time| now < time + MAX_OUTAGE_AGE)
    }

    pub(super) fn check_outage(&mut self, now: Duration) -> OutageState {
        if !self.has_outage(now) {
            OutageState::Absent
        } else if self.outage_checked_at.is_some_and(|time| now < time + PROBE_INTERVAL) {
            OutageState::Current
        } else {
            self.outage_checked_at = Some(now);
            OutageState::ProbesDue
        }
    }

    /// Records the relay's well-formed reply to a request for a view, or to a query, that was sent at `sent_at`.
    /// Only a query has `upload_bytes`.
    pub(super) fn record_reply(&mut self, relay_index: usize, upload_bytes: usize, sent_at: Duration, now: Duration) {
        let is_view = upload_bytes == 0;
        let (relay, latency) = (&mut self.relays[relay_index], now.saturating_sub(sent_at));
        (relay.replied_at, relay.answered_request_sent_at) = (now, relay.answered_request_sent_at.max(sent_at));
        if !is_view {
            relay.answered_query_sent_at = relay.answered_query_sent_at.max(sent_at);
        }
        // A query also waits for the operators, so it can only correct the estimate after a late view.
        let limit = self.round_trip.filter(|_| !is_view).unwrap_or(MAX_ROUND_TRIP);
        self.round_trip = Some(latency.min(limit));
        self.uplink.record_reply(upload_bytes as u64, sent_at, now);
        self.outage_checked_at.take_if(|_| is_view);
    }

    /// Returns `None` before the first reply.
    pub(super) fn get_round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    pub(super) fn record_verified_row(&mut self, relay_index: usize, now: Duration) {
        let relay = &mut self.relays[relay_index];
        (relay.verified_row_at, relay.failure, relay.overload_count) = (Some(now), None, 0);
        (relay.needs_complete_view, self.outage_checked_at) = (false, None);
    }

    /// Records status 429, or else `overloaded`. From a relay that still answers this client's other queries, `overloaded`
    /// refuses only its own operation.
    pub(super) fn record_overload(&mut self, relay_index: usize, retry_after: Duration, is_429: bool, now: Duration) {
        let (relay, retry_after) = (&mut self.relays[relay_index], retry_after.min(MAX_RETRY_AFTER));
        relay.retry_at = relay.retry_at.max(now + retry_after);
        if is_429 || relay.verified_row_at.is_none_or(|time| now >= time + retry_after) {
            relay.overload_count += u32::from(now >= relay.blocked_until);
            relay.blocked_until = relay.retry_at;
        }
        (relay.progress_at, self.outage_checked_at) = (now, None);
    }

    /// Keeps the view of `reply` unless that of a later request has arrived.
    pub(super) fn insert_view(&mut self, relay_index: usize, reply: ViewReply, requested_at: Duration, now: Duration) {
        reply.parts.into_iter().for_each(|part| _ = self.insert_part(part));
        let current = &mut self.relays[relay_index].view;
        if current.as_ref().is_none_or(|current| current.requested_at <= requested_at) {
            *current = Some(ReceivedView {
                view: reply.view.into(),
                requested_at,
                received_at: now,
                is_root_processed: false,
            });
        }
    }

    /// Returns the part's name.
    pub(super) fn insert_part(&mut self, part: Bytes) -> Hash {
        let hash = hash_part(&part);
        if self.find_part(&hash).is_none() {
            self.parts.truncate(PART_CACHE_CAPACITY - 1);
            self.parts.push_front((hash, part));
        }
        hash
    }

    pub(super) fn find_part(&mut self, hash: &Hash) -> Option<Bytes> {
        let entry = self.parts.remove(self.parts.iter().position(|(name, _)| name == hash)?)?;
        self.parts.push_front(entry.clone());
        Some(entry.1)
    }
}

impl Relay {
    /// Later operations prefer other relays.
    pub fn record_failure(&mut self, cause: FailureCause, now: Duration) {
        self.failure = Some((cause, now));
    }

    pub fn has_served_since(&self, time: Duration) -> bool {
        self.verified_row_at > Some(time)
    }

    pub fn has_failed_since(&self, time: Duration) -> bool {
        self.failure.is_some_and(|(_, failed_at)| failed_at > time)
    }

    /// Returns whether an operation has found the relay silent after `time`, and nothing has arrived since.
    pub fn is_found_silent_since(&self, time: Duration) -> bool {
        self.failure.is_some_and(|(cause, _)| cause == FailureCause::Silent)
            && self.has_failed_since(time.max(self.progress_at))
    }

    /// Returns whether the outstanding `request` may have been lost, so that a new operation should not share it.
    pub fn is_stale(&self, request: &RequestStatus, now: Duration) -> bool {
        now >= self.compute_stall_time(request) + PROBE_INTERVAL
    }

    /// Returns since when `request` has neither advanced nor been queued behind earlier requests. Behind a load balancer, the
    /// replies to later requests may come from another relay.
    pub fn compute_stall_time(&self, request: &RequestStatus) -> Duration {
        let is_overtaken = self.answered_request_sent_at > request.sent_at;
        request.get_progress_time().max(if is_overtaken { Duration::ZERO } else { self.progress_at })
    }

    pub fn find_download(&self, download: Download) -> Option<RequestStatus> {
        self.downloads.iter().find(|(outstanding, _)| *outstanding == download).map(|(_, status)| status.clone())
    }
}
