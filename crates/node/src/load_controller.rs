//! One controller for every queue of a server: the scan, the I/O threads, handshakes and the link. It reads no clock.
//!
//! Each piece of work has a *rank* from 0 to 1 on which all operators agree, and a server admits the ranks below its
//! admitted fraction. The decision comes before anything is spent: a connection is closed before its handshake, and a
//! client compares its priority with the published fraction before it sends a query. See `journal/admission.md`.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use crate::link_meter::LinkMeter;

/// A new connection carries no priority. A client opens its connections at once, so their rank is the phase of the
/// wall clock in this period.
const GATE_PERIOD: Duration = Duration::from_millis(250);
const TICKS_PER_PERIOD: usize = 10;
const TICK_DURATION: Duration = GATE_PERIOD.checked_div(TICKS_PER_PERIOD as u32).unwrap();
/// Rates are averaged over whole periods, so that the gate's bursts do not show in them.
const RATE_TICK_COUNT: usize = 2 * TICKS_PER_PERIOD;
/// Shedding starts at the first fraction of `max_delay`, and then holds the standing delay at the second.
const START_DELAY_FRACTION: f64 = 0.6;
const TARGET_DELAY_FRACTION: f64 = 0.3;
/// The controller aims to remove an excess delay in this time plus three round trips, which must exceed the
/// time that its decisions need to take effect. That is three round trips for a new connection.
const MIN_DRAIN_TIME: Duration = Duration::from_millis(450);
/// Clients act on older fractions, so only ranks below the least of about this long are known to be unshed.
const FRACTION_MEMORY: Duration = Duration::from_secs(2);
/// Other operators may admit a little less.
const UNSHED_RANK_MARGIN: f64 = 0.85;
const MIN_FRACTION: f64 = 1.0 / 256.0;
/// One tick lowers the fraction by at most this factor.
const MAX_DECREASE: f64 = 0.8;
/// One tick raises the capacity by this factor while the server sheds work although its queues are short.
const IDLE_GROWTH: f64 = 1.01;
/// Bounds the link delay for which answers are counted when they leave.
const MAX_TICK_COUNT: usize = 16 * TICKS_PER_PERIOD;

pub struct LoadController {
    max_delay: Duration,
    tick_started_at: Instant,
    current_tick: Tick,
    /// Newest first.
    ticks: VecDeque<Tick>,
    link: LinkMeter,
    /// The answers in [`RATE_TICK_COUNT`] ticks when the server was last saturated, or any higher number since.
    capacity: f64,
    admitted_fraction: f64,
    unshed_rank: f64,
    delay: Duration,
}

#[derive(Default)]
struct Tick {
    /// An estimate of the queries that would have arrived had none been shed.
    offered_count: f64,
    answer_count: f64,
    query_delay: Mean,
    handshake_delay: Mean,
    link_delay: Duration,
}

#[derive(Clone, Copy, Default)]
struct Mean {
    sum: Duration,
    count: u32,
}

/// The admitted fraction at which a request's connection passed the gate, if that admission covers the request.
#[derive(Clone, Copy)]
pub struct GateFraction(pub Option<f64>);

/// Returns the rank of a query with `priority`.
fn convert_priority_to_rank(priority: u8) -> f64 {
    f64::from(u8::MAX - priority) / 256.0
}

/// Returns the rank of a connection that is accepted at `wall_time`.
fn compute_connection_rank(wall_time: SystemTime) -> f64 {
    let since_epoch = wall_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    (since_epoch.as_micros() % GATE_PERIOD.as_micros()) as f64 / GATE_PERIOD.as_micros() as f64
}

impl LoadController {
    pub const DEFAULT_MAX_DELAY: Duration = Duration::from_millis(400);

    pub fn new(max_delay: Duration, now: Instant) -> Self {
        Self {
            max_delay,
            tick_started_at: now,
            current_tick: Tick::default(),
            ticks: VecDeque::new(),
            link: LinkMeter::new(now),
            capacity: 0.0,
            admitted_fraction: 1.0,
            unshed_rank: 1.0,
            delay: Duration::ZERO,
        }
    }

    /// Records the arrival of a query that would wait for `delay`.
    pub fn record_query(
        &mut self,
        priority: u8,
        GateFraction(gate_fraction): GateFraction,
        delay: Duration,
        now: Instant,
    ) {
        self.advance_time(now);
        let max_rank = (self.unshed_rank * UNSHED_RANK_MARGIN * 256.0).ceil() / 256.0;
        self.current_tick.offered_count +=
            gate_fraction.map_or(f64::from(convert_priority_to_rank(priority) < max_rank) / max_rank, f64::recip);
        self.current_tick.query_delay.add_sample(delay);
    }

    pub fn record_answer(&mut self, now: Instant) {
        self.advance_time(now);
        self.current_tick.answer_count += 1.0;
    }

    /// Returns the admitted fraction if a connection that arrives at `wall_time` is within it.
    pub fn admit_connection(&mut self, wall_time: SystemTime, now: Instant) -> Option<f64> {
        Some(self.get_admitted_fraction(now)).filter(|&fraction| compute_connection_rank(wall_time) < fraction)
    }

    /// Records that a handshake has waited for `delay`, and returns whether it should still start.
    pub fn admit_handshake(&mut self, delay: Duration, now: Instant) -> bool {
        self.advance_time(now);
        self.current_tick.handshake_delay.add_sample(delay);
        delay <= self.max_delay
    }

