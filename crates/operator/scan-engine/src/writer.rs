//! Turns the mirror's feed into commands for the scan threads.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tpir_kernel::BAND_ROW_COUNT;
use tpir_pir::{BLOCK_BYTES, GROUP_ROW_COUNT, OperatorId, SPAN_GROUP_COUNT};
use tpir_protocol::decode;
use tpir_protocol::feed::{BLOCK_CHECKSUM_BYTES, CHUNK_GROUP_COUNT, LoadChunk, MatrixDelta, RowDelta};
use tpir_protocol::feed_checksum::get_plane_mask;
use tpir_table::{Geometry, Hash};

use crate::command::{Command, VersionUpdate};
use crate::matrix::ScanMatrix;
use crate::memory::{InsufficientMemory, check_memory};
use crate::part::{Product, count_blocks, has_proof};
use crate::proof::{ProofTrees, create_empty_updates};
use crate::update::{Delta, InitialRows, MatrixUpdate, Target};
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
        MatrixUpdate::create_empty(geometry.group_count as usize, count_blocks(self.matrix.shard, geometry))
    }

    /// Returns the memory that this shard's rows take on the host.
    fn compute_host_bytes(&self, geometry: Geometry) -> u64 {
        let MatrixUpdate { row_count, block_count, .. } = self.create_empty_update(geometry);
        if self.matrix.get_device_name().is_some() { 0 } else { (row_count * block_count * BLOCK_BYTES) as u64 }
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
    pub(crate) fn new(matrix: ScanMatrix, operator: OperatorId, target: MatrixVersion) -> Self {
        let queue =
            CommandQueue { matrix: Arc::new(matrix), permits: Arc::new(Semaphore::new(MAX_QUEUED_COMMAND_COUNT)) };
        Self { queue, operator, target, leaf_hashes: Vec::new() }
    }

    pub fn is_complete(&self) -> bool {
        self.leaf_hashes.len() == self.target.geometry.row_count()
    }

    /// Fails unless the rows that are not loaded yet fit in memory.
    pub fn check_memory(&self) -> Result<(), InsufficientMemory> {
        let (geometry, loaded_count) = (self.target.geometry, self.leaf_hashes.len());
        let remaining_fraction = 1.0 - loaded_count as f64 / geometry.row_count() as f64;
        check_memory((self.queue.compute_host_bytes(geometry) as f64 * remaining_fraction) as u64)
    }

    /// Loads the next [`LoadChunk`], which `frame` encodes.
    pub async fn load_chunk(&mut self, frame: Bytes) -> Result<()> {
        let LoadChunk { leaf_hashes, blocks, checksums } = decode(&frame)?;
        let first_row_index = self.leaf_hashes.len() / GROUP_ROW_COUNT;
        let block_count = CHUNK_GROUP_COUNT * self.queue.create_empty_update(self.target.geometry).block_count;
        ensure!(
            !self.is_complete()
                && leaf_hashes.len() == GROUP_ROW_COUNT * CHUNK_GROUP_COUNT
                && blocks.len() == block_count * BLOCK_BYTES
                && checksums.len() == block_count * BLOCK_CHECKSUM_BYTES,
            "the chunk at group_index {first_row_index} does not fit the geometry"
        );
        // Allocating all bands in one step would stall the other matrices' queries.
        if first_row_index.is_multiple_of(BAND_ROW_COUNT) {
            // Other loads on the host may have taken the memory since the previous band.
            self.check_memory()?;
            let MatrixVersion { version, geometry, .. } = self.target;
            let mut rows = self.queue.create_empty_update(geometry);
            rows.row_count = rows.row_count.min(first_row_index + BAND_ROW_COUNT);
            self.queue.send_update(VersionUpdate { version, rows, tiers: create_empty_updates(geometry) }).await?;
        }
        self.leaf_hashes.extend(leaf_hashes);
        let (blocks, checksums) = (frame.slice_ref(blocks), frame.slice_ref(checksums));
        self.queue.send_rows(None, InitialRows::new(first_row_index, blocks, checksums)).await
    }

    /// Completes the proof, and scans the matrix once so that a corrupt load is never reported as ready.
    pub async fn finish(self) -> Result<MatrixWriter> {
        let Self { queue, operator, target, leaf_hashes } = self;
        let trees = ProofTrees::new(operator, &target, &leaf_hashes)?;
        if has_proof(queue.matrix.shard) {
            let checksum_trees = ProofTrees::new(operator, &target, &leaf_hashes)?;
            for (tier, dimensions) in create_empty_updates(target.geometry).iter().enumerate() {
                for row_index in (0..dimensions.row_count).step_by(SPAN_GROUP_COUNT) {
                    let blocks = trees.compute_blocks(tier, row_index).into();
                    let checksums = checksum_trees.compute_checksums(tier, row_index).into();
                    queue.send_rows(Some(tier), InitialRows::new(row_index, blocks, checksums)).await?;
                }
            }
        }
        let reply = queue.matrix.submit_query(target, Product::Binary, vec![0; target.geometry.share_bytes()].into());
        reply.await.with_context(|| match queue.matrix.get_device_error() {
            Some(error) => format!("the device failed during the load: {error}"),
            None => "the loaded matrix failed its known-answer check".into(),
        })?;
        Ok(MatrixWriter { queue, operator, geometry: target.geometry, trees })
    }
}

