//! What remains of an edit after its batch has expired.
//!
//! An [`Entry`] has only the content hash of the record that it wrote. The fields of that record become known with the
//! key's next edit, or from the table.

use std::borrow::Borrow;
use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tpir_protocol::edit::{HexHash, compute_record_hash};
use tpir_protocol::history::EditOrigin;
use tpir_protocol::provenance::{EditDigest, FIELD_COUNT, FieldHash, FieldHashes, FieldMask, retain_needed_digests};
use tpir_protocol::standing::{EditStatus, RevertTracker, Rollback, is_marker};
use tpir_table::Record;

use super::batch::Entry;

/// Differs from every record in every field.
const UNKNOWN_FIELDS: FieldHashes = FieldHashes([FieldHash([0xFF; 8]); FIELD_COUNT]);

/// A batch has far fewer chunks than this many bits can count.
const SEQUENCE_NUMBER_BITS: u32 = 24;

/// The first bytes of a hash. Zero for an absent record.
pub(super) type ShortHash = [u8; 8];

pub(super) type RecordHashes = (ShortHash, FieldHashes);

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "StoredDigest", into = "StoredDigest")]
pub(super) struct Digest {
    pub edit: EditDigest,
    /// Of the record before and after the edit.
    pub content_hashes: [ShortHash; 2],
}

/// Omits the note, which may name a person, and so expires with the history.
#[derive(Serialize, Deserialize)]
struct StoredDigest {
    version: u64,
    /// [`EditDigest::inherited_fields`] is above its [`SEQUENCE_NUMBER_BITS`], so that release 0.3.0 reads the same format.
    sequence_number: u32,
    unix_time_ms: u64,
    editor: Option<String>,
    import_id: Option<String>,
    field_hashes: [[ShortHash; FIELD_COUNT]; 2],
    content_hashes: [ShortHash; 2],
}

impl Digest {
    pub fn new(origin: EditOrigin, chunk_index: u32, entry @ Entry { previous, content_hash, .. }: &Entry) -> Self {
        let (before, status) = (FieldHashes::new(previous.as_ref()), EditStatus::Standing);
        let (sequence_number, inherited_fields) = (chunk_index, entry.inherited_fields);
        Self {
            edit: EditDigest { origin, sequence_number, before, after: UNKNOWN_FIELDS, status, inherited_fields },
            content_hashes: [previous.as_ref().map(compute_record_hash), *content_hash].map(shorten_hash),
        }
    }

    /// Resolves the digest if it wrote `record`, and replaces that with the record before the edit.
    pub fn resolve_against(&mut self, record: &mut RecordHashes) {
        if record.0 == self.content_hashes[1] {
            self.edit.after = record.1;
        }
        *record = (self.content_hashes[0], self.edit.before);
    }

    pub fn get_origin(&self) -> &EditOrigin {
        &self.edit.origin
    }

    pub fn is_resolved(&self) -> bool {
        self.edit.after != UNKNOWN_FIELDS
    }
}

/// Resolves the digests of one key against one another and `current`, and removes those that no import needs.
pub(super) fn compact_digests(digests: &mut Vec<Digest>, current: Option<&Record>) {
    let records = [None, current].map(hash_record);
    let replaced_records = digests.iter().map(|digest| (digest.content_hashes[0], digest.edit.before));
    let fields_by_content = HashMap::<_, _>::from_iter(replaced_records.chain(records));
    for Digest { edit, content_hashes } in digests.iter_mut() {
        edit.after = fields_by_content.get(&content_hashes[1]).copied().unwrap_or(edit.after);
    }
    // An unresolved digest may have changed no field, so it must not displace a resolved one.
    let mut unresolved = Vec::from_iter(digests.extract_if(.., |digest| !digest.is_resolved()));
    [&mut *digests, &mut unresolved].into_iter().for_each(retain_needed_digests);
    unresolved.retain(|digest| digests.iter().all(|other| other.edit.get_position() != digest.edit.get_position()));
    digests.extend(unresolved);
    digests.sort_by_key(|digest| digest.edit.get_position());
}

/// Like [`compact_digests`], for those of the archive, which stores no status.
pub(super) fn compact_archived_digests(digests: &mut Vec<Digest>, current: Option<&Record>) {
    let mut tracker = RevertTracker::default();
    digests.sort_by_key(|digest| digest.edit.get_position());
    for Digest { edit, content_hashes } in digests.iter_mut() {
        edit.status = tracker.add_edit(&edit.origin, *content_hashes);
    }
    compact_digests(digests, current);
}

/// Returns whether the record of `rollback`, which has `content_hash`, may have its content or its declaration from an edit
/// that `rollback` would undo, but that is only among the `digests` before `end_version`.
pub(super) fn has_reverted_source<H: Copy + Default + Eq>(
    digests: &[Digest],
    end_version: u64,
    content_hash: ShortHash,
    rollback: &Rollback<H>,
) -> bool {
    let older_digests = digests.iter().filter(|digest| digest.get_origin().version < end_version);
    for digest in older_digests {
        let origin = digest.get_origin();
        if digest.content_hashes[1] != content_hash {
            return false;
        }
        if !is_marker(origin, digest.content_hashes) {
            return rollback.must_undo_edit(origin);
        }
        // A digest does not show whether a marker changed the declaration, and it displaces its editor's older markers.
        if !origin.is_revert() && (rollback.must_undo_edit(origin) || rollback.must_undo_unknown_edit()) {
            return true;
        }
    }
    false
}

pub(super) fn hash_record(record: Option<&Record>) -> RecordHashes {
    (shorten_hash(record.map(compute_record_hash)), FieldHashes::new(record))
}

pub(super) fn shorten_hash(hash: Option<HexHash>) -> ShortHash {
    hash.map_or_else(ShortHash::default, |hash| std::array::from_fn(|index| hash.0[index]))
}

impl Borrow<EditDigest> for Digest {
    fn borrow(&self) -> &EditDigest {
        &self.edit
    }
}

impl From<Digest> for StoredDigest {
    fn from(Digest { edit, content_hashes }: Digest) -> Self {
        let EditDigest { origin, sequence_number, before, after, inherited_fields, .. } = edit;
        let sequence_number = sequence_number | u32::from(inherited_fields.0) << SEQUENCE_NUMBER_BITS;
        let EditOrigin { version, unix_time_ms, editor, import_id, .. } = origin;
        let field_hashes = [before, after].map(|fields| fields.0.map(|hash| hash.0));
        Self { version, sequence_number, unix_time_ms, editor, import_id, field_hashes, content_hashes }
    }
}

impl From<StoredDigest> for Digest {
    fn from(stored: StoredDigest) -> Self {
        let StoredDigest { version, sequence_number, unix_time_ms, editor, import_id, content_hashes, .. } = stored;
        let origin = EditOrigin { version, unix_time_ms, editor, import_id, note: Default::default() };
        let [before, after] = stored.field_hashes.map(|fields| FieldHashes(fields.map(FieldHash)));
        let inherited_fields = FieldMask((sequence_number >> SEQUENCE_NUMBER_BITS) as u8);
        let sequence_number = sequence_number % (1 << SEQUENCE_NUMBER_BITS);
        Self {
            edit: EditDigest { origin, sequence_number, before, after, status: EditStatus::Standing, inherited_fields },
            content_hashes,
        }
    }
}
