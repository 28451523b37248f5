//! Prometheus metrics. None of them identifies a reader.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use tpir_server_runtime::Node;

const DURATION_BUCKETS_SECONDS: [f64; 10] = [0.005, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.5, 1.0, 2.5];

#[derive(Clone)]
pub(crate) struct Metrics {
    queries: Family<[(&'static str, &'static str); 1], Counter>,
    pub query_duration: Histogram,
    pub resends: Counter,
    pub usable_operators: Gauge,
    pub version: Gauge,
}

impl Metrics {
    pub fn register(node: &Node) -> Self {
        Self {
            queries: node.register_metric(
                "relay_queries",
                "Readers' queries by outcome: answered, overloaded or failed",
                Family::default(),
            ),
            query_duration: node.register_metric(
                "relay_query_duration_seconds",
                "Time from receiving a reader's query to answering it",
                Histogram::new(DURATION_BUCKETS_SECONDS),
            ),
            resends: node.register_metric(
                "relay_resends",
                "Sealed queries sent to an operator again",
                Counter::default(),
            ),
            usable_operators: node.register_metric(
                "relay_usable_operators",
                "Operators that reply on a link, serve a version and have a valid announcement",
                Gauge::default(),
            ),
            version: node.register_metric("relay_version", "The version that the relay recommends", Gauge::default()),
        }
    }

    pub fn count_query(&self, outcome: &'static str) {
        self.queries.get_or_create(&[("outcome", outcome)]).inc();
    }
}
