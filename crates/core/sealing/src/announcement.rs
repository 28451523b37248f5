//! Verification of the announcements by which operators publish their sealing keys.

use std::time::Duration;

use hpke::Deserializable;
use rand_core::CryptoRng;
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{
    AlgorithmIdentifier, CertificateDer, InvalidSignature, ServerName, SignatureVerificationAlgorithm, UnixTime, alg_id,
};
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{OperatorDescriptor, PEER_SERVER_NAME};
use tpir_protocol::root::hash_node_key;
use tpir_protocol::sealing::{Announcement, CertifiedKey, KeyId, QueryContext};
use tpir_table::{Hash, RootDocument, TableId};
use webpki::{EndEntityCert, KeyUsage};

use crate::pad::PadSecret;
use crate::query::{PublicKey, SealingError, encode_info, seal_shares};

/// An announcement expires this long after it is signed. A relay can hide a new root document for no longer.
pub const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_secs(120);
/// A verifier's clock may be this far behind the mirror's. Without a bound, one announcement by a mirror whose clock was ahead
/// would let a relay hide later root documents for that long.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(60);

/// No TLS 1.3 handshake signs a message with this prefix, so the node's key can sign both.
const SIGNATURE_PREFIX: &[u8] = b"tpir announcement 1";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnnouncementError {
    #[error("the announcement names another root document")]
    OtherRoot,
    #[error("the announcement has expired, or one of the two clocks is wrong")]
    Expired,
    #[error("the announcement expires too far ahead, so the mirror's clock or the verifier's is wrong")]
    NotYetValid,
    #[error("the signer's certificate has expired, or is not an Ed25519 node certificate from the operator's CA")]
    InvalidCertificate,
    #[error("the signer's certificate is revoked")]
    Revoked,
    #[error("the announcement's signature is invalid")]
    InvalidSignature,
    #[error("the announced key is malformed")]
    InvalidKey,
}

/// Checks announcements against one root document, at one time.
pub struct AnnouncementVerifier<'a> {
    root: &'a RootDocument,
    root_hash: Hash,
    unix_time: Duration,
}

/// A key whose announcement has verified. Nothing else can seal a query.
#[derive(Clone)]
pub struct VerifiedKey {
    public_key: PublicKey,
    id: KeyId,
    table_id: TableId,
    operator: OperatorId,
    root_hash: Hash,
    expires_at: Duration,
}

/// Returns the bytes that a mirror signs to announce `key`.
pub fn encode_announcement(
    table_id: TableId,
    operator: OperatorId,
    public_key: &[u8],
    root_hash: &Hash,
    expires_at_unix_seconds: u64,
) -> Vec<u8> {
    let (key_id, expiry) = (blake3::hash(public_key), expires_at_unix_seconds.to_le_bytes());
    [SIGNATURE_PREFIX, &table_id.0, &[operator.get()], root_hash, &expiry, key_id.as_bytes(), public_key].concat()
}

impl<'a> AnnouncementVerifier<'a> {
    /// `root` is the newest document that the caller has verified. `unix_time` is the time since the Unix epoch.
    pub fn new(root: &'a RootDocument, unix_time: Duration) -> Self {
        Self { root, root_hash: root.compute_hash(), unix_time }
    }

    /// Returns a verifier for the announcements of the document with `root_hash`, which keeps this one's revocations.
    /// Only a relay may use it: a reader seals under no other document than its newest.
    pub fn with_root_hash(&self, root_hash: Hash) -> Self {
        Self { root_hash, ..*self }
    }