/// Advances a loaded matrix. After an error, the matrix must be replaced.
pub struct MatrixWriter {
    queue: CommandQueue,
    operator: OperatorId,
    geometry: Geometry,
    pub(crate) trees: ProofTrees,
}

impl MatrixWriter {
    pub fn matrix(&self) -> &Arc<ScanMatrix> {
        &self.queue.matrix
    }

    /// On return, the matrix accepts queries at `target.version`.
    pub async fn apply_version(&mut self, target: MatrixVersion, delta: MatrixDelta) -> Result<()> {
        let MatrixDelta { leaves, pieces, checksums, .. } = delta;
        ensure!(
            pieces.len() == checksums.len(),
            "got {} row deltas but {} checksum deltas",
            pieces.len(),
            checksums.len()
        );
        let [old_bytes, new_bytes] = [self.geometry, target.geometry].map(|size| self.queue.compute_host_bytes(size));
        check_memory(new_bytes.saturating_sub(old_bytes))?;
        self.geometry = target.geometry;
        let tiers = self.trees.update_leaves(&target, &leaves, has_proof(self.queue.matrix.shard))?;
        let mut rows = self.queue.create_empty_update(target.geometry);
        (rows.pieces, rows.checksums) = (self.convert_deltas(pieces, &rows)?, self.convert_deltas(checksums, &rows)?);
        self.queue.send_update(VersionUpdate { version: target.version, rows, tiers }).await
    }

    fn convert_deltas<const ITEM_BYTES: usize>(
        &self,
        deltas: Vec<RowDelta<ITEM_BYTES>>,
        dimensions: &MatrixUpdate,
    ) -> Result<Vec<Delta<ITEM_BYTES>>> {
        let convert_delta = |RowDelta { row_index, skipped_block_count, items }| {
            let (group_index, position) = (row_index as usize / GROUP_ROW_COUNT, row_index as usize % GROUP_ROW_COUNT);
            let skipped_block_count = skipped_block_count as usize;
            ensure!(
                group_index < dimensions.row_count
                    && items.len().is_multiple_of(ITEM_BYTES)
                    && skipped_block_count + items.len() / ITEM_BYTES <= dimensions.block_count,
                "the delta of row_index {row_index} does not fit the geometry"
            );
            let target = Target::new(group_index, 1, get_plane_mask(self.operator, position));
            Ok(Delta { target, skipped_block_count, items })
        };
        deltas.into_iter().map(convert_delta).collect()
    }
}
