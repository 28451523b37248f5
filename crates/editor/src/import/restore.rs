//! Restoring an export: each record becomes what the export and the single edits since then make it.

use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::history::{LaterEdit, LaterEditsRequest};
use tpir_protocol::scope::KeyScope;

use super::key_history::{CONCURRENT_KEY_COUNT, find_later_edits, read_edits_until};
use super::plan::{EditSource, ImportPlan, PendingEdit};
use crate::ApiClient;

/// The edits outside imports that a restore preserves, each list sorted by key.
#[derive(Debug, Default)]
pub struct PreservedEdits {
    /// The record is still what the edit wrote, and differs from the export.
    pub kept: Vec<LaterEdit>,
    /// An import has overwritten the edit, so the restore repeats it.
    pub repeated: Vec<LaterEdit>,
}

impl ImportPlan {
    /// Makes each key in `scope` that was edited outside an import after `after_version` end as that edit left it.
    /// Fails if the history has a gap after that version.
    pub async fn preserve_later_edits(
        &mut self,
        client: &ApiClient,
        scope: &KeyScope,
        after_version: u64,
    ) -> Result<PreservedEdits> {
        let keys =
            Vec::from_iter(self.list_edits().map(|edit| &edit.key).chain(&self.unchanged_keys).map(|key| &**key));
        let request = LaterEditsRequest { after_version, include_deleted_keys: true, ..Default::default() };
        let mut reply = find_later_edits(client, &keys, request).await?;
        if let Some(gap) = reply.gaps.last() {
            bail!(
                "the history lacks edits between versions {} and {}, so corrections after version {after_version} \
                 cannot all be found",
                gap.after_version,
                gap.before_version
            );
        }
        reply.later_edits.retain(|edit| scope.contains_key(edit.key.as_bytes()));
        let repetitions = stream::iter(&reply.later_edits).map(|edit| plan_repetition(client, &edit.key));
        let repetitions: Vec<_> = repetitions.buffered(CONCURRENT_KEY_COUNT).try_collect().await?;

        let removed_keys = self.remove_edits(&reply.later_edits);
        let mut preserved = PreservedEdits::default();
        for (later_edit, repetition) in std::iter::zip(reply.later_edits, repetitions) {
            if let Some(edit) = repetition {
                self.add_edit(edit);
                preserved.repeated.push(later_edit);
            } else if removed_keys.contains(&*later_edit.key) {
                preserved.kept.push(later_edit);
            }
        }
        let repeated_keys = HashSet::<&str>::from_iter(preserved.repeated.iter().map(|edit| &*edit.key));
        self.unchanged_keys.retain(|key| !repeated_keys.contains(&**key));
        self.counts.unchanged = self.unchanged_keys.len() as u64;
        Ok(preserved)
    }
}

/// Returns what repeats the newest edit of `key` outside an import, unless the record is still what that wrote.
async fn plan_repetition(client: &ApiClient, key: &str) -> Result<Option<PendingEdit>> {
    let mut edits = read_edits_until(client, key, |edit| edit.origin.import_id.is_none()).await?;
    let index = edits.iter().position(|edit| edit.origin.import_id.is_none());
    let index = index.with_context(|| format!("the history of {key:?} expired during the comparison"))?;
    if edits[0].content_hash == edits[index].content_hash {
        return Ok(None);
    }
    let (is_addition, record) = (edits[0].content_hash.is_none(), edits[index - 1].previous.take());
    let content_bytes =
        record.as_ref().map_or(0, |record| record.value.len() + record.title.as_ref().map_or(0, String::len));
    Ok(Some(PendingEdit {
        key: key.into(),
        is_addition,
        content_bytes: (key.len() + content_bytes) as u32,
        title_change_count: 2,
        source: record.map_or(EditSource::Deletion, |record| EditSource::Record(Box::new(record))),
    }))
}
