//! One controller for every queue of a server: the scan, the I/O threads, handshakes and the link. It reads no clock.
//!
//! Each piece of work has a *rank* from 0 to 1 on which all operators agree, and a server admits the ranks below its
//! admitted fraction. The decision comes before anything is spent: a connection is closed before its handshake, and a
//! client compares its priority with the published fraction before it sends a query. See `journal/admission.md`.

mod capacity;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use tpir_transport::ClientId;

use self::capacity::Capacity;
use crate::link_meter::LinkMeter;

/// A new connection carries no priority. A client opens its connections at once, so their rank is the phase of the
/// wall clock in this period.
const GATE_PERIOD: Duration = Duration::from_millis(250);
const TICKS_PER_PERIOD: usize = 10;
const TICK_DURATION: Duration = GATE_PERIOD.checked_div(TICKS_PER_PERIOD as u32).unwrap();
/// Rates are averaged over whole periods, so that the gate's bursts do not show in them.
const RATE_TICK_COUNT: usize = 2 * TICKS_PER_PERIOD;
/// Shedding starts at this fraction of `max_delay`.
const START_DELAY_FRACTION: f64 = 0.6;
/// The standing delay is then held between these fractions. It is lower where less is admitted, which draws the
/// operators' fractions together and leaves room for the gate's bursts.
const MAX_TARGET_DELAY_FRACTION: f64 = 0.4;
const MIN_TARGET_DELAY_FRACTION: f64 = 0.2;
/// The controller aims to remove an excess delay in a drain time, which must exceed the time that its decisions need
/// to take effect. That is longer for new connections, whose queries follow a handshake and a download.
const MIN_DRAIN_TIME: Duration = Duration::from_millis(450);
const CONNECTION_DRAIN_TIME: Duration = Duration::from_millis(900);
/// Clients act on older fractions, so only ranks below the least of about this long are known to be unshed.
const FRACTION_MEMORY: Duration = Duration::from_secs(2);
/// Other operators may admit a little less.
const UNSHED_RANK_MARGIN: f64 = 0.85;
const PEAK_RATE_MEMORY: Duration = Duration::from_secs(30);
/// An offered rate above this multiple of the recent peak, with a delay above this multiple of `max_delay`, is a surge, which gets
/// no grace period. The rate alone does not show one, since any load is a multiple of none.
const SURGE_FACTOR: f64 = 2.0;
/// A pause of the process extends the grace period by its own duration, but by at most this.
const MAX_GRACE_EXTENSION: Duration = Duration::from_secs(5);
const MIN_FRACTION: f64 = 1.0 / 256.0;
/// One tick lowers the fraction by at most this factor.
const MAX_DECREASE: f64 = 0.8;
/// Below this `unshed_rank`, few queries are sampled and the offered rate may be far too low.
const MIN_SAMPLED_RANK: f64 = 1.0 / 16.0;
/// One tick then adds at most this to the fraction.
const MAX_INCREASE: f64 = 0.04;
/// A longer delay counts as this multiple of `max_delay`. Less is already enough to shed all that can be shed, and a
/// backlog that no query measures again drains only in real time.
const MAX_SAMPLE_RATIO: u32 = 10;
/// A query waits about this often for an I/O thread: for its socket, its connection and its handler, before and after the scan.
const RUN_QUEUE_WAIT_COUNT: u32 = 6;
/// Bounds the link delay for which answers are counted when they leave.
const MAX_TICK_COUNT: usize = 16 * TICKS_PER_PERIOD;

