//! Decides when a stripe's next step is due, and measures what a query costs. It reads no clock.
//!
//! Unpaced, a circular scan is always busy, because it reads the whole matrix for however few queries it has. Paced,
//! it collects larger batches, so its CPU use follows the load. `journal/load-control.md` has the measurements.

use std::time::{Duration, Instant};

use crate::query_cost::{MEMORY_BOUND_BATCH_COST, limit_cost_sample};

/// A matrix uses at most this fraction of the cores, unless its pass would then exceed the target duration.
const PACED_CPU_FRACTION: f64 = 0.1;
/// A pass may take this many times the target duration, rather than use more than `max_cpu_fraction` of the cores.
const MAX_PASS_EXTENSION: u32 = 3;
/// A pass takes at least this fraction of the target duration, so that a small matrix does not use that much.
const MIN_PASS_FRACTION: f64 = 0.1;
/// Idle time earns credit for up to this many target passes, so that occasional queries run at full speed.
const MAX_IDLE_CREDIT: u32 = 4;

/// One completed step of a stripe.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// The scanned fraction of the stripe's rows.
    pub row_fraction: f64,
    /// The sum of [`crate::Product::cost`] over the batch.
    pub batch_cost: usize,
    pub ends_pass: bool,
}

pub(crate) struct Pacer {
    target_pass_duration: Duration,
    cores_per_stripe: f64,
    max_cpu_fraction: f64,
    due_at: Instant,
    /// The time that this pass has spent running, or due and waiting for a thread. Pacing does not affect it.
    pass_busy_time: Duration,
    /// This pass's batch costs, weighted by their row fractions.
    pass_cost: f64,
    query_cost: Duration,
    /// The time that this pass, and the previous one, have spent running.
    pass_run_times: [Duration; 2],
}

impl Pacer {
    pub fn new(target_pass_duration: Duration, cores_per_stripe: f64, max_cpu_fraction: f64, now: Instant) -> Self {
        let (pass_busy_time, query_cost) = Default::default();
        Self {
            target_pass_duration,
            cores_per_stripe,
            max_cpu_fraction,
            due_at: now,
            pass_busy_time,
            pass_cost: 0.0,
            query_cost,
            pass_run_times: Default::default(),
        }
    }

    pub fn due_at(&self) -> Instant {
        self.due_at
    }

    /// Returns the time that one more binary query adds to an unpaced pass.
    pub fn query_cost(&self) -> Duration {
        self.query_cost
    }

    /// Returns the share of a thread with which a pass like the previous one takes the target duration.
    pub fn compute_thread_demand(&self) -> f64 {
        self.pass_run_times[1].div_duration_f64(self.target_pass_duration)
    }

    /// Records a step that could have started at `ready_at`, had a thread been free.
    pub fn record_step(&mut self, step: Step, ready_at: Instant, started_at: Instant, finished_at: Instant) {
        let target_interval = self.target_pass_duration.mul_f64(step.row_fraction);
        let busy_interval = (finished_at - started_at).div_f64(self.cores_per_stripe);
        let interval = (busy_interval.div_f64(PACED_CPU_FRACTION))
            .clamp(target_interval.mul_f64(MIN_PASS_FRACTION), target_interval)
            .max(busy_interval.div_f64(self.max_cpu_fraction).min(MAX_PASS_EXTENSION * target_interval));
        let earliest_due_at = finished_at.checked_sub(MAX_IDLE_CREDIT * self.target_pass_duration);
        self.due_at = self.due_at.max(earliest_due_at.unwrap_or(self.due_at)) + interval;

        self.pass_run_times[0] += finished_at - started_at;
        if step.ends_pass {
            self.pass_run_times = [Duration::ZERO, self.pass_run_times[0]];
        }
        self.pass_busy_time += finished_at - ready_at;
        self.pass_cost += step.row_fraction * step.batch_cost.max(MEMORY_BOUND_BATCH_COST) as f64;
        if step.ends_pass && self.pass_cost > 0.0 {
            let sample = std::mem::take(&mut self.pass_busy_time).div_f64(std::mem::take(&mut self.pass_cost));
            self.query_cost = limit_cost_sample(self.query_cost, sample);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_COUNT: u32 = 10;

    /// One stripe on a core of its own, with a target pass of 80 ms.
    struct Simulation {
        pacer: Pacer,
        now: Instant,
    }

    impl Simulation {
        fn new(max_cpu_fraction: f64) -> Self {
            let start = Instant::now();
            Self {
                pacer: Pacer::new(Duration::from_millis(80), 1.0, max_cpu_fraction, start),
                now: start + Duration::from_secs(60),
            }
        }

        /// Returns the duration in ms of a pass that needs `cpu_ms`.
        fn run_pass(&mut self, cpu_ms: u64, batch_cost: usize) -> u64 {
            let pass_started_at = self.now;
            for index in 1..=STEP_COUNT {
                let step =
                    Step { row_fraction: 1.0 / f64::from(STEP_COUNT), batch_cost, ends_pass: index == STEP_COUNT };
                let started_at = self.now.max(self.pacer.due_at());
                self.now = started_at + Duration::from_millis(cpu_ms) / STEP_COUNT;
                self.pacer.record_step(step, started_at, started_at, self.now);
            }
            ((self.now - pass_started_at).as_secs_f64() * 1e3).round() as u64
        }
    }

    #[test]
    fn a_lone_pass_runs_at_once_and_continuous_ones_are_paced_up_to_the_target() {
        let dedicated = [(1, 10), (4, 40), (10, 80), (79, 80), (200, 200)].map(|case| (1.0, case));
        let shared = [(4, 40), (30, 80), (50, 100), (150, 240), (300, 300)].map(|case| (0.5, case));
        for (max_cpu_fraction, (cpu_ms, expected_ms)) in dedicated.into_iter().chain(shared) {
            let mut simulation = Simulation::new(max_cpu_fraction);
            assert_eq!(simulation.run_pass(cpu_ms, 1), cpu_ms);
            assert_eq!((0..400).map(|_| simulation.run_pass(cpu_ms, 1)).last(), Some(expected_ms));
        }
    }

    #[test]
    fn the_thread_demand_is_that_of_the_previous_pass_without_its_pacing() {
        let mut simulation = Simulation::new(1.0);
        for (cpu_ms, expected_demand) in [(40, 0.5), (320, 4.0), (10, 0.125)] {
            simulation.run_pass(cpu_ms, 1);
            assert_eq!(simulation.pacer.compute_thread_demand(), expected_demand);
        }
    }

    #[test]
    fn the_query_cost_excludes_pacing_and_follows_a_pause_only_briefly() {
        let mut simulation = Simulation::new(1.0);
        for (cpu_ms, batch_cost, expected_us) in
            [(16, 1, 125), (30, 300, 100), (30, 300, 100), (2030, 300, 200), (30, 300, 100), (400, 4000, 100)]
        {
            simulation.run_pass(cpu_ms, batch_cost);
            assert_eq!((simulation.pacer.query_cost().as_secs_f64() * 1e6).round() as u64, expected_us);
        }
    }
}
