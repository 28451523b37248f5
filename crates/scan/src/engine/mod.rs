//! The scan threads of one process, which answer queries at any recent version over one shard's columns.

mod checked;
mod delta_log;
mod job;
mod known_answer;
mod pacer;
mod pool;
mod proof;
mod section;
mod stripe;
mod update;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tpir_kernel::Kernel;
use tpir_pir::BLOCK_BYTES;
use tpir_protocol::feed::Shard;
use tpir_protocol::peer::Backlog;
use tpir_table::{Geometry, Manifest, PROOF_BYTES};

pub(crate) use job::{CountGuard, scatter_blocks};
use job::{Job, Progress};
use pacer::Pacer;
use pool::Pool;
use stripe::{Command, Stripe, StripeStatistics};
pub(crate) use writer::{EngineLoader, EngineWriter};

/// Stripes can rotate only if they outnumber the threads, but each one transposes every share again.
const THREADS_PER_EXTRA_STRIPE: u32 = 8;
/// The scan uses all the CPU time that it gets, so it must yield to the threads that receive and send its queries.
const SCAN_THREAD_NICENESS: i32 = 10;
/// Pacing extends a pass to at most this fraction of `max_backlog`.
const PACED_BACKLOG_FRACTION: f64 = 0.375;

/// Returns the length of the proof in `shard`'s answer. The last shard has the fewest row blocks, so it holds the proof.
pub(crate) fn get_proof_bytes(shard: Shard) -> usize {
    if shard.index + 1 == shard.count { PROOF_BYTES } else { 0 }
}

/// Returns the length of the row blocks in `shard`'s answer.
pub(crate) fn get_row_bytes(shard: Shard, geometry: Geometry) -> usize {
    shard.get_block_indices(geometry.row_block_count as usize).len() * BLOCK_BYTES
}

#[derive(Clone, Copy)]
pub(crate) struct EngineSettings {
    pub kernel: Kernel,
    pub shard: Shard,
    pub thread_count: u32,
    /// See [`crate::ScanSettings::core_share`].
    pub core_share: Option<f64>,
    /// Calibrated rate of one thread, in matrix bytes times queries.
    pub scan_bytes_per_second: f64,
    pub max_backlog: Duration,
}

impl EngineSettings {
    pub fn create_pacer(self) -> Option<Pacer> {
        let max_pass_duration = self.max_backlog.mul_f64(PACED_BACKLOG_FRACTION);
        self.core_share.map(|core_share| Pacer { core_share, max_pass_duration })
    }

    fn get_stripe_count(self) -> u32 {
        self.thread_count + (self.thread_count - 1).div_ceil(THREADS_PER_EXTRA_STRIPE)
    }

    /// Returns the calibrated rate of one stripe at full load.
    fn estimate_stripe_rate(self) -> f64 {
        let cores_per_stripe = self.core_share.map_or(1.0, |share| share / f64::from(self.get_stripe_count()));
        self.scan_bytes_per_second * cores_per_stripe.min(1.0)
    }
}

pub(crate) struct Engine {
    settings: EngineSettings,
    pool: Arc<Pool>,
    stripe_statistics: Vec<Arc<StripeStatistics>>,
    query_count: Arc<AtomicUsize>,
    /// Cancelled when a known-answer check has failed. The engine then answers nothing.
    pub failure_token: CancellationToken,
}

impl Engine {
    pub fn start(settings: EngineSettings) -> std::io::Result<Self> {
        let stripe_count = settings.get_stripe_count();
        let stripe_statistics: Vec<_> = (0..stripe_count).map(|_| Arc::default()).collect();
        let stripes = (0..).zip(&stripe_statistics).map(|(index, statistics)| {
            let columns = Shard { index, count: stripe_count };
            let has_proof = get_proof_bytes(settings.shard) > 0 && get_proof_bytes(columns) > 0;
            Stripe::new(settings, columns, has_proof, Arc::clone(statistics))
        });
        let pool = Arc::new(Pool::new(stripes.collect(), settings.create_pacer()));
        let engine = Self {
            settings,
            pool,
            stripe_statistics,
            query_count: Arc::default(),
            failure_token: CancellationToken::new(),
        };
        for thread_index in 0..settings.thread_count {
            let (pool, failure_token) = (engine.pool.clone(), engine.failure_token.clone());
            std::thread::Builder::new().name("scan".into()).spawn(move || {
                // Elsewhere than on Linux, niceness belongs to the whole process. A failure only costs latency.
                if cfg!(target_os = "linux") {
                    let _ = rustix::process::nice(SCAN_THREAD_NICENESS);
                }
                if pool.run_thread(thread_index).is_err() {
                    tracing::error!("known-answer check failed; withholding the batch");
                    pool.close();
                    failure_token.cancel();
                }
            })?;
        }
        Ok(engine)
    }

    /// Starts a query at an applied version that has not been pruned. `share` must have that version's length.
    /// Returns `None` if `max_query_count` queries are in progress.
    pub fn submit_query(
        &self,
        manifest: &Manifest,
        share: Bytes,
        max_query_count: usize,
    ) -> Option<oneshot::Receiver<Vec<u8>>> {
        let (sender, receiver) = oneshot::channel();
        let reply = Some((sender, CountGuard::try_new(&self.query_count, max_query_count)?));
        self.pool.broadcast_command(&Command::Query(Arc::new(Job {
            version: manifest.version,
            share,
            proof_bytes: get_proof_bytes(self.settings.shard),
            row_bytes: get_row_bytes(self.settings.shard, manifest.geometry),
            progress: Mutex::new(Progress {
                answer: Vec::new(),
                missing_part_count: self.stripe_statistics.len(),
                reply,
            }),
        })));
        Some(receiver)
    }

    /// Frees the deltas that only versions below `oldest_version` need.
    pub fn prune_versions(&self, oldest_version: u64) {
        self.pool.broadcast_command(&Command::Prune(oldest_version));
    }

    pub fn get_backlog(&self) -> Backlog {
        let stripe_count = self.stripe_statistics.len() as u64;
        Backlog {
            query_count: self.query_count.load(Relaxed) as u32,
            query_cost_ns: self.sum_statistic(|statistics| &statistics.query_cost_ns) / stripe_count,
            pass_overhead_ns: self.sum_statistic(|statistics| &statistics.pass_overhead_ns) / stripe_count,
        }
    }

    pub fn get_matrix_bytes(&self) -> u64 {
        self.sum_statistic(|statistics| &statistics.matrix_bytes)
    }

    pub fn get_delta_bytes(&self) -> u64 {
        self.sum_statistic(|statistics| &statistics.delta_bytes)
    }

    fn sum_statistic(&self, select: impl Fn(&StripeStatistics) -> &AtomicU64) -> u64 {
        self.stripe_statistics.iter().map(|statistics| select(statistics).load(Relaxed)).sum()
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.pool.close();
    }
}

#[cfg(test)]
mod tests;
