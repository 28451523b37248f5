//! Answers a client's query: selects one replica of every shard, admits or sheds, and assembles the parts.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tpir_protocol::advice::Advice;
use tpir_protocol::feed::Shard;
use tpir_protocol::lookup::Refusal;
use tpir_scan_engine::CountGuard;
use tpir_server_runtime::GateFraction;

use crate::fallback_monitor::FallbackMonitor;
use crate::local::LocalShard;
use crate::membership::{Membership, Peer, PeerHealth};
use crate::metrics::Metrics;
use crate::query::Query;
use crate::served_versions::ServedVersions;
use crate::state_files::StateFiles;
use crate::version::Version;

/// Added to the silence timeout, since a query waits briefly for its batch.
const HEDGE_CHECK_MARGIN: Duration = Duration::from_millis(5);
/// A server sheds direct queries first.
pub(crate) const RELAYED_PRIORITY: u8 = u8::MAX;

/// How a query has reached this server.
#[derive(Clone, Copy)]
pub(crate) enum QuerySource {
    Direct {
        priority: u8,
        gate_fraction: GateFraction,
    },
    /// A relay has chosen this replica, and admitted the whole lookup within its credit.
    Relay,
}

pub(crate) struct Dispatcher {
    pub shard: Shard,
    pub local: Arc<LocalShard>,
    pub membership: Arc<Membership>,
    pub metrics: Metrics,
    pub fallback_monitor: Mutex<FallbackMonitor>,
    /// Locked while a suspension is applied and stored, so that the file holds the latest.
    pub state_files: StateFiles,
    /// The admitted queries that have not come from a relay.
    pub direct_query_count: Arc<AtomicUsize>,
}

impl Dispatcher {
    /// Returns the versions of the most advanced replica of each other shard, or `None` if a shard has no replica that
    /// answers queries. Heartbeats trail the versions, so `answered_version`, which every shard has just used, counts too.
    pub fn list_other_shards_versions(&self, answered_version: Option<u64>) -> Option<Vec<ServedVersions>> {
        let peers = self.membership.peers.read();
        let find_versions = |shard| {
            let replicas = peers.iter().filter_map(|peer| peer.get_health()).filter(|health| health.shard == shard);
            let PeerHealth { served, is_stalled, .. } =
                replicas.max_by_key(|PeerHealth { served, is_stalled, .. }| {
                    (!is_stalled, served.newest, !served.is_feed_stalled, Reverse(served.oldest))
                })?;
            let newest = served.newest.max(answered_version.unwrap_or(0));
            Some(ServedVersions { newest, is_feed_stalled: served.is_feed_stalled || is_stalled, ..served })
        };
        self.list_shards().filter(|&shard| shard != self.shard).map(find_versions).collect()
    }

    pub fn get_advice(&self, gate_fraction: GateFraction) -> Advice {
        let now = Instant::now();
        let (min_priority, delay) = self.local.admission.get_advice(gate_fraction, now);
        Advice { min_priority, delay, suspects: self.fallback_monitor.lock().list_suspects(now) }
    }

