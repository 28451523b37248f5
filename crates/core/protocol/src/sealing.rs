//! The operators' sealing keys, and the queries that readers seal to them. `tpir-sealing` has the cryptography.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tpir_table::{Hash, MatrixId};

/// An empty `POST` from one of the mirror's own scan servers, answered with [`SealingKeyReply`].
pub const SEALING_KEY_PATH: &str = "/v1/feed/sealing-key";
/// Upper bound on an encoded [`AnnouncedKey`] or [`SealingKeyReply`].
pub const MAX_ANNOUNCED_KEY_BYTES: usize = 8 << 10;
/// Upper bound on [`QueryContext::share_count`].
pub const MAX_SHARE_COUNT: u8 = 8;

/// The BLAKE3 hash of [`CertifiedKey::public_key`].
pub type KeyId = Hash;
/// Chosen at random by the scan server for each answer, so that a repeated query gets a new pad.
pub type PadNonce = [u8; 16];

/// The part of an announcement that stays the same while a key is in use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedKey {
    /// The HPKE public key.
    pub public_key: Bytes,
    /// The DER-encoded certificate of the mirror that signs the announcements.
    pub certificate: Bytes,
}

/// A mirror's statement that readers who hold the root document with `root_hash` may seal to a [`CertifiedKey`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    pub root_hash: Hash,
    pub expires_at_unix_seconds: u64,
    pub signature: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnnouncedKey {
    pub key: CertifiedKey,
    pub announcement: Announcement,
}

/// It has no `Debug`, so that the secret cannot reach a log.
#[derive(Serialize, Deserialize)]
pub struct SealingKeyReply {
    /// The input from which HPKE derives the key pair.
    pub secret_seed: [u8; 32],
    pub announced_key: AnnouncedKey,
}

/// What the sealed queries of one attempt have in common. HPKE binds every field except `version`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryContext {
    /// See [`crate::lookup::QueryRequest::version`].
    pub version: u64,
    pub manifest_hash: Hash,
    pub matrix: MatrixId,
    /// Whether the shares are those of a full query, and not masks.
    pub is_full: bool,
    /// The number of shares that each operator receives: one for a lookup, and one for each lookup of a search.
    pub share_count: u8,
}

/// One operator's shares of one attempt.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SealedQuery<'a> {
    pub key_id: KeyId,
    /// HPKE's encapsulated key, followed by the ciphertext of the concatenated shares.
    #[serde(with = "serde_bytes")]
    pub ciphertext: &'a [u8],
}

impl CertifiedKey {
    pub fn compute_id(&self) -> KeyId {
        blake3::hash(&self.public_key).into()
    }
}