pub struct LoadController {
    max_delay: Duration,
    grace_period: Duration,
    refused_fraction: f64,
    /// The latest pause of the process. The requests that have arrived during it are read at its end, all at once.
    pause: Range<Instant>,
    /// How long `delay` has exceeded the delay from which the server sheds.
    excess_duration: Duration,
    tick_started_at: Instant,
    current_tick: Tick,
    /// Newest first.
    ticks: VecDeque<Tick>,
    link: LinkMeter,
    egress_delay: Duration,
    /// The latest two waits in the I/O threads' run queue. One long wait may be a pause of the process.
    run_queue_delays: [Duration; 2],
    /// `None` unless the server sheds.
    capacity: Option<Capacity>,
    /// The highest recent rate of answers per tick without shedding. It outlasts a pause.
    peak_rate: f64,
    admitted_fraction: f64,
    unshed_rank: f64,
    delay: Duration,
    /// The parts of `delay` that are due to the I/O threads, and to the link.
    thread_delay: Duration,
    network_delay: Duration,
}

#[derive(Default)]
struct Tick {
    /// An estimate of the queries that would have arrived had none been shed.
    offered_count: f64,
    connection_count: f64,
    answer_count: f64,
    /// The answers per tick that left the link in the period before.
    delivery_rate: f64,
    query_delay: Mean,
    /// The mean of `query_delay`, or without a query, what remains of the previous tick's backlog.
    scan_backlog: Duration,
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

/// Returns the rank of a connection that its client began at `wall_time`.
fn compute_connection_rank(wall_time: SystemTime) -> f64 {
    let since_epoch = wall_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    (since_epoch.as_micros() % GATE_PERIOD.as_micros()) as f64 / GATE_PERIOD.as_micros() as f64
}

impl LoadController {
    pub const DEFAULT_MAX_DELAY: Duration = Duration::from_millis(400);

    pub fn new(max_delay: Duration, now: Instant) -> Self {
        Self {
            max_delay,
            grace_period: Duration::ZERO,
            refused_fraction: 0.0,
            pause: now..now,
            excess_duration: Duration::ZERO,
            tick_started_at: now,
            current_tick: Tick::default(),
            ticks: VecDeque::new(),
            link: LinkMeter::new(now),
            egress_delay: Duration::ZERO,
            run_queue_delays: Default::default(),
            capacity: None,
            peak_rate: 0.0,
            admitted_fraction: 1.0,
            unshed_rank: 1.0,
            delay: Duration::ZERO,
            thread_delay: Duration::ZERO,
            network_delay: Duration::ZERO,
        }
    }

    /// Makes the controller wait for `grace_period` before it sheds a rate that it has recently served. Such a delay comes from
    /// a pause or a failover, and usually drains by itself.
    pub fn set_grace_period(&mut self, grace_period: Duration) {
        self.grace_period = grace_period;
    }

    /// Makes the gate shed `fraction` of the new connections besides, because a later stage refuses that many queries.
    pub fn set_refused_fraction(&mut self, fraction: f64) {
        self.refused_fraction = fraction;
    }

    pub(crate) fn get_refused_fraction(&self) -> f64 {
        self.refused_fraction
    }

    /// Returns the time before which nothing is shed, since the requests of a pause are still draining.
    fn compute_drain_deadline(&self) -> Instant {
        if self.grace_period.is_zero() || self.pause.is_empty() {
            return self.pause.end;
        }
        self.pause.end + self.grace_period + MAX_GRACE_EXTENSION.min(self.pause.end - self.pause.start)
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
        let is_sampled = gate_fraction.is_none() && convert_priority_to_rank(priority) < max_rank;
        self.current_tick.offered_count += f64::from(is_sampled) / max_rank;
        self.current_tick.query_delay.add_sample(self.limit_sample(delay));
    }

    /// A connection counts as one query. This records another on one that passed the gate at `gate_fraction`.
    pub(crate) fn record_further_query(&mut self, gate_fraction: f64, now: Instant) {
        self.advance_time(now);
        self.current_tick.offered_count += gate_fraction.recip();
    }

    /// Records how long replies wait because the server paces them.
    pub(crate) fn record_egress_delay(&mut self, delay: Duration, now: Instant) {
        self.advance_time(now);
        self.egress_delay = self.limit_sample(delay);
    }

