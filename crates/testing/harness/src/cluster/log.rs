//! One file that interleaves the harness's actions with every node's output.

use std::fmt::Display;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::sync::OnceLock;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tpir_bench::load::Clock;

pub struct EventLog {
    file: File,
    clock: OnceLock<Clock>,
    /// Each is notified of the next line that contains its pattern.
    waiters: Mutex<Vec<(&'static str, oneshot::Sender<()>)>>,
}

impl EventLog {
    pub fn create(path: &Path) -> std::io::Result<Self> {
        Ok(Self {
            file: File::options().create(true).append(true).open(path)?,
            clock: OnceLock::new(),
            waiters: Mutex::default(),
        })
    }

    /// From now on, lines carry the same times as the history.
    pub fn set_clock(&self, clock: Clock) {
        self.clock.get_or_init(|| clock);
    }

    /// Returns 0 until the clock is set.
    pub fn get_time_us(&self) -> u64 {
        self.clock.get().map_or(0, Clock::get_time_us)
    }

    /// Returns once a later line contains `pattern`.
    pub async fn wait_for_line(&self, pattern: &'static str) {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push((pattern, sender));
        receiver.await.expect("the log holds the sender");
    }

    pub fn write_line(&self, source: &str, message: impl Display) {
        let seconds = self.get_time_us() as f64 / 1e6;
        let line = format!("{seconds:8.3} {source:<13} {message}\n");
        // The log only helps diagnosis, so a failed write does not end the run.
        _ = (&self.file).write_all(line.as_bytes());
        for (_, waiter) in self.waiters.lock().extract_if(.., |(pattern, _)| line.contains(*pattern)) {
            _ = waiter.send(());
        }
    }
}
