//! This replica's membership in the group: joining safely, keeping the table current, and leaving.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use openraft::{EntryPayload, Instant, RaftMetrics, ReadPolicy, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tpir_server_runtime::Node;
use tpir_store::{Position, View};
use tpir_table::ManifestSigner;
use tpir_transport::HttpClient;

use super::disk_monitor::WRITE_TIMEOUT;
use super::disowned_table::wait_for_successor_table;
use super::log_file::{self, Header};
use super::log_origin::LogOrigin;
use super::log_store::LogStore;
use super::network::NetworkFactory;
use super::state_machine::{Raft, StateMachine};
use super::timeline::{Replacement, Timeline, convert_to_log_id};
use super::types::{Entry, LeaderId, LogId, TypeConfig, Vote, create_membership};
use super::vote_bound::PeerLogs;
use crate::catch_up::{RETRY_DELAY, Sources};
use crate::config::{Config, RaftSettings};
use crate::replica_addresses::ReplicaAddresses;

const BOUND_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const ELECTION_CONTROL_INTERVAL: Duration = Duration::from_millis(50);
const CAMPAIGN_DELAY: Duration = Duration::from_secs(15);
const COMMIT_SEARCH_INTERVAL: Duration = Duration::from_secs(5);
const HEARTBEAT_LIFETIME_LEASE_COUNT: u32 = 3;
/// Compaction keeps this much of a log of large entries, and one more entry.
const RETAINED_LOG_BYTES: usize = 16 << 20;
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);

pub struct Member {
    replica_index: usize,
    settings: RaftSettings,
    data_directory: PathBuf,
    pub(super) log: LogStore,
    pub(super) network: NetworkFactory,
    pub(super) sources: Arc<Sources>,
    pub(super) timeline: Timeline,
    signer: ManifestSigner,
    origin: LogOrigin,
    /// The replica neither votes for a log that ends before this id nor campaigns with one.
    log_bound: Mutex<Option<LogId>>,
    has_reached_bound: AtomicBool,
    /// With the position that was committed then.
    campaigns_deferred_at: Mutex<Option<(std::time::Instant, Option<Position>)>>,
    session_token: Mutex<CancellationToken>,
    /// With the token that ends its state machine.
    raft: Mutex<Option<(Raft, CancellationToken)>>,
}

impl Member {
    /// Blocks while the log is read.
    pub fn open(
        config: &Config,
        node: &Node,
        addresses: Arc<ReplicaAddresses>,
        sources: Arc<Sources>,
        signer: ManifestSigner,
    ) -> Result<Self> {
        let open_log = || {
            let timeline = Timeline::new(LogStore::open(&config.data_directory, node.deployment().table_id)?);
            let origin = LogOrigin::check(&config.data_directory, &timeline.summarize_log().1, &sources.table.store)?;
            anyhow::Ok((timeline, origin))
        };
        let (mut timeline, mut origin) = open_log()?;
        let replica_count = node.deployment().publishers.len();
        if let Some(stored_count) = timeline.log.get_header().replica_count.filter(|&count| count != replica_count) {
            ensure!(
                origin.may_have_lost_replies(),
                "the deployment has {replica_count} publishers, but the Raft log belongs to a group of {stored_count}; \
                 see \"Change the publisher group\" in the runbook"
            );
            // A restored log counts as a lost one anyway.
            tracing::warn!(stored_count, replica_count, "discarding the restored Raft log of another group");
            std::fs::remove_file(config.data_directory.join(log_file::FILE_NAME))?;
            (timeline, origin) = open_log()?;
        }
        Ok(Self {
            replica_index: config.replica_index,
            settings: config.raft,
            data_directory: config.data_directory.clone(),
            origin,
            log: timeline.log.clone(),
            network: NetworkFactory::new(node, addresses, config.replica_index, timeline.clone()),
            timeline,
            signer,
            sources,
            log_bound: Mutex::default(),
            has_reached_bound: AtomicBool::new(false),
            campaigns_deferred_at: Mutex::default(),
            session_token: Mutex::default(),
            raft: Mutex::default(),
        })
    }

