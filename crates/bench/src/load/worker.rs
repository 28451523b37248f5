//! Lookup threads. Each has a single-threaded runtime, so it records its clients' lookups in order of return.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;
use tpir_client::Client;

use super::{Clock, ScheduledLookup};
use crate::history::Lookup;

/// A lookup returns on five answers. The last two get this long to arrive, so that their bytes are counted.
const LAST_REPLY_DELAY: Duration = Duration::from_millis(200);

pub(super) struct Worker {
    pub index: usize,
    clock: Clock,
    tasks: TaskTracker,
    lookups: Arc<Mutex<Vec<Lookup>>>,
}

impl Worker {
    /// Starts `lookup` and does not wait for it, which keeps the load open loop.
    pub fn spawn_lookup(&self, client: Client, lookup: ScheduledLookup) {
        let (clock, lookups) = (self.clock, self.lookups.clone());
        self.tasks.spawn(async move {
            let lookup = lookup.perform(&client, clock).await;
            lookups.lock().push(lookup);
        });
    }
}

/// Runs `schedule_lookups` on each of `thread_count` threads and returns all lookups once they have finished.
pub(super) async fn run_workers(
    thread_count: usize,
    clock: Clock,
    schedule_lookups: impl AsyncFn(&Worker) -> Result<()> + Send + Sync + 'static,
) -> Result<Vec<Lookup>> {
    let schedule_lookups = Arc::new(schedule_lookups);
    let threads = (0..thread_count).map(|index| {
        let schedule_lookups = schedule_lookups.clone();
        tokio::task::spawn_blocking(move || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                let worker = Worker { index, clock, tasks: TaskTracker::new(), lookups: Arc::default() };
                schedule_lookups(&worker).await?;
                worker.tasks.close();
                worker.tasks.wait().await;
                tokio::time::sleep(LAST_REPLY_DELAY).await;
                anyhow::Ok(std::mem::take(&mut *worker.lookups.lock()))
            })
        })
    });
    let mut lookups = Vec::new();
    for thread in threads.collect::<Vec<_>>() {
        lookups.append(&mut thread.await??);
    }
    Ok(lookups)
}
