//! The publisher's signed statement that a quorum of mirrors has stored a version.

use ed25519_dalek::SIGNATURE_LENGTH;
use serde::{Deserialize, Serialize};

use crate::{ManifestSigner, ManifestVerifier, PublisherKey, RootDocument, TableError, TableId, fixed_bytes};

const MAGIC: &[u8] = b"tpir acknowledgment";

/// Proves that at least three honest mirrors have held `version`, so waiting for it gives a liar no veto.
/// Unverified until [`Self::verify`] has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgment {
    pub version: u64,
    #[serde(with = "fixed_bytes")]
    signing_key: [u8; 32],
    #[serde(with = "fixed_bytes")]
    signature: [u8; SIGNATURE_LENGTH],
}

impl Acknowledgment {
    pub fn sign(signer: &ManifestSigner, table_id: TableId, version: u64) -> Self {
        let signature = signer.sign_message(&create_message(table_id, version));
        Self { version, signing_key: signer.get_publisher_key().to_bytes(), signature }
    }

    pub fn verify(&self, verifier: &ManifestVerifier) -> Result<(), TableError> {
        let root = verifier.get_root();
        let key = self.find_key(&root).ok_or(TableError::UnknownSigningKey { root_serial: root.serial })?;
        key.verify_signature(&create_message(root.table_id, self.version), &self.signature)
    }

    /// Returns false once the signing key is retired, since its thief could acknowledge a version that never exists.
    pub fn is_key_current(&self, verifier: &ManifestVerifier) -> bool {
        self.find_key(&verifier.get_root()).is_some()
    }

    fn find_key(&self, root: &RootDocument) -> Option<PublisherKey> {
        let current_keys = root.delegations.iter().filter(|delegation| !delegation.is_retired);
        current_keys.map(|delegation| delegation.key).find(|key| key.to_bytes() == self.signing_key)
    }
}

fn create_message(table_id: TableId, version: u64) -> Vec<u8> {
    [MAGIC, &table_id.0, &version.to_le_bytes()].concat()
}
