//! Staging a snapshot from an untrusted source. Each frame is verified against the signed manifest on arrival and
//! must make progress, so a source cannot send wrong data or an endless stream.

use std::ops::Range;

use rayon::prelude::*;
use serde::Deserialize;
use tpir_protocol::replication::{RequestBatch, SnapshotHeader, SnapshotRows};
use tpir_table::{Hash, SignedManifest, TableError, TableState, VerifiedManifest, chain_requests};

use crate::data_directory::DataDirectory;
use crate::snapshot_export::{RemainingRows, get_retained_requests};
use crate::{Position, Result, StagedTable, StoreError, TableBuilder};

/// Dropping it deletes its files.
pub struct SnapshotImport {
    builder: TableBuilder,
    manifest: VerifiedManifest,
    state: TableState,
    remaining_rows: RemainingRows,
    remaining_requests: Range<u64>,
    /// The hash of the request chain at the end of `remaining_requests`.
    requests_hash: Hash,
}

impl SnapshotImport {
    pub fn get_position(&self) -> Position {
        (&self.manifest).into()
    }

    pub fn is_complete(&self) -> bool {
        self.remaining_rows.is_empty() && self.remaining_requests.is_empty()
    }

    /// Verifies and stores the next frame.
    pub fn push_frame(mut self, frame: &[u8]) -> Result<Self> {
        if self.is_complete() {
            return Err(reject_snapshot("a frame follows the last one"));
        } else if self.remaining_rows.is_empty() {
            let batches: Vec<RequestBatch> = decode_frame(frame)?;
            if batches.is_empty() {
                return Err(reject_snapshot("a frame has no request batch"));
            }
            batches.iter().try_for_each(|batch| self.push_request_batch(batch))?;
        } else {
            self.push_rows(decode_frame(frame)?)?;
        }
        Ok(self)
    }

    pub fn finish(self) -> Result<StagedTable> {
        if !self.is_complete() {
            return Err(reject_snapshot("the stream ended before the last frame"));
        }
        self.builder.finish(self.manifest, self.state.matrices().each_ref().map(|matrix| matrix.metadata().clone()))
    }

    pub(crate) fn start(
        data_directory: &DataDirectory,
        header_frame: &[u8],
        verify_manifest: impl FnOnce(&SignedManifest) -> std::result::Result<VerifiedManifest, TableError>,
    ) -> Result<Self> {
        let SnapshotHeader { manifest, metadata, leaf_hashes } = decode_frame(header_frame)?;
        let manifest = verify_manifest(&manifest)?;
        if leaf_hashes.iter().any(|(matrix, leaves)| leaves.len() != manifest.matrices[matrix].geometry.row_count()) {
            return Err(reject_snapshot("the number of leaf_hashes differs from the row count"));
        }
        let state = TableState::new(&manifest, metadata, &leaf_hashes)?;
        // Filling the disk would also stop commits to the current table.
        data_directory.check_free_space(manifest.sum_record_bytes())?;
        Ok(Self {
            builder: TableBuilder::create(data_directory.create_staging_directory()?)?,
            remaining_rows: RemainingRows::new(&manifest),
            remaining_requests: get_retained_requests(state.manifest()),
            requests_hash: state.manifest().requests_hash,
            manifest,
            state,
        })
    }

    fn push_rows(&mut self, SnapshotRows { row_lengths, mut rows }: SnapshotRows) -> Result<()> {
        if row_lengths.is_empty()
            || row_lengths.iter().map(|&length| u64::from(length)).sum::<u64>() != rows.len() as u64
        {
            return Err(reject_snapshot("row_lengths is empty or does not add up to the frame's rows"));
        }
        let mut indexed_rows = Vec::with_capacity(row_lengths.len());
        for length in row_lengths {
            let (matrix, row_index) = self.remaining_rows.pop_row().ok_or_else(|| reject_snapshot("too many rows"))?;
            let (row, remainder) = rows.split_at(length as usize);
            indexed_rows.push((matrix, row_index, row));
            rows = remainder;
        }
        let (matrices, max_value_bytes) = (self.state.matrices(), self.manifest.max_value_bytes);
        indexed_rows.par_iter().try_for_each(|&(matrix, row_index, row)| {
            let result = matrices[matrix].verify_received_row(row_index, row, max_value_bytes);
            result.map_err(|error| reject_snapshot(format!("row {row_index} of matrix {matrix}: {error}")))
        })?;
        indexed_rows.into_iter().try_for_each(|(matrix, row_index, row)| {
            self.builder.push_hashed_row(matrix, row, matrices[matrix].forest().get_leaf(row_index))
        })
    }

    fn push_request_batch(&mut self, batch: &RequestBatch) -> Result<()> {
        if batch.requests.is_empty()
            || chain_requests(batch.previous_requests_hash, batch.version, &batch.requests) != self.requests_hash
        {
            return Err(reject_snapshot("a request batch does not match the manifest's requests_hash"));
        }
        self.builder.push_request_batch(self.remaining_requests.end, batch)?;
        self.remaining_requests.end = self.remaining_requests.end.saturating_sub(batch.requests.len() as u64);
        self.requests_hash = batch.previous_requests_hash;
        Ok(())
    }
}

fn decode_frame<'a, T: Deserialize<'a>>(frame: &'a [u8]) -> Result<T> {
    tpir_protocol::decode(frame).map_err(reject_snapshot)
}

fn reject_snapshot(reason: impl ToString) -> StoreError {
    StoreError::InvalidSnapshot(reason.to_string())
}
