//! The threads that handle connections, which share the cores with the scan threads.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Runtime};

use crate::local::LocalShard;

const SCAN_THREADS_PER_IO_THREAD: u32 = 4;
/// An I/O thread that runs out of work sleeps for this fraction of the scan backlog before it polls again.
const POLL_DELAY_DIVISOR: u32 = 8;
const MAX_POLL_DELAY: Duration = Duration::from_millis(16);

/// Under load, a wake-up for every message costs more than the message, and it evicts a scan thread's cache. The
/// poll delay makes each wake-up handle many messages. It is zero when no query is in progress.
pub(crate) fn create_io_runtime(scan_thread_count: u32, local: Arc<LocalShard>) -> Result<Runtime> {
    let thread_count = scan_thread_count.div_ceil(SCAN_THREADS_PER_IO_THREAD) as usize;
    let mut builder = if thread_count == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    let get_poll_delay = move || MAX_POLL_DELAY.min(local.get_backlog().estimate_scan_time() / POLL_DELAY_DIVISOR);
    builder.on_thread_park(move || std::thread::sleep(get_poll_delay()));
    builder.worker_threads(thread_count).enable_all().build().context("cannot start the async runtime")
}
