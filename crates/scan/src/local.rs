//! This process's shard: the matrices together with the versions that they may answer at.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tpir_engine::{MatrixVersion, ScanMatrix};
use tpir_protocol::lookup::Refusal;
use tpir_protocol::peer::Backlog;
use tpir_table::{Hash, LayoutId, PerMatrix};

use crate::admission::AdmissionPolicy;
use crate::lease::Timestamp;
use crate::query::Query;
use crate::rate::RateMeter;
use crate::version::Version;
use crate::window::VersionWindow;

/// How long a request waits for a version that is newer than this server's newest.
const VERSION_TIMEOUT: Duration = Duration::from_millis(200);

pub(crate) struct Layout {
    pub id: LayoutId,
    pub matrices: PerMatrix<Arc<ScanMatrix>>,
}

pub(crate) struct LoadedTable {
    pub window: VersionWindow,
    /// The layouts of the window's versions, oldest first.
    pub layouts: VecDeque<Layout>,
}

impl LoadedTable {
    pub fn iterate_matrices(&self) -> impl Iterator<Item = &Arc<ScanMatrix>> {
        self.layouts.iter().flat_map(|layout| layout.matrices.values())
    }

    /// Renews the lease, and frees the deltas and layouts that only expired versions need.
    pub fn record_poll(&mut self, sent_at: Timestamp, head_version: Option<u64>) {
        self.window.record_poll(sent_at, head_version);
        let oldest = &self.window.oldest().manifest;
        while self.layouts.pop_front_if(|layout| layout.id != oldest.layout_id).is_some() {}
        self.iterate_matrices().for_each(|matrix| matrix.prune_versions(oldest.version));
    }
}

pub(crate) struct LocalShard {
    /// `None` while the matrix is being loaded. Only the feed writes it.
    pub table: watch::Sender<Option<LoadedTable>>,
    pub policy: AdmissionPolicy,
    pub query_rate: Mutex<RateMeter>,
}

impl LocalShard {
    pub fn read_table<T>(&self, read: impl FnOnce(&LoadedTable) -> T) -> Option<T> {
        self.table.borrow().as_ref().map(read)
    }

    pub fn get_backlog(&self) -> Backlog {
        self.read_table(|table| Some(table.layouts.back()?.matrices.records.get_backlog()))
            .flatten()
            .unwrap_or_default()
    }

    /// Returns the weight that this server advertises. Under load it follows the rate of queries scanned here,
    /// forwarded ones included, so clients send queries to where forwarding would have moved them.
    pub fn compute_weight(&self) -> u32 {
        const CAPACITY_FRACTION: f64 = 0.25;
        /// Below this scan cost, the cost of the request dominates.
        const MIN_QUERY_COST_NS: u64 = 10_000;
        let capacity = 1e9 / self.get_backlog().query_cost_ns.max(MIN_QUERY_COST_NS) as f64;
        (self.query_rate.lock().get_rate(Instant::now()) + CAPACITY_FRACTION * capacity).ceil() as u32
    }

    /// Returns `None` if no version is served.
    pub fn get_newest_served_version(&self) -> Option<u64> {
        self.read_table(|LoadedTable { window, .. }| {
            window.get_oldest_served_version().map(|_| window.newest().manifest.version)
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
        self.wait_until(|window| window.newest().manifest.version >= version).await;
        self.read_table(|table| table.window.find_served_version(manifest_hash, version).cloned())
            .ok_or(Refusal::Unavailable)?
    }

    /// Returns this shard's part of the answer.
    pub async fn compute_part(&self, query: &Query) -> Result<Bytes, Refusal> {
        let manifest = &query.version.manifest;
        self.query_rate.lock().record_event(Instant::now());
        // The feed prunes under the write lock, so a version that is served here outlives the submission.
        let submission = self.read_table(|table| {
            table.window.find_served_version(&manifest.hash(), manifest.version)?;
            let layout =
                table.layouts.iter().rfind(|layout| layout.id == manifest.layout_id).ok_or(Refusal::VersionExpired)?;
            let (version, max_query_count) =
                (MatrixVersion::new(manifest, query.matrix), self.policy.get_max_query_count(query.geometry()));
            layout.matrices[query.matrix]
                .submit_query(version, query.kind.into(), query.share.clone(), max_query_count)
                .ok_or(Refusal::Overloaded)
        });
        submission.ok_or(Refusal::Unavailable)??.await.map(Bytes::from).map_err(|_| Refusal::Unavailable)
    }
}
