//! Divides the work that a scan server can have in progress among the links of its relays, by their demand.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;

use crate::compute_query_cost;

/// Every link may have this much outstanding, however many links there are.
const MIN_GRANT: u32 = 8;
/// A link that has recently used this percentage of its grant would use any larger one.
const SATURATION_PERCENT: u64 = 75;
/// Each heartbeat lowers the remembered peak of a link's use by one part in this many.
const PEAK_DECAY_DIVISOR: u32 = 8;
/// A relay resends late queries beyond its credit, so a link may exceed its largest recent grant by this factor.
const TOLERANCE_FACTOR: u32 = 2;
/// Each heartbeat lowers that largest grant by one part in this many, since the relay may still act on it.
const GRANT_DECAY_DIVISOR: u32 = 64;

#[derive(Default)]
pub struct CreditPool {
    links: Mutex<Vec<Arc<LinkUsage>>>,
}

/// One link's part in a pool, until it is dropped.
pub struct LinkCredit {
    pool: Arc<CreditPool>,
    usage: Arc<LinkUsage>,
}

#[derive(Default)]
struct LinkUsage {
    /// The cost of the queries that have no answer yet, and its recent peak.
    scan_cost: AtomicU32,
    peak_scan_cost: AtomicU32,
    /// The cost of the answers that wait for the link's socket.
    unsent_cost: AtomicU32,
    /// The shares of both. A relay of release 0.4.0 counts those instead of their cost.
    share_count: AtomicU32,
    grant: AtomicU32,
    max_recent_grant: AtomicU32,
}

/// Counts a query against its link until it is dropped.
pub struct ShareReservation {
    usage: Arc<LinkUsage>,
    share_count: u32,
    cost: u32,
    is_answered: bool,
}

impl CreditPool {
    pub fn add_link(self: &Arc<Self>) -> LinkCredit {
        let usage = Arc::new(LinkUsage { max_recent_grant: MIN_GRANT.into(), ..LinkUsage::default() });
        self.links.lock().push(usage.clone());
        LinkCredit { pool: self.clone(), usage }
    }

    /// Returns the part of `total_credit` that waits for the scan. A slow relay's unsent answers are not included.
    pub fn compute_backlog_percent(&self, total_credit: u32) -> u8 {
        let scan_cost: u64 = self.links.lock().iter().map(|link| u64::from(link.scan_cost.load(Relaxed))).sum();
        (100 * scan_cost / u64::from(total_credit.max(1))).try_into().unwrap_or(u8::MAX)
    }
}

impl LinkCredit {
    /// Returns the link's new grant: all of `total_credit` that the other links do not use, and at least an equal part. Call it
    /// once for each heartbeat. Unsent answers are limited separately in the same way, which bounds their memory.
    pub fn update_grant(&self, total_credit: u32) -> u32 {
        let (links, usage) = (self.pool.links.lock(), &*self.usage);
        let other_links = links.iter().filter(|link| !Arc::ptr_eq(link, &self.usage));
        let scan_limit = compute_fair_share(total_credit, other_links.clone().map(|link| link.estimate_demand()));
        let unsent_limit = compute_fair_share(total_credit, other_links.map(|link| link.unsent_cost.load(Relaxed)));
        let scan_cost = usage.scan_cost.load(Relaxed);
        let grant = scan_limit.min(scan_cost.saturating_add(unsent_limit)).max(MIN_GRANT);
        usage.grant.store(grant, Relaxed);
        decay_maximum(&usage.peak_scan_cost, PEAK_DECAY_DIVISOR, scan_cost);
        decay_maximum(&usage.max_recent_grant, GRANT_DECAY_DIVISOR, grant);
        grant
    }

    /// Returns `None` if the link has far exceeded every recent grant.
    pub fn reserve_shares(&self, share_count: u8, is_full: bool) -> Option<ShareReservation> {
        let (usage, cost) = (&self.usage, compute_query_cost(share_count, is_full));
        let share_count = u32::from(share_count.max(1));
        let max_share_count = usage.max_recent_grant.load(Relaxed).saturating_mul(TOLERANCE_FACTOR);
        (usage.share_count.load(Relaxed) + share_count <= max_share_count).then(|| {
            usage.share_count.fetch_add(share_count, Relaxed);
            usage.peak_scan_cost.fetch_max(usage.scan_cost.fetch_add(cost, Relaxed) + cost, Relaxed);
            ShareReservation { usage: usage.clone(), share_count, cost, is_answered: false }
        })
    }
}

impl Drop for LinkCredit {
    fn drop(&mut self) {
        self.pool.links.lock().retain(|link| !Arc::ptr_eq(link, &self.usage));
    }
}

