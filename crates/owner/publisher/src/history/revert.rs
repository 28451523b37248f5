//! Deciding what a revert does with each key. Blocks.

use std::collections::HashMap;
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use rayon::prelude::*;
use tpir_protocol::edit::{
    ErrorCode, ErrorReply, HexHash, HintChanges, Operation, compute_min_deferred_title_count, compute_record_hash,
};
use tpir_protocol::history::{EditOrigin, LaterEdit, RevertReply, RevertRequest};
use tpir_protocol::scope::KeyScope;
use tpir_protocol::standing::{EditStatus, KeyEdit, RevertTracker};
use tpir_table::{Record, SearchHints};

use super::activity::{EntryPage, format_cursor, parse_cursor};
use super::batch::Entry;
use super::reader::HistoryReader;
use super::selection::RevertTarget;
use super::tables::ChunkId;

/// The total of an editor's deletions is unknown, so a page defers the index if it has this many.
const MIN_DEFERRED_PAGE_COUNT: usize = 1000;

pub struct RevertPage {
    /// Each requires that its record is unedited since the version that the page was planned on.
    pub operations: Vec<Operation>,
    /// The import id of `operations`.
    pub revert_id: String,
    /// As if `operations` were applied.
    pub reply: RevertReply,
    /// `None` for the owner.
    pub target_editor: Option<String>,
    pub end: PageEnd,
}

#[derive(Clone, Copy)]
pub struct PageEnd {
    /// That of the manifest of the version that the page was planned on.
    request_count: u64,
    run_number: u32,
}

/// An edit of one key, in or after the target.
struct StoredEdit {
    origin: EditOrigin,
    /// Of the record before and after the edit.
    content_hashes: [Option<HexHash>; 2],
}

/// The revert of one key. It takes the key's edits, newest first.
#[derive(Default)]
struct KeyRevert {
    tracker: RevertTracker<StoredEdit>,
    /// That of the target's newest edit, whose page reverts the key.
    chunk_id: Option<ChunkId>,
    /// Of the record with the target's edits so far undone.
    content_hash: Option<HexHash>,
    /// That record, unless no edit is undone.
    restored: Option<Option<Record>>,
    remainder: Remainder,
}

/// The edits that stand after a revert.
#[derive(Default)]
struct Remainder {
    /// The newest, or `Some(None)` for an edit that the history lacks. No older edit is undone.
    later_edit: Option<Option<EditOrigin>>,
    /// The origin of the oldest that belongs to the target, and the hash of the record before it.
    target_edit: Option<(EditOrigin, Option<HexHash>)>,
}

/// `record_count` and `read_record` are those of the version of `history`.
pub fn plan_revert_page(
    history: &HistoryReader,
    request: &RevertRequest,
    scope: &KeyScope,
    record_count: u64,
    read_record: impl Fn(&str) -> Result<Option<Record>> + Sync,
) -> Result<Result<RevertPage, ErrorReply>> {
    let (cursor, run_number) = split_cursor(request.cursor.as_deref());
    let (mut target, cursor) =
        match RevertTarget::select(history, request)?.and_then(|target| Ok((target, parse_cursor(&cursor)?))) {
            Ok(parsed) => parsed,
            Err(error) => return Ok(Err(error)),
        };
    let run_number = target.start_run(history, run_number)?;
    // `allow_incomplete` confirms only what was missing when the revert began.
    if cursor.is_some_and(|(batch, _)| batch < history.tables.state.expired_request_count) {
        let message = "some of the edits expired from the history during the revert, and are not reverted";
        return Ok(Err(ErrorReply::new(ErrorCode::HistoryIncomplete, message)));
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
    let mut reply = RevertReply {
        version: history.version,
        page_edit_count: entries.len() as u64,
        total_edit_count: target.edit_count,
        next_cursor: next_cursor.map(|cursor| format!("{cursor}/{run_number}")),
        revert_id: target.revert_name.clone(),
        ..RevertReply::default()
    };
    let has_many_deletions = match target.deleted_count {
        Some(deleted_count) => deleted_count >= compute_min_deferred_title_count(record_count),
        None => entries.iter().filter(|(_, entry)| entry.content_hash.is_none()).count() >= MIN_DEFERRED_PAGE_COUNT,
    };
    let defer_index = request.defer_index && has_many_deletions;
    entries.retain(|(_, entry)| scope.contains_key(entry.key.as_bytes()));
    reply.out_of_scope = reply.page_edit_count - entries.len() as u64;

    let current_hashes = entries.par_iter().map(|(_, entry)| {
        let content_hash = read_record(&entry.key)?.as_ref().map(compute_record_hash);
        Ok((&*entry.key, content_hash))
    });
    let current_hashes: HashMap<_, _> = current_hashes.collect::<Result<_>>()?;
    let (mut reverts, mut operations) = (read_key_reverts(history, &current_hashes, &target)?, Vec::new());
    for (chunk_id, Entry { key, .. }) in &entries {
        let revert = reverts.get_mut(&**key).filter(|revert| revert.chunk_id.is_some());
        let revert = revert.context("the key index lacks an entry")?;
        if revert.chunk_id != Some(*chunk_id) {
            continue;
        }
        let (restored, later_edit) = std::mem::take(revert).finish(&target, current_hashes[&**key]);
        revert.chunk_id = Some(*chunk_id);
        reply.unchanged += u64::from(restored.is_none() && later_edit.is_none());
        reply.later_edits.extend(later_edit.map(|origin| LaterEdit { key: key.clone(), origin }));
        operations.extend(restored.map(|record| Operation {
            allow_wider_rows: request.allow_wider_rows,
            if_unedited_since: Some(history.version),
            defer_index,
            ..create_operation(key, record)
        }));
    }
    reply.reverted = operations.len() as u64;
    let RevertTarget { revert_id, selection, .. } = target;
    let end = PageEnd { request_count: history.request_count, run_number };
    Ok(Ok(RevertPage { operations, revert_id, target_editor: selection.editor, reply, end }))
}

/// Returns the cursor of the edits that the import of `request` has gained since its last page was planned.
pub fn find_added_page(
    history: &HistoryReader,
    request: &RevertRequest,
    PageEnd { request_count, run_number }: PageEnd,
) -> Result<Result<Option<String>, ErrorReply>> {
    Ok(RevertTarget::select(history, request)?.map(|target| {
        let chunk_id = target.chunk_ids.into_iter().flatten().find(|&(batch, _)| batch >= request_count)?;
        Some(format!("{}/{run_number}", format_cursor(chunk_id)))
    }))
}

/// Returns the cursor without its run number, and that number.
fn split_cursor(cursor: Option<&str>) -> (Option<String>, Option<u32>) {
    let parts = cursor.and_then(|cursor| cursor.split_once('/'));
    let parts = parts.and_then(|(position, run_number)| Some((Some(position.into()), Some(run_number.parse().ok()?))));
    parts.unwrap_or_else(|| (cursor.map(Into::into), None))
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

/// Reads the edits since the start of `target`. `current_hashes` has the content hash of each key.
fn read_key_reverts<'a>(
    history: &HistoryReader,
    current_hashes: &HashMap<&'a str, Option<HexHash>>,
    target: &RevertTarget,
) -> Result<HashMap<&'a str, KeyRevert>> {
    let create_revert = |(&key, &content_hash)| (key, KeyRevert { content_hash, ..KeyRevert::default() });
    let mut reverts = HashMap::<_, _>::from_iter(current_hashes.iter().map(create_revert));
    let keys = Vec::from_iter(current_hashes.keys().copied());
    history.visit_entries(&keys, target.selection.versions.start..u64::MAX, |chunk_id, origin, entry| {
        reverts.get_mut(&*entry.key).expect("only `keys` are visited").add_entry(target, chunk_id, origin, entry);
        ControlFlow::Continue(())
    })?;
    Ok(reverts)
}

