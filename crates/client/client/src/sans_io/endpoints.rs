//! The choice of one endpoint within an operator.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_protocol::lookup::{Endpoint, MAX_ADDRESS_BYTES, MAX_ENDPOINT_COUNT};

use super::sorting::sort_short_slice;

/// A sticky client draws its endpoint again after this long, so that added replicas receive traffic.
const STICKY_DURATION: Duration = Duration::from_secs(60);
/// An unhealthy endpoint is avoided for this long, unless it serves a request first.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(30);
/// A silent endpoint is stalled once other operators have answered requests sent this much later.
pub(super) const STALL_MARGIN: Duration = Duration::from_millis(300);
/// Bounds the connection attempts that false advertisements can cause.
const MAX_PROBE_COUNT: usize = 2;
/// Stands for an operator without a browser URL. No request to it is permitted.
const CLOSED_URL: &str = "https://closed.tpir.invalid";

/// How a client distributes requests over one operator's endpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EndpointPolicy {
    /// Keeps one endpoint while it is healthy, so that the client needs one connection to each operator.
    #[default]
    Sticky,
    /// Draws an endpoint by weight for every request. For clients whose load exceeds one replica.
    Spread,
    /// Like `Sticky`, over the configured `browser_urls` only. A browser cannot check that an advertised
    /// address belongs to the operator that advertised it.
    Browser,
}

/// Ordered by preference as a last resort: a draining server still answers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Serving,
    /// Lacks a version that three operators have, or has a stalled feed and lacks one that a lookup needs.
    Lagging,
    Draining,
    Failed,
}

/// The configured and advertised endpoints of one operator. Never empty.
pub(super) struct EndpointPool {
    policy: EndpointPolicy,
    entries: Vec<Entry>,
    /// The current endpoint and the time at which it is drawn again.
    sticky_endpoint: Option<(Arc<str>, Duration)>,
}

struct Entry {
    address: Arc<str>,
    is_configured: bool,
    /// Zero if the endpoint is not advertised.
    weight: u32,
    health: Health,
    health_updated_at: Duration,
    /// When the request that determined `health` was sent.
    health_requested_at: Duration,
    /// The time of the first request since the last reply.
    waiting_since: Option<Duration>,
    /// When a request last ended.
    replied_at: Duration,
    /// When a lookup last sent a head because of this endpoint's silence: to another endpoint, and to this one.
    probed_at: [Duration; 2],
}

impl EndpointPool {
    /// The pool is [closed](Self::is_closed) if `addresses` is empty.
    pub(super) fn new(addresses: &[String], policy: EndpointPolicy) -> Self {
        let addresses = addresses.iter().map(String::as_str).chain(addresses.is_empty().then_some(CLOSED_URL));
        Self { policy, entries: addresses.map(|address| Entry::new(address, true)).collect(), sticky_endpoint: None }
    }

    /// Returns whether the operator serves this client only through relays.
    pub(super) fn is_closed(&self) -> bool {
        &*self.entries[0].address == CLOSED_URL
    }

