//! Moving the live table to a new layout. See `docs/editing.md`.
//!
//! The leader builds a draft from one version, waits until the other nodes have loaded it, pauses the sequencer, and
//! commits one version that applies the edits since then to the draft. Until that commit, nothing depends on the job,
//! so a new leader simply orders the draft to be discarded.

mod build;
mod builder;
mod follower;
mod policy;
mod readiness;
mod tail;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};
use tpir_protocol::relayout::{RelayoutJob, RelayoutPhase};
use tpir_protocol::replication::DraftOrder;
use tpir_replication::{Position, run_blocking};
use tpir_table::LayoutId;

use self::build::{BuiltDraft, build_draft};
pub use self::builder::DraftBuilder;
pub use self::follower::follow_draft_orders;
use self::policy::{RelayoutPolicy, is_edit_rate_low};
use self::readiness::ReadinessTracker;
use self::tail::TailOverflow;
use crate::raft::Proposal;
use crate::replica::Replica;
use crate::session::Session;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The nodes get this long to load a draft, and one more second for each [`MIN_LOAD_BYTES_PER_SECOND`] of it.
const BASE_LOAD_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_LOAD_BYTES_PER_SECOND: u64 = 2_000_000;
/// How long a pause waits for the ready mirrors to reach the head. The new table's log begins there.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(2);
/// Edits continue for this long after a pause that a lagging mirror has ended.
const PAUSE_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A tail of over this share of a switch's limits is merged into the draft, to leave room for later edits.
const MAX_INITIAL_TAIL_LOAD: f64 = 0.25;
const MAX_MERGE_COUNT: usize = 2;
/// After an import has failed a job, the next one waits at most this long for the import to end.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(600);

/// Asks the sequencer to send its head and to plan nothing until it has committed `proposal`, or that is dropped.
pub struct PauseRequest {
    pub head: oneshot::Sender<Position>,
    pub proposal: oneshot::Receiver<Proposal>,
}

struct JobRunner<'a> {
    replica: &'a Arc<Replica>,
    session: &'a Arc<Session>,
    pauses: &'a mpsc::Sender<PauseRequest>,
    layout_id: LayoutId,
    /// Whether the previous job failed with [`TailOverflow`].
    follows_overflow: bool,
}

/// The sequencer waits at `head` until this is used or dropped.
struct Pause {
    head: Position,
    proposal: oneshot::Sender<Proposal>,
    started_at: Instant,
}

/// Withdraws the draft order when the session ends. The draft stays, since a switch to it may yet be committed.
struct OrderGuard<'a>(&'a Replica);

impl Drop for OrderGuard<'_> {
    fn drop(&mut self) {
        self.0.source.set_draft_order(None);
    }
}

/// Runs the session's relayouts, one at a time. Returns only if the store has failed.
pub async fn run_relayouts(
    replica: &Arc<Replica>,
    session: &Arc<Session>,
    pauses: mpsc::Sender<PauseRequest>,
) -> Result<Infallible> {
    replica.drafts.clear_order();
    let (_guard, mut policy) = (OrderGuard(replica), RelayoutPolicy::new(replica)?);
    let mut follows_overflow = false;
    loop {
        replica.source.set_draft_order(Some(DraftOrder::Discard));
        let store = replica.table.store.clone();
        if store.get_draft().is_some() {
            run_blocking(move || store.discard_draft()).await?;
        }
        let job = tokio::select! {
            job = session.relayout.wait_for_job(None) => job,
            result = policy.wait_until_due(replica, &session.queue) => {
                session.relayout.submit_request(Default::default(), true, result?.get_manifest())
            }
        };
        tracing::info!(layout_id = %job.layout_id, job.is_automatic, request = ?job.request, "starting a relayout");
        let runner = JobRunner { replica, session, pauses: &pauses, layout_id: job.layout_id, follows_overflow };
        let result = runner.run_job(&job).await;
        follows_overflow = result.as_ref().is_err_and(|error| error.is::<TailOverflow>());
        let phase = result.unwrap_or_else(|error| RelayoutPhase::Failed {
            error: format!("{error:#}"),
            is_retryable: follows_overflow,
        });
        tracing::info!(layout_id = %job.layout_id, ?phase, "the relayout has ended");
        if !job.request.dry_run {
            policy.record_outcome(&phase, replica.table.store.get_view()?.get_manifest());
        }
        session.relayout.update_job(job.layout_id, |job| job.phase = phase);
    }
}

