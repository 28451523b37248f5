//! Lookup threads. Each has a single-threaded runtime, so it records its clients' lookups in order of return.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio_util::task::TaskTracker;
use tpir_client::Client;

use super::visits::run_visit;
use super::{Clock, ScheduledLookup};
use crate::history::Lookup;

/// A lookup returns on five answers. The last two get this long to arrive, so that their bytes are counted.
const LAST_REPLY_DELAY: Duration = Duration::from_millis(200);
/// With the default thread count, the poll delay is about a sixteenth of the mean latency, once that exceeds 35 ms.
const POLL_DELAY_PER_LOOKUP: Duration = Duration::from_micros(70);
const MIN_LOOKUP_COUNT_FOR_POLL_DELAY: usize = 32;
const MAX_POLL_DELAY: Duration = Duration::from_millis(10);

pub(super) struct Worker {
    pub index: usize,
    clock: Clock,
    tasks: TaskTracker,
    lookups: Arc<Mutex<Vec<Lookup>>>,
}

impl Worker {
    /// Starts `lookup` and does not wait for it, which keeps the load open loop.
    pub fn spawn_lookup(&self, client: Client, lookup: ScheduledLookup) {
        let clock = self.clock;
        self.spawn_operation(async move { lookup.run_lookup(&client, clock).await });
    }

    /// Like [`Self::spawn_lookup`], with a search for `title` first.
    pub fn spawn_visit(&self, client: Client, lookup: ScheduledLookup, title: String) {
        let clock = self.clock;
        self.spawn_operation(async move { run_visit(lookup, &title, &client, clock).await });
    }

    pub fn spawn_operation(&self, operation: impl Future<Output = Lookup> + Send + 'static) {
        let lookups = self.lookups.clone();
        self.tasks.spawn(async move {
            let lookup = operation.await;
            lookups.lock().push(lookup);
        });
    }
}

/// Under load, the thread sleeps when it runs out of work, so that one wake-up handles many
/// replies. The delay is part of the reported latency; see `journal/io-cost.md`.
fn create_runtime(lookup_tasks: TaskTracker) -> std::io::Result<Runtime> {
    let delay_poll = move || {
        if lookup_tasks.len() >= MIN_LOOKUP_COUNT_FOR_POLL_DELAY {
            std::thread::sleep(MAX_POLL_DELAY.min(POLL_DELAY_PER_LOOKUP * lookup_tasks.len() as u32));
        }
    };
    Builder::new_current_thread().on_thread_park(delay_poll).enable_all().build()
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
            let tasks = TaskTracker::new();
            create_runtime(tasks.clone())?.block_on(async {
                let worker = Worker { index, clock, tasks, lookups: Arc::default() };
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
