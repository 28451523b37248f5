//! The state that a publisher's tasks and request handlers share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use tpir_protocol::edit::ReplicaStatus;
use tpir_replication::{DraftFollower, Source, SourceStatus, retry_until_key_is_known, run_blocking};
use tpir_server_runtime::{Node, PeerIdentity, RootState};
use tpir_store::{Store, locate_high_water_mark};
use tpir_table::{ManifestSigner, VerifiedManifest};

use crate::catch_up::Sources;
use crate::config::Config;
use crate::disk_space::DiskSpaceMonitor;
use crate::history::History;
use crate::local_table::LocalTable;
use crate::metrics::Metrics;
use crate::raft::Member;
use crate::recovery_override::RecoveryOverride;
use crate::relayout::DraftBuilder;
use crate::replica_addresses::ReplicaAddresses;
use crate::session::Leadership;

pub(crate) struct Replica {
    pub config: Config,
    root: Arc<RootState>,
    pub has_expired_certificate: Box<dyn Fn() -> bool + Send + Sync>,
    pub table: LocalTable,
    pub addresses: Arc<ReplicaAddresses>,
    pub sources: Arc<Sources>,
    pub member: Arc<Member>,
    pub leadership: Arc<Leadership>,
    /// Has a session while a new leader, whose head is the newest by the replicas' files, waits for the mirrors.
    pub export_leadership: Leadership,
    /// Serves the table to mirrors and collects their receipts.
    pub source: Source,
    /// Keeps another leader's draft.
    pub drafts: DraftFollower,
    pub draft_builder: DraftBuilder,
    /// Signs drafts. Only the Raft state machine signs versions.
    pub signer: ManifestSigner,
    /// False while the table is a version 1 that no other node may copy yet.
    pub is_table_published: AtomicBool,
    /// The version that the table must have for the replica to be ready.
    pub catch_up_target: OnceLock<u64>,
    pub recovery_override: Arc<RecoveryOverride>,
    disk_space: DiskSpaceMonitor,
    pub metrics: Metrics,
}

impl Replica {
    /// Checks `config`, and opens the store and the signing key once the root document names their keys.
    pub async fn open(node: &Node, config: Config) -> Result<Self> {
        let (deployment, identity) = (node.deployment(), node.own_identity());
        ensure!(
            identity == PeerIdentity::Owner,
            "a publisher needs the owner's certificate, but node.identity belongs to {identity}"
        );
        config.validate(deployment)?;
        let mark_path = locate_high_water_mark(config.high_water_mark_file.as_deref(), &config.data_directory)?;
        node.follow_root_durably(&mark_path)?;
        if config.load_signer(node.verifier()).is_err() {
            node.get_root_state().refresh().await;
        }
        let open_store = || {
            let (path, mark_path, verifier) =
                (config.data_directory.clone(), mark_path.clone(), node.verifier().clone());
            run_blocking(move || Ok(Store::open(&path, verifier)?.with_high_water_mark(&mark_path)?))
        };
        let (store, node) = (retry_until_key_is_known(node.get_root_state(), open_store).await?, node.clone());
        run_blocking(move || Self::from_store(&node, config, store)).await
    }

    /// Blocks while the history and the Raft log are opened.
    fn from_store(node: &Node, config: Config, store: Store) -> Result<Self> {
        let signer = config.load_signer(node.verifier())?;
        let history = History::open(&config.data_directory, config.history)?;
        let history = history.with_table(node.deployment().table_id, store.get_view().ok().as_ref())?;
        let table = LocalTable::new(store, history);
        table.preload_planners();
        let addresses = Arc::new(ReplicaAddresses::new(node));
        let sources = Arc::new(Sources::new(node, &addresses, config.replica_index, table.clone()));
        let member = Arc::new(Member::open(&config, node, addresses.clone(), sources.clone(), signer.clone())?);
        let leadership = Arc::new(Leadership::default());
        let (source_leadership, store) = (leadership.clone(), table.store.clone());
        let source = Source::new(table.store.clone(), move || {
            let (status, draft) = (source_leadership.clone().get_source_status(), store.get_draft());
            let (ready_draft_hash, is_disk_intact) =
                (draft.map(|draft| draft.get_hash()), store.is_high_water_mark_complete());
            async move { SourceStatus { ready_draft_hash, is_disk_intact, ..status.await } }
        });
        Ok(Self {
            disk_space: DiskSpaceMonitor::start(&config),
            config,
            root: node.get_root_state(),
            has_expired_certificate: node.create_expiry_check(),
            drafts: DraftFollower::new(table.store.clone()),
            draft_builder: DraftBuilder::default(),
            signer,
            table,
            addresses,
            sources,
            member,
            leadership,
            export_leadership: Leadership::default(),
            source,
            is_table_published: AtomicBool::new(false),
            catch_up_target: OnceLock::new(),
            recovery_override: Arc::default(),
            metrics: Metrics::register(node),
        })
    }