fn create_operation(key: &str, record: Option<Record>) -> Operation {
    let Some(Record { title, value, hints: SearchHints { keywords, rank }, .. }) = record else {
        return Operation::delete(key);
    };
    Operation::put(key, title, value).with_hints(HintChanges { keywords: Some(keywords), rank: Some(rank) })
}

impl KeyRevert {
    fn add_entry(&mut self, target: &RevertTarget, chunk_id: ChunkId, origin: &EditOrigin, entry: Entry) {
        let previous_hash = entry.previous.as_ref().map(compute_record_hash);
        let edit = StoredEdit { origin: origin.clone(), content_hashes: [previous_hash, entry.content_hash] };
        self.tracker.close_reverts(&edit, |edit, status| self.remainder.add_edit(target, edit, status));
        if target.contains(origin) {
            self.chunk_id.get_or_insert(chunk_id);
            if self.remainder.later_edit.is_none() && !self.tracker.has_open_revert() {
                if entry.content_hash == self.content_hash {
                    (self.content_hash, self.restored) = (previous_hash, Some(entry.previous));
                    return;
                }
                self.remainder.later_edit = Some(None);
            }
        }
        self.tracker.add_edit(edit, |edit, status| self.remainder.add_edit(target, edit, status));
    }

    /// Returns the record to write, if any, and the later edit to list if an edit of `target` remains.
    fn finish(
        mut self,
        target: &RevertTarget,
        current_hash: Option<HexHash>,
    ) -> (Option<Option<Record>>, Option<Option<EditOrigin>>) {
        self.tracker.finish(|edit, status| self.remainder.add_edit(target, edit, status));
        let Remainder { later_edit, target_edit } = self.remainder;
        // Another edit may have put back what preceded the target.
        let target_edit = target_edit.filter(|(_, previous_hash)| *previous_hash != self.content_hash);
        let restored = self.restored.filter(|_| self.content_hash != current_hash);
        (restored, target_edit.map(|(origin, _)| later_edit.unwrap_or(Some(origin))))
    }
}

impl Remainder {
    fn add_edit(&mut self, target: &RevertTarget, edit: StoredEdit, status: EditStatus) {
        let StoredEdit { origin, content_hashes: [previous_hash, _] } = edit;
        if status == EditStatus::Standing && self.later_edit.is_none() {
            self.later_edit = Some(Some(origin.clone()));
        }
        if status != EditStatus::Reverted && target.contains(&origin) {
            self.target_edit = Some((origin, previous_hash));
        }
    }
}

impl KeyEdit for StoredEdit {
    type ContentHash = Option<HexHash>;

    fn get_origin(&self) -> &EditOrigin {
        &self.origin
    }

    fn get_content_hashes(&self) -> [Option<HexHash>; 2] {
        self.content_hashes
    }
}
