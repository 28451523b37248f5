//! Detecting a disk that hangs without an error. See `journal/publisher-availability.md`.
//!
//! Heartbeats need no disk, so Raft alone keeps such a replica as leader.

use std::convert::Infallible;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tpir_store::Store;

const PROBE_FILE_NAME: &str = "disk-probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// For a hang that affects only some files. Longer than [`PROBE_TIMEOUT`], since a version may have 256 MiB of rows.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(15);

/// Holds the deadline of each disk operation in progress. Clones share them.
#[derive(Clone, Default)]
pub struct DiskMonitor(Arc<Mutex<Vec<Instant>>>);

/// Ends the tracked operation when it is dropped.
pub struct OperationGuard {
    monitor: DiskMonitor,
    deadline: Instant,
}

impl DiskMonitor {
    /// Returns whether an operation is past its deadline.
    pub fn is_stalled(&self) -> bool {
        self.0.lock().iter().any(|&deadline| deadline < Instant::now())
    }

    pub fn track_write(&self) -> OperationGuard {
        self.track_operation(WRITE_TIMEOUT)
    }

    /// Fsyncs a file in `data_directory` repeatedly, so that an idle replica detects a hang too. A probe lasts until
    /// an attempt succeeds.
    pub async fn run_probes(&self, data_directory: &Path) -> Infallible {
        loop {
            let guard = self.track_operation(PROBE_TIMEOUT);
            while let Err(error) = write_probe(data_directory.join(PROBE_FILE_NAME)).await {
                tracing::warn!(%error, "cannot write {PROBE_FILE_NAME} in the data directory");
                sleep(PROBE_INTERVAL).await;
            }
            drop(guard);
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Tracks every write of `store` that an edit would wait for, such as a compaction's.
    pub async fn track_store_writes(&self, store: &Store) -> Infallible {
        loop {
            let (store, guard) = (store.clone(), self.track_write());
            let _ = spawn_blocking(move || store.wait_for_writes()).await;
            drop(guard);
            sleep(PROBE_INTERVAL).await;
        }
    }

    fn track_operation(&self, timeout: Duration) -> OperationGuard {
        let deadline = Instant::now() + timeout;
        self.0.lock().push(deadline);
        OperationGuard { monitor: self.clone(), deadline }
    }
}

impl Drop for OperationGuard {
    fn drop(&mut self) {
        let mut deadlines = self.monitor.0.lock();
        let index = deadlines.iter().position(|&deadline| deadline == self.deadline);
        deadlines.swap_remove(index.expect("every guard has an entry"));
    }
}

async fn write_probe(path: PathBuf) -> io::Result<()> {
    let write_file = move || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
        file.write_all(&[0])?;
        file.sync_data()
    };
    spawn_blocking(write_file).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_unfinished_write_past_its_timeout_is_a_stall() {
        let monitor = DiskMonitor::default();
        let [slow_write, fast_write] = [monitor.track_write(), monitor.track_write()];
        sleep(WRITE_TIMEOUT - PROBE_INTERVAL).await;
        drop(fast_write);
        assert!(!monitor.is_stalled());
        sleep(2 * PROBE_INTERVAL).await;
        assert!(monitor.is_stalled());
        drop(slow_write);
        assert!(!monitor.is_stalled());
    }
}
