//! Measures the queue in front of a server's link from its clients' round trips. It reads no clock.

use std::time::{Duration, Instant};

use crate::delay_meter::DelayMeter;

/// The round trip of an empty link is the least of the last one or two such periods.
const BASE_PERIOD: Duration = Duration::from_secs(10);
/// Shedding would have drained a queue in this time, so the clients are farther away and the base is measured again.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(4);

pub(crate) struct LinkMeter {
    delays: DelayMeter,
    /// The least round trips of this period and of the previous one.
    min_round_trips: [Duration; 2],
    period_started_at: Instant,
    drained_at: Instant,
}

impl LinkMeter {
    pub fn new(now: Instant) -> Self {
        Self {
            delays: DelayMeter::new(now),
            min_round_trips: [Duration::MAX; 2],
            period_started_at: now,
            drained_at: now,
        }
    }

    /// `own_min` is the least round trip of the same connection, unless that may have opened behind the queue.
    pub fn record_round_trip(&mut self, round_trip: Duration, own_min: Option<Duration>, now: Instant) {
        let [current_min, previous_min] = &mut self.min_round_trips;
        *current_min = round_trip.min(*current_min);
        self.delays.record_sample(round_trip.saturating_sub(own_min.unwrap_or(*previous_min.min(current_min))), now);
    }

    pub fn get_base_round_trip(&self) -> Option<Duration> {
        self.min_round_trips.into_iter().filter(|&round_trip| round_trip != Duration::MAX).min()
    }

    /// While the server `is_shedding`, the link may never be empty, so the base does not rise.
    pub fn estimate_delay(&mut self, is_shedding: bool, drained_delay: Duration, now: Instant) -> Duration {
        let delay = self.delays.get_min_sample(now);
        if delay.is_some_and(|delay| delay <= drained_delay) {
            self.drained_at = now;
        } else if now >= self.drained_at + MAX_DRAIN_TIME {
            *self = Self::new(now);
        }
        if !is_shedding && now >= self.period_started_at + BASE_PERIOD {
            (self.min_round_trips, self.period_started_at) = ([Duration::MAX, self.min_round_trips[0]], now);
        }
        delay.unwrap_or_default()
    }
}
