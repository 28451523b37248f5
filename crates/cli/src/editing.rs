//! What the commands that use the edit API have in common.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::json;
use tpir_editor::{ApiClient, ApiError};
use tpir_protocol::edit::{EditRequest, ErrorCode, HexHash, Operation, Precondition};
use tpir_protocol::history::EditNote;
use tpir_protocol::scope::KeyScope;

use crate::exit_code;

/// The last words of a rejection that the editor may override, and the option that does.
const CONFIRMING_OPTIONS: [(&str, &str); 3] = [
    ("allow_wider_rows", "--allow-wider-rows"),
    ("allow_incomplete", "--allow-incomplete"),
    ("Allow-History-Expiry", "--allow-history-expiry"),
];

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct EditorArguments {
    /// The editor configuration, such as DIR/editor.toml.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Print the result as JSON.
    #[arg(long)]
    pub json: bool,
}

impl EditorArguments {
    pub fn create_client(&self) -> Result<ApiClient> {
        Ok(ApiClient::new(&tpir_files::load_config(&self.config)?)?)
    }

    pub fn print_result(&self, json: serde_json::Value, text: String) -> Result<()> {
        writeln!(io::stdout(), "{}", if self.json { json.to_string() } else { text })
            .context("cannot write to standard output")
    }
}

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct ScopeArguments {
    /// Cover only the keys that start with this text. Repeat it for several prefixes.
    #[arg(long = "prefix", value_name = "TEXT", allow_hyphen_values = true)]
    pub prefixes: Vec<String>,
}

impl ScopeArguments {
    pub fn to_scope(&self) -> Result<KeyScope> {
        if self.prefixes.is_empty() {
            return Ok(KeyScope::default());
        }
        KeyScope::try_from(self.prefixes.clone()).map_err(anyhow::Error::msg)
    }
}

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct NoteArguments {
    /// The person who is responsible, for the history. Operators and readers never see it.
    #[arg(long, value_name = "TEXT")]
    author: Option<String>,
    /// Why the edit is made, for the history.
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    reason: Option<String>,
}

impl NoteArguments {
    pub fn to_note(&self) -> EditNote {
        EditNote { author: self.author.clone(), reason: self.reason.clone() }
    }
}

/// The options of a command that edits one record.
#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct OperationArguments {
    /// Refuse unless the record has this content hash.
    #[arg(long, value_name = "HEX", value_parser = parse_content_hash)]
    if_content_hash: Option<HexHash>,
    /// Refuse if the record was put or deleted after this version.
    #[arg(long, value_name = "VERSION")]
    if_unedited_since: Option<u64>,
    /// Apply the edit only once, however often the command runs with this text.
    #[arg(long, value_name = "TEXT")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    note: NoteArguments,
    #[command(flatten)]
    editor: EditorArguments,
}

impl OperationArguments {
    /// Applies `operation` and prints the version that contains it.
    pub fn apply_operation(&self, operation: Operation) -> Result<ExitCode> {
        tpir_table::validate_key(operation.key.as_bytes())?;
        self.apply_operation_from(async |_| Ok(operation))
    }

    /// Like [`Self::apply_operation`], for an operation that depends on what the publisher holds.
    pub fn apply_operation_from(&self, build: impl AsyncFnOnce(&ApiClient) -> Result<Operation>) -> Result<ExitCode> {
        run_editor_task(async {
            let client = self.editor.create_client()?.with_note(self.note.to_note())?;
            let mut operation = build(&client).await?;
            operation.precondition = operation.precondition.or(self.if_content_hash.map(Precondition::ContentHash));
            operation.if_unedited_since = self.if_unedited_since;
            let request = EditRequest { operations: vec![operation] };
            let version = client.apply_edits(&request, self.idempotency_key.as_deref()).await?.version;
            self.editor.print_result(json!({"version": version}), format!("version {version}"))
        })
    }
}

/// A command's own refusal because of the table's state. It exits with [`exit_code::REFUSED`].
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

/// Runs `task`. A refusal by the publisher exits with [`exit_code::REFUSED`], unless the input is at fault.
pub fn run_editor_task(task: impl Future<Output = Result<()>>) -> Result<ExitCode> {
    let Err(error) = crate::runtime::block_on(task) else { return Ok(ExitCode::SUCCESS) };
    match error.downcast_ref() {
        None if error.is::<Refusal>() => {
            eprintln!("error: {error:#}");
            Ok(exit_code::REFUSED.into())
        }
        Some(ApiError::Rejected(reply)) if matches!(reply.code, ErrorCode::InvalidRequest | ErrorCode::TooLarge) => {
            Err(error)
        }
        Some(ApiError::Rejected(reply)) => {
            let hint = CONFIRMING_OPTIONS.iter().find(|(name, _)| reply.message.ends_with(name));
            eprintln!("error: {error:#}{}", hint.map_or(String::new(), |(_, option)| format!(" ({option})")));
            Ok(exit_code::REFUSED.into())
        }
        Some(ApiError::Unavailable(_)) => {
            eprintln!("error: {error:#}");
            Ok(exit_code::REFUSED.into())
        }
        Some(ApiError::InvalidArgument(_)) | None => Err(error),
    }
}

/// Shows a progress bar on standard error, if that is a terminal, until it is dropped.
pub fn start_progress(message: &'static str, length: Option<u64>) -> ProgressBar {
    let (progress, template) = match length {
        Some(length) => (ProgressBar::new(length), "{msg} {wide_bar} {percent}%, {eta} left"),
        None => (ProgressBar::no_length(), "{msg} {spinner} {elapsed}"),
    };
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let progress = progress.with_style(style).with_message(message).with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(Duration::from_millis(200));
    progress
}

fn parse_content_hash(text: &str) -> Result<HexHash, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "expected 64 hexadecimal digits")
}
