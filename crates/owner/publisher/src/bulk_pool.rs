//! The threads for bulk work. In the global pool, a single edit's parallel iterators would wait until that work ends.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

/// That of a scan thread, so that lookups on the same host cannot starve an import.
const THREAD_NICENESS: i32 = 5;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new()
        .thread_name(|_| "bulk".into())
        // Elsewhere than on Linux, niceness belongs to the whole process. A failure only costs latency.
        .start_handler(|_| _ = cfg!(target_os = "linux").then(|| rustix::process::nice(THREAD_NICENESS)))
        .build()
        .expect("cannot start the threads for bulk requests")
});

/// Parallel iterators within `task` use this pool too.
pub fn spawn_in_bulk_pool(task: impl FnOnce() + Send + 'static) {
    POOL.spawn(task);
}

/// Like [`spawn_in_bulk_pool`], and returns the output. `task` runs even if the future is never polled.
pub fn run_in_bulk_pool<T: Send + 'static>(task: impl FnOnce() -> T + Send + 'static) -> impl Future<Output = T> {
    let (sender, receiver) = oneshot::channel();
    spawn_in_bulk_pool(move || drop(sender.send(catch_unwind(AssertUnwindSafe(task)))));
    async { receiver.await.expect("the pool runs every task").unwrap_or_else(|panic| resume_unwind(panic)) }
}

/// Like [`run_in_bulk_pool`], for a thread that may block.
pub fn block_on_bulk_pool<T: Send>(task: impl FnOnce() -> T + Send) -> T {
    POOL.install(task)
}
