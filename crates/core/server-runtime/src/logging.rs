//! Structured logs on standard error.

use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::{LogFormat, NodeConfig};

/// openraft warns about every failed RPC, many times a second while a replica is down.
const DEFAULT_LOG_FILTER: &str = "warn,tpir=info,openraft=error";

pub(crate) fn initialize_logging(config: &NodeConfig) -> Result<()> {
    let filter = config.log_filter.as_deref().unwrap_or(DEFAULT_LOG_FILTER);
    let targets: Targets = filter.parse().with_context(|| format!("invalid log_filter {filter:?}"))?;
    // Reporting a failed write would panic when standard error is on a full disk.
    let layer = tracing_subscriber::fmt::layer().with_writer(stderr).log_internal_errors(false);
    let layer = match config.log_format {
        LogFormat::Json => layer.json().flatten_event(true).with_current_span(false).with_span_list(false).boxed(),
        LogFormat::Text => layer.with_ansi(stderr().is_terminal()).boxed(),
    };
    // Several nodes in one process share the first subscriber.
    let _ = tracing_subscriber::registry().with(layer).with(targets).try_init();
    Ok(())
}
