//! Decides which of the readers' queries the relay imitates with a lookup of its own.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// While no reader's query fails and none is a full one, this fraction of the quorum queries is imitated.
const BASE_SAMPLE_FRACTION: f64 = 1.0 / 256.0;
/// After a failed query, or a full one, which suggests a wrong answer, every quorum query is eligible for this long.
const ALERT_DURATION: Duration = Duration::from_secs(2);
/// The mean of the exponentially distributed pause between samples. It bounds the work that a reader can cause.
const MEAN_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Several samples may be in progress, so that an operator which delays one does not stop the others.
const MAX_OPEN_SAMPLE_COUNT: usize = 4;

pub(crate) struct Sampler {
    state: Mutex<SamplerState>,
    open_samples: Arc<Semaphore>,
    open_comparisons: Arc<Semaphore>,
}

struct SamplerState {
    alert_until: Instant,
    paused_until: Instant,
}

impl Sampler {
    pub fn new(now: Instant) -> Self {
        let state = Mutex::new(SamplerState { alert_until: now, paused_until: now });
        let [open_samples, open_comparisons] = [MAX_OPEN_SAMPLE_COUNT, 1].map(|count| Arc::new(Semaphore::new(count)));
        Self { state, open_samples, open_comparisons }
    }

    pub fn raise_alert(&self, now: Instant) {
        self.state.lock().alert_until = now + ALERT_DURATION;
    }

    /// Returns a permit unless a comparison holds it.
    pub fn try_acquire_comparison(&self) -> Option<OwnedSemaphorePermit> {
        self.open_comparisons.clone().try_acquire_owned().ok()
    }

    /// Records a reader's quorum query. Returns a permit, to be held during the sample, if it should be imitated.
    pub fn draw_sample(&self, now: Instant) -> Option<OwnedSemaphorePermit> {
        let mut state = self.state.lock();
        if now < state.paused_until || now >= state.alert_until && !rand::random_bool(BASE_SAMPLE_FRACTION) {
            return None;
        }
        state.paused_until = now + draw_sample_interval();
        self.open_samples.clone().try_acquire_owned().ok()
    }
}

pub(crate) fn draw_sample_interval() -> Duration {
    MEAN_SAMPLE_INTERVAL.mul_f64(-(1.0 - rand::random::<f64>()).ln())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of samples among one query every `interval_ms` for 1,000 s.
    fn count_samples(interval_ms: usize, has_full_queries: bool) -> usize {
        let origin = Instant::now();
        let sampler = Sampler::new(origin);
        let times = (0..1_000_000).step_by(interval_ms).map(|time_ms| origin + Duration::from_millis(time_ms));
        let draw_sample = |&now: &Instant| {
            if has_full_queries {
                sampler.raise_alert(now);
            }
            sampler.draw_sample(now).is_some()
        };
        times.filter(draw_sample).count()
    }

    #[test]
    fn full_queries_raise_the_sample_rate_up_to_a_bound() {
        assert!((5..100).contains(&count_samples(100, false)));
        assert!((5000..7000).contains(&count_samples(100, true)));
        assert!((9000..11000).contains(&count_samples(1, true)));
    }
}
