//! Sends the batches of an import, without overwriting edits that arrive meanwhile.

use std::collections::HashSet;

use anyhow::Result;
use futures::TryStreamExt;
use tpir_protocol::edit::{EditRequest, ErrorCode, ErrorReply, Operation};
use tpir_protocol::history::LaterEdit;
use tpir_protocol::provenance::{EditDigest, EditFilter, ProvenanceRequest};
use tpir_protocol::standing::{EditStatus, is_marker};

use super::key_history::read_provenance;
use super::plan::{ImportOptions, PendingEdit};
use crate::{ApiClient, ApiError, TableFile};

/// The limit on the times that concurrent edits make one request fail.
const MAX_RETRY_COUNT: usize = 100;

pub(super) struct BatchSender<'a> {
    pub client: &'a ApiClient,
    /// `None` if no edit is a row.
    pub file: Option<&'a TableFile>,
    pub options: ImportOptions,
    pub defer_index: bool,
    /// The version that the file was compared with.
    pub base_version: u64,
}

struct Part<'a> {
    edits: Vec<&'a PendingEdit>,
    /// No key of `edits` was corrected between the comparison and this version.
    checked_version: u64,
    retry_count: usize,
    /// Whether other parts were sent since `checked_version`.
    has_waited: bool,
}

impl BatchSender<'_> {
    /// Sends `batch`, in halves if it rewrites too much or concurrent edits overtake it. Returns a version that contains it,
    /// and the corrections whose records it has left alone.
    pub async fn send_batch(
        &self,
        batch: &[PendingEdit],
        report_progress: impl Fn(u64),
    ) -> Result<(u64, Vec<LaterEdit>)> {
        let mut parts = vec![Part {
            edits: batch.iter().collect(),
            checked_version: self.base_version,
            retry_count: 0,
            has_waited: false,
        }];
        let (mut version, mut corrections) = (0, Vec::new());
        while let Some(mut part) = parts.pop() {
            if std::mem::take(&mut part.has_waited) && !part.edits.is_empty() {
                corrections.extend(self.remove_corrected_edits(&mut part).await?);
            }
            if part.edits.is_empty() {
                version = version.max(part.checked_version);
                continue;
            }
            match self.client.apply_edits(&self.build_request(&part)?, None).await {
                Ok(reply) => {
                    version = reply.version;
                    report_progress(part.edits.len() as u64);
                }
                Err(ApiError::Rejected(reply))
                    if reply.code == ErrorCode::TooLarge && reply.operation_index.is_none() && part.edits.len() > 1 =>
                {
                    let edits = split_off_second_half(&mut part.edits);
                    parts.extend([Part { edits, ..part }, part]);
                }
                Err(ApiError::Rejected(reply))
                    if matches!(reply.code, ErrorCode::PreconditionFailed | ErrorCode::HistoryIncomplete)
                        && part.retry_count < MAX_RETRY_COUNT =>
                {
                    corrections.extend(self.remove_corrected_edits(&mut part).await?);
                    part.retry_count += 1;
                    // The first attempt also fails for the edits since the comparison. A later one fails only for those
                    // during its planning, which a smaller request meets less often.
                    if part.retry_count > 1 && part.edits.len() > 1 {
                        parts.push(Part { edits: split_off_second_half(&mut part.edits), has_waited: true, ..part });
                    }
                    parts.push(part);
                }
                Err(error) => return Err(name_rejected_key(error, &part.edits)),
            }
        }
        Ok((version, corrections))
    }

    /// Advances `part` to the newest version. The comparison has not seen a later edit, whoever made it.
    async fn remove_corrected_edits(&self, part: &mut Part<'_>) -> Result<Vec<LaterEdit>> {
        let newest_version = self.client.read_record(&part.edits[0].key).await?.version;
        let after_version = std::mem::replace(&mut part.checked_version, newest_version);
        let keys = Vec::from_iter(part.edits.iter().map(|edit| &*edit.key));
        let request = ProvenanceRequest { after_version, filter: EditFilter::All, ..Default::default() };
        let (mut replies, mut corrections) = (read_provenance(self.client, &keys, request), Vec::new());
        while let Some(reply) = replies.try_next().await? {
            if let Some(gap) = reply.gap {
                let message = format!("the history before version {} was lost during the import", gap.before_version);
                return Err(ApiError::Rejected(ErrorReply::new(ErrorCode::HistoryIncomplete, message)).into());
            }
            for record in reply.records {
                let edit =
                    record.edits.into_iter().find(|edit| edit.status != EditStatus::Reverted && !is_confirmation(edit));
                corrections.extend(edit.map(|edit| LaterEdit { key: record.key, origin: Some(edit.origin) }));
            }
        }
        let corrected_keys = HashSet::<&str>::from_iter(corrections.iter().map(|edit| &*edit.key));
        part.edits.retain(|edit| !corrected_keys.contains(&*edit.key));
        Ok(corrections)
    }

    fn build_request(&self, part: &Part) -> Result<EditRequest> {
        let operations = part.edits.iter().map(|edit| {
            Ok(Operation {
                if_unedited_since: (!self.options.overwrite_corrections).then_some(part.checked_version),
                allow_wider_rows: self.options.allow_wider_rows,
                defer_index: self.defer_index,
                ..edit.build_operation(self.file, self.options)?
            })
        });
        Ok(EditRequest { operations: operations.collect::<Result<_>>()? })
    }
}

/// The edits that free quota come first, so that the first half fits the quota if both do.
fn split_off_second_half<'a>(edits: &mut Vec<&'a PendingEdit>) -> Vec<&'a PendingEdit> {
    edits.sort_by_key(|edit| edit.added_quota_bytes >= 0);
    edits.split_off(edits.len() / 2)
}

fn is_confirmation(edit: &EditDigest) -> bool {
    is_marker(&edit.origin, [edit.before, edit.after]) && !edit.origin.is_revert()
}

fn name_rejected_key(error: ApiError, edits: &[&PendingEdit]) -> anyhow::Error {
    let operation_index = if let ApiError::Rejected(reply) = &error { reply.operation_index } else { None };
    match operation_index.and_then(|index| edits.get(index)) {
        Some(edit) => anyhow::Error::new(error).context(format!("cannot write the key {:?}", edit.key)),
        None => error.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::import::plan::EditSource;

    #[test]
    fn the_first_half_of_a_request_needs_no_more_quota_than_the_whole() {
        let edits = [5, 4, -3, -6].map(|added_quota_bytes| PendingEdit {
            key: "key".into(),
            source: EditSource::Deletion,
            is_addition: false,
            content_bytes: 0,
            title_change_count: 0,
            replaces_indexed_text: false,
            added_quota_bytes,
        });
        let mut first_half = Vec::from_iter(&edits);
        assert_eq!(split_off_second_half(&mut first_half).len(), 2);
        assert_eq!(first_half.iter().map(|edit| edit.added_quota_bytes).sum::<i64>(), -9);
    }
}
