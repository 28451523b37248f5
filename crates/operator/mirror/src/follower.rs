//! Pulling from every publisher and every other mirror.
//!
//! Each source has its own task, so a lying or stalled one delays the others only by a bounded wait for a download slot.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tokio::sync::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};
use tpir_protocol::replication::GroupDescription;
use tpir_replication::{
    BulkShares, DraftFollower, HeadReply, PullError, PullOutcome, SourceClient, Tolerance, run_blocking,
    store_acknowledgment,
};
use tpir_server_runtime::{Node, PeerIdentity};
use tpir_transport::HttpClient;

use crate::download_slots::{DownloadLimits, DownloadSlots};
use crate::metrics::Metrics;
use crate::publisher_group::PublisherGroup;
use crate::replica::{ClaimContext, Replica, SourceId};

/// Another mirror is asked only for versions that no publisher has delivered within this time.
const PEER_DELAY: Duration = Duration::from_millis(250);
/// A publisher may take a while to read a large version.
const PUBLISHER_LIMITS: DownloadLimits =
    DownloadLimits { stall_timeout: Duration::from_secs(1), max_duration: Duration::from_secs(8) };
const PEER_LIMITS: DownloadLimits =
    DownloadLimits { stall_timeout: Duration::from_millis(300), max_duration: Duration::from_secs(2) };
/// Ends any request to a source.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Before a snapshot, a source with a longer log gets this long to deliver the missing versions.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(1);
/// The delay if all who demand a snapshot could be lying. An installation makes the scan servers reload.
const UNCONFIRMED_SNAPSHOT_DELAY: Duration = Duration::from_secs(60);
const MAX_LIAR_COUNT: usize = OPERATOR_COUNT - QUORUM_SIZE;
const CLAIM_POLL_INTERVAL: Duration = Duration::from_millis(500);
const FAILURE_LOG_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the publishers and the mirrors of all operators but `operator`.
pub(crate) fn list_sources(node: &Node, operator: OperatorId) -> Vec<(PeerIdentity, HttpClient)> {
    let deployment = node.deployment();
    let publishers =
        deployment.publishers.iter().map(|address| (PeerIdentity::Owner, node.create_owner_client(address)));
    let peers = deployment.operators.iter().filter(|peer| peer.id != operator);
    let peers =
        peers.map(|peer| (PeerIdentity::Operator(peer.id), node.create_operator_client(peer.id, &peer.mirror_address)));
    publishers.chain(peers).collect()
}

/// Dropping the result stops the tasks.
pub(crate) fn spawn_followers(
    sources: Vec<(PeerIdentity, HttpClient)>,
    replica: Arc<Replica>,
    group: Arc<PublisherGroup>,
    bulk_shares: Arc<BulkShares>,
    metrics: Metrics,
) -> JoinSet<()> {
    let drafts = DraftFollower::new(replica.store.clone());
    let shared = Arc::new(Shared {
        replica,
        drafts,
        metrics,
        publisher_slots: DownloadSlots::new(PUBLISHER_LIMITS),
        peer_slots: DownloadSlots::new(PEER_LIMITS),
        locks: PullLocks::default(),
        snapshot_demands: Default::default(),
        group,
    });
    let followers = sources.into_iter().enumerate().map(|(index, (identity, http))| {
        let source = SourceId { index, identity };
        let http = http.with_stall_timeout(STALL_TIMEOUT);
        Follower {
            shared: shared.clone(),
            source,
            client: SourceClient::new(http.clone()).with_bulk_shares(bulk_shares.clone()),
            http,
            versions_tolerance: get_initial_versions_tolerance(source),
            snapshot_demand: None,
            group_description: None,
            was_refused: false,
        }
    });
    let mut tasks: JoinSet<()> = followers.map(Follower::run).collect();
    tasks.spawn(async move { match shared.drafts.run().await {} });
    tasks
}

struct Shared {
    replica: Arc<Replica>,
    drafts: DraftFollower,
    metrics: Metrics,
    publisher_slots: DownloadSlots,
    peer_slots: DownloadSlots,
    locks: PullLocks,
    snapshot_demands: parking_lot::Mutex<HashSet<PeerIdentity>>,
    group: Arc<PublisherGroup>,
}

/// First-in, first-out locks that keep tasks from downloading the same data.
#[derive(Default)]
struct PullLocks {
    snapshot: Mutex<()>,
    /// Never held while waiting for a source.
    append: Mutex<()>,
}

struct Follower {
    shared: Arc<Shared>,
    source: SourceId,
    client: SourceClient,
    /// The connection of `client`.
    http: HttpClient,
    versions_tolerance: Tolerance,
    snapshot_demand: Option<SnapshotDemand>,
    /// From the source's previous reply, if it is a publisher.
    group_description: Option<GroupDescription>,
    /// Whether that reply came from outside the mirror's group.
    was_refused: bool,
}

/// The source has said that only a snapshot leads to `version`. Smaller progress does not withdraw the demand, since
/// a liar could supply old versions one at a time.
#[derive(Clone, Copy)]
struct SnapshotDemand {
    version: u64,
    received_at: Instant,
    tolerance: Tolerance,
}

