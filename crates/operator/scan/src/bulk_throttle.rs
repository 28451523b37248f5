//! Derives this server's [`BulkShare`] from the time that its queries take. It reads no clock.
//!
//! Bulk work is background traffic: the share halves while queries take clearly longer than they can, and grows linearly
//! otherwise. `journal/bulk-pacing.md` has the measurements.

use std::time::{Duration, Instant};

use tpir_protocol::bulk_share::BulkShare;

/// Covers a few versions, so that the next interval shows the effect of a change.
const INTERVAL: Duration = Duration::from_millis(500);
const INCREASE_PERCENT: u32 = 3;
/// A lookup waits for the slowest of five servers, so a small fraction of slow queries already sets its tail.
const MAX_SLOW_FRACTION: f64 = 0.05;
/// A query is slow beyond this many base durations or target passes. Without any bulk work, over
/// [`MAX_SLOW_FRACTION`] of the queries take two from half of the peak rate, and three only near the peak.
const SLOW_PASS_COUNT: u32 = 3;
/// The base duration is the lowest mean of an interval in the last one to two of these periods.
const BASE_PERIOD: Duration = Duration::from_secs(600);

pub(crate) struct BulkThrottle {
    target_pass_duration: Duration,
    share: BulkShare,
    interval: IntervalTally,
    /// The lowest means of the current and the previous period.
    base_durations: [Option<Duration>; 2],
    period_started_at: Instant,
}

struct IntervalTally {
    started_at: Instant,
    query_count: u32,
    slow_count: u32,
    total_duration: Duration,
}

impl IntervalTally {
    fn new(started_at: Instant) -> Self {
        Self { started_at, query_count: 0, slow_count: 0, total_duration: Duration::ZERO }
    }
}

impl BulkThrottle {
    pub fn new(target_pass_duration: Duration, now: Instant) -> Self {
        let interval = IntervalTally::new(now);
        Self {
            target_pass_duration,
            share: BulkShare::FULL,
            interval,
            base_durations: [None; 2],
            period_started_at: now,
        }
    }

    /// Records that a query has its answer after `duration`.
    pub fn record_answer(&mut self, duration: Duration, now: Instant) {
        self.close_interval(now);
        // A host that cannot reach the target pass even when idle gains nothing from throttling, so its own base counts.
        let base_duration = self.base_durations.into_iter().flatten().min();
        let is_slow =
            base_duration.is_some_and(|base| duration > SLOW_PASS_COUNT * base.max(self.target_pass_duration));
        self.interval.query_count += 1;
        self.interval.slow_count += u32::from(is_slow);
        self.interval.total_duration += duration;
    }

    pub fn get_share(&mut self, now: Instant) -> BulkShare {
        self.close_interval(now);
        self.share
    }

    fn close_interval(&mut self, now: Instant) {
        let interval_count = now.saturating_duration_since(self.interval.started_at).div_duration_f64(INTERVAL) as u32;
        if interval_count == 0 {
            return;
        }
        let IntervalTally { query_count, slow_count, total_duration, .. } =
            std::mem::replace(&mut self.interval, IntervalTally::new(now));
        let (mut percent, mut quiet_count) = (u32::from(self.share.get_percent()), interval_count);
        if f64::from(slow_count) > MAX_SLOW_FRACTION * f64::from(query_count) {
            (percent, quiet_count) = (percent / 2, interval_count - 1);
        }
        let percent = percent.saturating_add(quiet_count.saturating_mul(INCREASE_PERCENT));
        self.share = BulkShare::from_percent(percent.try_into().unwrap_or(u8::MAX));

        if let Some(mean) = total_duration.checked_div(query_count) {
            if now >= self.period_started_at + BASE_PERIOD {
                (self.base_durations, self.period_started_at) = ([None, self.base_durations[0]], now);
            }
            self.base_durations[0] = Some(self.base_durations[0].map_or(mean, |base| base.min(mean)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A server with a target pass of 40 ms, which answers 100 queries a second.
    struct Simulation {
        throttle: BulkThrottle,
        now: Instant,
    }

    impl Simulation {
        fn new() -> Self {
            let now = Instant::now();
            Self { throttle: BulkThrottle::new(Duration::from_millis(40), now), now }
        }

        /// `get_duration_ms` takes the query's index and the current share. Returns the final share in percent.
        fn run_queries(&mut self, seconds: u64, get_duration_ms: impl Fn(u64, u64) -> u64) -> u8 {
            for index in 0..100 * seconds {
                self.now += Duration::from_millis(10);
                let duration_ms = get_duration_ms(index, self.throttle.get_share(self.now).get_percent().into());
                self.throttle.record_answer(Duration::from_millis(duration_ms), self.now);
            }
            self.throttle.get_share(self.now).get_percent()
        }
    }

    #[test]
    fn slow_queries_lower_the_share_and_an_idle_server_restores_it() {
        let mut simulation = Simulation::new();
        assert_eq!(simulation.run_queries(5, |_, _| 10), 100);
        assert_eq!(simulation.run_queries(5, |index, _| if index % 50 == 0 { 500 } else { 75 }), 100);
        assert_eq!(simulation.run_queries(3, |index, _| if index % 10 == 0 { 130 } else { 40 }), 10);
        assert_eq!(simulation.throttle.get_share(simulation.now + Duration::from_secs(20)), BulkShare::FULL);
    }

    #[test]
    fn ordinary_load_after_an_idle_period_keeps_the_full_share() {
        let mut simulation = Simulation::new();
        simulation.run_queries(5, |_, _| 20);
        assert_eq!(simulation.run_queries(60, |index, _| 40 + index * 37 % 70), 100);
    }

    #[test]
    fn the_share_settles_below_the_rate_that_delays_queries() {
        for base_ms in [40, 150] {
            let mut simulation = Simulation::new();
            assert_eq!(simulation.run_queries(5, |_, _| base_ms), 100);
            let get_duration_ms = |_, percent| base_ms + base_ms * percent / 20;
            simulation.run_queries(2, get_duration_ms);
            let percents = Vec::from_iter((0..60).map(|_| simulation.run_queries(1, get_duration_ms)));
            assert!(percents.iter().all(|percent| (20..=43).contains(percent)), "{percents:?}");
        }
    }

    #[test]
    fn a_lasting_longer_pass_becomes_the_base() {
        let mut simulation = Simulation::new();
        simulation.run_queries(5, |_, _| 40);
        assert_eq!(simulation.run_queries(BASE_PERIOD.as_secs(), |_, _| 150), 10);
        assert_eq!(simulation.run_queries(BASE_PERIOD.as_secs() + 20, |_, _| 150), 100);
    }
}
