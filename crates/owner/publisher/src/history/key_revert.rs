//! Deciding what a revert does with one key.

use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{HexHash, compute_record_hash};
use tpir_protocol::history::EditOrigin;
use tpir_protocol::standing::{EditStatus, RevertTracker, Rollback, RollbackStep, is_marker};
use tpir_table::{Declaration, Record};

use super::batch::Entry;
use super::declaration::{DeclarationRollback, DeclaredValue, EditEffect};
use super::digest::{Digest, has_reverted_source, shorten_hash};
use super::selection::RevertTarget;
use super::tables::ChunkId;

/// Takes the key's edits, newest first.
#[derive(Default)]
pub(super) struct KeyRevert<'a> {
    /// Who runs the revert. `None` for the owner.
    editor: Option<&'a str>,
    /// See [`tpir_protocol::history::RevertRequest::start_version`].
    start_version: Option<u64>,
    /// Whether this revert has changed the record since `start_version`.
    is_already_restored: bool,
    /// The declaration that the next edit to be added wrote.
    written_declaration: Declaration,
    pub rollback: Rollback<Option<HexHash>>,
    /// Unlike that of `rollback`, it takes the target's own reverts as standing, which they are until this revert.
    prior_tracker: RevertTracker<Option<HexHash>>,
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
    /// Of the record before the target's oldest edit that stands, or from which such an edit or the record descends.
    previous_hash: Option<Option<HexHash>>,
    /// The record that a revert brought back. Nothing descends from the edits between its writer and that revert.
    returned_hash: Option<Option<HexHash>>,
    oldest_version: u64,
    current: DeclaredValue,
    declaration: DeclarationRollback,
    /// The newest standing import that changed only the declaration.
    later_declaration: Option<EditOrigin>,
    /// What would undo the target's changes of the declaration that a later edit stands on, and that edit.
    blocked_changes: Option<(DeclarationChanges, Option<EditOrigin>)>,
}

#[derive(Default)]
pub(super) struct KeyPlan {
    /// The record to write, if that differs from the current one.
    pub restored: Option<Option<Record>>,
    /// The declaration to write, if nothing else differs from the current record.
    pub declaration: Option<Declaration>,
    /// Whether the target has an edit that no run of this revert follows.
    pub needs_marker: bool,
    /// Present if an edit of the target is not undone.
    pub later_edit: Option<Option<EditOrigin>>,
    /// Whether an earlier attempt of the request has restored the record. It excludes `needs_marker`.
    pub is_already_restored: bool,
    /// Whether the record stays because its former keywords leave no room for a later declaration of its value.
    pub is_skipped: bool,
}

impl<'a> KeyRevert<'a> {
    pub fn new(
        current_hash: Option<HexHash>,
        current: DeclaredValue,
        editor: Option<&'a str>,
        start_version: Option<u64>,
    ) -> Self {
        let (rollback, declaration) = (Rollback::new(current_hash), DeclarationRollback::new(current));
        Self {
            editor,
            start_version,
            written_declaration: current.declaration,
            rollback,
            current,
            declaration,
            ..Self::default()
        }
    }

