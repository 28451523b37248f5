//! Copying signed versions that the Raft log does not deliver, from other replicas or else from the mirrors.

use std::time::Duration;

use anyhow::ensure;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};
use tpir_replication::{Evidence, HeadReply, SourceClient, Tolerance, run_blocking, store_acknowledgment};
use tpir_server_runtime::Node;
use tpir_store::{Position, Store};
use tpir_transport::HttpClient;

use crate::local_table::LocalTable;
use crate::raft::LogStore;
use crate::replica_addresses::ReplicaAddresses;

pub const HEAD_TIMEOUT: Duration = Duration::from_secs(2);
pub const RETRY_DELAY: Duration = Duration::from_millis(100);
pub const WARNING_INTERVAL: Duration = Duration::from_secs(10);
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
const FIRST_MIRROR_TIMEOUT: Duration = Duration::from_secs(4);

pub struct Sources {
    pub table: LocalTable,
    /// The other replicas.
    pub publishers: Vec<SourceClient>,
    pub mirrors: Vec<SourceClient>,
    /// Prevents two tasks from downloading the same snapshot.
    download_lock: tokio::sync::Mutex<()>,
}

impl Sources {
    pub fn new(node: &Node, addresses: &ReplicaAddresses, replica_index: usize, table: LocalTable) -> Self {
        let deployment = node.deployment();
        let mut publishers = addresses.create_clients();
        publishers.remove(replica_index);
        let mirrors =
            deployment.operators.iter().map(|peer| node.create_operator_client(peer.id, &peer.mirror_address));
        // `MirrorRotation` limits a mirror that is slow on purpose.
        let create_source = |client: HttpClient| {
            SourceClient::new(client.with_stall_timeout(STALL_TIMEOUT)).with_tolerance(Tolerance::UNLIMITED)
        };
        Self::with_clients(
            table,
            publishers.into_iter().map(create_source).collect(),
            mirrors.map(create_source).collect(),
        )
    }

    pub fn with_clients(table: LocalTable, publishers: Vec<SourceClient>, mirrors: Vec<SourceClient>) -> Self {
        Self { table, publishers, mirrors, download_lock: Default::default() }
    }

