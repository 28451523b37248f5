//! The history as text. Keys and values are quoted, so that they cannot hold line breaks or terminal controls.

use std::time::{Duration, UNIX_EPOCH};

use tpir_protocol::history::{ChangeKind, EditNote, EditOrigin, HistoryGap, ImportSummary, LaterEdit};

pub fn format_origin(origin: &EditOrigin) -> String {
    let author = format_author(origin.unix_time_ms, origin.editor.as_deref(), &origin.note);
    let import = origin.import_id.as_ref().map_or(String::new(), |import_id| format!(", import {import_id}"));
    format!("version {}, {author}{import}", origin.version)
}

pub fn format_import(import: &ImportSummary) -> String {
    let ImportSummary { import_id, first_version, last_version, added, changed, deleted, missing, .. } = import;
    let author = format_author(import.unix_time_ms, import.editor.as_deref(), &import.note);
    let missing = if *missing > 0 { format!(", {missing} missing from the history") } else { String::new() };
    format!(
        "import {import_id}: versions {first_version} to {last_version}, {author}: \
         {added} added, {changed} changed, {deleted} deleted{missing}"
    )
}

/// Returns one line for each edit.
pub fn format_later_edits(action: &str, edits: &[LaterEdit]) -> String {
    let format_edit = |LaterEdit { key, origin }: &LaterEdit| match origin {
        Some(origin) => format!("{action} {key:?}: edited in {}\n", format_origin(origin)),
        None => format!("{action} {key:?}: possibly edited in a gap of the history\n"),
    };
    edits.iter().map(format_edit).collect()
}

pub fn format_gap(HistoryGap { after_version, before_version, request_count }: &HistoryGap) -> String {
    match after_version {
        0 => format!("gap: the history lacks {request_count} requests before version {before_version}"),
        _ => format!(
            "gap: the history lacks {request_count} requests between versions {after_version} and {before_version}"
        ),
    }
}

pub fn format_change(change: ChangeKind) -> &'static str {
    match change {
        ChangeKind::Added => "added",
        ChangeKind::Changed => "changed",
        ChangeKind::Deleted => "deleted",
    }
}

pub fn format_time(unix_time_ms: u64) -> String {
    // RFC 3339 has no later time.
    const MAX_UNIX_TIME_MS: u64 = 253_402_300_799_000;
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_time_ms.min(MAX_UNIX_TIME_MS)))
        .to_string()
}

fn format_author(unix_time_ms: u64, editor: Option<&str>, EditNote { author, reason }: &EditNote) -> String {
    let mut text = format!("{}, by {}", format_time(unix_time_ms), editor.unwrap_or("the owner"));
    text.extend(author.as_ref().map(|author| format!(", author {author:?}")));
    text.extend(reason.as_ref().map(|reason| format!(", reason {reason:?}")));
    text
}
