//! Measures a queue that all clients share, as the least delay that any of them saw. It reads no clock.

use std::time::{Duration, Instant};

const WINDOW_DURATION: Duration = Duration::from_millis(125);
/// Fewer samples than this in a window show slow clients rather than a queue.
const MIN_SAMPLE_COUNT: u32 = 10;

/// A slow or hostile client cannot raise a minimum, so it cannot cause the refusal of a client that is being served.
pub struct DelayMeter {
    window_started_at: Instant,
    sample_count: u32,
    min_sample: Duration,
    /// The result of the last window that had enough samples, and when that ended.
    previous: Option<(Duration, Instant)>,
}

impl DelayMeter {
    pub fn new(now: Instant) -> Self {
        Self { window_started_at: now, sample_count: 0, min_sample: Duration::MAX, previous: None }
    }

    pub fn record_sample(&mut self, sample: Duration, now: Instant) {
        self.advance_window(now);
        self.sample_count += 1;
        self.min_sample = self.min_sample.min(sample);
    }

    /// Returns `None` if no recent window had enough samples. One empty window may lie between two bursts.
    pub fn get_min_sample(&mut self, now: Instant) -> Option<Duration> {
        self.advance_window(now);
        let (sample, _) = self.previous.filter(|&(_, ended_at)| now < ended_at + 2 * WINDOW_DURATION)?;
        Some(sample.min(self.min_sample))
    }

    fn advance_window(&mut self, now: Instant) {
        let ends_at = self.window_started_at + WINDOW_DURATION;
        if now >= ends_at {
            let result = (self.sample_count >= MIN_SAMPLE_COUNT).then_some((self.min_sample, ends_at));
            *self = Self { previous: result.or(self.previous), ..Self::new(now) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the delay after one window with `samples`, and then `idle_time`.
    fn measure_delay(samples: &[Duration], idle_time: Duration) -> Option<Duration> {
        let start = Instant::now();
        let mut meter = DelayMeter::new(start);
        samples.iter().for_each(|&sample| meter.record_sample(sample, start));
        meter.get_min_sample(start + WINDOW_DURATION + idle_time)
    }

    #[test]
    fn only_a_recent_delay_that_many_clients_share_counts() {
        assert_eq!(measure_delay(&[SECOND; 100], Duration::ZERO), Some(SECOND));
        assert_eq!(measure_delay(&[SECOND; 100], 2 * WINDOW_DURATION), None);
        assert_eq!(measure_delay(&[SECOND; 9], Duration::ZERO), None);
        assert_eq!(measure_delay(&[&[SECOND; 100][..], &[SECOND / 100]].concat(), Duration::ZERO), Some(SECOND / 100));
    }
}
