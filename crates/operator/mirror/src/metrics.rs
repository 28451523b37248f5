use std::sync::Arc;
use std::sync::atomic::Ordering;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use tpir_server_runtime::Node;

use crate::replica::Replica;

pub(crate) struct Metrics {
    pub pull_failures: Family<[(&'static str, String); 1], Counter>,
    pub installed_snapshots: Counter,
}

impl Metrics {
    /// Also sets the node's readiness check, which refreshes the gauges.
    pub fn register(node: &Node, replica: Arc<Replica>) -> Self {
        let register_gauge = |name, help| node.register_metric(name, help, Gauge::<i64>::default());
        let version = register_gauge("mirror_version", "Newest fsynced version; 0 without a table");
        let damage_count =
            register_gauge("mirror_damaged_tables", "Stored tables found damaged since the process started");
        let superseded_count =
            register_gauge("mirror_superseded_tables", "Replaced tables that are kept because edits may be lost");
        node.set_readiness_check(move || {
            superseded_count.set(replica.store.count_superseded_tables().unwrap_or(0) as i64);
            version.set(replica.get_stored_version().unwrap_or(0) as i64);
            damage_count.set(replica.store.get_damage_count() as i64);
            replica.get_head_version().is_some() && replica.is_listed.load(Ordering::SeqCst)
        });
        Self {
            pull_failures: node.register_metric(
                "mirror_pull_failures",
                "Failed or rejected replies; source is the address of a publisher or another mirror",
                Family::default(),
            ),
            installed_snapshots: node.register_metric(
                "mirror_installed_snapshots",
                "Whole tables downloaded and installed",
                Counter::default(),
            ),
        }
    }
}
