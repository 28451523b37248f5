//! The declaration that a record has after a revert or a restore. Blocks.
//!
//! Content hashes omit the declaration, so an import that changes nothing else is a marker to a [`Rollback`], and
//! hinders no revert. Such a declaration stays when older edits are undone, unless one of them replaced both the
//! content and that field: the former value then returns with its own format or language.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;

use anyhow::Result;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::history::EditOrigin;
use tpir_protocol::provenance::{FieldHashes, ImportName, RestoredDeclaration};
use tpir_protocol::standing::{EditStatus, Rollback, RollbackStep};
use tpir_table::{Declaration, Record};

use super::batch::Entry;
use super::digest::{Digest, RecordHashes, ShortHash, hash_record};
use super::reader::HistoryReader;
use super::tables::ChunkId;

/// Accompanies the [`Rollback`] of a key's content, and takes the same edits, newest first.
#[derive(Default)]
pub(super) struct DeclarationRollback {
    /// Without the undone edits so far, and disregarding `kept`.
    rolled_back: Declaration,
    /// The fields that a standing declaration has set.
    kept: DeclarationChanges,
    /// Of the record before the edits so far.
    previous: Declaration,
    is_finished: bool,
}

/// What a [`Rollback`] has found out about an edit.
pub(super) struct EditEffect {
    pub step: RollbackStep,
    pub changes_content: bool,
    /// Whether the edit is selected, or a standing revert selects it.
    pub is_undone: bool,
}

/// Finds the declaration of one key after a restore, which keeps the single edits and `declare` operations since.
struct KeyRestore {
    current: Declaration,
    content: Rollback<ShortHash>,
    declaration: DeclarationRollback,
    /// The fields that belong to a single edit, which the restore repeats.
    repeated: DeclarationChanges,
    /// That of the oldest single edit so far. Repeated on an absent record, it brings its whole record.
    carried: DeclarationChanges,
    /// The record before the edits so far.
    record: RecordHashes,
}

impl DeclarationRollback {
    pub fn new(current: Declaration) -> Self {
        Self { rolled_back: current, previous: current, ..Self::default() }
    }

    /// Returns the declaration found so far.
    pub fn get_result(&self) -> Declaration {
        self.kept.apply_to(self.rolled_back)
    }

    /// `before` is the declaration that the edit replaced. Returns the changes that would undo the edit.
    pub fn add_edit(&mut self, origin: &EditOrigin, before: Declaration, effect: EditEffect) -> DeclarationChanges {
        let undoing = DeclarationChanges::from_difference(std::mem::replace(&mut self.previous, before), before);
        match effect.step {
            _ if self.is_finished => {}
            RollbackStep::StopAtEdit | RollbackStep::StopAtGap => self.is_finished = true,
            RollbackStep::Undo => {
                if effect.changes_content {
                    self.kept = self.kept.without_fields_of(undoing);
                }
                self.rolled_back = before;
            }
            RollbackStep::Skip if effect.is_undone => self.rolled_back = undoing.apply_to(self.rolled_back),
            RollbackStep::Skip if origin.is_revert() => {}
            RollbackStep::Skip => self.kept = self.kept.with_defaults(undoing.with_content_of(self.rolled_back)),
        }
        undoing
    }
}

impl KeyRestore {
    fn new(current: Option<&Record>) -> Self {
        let (record, current) = (hash_record(current), get_declaration(current));
        let declaration = DeclarationRollback::new(current);
        let (repeated, carried) = Default::default();
        Self { current, content: Rollback::new(record.0), declaration, repeated, carried, record }
    }

    /// `is_later` is whether the edit follows the restored version. Returns its import if the restore undoes the edit.
    fn add_digest(&mut self, mut digest: Digest, before: Declaration, is_later: bool) -> Option<ImportName> {
        digest.resolve_against(&mut self.record);
        let Digest { edit, content_hashes } = &digest;
        let (origin, changes_content) = (&edit.origin, content_hashes[0] != content_hashes[1]);
        // Only a `declare` operation inherits the value.
        let is_selected = is_later && !origin.is_revert() && !edit.inherited_fields.contains_field(0);
        let is_undone = is_selected || self.content.tracker.list_reverts(origin).next().is_some();
        let (status, step) = self.content.add_edit(origin, *content_hashes, is_selected);
        let result = self.declaration.get_result();
        let undoing = self.declaration.add_edit(origin, before, EditEffect { step, changes_content, is_undone });
        if is_later && status == EditStatus::Standing && origin.import_id.is_none() {
            // An addition leaves the fields that it omits to the record that the restore brings back.
            let replaces_value =
                edit.before != FieldHashes::default() && (edit.before.0[0] != edit.after.0[0] || !changes_content);
            let fields = if replaces_value { DeclarationChanges::replace_with(result) } else { undoing };
            if edit.after == FieldHashes::default() {
                self.repeated = self.repeated.with_defaults(self.carried);
            }
            self.repeated = self.repeated.with_defaults(fields.with_content_of(result));
            self.carried = DeclarationChanges::replace_with(result);
        }
        let is_overridden = is_selected && status == EditStatus::Standing && (changes_content || !undoing.is_empty());
        let EditOrigin { import_id, editor, .. } = digest.edit.origin;
        import_id.filter(|_| is_overridden).map(|import_id| ImportName { import_id, editor })
    }

