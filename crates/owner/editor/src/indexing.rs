//! Makes deferred records searchable when no relayout is possible. It writes no record.

use tpir_protocol::edit::ErrorCode;
use tpir_protocol::history::{ActivityRequest, ChangeKind, OWNER_NAME};

use crate::{ApiClient, ApiError};

/// The titles of a request share lists, which are rewritten once.
const BATCH_KEY_COUNT: usize = 500;

/// Indexes the records of this editor's newest imports and reverts: those after `start_version`, and enough earlier ones
/// to account for `earlier_count` deferred records. Returns a version in which searches find them, or 0 if there is none.
pub async fn index_deferred_records(
    client: &ApiClient,
    start_version: u64,
    mut earlier_count: u64,
    report_progress: impl Fn(u64),
) -> Result<u64, ApiError> {
    let (editor, mut after_version) = (client.get_editor_name(), start_version);
    for import in client.list_imports().await?.imports {
        if earlier_count > 0 && import.editor.as_deref() == editor && import.first_version <= start_version {
            earlier_count = earlier_count.saturating_sub(import.added + import.changed);
            after_version = after_version.min(import.first_version - 1);
        }
    }
    let editor = editor.unwrap_or(OWNER_NAME).into();
    let (mut request, mut version) = (ActivityRequest { editor, after_version, ..Default::default() }, 0);
    loop {
        let page = client.read_activity(&request).await?;
        let edits =
            page.edits.into_iter().filter(|edit| edit.origin.import_id.is_some() && edit.change != ChangeKind::Deleted);
        let keys = Vec::from_iter(edits.map(|edit| edit.key));
        let mut batches = Vec::from_iter(keys.chunks(BATCH_KEY_COUNT));
        while let Some(batch) = batches.pop() {
            match client.index_records(batch).await {
                Err(ApiError::Rejected(reply)) if reply.code == ErrorCode::TooLarge && batch.len() > 1 => {
                    batches.extend(batch.chunks(batch.len().div_ceil(2)));
                }
                reply => {
                    version = reply?.version;
                    report_progress(batch.len() as u64);
                }
            }
        }
        request.cursor = page.next_cursor;
        if request.cursor.is_none() {
            return Ok(version);
        }
    }
}
