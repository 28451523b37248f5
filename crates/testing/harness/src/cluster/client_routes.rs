//! The path from clients to operators and relays. It is inside the clients' transport, so lookups cross no extra socket.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tpir_bench::load::TransportWrapper;
use tpir_client::{Transport, TransportReply, Trust};
use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};
use tpir_protocol::decode;
use tpir_protocol::lookup::QUERY_PATH;
use tpir_protocol::relay::{RELAYED_QUERY_PATH, RelayedQuery};
use tpir_transport::NetError;

use super::sealed_log::SealedLog;
use super::share_log::{QueryCounts, ShareLog};
use crate::lying_relay::{LyingRelay, Reader, RelayCall};
use crate::sealing_keys::{SealingKeys, list_share_requests};

/// The requests within this time of a client's first one to an operator wait for the same connection.
const HANDSHAKE_DURATION: Duration = Duration::from_millis(5);

#[derive(Clone, Default, PartialEq)]
pub enum Route {
    #[default]
    Direct,
    /// Requests wait until the route changes.
    Blocked,
    /// The requests that wait for a client's first connection fail. Later ones are direct.
    LosesFirstHandshake,
    /// Requests go to this address instead of the operator's scan servers.
    Proxied(String),
}

pub struct ClientRoutes {
    pub sealed_log: Mutex<SealedLog>,
    pub sealing_keys: SealingKeys,
    /// Opens sealed queries, so that the generator's threads do not.
    runtime: Handle,
    /// The scan servers' addresses, by those of the forwarders that they advertise.
    server_addresses: OnceLock<HashMap<String, String>>,
    routes: [watch::Sender<Route>; OPERATOR_COUNT],
    lying_relay: watch::Sender<Option<Arc<LyingRelay>>>,
    reader_count: AtomicUsize,
    share_log: Mutex<ShareLog>,
    query_counts: [AtomicU64; OPERATOR_COUNT],
    lost_handshake_count: AtomicU64,
}

struct RoutedTransport {
    inner: Arc<dyn Transport>,
    routes: Arc<ClientRoutes>,
    reader: Reader,
    first_request_times: [OnceLock<Instant>; OPERATOR_COUNT],
    first_relay_request_time: OnceLock<Instant>,
}

impl ClientRoutes {
    pub fn new(sealing_keys: SealingKeys) -> Self {
        Self {
            sealed_log: Mutex::default(),
            sealing_keys,
            runtime: Handle::current(),
            server_addresses: OnceLock::new(),
            routes: Default::default(),
            lying_relay: watch::Sender::default(),
            reader_count: AtomicUsize::new(0),
            share_log: Mutex::default(),
            query_counts: Default::default(),
            lost_handshake_count: AtomicU64::new(0),
        }
    }

    /// Takes each forwarder's address with its scan server's. Through a forwarder, a dead server would look overloaded.
    pub fn bypass_forwarders(&self, addresses: impl Iterator<Item = (String, String)>) {
        self.server_addresses.get_or_init(|| addresses.collect());
    }

    pub fn create_wrapper(self: &Arc<Self>) -> TransportWrapper {
        let routes = self.clone();
        Box::new(move |inner| {
            Arc::new(RoutedTransport {
                inner,
                routes: routes.clone(),
                reader: Reader::new(routes.reader_count.fetch_add(1, Ordering::Relaxed)),
                first_request_times: Default::default(),
                first_relay_request_time: OnceLock::new(),
            })
        })
    }

    pub fn set_route(&self, operator: OperatorId, route: Route) {
        self.routes[operator.index()].send_replace(route);
    }

    pub fn set_lying_relay(&self, relay: Option<Arc<LyingRelay>>) {
        self.lying_relay.send_replace(relay);
    }

    pub async fn wait_for_honest_relays(&self) {
        self.lying_relay.subscribe().wait_for(Option::is_none).await.expect("self holds the sender");
    }

    pub fn get_query_counts(&self) -> QueryCounts {
        self.share_log.lock().count_queries()
    }

    pub fn describe_repeated_shares(&self) -> Option<String> {
        self.share_log.lock().describe_repeated_shares()
    }

    /// Returns the queries sent so far, by [`OperatorId::index`].
    pub fn get_operator_query_counts(&self) -> [u64; OPERATOR_COUNT] {
        self.query_counts.each_ref().map(|count| count.load(Ordering::Relaxed))
    }

    pub fn count_lost_handshakes(&self) -> u64 {
        self.lost_handshake_count.load(Ordering::Relaxed)
    }

    fn find_lying_relay(&self, base_url: &str) -> Option<Arc<LyingRelay>> {
        self.lying_relay.borrow().clone().filter(|relay| relay.is_serving(base_url))
    }

