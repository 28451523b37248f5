//! Edits that a revert selects although their key's history does not show it. Release 0.3.0 skipped each key that was
//! edited later, and an interrupted revert leaves the same. Blocks.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use tpir_protocol::history::{EditOrigin, get_revert_target, is_reverted_by, parse_editor_revert_id};
use tpir_protocol::scope::KeyScope;
use tpir_protocol::standing::{RevertTracker, is_marker};
use tpir_table::Record;

use super::digest::Digest;
use super::reader::{HistoryReader, LocatedPart};
use crate::credentials::{create_credential_key, parse_grant};

/// A revert that no later one has undone. It may lack any key of its target in `scope`.
struct PartialRevert {
    /// Of its newest edit that stands.
    origin: EditOrigin,
    /// Of the first edit of the import that it reverts. `None` if it reverts an editor.
    target: Option<EditOrigin>,
    /// The revert skips the other keys on purpose.
    scope: KeyScope,
    /// Of the newer reverts that undo this one within their own `scope`.
    undo_indices: Vec<usize>,
}

/// Compares a key's history with what it would be if every revert were complete. Takes its edits, newest first.
#[derive(Default)]
struct KeyComparison<'a> {
    /// Those that stand for the key, newest first.
    reverts: Vec<&'a PartialRevert>,
    recorded: RevertTracker<()>,
    completed: RevertTracker<()>,
    /// The key's edits so far that belong to a revert, whether or not they stand.
    revert_edits: Vec<EditOrigin>,
    /// The newest revert that has skipped an edit so far.
    skipping_revert: Option<&'a EditOrigin>,
    /// Whether an edit so far changed the record at or before the version that the caller returns to.
    has_older_change: bool,
}

impl PartialRevert {
    fn selects_edit(&self, origin: &EditOrigin) -> bool {
        origin.version < self.origin.version
            && self.target.iter().all(|target| target.editor == origin.editor && target.import_id == origin.import_id)
            && is_reverted_by(origin, get_import_id(&self.origin))
    }

    /// `revert_edits` are those of the key of `origin` since that edit, newest first.
    fn has_skipped_edit(&self, origin: &EditOrigin, revert_edits: &[EditOrigin]) -> bool {
        let mut tracker = RevertTracker::default();
        // A run adds no marker while that of an earlier run stands, so an undo counts only if it precedes this run.
        let mut markers = revert_edits
            .iter()
            .filter(|edit| edit.version > self.origin.version || track_edit(&mut tracker, edit))
            .filter(|edit| edit.editor == self.origin.editor)
            .map(get_import_id);
        let is_same_revert = |id| parse_editor_revert_id(id) == parse_editor_revert_id(get_import_id(&self.origin));
        self.selects_edit(origin) && !markers.any(|id| is_reverted_by(origin, id) && is_same_revert(id))
    }
}

impl<'a> KeyComparison<'a> {
    /// `reverts` are newest first.
    fn new(key: &str, reverts: &'a [PartialRevert]) -> Self {
        let mut standing_reverts = Vec::<Option<_>>::new();
        for revert in reverts {
            let is_undone = revert.undo_indices.iter().any(|&index| standing_reverts[index].is_some());
            standing_reverts.push((!is_undone && revert.scope.contains_key(key.as_bytes())).then_some(revert));
        }
        Self { reverts: standing_reverts.into_iter().flatten().collect(), ..Self::default() }
    }

    /// Returns whether the edit stands in the recorded history, and in the completed one.
    fn add_edit(&mut self, origin: &EditOrigin) -> [bool; 2] {
        let is_standing = track_edit(&mut self.recorded, origin);
        if self.completed.list_reverts(origin).next().is_none() {
            // Repeating a revert supersedes the older undos that have skipped its edits.
            let target = get_revert_target(get_import_id(origin));
            let mut reverts = self
                .reverts
                .iter()
                .copied()
                .take_while(|revert| get_revert_target(get_import_id(&revert.origin)) != target);
            if let Some(revert) = reverts.find(|revert| revert.has_skipped_edit(origin, &self.revert_edits)) {
                self.skipping_revert =
                    self.skipping_revert.into_iter().chain([&revert.origin]).max_by_key(|edit| edit.version);
                return [is_standing, false];
            }
        }
        [is_standing, track_edit(&mut self.completed, origin)]
    }
}

