//! Edits that a revert selects although their key's history does not show it. Release 0.3.0 skipped each key that was
//! edited later, and an interrupted revert leaves the same. Blocks.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;
use tpir_protocol::history::{EditOrigin, get_revert_target, is_reverted_by, parse_editor_revert_id};
use tpir_protocol::standing::{EditStatus, RevertTracker, is_marker};
use tpir_table::Record;

use super::digest::Digest;
use super::reader::{HistoryReader, LocatedPart};
use crate::credentials::{create_credential_key, parse_grant};

/// A revert that may lack a key of its target.
struct PartialRevert {
    /// Of its newest edit.
    origin: EditOrigin,
    /// Of the first edit of the import that it reverts. `None` if it reverts an editor.
    target: Option<EditOrigin>,
}

impl PartialRevert {
    fn selects_edit(&self, origin: &EditOrigin) -> bool {
        origin.version < self.origin.version
            && self.target.as_ref().is_none_or(|target| target.editor == origin.editor)
            && self.origin.import_id.iter().any(|id| is_reverted_by(origin, id))
    }
}

impl HistoryReader {
    /// Returns those of `keys` whose record could come from an unmarked edit if it is rolled back as far as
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
        let mut reverts = self.list_partial_reverts(&is_undone, read_record)?;
        reverts.retain(|revert| revert.target.as_ref().is_none_or(|target| !is_undone(target)));
        if reverts.is_empty() {
            return Ok(BTreeMap::new());
        }
        let is_selected =
            |origin: &EditOrigin| !is_undone(origin) && reverts.iter().any(|revert| revert.selects_edit(origin));
        let keys = self.select_edited_keys(keys, 0, is_selected)?;
        let mut trackers = HashMap::<_, (RevertTracker<_>, Vec<String>, bool)>::from_iter(
            keys.into_iter().map(|key| (key, Default::default())),
        );
        let mut unmarked_keys = BTreeMap::new();
        self.visit_older_entries(&Vec::from_iter(trackers.keys().copied()), u64::MAX, |chunk_id, origin, entry| {
            let hashes = Digest::new(origin.clone(), chunk_id.1, &entry).content_hashes;
            let (tracker, revert_ids, has_older_change) =
                trackers.get_mut(&*entry.key).expect("only `keys` are visited");
            let status = tracker.add_edit(origin, hashes);
            revert_ids.extend(origin.import_id.clone().filter(|_| origin.is_revert()));
            let was_covered = *has_older_change;
            *has_older_change |= origin.version <= after_version && !is_marker(origin, hashes);
            if status != EditStatus::Standing || is_marker(origin, hashes) || is_undone(origin) {
                return true;
            }
            // A later run of a revert skips what an earlier one has marked, even if that is undone afterwards.
            let was_marked = revert_ids.iter().any(|id| is_reverted_by(origin, id));
            // The record of `after_version` has outlasted the older reverts.
            let is_relevant = |revert: &&PartialRevert| was_covered || revert.origin.version > after_version;
            let revert = reverts.iter().filter(is_relevant).find(|revert| !was_marked && revert.selects_edit(origin));
            unmarked_keys.extend(revert.map(|revert| (entry.key, revert.origin.clone())));
            revert.is_none() && origin.version > after_version
        })?;
        Ok(unmarked_keys)
    }

    /// Omits the reverts that the caller or a later revert undoes.
    fn list_partial_reverts(
        &self,
        is_undone: impl Fn(&EditOrigin) -> bool,
        read_record: impl Fn(&[u8]) -> Result<Option<Record>>,
    ) -> Result<Vec<PartialRevert>> {
        let (mut origins, mut reverts) = (Vec::new(), Vec::new());
        for revert_id in self.tables.list_revert_ids()? {
            self.progress.record_step()?;
            let runs = self.read_imports(&revert_id)?;
            let edit_count = count_edits(runs.values().flatten());
            for parts in runs.values() {
                let Some(origin) = get_newest_origin(parts).filter(|origin| !is_undone(origin)) else { continue };
                origins.push((origin.version, revert_id.clone()));
                let (target_editor, target) = match parse_editor_revert_id(&revert_id) {
                    Some((editor, _)) => (Some(editor.to_owned()), None),
                    None => match self.find_target_import(&revert_id, origin.version)? {
                        Some((target, target_count)) if target_count > edit_count => {
                            (target.editor.clone(), Some(target))
                        }
                        _ => continue,
                    },
                };
                let other_editor = origin.editor.as_deref().filter(|_| origin.editor != target_editor);
                let credential = other_editor.map_or(Ok(None), |name| read_record(&create_credential_key(name)))?;
                // A credential with prefixes skips the other keys on purpose.
                if credential.as_ref().and_then(parse_grant).is_none_or(|grant| grant.scope.is_unrestricted())
                    && (other_editor.is_none() || !self.is_scoped_revert(&parts[0])?)
                {
                    reverts.push(PartialRevert { origin, target });
                }
            }
        }
        reverts.retain(|PartialRevert { origin, .. }| {
            !origins.iter().any(|(version, id)| *version > origin.version && is_reverted_by(origin, id))
        });
        Ok(reverts)
    }

    /// False for a `part` that release 0.3.0 wrote.
    fn is_scoped_revert(&self, part: &LocatedPart) -> Result<bool> {
        let Some(chunk) = self.find_chunk(part.get_first_chunk_id())? else { return Ok(false) };
        Ok(chunk.decode_entries()?.iter().any(|entry| entry.is_scoped_revert))
    }

    /// Returns the first edit of the oldest import that `revert_id` names, and its number of edits before `end_version`.
    fn find_target_import(&self, revert_id: &str, end_version: u64) -> Result<Option<(EditOrigin, u64)>> {
        let name = get_revert_target(revert_id).unwrap_or_default();
        let imports = self.read_imports(name.rsplit_once('@').map_or(name, |(import_id, _)| import_id))?;
        let targets = imports.values().filter_map(|parts| {
            let origin = get_newest_origin(&parts[..1]).filter(|origin| is_reverted_by(origin, revert_id))?;
            Some((origin, count_edits(parts.iter().filter(|located| located.version < end_version))))
        });
        Ok(targets.min_by_key(|(origin, _)| origin.version))
    }
}

fn get_newest_origin(parts: &[LocatedPart]) -> Option<EditOrigin> {
    let LocatedPart { part, version, unix_time_ms, .. } = parts.last()?;
    let (editor, import_id) = (part.editor.clone(), Some(part.import_id.clone()));
    Some(EditOrigin { version: *version, unix_time_ms: *unix_time_ms, editor, import_id, note: Default::default() })
}

fn count_edits<'a>(parts: impl Iterator<Item = &'a LocatedPart>) -> u64 {
    parts.map(|located| located.part.count_edits()).sum()
}
