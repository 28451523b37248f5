//! Measures the queue in front of a server's link from its clients' round trips. It reads no clock.

use std::time::{Duration, Instant};

use tpir_transport::ClientId;

use crate::delay_meter::DelayMeter;

/// The time constant of the base, which is long so that one nearby client barely moves it.
const BASE_MEMORY: Duration = Duration::from_secs(10);
/// Shedding would have drained a queue in this time, so the clients are farther away and the base is measured again.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(4);

pub(crate) struct LinkMeter {
    delays: DelayMeter,
    round_trips: DelayMeter,
    /// The usual round trip of the nearest client.
    base_round_trip: Option<Duration>,
    updated_at: Instant,
    drained_at: Instant,
}

impl LinkMeter {
    pub fn new(now: Instant) -> Self {
        let (delays, round_trips) = (DelayMeter::new(now), DelayMeter::new(now));
        Self { delays, round_trips, base_round_trip: None, updated_at: now, drained_at: now }
    }

    /// `own_min` is the least round trip of the same connection, unless that may have opened behind the queue.
    pub fn record_round_trip(
        &mut self,
        client: ClientId,
        round_trip: Duration,
        own_min: Option<Duration>,
        now: Instant,
    ) {
        self.round_trips.record_sample(client, round_trip, now);
        self.delays.record_sample(
            client,
            round_trip.saturating_sub(own_min.or(self.base_round_trip).unwrap_or(round_trip)),
            now,
        );
    }

    pub fn get_base_round_trip(&self) -> Option<Duration> {
        self.base_round_trip
    }

    /// While the server `is_shedding`, the link may never be empty, so the base does not rise.
    pub fn estimate_delay(&mut self, is_shedding: bool, drained_delay: Duration, now: Instant) -> Duration {
        let delay = self.delays.get_min_sample(now);
        if delay.is_some_and(|delay| delay <= drained_delay) {
            self.drained_at = now;
        } else if now >= self.drained_at + MAX_DRAIN_TIME {
            *self = Self::new(now);
        }
        let weight = (now - std::mem::replace(&mut self.updated_at, now)).div_duration_f64(BASE_MEMORY).min(1.0);
        if let Some(round_trip) = self.round_trips.get_min_sample(now) {
            let base = self.base_round_trip.unwrap_or(round_trip);
            let sample = if is_shedding { round_trip.min(base) } else { round_trip };
            self.base_round_trip = Some(base.mul_f64(1.0 - weight) + sample.mul_f64(weight));
        }
        delay.unwrap_or_default()
    }
}
