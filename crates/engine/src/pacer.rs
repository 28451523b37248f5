//! Limits the scan's CPU use on a host that it shares with other servers.
//!
//! Unpaced, a circular scan is always busy: a server on a fast core spends it on small batches, while one on a slow
//! core falls behind. Paced, it leaves that time to the others. `journal/scan-pacing.md` has the measurements.

use std::time::{Duration, Instant};

/// With fewer queries in progress the host is probably idle, so every thread runs at once.
const MIN_PACED_QUERY_COUNT: usize = 8;
/// The part of its cores that a server normally uses. The rest is for other processes and for servers that lag.
const TARGET_CPU_FRACTION: f64 = 0.67;
/// A step counts as at most this multiple of its duration, since delaying a cheap scan frees no CPU time.
const MAX_CPU_TIME_FACTOR: u32 = 2;
/// A scan that is this far behind its schedule uses twice as many threads.
const EXTRA_THREAD_LAG: Duration = Duration::from_millis(15);
/// A scan does not make up for more lost time than this.
const MAX_LAG: Duration = Duration::from_millis(50);

/// One completed step of a stripe.
#[derive(Clone, Copy)]
pub(crate) struct StepUsage {
    pub duration: Duration,
    /// Of the whole process, since the previous step of any stripe.
    pub cpu_time: Duration,
    /// The scanned fraction of the server's matrix.
    pub pass_fraction: f64,
    /// The number of queries in progress after the step.
    pub query_count: usize,
}

/// What the threads may do until the next step completes.
#[derive(Clone, Copy)]
pub(crate) struct Schedule {
    pub next_step_at: Instant,
    pub thread_count: u32,
}

impl Schedule {
    pub fn unlimited(now: Instant) -> Self {
        Self { next_step_at: now, thread_count: u32::MAX }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Pacer {
    pub core_share: f64,
    /// The scan exceeds its share rather than let a pass take longer than this.
    pub max_pass_duration: Duration,
}

impl Pacer {
    pub(crate) fn advance_schedule(self, schedule: Schedule, step: StepUsage, now: Instant) -> Schedule {
        if step.query_count < MIN_PACED_QUERY_COUNT {
            return Schedule::unlimited(now);
        }
        let core_count = self.core_share * TARGET_CPU_FRACTION;
        let cpu_time = step.cpu_time.min(step.duration * MAX_CPU_TIME_FACTOR);
        let interval = cpu_time.div_f64(core_count).min(self.max_pass_duration.mul_f64(step.pass_fraction));
        let next_step_at = schedule.next_step_at + interval;
        let lag = now.saturating_duration_since(next_step_at);
        Schedule {
            next_step_at: next_step_at + lag.saturating_sub(MAX_LAG),
            thread_count: (core_count.ceil() * if lag > EXTRA_THREAD_LAG { 2.0 } else { 1.0 }) as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Simulates a pass of ten steps on one thread. Returns its duration in ms and the final thread count.
    fn simulate_pass(cpu_ms: u64, query_count: usize, initial_lag: Duration) -> (u64, u32) {
        let pacer = Pacer { core_share: 0.6 / TARGET_CPU_FRACTION, max_pass_duration: Duration::from_millis(150) };
        let duration = Duration::from_millis(cpu_ms) / 10;
        let step = StepUsage { duration, cpu_time: duration, pass_fraction: 0.1, query_count };
        let mut schedule = Schedule::unlimited(Instant::now());
        let started_at = schedule.next_step_at + initial_lag;
        let mut now = started_at;
        for _ in 0..10 {
            now += step.cpu_time;
            schedule = pacer.advance_schedule(schedule, step, now);
            now = now.max(schedule.next_step_at);
        }
        (((now - started_at).as_secs_f64() * 1e3).round() as u64, schedule.thread_count)
    }

    #[test]
    fn a_pass_stays_within_the_share_until_it_would_exceed_the_maximum_duration() {
        for (cpu_ms, expected) in [(6, (10, 1)), (60, (100, 1)), (120, (150, 1)), (200, (200, 2))] {
            assert_eq!(simulate_pass(cpu_ms, 100, Duration::ZERO), expected);
        }
    }

    #[test]
    fn a_small_batch_is_not_paced() {
        assert_eq!(simulate_pass(60, 1, Duration::ZERO), (60, u32::MAX));
    }

    #[test]
    fn busy_connections_do_not_delay_a_cheap_scan() {
        let pacer = Pacer { core_share: 1.0, max_pass_duration: Duration::from_millis(150) };
        let (duration, cpu_time, now) = (Duration::from_micros(100), Duration::from_secs(1), Instant::now());
        let step = StepUsage { duration, cpu_time, pass_fraction: 1.0, query_count: 100 };
        assert!(pacer.advance_schedule(Schedule::unlimited(now), step, now).next_step_at < now + 4 * duration);
    }

    #[test]
    fn a_long_pause_gives_bounded_credit() {
        assert_eq!(simulate_pass(90, 100, Duration::from_secs(60)), (94, 1));
    }
}
