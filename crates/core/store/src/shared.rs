//! The state that a store's handles share with its background thread, and the replacement of its table.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tpir_protocol::replication::RequestBatch;
use tpir_table::{
    Acknowledgment, Manifest, ManifestVerifier, TableError, TableState, Transition, VerifiedManifest, VersionRecord,
};

use crate::data_directory::DataDirectory;
use crate::entry::Entry;
use crate::entry_sizes::EntrySizes;
use crate::head::Head;
use crate::high_water_mark::HighWaterMark;
use crate::log::{Log, LogWriter};
use crate::recovery::{extend_segments, open_table, verify_table};
use crate::segment::Segments;
use crate::segment_file::SegmentId;
use crate::{Draft, Result, StoreError, View};

#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// Compaction leaves this many of the newest versions in the log, up to half the table's size, and 32 to 256 MiB.
    pub history_version_count: NonZeroUsize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        // Two minutes at the publisher's highest rate.
        Self { history_version_count: const { NonZeroUsize::new(2400).unwrap() } }
    }
}

pub(crate) struct Shared {
    pub options: StoreOptions,
    pub head: Arc<Head>,
    /// Held during compaction and installation. Acquired before `writer`.
    pub segment_lock: Mutex<()>,
    pub writer: Mutex<Option<Writer>>,
    pub failure: watch::Sender<Option<String>>,
    /// Changed only under `writer`.
    pub draft: Mutex<Option<Draft>>,
    pub verifier: ManifestVerifier,
    /// Verified, and stored in the high-water mark if there is one.
    pub acknowledgment: watch::Sender<Option<Acknowledgment>>,
    /// Declared before `directory`, so that its lock is released first.
    pub high_water_mark: OnceLock<HighWaterMark>,
    pub directory: DataDirectory,
}

/// The mutable state of the current table.
pub(crate) struct Writer {
    pub state: TableState,
    pub entry_sizes: EntrySizes,
}

impl Shared {
    /// Runs `action` on the current table, excluding other writers.
    pub fn with_writer<T>(&self, action: impl FnOnce(&View, &mut Writer) -> Result<T>) -> Result<T> {
        let mut writer = self.writer.lock();
        let view = self.head.get_view()?;
        let writer = writer.as_mut().ok_or(StoreError::NoTable)?;
        self.record_failure(|| view.detect_damage(|| action(&view, writer)))
    }

    /// Runs `action` unless the store has failed, and makes an I/O error permanent: after a failed fsync, the
    /// kernel may have dropped the dirty pages, so a retry could succeed without having written them.
    pub fn record_failure<T>(&self, action: impl FnOnce() -> Result<T>) -> Result<T> {
        if let Some(reason) = &*self.failure.borrow() {
            return Err(StoreError::Failed(reason.clone()));
        }
        action().map_err(|error| match error {
            StoreError::Io(error) => {
                let reason = format!("a failed write: {error}");
                self.failure.send_replace(Some(reason.clone()));
                StoreError::Failed(reason)
            }
            other => other,
        })
    }

    pub fn raise_high_water_mark(&self, manifest: &VerifiedManifest) -> Result<()> {
        Ok(self.high_water_mark.get().map_or(Ok(()), |mark| mark.raise_to(manifest))?)
    }

    /// A crash leaves the old table at its version, or the new one at that of `record`.
    pub fn switch_layout(&self, record: &VersionRecord) -> Result<Transition> {
        let _segment_guard = self.segment_lock.lock();
        let writer = self.writer.lock();
        let layout_error = || StoreError::from(TableError::LayoutRequired { version: record.manifest.version });
        let current = self.head.get_view()?;
        let draft = self.draft.lock().clone().ok_or_else(layout_error)?;
        let (base, mut state) = (draft.get_view(), draft.get_state().clone());
        let read_row = |matrix, row_index| base.read_row(matrix, row_index);
        let transition =
            state.verify_version(current.get_manifest(), record, read_row).map_err(|error| match error {
                StoreError::Damaged(_) => {
                    self.draft.lock().take();
                    layout_error()
                }
                other => other,
            })?;
        self.record_failure(|| {
            let log = base.files().log.begin_write()?;
            draft.complete_requests(&current, &log)?;
            write_version(&log, &mut base.segments().clone(), current.get_manifest(), record, &transition)?;
            log.set_intact_flag(current.is_intact())?;
            log.commit()?;
            state.commit(&transition);
            self.promote_table(writer, &self.directory.get_draft_path()?, base.files().log.clone(), state, None)?;
            self.raise_high_water_mark(&record.manifest)
        })?;
        Ok(transition)
    }

