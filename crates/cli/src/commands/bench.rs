//! `tpir bench`: generates load, checks every answer and reports.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{ArgGroup, Args};
use tpir_bench::load::{Generator, LoadOptions, Trace};
use tpir_files::load_config;

use super::check::ReportArguments;
use crate::runtime;

/// The conventional exit code after SIGINT.
const INTERRUPTED: i32 = 130;

#[derive(Args)]
#[command(group(ArgGroup::new("workload").required(true).args(["rates", "trace"])))]
pub struct Arguments {
    /// Client configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Editor configuration, for listing the table and for edits
    #[arg(long, value_name = "FILE")]
    editor_config: PathBuf,
    /// Replay this JSON Lines trace instead of generating load. Its edits stay in the table
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// JSON Lines file of the records that the table holds before the trace [default: the publisher's listing]
    #[arg(long, value_name = "FILE", conflicts_with = "rates")]
    table: Option<PathBuf>,
    /// Write every operation to this file for `tpir check`; a name ending in .gz is compressed [default: a temporary
    /// file, only after a violation]
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    #[command(flatten)]
    load: LoadOptions,
    #[command(flatten)]
    report: ReportArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (client_config, editor_config) = (load_config(&arguments.config)?, load_config(&arguments.editor_config)?);
    let trace = arguments.trace.map(|path| Trace::load(&path, arguments.table.as_deref())).transpose()?;
    if let Some(path) = &arguments.history {
        // Reports an unwritable path before the run instead of after it.
        let file = std::fs::File::options().create(true).append(true).open(path);
        file.with_context(|| format!("cannot write history {}", path.display()))?;
    }
    let history = runtime::block_on(async {
        let generator = Generator::prepare(&client_config, &editor_config, arguments.load, None).await?;
        let stop_token = generator.stop_token().clone();
        tokio::spawn(async move {
            while tokio::signal::ctrl_c().await.is_ok() {
                if stop_token.is_cancelled() {
                    std::process::exit(INTERRUPTED);
                }
                eprintln!("stopping the load; interrupt again to exit without a report");
                stop_token.cancel();
            }
        });
        match trace {
            Some(trace) => generator.replay_trace(trace).await,
            None => generator.run_stages().await,
        }
    })?;
    if let Some(path) = &arguments.history {
        history.save(path)?;
    }
    let mut histories = [history];
    let exit_code = arguments.report.print_report(&mut histories)?;
    if exit_code != ExitCode::SUCCESS && arguments.history.is_none() {
        let file = tempfile::Builder::new().prefix("tpir-bench-").suffix(".jsonl.gz").tempfile()?;
        let path = file.into_temp_path().keep()?;
        histories[0].save(&path)?;
        eprintln!("the history, which violates a promise, is in {}", path.display());
    }
    Ok(exit_code)
}