    fn resolve_endpoint<'a>(&'a self, route: &'a Route, endpoint: &'a str) -> &'a str {
        match route {
            Route::Proxied(address) => address,
            _ => self
                .server_addresses
                .get()
                .and_then(|addresses| addresses.get(endpoint))
                .map_or(endpoint, String::as_str),
        }
    }

    /// Fails a request that waits for the connection that a client started at `first_sent_at`.
    async fn lose_handshake(&self, sent_at: Instant, first_sent_at: Instant) -> Result<(), NetError> {
        if sent_at >= first_sent_at + HANDSHAKE_DURATION {
            return Ok(());
        }
        self.lost_handshake_count.fetch_add((sent_at == first_sent_at).into(), Ordering::Relaxed);
        sleep_until(first_sent_at + HANDSHAKE_DURATION).await;
        Err(NetError::Transport("the harness closed the connection during its handshake".into()))
    }

    /// Logs what the relay sees of `body`, and what its first `opened_member_count` operators see.
    fn record_sealed_query(self: &Arc<Self>, body: Bytes, opened_member_count: usize) {
        let query = decode_query(&body);
        self.sealed_log.lock().record_query(&query);
        for (operator, _) in query.members {
            self.share_log.lock().record_sealed_query();
            self.query_counts[operator.index()].fetch_add(1, Ordering::Relaxed);
        }
        let routes = self.clone();
        self.runtime.spawn(async move {
            let RelayedQuery { context, members, .. } = decode_query(&body);
            for (operator, sealed) in members.into_iter().take(opened_member_count) {
                let Some(opened) = routes.sealing_keys.open_query(operator, &context, sealed).await else { continue };
                for request in list_share_requests(&context, &opened.shares) {
                    routes.share_log.lock().record_opened_share(operator, &request);
                }
            }
        });
    }
}

pub fn decode_query(body: &[u8]) -> RelayedQuery<'_> {
    decode(body).expect("the client sends well-formed queries")
}

impl Transport for RoutedTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        if path == QUERY_PATH {
            let request = decode(&body).expect("the client sends well-formed queries");
            self.routes.share_log.lock().record_query(operator, endpoint, &request);
            self.routes.query_counts[operator.index()].fetch_add(1, Ordering::Relaxed);
        }
        let sent_at = Instant::now();
        let first_sent_at = *self.first_request_times[operator.index()].get_or_init(|| sent_at);
        let mut routes = self.routes.routes[operator.index()].subscribe();
        Box::pin(async move {
            let route = routes.wait_for(|route| *route != Route::Blocked).await.expect("self holds the sender").clone();
            if route == Route::LosesFirstHandshake {
                self.routes.lose_handshake(sent_at, first_sent_at).await?;
            }
            self.inner.post(operator, self.routes.resolve_endpoint(&route, endpoint), path, body, max_reply_bytes).await
        })
    }

    fn fetch_from_relay<'a>(
        &'a self,
        base_url: &'a str,
        request: Request<Bytes>,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        let lying_relay = self.routes.find_lying_relay(base_url);
        if request.uri().path() == RELAYED_QUERY_PATH {
            // Opening every member's shares takes as much CPU time as the operators need for it, so it is kept for lies.
            let opened_member_count = if lying_relay.is_some() { QUORUM_SIZE } else { 1 };
            self.routes.record_sealed_query(request.body().clone(), opened_member_count);
        }
        let sent_at = Instant::now();
        let first_sent_at = *self.first_relay_request_time.get_or_init(|| sent_at);
        Box::pin(async move {
            if self.routes.routes.iter().any(|route| *route.borrow() == Route::LosesFirstHandshake) {
                self.routes.lose_handshake(sent_at, first_sent_at).await?;
            }
            let Some(relay) = lying_relay else {
                return self.inner.fetch_from_relay(base_url, request, max_reply_bytes).await;
            };
            let (reader, routes, transport) = (&self.reader, &*self.routes, &*self.inner);
            relay.handle_request(RelayCall { reader, routes, transport, base_url, request, max_reply_bytes }).await
        })
    }

    fn count_relay_bytes(&self, base_url: &str) -> u64 {
        let trickled_bytes =
            self.routes.find_lying_relay(base_url).map_or(0, |relay| relay.count_trickled_bytes(&self.reader));
        self.inner.count_relay_bytes(base_url) + trickled_bytes
    }

    fn update_trust(&self, trust: &Trust) {
        self.reader.root_serials.lock().push((trust.root.serial, Instant::now()));
        self.inner.update_trust(trust);
    }

    fn count_received_bytes(&self, operator: OperatorId, endpoint: &str) -> u64 {
        let route = self.routes.routes[operator.index()].borrow();
        self.inner.count_received_bytes(operator, self.routes.resolve_endpoint(&route, endpoint))
    }
}
