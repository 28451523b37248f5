//! Imports generated records, which replace all records below their prefix.

use std::io::BufWriter;
use std::process::ExitCode;

use anyhow::{Context, Result};
use tpir_editor::{FileFormat, TableFile, TableFileArgs, TableFileWriter};
use tpir_protocol::edit::UserRecord;

use super::corrections::CorrectionArguments;
use super::{Arguments, HistoryArguments, import_file};
use crate::editing::{EditorArguments, ScopeArguments, start_progress};

#[derive(clap::Args)]
#[command(about = None, long_about = None)]
pub struct GeneratedImportArguments {
    /// Count the differences, but write nothing.
    #[arg(long)]
    dry_run: bool,
    /// Write nothing if more than this percentage of the records below --prefix, of their postcodes or of their
    /// clinics would be deleted.
    #[arg(long, value_name = "PERCENT", default_value_t = 50, value_parser = clap::value_parser!(u64).range(..=100))]
    pub max_delete_percent: u64,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    pub editor: EditorArguments,
}

impl GeneratedImportArguments {
    /// Writes those of `records` that differ from the table, and deletes the other generated records below `prefix`.
    pub fn import_records(self, prefix: &str, records: impl IntoIterator<Item = UserRecord>) -> Result<ExitCode> {
        let scope = ScopeArguments { prefixes: vec![prefix.into()] };
        let progress = start_progress("Generating", None);
        let temporary_file =
            tempfile::NamedTempFile::with_suffix(".jsonl").context("cannot create a temporary file")?;
        let mut writer = TableFileWriter::new(BufWriter::new(temporary_file.as_file()), FileFormat::Jsonl)?;
        records.into_iter().try_for_each(|record| writer.write_record(&record))?;
        writer.finish()?;
        progress.finish_and_clear();
        let arguments = Arguments {
            path: None,
            file: None,
            dry_run: self.dry_run,
            list_keys: false,
            check_links: true,
            corrections: CorrectionArguments::for_generator(),
            scope,
            delete_missing: true,
            delete_missing_titles: false,
            max_delete_percent: self.max_delete_percent,
            max_value_bytes: None,
            allow_wider_rows: false,
            history: self.history,
            editor: self.editor,
            table_file: TableFileArgs::default(),
        };
        import_file(&TableFile::open(temporary_file.path(), &arguments.table_file)?, &arguments)
    }
}
