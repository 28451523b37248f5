//! The store's handle and its writes.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tpir_protocol::replication::RequestBatch;
use tpir_table::{
    Hash, PublisherKey, RequestRecord, SignedManifest, TableChange, TableId, TableState, Transition, VersionRecord,
};

use crate::data_directory::DataDirectory;
use crate::entry_sizes::EntrySizes;
use crate::head::Head;
use crate::high_water_mark::HighWaterMark;
use crate::log::{Checkpoint, Entry};
use crate::maintenance::{self, MaintenanceThread};
use crate::recovery::{extend_segments, index_entry, open_table, verify_table};
use crate::segment::get_segment_index;
use crate::{Position, Result, SnapshotExport, SnapshotImport, StagedTable, StoreError, TableBuilder, View};

/// One data directory, which holds a table or is empty. Clones refer to the same store.
#[derive(Clone)]
pub struct Store {
    _maintenance_thread: Arc<MaintenanceThread>,
    shared: Arc<Shared>,
}

#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// Compaction leaves this many of the newest versions in the log, up to 256 MiB of them.
    pub history_version_count: NonZeroUsize,
}

impl Default for StoreOptions {
    fn default() -> Self {
        // Two minutes at the publisher's highest rate.
        Self { history_version_count: const { NonZeroUsize::new(600).unwrap() } }
    }
}

pub(crate) struct Shared {
    pub options: StoreOptions,
    pub head: Arc<Head>,
    /// Held during compaction and installation. Acquired before `writer`.
    pub segment_lock: Mutex<()>,
    writer: Mutex<Option<Writer>>,
    failure: watch::Sender<Option<String>>,
    identity: TableIdentity,
    /// Declared before `directory`, so that its lock is released first.
    high_water_mark: OnceLock<HighWaterMark>,
    directory: DataDirectory,
}

/// The mutable state of the current table.
pub(crate) struct Writer {
    state: TableState,
    pub entry_sizes: EntrySizes,
}

#[derive(Clone, Copy)]
pub(crate) struct TableIdentity {
    publisher_key: PublisherKey,
    table_id: TableId,
}

impl Store {
    /// Opens an existing directory and verifies all of it. An empty or damaged directory opens with no table.
    pub fn open(path: &Path, publisher_key: PublisherKey, table_id: TableId) -> Result<Self> {
        Self::open_with_options(path, publisher_key, table_id, StoreOptions::default())
    }

    pub fn open_with_options(
        path: &Path,
        publisher_key: PublisherKey,
        table_id: TableId,
        options: StoreOptions,
    ) -> Result<Self> {
        let shared = Arc::new(Shared {
            options,
            head: Arc::default(),
            segment_lock: Mutex::default(),
            writer: Mutex::default(),
            failure: watch::Sender::default(),
            identity: TableIdentity { publisher_key, table_id },
            high_water_mark: OnceLock::new(),
            directory: DataDirectory::open(path)?,
        });
        if let Some(table_path) = shared.directory.find_current_table()? {
            match shared.load_table(shared.writer.lock(), table_path, verify_table) {
                Err(StoreError::Damaged(reason)) => shared.head.record_damage(&reason),
                result => result?,
            }
        }
        Ok(Self { _maintenance_thread: Arc::new(MaintenanceThread::spawn(shared.clone())?), shared })
    }

    /// From now on, records each appended version in the file at `path` before it is exposed.
    ///
    /// The mark of a new file stays unset until a version is appended or [`Self::record_high_water_mark`] is called,
    /// since neither the table found on the disk nor a snapshot shows what the node has held before.
    pub fn with_high_water_mark(self, path: &Path) -> Result<Self> {
        let mark = HighWaterMark::open(path, self.shared.directory.path(), self.shared.identity)?;
        assert!(self.shared.high_water_mark.set(mark).is_ok(), "the store already has a high-water mark");
        if let (Ok(view), Some(_)) = (self.get_view(), self.get_high_water_mark()) {
            self.shared.raise_high_water_mark(view.get_manifest())?;
        }
        Ok(self)
    }

    /// Returns the newest manifest that this node has ever stored. Does not block.
    pub fn get_high_water_mark(&self) -> Option<SignedManifest> {
        self.shared.high_water_mark.get()?.get_manifest()
    }

