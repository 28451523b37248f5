//! Writing a whole table into a staging directory.

use tempfile::TempDir;
use tpir_protocol::replication::RequestBatch;
use tpir_table::{Directory, Hash, Manifest, SignedManifest, TableState, hash_row};

use crate::data_directory::sync_directory;
use crate::log::{Checkpoint, Log, LogWriter};
use crate::segment_file::{SEGMENT_ROW_COUNT, SegmentWriter};
use crate::store::TableIdentity;
use crate::{Position, Result};

/// Dropping it deletes its files.
pub struct TableBuilder {
    identity: TableIdentity,
    leaves: Vec<Hash>,
    segment: Option<SegmentWriter>,
    log_writer: LogWriter,
    log: Log,
    staging: TempDir,
}

/// A complete, verified table for [`crate::Store::install`]. Dropping it deletes its files.
pub struct StagedTable {
    state: TableState,
    log: Log,
    staging: TempDir,
}

impl TableBuilder {
    /// Adds the next row, without padding. Rows that are never pushed are empty.
    pub fn push_row(&mut self, row: &[u8]) -> Result<()> {
        self.push_hashed_row(row, hash_row(row))
    }

    /// Returns the leaves of the pushed rows.
    pub fn get_leaves(&self) -> &[Hash] {
        &self.leaves
    }

    /// Checks the signature of `manifest`, and that it commits to `directory` and the pushed rows.
    pub fn finish(mut self, manifest: SignedManifest, directory: Directory) -> Result<StagedTable> {
        self.identity.verify_manifest(&manifest)?;
        let state = TableState::new(manifest.get_unverified().clone(), directory.clone(), &self.leaves)?;
        self.finish_segment()?;
        self.log_writer.set_checkpoint(&Checkpoint { manifest, directory })?;
        self.log_writer.commit()?;
        Ok(StagedTable { state, log: self.log, staging: self.staging })
    }

    pub(crate) fn create(staging: TempDir, identity: TableIdentity) -> Result<Self> {
        let log = Log::create(staging.path())?;
        Ok(Self { identity, leaves: Vec::new(), segment: None, log_writer: log.begin_write()?, log, staging })
    }

    pub(crate) fn push_hashed_row(&mut self, row: &[u8], leaf: Hash) -> Result<()> {
        let segment = match &mut self.segment {
            Some(segment) => segment,
            None => self.segment.insert(SegmentWriter::create(self.staging.path())?),
        };
        segment.push_row(row)?;
        self.leaves.push(leaf);
        if self.leaves.len().is_multiple_of(SEGMENT_ROW_COUNT) {
            self.finish_segment()?;
        }
        Ok(())
    }

    pub(crate) fn push_request_batch(&mut self, request_count: u64, batch: &RequestBatch) -> Result<()> {
        self.log_writer.insert_request_batch(request_count, batch)
    }

    fn finish_segment(&mut self) -> Result<()> {
        if let Some(segment) = self.segment.take() {
            segment.finish((self.leaves.len() - 1) / SEGMENT_ROW_COUNT, 0)?;
        }
        Ok(())
    }
}

impl StagedTable {
    pub fn get_position(&self) -> Position {
        self.state.manifest().into()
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

    /// Stores `is_intact`, closes the files and makes them durable.
    pub(crate) fn finalize_table(self, is_intact: bool) -> Result<(TempDir, TableState)> {
        let log_writer = self.log.begin_write()?;
        log_writer.set_intact_flag(is_intact)?;
        log_writer.commit()?;
        drop(self.log);
        sync_directory(self.staging.path())?;
        Ok((self.staging, self.state))
    }
}