    /// Chooses the endpoint of a request sent at `now`. Other operators have answered requests sent at
    /// `progress_time`. Some endpoint is always chosen, and one of `avoided` only if no other is usable.
    pub(super) fn choose_endpoint(
        &mut self,
        avoided: &[Arc<str>],
        now: Duration,
        progress_time: Duration,
        rng: &mut StdRng,
    ) -> Arc<str> {
        let is_serving = |entry: &Entry| entry.is_serving(now, progress_time);
        let is_other = |entry: &Entry| !avoided.contains(&entry.address);
        let has_other = self.has_other_endpoint(avoided, now, progress_time);
        let is_usable = |entry: &Entry| is_serving(entry) && (is_other(entry) || !has_other);
        let sticky_index = (self.sticky_endpoint.as_ref())
            .filter(|(_, expires_at)| self.policy != EndpointPolicy::Spread && now < *expires_at)
            .and_then(|(address, _)| self.find_index(address))
            .filter(|&index| is_serving(&self.entries[index]));
        let index = sticky_index.filter(|&index| is_usable(&self.entries[index])).unwrap_or_else(|| {
            let draw_among = |rng: &mut StdRng, is_eligible: &dyn Fn(&Entry) -> bool| {
                self.draw_index(rng, |entry| if is_eligible(entry) { entry.weight.into() } else { 0 })
                    .or_else(|| self.draw_index(rng, |entry| is_eligible(entry).into()))
            };
            let index = draw_among(rng, &|entry| is_usable(entry) && !entry.awaits_first_reply())
                .or_else(|| draw_among(rng, &is_usable))
                .unwrap_or_else(|| self.find_fallback_index());
            // The endpoint of a resend replaces the current one only if it replies first.
            if sticky_index.is_none() {
                self.sticky_endpoint = Some((self.entries[index].address.clone(), now + STICKY_DURATION));
            }
            index
        });
        self.entries[index].waiting_since.get_or_insert(now);
        self.entries[index].address.clone()
    }

    /// Returns whether [`Self::choose_endpoint`] would choose a serving endpoint that is not in `avoided`.
    pub(super) fn has_other_endpoint(&self, avoided: &[Arc<str>], now: Duration, progress_time: Duration) -> bool {
        self.entries.iter().any(|entry| entry.is_serving(now, progress_time) && !avoided.contains(&entry.address))
    }

    /// Returns unhealthy endpoints to test with a head request, so that no query is spent on the test.
    pub(super) fn choose_probe_targets(&self, progress_time: Duration) -> Vec<Arc<str>> {
        if self.policy != EndpointPolicy::Spread {
            return Vec::new();
        }
        let is_unhealthy = |entry: &&Entry| entry.health != Health::Serving || entry.is_stalled(progress_time);
        let mut entries: Vec<_> = self.entries.iter().filter(is_unhealthy).collect();
        sort_short_slice(&mut entries, |left, right| left.health_updated_at < right.health_updated_at);
        entries.iter().take(MAX_PROBE_COUNT).map(|entry| entry.address.clone()).collect()
    }

    /// Returns whether some endpoint has not failed, and has not been silent since before `waiting_limit`.
    pub(super) fn is_available(&self, now: Duration, waiting_limit: Duration) -> bool {
        self.entries.iter().any(|entry| {
            entry.is_healthy(Health::Draining, now) && entry.waiting_since.is_none_or(|since| since >= waiting_limit)
        })
    }

    pub(super) fn awaits_first_reply(&self, address: &str) -> bool {
        self.find_index(address).is_some_and(|index| self.entries[index].awaits_first_reply())
    }

    pub(super) fn has_replied_since(&self, address: &str, time: Duration) -> bool {
        self.find_index(address).is_some_and(|index| self.entries[index].replied_at >= time)
    }

    /// Records a probe that the silence of `address` causes, at that endpoint if `is_own`. Returns `false` if one has been sent
    /// after `since`.
    pub(super) fn try_probe(&mut self, address: &str, is_own: bool, since: Duration, now: Duration) -> bool {
        let Some(index) = self.find_index(address) else { return false };
        let probed_at = &mut self.entries[index].probed_at[usize::from(is_own)];
        let is_due = *probed_at <= since;
        *probed_at = if is_due { now } else { *probed_at };
        is_due
    }

    pub(super) fn is_for_browser(&self) -> bool {
        self.policy == EndpointPolicy::Browser
    }

