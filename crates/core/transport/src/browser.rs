//! Connections to a browser URL, which authenticate the server by its host name.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use http::Uri;
use rustls::RootCertStore;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::net::lookup_host;
use tokio_rustls::TlsConnector;

use crate::dial::connect_any_address;
use crate::{HttpClient, TlsClientConfig, TlsError, Traffic};

/// An `https://` URL whose host has been resolved once, as by a browser's DNS cache.
pub struct BrowserServer {
    /// `host:port`.
    pub address: String,
    pub path_prefix: String,
    socket_addresses: Arc<[SocketAddr]>,
    tls: TlsClientConfig,
}

impl BrowserServer {
    pub async fn resolve_url(url: &str, tls_config: Arc<rustls::ClientConfig>) -> io::Result<Self> {
        let uri: Uri = url.parse().map_err(io::Error::other)?;
        let host = uri.host().filter(|_| uri.scheme_str() == Some("https"));
        let host = host.ok_or_else(|| io::Error::other("expected an https:// URL"))?;
        let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let address = format!("{host}:{}", uri.port_u16().unwrap_or(443));
        let socket_addresses = lookup_host(&address).await?.collect();
        let path_prefix = uri.path().trim_end_matches('/').into();
        Ok(Self { address, path_prefix, socket_addresses, tls: TlsClientConfig::from_parts(tls_config, server_name) })
    }

    /// Returns the verified chain, leaf first. A failure of TLS itself has the kind [`io::ErrorKind::InvalidData`].
    pub async fn fetch_certificate_chain(&self) -> io::Result<Vec<CertificateDer<'static>>> {
        let (socket, _) = connect_any_address(self.socket_addresses.to_vec()).await?;
        let stream = TlsConnector::from(self.tls.config.clone()).connect(self.tls.server_name.clone(), socket).await?;
        Ok(stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec())
    }

    /// Returns a client like that of [`HttpClient::for_slow_link`], which does not resolve the host again.
    pub fn create_client(&self, traffic: Arc<Traffic>) -> HttpClient {
        HttpClient::from_parts(self.address.clone(), Some(self.socket_addresses.clone()), &self.tls, traffic, true)
    }
}

/// Returns settings that offer HTTP/2 with the algorithms of `provider`, and trust `roots`.
pub fn create_browser_tls_config(
    roots: RootCertStore,
    provider: Arc<CryptoProvider>,
) -> Result<Arc<rustls::ClientConfig>, TlsError> {
    let mut config = rustls::ClientConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

/// Reads a PEM file with one or more CA certificates.
pub fn load_roots(path: &Path) -> Result<RootCertStore, TlsError> {
    let create_error = |reason: String| TlsError::InvalidFile { path: path.into(), reason };
    let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates.map_err(|error| create_error(error.to_string()))?);
    if roots.is_empty() { Err(create_error("it holds no CA certificate".into())) } else { Ok(roots) }
}
