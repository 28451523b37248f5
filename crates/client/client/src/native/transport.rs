//! Delivery of requests to operators and relays.

use std::collections::HashSet;
use std::process;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use bytes::Bytes;
use futures::future::BoxFuture;
use http::StatusCode;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::{self, Handle};
use tokio::time::sleep;
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::advice::ADVICE_HEADER;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::MAX_ENDPOINT_COUNT;
use tpir_table::Hash;
use tpir_transport::browser::RelayTls;
use tpir_transport::{HttpClient, NetError, ReplyBody, Revocations, TlsClientConfig, Traffic, read_body};

use super::process_local::ProcessLocal;
use crate::Trust;
use crate::sans_io::Request;

/// A connection that has been unused for this long closes when the client next contacts its operator.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// A connection that fails sooner keeps its client, which limits the rate of new attempts.
const MIN_REPLACEMENT_AGE: Duration = Duration::from_secs(1);
/// The index of the relays' connections in a [`ConnectionPool`].
const RELAY_POOL_INDEX: usize = OPERATOR_COUNT;
const PROGRESS_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A reply with a 2xx status.
#[derive(Clone, Debug)]
pub struct TransportReply {
    pub body: Bytes,
    /// The value of [`ADVICE_HEADER`].
    pub advice: Option<String>,
}

/// In the extensions of a request, it counts the bytes of that request's reply. Wrappers of a transport pass it on unseen.
#[derive(Clone, Default)]
pub(super) struct ReplyByteCounter(Arc<AtomicU64>);

impl ReplyByteCounter {
    /// Returns the number of bytes since the previous call.
    pub(super) fn take_count(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }
}

/// In the extensions of a request, it receives the client that sends that request.
#[derive(Clone, Default)]
pub(super) struct HandshakeObserver(Arc<OnceLock<HttpClient>>);

impl HandshakeObserver {
    pub(super) fn get_duration(&self) -> Option<Duration> {
        self.0.get()?.get_tcp_handshake_duration()
    }
}

impl TransportReply {
    /// Sends `request`. Status 429 is [`NetError::RateLimited`], and any other than 2xx is [`NetError::Status`].
    pub async fn fetch(
        client: &HttpClient,
        mut request: http::Request<Bytes>,
        max_reply_bytes: usize,
    ) -> Result<Self, NetError> {
        let counter = request.extensions_mut().remove::<ReplyByteCounter>();
        let mut response = client.send(request).await?;
        counter.into_iter().for_each(|counter| response.body_mut().count_bytes_in(counter.0));
        Self::read_response(response, max_reply_bytes).await
    }

    /// The part of [`Self::fetch`] that follows the response's headers.
    pub async fn read_response(response: http::Response<ReplyBody>, max_reply_bytes: usize) -> Result<Self, NetError> {
        let status = response.status();
        let get_header = |name| Some(response.headers().get(name)?.to_str().ok()?.to_owned());
        if status == StatusCode::TOO_MANY_REQUESTS {
            return Err(NetError::RateLimited { retry_after: get_header("retry-after") });
        }
        let advice = get_header(ADVICE_HEADER);
        let body = read_body(response.into_body(), max_reply_bytes).await;
        if !status.is_success() {
            return Err(NetError::Status {
                status,
                message: String::from_utf8_lossy(&body.unwrap_or_default()).into(),
            });
        }
        Ok(Self { body: body?, advice })
    }
}

/// Sends requests for a [`crate::Client`], which applies the timeouts.
pub trait Transport: Send + Sync {
    /// Posts `body` and returns a successful reply. An implementation authenticates the server as
    /// `operator` before it sends `body`, and fails a reply longer than `max_reply_bytes`. It reports status 429 as
    /// [`NetError::RateLimited`].
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>>;

    /// Returns the number of bytes received from `endpoint` so far, unfinished replies included. While it grows, the
    /// client does not time out requests as idle. A wrapper should forward it, since the default never grows.
    fn count_received_bytes(&self, _operator: OperatorId, _endpoint: &str) -> u64 {
        0
    }

    /// Sends `request`, whose URI starts with `base_url`, to a relay, and returns a successful reply as [`Self::post`] does.
    /// A wrapper should forward it, since the default fails and so leaves the client only the direct path.
    fn fetch_from_relay<'a>(
        &'a self,
        _base_url: &'a str,
        _request: http::Request<Bytes>,
        _max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(async { Err(NetError::InvalidRequest("this transport does not support relays".into())) })
    }

    /// Like [`Self::count_received_bytes`], for the relay at `base_url`.
    fn count_relay_bytes(&self, _base_url: &str) -> u64 {
        0
    }

    /// Receives the operators' CAs and the revoked keys whenever the client has learned newer ones than its
    /// configuration has. A wrapper forwards it; otherwise it keeps accepting revoked servers.
    fn update_trust(&self, trust: &Trust);
}

