//! Deciding what a revert does with each key. Blocks.

use std::collections::HashMap;
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use rayon::prelude::*;
use tpir_protocol::edit::{
    ErrorCode, ErrorReply, HintChanges, Operation, compute_min_deferred_title_count, compute_record_hash,
};
use tpir_protocol::history::{EditOrigin, LaterEdit, RevertReply, RevertRequest};
use tpir_protocol::scope::KeyScope;
use tpir_table::{Record, SearchHints};

use super::activity::{EntryPage, parse_cursor};
use super::batch::Entry;
use super::reader::HistoryReader;
use super::selection::{RevertTarget, is_reverted_by};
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
}

/// An edit of one key, in or after the target.
struct KeyEdit {
    chunk_id: ChunkId,
    origin: EditOrigin,
    /// Read only for the target's own edits.
    previous: Option<Record>,
}

enum Verdict {
    Revert(Operation),
    Unchanged,
    LaterEdit(LaterEdit),
    /// The target edited the key again, and that entry decides.
    Superseded,
}

/// `record_count` and `read_record` are those of the version of `history`.
pub fn plan_revert_page(
    history: &HistoryReader,
    request: &RevertRequest,
    scope: &KeyScope,
    record_count: u64,
    read_record: impl Fn(&str) -> Result<Option<Record>> + Sync,
) -> Result<Result<RevertPage, ErrorReply>> {
    let (target, cursor) =
        match RevertTarget::select(history, request)?.and_then(|target| Ok((target, parse_cursor(&request.cursor)?))) {
            Ok(parsed) => parsed,
            Err(error) => return Ok(Err(error)),
        };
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
        next_cursor,
        ..RevertReply::default()
    };
    let has_many_deletions = match target.deleted_count {
        Some(deleted_count) => deleted_count >= compute_min_deferred_title_count(record_count),
        None => entries.iter().filter(|(_, entry)| entry.content_hash.is_none()).count() >= MIN_DEFERRED_PAGE_COUNT,
    };
    let defer_index = request.defer_index && has_many_deletions;
    entries.retain(|(_, entry)| scope.contains_key(entry.key.as_bytes()));
    reply.out_of_scope = reply.page_edit_count - entries.len() as u64;

    let keys = Vec::from_iter(entries.iter().map(|(_, entry)| &*entry.key));
    let edits_by_key = read_key_edits(history, &keys, &target)?;
    let judge_entry = |(chunk_id, entry): &(ChunkId, Entry)| {
        let edits = edits_by_key.get(&entry.key).map_or(&[][..], Vec::as_slice);
        judge_entry(&target, *chunk_id, entry, edits, read_record(&entry.key)?)
    };
    let mut operations = Vec::new();
    for verdict in entries.par_iter().map(judge_entry).collect::<Result<Vec<_>>>()? {
        match verdict {
            Verdict::Revert(operation) => {
                let (allow_wider_rows, if_unedited_since) = (request.allow_wider_rows, Some(history.version));
                operations.push(Operation { allow_wider_rows, if_unedited_since, defer_index, ..operation });
            }
            Verdict::Unchanged => reply.unchanged += 1,
            Verdict::LaterEdit(edit) => reply.later_edits.push(edit),
            Verdict::Superseded => {}
        }
    }
    reply.reverted = operations.len() as u64;
    Ok(Ok(RevertPage { operations, revert_id: target.revert_id, reply }))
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

/// Returns the edits of each of `keys` since the start of `target`, oldest first.
fn read_key_edits(
    history: &HistoryReader,
    keys: &[&str],
    target: &RevertTarget,
) -> Result<HashMap<String, Vec<KeyEdit>>> {
    let mut edits_by_key = HashMap::<String, Vec<KeyEdit>>::new();
    history.visit_entries(keys, target.selection.versions.start..u64::MAX, |chunk_id, origin, entry| {
        let previous = entry.previous.filter(|_| target.contains(origin));
        edits_by_key.entry(entry.key).or_default().push(KeyEdit { chunk_id, origin: origin.clone(), previous });
        ControlFlow::Continue(())
    })?;
    edits_by_key.values_mut().for_each(|edits| edits.reverse());
    Ok(edits_by_key)
}

/// `entry` is in the chunk `chunk_id`, and `edits` are those of its key.
fn judge_entry(
    target: &RevertTarget,
    chunk_id: ChunkId,
    entry: &Entry,
    edits: &[KeyEdit],
    current: Option<Record>,
) -> Result<Verdict> {
    let is_own = |edit: &&KeyEdit| target.contains(&edit.origin);
    let (earlier_edits, later_edits) = edits.split_at(edits.partition_point(|edit| edit.chunk_id <= chunk_id));
    if later_edits.iter().any(|edit| is_own(&edit)) {
        return Ok(Verdict::Superseded);
    }
    let first_edit = earlier_edits.iter().rev().take_while(is_own).last().context("the key index lacks an entry")?;
    if current == first_edit.previous {
        return Ok(Verdict::Unchanged);
    }
    let origin = find_standing_edit(later_edits).cloned();
    if origin.is_some() || current.as_ref().map(compute_record_hash) != entry.content_hash {
        return Ok(Verdict::LaterEdit(LaterEdit { key: entry.key.clone(), origin }));
    }
    let operation = match first_edit.previous.clone() {
        Some(Record { title, value, hints: SearchHints { keywords, rank }, .. }) => {
            Operation::put(&entry.key, title, value)
                .with_hints(HintChanges { keywords: Some(keywords), rank: Some(rank) })
        }
        None => Operation::delete(&entry.key),
    };
    Ok(Verdict::Revert(operation))
}

/// Returns the newest of `edits`, ignoring those that were reverted, together with their revert.
fn find_standing_edit(edits: &[KeyEdit]) -> Option<&EditOrigin> {
    let mut stack: Vec<&EditOrigin> = Vec::new();
    for KeyEdit { origin, .. } in edits {
        let is_reverted = |other: &&&EditOrigin| origin.import_id.as_ref().is_some_and(|id| is_reverted_by(other, id));
        match stack.iter().rev().take_while(is_reverted).count() {
            0 => stack.push(origin),
            reverted_count => stack.truncate(stack.len() - reverted_count),
        }
    }
    stack.pop()
}
