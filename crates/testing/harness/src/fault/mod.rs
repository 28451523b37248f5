//! Single faults. Each one is applied, held for a duration, and removed.

pub mod clock;
mod disk;
mod feed_lag;
mod flash_crowd;
pub mod import;
mod maintenance;
mod memory;
mod migration;
pub mod owner;
pub mod power_loss;
mod relay_lie;
pub mod retry;
mod rotation;
mod state_files;
mod suspension;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rustix::process::Signal;
use tokio::time::sleep;
use tpir_deploy::Role;
use tpir_pir::OperatorId;
use tpir_server_runtime::Node;

pub use self::disk::DiskFault;
use self::feed_lag::FeedDelay;
pub use self::import::ImportParameters;
pub use self::migration::MigrationParameters;
use crate::cluster::client_routes::Route;
use crate::cluster::network::{Effect, Rule};
use crate::cluster::{NodeProcess, PUBLISHER_COUNT, TestCluster};
use crate::liar::{Liar, Lie};
use crate::lying_relay::RelayLie;
use crate::proxy::impersonate_operator;
use crate::random::SeededRng;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NodeId {
    /// Counts replicas from the one that leads when the episode starts.
    Publisher(usize),
    Mirror(OperatorId),
    /// The index is `replica * shard_count + shard`.
    Scan(OperatorId, usize),
    Relay(usize),
}

pub const LEADER: NodeId = NodeId::Publisher(0);

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    Kill(NodeId),
    /// A graceful shutdown and a restart.
    Terminate(NodeId),
    Pause(NodeId),
    /// A kill that also discards the writes that were not fsynced.
    PowerLoss(NodeId),
    /// A power loss that keeps a random part of those writes, and loses the directory entries that were not fsynced.
    TornWrites {
        node: NodeId,
        seed: u64,
    },
    Disk {
        node: NodeId,
        fault: DiskFault,
        seed: u64,
    },
    FlipMatrixBit {
        node: NodeId,
        seed: u64,
    },
    StepClock {
        node: NodeId,
        offset_seconds: i64,
    },
    Link {
        sources: Vec<NodeId>,
        targets: Vec<NodeId>,
        effect: Effect,
    },
    /// The owner runs `tpir table recover --accept-loss-after`. Fails unless the leader is waiting for mirrors.
    OverrideRecovery,
    /// The owner runs `tpir table relayout`, which must succeed and take at least the fault's duration.
    Relayout {
        row_bytes: Option<u32>,
        allows_missing_operators: bool,
    },
    /// The owner rotates the root key and the signing key, revokes certificates and retires the old signing key.
    RotateKeys {
        revoked_nodes: [NodeId; 3],
    },
    /// An editor runs `tpir import` twice. Both must succeed, and the second must take at least the fault's duration.
    Import(ImportParameters),
    /// An editor runs two imports, corrects three records, and runs `tpir revert`.
    Revert(ImportParameters),
    /// Every node restarts with the current executable. The cluster starts with the previous release's.
    Upgrade,
    /// The owner and the operators migrate the table, with `replica` converting it. The cluster starts with release 0.1.0.
    Migrate {
        replica: NodeId,
        parameters: MigrationParameters,
    },
    ReplaceOperator(OperatorId),
    /// The owner runs `tpir owner suspend`. The duration counts from when readers have been seen to follow it.
    Suspend(Vec<OperatorId>),
    /// New readers exceed the scan servers' capacity.
    FlashCrowd {
        seed: u64,
    },
    /// The operator's scan servers are not told of any draft.
    WithholdDrafts(OperatorId),
    /// No client or relay reaches the operator.
    BlockClients(OperatorId),
    /// Each new client's first connection to the operator fails, and so does its first one to a relay.
    LoseHandshakes(OperatorId),
    /// The operator's scan servers receive each version this long after its mirror.
    Lag(OperatorId, Duration),
    Lie {
        operator: OperatorId,
        lie: Lie,
        coalition: Vec<OperatorId>,
    },
    /// The first `relay_count` relays lie to readers.
    RelayLie {
        lie: RelayLie,
        relay_count: usize,
    },
    /// The owner publishes a root document that revokes the node's certificate, which has just been renewed.
    RevokeCertificate(NodeId),
}

