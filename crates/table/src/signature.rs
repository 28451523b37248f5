//! The publisher's Ed25519 signature on a manifest. This is the only module that constructs a [`VerifiedManifest`].

use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use ed25519_dalek::{PUBLIC_KEY_LENGTH, SIGNATURE_LENGTH, Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Hash, Manifest, TableError, TableId, fixed_bytes};

/// The public key that verifies manifests. Hexadecimal in text formats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublisherKey(VerifyingKey);

/// Opaque bytes as they travel: a manifest, the public key that signed it, and the signature of both.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedManifest(Bytes);

/// A valid manifest with the publisher's signature. Clones are cheap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedManifest(Arc<Verified>);

#[derive(Debug, PartialEq, Eq)]
struct Verified {
    manifest: Manifest,
    hash: Hash,
    signed: SignedManifest,
}

/// What a client or node trusts: one table, and the key that signs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ManifestVerifier {
    pub table_id: TableId,
    pub publisher_key: PublisherKey,
}

#[derive(Clone)]
pub struct ManifestSigner(SigningKey);

impl SignedManifest {
    /// An upper bound on the length of a valid signed manifest.
    pub const MAX_BYTES: usize = 1024;

    /// Returns the version number that the bytes state, or zero if they are malformed. Anybody can forge it.
    pub fn get_claimed_version(&self) -> u64 {
        Manifest::read_version(&self.0).unwrap_or(0)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl From<Vec<u8>> for SignedManifest {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes.into())
    }
}

impl fmt::Debug for SignedManifest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("SignedManifest").field("claimed_version", &self.get_claimed_version()).finish()
    }
}

impl VerifiedManifest {
    fn new(manifest: Manifest, signed: SignedManifest) -> Self {
        Self(Arc::new(Verified { hash: manifest.compute_hash(), manifest, signed }))
    }

    /// See [`Manifest::compute_hash`].
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    pub fn signed(&self) -> &SignedManifest {
        &self.0.signed
    }
}

impl Deref for VerifiedManifest {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.0.manifest
    }
}

impl ManifestVerifier {
    /// Accepts a version of the table, and no draft.
    pub fn verify(&self, signed: &SignedManifest) -> Result<VerifiedManifest, TableError> {
        self.verify_kind(signed, false)
    }

    /// Accepts a draft of the table, and no version.
    pub fn verify_draft(&self, signed: &SignedManifest) -> Result<VerifiedManifest, TableError> {
        self.verify_kind(signed, true)
    }

    fn verify_kind(&self, signed: &SignedManifest, is_draft: bool) -> Result<VerifiedManifest, TableError> {
        let (message, signature) = split_suffix::<SIGNATURE_LENGTH>(&signed.0)?;
        let (manifest_bytes, signing_key) = split_suffix::<PUBLIC_KEY_LENGTH>(message)?;
        if *signing_key != self.publisher_key.to_bytes() {
            return Err(TableError::UnknownSigningKey);
        }
        let signature = Signature::from_bytes(signature);
        self.publisher_key.0.verify_strict(message, &signature).map_err(|_| TableError::InvalidSignature)?;
        let manifest = Manifest::from_bytes(manifest_bytes)?;
        manifest.validate()?;
        if manifest.table_id != self.table_id {
            return Err(TableError::WrongTable { expected: self.table_id, actual: manifest.table_id });
        }
        if manifest.is_draft != is_draft {
            return Err(TableError::WrongManifestKind { is_draft: manifest.is_draft });
        }
        Ok(VerifiedManifest::new(manifest, signed.clone()))
    }
}

impl ManifestSigner {
    pub fn new(signing_key: SigningKey) -> Self {
        Self(signing_key)
    }

    pub fn get_publisher_key(&self) -> PublisherKey {
        (&self.0).into()
    }

    /// The signature is deterministic, so all publisher replicas produce the same bytes.
    pub fn sign(&self, manifest: Manifest) -> Result<VerifiedManifest, TableError> {
        manifest.validate()?;
        let mut bytes = manifest.to_bytes();
        bytes.extend(self.get_publisher_key().to_bytes());
        bytes.extend(self.0.sign(&bytes).to_bytes());
        Ok(VerifiedManifest::new(manifest, bytes.into()))
    }
}

fn split_suffix<const LENGTH: usize>(bytes: &[u8]) -> Result<(&[u8], &[u8; LENGTH]), TableError> {
    bytes.split_last_chunk().filter(|_| bytes.len() <= SignedManifest::MAX_BYTES).ok_or(TableError::MalformedManifest)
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
