//! Deciding what the revert of an import does with each key. Blocks.

use std::collections::HashMap;
use std::ops::ControlFlow;

use anyhow::{Context, Result};
use rayon::prelude::*;
use tpir_protocol::edit::{ErrorCode, ErrorReply, HintChanges, Operation, compute_record_hash};
use tpir_protocol::history::{
    EditOrigin, ImportSummary, LaterEdit, OWNER_NAME, RevertReply, RevertRequest, create_revert_ids,
};
use tpir_protocol::scope::KeyScope;
use tpir_table::{Record, SearchHints};

use super::batch::Entry;
use super::reader::{HistoryReader, LocatedPart, summarize_import};
use super::tables::ChunkId;
use crate::rejection::create_invalid_error;

/// A page ends with the chunk that reaches either limit.
const PAGE_EDIT_COUNT: usize = 2000;
const PAGE_BYTES: usize = 4 << 20;

pub struct RevertPage {
    /// Each requires that its record is unedited since the version that the page was planned on.
    pub operations: Vec<Operation>,
    /// The import id of `operations`.
    pub revert_id: String,
    /// As if `operations` were applied.
    pub reply: RevertReply,
}

/// An edit of one key, in or after the import.
struct KeyEdit {
    chunk_id: ChunkId,
    origin: EditOrigin,
    /// Read only for the import's own edits.
    previous: Option<Record>,
}

enum Verdict {
    Revert(Operation),
    Unchanged,
    LaterEdit(LaterEdit),
    /// The import edited the key again, and that entry decides.
    Superseded,
}

/// `read_record` reads the version of `history`.
pub fn plan_revert_page(
    history: &HistoryReader,
    request: &RevertRequest,
    scope: &KeyScope,
    read_record: impl Fn(&str) -> Result<Option<Record>> + Sync,
) -> Result<Result<RevertPage, ErrorReply>> {
    let Some(cursor) = request.cursor.as_deref().map_or(Some((0, 0)), parse_cursor) else {
        return Ok(Err(create_invalid_error("cursor is not the next_cursor of a reply")));
    };
    let (parts, revert_id) = match select_import(history, request)? {
        Ok(selection) => selection,
        Err(error) => return Ok(Err(error)),
    };
    let summary = summarize_import(&parts).context("an import has no part")?;
    // `allow_incomplete` confirms only what was missing when the revert began.
    if request.cursor.is_some() && cursor.0 < history.tables.state.expired_request_count {
        let message = "a part of the import expired during the revert, and is not reverted";
        return Ok(Err(ErrorReply::new(ErrorCode::HistoryIncomplete, message)));
    }
    if !request.allow_incomplete
        && let Some(reason) = describe_missing_history(history, &summary)?
    {
        return Ok(Err(ErrorReply::new(ErrorCode::HistoryIncomplete, reason + "; confirm with allow_incomplete")));
    }

    let chunk_ids =
        parts.iter().flat_map(|located| located.part.chunk_indices.clone().map(|index| (located.batch, index)));
    let mut chunk_ids = chunk_ids.skip_while(|&chunk_id| chunk_id < cursor);
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    while entries.len() < PAGE_EDIT_COUNT
        && byte_count < PAGE_BYTES
        && let Some(chunk_id) = chunk_ids.next()
    {
        for entry in history.find_chunk(chunk_id)?.context("a history chunk is missing")?.decode_entries()? {
            byte_count += entry.estimate_bytes();
            entries.push((chunk_id, entry));
        }
    }
    let mut reply = RevertReply {
        version: history.version,
        page_edit_count: entries.len() as u64,
        total_edit_count: summary.added + summary.changed + summary.deleted,
        next_cursor: chunk_ids.next().map(|(batch, chunk_index)| format!("{batch}-{chunk_index}")),
        ..RevertReply::default()
    };
    entries.retain(|(_, entry)| scope.contains_key(entry.key.as_bytes()));
    reply.out_of_scope = reply.page_edit_count - entries.len() as u64;

    let keys = Vec::from_iter(entries.iter().map(|(_, entry)| &*entry.key));
    let edits_by_key = read_key_edits(history, &keys, &summary)?;
    let judge_entry = |(chunk_id, entry): &(ChunkId, Entry)| {
        let edits = edits_by_key.get(&entry.key).map_or(&[][..], Vec::as_slice);
        judge_entry(&summary, *chunk_id, entry, edits, read_record(&entry.key)?)
    };
    let mut operations = Vec::new();
    for verdict in entries.par_iter().map(judge_entry).collect::<Result<Vec<_>>>()? {
        match verdict {
            Verdict::Revert(operation) => {
                let (allow_wider_rows, if_unedited_since) = (request.allow_wider_rows, Some(history.version));
                operations.push(Operation { allow_wider_rows, if_unedited_since, ..operation });
            }
            Verdict::Unchanged => reply.unchanged += 1,
            Verdict::LaterEdit(edit) => reply.later_edits.push(edit),
            Verdict::Superseded => {}
        }
    }
    reply.reverted = operations.len() as u64;
    Ok(Ok(RevertPage { operations, revert_id, reply }))
}

