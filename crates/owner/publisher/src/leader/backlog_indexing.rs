//! The leader's task that makes deferred records searchable. It indexes them in place, by bulk requests of its own, unless
//! a relayout will do so sooner. See `journal/deferred-index.md`.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rayon::prelude::*;
use tokio::time::sleep;
use tpir_protocol::edit::{ErrorCode, ErrorReply, compute_min_deferred_title_count, compute_part_title_change_count};
use tpir_protocol::relayout::{RelayoutJob, RelayoutRequest};
use tpir_replication::run_blocking;
use tpir_search::{INDEX_REVISION, is_searchable};
use tpir_store::View;

use crate::bulk_pool::run_in_bulk_pool;
use crate::index::{are_replicas_upgraded, read_index_revision};
use crate::index_backlog::{IndexBacklog, PAGE_KEY_COUNT};
use crate::local_table::read_row_records;
use crate::replica::Replica;
use crate::session::{Change, Request, Session};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A backlog waits this long for the rest of its load, and for the start of a relayout.
const GRACE_PERIOD: Duration = Duration::from_secs(10);
/// A load that defers this many records within [`GRACE_PERIOD`] is faster than indexing in place.
const MIN_FAST_LOAD_KEY_COUNT: u64 = 2000;
/// The same for a load whose requests mostly wait for the leader. Indexing in place would slow it, and so keep it below
/// [`MIN_FAST_LOAD_KEY_COUNT`].
const MIN_WAITING_LOAD_KEY_COUNT: u64 = 200;
/// A relayout is stalled once its phase has lasted this much longer than all its earlier phases.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);
/// A mirror is down after this long without a current receipt. One that downloads over a slow link has shorter gaps.
const MIRROR_DOWN_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

/// Decides when indexing in place is faster than waiting. It reads no clock.
#[derive(Default)]
struct IndexingPolicy {
    /// Since then, the backlog has never been empty.
    pending_since: Option<Instant>,
    /// Those of the last [`GRACE_PERIOD`], oldest first.
    load_samples: VecDeque<(Instant, LoadSample)>,
    relayout: Option<RelayoutProgress>,
}

#[derive(Clone, Copy)]
struct LoadSample {
    /// See [`IndexBacklog::count_added_keys`].
    added_count: u64,
    /// See [`crate::session::RequestQueue::has_deferring_load`].
    is_waiting: bool,
}

struct RelayoutProgress {
    job: RelayoutJob,
    started_at: Instant,
    phase_started_at: Instant,
}

struct BacklogIndexer<'a> {
    replica: &'a Arc<Replica>,
    session: &'a Session,
    policy: IndexingPolicy,
    /// Halved when a request is too large, and raised again by each success.
    max_key_count: usize,
    /// The keys that a sweep has yet to index, if one is running. A new leader starts it again.
    sweep_keys: Option<Vec<String>>,
    next_rebuild_at: Instant,
    rebuild_delay: Duration,
    /// When each operator last had a current receipt, or else the start of the session.
    receipt_times: Vec<Instant>,
}

/// Returns only if the store has failed.
pub async fn index_backlog(replica: &Arc<Replica>, session: &Session) -> Result<Infallible> {
    let mut indexer = BacklogIndexer {
        replica,
        session,
        policy: IndexingPolicy::default(),
        max_key_count: usize::MAX,
        sweep_keys: None,
        next_rebuild_at: Instant::now(),
        rebuild_delay: MIN_RETRY_DELAY,
        receipt_times: replica.source.get_receipt_versions().map(|_| Instant::now()).into(),
    };
    loop {
        let delay = indexer.run_step().await?;
        sleep(delay).await;
    }
}

impl IndexingPolicy {
    /// `job` is the session's newest relayout.
    fn record_state(&mut self, unindexed_count: u64, load: LoadSample, job: Option<RelayoutJob>, now: Instant) {
        self.pending_since = (unindexed_count > 0).then(|| self.pending_since.unwrap_or(now));
        self.load_samples.retain(|&(time, old)| now - time <= GRACE_PERIOD && old.added_count <= load.added_count);
        self.load_samples.push_back((now, load));
        let job = job.filter(|job| job.phase.is_running() && !job.request.dry_run);
        self.relayout = job.map(|job| match self.relayout.take().filter(|old| old.job.layout_id == job.layout_id) {
            Some(old) if old.job.phase == job.phase => RelayoutProgress { job, ..old },
            Some(old) => RelayoutProgress { job, phase_started_at: now, ..old },
            None => RelayoutProgress { job, started_at: now, phase_started_at: now },
        });
    }

    fn is_due(&self, now: Instant) -> bool {
        self.pending_since.is_some_and(|time| now - time >= GRACE_PERIOD)
    }

