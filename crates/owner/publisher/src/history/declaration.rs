//! The declaration that a record has after a revert or a restore. Blocks.
//!
//! Content hashes omit the declaration, so an import that changes nothing else is a marker to a [`Rollback`], and
//! hinders no revert. Such a declaration belongs to the value that it was made for. It stays when older edits of other
//! fields are undone, but a former value returns with the format and the language that it had.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;

use anyhow::Result;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::edit::{HexHash, compute_value_hash};
use tpir_protocol::history::EditOrigin;
use tpir_protocol::provenance::{ImportName, RestoredDeclaration};
use tpir_protocol::standing::{EditStatus, Rollback, RollbackStep};
use tpir_table::{Declaration, Record};

use super::batch::Entry;
use super::digest::{Digest, RecordHashes, ShortHash, hash_record};
use super::reader::HistoryReader;
use super::tables::ChunkId;

/// A value and its declaration. The default stands for an absent record.
#[derive(Clone, Copy, Default)]
pub(super) struct DeclaredValue {
    pub value_hash: Option<HexHash>,
    pub declaration: Declaration,
}

/// Accompanies the [`Rollback`] of a key's content, and takes the same edits, newest first.
#[derive(Default)]
pub(super) struct DeclarationRollback {
    /// Without the undone edits so far, and disregarding `kept`.
    rolled_back: DeclaredValue,
    /// The fields that standing declarations have set, by the hash of the value that they were made for.
    kept: HashMap<Option<HexHash>, DeclarationChanges>,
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
    /// That of the value which the restore repeats from a single edit.
    repeated: Option<Declaration>,
    /// That of the oldest single edit so far. Repeated on an absent record, it brings its whole record.
    carried: Option<Declaration>,
    /// The record before the edits so far.
    record: RecordHashes,
}

impl DeclaredValue {
    pub fn new(record: Option<&Record>) -> Self {
        record.map_or_else(Self::default, |record| Self {
            value_hash: Some(compute_value_hash(&record.value)),
            declaration: record.declaration,
        })
    }
}

impl DeclarationRollback {
    pub fn new(current: DeclaredValue) -> Self {
        Self { rolled_back: current, previous: current.declaration, ..Self::default() }
    }

    /// Returns the declaration found so far.
    pub fn get_result(&self) -> Declaration {
        let kept = self.kept.get(&self.rolled_back.value_hash).copied().unwrap_or_default();
        kept.apply_to(self.rolled_back.declaration)
    }

    /// `before` is what the edit replaced. Returns the changes that would undo the edit.
    pub fn add_edit(&mut self, origin: &EditOrigin, before: DeclaredValue, effect: EditEffect) -> DeclarationChanges {
        let written = std::mem::replace(&mut self.previous, before.declaration);
        let undoing = DeclarationChanges::from_difference(written, before.declaration);
        match effect.step {
            _ if self.is_finished => {}
            RollbackStep::StopAtEdit | RollbackStep::StopAtGap => self.is_finished = true,
            RollbackStep::Undo => self.rolled_back = before,
            RollbackStep::Skip if effect.is_undone => {
                if before.value_hash == self.rolled_back.value_hash {
                    self.rolled_back.declaration = undoing.apply_to(self.rolled_back.declaration);
                }
            }
            RollbackStep::Skip if origin.is_revert() => {}
            RollbackStep::Skip => self.keep_changes(before.value_hash, undoing.with_content_of(written)),
        }
        undoing
    }

    /// Applies `changes` to the result if that has `value_hash`, in the fields that no newer edit has set.
    fn keep_changes(&mut self, value_hash: Option<HexHash>, changes: DeclarationChanges) {
        let kept = self.kept.entry(value_hash).or_default();
        *kept = kept.with_defaults(changes);
    }
}

impl KeyRestore {
    fn new(current: Option<&Record>) -> Self {
        let (record, current) = (hash_record(current), DeclaredValue::new(current));
        let declaration = DeclarationRollback::new(current);
        let content = Rollback::new(record.0);
        Self { current: current.declaration, content, declaration, repeated: None, carried: None, record }
    }

    /// `is_later` is whether the edit follows the restored version. Returns its import if the restore undoes the edit.
    fn add_digest(&mut self, mut digest: Digest, before: DeclaredValue, is_later: bool) -> Option<ImportName> {
        digest.resolve_against(&mut self.record);
        let Digest { edit, content_hashes } = &digest;
        let (origin, changes_content) = (&edit.origin, content_hashes[0] != content_hashes[1]);
        // Only a `declare` operation inherits the value.
        let is_selected = is_later && !origin.is_revert() && !edit.inherited_fields.contains_field(0);
        let is_undone = is_selected || self.content.tracker.list_reverts(origin).next().is_some();
        let (status, step) = self.content.add_edit(origin, *content_hashes, is_selected);
        let (value_hash, result) = (self.declaration.rolled_back.value_hash, self.declaration.get_result());
        let undoing = self.declaration.add_edit(origin, before, EditEffect { step, changes_content, is_undone });
        if is_later && status == EditStatus::Standing && origin.import_id.is_none() {
            if value_hash.is_none() {
                self.repeated = self.repeated.or(self.carried);
            }
            if value_hash != before.value_hash || !changes_content {
                self.repeated.get_or_insert(result);
            } else {
                self.declaration.keep_changes(value_hash, undoing.with_content_of(result));
            }
            self.carried = Some(result);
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
        (!self.was_absent() || self.carried.is_some()) && self.finish().restored != self.current
    }

    fn finish(&self) -> RestoredDeclaration {
        let repeated = self.repeated.or(self.carried.filter(|_| self.was_absent()));
        RestoredDeclaration { current: self.current, restored: repeated.unwrap_or(self.declaration.get_result()) }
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
            (Digest::new(origin.clone(), chunk_index, &entry), DeclaredValue::new(entry.previous.as_ref()), entry.key)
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
