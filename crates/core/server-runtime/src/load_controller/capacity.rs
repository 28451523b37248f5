//! Estimates the rate of answers that a shedding server can sustain.

use std::time::Duration;

use super::TICK_DURATION;

/// A backlog forms larger batches than the target delay does, so a saturated server's rate overstates its capacity.
const SATURATED_RATE_SHARE: f64 = 0.88;
/// The estimate is a mean over this many drain times of saturation.
const MEMORY_DRAIN_COUNT: u32 = 2;
/// With empty queues, the estimate grows by this share in the first drain time, and then ever faster.
const GROWTH_SHARE: f64 = 0.3;
/// A pause or a surge of handshakes depresses the estimate. It then approaches this multiple of the rate that was served
/// without shedding, with this many time constants per drain time.
const PEAK_RATE_FACTOR: f64 = 1.1;
const PEAK_RECOVERY_SPEED: f64 = 4.0;
const MIN_ANSWERS_PER_TICK: f64 = 0.05;

#[derive(Default)]
pub(super) struct Capacity {
    pub answers_per_tick: f64,
    /// The time since shedding began.
    pub age: Duration,
    /// The time since work was last shed.
    pub idle_time: Duration,
    /// The time over which `answers_per_tick` is the mean.
    measured_time: Duration,
    /// The integral of the headroom, in drain times, since the queues last reached the target.
    underuse: f64,
}

impl Capacity {
    pub fn new(answers_per_tick: f64) -> Self {
        Self { answers_per_tick, ..Self::default() }
    }

    /// `headroom` is 1 with empty queues, 0 at the target delay, and negative above it.
    pub fn record_tick(&mut self, answer_rate: f64, peak_rate: f64, headroom: f64, drain_time: Duration) {
        self.age += TICK_DURATION;
        if headroom < 0.0 {
            self.measured_time = (MEMORY_DRAIN_COUNT * drain_time).min(self.measured_time + TICK_DURATION);
            let weight = TICK_DURATION.div_duration_f64(self.measured_time);
            let share = SATURATED_RATE_SHARE.powf(headroom.abs().min(1.0));
            self.answers_per_tick += weight * (share * answer_rate - self.answers_per_tick);
            self.underuse = 0.0;
        } else {
            let step = headroom.powi(2) * TICK_DURATION.div_duration_f64(drain_time);
            self.underuse += step;
            self.answers_per_tick *= 1.0 + GROWTH_SHARE * step * (1.0 + self.underuse.powi(2));
            let previous_rate = self.answers_per_tick;
            self.answers_per_tick +=
                PEAK_RECOVERY_SPEED * step * (PEAK_RATE_FACTOR * peak_rate - self.answers_per_tick).max(0.0);
            // `peak_rate` may be outdated, so the next saturation must be able to correct that increase quickly.
            let measured_share = previous_rate / self.answers_per_tick.max(MIN_ANSWERS_PER_TICK);
            self.measured_time = self.measured_time.mul_f64(measured_share.powi(2));
        }
        self.answers_per_tick = self.answers_per_tick.max(MIN_ANSWERS_PER_TICK);
    }
}