    /// Returns whether a relayout is likely to index the backlog sooner, provided that every operator can take part.
    /// `is_large` is whether the backlog takes longer to index in place than the table takes to rebuild.
    fn prefers_relayout(&self, is_large: bool, now: Instant) -> bool {
        let samples = &self.load_samples;
        let is_waiting = 2 * samples.iter().filter(|(_, sample)| sample.is_waiting).count() > samples.len();
        let min_count = if is_waiting { MIN_WAITING_LOAD_KEY_COUNT } else { MIN_FAST_LOAD_KEY_COUNT };
        samples
            .front()
            .zip(samples.back())
            .is_some_and(|(first, last)| last.1.added_count - first.1.added_count >= min_count)
            || (is_large && self.relayout.as_ref().is_some_and(|relayout| !relayout.is_stalled(now)))
    }
}

impl RelayoutProgress {
    fn is_stalled(&self, now: Instant) -> bool {
        now - self.phase_started_at > STALL_TIMEOUT + (self.phase_started_at - self.started_at)
    }
}

impl BacklogIndexer<'_> {
    /// Submits at most one request. Returns the delay before the next step.
    async fn run_step(&mut self) -> Result<Duration> {
        let store = self.replica.table.store.clone();
        let read_state = move || {
            let view = store.get_view()?;
            let backlog = IndexBacklog::read(&view)?;
            let is_outdated = backlog.unindexed_count > 0 && read_index_revision(&view)? != INDEX_REVISION;
            anyhow::Ok((view, backlog, is_outdated))
        };
        let ((view, backlog, is_outdated), now) = (run_blocking(read_state).await?, Instant::now());
        for (time, version) in self.receipt_times.iter_mut().zip(self.replica.source.get_receipt_versions()) {
            *time = version.map_or(*time, |_| now);
        }
        let job = self.session.relayout.get_job();
        let load =
            LoadSample { added_count: backlog.count_added_keys(), is_waiting: self.session.queue.has_deferring_load() };
        self.policy.record_state(backlog.unindexed_count, load, job, now);
        if !backlog.has_unqueued_records() {
            self.sweep_keys = None;
        }
        if !self.policy.is_due(now) {
            return Ok(POLL_INTERVAL);
        }
        if is_outdated {
            self.request_rebuild(&view).await;
        }
        let record_count = view.get_manifest().matrices.records.record_count;
        let needs_sweep = backlog.has_unqueued_records() && !is_outdated;
        let pending_count = if needs_sweep { record_count } else { backlog.count_queued_keys() };
        let is_large = pending_count >= compute_min_deferred_title_count(record_count);
        if pending_count == 0 || (self.replica.can_relayout() && self.policy.prefers_relayout(is_large, now)) {
            return Ok(POLL_INTERVAL);
        }
        let key_count = self.max_key_count.min(compute_part_title_change_count(record_count));
        let result = if backlog.count_queued_keys() > 0 {
            drop(view);
            let max_page_count = key_count.div_ceil(PAGE_KEY_COUNT);
            self.submit_change(Change::IndexBacklog { max_page_count, is_sweep_complete: false }).await?
        } else {
            self.continue_sweep(view, key_count).await?
        };
        match result {
            Ok(()) => self.max_key_count = key_count + key_count.div_ceil(8),
            Err(error) if error.code == ErrorCode::TooLarge && key_count > 1 => self.max_key_count = key_count / 2,
            Err(error) => {
                tracing::warn!(%error, backlog.unindexed_count, "cannot index the deferred records");
                return Ok(MIN_RETRY_DELAY);
            }
        }
        Ok(Duration::ZERO)
    }

    /// Indexes every searchable record of `view` once, since those that an earlier release deferred are unknown.
    async fn continue_sweep(&mut self, view: View, key_count: usize) -> Result<Result<(), ErrorReply>> {
        let mut keys = match self.sweep_keys.take() {
            Some(keys) => keys,
            None => run_in_bulk_pool(move || list_searchable_keys(&view)).await?,
        };
        let remaining_count = keys.len().saturating_sub(key_count);
        let change = match &keys[remaining_count..] {
            [] => Change::IndexBacklog { max_page_count: 0, is_sweep_complete: true },
            batch => Change::Index(BTreeSet::from_iter(batch.iter().cloned())),
        };
        let result = self.submit_change(change).await?;
        self.sweep_keys = Some(if result.is_ok() { keys.drain(..remaining_count).collect() } else { keys });
        Ok(result)
    }

    async fn submit_change(&self, change: Change) -> Result<Result<(), ErrorReply>> {
        let outcome = self.session.queue.push_back(Request::new(change)).await.context("the sequencer has stopped")?;
        Ok(outcome.result.map(drop))
    }

    /// Only a relayout adds an edited text to an index of another revision. It then waits neither for the end of an
    /// import nor for an operator whose mirror is down. A slow download is no reason to switch, which would leave that
    /// operator without a current version.
    async fn request_rebuild(&mut self, view: &View) {
        let (replica, now) = (self.replica, Instant::now());
        let allow_missing_operators = self.receipt_times.iter().any(|&time| now - time > MIRROR_DOWN_TIMEOUT);
        let request = match self.session.relayout.get_job().filter(|job| job.phase.is_running()) {
            Some(job) if job.is_automatic && allow_missing_operators => job.request,
            None if now >= self.next_rebuild_at => RelayoutRequest::default(),
            _ => return,
        };
        if replica.config.edits.automatic_relayout
            && replica.get_status().has_receipt_quorum()
            && are_replicas_upgraded(replica).await
        {
            let request = RelayoutRequest { allow_missing_operators, ..request };
            self.session.relayout.submit_request(request, !allow_missing_operators, view.get_manifest());
            self.next_rebuild_at = now + self.rebuild_delay;
            self.rebuild_delay = MAX_RETRY_DELAY.min(2 * self.rebuild_delay);
        }
    }
}