    /// Returns `None` before [`Self::start_raft`], and while the log is replaced.
    pub fn get_raft(&self) -> Option<Raft> {
        self.raft.lock().as_ref().map(|(raft, _)| raft.clone())
    }

    /// By replica index, this replica included.
    pub fn get_clients(&self) -> &[HttpClient] {
        self.network.clients()
    }

    /// Like [`Self::get_clients`], on connections that no entry can block.
    pub fn get_heartbeat_clients(&self) -> &[HttpClient] {
        self.network.get_heartbeat_clients()
    }

    pub fn get_term(&self) -> u64 {
        self.log.get_header().vote.map_or(0, |vote| vote.leader_id.term)
    }

    /// Returns whether the replica has joined the group, its log has reached the vote bound, and its disk responds.
    pub fn is_electable(&self) -> bool {
        self.has_reached_bound.load(Ordering::SeqCst) && !self.is_disk_stalled()
    }

    pub fn is_disk_stalled(&self) -> bool {
        let (store, is_read_stalled) =
            (&self.sources.table.store, |view: &View| view.measure_longest_read() > WRITE_TIMEOUT);
        self.log.disk_monitor.is_stalled()
            || self.sources.table.history.file.measure_longest_read() > WRITE_TIMEOUT
            || store.get_view().is_ok_and(|view| is_read_stalled(&view))
            || store.get_draft().is_some_and(|draft| is_read_stalled(draft.get_view()))
    }

    /// Returns whether this leader's entries fail to reach so many replicas that it cannot commit them.
    pub fn are_appends_failing(&self) -> bool {
        let replica_count = self.network.clients().len();
        2 * (replica_count - self.network.list_failing_peers(self.get_term()).len()) <= replica_count
    }

    /// Returns whether replica `index` gets the entries that reach no majority, and so may be behind the same broken link.
    pub fn is_in_impaired_minority(&self, index: usize) -> bool {
        self.are_appends_failing() && !self.network.list_failing_peers(self.get_term()).contains(&index)
    }

    /// Returns the token that ends the session which is about to compare its head with the mirrors.
    pub fn create_session_token(&self) -> CancellationToken {
        self.session_token.lock().child_token()
    }

    /// Ends this replica's session and leadership unless a majority confirms its term. Replicas that join may have forgotten
    /// a later term, and would confirm a session that has missed that term's versions.
    pub(super) async fn end_unconfirmed_session(&self) {
        let lease = Duration::from_millis(self.settings.leader_lease_ms.into());
        let leader = self.get_raft().filter(|raft| raft.metrics().borrow_watched().state.is_leader());
        if let Some(raft) = &leader
            && timeout(HEARTBEAT_LIFETIME_LEASE_COUNT * lease, confirm_term(raft, lease)).await == Ok(true)
        {
            return;
        }
        std::mem::take(&mut *self.session_token.lock()).cancel();
        if let Some(raft) = &leader {
            // The timeout covers a disk that hangs.
            let _ = timeout(lease, self.step_down(raft)).await;
        }
    }

    /// Makes `raft` a follower if it is a leader whose lease has expired, which would otherwise be silent for up to three
    /// leases. openraft has no call for that, so this votes for another replica in the next term. It is the lowest such
    /// vote, and thus deposes no later leader.
    async fn step_down(&self, raft: &Raft) {
        let metrics = raft.metrics().borrow_watched().clone();
        if metrics.state.is_leader() {
            let vote = Vote::new(metrics.vote.leader_id.term + 1, u64::from(self.replica_index == 0));
            let _ = raft.vote(VoteRequest::new(vote, self.log.get_header().last_log_id)).await;
        }
    }

    /// Lets the others elect one of themselves, although this replica has the longest log.
    pub fn defer_campaigns(&self) {
        *self.campaigns_deferred_at.lock() = Some((std::time::Instant::now(), self.get_committed_position()));
    }

