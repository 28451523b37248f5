//! Measures the queue in front of a server's link from its clients' round trips. It reads no clock.

use std::time::{Duration, Instant};

use tpir_transport::ClientId;

use crate::delay_meter::DelayMeter;

/// The time constant of the base, which is long so that one nearby client barely moves it.
const BASE_MEMORY: Duration = Duration::from_secs(10);
/// Shedding would have drained a queue in this time, so the clients are farther away and the base is measured again.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(4);
/// A link that delivers this share of its rate is still draining, however long that takes.
const MIN_BUSY_RATE_SHARE: f64 = 0.5;
/// The time constant of the delivered rate.
const RATE_MEMORY: Duration = Duration::from_millis(500);

pub(crate) struct LinkMeter {
    delays: DelayMeter,
    round_trips: DelayMeter,
    /// The usual round trip of the nearest client.
    base_round_trip: Option<Duration>,
    updated_at: Instant,
    drained_at: Instant,
    /// In bytes per second.
    delivered_rate: f64,
    /// The highest `delivered_rate` since `drained_at`.
    max_delivered_rate: f64,
}

impl LinkMeter {
    pub fn new(now: Instant) -> Self {
        let (delays, round_trips) = (DelayMeter::new(now), DelayMeter::new(now));
        Self {
            delays,
            round_trips,
            base_round_trip: None,
            updated_at: now,
            drained_at: now,
            delivered_rate: 0.0,
            max_delivered_rate: 0.0,
        }
    }

    /// `own_min` is the least round trip of the same connection, unless this is its handshake.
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

    pub fn record_delivery(&mut self, byte_count: u64, duration: Duration) {
        let memory = RATE_MEMORY.max(duration).as_secs_f64();
        self.delivered_rate += (byte_count as f64 - self.delivered_rate * duration.as_secs_f64()) / memory;
        self.max_delivered_rate = self.max_delivered_rate.max(self.delivered_rate);
    }

    pub fn get_base_round_trip(&self) -> Option<Duration> {
        self.base_round_trip
    }

    /// While the server `is_shedding`, the link may never be empty, so the base does not rise.
    pub fn estimate_delay(&mut self, is_shedding: bool, drained_delay: Duration, now: Instant) -> Duration {
        let delay = self.delays.get_min_sample(now);
        if delay.is_some_and(|delay| delay <= drained_delay) {
            (self.drained_at, self.max_delivered_rate) = (now, self.delivered_rate);
        } else if now >= self.drained_at + MAX_DRAIN_TIME && !(is_shedding && self.is_busy()) {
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

    fn is_busy(&self) -> bool {
        self.delivered_rate > MIN_BUSY_RATE_SHARE * self.max_delivered_rate
    }
}
