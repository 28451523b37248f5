//! `tpir import`: brings the table in line with a table file.

mod corrections;
mod generated;
mod history;
pub(super) mod indexing;
mod links;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use serde_json::json;
use tpir_editor::{
    ApiClient, ImportCounts, ImportOptions, ImportPlan, ScannedFile, TableFile, TableFileArgs, apply_import,
    check_capacity, measure_quota_growth,
};
use tpir_protocol::edit::TableInfo;
use tpir_protocol::history::ImportSummary;

use self::corrections::CorrectionArguments;
pub use self::generated::GeneratedImportArguments;
pub use self::history::HistoryArguments;
use self::indexing::{WrittenRecords, index_deferred_titles};
use crate::editing::{EditorArguments, Refusal, ScopeArguments, run_editor_task, start_progress};

/// Covers the paced growth of a large table, and the wait behind the import's other paced requests.
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Arguments {
    /// The CSV, TSV, JSON Lines or JSON file, optionally with .gz appended, or - for standard input.
    #[arg(value_name = "FILE", required_unless_present = "file", conflicts_with = "file")]
    path: Option<PathBuf>,
    /// The same as FILE.
    #[arg(long)]
    file: Option<PathBuf>,
    /// Validate the file and count the differences, but write nothing.
    #[arg(long)]
    dry_run: bool,
    /// List the keys that are added, changed and deleted.
    #[arg(long)]
    list_keys: bool,
    /// List the links of Markdown and HTML values whose keys have no record. Implied by --link-prefix.
    #[arg(long)]
    check_links: bool,
    #[command(flatten)]
    corrections: CorrectionArguments,
    #[command(flatten)]
    scope: ScopeArguments,
    /// Delete the records whose keys are not in the file, within --prefix and the credential's prefixes.
    #[arg(long)]
    delete_missing: bool,
    /// Remove the title, keywords and rank of each record whose row has no title. Implied by --no-title. A row with a
    /// title keeps its keywords and rank if the file has no such field.
    #[arg(long)]
    delete_missing_titles: bool,
    /// Write nothing if more than this percentage of the table's records would be deleted.
    #[arg(long, value_name = "PERCENT", default_value_t = 50, value_parser = clap::value_parser!(u64).range(..=100))]
    max_delete_percent: u64,
    /// Raise the table's limit on the size of a value.
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u32).range(..=i64::from(tpir_table::MAX_VALUE_BYTES)))]
    max_value_bytes: Option<u32>,
    /// Accept a record so large that it raises the traffic of every lookup by over a quarter and 100 KB.
    #[arg(long)]
    allow_wider_rows: bool,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    editor: EditorArguments,
    #[command(flatten)]
    table_file: TableFileArgs,
}

/// What precedes the summary, in both output formats.
#[derive(Default)]
struct Details {
    report: serde_json::Map<String, serde_json::Value>,
    text: String,
}

impl Details {
    fn add_keys(&mut self, plan: &ImportPlan) {
        let keys = plan.list_changed_keys();
        for (action, keys) in [("add", &keys.added), ("change", &keys.changed), ("delete", &keys.deleted)] {
            self.text.extend(keys.iter().map(|key| format!("{action} {key:?}\n")));
        }
        self.report.insert("keys".into(), json!(keys));
    }
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let path = arguments.path.as_ref().or(arguments.file.as_ref()).context("FILE is required")?;
    let file = TableFile::open(path, &arguments.table_file)?;
    eprintln!("{}: {}", path.display(), file.describe_mapping());
    import_file(&file, &arguments)
}

fn import_file(file: &TableFile, arguments: &Arguments) -> Result<ExitCode> {
    run_editor_task(async {
        let (client, table, import_id) = arguments.history.start_import(&arguments.editor, &arguments.scope).await?;
        let mut plan = plan_import(&client, file, &table, arguments).await?;
        let mut details = Details::default();
        let existing_count = plan.counts.count_existing_records();
        let scope = arguments.scope.to_scope()?;
        arguments.corrections.preserve_corrections(&client, file, &scope, &mut plan, &mut details).await?;
        let skipped_keys = plan.skip_oversized_edits(&client, file).await?;
        details.text.extend(skipped_keys.iter().map(|key| format!("skip {key:?}\n")));
        details.report.insert("skipped_keys".into(), json!(skipped_keys));
        let deleted_count = plan.counts.deleted;
        ensure!(
            100 * deleted_count <= arguments.max_delete_percent * existing_count,
            "the import would delete {deleted_count} of {existing_count} records; if that is intended, pass --max-delete-percent {}",
            (100 * deleted_count).div_ceil(existing_count.max(1))
        );
        check_quota(&mut plan, &table)?;
        if arguments.list_keys {
            details.add_keys(&plan);
        }
        if arguments.check_links || !arguments.table_file.link_prefixes.is_empty() {
            links::report_broken_links(&client, file, &plan, &mut details).await?;
        }
        let (mut counts, mut version) = (plan.counts, plan.base_version);
        if arguments.dry_run {
            check_capacity(&client, file, &plan, arguments.max_value_bytes).await?;
        } else {
            if plan.has_writes() {
                eprintln!("import id {import_id}");
                details.report.insert("import_id".into(), import_id.as_str().into());
            }
            let progress = start_progress("Writing", Some(counts.count_edits()));
            let client = client.with_timeout(WRITE_TIMEOUT);
            let outcome =
                apply_import(&client, file, &mut plan, arguments.max_value_bytes, |count| progress.inc(count))
                    .await
                    .with_context(|| describe_stop(&progress, counts.count_edits(), &import_id))?;
            progress.finish_and_clear();
            details.add_edits("later_edits", "keep", &outcome.concurrent_edits);
            counts = plan.counts;
            let is_earlier_run =
                |import: &ImportSummary| import.import_id == import_id && import.first_version <= table.version;
            let may_be_resumed =
                table.unindexed_record_count > 0 && client.list_imports().await?.imports.iter().any(is_earlier_run);
            let written = WrittenRecords {
                may_be_resumed,
                version: outcome.version,
                has_deferred: outcome.has_deferred_titles,
                unchanged_count: counts.unchanged,
            };
            version = index_deferred_titles(&client, &table, written)
                .await
                .context("every record is written, but searches may still miss some")?;
        }
        print_summary(arguments, details, counts, version)?;
        check_skipped_keys(&skipped_keys)
    })
}