    /// Defers campaigns again if no version has been committed since this replica gave up leadership. Two replicas behind
    /// one broken link would otherwise lead in turn.
    pub(super) fn renew_campaign_deferral(&self) {
        let deferral = *self.campaigns_deferred_at.lock();
        if deferral.is_some_and(|(_, position)| position == self.get_committed_position()) {
            self.defer_campaigns();
        }
    }

    /// On the leader, counts itself and the replicas that have recently acknowledged a heartbeat. Otherwise 0.
    pub fn count_connected_replicas(&self) -> usize {
        let heartbeats = self.get_raft().and_then(|raft| raft.data_metrics().borrow_watched().heartbeat.clone());
        let max_age = HEARTBEAT_LIFETIME_LEASE_COUNT * Duration::from_millis(self.settings.leader_lease_ms.into());
        let connected_replicas = heartbeats.into_iter().flatten().filter(|&(node_id, acknowledged_at)| {
            node_id == self.replica_index as u64 || acknowledged_at.is_some_and(|time| time.elapsed() < max_age)
        });
        connected_replicas.count()
    }

    /// Returns the newest version that this replica knows the group to have committed.
    pub fn get_committed_position(&self) -> Option<Position> {
        self.timeline.applied.borrow().committed_position
    }

    /// Returns the highest version in the log, whether or not it is committed.
    pub fn get_logged_version(&self) -> u64 {
        self.timeline.summarize_log().1.logged_version
    }

    /// Obtains the vote bound and a table, and replaces an obsolete log.
    pub async fn join_group(&self) -> Result<()> {
        wait_for_successor_table(&self.sources, &self.log).await?;
        let peer_logs = PeerLogs::collect(&self.network, self.origin.may_have_lost_replies()).await;
        let own_log = self.timeline.summarize_log().1;
        let (bound, newest_log) = (peer_logs.compute_bound(own_log), peer_logs.find_newest(own_log));
        // Only now, so that it comes from a replica if one has it: a mirror may hold a forgery.
        if self.sources.table.store.get_position().is_none() {
            tracing::info!("the data directory has no table; copying it from a replica or a mirror");
            self.sources.catch_up_until(&self.log, |_| true).await;
        }
        *self.log_bound.lock() = bound.last_log_id;
        // Uncommitted, because a committed vote would claim that this replica follows, or is, that leader.
        let bound_vote = bound.vote.map(|vote| Vote { committed: false, ..vote });
        let replica_count = self.network.clients().len();
        let update = |header: &mut Header| {
            header.replica_count = Some(replica_count);
            if bound_vote > header.vote {
                header.vote = bound_vote;
            }
        };
        let first_entry = self.log.get_header().last_log_id.is_none().then(|| create_first_entry(replica_count));
        self.log.write_durably(update, Vec::from_iter(first_entry)).await?;
        if own_log.is_obsolete(&newest_log) {
            self.timeline.replace_log(&newest_log, &self.sources).await?;
        }
        Ok(())
    }

    /// Starts Raft with elections disabled. [`Self::join_group`] must have completed.
    pub async fn start_raft(&self) -> Result<Raft> {
        let (config, end_token) = (Arc::new(create_raft_config(self.settings).validate()?), CancellationToken::new());
        let state_machine =
            StateMachine::new(&self.timeline, self.sources.clone(), self.signer.clone(), end_token.clone());
        let (node_id, network) = (self.replica_index as u64, self.network.clone());
        let raft = Raft::new(node_id, config, network, self.log.clone(), state_machine).await?;
        tracing::info!(replica_index = self.replica_index, "joined the Raft group");
        *self.raft.lock() = Some((raft.clone(), end_token));
        Ok(raft)
    }

