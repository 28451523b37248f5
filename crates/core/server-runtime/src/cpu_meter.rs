//! Tells a process that lacks CPU time for its own work from one whose cores other processes take. It reads no clock.

use std::time::Duration;

/// The time constant of the mean. A burst of connections is over sooner.
const SMOOTHING_DURATION: Duration = Duration::from_millis(500);
const SATURATED_UTILIZATION: f64 = 0.8;

pub(crate) struct CpuMeter {
    thread_count: usize,
    cpu_time: Duration,
    utilization: f64,
}

impl CpuMeter {
    pub fn new(thread_count: usize, cpu_time: Duration) -> Self {
        Self { thread_count, cpu_time, utilization: 0.0 }
    }

    /// Records the process's total `cpu_time`, `interval` after the previous sample. Returns whether its threads are saturated.
    pub fn record_sample(&mut self, cpu_time: Duration, interval: Duration) -> bool {
        let used_time = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let sample = used_time.div_duration_f64(interval.max(Duration::from_millis(1))) / self.thread_count as f64;
        let decay = (-interval.div_duration_f64(SMOOTHING_DURATION)).exp();
        self.utilization = self.utilization * decay + sample * (1.0 - decay);
        self.utilization >= SATURATED_UTILIZATION
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lasting_use_of_most_threads_is_saturation() {
        let (mut meter, mut cpu_time) = (CpuMeter::new(4, Duration::ZERO), Duration::ZERO);
        let interval = Duration::from_millis(25);
        let mut run_threads = |busy_count: u32, sample_count| {
            let samples = (0..sample_count).map(|_| {
                cpu_time += interval * busy_count;
                meter.record_sample(cpu_time, interval)
            });
            samples.fold(false, |_, is_saturated| is_saturated)
        };
        assert_eq!(
            [(2, 100), (4, 10), (4, 40), (3, 100)].map(|(busy, samples)| run_threads(busy, samples)),
            [false, false, true, false]
        );
    }
}
