//! The path from clients to operators. It is inside the clients' transport, so lookups cross no extra socket.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tpir_bench::load::TransportWrapper;
use tpir_client::Transport;
use tpir_net::NetError;
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::decode;
use tpir_protocol::lookup::{QUERY_PATH, QueryRequest};

#[derive(Clone, Default, PartialEq)]
pub enum Route {
    #[default]
    Direct,
    /// Requests wait until the route changes.
    Blocked,
    /// Requests go to this address instead of the operator's scan servers.
    Proxied(String),
}

#[derive(Default)]
pub struct ClientRoutes {
    routes: [watch::Sender<Route>; OPERATOR_COUNT],
    /// Hashes of the shares sent to the first operator. A share has at least 192 random bits, so none may repeat.
    share_hashes: Mutex<HashSet<blake3::Hash>>,
    repeated_share_count: AtomicU64,
}

struct RoutedTransport {
    inner: Arc<dyn Transport>,
    routes: Arc<ClientRoutes>,
}

impl ClientRoutes {
    pub fn create_wrapper(self: &Arc<Self>) -> TransportWrapper {
        let routes = self.clone();
        Box::new(move |inner| Arc::new(RoutedTransport { inner, routes: routes.clone() }))
    }

    pub fn set_route(&self, operator: OperatorId, route: Route) {
        self.routes[operator.index()].send_replace(route);
    }

    pub fn count_repeated_shares(&self) -> u64 {
        self.repeated_share_count.load(Ordering::Relaxed)
    }

    fn record_query(&self, body: &[u8]) {
        let request: QueryRequest = decode(body).expect("the client sends well-formed queries");
        if !self.share_hashes.lock().insert(blake3::hash(request.share)) {
            self.repeated_share_count.fetch_add(1, Ordering::Relaxed);
        }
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
    ) -> BoxFuture<'a, Result<Bytes, NetError>> {
        if path == QUERY_PATH && operator.index() == 0 {
            self.routes.record_query(&body);
        }
        let mut routes = self.routes.routes[operator.index()].subscribe();
        Box::pin(async move {
            let route = routes.wait_for(|route| *route != Route::Blocked).await.expect("self holds the sender").clone();
            let endpoint = if let Route::Proxied(address) = &route { address } else { endpoint };
            self.inner.post(operator, endpoint, path, body, max_reply_bytes).await
        })
    }
}
