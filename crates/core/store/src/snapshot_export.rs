//! Encoding one view as the frames of [`tpir_protocol::replication::SNAPSHOT_PATH`].

use std::ops::Range;

use tpir_protocol::encode;
use tpir_protocol::replication::{RETAINED_REQUEST_COUNT, SnapshotHeader, SnapshotRows};
use tpir_table::{Hash, Manifest, MatrixId, PerMatrix};

use crate::{Result, StoreError, View};

const FRAME_BYTES: usize = 512 << 10;

/// The rows that a snapshot has yet to cover, matrix by matrix.
pub(crate) struct RemainingRows(PerMatrix<Range<u32>>);

impl RemainingRows {
    pub fn new(manifest: &Manifest) -> Self {
        Self(manifest.matrices.each_ref().map(|matrix| 0..matrix.geometry.row_count() as u32))
    }

    pub fn is_empty(&self) -> bool {
        self.0.values().all(Range::is_empty)
    }

    pub fn pop_row(&mut self) -> Option<(MatrixId, u32)> {
        MatrixId::ALL.into_iter().find_map(|matrix| Some((matrix, self.0[matrix].next()?)))
    }
}

/// An iterator over the frames.
pub struct SnapshotExport {
    view: View,
    header: Option<SnapshotHeader>,
    remaining_rows: RemainingRows,
    remaining_requests: Range<u64>,
}

impl SnapshotExport {
    pub fn get_view(&self) -> &View {
        &self.view
    }

    /// `leaf_hashes` are those of `view`, which may be a draft's.
    pub fn new(view: View, leaf_hashes: PerMatrix<Vec<Hash>>) -> Self {
        let (manifest, metadata) = (view.get_manifest(), view.get_metadata().clone());
        Self {
            remaining_rows: RemainingRows::new(manifest),
            remaining_requests: get_retained_requests(manifest),
            header: Some(SnapshotHeader { manifest: manifest.signed().clone(), metadata, leaf_hashes }),
            view,
        }
    }

    fn encode_rows(&mut self) -> Result<Vec<u8>> {
        let (mut row_lengths, mut rows) = (Vec::new(), Vec::with_capacity(2 * FRAME_BYTES));
        while rows.len() < FRAME_BYTES
            && let Some((matrix, row_index)) = self.remaining_rows.pop_row()
        {
            let row = self.view.read_row(matrix, row_index)?;
            row_lengths.push(row.len() as u32);
            rows.extend_from_slice(&row);
        }
        Ok(encode(&SnapshotRows { row_lengths, rows: &rows }))
    }

    fn encode_request_batches(&mut self) -> Result<Vec<u8>> {
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while byte_count < FRAME_BYTES && !self.remaining_requests.is_empty() {
            let request_count = self.remaining_requests.end;
            let (_, batch) = self.view.detect_damage(|| {
                let mut batches = self.view.log().read_request_batches(request_count..=request_count)?;
                batches.next().ok_or_else(|| StoreError::from_damage("a request batch is missing"))?
            })?;
            self.remaining_requests.end = request_count.saturating_sub(batch.requests.len() as u64);
            byte_count += size_of_val(&*batch.requests);
            batches.push(batch);
        }
        Ok(encode(&batches))
    }
}

impl Iterator for SnapshotExport {
    type Item = Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Some(header) = self.header.take() {
            Some(Ok(encode(&header)))
        } else if !self.remaining_rows.is_empty() {
            Some(self.encode_rows())
        } else {
            (!self.remaining_requests.is_empty()).then(|| self.encode_request_batches())
        }
    }
}

/// Returns the indices of the requests that a snapshot of `manifest` must include. A draft takes its requests
/// from the receiver's own table.
pub(crate) fn get_retained_requests(manifest: &Manifest) -> Range<u64> {
    let count = if manifest.is_draft { 0 } else { RETAINED_REQUEST_COUNT };
    manifest.request_count.saturating_sub(count)..manifest.request_count
}
