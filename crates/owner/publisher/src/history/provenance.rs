//! The edits of keys and whether they stand, from the archive and the stored batches together. Blocks.

use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;

use anyhow::Result;
use tpir_protocol::history::{EditOrigin, LaterEdit, LaterEditsReply};
use tpir_protocol::provenance::{
    EditFilter, FieldHashes, KeyProvenance, ProvenanceReply, ProvenanceRequest, may_omit_edits,
};
use tpir_protocol::standing::{EditStatus, KeyEdit, RevertTracker};
use tpir_table::Record;

use super::digest::{Digest, RecordHashes, compact_digests, hash_record};
use super::reader::HistoryReader;

/// A reply ends with the key that reaches about this size. Each page reads the history of all its request's keys.
const PAGE_BYTES: usize = 32 << 20;
/// An upper bound on the JSON text of an edit without its note, and on that of a byte of the note.
const EDIT_BYTES: usize = 500;
const ESCAPED_BYTE_BYTES: usize = 6;
/// Bounds the memory for a key with many stored edits.
const COMPACTION_INTERVAL: usize = 32;

/// Collects the provenance of one key from its edits, newest first.
struct KeyDigests {
    current: FieldHashes,
    /// The record before the edits so far.
    record: RecordHashes,
    /// Those not yet added, oldest first, each with whether it may cancel or be cancelled.
    archived_digests: Vec<(Digest, bool)>,
    tracker: RevertTracker<Digest>,
    digests: Vec<Digest>,
    added_count: usize,
}

impl HistoryReader {
    /// `editor` is the caller, and `read_record` reads this reader's version.
    pub fn read_provenance(
        &self,
        &ProvenanceRequest { ref keys, after_version, accept_gaps_before, filter }: &ProvenanceRequest,
        editor: Option<&str>,
        read_record: impl Fn(&str) -> Result<Option<Record>>,
    ) -> Result<ProvenanceReply> {
        let gap = self.list_unarchived_gaps()?.pop().map(|(_, gap)| gap);
        let gap = gap.filter(|gap| gap.before_version - 1 > after_version && gap.before_version > accept_gaps_before);
        let is_selected = |origin: &EditOrigin| origin.version > after_version && filter.matches_edit(origin, editor);
        let keys = Vec::from_iter(keys.iter().map(String::as_str));
        let edited_keys = match gap {
            Some(_) if filter != EditFilter::SingleEditsOfOthers => keys.iter().copied().collect(),
            _ => self.select_edited_keys(&keys, after_version, is_selected)?,
        };
        let mut digests_by_key = HashMap::new();
        for &key in &keys {
            self.progress.record_step()?;
            let archived_digests = self.tables.read_digests(key)?;
            if edited_keys.contains(key) || archived_digests.iter().any(|digest| is_selected(digest.get_origin())) {
                let digests = KeyDigests::new(archived_digests, read_record(key)?.as_ref(), after_version, editor);
                digests_by_key.insert(key, digests);
            }
        }
        self.visit_digests(&Vec::from_iter(digests_by_key.keys().copied()), after_version, |key, digest| {
            digests_by_key.get_mut(&*key).expect("only `keys` are visited").add_stored_digest(digest);
        })?;

        let (mut reply, mut byte_count) = (ProvenanceReply { key_count: 0, records: Vec::new(), gap }, 0);
        while byte_count < PAGE_BYTES
            && let Some(&key) = keys.get(reply.key_count)
        {
            reply.key_count += 1;
            let Some(key_digests) = digests_by_key.remove(key) else { continue };
            let (current, mut digests) = (key_digests.current, key_digests.finish());
            // The caller's import ends a correction only if it is known to have changed that field.
            let is_listed = |origin: &EditOrigin| filter == EditFilter::All || !origin.is_import_of(editor);
            digests.retain(|digest| digest.is_resolved() || is_listed(digest.get_origin()));
            byte_count += digests.iter().map(|digest| bound_json_bytes(digest.get_origin())).sum::<usize>();
            let edits = digests.into_iter().map(|digest| digest.edit).collect();
            reply.records.push(KeyProvenance { key: key.into(), current, edits });
        }
        Ok(reply)
    }

