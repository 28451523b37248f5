//! Threads for the work of a relayout, which must yield to lookups where nodes share a host. `journal/relayout.md` has
//! the measurements behind each constant.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::LazyLock;
use std::time::Duration;

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder};
use tokio::sync::oneshot;

use crate::run_blocking;

/// A third of a scan thread's weight, because every node of a host transfers a draft at the same time.
const TRANSFER_THREAD_NICENESS: i32 = 10;
/// A step pauses for this multiple of the time in which it waited for a core.
const PAUSE_FACTOR: u32 = 4;
/// Keeps a transfer on a saturated host within its timeouts.
const MAX_PAUSE: Duration = Duration::from_millis(250);

/// `None` if its threads could not be started.
static TRANSFER_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let pool = create_background_pool(TRANSFER_THREAD_NICENESS);
    pool.inspect_err(|error| tracing::warn!(%error, "drafts are transferred at normal CPU priority")).ok()
});

/// The CPU priority of the transfer of a whole table.
#[derive(Clone, Copy)]
pub enum TransferPriority {
    /// For the current table, without which the receiver cannot serve.
    Normal,
    /// For a draft. The transfer slows down only while other threads compete for its cores.
    Background,
}

impl TransferPriority {
    /// Like [`run_blocking`]. Parallel iterators within `step` have this priority too.
    pub async fn run_step<T: Send + 'static>(self, step: impl FnOnce() -> T + Send + 'static) -> T {
        if let Self::Background = self
            && let Some(pool) = &*TRANSFER_POOL
        {
            let (sender, receiver) = oneshot::channel();
            pool.spawn(move || drop(sender.send(catch_unwind(AssertUnwindSafe(|| run_paced_step(step))))));
            return receiver.await.expect("the pool runs every step").unwrap_or_else(|panic| resume_unwind(panic));
        }
        run_blocking(step).await
    }
}

/// Returns a pool with one thread for every two cores. Each thread adds `niceness` to its own.
pub fn create_background_pool(niceness: i32) -> Result<ThreadPool, ThreadPoolBuildError> {
    ThreadPoolBuilder::new()
        .num_threads(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2))
        .thread_name(|_| "background".into())
        // Elsewhere than on Linux, niceness belongs to the whole process. A failure only costs latency.
        .start_handler(move |_| _ = cfg!(target_os = "linux").then(|| rustix::process::nice(niceness)))
        .build()
}

/// Niceness does not cover what a step costs other threads: TLS at both ends, and a scan thread's page faults.
fn run_paced_step<T>(step: impl FnOnce() -> T) -> T {
    let initial_wait = read_run_queue_wait().unwrap_or_default();
    let output = step();
    let wait = read_run_queue_wait().unwrap_or_default().saturating_sub(initial_wait);
    std::thread::sleep((wait * PAUSE_FACTOR).min(MAX_PAUSE));
    output
}

/// Returns the total time in which this thread was runnable but had no core. Only Linux reports it.
fn read_run_queue_wait() -> Option<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    statistics.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn only_background_steps_and_their_parallel_work_have_a_lower_priority() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let initial_niceness = get_niceness();
        let expected = (initial_niceness + TRANSFER_THREAD_NICENESS).min(19);
        for actual in TransferPriority::Background.run_step(move || rayon::broadcast(|_| get_niceness())).await {
            assert_eq!(actual, expected);
        }
        assert_eq!(TransferPriority::Normal.run_step(get_niceness).await, initial_niceness);
    }

    #[tokio::test]
    #[should_panic(expected = "the step failed")]
    async fn a_panic_in_a_background_step_reaches_the_caller() {
        TransferPriority::Background.run_step(|| panic!("the step failed")).await
    }
}