/// HTTP/2 over TLS, with one lazily opened connection per endpoint in use, for each process and runtime.
pub struct HttpTransport {
    pool: ProcessLocal<ConnectionPool>,
    /// Replaced only under the pool's `trust_lock`. A child process reads it without a lock.
    trust: ArcSwap<TransportTrust>,
    relay_tls: RelayTls,
    traffic: Arc<Traffic>,
}

#[derive(Clone)]
struct TransportTrust {
    operators: Arc<[OperatorDescriptor]>,
    operators_serial: u64,
    /// Those of `operators`.
    tls_configs: Arc<[TlsClientConfig]>,
    revoked_keys: HashSet<Hash>,
}

struct ConnectionPool {
    /// Locked before `connections`.
    trust_lock: RwLock<()>,
    revocations: Revocations,
    /// Indexed by [`OperatorId::index`], or by [`RELAY_POOL_INDEX`].
    connections: Vec<Mutex<Vec<Connection>>>,
}

impl ConnectionPool {
    fn new(trust: &TransportTrust) -> Self {
        Self {
            trust_lock: RwLock::default(),
            revocations: Revocations::new(trust.revoked_keys.iter().copied()),
            connections: (0..=RELAY_POOL_INDEX).map(|_| Mutex::default()).collect(),
        }
    }
}

struct Connection {
    /// An operator's `host:port`, or a relay's base URL.
    endpoint: String,
    client: HttpClient,
    /// A connection makes progress only while its runtime runs, and only one process may use its keys.
    owner: Owner,
    created_at: Instant,
    used_at: Instant,
}

impl Connection {
    fn is_usable_for(&self, endpoint: &str, owner: Owner) -> bool {
        self.owner == owner && self.endpoint == endpoint
    }

    /// A successor gets a client of its own, so that its bytes are no progress for the requests that remain here.
    fn needs_successor(&self) -> bool {
        self.created_at.elapsed() >= MIN_REPLACEMENT_AGE
            && self.client.count_received_bytes() > 0
            && !self.client.is_connected()
    }
}

/// A process id and a runtime.
pub(super) type Owner = (u32, runtime::Id);

pub(super) fn get_current_owner() -> Owner {
    (process::id(), Handle::current().id())
}

/// Returns once `client` has received nothing for `timeout`.
async fn wait_for_silence(client: &HttpClient, timeout: Duration) -> NetError {
    let (mut received_bytes, mut silence) = (client.count_received_bytes(), Duration::ZERO);
    while silence < timeout {
        sleep(PROGRESS_CHECK_INTERVAL).await;
        let previous_bytes = std::mem::replace(&mut received_bytes, client.count_received_bytes());
        silence = if previous_bytes == received_bytes { silence + PROGRESS_CHECK_INTERVAL } else { Duration::ZERO };
    }
    NetError::Transport(format!("the connection has received nothing for {silence:?}"))
}

impl HttpTransport {
    pub(super) fn new(
        trust: Trust,
        tls_configs: Arc<[TlsClientConfig]>,
        relay_tls: RelayTls,
        traffic: Arc<Traffic>,
    ) -> Self {
        let Trust { root, operators, operators_serial } = trust;
        let revoked_keys = root.revoked_node_keys.iter().copied().collect();
        let trust = TransportTrust { operators, operators_serial, tls_configs, revoked_keys };
        Self {
            pool: ProcessLocal::new(ConnectionPool::new(&trust)),
            trust: ArcSwap::from_pointee(trust),
            relay_tls,
            traffic,
        }
    }

    fn get_pool(&self) -> Arc<ConnectionPool> {
        self.pool.get_or_recreate(|_| ConnectionPool::new(&self.trust.load()))
    }

