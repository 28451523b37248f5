//! Structured logs on standard error. One thread writes them, so a hung disk or a full pipe blocks no other.

use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::{LogFormat, NodeConfig};

/// openraft warns about every failed RPC, many times a second while a replica is down.
const DEFAULT_LOG_FILTER: &str = "warn,tpir=info,openraft=error";
/// Further lines are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Waits up to a second for the queued lines to be written. Later lines are dropped.
pub fn flush_logs() {
    drop(WRITER_GUARD.lock().take());
}

pub(crate) fn initialize_logging(config: &NodeConfig) -> Result<()> {
    let filter = config.log_filter.as_deref().unwrap_or(DEFAULT_LOG_FILTER);
    let targets: Targets = filter.parse().with_context(|| format!("invalid log_filter {filter:?}"))?;
    let (writer, guard) = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT).finish(stderr());
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
    let layer = match config.log_format {
        LogFormat::Json => layer.json().flatten_event(true).with_current_span(false).with_span_list(false).boxed(),
        LogFormat::Text => layer.with_ansi(stderr().is_terminal()).boxed(),
    };
    // Several nodes in one process share the first subscriber.
    if tracing_subscriber::registry().with(layer).with(targets).try_init().is_ok() {
        *WRITER_GUARD.lock() = Some(guard);
    }
    Ok(())
}