impl Follower {
    async fn run(mut self) {
        let mut logged_at: Option<Instant> = None;
        loop {
            let Err(error) = self.poll_source().await else { continue };
            let source = self.client.address();
            self.shared.metrics.pull_failures.get_or_create(&[("source", source.into())]).inc();
            if logged_at.is_none_or(|logged_at| logged_at.elapsed() > FAILURE_LOG_INTERVAL) {
                tracing::warn!(source, %error, "cannot pull from a source");
                logged_at = Some(Instant::now());
            }
            sleep(RETRY_DELAY).await;
        }
    }

    /// Sends a receipt, learns the source's head, and moves towards it.
    async fn poll_source(&mut self) -> Result<(), PullError> {
        let replica = self.shared.replica.clone();
        if self.snapshot_demand.is_some_and(|demand| self.has_version(demand.version)) {
            self.clear_snapshot_demand();
        }
        let context = replica.create_claim_context(self.source);
        let needs_status = context.is_some();
        let store = &replica.store;
        // Read before the group is checked, so that every receipt for a later group covers it.
        let position = store.get_position();
        // The receipt's token is void in any other process than the one that sent the previous reply.
        let may_send_receipt =
            !self.source.is_publisher() || self.is_in_group() && replica.is_listed.load(Ordering::SeqCst);
        let position = position.filter(|_| may_send_receipt);
        let mut reply = self.client.poll_head(position, store.get_acknowledged_version(), needs_status).await;
        if let Ok(head) = &mut reply
            && self.source.is_publisher()
        {
            match head.group {
                Some(description) => self.record_group(description, head).await?,
                None => reply = Err(PullError::MissingGroup),
            }
        }
        record_reply(&replica, context, reply.as_ref().ok()).await?;
        let reply = reply?;
        replica.record_source_reply();
        if self.source.is_publisher() {
            self.shared.drafts.record_reply(&self.client, &reply);
        } else {
            sleep(PEER_DELAY).await;
        }
        let Some(position) = reply.position.filter(|position| !self.has_version(position.version)) else {
            self.versions_tolerance = get_initial_versions_tolerance(self.source);
            if needs_status || !may_send_receipt {
                sleep(RETRY_DELAY).await;
            }
            return Ok(());
        };
        let (source, client) = (self.source, self.client.clone());
        tokio::select! {
            result = self.advance_towards(position.version) => result,
            Err(error) = poll_claims(&replica, &client, source), if needs_status && !source.is_publisher() => Err(error),
        }
    }

    /// Records the group of the publisher that sent `reply`. If that is not the mirror's group, removes the reply's claim
    /// to leadership, since its head may lack acknowledged versions.
    async fn record_group(&mut self, description: GroupDescription, reply: &mut HeadReply) -> Result<(), PullError> {
        let (source, group) = (self.client.address(), &self.shared.group);
        self.group_description = None;
        group.record_reply(source, description, &reply.group_members, reply.draft_order.is_some()).await?;
        self.group_description = Some(description);
        let is_refused = !self.is_in_group();
        if is_refused {
            (reply.status.is_confirmed_leader, reply.draft_order) = (false, None);
        }
        if is_refused && !self.was_refused {
            tracing::warn!(
                source,
                "this publisher gets no receipts while the replicas of another group may acknowledge edits; if most have \
                 been removed, restart the mirror with the new `publishers`"
            );
        }
        self.was_refused = is_refused;
        Ok(())
    }

    fn is_in_group(&self) -> bool {
        let (address, group) = (self.client.address(), &self.shared.group);
        self.group_description.is_some_and(|description| group.accepts_publisher(address, description))
    }

    async fn advance_towards(&mut self, claimed_version: u64) -> Result<(), PullError> {
        let result = self.pull_versions(claimed_version).await;
        let Some(version) = result.inspect_err(|error| self.versions_tolerance.adapt_to_error(error))? else {
            return Ok(());
        };

        let tolerance = get_initial_tolerance(self.source);
        let mut demand =
            *self.snapshot_demand.get_or_insert(SnapshotDemand { version, received_at: Instant::now(), tolerance });
        if demand.received_at.elapsed() < self.register_snapshot_demand() {
            sleep(RETRY_DELAY).await;
            return Ok(());
        }
        let is_delivered = self.pull_snapshot(version, demand.tolerance).await.inspect_err(|error| {
            demand.tolerance.adapt_to_error(error);
            self.snapshot_demand = Some(demand);
        })?;
        // The delay starts again, so one source cannot keep the lock with a series of outdated snapshots.
        if is_delivered {
            self.clear_snapshot_demand();
        }
        Ok(())
    }

