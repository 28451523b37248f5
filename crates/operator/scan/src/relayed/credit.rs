//! Divides the shares that this server can have in progress among the links of its relays.
//!
//! The credit does not depend on direct queries. When those add to the delay, the load controller sheds them instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tpir_protocol::sealing::MAX_SHARE_COUNT;
use tpir_scan_engine::{CountGuard, MEMORY_BOUND_BATCH_COST};

/// The I/O threads need about this long for each query, whatever the size of the matrix.
const QUERY_OVERHEAD: Duration = Duration::from_micros(50);
/// A relay acts on an older grant, and resends late queries, so a link may exceed its grant by this factor.
const TOLERANCE_FACTOR: usize = 2;

pub(super) struct CreditPool {
    max_delay: Duration,
    link_count: Arc<AtomicUsize>,
    pending_share_count: Arc<AtomicUsize>,
}

/// One link's part in a pool, until it is dropped.
pub(super) struct LinkCredit {
    pool: Arc<CreditPool>,
    granted_share_count: AtomicUsize,
    pending_share_count: Arc<AtomicUsize>,
    _link_guard: CountGuard,
}

/// Counts shares as pending until it is dropped.
pub(super) struct ShareReservation {
    _guards: [CountGuard; 2],
}

impl CreditPool {
    pub(super) fn new(max_delay: Duration) -> Arc<Self> {
        Arc::new(Self { max_delay, link_count: Arc::default(), pending_share_count: Arc::default() })
    }

    /// Returns the number of shares that take `max_delay`. A smaller batch than the memory-bound one would be no faster.
    fn compute_total_credit(&self, query_cost: Duration) -> usize {
        (self.max_delay.div_duration_f64(query_cost + QUERY_OVERHEAD).round() as usize).max(MEMORY_BOUND_BATCH_COST)
    }

    pub(super) fn add_link(self: &Arc<Self>) -> LinkCredit {
        LinkCredit {
            pool: self.clone(),
            granted_share_count: usize::from(MAX_SHARE_COUNT).into(),
            pending_share_count: Arc::default(),
            _link_guard: CountGuard::new(&self.link_count, 1),
        }
    }
}

impl LinkCredit {
    /// Returns the part of the total credit that all links together use.
    pub(super) fn compute_backlog_percent(&self, query_cost: Duration) -> u8 {
        let percent = 100 * self.pool.pending_share_count.load(Relaxed) / self.pool.compute_total_credit(query_cost);
        percent.try_into().unwrap_or(u8::MAX)
    }

    /// Returns the link's new credit: an equal part of the total, or more if it uses what other links leave.
    pub(super) fn update_grant(&self, query_cost: Duration) -> u32 {
        let total_count = self.pool.compute_total_credit(query_cost);
        let link_count = self.pool.link_count.load(Relaxed);
        let spare_count = total_count.saturating_sub(self.pool.pending_share_count.load(Relaxed));
        let borrowed_count =
            if spare_count == 0 { 0 } else { self.pending_share_count.load(Relaxed) + spare_count / link_count };
        let grant = borrowed_count.max(total_count / link_count).max(MAX_SHARE_COUNT.into());
        self.granted_share_count.store(grant, Relaxed);
        grant.try_into().unwrap_or(u32::MAX)
    }

    /// Returns `None` if the link has far exceeded its credit.
    pub(super) fn reserve_shares(&self, share_count: u8) -> Option<ShareReservation> {
        let share_count = usize::from(share_count.max(1));
        let max_count = TOLERANCE_FACTOR * self.granted_share_count.load(Relaxed);
        (self.pending_share_count.load(Relaxed) + share_count <= max_count).then(|| {
            let counters = [&self.pending_share_count, &self.pool.pending_share_count];
            ShareReservation { _guards: counters.map(|counter| CountGuard::new(counter, share_count)) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With the overhead, a share then takes 1 ms, so the total is 240 shares.
    const QUERY_COST: Duration = Duration::from_micros(950);

    fn reserve_up_to(link: &LinkCredit, share_count: u32) -> Vec<ShareReservation> {
        (0..share_count).map_while(|_| link.reserve_shares(1)).collect()
    }

    #[test]
    fn a_busy_link_borrows_unused_credit_but_cannot_take_the_part_of_another() {
        let pool = CreditPool::new(Duration::from_millis(240));
        let (busy, idle) = (pool.add_link(), pool.add_link());
        assert_eq!(busy.update_grant(QUERY_COST), 120);
        let mut reservations = reserve_up_to(&busy, 120);
        assert_eq!((busy.update_grant(QUERY_COST), idle.compute_backlog_percent(QUERY_COST)), (180, 50));
        reservations.extend(reserve_up_to(&busy, 120));
        assert_eq!([&busy, &idle].map(|link| link.update_grant(QUERY_COST)), [120, 120]);
        drop((idle, reservations));
        assert_eq!(busy.update_grant(QUERY_COST), 240);
    }

    #[test]
    fn a_link_that_ignores_its_credit_is_refused_at_twice_the_grant() {
        let link = CreditPool::new(Duration::from_millis(240)).add_link();
        link.update_grant(QUERY_COST);
        let reservations = reserve_up_to(&link, 1000);
        assert_eq!(reservations.len(), 480);
        drop(reservations);
        assert!(link.reserve_shares(MAX_SHARE_COUNT).is_some());
    }
}
