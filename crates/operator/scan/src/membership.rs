//! Discovers the operator's other scan servers and tracks their health and load through heartbeats.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use axum::http::Request;
use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;
use tpir_pir::OperatorId;
use tpir_protocol::feed::Shard;
use tpir_protocol::lookup::{Endpoint, MAX_ENDPOINT_COUNT};
use tpir_protocol::peer::{HEARTBEAT_PATH, Heartbeat, ReplicaLoad};
use tpir_protocol::{decode, encode};
use tpir_server_runtime::Node;
use tpir_transport::{HttpClient, read_body};

use crate::forward::Forwarder;
use crate::local::LocalShard;
use crate::served_versions::ServedVersions;

const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// A peer whose last heartbeat is older than this is stalled: it is used only if its shard has no other replica.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
/// Between two resolutions of the seeds' names.
const SEED_INTERVAL: Duration = Duration::from_secs(2);
/// A peer is evicted after failing for this long. The next resolution adds it again if a seed still names it.
const PEER_EVICTION_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Peer {
    client: HttpClient,
    pub forwarder: Forwarder,
    /// `None` after a failed heartbeat.
    report: Mutex<Option<Report>>,
}

/// A peer's last heartbeat reply.
struct Report {
    heartbeat: Heartbeat,
    served: Option<ServedVersions>,
    received_at: Instant,
}

/// What replica selection knows of a peer that answers queries.
#[derive(Clone, Copy)]
pub(crate) struct PeerHealth {
    pub shard: Shard,
    pub served: ServedVersions,
    pub is_stalled: bool,
    pub is_draining: bool,
    pub load: ReplicaLoad,
}

impl Peer {
    pub fn get_health(&self) -> Option<PeerHealth> {
        let report = self.report.lock();
        let Report { ref heartbeat, served, received_at } = *report.as_ref()?;
        let Heartbeat { shard, is_draining, load, .. } = *heartbeat;
        let is_stalled = received_at.elapsed() > STALL_TIMEOUT;
        Some(PeerHealth { shard, served: served?, is_stalled, is_draining, load })
    }
}

pub(crate) struct Membership {
    pub node: Node,
    pub operator: OperatorId,
    pub local: Arc<LocalShard>,
    pub drain_token: CancellationToken,
    /// This server's heartbeat, of which only the fields that never change are meaningful.
    pub identity: Heartbeat,
    pub peers: RwLock<Vec<Arc<Peer>>>,
    /// By the `peer_address` of other servers.
    pub peer_names: Mutex<HashMap<String, PeerName>>,
}

/// Several servers can give one name, so no connection is made by name: it could reach any of their shards.
pub(crate) struct PeerName {
    learned_at: Instant,
    addresses: Vec<String>,
}

impl Membership {
    pub fn create_heartbeat(&self) -> Heartbeat {
        let peers = self.peers.read();
        let known_addresses =
            peers.iter().filter_map(|peer| peer.report.lock().as_ref()?.heartbeat.peer_address.clone());
        Heartbeat {
            newest_version: self.local.get_newest_served_version(),
            is_draining: self.drain_token.is_cancelled(),
            load: self.local.get_peer_load(Instant::now()),
            known_addresses: known_addresses.collect(),
            ..self.identity.clone()
        }
    }

    /// Returns the advertised servers, this one included, that clients should use.
    pub fn list_endpoints(&self) -> Vec<Endpoint> {
        let to_endpoint = |heartbeat: &Heartbeat| {
            Some(Endpoint { address: heartbeat.public_address.clone()?, weight: heartbeat.load.weight })
        };
        let own = self.create_heartbeat();
        let peers = self.peers.read();
        let ready_peers =
            peers.iter().filter(|peer| peer.get_health().is_some_and(|h| !h.is_stalled && !h.is_draining));
        let peer_endpoints = ready_peers.filter_map(|peer| to_endpoint(&peer.report.lock().as_ref()?.heartbeat));
        let own_endpoint = to_endpoint(&own).filter(|_| own.newest_version.is_some() && !own.is_draining);
        own_endpoint.into_iter().chain(peer_endpoints).take(MAX_ENDPOINT_COUNT).collect()
    }

    /// Starts to monitor the sender of `heartbeat` and the peers that it knows.
    pub fn learn_peers(self: &Arc<Self>, heartbeat: &Heartbeat) {
        for address in heartbeat.peer_address.iter().chain(&heartbeat.known_addresses) {
            if self.identity.peer_address.as_ref() == Some(address) {
                continue;
            }
            let (mut names, learned_at) = (self.peer_names.lock(), Instant::now());
            if let Some(name) = names.get_mut(address) {
                name.learned_at = learned_at;
            } else {
                names.insert(address.clone(), PeerName { learned_at, addresses: Vec::new() });
                let task = self.clone().follow_peer_name(address.clone());
                tokio::spawn(self.node.shutdown_token().run_until_cancelled_owned(task));
            }
        }
    }

