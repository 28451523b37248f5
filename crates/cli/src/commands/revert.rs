//! `tpir revert`: undoes one import, page by page.

use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::json;
use tpir_protocol::history::{RevertReply, RevertRequest};

use super::import::WRITE_TIMEOUT;
use crate::editing::{EditorArguments, run_editor_task, start_progress};
use crate::history_format::format_later_edits;

#[derive(clap::Args)]
pub struct Arguments {
    /// The id that `tpir import` printed, and that `tpir history --imports` lists.
    import_id: String,
    /// The editor whose import it is, if several have used the id.
    #[arg(long = "editor", value_name = "NAME")]
    editor_name: Option<String>,
    /// Count the records and list the later edits, but write nothing.
    #[arg(long)]
    dry_run: bool,
    /// Revert what the history has of the import, although a part of it may have expired or been lost.
    #[arg(long)]
    allow_incomplete: bool,
    /// Accept a record so large that it raises the traffic of every lookup by over a quarter and 100 KB.
    #[arg(long)]
    allow_wider_rows: bool,
    #[command(flatten)]
    editor: EditorArguments,
}

pub fn run(
    Arguments { import_id, editor_name, dry_run, allow_incomplete, allow_wider_rows, editor }: Arguments,
) -> Result<ExitCode> {
    let mut request =
        RevertRequest { import_id, editor: editor_name, cursor: None, dry_run, allow_incomplete, allow_wider_rows };
    run_editor_task(async {
        let client = editor.create_client()?;
        // Fails after the default timeout if the publisher is unreachable.
        client.get_table_info().await?;
        let (client, progress) = (client.with_timeout(WRITE_TIMEOUT), start_progress("Reverting", Some(1)));
        let mut total = RevertReply::default();
        loop {
            let page = client.revert_page(&request).await.with_context(|| match progress.position() {
                0 => "cannot revert the import".to_owned(),
                edit_count => format!("stopped after {edit_count} edits; run the command again to resume"),
            })?;
            progress.set_length(page.total_edit_count);
            progress.inc(page.page_edit_count);
            total.version = total.version.max(page.version);
            total.reverted += page.reverted;
            total.unchanged += page.unchanged;
            total.out_of_scope += page.out_of_scope;
            total.later_edits.extend(page.later_edits);
            let Some(cursor) = page.next_cursor else { break };
            request.cursor = Some(cursor);
        }
        progress.finish_and_clear();
        print_summary(&editor, total, dry_run)
    })
}

fn print_summary(editor: &EditorArguments, total: RevertReply, dry_run: bool) -> Result<()> {
    let RevertReply { version, reverted, unchanged, out_of_scope, mut later_edits, .. } = total;
    later_edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    let prefix = if dry_run { "dry run against version" } else { "version" };
    let mut text = format!(
        "{}{prefix} {version}: {reverted} reverted, {unchanged} already as before, {} edited later and kept",
        format_later_edits(&later_edits),
        later_edits.len()
    );
    text.extend((out_of_scope > 0).then(|| format!(", {out_of_scope} outside the credential's key prefixes")));
    let report = json!({
        "version": version, "dry_run": dry_run, "reverted": reverted, "unchanged": unchanged,
        "out_of_scope": out_of_scope, "later_edits": later_edits,
    });
    editor.print_result(report, text)
}
