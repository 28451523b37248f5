//! Turns the mirror's feed into commands for the scan threads.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tpir_pir::{BLOCK_BYTES, GROUP_PAIR_COUNT, OperatorId};
use tpir_protocol::feed::{CHUNK_PAIR_COUNT, PairDelta};
use tpir_table::{Hash, Manifest};

use super::proof::{ProofTrees, create_empty_updates};
use super::stripe::{Command, VersionUpdate};
use super::update::{MatrixUpdate, RowDelta, RowSet};
use super::{Engine, get_proof_bytes, get_row_bytes};

const MAX_QUEUED_COMMAND_COUNT: usize = 16;

struct CommandQueue {
    engine: Arc<Engine>,
    permits: Arc<Semaphore>,
}

impl CommandQueue {
    async fn attach_permit<T>(&self, value: T) -> Result<Arc<(T, OwnedSemaphorePermit)>> {
        Ok(Arc::new((value, self.permits.clone().acquire_owned().await?)))
    }

    async fn send_update(&self, manifest: &Manifest, pairs: Vec<PairDelta>, tiers: Vec<MatrixUpdate>) -> Result<()> {
        let row_count = manifest.geometry.pair_count as usize;
        let block_count = get_row_bytes(self.engine.settings.shard, manifest.geometry) / BLOCK_BYTES;
        let mut deltas = Vec::with_capacity(pairs.len());
        for PairDelta { pair_index, skipped_block_count, blocks } in pairs {
            let (pair_index, skipped_block_count) = (pair_index as usize, skipped_block_count as usize);
            ensure!(
                pair_index < row_count
                    && blocks.len().is_multiple_of(BLOCK_BYTES)
                    && skipped_block_count + blocks.len() / BLOCK_BYTES <= block_count,
                "the delta of pair_index {pair_index} does not fit the geometry"
            );
            deltas.push(RowDelta { rows: RowSet::from_range(pair_index, 1), skipped_block_count, blocks });
        }
        let rows = MatrixUpdate { row_count, block_count, deltas };
        let update = self.attach_permit(VersionUpdate { version: manifest.version, rows, tiers }).await?;
        self.engine.pool.broadcast_command(&Command::Update(update));
        Ok(())
    }
}

/// Fills a new engine with one version.
pub(crate) struct EngineLoader {
    queue: CommandQueue,
    manifest: Manifest,
    leaf_hashes: Vec<Hash>,
}

impl EngineLoader {
    pub async fn new(engine: Arc<Engine>, manifest: Manifest) -> Result<Self> {
        let queue = CommandQueue { engine, permits: Arc::new(Semaphore::new(MAX_QUEUED_COMMAND_COUNT)) };
        queue.send_update(&manifest, Vec::new(), create_empty_updates(manifest.geometry)).await?;
        Ok(Self { queue, manifest, leaf_hashes: Vec::new() })
    }

    pub fn is_complete(&self) -> bool {
        self.leaf_hashes.len() == self.manifest.geometry.row_count()
    }

    /// Loads the next [`CHUNK_PAIR_COUNT`] pairs.
    pub async fn load_chunk(&mut self, leaf_hashes: &[Hash], blocks: Bytes) -> Result<()> {
        let first_row_index = self.leaf_hashes.len() / 2;
        let expected_bytes = CHUNK_PAIR_COUNT * get_row_bytes(self.queue.engine.settings.shard, self.manifest.geometry);
        ensure!(
            !self.is_complete() && leaf_hashes.len() == 2 * CHUNK_PAIR_COUNT && blocks.len() == expected_bytes,
            "the chunk at pair_index {first_row_index} does not fit the geometry"
        );
        self.leaf_hashes.extend_from_slice(leaf_hashes);
        let rows = self.queue.attach_permit(blocks).await?;
        self.queue.engine.pool.broadcast_command(&Command::Load { tier: None, first_row_index, rows });
        Ok(())
    }

    pub async fn finish(self, operator: OperatorId) -> Result<EngineWriter> {
        let Self { queue, manifest, leaf_hashes } = self;
        if get_proof_bytes(queue.engine.settings.shard) == 0 {
            return Ok(EngineWriter { queue, trees: None });
        }
        let trees = ProofTrees::new(operator, &leaf_hashes);
        verify_roots(&trees, &manifest)?;
        for (tier, dimensions) in create_empty_updates(manifest.geometry).iter().enumerate() {
            for first_row_index in (0..dimensions.row_count).step_by(GROUP_PAIR_COUNT) {
                let rows = queue.attach_permit(trees.compute_group(tier, first_row_index).into()).await?;
                queue.engine.pool.broadcast_command(&Command::Load { tier: Some(tier), first_row_index, rows });
            }
        }
        Ok(EngineWriter { queue, trees: Some(trees) })
    }
}

/// Advances a loaded engine. After an error, the engine must be rebuilt.
pub(crate) struct EngineWriter {
    queue: CommandQueue,
    /// `None` in the shards that hold no proof.
    trees: Option<ProofTrees>,
}

impl EngineWriter {
    /// On return, the engine accepts queries at `manifest.version`.
    pub async fn apply_version(
        &mut self,
        manifest: &Manifest,
        leaf_hashes: &[(u32, Hash)],
        pairs: Vec<PairDelta>,
    ) -> Result<()> {
        let mut tiers = Vec::new();
        if let Some(trees) = &mut self.trees {
            let row_count = manifest.geometry.row_count();
            let is_in_range = leaf_hashes.iter().all(|&(row_index, _)| (row_index as usize) < row_count);
            ensure!(is_in_range, "a changed leaf is past row_count {row_count}");
            tiers = trees.update_leaves(manifest.geometry, leaf_hashes);
            verify_roots(trees, manifest)?;
        }
        self.queue.send_update(manifest, pairs, tiers).await
    }
}

fn verify_roots(trees: &ProofTrees, manifest: &Manifest) -> Result<()> {
    ensure!(trees.get_roots() == manifest.roots, "leaf hashes do not match the roots of version {}", manifest.version);
    Ok(())
}
