//! The edits of keys and whether they stand, from the archive and the stored batches together. Blocks.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::ControlFlow;

use anyhow::Result;
use tpir_protocol::history::{EditOrigin, LaterEdit, LaterEditsReply};
use tpir_protocol::provenance::{
    EditFilter, FieldHash, FieldHashes, KeyProvenance, MAX_CORRECTION_HASH_COUNT, ProvenanceReply, ProvenanceRequest,
    may_omit_edits,
};
use tpir_protocol::standing::{EditStatus, RevertTracker, Rollback};
use tpir_table::Record;

use super::digest::{
    Digest, RecordHashes, ShortHash, compact_archived_digests, compact_digests, has_reverted_source, hash_record,
};
use super::reader::HistoryReader;

/// A reply ends with the key that reaches about this size. Each page reads the history of all its request's keys.
const PAGE_BYTES: usize = 32 << 20;
/// An upper bound on the JSON text of an edit without its note, and on that of a byte of the note.
const EDIT_BYTES: usize = 500;
const ESCAPED_BYTE_BYTES: usize = 6;
/// The JSON text of a [`FieldHash`] in an array.
const HASH_BYTES: usize = 19;
/// Bounds the memory for a key with many stored edits.
const COMPACTION_INTERVAL: usize = 32;

/// Collects the provenance of one key from its edits, newest first.
struct KeyDigests<'a> {
    /// The caller.
    editor: Option<&'a str>,
    /// See [`KeyProvenance::correction_hashes`].
    correction_hashes: Option<BTreeSet<FieldHash>>,
    current: FieldHashes,
    /// The record before the edits so far.
    record: RecordHashes,
    /// Those not yet added, oldest first, each with whether it may cancel or be cancelled.
    archived_digests: Vec<(Digest, bool)>,
    tracker: RevertTracker<ShortHash>,
    /// The reverts that wrote a record from before the edits so far.
    open_reverts: Vec<Digest>,
    digests: Vec<Digest>,
    added_count: usize,
}

/// What is known of one key's edits after some version.
#[derive(Default)]
struct LaterEditSearch {
    /// Selects all of them but the reverts.
    rollback: Rollback<ShortHash>,
    /// Of the record at that version.
    first_hash: ShortHash,
    oldest_version: u64,
    edit: Option<EditOrigin>,
    revert: Option<EditOrigin>,
    /// Whether the record of `rollback` comes from a reverted edit that has expired.
    has_expired: bool,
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
            Some(_) if filter != EditFilter::EditsOfOthers => keys.iter().copied().collect(),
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

        let restored_keys = Vec::from_iter(digests_by_key.keys().copied().filter(|_| filter == EditFilter::All));
        let (declarations, overridden_imports) =
            self.find_restored_declarations(&restored_keys, after_version, &read_record)?;

