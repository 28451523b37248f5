//! Revoking the keys in a file of node certificates, which a faulty operator may have written.
//!
//! A root document revokes keys, and an operator's CA can issue a certificate for another node's public key. So the issuer
//! does not show whose key it is, and each certificate comes with a signature by its own key. See `journal/revocation-files.md`.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{SHA256, digest};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use futures::future::{join_all, try_join_all};
use pem::{EncodeConfig, LineEnding, Pem};
use rustls::pki_types::CertificateDer;
use rustls::server::ParsedCertificate;
use tpir_pir::{OperatorId, QUORUM_SIZE};
use tpir_protocol::deployment::{Deployment, OperatorDescriptor, RevokedKey};
use tpir_server_runtime::{PeerIdentity, PeerVerifier};
use tpir_transport::{
    HttpClient, Identity, IdentityFiles, KeyHash, Revocations, TlsClientConfig, hash_certificate_key, load_certificates,
};

use crate::RootSigner;
use crate::file_names::REVOCATION_LEDGER;
use crate::files::{FileMode, read_key, write_toml};
use crate::root_publication::is_reachable;
use crate::suspension::list_scan_servers;

/// The label of a PEM block with the hash of a key and its signature. Parsers of certificates skip it.
const PROOF_LABEL: &str = "TPIR PROOF OF POSSESSION";
/// Neither a TLS handshake nor an announcement signs a message with this start.
const PROOF_PREFIX: &[u8] = b"tpir revocation request 1";

/// A document has room for about 2,030 keys, and never drops one.
const MAX_KEY_COUNT_PER_OPERATOR: usize = 128;
/// The operators' revocations end at this length of the list, so that the rest remains for the owner's.
const MAX_TOTAL_KEY_COUNT_FOR_OPERATORS: usize = 1536;
/// Leaves room for about 160 signing keys.
const MAX_TOTAL_KEY_COUNT: usize = 1800;

/// The revoked keys by the hash of their CA's certificate. The root document does not record their issuers.
type Ledger = BTreeMap<String, Vec<RevokedKey>>;

/// A checked revocation that is not signed yet.
pub struct Revocation {
    signer: RootSigner,
    issuer: PeerIdentity,
    /// None of them is revoked yet.
    keys: Vec<KeyHash>,
    /// Includes `keys`.
    ledger: Ledger,
}

impl Revocation {
    /// Checks the certificates in `path`, including the expired ones. All must have one issuer. Each needs a proof of
    /// possession in the file or from the key file beside it, unless `declared_issuer` names that issuer.
    pub async fn prepare(signer: RootSigner, path: &Path, declared_issuer: Option<PeerIdentity>) -> Result<Self> {
        let describe_error = || format!("{} is not a valid node certificate", path.display());
        let mut certificates = BTreeMap::new();
        for certificate in load_certificates(path)? {
            certificates.insert(hash_certificate_key(&certificate).with_context(describe_error)?, certificate);
        }
        ensure!(!certificates.is_empty(), "{}: it holds no certificate", describe_error());
        certificates.retain(|key, _| !signer.document.revoked_node_keys.contains(key));
        ensure!(!certificates.is_empty(), "{} is revoked already", path.display());
        let issuer = identify_single_issuer(&signer.deployment, certificates.values(), declared_issuer)
            .with_context(|| format!("cannot revoke {}", path.display()))?;
        let keys = Vec::from_iter(certificates.keys().copied());
        let ledger = reserve_capacity(&signer, issuer, &keys)?;

        let proofs = load_possession_proofs(path)?;
        certificates.retain(|key, certificate| {
            !proofs.get(key).is_some_and(|signature| is_valid_proof(certificate, signature))
        });
        if !certificates.is_empty() {
            ensure!(
                declared_issuer.is_some(),
                "{} does not prove that its sender holds {} of its keys, as `tpir node renew` does since release 0.4.1. If \
                 it came from {issuer}, name that sender with --issuer",
                path.display(),
                certificates.len()
            );
            if let PeerIdentity::Operator(id) = issuer {
                check_other_parties(&signer.deployment, id, &Revocations::new(certificates.into_keys())).await?;
            }
        }
        Ok(Self { signer, issuer, keys, ledger })
    }

    /// Returns the new serial.
    pub fn commit(mut self) -> Result<u64> {
        write_toml(&self.signer.key_directory.join(REVOCATION_LEDGER), &self.ledger, FileMode::Public)?;
        self.signer.document.revoked_node_keys.extend(self.keys);
        self.signer.commit()
    }
}

impl fmt::Display for Revocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Revoking these node keys of {}:", self.issuer)?;
        self.keys.iter().try_for_each(|key| write!(formatter, "\n  {}", hex::encode(key)))
    }
}

/// Returns the PEM block that proves possession of the key of the first certificate in `certificate_path`. Returns `None`
/// unless the file with the extension `key` beside it holds that key.
pub(crate) fn format_possession_proof(certificate_path: &Path) -> Option<String> {
    let files =
        IdentityFiles { certificate_file: certificate_path.into(), key_file: certificate_path.with_extension("key") };
    let identity = Identity::load(&files).ok()?;
    let (certificate, signature) = identity.sign_message(&[PROOF_PREFIX, &identity.get_leaf_certificate()].concat())?;
    let content = [&hash_certificate_key(&certificate).ok()?[..], &signature].concat();
    Some(pem::encode_config(&Pem::new(PROOF_LABEL, content), EncodeConfig::new().set_line_ending(LineEnding::LF)))
}

