//! `tpir declare`: sets the format or the language of existing records.

use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tpir_editor::{DeclarationArgs, DeclarationPlan};

use super::import::{HistoryArguments, WRITE_TIMEOUT};
use crate::editing::{EditorArguments, Refusal, ScopeArguments, run_editor_task, start_progress};

/// The text output names this many keys of each list, and the JSON output all.
const MAX_PRINTED_KEY_COUNT: usize = 20;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("fields").args(["value_format", "language"]).required(true).multiple(true))]
pub struct Arguments {
    #[command(flatten)]
    declaration: DeclarationArgs,
    #[command(flatten)]
    scope: ScopeArguments,
    /// Also replace or remove a format or language that a record already declares.
    #[arg(long)]
    overwrite: bool,
    /// Count the records, but write nothing.
    #[arg(long)]
    dry_run: bool,
    /// Accept that the declaration of a very large record raises the traffic of every lookup.
    #[arg(long)]
    allow_wider_rows: bool,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    editor: EditorArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    run_editor_task(async {
        let (client, table, import_id) = arguments.history.start_import(&arguments.editor, &arguments.scope).await?;
        let progress = start_progress("Comparing", None);
        let mut plan = DeclarationPlan::new(&client, arguments.declaration.to_changes(), !arguments.overwrite).await?;
        progress.finish_and_clear();
        arguments.history.check_history_bytes(&table, plan.history_bytes)?;
        let (edit_count, mut version, mut report) = (plan.count_edits(), plan.base_version, json!({}));
        if edit_count > 0 && !arguments.dry_run {
            eprintln!("import id {import_id}");
            report["import_id"] = import_id.as_str().into();
            let (client, progress) = (client.with_timeout(WRITE_TIMEOUT), start_progress("Writing", Some(edit_count)));
            let result = plan.apply_edits(&client, arguments.allow_wider_rows, |count| progress.inc(count)).await;
            version = result.with_context(|| super::import::describe_stop(&progress, edit_count, &import_id))?;
        }
        print_summary(&arguments, &plan, version, report)?;
        let message = "the keywords of the records listed as `skip` leave no room for the declaration; shorten them, \
                       and run the command again";
        ensure!(plan.oversized_keys.is_empty(), Refusal(message.into()));
        Ok(())
    })
}

fn print_summary(
    arguments: &Arguments,
    plan: &DeclarationPlan,
    version: u64,
    mut report: serde_json::Value,
) -> Result<()> {
    let DeclarationPlan { unchanged_count, kept_keys, oversized_keys, .. } = plan;
    for (name, value) in [
        ("version", json!(version)),
        ("dry_run", json!(arguments.dry_run)),
        ("declared", json!(plan.count_edits())),
        ("unchanged", json!(unchanged_count)),
        ("kept_keys", json!(kept_keys)),
        ("skipped_keys", json!(oversized_keys)),
    ] {
        report[name] = value;
    }
    let mut text = String::new();
    for (action, keys) in [("keep", kept_keys), ("skip", oversized_keys)] {
        text.extend(keys.iter().take(MAX_PRINTED_KEY_COUNT).map(|key| format!("{action} {key:?}\n")));
        text.extend((keys.len() > MAX_PRINTED_KEY_COUNT).then(|| format!("{action} more keys, which --json lists\n")));
    }
    let prefix = if arguments.dry_run { "dry run against version" } else { "version" };
    text += &format!("{prefix} {version}: {} declared, {unchanged_count} unchanged", plan.count_edits());
    if !kept_keys.is_empty() {
        text += &format!(", {} keep another declaration (--overwrite replaces it)", kept_keys.len());
    }
    text.extend((!oversized_keys.is_empty()).then(|| format!(", {} skipped", oversized_keys.len())));
    arguments.editor.print_result(report, text)
}
