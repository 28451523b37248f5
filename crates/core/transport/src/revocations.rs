//! Revoked node certificates.

use std::collections::HashSet;

use rustls::pki_types::CertificateDer;
use rustls::server::ParsedCertificate;
use tokio::sync::watch;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::root::hash_node_key;

/// The hash of a certificate's public key. Unlike the certificate's bytes, the holder cannot vary it.
pub type KeyHash = [u8; 32];

/// A set of revoked keys that can grow while connections are open. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct Revocations(watch::Sender<HashSet<KeyHash>>);

impl Revocations {
    pub fn new(keys: impl IntoIterator<Item = KeyHash>) -> Self {
        Self(watch::Sender::new(keys.into_iter().collect()))
    }

    pub fn add_keys(&self, keys: impl IntoIterator<Item = KeyHash>) {
        self.0.send_modify(|revoked_keys| revoked_keys.extend(keys));
    }

    pub fn contains(&self, key: &KeyHash) -> bool {
        self.0.borrow().contains(key)
    }

    pub async fn wait_until_revoked(&self, key: &KeyHash) {
        self.0.subscribe().wait_for(|keys| keys.contains(key)).await.expect("self holds the sender");
    }
}

impl From<&Deployment> for Revocations {
    fn from(deployment: &Deployment) -> Self {
        Self::new(deployment.create_verifier().get_root().revoked_node_keys.iter().copied())
    }
}

pub fn hash_certificate_key(certificate: &CertificateDer) -> Result<KeyHash, rustls::Error> {
    Ok(hash_node_key(&ParsedCertificate::try_from(certificate)?.subject_public_key_info()))
}
