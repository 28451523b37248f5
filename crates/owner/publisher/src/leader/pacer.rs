//! Token buckets for versions and changed bytes. Receipts cannot pace edits, because a liar sends them at once.

use std::time::{Duration, Instant};

use tpir_protocol::bulk_share::BulkShare;

use crate::config::EditSettings;
use crate::session::RequestClass;

/// The period whose tokens a bucket holds.
const BURST_SECONDS: f64 = 0.5;
/// Interactive requests at their own cap take this fraction of the bulk rate, so bulk requests always get the rest.
const INTERACTIVE_SHARE: f64 = 0.9;
/// The limit on one version's bulk requests, relative to an even share. Planning counts padding, which is not charged.
const BULK_LIMIT_FACTOR: f64 = 2.0;
/// A version whose bulk requests change fewer bytes costs as little as one of interactive requests.
const SMALL_BULK_BYTES: usize = 1 << 20;

pub struct Pacer {
    versions: TokenBucket,
    /// The fraction of a version's token that one interactive request costs.
    request_weight: f64,
    /// Charged for interactive requests, and limits them.
    interactive_bytes: TokenBucket,
    /// Charged for all requests, and limits bulk requests.
    total_bytes: TokenBucket,
    /// The rate of `total_bytes` at the full share.
    max_bytes_per_second: f64,
}

#[derive(Clone, Copy)]
pub struct VersionCost {
    pub request_count: usize,
    /// The size of the changed rows, of the interactive requests and of all.
    pub interactive_bytes: usize,
    pub total_bytes: usize,
}

/// The balance may be negative, since a request's cost is known only after it is planned.
struct TokenBucket {
    tokens_per_second: f64,
    balance: f64,
    updated_at: Instant,
}

impl Pacer {
    pub fn new(settings: &EditSettings, now: Instant) -> Self {
        let bytes_per_second = settings.max_changed_bytes_per_second.get() as f64;
        let versions_per_second = f64::from(settings.max_versions_per_second.get());
        Self {
            versions: TokenBucket::new(versions_per_second, now),
            request_weight: versions_per_second / f64::from(settings.sequential_edits_per_second.get()),
            interactive_bytes: TokenBucket::new(settings.max_interactive_bytes_per_second.get() as f64, now),
            total_bytes: TokenBucket::new(bytes_per_second, now),
            max_bytes_per_second: bytes_per_second,
        }
    }

    /// Scales the rate of bulk requests, and with it the size of their versions.
    pub fn set_bulk_share(&mut self, share: BulkShare, now: Instant) {
        // The time until now refills the bucket at the previous rate.
        self.total_bytes.charge(0.0, now);
        self.total_bytes.tokens_per_second = self.max_bytes_per_second * share.get_fraction();
    }

    /// Returns the time until a version may include a request of `class`.
    pub fn compute_delay(&self, class: RequestClass, now: Instant) -> Duration {
        self.versions.compute_delay(now).max(self.get_bucket(class).compute_delay(now))
    }

    /// A version takes requests of `class` while they change fewer bytes than this.
    pub fn compute_budget(&self, class: RequestClass, now: Instant) -> usize {
        let balance = self.get_bucket(class).compute_balance(now);
        // Bulk versions of even size bound the time for which an interactive request waits behind one.
        let bulk_limit = BULK_LIMIT_FACTOR * self.total_bytes.tokens_per_second / self.versions.tokens_per_second;
        let budget = if class == RequestClass::Bulk { balance.min(bulk_limit) } else { balance };
        (budget + 1.0).ceil() as usize
    }

    /// A version of a few small requests costs less than a whole token. Under load, versions are full, and cost one.
    pub fn charge_version(&mut self, cost: VersionCost, now: Instant) {
        let VersionCost { request_count, interactive_bytes, total_bytes } = cost;
        let is_small = request_count > 0 && total_bytes - interactive_bytes < SMALL_BULK_BYTES;
        let token_count = if is_small { self.request_weight * request_count as f64 } else { 1.0 };
        self.versions.charge(token_count.min(1.0), now);
        self.interactive_bytes.charge(interactive_bytes as f64, now);
        let weight = INTERACTIVE_SHARE * self.total_bytes.tokens_per_second / self.interactive_bytes.tokens_per_second;
        self.total_bytes
            .charge((total_bytes - interactive_bytes) as f64 + weight.min(1.0) * interactive_bytes as f64, now);
    }

    fn get_bucket(&self, class: RequestClass) -> &TokenBucket {
        match class {
            RequestClass::Interactive => &self.interactive_bytes,
            RequestClass::Bulk => &self.total_bytes,
        }
    }
}

impl TokenBucket {
    fn new(tokens_per_second: f64, now: Instant) -> Self {
        Self { tokens_per_second, balance: tokens_per_second * BURST_SECONDS, updated_at: now }
    }

