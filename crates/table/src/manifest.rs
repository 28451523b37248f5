//! The manifest, which commits to the whole content of one version.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Directory, Geometry, Hash, TableError, TableSize, fixed_bytes};

/// The version of the row, directory, Merkle tree and manifest formats.
pub const FORMAT_VERSION: u16 = 1;
pub const GENESIS_VERSION: u64 = 1;
/// The difference between the first version number of a new publisher leader and its predecessor.
pub const EPOCH_GAP: u64 = 100;

const MAGIC: &[u8] = b"tpir manifest";

/// A table's random identifier. Hexadecimal in text formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableId(#[serde(with = "fixed_bytes")] pub [u8; 16]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub format_version: u16,
    pub table_id: TableId,
    /// Exceeds the previous version's by 1, or by [`EPOCH_GAP`].
    pub version: u64,
    pub previous_hash: Hash,
    pub geometry: Geometry,
    pub max_value_bytes: u32,
    /// The number of records, search index and credential records included.
    pub record_count: u64,
    /// The encoded size of all records.
    pub record_bytes: u64,
    pub directory_hash: Hash,
    /// The Merkle roots of the even rows and of the odd rows.
    pub roots: [Hash; 2],
    /// The number of edit requests applied since genesis.
    pub request_count: u64,
    /// The commitment to all those requests; see [`crate::chain_requests`].
    pub requests_hash: Hash,
    /// The hash of [`crate::VersionRecord::encode_changes`]. Zero at genesis.
    pub changes_hash: Hash,
}

impl Manifest {
    /// Returns the bytes that are hashed and signed. They do not depend on any serialisation library.
    pub fn to_canonical_bytes(&self) -> Vec<u8> {
        [
            MAGIC,
            &self.format_version.to_le_bytes(),
            &self.table_id.0,
            &self.version.to_le_bytes(),
            &self.previous_hash,
            &self.geometry.pair_count.to_le_bytes(),
            &self.geometry.row_block_count.to_le_bytes(),
            &self.max_value_bytes.to_le_bytes(),
            &self.record_count.to_le_bytes(),
            &self.record_bytes.to_le_bytes(),
            &self.directory_hash,
            self.roots.as_flattened(),
            &self.request_count.to_le_bytes(),
            &self.requests_hash,
            &self.changes_hash,
        ]
        .concat()
    }

    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&self.to_canonical_bytes()).into()
    }

    /// Checks the format version, the geometry and the value limit.
    pub fn validate(&self) -> Result<(), TableError> {
        if self.format_version != FORMAT_VERSION {
            return Err(TableError::UnsupportedFormat(self.format_version));
        }
        self.geometry.validate()?;
        self.geometry.validate_value_limit(self.max_value_bytes)
    }

    /// Checks that `directory` is this version's, and that it maps every key to a row of the matrix.
    pub fn verify_directory(&self, directory: &Directory) -> Result<(), TableError> {
        if directory.compute_hash() != self.directory_hash {
            return Err(TableError::ManifestMismatch { version: self.version });
        }
        if directory.row_count() as usize > self.geometry.row_count() {
            return Err(TableError::MalformedDirectory("row_count exceeds the geometry's"));
        }
        Ok(())
    }

    pub fn get_size(&self) -> TableSize {
        TableSize {
            record_count: self.record_count,
            record_bytes: self.record_bytes,
            max_value_bytes: self.max_value_bytes,
        }
    }
}

impl fmt::Display for TableId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}
