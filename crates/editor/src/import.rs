//! Bulk import: compare a table file with the table, then write only the differences.
//!
//! An import keeps no state of its own. Repeating an interrupted one finds, and writes, only what is still missing.

mod batches;
mod corrections;
mod key_history;
mod plan;
mod restore;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::edit::{EditRequest, ErrorCode, Operation, ReserveRequest};
use tpir_table::{Dictionary, Directory};

use self::batches::split_into_batches;
pub use self::corrections::Corrections;
pub use self::plan::{ChangedKeys, ImportCounts, ImportOptions, ImportPlan, ScannedFile, create_exact_put};
use self::plan::{EditSource, PendingEdit};
pub use self::restore::PreservedEdits;
use crate::{ApiClient, ApiError, TableFile};

/// Enough for three versions: one being compressed, one being committed, and one that awaits its receipts.
const CONCURRENT_REQUEST_COUNT: usize = 40;
/// A relayout indexes new titles if there are at least this many, and one for this many existing records. Indexing a
/// title in place takes about as long as a relayout of that many (journal/import-speed.md).
const MIN_DEFERRED_TITLE_COUNT: u64 = 2000;
const MAX_RECORDS_PER_DEFERRED_TITLE: u64 = 5;
/// The capacity reserved for each added byte if a relayout follows and frees it. Few rows then overflow into others.
const TEMPORARY_CAPACITY_RATIO: f64 = 1.4;
/// The number of records from which an import estimates how well its file compresses.
const SAMPLE_RECORD_COUNT: usize = 400;

/// Writes the edits of `plan`, deletions last. Returns a version that contains them all.
///
/// Many new titles are left for a relayout to index; see [`tpir_protocol::edit::TableInfo::unindexed_record_count`].
/// `max_value_bytes` raises the table's value limit. `report_progress` receives the size of each acknowledged batch.
pub async fn apply_import(
    client: &ApiClient,
    file: &TableFile,
    mut plan: ImportPlan,
    max_value_bytes: Option<u32>,
    report_progress: impl Fn(u64),
) -> Result<u64> {
    let mut version = plan.base_version;
    let table = client.get_table_info().await?;
    let defer_index = table.can_relayout && defer_new_titles(&mut plan, table.record_count);
    if plan.added_bytes > 0 || max_value_bytes.is_some() {
        let dictionary = tpir_protocol::decode(&table.dictionary)?;
        let stored_bytes = plan.added_bytes as f64 * estimate_stored_fraction(file, &plan.puts, &dictionary)?;
        let ratio = if defer_index { TEMPORARY_CAPACITY_RATIO } else { 1.0 };
        let [record_count, total_bytes] = [plan.counts.added as f64, stored_bytes].map(|size| (ratio * size) as u64);
        let request = ReserveRequest { record_count, total_bytes, max_value_bytes };
        version = client.reserve_capacity(request).await?.version;
    }
    let record_count = table.record_count + plan.counts.added;
    let build_request = |batch: &[PendingEdit]| build_request(file, batch, plan.options, defer_index);
    for mut edits in [plan.puts, plan.deletions].into_iter().filter(|edits| !edits.is_empty()) {
        let table = client.get_table_info().await?;
        let directory = Directory::from_bytes(&table.directory).context("cannot decode the table's directory")?;
        let mut acknowledgments =
            stream::iter(split_into_batches(&mut edits, &directory, table.row_bytes, record_count))
                .map(|batch| send_batch(client, batch, build_request, &report_progress))
                .buffer_unordered(CONCURRENT_REQUEST_COUNT);
        while let Some(batch_version) = acknowledgments.try_next().await? {
            version = version.max(batch_version);
        }
    }
    Ok(version)
}

/// Returns whether a relayout indexes the plan's new titles sooner than its requests would. If so, they cost nothing.
fn defer_new_titles(plan: &mut ImportPlan, record_count: u64) -> bool {
    // A put that removes a title also counts, and only makes its batch too large.
    let is_new_title = |put: &&mut PendingEdit| put.title_change_count == 1;
    let min_count = MIN_DEFERRED_TITLE_COUNT.max(record_count / MAX_RECORDS_PER_DEFERRED_TITLE);
    let is_deferred = plan.puts.iter_mut().filter(is_new_title).count() as u64 >= min_count;
    if is_deferred {
        plan.puts.iter_mut().filter(is_new_title).for_each(|put| put.title_change_count = 0);
    }
    is_deferred
}

/// Sends `batch`, in halves if the publisher finds that it rewrites too much. Returns a version that contains it.
async fn send_batch(
    client: &ApiClient,
    batch: &[PendingEdit],
    build_request: impl Fn(&[PendingEdit]) -> Result<EditRequest>,
    report_progress: impl Fn(u64),
) -> Result<u64> {
    let (mut parts, mut version) = (vec![batch], 0);
    while let Some(part) = parts.pop() {
        match client.apply_edits(&build_request(part)?, None).await {
            Ok(reply) => {
                version = reply.version;
                report_progress(part.len() as u64);
            }
            Err(ApiError::Rejected(reply))
                if reply.code == ErrorCode::TooLarge && reply.operation_index.is_none() && part.len() > 1 =>
            {
                parts.extend(part.chunks(part.len().div_ceil(2)));
            }
            Err(error) => return Err(name_rejected_key(error, part)),
        }
    }
    Ok(version)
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

fn build_request(
    file: &TableFile,
    batch: &[PendingEdit],
    options: ImportOptions,
    defer_index: bool,
) -> Result<EditRequest> {
    let operations = batch.iter().map(|edit| edit.build_operation(file, options));
    let allow_wider_rows = options.allow_wider_rows;
    let operations = operations.map(|operation| Ok(Operation { allow_wider_rows, defer_index, ..operation? }));
    Ok(EditRequest { operations: operations.collect::<Result<_>>()? })
}

fn name_rejected_key(error: ApiError, batch: &[PendingEdit]) -> anyhow::Error {
    let operation_index = if let ApiError::Rejected(reply) = &error { reply.operation_index } else { None };
    match operation_index.and_then(|index| batch.get(index)) {
        Some(edit) => anyhow::Error::new(error).context(format!("cannot write the key {:?}", edit.key)),
        None => error.into(),
    }
}
