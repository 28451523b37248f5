//! Restoring an export: each record becomes what the export and the standing single edits since then make it.

use std::collections::{BTreeSet, HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{MAX_OPERATION_COUNT, ReadReply, UserRecord, compute_quota_bytes};
use tpir_protocol::history::{
    EditOrigin, HistoryRequest, LaterEdit, LaterEditsRequest, OWNER_NAME, PastEdit, get_revert_target,
    parse_editor_revert_id,
};
use tpir_protocol::provenance::{EditFilter, ImportName, ProvenanceRequest, RestoredDeclaration};
use tpir_protocol::scope::KeyScope;
use tpir_protocol::standing::{EditStatus, Rollback, RollbackStep};
use tpir_table::Declaration;

use super::key_history::{
    CONCURRENT_KEY_COUNT, CONCURRENT_PAGE_COUNT, compare_fields, find_later_edits, read_provenance,
};
use super::plan::{EditSource, ImportPlan, PendingEdit};
use super::verdict::Row;
use crate::{ApiClient, TableFile};

/// The edits outside imports that a restore preserves, each list sorted by key.
#[derive(Debug, Default)]
pub struct PreservedEdits {
    /// The record is still what the edit wrote, and differs from the export.
    pub kept: Vec<LaterEdit>,
    /// An import has overwritten or preceded the edit, so the restore repeats it on the exported record.
    pub repeated: Vec<LaterEdit>,
}

/// What the history since an export's version says about a restore.
#[derive(Debug)]
pub struct VersionComparison {
    /// The sorted keys whose row the table did not hold in that version, which shows that the file is no export of it.
    pub unexported_keys: Vec<String>,
    /// The imports of which the restore undoes an edit. It preserves reverts and `declare` operations.
    pub overridden_imports: BTreeSet<ImportName>,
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
        let request = LaterEditsRequest {
            after_version,
            include_deleted_keys: true,
            include_reverts: true,
            ..Default::default()
        };
        let mut reply = find_later_edits(client, &keys, request).await?;
        if let Some(gap) = reply.gaps.last() {
            bail!(
                "the history lacks edits between versions {} and {}, so corrections after version {after_version} \
                 cannot all be found",
                gap.after_version,
                gap.before_version
            );
        }
        if let Some(LaterEdit { key, origin: Some(revert) }) = &reply.partial_revert {
            bail!(
                "the revert of version {} skipped {key:?}, so the restore would bring back an edit that it selects. \
                 Nothing was written. Undo it, or complete it with the key prefixes that {} had: {}",
                revert.version,
                revert.editor.as_deref().unwrap_or(OWNER_NAME),
                describe_revert_command(revert)
            );
        }
        reply.later_edits.retain(|edit| scope.contains_key(edit.key.as_bytes()));
        let repetitions = stream::iter(&reply.later_edits).map(|edit| plan_repetition(client, edit, after_version));
        let repetitions: Vec<_> = repetitions.buffered(CONCURRENT_KEY_COUNT).try_collect().await?;

        let removed_keys = self.remove_edits(&reply.later_edits);
        let mut preserved = PreservedEdits::default();
        for (later_edit, repetition) in std::iter::zip(reply.later_edits, repetitions) {
            if let Some(edit) = repetition {
                self.add_edit(edit);
                preserved.repeated.push(later_edit);
            } else if removed_keys.contains(&*later_edit.key) || later_edit.origin.is_none() {
                preserved.kept.push(later_edit);
            }
        }
        let repeated_keys = HashSet::<&str>::from_iter(preserved.repeated.iter().map(|edit| &*edit.key));
        self.unchanged_rows.retain(|edit| !repeated_keys.contains(&*edit.key));
        self.counts.unchanged = self.unchanged_rows.len() as u64;
        Ok(preserved)
    }

    /// The history must have no gap after `version`. The records of `preserved` are not from `file`.
    ///
    /// Each record that was edited since then also gets the declaration that the publisher finds in its history.
    pub async fn compare_with_version(
        &mut self,
        client: &ApiClient,
        file: &TableFile,
        version: u64,
        preserved: &PreservedEdits,
    ) -> Result<VersionComparison> {
        let list_rows = || self.list_edits().chain(&self.unchanged_rows);
        let kept_keys = HashSet::<&str>::from_iter(preserved.kept.iter().map(|edit| &*edit.key));
        let expired_edits = preserved.kept.iter().chain(&preserved.repeated).filter(|edit| edit.origin.is_none());
        let expired_keys = HashSet::<&str>::from_iter(expired_edits.map(|edit| &*edit.key));
        let keys = Vec::from_iter(list_rows().map(|edit| &*edit.key).chain(kept_keys.iter().copied()));
        let mut unchecked_edits = HashMap::<_, _>::from_iter(list_rows().map(|edit| (&*edit.key, edit)));
        preserved.repeated.iter().for_each(|edit| _ = unchecked_edits.remove(&*edit.key));
        let request = ProvenanceRequest { after_version: version, filter: EditFilter::All, ..Default::default() };
        let mut replies = stream::iter(keys.chunks(MAX_OPERATION_COUNT))
            .flat_map_unordered(CONCURRENT_PAGE_COUNT, |keys| read_provenance(client, keys, request.clone()));
        let (mut unexported_keys, mut declarations, mut kept_edits) = (Vec::new(), HashMap::new(), Vec::new());
        let mut overridden_imports = BTreeSet::new();
        while let Some(reply) = replies.try_next().await? {
            overridden_imports.extend(reply.overridden_imports);
            for record in reply.records {
                let mut has_current_content = false;
                if let Some(edit) = unchecked_edits.remove(&*record.key) {
                    let row = Row::new(edit.build_operation(Some(file), self.options)?);
                    has_current_content = row.matches_record(record.current);
                    if record.initial.is_some_and(|initial| !row.matches_record(initial)) {
                        unexported_keys.push(record.key.clone());
                    }
                }
                let Some(RestoredDeclaration { current, restored }) = record.declarations else { continue };
                // Such a record keeps its value, or gets that of a single edit, and not the exported one.
                if expired_keys.contains(&*record.key) {
                    continue;
                }
                if !kept_keys.contains(&*record.key) {
                    declarations.insert(record.key, (restored, has_current_content && current == restored));
                } else if current != restored {
                    let changes = DeclarationChanges::replace_with(restored);
                    kept_edits.push(PendingEdit::new(
                        record.key.into(),
                        EditSource::Declaration { changes, keep_declared: false },
                    ));
                }
            }
        }
        // The other records are unedited since `version`.
        let unedited_keys = self.list_edits().map(|edit| &*edit.key).filter(|key| unchecked_edits.contains_key(key));
        unexported_keys.extend(unedited_keys.map(String::from));
        unexported_keys.sort_unstable();
        drop(replies);
        self.restore_declarations(&declarations);
        kept_edits.into_iter().for_each(|edit| self.add_edit(edit));
        Ok(VersionComparison { unexported_keys, overridden_imports })
    }

    /// `declarations` has the restored declaration of some keys, and whether the record is then what it is now.
    fn restore_declarations(&mut self, declarations: &HashMap<String, (Declaration, bool)>) {
        let has_state = |edit: &PendingEdit, is_unchanged| {
            declarations.get(&*edit.key).is_some_and(|entry| entry.1 == is_unchanged)
        };
        let changed_rows = Vec::from_iter(self.unchanged_rows.extract_if(.., |edit| has_state(edit, false)));
        changed_rows.into_iter().for_each(|edit| self.add_edit(edit));
        for edit in self.puts.extract_if(.., |edit| has_state(edit, true)) {
            *self.counts.get_count_mut(&edit) -= 1;
            self.unchanged_rows.push(edit);
        }
        self.counts.unchanged = self.unchanged_rows.len() as u64;
        for PendingEdit { key, source, .. } in &mut self.puts {
            match (declarations.get(&**key), &mut *source) {
                (Some(&(restored, _)), EditSource::Row(location)) => {
                    *source = EditSource::RestoredRow(*location, restored)
                }
                (Some(&(restored, _)), EditSource::Record(record)) => record.declaration = restored,
                _ => {}
            }
        }
    }
}