    /// Records how long a task that was ready has waited for an I/O thread.
    pub(crate) fn record_run_queue_delay(&mut self, delay: Duration, now: Instant) {
        // The ticks since the previous sample have had this delay.
        self.run_queue_delays = [self.limit_sample(delay), self.run_queue_delays[0]];
        self.advance_time(now);
    }

    /// Records that the link has delivered `byte_count` bytes in the last `duration`.
    pub(crate) fn record_delivery(&mut self, byte_count: u64, duration: Duration) {
        self.link.record_delivery(byte_count, duration);
    }

    pub fn record_answer(&mut self, now: Instant) {
        self.advance_time(now);
        self.current_tick.answer_count += 1.0;
    }

    /// Returns the admitted fraction if a connection that its client began at `wall_time` is within it.
    pub fn admit_connection(&mut self, wall_time: SystemTime, now: Instant) -> Option<f64> {
        self.advance_time(now);
        self.current_tick.offered_count += 1.0;
        self.current_tick.connection_count += 1.0;
        Some(self.admitted_fraction).filter(|&fraction| compute_connection_rank(wall_time) < fraction)
    }

    /// Returns the fraction of the shed connections whose handshakes the I/O threads and the link can still afford. It
    /// reaches zero within the range in which the standing delay is held. Late threads count only if `is_cpu_saturated`: otherwise
    /// other processes take the cores, and fewer handshakes would not return them.
    pub(crate) fn compute_spare_fraction(&self, is_cpu_saturated: bool) -> f64 {
        let delay_fraction =
            (self.network_delay + self.thread_delay * is_cpu_saturated.into()).div_duration_f64(self.max_delay);
        (1.5 - delay_fraction / MIN_TARGET_DELAY_FRACTION).clamp(0.0, 1.0)
    }

    /// Records that a handshake has waited for `delay`, and returns whether it should still start.
    pub fn admit_handshake(&mut self, delay: Duration, now: Instant) -> bool {
        self.advance_time(now);
        self.current_tick.handshake_delay.add_sample(self.limit_sample(delay));
        delay <= self.max_delay
    }

    /// Records the round trip of a client's connection, and its least one unless the connection is new.
    pub fn record_round_trip(
        &mut self,
        client: ClientId,
        round_trip: Duration,
        own_min: Option<Duration>,
        now: Instant,
    ) {
        self.advance_time(now);
        self.link.record_round_trip(client, self.limit_sample(round_trip), own_min, now);
    }

    /// The hard limit, for clients that ignore the published priority and for a backlog that has already arrived.
    /// `load` is the ratio of some resource's use to its limit. A gradual slope keeps operators' decisions alike.
    pub fn is_within_hard_limit(&self, priority: u8, delay: Duration, load: f64) -> bool {
        let delay = delay.saturating_add(self.egress_delay + self.get_link_delay());
        convert_priority_to_rank(priority) < delay.div_duration_f64(self.max_delay).max(load).max(1.0).powi(-2)
    }

    pub(crate) fn get_link_delay(&self) -> Duration {
        self.ticks.front().map_or(Duration::ZERO, |tick| tick.link_delay)
    }

    /// Returns the delay from which the server sheds.
    pub(crate) fn get_start_delay(&self) -> Duration {
        self.max_delay.mul_f64(START_DELAY_FRACTION)
    }

    pub fn get_admitted_fraction(&mut self, now: Instant) -> f64 {
        self.advance_time(now);
        self.admitted_fraction
    }

    /// Returns the lowest priority that clients should send. Those that have passed the gate only learn whether it sheds.
    pub fn get_min_priority(&mut self, GateFraction(gate_fraction): GateFraction, now: Instant) -> u8 {
        let min_priority = (256.0 * (1.0 - self.get_admitted_fraction(now))) as u8;
        if gate_fraction.is_some() { min_priority.min(1) } else { min_priority }
    }

    /// Returns the recent sum of the delays in all queues.
    pub fn get_delay(&mut self, now: Instant) -> Duration {
        self.advance_time(now);
        self.delay
    }