    fn compute_balance(&self, now: Instant) -> f64 {
        let refill = self.tokens_per_second * (now - self.updated_at).as_secs_f64();
        (self.balance + refill).min(self.tokens_per_second * BURST_SECONDS)
    }

    fn compute_delay(&self, now: Instant) -> Duration {
        Duration::from_secs_f64((-self.compute_balance(now)).max(0.0) / self.tokens_per_second)
    }

    fn charge(&mut self, token_count: f64, now: Instant) {
        (self.balance, self.updated_at) = (self.compute_balance(now) - token_count, now);
    }
}

#[cfg(test)]
mod tests {
    use RequestClass::{Bulk, Interactive};

    use super::*;

    /// Returns the versions and each class's bytes per second when the queues of `classes` are never empty.
    fn simulate_backlog(classes: &[RequestClass], request_bytes: usize, share: BulkShare) -> (f64, [f64; 2]) {
        const SECONDS: u64 = 1000;
        let start = Instant::now();
        let (mut pacer, mut now) = (Pacer::new(&EditSettings::default(), start), start);
        let (mut version_count, mut totals) = (0.0, [0.0; 2]);
        while now < start + Duration::from_secs(SECONDS) {
            pacer.set_bulk_share(share, now);
            let mut bytes = [0; 2];
            for &class in classes {
                let budget = pacer.compute_budget(class, now);
                bytes[class as usize] = budget.next_multiple_of(request_bytes);
                totals[class as usize] += bytes[class as usize] as f64;
            }
            let total_bytes = bytes[0] + bytes[1];
            let request_count = total_bytes / request_bytes;
            pacer.charge_version(VersionCost { request_count, interactive_bytes: bytes[0], total_bytes }, now);
            version_count += 1.0;
            now += classes.iter().map(|&class| pacer.compute_delay(class, now)).min().unwrap();
        }
        (version_count / SECONDS as f64, totals.map(|total| total / SECONDS as f64))
    }

    #[test]
    fn a_single_edit_does_not_wait_after_a_very_large_bulk_request() {
        let now = Instant::now();
        let mut pacer = Pacer::new(&EditSettings::default(), now);
        pacer.charge_version(VersionCost { request_count: 1, interactive_bytes: 0, total_bytes: 176_000_000 }, now);
        assert_eq!(pacer.compute_delay(Interactive, now), Duration::ZERO);
        assert_eq!((pacer.compute_delay(Bulk, now), pacer.compute_budget(Bulk, now)), (Duration::from_secs(5), 0));
    }

    #[test]
    fn a_backlog_runs_at_the_configured_rates() {
        for request_bytes in [12_000, 3_000_000, 40_000_000] {
            let (version_rate, [_, byte_rate]) = simulate_backlog(&[Bulk], request_bytes, BulkShare::FULL);
            assert!(version_rate < 5.01, "{version_rate}");
            assert!((31.5e6..32.1e6).contains(&byte_rate), "{byte_rate}");
        }
    }

    #[test]
    fn versions_exceed_their_cap_only_for_a_few_waiting_editors() {
        for (editor_count, expected_version_rate) in [(1, 20.0), (2, 10.0), (4, 5.0), (100, 5.0)] {
            let start = Instant::now();
            let (mut pacer, mut now) = (Pacer::new(&EditSettings::default(), start), start);
            let cost = VersionCost { request_count: editor_count, interactive_bytes: 1000, total_bytes: 1000 };
            for _ in 0..10_000 {
                pacer.charge_version(cost, now);
                now += pacer.compute_delay(Interactive, now);
            }
            let version_rate = 10_000.0 / (now - start).as_secs_f64();
            assert!((version_rate - expected_version_rate).abs() < 0.1, "{editor_count} editors: {version_rate}");
        }
    }

    #[test]
    fn the_operators_share_scales_only_bulk_requests() {
        let share = BulkShare::from_percent(25);
        let (_, [_, bulk_rate]) = simulate_backlog(&[Bulk], 100_000, share);
        assert!((7.9e6..8.1e6).contains(&bulk_rate), "{bulk_rate}");
        let (_, [interactive_rate, bulk_rate]) = simulate_backlog(&[Interactive, Bulk], 100_000, share);
        assert!(interactive_rate > 63.9e6 && bulk_rate > 0.75e6, "{interactive_rate}, {bulk_rate}");
    }

    #[test]
    fn neither_class_starves_the_other() {
        let (_, [interactive_rate, bulk_rate]) = simulate_backlog(&[Interactive, Bulk], 100_000, BulkShare::FULL);
        assert!((63.9e6..64.1e6).contains(&interactive_rate), "{interactive_rate}");
        assert!((3.0e6..3.3e6).contains(&bulk_rate), "{bulk_rate}");
    }
}