/// `keys` are those of the records that an import or a revert has left unchanged because of their keywords.
pub fn check_skipped_keys(keys: &[String]) -> Result<()> {
    let Some(key) = keys.first() else { return Ok(()) };
    bail!(Refusal(format!(
        "{} records, such as {key:?}, stay as they are, because their keywords would leave no room for their value format \
         and language. Shorten the keywords or remove the declaration, and run the command again",
        keys.len()
    )))
}

pub fn describe_stop(progress: &ProgressBar, edit_count: u64, import_id: &str) -> String {
    let written_count = progress.position();
    format!(
        "stopped after {written_count} of {edit_count} edits; run the command again with --import-id {import_id} to resume"
    )
}

async fn plan_import(
    client: &ApiClient,
    file: &TableFile,
    table: &TableInfo,
    arguments: &Arguments,
) -> Result<ImportPlan> {
    let table_limit = u32::try_from(table.max_value_bytes)?;
    let progress = start_progress("Validating", Some(file.get_byte_count()?));
    let scanned_file = ScannedFile::new(file, table_limit.max(arguments.max_value_bytes.unwrap_or(0)), |offset| {
        progress.set_position(offset)
    })?;
    progress.finish_and_clear();
    for warning in &scanned_file.warnings {
        eprintln!("warning: {warning}");
    }
    scanned_file.check_scope(&arguments.scope.to_scope()?, "--prefix")?;
    scanned_file.check_scope(&table.key_prefixes, "the credential's key prefixes")?;
    let _progress = start_progress("Comparing", None);
    let options = ImportOptions {
        delete_missing: arguments.delete_missing,
        delete_missing_titles: arguments.delete_missing_titles || arguments.table_file.no_title,
        allow_wider_rows: arguments.allow_wider_rows,
        overwrite_corrections: arguments.corrections.overwrite_corrections,
    };
    let plan = ImportPlan::new(client, scanned_file, options).await?;
    plan.undeclared_markup.list_warnings().for_each(|warning| eprintln!("warning: {warning}"));
    arguments.history.check_history_bytes(table, plan.history_bytes)?;
    Ok(plan)
}

/// Deletions free no quota for the import, since it writes them last.
fn check_quota(plan: &mut ImportPlan, table: &TableInfo) -> Result<()> {
    let create_refusal = |unit: &str, added_count: i128, free_count: i128| {
        Refusal(format!(
            "the import would exceed the credential's quota by {} {unit}. Nothing was written. Delete records, or ask \
             the owner to run `tpir editor quota NAME --max-{unit} N`",
            added_count - free_count
        ))
    };
    if let Some(max_count) = table.max_added_record_count.filter(|&count| plan.counts.added > count) {
        bail!(create_refusal("records", plan.counts.added.into(), max_count.into()));
    }
    if let Some(max_bytes) = table.max_added_bytes
        && let Some(added_bytes) = measure_quota_growth(plan, table)?.filter(|&byte_count| byte_count > max_bytes)
    {
        bail!(create_refusal("bytes", added_bytes.into(), max_bytes.into()));
    }
    Ok(())
}

fn print_summary(arguments: &Arguments, details: Details, counts: ImportCounts, version: u64) -> Result<()> {
    let mut report = json!(counts);
    details.report.into_iter().for_each(|(name, value)| report[name] = value);
    report["version"] = version.into();
    report["dry_run"] = arguments.dry_run.into();
    let ImportCounts { added, changed, unchanged, deleted, kept, kept_titles, kept_hints } = counts;
    let prefix = if arguments.dry_run { "dry run against version" } else { "version" };
    let mut text =
        format!("{prefix} {version}: {added} added, {changed} changed, {unchanged} unchanged, {deleted} deleted");
    if kept > 0 {
        text += &format!(", {kept} not in the file (--delete-missing deletes them)");
    }
    if kept_titles > 0 {
        text += &format!(", {kept_titles} titles not in the file (--delete-missing-titles deletes them)");
    }
    if kept_hints > 0 {
        text += &format!(", {kept_hints} keep their keywords or rank, since the file has no such field");
    }
    arguments.editor.print_result(report, details.text + &text)
}
