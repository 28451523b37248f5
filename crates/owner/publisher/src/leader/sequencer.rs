//! The leader's loop. It commits one version at a time, so each is planned on its committed predecessor. Bulk requests
//! reach it only after [`super::bulk_preparation`], during which it keeps committing single edits.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use openraft::ReadPolicy;
use openraft::impls::ProgressResponder;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tpir_store::Position;
use tpir_table::EPOCH_GAP;

use super::backlog_indexing::index_backlog;
use super::batch::{Batch, BatchParameters, build_batch};
use super::bulk_preparation::{BulkPreparation, PreparedBulk};
use super::connectivity::{transfer_leadership_if_impaired, wait_until_isolated};
use super::mirror_comparison::{Continuation, compare_with_mirrors, wait_for_complete_marks, wait_until_superseded};
use super::pacer::Pacer;
use crate::catch_up::RETRY_DELAY;
use crate::raft::{LeaderId, Proposal, Raft};
use crate::relayout::{PauseRequest, run_relayouts};
use crate::replica::Replica;
use crate::session::{RequestClass, RequestQueue, Session};

/// The leader signs nothing more while this many of its versions lack receipts.
const MAX_UNACKNOWLEDGED_VERSION_COUNT: usize = 8;
const _: () = assert!((MAX_UNACKNOWLEDGED_VERSION_COUNT as u64) < EPOCH_GAP);

struct Sequencer<'a> {
    replica: &'a Arc<Replica>,
    raft: &'a Raft,
    leader_id: LeaderId,
    session: Arc<Session>,
    pacer: Pacer,
    preparation: BulkPreparation,
    head: Position,
}

