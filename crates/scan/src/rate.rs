//! An exponentially weighted event rate.

use std::time::Instant;

use parking_lot::Mutex;

const TIME_CONSTANT_SECONDS: f64 = 3.0;

/// Holds the rate and the time at which it was computed.
pub(crate) struct RateMeter(Mutex<(f64, Instant)>);

impl RateMeter {
    pub fn new() -> Self {
        Self(Mutex::new((0.0, Instant::now())))
    }

    pub fn record_event(&self) {
        self.add_events(1.0);
    }

    /// Returns events per second.
    pub fn get_rate(&self) -> f64 {
        self.add_events(0.0)
    }

    fn add_events(&self, event_count: f64) -> f64 {
        let (rate, updated_at) = &mut *self.0.lock();
        let elapsed = std::mem::replace(updated_at, Instant::now()).elapsed();
        *rate = *rate * (-elapsed.as_secs_f64() / TIME_CONSTANT_SECONDS).exp() + event_count / TIME_CONSTANT_SECONDS;
        *rate
    }
}
