//! One publisher process: start-up, shared state and shutdown.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Result, ensure};
use axum::middleware::map_request_with_state;
use tpir_node::{Node, PeerIdentity};
use tpir_protocol::edit::ReplicaStatus;
use tpir_replication::Source;
use tpir_store::{Store, locate_high_water_mark};

use crate::catch_up::Sources;
use crate::first_start::{find_unpublished_genesis, hide_unpublished_table, publish_table};
use crate::leader::{Leadership, run_terms};
use crate::local_table::LocalTable;
use crate::metrics::Metrics;
use crate::raft::Member;
use crate::recovery_override::RecoveryOverride;
use crate::{Config, api, raft};

pub(crate) struct Replica {
    pub config: Config,
    pub table: LocalTable,
    pub sources: Arc<Sources>,
    pub member: Arc<Member>,
    pub leadership: Arc<Leadership>,
    /// Serves the table to mirrors and collects their receipts.
    pub source: Source,
    /// False while the table is a version 1 that no other node may copy yet.
    pub is_table_published: AtomicBool,
    pub recovery_override: Arc<RecoveryOverride>,
    pub metrics: Metrics,
}

/// Runs a replica until SIGTERM, SIGINT or a failed disk write.
pub async fn run(config: Config) -> Result<()> {
    let node = Node::start("publisher", &config.node).await?;
    let opening_node = node.clone();
    let replica = Arc::new(tokio::task::spawn_blocking(move || Replica::open(&opening_node, config)).await??);
    let monitored_replica = replica.clone();
    node.set_readiness_check(move || monitored_replica.check_readiness());
    let source_router =
        replica.source.build_router().route_layer(map_request_with_state(replica.clone(), hide_unpublished_table));
    let router = api::build_router(&replica)
        .merge(raft::build_router(&replica.member))
        .merge(source_router)
        .merge(replica.recovery_override.clone().build_router());

    let run_member = async {
        let result = node.drain_token().run_until_cancelled(replica.run_raft_member()).await.unwrap_or(Ok(()));
        replica.member.leave_group().await;
        result
    };
    tokio::try_join!(node.serve(router), run_member).map(drop)
}

impl Replica {
    /// Blocks while the store is verified.
    fn open(node: &Node, config: Config) -> Result<Self> {
        let (deployment, identity) = (node.deployment(), node.own_identity());
        ensure!(
            identity == PeerIdentity::Owner,
            "a publisher needs the owner's certificate, but node.identity belongs to {identity}"
        );
        config.validate(deployment)?;
        let signing_key = config.load_signing_key(deployment)?;
        let mark_path = locate_high_water_mark(config.high_water_mark_file.as_deref(), &config.data_directory)?;
        let store = Store::open(&config.data_directory, deployment.publisher_key, deployment.table_id)?;
        let table = LocalTable::new(store.with_high_water_mark(&mark_path)?);
        let is_table_published = AtomicBool::new(find_unpublished_genesis(&table.store).is_none());
        table.preload_planner();
        let sources = Arc::new(Sources::new(node, config.replica_index, table.clone()));
        let member = Arc::new(Member::open(&config, node, sources.clone(), signing_key)?);
        let leadership = Arc::new(Leadership::default());
        let source_leadership = leadership.clone();
        let source = Source::new(table.store.clone(), move || source_leadership.clone().get_source_status());
        Ok(Self {
            config,
            table,
            sources,
            member,
            leadership,
            source,
            is_table_published,
            recovery_override: Arc::default(),
            metrics: Metrics::register(node),
        })
    }

    /// Returns only on a failure.
    async fn run_raft_member(self: &Arc<Self>) -> Result<()> {
        let run_group = async {
            publish_table(self).await?;
            let raft = self.member.join_group().await?;
            tokio::select! {
                error = self.member.run(raft) => Err(error),
                never = run_terms(self, raft) => match never {},
            }
        };
        tokio::select! {
            biased;
            error = self.table.store.wait_for_failure() => Err(error.into()),
            result = run_group => result,
        }
    }

    /// Completes when `version` is acknowledged.
    pub async fn wait_for_receipts(&self, version: u64) {
        self.source.wait_for_receipts(version, self.config.edits.ack_quorum).await;
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let version = self.table.store.get_position().map(|position| position.version);
        ReplicaStatus {
            replica_index: self.config.replica_index,
            is_leader: self.leadership.get_session().is_some(),
            term: self.member.get_term(),
            connected_mirror_count: self.source.get_receipt_versions().iter().flatten().count(),
            version,
            is_ready: version.is_some() && self.member.is_electable(),
            replica_count: self.member.get_clients().len(),
            connected_replica_count: self.member.count_connected_replicas(),
            ack_quorum: self.config.edits.ack_quorum,
        }
    }

    /// Also refreshes the gauges, since it runs before each scrape.
    fn check_readiness(&self) -> bool {
        let (status, metrics) = (self.get_status(), &self.metrics);
        metrics.is_leader.set(status.can_commit().into());
        metrics.replicas.set(status.replica_count as i64);
        metrics.disk_stalled.set(self.member.is_disk_stalled().into());
        metrics.term.set(status.term as i64);
        metrics.version.set(status.version.unwrap_or(0) as i64);
        metrics.table_damage.inner().store(self.table.store.get_damage_count(), std::sync::atomic::Ordering::Relaxed);
        status.is_ready
    }
}
