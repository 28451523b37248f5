//! Consistent reads of one version.

use std::ops::{Bound, Range};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tpir_protocol::replication::{EncodedVersion, RequestBatch};
use tpir_table::{
    Hash, MatrixId, MatrixMetadata, MetadataDiff, PerMatrix, Record, RowChange, RowPatch, SignedManifest,
    VerifiedManifest,
};

use crate::entry::{Entry, LoggedRow};
use crate::log::{Log, LogReader};
use crate::read_timer::ReadTimer;
use crate::requests::RequestIndex;
use crate::segment::Segments;
use crate::segment_file::SegmentId;
use crate::{Position, Result, StoreError, StoredRequest};

/// One fsynced version, or a draft. Later commits, compactions and installations do not affect it, but the disk space that
/// they free is not reused until it is dropped. Clones are cheap.
#[derive(Clone)]
pub struct View(Arc<Inner>);

struct Inner {
    manifest: VerifiedManifest,
    metadata: Arc<PerMatrix<MatrixMetadata>>,
    is_intact: bool,
    segments: Segments,
    /// [`TableFiles::count_written_bytes`] at the view's creation.
    written_bytes: u64,
    /// Declared before `files`, so that the transaction ends before the database closes.
    log: LogReader,
    files: Arc<TableFiles>,
}

/// Learns that a read has found the table of `files` damaged.
pub(crate) trait DamageHandler: Send + Sync {
    fn invalidate_table(&self, files: &TableFiles, reason: &str);
}

/// What all views of one table directory share.
pub(crate) struct TableFiles {
    pub path: PathBuf,
    pub log: Log,
    pub is_damaged: AtomicBool,
    /// The size of the segment files that compaction has written.
    pub compacted_bytes: AtomicU64,
    pub request_index: Mutex<RequestIndex>,
    pub row_reads: ReadTimer,
    /// `None` for a draft.
    pub damage_handler: Option<Weak<dyn DamageHandler>>,
}

/// What one version changed. The first version of a layout changes that layout's draft.
pub struct VersionChanges {
    pub position: Position,
    pub manifest: SignedManifest,
    pub matrices: PerMatrix<MatrixChanges>,
}

pub struct MatrixChanges {
    pub metadata_diff: MetadataDiff,
    /// In ascending row order.
    pub rows: Vec<RowChange>,
}

impl TableFiles {
    fn count_written_bytes(&self) -> u64 {
        self.log.count_written_bytes() + self.compacted_bytes.load(Ordering::Relaxed)
    }
}

impl View {
    /// Does not block, like all `get_` methods.
    pub fn get_manifest(&self) -> &VerifiedManifest {
        &self.0.manifest
    }

    pub fn get_position(&self) -> Position {
        self.get_manifest().into()
    }

    pub fn get_metadata(&self) -> &PerMatrix<MatrixMetadata> {
        &self.0.metadata
    }

    /// See [`crate::Store::mark_intact`].
    pub fn is_intact(&self) -> bool {
        self.0.is_intact
    }

    /// Returns the row without padding. Rows outside the geometry are empty.
    pub fn read_row(&self, matrix: MatrixId, row_index: u32) -> Result<Vec<u8>> {
        self.read_row_at(matrix, row_index, self.0.manifest.version)
    }

    pub fn read_record(&self, matrix: MatrixId, key: &[u8]) -> Result<Option<Record>> {
        self.get_metadata()[matrix].read_record(key, |row_index| self.read_row(matrix, row_index))
    }

    /// Searches the newest [`tpir_protocol::replication::RETAINED_REQUEST_COUNT`] requests.
    pub fn find_request(&self, id: &Hash) -> Result<Option<StoredRequest>> {
        self.detect_damage(|| self.files().request_index.lock().find_request(self.log(), id))
    }

    /// Returns the oldest retained batch that has the request `request_index` or a later one, and its requests' indices.
    pub fn find_request_batch(&self, request_index: u64) -> Result<Option<(Range<u64>, RequestBatch)>> {
        let batch = self.detect_damage(|| self.log().read_request_batches(request_index + 1..)?.next().transpose())?;
        Ok(batch.map(|(end, batch)| (end.saturating_sub(batch.requests.len() as u64)..end, batch)))
    }

    /// Returns whether `position` is this version, or a predecessor that the log still reaches.
    pub fn contains_position(&self, position: Position) -> Result<bool> {
        Ok(position == self.get_position() || self.find_successor(position)?.is_some())
    }

    /// Returns a position whose successor is the oldest version in the log. Its number may be that of no version.
    pub fn find_log_start(&self) -> Result<Option<Position>> {
        let entry = self.detect_damage(|| self.log().read_entries(..)?.next().transpose())?;
        Ok(entry.map(|entry| Position { version: entry.version - 1, manifest_hash: entry.previous_hash }))
    }

