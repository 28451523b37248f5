//! This process's shard: the matrix together with the versions that it may answer at.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tpir_engine::ScanMatrix;
use tpir_protocol::lookup::Refusal;
use tpir_protocol::peer::Backlog;
use tpir_table::Hash;

use crate::admission::AdmissionPolicy;
use crate::rate::RateMeter;
use crate::window::{Version, VersionWindow};

/// How long a request waits for a version that is newer than this server's newest.
const VERSION_TIMEOUT: Duration = Duration::from_millis(200);

pub(crate) struct LoadedTable {
    pub matrix: Arc<ScanMatrix>,
    pub window: VersionWindow,
}

pub(crate) struct LocalShard {
    /// `None` while the matrix is being loaded. Only the feed writes it.
    pub table: watch::Sender<Option<LoadedTable>>,
    pub policy: AdmissionPolicy,
    pub query_rate: RateMeter,
}

impl LocalShard {
    pub fn read_table<T>(&self, read: impl FnOnce(&LoadedTable) -> T) -> Option<T> {
        self.table.borrow().as_ref().map(read)
    }

    pub fn get_backlog(&self) -> Backlog {
        self.read_table(|table| table.matrix.get_backlog()).unwrap_or_default()
    }

    /// Returns the weight that this server advertises. Under load it follows the rate of queries scanned here,
    /// forwarded ones included, so clients send queries to where forwarding would have moved them.
    pub fn compute_weight(&self) -> u32 {
        const CAPACITY_FRACTION: f64 = 0.25;
        /// Below this scan cost, the cost of the request dominates.
        const MIN_QUERY_COST_NS: u64 = 10_000;
        let capacity = 1e9 / self.get_backlog().query_cost_ns.max(MIN_QUERY_COST_NS) as f64;
        (self.query_rate.get_rate() + CAPACITY_FRACTION * capacity).ceil() as u32
    }

    /// Returns `None` if no version is served.
    pub fn get_newest_served_version(&self) -> Option<u64> {
        self.read_table(|LoadedTable { window, .. }| {
            window.get_oldest_served_version().map(|_| window.newest().manifest().version)
        })?
    }

    /// Waits up to [`VERSION_TIMEOUT`] until `is_present` holds, unless no table is loaded.
    pub async fn wait_until(&self, is_present: impl Fn(&VersionWindow) -> bool) {
        let is_done = |table: &Option<LoadedTable>| table.as_ref().is_none_or(|table| is_present(&table.window));
        if !is_done(&self.table.borrow()) {
            let _ = tokio::time::timeout(VERSION_TIMEOUT, self.table.subscribe().wait_for(is_done)).await;
        }
    }

    /// Returns the served version with `manifest_hash`, after a short wait if `version` is newer than the newest.
    pub async fn resolve_version(&self, manifest_hash: &Hash, version: u64) -> Result<Arc<Version>, Refusal> {
        self.wait_until(|window| window.newest().manifest().version >= version).await;
        self.read_table(|table| table.window.find_served_version(manifest_hash, version).cloned())
            .ok_or(Refusal::Unavailable)?
    }

    /// Returns this shard's part of the answer. `share` must have the length that `version` requires.
    pub async fn compute_part(&self, version: &Version, share: Bytes) -> Result<Bytes, Refusal> {
        let manifest = version.manifest();
        self.query_rate.record_event();
        // The feed prunes under the write lock, so a version that is served here outlives the submission.
        let submission = self.read_table(|table| {
            table.window.find_served_version(&version.manifest_hash, manifest.version)?;
            let max_query_count = self.policy.get_max_query_count(manifest.geometry);
            table.matrix.submit_query(manifest.into(), share, max_query_count).ok_or(Refusal::Overloaded)
        });
        submission.ok_or(Refusal::Unavailable)??.await.map(Bytes::from).map_err(|_| Refusal::Unavailable)
    }
}
