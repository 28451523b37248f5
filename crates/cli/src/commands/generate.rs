//! `tpir generate`: computes the records through which readers browse, and writes those that have changed.

use std::process::ExitCode;

use anyhow::{Result, ensure};
use tpir_editor::{
    ClinicArgs, ClinicTable, ListedRows, NearbyOptions, TitleEntry, generate_index_records, generate_nearby_records,
};

use super::import::GeneratedImportArguments;
use crate::editing::{ScopeArguments, run_editor_task, start_progress};

pub const DEFAULT_NEARBY_PREFIX: &str = "nearby/";
/// A longer prefix would leave an A to Z page too little room for its links.
const MAX_PREFIX_BYTES: usize = 64;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write A to Z pages that link to every record with a title. The first page has the key PREFIXstart.
    Index {
        /// List only the keys that start with this text. Repeat it for several prefixes.
        #[arg(long = "source-prefix", value_name = "TEXT", allow_hyphen_values = true)]
        source_prefixes: Vec<String>,
        /// List a record that has keywords under the first one, as in "Asthma: What are its symptoms?"
        #[arg(long)]
        by_keyword: bool,
        /// The start of the pages' keys. Other generated records with this prefix are deleted.
        #[arg(long, value_name = "TEXT", default_value = "index/", value_parser = parse_prefix)]
        prefix: String,
        #[command(flatten)]
        import: GeneratedImportArguments,
    },
    /// Write the ten nearest clinics of each postcode and of each map cell.
    Nearby {
        #[command(flatten)]
        files: Box<ClinicArgs>,
        #[command(flatten)]
        options: NearbyOptions,
        /// The start of the lists' keys. Other generated records with this prefix are deleted.
        #[arg(long, value_name = "TEXT", default_value = DEFAULT_NEARBY_PREFIX, value_parser = parse_prefix)]
        prefix: String,
        #[command(flatten)]
        import: GeneratedImportArguments,
    },
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    match arguments {
        Arguments::Index { source_prefixes, by_keyword, prefix, import } => {
            let mut entries = Vec::new();
            let exit_code = run_editor_task(async {
                let _progress = start_progress("Reading titles", None);
                let scope = ScopeArguments { prefixes: source_prefixes }.to_scope()?;
                let mut records = import.editor.create_client()?.with_listing_scope(scope).export_records().await?;
                while let Some(record) = records.next().await? {
                    entries.extend(TitleEntry::from_record(record, by_keyword));
                }
                ensure!(!entries.is_empty(), "no record has a title and a key that --source-prefix selects");
                Ok(())
            })?;
            if exit_code != ExitCode::SUCCESS {
                return Ok(exit_code);
            }
            import.import_records(&prefix, generate_index_records(entries, &prefix))
        }
        Arguments::Nearby { files, options, prefix, import } => {
            let table = ClinicTable::read_files(&files)?;
            table.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
            let exit_code = run_editor_task(check_removed_rows(&import, &table, &prefix))?;
            if exit_code != ExitCode::SUCCESS {
                return Ok(exit_code);
            }
            import.import_records(&prefix, generate_nearby_records(&table, &prefix, options))
        }
    }
}

/// Applies `--max-delete-percent` to each input file. Most records are map cells, which outlast a truncated file.
async fn check_removed_rows(import: &GeneratedImportArguments, table: &ClinicTable, prefix: &str) -> Result<()> {
    let _progress = start_progress("Reading the lists", None);
    let scope = ScopeArguments { prefixes: vec![prefix.into()] }.to_scope()?;
    let mut records = import.editor.create_client()?.with_listing_scope(scope).export_records().await?;
    let mut listed_rows = ListedRows::default();
    while let Some(record) = records.next().await? {
        listed_rows.add_record(record, prefix);
    }
    listed_rows.check_removals(table, import.max_delete_percent)
}

pub fn parse_prefix(text: &str) -> Result<String, String> {
    let is_valid = text.ends_with('/') && text.len() <= MAX_PREFIX_BYTES;
    is_valid.then(|| text.into()).ok_or(format!("expected at most {MAX_PREFIX_BYTES} bytes that end with `/`"))
}