    pub fn add_entry(&mut self, target: &RevertTarget, chunk_id: ChunkId, origin: &EditOrigin, entry: Entry) {
        let hashes = [entry.previous.as_ref().map(compute_record_hash), entry.content_hash];
        let previous = DeclaredValue::new(entry.previous.as_ref());
        let written_declaration = std::mem::replace(&mut self.written_declaration, previous.declaration);
        self.is_already_restored |= self.start_version.is_some_and(|version| origin.version > version)
            && origin.editor.as_deref() == self.editor
            && target.has_written(origin)
            && (hashes[0] != hashes[1] || previous.declaration != written_declaration);
        let (is_selected, tracker) = (target.contains(origin), &self.rollback.tracker);
        if is_selected {
            self.chunk_id.get_or_insert(chunk_id);
            // Another editor's revert of the same target can be undone without this one.
            self.needs_marker |=
                !tracker.list_reverts(origin).any(|(id, editor)| editor == self.editor && target.is_same_revert(id));
            self.max_rank = self.max_rank.max(entry.previous.as_ref().map_or(0, |record| record.hints.rank));
        }
        let (is_reverted, is_ancestor) = (tracker.list_reverts(origin).next().is_some(), self.returned_hash.is_none());
        let was_standing = self.prior_tracker.add_edit(origin, hashes) != EditStatus::Reverted;
        let is_in_effect = is_selected && (was_standing || !is_reverted || is_ancestor) && !is_marker(origin, hashes);
        let returned_hash = self.returned_hash.filter(|_| !is_in_effect).or(origin.is_revert().then_some(hashes[1]));
        self.returned_hash = returned_hash.filter(|&hash| hash != hashes[0]);
        self.oldest_version = origin.version;
        let is_undone = is_selected || is_reverted;
        let (status, step) = self.rollback.add_edit(origin, hashes, is_selected);
        let effect = EditEffect { step, changes_content: hashes[0] != hashes[1], is_undone };
        self.add_declaration(origin, previous, effect, is_selected);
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

    fn add_declaration(&mut self, origin: &EditOrigin, before: DeclaredValue, effect: EditEffect, is_selected: bool) {
        let is_standing_marker = !effect.is_undone && !effect.changes_content && !origin.is_outside_imports();
        let undoing = self.declaration.add_edit(origin, before, effect);
        if is_standing_marker && !undoing.is_empty() {
            self.later_declaration.get_or_insert_with(|| origin.clone());
        }
        let result = self.declaration.get_result();
        if is_selected && undoing.apply_to(result) != result {
            let newer_changes = self.blocked_changes.take().map(|(changes, _)| changes).unwrap_or_default();
            let later_edit = self.later_edit.clone().or_else(|| self.later_declaration.clone().map(Some));
            self.blocked_changes = later_edit.map(|edit| (undoing.with_defaults(newer_changes), edit));
        }
    }

    /// Keeps and lists the record if the one to restore comes from a reverted edit that has expired.
    pub fn add_archived_digests(&mut self, digests: &[Digest]) {
        let content_hash = shorten_hash(self.rollback.content_hash);
        if has_reverted_source(digests, self.oldest_version, content_hash, &self.rollback) {
            (self.restored, self.later_edit, self.is_incomplete) = (None, Some(None), true);
            self.declaration = DeclarationRollback::new(self.current);
        }
    }

    /// Keeps and lists the record, since the one to restore may come from an edit that `revert` selects but has not marked.
    pub fn add_partial_revert(&mut self, revert: EditOrigin) {
        let declaration = std::mem::replace(&mut self.declaration, DeclarationRollback::new(self.current));
        if self.restored.take().is_some() || declaration.get_result() != self.current.declaration {
            (self.later_edit, self.is_incomplete) = (Some(Some(revert)), true);
        }
    }

    pub fn finish(&mut self, current_hash: Option<HexHash>) -> KeyPlan {
        let restored = self.restored.take().filter(|_| self.rollback.content_hash != current_hash);
        let declaration = self.declaration.get_result();
        let restored = restored.map(|record| record.map(|record| Record { declaration, ..record }));
        if restored.iter().flatten().any(|record| record.hints.validate_with(declaration).is_err()) {
            let (later_edit, needs_marker) = (Some(self.later_declaration.take()), self.needs_marker);
            return KeyPlan { later_edit, needs_marker, is_skipped: true, ..KeyPlan::default() };
        }
        let blocked_changes = self.blocked_changes.take();
        let blocking_edit =
            blocked_changes.filter(|(changes, _)| changes.apply_to(declaration) != declaration).map(|(_, edit)| edit);
        let is_redeclared = restored.is_none() && current_hash.is_some() && declaration != self.current.declaration;
        // Undoing a revert does not bring back an edit that another revert selects too.
        let is_unchanged = restored.is_none() && self.previous_hash.is_some_and(|hash| hash != current_hash);
        let other_revert = self.other_revert.take().filter(|_| is_unchanged).map(Some);
        let later_edit = self.later_edit.take().filter(|_| self.is_incomplete).or(other_revert).or(blocking_edit);
        KeyPlan {
            restored,
            declaration: is_redeclared.then_some(declaration),
            needs_marker: self.needs_marker,
            later_edit,
            is_already_restored: self.is_already_restored && !self.needs_marker,
            is_skipped: false,
        }
    }
}