    /// Checks that a node of `operator` has signed `announcement` for `key`, and that it is current. The caller must
    /// check that the root document has not removed `operator`.
    pub fn verify_announcement(
        &self,
        operator: &OperatorDescriptor,
        key: &CertifiedKey,
        announcement: &Announcement,
    ) -> Result<VerifiedKey, AnnouncementError> {
        let Announcement { root_hash, expires_at_unix_seconds, ref signature } = *announcement;
        let (table_id, expires_at) = (self.root.table_id, Duration::from_secs(expires_at_unix_seconds));
        self.check_validity(&root_hash, expires_at)?;
        let certificate = CertificateDer::from(&key.certificate[..]);
        let signer = self.verify_certificate(operator, &certificate).ok_or(AnnouncementError::InvalidCertificate)?;
        if self.root.revoked_node_keys.contains(&hash_node_key(&signer.subject_public_key_info())) {
            return Err(AnnouncementError::Revoked);
        }
        let message = encode_announcement(table_id, operator.id, &key.public_key, &root_hash, expires_at_unix_seconds);
        signer.verify_signature(&Ed25519, &message, signature).map_err(|_| AnnouncementError::InvalidSignature)?;
        let public_key = PublicKey::from_bytes(&key.public_key).map_err(|_| AnnouncementError::InvalidKey)?;
        Ok(VerifiedKey { public_key, id: key.compute_id(), table_id, operator: operator.id, root_hash, expires_at })
    }

    /// Returns whether `key`, which an earlier verifier has returned, may still be used.
    pub fn is_key_current(&self, key: &VerifiedKey) -> bool {
        self.check_validity(&key.root_hash, key.expires_at).is_ok()
    }

    fn check_validity(&self, root_hash: &Hash, expires_at: Duration) -> Result<(), AnnouncementError> {
        if *root_hash != self.root_hash {
            return Err(AnnouncementError::OtherRoot);
        }
        if expires_at > self.unix_time + ANNOUNCEMENT_LIFETIME + MAX_CLOCK_LAG {
            return Err(AnnouncementError::NotYetValid);
        }
        if self.unix_time >= expires_at { Err(AnnouncementError::Expired) } else { Ok(()) }
    }

    /// Applies the checks of a TLS handshake with one of the operator's nodes.
    fn verify_certificate<'c>(
        &self,
        operator: &OperatorDescriptor,
        certificate: &'c CertificateDer<'c>,
    ) -> Option<EndEntityCert<'c>> {
        let authority = CertificateDer::from_pem_slice(operator.ca_certificate_pem.as_bytes()).ok()?;
        let anchors = [webpki::anchor_from_trusted_cert(&authority).ok()?];
        let (signer, time) = (EndEntityCert::try_from(certificate).ok()?, UnixTime::since_unix_epoch(self.unix_time));
        signer.verify_for_usage(&[&Ed25519], &anchors, &[], time, KeyUsage::server_auth(), None, None).ok()?;
        signer.verify_is_valid_for_subject_name(&ServerName::try_from(PEER_SERVER_NAME).ok()?).ok()?;
        Some(signer)
    }
}

impl VerifiedKey {
    pub fn get_id(&self) -> KeyId {
        self.id
    }

    /// Seals the concatenated `shares` of this key's operator in a new HPKE context. Returns the ciphertext, and the
    /// secret that removes the pads of the answers.
    pub fn seal_shares(
        &self,
        context: &QueryContext,
        shares: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<(Vec<u8>, PadSecret), SealingError> {
        seal_shares(&self.public_key, &encode_info(self.table_id, self.operator, context), shares, rng)
    }
}

/// Gives `webpki` the fastest implementation that builds for the target. A new reader verifies ten signatures.
#[derive(Debug)]
struct Ed25519;

impl SignatureVerificationAlgorithm for Ed25519 {
    #[cfg(not(target_family = "wasm"))]
    fn verify_signature(&self, public_key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
        UnparsedPublicKey::new(&ED25519, public_key).verify(message, signature).map_err(|_| InvalidSignature)
    }

    #[cfg(target_family = "wasm")]
    fn verify_signature(&self, public_key: &[u8], message: &[u8], signature: &[u8]) -> Result<(), InvalidSignature> {
        use ed25519_dalek::{Signature, VerifyingKey};
        let verify = || VerifyingKey::try_from(public_key)?.verify_strict(message, &Signature::from_slice(signature)?);
        verify().map_err(|_| InvalidSignature)
    }

    fn public_key_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }

    fn signature_alg_id(&self) -> AlgorithmIdentifier {
        alg_id::ED25519
    }
}