/// Injects the faults of one episode.
pub struct Injector<'a> {
    pub cluster: &'a TestCluster,
    pub leader_index: usize,
}

impl Injector<'_> {
    /// Returns the publisher whose whole volume `fault` rolls back.
    pub fn find_rolled_back_publisher(&self, fault: &Fault) -> Option<&NodeProcess> {
        match *fault {
            Fault::Disk { node: id @ NodeId::Publisher(_), fault: DiskFault::OldBlocks, .. } => Some(self.get_node(id)),
            _ => None,
        }
    }

    pub async fn inject_fault(&self, fault: &Fault, duration: Duration) -> Result<()> {
        let cluster = self.cluster;
        let _guard = match *fault {
            Fault::Kill(id)
            | Fault::Terminate(id)
            | Fault::PowerLoss(id)
            | Fault::Pause(id)
            | Fault::TornWrites { node: id, .. }
            | Fault::Disk { node: id, .. } => Some(self.get_node(id).lifecycle_lock.lock().await),
            _ => None,
        };
        match *fault {
            Fault::Kill(id) | Fault::Terminate(id) => {
                self.get_node(id)
                    .stop(if matches!(fault, Fault::Kill(_)) { Signal::KILL } else { Signal::TERM })
                    .await?;
                sleep(duration).await;
                self.get_node(id).start()
            }
            Fault::PowerLoss(id) => {
                self.get_node(id).stop(Signal::KILL).await?;
                sleep(duration).await;
                if id.get_role() != Role::Scan {
                    tokio::task::block_in_place(|| power_loss::discard_unsynced_writes(self.get_node(id)))?;
                }
                self.get_node(id).start()
            }
            Fault::TornWrites { node, seed } => {
                let (process, mut rng) = (self.get_node(node), SeededRng::seed_from_u64(seed));
                process.stop(Signal::KILL).await?;
                sleep(duration).await;
                for path in tokio::task::block_in_place(|| power_loss::undo_unsynced_entries(process))? {
                    cluster.log.write_line("harness", format_args!("the entry {} is reverted", path.display()));
                }
                tokio::task::block_in_place(|| power_loss::tear_unsynced_writes(process, &mut rng))?;
                process.start()
            }
            Fault::Pause(id) => {
                self.get_node(id).send_signal(Signal::STOP)?;
                sleep(duration).await;
                self.get_node(id).send_signal(Signal::CONT)
            }
            Fault::Disk { node, fault, seed } => {
                disk::inject_fault(self, self.get_index(node), fault, duration, SeededRng::seed_from_u64(seed)).await
            }
            Fault::FlipMatrixBit { node, seed } => {
                memory::corrupt_matrix(cluster, self.get_node(node), duration, SeededRng::seed_from_u64(seed)).await
            }
            Fault::StepClock { node, offset_seconds } => {
                clock::set_offset(self.get_node(node), offset_seconds)?;
                sleep(duration).await;
                clock::set_offset(self.get_node(node), 0)?;
                sleep(clock::STEP_DELAY).await;
                Ok(())
            }
            Fault::Link { ref sources, ref targets, effect } => {
                let [sources, targets] =
                    [sources, targets].map(|ids| ids.iter().map(|&id| self.get_index(id)).collect());
                let _rule = cluster.network.add_rule(Rule { sources, targets, effect });
                sleep(duration).await;
                Ok(())
            }
            Fault::OverrideRecovery => owner::override_recovery(cluster, self.get_node(LEADER)).await,
            Fault::Relayout { row_bytes, allows_missing_operators } => {
                owner::run_relayout(cluster, row_bytes, allows_missing_operators, duration).await
            }
            Fault::RotateKeys { revoked_nodes } => {
                rotation::rotate_keys(cluster, &revoked_nodes.map(|id| self.get_node(id)), duration).await
            }
            Fault::RevokeCertificate(id) => rotation::revoke_certificate(cluster, self.get_node(id)).await,
            Fault::RelayLie { lie, relay_count } => {
                relay_lie::run_lying_relay(cluster, lie, relay_count, duration).await
            }
            Fault::Import(parameters) => import::run_import(cluster, parameters, duration).await,
            Fault::Revert(parameters) => import::run_revert(cluster, parameters).await,
            Fault::Upgrade => maintenance::upgrade_nodes(cluster, duration).await,
            Fault::Migrate { replica, parameters } => {
                migration::migrate_cluster(cluster, self.get_node(replica), parameters).await
            }
            Fault::Suspend(ref operators) => suspension::suspend_operators(cluster, operators, duration).await,
            Fault::ReplaceOperator(operator) => maintenance::replace_operator(cluster, operator, duration).await,
            Fault::FlashCrowd { seed } => flash_crowd::send_flash_crowd(cluster, duration, seed).await,
            Fault::BlockClients(operator) => {
                self.route_clients(operator, Route::Blocked, duration).await;
                Ok(())
            }
            Fault::LoseHandshakes(operator) => {
                let initial_count = cluster.client_routes.count_lost_handshakes();
                self.route_clients(operator, Route::LosesFirstHandshake, duration).await;
                ensure!(cluster.client_routes.count_lost_handshakes() > initial_count, "no new client connected");
                Ok(())
            }
            Fault::Lag(operator, lag) => self.delay_feed(operator, FeedDelay::Versions(lag), duration).await,
            Fault::WithholdDrafts(operator) => self.delay_feed(operator, FeedDelay::Drafts, duration).await,
            Fault::Lie { operator, lie, ref coalition } => {
                let liar = Liar::new(&cluster.layout, self.create_proxy(operator).await?, lie, coalition)?;
                let count_queries = || cluster.client_routes.get_operator_query_counts()[operator.index()];
                let initial_query_count = count_queries();
                serve_during(&liar.node, Arc::clone(&liar).serve(), self.expose_liar(operator, lie, duration)).await?;
                let message_count = liar.count_messages();
                cluster.log.write_line("harness", format_args!("operator {operator} lied in {message_count} messages"));
                // Through relays, an operator that is suspended or already suspected gets no query at all.
                let is_avoided = !cluster.client_config.relay_urls.is_empty() && count_queries() == initial_query_count;
                ensure!(
                    message_count > 0 || lie.sends_false_receipts() || is_avoided,
                    "no message reached the lying proxy"
                );
                Ok(())
            }
        }
    }

    fn get_index(&self, id: NodeId) -> usize {
        match id {
            NodeId::Publisher(offset) => (self.leader_index + offset) % PUBLISHER_COUNT,
            NodeId::Mirror(operator) => self.cluster.find_nodes(operator, Role::Mirror)[0],
            NodeId::Scan(operator, index) => self.cluster.find_nodes(operator, Role::Scan)[index],
            NodeId::Relay(index) => self.cluster.find_relays()[index],
        }
    }

    fn get_node(&self, id: NodeId) -> &NodeProcess {
        &self.cluster.nodes[self.get_index(id)]
    }

    async fn create_proxy(&self, operator: OperatorId) -> Result<Node> {
        impersonate_operator(&self.cluster.layout, operator, self.cluster.get_proxy_address(operator)).await
    }

    async fn delay_feed(&self, operator: OperatorId, delay: FeedDelay, duration: Duration) -> Result<()> {
        let node = self.create_proxy(operator).await?;
        let redirect = self.redirect_mirror(operator, self.cluster.find_nodes(operator, Role::Scan), duration);
        serve_during(&node, feed_lag::serve_delayed_feed(&node, delay, self.cluster.quorum_log.clone()), redirect).await
    }

    /// Sends the traffic that `lie` applies to through the operator's proxy.
    async fn expose_liar(&self, operator: OperatorId, lie: Lie, duration: Duration) {
        let nodes = &self.cluster.nodes;
        if matches!(lie, Lie::PoisonedCatchUp | Lie::FalseReadiness) {
            let other_nodes =
                (0..nodes.len()).filter(|&index| nodes[index].layout.operator != Some(operator)).collect();
            self.redirect_mirror(operator, other_nodes, duration).await;
        } else {
            self.route_clients(
                operator,
                Route::Proxied(self.cluster.get_proxy_address(operator).to_string()),
                duration,
            )
            .await;
        }
    }

    /// Applies `route` to the operator's direct readers, and to the relays' links.
    async fn route_clients(&self, operator: OperatorId, route: Route, duration: Duration) {
        let effect = match route {
            Route::Blocked => Some(Effect::BlockConnections),
            Route::Proxied(_) => Some(Effect::Redirect(self.cluster.get_proxy_address(operator))),
            Route::Direct | Route::LosesFirstHandshake => None,
        };
        let (sources, targets) = (self.cluster.find_relays(), self.cluster.find_nodes(operator, Role::Scan));
        let _rule = effect.map(|effect| self.cluster.network.add_rule(Rule { sources, targets, effect }));
        self.cluster.client_routes.set_route(operator, route);
        self.cluster.quorum_log.set_excluded(operator, true);
        sleep(duration).await;
        self.cluster.quorum_log.set_excluded(operator, false);
        self.cluster.client_routes.set_route(operator, Route::Direct);
    }

    async fn redirect_mirror(&self, operator: OperatorId, sources: Vec<usize>, duration: Duration) {
        let effect = Effect::Redirect(self.cluster.get_proxy_address(operator));
        let targets = self.cluster.find_nodes(operator, Role::Mirror);
        let _rule = self.cluster.network.add_rule(Rule { sources, targets, effect });
        sleep(duration).await;
    }
}

