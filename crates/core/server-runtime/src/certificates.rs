//! A node's certificates and the server side of the TLS handshake.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use prometheus_client::metrics::gauge::Gauge;
use rustls::ServerConfig;
use rustls::pki_types::CertificateDer;
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{Acceptor, NoServerSessionStorage, WebPkiClientVerifier};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;
use tpir_protocol::deployment::Deployment;
use tpir_transport::tls::{ANONYMOUS_SERVER_NAME, PEER_SERVER_NAME, get_crypto_provider};
use tpir_transport::{Identity, Revocations, hash_certificate_key};
use x509_parser::certificate::Validity;
use x509_parser::time::ASN1Time;

use crate::{NodeConfig, PeerIdentity, PeerVerifier};

/// The kind of client on a connection, selected by the server name that it sent.
#[derive(Clone, Copy)]
pub(crate) enum ClientKind {
    Peer(PeerIdentity),
    Native,
    Browser,
}

pub(crate) struct Certificates {
    pub identity: Identity,
    pub own_identity: PeerIdentity,
    /// The earliest expiry of the loaded certificates, in seconds since the Unix epoch.
    pub expiry_timestamp: Gauge,
    revocations: Revocations,
    public_identity: Option<Identity>,
    verifier: PeerVerifier,
    peer_config: Arc<ServerConfig>,
    native_config: Arc<ServerConfig>,
    browser_config: Arc<ServerConfig>,
}

impl Certificates {
    pub fn load(config: &NodeConfig, deployment: &Deployment, revocations: Revocations) -> Result<Self> {
        let verifier = PeerVerifier::new(deployment)?;
        let identity = Identity::load(&config.identity)?;
        let public_identity = config.public_identity.as_ref().map(Identity::load).transpose()?;
        let own_identity = verifier
            .identify_issuer(&identity.get_leaf_certificate())
            .with_context(|| format!("cannot use {}", config.identity.certificate_file.display()))?;
        let browser_identity = public_identity.as_ref().unwrap_or(&identity);
        let certificates = Self {
            peer_config: build_server_config(&identity, verifier.combined_verifier.clone())?,
            native_config: build_server_config(&identity, WebPkiClientVerifier::no_client_auth())?,
            browser_config: build_server_config(browser_identity, WebPkiClientVerifier::no_client_auth())?,
            expiry_timestamp: Gauge::default(),
            identity,
            own_identity,
            revocations,
            public_identity,
            verifier,
        };
        certificates.update_expiry_timestamp()?;
        Ok(certificates)
    }

    /// Reloads both identities independently. One that is invalid keeps its previous certificate.
    pub fn reload(&self) -> Result<()> {
        let node_result = self.identity.reload(|certificate| {
            let issuer = self.verifier.identify_issuer(certificate)?;
            ensure!(issuer == self.own_identity, "the certificate belongs to {issuer}, not {}", self.own_identity);
            Ok(())
        });
        let public_result = self.public_identity.iter().try_for_each(|identity| identity.reload(check_validity_period));
        self.update_expiry_timestamp().and(node_result).and(public_result)
    }

    /// Performs the handshake. Returns `None`, before any key exchange, for an anonymous client if `peers_only`.
    pub async fn accept_tls<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
        peers_only: bool,
    ) -> Result<Option<(TlsStream<S>, ClientKind)>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let (config, anonymous_kind) = match handshake.client_hello().server_name() {
            Some(PEER_SERVER_NAME) => (&self.peer_config, None),
            _ if peers_only => return Ok(None),
            Some(ANONYMOUS_SERVER_NAME) => (&self.native_config, Some(ClientKind::Native)),
            _ => (&self.browser_config, Some(ClientKind::Browser)),
        };
        let stream = handshake.into_stream(config.clone()).await?;
        let kind = match anonymous_kind {
            Some(kind) => kind,
            None => {
                let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
                ClientKind::Peer(self.verifier.identify_issuer(chain.first().context("no client certificate")?)?)
            }
        };
        Ok(Some((stream, kind)))
    }

    /// Returns a future that completes once the certificate of the peer on `stream` is revoked.
    pub fn watch_revocation<S>(&self, stream: &TlsStream<S>) -> Result<impl Future<Output = ()> + use<'_, S>> {
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let key = hash_certificate_key(certificate.context("no client certificate")?)?;
        Ok(async move { self.revocations.wait_until_revoked(&key).await })
    }

    fn update_expiry_timestamp(&self) -> Result<()> {
        let mut earliest = i64::MAX;
        for identity in std::iter::once(&self.identity).chain(&self.public_identity) {
            earliest = earliest.min(parse_validity(&identity.get_leaf_certificate())?.not_after.timestamp());
        }
        self.expiry_timestamp.set(earliest);
        Ok(())
    }
}

pub fn has_certificate_expired(certificate: &CertificateDer) -> Result<bool> {
    Ok(parse_validity(certificate)?.not_after < ASN1Time::now())
}

fn check_validity_period(certificate: &CertificateDer) -> Result<()> {
    let validity = parse_validity(certificate)?;
    let Validity { not_before, not_after } = &validity;
    ensure!(validity.is_valid(), "the public certificate is valid only from {not_before} to {not_after}");
    Ok(())
}

fn parse_validity(certificate: &CertificateDer) -> Result<Validity> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).context("malformed certificate")?;
    Ok(parsed.validity().clone())
}

fn build_server_config(identity: &Identity, verifier: Arc<dyn ClientCertVerifier>) -> Result<Arc<ServerConfig>> {
    let mut config = ServerConfig::builder_with_provider(get_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(identity.clone()));
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    // A resumed session would link a reader's visits.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(Arc::new(config))
}