    fn limit_sample(&self, delay: Duration) -> Duration {
        delay.min(self.max_delay * MAX_SAMPLE_RATIO)
    }

    fn advance_time(&mut self, now: Instant) {
        let tick_count = now.saturating_duration_since(self.tick_started_at).div_duration_f64(TICK_DURATION) as usize;
        if tick_count > 2 * RATE_TICK_COUNT {
            // The server was idle or paused.
            let (peak_rate, grace_period, pause) = (self.peak_rate, self.grace_period, self.tick_started_at..now);
            return *self = Self { peak_rate, grace_period, pause, ..Self::new(self.max_delay, now) };
        }
        for _ in 0..tick_count {
            self.tick_started_at += TICK_DURATION;
            self.ticks.push_front(std::mem::take(&mut self.current_tick));
            self.ticks.truncate(MAX_TICK_COUNT);
            self.update_fraction();
        }
    }

    /// Admits the capacity, corrected for the excess delay, out of the offered rate. Neither rate
    /// depends on when clients learn the fraction, so late feedback only slows the correction.
    fn update_fraction(&mut self) {
        let old_backlog =
            self.ticks.get(1).map_or(Duration::ZERO, |tick| tick.scan_backlog.saturating_sub(TICK_DURATION));
        self.ticks[0].scan_backlog = self.ticks[0].query_delay.get_value().unwrap_or(old_backlog);
        let (query_delay, _) = self.summarize_delays(|tick| tick.query_delay.get_value());
        let (_, standing_query_delay) = self.summarize_delays(|tick| Some(tick.scan_backlog));
        let (handshake_delay, standing_handshake_delay) =
            self.summarize_delays(|tick| Some(tick.handshake_delay.get_value().unwrap_or_default()));
        let start_delay = self.get_start_delay();
        // Distant clients could otherwise look like a queue that never starts shedding, but never lets it end.
        let drained_delay =
            if self.capacity.is_some() { self.max_delay.mul_f64(MIN_TARGET_DELAY_FRACTION / 2.0) } else { start_delay };
        let link_delay = self.link.estimate_delay(self.capacity.is_some(), drained_delay, self.tick_started_at);
        self.ticks[0].link_delay = link_delay;
        // The other two delays include part of this one, but only in ticks in which their tasks get to run.
        let io_delay = RUN_QUEUE_WAIT_COUNT * self.run_queue_delays[0].min(self.run_queue_delays[1]);
        self.delay = io_delay.max(query_delay + handshake_delay) + self.egress_delay + link_delay;
        (self.thread_delay, self.network_delay) = (io_delay.max(handshake_delay), self.egress_delay + link_delay);
        // The gate's own bursts queue even at a server that is idle between them, so only the standing delay counts.
        let standing_delay =
            io_delay.max(standing_query_delay + standing_handshake_delay) + self.egress_delay + link_delay;
        let answer_rate = self.count_delivered_answers() / TICKS_PER_PERIOD as f64;
        self.ticks[0].delivery_rate = answer_rate;
        let unshed_rate = if self.capacity.is_none() && self.ticks.len() >= RATE_TICK_COUNT {
            self.compute_rate(2 * RATE_TICK_COUNT, |tick| tick.delivery_rate)
        } else {
            0.0
        };
        self.peak_rate = unshed_rate.max(self.peak_rate / TICK_DURATION.div_duration_f64(PEAK_RATE_MEMORY).exp());

        let offered_rate = self.compute_rate(RATE_TICK_COUNT, |tick| tick.offered_count);
        self.excess_duration =
            if self.delay > start_delay { self.excess_duration + TICK_DURATION } else { Duration::ZERO };
        let is_surge = offered_rate > SURGE_FACTOR * self.peak_rate
            && self.delay > self.max_delay.mul_f64(SURGE_FACTOR)
            && self.ticks.len() >= 2 * RATE_TICK_COUNT;
        let is_overloaded = self.excess_duration > if is_surge { Duration::ZERO } else { self.grace_period }
            && self.tick_started_at >= self.compute_drain_deadline();
        if let Some(mut capacity) = self.capacity.take().or(is_overloaded.then(|| Capacity::new(answer_rate))) {
            let target_fraction = MAX_TARGET_DELAY_FRACTION * self.admitted_fraction.sqrt();
            let target_delay = self.max_delay.mul_f64(target_fraction.max(MIN_TARGET_DELAY_FRACTION));
            let headroom = 1.0 - standing_delay.div_duration_f64(target_delay);
            let drain_time = self.compute_drain_time(capacity.age);
            capacity.record_tick(answer_rate, self.peak_rate, headroom, drain_time);
            let correction = (headroom * target_delay.div_duration_f64(drain_time)).exp();
            let fraction = if offered_rate > 0.0 { correction * capacity.answers_per_tick / offered_rate } else { 1.0 };
            // Shedding that has ended resumes only at half the target delay.
            let fraction = if !capacity.idle_time.is_zero() && headroom > 0.5 { 1.0 } else { fraction };
            let max_increase = if self.unshed_rank < MIN_SAMPLED_RANK { MAX_INCREASE } else { 1.0 };
            let max_fraction =
                (self.admitted_fraction + if standing_delay > self.max_delay { 0.0 } else { max_increase }).min(1.0);
            self.admitted_fraction =
                fraction.clamp(MIN_FRACTION.max(MAX_DECREASE * self.admitted_fraction), max_fraction);
            capacity.idle_time =
                if self.admitted_fraction < 1.0 { Duration::ZERO } else { capacity.idle_time + TICK_DURATION };
            self.capacity = Some(capacity).filter(|capacity| capacity.idle_time <= drain_time / 2);
        }
        let growth = TICK_DURATION.div_duration_f64(FRACTION_MEMORY).exp();
        self.unshed_rank = self.admitted_fraction.min(self.unshed_rank * growth);
    }

