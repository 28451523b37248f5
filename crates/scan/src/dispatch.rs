//! Answers a client's query: selects one replica of every shard, admits or sheds, and assembles the parts.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tpir_engine::CountGuard;
use tpir_protocol::feed::Shard;
use tpir_protocol::lookup::{QueryKind, Refusal};
use tpir_protocol::peer::Backlog;

use crate::fallback_monitor::FallbackMonitor;
use crate::local::LocalShard;
use crate::membership::{Membership, Peer, PeerHealth};
use crate::metrics::Metrics;
use crate::query::Query;
use crate::resend_budget::ResendBudget;
use crate::version::Version;

/// Forwarding costs CPU and bandwidth, so a query leaves this replica only if the local queries need this much scan
/// time and a peer is faster by `FORWARD_LATENCY_RATIO`.
const MIN_FORWARD_SCAN_TIME: Duration = Duration::from_millis(50);
const FORWARD_LATENCY_RATIO: f64 = 1.3;
/// Paced replicas on one host have equal latency until it is saturated, so only a pass that is late by this factor
/// counts as a difference between them.
const PACED_FORWARD_FACTOR: f64 = 1.6;
/// Random scaling of the peers' latencies, so that servers with the same heartbeats do not all select one peer.
const SELECTION_JITTER: std::ops::Range<f64> = 1.0..1.3;
const HEDGE_CHECK_INTERVAL: Duration = Duration::from_millis(300);

struct Candidate {
    peer: Arc<Peer>,
    backlog: Backlog,
    /// Responsive, not draining, and known to hold the query's version.
    is_preferred: bool,
}

pub(crate) struct Dispatcher {
    pub shard: Shard,
    /// Zero without pacing.
    pub paced_pass_duration: Duration,
    pub local: Arc<LocalShard>,
    pub membership: Arc<Membership>,
    pub metrics: Metrics,
    pub resend_budget: Mutex<ResendBudget>,
    pub fallback_monitor: Mutex<FallbackMonitor>,
    pub request_count: Arc<AtomicUsize>,
}

impl Dispatcher {
    /// Returns whether every other shard has a replica that answers queries.
    pub fn has_every_shard(&self) -> bool {
        let peers = self.membership.peers.read();
        let has_replica =
            |shard| peers.iter().any(|peer| peer.get_health().is_some_and(|health| health.shard == shard));
        self.list_shards().all(|shard| shard == self.shard || has_replica(shard))
    }

    /// Reserves memory for one client request, which may wait for a version or for other shards.
    pub fn reserve_request(&self) -> Result<CountGuard, Refusal> {
        let geometry = self.local.read_table(|table| table.window.newest().manifest.matrices.records.geometry);
        let max_count = self.local.policy.get_max_query_count(geometry.ok_or(Refusal::Unavailable)?);
        CountGuard::try_new(&self.request_count, max_count).ok_or(Refusal::Overloaded)
    }

    pub async fn compute_answer(&self, query: &Query, priority: u8) -> Result<Bytes, Refusal> {
        self.fallback_monitor.lock().record_query(query.kind, Instant::now());
        let mut part_futures = Vec::with_capacity(self.shard.count as usize);
        for shard in self.list_shards() {
            let (peer, backlog) = self.select_replica(shard, &query.version)?;
            if !self.local.policy.is_admitted(priority, backlog, query.geometry()) {
                return Err(Refusal::Overloaded);
            }
            part_futures.push(self.compute_part(shard, peer, query));
        }
        if query.kind != (QueryKind::Quorum { is_resend: true }) {
            self.resend_budget.lock().record_first_attempt();
        } else if !self.resend_budget.lock().try_take_token(Instant::now()) {
            return Err(Refusal::Overloaded);
        }
        let mut parts = try_join_all(part_futures).await?;
        if self.shard == Shard::WHOLE {
            return Ok(parts.swap_remove(0));
        }
        let mut answer = vec![0; query.get_answer_bytes()];
        for (shard, part) in self.list_shards().zip(parts) {
            query.get_part_layout(shard).copy_to_answer(&part, &mut answer);
        }
        Ok(answer.into())
    }

    fn list_shards(&self) -> impl Iterator<Item = Shard> {
        (0..self.shard.count).map(|index| Shard { index, ..self.shard })
    }