    /// Monitors every address of `name`, until no heartbeat has given that name for [`PEER_EVICTION_TIMEOUT`].
    async fn follow_peer_name(self: Arc<Self>, name: String) {
        loop {
            let addresses = self.resolve_seed(&name).await;
            {
                let mut names = self.peer_names.lock();
                let Some(entry) =
                    names.get_mut(&name).filter(|entry| entry.learned_at.elapsed() < PEER_EVICTION_TIMEOUT)
                else {
                    names.remove(&name);
                    return;
                };
                // Established peers outlast a failure of the resolver.
                if !addresses.is_empty() {
                    entry.addresses = addresses;
                }
            }
            tokio::time::sleep(SEED_INTERVAL).await;
        }
    }

    /// Monitors every address of every seed, since one name can stand for several servers, this one included. Without
    /// `seed_addresses`, the seeds are the endpoints of the operator's newest descriptor. Never returns.
    pub async fn follow_seeds(self: Arc<Self>, seed_addresses: Option<Vec<String>>) {
        loop {
            let seeds = seed_addresses.clone().unwrap_or_else(|| self.node.get_own_descriptor(self.operator).endpoints);
            join_all(seeds.iter().map(|seed| self.resolve_seed(seed))).await;
            tokio::time::sleep(SEED_INTERVAL).await;
        }
    }

    /// Monitors the addresses of `seed`, and returns them.
    async fn resolve_seed(self: &Arc<Self>, seed: &str) -> Vec<String> {
        let result = tokio::net::lookup_host(seed).await;
        let result = result.inspect_err(|error| tracing::debug!(seed, %error, "cannot resolve a seed address"));
        let addresses = result.into_iter().flatten().map(|address| address.to_string());
        addresses.inspect(|address| self.add_peer(address)).collect()
    }

    fn add_peer(self: &Arc<Self>, address: &str) {
        let is_listed = |peers: &[Arc<Peer>]| peers.iter().any(|peer| peer.client.address() == address);
        if self.identity.peer_address.as_deref() == Some(address) || is_listed(&self.peers.read()) {
            return;
        }
        let mut peers = self.peers.write();
        if !is_listed(&peers) {
            // Heartbeats have their own connection, so that they do not queue behind forwarded queries.
            let create_client = || self.node.create_operator_client(self.operator, address);
            let forwarder = Forwarder::start(create_client());
            let peer = Arc::new(Peer { client: create_client(), forwarder, report: Mutex::new(None) });
            peers.push(peer.clone());
            tokio::spawn(self.node.shutdown_token().run_until_cancelled_owned(self.clone().monitor_peer(peer)));
        }
    }

    async fn monitor_peer(self: Arc<Self>, peer: Arc<Peer>) {
        let mut replied_at = Instant::now();
        while replied_at.elapsed() < PEER_EVICTION_TIMEOUT {
            let report = tokio::time::timeout(HEARTBEAT_TIMEOUT, self.exchange_heartbeats(&peer)).await;
            let report = report.ok().and_then(Result::ok).inspect(|report| {
                replied_at = report.received_at;
                self.learn_peers(&report.heartbeat);
            });
            let report = report.filter(|report| !self.is_alias(&peer, &report.heartbeat));
            *peer.report.lock() = report;
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
        self.peers.write().retain(|other| !Arc::ptr_eq(other, &peer));
    }

    /// Returns whether `peer` is this server, or one that is monitored at another address. The addresses of a server's own
    /// `peer_address` have priority, unless this server gives the same one.
    fn is_alias(&self, peer: &Arc<Peer>, heartbeat: &Heartbeat) -> bool {
        let address = peer.client.address();
        let name = heartbeat.peer_address.as_ref().filter(|_| heartbeat.peer_address != self.identity.peer_address);
        let has_other_address = name.is_some_and(|name| {
            name != address
                && self
                    .peer_names
                    .lock()
                    .get(name)
                    .is_none_or(|name| name.addresses.iter().all(|other| other != address))
        });
        let is_same_server = |other: &Arc<Peer>| {
            !Arc::ptr_eq(other, peer)
                && other
                    .report
                    .lock()
                    .as_ref()
                    .is_some_and(|report| report.heartbeat.instance_id == heartbeat.instance_id)
        };
        heartbeat.instance_id == self.identity.instance_id
            || has_other_address
            || self.peers.read().iter().any(is_same_server)
    }

    async fn exchange_heartbeats(&self, peer: &Peer) -> Result<Report> {
        const MAX_HEARTBEAT_BYTES: usize = 1 << 20;
        let request = Request::post(HEARTBEAT_PATH).body(encode(&self.create_heartbeat()).into())?;
        let (head, body) = peer.client.send(request).await?.into_parts();
        ensure!(head.status.is_success(), "the peer replied {}", head.status);
        let heartbeat: Heartbeat = decode(&read_body(body, MAX_HEARTBEAT_BYTES).await?)?;
        let served = heartbeat.newest_version.and_then(|newest| ServedVersions::from_headers(newest, &head.headers));
        Ok(Report { heartbeat, served, received_at: Instant::now() })
    }
}
