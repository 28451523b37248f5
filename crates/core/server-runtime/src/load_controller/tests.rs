//! The controller against one queue that serves 2,000 queries a second, with clients that act on old fractions.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const QUERIES_PER_MS: usize = 2;
const ANSWER_BYTES: u64 = 25_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bottleneck {
    Scan,
    Link,
}

struct Simulation {
    controller: LoadController,
    bottleneck: Bottleneck,
    uses_gate: bool,
    base_round_trip: Duration,
    now: Instant,
    elapsed_ms: u64,
    /// The fractions that clients have not yet acted on.
    fractions: VecDeque<f64>,
    round_trips: VecDeque<(Instant, Duration)>,
    queue_length: usize,
    rng: StdRng,
}

#[derive(Debug, Default)]
struct Totals {
    answer_count: usize,
    shed_count: usize,
    max_delay: Duration,
}

impl Simulation {
    fn new(bottleneck: Bottleneck, uses_gate: bool, lag_ms: usize) -> Self {
        let now = Instant::now();
        Self {
            controller: LoadController::new(LoadController::DEFAULT_MAX_DELAY, now),
            bottleneck,
            uses_gate,
            base_round_trip: Duration::from_millis(lag_ms as u64 / if uses_gate { 3 } else { 1 }),
            now,
            elapsed_ms: 0,
            fractions: vec![1.0; lag_ms].into(),
            round_trips: VecDeque::new(),
            queue_length: 0,
            rng: StdRng::seed_from_u64(1),
        }
    }

    fn run_load(&mut self, load: f64, duration_ms: u64) -> Totals {
        let mut totals = Totals::default();
        for _ in 0..duration_ms {
            (self.now, self.elapsed_ms) = (self.now + Duration::from_millis(1), self.elapsed_ms + 1);
            self.fractions.push_back(self.controller.get_admitted_fraction(self.now));
            let fraction = self.fractions.pop_front().unwrap();
            let delay = Duration::from_millis((self.queue_length / QUERIES_PER_MS) as u64);
            let link_delay = delay * u32::from(self.bottleneck == Bottleneck::Link);
            // A round trip is known only when it has ended.
            self.round_trips.push_back((self.now + link_delay, self.base_round_trip + link_delay));
            while self.round_trips.get(1).is_some_and(|&(ends_at, _)| ends_at <= self.now) {
                self.round_trips.pop_front();
            }
            for _ in 0..(load * QUERIES_PER_MS as f64 + self.rng.random::<f64>()) as usize {
                let priority = self.rng.random();
                let wall_time = SystemTime::UNIX_EPOCH + Duration::from_millis(self.elapsed_ms);
                let rank = if self.uses_gate {
                    self.controller.admit_connection(wall_time, self.now);
                    compute_connection_rank(wall_time)
                } else {
                    convert_priority_to_rank(priority)
                };
                let is_sent = rank < fraction;
                if is_sent {
                    self.controller.record_query(
                        priority,
                        GateFraction(self.uses_gate.then_some(fraction)),
                        delay - link_delay,
                        self.now,
                    );
                }
                // The handshake of a connection that is shed gives a sample too.
                if is_sent || self.uses_gate {
                    self.controller.record_round_trip(
                        ClientId::from_name((self.elapsed_ms, priority)),
                        self.round_trips[0].1,
                        (!self.uses_gate).then_some(self.base_round_trip),
                        self.now,
                    );
                }
                let is_admitted = is_sent && self.controller.is_within_hard_limit(priority, delay - link_delay, 0.0);
                if is_admitted && self.bottleneck == Bottleneck::Link {
                    self.controller.record_answer(self.now);
                }
                self.queue_length += usize::from(is_admitted);
                totals.shed_count += usize::from(!is_admitted);
            }
            let answer_count = QUERIES_PER_MS.min(self.queue_length);
            self.controller.record_delivery(answer_count as u64 * ANSWER_BYTES, Duration::from_millis(1));
            for _ in 0..answer_count {
                (self.queue_length, totals.answer_count) = (self.queue_length - 1, totals.answer_count + 1);
                if self.bottleneck == Bottleneck::Scan {
                    self.controller.record_answer(self.now);
                }
            }
            totals.max_delay = totals.max_delay.max(delay);
        }
        totals
    }
}

#[test]
fn overload_keeps_the_goodput_and_the_delay_and_shedding_ends_with_it() {
    assert_overload_is_controlled(None);
}

#[test]
fn overload_is_controlled_if_feedback_is_slower_than_the_round_trip() {
    assert_overload_is_controlled(Some(Duration::from_millis(20)));
}

