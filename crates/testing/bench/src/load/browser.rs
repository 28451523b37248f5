//! Readers that connect as browsers do: to the listed URLs, with a public-size handshake, and without ever closing.

use std::collections::HashMap;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use http::{HeaderMap, HeaderValue, Request};
use parking_lot::Mutex;
use rustls::RootCertStore;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use tokio::runtime::Handle;
use tpir_client::{Transport, TransportReply, Trust};
use tpir_pir::OperatorId;
use tpir_protocol::browser_url::validate_browser_urls;
use tpir_protocol::deployment::ClientConfig;
use tpir_transport::browser::{BrowserServer, create_browser_tls_config, load_roots};
use tpir_transport::tls::{get_crypto_provider, parse_authority};
use tpir_transport::{HttpClient, NetError, Traffic};

/// A public CA's leaf and intermediate are larger together, and a node's own certificate is a third of this.
const MIN_CHAIN_BYTES: usize = 1500;
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// How often a finished reader frees the state of connections that their servers have closed.
const CLOSE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Typical of a phone's cross-origin `fetch`. Their size and the origin's CORS handling are part of a server's cost.
const REQUEST_HEADERS: [(&str, &str); 10] = [
    ("user-agent", "Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Mobile tpir-bench"),
    ("accept", "*/*"),
    ("accept-encoding", "gzip, deflate, br, zstd"),
    ("accept-language", "en-GB,en;q=0.9"),
    ("cache-control", "no-cache"),
    ("pragma", "no-cache"),
    ("origin", "https://guides.example"),
    ("sec-fetch-dest", "empty"),
    ("sec-fetch-mode", "cors"),
    ("sec-fetch-site", "cross-site"),
];

/// What all browsers of a run share.
pub(super) struct BrowserProfile {
    servers_by_url: HashMap<String, BrowserServer>,
    headers: HeaderMap,
}

/// One browser. When it is dropped, its connections stay open until their servers close them or the runtime stops.
pub(super) struct BrowserTransport {
    profile: Arc<BrowserProfile>,
    traffic: Arc<Traffic>,
    /// The operator is `None` for a relay.
    clients: Mutex<Vec<(Option<OperatorId>, HttpClient)>>,
}

impl BrowserProfile {
    /// Fails if a reachable server's handshake fails or is cheaper than a public one. Without `ca_file`, the
    /// relays' CA and each operator's are trusted for their own URLs.
    pub async fn probe_servers(config: &ClientConfig, ca_file: Option<&Path>) -> Result<Arc<Self>> {
        validate_browser_urls(&config.operators)?;
        let common_roots = ca_file.map(load_roots).transpose()?;
        let mut probes = Vec::new();
        let operators =
            config.operators.iter().map(|operator| (&operator.browser_urls, Some(&operator.ca_certificate_pem)));
        let relays =
            (!config.relay_urls.is_empty()).then_some((&config.relay_urls, config.relay_ca_certificate_pem.as_ref()));
        for (urls, own_ca) in operators.chain(relays) {
            let own_roots = || anyhow::Ok(parse_authority(own_ca.context("--browser-ca must name the relays' CA")?)?);
            let tls_config = create_tls_config(common_roots.clone().map_or_else(own_roots, Ok)?)?;
            probes.extend(urls.iter().map(|url| (url, tls_config.clone())));
        }
        let servers = try_join_all(probes.into_iter().map(|(url, tls_config)| async move {
            let server = probe_server(url, tls_config).await.with_context(|| format!("cannot use URL {url}"))?;
            anyhow::Ok((url.clone(), server))
        }));
        let mut headers = HeaderMap::new();
        for (name, value) in REQUEST_HEADERS {
            headers.insert(name, HeaderValue::from_static(value));
        }
        Ok(Arc::new(Self { servers_by_url: servers.await?.into_iter().collect(), headers }))
    }

    pub fn create_transport(self: &Arc<Self>, traffic: Arc<Traffic>) -> BrowserTransport {
        BrowserTransport { profile: self.clone(), traffic, clients: Mutex::default() }
    }
}

