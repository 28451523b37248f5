//! `tpir table relayout`: rebuilding the live table with a new dictionary and geometry.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::json;
use tpir_editor::ApiClient;
use tpir_protocol::relayout::{LayoutFigures, RelayoutJob, RelayoutPhase, RelayoutRequest};

use crate::editing::{EditorArguments, Refusal, run_editor_task, start_progress};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A new leader does not continue its predecessor's relayout, and an import can fail one.
pub(super) const MAX_ATTEMPT_COUNT: usize = 5;
const OPERATOR_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// What [`follow_job`] does if the job needs an operator that is down.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum MissingOperators {
    Wait,
    Stop,
}

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct Arguments {
    /// Print the new layout's figures and change nothing.
    #[arg(long)]
    dry_run: bool,
    /// The row width, or 0 for automatic [default: automatic, unless a width was chosen before].
    #[arg(long, value_name = "BYTES")]
    row_bytes: Option<u32>,
    /// Switch although up to two operators have not loaded the new layout. Lookups then need the other five.
    #[arg(long, conflicts_with = "dry_run")]
    allow_missing_operators: bool,
    #[command(flatten)]
    editor: EditorArguments,
}

pub fn run(Arguments { dry_run, row_bytes, allow_missing_operators, editor }: Arguments) -> Result<ExitCode> {
    let request = RelayoutRequest { dry_run, row_bytes, allow_missing_operators };
    run_editor_task(async {
        let client = editor.create_client()?;
        for _ in 0..MAX_ATTEMPT_COUNT {
            let job = start_job(&client, request).await?;
            let Some(job) = follow_job(&client, job, MissingOperators::Wait).await? else {
                eprintln!("the publisher's leader has changed; starting again");
                continue;
            };
            let (outcome, version) = match job.phase {
                RelayoutPhase::Failed { is_retryable: true, .. } => {
                    eprintln!("too many records were edited meanwhile; starting again once there are fewer edits");
                    continue;
                }
                RelayoutPhase::Failed { error, .. } => {
                    return Err(Refusal(format!("the relayout failed: {error}")).into());
                }
                RelayoutPhase::Completed { version, paused_ms } => {
                    (format!("switched at version {version}; edits were paused for {paused_ms} ms"), Some(version))
                }
                RelayoutPhase::Planned => ("nothing was changed".into(), None),
                _ => ("switched, and then the leader changed".into(), Some(client.get_table_info().await?.version)),
            };
            let (old, new) = (job.old_layout, job.new_layout);
            let lines = [("before", Some(old)), ("after", new)]
                .map(|(name, figures)| figures.map(|figures| describe_layout(name, figures)));
            let text = format!("{}{outcome}", String::from_iter(lines.into_iter().flatten()));
            return editor.print_result(json!({"version": version, "old_layout": old, "new_layout": new}), text);
        }
        Err(Refusal(format!("edits or a change of leader interrupted each of {MAX_ATTEMPT_COUNT} attempts")).into())
    })
}

pub(super) async fn start_job(client: &ApiClient, request: RelayoutRequest) -> Result<RelayoutJob> {
    client.start_relayout(request).await?.job.context("the publisher started no relayout")
}

/// Returns the job's last known state once it has ended or its layout is in use, or `None` if it was lost or abandoned.
pub(super) async fn follow_job(
    client: &ApiClient,
    mut job: RelayoutJob,
    missing_operators: MissingOperators,
) -> Result<Option<RelayoutJob>> {
    let (progress, mut logged_step) = (start_progress("relayout", None), String::new());
    let mut checked_at = Instant::now();
    while job.phase.is_running() {
        if missing_operators == MissingOperators::Stop && checked_at.elapsed() >= OPERATOR_CHECK_INTERVAL {
            if !client.get_table_info().await?.can_relayout {
                return Ok(None);
            }
            checked_at = Instant::now();
        }
        let step = describe_phase(&job.phase);
        if progress.is_hidden() && step != logged_step {
            eprintln!("{step}");
        }
        progress.set_message(step.clone());
        logged_step = step;
        tokio::time::sleep(POLL_INTERVAL).await;
        let status = client.get_relayout_status().await?;
        match status.job {
            Some(current) if current.layout_id == job.layout_id => job = current,
            _ if status.layout_id == job.layout_id => break,
            // Another command has already repeated the job.
            Some(current) if current.request == job.request && !current.is_automatic => job = current,
            Some(current) if !current.is_automatic && missing_operators == MissingOperators::Wait => {
                return Err(Refusal("another request has replaced this relayout".into()).into());
            }
            _ => return Ok(None),
        }
    }
    Ok(Some(job))
}

fn describe_phase(phase: &RelayoutPhase) -> String {
    match phase {
        RelayoutPhase::Building { percent } => format!("building the new layout: {}%", percent / 10 * 10),
        RelayoutPhase::Distributing { unready_operators, .. } if !unready_operators.is_empty() => {
            format!("waiting until operators {unready_operators:?} have loaded it")
        }
        RelayoutPhase::Distributing { unready_replica_count: count @ 1.., .. } => {
            format!("waiting until {count} publisher replicas have loaded it")
        }
        _ => "switching".into(),
    }
}

fn describe_layout(name: &str, figures: LayoutFigures) -> String {
    let LayoutFigures { record_bytes, row_count, row_bytes, operator_bytes, lookup_bytes } = figures;
    format!(
        "{name}: {record_bytes} bytes of records in {row_count} rows of {row_bytes} bytes; each operator holds \
         {operator_bytes} bytes, and a lookup transfers {lookup_bytes}\n"
    )
}
