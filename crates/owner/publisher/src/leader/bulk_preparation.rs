//! Prepares the next version's bulk requests while the sequencer commits single edits.
//!
//! Most of their planning time is spent on the search index. A *trial* plans them in the background, on the version that
//! was the head at its start, and keeps only the index work. The sequencer then plans them on its own head, where it
//! checks everything again and recomputes only the lists that other edits have changed. `journal/edits-during-imports.md`
//! has the measurements.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::task::{JoinHandle, spawn_blocking};
use tpir_store::Position;
use tpir_table::{Hash, LayoutId};

use super::batch::{PlanningBase, plan_trial};
use crate::bulk_pool::run_in_bulk_pool;
use crate::index_cache::IndexCache;
use crate::replica::Replica;
use crate::session::{QueuedRequest, RequestClass, Session};

/// The edits that are committed during a longer trial change so many lists that it is repeated.
const MAX_FINAL_TRIAL_TIME: Duration = Duration::from_secs(1);
/// Bulk requests are committed after this many trials, so that no stream of edits starves them.
const MAX_TRIAL_COUNT: usize = 3;

/// The bulk requests of one version.
#[derive(Default)]
pub struct PreparedBulk {
    pub requests: VecDeque<QueuedRequest>,
    pub index_cache: IndexCache,
    /// See [`plan_trial`].
    budget: usize,
    trial_count: usize,
}

pub struct Trial {
    bulk: PreparedBulk,
    head: Position,
    cache_context: CacheContext,
    started_at: Instant,
}

/// The layout and the hash of the search vocabulary. A change of either invalidates all of a trial's work.
type CacheContext = (LayoutId, Option<Hash>);

/// Runs one trial at a time, since consecutive bulk requests change the same lists.
pub struct BulkPreparation {
    replica: Arc<Replica>,
    session: Arc<Session>,
    trial: Option<JoinHandle<Result<Trial>>>,
}

impl BulkPreparation {
    pub fn new(replica: Arc<Replica>, session: Arc<Session>) -> Self {
        Self { replica, session, trial: None }
    }

    pub fn is_running(&self) -> bool {
        self.trial.is_some()
    }

    /// Takes the queued bulk requests. Those that exceed `budget` return to the queue when the trial ends.
    pub async fn start(&mut self, budget: usize, head: Position) -> Result<()> {
        let queue = &self.session.queue;
        let requests = std::iter::from_fn(|| queue.pop_front(RequestClass::Bulk));
        let requests = requests.take(queue.count_requests(RequestClass::Bulk)).collect();
        self.start_trial(PreparedBulk { requests, budget, ..PreparedBulk::default() }, head).await
    }

    /// Never completes unless a trial is running. Cancelling it leaves the trial running.
    pub async fn wait_for_trial(&mut self) -> Result<Trial> {
        let Some(trial) = &mut self.trial else { return std::future::pending().await };
        let result = trial.await;
        self.trial = None;
        result?
    }

    /// Returns the requests of `trial`, or starts another trial if too much of its work is outdated at `head`.
    pub async fn finish_or_repeat(&mut self, trial: Trial, head: Position) -> Result<Option<PreparedBulk>> {
        let elapsed = trial.started_at.elapsed();
        tracing::debug!(request_count = trial.bulk.requests.len(), ?elapsed, "prepared bulk requests");
        let is_outdated = trial.head != head
            && (elapsed > MAX_FINAL_TRIAL_TIME || trial.cache_context != self.read_cache_context()?);
        if is_outdated && trial.bulk.trial_count < MAX_TRIAL_COUNT {
            return self.start_trial(trial.bulk, head).await.map(|()| None);
        }
        Ok(Some(trial.bulk))
    }

    async fn start_trial(&mut self, mut bulk: PreparedBulk, head: Position) -> Result<()> {
        let (table, session, settings) = (self.replica.table.clone(), self.session.clone(), self.replica.config.edits);
        let (cache_context, started_at) = (self.read_cache_context()?, Instant::now());
        let base_session = session.clone();
        let base = spawn_blocking(move || PlanningBase::load(&table, &base_session, head)).await??;
        let run_trial = move || {
            let requests = bulk.requests.iter().map(|queued| &queued.request);
            let request_count = plan_trial(&base, &settings, requests, bulk.budget, &bulk.index_cache)?;
            bulk.requests.drain(request_count..).rev().for_each(|queued| session.queue.push_front(queued));
            bulk.trial_count += 1;
            Ok(Trial { bulk, head, cache_context, started_at })
        };
        self.trial = Some(tokio::spawn(run_in_bulk_pool(run_trial)));
        Ok(())
    }

    fn read_cache_context(&self) -> Result<CacheContext> {
        let view = self.replica.table.store.get_view()?;
        Ok((view.get_manifest().layout_id, view.get_manifest().matrices.index.public_page_hash))
    }
}
