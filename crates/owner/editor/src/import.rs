//! Bulk import: compare a table file with the table, then write only the differences.
//!
//! An import keeps no state of its own. Repeating an interrupted one finds, and writes, only what is still missing.

mod batches;
mod corrections;
mod key_history;
mod plan;
mod restore;
mod sender;
mod verdict;

use std::collections::HashMap;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::edit::{
    Action, ErrorCode, ReserveRequest, compute_content_hash, compute_min_deferred_title_count, compute_value_hash,
};
use tpir_protocol::history::LaterEdit;
use tpir_table::{Dictionary, Directory};

use self::batches::split_into_batches;
pub use self::corrections::Corrections;
pub use self::plan::{ChangedKeys, ImportCounts, ImportOptions, ImportPlan, ScannedFile, create_exact_put};
use self::plan::{EditSource, PendingEdit};
pub use self::restore::PreservedEdits;
use self::sender::BatchSender;
use crate::{ApiClient, ApiError, TableFile};

/// Enough for three versions: one being compressed, one being committed, and one that awaits its receipts.
const CONCURRENT_REQUEST_COUNT: usize = 40;
/// The capacity reserved for each added byte if a relayout follows and frees it. Few rows then overflow into others.
const TEMPORARY_CAPACITY_RATIO: f64 = 1.4;
/// The number of records from which an import estimates how well its file compresses.
const SAMPLE_RECORD_COUNT: usize = 400;

/// What an import has written.
#[derive(Debug, Default)]
pub struct ImportOutcome {
    /// An acknowledged version that contains every written edit.
    pub version: u64,
    /// The corrections that arrived after the comparison. Their records were not written, and have left the plan.
    pub concurrent_edits: Vec<LaterEdit>,
    /// Whether the new titles are left for a relayout, or else [`index_written_records`], to index.
    pub has_deferred_titles: bool,
}

/// Writes the edits of `plan`, deletions last.
///
/// `max_value_bytes` raises the table's value limit. `report_progress` receives the size of each acknowledged batch.
pub async fn apply_import(
    client: &ApiClient,
    file: &TableFile,
    plan: &mut ImportPlan,
    max_value_bytes: Option<u32>,
    report_progress: impl Fn(u64),
) -> Result<ImportOutcome> {
    let table = client.get_table_info().await?;
    let defer_index = table.can_relayout && defer_new_titles(plan, table.record_count);
    let mut outcome =
        ImportOutcome { version: plan.base_version, has_deferred_titles: defer_index, ..Default::default() };
    if plan.added_bytes > 0 || max_value_bytes.is_some() {
        let dictionary = tpir_protocol::decode(&table.dictionary)?;
        let stored_bytes = plan.added_bytes as f64 * estimate_stored_fraction(file, &plan.puts, &dictionary)?;
        let ratio = if defer_index { TEMPORARY_CAPACITY_RATIO } else { 1.0 };
        let [record_count, total_bytes] = [plan.counts.added as f64, stored_bytes].map(|size| (ratio * size) as u64);
        let request = ReserveRequest { record_count, total_bytes, max_value_bytes };
        outcome.version = client.reserve_capacity(request).await?.version;
    }
    let sender = BatchSender { client, file, options: plan.options, defer_index, base_version: plan.base_version };
    for edits in [&mut plan.puts, &mut plan.deletions] {
        write_edits(&sender, edits, table.record_count + plan.counts.added, &mut outcome, &report_progress).await?;
    }
    let (sender, mut confirmation) = (BatchSender { defer_index: false, ..sender }, ImportOutcome::default());
    match write_edits(&sender, &mut plan.confirmations, table.record_count, &mut confirmation, drop).await {
        // The credential's share of the history is full. A later import confirms these corrections.
        Err(error) if matches!(error.downcast_ref(), Some(ApiError::Rejected(reply)) if reply.code == ErrorCode::Forbidden) =>
            {}
        result => result?,
    }
    outcome.version = outcome.version.max(confirmation.version);
    outcome.concurrent_edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    plan.remove_edits(&outcome.concurrent_edits);
    Ok(outcome)
}

