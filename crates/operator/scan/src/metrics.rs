//! Prometheus metrics. None of them depends on a share's contents.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use tpir_protocol::lookup::Refusal;
use tpir_protocol::relay_link::LinkRefusal;
use tpir_server_runtime::Node;

const DURATION_BUCKETS_SECONDS: [f64; 10] = [0.005, 0.025, 0.05, 0.1, 0.15, 0.2, 0.25, 0.5, 1.0, 2.5];

#[derive(Clone)]
pub(crate) struct Metrics {
    queries: Family<[(&'static str, &'static str); 1], Counter>,
    relayed_queries: Family<[(&'static str, &'static str); 1], Counter>,
    pub relay_links: Gauge,
    pub query_duration: Histogram,
    pub query_cost: Gauge<f64, AtomicU64>,
    pub forwarded_queries: Counter,
    pub check_failures: Counter,
    pub device_errors: Counter,
    device: Family<[(&'static str, String); 1], Gauge>,
    pub matrix_loads: Counter,
    pub version: Gauge,
    pub queries_in_progress: Gauge,
    pub matrix_bytes: Gauge,
    pub delta_bytes: Gauge,
    pub bulk_share_percent: Gauge,
}

impl Metrics {
    pub fn register(node: &Node) -> Self {
        let register_counter = |name, help| node.register_metric(name, help, Counter::default());
        let register_gauge = |name, help| node.register_metric(name, help, Gauge::default());
        Self {
            queries: node.register_metric(
                "scan_queries",
                "Direct queries by outcome: answered, overloaded, unavailable, version_expired or version_unknown",
                Family::default(),
            ),
            relayed_queries: node.register_metric(
                "scan_relayed_queries",
                "Sealed queries by outcome: those of direct queries, unknown_key or invalid",
                Family::default(),
            ),
            relay_links: register_gauge("scan_relay_links", "Open links from relays"),
            query_duration: node.register_metric(
                "scan_query_duration_seconds",
                "Time from receiving a client query to answering it",
                Histogram::new(DURATION_BUCKETS_SECONDS),
            ),
            query_cost: node.register_metric(
                "scan_query_cost_seconds",
                "The estimated time of all scan threads for one query of the records, in a full batch",
                Gauge::default(),
            ),
            forwarded_queries: register_counter("scan_forwarded_queries", "Queries sent to another shard or replica"),
            check_failures: register_counter("scan_check_failures", "Failed known-answer checks"),
            device_errors: register_counter("scan_device_errors", "Reloads after an error or the loss of the GPU"),
            device: node.register_metric("scan_device", "1 for the device that scans the records", Family::default()),
            matrix_loads: register_counter("scan_matrix_loads", "Completed loads of the matrix from the mirror"),
            version: register_gauge("scan_version", "Newest version in the matrix"),
            queries_in_progress: register_gauge(
                "scan_queries_in_progress",
                "Client queries that are admitted and not yet answered",
            ),
            matrix_bytes: register_gauge("scan_matrix_bytes", "Size of this shard's matrix"),
            delta_bytes: register_gauge("scan_delta_bytes", "Size of the row deltas kept for older versions"),
            bulk_share_percent: register_gauge(
                "scan_bulk_share_percent",
                "The share of the full rate of releases and relayouts that this server can take",
            ),
        }
    }

    /// `device_name` is `None` while no table is loaded.
    pub fn set_device(&self, device_name: Option<String>) {
        self.device.clear();
        device_name.into_iter().for_each(|name| _ = self.device.get_or_create(&[("device", name)]).set(1));
    }

    pub fn count_query(&self, refusal: Option<Refusal>) {
        self.queries.get_or_create(&[("outcome", name_outcome(refusal.map(LinkRefusal::Query)))]).inc();
    }

    pub fn count_relayed_query(&self, refusal: Option<LinkRefusal>) {
        self.relayed_queries.get_or_create(&[("outcome", name_outcome(refusal))]).inc();
    }
}

fn name_outcome(refusal: Option<LinkRefusal>) -> &'static str {
    match refusal {
        None => "answered",
        Some(LinkRefusal::Query(Refusal::Overloaded)) => "overloaded",
        Some(LinkRefusal::Query(Refusal::Unavailable)) => "unavailable",
        Some(LinkRefusal::Query(Refusal::VersionExpired)) => "version_expired",
        Some(LinkRefusal::Query(Refusal::VersionUnknown)) => "version_unknown",
        Some(LinkRefusal::UnknownKey) => "unknown_key",
        Some(LinkRefusal::Invalid) => "invalid",
    }
}
