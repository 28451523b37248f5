//! The manifest, which commits to the whole content of one version.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{
    GROUP_ROW_COUNT, Geometry, Hash, MAX_VALUE_BYTES, PerMatrix, TableError, ZERO_HASH, fixed_bytes, serialize,
};

/// The version of the row, directory, Merkle tree and manifest formats.
pub const FORMAT_VERSION: u16 = 2;
pub const GENESIS_VERSION: u64 = 1;
/// The difference between the first version number of a new publisher leader and its predecessor.
pub const EPOCH_GAP: u64 = 100;

const MAGIC: &[u8] = b"tpir manifest";

/// A table's random identifier. Hexadecimal in text formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableId(#[serde(with = "fixed_bytes")] pub [u8; 16]);

/// The identifier that the versions from one relayout to the next share with that relayout's draft.
///
/// Within a layout, the dictionaries and directory seeds are constant and the geometries only grow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LayoutId(#[serde(with = "fixed_bytes")] pub [u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub table_id: TableId,
    /// Exceeds the previous version's by 1, or by [`EPOCH_GAP`]. In a draft, the version that it was built from.
    pub version: u64,
    pub previous_hash: Hash,
    pub layout_id: LayoutId,
    /// A draft is a new layout that nodes load before they switch to it. It is no version, and is never served.
    pub is_draft: bool,
    /// The limit on a value before compression.
    pub max_value_bytes: u32,
    pub matrices: PerMatrix<MatrixManifest>,
    /// The number of edit requests applied since genesis.
    pub request_count: u64,
    /// The commitment to all those requests; see [`crate::chain_requests`].
    pub requests_hash: Hash,
    /// The hash of [`crate::TableChange::encode`]. Zero in a manifest that describes a newly built table.
    pub changes_hash: Hash,
}

/// The commitment to one matrix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatrixManifest {
    pub geometry: Geometry,
    /// Includes credential records.
    pub record_count: u64,
    /// The sum of [`crate::StoredRecord::encoded_bytes`].
    pub record_bytes: u64,
    pub directory_hash: Hash,
    /// `None` if the matrix has no dictionary.
    pub dictionary_hash: Option<Hash>,
    /// `None` if the matrix has no public page.
    pub public_page_hash: Option<Hash>,
    /// The Merkle root of the rows at each position of a group.
    pub roots: [Hash; GROUP_ROW_COUNT],
}

impl Manifest {
    /// Returns the manifest of a new table.
    pub fn create_genesis(
        table_id: TableId,
        layout_id: LayoutId,
        max_value_bytes: u32,
        matrices: PerMatrix<MatrixManifest>,
    ) -> Self {
        Self {
            table_id,
            version: GENESIS_VERSION,
            previous_hash: ZERO_HASH,
            layout_id,
            is_draft: false,
            max_value_bytes,
            matrices,
            request_count: 0,
            requests_hash: ZERO_HASH,
            changes_hash: ZERO_HASH,
        }
    }

    /// Returns the manifest of a draft that was built from this version.
    pub fn create_draft(&self, layout_id: LayoutId, matrices: PerMatrix<MatrixManifest>) -> Self {
        Self {
            previous_hash: self.compute_hash(),
            layout_id,
            is_draft: true,
            matrices,
            changes_hash: ZERO_HASH,
            ..self.clone()
        }
    }

    /// Returns whether this and `other` are two builds of one predecessor's records, with the same version number.
    pub fn is_rebuild_of(&self, other: &Self) -> bool {
        let is_built = |manifest: &Self| manifest.changes_hash == ZERO_HASH && manifest.previous_hash != ZERO_HASH;
        (self.version, self.previous_hash) == (other.version, other.previous_hash)
            && is_built(self)
            && is_built(other)
            && self != other
    }

    /// Does not cover the signature or the key that made it.
    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&self.to_bytes()).into()
    }

    /// Checks the geometries and the value limit.
    pub fn validate(&self) -> Result<(), TableError> {
        if self.max_value_bytes > MAX_VALUE_BYTES {
            return Err(TableError::ValueLimitTooLarge(self.max_value_bytes));
        }
        self.matrices.values().try_for_each(|matrix| matrix.geometry.validate())
    }

    /// The size of the stored records of all matrices.
    pub fn sum_record_bytes(&self) -> u64 {
        self.matrices.values().map(|matrix| matrix.record_bytes).fold(0, u64::saturating_add)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        [MAGIC, &FORMAT_VERSION.to_le_bytes(), &serialize(self)].concat()
    }

    /// Accepts only the output of [`Self::to_bytes`], so that a manifest has one hash.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Self, TableError> {
        let manifest: Self = postcard::from_bytes(strip_header(bytes)?).map_err(|_| TableError::MalformedManifest)?;
        if manifest.to_bytes() != bytes {
            return Err(TableError::MalformedManifest);
        }
        Ok(manifest)
    }

    /// Reads only the version number from the output of [`Self::to_bytes`].
    pub(crate) fn read_version(bytes: &[u8]) -> Option<u64> {
        postcard::from_bytes::<(TableId, u64)>(strip_header(bytes).ok()?).ok().map(|(_, version)| version)
    }
}

fn strip_header(bytes: &[u8]) -> Result<&[u8], TableError> {
    let (format_version, fields) =
        bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first_chunk).ok_or(TableError::MalformedManifest)?;
    match u16::from_le_bytes(*format_version) {
        FORMAT_VERSION => Ok(fields),
        other => Err(TableError::UnsupportedFormat(other)),
    }
}

impl fmt::Display for TableId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Display for LayoutId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}
