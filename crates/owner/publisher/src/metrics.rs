//! The publisher's Prometheus metrics.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tpir_server_runtime::Node;

pub struct Metrics {
    pub is_leader: Gauge,
    pub replicas: Gauge,
    pub connected_replicas: Gauge,
    pub missing_mirrors: Gauge,
    pub acknowledged_version: Gauge,
    pub disk_stalled: Gauge,
    pub disk_full: Gauge,
    pub disk_available_bytes: Gauge,
    pub term: Gauge,
    pub version: Gauge,
    pub open_edit_requests: Gauge,
    pub bulk_share_percent: Gauge,
    pub history_bytes: Gauge,
    pub history_missing_requests: Gauge,
    pub table_damage: Counter,
    pub versions: Counter,
    pub relayouts: Counter,
    pub changed_bytes: Counter,
    pub blocking_index_lists: Counter,
    pub api_requests: Family<[(&'static str, u16); 1], Counter>,
    pub ack_seconds: Histogram,
}

impl Metrics {
    pub fn register(node: &Node) -> Self {
        let add_gauge = |name, help| node.register_metric(name, help, Gauge::default());
        let add_counter = |name, help| node.register_metric(name, help, Counter::default());
        Self {
            is_leader: add_gauge("publisher_is_leader", "1 while this replica leads a majority and can commit edits"),
            replicas: add_gauge("publisher_replicas", "The number of publishers in the deployment file"),
            connected_replicas: add_gauge("publisher_connected_replicas", "Replicas that this leader reaches"),
            missing_mirrors: add_gauge(
                "publisher_missing_mirrors",
                "Further mirrors that must reach this leader for an edit",
            ),
            acknowledged_version: add_gauge(
                "publisher_acknowledged_version",
                "The newest version known to be acknowledged",
            ),
            disk_stalled: add_gauge("publisher_disk_stalled", "1 while a write to the data directory is overdue"),
            disk_full: add_gauge("publisher_disk_full", "1 while the free space is too low for any edit"),
            disk_available_bytes: add_gauge("publisher_disk_available_bytes", "The free space of the data directory"),
            term: add_gauge("publisher_term", "The Raft term, which rises with every election"),
            version: add_gauge("publisher_version", "The newest version in this replica's store; 0 without a table"),
            open_edit_requests: add_gauge("publisher_open_edit_requests", "Edits that are queued or await receipts"),
            bulk_share_percent: add_gauge(
                "publisher_bulk_share_percent",
                "The share of edits.max_changed_bytes_per_second that the operators' load last allowed this leader",
            ),
            history_bytes: add_gauge("publisher_history_bytes", "The size that history.max_bytes limits"),
            history_missing_requests: add_gauge(
                "publisher_history_missing_requests",
                "Edit requests whose history this replica lacks, other than by expiry",
            ),
            table_damage: add_counter("publisher_table_damage", "Times that the stored table was found damaged"),
            versions: add_counter("publisher_versions", "Versions that this replica committed as leader"),
            relayouts: add_counter("publisher_relayouts", "Relayouts that this replica completed as leader"),
            changed_bytes: add_counter("publisher_changed_bytes", "The size of the rows that those versions changed"),
            blocking_index_lists: add_counter(
                "publisher_blocking_index_lists",
                "Search index lists that the leader compressed while no other edit could be committed",
            ),
            api_requests: node.register_metric(
                "publisher_api_requests",
                "Requests to the edit API, by HTTP status",
                Family::default(),
            ),
            ack_seconds: node.register_metric(
                "publisher_ack_seconds",
                "Time from queueing an edit to its acknowledgment",
                Histogram::new(exponential_buckets(0.5 / 128.0, 2.0, 14)),
            ),
        }
    }
}