impl JobRunner<'_> {
    async fn run_job(&self, job: &RelayoutJob) -> Result<RelayoutPhase> {
        let prepare_switch = async {
            let deadline = Instant::now() + IMPORT_TIMEOUT;
            let may_wait = || self.follows_overflow && !job.request.dry_run && Instant::now() < deadline;
            while may_wait() && !is_edit_rate_low(&self.replica.table.store, &self.session.queue).await? {}
            let Some(draft) = build_draft(self.replica, self.session, job).await? else { return Ok(None) };
            self.distribute_draft(self.shorten_tail(draft).await?).await.map(Some)
        };
        let prepared = tokio::select! {
            result = prepare_switch => result?,
            _ = self.session.relayout.wait_for_job(Some(self.layout_id)) => bail!("another request has replaced it"),
        };
        match prepared {
            Some((draft, pause)) => self.switch_layout(draft, pause).await,
            None => Ok(RelayoutPhase::Planned),
        }
    }

    /// Merges the edits of a long build into the draft. No other node has it yet, so none sees two of one layout.
    async fn shorten_tail(&self, mut built: BuiltDraft) -> Result<BuiltDraft> {
        for _ in 0..MAX_MERGE_COUNT {
            built = self.advance_tail(built).await?;
            if built.tail.check_load(MAX_INITIAL_TAIL_LOAD).is_ok() {
                break;
            }
            tracing::info!(layout_id = %self.layout_id, "merging the tail into the draft");
            built = built.merge_tail(self.replica).await?;
        }
        Ok(built)
    }

    async fn advance_tail(&self, mut built: BuiltDraft) -> Result<BuiltDraft> {
        let store = self.replica.table.store.clone();
        run_blocking(move || built.tail.advance_to_head(&store).map(|()| built)).await
    }

    /// Returns once enough nodes hold the draft, the sequencer is paused, and the ready mirrors have its head.
    async fn distribute_draft(&self, mut built: BuiltDraft) -> Result<(BuiltDraft, Pause)> {
        let draft_bytes = built.draft.get_view().get_manifest().sum_record_bytes();
        let load_timeout = BASE_LOAD_TIMEOUT + Duration::from_secs(draft_bytes / MIN_LOAD_BYTES_PER_SECOND);
        let (started_at, mut readiness) = (Instant::now(), ReadinessTracker::new(built.draft.get_hash()));
        loop {
            built = self.advance_tail(built).await?;
            built.tail.check_load(1.0)?;
            self.replica.source.set_draft_order(Some(DraftOrder::Load(built.draft.get_hash())));
            readiness.poll_nodes(&self.replica.sources).await;
            let mut allows_missing_operators = false;
            self.session.relayout.update_job(self.layout_id, |job| {
                (job.phase, allows_missing_operators) =
                    (readiness.describe_phase(), job.request.allow_missing_operators);
            });
            let mut reason = readiness.describe_unready_nodes();
            if readiness.is_sufficient(allows_missing_operators) {
                let pause = self.pause_sequencer().await?;
                let required_count = readiness.count_ready_operators();
                let receipts = self.replica.source.wait_for_receipts(pause.head.version, required_count);
                let is_current = timeout(RECEIPT_TIMEOUT, receipts).await.is_ok();
                let receipt_count = self
                    .replica
                    .source
                    .get_receipt_versions()
                    .iter()
                    .filter(|&&version| version >= Some(pause.head.version))
                    .count();
                if is_current || (allows_missing_operators && receipt_count >= self.replica.config.edits.ack_quorum) {
                    return Ok((built, pause));
                }
                drop(pause);
                reason = format!("only {receipt_count} mirrors keep up with the edits");
                sleep(PAUSE_RETRY_DELAY).await;
            }
            ensure!(started_at.elapsed() < load_timeout, "after {} s, {reason}", load_timeout.as_secs());
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn pause_sequencer(&self) -> Result<Pause> {
        let ((head_sender, head), (proposal, proposal_receiver)) = (oneshot::channel(), oneshot::channel());
        let request = PauseRequest { head: head_sender, proposal: proposal_receiver };
        self.pauses.send(request).await.ok().context("the sequencer has stopped")?;
        Ok(Pause { head: head.await?, proposal, started_at: Instant::now() })
    }

    async fn switch_layout(&self, built: BuiltDraft, pause: Pause) -> Result<RelayoutPhase> {
        let (table, head) = (self.replica.table.clone(), pause.head);
        let proposal = run_blocking(move || built.plan_switch(&table, head)).await?;
        let version = proposal.manifest.version;
        pause.proposal.send(proposal).ok().context("the sequencer has stopped")?;
        // If the commit fails, the session ends and drops this future.
        let mut positions = self.replica.table.store.subscribe();
        drop(positions.wait_for(|head| head.is_some_and(|head| head.version >= version)).await);
        self.replica.source.set_draft_order(Some(DraftOrder::Discard));
        self.replica.wait_for_receipts(version).await;
        self.replica.metrics.relayouts.inc();
        Ok(RelayoutPhase::Completed { version, paused_ms: pause.started_at.elapsed().as_millis() as u64 })
    }
}
