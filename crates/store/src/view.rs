//! Consistent reads of one version.

use std::ops::Bound;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tpir_table::{Directory, DirectoryDiff, Hash, RowChange, RowPatch, SignedManifest, VersionRecord};

use crate::head::Head;
use crate::log::{Checkpoint, Entry, Log, LogReader};
use crate::requests::RequestIndex;
use crate::segment::{Segment, get_segment_index};
use crate::{Position, Result, StoreError, StoredRequest};

/// One fsynced version. Later commits, compactions and installations do not affect it, but the disk space that
/// they free is not reused until it is dropped. Clones are cheap.
#[derive(Clone)]
pub struct View(Arc<Inner>);

struct Inner {
    checkpoint: Checkpoint,
    position: Position,
    is_intact: bool,
    segments: Vec<Arc<Segment>>,
    /// Declared before `files`, so that the transaction ends before the database closes.
    log: LogReader,
    files: Arc<TableFiles>,
}

/// What all views of one table directory share.
pub(crate) struct TableFiles {
    pub path: PathBuf,
    pub log: Log,
    pub is_damaged: AtomicBool,
    pub request_index: Mutex<RequestIndex>,
    pub head: Weak<Head>,
}

/// The rows that one version changed.
pub struct VersionChanges {
    pub manifest: SignedManifest,
    pub directory_diff: DirectoryDiff,
    /// In ascending row order.
    pub rows: Vec<RowChange>,
}

impl View {
    /// The store has verified the signature. Does not block, like all `get_` methods.
    pub fn get_manifest(&self) -> &SignedManifest {
        &self.0.checkpoint.manifest
    }

    pub fn get_position(&self) -> Position {
        self.0.position
    }

    pub fn get_directory(&self) -> &Directory {
        &self.0.checkpoint.directory
    }

    /// See [`crate::Store::mark_intact`].
    pub fn is_intact(&self) -> bool {
        self.0.is_intact
    }

    /// Returns the row without padding. Rows outside the geometry are empty.
    pub fn read_row(&self, row_index: u32) -> Result<Vec<u8>> {
        self.read_row_at(row_index, self.0.position.version)
    }

    /// Searches the newest [`tpir_protocol::replication::RETAINED_REQUEST_COUNT`] requests.
    pub fn find_request(&self, id: &Hash) -> Result<Option<StoredRequest>> {
        self.detect_damage(|| self.files().request_index.lock().find_request(self.log(), id))
    }

    /// Returns whether `position` is this version, or a predecessor that the log still reaches.
    pub fn contains_position(&self, position: Position) -> Result<bool> {
        Ok(position == self.0.position || self.find_successor(position)?.is_some())
    }

    /// Returns the successors of `position` until they exceed `max_bytes`, or `None` if the log does not contain it.
    pub fn read_versions_after(&self, mut position: Position, max_bytes: u64) -> Result<Option<Vec<VersionRecord>>> {
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while position != self.0.position && byte_count <= max_bytes {
            let Some(entry) = self.find_successor(position)? else { return Ok(None) };
            byte_count += entry.estimate_bytes();
            position = entry.manifest.get_unverified().into();
            records.push(self.detect_damage(|| self.log().read_record(entry))?);
        }
        Ok(Some(records))
    }

    /// Returns what the successor of `position` changed, or `None` if there is none or the old rows are compacted.
    pub fn read_changes_after(&self, position: Position) -> Result<Option<VersionChanges>> {
        if self.segments().iter().any(|segment| segment.base_version() > position.version) {
            return Ok(None);
        }
        let Some(entry) = self.find_successor(position)? else { return Ok(None) };
        let rows = entry.rows.iter().map(|row| {
            let old_row = self.read_row_at(row.row_index, position.version)?;
            let patch: RowPatch = self.log().read_value(entry.version(), row.patch)?;
            let new_row = patch.apply(&old_row).map_err(StoreError::from_damage)?;
            Ok(RowChange { row_index: row.row_index, old_row, new_row, new_leaf: row.leaf })
        });
        let rows = self.detect_damage(|| rows.collect())?;
        Ok(Some(VersionChanges { manifest: entry.manifest, directory_diff: entry.directory_diff, rows }))
    }

    /// Creates the view of the newest commit, whose version `checkpoint` describes.
    pub(crate) fn new(files: Arc<TableFiles>, checkpoint: Checkpoint, segments: Vec<Arc<Segment>>) -> Result<Self> {
        let log = files.log.begin_read()?;
        let position = checkpoint.manifest.get_unverified().into();
        Ok(Self(Arc::new(Inner { checkpoint, position, is_intact: log.read_intact_flag()?, segments, log, files })))
    }

    /// Like [`Self::new`], for the same table. Without `checkpoint`, the version is unchanged.
    pub(crate) fn create_successor(&self, checkpoint: Option<Checkpoint>, segments: Vec<Arc<Segment>>) -> Result<Self> {
        let checkpoint = checkpoint.unwrap_or_else(|| Checkpoint {
            manifest: self.get_manifest().clone(),
            directory: self.get_directory().clone(),
        });
        Self::new(self.0.files.clone(), checkpoint, segments)
    }

    pub(crate) fn files(&self) -> &TableFiles {
        &self.0.files
    }

    pub(crate) fn log(&self) -> &LogReader {
        &self.0.log
    }

    pub(crate) fn segments(&self) -> &[Arc<Segment>] {
        &self.0.segments
    }

    pub(crate) fn read_row_at(&self, row_index: u32, version: u64) -> Result<Vec<u8>> {
        let Some(segment) = self.segments().get(get_segment_index(row_index)) else { return Ok(Vec::new()) };
        self.detect_damage(|| segment.read_row(self.log(), row_index, version))
    }

    /// Runs `action`, and invalidates this view's table if it finds damage.
    pub(crate) fn detect_damage<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<T> {
        action().inspect_err(|error| {
            if let (StoreError::Damaged(reason), Some(head)) = (error, self.files().head.upgrade()) {
                head.invalidate_table(self.files(), reason);
            }
        })
    }

    fn find_successor(&self, position: Position) -> Result<Option<Entry>> {
        let versions = (Bound::Excluded(position.version), Bound::Unbounded);
        let entry = self.detect_damage(|| self.log().read_entries(versions)?.next().transpose())?;
        Ok(entry.filter(|entry| entry.manifest.get_unverified().previous_hash == position.manifest_hash))
    }
}