    /// Returns the peer that should compute `shard`, or `None` for this process, and the backlog there.
    fn select_replica(&self, shard: Shard, version: &Version) -> Result<(Option<Arc<Peer>>, Backlog), Refusal> {
        if shard != self.shard {
            let candidate = self.select_peer(shard, version, &[]).ok_or(Refusal::Unavailable)?;
            return Ok((Some(candidate.peer), candidate.backlog));
        }
        let backlog = self.local.get_backlog();
        if backlog.estimate_scan_time() > MIN_FORWARD_SCAN_TIME
            && backlog.estimate_latency() > self.paced_pass_duration.mul_f64(PACED_FORWARD_FACTOR)
            && let Some(candidate) = self.select_peer(shard, version, &[])
            && candidate.is_preferred
            // Forwarding between saturated replicas only adds to their load.
            && candidate.backlog.estimate_latency() < self.local.policy.max_backlog / 2
            && candidate.backlog.estimate_latency().mul_f64(FORWARD_LATENCY_RATIO) < backlog.estimate_latency()
        {
            return Ok((Some(candidate.peer), candidate.backlog));
        }
        Ok((None, backlog))
    }

    fn select_peer(&self, shard: Shard, version: &Version, excluded_peers: &[Arc<Peer>]) -> Option<Candidate> {
        let peers = self.membership.peers.read();
        let (peer, health) = peers
            .iter()
            .filter(|peer| !excluded_peers.iter().any(|excluded| Arc::ptr_eq(excluded, peer)))
            .filter_map(|peer| Some((peer, peer.get_health().filter(|health| health.shard == shard)?)))
            .min_by_key(|(_, health)| {
                // The constant makes the jitter break ties between idle peers too.
                let latency = health.backlog.estimate_latency() + Duration::from_millis(1);
                (
                    health.is_stalled,
                    !is_preferred(health, version),
                    latency.mul_f64(rand::random_range(SELECTION_JITTER)),
                )
            })?;
        Some(Candidate { peer: peer.clone(), backlog: health.backlog, is_preferred: is_preferred(&health, version) })
    }

    async fn compute_part(&self, shard: Shard, peer: Option<Arc<Peer>>, query: &Query) -> Result<Bytes, Refusal> {
        if let Some(peer) = peer {
            let result = self.request_part(shard, peer, query).await;
            if result.is_ok() || shard != self.shard {
                return result;
            }
        }
        self.local.compute_part(query).await
    }

    /// Asks `first_peer`, and another replica whenever the last one asked fails or stalls. For this process's own
    /// shard it returns an error instead, and the caller computes the part.
    async fn request_part(&self, shard: Shard, first_peer: Arc<Peer>, query: &Query) -> Result<Bytes, Refusal> {
        let part_bytes = query.get_part_layout(shard).byte_count();
        let mut requests = FuturesUnordered::new();
        let mut asked_peers = Vec::new();
        let mut next_peer = Some(first_peer);
        let mut refusal = Refusal::Unavailable;
        loop {
            if let Some(peer) = next_peer.take() {
                self.metrics.forwarded_queries.inc();
                requests.push(peer.forwarder.request_part(query.clone()));
                asked_peers.push(peer);
            }
            let is_responsive = |peer: &Arc<Peer>| peer.get_health().is_some_and(|health| !health.is_stalled);
            match tokio::time::timeout(HEDGE_CHECK_INTERVAL, requests.next()).await {
                Ok(Some(Ok(part))) if part.len() == part_bytes => return Ok(part),
                Ok(Some(result)) => refusal = result.err().unwrap_or(refusal),
                Ok(None) => return Err(refusal),
                Err(_) if asked_peers.last().is_some_and(is_responsive) => continue,
                Err(_) => {}
            }
            if shard == self.shard {
                return Err(refusal);
            }
            next_peer = self.select_peer(shard, &query.version, &asked_peers).map(|candidate| candidate.peer);
        }
    }
}

/// Heartbeats trail the versions, so a peer counts as current if it was within a few versions.
fn is_preferred(health: &PeerHealth, version: &Version) -> bool {
    const MAX_VERSION_LAG: u64 = 3;
    !health.is_stalled && !health.is_draining && health.newest_version + MAX_VERSION_LAG >= version.manifest.version
}
