//! Restoring an export: each record becomes what the export and the standing single edits since then make it.

use std::collections::HashSet;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::edit::UserRecord;
use tpir_protocol::history::{EditOrigin, LaterEdit, LaterEditsRequest, PastEdit};
use tpir_protocol::scope::KeyScope;
use tpir_protocol::standing::{EditStatus, KeyEdit, RevertTracker};

use super::key_history::{CONCURRENT_KEY_COUNT, compare_fields, find_later_edits, list_results, read_edits_until};
use super::plan::{EditSource, ImportPlan, PendingEdit};
use crate::ApiClient;

/// The edits outside imports that a restore preserves, each list sorted by key.
#[derive(Debug, Default)]
pub struct PreservedEdits {
    /// The record is still what the edit wrote, and differs from the export.
    pub kept: Vec<LaterEdit>,
    /// An import has overwritten or preceded the edit, so the restore repeats it on the exported record.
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
        let keys = Vec::from_iter(self.list_edits().chain(&self.unchanged_rows).map(|edit| &*edit.key));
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
        let repetitions =
            stream::iter(&reply.later_edits).map(|edit| plan_repetition(client, &edit.key, after_version));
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
        self.unchanged_rows.retain(|edit| !repeated_keys.contains(&*edit.key));
        self.counts.unchanged = self.unchanged_rows.len() as u64;
        Ok(preserved)
    }
}

/// An edit and the record that it wrote.
struct AppliedEdit<'a>(&'a PastEdit, Option<&'a UserRecord>);

impl<'a> KeyEdit for AppliedEdit<'a> {
    type ContentHash = Option<&'a UserRecord>;

    fn get_origin(&self) -> &EditOrigin {
        &self.0.origin
    }

    fn get_content_hashes(&self) -> [Self::ContentHash; 2] {
        [self.0.previous.as_ref(), self.1]
    }
}

/// Returns the record as it would be with only the standing edits outside imports. `edits` are newest first.
fn replay_single_edits(edits: &[PastEdit], current: Option<&UserRecord>) -> Option<UserRecord> {
    let (mut tracker, mut standing_edits) = (RevertTracker::default(), Vec::new());
    let mut report = |edit, status| standing_edits.extend((status == EditStatus::Standing).then_some(edit));
    list_results(edits, current).for_each(|(edit, result)| tracker.add_edit(AppliedEdit(edit, result), &mut report));
    tracker.finish(report);
    let mut record = edits.last()?.previous.clone();
    for AppliedEdit(edit, result) in standing_edits.into_iter().rev().filter(|edit| edit.0.origin.is_outside_imports())
    {
        // A revert that stands has undone an edit that the export has.
        let changes = if edit.origin.is_revert() { [true; 4] } else { compare_fields(edit.previous.as_ref(), result) };
        record = match (record, result) {
            // A put carries over the fields that it does not change, and an import may have written those.
            (Some(old), Some(new)) if changes.contains(&true) => {
                let [value, title, keywords, rank] = changes.map(|is_changed| if is_changed { new } else { &old });
                Some(UserRecord {
                    key: new.key.clone(),
                    value: value.value.clone(),
                    title: title.title.clone(),
                    keywords: keywords.keywords.clone(),
                    rank: rank.rank,
                })
            }
            _ => result.cloned(),
        };
    }
    record
}

/// Returns what repeats the edits of `key` outside imports, unless the record is still what they made it.
async fn plan_repetition(client: &ApiClient, key: &str, after_version: u64) -> Result<Option<PendingEdit>> {
    // An edit between the two reads fails the import's precondition.
    let current = client.read_record(key).await?;
    let mut edits = read_edits_until(client, key, |edit| edit.origin.version <= after_version).await?;
    edits.retain(|edit| (after_version + 1..=current.version).contains(&edit.origin.version));
    ensure!(
        edits.iter().any(|edit| edit.origin.is_outside_imports()),
        "the history of {key:?} expired during the comparison"
    );
    let record = replay_single_edits(&edits, current.record.as_ref());
    if record == current.record {
        return Ok(None);
    }
    let is_addition = current.record.is_none();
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