/// Runs `server` until `action` has completed.
async fn serve_during(
    node: &Node,
    server: impl Future<Output = Result<()>>,
    action: impl Future<Output = ()>,
) -> Result<()> {
    let run_action = async {
        action.await;
        node.shutdown_token().cancel();
        Ok(())
    };
    tokio::try_join!(server, run_action).map(drop)
}

impl Fault {
    /// Returns the name under which the campaign counts this fault.
    pub fn get_kind(&self) -> String {
        match self {
            Self::Kill(node) => format!("kill {}", node.get_role().name()),
            Self::Terminate(node) => format!("terminate {}", node.get_role().name()),
            Self::PowerLoss(node) => format!("power loss {}", node.get_role().name()),
            Self::TornWrites { node, .. } => format!("torn writes {}", node.get_role().name()),
            Self::Pause(node) => format!("pause {}", node.get_role().name()),
            Self::Disk { node, fault, .. } => format!("disk {fault:?} {}", node.get_role().name()),
            Self::FlipMatrixBit { .. } => "matrix bit flip".into(),
            Self::StepClock { node, .. } => format!("clock step {}", node.get_role().name()),
            Self::Link { effect: Effect::BlockBytes, .. } => "link blocked in one direction".into(),
            Self::Link { effect: Effect::BlockConnections, .. } => "link blocked for one initiator".into(),
            Self::Link { .. } => "link slowed".into(),
            Self::OverrideRecovery => "recovery override".into(),
            Self::Relayout { .. } => "relayout".into(),
            Self::RotateKeys { .. } => "key rotation".into(),
            Self::Import(_) => "import".into(),
            Self::Revert(_) => "revert".into(),
            Self::Upgrade => "upgrade".into(),
            Self::Migrate { .. } => "migration".into(),
            Self::Suspend(_) => "suspension".into(),
            Self::LoseHandshakes(_) => "handshakes lost".into(),
            Self::ReplaceOperator(_) => "operator replacement".into(),
            Self::FlashCrowd { .. } => "flash crowd".into(),
            Self::WithholdDrafts(_) => "drafts withheld".into(),
            Self::BlockClients(_) => "clients blocked".into(),
            Self::Lag(..) => "lag".into(),
            Self::Lie { lie, .. } => format!("lie {lie:?}"),
            Self::RelayLie { lie: RelayLie::Collusion(_), .. } => "relay lie Collusion".into(),
            Self::RelayLie { lie, .. } => format!("relay lie {lie:?}"),
            Self::RevokeCertificate(_) => "certificate revocation".into(),
        }
    }
}

impl NodeId {
    pub fn get_role(self) -> Role {
        match self {
            Self::Publisher(_) => Role::Publisher,
            Self::Mirror(_) => Role::Mirror,
            Self::Scan(..) => Role::Scan,
            Self::Relay(_) => Role::Relay,
        }
    }
}

impl std::fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Publisher(offset) => write!(formatter, "leader+{offset}"),
            Self::Mirror(operator) => write!(formatter, "mirror-{operator}"),
            Self::Scan(operator, index) => write!(formatter, "scan-{operator}-{index}"),
            Self::Relay(index) => write!(formatter, "relay-{index}"),
        }
    }
}
