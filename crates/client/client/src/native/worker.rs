//! Work on the blocking pool, and the allowance for a suspended process.

use std::time::Duration;

use tokio::task::{JoinError, JoinHandle, spawn_blocking};
use tokio::time::sleep;

/// The least time for which a process is assumed to run between two suspensions.
const MIN_RUN_DURATION: Duration = Duration::from_millis(2);
const MAX_STALL_ALLOWANCE: Duration = Duration::from_secs(1);

/// Returns the time in which a process that is repeatedly suspended for `stall_duration` runs for `timeout`.
pub(super) fn extend_timeout(timeout: Duration, stall_duration: Duration) -> Duration {
    timeout + stall_duration.mul_f64(timeout.div_duration_f64(MIN_RUN_DURATION)).min(MAX_STALL_ALLOWANCE)
}

/// Runs `work` on the blocking pool, and returns its output after `min_duration` or, if it is late, when it ends.
pub(super) async fn run_with_margin<T: Send + 'static>(
    min_duration: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let task = spawn_blocking(work);
    sleep(min_duration).await;
    join_task(task).await
}

pub(super) async fn join_task<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops this future next.
        Err(Err(_)) => std::future::pending().await,
    }
}
