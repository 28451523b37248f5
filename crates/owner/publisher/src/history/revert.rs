//! Planning one page of a revert. Blocks.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use rayon::prelude::*;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{
    Action, ErrorCode, ErrorReply, HexHash, Operation, UserRecord, compute_min_deferred_title_count,
    compute_record_hash,
};
use tpir_protocol::history::{EditOrigin, LaterEdit, RevertReply, RevertRequest};
use tpir_protocol::scope::KeyScope;
use tpir_table::Record;

use super::activity::{EntryPage, format_cursor, parse_cursor};
use super::batch::Entry;
use super::declaration::DeclaredValue;
use super::key_revert::{KeyPlan, KeyRevert};
use super::reader::HistoryReader;
use super::selection::RevertTarget;
use super::tables::ChunkId;

/// The total of an editor's deletions is unknown, so a page defers the index if it has this many.
const MIN_DEFERRED_PAGE_COUNT: usize = 1000;
/// A page ends with the chunk at which the values of its markers reach this size.
const MAX_MARKER_BYTES: usize = 16 << 20;

pub struct RevertPage {
    /// Each requires that its record is unedited since the version that the page was planned on.
    pub operations: Vec<Operation>,
    /// The keys whose operation writes the same record, so that the history shows the revert.
    pub marked_keys: HashSet<String>,
    /// The import id of `operations`.
    pub revert_id: String,
    /// As if `operations` were applied.
    pub reply: RevertReply,
    /// `None` for the owner.
    pub target_editor: Option<String>,
    /// If the target is a revert, the editors of its target, and so on.
    pub earlier_editors: Vec<String>,
    pub end: PageEnd,
}

#[derive(Clone, Copy)]
pub struct PageEnd {
    /// That of the manifest of the version that the page was planned on.
    request_count: u64,
    run_number: u32,
    /// The newest chunk of the import, which identifies its editor.
    last_chunk_id: Option<ChunkId>,
}

/// The keys of a page that were edited after it was planned.
pub struct PageRetry {
    pub keys: HashSet<String>,
    pub end: PageEnd,
}

