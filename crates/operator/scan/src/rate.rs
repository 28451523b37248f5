//! An exponentially weighted event rate.

use std::time::Instant;

const TIME_CONSTANT_SECONDS: f64 = 3.0;

pub(crate) struct RateMeter {
    rate: f64,
    updated_at: Instant,
}

impl RateMeter {
    pub fn new(now: Instant) -> Self {
        Self { rate: 0.0, updated_at: now }
    }

    pub fn record_event(&mut self, now: Instant) {
        *self = Self { rate: self.get_rate(now) + 1.0 / TIME_CONSTANT_SECONDS, updated_at: now };
    }

    /// Returns events per second.
    pub fn get_rate(&self, now: Instant) -> f64 {
        self.rate * (-now.saturating_duration_since(self.updated_at).as_secs_f64() / TIME_CONSTANT_SECONDS).exp()
    }
}
