//! The replicated description of one version: what changed since the previous one.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    Geometry, Hash, MetadataDiff, PerMatrix, StoredRecord, StoredRecordRef, TableError, VerifiedManifest, decode_row,
    encode_row, serialize,
};

const CHANGES_DOMAIN: &[u8; 32] = b"tpir 2 changes                  ";
const REQUESTS_DOMAIN: &[u8; 32] = b"tpir 1 requests                 ";

/// One entry of the version log. [`crate::TableState::verify_version`] checks all of it against the manifest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VersionRecord {
    pub manifest: VerifiedManifest,
    pub change: TableChange,
}

/// The content of a version. The first version of a layout changes that layout's draft, and any other its predecessor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableChange {
    pub max_value_bytes: u32,
    pub matrices: PerMatrix<MatrixChange>,
    pub requests: Vec<RequestRecord>,
}

/// The output of placement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatrixChange {
    pub geometry: Geometry,
    pub metadata_diff: MetadataDiff,
    /// In strictly ascending row order.
    pub row_patches: Vec<RowPatch>,
}

/// An edit request that a version applied. It makes a retry of the request idempotent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub id: Hash,
    pub body_hash: Hash,
}

/// The change to one row. Each removed key must be present. An inserted record replaces one with the same key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowPatch {
    pub row_index: u32,
    pub removed_keys: Vec<Vec<u8>>,
    pub inserted_records: Vec<StoredRecord>,
}

impl VersionRecord {
    /// Decodes the output of [`TableChange::encode`] from an untrusted source: it is authenticated before parsing.
    pub fn decode(manifest: VerifiedManifest, change: &[u8]) -> Result<Self, TableError> {
        let version = manifest.version;
        if hash_change(change) != manifest.changes_hash {
            return Err(TableError::ManifestMismatch { version });
        }
        match postcard::take_from_bytes(change) {
            Ok((change, [])) => Ok(Self { manifest, change }),
            _ => Err(TableError::MalformedChanges { version }),
        }
    }
}

impl TableChange {
    pub fn encode(&self) -> Vec<u8> {
        serialize(self)
    }
}

impl RowPatch {
    /// Returns the patch that turns `old_row` into `new_row`.
    pub fn from_rows(row_index: u32, old_row: &[u8], new_row: &[u8]) -> Result<Self, TableError> {
        let mut old_records = index_records(old_row)?;
        let mut new_records = decode_row(new_row)?;
        new_records.retain(|record| old_records.remove(record.key) != Some(*record));
        Ok(Self {
            row_index,
            removed_keys: old_records.into_keys().map(<[u8]>::to_vec).collect(),
            inserted_records: new_records.iter().map(StoredRecordRef::to_record).collect(),
        })
    }

    /// Returns the patched `row`, without padding.
    pub fn apply(&self, row: &[u8]) -> Result<Vec<u8>, TableError> {
        Self::apply_all(std::slice::from_ref(self), row)
    }

    /// Applies `patches` in order, decoding and encoding `row` only once.
    pub fn apply_all(patches: &[Self], row: &[u8]) -> Result<Vec<u8>, TableError> {
        let mut records = index_records(row)?;
        for patch in patches {
            for key in &patch.removed_keys {
                if records.remove(key.as_slice()).is_none() {
                    return Err(TableError::InvalidPatch {
                        row_index: patch.row_index,
                        reason: "a removed key is absent",
                    });
                }
            }
            for record in &patch.inserted_records {
                record.to_ref().validate()?;
                records.insert(&record.key, record.to_ref());
            }
        }
        Ok(encode_row(records.into_values()))
    }
}

/// Extends a manifest's `requests_hash` with the `requests` of `version`. A version without requests leaves it as is.
pub fn chain_requests(previous_requests_hash: Hash, version: u64, requests: &[RequestRecord]) -> Hash {
    if requests.is_empty() {
        return previous_requests_hash;
    }
    let mut hasher = blake3::Hasher::new_keyed(REQUESTS_DOMAIN);
    hasher.update(&previous_requests_hash).update(&version.to_le_bytes());
    for request in requests {
        hasher.update(&request.id).update(&request.body_hash);
    }
    hasher.finalize().into()
}

pub(crate) fn hash_change(change: &[u8]) -> Hash {
    blake3::keyed_hash(CHANGES_DOMAIN, change).into()
}

fn index_records(row: &[u8]) -> Result<BTreeMap<&[u8], StoredRecordRef<'_>>, TableError> {
    Ok(decode_row(row)?.into_iter().map(|record| (record.key, record)).collect())
}
