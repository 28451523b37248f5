//! A certificate chain and its private key, reloadable while in use.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use arc_swap::ArcSwap;
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use tpir_files::{ResolvePaths, resolve_path};

use crate::tls::{TlsError, get_crypto_provider, load_certificates, parse_pem_file};

/// The PEM files of an [`Identity`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdentityFiles {
    pub certificate_file: PathBuf,
    pub key_file: PathBuf,
}

impl ResolvePaths for IdentityFiles {
    fn resolve_paths(&mut self, base_directory: &Path) {
        resolve_path(&mut self.certificate_file, base_directory);
        resolve_path(&mut self.key_file, base_directory);
    }
}

/// Clones share the key, so [`Identity::reload`] affects every later handshake, as a client and as a server.
#[derive(Clone, Debug)]
pub struct Identity {
    files: IdentityFiles,
    certified_key: Arc<ArcSwap<CertifiedKey>>,
}

impl Identity {
    pub fn load(files: &IdentityFiles) -> Result<Self, TlsError> {
        Ok(Self { files: files.clone(), certified_key: Arc::new(ArcSwap::from_pointee(read_certified_key(files)?)) })
    }

    /// Reads the files again and passes the new leaf certificate to `validate`. After any error the previous
    /// certificate stays in use.
    pub fn reload<E: From<TlsError>>(&self, validate: impl FnOnce(&CertificateDer) -> Result<(), E>) -> Result<(), E> {
        let certified_key = read_certified_key(&self.files)?;
        validate(&certified_key.cert[0])?;
        self.certified_key.store(Arc::new(certified_key));
        Ok(())
    }

    /// Returns the Ed25519 signature of `message` with the certificate that verifies it, or `None` for another type of key.
    pub fn sign_message(&self, message: &[u8]) -> Option<(CertificateDer<'static>, Vec<u8>)> {
        let certified_key = self.certified_key.load();
        let signature = certified_key.key.choose_scheme(&[SignatureScheme::ED25519])?.sign(message).ok()?;
        Some((certified_key.cert[0].clone(), signature))
    }

    pub fn get_leaf_certificate(&self) -> CertificateDer<'static> {
        self.certified_key.load().cert[0].clone()
    }
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _root_hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.certified_key.load_full())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _client_hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.certified_key.load_full())
    }
}

/// Fails if the chain is empty or its leaf does not match the key.
fn read_certified_key(files: &IdentityFiles) -> Result<CertifiedKey, TlsError> {
    let chain = load_certificates(&files.certificate_file)?;
    let key = parse_pem_file(&files.key_file, "unencrypted private key", PrivateKeyDer::from_pem_slice)?;
    CertifiedKey::from_der(chain, key, &get_crypto_provider())
        .map_err(|error| TlsError::InvalidFile { path: files.certificate_file.clone(), reason: error.to_string() })
}