    pub(super) fn count_endpoints(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether some endpoint has not failed since `since`.
    pub(super) fn has_untried_endpoint(&self, since: Duration) -> bool {
        self.entries.iter().any(|entry| entry.health != Health::Failed || entry.health_updated_at < since)
    }

    pub(super) fn has_live_endpoint(&self) -> bool {
        self.entries.iter().any(|entry| entry.health != Health::Failed)
    }

    /// `health` is `None` for a reply that carries no status. The timeout of an old request does not override the
    /// result of a later one.
    pub(super) fn record_reply(&mut self, address: &str, health: Option<Health>, sent_at: Duration, now: Duration) {
        let Some(index) = self.find_index(address) else { return };
        let entry = &mut self.entries[index];
        (entry.waiting_since, entry.replied_at) = (None, now);
        if let Some(health) = health.filter(|_| sent_at >= entry.health_requested_at) {
            (entry.health, entry.health_requested_at, entry.health_updated_at) = (health, sent_at, now);
        }
        let sticky_index = self.sticky_endpoint.as_ref().and_then(|(address, _)| self.find_index(address));
        let waiting_since = sticky_index.and_then(|index| self.entries[index].waiting_since);
        if health == Some(Health::Serving) && waiting_since.is_some_and(|since| since < sent_at) {
            self.sticky_endpoint = Some((self.entries[index].address.clone(), now + STICKY_DURATION));
        }
    }

    /// Replaces the advertised endpoints. An empty list, which a starting server sends, changes nothing.
    pub(super) fn set_advertised(&mut self, endpoints: &[Endpoint]) {
        if endpoints.is_empty() || self.policy == EndpointPolicy::Browser {
            return;
        }
        self.entries.iter_mut().for_each(|entry| entry.weight = 0);
        let endpoints = endpoints.iter().filter(|endpoint| endpoint.address.len() <= MAX_ADDRESS_BYTES);
        for endpoint in endpoints.take(MAX_ENDPOINT_COUNT) {
            let index = self.find_index(&endpoint.address).unwrap_or_else(|| {
                self.entries.push(Entry::new(&endpoint.address, false));
                self.entries.len() - 1
            });
            self.entries[index].weight = endpoint.weight;
        }
        self.entries.retain(|entry| entry.is_configured || entry.weight > 0);
    }

    fn find_index(&self, address: &str) -> Option<usize> {
        self.entries.iter().position(|entry| &*entry.address == address)
    }

    /// Prefers the oldest failure, so that successive requests try every endpoint.
    fn find_fallback_index(&self) -> usize {
        let get_rank = |&index: &usize| (self.entries[index].health, self.entries[index].health_updated_at);
        (0..self.entries.len()).min_by_key(get_rank).expect("configured endpoints are never removed")
    }

    fn draw_index(&self, rng: &mut StdRng, get_weight: impl Fn(&Entry) -> u64) -> Option<usize> {
        let total_weight: u64 = self.entries.iter().map(&get_weight).sum();
        let target_weight = rng.random_range(0..total_weight.max(1));
        let mut cumulative_weight = 0;
        self.entries.iter().position(|entry| {
            cumulative_weight += get_weight(entry);
            cumulative_weight > target_weight
        })
    }
}

impl Entry {
    fn new(address: &str, is_configured: bool) -> Self {
        Self {
            address: address.into(),
            is_configured,
            weight: 0,
            health: Health::Serving,
            health_updated_at: Duration::ZERO,
            health_requested_at: Duration::ZERO,
            waiting_since: None,
            replied_at: Duration::ZERO,
            probed_at: Default::default(),
        }
    }

    fn is_healthy(&self, worst_health: Health, now: Duration) -> bool {
        self.health <= worst_health || now >= self.health_updated_at + AVOIDANCE_DURATION
    }

    fn is_serving(&self, now: Duration, progress_time: Duration) -> bool {
        self.is_healthy(Health::Serving, now) && !self.is_stalled(progress_time)
    }

    fn awaits_first_reply(&self) -> bool {
        self.waiting_since.is_some() && self.health_updated_at.is_zero()
    }

    fn is_stalled(&self, progress_time: Duration) -> bool {
        self.waiting_since.is_some_and(|since| progress_time >= since + STALL_MARGIN)
    }
}