        let (mut reply, mut byte_count) =
            (ProvenanceReply { key_count: 0, records: Vec::new(), gap, overridden_imports }, 0);
        while byte_count < PAGE_BYTES
            && let Some(&key) = keys.get(reply.key_count)
        {
            reply.key_count += 1;
            let Some(key_digests) = digests_by_key.remove(key) else { continue };
            let KeyDigests { current, record: (_, initial), mut digests, correction_hashes, .. } = key_digests.finish();
            let correction_hashes = correction_hashes.filter(|_| filter == EditFilter::Corrections);
            byte_count += correction_hashes.as_ref().map_or(0, BTreeSet::len) * HASH_BYTES;
            // The caller's import ends a correction only if it is known to have changed that field.
            let is_listed = |origin: &EditOrigin| filter == EditFilter::All || !origin.is_import_of(editor);
            digests.retain(|digest| digest.is_resolved() || is_listed(digest.get_origin()));
            byte_count += digests.iter().map(|digest| bound_json_bytes(digest.get_origin())).sum::<usize>();
            let edits = digests.into_iter().map(|digest| digest.edit).collect();
            let initial = (filter == EditFilter::All).then_some(initial);
            let declarations = declarations.get(key).copied();
            reply.records.push(KeyProvenance {
                key: key.into(),
                current,
                initial,
                declarations,
                edits,
                correction_hashes,
            });
        }
        Ok(reply)
    }

    /// Returns the newest standing edit of each of `keys` that follows `after_version` and passes `is_selected`.
    /// Without one, it returns the newest revert if the reverts change the record of that version. The origin is
    /// `None` if they change it to a record that has expired.
    pub fn find_later_edits(
        &self,
        keys: &[&str],
        after_version: u64,
        is_selected: impl Fn(&EditOrigin) -> bool,
    ) -> Result<LaterEditsReply> {
        let keys = Vec::from_iter(self.select_edited_keys(keys, after_version, &is_selected)?);
        let mut searches = BTreeMap::<String, LaterEditSearch>::new();
        self.visit_digests(&keys, after_version, |key, Digest { edit, content_hashes }| {
            let create_search = || LaterEditSearch { rollback: Rollback::new(content_hashes[1]), ..Default::default() };
            let (search, origin) = (searches.entry(key).or_insert_with(create_search), edit.origin);
            (search.first_hash, search.oldest_version) = (content_hashes[0], origin.version);
            match search.rollback.add_edit(&origin, content_hashes, !origin.is_revert()).0 {
                EditStatus::Standing if is_selected(&origin) => _ = search.edit.get_or_insert(origin),
                EditStatus::Revert if is_selected(&origin) => _ = search.revert.get_or_insert(origin),
                _ => {}
            }
        })?;
        let is_open = |search: &LaterEditSearch| search.revert.is_some() && search.rollback.needs_older_edit();
        let keys = Vec::from_iter(keys.into_iter().filter(|&key| searches.get(key).is_some_and(is_open)));
        self.visit_older_entries(&keys, after_version.saturating_add(1), |(_, chunk_index), origin, entry| {
            let search = searches.get_mut(&entry.key).expect("only `keys` are visited");
            search.oldest_version = origin.version;
            search.rollback.add_edit(origin, Digest::new(origin.clone(), chunk_index, &entry).content_hashes, false);
            search.rollback.needs_older_edit()
        })?;
        for key in keys {
            let search = searches.get_mut(key).expect("`keys` are those with a search");
            if search.rollback.needs_older_edit() {
                let digests = self.tables.read_digests(key)?;
                search.has_expired = has_reverted_source(
                    &digests,
                    search.oldest_version,
                    search.rollback.content_hash,
                    &search.rollback,
                );
            }
        }
        let later_edits = searches.into_iter().filter_map(|(key, search)| {
            if search.has_expired {
                return Some(LaterEdit { key, origin: None });
            }
            let revert = search.revert.filter(|_| search.rollback.content_hash != search.first_hash);
            Some(LaterEdit { key, origin: Some(search.edit.or(revert)?) })
        });
        Ok(LaterEditsReply {
            later_edits: later_edits.collect(),
            gaps: self.list_gaps_after(after_version)?,
            ..Default::default()
        })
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

impl<'a> KeyDigests<'a> {
    fn new(mut archive: Vec<Digest>, current: Option<&Record>, after_version: u64, editor: Option<&'a str>) -> Self {
        compact_archived_digests(&mut archive, current);
        // Cancelling all that the archive has of an editor would hide the edits that it omits. Those of the caller's
        // imports and reverts protect nothing.
        let is_cancellable = |origin: &EditOrigin| {
            (origin.import_id.is_some() && origin.editor.as_deref() == editor) || !may_omit_edits(&archive, origin)
        };
        let digests = archive.iter().rev().filter(|digest| digest.get_origin().version > after_version);
        let record = hash_record(current);
        Self {
            editor,
            correction_hashes: Some(BTreeSet::new()),
            current: record.1,
            record,
            archived_digests: digests.map(|digest| (digest.clone(), is_cancellable(digest.get_origin()))).collect(),
            tracker: RevertTracker::default(),
            open_reverts: Vec::new(),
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
        if let Some(hashes) = self.correction_hashes.as_mut().filter(|_| !digest.get_origin().is_import_of(self.editor))
        {
            hashes.extend(digest.edit.list_changed_hashes());
            if !is_cancellable || !digest.is_resolved() || hashes.len() > MAX_CORRECTION_HASH_COUNT {
                self.correction_hashes = None;
            }
        }
        if is_cancellable {
            digest.edit.status = self.tracker.add_edit(&digest.edit.origin, digest.content_hashes);
        } else {
            digest.edit.status = EditStatus::Standing;
            self.reset_tracker();
        }
        if digest.edit.status == EditStatus::Revert { &mut self.open_reverts } else { &mut self.digests }.push(digest);
        let is_closed = |revert: &mut Digest| !self.tracker.is_open_result(revert.content_hashes[1]);
        self.digests.extend(self.open_reverts.extract_if(.., is_closed));
        self.added_count += 1;
        if self.added_count.is_multiple_of(COMPACTION_INTERVAL) {
            compact_digests(&mut self.digests, None);
        }
    }

    /// No older edit counts as reverted. A revert whose target is not all known stands like any edit.
    fn reset_tracker(&mut self) {
        self.tracker = RevertTracker::default();
        self.open_reverts.iter_mut().for_each(|revert| revert.edit.status = EditStatus::Standing);
        self.digests.append(&mut self.open_reverts);
    }

    /// Adds the rest of the archive, and completes `digests`.
    fn finish(mut self) -> Self {
        while let Some((digest, is_cancellable)) = self.archived_digests.pop() {
            self.add_digest(digest, is_cancellable);
        }
        self.reset_tracker();
        compact_digests(&mut self.digests, None);
        self
    }
}

/// Shortens `reply`, whose edits are sorted by key, to one page.
pub fn truncate_later_edits(reply: &mut LaterEditsReply) {
    let mut byte_count = 0;
    let end = reply.later_edits.iter().position(|edit| {
        byte_count += serde_json::to_vec(edit).map_or(0, |text| text.len());
        byte_count > PAGE_BYTES
    });
    reply.next_start_key = end.and_then(|end| reply.later_edits.drain(end..).next()).map(|edit| edit.key);
}

fn bound_json_bytes(EditOrigin { note, .. }: &EditOrigin) -> usize {
    EDIT_BYTES + ESCAPED_BYTE_BYTES * note.author.iter().chain(&note.reason).map(String::len).sum::<usize>()
}
