//! The provenance of keys, from the archive and the stored batches together. Blocks.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use anyhow::Result;
use tpir_protocol::history::EditOrigin;
use tpir_protocol::provenance::{FieldHashes, KeyProvenance, ProvenanceReply, ProvenanceRequest};
use tpir_table::Record;

use super::digest::{Digest, compact_digests};
use super::reader::HistoryReader;

/// A reply ends with the key that reaches this many edits.
const PAGE_EDIT_COUNT: usize = 12_000;
/// Bounds the memory for a key with many stored edits.
const COMPACTION_INTERVAL: usize = 64;

impl HistoryReader {
    /// `editor` is the caller, and `read_record` reads this reader's version.
    pub fn read_provenance(
        &self,
        ProvenanceRequest { keys, after_version, accept_gaps_before }: &ProvenanceRequest,
        editor: Option<&str>,
        read_record: impl Fn(&str) -> Result<Option<Record>>,
    ) -> Result<ProvenanceReply> {
        let gap = self.list_unarchived_gaps()?.pop().map(|(_, gap)| gap);
        let gap = gap.filter(|gap| gap.before_version - 1 > *after_version && gap.before_version > *accept_gaps_before);
        let mut selected_keys = Vec::from_iter(keys.iter().map(String::as_str));
        if gap.is_none() {
            selected_keys = self.select_corrected_keys(&selected_keys, *after_version, editor)?;
        }
        let mut stored_digests = self.digest_stored_edits(&selected_keys)?;
        let (mut reply, mut edit_count) = (ProvenanceReply { key_count: 0, records: Vec::new(), gap }, 0);
        while edit_count < PAGE_EDIT_COUNT
            && let Some(key) = keys.get(reply.key_count)
        {
            reply.key_count += 1;
            let Some(mut digests) = stored_digests.remove(&**key) else { continue };
            let current = read_record(key)?;
            digests.extend(self.tables.read_digests(key)?);
            compact_digests(&mut digests, current.as_ref());
            // The caller's import ends a correction only if it is known to have changed that field.
            digests.retain(|digest| digest.is_resolved() || !digest.edit.origin.is_import_of(editor));
            edit_count += digests.len();
            let edits = digests.into_iter().map(|digest| digest.edit).collect();
            reply.records.push(KeyProvenance { key: key.clone(), current: FieldHashes::new(current.as_ref()), edits });
        }
        Ok(reply)
    }

    /// Decompresses none of the imports of `editor`, which are most of a feed's history.
    fn select_corrected_keys<'a>(
        &self,
        keys: &[&'a str],
        after_version: u64,
        editor: Option<&str>,
    ) -> Result<Vec<&'a str>> {
        let is_correction = |origin: &EditOrigin| origin.version > after_version && !origin.is_import_of(editor);
        let later_edits = self.find_later_edits(keys, after_version, is_correction)?.later_edits;
        let (edited_keys, mut selected_keys) =
            (HashSet::<&str>::from_iter(later_edits.iter().map(|edit| &*edit.key)), Vec::new());
        for &key in keys {
            if edited_keys.contains(key)
                || self.tables.read_digests(key)?.iter().any(|digest| is_correction(&digest.edit.origin))
            {
                selected_keys.push(key);
            }
        }
        Ok(selected_keys)
    }

    fn digest_stored_edits<'a>(&self, keys: &[&'a str]) -> Result<HashMap<&'a str, Vec<Digest>>> {
        let mut digests_by_key = HashMap::from_iter(keys.iter().map(|&key| (key, Vec::new())));
        self.visit_entries(keys, 0..u64::MAX, |(_, chunk_index), origin, entry| {
            let digests: &mut Vec<_> = digests_by_key.get_mut(&*entry.key).expect("only `keys` are visited");
            let digest = Digest::new(origin.clone(), chunk_index, &entry).with_successor(digests.last());
            if (digests.len() + 1).is_multiple_of(COMPACTION_INTERVAL) {
                compact_digests(digests, None);
            }
            digests.push(digest);
            ControlFlow::Continue(())
        })?;
        Ok(digests_by_key)
    }
}
