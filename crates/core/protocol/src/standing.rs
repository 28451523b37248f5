//! Which edits of a key still stand: an edit, or a revert, stands unless a newer revert that stands selects it.
//!
//! Imports, restores and reverts all take their answer from [`RevertTracker`]. A revert has an edit on each key of its
//! target, even if that changes nothing, so the edits of one key suffice.

use serde::{Deserialize, Serialize};

use crate::history::{EditOrigin, is_reverted_by, parse_editor_revert_id};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditStatus {
    /// No revert has undone the edit. It is itself a revert only if the edits that it undid are not all known.
    #[default]
    Standing,
    /// A revert selects the edit. If the edit is a revert too, what it had undone stands again.
    Reverted,
    /// The edit belongs to a revert that stands.
    Revert,
}

/// Takes the edits of one key, newest first. `H` is a content hash.
#[derive(Default)]
pub struct RevertTracker<H> {
    /// Newest first.
    reverts: Vec<StandingRevert>,
    /// The records that those wrote, and that no edit since has been found to replace.
    open_results: Vec<H>,
}

struct StandingRevert {
    id: String,
    /// Of the revert itself. `None` for the owner.
    editor: Option<String>,
    /// The editor and the import id of the first edit that it selects, unless it reverts an editor. `id` may also match
    /// another editor's import that has expired, or both `revert:ID@EDITOR` and that editor's `revert:ID`.
    target_import: Option<(Option<String>, Option<String>)>,
    /// Whether it selects one of the edits so far.
    has_target: bool,
}

/// Finds the record that a key has without its reverted edits and the selected ones. Takes its edits, newest first.
#[derive(Default)]
pub struct Rollback<H> {
    pub tracker: RevertTracker<H>,
    /// Of the record found so far.
    pub content_hash: H,
    /// Of the record before the edits so far.
    previous_hash: H,
    /// The index of the revert that left the record of `content_hash`. It has accounted for all older reverts, whose
    /// targets may have expired since.
    revert_index: Option<usize>,
    has_seen_revert: bool,
    is_finished: bool,
}

/// What an edit means to a [`Rollback`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RollbackStep {
    /// The record is now the one before the edit.
    Undo,
    Skip,
    /// The edit stands, and no older one changes the record.
    StopAtEdit,
    /// The same for a newer edit that the history lacks.
    StopAtGap,
}

/// A marker only records that an import or revert has seen the record. `before` and `after` are content hashes.
pub fn is_marker<H: Eq>(origin: &EditOrigin, [before, after]: [H; 2]) -> bool {
    origin.import_id.is_some() && before == after
}

impl<H: Copy + Eq> RevertTracker<H> {
    /// `hashes` are those of the record before and after the edit.
    pub fn add_edit(&mut self, origin: &EditOrigin, hashes: [H; 2]) -> EditStatus {
        let status = if let Some(index) = self.find_oldest_revert(origin) {
            self.reverts.iter_mut().for_each(|revert| revert.has_target |= revert.selects_edit(origin));
            let revert = &mut self.reverts[index];
            if parse_editor_revert_id(&revert.id).is_none() {
                revert.target_import = Some((origin.editor.clone(), origin.import_id.clone()));
            }
            EditStatus::Reverted
        } else if let Some(id) = origin.import_id.as_ref().filter(|_| origin.is_revert()) {
            self.reverts.push(StandingRevert {
                id: id.clone(),
                editor: origin.editor.clone(),
                target_import: None,
                has_target: false,
            });
            self.open_results.push(hashes[1]);
            EditStatus::Revert
        } else if is_marker(origin, hashes) && self.has_open_revert() {
            // The record that it has confirmed is undone.
            EditStatus::Reverted
        } else {
            EditStatus::Standing
        };
        self.close_reverts(hashes[0]);
        status
    }

