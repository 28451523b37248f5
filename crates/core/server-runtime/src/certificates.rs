//! A node's certificates and the server side of the TLS handshake.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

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
use tpir_protocol::relay_link::LINK_PROTOCOL;
use tpir_transport::tls::{ANONYMOUS_SERVER_NAME, PEER_SERVER_NAME, get_crypto_provider};
use tpir_transport::{Identity, Revocations, hash_certificate_key};
use x509_parser::certificate::Validity;
use x509_parser::time::ASN1Time;

use crate::{NodeConfig, PeerIdentity, PeerKey, PeerVerifier};

const HTTP_PROTOCOLS: &[&[u8]] = &[b"h2", b"http/1.1"];

/// The kind of client on a connection, selected by the server name that it sent.
#[derive(Clone, Copy)]
pub(crate) enum ClientKind {
    Peer(PeerIdentity, PeerKey),
    Native,
    Browser,
}

/// What a client may do after its handshake.
#[derive(Clone, Copy)]
pub(crate) enum Access {
    Http(ClientKind),
    RelayLink(PeerKey),
}

impl Access {
    /// Returns `None` for an anonymous client.
    pub fn get_peer_key(self) -> Option<PeerKey> {
        match self {
            Self::Http(ClientKind::Peer(_, key)) | Self::RelayLink(key) => Some(key),
            Self::Http(ClientKind::Native | ClientKind::Browser) => None,
        }
    }
}

pub(crate) struct Certificates {
    pub identity: Identity,
    pub own_identity: PeerIdentity,
    /// The earliest expiry of the loaded certificates, in seconds since the Unix epoch.
    pub expiry_timestamp: Gauge,
    /// The expiry of the certificate of `identity` alone.
    pub node_expiry_timestamp: Gauge,
    revocations: Revocations,
    public_identity: Option<Identity>,
    verifier: PeerVerifier,
    peer_config: Arc<ServerConfig>,
    native_config: Arc<ServerConfig>,
    browser_config: Arc<ServerConfig>,
    /// `None` unless the deployment has relays.
    link_config: Option<Arc<ServerConfig>>,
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
            peer_config: build_server_config(&identity, verifier.combined_verifier.clone(), HTTP_PROTOCOLS)?,
            native_config: build_server_config(&identity, WebPkiClientVerifier::no_client_auth(), HTTP_PROTOCOLS)?,
            browser_config: build_server_config(
                browser_identity,
                WebPkiClientVerifier::no_client_auth(),
                HTTP_PROTOCOLS,
            )?,
            link_config: (verifier.get_relay_verifier())
                .map(|relay_verifier| build_server_config(&identity, relay_verifier, &[LINK_PROTOCOL]))
                .transpose()?,
            expiry_timestamp: Gauge::default(),
            node_expiry_timestamp: Gauge::default(),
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
    ) -> Result<Option<(TlsStream<S>, Access)>> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let is_link = handshake.client_hello().alpn().is_some_and(|mut names| names.any(|name| name == LINK_PROTOCOL));
        let (config, anonymous_kind) = match handshake.client_hello().server_name() {
            Some(PEER_SERVER_NAME) if is_link => {
                (self.link_config.as_ref().context("the deployment file has no relay_ca_certificate_pem")?, None)
            }
            Some(PEER_SERVER_NAME) => (&self.peer_config, None),
            _ if peers_only => return Ok(None),
            Some(ANONYMOUS_SERVER_NAME) => (&self.native_config, Some(ClientKind::Native)),
            _ => (&self.browser_config, Some(ClientKind::Browser)),
        };
        let stream = handshake.into_stream(config.clone()).await?;
        if let Some(kind) = anonymous_kind {
            return Ok(Some((stream, Access::Http(kind))));
        }
        let certificate =
            stream.get_ref().1.peer_certificates().and_then(<[_]>::first).context("no client certificate")?;
        let key = PeerKey(hash_certificate_key(certificate)?);
        let access = match self.verifier.identify_issuer(certificate)? {
            PeerIdentity::Relay => Access::RelayLink(key),
            peer => Access::Http(ClientKind::Peer(peer, key)),
        };
        Ok(Some((stream, access)))
    }

    /// Completes once a handshake would refuse the peer with `key`, whose certificate expires at `expiry_timestamp`.
    pub async fn wait_until_invalid(&self, PeerKey(key): PeerKey, expiry_timestamp: i64) {
        // A certificate is still valid during the second of its expiry.
        let end = Duration::from_secs(expiry_timestamp.max(0).unsigned_abs() + 1);
        let remaining_duration = end.saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default());
        _ = tokio::time::timeout(remaining_duration, self.revocations.wait_until_revoked(&key)).await;
    }

    pub fn is_own_key_revoked(&self) -> bool {
        hash_certificate_key(&self.identity.get_leaf_certificate()).is_ok_and(|key| self.revocations.contains(&key))
    }

    fn update_expiry_timestamp(&self) -> Result<()> {
        let get_expiry = |identity: &Identity| get_expiry_timestamp(&identity.get_leaf_certificate());
        let node_expiry = get_expiry(&self.identity)?;
        self.node_expiry_timestamp.set(node_expiry);
        self.expiry_timestamp.set(self.public_identity.as_ref().map_or(Ok(i64::MAX), get_expiry)?.min(node_expiry));
        Ok(())
    }
}

pub fn has_certificate_expired(certificate: &CertificateDer) -> Result<bool> {
    Ok(parse_validity(certificate)?.not_after < ASN1Time::now())
}

/// Returns seconds since the Unix epoch.
pub(crate) fn get_expiry_timestamp(certificate: &CertificateDer) -> Result<i64> {
    Ok(parse_validity(certificate)?.not_after.timestamp())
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

fn build_server_config(
    identity: &Identity,
    verifier: Arc<dyn ClientCertVerifier>,
    protocols: &[&[u8]],
) -> Result<Arc<ServerConfig>> {
    let mut config = ServerConfig::builder_with_provider(get_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(Arc::new(identity.clone()));
    config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
    // A resumed session would link a reader's visits.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    Ok(Arc::new(config))
}
