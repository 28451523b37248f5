//! `tpir check`: merges the histories of one run into a checked report.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use tpir_bench::history::{History, Interval, Window};
use tpir_bench::load::options::parse_positive_seconds;
use tpir_bench::report::Report;

#[derive(Args)]
pub struct Arguments {
    /// History files, one from each generator of the run
    #[arg(required = true, value_name = "HISTORY")]
    histories: Vec<PathBuf>,
    #[command(flatten)]
    report: ReportArguments,
}

#[derive(Args)]
pub struct ReportArguments {
    /// Also report this window, in seconds from the start of the run; repeatable
    #[arg(long = "window", value_name = "NAME=START..END")]
    windows: Vec<Window>,
    /// Also report latency for each interval of this length
    #[arg(long, value_name = "SECONDS", value_parser = parse_positive_seconds)]
    timeline: Option<Duration>,
    /// Count refusals in these intervals as violations, because five honest operators were serving
    #[arg(long, value_name = "START..END", value_delimiter = ',')]
    available: Vec<Interval>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let mut histories = arguments.histories.iter().map(|path| History::load(path)).collect::<Result<Vec<_>>>()?;
    arguments.report.print_report(&mut histories)
}

impl ReportArguments {
    /// Prints the report and returns exit code 1 if it contains a violation.
    pub fn print_report(&self, histories: &mut [History]) -> Result<ExitCode> {
        for history in &mut *histories {
            history.available_intervals.extend(&self.available);
        }
        let report = Report::new(histories, &self.windows, self.timeline)?;
        let text = if self.json { serde_json::to_string(&report)? } else { report.to_string() };
        writeln!(std::io::stdout(), "{text}")?;
        Ok(if report.verdict.count_violations() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}
