//! Divides the shares that this server can have in progress among the links of its relays.
//!
//! The credit does not depend on direct queries. When those add to the delay, the load controller sheds them instead.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tpir_protocol::sealing::MAX_SHARE_COUNT;
use tpir_scan_engine::CountGuard;

/// The credit of all links together takes this fraction of `max_backlog_ms` to answer.
const DELAY_FRACTION: f64 = 0.6;
/// Opening a query and sending its answer take about this long, whatever the size of the matrix.
const QUERY_OVERHEAD: Duration = Duration::from_micros(100);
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
    /// Returns the link's new credit: an equal part of the total, or more if it uses what other links leave.
    pub(super) fn update_grant(&self, scans_per_second: u32) -> u32 {
        let share_seconds = f64::from(scans_per_second.max(1)).recip() + QUERY_OVERHEAD.as_secs_f64();
        let total_count = (self.pool.max_delay.as_secs_f64() * DELAY_FRACTION / share_seconds) as usize;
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
    const SCANS_PER_SECOND: u32 = 1112;

    fn reserve_up_to(link: &LinkCredit, share_count: u32) -> Vec<ShareReservation> {
        (0..share_count).map_while(|_| link.reserve_shares(1)).collect()
    }

    #[test]
    fn a_busy_link_borrows_unused_credit_but_cannot_take_the_part_of_another() {
        let pool = CreditPool::new(Duration::from_millis(400));
        let (busy, idle) = (pool.add_link(), pool.add_link());
        assert_eq!(busy.update_grant(SCANS_PER_SECOND), 120);
        let mut reservations = reserve_up_to(&busy, 120);
        assert_eq!(busy.update_grant(SCANS_PER_SECOND), 180);
        reservations.extend(reserve_up_to(&busy, 120));
        assert_eq!([&busy, &idle].map(|link| link.update_grant(SCANS_PER_SECOND)), [120, 120]);
        drop((idle, reservations));
        assert_eq!(busy.update_grant(SCANS_PER_SECOND), 240);
    }

    #[test]
    fn a_link_that_ignores_its_credit_is_refused_at_twice_the_grant() {
        let link = CreditPool::new(Duration::from_millis(400)).add_link();
        link.update_grant(SCANS_PER_SECOND);
        let reservations = reserve_up_to(&link, 1000);
        assert_eq!(reservations.len(), 480);
        drop(reservations);
        assert!(link.reserve_shares(MAX_SHARE_COUNT).is_some());
    }
}
