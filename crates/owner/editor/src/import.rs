//! Bulk import: compare a table file with the table, then write only the differences.
//!
//! An import keeps no state of its own. Repeating an interrupted one finds, and writes, only what is still missing.

mod batches;
mod corrections;
mod declaration;
mod equivalence;
mod former_values;
mod generated;
mod key_history;
mod keyword_limit;
mod plan;
mod reservation;
mod restore;
mod sender;
mod verdict;
mod window;

use std::time::Instant;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tpir_protocol::edit::{ErrorCode, TableInfo, compute_min_deferred_title_count};
use tpir_protocol::history::LaterEdit;
use tpir_table::Directory;

use self::batches::split_into_batches;
pub use self::corrections::Corrections;
pub use self::declaration::DeclarationPlan;
use self::plan::PendingEdit;
pub use self::plan::{ChangedKeys, ImportCounts, ImportOptions, ImportPlan, ScannedFile};
pub use self::reservation::check_capacity;
use self::reservation::{plan_reservation, reserve_capacity, reserve_slack};
pub use self::restore::{PreservedEdits, VersionComparison};
use self::sender::BatchSender;
use self::window::RequestWindow;
use crate::{ApiClient, ApiError, TableFile};

/// What an import has written.
#[derive(Debug, Default)]
pub struct ImportOutcome {
    /// An acknowledged version that contains every written edit.
    pub version: u64,
    /// The corrections that arrived after the comparison. Their records were not written, and have left the plan.
    pub concurrent_edits: Vec<LaterEdit>,
    /// Whether the new titles and texts are left for the publisher to index later.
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
    let (defer_index, reservation) =
        (is_index_deferred(plan, &table), plan_reservation(file, plan, &table, max_value_bytes)?);
    if defer_index {
        plan.puts.iter_mut().filter(|put| is_new_title(put)).for_each(|put| put.title_change_count = 0);
    }
    let mut outcome =
        ImportOutcome { version: plan.base_version, has_deferred_titles: defer_index, ..Default::default() };
    if let Some(request) = reservation {
        outcome.version = reserve_capacity(client, request, table.row_count).await?;
    }
    if defer_index {
        reserve_slack(client, reservation.unwrap_or_default(), &table).await?;
    }
    let sender =
        BatchSender { client, file: Some(file), options: plan.options, defer_index, base_version: plan.base_version };
    for edits in [&mut plan.puts, &mut plan.deletions] {
        write_edits(&sender, edits, table.record_count + plan.counts.added, &mut outcome, &report_progress).await?;
    }
    let (sender, mut confirmation) = (BatchSender { defer_index: false, ..sender }, ImportOutcome::default());
    match write_edits(&sender, &mut plan.confirmations, table.record_count, &mut confirmation, drop).await {
        // A later import confirms these corrections.
        Err(error) if is_history_limit_error(&error) => {}
        result => result?,
    }
    outcome.version = outcome.version.max(confirmation.version);
    outcome.concurrent_edits.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    plan.remove_edits(&outcome.concurrent_edits);
    Ok(outcome)
}

/// Returns whether a request exceeded the credential's share of the history, the import's share, or the disk reserve.
fn is_history_limit_error(error: &anyhow::Error) -> bool {
    let Some(ApiError::Rejected(reply)) = error.downcast_ref() else { return false };
    matches!(reply.code, ErrorCode::Forbidden | ErrorCode::ConfirmationRequired | ErrorCode::TableFull)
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
    let batches = plan_batches(edits, &table, record_count)?;
    // The quota is checked for each request, so those that free some of it complete before the others start.
    let (shrinking_batches, other_batches) =
        batches.into_iter().partition(|batch| table.max_added_bytes.is_some() && sum_quota_bytes(batch) < 0);
    for batches in [shrinking_batches, other_batches] {
        send_batches(sender, batches, outcome, &report_progress).await?;
    }
    Ok(())
}

/// Returns what the puts of `plan` add to the quota of bytes, or `None` if none of their requests adds to it.
pub fn measure_quota_growth(plan: &mut ImportPlan, table: &TableInfo) -> Result<Option<i64>> {
    let batches = plan_batches(&mut plan.puts, table, table.record_count + plan.counts.added)?;
    let byte_counts = batches.into_iter().map(sum_quota_bytes);
    Ok(byte_counts.clone().any(|byte_count| byte_count > 0).then(|| byte_counts.sum()))
}

fn sum_quota_bytes(batch: &[PendingEdit]) -> i64 {
    batch.iter().map(|edit| edit.added_quota_bytes).sum()
}

fn plan_batches<'a>(
    edits: &'a mut [PendingEdit],
    table: &TableInfo,
    record_count: u64,
) -> Result<Vec<&'a [PendingEdit]>> {
    let directory = Directory::from_bytes(&table.directory).context("cannot decode the table's directory")?;
    Ok(split_into_batches(edits, &directory, table.row_bytes, record_count))
}

async fn send_batches(
    sender: &BatchSender<'_>,
    batches: Vec<&[PendingEdit]>,
    outcome: &mut ImportOutcome,
    report_progress: impl Fn(u64),
) -> Result<()> {
    let mut batches = batches.into_iter();
    let send_batch = async |batch| (Instant::now(), sender.send_batch(batch, &report_progress).await);
    let (mut open_requests, mut window) = (FuturesUnordered::new(), RequestWindow::default());
    loop {
        let free_count = window.get_size().saturating_sub(open_requests.len());
        open_requests.extend(batches.by_ref().take(free_count).map(&send_batch));
        let Some((started_at, result)) = open_requests.next().await else { return Ok(()) };
        let (version, concurrent_edits) = result?;
        window.record_latency(started_at.elapsed());
        outcome.version = outcome.version.max(version);
        outcome.concurrent_edits.extend(concurrent_edits);
    }
}

/// Returns whether a relayout indexes the plan's new titles and replaced texts sooner than its requests would.
fn is_index_deferred(plan: &ImportPlan, table: &TableInfo) -> bool {
    let deferred_count = plan.puts.iter().filter(|put| is_new_title(put) || put.replaces_indexed_text).count() as u64;
    table.can_relayout && deferred_count >= compute_min_deferred_title_count(table.record_count)
}

/// A put that removes a title also counts, and only makes its batch too large.
fn is_new_title(put: &PendingEdit) -> bool {
    put.title_change_count == 1
}