    /// Returns the id and the editor of each revert so far that selects `origin`.
    pub fn list_reverts(&self, origin: &EditOrigin) -> impl Iterator<Item = (&str, Option<&str>)> {
        let reverts = self.reverts.iter().filter(|revert| revert.selects_edit(origin));
        reverts.map(|revert| (&*revert.id, revert.editor.as_deref()))
    }

    /// Returns whether a revert wrote a record from before the edits so far.
    pub fn has_open_revert(&self) -> bool {
        !self.open_results.is_empty()
    }

    /// The same for the reverts that wrote the record of `content_hash`.
    pub fn is_open_result(&self, content_hash: H) -> bool {
        self.open_results.contains(&content_hash)
    }

    fn find_oldest_revert(&self, origin: &EditOrigin) -> Option<usize> {
        self.reverts.iter().rposition(|revert| revert.selects_edit(origin))
    }

    fn close_reverts(&mut self, replaced_hash: H) {
        self.open_results.retain(|&result| result != replaced_hash);
    }
}

impl StandingRevert {
    fn selects_edit(&self, origin: &EditOrigin) -> bool {
        self.target_import
            .as_ref()
            .is_none_or(|(editor, import_id)| *editor == origin.editor && *import_id == origin.import_id)
            && is_reverted_by(origin, &self.id)
    }
}

impl<H: Copy + Default + Eq> Rollback<H> {
    pub fn new(current_hash: H) -> Self {
        Self { content_hash: current_hash, previous_hash: current_hash, ..Self::default() }
    }

    /// `hashes` are those of the record before and after the edit. The status disregards `is_selected`.
    pub fn add_edit(&mut self, origin: &EditOrigin, hashes: [H; 2], is_selected: bool) -> (EditStatus, RollbackStep) {
        let is_accounted_for = self.revert_index.is_some()
            && self.tracker.find_oldest_revert(origin) >= self.revert_index
            // A revert by release 0.3.0 may have stopped short of the edit.
            && (self.tracker.has_open_revert() || !is_selected);
        let status = if is_selected && origin.is_revert() && self.tracker.find_oldest_revert(origin).is_none() {
            self.tracker.close_reverts(hashes[0]);
            EditStatus::Revert
        } else {
            self.tracker.add_edit(origin, hashes)
        };
        self.has_seen_revert |= origin.is_revert();
        let follows_gap = std::mem::replace(&mut self.previous_hash, hashes[0]) != hashes[1];
        let step = if self.is_finished {
            RollbackStep::Skip
        } else if follows_gap {
            RollbackStep::StopAtGap
        } else if is_accounted_for || (is_marker(origin, hashes) && !origin.is_revert()) {
            RollbackStep::Skip
        } else if is_selected || status == EditStatus::Reverted {
            (self.content_hash, self.revert_index) = (hashes[0], None);
            RollbackStep::Undo
        } else if status == EditStatus::Revert {
            self.revert_index.get_or_insert(self.tracker.reverts.len() - 1);
            RollbackStep::Skip
        } else {
            RollbackStep::StopAtEdit
        };
        self.is_finished |= matches!(step, RollbackStep::StopAtEdit | RollbackStep::StopAtGap);
        (status, step)
    }

    /// Returns whether the next older edit, if it has `origin`, is reverted and not yet accounted for.
    pub fn must_undo_edit(&self, origin: &EditOrigin) -> bool {
        self.tracker.find_oldest_revert(origin).is_some_and(|index| self.revert_index.is_none_or(|other| index < other))
    }

    /// Returns whether a revert that is not yet accounted for selects only older edits than those so far.
    pub fn must_undo_unknown_edit(&self) -> bool {
        self.tracker.reverts.iter().take(self.revert_index.unwrap_or(usize::MAX)).any(|revert| !revert.has_target)
    }

