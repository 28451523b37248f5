//! The declaration with which an edit brings back a key's former value. Blocks.
//!
//! It is the one that the value had when it was last replaced, without the declarations that are reverted.

use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;

use anyhow::Result;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{HexHash, compute_record_hash};
use tpir_protocol::history::EditOrigin;
use tpir_protocol::standing::{RevertTracker, RollbackStep, is_marker};
use tpir_table::{Declaration, Record};

use super::batch::Entry;
use super::declaration::{DeclarationRollback, DeclaredValue, EditEffect};
use super::reader::HistoryReader;

/// Takes the edits of one key, newest first, until one has written the former value.
struct ValueSearch {
    value_hash: HexHash,
    current: Declaration,
    tracker: RevertTracker<Option<HexHash>>,
    /// Present from the edit that last replaced the former value.
    rollback: Option<DeclarationRollback>,
    /// The record before the edits so far.
    previous: DeclaredValue,
    /// The fields of `current` that imports declared for later values without changing them. Final once `rollback` is
    /// present.
    later_declaration: Declaration,
}

impl ValueSearch {
    /// `hashes` are the content hashes before and after the edit. Returns whether an older edit may change the result.
    fn add_edit(&mut self, origin: &EditOrigin, before: DeclaredValue, hashes: [Option<HexHash>; 2]) -> bool {
        let is_undone = self.tracker.list_reverts(origin).next().is_some();
        self.tracker.add_edit(origin, hashes);
        let after = std::mem::replace(&mut self.previous, before);
        if self.rollback.is_none() && (origin.import_id.is_none() || before.value_hash != after.value_hash) {
            let undoing = DeclarationChanges::from_difference(after.declaration, before.declaration);
            self.later_declaration = undoing.apply_to(self.later_declaration);
        }
        match &mut self.rollback {
            Some(rollback) if is_marker(origin, hashes) => {
                let effect = EditEffect { step: RollbackStep::Skip, changes_content: false, is_undone };
                rollback.add_edit(origin, before, effect);
            }
            Some(_) => return false,
            None if before.value_hash == Some(self.value_hash) => {
                let Declaration { format, language } = &mut self.later_declaration;
                format.take_if(|_| before.declaration.format.is_some());
                language.take_if(|_| before.declaration.language.is_some());
                self.rollback = Some(DeclarationRollback::new(before))
            }
            None => {}
        }
        true
    }

    fn finish(self, keeps_later_declaration: bool) -> Option<Declaration> {
        let Declaration { format, language } = self.rollback?.get_result();
        let later = if keeps_later_declaration { self.later_declaration } else { Declaration::default() };
        let result = Declaration { format: format.or(later.format), language: language.or(later.language) };
        (result != self.current).then_some(result)
    }
}

impl HistoryReader {
    /// See [`tpir_protocol::declaration::FormerDeclarationsReply`]. `read_record` reads this reader's version.
    ///
    /// With `keeps_later_declaration`, a field that the value did not declare keeps what `tpir declare` has set since.
    pub fn find_former_declarations(
        &self,
        value_hashes: &BTreeMap<String, HexHash>,
        keeps_later_declaration: bool,
        read_record: impl Fn(&str) -> Result<Option<Record>>,
    ) -> Result<BTreeMap<String, Declaration>> {
        let (mut searches, mut finished_searches) = (HashMap::new(), Vec::new());
        for (key, &value_hash) in value_hashes {
            self.progress.record_step()?;
            let current = DeclaredValue::new(read_record(key)?.as_ref());
            if current.value_hash != Some(value_hash) {
                let (previous, current, tracker) = (current, current.declaration, RevertTracker::default());
                let search =
                    ValueSearch { value_hash, current, tracker, rollback: None, previous, later_declaration: current };
                searches.insert(&**key, search);
            }
        }
        let keys = Vec::from_iter(searches.keys().copied());
        let convert_entry = |_, origin: &EditOrigin, Entry { key, previous, content_hash, .. }: Entry| {
            let hashes = [previous.as_ref().map(compute_record_hash), content_hash];
            (origin.clone(), DeclaredValue::new(previous.as_ref()), hashes, key)
        };
        self.visit_converted_entries(&keys, 0..u64::MAX, convert_entry, |(origin, before, hashes, key)| {
            if searches.get_mut(&*key).is_some_and(|search| !search.add_edit(&origin, before, hashes)) {
                finished_searches.extend(searches.remove_entry(&*key));
            }
            if searches.is_empty() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        let searches = finished_searches.into_iter().chain(searches);
        Ok(searches
            .filter_map(|(key, search)| Some((key.to_owned(), search.finish(keeps_later_declaration)?)))
            .collect())
    }

    /// Returns whether an edit of `key` replaced a record that differs from `record` only in its declaration.
    pub fn has_redeclared_record(&self, key: &str, record: &Record) -> Result<bool> {
        let mut is_found = false;
        self.visit_entries(&[key], 0..u64::MAX, |_, _, entry| {
            is_found = entry.previous.is_some_and(|previous| previous.has_same_content(record) && previous != *record);
            if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        Ok(is_found)
    }
}