    fn get_http_client(&self, pool_index: usize, endpoint: &str) -> Result<HttpClient, NetError> {
        let now = Instant::now();
        let pool = self.get_pool();
        let _trust_guard = pool.trust_lock.read();
        // Least recently used first. The bound matters when a liar keeps advertising new addresses.
        let mut connections = pool.connections[pool_index].lock();
        let owner = get_current_owner();
        let index = connections.iter().position(|connection| connection.is_usable_for(endpoint, owner));
        let connection =
            match index.map(|index| connections.remove(index)).filter(|connection| !connection.needs_successor()) {
                Some(connection) => connection,
                None => {
                    let client = self.create_http_client(&pool, pool_index, endpoint)?;
                    Connection { endpoint: endpoint.into(), client, owner, created_at: now, used_at: now }
                }
            };
        let client = connection.client.clone();
        connections.retain(|connection| now.duration_since(connection.used_at) < IDLE_TIMEOUT);
        if connections.len() == MAX_ENDPOINT_COUNT {
            connections.remove(0);
        }
        connections.push(Connection { used_at: now, ..connection });
        Ok(client)
    }

    fn create_http_client(
        &self,
        pool: &ConnectionPool,
        pool_index: usize,
        endpoint: &str,
    ) -> Result<HttpClient, NetError> {
        if pool_index == RELAY_POOL_INDEX {
            return self
                .relay_tls
                .clone()
                .with_revocations(&pool.revocations)
                .create_client(endpoint, self.traffic.clone());
        }
        let tls = self.trust.load().tls_configs[pool_index].clone().with_revocations(&pool.revocations);
        Ok(HttpClient::for_slow_link(endpoint, &tls, self.traffic.clone()))
    }

    async fn send_request(
        &self,
        pool_index: usize,
        endpoint: &str,
        mut request: http::Request<Bytes>,
        max_reply_bytes: usize,
    ) -> Result<TransportReply, NetError> {
        let client = self.get_http_client(pool_index, endpoint)?;
        if let Some(observer) = request.extensions_mut().remove::<HandshakeObserver>() {
            observer.0.get_or_init(|| client.clone());
        }
        let idle_timeout = Request::compute_idle_timeout(request.body().len());
        let result = tokio::select! {
            biased;
            result = TransportReply::fetch(&client, request, max_reply_bytes) => result,
            error = wait_for_silence(&client, idle_timeout) => Err(error),
        };
        result.map_err(|error| match error {
            NetError::Connect { address, .. } if client.was_handshake_reset() => NetError::Rejected { address },
            error => error,
        })
    }

    fn count_connection_bytes(&self, pool_index: usize, endpoint: &str) -> u64 {
        let pool = self.get_pool();
        let connections = pool.connections[pool_index].lock();
        let owner = get_current_owner();
        let connection = connections.iter().find(|connection| connection.is_usable_for(endpoint, owner));
        connection.map_or(0, |connection| connection.client.count_received_bytes())
    }
}

impl Transport for HttpTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(async move {
            self.send_request(operator.index(), endpoint, http::Request::post(path).body(body)?, max_reply_bytes).await
        })
    }

    fn count_received_bytes(&self, operator: OperatorId, endpoint: &str) -> u64 {
        self.count_connection_bytes(operator.index(), endpoint)
    }

    fn fetch_from_relay<'a>(
        &'a self,
        base_url: &'a str,
        request: http::Request<Bytes>,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        Box::pin(self.send_request(RELAY_POOL_INDEX, base_url, request, max_reply_bytes))
    }

    fn count_relay_bytes(&self, base_url: &str) -> u64 {
        self.count_connection_bytes(RELAY_POOL_INDEX, base_url)
    }

    /// Several clients may share this transport, so it ignores whatever is older than what it has.
    fn update_trust(&self, trust: &Trust) {
        let pool = self.get_pool();
        let _trust_guard = pool.trust_lock.write();
        let mut current = TransportTrust::clone(&self.trust.load());
        // The serial falls if the session abandons a rival chain.
        current.revoked_keys.extend(&trust.root.revoked_node_keys);
        pool.revocations.add_keys(trust.root.revoked_node_keys.iter().copied());
        if trust.operators_serial > current.operators_serial {
            for (index, (old, new)) in current.operators.iter().zip(&*trust.operators).enumerate() {
                if old.ca_certificate_pem == new.ca_certificate_pem {
                    continue;
                }
                match TlsClientConfig::new(&new.ca_certificate_pem, None) {
                    Ok(tls) => Arc::make_mut(&mut current.tls_configs)[index] = tls,
                    Err(error) => tracing::warn!(operator = %new.id, %error, "the new ca_certificate_pem is unusable"),
                }
                pool.connections[index].lock().clear();
            }
            (current.operators, current.operators_serial) = (trust.operators.clone(), trust.operators_serial);
        }
        self.trust.store(Arc::new(current));
    }
}
