//! `tpir put`: inserts or replaces one record.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, anyhow, ensure};
use tpir_editor::{ApiError, DeclarationArgs, ReadingOrderCheck};
use tpir_protocol::declaration::{DeclarationChanges, Declared};
use tpir_protocol::edit::{ErrorCode, HintChanges, Operation, Precondition};
use tpir_table::{Declaration, MAX_TITLE_BYTES, MAX_VALUE_BYTES, SearchHints, TableError, ValueFormat};

use super::history::read_previous_record;
use crate::editing::OperationArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The key of the record.
    #[arg(allow_hyphen_values = true)]
    key: String,
    /// The file that holds the value, or - for standard input. The extensions .txt, .md, .html and .json are the default
    /// of --value-format. Otherwise an existing record keeps its format.
    #[arg(long, required_unless_present_any = ["value", "as_before"], conflicts_with = "value")]
    file: Option<PathBuf>,
    /// The value itself.
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    value: Option<String>,
    /// Undo a bad edit: write the whole record as it was before its edit in this version.
    #[arg(long, value_name = "VERSION")]
    #[arg(conflicts_with_all = ["file", "value", "title", "no_title", "keywords", "no_keywords", "rank", "value_format", "language"])]
    as_before: Option<u64>,
    /// With --as-before, which of several edits of the key in that version to undo. The oldest is 1.
    #[arg(long, value_name = "NUMBER", requires = "as_before", value_parser = clap::value_parser!(u32).range(1..))]
    edit_number: Option<u32>,
    /// The searchable title. Without it, an existing record keeps its title.
    #[arg(long)]
    title: Option<String>,
    /// Remove the record's title, keywords and rank, and so its search entry.
    #[arg(long, conflicts_with = "title")]
    no_title: bool,
    /// Further words that find the record; repeatable. Without it, an existing record keeps its keywords.
    #[arg(long, alias = "keyword", value_name = "WORDS")]
    keywords: Vec<String>,
    /// Remove the record's keywords.
    #[arg(long, conflicts_with = "keywords")]
    no_keywords: bool,
    /// A higher rank comes first among similar search results. A new record has 0, and an existing one keeps its rank.
    #[arg(long, allow_negative_numbers = true)]
    rank: Option<i16>,
    #[command(flatten)]
    declaration: DeclarationArgs,
    /// Refuse if the key exists.
    #[arg(long, conflicts_with = "if_content_hash")]
    if_absent: bool,
    /// Accept a record so large that it raises the traffic of every lookup by over a quarter and 100 KB.
    #[arg(long)]
    allow_wider_rows: bool,
    #[command(flatten)]
    operation: OperationArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let (precondition, allow_wider_rows) =
        (arguments.if_absent.then_some(Precondition::Absent), arguments.allow_wider_rows);
    if let Some(version) = arguments.as_before {
        return arguments.operation.apply_operation_from(async |client| {
            let record = read_previous_record(client, arguments.key, version, arguments.edit_number).await?;
            Ok(Operation { precondition, allow_wider_rows, ..Operation::put_exact(record) })
        });
    }
    let value = match &arguments.file {
        Some(path) => read_value(path).with_context(|| format!("cannot read {}", path.display()))?,
        None => arguments.value.unwrap_or_default().into_bytes(),
    };
    let (title_bytes, value_bytes) = (arguments.title.as_ref().map_or(0, String::len), value.len());
    ensure!(title_bytes <= MAX_TITLE_BYTES, TableError::TitleTooLarge(title_bytes));
    let keywords = (arguments.no_keywords || !arguments.keywords.is_empty()).then_some(arguments.keywords);
    let hints = HintChanges { keywords, rank: arguments.rank };
    let format = arguments.file.as_deref().and_then(find_extension_format).map(|format| Declared(Some(format)));
    let declaration = arguments.declaration.to_changes().with_defaults(DeclarationChanges { format, language: None });
    hints.apply_to(&SearchHints::default()).validate_with(declaration.apply_to(Declaration::default()))?;
    if let (Some(Declared(Some(format))), Err(error)) = (declaration.format, str::from_utf8(&value)) {
        eprintln!(
            "warning: the value is not UTF-8 from byte {}, so readers get a file to save instead of {format}. Save the \
             file as UTF-8, and put it again",
            error.valid_up_to()
        );
    }
    warn_of_reading_order(&arguments.key, &value, declaration.apply_to(Declaration::default()));
    let operation = match arguments.title {
        None if !arguments.no_title => Operation::put_value(arguments.key, value),
        title => Operation::put(arguments.key, title, value),
    };
    let operation =
        Operation { precondition, allow_wider_rows, ..operation.with_hints(hints).with_declaration(declaration) };
    arguments.operation.apply_operation(operation).map_err(|error| match error.downcast_ref() {
        Some(ApiError::Rejected(reply))
            if reply.code == ErrorCode::TooLarge && reply.message.starts_with("value has") =>
        {
            anyhow!("{error:#}; `tpir import --max-value-bytes {value_bytes}` raises it")
        }
        _ => error,
    })
}

/// Returns the format that the extension of `path` declares.
pub fn find_extension_format(path: &Path) -> Option<ValueFormat> {
    match &*path.extension()?.to_str()?.to_ascii_lowercase() {
        "txt" => Some(ValueFormat::Text),
        "md" | "markdown" => Some(ValueFormat::Markdown),
        "html" | "htm" => Some(ValueFormat::Html),
        "json" => Some(ValueFormat::Json),
        _ => None,
    }
}

pub fn warn_of_reading_order(name: &str, value: &[u8], declaration: Declaration) {
    let mut check = ReadingOrderCheck::default();
    check.check_value(name, value, declaration);
    check.into_warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
}

pub fn read_value(path: &Path) -> Result<Vec<u8>> {
    let source: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut value = Vec::new();
    source.take(u64::from(MAX_VALUE_BYTES) + 1).read_to_end(&mut value)?;
    ensure!(
        value.len() <= MAX_VALUE_BYTES as usize,
        "the value exceeds {MAX_VALUE_BYTES} bytes, the limit of any table"
    );
    Ok(value)
}
