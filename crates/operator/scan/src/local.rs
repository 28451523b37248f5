//! This process's shard: the matrices together with the versions that they may answer at.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tpir_protocol::bulk_share::BulkShare;
use tpir_protocol::feed::Shard;
use tpir_protocol::lookup::{MetadataReply, MetadataRequest, QueryRequest, Refusal};
use tpir_protocol::peer::ReplicaLoad;
use tpir_scan_engine::{CountGuard, MatrixVersion, PartLayout, ScanMatrix};
use tpir_table::{Hash, LayoutId, PerMatrix};

use crate::admission::Admission;
use crate::balance::Balancer;
use crate::bulk_throttle::BulkThrottle;
use crate::lease::Timestamp;
use crate::query::Query;
use crate::served_versions::ServedVersions;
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
    pub admission: Admission,
    pub balance: Balancer,
    pub bulk_throttle: Mutex<BulkThrottle>,
}

impl LocalShard {
    pub fn get_bulk_share(&self) -> BulkShare {
        self.bulk_throttle.lock().get_share(Instant::now())
    }

    pub fn read_table<T>(&self, read: impl FnOnce(&LoadedTable) -> T) -> Option<T> {
        self.table.borrow().as_ref().map(read)
    }

    /// Returns the load for this server's own clients, whose answers also wait to be written.
    pub fn get_load(&self, now: Instant) -> ReplicaLoad {
        let (query_cost, scan_delay) = self.measure_scan();
        self.balance.describe_load(query_cost, scan_delay + self.admission.get_write_delay(now))
    }

    /// Returns the load for other scan servers, whose parts do not wait behind the answers to this server's clients.
    pub fn get_peer_load(&self, now: Instant) -> ReplicaLoad {
        ReplicaLoad { delay: self.measure_scan().1, ..self.get_load(now) }
    }

    /// Returns the cost of one more query, and the time that the queries in progress need.
    pub fn measure_scan(&self) -> (Duration, Duration) {
        let scan = self.read_table(|table| {
            let query_cost = table.layouts.back().map(|layout| layout.matrices.records.get_query_cost());
            (query_cost.unwrap_or_default(), table.iterate_matrices().map(|matrix| matrix.estimate_delay()).sum())
        });
        scan.unwrap_or_default()
    }

    /// Reserves memory for `request`, which may wait for its version or for other shards.
    pub fn reserve_memory(&self, request: &QueryRequest) -> Result<CountGuard, Refusal> {
        let geometry = self.read_table(|table| table.window.newest().manifest.matrices[request.matrix].geometry);
        let layout = PartLayout {
            shard: Shard::WHOLE,
            geometry: geometry.ok_or(Refusal::Unavailable)?,
            product: request.kind.into(),
        };
        // The stripes' sums and the assembled answer are in memory together.
        self.admission.reserve_memory(request.share.len() + 2 * layout.byte_count())
    }

    /// Returns `None` if no version is served.
    pub fn get_served_versions(&self) -> Option<ServedVersions> {
        self.read_table(|table| table.window.get_served_versions())?
    }

    /// Returns `None` if no version is served.
    pub fn get_newest_served_version(&self) -> Option<u64> {
        self.get_served_versions().map(|served| served.newest)
    }

    /// Waits up to [`VERSION_TIMEOUT`] until `is_present` holds, unless no table is loaded.
    async fn wait_until(&self, is_present: impl Fn(&VersionWindow) -> bool) {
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

    /// Waits briefly for the version that `request` names, if this server lacks it.
    pub async fn create_metadata_reply(&self, request: &MetadataRequest) -> MetadataReply {
        if let Some(manifest_hash) = &request.manifest_hash {
            self.wait_until(|window| window.find_version(manifest_hash).is_some()).await;
        }
        let reply = self.read_table(|LoadedTable { window, .. }| {
            let version = request.manifest_hash.map_or(Some(window.newest()), |hash| window.find_version(&hash));
            Ok(window.create_metadata_update(version.ok_or(Refusal::VersionUnknown)?, request))
        });
        reply.unwrap_or(Err(Refusal::Unavailable))
    }

    /// Returns this shard's part of the answer.
    pub async fn compute_part(&self, query: &Query) -> Result<Bytes, Refusal> {
        let manifest = &query.version.manifest;
        // The feed prunes under the write lock, so a version that is served here outlives the submission.
        let submission = self.read_table(|table| {
            table.window.find_served_version(&manifest.hash(), manifest.version)?;
            let layout =
                table.layouts.iter().rfind(|layout| layout.id == manifest.layout_id).ok_or(Refusal::VersionExpired)?;
            let version = MatrixVersion::new(manifest, query.matrix);
            Ok(layout.matrices[query.matrix].submit_query(version, query.kind.into(), query.share.clone()))
        });
        let submitted_at = Instant::now();
        let _scan_guard = self.admission.track_scan(submitted_at);
        let part = submission.ok_or(Refusal::Unavailable)??.await.map_err(|_| Refusal::Unavailable)?;
        let now = Instant::now();
        self.balance.record_scan(now - submitted_at, now);
        Ok(part.into())
    }
}
