//! `tpir history`: the past edits of one key or one editor, or the list of imports.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use serde_json::json;
use tpir_editor::ApiClient;
use tpir_protocol::edit::UserRecord;
use tpir_protocol::history::{
    ActivityReply, ActivityRequest, ChangeKind, HistoryGap, HistoryReply, HistoryRequest, KeyActivity, PastEdit,
};

use crate::editing::{EditorArguments, run_editor_task};
use crate::history_format::{format_change, format_gap, format_import, format_origin};

#[derive(clap::Args)]
pub struct Arguments {
    /// The key of the record, which need not exist any more.
    #[arg(required_unless_present_any = ["imports", "editor_name"], allow_hyphen_values = true)]
    key: Option<String>,
    /// List the imports and their ids instead.
    #[arg(long, conflicts_with_all = ["key", "value_before", "limit"])]
    imports: bool,
    /// List the edits of this editor instead.
    #[arg(long = "editor", value_name = "NAME", conflicts_with_all = ["key", "imports", "value_before"])]
    editor_name: Option<String>,
    /// With --editor, list only the edits after this version.
    #[arg(long, value_name = "VERSION", requires = "editor_name", conflicts_with_all = ["key", "imports"])]
    after_version: Option<u64>,
    /// With --editor, list only the edits before this version.
    #[arg(long, value_name = "VERSION", requires = "editor_name", conflicts_with_all = ["key", "imports"])]
    before_version: Option<u64>,
    /// Show at most this many edits, newest first.
    #[arg(long, value_name = "COUNT", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    limit: u32,
    /// Print only the value that the record had before its first edit in this version.
    #[arg(long, value_name = "VERSION", conflicts_with_all = ["json", "limit"])]
    value_before: Option<u64>,
    #[command(flatten)]
    editor: EditorArguments,
}

/// The pages that were read, newest first.
struct EditList<T> {
    version: u64,
    edits: Vec<T>,
    has_next_page: bool,
    gaps: Vec<HistoryGap>,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    run_editor_task(async {
        let client = arguments.editor.create_client()?;
        if let Some(editor) = arguments.editor_name {
            let (after_version, before_version) = (arguments.after_version.unwrap_or(0), arguments.before_version);
            let request = ActivityRequest { editor, after_version, before_version, cursor: None };
            return print_activity(&client, &arguments.editor, request, arguments.limit as usize).await;
        }
        match (arguments.key, arguments.value_before) {
            (Some(key), Some(version)) => print_previous_value(&client, key, version).await,
            (Some(key), None) => print_edits(&client, &arguments.editor, key, arguments.limit as usize).await,
            (None, _) => print_imports(&client, &arguments.editor).await,
        }
    })
}

async fn print_edits(client: &ApiClient, editor: &EditorArguments, key: String, limit: usize) -> Result<()> {
    let mut request = HistoryRequest { key, before_version: None };
    let HistoryReply { version, mut edits, next_before_version, gaps } = client.read_history(&request).await?;
    request.before_version = next_before_version;
    while edits.len() < limit && request.before_version.is_some() {
        let page = client.read_history(&request).await?;
        edits.extend(page.edits);
        request.before_version = page.next_before_version;
    }
    let list = EditList { version, edits, has_next_page: request.before_version.is_some(), gaps };
    list.print(editor, limit, format_edit, &format!("of {:?}", request.key))
}

async fn print_activity(
    client: &ApiClient,
    editor: &EditorArguments,
    mut request: ActivityRequest,
    limit: usize,
) -> Result<()> {
    let ActivityReply { version, mut edits, next_cursor, gaps } = client.read_activity(&request).await?;
    request.cursor = next_cursor;
    while edits.len() <= limit && request.cursor.is_some() {
        let page = client.read_activity(&request).await?;
        edits.extend(page.edits);
        request.cursor = page.next_cursor;
    }
    let format_edit = |KeyActivity { key, change, origin }: &KeyActivity| {
        format!("{}: {} {key:?}", format_origin(origin), format_change(*change))
    };
    let list = EditList { version, edits, has_next_page: request.cursor.is_some(), gaps };
    list.print(editor, limit, format_edit, &format!("by {}", request.editor))
}