    /// Records the round trip of a client's connection, and its least one unless the connection is new.
    pub fn record_round_trip(&mut self, round_trip: Duration, own_min: Option<Duration>, now: Instant) {
        self.advance_time(now);
        self.link.record_round_trip(round_trip, own_min, now);
    }

    /// The hard limit, for clients that ignore the published priority and for a backlog that has already arrived.
    /// `load` is the ratio of some resource's use to its limit. A gradual slope keeps operators' decisions alike.
    pub fn is_within_hard_limit(&self, priority: u8, delay: Duration, load: f64) -> bool {
        let delay = delay + self.ticks.front().map_or(Duration::ZERO, |tick| tick.link_delay);
        convert_priority_to_rank(priority) < delay.div_duration_f64(self.max_delay).max(load).max(1.0).powi(-2)
    }

    pub fn get_admitted_fraction(&mut self, now: Instant) -> f64 {
        self.advance_time(now);
        self.admitted_fraction
    }

    /// Returns the lowest priority that clients should send.
    pub fn get_min_priority(&mut self, GateFraction(gate_fraction): GateFraction, now: Instant) -> u8 {
        if gate_fraction.is_some() { 0 } else { (256.0 * (1.0 - self.get_admitted_fraction(now))) as u8 }
    }

    /// Returns the recent sum of the delays in all queues.
    pub fn get_delay(&mut self, now: Instant) -> Duration {
        self.advance_time(now);
        self.delay
    }

    fn advance_time(&mut self, now: Instant) {
        let tick_count = now.saturating_duration_since(self.tick_started_at).div_duration_f64(TICK_DURATION) as usize;
        if tick_count > 2 * RATE_TICK_COUNT {
            // The server was idle or paused.
            return *self = Self::new(self.max_delay, now);
        }
        for _ in 0..tick_count {
            self.tick_started_at += TICK_DURATION;
            self.ticks.push_front(std::mem::take(&mut self.current_tick));
            self.ticks.truncate(MAX_TICK_COUNT);
            self.update_fraction();
        }
    }

    /// Admits the rate at which answers leave, corrected for the excess delay, out of the offered rate. Neither rate
    /// depends on when clients learn the fraction, so late feedback only slows the correction.
    fn update_fraction(&mut self) {
        let (query_delay, standing_query_delay) = self.summarize_delays(|tick| tick.query_delay.get_value());
        let (handshake_delay, standing_handshake_delay) =
            self.summarize_delays(|tick| Some(tick.handshake_delay.get_value().unwrap_or_default()));
        let offered_count: f64 = self.ticks.iter().take(RATE_TICK_COUNT).map(|tick| tick.offered_count).sum();
        let target_delay = self.max_delay.mul_f64(TARGET_DELAY_FRACTION);
        let link_delay = self.link.estimate_delay(self.admitted_fraction < 1.0, target_delay, self.tick_started_at);
        (self.ticks[0].link_delay, self.delay) = (link_delay, query_delay + handshake_delay + link_delay);
        // The gate's own bursts queue even at a server that is idle between them, so only the standing delay counts.
        let standing_delay = standing_query_delay + standing_handshake_delay + link_delay;
        let answer_count = self.count_delivered_answers();

        self.capacity = match standing_delay {
            delay if delay > target_delay * 2 / 3 => answer_count,
            delay if delay < target_delay / 3 && self.admitted_fraction < 1.0 => {
                answer_count.max(self.capacity * IDLE_GROWTH)
            }
            _ => answer_count.max(self.capacity),
        };
        let has_backlog = self.delay > self.max_delay.mul_f64(START_DELAY_FRACTION);
        if self.admitted_fraction < 1.0 || has_backlog {
            let drain_time =
                MIN_DRAIN_TIME + 3 * self.link.get_base_round_trip().unwrap_or_default().min(self.max_delay);
            let correction =
                ((target_delay.as_secs_f64() - standing_delay.as_secs_f64()) / drain_time.as_secs_f64()).exp();
            let fraction = correction * (self.capacity + 1.0) / (offered_count + 1.0);
            let max_fraction = if standing_delay > self.max_delay { self.admitted_fraction } else { 1.0 };
            self.admitted_fraction =
                fraction.clamp(MIN_FRACTION.max(MAX_DECREASE * self.admitted_fraction), max_fraction);
        }
        let growth = TICK_DURATION.div_duration_f64(FRACTION_MEMORY).exp();
        self.unshed_rank = self.admitted_fraction.min(self.unshed_rank * growth);
    }

    /// Returns the mean and the least of the last period's delays.
    fn summarize_delays(&self, get_delay: impl Fn(&Tick) -> Option<Duration> + Copy) -> (Duration, Duration) {
        let delays = || self.ticks.iter().take(TICKS_PER_PERIOD).filter_map(get_delay);
        (delays().sum::<Duration>() / delays().count().max(1) as u32, delays().min().unwrap_or_default())
    }

    /// Returns the answers that have left the link's queue in the last [`RATE_TICK_COUNT`] ticks.
    fn count_delivered_answers(&self) -> f64 {
        let [newest_age, oldest_age] = [0, RATE_TICK_COUNT].map(|age| {
            age + self.ticks.get(age).map_or(0, |tick| tick.link_delay.div_duration_f64(TICK_DURATION) as usize)
        });
        self.ticks.iter().take(oldest_age).skip(newest_age).map(|tick| tick.answer_count).sum()
    }
}

impl Mean {
    fn add_sample(&mut self, sample: Duration) {
        (self.sum, self.count) = (self.sum + sample, self.count + 1);
    }

    fn get_value(self) -> Option<Duration> {
        self.sum.checked_div(self.count)
    }
}

#[cfg(test)]
mod tests;