/// Returns the parts of the import that `request` names, and the id of its revert.
fn select_import(
    history: &HistoryReader,
    RevertRequest { import_id, editor, .. }: &RevertRequest,
) -> Result<Result<(Vec<LocatedPart>, String), ErrorReply>> {
    let mut imports = history.read_imports(import_id)?;
    let is_id_shared = imports.len() > 1;
    imports.retain(|name, _| editor.as_ref().is_none_or(|editor| name.as_deref().unwrap_or(OWNER_NAME) == editor));
    if imports.len() > 1 {
        let names = Vec::from_iter(imports.keys().map(|name| name.as_deref().unwrap_or(OWNER_NAME))).join(", ");
        let message =
            format!("several editors have an import with the id {import_id}: {names}; name one as the editor");
        return Ok(Err(create_invalid_error(message)));
    }
    let Some((editor, parts)) = imports.pop_first() else {
        let by_editor = editor.as_ref().map_or(String::new(), |editor| format!(" by {editor:.300}"));
        let message = format!("the history has no import{by_editor} with the id {import_id:.300}");
        return Ok(Err(create_invalid_error(message)));
    };
    let [short_id, qualified_id] = create_revert_ids(import_id, editor.as_deref());
    Ok(Ok((parts, if is_id_shared { qualified_id } else { short_id })))
}

fn is_part_of(origin: &EditOrigin, import: &ImportSummary) -> bool {
    origin.import_id.as_ref() == Some(&import.import_id) && origin.editor == import.editor
}

fn parse_cursor(text: &str) -> Option<ChunkId> {
    let (batch, chunk_index) = text.split_once('-')?;
    Some((batch.parse().ok()?, chunk_index.parse().ok()?))
}

fn describe_missing_history(history: &HistoryReader, summary: &ImportSummary) -> Result<Option<String>> {
    if summary.missing > 0 {
        return Ok(Some(format!("the history lacks {} edits of the import", summary.missing)));
    }
    Ok(history.list_gaps_after(summary.last_version)?.first().map(|gap| {
        let (request_count, after_version) = (gap.request_count, gap.after_version);
        format!(
            "the history lacks {request_count} requests after version {after_version}, which may belong to the import"
        )
    }))
}

/// Returns the edits of each of `keys` since the start of `import`, oldest first.
fn read_key_edits(
    history: &HistoryReader,
    keys: &[&str],
    import: &ImportSummary,
) -> Result<HashMap<String, Vec<KeyEdit>>> {
    let mut edits_by_key = HashMap::<String, Vec<KeyEdit>>::new();
    history.visit_entries(keys, import.first_version..u64::MAX, |chunk_id, origin, entry| {
        let previous = entry.previous.filter(|_| is_part_of(origin, import));
        edits_by_key.entry(entry.key).or_default().push(KeyEdit { chunk_id, origin: origin.clone(), previous });
        ControlFlow::Continue(())
    })?;
    edits_by_key.values_mut().for_each(|edits| edits.reverse());
    Ok(edits_by_key)
}

/// `entry` is in the chunk `chunk_id`, and `edits` are those of its key.
fn judge_entry(
    import: &ImportSummary,
    chunk_id: ChunkId,
    entry: &Entry,
    edits: &[KeyEdit],
    current: Option<Record>,
) -> Result<Verdict> {
    let is_own = |edit: &&KeyEdit| is_part_of(&edit.origin, import);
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

/// Returns the newest of `edits`, ignoring each import that was reverted together with its revert.
fn find_standing_edit(edits: &[KeyEdit]) -> Option<&EditOrigin> {
    let mut stack: Vec<&EditOrigin> = Vec::new();
    for KeyEdit { origin, .. } in edits {
        let is_reverted = |other: &&&EditOrigin| {
            let ids = other.import_id.as_deref().zip(origin.import_id.as_ref());
            ids.is_some_and(|(import_id, revert_id)| {
                create_revert_ids(import_id, other.editor.as_deref()).contains(revert_id)
            })
        };
        match stack.iter().rev().take_while(is_reverted).count() {
            0 => stack.push(origin),
            reverted_count => stack.truncate(stack.len() - reverted_count),
        }
    }
    stack.pop()
}
