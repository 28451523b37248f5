//! The format 1 manifest and its signature.

use anyhow::{Result, ensure};
use ed25519_dalek::{Signature, VerifyingKey};
use serde::Deserialize;
use tpir_table::{Hash, ManifestVerifier, TableId};

const CONTENT_DOMAIN: &[u8; 32] = b"tpir 2 format 1 content         ";

#[derive(Clone, Deserialize)]
pub struct Manifest {
    format_version: u16,
    pub table_id: TableId,
    pub version: u64,
    pub previous_hash: Hash,
    pub pair_count: u32,
    row_block_count: u32,
    pub max_value_bytes: u32,
    record_count: u64,
    record_bytes: u64,
    directory_hash: Hash,
    /// Of the even rows and of the odd rows.
    pub roots: [Hash; 2],
    pub request_count: u64,
    pub requests_hash: Hash,
    changes_hash: Hash,
}

#[derive(Deserialize)]
pub struct SignedManifest {
    pub manifest: Manifest,
    #[serde(with = "serde_bytes")]
    signature: [u8; 64],
}

/// The newest version in a format 1 table or Raft log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub version: u64,
    pub manifest_hash: Hash,
    /// Commits to the records, the value limit and the request ids. The empty version of an epoch does not change it.
    pub content_hash: Hash,
}

impl Manifest {
    pub fn compute_hash(&self) -> Hash {
        blake3::hash(&self.to_signed_bytes()).into()
    }

    pub fn to_head(&self) -> Head {
        let content = [self.roots.as_flattened(), &self.requests_hash, &self.max_value_bytes.to_le_bytes()].concat();
        let content_hash = blake3::keyed_hash(CONTENT_DOMAIN, &content).into();
        Head { version: self.version, manifest_hash: self.compute_hash(), content_hash }
    }

    fn to_signed_bytes(&self) -> Vec<u8> {
        [
            b"tpir manifest".as_slice(),
            &self.format_version.to_le_bytes(),
            &self.table_id.0,
            &self.version.to_le_bytes(),
            &self.previous_hash,
            &self.pair_count.to_le_bytes(),
            &self.row_block_count.to_le_bytes(),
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
}

impl SignedManifest {
    /// A failure is a wrong configuration and no damage, since the manifest has passed its checksum.
    pub fn verify(self, verifier: &ManifestVerifier) -> Result<Manifest> {
        let (actual, expected) = (self.manifest.table_id, verifier.get_root().table_id);
        ensure!(actual == expected, "the data belongs to table {actual}; expected table {expected}");
        let key = VerifyingKey::from_bytes(&verifier.get_first_root_key().to_bytes())?;
        let result = key.verify_strict(&self.manifest.to_signed_bytes(), &Signature::from_bytes(&self.signature));
        ensure!(result.is_ok(), "the deployment's publisher_key did not sign version {}", self.manifest.version);
        Ok(self.manifest)
    }
}
