//! Connections to a browser URL or a relay URL, which authenticate the server by its host name.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use http::Uri;
use rustls::RootCertStore;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::net::lookup_host;
use tokio_rustls::TlsConnector;

use crate::dial::connect_any_address;
use crate::tls::{get_crypto_provider, parse_authority};
use crate::{HttpClient, NetError, Revocations, TlsClientConfig, TlsError, Traffic};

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
        let (address, server_name) = locate_server(&uri)?;
        let server_name = server_name.ok_or_else(|| io::Error::other("expected an https:// URL"))?;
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
        HttpClient::from_parts(
            self.address.clone(),
            Some(self.socket_addresses.clone()),
            Some(&self.tls),
            traffic,
            true,
        )
    }
}

/// The TLS settings of a native client for its relays. Clones share them.
///
/// A relay sees only sealed queries, so any public CA may vouch for it, as for a CDN in front of it.
#[derive(Clone)]
pub struct RelayTls(Arc<rustls::ClientConfig>, Option<Revocations>);

impl RelayTls {
    /// Trusts the public CAs, and `relay_ca_certificate_pem` if there is one.
    pub fn new(relay_ca_certificate_pem: Option<&str>) -> Result<Self, TlsError> {
        let mut roots = relay_ca_certificate_pem.map_or_else(|| Ok(RootCertStore::empty()), parse_authority)?;
        roots.extend(webpki_roots::TLS_SERVER_ROOTS.iter().cloned());
        Self::from_roots(roots)
    }

    pub fn from_roots(roots: RootCertStore) -> Result<Self, TlsError> {
        Ok(Self(create_browser_tls_config(roots, get_crypto_provider())?, None))
    }

    /// See [`TlsClientConfig::with_revocations`].
    pub fn with_revocations(self, revocations: &Revocations) -> Self {
        Self(self.0, Some(revocations.clone()))
    }

    /// Returns a client like that of [`HttpClient::for_slow_link`] for the host of `url`. Performs no I/O.
    pub fn create_client(&self, url: &str, traffic: Arc<Traffic>) -> Result<HttpClient, NetError> {
        let uri: Uri = url.parse().map_err(http::Error::from)?;
        let (address, server_name) =
            locate_server(&uri).map_err(|error| NetError::InvalidRequest(error.to_string()))?;
        let tls = server_name.map(|server_name| TlsClientConfig {
            config: self.0.clone(),
            server_name,
            revocations: self.1.clone(),
        });
        Ok(HttpClient::from_parts(address, None, tls.as_ref(), traffic, true))
    }
}

/// Returns the `host:port` of `uri`, and its TLS server name unless the scheme is `http`.
fn locate_server(uri: &Uri) -> io::Result<(String, Option<ServerName<'static>>)> {
    let (host, has_tls) =
        (uri.host().ok_or_else(|| io::Error::other("the URL has no host"))?, uri.scheme_str() != Some("http"));
    let server_name = has_tls.then(|| ServerName::try_from(host.to_owned())).transpose().map_err(io::Error::other)?;
    Ok((format!("{host}:{}", uri.port_u16().unwrap_or(if has_tls { 443 } else { 80 })), server_name))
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
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(crate::load_certificates(path)?);
    if roots.is_empty() {
        return Err(TlsError::InvalidFile { path: path.into(), reason: "it holds no CA certificate".into() });
    }
    Ok(roots)
}
