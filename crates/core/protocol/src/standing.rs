//! Which edits of a key still stand. A revert and the edits that it undid cancel each other.
//!
//! Imports, restores and reverts all take their answer from [`RevertTracker`].

use serde::{Deserialize, Serialize};

use crate::history::{EditOrigin, is_reverted_by};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditStatus {
    /// No revert has undone the edit. It is itself a revert only if the edits that it undid are not all known.
    #[default]
    Standing,
    /// A revert has undone the edit. If the edit is a revert too, what it had undone stands again.
    Reverted,
    /// The edit returned the record to its state before some [`Self::Reverted`] edits.
    Revert,
}

pub trait KeyEdit {
    type ContentHash: Copy + Eq;

    fn get_origin(&self) -> &EditOrigin;

    /// Identifies the record before and after the edit.
    fn get_content_hashes(&self) -> [Self::ContentHash; 2];
}

/// Takes the edits of one key, newest first, and reports the status of each once. That of a revert is reported late.
pub struct RevertTracker<E: KeyEdit> {
    /// The reverts that older edits may still belong to. The last is the oldest.
    open_reverts: Vec<OpenRevert<E>>,
}

struct OpenRevert<E: KeyEdit> {
    revert: E,
    /// Of the record that undoing the edits found so far gives.
    content_hash: E::ContentHash,
    /// The editor of those edits. Editors may share an import id, but a revert concerns only one of them.
    editor: Option<Option<String>>,
}

impl<E: KeyEdit> Default for RevertTracker<E> {
    fn default() -> Self {
        Self { open_reverts: Vec::new() }
    }
}

impl<E: KeyEdit> RevertTracker<E> {
    pub fn add_edit(&mut self, edit: E, mut report: impl FnMut(E, EditStatus)) {
        self.close_reverts(&edit, &mut report);
        let [content_hash, _] = edit.get_content_hashes();
        if let Some(open) = self.open_reverts.last_mut().filter(|open| open.has_undone(&edit)) {
            (open.content_hash, open.editor) = (content_hash, Some(edit.get_origin().editor.clone()));
            report(edit, EditStatus::Reverted);
        } else if edit.get_origin().is_revert() {
            self.open_reverts.push(OpenRevert { revert: edit, content_hash, editor: None });
        } else {
            report(edit, EditStatus::Standing);
        }
    }

    /// Reports the reverts that reach no further back than the edits so far, if `next_edit` precedes those.
    pub fn close_reverts(&mut self, next_edit: &E, mut report: impl FnMut(E, EditStatus)) {
        // An earlier revert and its edits may lie between those of an incomplete one.
        let is_closed = |open: &mut OpenRevert<E>| {
            !open.has_undone(next_edit) && (open.is_complete() || !next_edit.get_origin().is_revert())
        };
        while let Some(open) = self.open_reverts.pop_if(is_closed) {
            open.close(&mut report);
        }
    }

    pub fn has_open_revert(&self) -> bool {
        !self.open_reverts.is_empty()
    }

    /// Reports the remaining reverts. No edit that is added afterwards belongs to them.
    pub fn finish(&mut self, mut report: impl FnMut(E, EditStatus)) {
        self.open_reverts.drain(..).rev().for_each(|open| open.close(&mut report));
    }
}

impl<E: KeyEdit> OpenRevert<E> {
    fn has_undone(&self, edit: &E) -> bool {
        let origin = edit.get_origin();
        edit.get_content_hashes()[1] == self.content_hash
            && self.editor.as_ref().is_none_or(|editor| *editor == origin.editor)
            && self.revert.get_origin().import_id.as_ref().is_some_and(|revert_id| is_reverted_by(origin, revert_id))
    }

    fn is_complete(&self) -> bool {
        self.content_hash == self.revert.get_content_hashes()[1]
    }

    fn close(self, report: impl FnOnce(E, EditStatus)) {
        let status = if self.is_complete() { EditStatus::Revert } else { EditStatus::Standing };
        report(self.revert, status);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl KeyEdit for (EditOrigin, [char; 2]) {
        type ContentHash = char;

        fn get_origin(&self) -> &EditOrigin {
            &self.0
        }

        fn get_content_hashes(&self) -> [char; 2] {
            self.1
        }
    }

    /// `history` has `editor/import id/record before and after` for each edit, from version 1. The result has `s` for
    /// each standing edit, `x` for a reverted one and `r` for a revert.
    fn format_statuses(history: &str) -> String {
        let steps = Vec::from_iter(history.split(' '));
        let (mut tracker, mut letters) = (RevertTracker::default(), vec!['?'; steps.len()]);
        let mut report = |(origin, _): (EditOrigin, _), status: EditStatus| {
            letters[origin.version as usize - 1] = ['s', 'x', 'r'][status as usize];
        };
        for (index, step) in steps.into_iter().enumerate().rev() {
            let [editor, import_id, records] = Vec::from_iter(step.split('/'))[..] else { panic!("{step}") };
            let import_id = (!import_id.is_empty()).then(|| import_id.into());
            let origin =
                EditOrigin { version: index as u64 + 1, editor: Some(editor.into()), import_id, ..Default::default() };
            tracker.add_edit((origin, Vec::from_iter(records.chars()).try_into().unwrap()), &mut report);
        }
        tracker.finish(report);
        String::from_iter(letters)
    }

    #[test]
    fn a_revert_cancels_exactly_the_edits_that_it_undid() {
        for (history, expected) in [
            ("kim//ab cms/w/bc cms/w/cd kim/revert:w/db", "sxxr"),
            ("cms/w/ab kim/revert:w/ba kim/revert:revert:w/ab", "sxr"),
            ("cms/w/ab kim/revert:w/ba kim/revert:revert:w/ab kim/revert:w/ba", "xxrr"),
            ("lee//ab lee//bc kim/revert:@lee:1/cb lee//bd kim/revert:@lee:0/da", "xxrxr"),
            ("kim//ab lee/revert:@kim:0/ba cms/v/ac cms/revert:v/ca cms/revert:@lee:0/ab", "sxxrr"),
            ("kim/w/ab cms/w/bc cms/revert:w/cb", "sxr"),
            ("cms/w/ab kim/undo/ba", "ss"),
            // Release 0.3.0 stopped at the earlier revert.
            ("lee//ab lee//bc kim/revert:@lee:1/cb lee//bd kim/revert:@lee:0/db", "sxrxr"),
            // The history lacks an edit.
            ("cms/w/bc kim/revert:w/ca", "xs"),
            ("lee//ab lee//cd kim/revert:@lee:0/dc", "sxr"),
        ] {
            assert_eq!(format_statuses(history), expected, "{history}");
        }
    }
}