    /// Opens the draft that an earlier process left, or completes a switch that it had committed to the draft's log.
    /// Neither needs the table, which may be damaged.
    pub fn load_draft(&self) -> Result<()> {
        let path = self.directory.get_draft_path()?;
        let current_hash = self.head.get_view().ok().map(|view| view.get_manifest().hash());
        let open_draft = || {
            let verify_manifest =
                |signed: &_| self.verifier.verify_stored_draft(signed).or_else(|_| self.verifier.verify_stored(signed));
            let (view, _) = open_table(path.clone(), Log::open(&path)?, None, verify_manifest)?;
            let state = verify_table(&view)?;
            if view.get_manifest().is_draft {
                *self.draft.lock() = Some(Draft::new(view, state));
                Ok(())
            } else if current_hash.is_none_or(|hash| hash == view.get_manifest().previous_hash) {
                self.promote_table(self.writer.lock(), &path, view.files().log.clone(), state, None)
            } else {
                Err(StoreError::from_damage("the draft has switched from another version"))
            }
        };
        if path.try_exists()? {
            match open_draft() {
                Err(
                    StoreError::Damaged(_)
                    | StoreError::Invalid(
                        TableError::UnauthorizedSigningKey { .. } | TableError::WrongManifestKind { .. },
                    ),
                ) => self.directory.remove_draft()?,
                result => result?,
            }
        }
        Ok(())
    }

    /// Lets the draft outlive the replacement of a damaged table with `replacement`, unless that has its layout. The
    /// switch to it may be committed already. The caller holds `writer`.
    pub fn detach_draft(&self, replacement: &Manifest) -> Result<Option<Draft>> {
        let draft = self.draft.lock().clone();
        let draft = draft.filter(|draft| draft.get_state().manifest().layout_id != replacement.layout_id);
        match draft.map(|draft| draft.remove_requests()).transpose() {
            Err(StoreError::Damaged(_)) => Ok(None),
            result => result,
        }
    }

    /// Makes `source_path`, whose files are durable, the current table. Discards any draft but `detached_draft`.
    pub fn promote_table(
        &self,
        writer: MutexGuard<Option<Writer>>,
        source_path: &Path,
        log: Log,
        state: TableState,
        detached_draft: Option<Draft>,
    ) -> Result<()> {
        let table_path = self.directory.promote_table(source_path, detached_draft.is_some())?;
        let _draft = std::mem::replace(&mut *self.draft.lock(), detached_draft);
        self.load_table(writer, table_path, log, |_| Ok(state)).map_err(std::io::Error::other)?;
        Ok(self.directory.remove_replaced_tables()?)
    }

    pub fn load_table(
        &self,
        mut writer: MutexGuard<Option<Writer>>,
        path: PathBuf,
        log: Log,
        get_state: impl FnOnce(&View) -> Result<TableState>,
    ) -> Result<()> {
        let (view, entry_sizes) = open_table(path, log, Some(Arc::downgrade(&self.head) as Weak<_>), |signed| {
            self.verifier.verify_stored(signed)
        })?;
        *writer = Some(Writer { state: get_state(&view)?, entry_sizes });
        if self.high_water_mark.get().is_some_and(|mark| mark.get_content().manifest.is_some()) {
            self.raise_high_water_mark(view.get_manifest())?;
        }
        self.head.expose_view(view)
    }
}

/// Adds `record`, which changes the rows of `segments`, to `log`, and the segments that it needs to `segments`.
pub(crate) fn write_version(
    log: &LogWriter,
    segments: &mut Segments,
    predecessor: &VerifiedManifest,
    record: &VersionRecord,
    transition: &Transition,
) -> Result<Entry> {
    extend_segments(segments, |matrix| record.manifest.matrices[matrix].geometry, |_| Ok(None))?;
    let needs_image = |matrix, row_index| segments[&SegmentId::from_row(matrix, row_index)].needs_image(row_index);
    let (entry, payload) = Entry::encode(record, transition, needs_image);
    log.insert_entry(&entry, &payload)?;
    if !record.change.requests.is_empty() {
        let requests = record.change.requests.clone();
        let batch =
            RequestBatch { version: entry.version, previous_requests_hash: predecessor.requests_hash, requests };
        log.insert_request_batch(record.manifest.request_count, &batch)?;
        log.remove_expired_requests(record.manifest.request_count)?;
    }
    Ok(entry)
}