    /// Returns whether an older edit may change the record, although it is not selected.
    pub fn needs_older_edit(&self) -> bool {
        self.has_seen_revert && !self.is_finished
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `history` has `editor/import id/record before and after` for each edit, from version 1. Returns the newest first.
    fn parse_edits(history: &str) -> Vec<(EditOrigin, [char; 2])> {
        let mut edits = Vec::from_iter((1..).zip(history.split(' ')).map(|(version, step)| {
            let [editor, import_id, records] = Vec::from_iter(step.split('/'))[..] else { panic!("{step}") };
            let import_id = (!import_id.is_empty()).then(|| import_id.into());
            let origin = EditOrigin { version, editor: Some(editor.into()), import_id, ..Default::default() };
            (origin, Vec::from_iter(records.chars()).try_into().unwrap())
        }));
        edits.reverse();
        edits
    }

    #[test]
    fn a_revert_cancels_exactly_the_edits_that_it_selects() {
        // `s` is a standing edit, `x` a reverted one and `r` a revert.
        for (history, expected) in [
            ("kim//ab cms/w/bc cms/w/cd kim/revert:w/db", "sxxr"),
            ("cms/w/ab kim/revert:w/ba kim/revert:revert:w/ab", "sxr"),
            ("cms/w/ab kim/revert:w/ba kim/revert:revert:w/ab kim/revert:w/ba", "xxrr"),
            ("lee//ab lee//bc kim/revert:@lee:1/cb lee//bd kim/revert:@lee:0/da", "xxrxr"),
            ("kim//ab lee/revert:@kim:0/ba cms/v/ac cms/revert:v/ca cms/revert:@lee:0/ab", "sxxrr"),
            ("kim/w/ab cms/w/bc cms/revert:w/cb", "sxr"),
            ("kim/w/ab cms/w/bc cms/revert:2:w@kim/cc", "xsr"),
            ("kim/w/ab cms/revert:w/ba cms/w/ac cms/revert:w@cms/ca cms/revert:revert:w@cms/ac", "xrsxr"),
            ("cms/w/ab kim/undo/ba", "ss"),
            ("lee//ab cms/w/bb kim/revert:@lee:0/ba", "xxr"),
            ("lee//ab lee//bc kim/revert:@lee:0-2/cc", "xsr"),
            ("lee//ab lee/revert:@lee:0/ba lee//ac lee/revert:2:@lee:0/ca", "xrxr"),
        ] {
            let (mut tracker, mut letters) = (RevertTracker::default(), String::new());
            for (origin, hashes) in parse_edits(history) {
                letters.insert(0, ['s', 'x', 'r'][tracker.add_edit(&origin, hashes) as usize]);
            }
            assert_eq!(letters, expected, "{history}");
        }
    }

    #[test]
    fn a_rollback_ends_at_the_newest_edit_that_stands() {
        // The edits of `lee` are selected.
        for (history, expected) in [
            ("kim//ab lee//bc lee/w/cd", 'b'),
            ("lee//ab cms/w/bb", 'a'),
            ("kim//ab lee//bc cms/revert:@kim:0/cc", 'a'),
            ("kim//ab cms/w/bc lee/revert:@kim:0/cc cms/revert:w/ca", 'b'),
            ("kim/w/ab lee/revert:w/ba cms/revert:@kim:0/aa", 'a'),
            // Release 0.3.0 stopped at the earlier revert.
            ("lee//ab lee//bc kim/revert:@lee:1/cb lee//bd kim/revert:@lee:0/db", 'a'),
            // The history lacks an edit.
            ("lee//ab lee//cd", 'c'),
            ("kim/revert:w/ba lee//ac", 'a'),
            ("cms/w/ba cms/w/ac kim/revert:w/ca lee//ad", 'a'),
        ] {
            let edits = parse_edits(history);
            let mut rollback = Rollback::new(edits[0].1[1]);
            for (origin, hashes) in edits {
                rollback.add_edit(&origin, hashes, origin.editor.as_deref() == Some("lee"));
            }
            assert_eq!(rollback.content_hash, expected, "{history}");
        }
    }
}
