//! `tpir export`: writes every record of one version to a table file.

use std::io::{self, BufWriter, IsTerminal, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use serde_json::json;
use tpir_editor::{ApiClient, FileFormat, ReplacementFile, TableFileWriter};

use crate::editing::{EditorArguments, ScopeArguments, run_editor_task, start_progress};

/// The count waits for the mirrors' acknowledgment, but an export must work while they are down.
const RECORD_COUNT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The output file, which is replaced only by a complete export [default: standard output]
    #[arg(value_name = "FILE", conflicts_with = "file")]
    path: Option<PathBuf>,
    /// The same as FILE.
    #[arg(long, alias = "output")]
    file: Option<PathBuf>,
    /// The output format [default: from the file extension, or else jsonl]
    #[arg(long)]
    format: Option<FileFormat>,
    #[command(flatten)]
    scope: ScopeArguments,
    #[command(flatten)]
    editor: EditorArguments,
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let path = arguments.path.or(arguments.file).filter(|path| path != "-");
    let format = match (arguments.format, &path) {
        (None, Some(path)) => {
            FileFormat::from_path(path).with_context(|| format!("cannot export to {}", path.display()))?
        }
        (format, _) => format,
    };
    let format = format.unwrap_or(FileFormat::Jsonl);
    run_editor_task(async {
        let client = arguments.editor.create_client()?.with_listing_scope(arguments.scope.to_scope()?);
        let progress = if path.is_none() && io::stdout().is_terminal() {
            ProgressBar::hidden()
        } else {
            let table = client.clone().with_timeout(RECORD_COUNT_TIMEOUT).get_table_info().await;
            start_progress("Exporting", table.ok().map(|table| table.record_count))
        };
        let Some(path) = path else {
            let version = write_records(&client, io::stdout(), format, &progress).await?;
            progress.finish_and_clear();
            eprintln!("version {version}");
            return Ok(());
        };
        let version = replace_file(&client, &path, format, &progress)
            .await
            .with_context(|| format!("cannot export to {}", path.display()))?;
        let record_count = progress.position();
        progress.finish_and_clear();
        arguments.editor.print_result(
            json!({"version": version, "record_count": record_count}),
            format!("version {version}: {record_count} records written to {}", path.display()),
        )
    })
}

async fn replace_file(client: &ApiClient, path: &Path, format: FileFormat, progress: &ProgressBar) -> Result<u64> {
    let file = ReplacementFile::create(path)?;
    let version = write_records(client, file.as_file(), format, progress).await?;
    file.commit()?;
    Ok(version)
}

/// Returns the exported version.
async fn write_records(
    client: &ApiClient,
    output: impl Write,
    format: FileFormat,
    progress: &ProgressBar,
) -> Result<u64> {
    let mut records = client.export_records().await?;
    let mut writer = TableFileWriter::new(BufWriter::with_capacity(1 << 20, output), format)?;
    while let Some(record) = records.next().await? {
        writer.write_record(&record)?;
        progress.inc(1);
    }
    writer.finish()?;
    Ok(records.version)
}