    /// Raises the high-water mark to the current version, even if it is unset.
    pub fn record_high_water_mark(&self) -> Result<()> {
        self.shared.with_writer(|view, _| self.shared.raise_high_water_mark(view.get_manifest()))
    }

    /// Returns the position of `manifest` if the publisher has signed it for this table. Does not block.
    pub fn verify_manifest(&self, manifest: &SignedManifest) -> Result<Position> {
        self.shared.identity.verify_manifest(manifest).map(|()| manifest.get_unverified().into())
    }

    /// Returns the number of replaced tables that [`Self::install`] has kept and nobody has deleted.
    pub fn count_superseded_tables(&self) -> Result<usize> {
        Ok(self.shared.directory.count_superseded_tables()?)
    }

    /// Returns the newest fsynced version. Does not block.
    pub fn get_view(&self) -> Result<View> {
        self.shared.head.get_view()
    }

    /// Returns `None` while the store has no table. Does not block.
    pub fn get_position(&self) -> Option<Position> {
        self.get_view().ok().map(|view| view.get_position())
    }

    /// Follows [`Self::get_position`].
    pub fn subscribe(&self) -> watch::Receiver<Option<Position>> {
        self.shared.head.position.subscribe()
    }

    pub fn get_publisher_key(&self) -> &PublisherKey {
        &self.shared.identity.publisher_key
    }

    /// Returns the number of tables found damaged, at opening and since.
    pub fn get_damage_count(&self) -> u64 {
        self.shared.head.damage_count.load(Ordering::SeqCst)
    }

    /// Completes when a write has failed, also one in the background. The process must then exit.
    pub async fn wait_for_failure(&self) -> StoreError {
        let mut failure = self.shared.failure.subscribe();
        let reason = failure.wait_for(Option::is_some).await.expect("the store holds the sender");
        StoreError::Failed(reason.clone().unwrap_or_default())
    }

    /// Runs `action` on the current version and its Merkle trees. Writes wait until it returns.
    pub fn with_state<T>(&self, action: impl FnOnce(&View, &TableState) -> T) -> Result<T> {
        self.shared.with_writer(|view, writer| Ok(action(view, &writer.state)))
    }

    /// Computes the manifest that `change` would give the successor of the current version. Writes nothing.
    pub fn prepare_version(
        &self,
        version: u64,
        change: &TableChange,
        requests: &[RequestRecord],
    ) -> Result<Transition> {
        self.shared.with_writer(|view, writer| {
            writer.state.prepare_version(version, change, requests, |row_index| view.read_row(row_index))
        })
    }

    /// Validates `record` as the successor of the current version, and commits it durably.
    pub fn append(&self, record: &VersionRecord) -> Result<Transition> {
        self.shared.identity.verify_manifest(&record.manifest)?;
        self.shared.with_writer(|view, writer| {
            let transition = writer.state.verify_version(record, |row_index| view.read_row(row_index))?;
            let mut segments = view.segments().to_vec();
            extend_segments(&mut segments, transition.manifest.geometry, |_| Ok(None))?;
            let needs_image = |row_index| segments[get_segment_index(row_index)].needs_image(row_index);
            let (entry, payload) = Entry::encode(record, &transition.rows, needs_image);

            let log = view.files().log.begin_write()?;
            log.insert_entry(&entry, &payload)?;
            if !record.requests.is_empty() {
                let batch = RequestBatch {
                    version: entry.version(),
                    previous_requests_hash: writer.state.manifest().requests_hash,
                    requests: record.requests.clone(),
                };
                log.insert_request_batch(transition.manifest.request_count, &batch)?;
                log.remove_expired_requests(transition.manifest.request_count)?;
            }
            log.commit()?;
            self.shared.raise_high_water_mark(&record.manifest)?;

            writer.state.commit(&transition);
            index_entry(&entry, &segments, &mut writer.entry_sizes);
            let checkpoint = Checkpoint { manifest: entry.manifest, directory: transition.directory.clone() };
            self.shared.head.expose_view(view.create_successor(Some(checkpoint), segments)?)?;
            Ok(transition)
        })
    }