/// Reads every row. Blocks.
fn list_searchable_keys(view: &View) -> Result<Vec<String>> {
    let list_row_keys = |row_index| {
        let records = read_row_records(view, row_index as usize)?.into_iter().filter(is_searchable);
        Ok(Vec::from_iter(records.filter_map(|record| String::from_utf8(record.key).ok())))
    };
    let row_indices = 0..view.get_metadata().records.directory.row_count();
    Ok(row_indices.into_par_iter().map(list_row_keys).collect::<Result<Vec<_>>>()?.concat())
}

#[cfg(test)]
mod tests {
    use tpir_protocol::relayout::{LayoutFigures, RelayoutPhase};
    use tpir_table::LayoutId;

    use super::*;

    /// Returns the first second at which the policy indexes in place. `get_state` returns the number of deferred records
    /// and the phase of the relayout at a second.
    fn find_start_second(is_large: bool, get_state: impl Fn(u64) -> (u64, Option<RelayoutPhase>)) -> Option<u64> {
        let create_job = |phase| RelayoutJob {
            layout_id: LayoutId(Default::default()),
            request: RelayoutRequest::default(),
            is_automatic: true,
            old_layout: LayoutFigures {
                record_bytes: 0,
                row_count: 0,
                row_bytes: 0,
                operator_bytes: 0,
                lookup_bytes: 0,
            },
            new_layout: None,
            phase,
        };
        let (mut policy, start) = (IndexingPolicy::default(), Instant::now());
        (0..1000).find(|&second| {
            let ((count, phase), now) = (get_state(second), start + Duration::from_secs(second));
            policy.record_state(
                count,
                LoadSample { added_count: count, is_waiting: false },
                phase.map(create_job),
                now,
            );
            policy.is_due(now) && !policy.prefers_relayout(is_large, now)
        })
    }

    #[test]
    fn a_backlog_waits_only_for_a_fast_load_or_for_a_relayout_that_makes_progress() {
        let build_and_stall = |build_seconds: u64| {
            move |second: u64| {
                let stalled = RelayoutPhase::Distributing { unready_operators: vec![7], unready_replica_count: 0 };
                let building = RelayoutPhase::Building { percent: (100 * second / build_seconds) as u8 };
                (5000, Some(if second < build_seconds { building } else { stalled }))
            }
        };
        assert_eq!(find_start_second(false, |_| (0, None)), None);
        assert_eq!(find_start_second(false, |second| (1 + 50 * second, None)), Some(10));
        assert_eq!(find_start_second(true, |second| (1000 * (1 + second.min(100)), None)), Some(109));
        assert_eq!(find_start_second(false, build_and_stall(150)), Some(10));
        assert_eq!(find_start_second(true, build_and_stall(2)), Some(20));
        assert_eq!(find_start_second(true, build_and_stall(150)), Some(316));
    }

    #[test]
    fn a_slow_load_is_waited_for_only_while_it_defers_records_and_waits_for_the_leader() {
        let find_start_second = |keys_per_second: u64, is_waiting: fn(u64) -> bool| {
            let (mut policy, start) = (IndexingPolicy::default(), Instant::now());
            (0..1000).find(|&second| {
                let (added_count, now) = (1 + keys_per_second * second, start + Duration::from_secs(second));
                policy.record_state(added_count, LoadSample { added_count, is_waiting: is_waiting(second) }, None, now);
                policy.is_due(now) && !policy.prefers_relayout(false, now)
            })
        };
        assert_eq!(find_start_second(50, |second| second < 100 && second % 5 != 4), Some(103));
        assert_eq!(find_start_second(50, |second| second % 5 == 0), Some(10));
        assert_eq!(find_start_second(5, |_| true), Some(10));
    }
}
