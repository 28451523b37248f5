//! The time that one replica takes to answer, from which follow its weight and the time of a resend.

use std::time::Duration;

use tokio::time::Instant;

const INITIAL_MEAN: Duration = Duration::from_millis(50);
/// The weight of a new sample is one part in this many.
const SMOOTHING_DIVISOR: u32 = 16;
const DEVIATION_FACTOR: u32 = 4;
/// Covers the timers of the relay and the scan server when a scan takes almost no time.
const MIN_RESEND_MARGIN: Duration = Duration::from_millis(20);
/// The least latency is that of one or two such periods with samples, so it follows a lasting rise.
const MINIMUM_PERIOD: Duration = Duration::from_secs(5);

/// Smoothed like the round trip of a TCP connection (RFC 6298).
#[derive(Clone, Copy, Debug)]
pub(crate) struct LatencyEstimate {
    mean: Duration,
    deviation: Duration,
    /// The least latency of the current period and of the previous one.
    minima: [Option<Duration>; 2],
    period_ends_at: Option<Instant>,
}

impl Default for LatencyEstimate {
    fn default() -> Self {
        Self { mean: INITIAL_MEAN, deviation: INITIAL_MEAN / 2, minima: [None; 2], period_ends_at: None }
    }
}

impl LatencyEstimate {
    /// A sample counts as at most the resend timeout, so that a rare stall does not delay the next resend.
    pub fn record_sample(&mut self, latency: Duration, now: Instant) {
        let sample = latency.min(self.compute_resend_timeout());
        let smooth = |old: Duration, new: Duration| (old * (SMOOTHING_DIVISOR - 1) + new) / SMOOTHING_DIVISOR;
        (self.mean, self.deviation) = (smooth(self.mean, sample), smooth(self.deviation, sample.abs_diff(self.mean)));
        if self.period_ends_at.is_none_or(|time| now >= time) {
            (self.minima, self.period_ends_at) = ([None, self.minima[0]], Some(now + MINIMUM_PERIOD));
        }
        self.minima[0] = Some(self.minima[0].map_or(latency, |min| min.min(latency)));
    }

    pub fn get_mean(&self) -> Duration {
        self.mean
    }

    /// Returns the least recent latency, which is that of the network and of a pass without a queue.
    pub fn get_min(&self) -> Duration {
        self.minima.into_iter().flatten().min().unwrap_or(INITIAL_MEAN)
    }

    pub fn compute_resend_timeout(&self) -> Duration {
        self.mean + (DEVIATION_FACTOR * self.deviation).max(self.mean / 4).max(MIN_RESEND_MARGIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn estimate_timeout_ms(samples_ms: impl Iterator<Item = u64>) -> u128 {
        let mut estimate = LatencyEstimate::default();
        samples_ms.for_each(|sample| estimate.record_sample(Duration::from_millis(sample), Instant::now()));
        estimate.compute_resend_timeout().as_millis()
    }

    #[test]
    fn the_least_latency_rises_within_ten_seconds() {
        let (mut estimate, start) = (LatencyEstimate::default(), Instant::now());
        let minima_ms = [(0, 10), (4, 300), (5, 310), (9, 300), (10, 320), (11, 20)].map(|(seconds, latency_ms)| {
            estimate.record_sample(Duration::from_millis(latency_ms), start + Duration::from_secs(seconds));
            estimate.get_min().as_millis()
        });
        assert_eq!(minima_ms, [10, 10, 10, 10, 300, 20]);
    }

    #[test]
    fn rare_stalls_hardly_raise_the_timeout_but_a_lasting_delay_does() {
        let with_stalls = estimate_timeout_ms((1..=500).map(|index| if index % 50 == 0 { 2040 } else { 40 }));
        assert!((60..70).contains(&with_stalls), "{with_stalls} ms");
        let after_slowdown = estimate_timeout_ms([40; 500].into_iter().chain([400; 60]));
        assert!(after_slowdown > 400, "{after_slowdown} ms");
    }
}