/// Without `base_round_trip`, the round trip is the cause of the clients' lag.
fn assert_overload_is_controlled(base_round_trip: Option<Duration>) {
    let mut failures = Vec::new();
    for bottleneck in [Bottleneck::Scan, Bottleneck::Link] {
        for (uses_gate, lag_ms) in [(false, 0), (false, 300), (true, 150), (true, 900)] {
            for load in [1.2, 3.0] {
                let mut simulation = Simulation::new(bottleneck, uses_gate, lag_ms);
                simulation.base_round_trip = base_round_trip.unwrap_or(simulation.base_round_trip);
                assert_eq!(simulation.run_load(0.8, 2000).shed_count, 0);
                simulation.run_load(load, 10_000);
                let overload = simulation.run_load(load, 10_000);
                simulation.run_load(0.8, 2000 + lag_ms as u64);
                let recovery = simulation.run_load(0.8, 2000);
                let summary =
                    format!("{bottleneck:?}, gate {uses_gate}, lag {lag_ms}, load {load}: {overload:?} {recovery:?}");
                println!("{summary}");
                let (min_answer_count, max_delay_ms) = match bottleneck {
                    Bottleneck::Scan => (18_000, 400 + lag_ms as u128 / 3),
                    Bottleneck::Link => (17_000, (700 + lag_ms as u128 / 3).min(800)),
                };
                let is_served =
                    overload.answer_count >= min_answer_count && overload.max_delay.as_millis() <= max_delay_ms;
                if !is_served || recovery.shed_count > 0 {
                    failures.push(summary);
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn clients_that_are_merely_farther_away_are_shed_briefly_if_new_and_otherwise_never() {
    for (uses_gate, max_shedding_ms) in [(false, 0), (true, 7000)] {
        let default_round_trip = Simulation::new(Bottleneck::Scan, uses_gate, 300).base_round_trip;
        for (first_round_trip, later_ms) in [(default_round_trip, 500), (Duration::from_millis(20), 400)] {
            let mut simulation = Simulation::new(Bottleneck::Scan, uses_gate, 300);
            simulation.base_round_trip = first_round_trip;
            simulation.run_load(0.5, 2000);
            simulation.base_round_trip = Duration::from_millis(later_ms);
            simulation.run_load(0.5, max_shedding_ms);
            assert_eq!(simulation.run_load(0.5, 5000).shed_count, 0, "gate {uses_gate}, from {first_round_trip:?}");
        }
    }
}

#[test]
fn shedding_ends_if_the_clients_that_remain_after_an_overload_are_farther_away() {
    for bottleneck in [Bottleneck::Scan, Bottleneck::Link] {
        for added_ms in (40..=400).step_by(30) {
            let mut simulation = Simulation::new(bottleneck, true, 150);
            simulation.run_load(0.5, 2000);
            simulation.run_load(3.0, 3000);
            simulation.base_round_trip += Duration::from_millis(added_ms);
            simulation.run_load(3.0, 20_000);
            simulation.run_load(0.8, 7000);
            assert_eq!(simulation.run_load(0.8, 2000).shed_count, 0, "{bottleneck:?}, {added_ms} ms");
        }
    }
}

#[test]
fn nearby_client_that_leaves_causes_no_shedding_of_distant_ones() {
    let mut simulation = Simulation::new(Bottleneck::Scan, true, 900);
    for _ in 0..20 {
        assert_eq!(simulation.run_load(0.5, 1000).shed_count, 0);
        simulation.controller.record_round_trip(ClientId::from_name(0), Duration::ZERO, None, simulation.now);
    }
}

#[test]
fn long_run_queue_causes_shedding_but_one_pause_does_not() {
    for (delays_ms, expected) in [([100; 10], true), ([0, 0, 0, 0, 0, 0, 0, 0, 900, 0], false)] {
        let mut now = Instant::now();
        let mut controller = LoadController::new(LoadController::DEFAULT_MAX_DELAY, now);
        for delay in delays_ms.map(Duration::from_millis) {
            (0..100).for_each(|_| controller.record_query(u8::MAX, GateFraction(None), Duration::ZERO, now));
            (0..10).for_each(|_| controller.record_answer(now));
            now += Duration::from_millis(50) + delay;
            controller.record_run_queue_delay(delay, now);
        }
        assert_eq!(controller.get_admitted_fraction(now) < 1.0, expected, "{delays_ms:?}");
    }
}

#[test]
fn a_grace_period_covers_a_brief_delay_at_a_served_rate_but_no_surge_or_lasting_delay() {
    for (load, delay_ms, delay_duration_ms, expects_shedding) in
        [(1, 1000, 400, false), (2, 500, 400, false), (3, 500, 700, false), (1, 500, 1500, true), (3, 1000, 400, true)]
    {
        let mut now = Instant::now();
        let mut controller = LoadController::new(LoadController::DEFAULT_MAX_DELAY, now);
        controller.set_grace_period(Duration::from_secs(1));
        let mut run_load = |connections_per_ms, delay_ms, duration_ms| {
            let fractions = (0..duration_ms).map(|_| {
                now += Duration::from_millis(1);
                (0..connections_per_ms).for_each(|_| _ = controller.admit_connection(SystemTime::UNIX_EPOCH, now));
                controller.record_query(0, GateFraction(Some(1.0)), Duration::from_millis(delay_ms), now);
                controller.record_answer(now);
                controller.get_admitted_fraction(now)
            });
            fractions.fold(1.0, f64::min)
        };
        run_load(1, 0, 3000);
        let min_fraction = run_load(load, delay_ms, delay_duration_ms).min(run_load(1, 0, 1000));
        assert_eq!(min_fraction < 1.0, expects_shedding, "load {load}, {delay_ms} ms for {delay_duration_ms} ms");
    }
}

#[test]
fn a_pause_of_the_process_extends_the_grace_period_by_its_duration_up_to_a_bound() {
    for (grace_seconds, pause_seconds, expected_seconds) in [(1, 2, 3), (1, 60, 6), (0, 2, 0)] {
        let start = Instant::now();
        let mut controller = LoadController::new(LoadController::DEFAULT_MAX_DELAY, start);
        controller.set_grace_period(Duration::from_secs(grace_seconds));
        let resumed_at = start + Duration::from_secs(pause_seconds);
        let shedding_time_ms = (0..10_000).find(|&time_ms| {
            let now = resumed_at + Duration::from_millis(time_ms);
            controller.admit_connection(SystemTime::UNIX_EPOCH, now);
            controller.record_query(0, GateFraction(Some(1.0)), Duration::from_millis(500), now);
            controller.get_admitted_fraction(now) < 1.0
        });
        assert_eq!(shedding_time_ms.map(|time_ms| time_ms / 1000), Some(expected_seconds));
    }
}

#[test]
fn hard_limit_sheds_the_lowest_priorities_as_the_delay_or_the_load_grows() {
    let controller = LoadController::new(Duration::from_millis(400), Instant::now());
    for (delay_ms, load, expected) in [(0, 0.0, 0), (400, 1.0, 0), (800, 0.0, 192), (0, 2.0, 192), (1600, 2.0, 240)] {
        let is_admitted =
            |&priority: &u8| controller.is_within_hard_limit(priority, Duration::from_millis(delay_ms), load);
        assert_eq!((0..=u8::MAX).find(is_admitted), Some(expected));
    }
}

#[test]
fn state_stays_finite_after_any_input_and_shedding_ends_within_ten_seconds() {
    for seed in 0..200 {
        let (mut rng, mut now) = (StdRng::seed_from_u64(seed), Instant::now());
        let mut controller = LoadController::new(Duration::from_millis([1, 400, 400][seed as usize % 3]), now);
        // Each phase has its own mix of events, so that some rates are zero for a while.
        for _ in 0..10 {
            let (event_mask, max_step_us) = (rng.random::<u8>(), 10u64.pow(rng.random_range(2..7)));
            let max_delay_us = 10u64.pow(rng.random_range(0..19));
            for _ in 0..200 {
                now += Duration::from_micros(rng.random_range(..max_step_us));
                let delay = Duration::from_micros(rng.random_range(max_delay_us / 2..=max_delay_us));
                let gate_fraction = GateFraction(rng.random::<bool>().then_some(controller.admitted_fraction));
                let client = ClientId::from_name(rng.random::<u8>());
                match event_mask & 1 << rng.random_range(0..8) {
                    1 => controller.record_query(rng.random(), gate_fraction, delay, now),
                    2 => controller.record_further_query(controller.admitted_fraction, now),
                    4 => controller.record_egress_delay(delay, now),
                    8 => controller.record_answer(now),
                    16 => _ = controller.admit_connection(SystemTime::UNIX_EPOCH + delay, now),
                    32 => _ = controller.admit_handshake(delay, now),
                    64 => controller.record_round_trip(client, delay, gate_fraction.0.map(|_| Duration::ZERO), now),
                    128 => controller.record_run_queue_delay(delay, now),
                    _ => {}
                }
                let fraction = controller.get_admitted_fraction(now);
                let capacity = controller.capacity.as_ref().map_or(0.0, |capacity| capacity.answers_per_tick);
                assert!((MIN_FRACTION..=1.0).contains(&fraction), "seed {seed}: fraction {fraction}");
                assert!((capacity + controller.peak_rate + controller.unshed_rank).is_finite(), "seed {seed}");
                assert!(controller.is_within_hard_limit(u8::MAX, delay, 0.0), "seed {seed}");
            }
        }
        // Ten new readers a second then find every queue empty.
        for index in 0..100 {
            now += Duration::from_millis(100);
            controller.record_egress_delay(Duration::ZERO, now);
            controller.record_run_queue_delay(Duration::ZERO, now);
            if let Some(fraction) = controller.admit_connection(SystemTime::UNIX_EPOCH + index * TICK_DURATION, now) {
                controller.record_query(rng.random(), GateFraction(Some(fraction)), Duration::ZERO, now);
                controller.record_answer(now);
            }
        }
        assert_eq!(controller.get_admitted_fraction(now), 1.0, "seed {seed}");
    }
}
