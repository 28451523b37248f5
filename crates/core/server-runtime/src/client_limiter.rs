//! Limits the connections and the requests of each client that has a public address.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use axum::body::Body;
use axum::http::{HeaderValue, Method, Request, StatusCode, header};
use axum::response::{IntoResponse, Response};
use governor::clock::MonotonicClock;
use governor::state::InMemoryState;
use governor::{Quota, RateLimiter};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use serde::{Deserialize, Serialize};
use tpir_transport::ClientId;

use crate::Node;
use crate::client_table::ClientTable;

/// A client that has been idle may use the allowance of this many seconds at once.
const BURST_SECONDS: NonZeroU32 = NonZeroU32::new(2).unwrap();
/// By default, one client may hold one in this many of the server's connections.
const CONNECTION_DIVISOR: usize = 4;

/// Limits on each public IPv4 address or IPv6 /64. `docs/configuration.md` derives the defaults.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientLimits {
    pub max_requests_per_second: NonZeroU32,
    pub max_connections_per_second: NonZeroU32,
    /// Default: a quarter of the server's `max_connections`.
    pub max_connections: Option<NonZeroU32>,
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            max_requests_per_second: const { NonZeroU32::new(2000).unwrap() },
            max_connections_per_second: const { NonZeroU32::new(200).unwrap() },
            max_connections: None,
        }
    }
}

type ClientRateLimiter = RateLimiter<ClientId, ClientTable<InMemoryState>, MonotonicClock>;

pub(crate) struct ClientLimiter {
    request_rates: ClientRateLimiter,
    connection_rates: ClientRateLimiter,
    connection_counts: Arc<ClientTable<AtomicU32>>,
    max_connection_count: u32,
    request_rate_refusals: Counter,
    connection_rate_refusals: Counter,
    connection_count_refusals: Counter,
}

pub(crate) struct LimitExceeded;

/// Counts one connection of a client as open until it is dropped.
pub(crate) struct ConnectionReservation {
    connection_counts: Arc<ClientTable<AtomicU32>>,
    client: ClientId,
}

impl Drop for ConnectionReservation {
    fn drop(&mut self) {
        self.connection_counts.get_slot(self.client).fetch_sub(1, Relaxed);
    }
}

impl ClientLimiter {
    pub fn new(node: &Node, limits: &ClientLimits, max_server_connections: usize) -> Self {
        let create_limiter = |rate: NonZeroU32| {
            let quota = Quota::per_second(rate).allow_burst(rate.saturating_mul(BURST_SECONDS));
            RateLimiter::new(quota, ClientTable::default(), MonotonicClock)
        };
        let refusals: Family<[(&str, &str); 1], Counter> = node.register_metric(
            "client_limit_refusals",
            "Requests and connections refused by a limit on each client, by the name of the limit",
            Family::default(),
        );
        let create_counter = |limit| refusals.get_or_create(&[("limit", limit)]).clone();
        let default_count = max_server_connections.div_ceil(CONNECTION_DIVISOR) as u32;
        Self {
            request_rates: create_limiter(limits.max_requests_per_second),
            connection_rates: create_limiter(limits.max_connections_per_second),
            connection_counts: Arc::default(),
            max_connection_count: limits.max_connections.map_or(default_count, NonZeroU32::get),
            request_rate_refusals: create_counter("max_requests_per_second"),
            connection_rate_refusals: create_counter("max_connections_per_second"),
            connection_count_refusals: create_counter("max_connections"),
        }
    }

    /// A client that is not public needs no reservation.
    pub fn admit_connection(&self, client: ClientId) -> Result<Option<ConnectionReservation>, LimitExceeded> {
        if !client.is_public() {
            return Ok(None);
        }
        let previous_count = self.connection_counts.get_slot(client).fetch_add(1, Relaxed);
        let reservation = ConnectionReservation { connection_counts: self.connection_counts.clone(), client };
        if previous_count >= self.max_connection_count {
            return Err(count_refusal(&self.connection_count_refusals));
        }
        self.connection_rates.check_key(&client).map_err(|_| count_refusal(&self.connection_rate_refusals))?;
        Ok(Some(reservation))
    }

    /// Admits every CORS preflight, which costs no more than a refusal. A browser would report its refusal as a network error.
    pub fn admit_request<B>(&self, client: ClientId, request: &Request<B>) -> Result<(), LimitExceeded> {
        if !client.is_public() || request.method() == Method::OPTIONS {
            return Ok(());
        }
        self.request_rates.check_key(&client).map_err(|_| count_refusal(&self.request_rate_refusals))
    }
}

fn count_refusal(counter: &Counter) -> LimitExceeded {
    counter.inc();
    LimitExceeded
}

impl IntoResponse for LimitExceeded {
    /// Every rate is at least one a second, so the client may send again after one second.
    fn into_response(self) -> Response {
        let headers = [
            (header::RETRY_AFTER, "1"),
            (header::CACHE_CONTROL, "no-store"),
            (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
            (header::ACCESS_CONTROL_EXPOSE_HEADERS, "retry-after"),
        ];
        let headers = headers.map(|(name, value)| (name, HeaderValue::from_static(value)));
        (StatusCode::TOO_MANY_REQUESTS, headers, Body::empty()).into_response()
    }
}