/// With `retry`, it plans only those keys of the page, and the reply counts only them.
///
/// `editor` and `scope` are those of the caller, and `record_count` and `read_record` those of the version of `history`.
pub fn plan_revert_page(
    history: &HistoryReader,
    request: &RevertRequest,
    retry: Option<&PageRetry>,
    editor: Option<&str>,
    scope: &KeyScope,
    record_count: u64,
    read_record: impl Fn(&[u8]) -> Result<Option<Record>> + Sync,
) -> Result<Result<RevertPage, ErrorReply>> {
    let (cursor, run_number) = split_cursor(request.cursor.as_deref());
    let cursor = parse_cursor(&cursor);
    let known_chunk_id = retry.map_or_else(|| cursor.clone().ok().flatten(), |retry| retry.end.last_chunk_id);
    let (mut target, cursor) =
        match RevertTarget::select(history, request, known_chunk_id)?.and_then(|target| Ok((target, cursor?))) {
            Ok(parsed) => parsed,
            Err(error) => return Ok(Err(error)),
        };
    let run_number = target.start_run(history, retry.map(|retry| retry.end.run_number).or(run_number))?;
    // `allow_incomplete` confirms only what was missing when the revert began.
    if cursor.is_some_and(|(batch, _)| batch < history.tables.state.expired_request_count) {
        return Ok(Err(create_expiry_error()));
    }
    if let Some(reason) = target.missing_history.as_ref().filter(|_| !request.allow_incomplete) {
        return Ok(Err(ErrorReply::new(
            ErrorCode::HistoryIncomplete,
            format!("{reason}; confirm with allow_incomplete"),
        )));
    }

    let EntryPage { chunks, next_cursor } = read_target_page(history, &target, cursor.unwrap_or_default())?;
    let entries =
        chunks.into_iter().flat_map(|(chunk_id, _, entries)| entries.into_iter().map(move |entry| (chunk_id, entry)));
    let mut entries = Vec::from_iter(entries);
    if let Some(mut keys) = retry.map(|retry| retry.keys.clone()) {
        entries.retain(|(_, entry)| keys.remove(&entry.key));
        if !keys.is_empty() {
            return Ok(Err(create_expiry_error()));
        }
    }
    let mut reply = RevertReply {
        version: history.version,
        total_edit_count: target.edit_count,
        next_cursor: next_cursor.map(|cursor| append_run_number(cursor, run_number)),
        ..RevertReply::default()
    };
    let has_many_deletions = match target.deleted_count {
        Some(deleted_count) => deleted_count >= compute_min_deferred_title_count(record_count),
        None => entries.iter().filter(|(_, entry)| entry.content_hash.is_none()).count() >= MIN_DEFERRED_PAGE_COUNT,
    };
    let defer_index = request.defer_index && has_many_deletions;

    let is_in_scope = |entry: &Entry| scope.contains_key(entry.key.as_bytes());
    let current_records = entries.par_iter().filter(|(_, entry)| is_in_scope(entry)).map(|(_, entry)| {
        let record = read_record(entry.key.as_bytes())?;
        Ok((&*entry.key, (record.as_ref().map(compute_record_hash), DeclaredValue::new(record.as_ref()))))
    });
    let current_records: HashMap<_, _> = current_records.collect::<Result<_>>()?;
    let (mut reverts, mut operations) =
        (read_key_reverts(history, &current_records, &target, editor, request.start_version)?, Vec::new());
    let (keys, after_version) = (Vec::from_iter(current_records.keys().copied()), target.selection.versions.start - 1);
    let is_undone = |origin: &EditOrigin| target.contains(origin) || target.has_written(origin);
    for (key, revert) in history.find_unmarked_keys(&keys, after_version, is_undone, &read_record)? {
        reverts.get_mut(&*key).expect("only `keys` are returned").add_partial_revert(revert);
    }
    let may_restore_rank = scope.is_unrestricted() || target.selection.editor.as_deref() == editor;
    let (mut marked_keys, mut marker_bytes, mut last_chunk_id) = (HashSet::new(), 0, None);
    for (chunk_id, entry @ Entry { key, .. }) in &entries {
        if last_chunk_id.replace(chunk_id) != Some(chunk_id) && marker_bytes >= MAX_MARKER_BYTES {
            reply.next_cursor = Some(append_run_number(format_cursor(*chunk_id), run_number));
            break;
        }
        reply.page_edit_count += 1;
        if !is_in_scope(entry) {
            reply.out_of_scope += 1;
            continue;
        }
        let revert = reverts.get_mut(&**key).filter(|revert| revert.chunk_id.is_some());
        let revert = revert.context("the key index lacks an entry")?;
        if revert.chunk_id != Some(*chunk_id) && retry.is_none() {
            continue;
        }
        let KeyPlan { restored, declaration, needs_marker, later_edit, is_already_restored, is_skipped } =
            revert.finish(current_records[&**key].0);
        let is_reverted = restored.is_some() || declaration.is_some() || is_already_restored;
        reply.reverted += u64::from(is_reverted);
        reply.unchanged += u64::from(!is_reverted && later_edit.is_none());
        reply.skipped_keys.extend(is_skipped.then(|| key.clone()));
        reply.later_edits.extend(later_edit.map(|origin| LaterEdit { key: key.clone(), origin }));
        let operation = match (restored, declaration.map(DeclarationChanges::replace_with)) {
            (Some(record), _) => Operation { defer_index, ..create_operation(key, record) },
            (None, Some(declaration)) => Operation::new(key, Action::Declare { declaration, keep_declared: false }),
            (None, None) if needs_marker => {
                let record = read_record(key.as_bytes())?;
                // After a marker, the revert of the caller's own later edit would restore that rank.
                if !may_restore_rank && revert.max_rank > record.as_ref().map_or(0, |record| record.hints.rank.max(0)) {
                    continue;
                }
                marker_bytes += record.as_ref().map_or(0, |record| record.value.len());
                marked_keys.insert(key.clone());
                create_operation(key, record)
            }
            (None, None) => continue,
        };
        let (allow_wider_rows, if_unedited_since) = (request.allow_wider_rows, Some(history.version));
        operations.push(Operation { allow_wider_rows, if_unedited_since, ..operation });
    }
    reply.revert_id.extend((!operations.is_empty() || reply.reverted > 0).then(|| target.revert_id.clone()));
    let earlier_editors = target.list_earlier_editors(history)?;
    let RevertTarget { revert_id, selection, chunk_ids, .. } = target;
    let last_chunk_id = chunk_ids.unwrap_or_default().pop();
    let end = PageEnd { request_count: history.request_count, run_number, last_chunk_id };
    Ok(Ok(RevertPage {
        operations,
        marked_keys,
        revert_id,
        target_editor: selection.editor,
        earlier_editors,
        reply,
        end,
    }))
}