    /// Returns the successors of `position` until they exceed `max_bytes`, or `None` if the log does not contain it.
    pub fn read_versions_after(&self, mut position: Position, max_bytes: u64) -> Result<Option<Vec<EncodedVersion>>> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while position != self.get_position() && byte_count <= max_bytes {
            let Some(entry) = self.find_successor(position)? else { return Ok(None) };
            byte_count += entry.estimate_bytes();
            position = entry.get_position();
            records.push(self.detect_damage(|| self.log().read_version(entry))?);
        }
        Ok(Some(records))
    }

    /// Returns what the successor of `position` changed, or `None` if there is none or the old rows are compacted.
    pub fn read_changes_after(&self, position: Position) -> Result<Option<VersionChanges>> {
        if self.segments().values().any(|segment| segment.base_version() > position.version) {
            return Ok(None);
        }
        let Some(entry) = self.find_successor(position)? else { return Ok(None) };
        let read_change = |matrix, row: &LoggedRow| {
            let old_row = self.read_row_at(matrix, row.row_index, position.version)?;
            let patch: RowPatch = self.log().read_value(entry.version, row.patch)?;
            let new_row = patch.apply(&old_row).map_err(StoreError::from_damage)?;
            Ok(RowChange { row_index: row.row_index, old_row, new_row, new_leaf: row.leaf })
        };
        let matrices = PerMatrix::try_from_fn(|matrix| {
            let rows = self.detect_damage(|| entry.rows[matrix].iter().map(|row| read_change(matrix, row)).collect());
            rows.map(|rows| MatrixChanges { metadata_diff: entry.change.matrices[matrix].metadata_diff.clone(), rows })
        })?;
        Ok(Some(VersionChanges { position: entry.get_position(), manifest: entry.manifest, matrices }))
    }

    /// Creates the view of the newest commit, whose version `manifest` describes.
    pub(crate) fn new(
        files: Arc<TableFiles>,
        manifest: VerifiedManifest,
        metadata: Arc<PerMatrix<MatrixMetadata>>,
        segments: Segments,
    ) -> Result<Self> {
        let (log, written_bytes) = (files.log.begin_read()?, files.count_written_bytes());
        Ok(Self(Arc::new(Inner {
            manifest,
            metadata,
            is_intact: log.read_intact_flag()?,
            segments,
            written_bytes,
            log,
            files,
        })))
    }

    /// Like [`Self::new`], after a commit that left the version unchanged.
    pub(crate) fn refresh(&self, segments: Segments) -> Result<Self> {
        Self::new(self.0.files.clone(), self.0.manifest.clone(), self.0.metadata.clone(), segments)
    }

    /// Returns what has been written to this view's table since. None of it could reuse space that was freed meanwhile.
    pub(crate) fn count_later_bytes(&self) -> u64 {
        self.files().count_written_bytes() - self.0.written_bytes
    }

    pub(crate) fn count_segment_bytes(&self) -> u64 {
        self.segments().values().map(|segment| segment.byte_count()).sum()
    }

    pub(crate) fn files(&self) -> &Arc<TableFiles> {
        &self.0.files
    }

    pub(crate) fn log(&self) -> &LogReader {
        &self.0.log
    }

    pub(crate) fn segments(&self) -> &Segments {
        &self.0.segments
    }

    pub(crate) fn read_row_at(&self, matrix: MatrixId, row_index: u32, version: u64) -> Result<Vec<u8>> {
        let Some(segment) = self.segments().get(&SegmentId::from_row(matrix, row_index)) else { return Ok(Vec::new()) };
        self.files().row_reads.run_read(|| self.detect_damage(|| segment.read_row(self.log(), row_index, version)))
    }

    /// Returns how long the oldest unfinished read of this table has taken, in any view. Does not block.
    pub fn measure_longest_read(&self) -> Duration {
        self.files().row_reads.measure_longest_read().max(self.files().log.measure_longest_read())
    }

    /// Runs `action`, and invalidates this view's table if it finds damage.
    pub(crate) fn detect_damage<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<T> {
        action().inspect_err(|error| {
            if let StoreError::Damaged(reason) = error
                && let Some(handler) = self.files().damage_handler.as_ref().and_then(Weak::upgrade)
            {
                handler.invalidate_table(self.files(), reason);
            }
        })
    }

    fn find_successor(&self, position: Position) -> Result<Option<Entry>> {
        let versions = (Bound::Excluded(position.version), Bound::Unbounded);
        let entry = self.detect_damage(|| self.log().read_entries(versions)?.next().transpose())?;
        Ok(entry.filter(|entry| entry.previous_hash == position.manifest_hash))
    }
}
