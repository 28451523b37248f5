//! Measuring reads that hang without an error.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Holds the start of each unfinished read.
#[derive(Debug, Default)]
pub(crate) struct ReadTimer(Mutex<Vec<Instant>>);

impl ReadTimer {
    pub fn run_read<T>(&self, read: impl FnOnce() -> T) -> T {
        let started_at = Instant::now();
        self.0.lock().push(started_at);
        scopeguard::defer! {
            let mut starts = self.0.lock();
            let index = starts.iter().position(|&start| start == started_at);
            starts.swap_remove(index.expect("every read has an entry"));
        }
        read()
    }

    pub fn measure_longest_read(&self) -> Duration {
        self.0.lock().iter().min().map_or(Duration::ZERO, Instant::elapsed)
    }
}
