//! The path from clients to operators. It is inside the clients' transport, so lookups cross no extra socket.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tpir_bench::load::TransportWrapper;
use tpir_client::{Transport, TransportReply, Trust};
use tpir_net::NetError;
use tpir_pir::{OPERATOR_COUNT, OperatorId};
use tpir_protocol::decode;
use tpir_protocol::lookup::QUERY_PATH;

use super::share_log::{QueryCounts, ShareLog};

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
    share_log: Mutex<ShareLog>,
}

struct RoutedTransport {
    inner: Arc<dyn Transport>,
    routes: Arc<ClientRoutes>,
}

impl Route {
    fn resolve_endpoint<'a>(&'a self, endpoint: &'a str) -> &'a str {
        if let Self::Proxied(address) = self { address } else { endpoint }
    }
}

impl ClientRoutes {
    pub fn create_wrapper(self: &Arc<Self>) -> TransportWrapper {
        let routes = self.clone();
        Box::new(move |inner| Arc::new(RoutedTransport { inner, routes: routes.clone() }))
    }

    pub fn set_route(&self, operator: OperatorId, route: Route) {
        self.routes[operator.index()].send_replace(route);
    }

    pub fn get_query_counts(&self) -> QueryCounts {
        self.share_log.lock().count_queries()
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
        }
        let mut routes = self.routes.routes[operator.index()].subscribe();
        Box::pin(async move {
            let route = routes.wait_for(|route| *route != Route::Blocked).await.expect("self holds the sender").clone();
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