/// Runs a session whenever this replica is the Raft leader.
pub async fn run_terms(replica: &Arc<Replica>, raft: &Raft) -> Infallible {
    loop {
        let wait = raft.wait(None);
        if let Ok(metrics) = wait.metrics(|metrics| metrics.state.is_leader(), "leadership").await {
            let vote = metrics.vote;
            tracing::info!(term = vote.leader_id.term, "leading the Raft group");
            let end_token = replica.member.create_session_token();
            tokio::select! {
                () = end_token.cancelled() => tracing::warn!("a replica has joined while no majority confirmed this leader"),
                _ = wait.metrics(|metrics| metrics.vote != vote, "a new term") => tracing::info!("lost leadership"),
                () = transfer_leadership_if_impaired(replica, raft) => {}
                Err(error) = run_session(replica, raft, vote.leader_id, &end_token) => {
                    tracing::warn!(error = format!("{error:#}"), "not accepting edits");
                }
            }
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn run_session(
    replica: &Arc<Replica>,
    raft: &Raft,
    leader_id: LeaderId,
    end_token: &CancellationToken,
) -> Result<Infallible> {
    // A read barrier would not do: an earlier session of this term may have left a proposal that is not committed yet.
    while raft.write_blank().await.is_err() {
        sleep(RETRY_DELAY).await;
    }
    tokio::select! {
        () = replica.member.catch_up_with_commit() => {}
        // The comparison then requires all seven mirrors to show that the version was not acknowledged.
        () = replica.member.wait_until_commit_is_unavailable() => {}
    }
    let continuation = compare_with_mirrors(replica, raft, leader_id, end_token).await?;
    let manifest = replica.table.store.get_view()?.get_manifest().clone();
    replica.check_manifest_origin(&manifest).await?;
    let head = Position::from(&manifest);
    let guard = replica.leadership.begin_session(raft.clone(), leader_id, end_token);
    tracing::info!(version = head.version, "accepting edits");

    let pacer = Pacer::new(&replica.config.edits, Instant::now());
    let preparation = BulkPreparation::new(replica.clone(), guard.session.clone());
    let mut sequencer =
        Sequencer { replica, raft, leader_id, session: guard.session.clone(), pacer, preparation, head };
    // A table that replaces a damaged one may be older, and must not be confirmed to a mirror.
    let mut positions = replica.table.store.subscribe();
    let wait_for_damage = async { drop(positions.wait_for(Option::is_none).await) };
    let (pause_sender, pauses) = mpsc::channel(1);
    tokio::select! {
        result = sequencer.run(continuation, pauses) => result,
        result = run_relayouts(replica, &guard.session, pause_sender) => result,
        result = index_backlog(replica, &guard.session) => result,
        Err(error) = replica.source.sign_acknowledgments(&replica.signer, replica.config.edits.ack_quorum) => {
            Err(error).context("cannot store an acknowledgment")
        }
        () = wait_until_isolated(replica) => anyhow::bail!("too few replicas reply to this leader"),
        () = wait_for_damage => anyhow::bail!("the stored table is damaged"),
    }
}

impl Sequencer<'_> {
    async fn run(
        &mut self,
        continuation: Continuation,
        mut pauses: mpsc::Receiver<PauseRequest>,
    ) -> Result<Infallible> {
        let is_new_group = self.replica.member.get_committed_position().is_none();
        match continuation {
            Continuation::FirstLeader => {}
            Continuation::Epoch => self.begin_epoch(self.head.version + EPOCH_GAP).await?,
            // The missing mirrors may be ahead by any amount, and all nodes follow the highest number. No table has
            // had more versions than there have been milliseconds since 1970.
            Continuation::ForcedEpoch { newest_signed_version } => {
                let unix_time_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
                self.begin_epoch(unix_time_ms.max(newest_signed_version + EPOCH_GAP)).await?;
            }
        }
        let store = self.replica.table.store.clone();
        spawn_blocking(move || store.complete_high_water_mark()).await??;
        if is_new_group {
            wait_for_complete_marks(self.replica).await;
        }
        let mut unacknowledged_versions = VecDeque::new();
        loop {
            if unacknowledged_versions.len() == MAX_UNACKNOWLEDGED_VERSION_COUNT
                && let Some(oldest_version) = unacknowledged_versions.pop_front()
            {
                self.replica.wait_for_receipts(oldest_version).await;
            }
            let bulk_share = self.replica.source.get_bulk_share();
            self.pacer.set_bulk_share(bulk_share, Instant::now());
            self.replica.metrics.bulk_share_percent.set(bulk_share.get_percent().into());
            let version = self.head.version + 1;
            let is_preparing = self.preparation.is_running();
            tokio::select! {
                biased;
                Some(pause) = pauses.recv() => {
                    if pause.head.send(self.head).is_ok() && let Ok(proposal) = pause.proposal.await {
                        self.commit_proposal(proposal).await?;
                    }
                }
                trial = self.preparation.wait_for_trial() => {
                    if let Some(bulk) = self.preparation.finish_or_repeat(trial?, self.head).await? {
                        self.publish_requests(bulk).await?;
                    }
                }
                [interactive_budget, bulk_budget] = wait_for_requests(&self.session.queue, &self.pacer, is_preparing) => {
                    if bulk_budget > 0 {
                        self.preparation.start(bulk_budget, self.head).await?;
                    }
                    if interactive_budget > 0 {
                        self.publish_requests(PreparedBulk::default()).await?;
                    }
                }
            }
            if self.head.version == version {
                unacknowledged_versions.push_back(version);
            }
        }
    }

    /// Skips every number that an earlier leader may have signed, even if all records of that are lost.
    ///
    /// Earlier leaders stayed within [`MAX_UNACKNOWLEDGED_VERSION_COUNT`] of an acknowledged version, which the head has
    /// reached. The epoch's first version is empty, so a later leader that misses it signs the same bytes again, or a
    /// higher number. Both arguments need the receipts.
    async fn begin_epoch(&mut self, version: u64) -> Result<()> {
        self.wait_for_head_receipts().await?;
        let bulk = PreparedBulk::default();
        self.publish_batch(BatchParameters { version, interactive_budget: 0, bulk, is_version_required: true }).await?;
        tracing::info!(version, "began an epoch");
        self.wait_for_head_receipts().await
    }

    async fn wait_for_head_receipts(&self) -> Result<()> {
        tokio::select! {
            () = self.replica.wait_for_receipts(self.head.version) => Ok(()),
            () = wait_until_superseded(self.replica, self.head) => {
                anyhow::bail!("version {} gets too few receipts, because mirrors hold a newer one", self.head.version)
            }
        }
    }

    /// Publishes the interactive requests that the pacer admits, and `bulk`.
    async fn publish_requests(&mut self, bulk: PreparedBulk) -> Result<()> {
        let interactive_budget = self.pacer.compute_budget(RequestClass::Interactive, Instant::now());
        let version = self.head.version + 1;
        self.publish_batch(BatchParameters { version, interactive_budget, bulk, is_version_required: false }).await
    }

    async fn publish_batch(&mut self, parameters: BatchParameters) -> Result<()> {
        let (replica, session, head, started_at) =
            (self.replica.clone(), self.session.clone(), self.head, Instant::now());
        let build = move || build_batch(&replica.table, &replica.config.edits, &session, head, parameters);
        let Batch { proposal, replies, cost, compressed_list_count } = spawn_blocking(build).await??;
        let planning_time = started_at.elapsed();
        self.replica.metrics.blocking_index_lists.inc_by(compressed_list_count);
        match proposal {
            Some(proposal) => {
                let changed_bytes = cost.total_bytes;
                self.pacer.charge_version(cost, started_at);
                self.commit_proposal(proposal).await?;
                self.replica.metrics.versions.inc();
                self.replica.metrics.changed_bytes.inc_by(changed_bytes as u64);
                let (version, request_count, elapsed) = (self.head.version, replies.len(), started_at.elapsed());
                tracing::debug!(version, request_count, changed_bytes, ?planning_time, ?elapsed, "committed a version");
            }
            // The rejections rest on this replica's head, which a newer leader may have replaced.
            None => self.session.confirm_leadership(ReadPolicy::ReadIndex).await?,
        }
        for (reply, outcome) in replies {
            let _ = reply.send(outcome);
        }
        Ok(())
    }

    /// Returns once the version is committed, signed and in this replica's store.
    async fn commit_proposal(&mut self, proposal: Proposal) -> Result<()> {
        ensure!(proposal.manifest.previous_hash == self.head.manifest_hash, "the store changed during planning");
        let position = Position::from(&*proposal.manifest);
        let (responder, completion) = ProgressResponder::complete_only();
        // `with_leader` refuses the entry in a later term, where it might not follow its predecessor.
        self.raft.write(proposal).with_leader(self.leader_id).responder(responder).await?;
        completion.await?.context("the Raft group did not accept the version")?;
        let is_stored = self.replica.table.store.get_position().is_some_and(|head| head.version >= position.version);
        ensure!(is_stored, "version {} is committed, but this replica's store lacks it", position.version);
        self.head = position;
        Ok(())
    }
}

/// Waits until `pacer` admits a request of `queue`. Returns the budget of each class, which is 0 if it has none to admit.
/// Bulk requests wait while `is_preparing`.
async fn wait_for_requests(queue: &RequestQueue, pacer: &Pacer, is_preparing: bool) -> [usize; 2] {
    let is_waiting = |class| queue.count_requests(class) > 0 && !(is_preparing && class == RequestClass::Bulk);
    loop {
        let now = Instant::now();
        let waiting_classes = RequestClass::ALL.into_iter().filter(|&class| is_waiting(class));
        match waiting_classes.map(|class| pacer.compute_delay(class, now)).min() {
            Some(Duration::ZERO) => {
                return RequestClass::ALL
                    .map(|class| if is_waiting(class) { pacer.compute_budget(class, now) } else { 0 });
            }
            Some(delay) => drop(timeout(delay, queue.wait_for_arrival()).await),
            None => queue.wait_for_arrival().await,
        }
    }
}