    /// Appends one batch, unless the store has reached `version`.
    ///
    /// If a snapshot is required, returns the least version that it must have. That version provably exists, so a
    /// false claim cannot occupy the snapshot lock.
    async fn pull_versions(&self, version: u64) -> Result<Option<u64>, PullError> {
        let Shared { replica, publisher_slots, peer_slots, locks, .. } = &*self.shared;
        let (client, mut positions) = (self.client.with_tolerance(self.versions_tolerance), replica.store.subscribe());
        let download = async {
            let slot = if self.source.is_publisher() {
                publisher_slots.acquire_slot().await
            } else {
                let slot = peer_slots.acquire_slot().await;
                publisher_slots.wait_until_idle().await;
                slot
            };
            // A slow local append is no reason to download its versions again.
            drop(locks.append.lock().await);
            let versions =
                slot.run_download(client.fetch_versions(&replica.store), || self.http.count_received_bytes());
            (versions.await, slot)
        };
        let (versions, _slot) = tokio::select! {
            biased;
            _ = positions.wait_for(|head| head.is_some_and(|head| head.version >= version)) => return Ok(None),
            result = download => result,
        };
        let versions = versions?;
        let _guard = locks.append.lock().await;
        match versions.append(|_| {}).await? {
            PullOutcome::SnapshotRequired { min_version } => Ok(Some(min_version)),
            PullOutcome::NothingNewer if !self.has_version(version) => {
                Err(PullError::TooOld { version: replica.get_stored_version().unwrap_or(0), min_version: version })
            }
            PullOutcome::Advanced | PullOutcome::NothingNewer => Ok(None),
        }
    }

    /// Returns whether this source delivered a snapshot.
    async fn pull_snapshot(&self, min_version: u64, tolerance: Tolerance) -> Result<bool, PullError> {
        let Shared { replica, metrics, locks, .. } = &*self.shared;
        let installed_count = metrics.installed_snapshots.get();
        let _guard = locks.snapshot.lock().await;
        // This source's log may continue the table that a previous holder of the lock has installed.
        if metrics.installed_snapshots.get() != installed_count {
            return Ok(false);
        }
        let (replica, source, started_at) = (replica.clone(), self.client.address(), Instant::now());
        let (client, mut positions) = (self.client.with_tolerance(tolerance), replica.store.subscribe());
        let table = tokio::select! {
            biased;
            _ = positions.wait_for(|head| head.is_some_and(|head| head.version >= min_version)) => return Ok(false),
            result = client.download_snapshot(&replica.store, min_version) => result?,
        };
        let version = table.get_position().version;
        if run_blocking(move || replica.store.install(table)).await? {
            metrics.installed_snapshots.inc();
            tracing::info!(source, version, seconds = started_at.elapsed().as_secs_f32(), "installed a snapshot");
        }
        Ok(true)
    }

    /// Returns how long the demand must last before the download starts.
    fn register_snapshot_demand(&self) -> Duration {
        let mut demands = self.shared.snapshot_demands.lock();
        demands.insert(self.source.identity);
        let replica = &self.shared.replica;
        if replica.get_stored_version().is_none() {
            Duration::ZERO
        } else if self.source.is_publisher() || demands.len() > MAX_LIAR_COUNT || replica.get_head_version().is_none() {
            SNAPSHOT_DELAY
        } else {
            UNCONFIRMED_SNAPSHOT_DELAY
        }
    }

    fn clear_snapshot_demand(&mut self) {
        self.snapshot_demand = None;
        self.shared.snapshot_demands.lock().remove(&self.source.identity);
    }

    fn has_version(&self, version: u64) -> bool {
        self.shared.replica.get_stored_version() >= Some(version)
    }
}

/// Stores the acknowledgment in `reply`, and passes the outcome of the head request to the catch-up rules.
async fn record_reply(
    replica: &Arc<Replica>,
    context: Option<ClaimContext>,
    reply: Option<&HeadReply>,
) -> Result<(), PullError> {
    if let Some(reply) = reply
        && !store_acknowledgment(&replica.store, reply).await
    {
        // The source replies at once for as long as its acknowledgment is newer.
        sleep(RETRY_DELAY).await;
    }
    let (Some(context), replica) = (context, replica.clone()) else { return Ok(()) };
    match reply {
        Some(reply) => replica.record_claim(context, reply),
        None => replica.record_failure(context),
    }
    Ok(run_blocking(move || replica.check_catch_up()).await?)
}

/// Keeps another mirror's claim current during a pull from it, whose duration a liar controls.
async fn poll_claims(replica: &Arc<Replica>, client: &SourceClient, source: SourceId) -> Result<(), PullError> {
    loop {
        sleep(CLAIM_POLL_INTERVAL).await;
        let Some(context) = replica.create_claim_context(source) else { return Ok(()) };
        record_reply(replica, Some(context), client.get_head().await.ok().as_ref()).await?;
    }
}

/// A slow publisher keeps no other source from sending the same versions, so only [`STALL_TIMEOUT`] limits it.
fn get_initial_versions_tolerance(source: SourceId) -> Tolerance {
    if source.is_publisher() { Tolerance::UNLIMITED } else { Tolerance::UNTRUSTED }
}

fn get_initial_tolerance(source: SourceId) -> Tolerance {
    if source.is_publisher() { Tolerance::TRUSTED } else { Tolerance::UNTRUSTED }
}
