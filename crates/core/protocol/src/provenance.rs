//! Who last changed each field of a record, and what that replaced. Unlike the history, it does not expire.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tpir_table::{Declaration, Record};

use crate::history::{EditOrigin, HistoryGap, is_reverted_by};
use crate::standing::EditStatus;

/// `POST` [`ProvenanceRequest`]: [`ProvenanceReply`].
pub const PROVENANCE_PATH: &str = "/v1/provenance";

/// The value, the title, the keywords and the rank.
pub const FIELD_COUNT: usize = 4;
/// The changes by single edits that are retained for each field and editor.
const RETAINED_SINGLE_EDIT_COUNT: usize = 8;
/// The same for imports.
const RETAINED_IMPORT_COUNT: usize = 3;
/// The same for reverted edits and for reverts.
pub const RETAINED_REVERTED_COUNT: usize = 16;
/// The limit on [`KeyProvenance::correction_hashes`].
pub const MAX_CORRECTION_HASH_COUNT: usize = 1000;

/// Eight bytes of the hash of each field. All zero for an absent record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldHashes(pub [FieldHash; FIELD_COUNT]);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FieldHash(#[serde(with = "hex")] pub [u8; 8]);

/// A set of fields. Bit `i` stands for index `i` of [`FieldHashes`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldMask(pub u8);

/// An edit without the content of its record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditDigest {
    pub origin: EditOrigin,
    /// Orders the edits of one key within a version.
    pub sequence_number: u32,
    pub before: FieldHashes,
    pub after: FieldHashes,
    #[serde(default)]
    pub status: EditStatus,
    /// If an import's operation changed at most the declaration: the fields that it omitted, and so does not confirm.
    #[serde(default, skip_serializing_if = "FieldMask::is_empty")]
    pub inherited_fields: FieldMask,
}

/// The edits that make a [`ProvenanceReply`] include their key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditFilter {
    /// All but the caller's imports.
    #[default]
    Corrections,
    All,
    /// Those of other editors, except for reverts. A gap selects no key.
    EditsOfOthers,
}