/// Describes the command that repeats the revert whose newest edit is `revert`, without an editor's edits since then.
fn describe_revert_command(revert: &EditOrigin) -> String {
    let revert_id = revert.import_id.as_deref().unwrap_or_default();
    let Some((editor, versions)) = parse_editor_revert_id(revert_id) else {
        let target = get_revert_target(revert_id).unwrap_or_default();
        // In the id of an undo, `@` may belong to the undone revert's id or precede its editor.
        if get_revert_target(target).is_some() && target.contains('@') {
            return format!("the command that began {revert_id}");
        }
        let arguments = target.replace('@', " --editor ");
        return format!("`tpir revert {arguments}`, which also reverts any later import with that id");
    };
    let (after_version, before_version) = (versions.start - 1, versions.end.min(revert.version));
    format!("`tpir revert --editor {editor} --after-version {after_version} --before-version {before_version}`")
}

struct SingleEdit {
    result: Option<UserRecord>,
    /// Which fields the edit changed, the value first.
    changes: [bool; 4],
    /// Whether the edit carried over the value of a reverted edit, which the record no longer has.
    has_reverted_value: bool,
}

impl SingleEdit {
    fn new(previous: Option<&UserRecord>, result: Option<UserRecord>) -> Self {
        let changes = match (previous, &result) {
            // An addition leaves the fields that it omits to the record that the restore may bring back.
            (None, Some(record)) => {
                let empty_record = UserRecord::new(record.key.clone(), Default::default());
                let [_, title, keywords, rank] = compare_fields(Some(&empty_record), Some(record));
                [true, title, keywords, rank]
            }
            _ => compare_fields(previous, result.as_ref()),
        };
        Self { result, changes, has_reverted_value: false }
    }
}

