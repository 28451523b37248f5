//! The time base of a run, and Poisson arrivals on it.

use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand_distr::{Distribution, Exp1};

use crate::history::Interval;

/// The time for threads to start before the first scheduled operation.
const START_DELAY: Duration = Duration::from_millis(100);

/// Monotonic microseconds from the start of the run; 0 before it.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    start: Instant,
    pub(super) start_unix_us: u64,
}

impl Clock {
    /// Starts at `start_unix_seconds`, or else shortly.
    pub(super) fn new(start_unix_seconds: Option<u32>) -> Result<Self> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH)?;
        let start = start_unix_seconds.map_or(now + START_DELAY, |seconds| Duration::from_secs(seconds.into()));
        let delay = start.checked_sub(now).with_context(|| {
            format!("--start-at {} has passed: the generator was ready at {}", start.as_secs(), now.as_secs())
        })?;
        Ok(Self { start: Instant::now() + delay, start_unix_us: start.as_micros() as u64 })
    }

    pub fn get_time_us(&self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    pub async fn sleep_until(&self, time_us: u64) {
        tokio::time::sleep_until((self.start + Duration::from_micros(time_us)).into()).await;
    }
}

/// Returns the arrival times of a Poisson process with `rate` events per second.
pub(super) fn generate_arrivals(rate: f64, interval: Interval, seed: u64) -> impl Iterator<Item = u64> {
    let mut time_us = interval.start_us as f64;
    Exp1.sample_iter(SmallRng::seed_from_u64(seed)).map_while(move |gap: f64| {
        time_us += gap * 1e6 / rate;
        (rate > 0.0 && time_us < interval.end_us as f64).then_some(time_us as u64)
    })
}
