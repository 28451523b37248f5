//! The publisher's Ed25519 signature on a manifest.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Hash, Manifest, TableError, fixed_bytes};

/// The public key that verifies manifests. Hexadecimal in text formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublisherKey(VerifyingKey);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedManifest {
    manifest: Manifest,
    #[serde(with = "fixed_bytes")]
    signature: [u8; 64],
}

impl SignedManifest {
    /// Signs `manifest`. The signature is deterministic, so all publisher replicas produce the same bytes.
    pub fn sign(manifest: Manifest, signing_key: &SigningKey) -> Self {
        let signature = signing_key.sign(&manifest.to_canonical_bytes()).to_bytes();
        Self { manifest, signature }
    }

    /// Returns the manifest if `publisher_key` signed it and it is valid. The caller checks `table_id`.
    pub fn verify(&self, publisher_key: &PublisherKey) -> Result<&Manifest, TableError> {
        let signature = Signature::from_bytes(&self.signature);
        let message = self.manifest.to_canonical_bytes();
        publisher_key.0.verify_strict(&message, &signature).map_err(|_| TableError::InvalidSignature)?;
        self.manifest.validate()?;
        Ok(&self.manifest)
    }

    /// Returns the manifest without checking the signature.
    pub fn get_unverified(&self) -> &Manifest {
        &self.manifest
    }

    /// Returns the manifest's hash, which does not cover the signature.
    pub fn compute_hash(&self) -> Hash {
        self.manifest.compute_hash()
    }
}

impl PublisherKey {
    pub fn from_bytes(bytes: &[u8; 32]) -> Result<Self, TableError> {
        VerifyingKey::from_bytes(bytes).map(Self).map_err(|_| TableError::InvalidPublisherKey)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }
}

impl From<&SigningKey> for PublisherKey {
    fn from(signing_key: &SigningKey) -> Self {
        Self(signing_key.verifying_key())
    }
}

impl Serialize for PublisherKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        fixed_bytes::serialize(&self.to_bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for PublisherKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(&fixed_bytes::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}