    /// Returns the store's position once it satisfies `is_sufficient`, copying from any source whose head does.
    ///
    /// A mirror may hold a forgery, so one is asked only after every such replica has failed, and only for a version
    /// that `log` names, unless most replicas have lost data.
    pub async fn catch_up_until(&self, log: &LogStore, is_sufficient: impl Fn(Position) -> bool) -> Position {
        let get_result = || self.table.store.get_position().filter(|&position| is_sufficient(position));
        let (mut rotation, mut tried_replicas) = (MirrorRotation::default(), Vec::new());
        let mut next_warning_at = Instant::now() + WARNING_INTERVAL;
        loop {
            if let Some(position) = get_result() {
                return position;
            }
            let guard = self.download_lock.lock().await;
            if get_result().is_some() {
                continue;
            }
            match list_sufficient_sources(&self.publishers, &tried_replicas, 1, &is_sufficient).await[..] {
                [index] => {
                    tried_replicas.push(index);
                    self.pull_from(&self.publishers[index], &is_sufficient).await;
                }
                _ => {
                    tried_replicas.clear();
                    let accepts_any_version = self.have_most_replicas_lost_data().await;
                    let is_acceptable =
                        |head| is_sufficient(head) && (accepts_any_version || log.contains_position(head));
                    let candidates = list_sufficient_sources(&self.mirrors, &[], usize::MAX, &is_acceptable).await;
                    rotation.pull_from_next(self, &candidates, (!accepts_any_version).then_some(log)).await;
                }
            }
            drop(guard);
            if get_result().is_none() {
                if Instant::now() >= next_warning_at {
                    tracing::warn!("no replica or mirror has delivered the version that this replica needs");
                    next_warning_at = Instant::now() + WARNING_INTERVAL;
                }
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// Returns whether another replica claims a head that `is_sufficient`.
    pub async fn has_replica_with(&self, is_sufficient: impl Fn(Position) -> bool) -> bool {
        !list_sufficient_sources(&self.publishers, &[], 1, &is_sufficient).await.is_empty()
    }

    /// Returns the version of the newest valid acknowledgment that a mirror shows, or 0.
    pub async fn fetch_acknowledged_version(&self) -> u64 {
        let replies = join_all(self.mirrors.iter().map(|mirror| timeout(HEAD_TIMEOUT, mirror.get_head()))).await;
        let acknowledgments = replies.into_iter().filter_map(|reply| reply.ok()?.ok()?.acknowledgment);
        let verified =
            acknowledgments.filter(|acknowledgment| acknowledgment.verify(self.table.store.get_verifier()).is_ok());
        verified.map(|acknowledgment| acknowledgment.version).max().unwrap_or(0)
    }

    /// Copies whatever `source` has that is newer than the store, until its head `is_sufficient`. The caller checks the store's position.
    pub async fn pull_from(&self, source: &SourceClient, is_sufficient: impl Fn(Position) -> bool) {
        let table = self.table.clone();
        if let Err(error) =
            source.pull(&self.table.store, is_sufficient, move |transition| table.advance_planners(transition)).await
        {
            tracing::warn!(source = source.address(), error = format!("{error:#}"), "cannot copy the table");
        }
        self.table.preload_planners();
    }

    /// Copies the table of `source` if `log` names its version. Single versions would be stored before their end is known.
    async fn pull_logged_snapshot(&self, source: &SourceClient, log: &LogStore) {
        let store = self.table.store.clone();
        let install_snapshot = async {
            let min_version = store.get_position().map_or(0, |head| head.version + 1);
            let table = Box::pin(source.download_snapshot(&store, min_version)).await?;
            ensure!(log.contains_position(table.get_position()), "the Raft log does not name the snapshot's version");
            Ok(run_blocking(move || store.install(table)).await?)
        };
        if let Err(error) = install_snapshot.await {
            tracing::warn!(source = source.address(), error = format!("{error:#}"), "cannot copy the table");
        }
        self.table.preload_planners();
    }

    async fn have_most_replicas_lost_data(&self) -> bool {
        let store = &self.table.store;
        let has_lost_data = |is_mark_complete: bool, head: Option<Position>, evidence: Evidence| {
            !is_mark_complete
                || head.is_none()
                || evidence.head.is_some_and(|head| head.version < evidence.get_newest_version())
        };
        let reports =
            join_all(self.publishers.iter().map(|source| timeout(HEAD_TIMEOUT, source.fetch_report(store)))).await;
        let reports = reports.into_iter().flatten().filter_map(|(reply, evidence)| Some((reply?, evidence)));
        let peer_count = reports
            .filter(|(reply, evidence)| has_lost_data(reply.status.is_disk_intact, reply.position, *evidence))
            .count();
        let own_loss = has_lost_data(store.is_high_water_mark_complete(), store.get_position(), Evidence::from(store));
        2 * (peer_count + usize::from(own_loss)) > self.publishers.len() + 1
    }
}

/// Stores a confirmed leader's acknowledgment. Completes the high-water mark if the leader's own is complete and `store`
/// has reached its head. A failed write stops the replica through [`Store::wait_for_failure`].
pub async fn record_leader_reply(store: &Store, reply: &HeadReply) {
    store_acknowledgment(store, reply).await;
    let has_reached = |head: Position| store.get_position().is_some_and(|own| own.version >= head.version);
    if reply.status.is_disk_intact && reply.position.is_some_and(has_reached) {
        // A table without edits has arrived as a snapshot, which sets no mark.
        let (store, is_mark_unset) = (store.clone(), store.get_high_water_mark().is_none());
        let complete_mark = move || {
            if is_mark_unset {
                store.record_high_water_mark()?;
            }
            store.complete_high_water_mark()
        };
        let _ = run_blocking(complete_mark).await;
    }
}

/// Tries mirrors in turn. A lying mirror cannot be told from a large table, so the timeout doubles when it expires.
#[derive(Default)]
pub struct MirrorRotation {
    next_index: usize,
    timeout_count: u32,
}

impl MirrorRotation {
    /// `candidates` are indices into [`Sources::mirrors`]. With `log`, only a version that it names is accepted.
    pub async fn pull_from_next(&mut self, sources: &Sources, candidates: &[usize], log: Option<&LogStore>) {
        let Some(&index) = candidates.iter().min_by_key(|&&index| (index < self.next_index, index)) else { return };
        self.next_index = index + 1;
        let limit = FIRST_MIRROR_TIMEOUT * 2u32.saturating_pow(self.timeout_count);
        let pull_table = async {
            match log {
                Some(log) => sources.pull_logged_snapshot(&sources.mirrors[index], log).await,
                None => sources.pull_from(&sources.mirrors[index], |_| false).await,
            }
        };
        if timeout(limit, pull_table).await.is_err() {
            tracing::warn!(operator = index + 1, ?limit, "copying the table from a mirror timed out");
            self.timeout_count += 1;
        }
    }
}

/// Returns the indices of the first `max_count` of `sources` that claim a sufficient head.
async fn list_sufficient_sources(
    sources: &[SourceClient],
    excluded_indices: &[usize],
    max_count: usize,
    is_sufficient: &impl Fn(Position) -> bool,
) -> Vec<usize> {
    let get_claim = |index: usize| async move {
        Some((index, timeout(HEAD_TIMEOUT, sources[index].get_head()).await.ok()?.ok()?.position?))
    };
    let mut claims: FuturesUnordered<_> =
        (0..sources.len()).filter(|index| !excluded_indices.contains(index)).map(get_claim).collect();
    let mut indices = Vec::new();
    while indices.len() < max_count
        && let Some(claim) = claims.next().await
    {
        indices.extend(claim.filter(|&(_, position)| is_sufficient(position)).map(|(index, _)| index));
    }
    indices
}