/// Offers only the hybrid key exchange, so that no server can select a cheaper one.
fn create_tls_config(roots: RootCertStore) -> Result<Arc<rustls::ClientConfig>> {
    let kx_groups = vec![aws_lc_rs::kx_group::X25519MLKEM768];
    Ok(create_browser_tls_config(roots, Arc::new(CryptoProvider { kx_groups, ..(*get_crypto_provider()).clone() }))?)
}

async fn probe_server(url: &str, tls_config: Arc<rustls::ClientConfig>) -> Result<BrowserServer> {
    ensure!(url.starts_with("https://"), "--browser needs https://; create a local cluster with --browser-tls");
    let server = BrowserServer::resolve_url(url, tls_config).await?;
    match tokio::time::timeout(PROBE_TIMEOUT, server.fetch_certificate_chain()).await {
        Ok(Ok(chain)) => {
            let chain_bytes: usize = chain.iter().map(|certificate| certificate.len()).sum();
            ensure!(
                chain_bytes >= MIN_CHAIN_BYTES,
                "its certificate chain of {chain_bytes} bytes is shorter than a public CA's; \
                 install one with `tpir operator benchmark-chain`"
            );
        }
        Ok(Err(error)) if error.kind() == ErrorKind::InvalidData => {
            return Err(error).context("the TLS handshake failed; --browser-ca names the trusted CAs");
        }
        // A run with a server down is valid.
        Ok(Err(_)) | Err(_) => {}
    }
    Ok(server)
}

impl BrowserTransport {
    fn get_http_client(&self, operator: Option<OperatorId>, server: &BrowserServer) -> HttpClient {
        let mut clients = self.clients.lock();
        let existing = clients.iter().position(|(id, client)| *id == operator && client.address() == server.address);
        let index = existing.unwrap_or_else(|| {
            clients.push((operator, server.create_client(self.traffic.clone())));
            clients.len() - 1
        });
        clients[index].1.clone()
    }

    fn find_server(&self, url: &str) -> Result<&BrowserServer, NetError> {
        self.profile
            .servers_by_url
            .get(url)
            .ok_or_else(|| NetError::InvalidRequest(format!("{url} is not a listed URL")))
    }

    fn count_bytes(&self, operator: Option<OperatorId>, url: &str) -> u64 {
        self.find_server(url).map_or(0, |server| self.get_http_client(operator, server).count_received_bytes())
    }
}

impl Transport for BrowserTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(async move {
            let server = self.find_server(endpoint)?;
            let mut request = Request::post(format!("{}{path}", server.path_prefix)).body(body)?;
            *request.headers_mut() = self.profile.headers.clone();
            TransportReply::fetch(&self.get_http_client(Some(operator), server), request, max_reply_bytes).await
        })
    }

    fn fetch_from_relay<'a>(
        &'a self,
        base_url: &'a str,
        mut request: Request<Bytes>,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(async move {
            request.headers_mut().extend(self.profile.headers.clone());
            TransportReply::fetch(&self.get_http_client(None, self.find_server(base_url)?), request, max_reply_bytes)
                .await
        })
    }

    fn count_relay_bytes(&self, base_url: &str) -> u64 {
        self.count_bytes(None, base_url)
    }

    /// A browser authenticates servers by their URLs alone.
    fn update_trust(&self, _trust: &Trust) {}

    fn count_received_bytes(&self, operator: OperatorId, endpoint: &str) -> u64 {
        self.count_bytes(Some(operator), endpoint)
    }
}

impl Drop for BrowserTransport {
    fn drop(&mut self) {
        let mut clients = std::mem::take(self.clients.get_mut());
        let Ok(runtime) = Handle::try_current() else { return };
        runtime.spawn(async move {
            while !clients.is_empty() {
                tokio::time::sleep(CLOSE_CHECK_INTERVAL).await;
                clients.retain(|(_, client)| client.is_connected());
            }
        });
    }
}