    /// Runs until the log must be replaced, or fails when Raft stops on a storage error.
    pub async fn run(&self, raft: &Raft) -> Result<Replacement> {
        let (wait, mut replacements) = (raft.wait(None), self.timeline.replacement.subscribe());
        let wait_for_replacement = async { *replacements.wait_for(Option::is_some).await.ok()? };
        tokio::select! {
            _ = async { tokio::join!(self.keep_table_current(), self.limit_log_size(raft), self.control_elections(raft)) } => {}
            Err(error) = self.reach_bound() => return Err(error),
            never = self.log.disk_monitor.run_probes(&self.data_directory) => match never {},
            never = self.log.disk_monitor.track_store_writes(&self.sources.table.store) => match never {},
            Some(replacement) = wait_for_replacement => return Ok(replacement),
            _ = wait.metrics(|metrics| metrics.running_state.is_err(), "failure") => {}
        }
        let reason = raft.is_initialized().await.err().map(|fatal| fatal.to_string());
        Err(anyhow!("Raft stopped: {}", reason.unwrap_or_default()))
    }

    /// Stops Raft, and replaces its log as [`Self::run`] has asked.
    pub async fn replace_log(&self, replacement: Replacement) -> Result<()> {
        self.has_reached_bound.store(false, Ordering::SeqCst);
        let running = self.raft.lock().take();
        if let Some((raft, end_token)) = running {
            raft.shutdown().await?;
            end_token.cancel();
        }
        // The entries that go may have counted towards a majority of the source's timeline.
        let source_log_id = Some(convert_to_log_id(replacement.source.last_entry));
        let log_bound = source_log_id.max(*self.log_bound.lock());
        *self.log_bound.lock() = log_bound;
        self.timeline.complete_replacement(replacement, &self.sources).await
    }

    /// Transfers leadership, if this replica has it, so that the others need not wait for an election timeout.
    pub async fn leave_group(&self) {
        if let Some(raft) = self.get_raft() {
            let replication = raft.metrics().borrow_watched().replication.clone().unwrap_or_default();
            let followers = replication.into_iter().filter(|(node_id, _)| node_id != raft.node_id());
            if let Some((successor, _)) = followers.max_by_key(|&(_, matched_log_id)| matched_log_id)
                && raft.trigger().transfer_leader(successor).await.is_ok()
            {
                // The listener is closed, so the outcome is not observable.
                tokio::time::sleep(TRANSFER_TIMEOUT).await;
            }
            let _ = timeout(TRANSFER_TIMEOUT, raft.shutdown()).await;
        }
        self.log.close().await;
    }

    pub(super) fn is_below_bound(&self, last_log_id: Option<LogId>) -> bool {
        last_log_id < *self.log_bound.lock()
    }

