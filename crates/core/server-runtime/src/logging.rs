//! A node's standard error. One thread writes it, so a hung disk or a full pipe blocks no other, and delays no exit.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write, stderr};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use anyhow::{Context, Result};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::{LogFormat, NodeConfig};

/// openraft warns about every failed RPC, many times a second while a replica is down.
const DEFAULT_LOG_FILTER: &str = "warn,tpir=info,openraft=error";
/// Further log lines are dropped, but not the messages of [`flush_logs`].
const MAX_QUEUED_LINE_COUNT: usize = 16_384;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

/// The writing thread drops each `Sender` once it has written the bytes.
type QueueEntry = (Vec<u8>, Option<Sender<()>>);

static QUEUED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
static QUEUE: LazyLock<Sender<QueueEntry>> = LazyLock::new(|| {
    let (sender, receiver) = channel::<QueueEntry>();
    std::thread::spawn(move || {
        for (bytes, _completion) in receiver {
            // There is no other stream on which to report a failure.
            let _ = stderr().write_all(&bytes);
            QUEUED_LINE_COUNT.fetch_sub(1, Ordering::Relaxed);
        }
    });
    sender
});

/// Each write is one log line.
struct QueueWriter;

impl Write for QueueWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if QUEUED_LINE_COUNT.load(Ordering::Relaxed) < MAX_QUEUED_LINE_COUNT {
            enqueue_entry((line.to_vec(), None));
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn enqueue_entry(entry: QueueEntry) {
    QUEUED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
    let _ = QUEUE.send(entry);
}

/// Queues `message`, which may be empty, and waits up to a second until it and all earlier lines are written.
pub fn flush_logs(message: &str) {
    let (sender, completion) = channel();
    enqueue_entry((message.into(), Some(sender)));
    let _ = completion.recv_timeout(FLUSH_TIMEOUT);
}

/// Reports panics through [`flush_logs`]. The default hook would wait for standard error, and delay the abort forever.
pub fn install_panic_hook() {
    LazyLock::force(&QUEUE);
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
        let frames =
            if backtrace.status() == BacktraceStatus::Captured { backtrace.to_string() } else { String::new() };
        flush_logs(&format!("thread '{}' {panic}\n{frames}", thread.name().unwrap_or("<unnamed>")));
    }));
}

pub(crate) fn parse_log_filter(config: &NodeConfig) -> Result<Targets> {
    let filter = config.log_filter.as_deref().unwrap_or(DEFAULT_LOG_FILTER);
    filter.parse().with_context(|| format!("invalid log_filter {filter:?}"))
}

pub(crate) fn initialize_logging(config: &NodeConfig) -> Result<()> {
    let targets = parse_log_filter(config)?;
    let layer = tracing_subscriber::fmt::layer().with_writer(|| QueueWriter).log_internal_errors(false);
    let layer = match config.log_format {
        LogFormat::Json => layer.json().flatten_event(true).with_current_span(false).with_span_list(false).boxed(),
        LogFormat::Text => layer.with_ansi(stderr().is_terminal()).boxed(),
    };
    // Several nodes in one process share the first subscriber.
    let _ = tracing_subscriber::registry().with(layer).with(targets).try_init();
    Ok(())
}
