//! `tpir revert`: undoes one import or an editor's edits, page by page.

use std::process::ExitCode;

use anyhow::{Context, Result, bail};
use serde_json::json;
use tpir_protocol::history::{
    EditNote, REVERT_PREFIX, RevertReply, RevertRequest, insert_run_number, split_run_number,
};

use super::import::indexing::{WrittenRecords, index_deferred_titles};
use super::import::{WRITE_TIMEOUT, check_skipped_keys};
use crate::editing::{EditorArguments, NoteArguments, Refusal, run_editor_task, start_progress};
use crate::history_format::format_later_edits;

/// Joins the ids of a revert that has written under several. No single id contains it.
const ID_SEPARATOR: &str = ",";

#[derive(clap::Args)]
pub struct Arguments {
    /// The id that `tpir import` printed, and that `tpir history --imports` lists.
    #[arg(required_unless_present = "after_version")]
    import_id: Option<String>,
    /// Instead of an import, undo every edit that --editor made after this version.
    #[arg(long, value_name = "VERSION", requires = "editor_name", conflicts_with = "import_id")]
    after_version: Option<u64>,
    /// With --after-version, undo only the edits before this version.
    #[arg(long, value_name = "VERSION", requires = "after_version", conflicts_with = "import_id")]
    before_version: Option<u64>,
    /// The editor whose edits are undone. An import needs it only if several have used the id.
    #[arg(long = "editor", value_name = "NAME")]
    editor_name: Option<String>,
    /// Count the records and list the later edits, but write nothing.
    #[arg(long)]
    dry_run: bool,
    /// Revert what the history has of the edits, although some may have expired or been lost.
    #[arg(long)]
    allow_incomplete: bool,
    /// Accept a record so large that it raises the traffic of every lookup by over a quarter and 100 KB.
    #[arg(long)]
    allow_wider_rows: bool,
    #[command(flatten)]
    note: NoteArguments,
    #[command(flatten)]
    editor: EditorArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let Arguments {
        import_id,
        after_version,
        before_version,
        editor_name,
        dry_run,
        allow_incomplete,
        allow_wider_rows,
        note,
        editor,
    } = arguments;
    let EditNote { author, reason } = note.to_note();
    let import_id = import_id.unwrap_or_default();
    let max_id_count = if import_id.starts_with(REVERT_PREFIX) { usize::MAX } else { 1 };
    let mut import_ids = import_id.splitn(max_id_count, ID_SEPARATOR).map(str::to_owned);
    let mut request = RevertRequest {
        import_id: import_ids.next().unwrap_or_default(),
        after_version,
        before_version,
        editor: editor_name,
        cursor: None,
        dry_run,
        allow_incomplete,
        allow_wider_rows,
        defer_index: true,
        start_version: None,
        author,
        reason,
    };
    run_editor_task(async {
        let client = editor.create_client()?;
        // Fails after the default timeout if the publisher is unreachable.
        let table = client.get_table_info().await?;
        request.start_version = Some(table.version);
        let (client, progress) =
            (client.with_timeout(WRITE_TIMEOUT), start_progress("Reverting", after_version.is_none().then_some(1)));
        let (mut total, mut written_ids, mut names) = (RevertReply::default(), Vec::new(), Vec::new());
        loop {
            let page = client.revert_page(&request).await.with_context(|| match progress.position() {
                0 => "cannot revert".to_owned(),
                edit_count => format!("stopped after {edit_count} edits; run the command again to resume"),
            })?;
            progress.set_length(page.total_edit_count);
            progress.inc(page.page_edit_count);
            total.version = total.version.max(page.version);
            written_ids.extend([page.revert_id].into_iter().chain(page.second_revert_id).filter(|id| !id.is_empty()));
            total.reverted += page.reverted;
            total.unchanged += page.unchanged;
            total.out_of_scope += page.out_of_scope;
            total.later_edits.extend(page.later_edits);
            total.overtaken_keys.extend(page.overtaken_keys);
            total.skipped_keys.extend(page.skipped_keys);
            request.cursor = page.next_cursor;
            if request.cursor.is_none() {
                names.extend(disambiguate_ids(std::mem::take(&mut written_ids)));
                let Some(import_id) = import_ids.next() else { break };
                request.import_id = import_id;
            }
        }
        names.reverse();
        total.revert_id = names.join(ID_SEPARATOR);
        progress.finish_and_clear();
        if !dry_run {
            let has_deferred = client.get_table_info().await?.unindexed_record_count != table.unindexed_record_count;
            let written = WrittenRecords {
                version: total.version,
                has_deferred,
                unchanged_count: total.unchanged,
                may_be_resumed: true,
            };
            total.version = index_deferred_titles(&client, &table, written)
                .await
                .context("every record is reverted, but searches may still miss some")?;
        }
        print_summary(&editor, total, dry_run)
    })
}

/// `ids` are those under which the pages of one revert were written. They gain `@EDITOR` once another editor uses the
/// import's id, and the earlier id then matches both parts. Returns a name for each part.
fn disambiguate_ids(mut ids: Vec<String>) -> Vec<String> {
    ids.dedup();
    if let [earlier_ids @ .., last_id] = &mut ids[..] {
        for id in earlier_ids {
            *id = insert_run_number(&split_run_number(last_id).0, split_run_number(id).1.unwrap_or(1));
        }
    }
    ids
}

fn print_summary(editor: &EditorArguments, total: RevertReply, dry_run: bool) -> Result<()> {
    let RevertReply {
        version,
        reverted,
        unchanged,
        out_of_scope,
        mut later_edits,
        revert_id,
        overtaken_keys,
        mut skipped_keys,
        ..
    } = total;
    let revert_id = Some(revert_id).filter(|id| !dry_run && !id.is_empty());
    if let Some(revert_id) = &revert_id {
        eprintln!("revert id {revert_id}");
    }
    later_edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    skipped_keys.sort_unstable();
    let prefix = if dry_run { "dry run against version" } else { "version" };
    let mut text = format!(
        "{}{prefix} {version}: {reverted} reverted, {unchanged} already as before, {} edited later and kept",
        format_later_edits("keep", &later_edits),
        later_edits.len()
    );
    text.extend((out_of_scope > 0).then(|| format!(", {out_of_scope} outside the credential's key prefixes")));
    let report = json!({
        "version": version, "dry_run": dry_run, "reverted": reverted, "unchanged": unchanged,
        "out_of_scope": out_of_scope, "later_edits": later_edits, "revert_id": revert_id,
        "skipped_keys": skipped_keys,
    });
    editor.print_result(report, text)?;
    if let Some(key) = overtaken_keys.iter().min() {
        bail!(Refusal(format!(
            "{} of the kept records, such as {key:?}, are edited too often for their history to record the revert, so a \
             later revert or restore could bring its edits back. Run the command again once their edits pause",
            overtaken_keys.len()
        )));
    }
    check_skipped_keys(&skipped_keys)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_revert_with_several_ids_gets_their_full_names() {
        for (ids, expected) in [
            ("revert:w revert:w", "revert:w"),
            ("revert:w revert:2:w@cms revert:2:w@cms", "revert:1:w@cms revert:2:w@cms"),
            ("revert:2:w revert:3:w@cms", "revert:2:w@cms revert:3:w@cms"),
        ] {
            assert_eq!(disambiguate_ids(ids.split(' ').map(Into::into).collect()).join(" "), expected);
        }
    }
}