impl LinkUsage {
    fn estimate_demand(&self) -> u32 {
        let [peak, grant] = [&self.peak_scan_cost, &self.grant].map(|value| u64::from(value.load(Relaxed)));
        if 100 * peak > SATURATION_PERCENT * grant { u32::MAX } else { self.scan_cost.load(Relaxed) }
    }
}

impl ShareReservation {
    /// Records that the query's reply now waits only for its link's socket.
    pub fn into_answered(mut self) -> Self {
        self.get_cost_counter().fetch_sub(self.cost, Relaxed);
        self.is_answered = true;
        self.get_cost_counter().fetch_add(self.cost, Relaxed);
        self
    }

    fn get_cost_counter(&self) -> &AtomicU32 {
        if self.is_answered { &self.usage.unsent_cost } else { &self.usage.scan_cost }
    }
}

impl Drop for ShareReservation {
    fn drop(&mut self) {
        self.get_cost_counter().fetch_sub(self.cost, Relaxed);
        self.usage.share_count.fetch_sub(self.share_count, Relaxed);
    }
}

/// Returns the max-min fair part of `total` for a link with unlimited demand, beside links with `other_demands`.
fn compute_fair_share(total: u32, other_demands: impl Iterator<Item = u32>) -> u32 {
    let mut demands = Vec::from_iter(other_demands);
    demands.sort_unstable();
    let link_counts = (2..=demands.len() as u32 + 1).rev();
    demands.iter().zip(link_counts).fold(total, |rest, (&demand, link_count)| rest - demand.min(rest / link_count))
}

fn decay_maximum(maximum: &AtomicU32, divisor: u32, sample: u32) {
    let previous = maximum.load(Relaxed);
    maximum.store(sample.max(previous - previous.div_ceil(divisor)), Relaxed);
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOTAL_CREDIT: u32 = 240;

    fn create_links(link_count: usize) -> (Arc<CreditPool>, Vec<LinkCredit>) {
        let pool = Arc::<CreditPool>::default();
        let links = Vec::from_iter((0..link_count).map(|_| pool.add_link()));
        links.iter().for_each(|link| _ = link.update_grant(TOTAL_CREDIT));
        (pool, links)
    }

    fn reserve_masks(link: &LinkCredit, mask_count: u32) -> Vec<ShareReservation> {
        (0..mask_count).map_while(|_| link.reserve_shares(1, false)).collect()
    }

    #[test]
    fn idle_links_hold_no_credit_and_saturated_ones_get_equal_parts() {
        let (pool, links) = create_links(24);
        let get_grants = || [0, 1, 2, 3].map(|index| links[index].update_grant(TOTAL_CREDIT));
        assert_eq!(get_grants(), [240; 4]);
        let _light_load = reserve_masks(&links[2], 20);
        let _first_load = reserve_masks(&links[0], 220);
        assert_eq!((get_grants(), pool.compute_backlog_percent(TOTAL_CREDIT)), ([220, 110, 120, 110], 100));
        let _second_load = reserve_masks(&links[1], 110);
        assert_eq!(get_grants(), [110, 110, 80, 74]);
    }

    #[test]
    fn unsent_answers_are_no_backlog_and_limit_only_slow_links() {
        let (pool, links) = create_links(3);
        let fill_socket = |link| Vec::from_iter(reserve_masks(link, 240).into_iter().map(|sent| sent.into_answered()));
        let _unsent_answers = [&links[0], &links[1]].map(fill_socket);
        (0..40).for_each(|_| links.iter().for_each(|link| _ = link.update_grant(TOTAL_CREDIT)));
        assert_eq!(pool.compute_backlog_percent(TOTAL_CREDIT), 0);
        let _healthy_load = reserve_masks(&links[2], 160);
        assert_eq!([2, 0, 1].map(|index| links[index].update_grant(TOTAL_CREDIT)), [240, 120, 120]);
    }

    #[test]
    fn a_share_of_a_full_query_costs_two_masks() {
        let (pool, links) = create_links(1);
        let _reservation = links[0].reserve_shares(6, true);
        assert_eq!(pool.compute_backlog_percent(TOTAL_CREDIT), 5);
    }

    #[test]
    fn a_link_is_refused_only_at_twice_its_largest_recent_grant() {
        let (_, links) = create_links(1);
        assert_eq!(reserve_masks(&links[0], 1000).len(), 480);
        (0..4).for_each(|_| assert_eq!(links[0].update_grant(10), 10));
        assert!(reserve_masks(&links[0], 1000).len() > 400);
        (0..400).for_each(|_| _ = links[0].update_grant(10));
        assert_eq!(reserve_masks(&links[0], 1000).len(), 20);
    }
}