fn create_expiry_error() -> ErrorReply {
    let message = "some of the edits expired from the history during the revert, and are not reverted";
    ErrorReply::new(ErrorCode::HistoryIncomplete, message)
}

/// Returns the cursor of the edits that the import of `request` has gained since its last page was planned.
pub fn find_added_page(
    history: &HistoryReader,
    request: &RevertRequest,
    PageEnd { request_count, run_number, last_chunk_id }: PageEnd,
) -> Result<Result<Option<String>, ErrorReply>> {
    Ok(RevertTarget::select(history, request, last_chunk_id)?.map(|target| {
        let chunk_id = target.chunk_ids.into_iter().flatten().find(|&(batch, _)| batch >= request_count)?;
        Some(append_run_number(format_cursor(chunk_id), run_number))
    }))
}

/// The cursor of a first run has no number.
fn append_run_number(cursor: String, run_number: u32) -> String {
    if run_number > 1 { format!("{cursor}/{run_number}") } else { cursor }
}

/// Returns the cursor without its run number, and that number.
fn split_cursor(cursor: Option<&str>) -> (Option<String>, Option<u32>) {
    let parts = cursor.and_then(|cursor| cursor.split_once('/'));
    let parts = parts.and_then(|(position, run_number)| Some((Some(position.into()), Some(run_number.parse().ok()?))));
    parts.unwrap_or_else(|| (cursor.map(Into::into), cursor.map(|_| 1)))
}

fn read_target_page(history: &HistoryReader, target: &RevertTarget, cursor: ChunkId) -> Result<EntryPage> {
    let is_selected = |origin: &EditOrigin| target.contains(origin);
    if let Some(chunk_ids) = &target.chunk_ids {
        return history
            .read_entry_page(chunk_ids.iter().copied().skip_while(|&chunk_id| chunk_id < cursor).map(Ok), is_selected);
    }
    let range = history.find_chunk_range(&target.selection.versions)?;
    history.read_entry_page(history.list_chunk_ids(range.start.max(cursor)..range.end)?, is_selected)
}

/// Reads the edits since the start of `target`, and older ones that may be reverted. `current_records`
/// has the content hash and the declaration of each key.
fn read_key_reverts<'a>(
    history: &HistoryReader,
    current_records: &HashMap<&'a str, (Option<HexHash>, DeclaredValue)>,
    target: &RevertTarget,
    editor: Option<&'a str>,
    start_version: Option<u64>,
) -> Result<HashMap<&'a str, KeyRevert<'a>>> {
    let create_revert =
        |(&key, &(content_hash, declaration))| (key, KeyRevert::new(content_hash, declaration, editor, start_version));
    let mut reverts = HashMap::<_, _>::from_iter(current_records.iter().map(create_revert));
    let keys = Vec::from_iter(current_records.keys().copied());
    history.visit_entries(&keys, target.selection.versions.start..u64::MAX, |chunk_id, origin, entry| {
        reverts.get_mut(&*entry.key).expect("only `keys` are visited").add_entry(target, chunk_id, origin, entry);
        ControlFlow::Continue(())
    })?;
    let keys = Vec::from_iter(keys.into_iter().filter(|key| reverts[key].rollback.needs_older_edit()));
    history.visit_older_entries(&keys, target.selection.versions.start, |chunk_id, origin, entry| {
        let revert = reverts.get_mut(&*entry.key).expect("only `keys` are visited");
        revert.add_entry(target, chunk_id, origin, entry);
        revert.rollback.needs_older_edit()
    })?;
    for (key, revert) in reverts.iter_mut().filter(|(_, revert)| revert.rollback.needs_older_edit()) {
        revert.add_archived_digests(&history.tables.read_digests(key)?);
    }
    Ok(reverts)
}

fn create_operation(key: &str, record: Option<Record>) -> Operation {
    record.map_or_else(|| Operation::delete(key), |record| Operation::put_exact(UserRecord::new(key.into(), record)))
}
