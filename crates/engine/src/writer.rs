//! Turns the mirror's feed into commands for the scan threads.

use std::sync::Arc;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tpir_pir::{BLOCK_BYTES, GROUP_PAIR_COUNT, OperatorId};
use tpir_protocol::decode;
use tpir_protocol::feed::{CHECKSUM_BYTES, CHUNK_PAIR_COUNT, LeafChange, LoadChunk, PairDelta};
use tpir_table::{Geometry, Hash};

use crate::matrix::ScanMatrix;
use crate::part::{PartLayout, has_proof};
use crate::proof::{ProofTrees, create_empty_updates};
use crate::stripe::{Command, VersionUpdate};
use crate::update::{InitialRows, MatrixUpdate, RowDelta, RowSet};
use crate::version::MatrixVersion;

const MAX_QUEUED_COMMAND_COUNT: usize = 16;

struct CommandQueue {
    matrix: Arc<ScanMatrix>,
    permits: Arc<Semaphore>,
}

impl CommandQueue {
    async fn attach_permit<T>(&self, value: T) -> Result<Arc<(T, OwnedSemaphorePermit)>> {
        Ok(Arc::new((value, self.permits.clone().acquire_owned().await?)))
    }

    /// Returns the dimensions of this shard's row matrix.
    fn create_empty_update(&self, geometry: Geometry) -> MatrixUpdate {
        let block_count = PartLayout { shard: self.matrix.shard, geometry }.block_count();
        MatrixUpdate::create_empty(geometry.pair_count as usize, block_count)
    }

    async fn send_update(&self, update: VersionUpdate) -> Result<()> {
        self.matrix.send_command(&Command::Update(self.attach_permit(update).await?));
        Ok(())
    }

    async fn send_rows(&self, tier: Option<usize>, rows: InitialRows) -> Result<()> {
        self.matrix.send_command(&Command::Load { tier, rows: self.attach_permit(rows).await? });
        Ok(())
    }
}

/// Fills a new matrix with one version.
pub struct MatrixLoader {
    queue: CommandQueue,
    operator: OperatorId,
    target: MatrixVersion,
    leaf_hashes: Vec<Hash>,
}

impl MatrixLoader {
    pub(crate) async fn new(matrix: ScanMatrix, operator: OperatorId, target: MatrixVersion) -> Result<Self> {
        let queue =
            CommandQueue { matrix: Arc::new(matrix), permits: Arc::new(Semaphore::new(MAX_QUEUED_COMMAND_COUNT)) };
        let (rows, tiers) = (queue.create_empty_update(target.geometry), create_empty_updates(target.geometry));
        queue.send_update(VersionUpdate { version: target.version, rows, tiers }).await?;
        Ok(Self { queue, operator, target, leaf_hashes: Vec::new() })
    }

    pub fn is_complete(&self) -> bool {
        self.leaf_hashes.len() == self.target.geometry.row_count()
    }

    /// Loads the next [`LoadChunk`], which `frame` encodes.
    pub async fn load_chunk(&mut self, frame: Bytes) -> Result<()> {
        let LoadChunk { leaf_hashes, blocks, checksums } = decode(&frame)?;
        let first_row_index = self.leaf_hashes.len() / 2;
        let block_count = CHUNK_PAIR_COUNT * self.queue.create_empty_update(self.target.geometry).block_count;
        ensure!(
            !self.is_complete()
                && leaf_hashes.len() == 2 * CHUNK_PAIR_COUNT
                && blocks.len() == block_count * BLOCK_BYTES
                && checksums.len() == block_count * CHECKSUM_BYTES,
            "the chunk at pair_index {first_row_index} does not fit the geometry"
        );
        self.leaf_hashes.extend(leaf_hashes);
        let (blocks, checksums) = (frame.slice_ref(blocks), frame.slice_ref(checksums));
        self.queue.send_rows(None, InitialRows::new(first_row_index, blocks, checksums)).await
    }

    pub async fn finish(self) -> Result<MatrixWriter> {
        let Self { queue, operator, target, leaf_hashes } = self;
        let trees = ProofTrees::new(operator, &target, &leaf_hashes)?;
        if has_proof(queue.matrix.shard) {
            let checksum_trees = ProofTrees::new(operator, &target, &leaf_hashes)?;
            for (tier, dimensions) in create_empty_updates(target.geometry).iter().enumerate() {
                for row_index in (0..dimensions.row_count).step_by(GROUP_PAIR_COUNT) {
                    let blocks = trees.compute_blocks(tier, row_index).into();
                    let checksums = checksum_trees.compute_checksums(tier, row_index).into();
                    queue.send_rows(Some(tier), InitialRows::new(row_index, blocks, checksums)).await?;
                }
            }
        }
        Ok(MatrixWriter { queue, trees })
    }
}

/// Advances a loaded matrix. After an error, the matrix must be replaced.
pub struct MatrixWriter {
    queue: CommandQueue,
    pub(crate) trees: ProofTrees,
}

impl MatrixWriter {
    pub fn matrix(&self) -> &Arc<ScanMatrix> {
        &self.queue.matrix
    }

    /// On return, the matrix accepts queries at `target.version`.
    pub async fn apply_version(
        &mut self,
        target: MatrixVersion,
        leaves: &[LeafChange],
        pairs: Vec<PairDelta<BLOCK_BYTES>>,
        checksums: Vec<PairDelta<CHECKSUM_BYTES>>,
    ) -> Result<()> {
        ensure!(pairs.len() == checksums.len(), "got {} pairs but {} checksum deltas", pairs.len(), checksums.len());
        let tiers = self.trees.update_leaves(&target, leaves)?;
        let mut rows = self.queue.create_empty_update(target.geometry);
        (rows.blocks, rows.checksums) = (convert_deltas(pairs, &rows)?, convert_deltas(checksums, &rows)?);
        self.queue.send_update(VersionUpdate { version: target.version, rows, tiers }).await
    }
}

fn convert_deltas<const ITEM_BYTES: usize>(
    deltas: Vec<PairDelta<ITEM_BYTES>>,
    dimensions: &MatrixUpdate,
) -> Result<Vec<RowDelta<ITEM_BYTES>>> {
    let convert_delta = |PairDelta { pair_index, skipped_block_count, items }| {
        let (pair_index, skipped_block_count) = (pair_index as usize, skipped_block_count as usize);
        ensure!(
            pair_index < dimensions.row_count
                && items.len().is_multiple_of(ITEM_BYTES)
                && skipped_block_count + items.len() / ITEM_BYTES <= dimensions.block_count,
            "the delta of pair_index {pair_index} does not fit the geometry"
        );
        Ok(RowDelta { rows: RowSet::from_range(pair_index, 1), skipped_block_count, items })
    };
    deltas.into_iter().map(convert_delta).collect()
}
