//! Simultaneous timing on several threads.

use std::{
    sync::{Barrier, Mutex},
    time::Instant,
};

use rustix::time::{ClockId, clock_gettime};

pub struct Timer {
    barrier: Barrier,
    rates: Mutex<Vec<f64>>,
}

impl Timer {
    pub fn new(thread_count: usize) -> Self {
        Self { barrier: Barrier::new(thread_count), rates: Mutex::default() }
    }

    /// Repeats `run_work`, which returns the amount of work it did, for at least `seconds`. Returns the work per second
    /// of CPU time, averaged over the threads, all of which must call this method.
    pub fn measure_rate(&self, seconds: f64, mut run_work: impl FnMut() -> usize) -> f64 {
        if self.barrier.wait().is_leader() {
            self.rates.lock().unwrap().clear();
        }
        self.barrier.wait();
        let (start, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
        let mut work = run_work();
        while start.elapsed().as_secs_f64() < seconds {
            work += run_work();
        }
        let rate = work as f64 / (get_cpu_seconds() - start_cpu_seconds);
        self.rates.lock().unwrap().push(rate);
        self.barrier.wait();
        let rates = self.rates.lock().unwrap();
        rates.iter().sum::<f64>() / rates.len() as f64
    }
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}