    fn was_absent(&self) -> bool {
        self.content.content_hash == ShortHash::default()
    }

    /// Returns whether the restore leaves a record, with another declaration than the key has now.
    fn changes_declaration(&self) -> bool {
        (!self.was_absent() || !self.carried.is_empty()) && self.finish().restored != self.current
    }

    fn finish(&self) -> RestoredDeclaration {
        let repeated = if self.was_absent() { self.repeated.with_defaults(self.carried) } else { self.repeated };
        RestoredDeclaration { current: self.current, restored: repeated.apply_to(self.declaration.get_result()) }
    }
}

impl HistoryReader {
    /// Returns the declaration that a restore of `after_version` gives each of `keys`, and the imports that it overrides.
    ///
    /// `read_record` reads this reader's version.
    pub(super) fn find_restored_declarations<'a>(
        &self,
        keys: &[&'a str],
        after_version: u64,
        read_record: impl Fn(&str) -> Result<Option<Record>>,
    ) -> Result<(HashMap<&'a str, RestoredDeclaration>, BTreeSet<ImportName>)> {
        let (restores, overridden_imports) = self.plan_restores(keys, after_version, read_record)?;
        Ok((restores.into_iter().map(|(key, restore)| (key, restore.finish())).collect(), overridden_imports))
    }

    /// Returns the first of `keys` to which a restore of `after_version` gives another declaration.
    pub fn find_redeclared_key<'a>(
        &self,
        keys: &[&'a str],
        after_version: u64,
        read_record: impl Fn(&str) -> Result<Option<Record>>,
    ) -> Result<Option<&'a str>> {
        let edited_keys = Vec::from_iter(self.select_edited_keys(keys, after_version, |_| true)?);
        let (restores, _) = self.plan_restores(&edited_keys, after_version, read_record)?;
        Ok(restores.into_iter().filter(|(_, restore)| restore.changes_declaration()).map(|(key, _)| key).min())
    }

    fn plan_restores<'a>(
        &self,
        keys: &[&'a str],
        after_version: u64,
        read_record: impl Fn(&str) -> Result<Option<Record>>,
    ) -> Result<(HashMap<&'a str, KeyRestore>, BTreeSet<ImportName>)> {
        let restores = keys.iter().map(|&key| Ok((key, KeyRestore::new(read_record(key)?.as_ref()))));
        let mut restores: HashMap<_, _> = restores.collect::<Result<_>>()?;
        let convert_entry = |(_, chunk_index): ChunkId, origin: &EditOrigin, entry: Entry| {
            (Digest::new(origin.clone(), chunk_index, &entry), get_declaration(entry.previous.as_ref()), entry.key)
        };
        let (first_version, mut overridden_imports) = (after_version.saturating_add(1), BTreeSet::new());
        self.visit_converted_entries(keys, first_version..u64::MAX, convert_entry, |(digest, before, key)| {
            let restore = restores.get_mut(&*key).expect("only `keys` are visited");
            overridden_imports.extend(restore.add_digest(digest, before, true));
            ControlFlow::Continue(())
        })?;
        let keys = Vec::from_iter(keys.iter().copied().filter(|key| restores[key].content.needs_older_edit()));
        self.visit_older_entries(&keys, first_version, |chunk_id, origin, entry| {
            let (digest, before, key) = convert_entry(chunk_id, origin, entry);
            let restore = restores.get_mut(&*key).expect("only `keys` are visited");
            restore.add_digest(digest, before, false);
            restore.content.needs_older_edit()
        })?;
        Ok((restores, overridden_imports))
    }
}

pub(super) fn get_declaration(record: Option<&Record>) -> Declaration {
    record.map(|record| record.declaration).unwrap_or_default()
}