    /// Returns the newest standing edit of each of `keys` that follows `after_version` and passes `is_selected`.
    pub fn find_later_edits(
        &self,
        keys: &[&str],
        after_version: u64,
        is_selected: impl Fn(&EditOrigin) -> bool,
    ) -> Result<LaterEditsReply> {
        let keys = Vec::from_iter(self.select_edited_keys(keys, after_version, &is_selected)?);
        let mut searches = BTreeMap::<String, (RevertTracker<Digest>, Option<EditOrigin>)>::new();
        let select_edit = |newest: &mut Option<EditOrigin>, digest: Digest, status| {
            if newest.is_none() && status == EditStatus::Standing && is_selected(digest.get_origin()) {
                *newest = Some(digest.edit.origin);
            }
        };
        self.visit_digests(&keys, after_version, |key, digest| {
            let (tracker, newest) = searches.entry(key).or_default();
            tracker.add_edit(digest, |digest, status| select_edit(newest, digest, status));
        })?;
        let later_edits = searches.into_iter().filter_map(|(key, (mut tracker, mut newest))| {
            tracker.finish(|digest, status| select_edit(&mut newest, digest, status));
            Some(LaterEdit { key, origin: Some(newest?) })
        });
        Ok(LaterEditsReply { later_edits: later_edits.collect(), gaps: self.list_gaps_after(after_version)? })
    }

    /// Calls `visit` for each stored edit of `keys` after `after_version`, newest first.
    fn visit_digests(&self, keys: &[&str], after_version: u64, mut visit: impl FnMut(String, Digest)) -> Result<()> {
        self.visit_converted_entries(
            keys,
            after_version.saturating_add(1)..u64::MAX,
            |(_, chunk_index), origin, entry| (Digest::new(origin.clone(), chunk_index, &entry), entry.key),
            |(digest, key)| {
                visit(key, digest);
                ControlFlow::Continue(())
            },
        )
    }
}

impl KeyDigests {
    fn new(mut archive: Vec<Digest>, current: Option<&Record>, after_version: u64, editor: Option<&str>) -> Self {
        compact_digests(&mut archive, current);
        // Cancelling all that the archive has of an editor would hide the edits that it omits. Those of the caller's
        // imports protect nothing.
        let is_cancellable = |origin: &EditOrigin| origin.is_import_of(editor) || !may_omit_edits(&archive, origin);
        let digests = archive.iter().rev().filter(|digest| digest.get_origin().version > after_version);
        let record = hash_record(current);
        Self {
            current: record.1,
            record,
            archived_digests: digests.map(|digest| (digest.clone(), is_cancellable(digest.get_origin()))).collect(),
            tracker: RevertTracker::default(),
            digests: Vec::new(),
            added_count: 0,
        }
    }

    fn add_stored_digest(&mut self, digest: Digest) {
        let position = digest.edit.get_position();
        while let Some((archived, is_cancellable)) =
            self.archived_digests.pop_if(|(archived, _)| archived.edit.get_position() <= position)
        {
            if archived.edit.get_position() != position {
                self.add_digest(archived, is_cancellable);
            }
        }
        self.add_digest(digest, true);
    }

    fn add_digest(&mut self, mut digest: Digest, is_cancellable: bool) {
        digest.resolve_against(&mut self.record);
        let mut report = |digest, status| push_digest(&mut self.digests, digest, status);
        if is_cancellable {
            self.tracker.add_edit(digest, report);
        } else {
            self.tracker.finish(&mut report);
            report(digest, EditStatus::Standing);
        }
        self.added_count += 1;
        if self.added_count.is_multiple_of(COMPACTION_INTERVAL) {
            compact_digests(&mut self.digests, None);
        }
    }

    fn finish(mut self) -> Vec<Digest> {
        while let Some((digest, is_cancellable)) = self.archived_digests.pop() {
            self.add_digest(digest, is_cancellable);
        }
        self.tracker.finish(|digest, status| push_digest(&mut self.digests, digest, status));
        compact_digests(&mut self.digests, None);
        self.digests
    }
}

fn push_digest(digests: &mut Vec<Digest>, mut digest: Digest, status: EditStatus) {
    digest.edit.status = status;
    digests.push(digest);
}

fn bound_json_bytes(EditOrigin { note, .. }: &EditOrigin) -> usize {
    EDIT_BYTES + ESCAPED_BYTE_BYTES * note.author.iter().chain(&note.reason).map(String::len).sum::<usize>()
}
