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

/// A relay that has failed is avoided for this long. Each failure before its next verified row doubles it.
const MIN_AVOIDANCE: Duration = Duration::from_secs(1);
const MAX_AVOIDANCE: Duration = Duration::from_secs(32);
/// Bounds the time for which one false reply keeps a client from its relays.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(10);
/// After this many refusals in a row, every lookup that a relay refuses goes direct. Before, that fraction of them does.
/// A relay that only refuses thus blocks nobody for good, and a real overload sends few readers to the operators.
const MAX_OVERLOAD_COUNT: u32 = 32;
/// A relay has failed once it has lacked this many parts that its own views name.
const MAX_MISSING_PART_COUNT: u32 = 8;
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
    /// The most recently used comes first.
    parts: VecDeque<(Hash, Bytes)>,
}

#[derive(Default)]
pub(super) struct Relay {
    pub url: Arc<str>,
    pub view: Option<ReceivedView>,
    /// The outstanding downloads, and when each started. Concurrent lookups share them.
    pub downloads: Vec<(Download, Duration)>,
    /// When bytes last arrived.
    pub progress_at: Duration,
    /// The duration of the latest download of a view.
    pub latency: Duration,
    /// Whether the next view must include its parts, because the relay has lacked one.
    pub needs_complete_view: bool,
    /// Whether the latest request succeeded. The next may still fail once, on a connection that the relay has just closed.
    pub has_replied: bool,
    /// The relay has refused a request, and gets no other before this time.
    pub retry_at: Duration,
    failure: Option<Failure>,
    /// These three count since the relay's last verified row.
    failure_count: u32,
    overload_count: u32,
    missing_part_count: u32,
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
    AttemptsFailed,
}

struct Failure {
    cause: FailureCause,
    recorded_at: Duration,
    /// From this time a valid view ends the failure.
    until: Duration,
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
            parts: VecDeque::new(),
        }
    }

    /// Returns a relay that has not failed, and if possible one that accepts requests. The session keeps to one, and so to
    /// one connection, until another has refused less.
    pub(super) fn choose_relay(&mut self, rng: &mut StdRng, now: Duration) -> Option<usize> {
        self.choose_relay_except(None, rng, now)
    }

    /// Like [`Self::choose_relay`], but never returns `excluded_index`.
    pub(super) fn choose_relay_except(
        &mut self,
        excluded_index: Option<usize>,
        rng: &mut StdRng,
        now: Duration,
    ) -> Option<usize> {
        let relays = self.relays.iter().enumerate();
        let working = relays.filter(|&(index, relay)| relay.failure.is_none() && Some(index) != excluded_index);
        let ranks = working.map(|(index, relay)| {
            (
                (now < relay.retry_at, relay.overload_count, Some(index) != self.current_index, rng.random::<u32>()),
                index,
            )
        });
        self.current_index = ranks.min().map(|(_, index)| index);
        self.current_index
    }

    pub(super) fn is_accepting_requests(&self, relay_index: usize, now: Duration) -> bool {
        self.relays.get(relay_index).is_some_and(|relay| relay.failure.is_none() && now >= relay.retry_at)
    }

    pub(super) fn count_working_relays(&self) -> usize {
        self.relays.iter().filter(|relay| relay.failure.is_none()).count()
    }

    /// Returns a failed relay whose avoidance has ended, and from which no download is outstanding.
    pub(super) fn take_probe_target(&mut self, now: Duration) -> Option<usize> {
        self.relays.iter_mut().position(|relay| {
            let is_due = relay.failure.as_ref().is_some_and(|failure| now >= failure.until.max(relay.retry_at));
            relay.downloads.retain(|&(_, started_at)| !is_due || now < started_at + MAX_AVOIDANCE);
            is_due && relay.downloads.is_empty()
        })
    }

    /// Ends the oldest failure, so that repeated calls try each relay in turn. A client without the direct path has nothing
    /// better to try.
    pub(super) fn restore_one_relay(&mut self) {
        let relay =
            self.relays.iter_mut().min_by_key(|relay| relay.failure.as_ref().map(|failure| failure.recorded_at));
        if let Some(relay) = relay.filter(|relay| relay.failure.is_some()) {
            (relay.failure, relay.view, relay.downloads) = (None, None, Vec::new());
        }
    }

    /// Returns the cause of the latest failure.
    pub(super) fn find_failure_cause(&self) -> Option<FailureCause> {
        let failures = self.relays.iter().filter_map(|relay| relay.failure.as_ref());
        failures.max_by_key(|failure| failure.recorded_at).map(|failure| failure.cause)
    }

    pub(super) fn record_overload(&mut self, relay_index: usize, retry_after: Duration, now: Duration) {
        let relay = &mut self.relays[relay_index];
        relay.overload_count += u32::from(now >= relay.retry_at);
        relay.retry_at = relay.retry_at.max(now + retry_after.min(MAX_RETRY_AFTER));
    }

    /// Returns whether a lookup that the relay at `relay_index` refuses as overloaded goes direct instead.
    pub(super) fn draw_direct_path(&self, relay_index: usize, rng: &mut StdRng) -> bool {
        self.allows_direct_path && rng.random_range(0..MAX_OVERLOAD_COUNT) < self.relays[relay_index].overload_count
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
    /// The failures of concurrent lookups count once.
    pub fn record_failure(&mut self, cause: FailureCause, now: Duration) {
        if self.failure.as_ref().is_none_or(|failure| now >= failure.until) {
            let avoidance = MAX_AVOIDANCE.min(MIN_AVOIDANCE * (1 << self.failure_count.min(u8::BITS)));
            (self.failure, self.failure_count) =
                (Some(Failure { cause, recorded_at: now, until: now + avoidance }), self.failure_count + 1);
        }
    }

    pub fn record_failed_request(&mut self, now: Duration) {
        if !std::mem::take(&mut self.has_replied) {
            self.record_failure(FailureCause::Unreachable, now);
        }
    }

    /// A view that was only late restores the relay at once.
    pub fn record_view_download(&mut self, requested_at: Duration, now: Duration) {
        self.latency = now.saturating_sub(requested_at);
        self.failure.take_if(|failure| failure.cause == FailureCause::Silent || now >= failure.until);
    }

    /// Behind a load balancer, the relay that named a part may not be the one that was asked for it. A cache may also
    /// keep a damaged copy for good.
    pub fn record_missing_part(&mut self, now: Duration) {
        (self.view, self.needs_complete_view, self.missing_part_count) = (None, true, self.missing_part_count + 1);
        if self.missing_part_count >= MAX_MISSING_PART_COUNT {
            self.record_failure(FailureCause::Invalid, now);
        }
    }

    pub fn record_verified_row(&mut self) {
        (self.failure_count, self.overload_count, self.missing_part_count) = (0, 0, 0);
        self.needs_complete_view = false;
    }
}