impl<T: Serialize> EditList<T> {
    fn print(self, editor: &EditorArguments, limit: usize, format_edit: fn(&T) -> String, subject: &str) -> Result<()> {
        let Self { version, mut edits, has_next_page, gaps } = self;
        let is_truncated = edits.len() > limit || has_next_page;
        edits.truncate(limit);
        let mut lines = Vec::from_iter(edits.iter().map(format_edit));
        lines.extend(edits.is_empty().then(|| format!("the history has no edit {subject}")));
        lines.extend(is_truncated.then(|| "there are older edits; --limit shows them".into()));
        lines.extend(gaps.iter().map(format_gap));
        let report = json!({"version": version, "edits": edits, "is_truncated": is_truncated, "gaps": gaps});
        editor.print_result(report, lines.join("\n"))
    }
}

/// Returns the record that `key` had before an edit in `version`. `edit_number` counts those from 1, and is needed if there
/// are several.
pub(super) async fn read_previous_record(
    client: &ApiClient,
    key: String,
    version: u64,
    edit_number: Option<u32>,
) -> Result<UserRecord> {
    let request = HistoryRequest { key, before_version: Some(version.saturating_add(1)) };
    let edits = client.read_history(&request).await?.edits.into_iter().rev();
    let edits = Vec::from_iter(edits.filter(|edit| edit.origin.version == version));
    ensure!(!edits.is_empty(), "the history has no edit of {:?} in version {version}", request.key);
    let lines = String::from_iter((1..).zip(&edits).map(|(number, edit)| format!("\n{number}: {}", format_edit(edit))));
    let message = format!(
        "version {version} has {} edits of {:?}; select one with --edit-number{lines}",
        edits.len(),
        request.key
    );
    let index = edit_number.or((edits.len() == 1).then_some(1)).map(|number| number as usize - 1);
    let edit = index.and_then(|index| edits.into_iter().nth(index)).context(message)?;
    edit.previous.with_context(|| format!("{:?} was absent before version {version}", request.key))
}

async fn print_previous_value(client: &ApiClient, key: String, version: u64) -> Result<()> {
    let record = read_previous_record(client, key, version, Some(1)).await?;
    io::stdout().write_all(&record.value).and_then(|()| io::stdout().flush()).context("cannot write to standard output")
}

async fn print_imports(client: &ApiClient, editor: &EditorArguments) -> Result<()> {
    let list = client.list_imports().await?;
    let mut lines = Vec::from_iter(list.imports.iter().map(format_import));
    lines.extend(list.imports.is_empty().then(|| "the history has no import".into()));
    lines.extend((list.omitted_count > 0).then(|| format!("{} older imports are not listed", list.omitted_count)));
    lines.extend(list.gaps.iter().map(format_gap));
    editor.print_result(json!(list), lines.join("\n"))
}

fn format_edit(PastEdit { origin, previous, content_hash }: &PastEdit) -> String {
    let action = format_change(ChangeKind::new(previous.is_some(), *content_hash));
    let mut text = format!("{}: {action}", format_origin(origin));
    if let Some(UserRecord { title, keywords, rank, declaration, value, .. }) = previous {
        text.extend(title.as_ref().map(|title| format!("\n  previous title: {title:?}")));
        text.extend((!keywords.is_empty()).then(|| format!("\n  previous keywords: {keywords:?}")));
        text.extend((*rank != 0).then(|| format!("\n  previous rank: {rank}")));
        text.extend(declaration.format.map(|format| format!("\n  previous value format: {format}")));
        text.extend(declaration.language.map(|language| format!("\n  previous language: {language}")));
        text += &match str::from_utf8(value) {
            Ok(value) => format!("\n  previous value: {value:?}"),
            Err(_) => format!("\n  previous value in Base64: {}", BASE64_STANDARD.encode(value)),
        };
    }
    text
}