    pub async fn compute_answer(&self, query: &Query, source: QuerySource) -> Result<Bytes, Refusal> {
        let (priority, gate_fraction) = match source {
            QuerySource::Direct { priority, gate_fraction } => (priority, gate_fraction),
            QuerySource::Relay => (RELAYED_PRIORITY, GateFraction(None)),
        };
        let now = Instant::now();
        self.fallback_monitor.lock().record_query(query.kind, now);
        let (mut part_futures, mut max_delay) = (Vec::with_capacity(self.shard.count as usize), Duration::ZERO);
        for shard in self.list_shards() {
            let (peer, delay) = self.select_replica(shard, &query.version, source, now)?;
            max_delay = max_delay.max(delay);
            part_futures.push(self.compute_part(shard, peer, query));
        }
        self.local.admission.admit_query(priority, gate_fraction, max_delay, now)?;
        let _gauge_guard =
            scopeguard::guard(self.metrics.queries_in_progress.inc(), |_| _ = self.metrics.queries_in_progress.dec());
        let _count_guard =
            CountGuard::new(&self.direct_query_count, usize::from(!matches!(source, QuerySource::Relay)));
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

    /// Records that a query which arrived at `received_at` has its answer.
    pub fn record_answer(&self, received_at: Instant, now: Instant) {
        self.metrics.query_duration.observe((now - received_at).as_secs_f64());
        self.local.admission.record_answer(now - received_at, now);
        self.local.bulk_throttle.lock().record_answer(now - received_at, now);
    }

    fn list_shards(&self) -> impl Iterator<Item = Shard> {
        (0..self.shard.count).map(|index| Shard { index, ..self.shard })
    }

    /// Returns the peer that should compute `shard`, or `None` for this process, and the delay there.
    fn select_replica(
        &self,
        shard: Shard,
        version: &Version,
        source: QuerySource,
        now: Instant,
    ) -> Result<(Option<Arc<Peer>>, Duration), Refusal> {
        if shard != self.shard {
            let (peer, health) =
                draw_by_weight(&self.list_healthiest_peers(shard, version, |_, _| true)).ok_or(Refusal::Unavailable)?;
            return Ok((Some(peer), health.load.delay));
        }
        let (load, balance) = (self.local.get_load(now), &self.local.balance);
        if matches!(source, QuerySource::Relay) {
            return Ok((None, load.delay));
        }
        let has_capacity =
            |_: &Arc<Peer>, health: &PeerHealth| is_preferred(health, version) && !balance.is_late(health.load.delay);
        let peers = self.list_healthiest_peers(shard, version, has_capacity);
        let total_weight: f64 = peers.iter().map(|(_, health)| f64::from(health.load.weight)).sum();
        if let Some((peer, health)) = draw_by_weight(&peers)
            && rand::random_bool(balance.compute_forwarded_fraction(load, total_weight / peers.len() as f64))
        {
            // The answer still leaves through this server's network.
            return Ok((Some(peer), health.load.delay + self.local.admission.get_write_delay(now)));
        }
        Ok((None, load.delay))
    }

    /// Returns the healthiest replicas of `shard` that are eligible.
    fn list_healthiest_peers(
        &self,
        shard: Shard,
        version: &Version,
        is_eligible: impl Fn(&Arc<Peer>, &PeerHealth) -> bool,
    ) -> Vec<(Arc<Peer>, PeerHealth)> {
        let peers = self.membership.peers.read();
        let mut replicas = Vec::from_iter(peers.iter().filter_map(|peer| Some((peer.clone(), self.get_health(peer)?))));
        replicas.retain(|(peer, health)| health.shard == shard && is_eligible(peer, health));
        let get_rank = |health: &PeerHealth| (health.is_stalled, !is_preferred(health, version));
        let best_rank = replicas.iter().map(|(_, health)| get_rank(health)).min();
        replicas.retain(|(_, health)| Some(get_rank(health)) == best_rank);
        replicas
    }

    /// Unanswered queries show a stall long before the heartbeats do.
    fn get_health(&self, peer: &Peer) -> Option<PeerHealth> {
        let mut health = peer.get_health()?;
        health.is_stalled |= peer.forwarder.get_silence_duration() >= self.local.balance.get_silence_timeout();
        Some(health)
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
            let is_responsive = |peer: &Arc<Peer>| self.get_health(peer).is_some_and(|health| !health.is_stalled);
            match tokio::time::timeout(self.local.balance.get_silence_timeout() + HEDGE_CHECK_MARGIN, requests.next())
                .await
            {
                Ok(Some(Ok(part))) if part.len() == part_bytes => return Ok(part),
                Ok(Some(result)) => refusal = result.err().unwrap_or(refusal),
                Ok(None) => return Err(refusal),
                Err(_) if asked_peers.last().is_some_and(is_responsive) => continue,
                Err(_) => {}
            }
            if shard == self.shard {
                return Err(refusal);
            }
            let is_unasked =
                |peer: &Arc<Peer>, _: &PeerHealth| !asked_peers.iter().any(|asked| Arc::ptr_eq(asked, peer));
            next_peer =
                draw_by_weight(&self.list_healthiest_peers(shard, &query.version, is_unasked)).map(|(peer, _)| peer);
        }
    }
}

fn draw_by_weight(replicas: &[(Arc<Peer>, PeerHealth)]) -> Option<(Arc<Peer>, PeerHealth)> {
    replicas.choose_weighted(&mut rand::rng(), |(_, health)| u64::from(health.load.weight) + 1).ok().cloned()
}

/// Heartbeats trail the versions, so a peer counts as current if it was within half a second of them.
fn is_preferred(health: &PeerHealth, version: &Version) -> bool {
    const MAX_VERSION_LAG: u64 = 10;
    !health.is_stalled && !health.is_draining && health.served.newest + MAX_VERSION_LAG >= version.manifest.version
}
