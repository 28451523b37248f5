//! TLS parameters shared by clients and servers.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
pub use tpir_protocol::deployment::PEER_SERVER_NAME;

use crate::{Identity, Revocations};

/// The server name that readers and editors send. The server requests no client certificate.
pub const ANONYMOUS_SERVER_NAME: &str = "tpir.invalid";

#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    #[error("invalid CA certificate: {0}")]
    InvalidAuthority(String),
    #[error("cannot load {path}: {reason}")]
    InvalidFile { path: PathBuf, reason: String },
    #[error("invalid TLS configuration: {0}")]
    Configuration(#[from] rustls::Error),
}

/// The TLS settings for connections to one organisation. Clones share them.
#[derive(Clone, Debug)]
pub struct TlsClientConfig {
    pub(crate) config: Arc<ClientConfig>,
    pub(crate) server_name: ServerName<'static>,
    pub(crate) revocations: Option<Revocations>,
}

impl TlsClientConfig {
    /// Trusts only `ca_certificate_pem`. With an `identity`, connections use mutual TLS.
    pub fn new(ca_certificate_pem: &str, identity: Option<&Identity>) -> Result<Self, TlsError> {
        let builder = ClientConfig::builder_with_provider(get_crypto_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(parse_authority(ca_certificate_pem)?);
        let (mut config, server_name) = match identity {
            Some(identity) => (builder.with_client_cert_resolver(Arc::new(identity.clone())), PEER_SERVER_NAME),
            None => (builder.with_no_client_auth(), ANONYMOUS_SERVER_NAME),
        };
        config.alpn_protocols = vec![b"h2".to_vec()];
        // A resumed session would link a reader's visits.
        config.resumption = Resumption::disabled();
        let server_name = ServerName::try_from(server_name).expect("the fixed server names are valid DNS names");
        Ok(Self::from_parts(Arc::new(config), server_name))
    }

    /// Refuses a server whose key is in `revocations`, and closes a connection as soon as its server's key is.
    pub fn with_revocations(self, revocations: &Revocations) -> Self {
        Self { revocations: Some(revocations.clone()), ..self }
    }

    /// Uses `config`, which must offer HTTP/2, to verify a server under its own host name.
    pub fn from_parts(config: Arc<ClientConfig>, server_name: ServerName<'static>) -> Self {
        Self { config, server_name, revocations: None }
    }
}

/// Returns the algorithms of every link, in order of preference. The hybrid key exchange keeps recorded shares secret
/// from a future quantum computer.
pub fn get_crypto_provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::{cipher_suite, kx_group};
    static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
        Arc::new(CryptoProvider {
            cipher_suites: vec![
                cipher_suite::TLS13_AES_128_GCM_SHA256,
                cipher_suite::TLS13_AES_256_GCM_SHA384,
                cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            ],
            kx_groups: vec![kx_group::X25519MLKEM768, kx_group::X25519, kx_group::SECP256R1],
            ..aws_lc_rs::default_provider()
        })
    });
    PROVIDER.clone()
}

/// Reads the first certificate of a PEM file.
pub fn load_certificate(path: &Path) -> Result<CertificateDer<'static>, TlsError> {
    parse_pem_file(path, "certificate", CertificateDer::from_pem_slice)
}

/// Reads every certificate of a PEM file.
pub fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    parse_pem_file(path, "certificate", |bytes| CertificateDer::pem_slice_iter(bytes).collect())
}

/// `item_name` says what `parse` looks for.
pub(crate) fn parse_pem_file<T>(
    path: &Path,
    item_name: &str,
    parse: fn(&[u8]) -> Result<T, pem::Error>,
) -> Result<T, TlsError> {
    let result = tpir_files::read_key_file(path).map_err(pem::Error::Io).and_then(|text| parse(text.as_bytes()));
    let describe_error = |error| match error {
        pem::Error::NoItemsFound => format!("it holds no {item_name} in PEM format"),
        other => other.to_string(),
    };
    result.map_err(|error| TlsError::InvalidFile { path: path.into(), reason: describe_error(error) })
}

/// Parses one CA certificate into a trust store that holds nothing else.
pub fn parse_authority(ca_certificate_pem: &str) -> Result<RootCertStore, TlsError> {
    let certificate = CertificateDer::from_pem_slice(ca_certificate_pem.as_bytes())
        .map_err(|error| TlsError::InvalidAuthority(error.to_string()))?;
    let mut roots = RootCertStore::empty();
    roots.add(certificate).map_err(|error| TlsError::InvalidAuthority(error.to_string()))?;
    Ok(roots)
}
