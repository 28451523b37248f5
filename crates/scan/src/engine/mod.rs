//! The scan threads of one process, which answer queries at any recent version over one shard's columns.

mod checked;
mod delta_log;
mod job;
mod proof;
mod section;
mod worker;
mod writer;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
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
use worker::{Command, Worker, WorkerStatistics};
pub(crate) use writer::{EngineLoader, EngineWriter};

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
    /// Calibrated rate of one thread, in matrix bytes times queries.
    pub scan_bytes_per_second: f64,
    pub max_backlog: Duration,
}

/// When the engine is dropped, its threads finish their queries and exit.
pub(crate) struct Engine {
    settings: EngineSettings,
    threads: Vec<(mpsc::Sender<Command>, Arc<WorkerStatistics>)>,
    query_count: Arc<AtomicUsize>,
    /// Cancelled when a thread has stopped, which before the engine's drop means a failed known-answer check.
    pub failure_token: CancellationToken,
}

impl Engine {
    pub fn start(settings: EngineSettings) -> std::io::Result<Self> {
        let failure_token = CancellationToken::new();
        let mut threads = Vec::new();
        for index in 0..settings.thread_count {
            let columns = Shard { index, count: settings.thread_count };
            let has_proof = get_proof_bytes(settings.shard) > 0 && get_proof_bytes(columns) > 0;
            let (sender, receiver) = mpsc::channel();
            let statistics = Arc::<WorkerStatistics>::default();
            threads.push((sender, statistics.clone()));
            let failure_guard = failure_token.clone().drop_guard();
            std::thread::Builder::new().name("scan".into()).spawn(move || {
                let _failure_guard = failure_guard;
                if Worker::new(settings, columns, has_proof, statistics).run(&receiver).is_err() {
                    tracing::error!(thread_index = index, "known-answer check failed; withholding the batch");
                }
            })?;
        }
        Ok(Self { settings, threads, query_count: Arc::default(), failure_token })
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
        self.broadcast_command(&Command::Query(Arc::new(Job {
            version: manifest.version,
            share,
            proof_bytes: get_proof_bytes(self.settings.shard),
            row_bytes: get_row_bytes(self.settings.shard, manifest.geometry),
            progress: Mutex::new(Progress { answer: Vec::new(), missing_part_count: self.threads.len(), reply }),
        })));
        Some(receiver)
    }

    /// Frees the deltas that only versions below `oldest_version` need.
    pub fn prune_versions(&self, oldest_version: u64) {
        self.broadcast_command(&Command::Prune(oldest_version));
    }

    pub fn get_backlog(&self) -> Backlog {
        let costs_ns = self.threads.iter().map(|(_, statistics)| statistics.query_cost_ns.load(Relaxed));
        Backlog { query_count: self.query_count.load(Relaxed) as u32, query_cost_ns: costs_ns.max().unwrap_or(0) }
    }

    pub fn get_matrix_bytes(&self) -> usize {
        self.threads.iter().map(|(_, statistics)| statistics.matrix_bytes.load(Relaxed)).sum()
    }

    pub fn get_delta_bytes(&self) -> usize {
        self.threads.iter().map(|(_, statistics)| statistics.delta_bytes.load(Relaxed)).sum()
    }

    /// A send fails only after `failure_token` is cancelled, so the error carries no information.
    fn broadcast_command(&self, command: &Command) {
        for (sender, _) in &self.threads {
            let _ = sender.send(command.clone());
        }
    }

    fn send_to_proof_thread(&self, command: Command) {
        if let Some((sender, _)) = self.threads.last() {
            let _ = sender.send(command);
        }
    }
}