impl HistoryReader {
    /// Returns those of `keys` whose record could depend on an unmarked edit if it is rolled back as far as
    /// `after_version`, each with the newest edit of that revert. The caller undoes the edits that pass `is_undone`.
    ///
    /// `read_record` reads this reader's version.
    pub fn find_unmarked_keys(
        &self,
        keys: &[&str],
        after_version: u64,
        is_undone: impl Fn(&EditOrigin) -> bool,
        read_record: impl Fn(&[u8]) -> Result<Option<Record>>,
    ) -> Result<BTreeMap<String, EditOrigin>> {
        let reverts = self.list_partial_reverts(&is_undone, read_record)?;
        if reverts.is_empty() {
            return Ok(BTreeMap::new());
        }
        let is_selected =
            |origin: &EditOrigin| !is_undone(origin) && reverts.iter().any(|revert| revert.selects_edit(origin));
        let keys = self.select_edited_keys(keys, 0, is_selected)?;
        let mut comparisons =
            HashMap::<_, _>::from_iter(keys.into_iter().map(|key| (key, KeyComparison::new(key, &reverts))));
        let mut unmarked_keys = BTreeMap::new();
        self.visit_older_entries(&Vec::from_iter(comparisons.keys().copied()), u64::MAX, |chunk_id, origin, entry| {
            let is_change = !is_marker(origin, Digest::new(origin.clone(), chunk_id.1, &entry).content_hashes);
            let comparison = comparisons.get_mut(&*entry.key).expect("only `keys` are visited");
            let [is_standing, would_stand] =
                if is_undone(origin) && origin.is_revert() { [false; 2] } else { comparison.add_edit(origin) };
            comparison.revert_edits.extend(origin.is_revert().then(|| origin.clone()));
            let was_covered = comparison.has_older_change;
            comparison.has_older_change |= origin.version <= after_version && is_change;
            if !is_change || is_undone(origin) {
                return true;
            }
            // The record of `after_version` has outlasted the older reverts.
            let revert = comparison.skipping_revert.filter(|revert| was_covered || revert.version > after_version);
            if let Some(revert) = revert.filter(|_| is_standing != would_stand) {
                unmarked_keys.insert(entry.key, revert.clone());
                return false;
            }
            !is_standing || origin.is_revert() || origin.version > after_version
        })?;
        Ok(unmarked_keys)
    }

    /// Returns the newest first. Omits the reverts that the caller undoes, or a later standing revert for all keys.
    fn list_partial_reverts(
        &self,
        is_undone: impl Fn(&EditOrigin) -> bool,
        read_record: impl Fn(&[u8]) -> Result<Option<Record>>,
    ) -> Result<Vec<PartialRevert>> {
        let mut candidates = Vec::new();
        for revert_id in self.tables.list_revert_ids()? {
            self.progress.record_step()?;
            let target = match parse_editor_revert_id(&revert_id) {
                Some(_) => None,
                None => match self.find_target_import(&revert_id)? {
                    None => continue,
                    target => target,
                },
            };
            let parts = self.read_imports(&revert_id)?.into_values().flatten();
            candidates.extend(parts.map(|part| (create_origin(&part), part, target.clone())));
        }
        candidates.retain(|(origin, _, target)| !is_undone(origin) && !target.as_ref().is_some_and(&is_undone));
        candidates.sort_by_key(|(origin, ..)| Reverse(origin.version));
        let mut reverts = Vec::<PartialRevert>::new();
        for (origin, part, target) in candidates {
            let is_same_run = |newer: &EditOrigin| newer.editor == origin.editor && newer.import_id == origin.import_id;
            let undo_indices = Vec::from_iter((0..reverts.len()).filter(|&index| reverts[index].selects_edit(&origin)));
            let undoes_all_keys =
                |&index: &usize| reverts[index].scope.is_unrestricted() && reverts[index].undo_indices.is_empty();
            if !reverts.iter().any(|newer| is_same_run(&newer.origin)) && !undo_indices.iter().any(undoes_all_keys) {
                let scope = self.read_revert_scope(&part, &read_record)?;
                reverts.push(PartialRevert { origin, target, scope, undo_indices });
            }
        }
        Ok(reverts)
    }

    /// For a `part` that release 0.3.0 wrote, returns the current prefixes of its credential.
    fn read_revert_scope(
        &self,
        part: &LocatedPart,
        read_record: impl Fn(&[u8]) -> Result<Option<Record>>,
    ) -> Result<KeyScope> {
        let entries = self.find_chunk(part.get_first_chunk_id())?.map(|chunk| chunk.decode_entries()).transpose()?;
        if let Some(scope) = entries.into_iter().flatten().find_map(|entry| entry.revert_scope) {
            return Ok(scope);
        }
        let credential =
            part.part.editor.as_deref().map_or(Ok(None), |name| read_record(&create_credential_key(name)))?;
        Ok(credential.as_ref().and_then(parse_grant).unwrap_or_default().scope)
    }

    /// Returns the first edit of the oldest import that `revert_id` names. The id of a revert may itself contain `@`.
    fn find_target_import(&self, revert_id: &str) -> Result<Option<EditOrigin>> {
        let name = get_revert_target(revert_id).unwrap_or_default();
        let mut imports = self.read_imports(name)?;
        if let Some((import_id, _)) = name.rsplit_once('@').filter(|_| imports.is_empty()) {
            imports = self.read_imports(import_id)?;
        }
        let origins = imports.values().map(|parts| create_origin(&parts[0]));
        Ok(origins.filter(|origin| is_reverted_by(origin, revert_id)).min_by_key(|origin| origin.version))
    }
}

/// Adds the next older edit to `tracker`, and returns whether no standing revert selects it.
fn track_edit(tracker: &mut RevertTracker<()>, origin: &EditOrigin) -> bool {
    let is_standing = tracker.list_reverts(origin).next().is_none();
    tracker.add_edit(origin, [(); 2]);
    is_standing
}

fn get_import_id(origin: &EditOrigin) -> &str {
    origin.import_id.as_deref().unwrap_or_default()
}

fn create_origin(LocatedPart { part, version, unix_time_ms, .. }: &LocatedPart) -> EditOrigin {
    let (editor, import_id) = (part.editor.clone(), Some(part.import_id.clone()));
    EditOrigin { version: *version, unix_time_ms: *unix_time_ms, editor, import_id, note: Default::default() }
}
