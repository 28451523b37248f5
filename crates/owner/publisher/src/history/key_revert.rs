//! Deciding what a revert does with one key.

use tpir_protocol::edit::{HexHash, compute_record_hash};
use tpir_protocol::history::EditOrigin;
use tpir_protocol::standing::{EditStatus, Rollback, RollbackStep, is_marker};
use tpir_table::Record;

use super::batch::Entry;
use super::digest::{Digest, find_source, shorten_hash};
use super::selection::RevertTarget;
use super::tables::ChunkId;

/// Takes the key's edits, newest first.
#[derive(Default)]
pub(super) struct KeyRevert<'a> {
    /// Who runs the revert. `None` for the owner.
    editor: Option<&'a str>,
    pub rollback: Rollback<Option<HexHash>>,
    /// That of the target's newest edit, whose page reverts the key.
    pub chunk_id: Option<ChunkId>,
    /// The highest rank that an edit of the target replaced, or 0.
    pub max_rank: i16,
    /// The record of `rollback`, unless no edit is undone.
    restored: Option<Option<Record>>,
    needs_marker: bool,
    /// The newest edit that stands, or `Some(None)` for one that the history lacks.
    later_edit: Option<Option<EditOrigin>>,
    /// The newest revert that stands and has another target.
    other_revert: Option<EditOrigin>,
    /// Whether a standing edit so far wrote another record than that of `rollback`.
    has_other_result: bool,
    /// Whether a record that stands may have a part of what the target wrote.
    is_incomplete: bool,
    /// Of the record before the target's oldest edit that no revert has rolled back.
    previous_hash: Option<Option<HexHash>>,
    oldest_version: u64,
}

pub(super) struct KeyPlan {
    /// The record to write, if that differs from the current one.
    pub restored: Option<Option<Record>>,
    /// Whether the target has an edit that no run of this revert follows.
    pub needs_marker: bool,
    /// Present if an edit of the target is not undone.
    pub later_edit: Option<Option<EditOrigin>>,
}

impl<'a> KeyRevert<'a> {
    pub fn new(current_hash: Option<HexHash>, editor: Option<&'a str>) -> Self {
        Self { editor, rollback: Rollback::new(current_hash), ..Self::default() }
    }

    pub fn add_entry(&mut self, target: &RevertTarget, chunk_id: ChunkId, origin: &EditOrigin, entry: Entry) {
        let hashes = [entry.previous.as_ref().map(compute_record_hash), entry.content_hash];
        let (is_selected, tracker) = (target.contains(origin), &self.rollback.tracker);
        if is_selected {
            self.chunk_id.get_or_insert(chunk_id);
            // Another editor's revert of the same target can be undone without this one.
            self.needs_marker |=
                !tracker.list_reverts(origin).any(|(id, editor)| editor == self.editor && target.is_same_revert(id));
            self.max_rank = self.max_rank.max(entry.previous.as_ref().map_or(0, |record| record.hints.rank));
        }
        let is_in_effect = is_selected && !tracker.has_open_revert() && !is_marker(origin, hashes);
        self.oldest_version = origin.version;
        let (status, step) = self.rollback.add_edit(origin, hashes, is_selected);
        match step {
            RollbackStep::Undo => self.restored = Some(entry.previous),
            RollbackStep::StopAtEdit => self.later_edit = Some(Some(origin.clone())),
            RollbackStep::StopAtGap => self.later_edit = Some(None),
            RollbackStep::Skip => {}
        }
        if is_in_effect {
            self.previous_hash = Some(hashes[0]);
            // The later edits may have put back what preceded the target.
            self.is_incomplete =
                self.later_edit.is_some() && (self.has_other_result || hashes[0] != self.rollback.content_hash);
        } else if status == EditStatus::Standing && !is_selected && !is_marker(origin, hashes) {
            self.has_other_result |= hashes[1] != self.rollback.content_hash;
        } else if status == EditStatus::Revert && !is_selected && !target.has_written(origin) {
            self.other_revert.get_or_insert_with(|| origin.clone());
        }
    }

    /// Keeps and lists the record if the one to restore comes from a reverted edit that has expired.
    pub fn add_archived_digests(&mut self, digests: &[Digest]) {
        let source = find_source(digests, self.oldest_version, shorten_hash(self.rollback.content_hash));
        if source.is_some_and(|origin| self.rollback.must_undo_edit(origin)) {
            (self.restored, self.later_edit, self.is_incomplete) = (None, Some(None), true);
        }
    }

    /// Keeps and lists the record, since the one to restore may come from an edit that `revert` selects but has not marked.
    pub fn add_partial_revert(&mut self, revert: EditOrigin) {
        if self.restored.take().is_some() {
            (self.later_edit, self.is_incomplete) = (Some(Some(revert)), true);
        }
    }

    pub fn finish(&mut self, current_hash: Option<HexHash>) -> KeyPlan {
        let restored = self.restored.take().filter(|_| self.rollback.content_hash != current_hash);
        // Undoing a revert does not bring back an edit that another revert selects too.
        let is_unchanged = restored.is_none() && self.previous_hash.is_some_and(|hash| hash != current_hash);
        let other_revert = self.other_revert.take().filter(|_| is_unchanged).map(Some);
        let later_edit = self.later_edit.take().filter(|_| self.is_incomplete).or(other_revert);
        KeyPlan { restored, needs_marker: self.needs_marker, later_edit }
    }
}
