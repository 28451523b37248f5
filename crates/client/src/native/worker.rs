//! Key-dependent work, kept off the threads that serve connections.

use std::time::Duration;

use tokio::task::{JoinError, spawn_blocking};
use tokio::time::sleep;

/// Starts `work` on the blocking pool, and returns its output no earlier than `min_duration` from now.
///
/// Work that ends in time wakes no task, so nothing on the caller's thread depends on its duration.
pub(super) fn run_off_thread<T: Send + 'static>(
    min_duration: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    let delay = sleep(min_duration);
    let task = spawn_blocking(work);
    async move {
        delay.await;
        match task.await.map_err(JoinError::try_into_panic) {
            Ok(output) => output,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and drops this future next.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