/// Returns the unverified signature for each key.
fn load_possession_proofs(path: &Path) -> Result<BTreeMap<KeyHash, Vec<u8>>> {
    let text = format_possession_proof(path).unwrap_or_default() + &read_key(path)?;
    let blocks = pem::parse_many(text).with_context(|| format!("cannot parse {}", path.display()))?;
    let proofs = blocks.iter().filter(|block| block.tag() == PROOF_LABEL);
    let proofs = proofs.filter_map(|block| block.contents().split_first_chunk());
    Ok(proofs.map(|(key, signature)| (*key, signature.to_vec())).collect())
}

fn is_valid_proof(certificate: &CertificateDer, signature: &[u8]) -> bool {
    ParsedCertificate::try_from(certificate).is_ok_and(|parsed| {
        let public_key = UnparsedPublicKey::new(&ED25519, parsed.subject_public_key_info());
        public_key.verify(&[PROOF_PREFIX, certificate].concat(), signature).is_ok()
    })
}

/// `certificates` must not be empty.
fn identify_single_issuer<'a>(
    deployment: &Deployment,
    certificates: impl Iterator<Item = &'a CertificateDer<'static>>,
    mut expected_issuer: Option<PeerIdentity>,
) -> Result<PeerIdentity> {
    let verifier = PeerVerifier::new(deployment)?;
    for certificate in certificates {
        let issuer = verifier
            .identify_issuer_at_expiry(certificate)
            .ok()
            .context("it holds a certificate that no CA in the deployment file has issued")?;
        let expected_issuer = *expected_issuer.get_or_insert(issuer);
        ensure!(
            issuer == expected_issuer,
            "it must hold only certificates of {expected_issuer}, but has one of {issuer}"
        );
    }
    expected_issuer.context("it holds no certificate")
}

/// Returns the ledger with `keys`. Fails if they would exceed the share of `issuer` in the root document.
fn reserve_capacity(signer: &RootSigner, issuer: PeerIdentity, keys: &[KeyHash]) -> Result<Ledger> {
    let (path, revoked_keys) = (signer.key_directory.join(REVOCATION_LEDGER), &signer.document.revoked_node_keys);
    let mut ledger: Ledger = path.exists().then(|| tpir_files::load_toml(&path)).transpose()?.unwrap_or_default();
    let mut max_total_count = MAX_TOTAL_KEY_COUNT;
    if let PeerIdentity::Operator(id) = issuer {
        let ca_hash = digest(&SHA256, signer.deployment.get_operator(id).ca_certificate_pem.as_bytes());
        let entry = ledger.entry(hex::encode(ca_hash)).or_default();
        // An interrupted command leaves keys in the ledger that no document revokes.
        entry.retain(|key| revoked_keys.contains(&key.0));
        entry.extend(keys.iter().copied().map(RevokedKey));
        ensure!(
            entry.len() <= MAX_KEY_COUNT_PER_OPERATOR,
            "{issuer} would have {} revoked keys; the limit is {MAX_KEY_COUNT_PER_OPERATOR}. It can create new keys instead, \
             as in \"Replace an operator\" in the runbook, which invalidates all of its certificates",
            entry.len()
        );
        max_total_count = MAX_TOTAL_KEY_COUNT_FOR_OPERATORS;
    }
    let total_count = revoked_keys.len() + keys.len();
    ensure!(
        total_count <= max_total_count,
        "the root document would revoke {total_count} keys; for those of {issuer}, the limit is {max_total_count}"
    );
    Ok(ledger)
}

/// Fails if a node of the owner or of another operator than `sender` presents one of `keys`, or if too few of them reply.
async fn check_other_parties(deployment: &Deployment, sender: OperatorId, keys: &Revocations) -> Result<()> {
    let check_operator = async |operator: &OperatorDescriptor| {
        let tls = TlsClientConfig::new(&operator.ca_certificate_pem, None)?;
        let mut addresses = Vec::from_iter(list_scan_servers(operator, &tls).await);
        addresses.push(operator.mirror_address.clone());
        check_nodes(&addresses, tls, keys).await
    };
    let operators = deployment.operators.iter().filter(|operator| operator.id != sender);
    let owner_tls = TlsClientConfig::new(&deployment.owner_ca_certificate_pem, None)?;
    let (replies, _) = tokio::try_join!(
        try_join_all(operators.map(check_operator)),
        check_nodes(&deployment.publishers, owner_tls, keys)
    )?;
    let (reply_count, min_reply_count) =
        (replies.into_iter().filter(|&has_replied| has_replied).count(), QUORUM_SIZE - 1);
    ensure!(
        reply_count >= min_reply_count,
        "only {reply_count} other operators have replied; {min_reply_count} must, to show that the keys are not theirs"
    );
    Ok(())
}

/// Fails if the node at one of `addresses` presents one of `keys`. Returns whether any node has replied.
async fn check_nodes(addresses: &[String], tls: TlsClientConfig, keys: &Revocations) -> Result<bool> {
    let restricted_tls = tls.clone().with_revocations(keys);
    let check_node = async |address: &String| {
        if is_reachable(&HttpClient::new(address, &restricted_tls)).await {
            return Ok(true);
        }
        if is_reachable(&HttpClient::new(address, &tls)).await {
            bail!("the file has a certificate for the key of {address}, which belongs to another organisation");
        }
        Ok(false)
    };
    let results = join_all(addresses.iter().map(check_node)).await;
    Ok(results.into_iter().collect::<Result<Vec<_>>>()?.contains(&true))
}
