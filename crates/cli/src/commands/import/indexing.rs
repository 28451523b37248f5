//! The last step of an import or revert: waiting until the titles that it has deferred are searchable.

use std::time::Duration;

use anyhow::{Context, Result};
use tpir_editor::ApiClient;
use tpir_protocol::edit::TableInfo;
use tpir_protocol::relayout::{RelayoutPhase, RelayoutRequest};

use crate::commands::relayout::{MAX_ATTEMPT_COUNT, MissingOperators, follow_job, start_job};
use crate::editing::Refusal;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What a command has done.
pub struct WrittenRecords {
    /// Contains every write.
    pub version: u64,
    pub has_deferred: bool,
    /// The records that needed no write, perhaps because an interrupted run wrote them.
    pub unchanged_count: u64,
    /// Whether the command is a revert, or continues an import with the same id.
    pub may_be_resumed: bool,
}

/// Returns a version in which searches find the `written` records. `old_table` is the table before the command.
pub async fn index_deferred_titles(client: &ApiClient, old_table: &TableInfo, written: WrittenRecords) -> Result<u64> {
    let unindexed_count = client.get_table_info().await?.unindexed_record_count;
    if unindexed_count == 0 {
        return Ok(written.version);
    }
    // The records that were deferred before may be those of an interrupted run of this command.
    // Some of those may have been corrected since.
    let max_count = if written.may_be_resumed { u64::MAX } else { 2 }.saturating_mul(written.unchanged_count);
    let earlier_count = Some(old_table.unindexed_record_count).filter(|&count| count <= max_count).unwrap_or(0);
    if !written.has_deferred && earlier_count == 0 {
        eprintln!("warning: searches may still miss up to {unindexed_count} records of other imports");
        return Ok(written.version);
    }
    // The leader indexes the records in place if the relayout stalls or fails.
    let wait_for_relayout = async {
        match run_relayout(client, written.version).await? {
            Ok(version) => return Ok(version),
            Err(reason) => eprintln!("warning: {reason}"),
        }
        let message = "a publisher of release 0.4.0 or earlier indexes them only by a relayout";
        client.get_table_info().await?.searchable_version.context(Refusal(message.into()))?;
        eprintln!("indexing the titles without a relayout, which is slower");
        std::future::pending().await
    };
    tokio::select! {
        result = wait_for_relayout => result,
        result = wait_until_searchable(client, written.version) => result,
    }
}

/// Returns a version in which searches find the records of `written_version`.
async fn wait_until_searchable(client: &ApiClient, written_version: u64) -> Result<u64> {
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let table = client.get_table_info().await?;
        if table.searchable_version >= Some(written_version) {
            return Ok(table.version);
        }
    }
}

/// Returns a version whose index has the records of `written_version`, or the reason why no relayout produced one.
async fn run_relayout(client: &ApiClient, written_version: u64) -> Result<Result<u64, String>> {
    let mut table = client.get_table_info().await?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        if !table.can_relayout {
            return Ok(Err("a relayout needs all seven operators, and edits.automatic_relayout".into()));
        }
        // A default request would replace a job with options, or clear them.
        let other_job = client.get_relayout_status().await?.job;
        let other_job = other_job.filter(|job| job.phase.is_running() && job.request != RelayoutRequest::default());
        let is_own_job = other_job.is_none();
        let job = match other_job {
            Some(job) => job,
            None => start_job(client, RelayoutRequest::default()).await?,
        };
        match follow_job(client, job, MissingOperators::Stop).await?.map(|job| job.phase) {
            // The index may still lack the records of an overlapping import.
            Some(RelayoutPhase::Completed { version, .. }) if version >= written_version => return Ok(Ok(version)),
            Some(RelayoutPhase::Failed { error, is_retryable: false }) if is_own_job => {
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
