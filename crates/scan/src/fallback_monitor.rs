//! Decides when a server reports that many lookups fall back to the full query.

use std::time::Instant;

use tpir_pir::{OPERATOR_COUNT, QUORUM_SIZE};
use tpir_protocol::lookup::QueryKind;

use crate::rate::RateMeter;

/// One persistent liar spoils five of seven quorums.
const REPORTED_FALLBACK_FRACTION: f64 = 0.25;
/// Fewer fallbacks per second than this cost too little to matter, and are too few to estimate a fraction.
const MIN_FALLBACK_RATE: f64 = 1.0;

/// Full queries that are no fallback are not counted, so the estimate holds while most clients start with one.
pub(crate) struct FallbackMonitor {
    quorum_rate: RateMeter,
    fallback_rate: RateMeter,
}

impl FallbackMonitor {
    pub fn new(now: Instant) -> Self {
        Self { quorum_rate: RateMeter::new(now), fallback_rate: RateMeter::new(now) }
    }

    pub fn record_query(&mut self, kind: QueryKind, now: Instant) {
        match kind {
            QueryKind::Quorum { is_resend: false } => self.quorum_rate.record_event(now),
            QueryKind::Full { is_fallback: true } => self.fallback_rate.record_event(now),
            _ => {}
        }
    }

    pub fn has_many_fallbacks(&self, now: Instant) -> bool {
        // An operator sees every fallback, but only five of seven quorum queries.
        let lookup_rate = self.quorum_rate.get_rate(now) * OPERATOR_COUNT as f64 / QUORUM_SIZE as f64;
        self.fallback_rate.get_rate(now) > MIN_FALLBACK_RATE.max(REPORTED_FALLBACK_FRACTION * lookup_rate)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_report_follows_the_fraction_of_quorum_queries_that_fall_back() {
        let mut now = Instant::now();
        let mut monitor = FallbackMonitor::new(now);
        // Of seven lookups, five send this operator a mask.
        for (fallback_count, direct_count, expected) in [(1, 0, false), (5, 0, true), (5, 200, true), (0, 200, false)] {
            for _ in 0..100 {
                now += Duration::from_millis(100);
                (0..5).for_each(|_| monitor.record_query(QueryKind::Quorum { is_resend: false }, now));
                (0..fallback_count).for_each(|_| monitor.record_query(QueryKind::Full { is_fallback: true }, now));
                (0..direct_count).for_each(|_| monitor.record_query(QueryKind::Full { is_fallback: false }, now));
            }
            assert_eq!(monitor.has_many_fallbacks(now), expected, "fallback_count {fallback_count}");
        }
    }
}