    async fn reach_bound(&self) -> Result<()> {
        let wait_for_log = async {
            while self.is_below_bound(self.log.get_header().last_log_id) {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        // The replica that set the bound may lose its own disk. Asking again is as safe as restarting.
        let refresh_bound = async {
            loop {
                tokio::time::sleep(BOUND_REFRESH_INTERVAL).await;
                let peer_logs = PeerLogs::collect(&self.network, self.origin.may_have_lost_replies()).await;
                *self.log_bound.lock() = peer_logs.compute_bound(self.timeline.summarize_log().1).last_log_id;
            }
        };
        tokio::select! {
            () = wait_for_log => {}
            _ = refresh_bound => {}
        }
        let store = &self.sources.table.store;
        self.origin.record_catch_up(store).await?;
        *self.log_bound.lock() = None;
        self.has_reached_bound.store(true, Ordering::SeqCst);
        while !store.is_high_water_mark_complete() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.origin.record_catch_up(store).await
    }

    /// An election takes several writes of a vote. On slow disks, the fixed election timeout would always restart it.
    async fn control_elections(&self, raft: &Raft) {
        loop {
            let has_reached_bound = self.has_reached_bound.load(Ordering::SeqCst);
            let is_deferred =
                self.campaigns_deferred_at.lock().is_some_and(|(time, _)| time.elapsed() < CAMPAIGN_DELAY);
            raft.runtime_config().elect(has_reached_bound && !is_deferred && !self.log.is_election_in_progress());
            tokio::time::sleep(ELECTION_CONTROL_INTERVAL).await;
        }
    }

    /// openraft compacts the log by entry count only. It purges no entry that follows the stored checkpoint.
    async fn limit_log_size(&self, raft: &Raft) {
        loop {
            if let Some(index) = self.log.find_index_before(RETAINED_LOG_BYTES) {
                let stored_log_id = self.log.get_header().checkpoint.and_then(|checkpoint| checkpoint.last_applied);
                let applied_log_id = self.timeline.applied.borrow().last_applied;
                if stored_log_id < applied_log_id && stored_log_id.is_none_or(|log_id| log_id.index < index) {
                    let _ = raft.trigger().snapshot().await;
                }
                let _ = raft.trigger().purge_log(index).await;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// Copies the table after the checkpoint has moved ahead of the store, or the store has found damage.
    async fn keep_table_current(&self) {
        let mut checkpoints = self.timeline.applied.subscribe();
        let mut positions = self.sources.table.store.subscribe();
        loop {
            self.catch_up_with_commit().await;
            tokio::select! {
                _ = checkpoints.changed() => {}
                _ = positions.changed() => {}
            }
        }
    }

    /// Returns once the store has every version that this replica has applied.
    pub async fn catch_up_with_commit(&self) {
        let committed_version = self.get_committed_position().map_or(0, |position| position.version);
        self.sources.catch_up_until(&self.log, |head| head.version >= committed_version).await;
    }

    /// Completes if no replica offers the newest committed version, once the store has its predecessor. That happens when
    /// every draft of a committed switch is lost.
    pub async fn wait_until_commit_is_unavailable(&self) {
        let committed_version = self.get_committed_position().map_or(0, |position| position.version);
        tokio::time::sleep(COMMIT_SEARCH_INTERVAL).await;
        while self.sources.has_replica_with(|head| head.version >= committed_version).await {
            tokio::time::sleep(COMMIT_SEARCH_INTERVAL).await;
        }
        self.sources.catch_up_until(&self.log, |head| head.version + 1 >= committed_version).await;
    }
}

/// Returns whether a majority confirms the leader `raft` before its `lease` has expired. The missing replicas may be the
/// ones that wait for the result.
async fn confirm_term(raft: &Raft, lease: Duration) -> bool {
    let request_confirmation = async {
        while raft.get_read_linearizer(ReadPolicy::ReadIndex).await.is_err() {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    };
    let wait_for_expiry = async {
        let is_valid = |metrics: &RaftMetrics<TypeConfig>| {
            metrics.state.is_leader() && metrics.last_quorum_acked.is_none_or(|time| time.elapsed() < lease)
        };
        while is_valid(&raft.metrics().borrow_watched()) {
            tokio::time::sleep(ELECTION_CONTROL_INTERVAL).await;
        }
    };
    tokio::select! {
        () = request_confirmation => true,
        () = wait_for_expiry => false,
    }
}

/// Every replica writes the same first entry, so none has to initialise the group, and an empty disk is merely the
/// oldest possible disk.
fn create_first_entry(replica_count: usize) -> Entry {
    let membership = create_membership(replica_count);
    Entry { log_id: LogId::new(LeaderId { term: 0, node_id: 0 }, 0), payload: EntryPayload::Membership(membership) }
}

fn create_raft_config(settings: RaftSettings) -> openraft::Config {
    let lease_ms = u64::from(settings.leader_lease_ms);
    openraft::Config {
        cluster_name: "tpir".into(),
        heartbeat_interval: lease_ms / 8,
        election_timeout_min: lease_ms / 2,
        election_timeout_max: lease_ms,
        enable_elect: false,
        enable_pre_vote: Some(true),
        // A former leader would campaign at once, ignoring `enable_elect` and thus the vote bound.
        enable_leader_restore: Some(false),
        // A leader that sends but cannot receive would otherwise renew its followers' leases forever.
        quorum_loss_probe_interval: Some(3 * lease_ms),
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::LogsSinceLast(settings.retained_entry_count.get()),
        max_in_snapshot_log_to_keep: settings.retained_entry_count.get(),
        ..Default::default()
    }
}
