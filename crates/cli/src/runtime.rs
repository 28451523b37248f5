//! Process-wide resources.

use std::process::ExitCode;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tpir_server_runtime::{flush_logs, install_panic_hook};

use crate::exit_code;

/// A table of this size takes 1 MiB of kernel memory.
const MAX_RESERVED_DESCRIPTOR_COUNT: u64 = 1 << 17;

/// Runs `future` on a new runtime with one thread for each core, or `TOKIO_WORKER_THREADS` threads.
pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    block_on_runtime(&mut Builder::new_multi_thread(), future)
}

/// Runs `future` on a new runtime with `thread_count` threads, or `TOKIO_WORKER_THREADS` threads.
pub fn block_on_threads<T>(thread_count: usize, future: impl Future<Output = Result<T>>) -> Result<T> {
    match thread_count {
        _ if std::env::var_os("TOKIO_WORKER_THREADS").is_some() => block_on(future),
        1 => block_on_runtime(&mut Builder::new_current_thread(), future),
        _ => block_on_runtime(Builder::new_multi_thread().worker_threads(thread_count), future),
    }
}

fn block_on_runtime<T>(builder: &mut Builder, future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = builder.enable_all().build().context("cannot start the async runtime")?;
    let result = runtime.block_on(future);
    // Dropping the runtime would wait for blocking tasks, such as a snapshot transfer. Stores tolerate interruption.
    runtime.shutdown_background();
    result
}

/// Runs `serve` and reports its error or panic, without waiting more than a second for standard error.
pub fn run_as_server(serve: impl FnOnce() -> Result<()>) -> ExitCode {
    install_panic_hook();
    let (message, code) = match serve() {
        Ok(()) => (String::new(), ExitCode::SUCCESS),
        Err(error) => (format!("error: {error:#}\n"), exit_code::USAGE.into()),
    };
    flush_logs(&message);
    code
}

/// Raises the soft limit on file descriptors to the hard limit. Each connection uses one.
pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // If this fails, a server that later exhausts the limit logs that.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Grows the file descriptor table to its working size. Call it before any thread starts: once Linux shares the table
/// between threads, each doubling blocks every thread that opens a socket for an RCU grace period.
pub fn reserve_file_descriptors() {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(MAX_RESERVED_DESCRIPTOR_COUNT);
    // The table keeps its size when the duplicate closes. A failure leaves it to grow on demand.
    let _ = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), limit as i32 - 1);
}
