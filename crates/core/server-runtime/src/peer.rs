//! Mapping a client certificate to the organisation that issued it.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use tpir_pir::OperatorId;
use tpir_protocol::deployment::Deployment;
use tpir_transport::KeyHash;
use tpir_transport::tls::{get_crypto_provider, parse_authority};

use crate::certificates::get_expiry_timestamp;

/// The sender of a request, as proven by mutual TLS. Present as an extension on every request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum PeerIdentity {
    Anonymous,
    Owner,
    Operator(OperatorId),
    /// Never the sender of a request: a relay's certificate opens only relay links.
    Relay,
}

/// The key of the sender's certificate. Present as an extension on every request of a node.
#[derive(Clone, Copy, Debug)]
pub struct PeerKey(pub KeyHash);

impl fmt::Display for PeerIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Anonymous => formatter.write_str("an anonymous client"),
            Self::Owner => formatter.write_str("the owner"),
            Self::Operator(id) => write!(formatter, "operator {}", id.get()),
            Self::Relay => formatter.write_str("a relay"),
        }
    }
}

/// The certificate authorities of a deployment.
pub struct PeerVerifier {
    /// Accepts the owner's and the operators' nodes, and no relay.
    pub(crate) combined_verifier: Arc<dyn ClientCertVerifier>,
    verifiers: Vec<(PeerIdentity, Arc<dyn ClientCertVerifier>)>,
}

impl PeerVerifier {
    /// Fails if a CA certificate is malformed or two organisations have the same CA key.
    pub fn new(deployment: &Deployment) -> Result<Self> {
        let owner = (PeerIdentity::Owner, &deployment.owner_ca_certificate_pem);
        let operators = deployment.operators.iter().map(|o| (PeerIdentity::Operator(o.id), &o.ca_certificate_pem));
        let relays = deployment.relay_ca_certificate_pem.iter().map(|pem| (PeerIdentity::Relay, pem));
        let mut combined_store = RootCertStore::empty();
        let mut verifiers = Vec::new();
        for (peer, ca_certificate_pem) in std::iter::once(owner).chain(operators).chain(relays) {
            let store = parse_authority(ca_certificate_pem).with_context(|| format!("cannot trust {peer}"))?;
            let anchor = store.roots[0].clone();
            ensure!(
                combined_store.roots.iter().all(|root| root.subject_public_key_info != anchor.subject_public_key_info),
                "{peer} has the same CA key as another organisation"
            );
            combined_store.roots.extend((peer != PeerIdentity::Relay).then_some(anchor));
            verifiers.push((peer, build_verifier(store)?));
        }
        Ok(Self { combined_verifier: build_verifier(combined_store)?, verifiers })
    }

    /// Returns the verifier that accepts only relays, if the deployment has any.
    pub(crate) fn get_relay_verifier(&self) -> Option<Arc<dyn ClientCertVerifier>> {
        self.verifiers.iter().find(|(peer, _)| *peer == PeerIdentity::Relay).map(|(_, verifier)| verifier.clone())
    }

    /// Returns the organisation whose CA signed `certificate` directly.
    pub fn identify_issuer(&self, certificate: &CertificateDer) -> Result<PeerIdentity> {
        self.identify_issuer_at(certificate, UnixTime::now())
    }

    /// Like [`Self::identify_issuer`], but ignores the validity period of `certificate`.
    pub fn identify_issuer_at_expiry(&self, certificate: &CertificateDer) -> Result<PeerIdentity> {
        let expiry = Duration::from_secs(get_expiry_timestamp(certificate)?.try_into()?);
        self.identify_issuer_at(certificate, UnixTime::since_unix_epoch(expiry))
    }

    fn identify_issuer_at(&self, certificate: &CertificateDer, now: UnixTime) -> Result<PeerIdentity> {
        self.verifiers
            .iter()
            .find(|(_, verifier)| verifier.verify_client_cert(certificate, &[], now).is_ok())
            .map(|&(peer, _)| peer)
            .context("the certificate has expired or was not issued by a CA in the deployment file")
    }
}

fn build_verifier(store: RootCertStore) -> Result<Arc<dyn ClientCertVerifier>> {
    let builder = WebPkiClientVerifier::builder_with_provider(Arc::new(store), get_crypto_provider());
    Ok(builder.clear_root_hint_subjects().build()?)
}