    /// The first decisions, at a low `shedding_time`, are the quickest, because they follow a surge.
    fn compute_drain_time(&self, shedding_time: Duration) -> Duration {
        let offered_rate = self.compute_rate(RATE_TICK_COUNT, |tick| tick.offered_count).max(f64::MIN_POSITIVE);
        let connection_share = self.compute_rate(RATE_TICK_COUNT, |tick| tick.connection_count) / offered_rate;
        let round_trip = self.link.get_base_round_trip().unwrap_or_default().min(self.max_delay);
        let connection_time = CONNECTION_DRAIN_TIME.min(shedding_time / 2) + 2 * round_trip;
        // The link's delay is known only after it has passed. A drain time that ignores this lag oscillates.
        let max_link_delay = self.ticks.iter().map(|tick| tick.link_delay).max().unwrap_or_default();
        let measurement_lag = max_link_delay.min(self.max_delay).min(shedding_time / 2);
        MIN_DRAIN_TIME + measurement_lag + round_trip * 3 / 2 + connection_time.mul_f64(connection_share)
    }

    /// Returns the mean of a count over the last `tick_count` ticks.
    fn compute_rate(&self, tick_count: usize, get_count: impl Fn(&Tick) -> f64) -> f64 {
        let ticks = self.ticks.iter().take(tick_count);
        ticks.clone().map(get_count).sum::<f64>() / ticks.len() as f64
    }

    /// Returns the mean and the least of the last period's delays.
    fn summarize_delays(&self, get_delay: impl Fn(&Tick) -> Option<Duration> + Copy) -> (Duration, Duration) {
        let delays = || self.ticks.iter().take(TICKS_PER_PERIOD).filter_map(get_delay);
        (delays().sum::<Duration>() / delays().count().max(1) as u32, delays().min().unwrap_or_default())
    }

    /// Returns the answers that have left the link's queue in the last period.
    fn count_delivered_answers(&self) -> f64 {
        let [newest_age, oldest_age] = [0, TICKS_PER_PERIOD].map(|age| {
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