    /// Durably records that the store has caught up since it was last empty or damaged. Installations keep the flag.
    ///
    /// Fails with [`StoreError::NoTable`] if [`Self::get_damage_count`] is no longer `damage_count`.
    pub fn mark_intact(&self, damage_count: u64) -> Result<()> {
        self.shared.with_writer(|view, _| {
            if self.get_damage_count() != damage_count {
                return Err(StoreError::NoTable);
            }
            let log = view.files().log.begin_write()?;
            log.set_intact_flag(true)?;
            log.commit()?;
            self.shared.head.expose_view(view.create_successor(None, view.segments().to_vec())?)
        })
    }

    /// Starts a table beside the current one.
    pub fn create_table_builder(&self) -> Result<TableBuilder> {
        TableBuilder::create(self.shared.directory.create_staging_directory()?, self.shared.identity)
    }

    /// Replaces the current table if `table` has a higher version, and returns whether it did. A crash leaves one
    /// of the two, whole. The current table is deleted only if `table` provably contains all its edits.
    pub fn install(&self, table: StagedTable) -> Result<bool> {
        let _segment_guard = self.shared.segment_lock.lock();
        let writer = self.shared.writer.lock();
        let current = self.get_view().ok();
        if current.as_ref().is_some_and(|view| table.get_position().version <= view.get_position().version) {
            return Ok(false);
        }
        self.shared.record_failure(|| {
            if let Some(view) = &current
                && !table.contains_edits_of(view.get_manifest().get_unverified())?
            {
                self.shared.directory.keep_table(&view.files().path)?;
            }
            let (staging, state) = table.finalize_table(current.is_some_and(|view| view.is_intact()))?;
            let table_path = self.shared.directory.promote_table(staging)?;
            self.shared.load_table(writer, table_path, |_| Ok(state)).map_err(std::io::Error::other)?;
            self.shared.directory.remove_replaced_tables()?;
            Ok(true)
        })
    }

    pub fn export_snapshot(&self) -> Result<SnapshotExport> {
        let (view, leaf_hashes) = self.read_leaf_hashes()?;
        Ok(SnapshotExport::new(view, leaf_hashes))
    }

    /// Verifies the first frame of a snapshot from an untrusted source, and starts staging it.
    pub fn import_snapshot(&self, header_frame: &[u8]) -> Result<SnapshotImport> {
        SnapshotImport::start(&self.shared.directory, self.shared.identity, header_frame)
    }

    /// Returns the current version and its leaves in row order.
    pub fn read_leaf_hashes(&self) -> Result<(View, Vec<Hash>)> {
        self.with_state(|view, state| {
            let row_indices = 0..state.manifest().geometry.row_count() as u32;
            (view.clone(), row_indices.map(|row_index| state.get_leaf(row_index)).collect())
        })
    }

    /// Merges all versions that precede the retained history into the segments now, instead of gradually.
    pub fn compact(&self) -> Result<()> {
        maintenance::compact_all(&self.shared)
    }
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
                self.failure.send_replace(Some(error.to_string()));
                StoreError::Failed(error.to_string())
            }
            other => other,
        })
    }

    fn raise_high_water_mark(&self, manifest: &SignedManifest) -> Result<()> {
        Ok(self.high_water_mark.get().map_or(Ok(()), |mark| mark.raise_to(manifest))?)
    }

    fn load_table(
        &self,
        mut writer: MutexGuard<Option<Writer>>,
        path: PathBuf,
        get_state: impl FnOnce(&View) -> Result<TableState>,
    ) -> Result<()> {
        let (view, entry_sizes) = open_table(path, &self.head)?;
        self.identity.verify_manifest(view.get_manifest())?;
        *writer = Some(Writer { state: get_state(&view)?, entry_sizes });
        if self.high_water_mark.get().is_some_and(|mark| mark.get_manifest().is_some()) {
            self.raise_high_water_mark(view.get_manifest())?;
        }
        self.head.expose_view(view)
    }
}

impl TableIdentity {
    pub fn verify_manifest(&self, manifest: &SignedManifest) -> Result<()> {
        let actual = manifest.get_unverified().table_id;
        if actual != self.table_id {
            return Err(StoreError::WrongTable { expected: self.table_id, actual });
        }
        manifest.verify(&self.publisher_key)?;
        Ok(())
    }
}
