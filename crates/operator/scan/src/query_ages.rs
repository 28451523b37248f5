//! How long the queries in the local scan have waited. It reads no clock.
//!
//! The scan's own estimate changes only when a pass ends, so it misses a scan thread that gets no CPU time.

use std::time::{Duration, Instant};

/// Fewer queries count in proportion, because a smaller batch would be no faster. The mean age is half a pass, so the
/// result does not exceed the scan's estimate while that is right.
const MIN_QUERY_COUNT: u32 = 64;

pub(crate) struct QueryAges {
    origin: Instant,
    query_count: u32,
    /// The sum of the queries' start times, relative to `origin`.
    start_time_sum: Duration,
}

impl QueryAges {
    pub fn new(now: Instant) -> Self {
        Self { origin: now, query_count: 0, start_time_sum: Duration::ZERO }
    }

    pub fn add_query(&mut self, started_at: Instant) {
        self.query_count += 1;
        self.start_time_sum += started_at - self.origin;
    }

    pub fn remove_query(&mut self, started_at: Instant) {
        self.query_count -= 1;
        self.start_time_sum -= started_at - self.origin;
    }

    pub fn estimate_delay(&self, now: Instant) -> Duration {
        let age_sum = ((now - self.origin) * self.query_count).saturating_sub(self.start_time_sum);
        age_sum / self.query_count.max(MIN_QUERY_COUNT)
    }
}
