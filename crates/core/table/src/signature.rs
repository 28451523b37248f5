//! The publisher's Ed25519 signature on a manifest. This is the only module that constructs a [`VerifiedManifest`].

use std::fmt;
use std::ops::Deref;
use std::sync::{Arc, PoisonError, RwLock};

use bytes::Bytes;
use ed25519_dalek::{PUBLIC_KEY_LENGTH, SIGNATURE_LENGTH, Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Hash, Manifest, RootChain, RootDocument, TableError, TableId, VerifiedChain, fixed_bytes};

/// A public key of the owner: a root key or a signing key. Hexadecimal in text formats.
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

/// What a client or node trusts: the newest root document that it has seen. Clones share that document.
#[derive(Clone, Debug)]
pub struct ManifestVerifier {
    root: Arc<RwLock<Arc<RootDocument>>>,
    first_root_key: PublisherKey,
    accepts_retirement_manifest: bool,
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

    /// Returns the public key that the bytes name as their signer.
    pub fn get_claimed_key(&self) -> Option<&[u8; PUBLIC_KEY_LENGTH]> {
        self.0.split_last_chunk::<SIGNATURE_LENGTH>()?.0.last_chunk()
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
    /// Trusts `publisher_key` alone, until [`Self::update_root`] delegates from it.
    pub fn new(table_id: TableId, publisher_key: PublisherKey) -> Self {
        let root = RootDocument::from_single_key(table_id, publisher_key);
        Self {
            root: Arc::new(RwLock::new(root.into())),
            first_root_key: publisher_key,
            accepts_retirement_manifest: false,
        }
    }

    /// Returns the verifier of a node. A reader must not use it.
    ///
    /// With a retired key's signature, it accepts only the manifest of [`RootDocument::retirement_hash`]. The thief of
    /// such a key can sign any version number, so only the hash chain from an accepted manifest shows what is genuine.
    pub fn accept_retirement_manifest(self) -> Self {
        Self { accepts_retirement_manifest: true, ..self }
    }

    /// Returns a separate verifier for which no key is retired. It serves only to name the head of a stored table.
    pub fn ignore_retirements(self) -> Self {
        let mut root = RootDocument::clone(&self.get_root());
        root.delegations.iter_mut().for_each(|entry| (entry.last_version, entry.is_retired) = (u64::MAX, false));
        Self { root: Arc::new(RwLock::new(root.into())), ..self }
    }

    /// Returns a separate verifier that trusts the newest document of `chain`, even if that has a lower serial.
    pub fn with_root(&self, chain: &VerifiedChain) -> Self {
        Self { root: Arc::new(RwLock::new(chain.get_document().clone().into())), ..*self }
    }

    /// The configured key, which also signed every version of format 1.
    pub fn get_first_root_key(&self) -> PublisherKey {
        self.first_root_key
    }

    pub fn get_root(&self) -> Arc<RootDocument> {
        self.root.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Moves to the newest document of `chain`, and returns whether that is newer. It never moves back.
    pub fn update_root(&self, chain: &RootChain) -> Result<bool, TableError> {
        let mut root = self.root.write().unwrap_or_else(PoisonError::into_inner);
        Ok(root.verify_successor(chain)?.map(|document| *root = document.into()).is_some())
    }

    /// Accepts a version of the table, and no draft.
    pub fn verify(&self, signed: &SignedManifest) -> Result<VerifiedManifest, TableError> {
        self.verify_kind(signed, false, false)
    }

    /// Accepts a draft of the table, and no version.
    pub fn verify_draft(&self, signed: &SignedManifest) -> Result<VerifiedManifest, TableError> {
        self.verify_kind(signed, true, false)
    }

    /// Like [`Self::verify_draft`] for a node's own disk, where the key may have been retired since.
    ///
    /// A switch that Raft has logged needs the draft. Only a version with a valid key makes it the table, and that
    /// version commits to every row.
    pub fn verify_stored_draft(&self, signed: &SignedManifest) -> Result<VerifiedManifest, TableError> {
        self.verify_kind(signed, true, true)
    }

    /// Like [`Self::verify`] for a node's own disk, where a version before the retirement may have a retired key.
    ///
    /// That may be a forgery that the node accepted earlier. It is harmless as a base for genuine versions, which do
    /// not continue a forgery, and no other node or reader accepts it. Nothing may be signed on top of it unchecked.
    pub fn verify_stored(&self, signed: &SignedManifest) -> Result<VerifiedManifest, TableError> {
        self.verify_kind(signed, false, true)
    }

    /// Fails if a retirement since the verification of `signed` makes [`Self::verify_stored`] reject it.
    pub fn check_retirement(&self, signed: &SignedManifest) -> Result<(), TableError> {
        if self.has_retired_key(signed) { self.verify_stored(signed).map(drop) } else { Ok(()) }
    }

    /// Returns whether the owner has disowned the version of `signed`, by retiring its key at another.
    pub fn is_disowned(&self, signed: &SignedManifest) -> bool {
        matches!(self.check_retirement(signed), Err(TableError::UnauthorizedSigningKey { .. }))
    }

    /// Returns whether `signed` names a retired key. Checks no signature.
    pub fn has_retired_key(&self, signed: &SignedManifest) -> bool {
        let is_signer = |key: PublisherKey| signed.get_claimed_key() == Some(&key.to_bytes());
        self.get_root().delegations.iter().any(|delegation| delegation.is_retired && is_signer(delegation.key))
    }

    fn verify_kind(
        &self,
        signed: &SignedManifest,
        is_draft: bool,
        is_stored: bool,
    ) -> Result<VerifiedManifest, TableError> {
        let (message, signature) = split_suffix::<SIGNATURE_LENGTH>(&signed.0)?;
        let (manifest_bytes, signing_key) = split_suffix::<PUBLIC_KEY_LENGTH>(message)?;
        let root = self.get_root();
        let delegation = root.delegations.iter().find(|delegation| delegation.key.to_bytes() == *signing_key);
        let delegation = delegation.ok_or_else(|| match Manifest::from_bytes(manifest_bytes) {
            // A node waits for the document that names the key of its stored table. Another table's has none.
            Ok(Manifest { table_id, .. }) if is_stored && table_id != root.table_id => {
                TableError::WrongTable { expected: root.table_id, actual: table_id }
            }
            _ => TableError::UnknownSigningKey { root_serial: root.serial },
        })?;
        delegation.key.verify_signature(message, signature)?;
        let manifest = Manifest::from_bytes(manifest_bytes)?;
        manifest.validate()?;
        if manifest.table_id != root.table_id {
            return Err(TableError::WrongTable { expected: root.table_id, actual: manifest.table_id });
        }
        let manifest = VerifiedManifest::new(manifest, signed.clone());
        let is_retirement_manifest = self.accepts_retirement_manifest && root.retirement_hash == Some(manifest.hash());
        let may_be_ancestor =
            is_stored && (root.retirement_hash.is_none() || manifest.version < delegation.last_version);
        let is_authorized = (delegation.first_version..=delegation.last_version).contains(&manifest.version)
            && (!delegation.is_retired || is_retirement_manifest || may_be_ancestor);
        if !(is_authorized || is_stored && is_draft) {
            return Err(TableError::UnauthorizedSigningKey { version: manifest.version });
        }
        if manifest.is_draft != is_draft {
            return Err(TableError::WrongManifestKind { is_draft: manifest.is_draft });
        }
        Ok(manifest)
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

    /// `message` must start with a prefix that no other kind of signed message has.
    pub(crate) fn sign_message(&self, message: &[u8]) -> [u8; SIGNATURE_LENGTH] {
        self.0.sign(message).to_bytes()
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

    pub fn verify_signature(&self, message: &[u8], signature: &[u8; SIGNATURE_LENGTH]) -> Result<(), TableError> {
        self.0.verify_strict(message, &Signature::from_bytes(signature)).map_err(|_| TableError::InvalidSignature)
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