/// Returns the record at `after_version` without its reverted edits, and the standing single edits since, newest first.
async fn read_standing_edits(
    client: &ApiClient,
    key: &str,
    current: &ReadReply,
    after_version: u64,
) -> Result<(Option<UserRecord>, Vec<SingleEdit>)> {
    let hash_record = |record: &Option<UserRecord>| record.as_ref().map(UserRecord::compute_content_hash);
    let (mut base, mut result) = (current.record.clone(), current.record.clone());
    let (mut rollback, mut single_edits, mut has_later_edit) = (Rollback::new(hash_record(&base)), Vec::new(), false);
    // Of the single edits whose value an older edit wrote first.
    let mut carrying_indices = Vec::new();
    let mut request = HistoryRequest { key: key.into(), before_version: Some(current.version + 1) };
    while request.before_version.is_some_and(|version| version > after_version || rollback.needs_older_edit()) {
        let page = client.read_history(&request).await?;
        request.before_version = page.next_before_version;
        for PastEdit { origin, previous, content_hash } in page.edits {
            let (is_later, hashes) = (origin.version > after_version, [hash_record(&previous), content_hash]);
            let (status, step) = rollback.add_edit(&origin, hashes, is_later && !origin.is_revert());
            has_later_edit |= is_later && origin.is_outside_imports();
            if step == RollbackStep::Undo {
                base = previous.clone();
            }
            if is_later && status == EditStatus::Standing && origin.import_id.is_none() {
                carrying_indices.push(single_edits.len());
                single_edits.push(SingleEdit::new(previous.as_ref(), result.clone()));
            }
            let has_other_value = |record: &Option<UserRecord>| compare_fields(record.as_ref(), result.as_ref())[0];
            // A revert only repeats the value of an older edit.
            if has_other_value(&previous) && !origin.is_revert() {
                let indices =
                    carrying_indices.extract_if(.., |&mut index| !has_other_value(&single_edits[index].result));
                for index in Vec::from_iter(indices) {
                    single_edits[index].has_reverted_value =
                        status == EditStatus::Reverted && has_other_value(&current.record);
                }
            }
            result = previous;
        }
    }
    ensure!(has_later_edit, "the history of {key:?} expired during the comparison");
    Ok((base, single_edits))
}

fn repeat_edit(record: Option<UserRecord>, edit: SingleEdit) -> Option<UserRecord> {
    let SingleEdit { result, changes, has_reverted_value } = edit;
    match (&record, &result) {
        // A put carries over the fields that it does not change, and an import may have written those.
        (Some(old), Some(new)) if changes.contains(&true) => {
            let [value, title, keywords, rank] = changes.map(|is_changed| if is_changed { new } else { old });
            Some(UserRecord {
                key: new.key.clone(),
                value: value.value.clone(),
                title: title.title.clone(),
                keywords: keywords.keywords.clone(),
                rank: rank.rank,
                declaration: value.declaration,
            })
        }
        (None, Some(_)) if changes.contains(&true) && has_reverted_value => None,
        _ => result,
    }
}

/// Returns what repeats the edits of `key` outside imports, unless the record is still what they made it.
async fn plan_repetition(
    client: &ApiClient,
    LaterEdit { key, origin }: &LaterEdit,
    after_version: u64,
) -> Result<Option<PendingEdit>> {
    // An edit after this read fails the import's precondition.
    let current = client.read_record(key).await?;
    let (base, mut single_edits) = read_standing_edits(client, key, &current, after_version).await?;
    // Without `origin`, the exported record is reverted and the one before it has expired. The single edits may have
    // carried over its fields, so the record gets only those that they changed.
    single_edits.retain(|edit| origin.is_some() || edit.result.is_none() || edit.changes.contains(&true));
    let writes_value = |edit: &SingleEdit| edit.changes[0];
    let base = match (origin, &current.record) {
        (Some(_), _) => base,
        (None, Some(record)) => Some(record.clone()),
        (None, None) if single_edits.iter().any(writes_value) => Some(UserRecord::new(key.clone(), Default::default())),
        (None, None) => return Ok(None),
    };
    let record = single_edits.into_iter().rfold(base, repeat_edit);
    if !compare_fields(record.as_ref(), current.record.as_ref()).contains(&true) {
        return Ok(None);
    }
    let is_addition = current.record.is_none();
    let content_bytes =
        record.as_ref().map_or(0, |record| record.value.len() + record.title.as_ref().map_or(0, String::len));
    let measure_record = |UserRecord { key, title, keywords, value, .. }: &UserRecord| {
        compute_quota_bytes(key.len(), title.as_ref().map_or(0, String::len), keywords, value.len())
    };
    Ok(Some(PendingEdit {
        key: key.as_str().into(),
        is_addition,
        content_bytes: (key.len() + content_bytes) as u32,
        title_change_count: 2,
        replaces_indexed_text: false,
        added_quota_bytes: record.as_ref().map_or(0, measure_record)
            - current.record.as_ref().map_or(0, measure_record),
        source: record.map_or(EditSource::Deletion, |record| EditSource::Record(Box::new(record))),
    }))
}