    /// Fails if `manifest`, on which a leader would sign, may be a forgery with a retired key.
    ///
    /// The replica may have copied it before it learned of the retirement, so it asks for the root document first.
    pub async fn check_manifest_origin(&self, manifest: &VerifiedManifest) -> Result<()> {
        if self.member.get_committed_position() == Some(manifest.into()) {
            return Ok(());
        }
        self.root.clone().refresh().await;
        self.table
            .store
            .get_verifier()
            .verify(manifest.signed())
            .map(drop)
            .context("the stored table may be forged; see \"If versions were forged\" in the runbook")
    }

    /// Completes when `version` is acknowledged.
    pub async fn wait_for_receipts(&self, version: u64) {
        self.source.wait_for_acknowledgment(version, self.config.edits.ack_quorum).await;
    }

    /// Returns whether a relayout may start without the owner's request, and every operator could take part.
    pub fn can_relayout(&self) -> bool {
        self.config.edits.automatic_relayout && self.source.get_receipt_versions().iter().all(Option::is_some)
    }

    /// Returns whether the table has every version that was acknowledged before this replica joined the group.
    pub fn is_caught_up(&self) -> bool {
        let version = self.table.store.get_position().map(|position| position.version);
        version.zip(self.catch_up_target.get()).is_some_and(|(version, &target)| version >= target)
    }

    /// Returns whether the table has every version that the group had committed at this replica's start.
    pub fn is_table_confirmed(&self) -> bool {
        self.is_caught_up() && self.table.store.is_high_water_mark_complete()
    }

    pub fn get_status(&self) -> ReplicaStatus {
        let version = self.table.store.get_position().map(|position| position.version);
        ReplicaStatus {
            replica_index: self.config.replica_index,
            is_leader: self.leadership.get_session().is_some(),
            term: self.member.get_term(),
            connected_mirror_count: self.source.get_receipt_versions().iter().flatten().count(),
            version,
            is_ready: self.is_caught_up() && self.member.is_electable() && !(self.has_expired_certificate)(),
            replica_count: self.member.get_clients().len(),
            connected_replica_count: self.member.count_connected_replicas(),
            ack_quorum: self.config.edits.ack_quorum,
            is_export_leader: self.export_leadership.get_session().is_some(),
            is_disk_full: self.disk_space.is_full(),
            index_revision: tpir_search::INDEX_REVISION,
        }
    }

    /// Also refreshes the gauges, since it runs before each scrape.
    pub fn check_readiness(&self) -> bool {
        let (status, metrics) = (self.get_status(), &self.metrics);
        metrics.is_leader.set(status.can_commit().into());
        metrics.replicas.set(status.replica_count as i64);
        metrics.connected_replicas.set(status.connected_replica_count as i64);
        metrics.missing_mirrors.set(status.ack_quorum.saturating_sub(status.connected_mirror_count) as i64);
        metrics.acknowledged_version.set(self.table.store.get_acknowledged_version() as i64);
        metrics.disk_full.set(status.is_disk_full.into());
        metrics.disk_stalled.set(self.member.is_disk_stalled().into());
        metrics.term.set(status.term as i64);
        metrics.version.set(status.version.unwrap_or(0) as i64);
        metrics.table_damage.inner().store(self.table.store.get_damage_count(), std::sync::atomic::Ordering::Relaxed);
        // Otherwise disks that are replaced in turn could lose the only copies of the history.
        status.is_ready && self.table.history.is_complete.load(std::sync::atomic::Ordering::SeqCst)
    }
}
