//! The path from clients to operators. It is inside the clients' transport, so lookups cross no extra socket.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tpir_bench::load::TransportWrapper;
use tpir_client::{Transport, TransportReply, Trust};
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::decode;
use tpir_protocol::lookup::QUERY_PATH;
use tpir_transport::NetError;

use super::share_log::{QueryCounts, ShareLog};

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

#[derive(Default)]
pub struct ClientRoutes {
    routes: [watch::Sender<Route>; OPERATOR_COUNT],
    share_log: Mutex<ShareLog>,
    query_counts: [AtomicU64; OPERATOR_COUNT],
    lost_handshake_count: AtomicU64,
}

struct RoutedTransport {
    inner: Arc<dyn Transport>,
    routes: Arc<ClientRoutes>,
    first_request_times: [OnceLock<Instant>; OPERATOR_COUNT],
}

impl Route {
    fn resolve_endpoint<'a>(&'a self, endpoint: &'a str) -> &'a str {
        if let Self::Proxied(address) = self { address } else { endpoint }
    }
}

impl ClientRoutes {
    pub fn create_wrapper(self: &Arc<Self>) -> TransportWrapper {
        let routes = self.clone();
        Box::new(move |inner| {
            Arc::new(RoutedTransport { inner, routes: routes.clone(), first_request_times: Default::default() })
        })
    }

    pub fn set_route(&self, operator: OperatorId, route: Route) {
        self.routes[operator.index()].send_replace(route);
    }

    pub fn get_query_counts(&self) -> QueryCounts {
        self.share_log.lock().count_queries()
    }

    /// Returns the queries sent so far, by [`OperatorId::index`].
    pub fn get_operator_query_counts(&self) -> [u64; OPERATOR_COUNT] {
        self.query_counts.each_ref().map(|count| count.load(Ordering::Relaxed))
    }

    pub fn count_lost_handshakes(&self) -> u64 {
        self.lost_handshake_count.load(Ordering::Relaxed)
    }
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
            self.routes.share_log.lock().record_query(operator, &request);
            self.routes.query_counts[operator.index()].fetch_add(1, Ordering::Relaxed);
        }
        let sent_at = Instant::now();
        let first_sent_at = *self.first_request_times[operator.index()].get_or_init(|| sent_at);
        let mut routes = self.routes.routes[operator.index()].subscribe();
        Box::pin(async move {
            let route = routes.wait_for(|route| *route != Route::Blocked).await.expect("self holds the sender").clone();
            if route == Route::LosesFirstHandshake && sent_at < first_sent_at + HANDSHAKE_DURATION {
                self.routes.lost_handshake_count.fetch_add((sent_at == first_sent_at).into(), Ordering::Relaxed);
                sleep_until(first_sent_at + HANDSHAKE_DURATION).await;
                return Err(NetError::Transport("the harness closed the connection during its handshake".into()));
            }
            self.inner.post(operator, route.resolve_endpoint(endpoint), path, body, max_reply_bytes).await
        })
    }

    fn update_trust(&self, trust: &Trust) {
        self.inner.update_trust(trust);
    }

    fn count_received_bytes(&self, operator: OperatorId, endpoint: &str) -> u64 {
        let route = self.routes.routes[operator.index()].borrow();
        self.inner.count_received_bytes(operator, route.resolve_endpoint(endpoint))
    }
}
