//! The parts of admission control that connections and queries share. They read no clock.

use std::time::{Duration, Instant};

const WINDOW_DURATION: Duration = Duration::from_millis(200);
/// Fewer samples than this in a window show slow clients rather than a queue.
const MIN_SAMPLE_COUNT: u32 = 16;

/// Returns the fraction of new work to admit, given the ratio of the current delay to its limit.
///
/// A gradual slope keeps the fraction steady, and therefore equal between operators, while work completes in bursts.
pub fn compute_admitted_fraction(load: f64) -> f64 {
    load.max(1.0).powi(-2)
}

/// Measures a queue that all clients share, as the least delay that any of them saw in the last window.
///
/// A slow or hostile client cannot raise a minimum, so it cannot cause another's refusal.
pub struct DelayMeter {
    window_started_at: Instant,
    sample_count: u32,
    min_sample: Duration,
    /// The result of the previous window.
    delay: Duration,
}

impl DelayMeter {
    pub fn new(now: Instant) -> Self {
        Self { window_started_at: now, sample_count: 0, min_sample: Duration::MAX, delay: Duration::ZERO }
    }

    pub fn record_sample(&mut self, sample: Duration, now: Instant) {
        self.advance_window(now);
        self.sample_count += 1;
        self.min_sample = self.min_sample.min(sample);
    }

    pub fn get_delay(&mut self, now: Instant) -> Duration {
        self.advance_window(now);
        self.delay.min(self.min_sample)
    }

    fn advance_window(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(self.window_started_at);
        if elapsed >= WINDOW_DURATION {
            let is_valid = self.sample_count >= MIN_SAMPLE_COUNT && elapsed < 2 * WINDOW_DURATION;
            *self = Self { delay: if is_valid { self.min_sample } else { Duration::ZERO }, ..Self::new(now) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the delay after one window with `samples`, and then `idle_time`.
    fn measure_delay(samples: &[Duration], idle_time: Duration) -> Duration {
        let start = Instant::now();
        let mut meter = DelayMeter::new(start);
        samples.iter().for_each(|&sample| meter.record_sample(sample, start));
        meter.get_delay(start + WINDOW_DURATION + idle_time)
    }

    #[test]
    fn only_a_recent_delay_that_many_clients_share_counts() {
        assert_eq!(measure_delay(&[SECOND; 100], Duration::ZERO), SECOND);
        assert_eq!(measure_delay(&[SECOND; 100], WINDOW_DURATION), Duration::ZERO);
        assert_eq!(measure_delay(&[SECOND; 15], Duration::ZERO), Duration::ZERO);
        assert_eq!(measure_delay(&[&[SECOND; 100][..], &[SECOND / 100]].concat(), Duration::ZERO), SECOND / 100);
    }
}
