//! The last step of `tpir import`: making the titles that it has deferred searchable.

use anyhow::Result;
use tpir_editor::{ApiClient, ImportOutcome, ImportPlan, TableFile, index_written_records};
use tpir_protocol::relayout::{RelayoutPhase, RelayoutRequest};

use crate::commands::relayout::{MAX_ATTEMPT_COUNT, MissingOperators, follow_job};
use crate::editing::start_progress;

/// Returns a version in which searches find the records that the import has written.
pub(super) async fn index_deferred_titles(
    client: &ApiClient,
    file: &TableFile,
    plan: &mut ImportPlan,
    outcome: &ImportOutcome,
) -> Result<u64> {
    let unindexed_count = client.get_table_info().await?.unindexed_record_count;
    if unindexed_count == 0 {
        return Ok(outcome.version);
    }
    // The unindexed records may be those of an interrupted run of this import.
    if outcome.has_deferred_titles || plan.counts.unchanged >= unindexed_count {
        match run_relayout(client, outcome.version).await? {
            Ok(version) => return Ok(version),
            Err(reason) => eprintln!("warning: {reason}"),
        }
    }
    if outcome.has_deferred_titles {
        eprintln!("indexing the titles without a relayout, which is slower");
        let progress = start_progress("Indexing", Some(plan.counts.added + plan.counts.changed));
        return index_written_records(client, file, plan, |count| progress.inc(count)).await;
    }
    eprintln!("warning: until the next relayout, searches may miss up to {unindexed_count} records of other imports");
    Ok(outcome.version)
}

/// Returns a version whose index has the records of `written_version`, or the reason why no relayout produced one.
pub async fn run_relayout(client: &ApiClient, written_version: u64) -> Result<Result<u64, String>> {
    let mut table = client.get_table_info().await?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        if !table.can_relayout {
            return Ok(Err("a relayout needs all seven operators, and edits.automatic_relayout".into()));
        }
        match follow_job(client, RelayoutRequest::default(), MissingOperators::Stop).await?.map(|job| job.phase) {
            // The index may still lack the records of an overlapping import.
            Some(RelayoutPhase::Completed { version, .. }) if version >= written_version => return Ok(Ok(version)),
            Some(RelayoutPhase::Failed { error, is_retryable: false }) => {
                return Ok(Err(format!("the relayout failed: {error}")));
            }
            Some(RelayoutPhase::Failed { .. }) => eprintln!("waiting until there are fewer edits"),
            _ => {}
        }
        table = client.get_table_info().await?;
        if table.unindexed_record_count == 0 {
            return Ok(Ok(table.version));
        }
    }
    Ok(Err("other imports, relayouts or changes of leader interrupted each relayout".into()))
}