/// Asks for the edits after `after_version` of each of `keys` that may have one which passes `filter`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProvenanceRequest {
    pub keys: Vec<String>,
    #[serde(default)]
    pub after_version: u64,
    /// Gaps whose `before_version` is at most this are taken to have no edits.
    #[serde(default)]
    pub accept_gaps_before: u64,
    #[serde(default, skip_serializing_if = "EditFilter::is_default")]
    pub filter: EditFilter,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvenanceReply {
    /// The reply covers this many of the request's keys, from the first.
    pub key_count: usize,
    pub records: Vec<KeyProvenance>,
    /// The newest requests of which nothing is known. Any key may have been edited in them.
    pub gap: Option<HistoryGap>,
    /// With [`EditFilter::All`], the imports with an edit of these keys that a restore of `after_version` undoes.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub overridden_imports: BTreeSet<ImportName>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ImportName {
    pub import_id: String,
    /// `None` for the owner.
    pub editor: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyProvenance {
    pub key: String,
    pub current: FieldHashes,
    /// With [`EditFilter::All`], the record before its oldest known edit after the request's `after_version`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub initial: Option<FieldHashes>,
    /// With [`EditFilter::All`], the record's declaration now, and after a restore of the request's `after_version`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub declarations: Option<RestoredDeclaration>,
    /// The result of [`retain_needed_digests`].
    pub edits: Vec<EditDigest>,
    /// What all but the caller's imports replaced or wrote in any field, including the edits that `edits` omits. Absent
    /// if some of that has expired, beyond [`MAX_CORRECTION_HASH_COUNT`], and unless the filter is the default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub correction_hashes: Option<BTreeSet<FieldHash>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredDeclaration {
    pub current: Declaration,
    pub restored: Declaration,
}

impl FieldMask {
    pub fn new(flags: [bool; FIELD_COUNT]) -> Self {
        Self((0..FIELD_COUNT).map(|index| u8::from(flags[index]) << index).sum())
    }

    pub fn contains_field(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    pub fn is_empty(&self) -> bool {
        self.0 == 0
    }
}

impl KeyProvenance {
    /// Returns whether it is certain that no correction has replaced or written a field with `hash`.
    pub fn is_new_content(&self, hash: FieldHash) -> bool {
        self.correction_hashes.as_ref().is_some_and(|hashes| !hashes.contains(&hash))
    }
}

impl FieldHashes {
    /// Publishers store the result, so it must not change.
    pub fn new(record: Option<&Record>) -> Self {
        const FORMAT: crate::StorageFormat = crate::StorageFormat(1);
        let Some(Record { value, title, hints, .. }) = record else { return Self::default() };
        let fields = [value, &FORMAT.encode(title), &FORMAT.encode(&hints.keywords), &FORMAT.encode(&hints.rank)];
        let hashes = fields.map(|bytes| blake3::hash(bytes));
        Self(hashes.map(|hash| FieldHash(std::array::from_fn(|index| hash.as_bytes()[index]))))
    }

    pub fn list_different_fields(self, other: Self) -> impl Iterator<Item = usize> {
        (0..FIELD_COUNT).filter(move |&index| self.0[index] != other.0[index])
    }
}

impl EditFilter {
    /// `editor` is the caller.
    pub fn matches_edit(self, origin: &EditOrigin, editor: Option<&str>) -> bool {
        match self {
            Self::Corrections => !origin.is_import_of(editor),
            Self::All => true,
            Self::EditsOfOthers => !origin.is_revert() && origin.editor.as_deref() != editor,
        }
    }

    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl EditDigest {
    /// Identifies an edit of a key, and sorts the newest first.
    pub fn get_position(&self) -> Reverse<(u64, u32)> {
        Reverse((self.origin.version, self.sequence_number))
    }

    /// Returns the hash of each changed field before and after the edit.
    pub fn list_changed_hashes(&self) -> impl Iterator<Item = FieldHash> {
        self.before.list_different_fields(self.after).flat_map(|index| [self.before.0[index], self.after.0[index]])
    }
}

/// Sorts the edits of one key, newest first. Of each editor's imports, and of its single edits, it retains for each
/// status the newest few that changed each field, and for each `inherited_fields` the newest that changed none. It also
/// retains every revert of a retained edit, so that the statuses can be derived again.
pub fn retain_needed_digests<T: Borrow<EditDigest>>(edits: &mut Vec<T>) {
    edits.sort_by_key(|edit| edit.borrow().get_position());
    edits.dedup_by_key(|edit| T::borrow(edit).get_position());
    let mut change_counts = HashMap::<_, ([usize; FIELD_COUNT], HashSet<FieldMask>)>::new();
    let is_recent = |edit: &T| {
        let EditDigest { origin, before, after, status, inherited_fields, .. } = edit.borrow();
        let writer = (origin.editor.clone(), origin.import_id.is_some(), *status);
        let retained_count =
            if *status == EditStatus::Standing { get_retained_count(origin) } else { RETAINED_REVERTED_COUNT };
        let (counts, marker_masks) = change_counts.entry(writer).or_default();
        let mut is_recent = before == after && marker_masks.insert(*inherited_fields);
        for index in before.list_different_fields(*after) {
            counts[index] += 1;
            is_recent |= counts[index] <= retained_count;
        }
        is_recent
    };
    let flags = Vec::from_iter(edits.iter().map(is_recent));
    for (edit, is_recent) in std::iter::zip(std::mem::take(edits), flags).rev() {
        let origin = &edit.borrow().origin;
        let has_target =
            |revert_id: &String| edits.iter().any(|older| is_reverted_by(&older.borrow().origin, revert_id));
        if is_recent || (origin.is_revert() && origin.import_id.iter().any(has_target)) {
            edits.push(edit);
        }
    }
    edits.reverse();
}

/// Returns whether [`retain_needed_digests`] may have removed from `edits` one of the same editor and kind as `origin`.
pub fn may_omit_edits<T: Borrow<EditDigest>>(edits: &[T], origin: &EditOrigin) -> bool {
    let mut counts = [0; FIELD_COUNT];
    for EditDigest { origin: other, before, after, .. } in edits.iter().map(T::borrow) {
        if other.editor == origin.editor && other.import_id.is_some() == origin.import_id.is_some() {
            before.list_different_fields(*after).for_each(|index| counts[index] += 1);
        }
    }
    counts.iter().any(|&count| count >= get_retained_count(origin))
}

/// Returns how many changes of one field are retained for the editor and kind of `origin`.
pub fn get_retained_count(origin: &EditOrigin) -> usize {
    if origin.import_id.is_some() { RETAINED_IMPORT_COUNT } else { RETAINED_SINGLE_EDIT_COUNT }
}
