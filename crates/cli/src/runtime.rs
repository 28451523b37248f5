//! Process-wide resources.

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Runs `future` on a new multi-threaded runtime, sized by `TOKIO_WORKER_THREADS` or else the core count.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new().context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    // Dropping the runtime would wait for blocking tasks, such as a snapshot transfer. Stores tolerate interruption.
    runtime.shutdown_background();
    result
}

/// Raises the soft limit on file descriptors to the hard limit. Each connection uses one.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this fails, a server that later exhausts the limit logs that.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}