/// Indexes the records that [`apply_import`] has written without a relayout, by writing those again that still equal their rows.
/// Returns a version in which searches find them.
pub async fn index_written_records(
    client: &ApiClient,
    file: &TableFile,
    plan: &mut ImportPlan,
    report_progress: impl Fn(u64),
) -> Result<u64> {
    let mut puts = HashMap::<_, _>::from_iter(plan.puts.iter().map(|put| (&*put.key, put)));
    let (mut entries, mut rewrites) = (client.list_keys().await?, Vec::new());
    while let Some(entry) = entries.next().await? {
        let Some(put) = puts.remove(&*entry.key) else { continue };
        // Writing a record that a restore has repeated, or one with an inherited field, would confirm its corrections.
        if let EditSource::Row(_) = put.source
            && let Action::Put { title, hints, value, .. } = put.build_operation(file, plan.options)?.action
            && entry.content_hash
                == compute_content_hash(
                    title.as_deref(),
                    &hints.apply_to(&Default::default()),
                    compute_value_hash(&value),
                )
        {
            rewrites.push(PendingEdit { title_change_count: 1, ..put.clone() });
        }
    }
    let (table, mut outcome) = (client.get_table_info().await?, ImportOutcome::default());
    let options = ImportOptions { overwrite_corrections: false, ..plan.options };
    let sender = BatchSender { client, file, options, defer_index: false, base_version: entries.version };
    write_edits(&sender, &mut rewrites, table.record_count, &mut outcome, report_progress).await?;
    Ok(outcome.version.max(table.version))
}

/// `record_count` includes the records that the import adds.
async fn write_edits(
    sender: &BatchSender<'_>,
    edits: &mut [PendingEdit],
    record_count: u64,
    outcome: &mut ImportOutcome,
    report_progress: impl Fn(u64),
) -> Result<()> {
    if edits.is_empty() {
        return Ok(());
    }
    let table = sender.client.get_table_info().await?;
    let directory = Directory::from_bytes(&table.directory).context("cannot decode the table's directory")?;
    let mut acknowledgments = stream::iter(split_into_batches(edits, &directory, table.row_bytes, record_count))
        .map(|batch| sender.send_batch(batch, &report_progress))
        .buffer_unordered(CONCURRENT_REQUEST_COUNT);
    while let Some((version, concurrent_edits)) = acknowledgments.try_next().await? {
        outcome.version = outcome.version.max(version);
        outcome.concurrent_edits.extend(concurrent_edits);
    }
    Ok(())
}

/// Returns whether a relayout indexes the plan's new titles sooner than its requests would. If so, they cost nothing.
fn defer_new_titles(plan: &mut ImportPlan, record_count: u64) -> bool {
    // A put that removes a title also counts, and only makes its batch too large.
    let is_new_title = |put: &&mut PendingEdit| put.title_change_count == 1;
    let min_count = compute_min_deferred_title_count(record_count);
    let is_deferred = plan.puts.iter_mut().filter(is_new_title).count() as u64 >= min_count;
    if is_deferred {
        plan.puts.iter_mut().filter(is_new_title).for_each(|put| put.title_change_count = 0);
    }
    is_deferred
}

/// Returns the size of a sample of `puts` after compression, relative to its size before.
fn estimate_stored_fraction(file: &TableFile, puts: &[PendingEdit], dictionary: &Dictionary) -> Result<f64> {
    let (mut stored_bytes, mut content_bytes) = (0, 0);
    for put in puts.iter().step_by(puts.len().div_ceil(SAMPLE_RECORD_COUNT).max(1)) {
        if let EditSource::Row(location) = put.source {
            let stored = dictionary.encode_record(&file.read_record(location)?)?;
            stored_bytes += stored.key.len() + stored.payload.len();
            content_bytes += u64::from(put.content_bytes);
        }
    }
    Ok(stored_bytes as f64 / content_bytes.max(1) as f64)
}
