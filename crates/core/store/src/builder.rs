//! Writing a whole table into a staging directory.

use tempfile::TempDir;
use tpir_files::sync_directory;
use tpir_protocol::replication::RequestBatch;
use tpir_table::{Hash, Manifest, MatrixId, MatrixMetadata, PerMatrix, TableState, VerifiedManifest, hash_row};

use crate::entry::Checkpoint;
use crate::log::{Log, LogWriter};
use crate::segment_file::{SEGMENT_ROW_COUNT, SegmentId, SegmentWriter};
use crate::{Position, Result};

/// Dropping it deletes its files.
pub struct TableBuilder {
    leaves: PerMatrix<Vec<Hash>>,
    segment: Option<(SegmentId, SegmentWriter)>,
    log_writer: LogWriter,
    log: Log,
    staging: TempDir,
}

/// A complete, verified table for [`crate::Store::install`], or a draft for [`crate::Store::set_draft`]. Dropping it deletes its files.
pub struct StagedTable {
    pub(crate) manifest: VerifiedManifest,
    pub(crate) state: TableState,
    pub(crate) log: Log,
    pub(crate) staging: TempDir,
}

impl TableBuilder {
    /// Adds the next row of `matrix`, without padding. A matrix's rows are pushed without another's between them. Rows
    /// that are never pushed are empty.
    pub fn push_row(&mut self, matrix: MatrixId, row: &[u8]) -> Result<()> {
        self.push_hashed_row(matrix, row, hash_row(row))
    }

    /// Like [`Self::push_row`], for a caller that has computed the row's `leaf`.
    pub fn push_hashed_row(&mut self, matrix: MatrixId, row: &[u8], leaf: Hash) -> Result<()> {
        let row_index = self.leaves[matrix].len();
        let id = SegmentId::from_row(matrix, row_index as u32);
        let (_, segment) = match &mut self.segment {
            Some(segment) if segment.0 == id => segment,
            _ => {
                assert!(row_index.is_multiple_of(SEGMENT_ROW_COUNT), "the rows of matrix {matrix} are not contiguous");
                self.finish_segment()?;
                self.segment.insert((id, SegmentWriter::create(self.staging.path())?))
            }
        };
        segment.push_row(row)?;
        self.leaves[matrix].push(leaf);
        Ok(())
    }

    /// Adds a batch of the request chain. `request_count` is the manifest's count after the batch's version.
    pub fn push_request_batch(&mut self, request_count: u64, batch: &RequestBatch) -> Result<()> {
        self.log_writer.insert_request_batch(request_count, batch)
    }

    /// Returns the leaves of the pushed rows.
    pub fn get_leaves(&self) -> &PerMatrix<Vec<Hash>> {
        &self.leaves
    }

    /// Checks that `manifest` commits to `metadata` and the pushed rows.
    pub fn finish(mut self, manifest: VerifiedManifest, metadata: PerMatrix<MatrixMetadata>) -> Result<StagedTable> {
        let state = TableState::new(&manifest, metadata.clone(), &self.leaves)?;
        self.finish_segment()?;
        self.log_writer.set_checkpoint(&Checkpoint { manifest: manifest.signed().clone(), metadata })?;
        self.log_writer.set_intact_flag(false)?;
        self.log_writer.commit()?;
        Ok(StagedTable { manifest, state, log: self.log, staging: self.staging })
    }

    pub(crate) fn create(staging: TempDir) -> Result<Self> {
        let log = Log::create(staging.path())?;
        Ok(Self { leaves: PerMatrix::default(), segment: None, log_writer: log.begin_write()?, log, staging })
    }

    fn finish_segment(&mut self) -> Result<()> {
        if let Some((id, segment)) = self.segment.take() {
            segment.finish(id, 0)?;
        }
        Ok(())
    }
}

impl StagedTable {
    pub fn get_position(&self) -> Position {
        (&self.manifest).into()
    }

    pub fn get_manifest(&self) -> &VerifiedManifest {
        &self.manifest
    }

    /// Returns whether this table's request chain includes that of `manifest`, and so every edit of that version.
    /// False if the retained requests do not reach back that far.
    pub(crate) fn contains_edits_of(&self, manifest: &Manifest) -> Result<bool> {
        let log = self.log.begin_read()?;
        let next_batch = log.read_request_batches(manifest.request_count + 1..)?.next().transpose()?;
        let requests_hash =
            next_batch.map_or(self.state.manifest().requests_hash, |(_, batch)| batch.previous_requests_hash);
        Ok(requests_hash == manifest.requests_hash)
    }

    /// Stores `is_intact`, and makes the files durable.
    pub(crate) fn finalize_table(&self, is_intact: bool) -> Result<()> {
        let log_writer = self.log.begin_write()?;
        log_writer.set_intact_flag(is_intact)?;
        log_writer.commit()?;
        Ok(sync_directory(self.staging.path())?)
    }
}
