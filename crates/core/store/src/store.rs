//! The store's handle and its writes.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::watch;
use tpir_table::{
    Acknowledgment, Hash, Manifest, ManifestVerifier, MatrixState, PerMatrix, TableChange, TableError, TableState,
    Transition, VerifiedManifest, VersionRecord,
};

use crate::data_directory::DataDirectory;
use crate::high_water_mark::HighWaterMark;
use crate::log::Log;
use crate::maintenance::{self, MaintenanceThread};
use crate::recovery::{index_entry, open_table, verify_table};
use crate::shared::{Shared, StoreOptions, write_version};
use crate::{Draft, Position, Result, SnapshotExport, SnapshotImport, StagedTable, StoreError, TableBuilder, View};

const MAX_COMMIT_VERSION_COUNT: usize = 64;
/// A commit takes no more versions once its changed rows have this size. Bounds its memory, and the wait of other writers.
const FULL_COMMIT_BYTES: usize = 32 << 20;
/// Nor after it has been prepared for this long, so that many slow reads do not count as one hung write.
const FULL_COMMIT_DURATION: Duration = Duration::from_secs(4);

/// One data directory, which holds a table or is empty. Clones refer to the same store.
#[derive(Clone)]
pub struct Store {
    _maintenance_thread: Arc<MaintenanceThread>,
    shared: Arc<Shared>,
    disowned_manifest: Option<VerifiedManifest>,
}

impl Store {
    /// Opens an existing directory and verifies all of it. An empty or damaged directory opens with no table.
    pub fn open(path: &Path, verifier: ManifestVerifier) -> Result<Self> {
        Self::open_with_options(path, verifier, StoreOptions::default())
    }

    pub fn open_with_options(path: &Path, verifier: ManifestVerifier, options: StoreOptions) -> Result<Self> {
        let shared = Arc::new(Shared {
            options,
            head: Arc::default(),
            segment_lock: Mutex::default(),
            writer: Mutex::default(),
            failure: watch::Sender::default(),
            draft: Mutex::default(),
            verifier,
            acknowledgment: watch::Sender::default(),
            high_water_mark: OnceLock::new(),
            directory: DataDirectory::open(path)?,
        });
        let mut disowned_manifest = None;
        if let Some(table_path) = shared.directory.find_current_table()? {
            match Log::open(&table_path)
                .and_then(|log| shared.load_table(shared.writer.lock(), table_path.clone(), log, verify_table))
            {
                Err(StoreError::Damaged(reason)) => shared.head.record_damage(&reason),
                // The owner has disowned this version by retiring its key at another.
                Err(StoreError::Invalid(error @ TableError::UnauthorizedSigningKey { .. })) => {
                    shared.directory.keep_table(&table_path)?;
                    shared.head.record_damage(&error.to_string());
                    let verify_manifest = |signed: &_| shared.verifier.clone().ignore_retirements().verify(signed);
                    match open_table(table_path.clone(), Log::open(&table_path)?, None, verify_manifest) {
                        Err(StoreError::Damaged(_)) => {}
                        result => disowned_manifest = Some(result?.0.get_manifest().clone()),
                    }
                }
                result => result?,
            }
        }
        shared.load_draft()?;
        Ok(Self { _maintenance_thread: Arc::new(MaintenanceThread::spawn(shared.clone())?), shared, disowned_manifest })
    }

    /// Returns the head of the table that was on the disk at opening, if a retirement disowned it. It may be forged.
    pub fn get_disowned_manifest(&self) -> Option<&VerifiedManifest> {
        self.disowned_manifest.as_ref()
    }

    /// From now on, records each appended version in the file at `path` before it is exposed.
    ///
    /// The mark of a new file stays unset until a version is appended or [`Self::record_high_water_mark`] is called,
    /// since neither the table found on the disk nor a snapshot shows what the node has held before.
    pub fn with_high_water_mark(self, path: &Path) -> Result<Self> {
        let mark = HighWaterMark::open(path, self.shared.directory.path(), &self.shared.verifier)?;
        self.shared.acknowledgment.send_replace(mark.get_content().acknowledgment);
        assert!(self.shared.high_water_mark.set(mark).is_ok(), "the store already has a high-water mark");
        if let (Ok(view), Some(_)) = (self.get_view(), self.get_high_water_mark()) {
            self.shared.raise_high_water_mark(view.get_manifest())?;
        }
        Ok(self)
    }

    /// Returns the newest manifest that this node has ever stored. Does not block.
    pub fn get_high_water_mark(&self) -> Option<VerifiedManifest> {
        self.shared.high_water_mark.get()?.get_content().manifest
    }

    /// Raises the high-water mark to the current version, even if it is unset.
    pub fn record_high_water_mark(&self) -> Result<()> {
        self.shared.with_writer(|view, _| self.shared.raise_high_water_mark(view.get_manifest()))
    }

    /// Returns whether the node has never held a version above its high-water mark. Does not block.
    pub fn is_high_water_mark_complete(&self) -> bool {
        self.shared.high_water_mark.get().is_some_and(|mark| mark.get_content().is_complete)
    }

    /// Durably records that the node has caught up, so nothing that it held before its mark was lost or copied matters.
    pub fn complete_high_water_mark(&self) -> Result<()> {
        let Some(mark) = self.shared.high_water_mark.get() else { return Ok(()) };
        self.shared.record_failure(|| Ok(mark.update_content(|content| content.is_complete = true)?))
    }

    /// Blocks until the writes to the log and to the high-water mark that are in progress have ended.
    pub fn wait_for_writes(&self) {
        drop(self.shared.writer.lock());
        if let Some(mark) = self.shared.high_water_mark.get() {
            mark.wait_for_write();
        }
    }

    /// Returns the newest stored acknowledgment, unless its key has been retired since. Does not block.
    pub fn get_acknowledgment(&self) -> Option<Acknowledgment> {
        let acknowledgment = *self.shared.acknowledgment.borrow();
        acknowledgment.filter(|acknowledgment| acknowledgment.is_key_current(&self.shared.verifier))
    }

    /// Returns the version of [`Self::get_acknowledgment`], or 0. It may be above the stored version.
    pub fn get_acknowledged_version(&self) -> u64 {
        self.get_acknowledgment().map_or(0, |acknowledgment| acknowledgment.version)
    }

    /// Signals each newly stored acknowledgment.
    pub fn subscribe_to_acknowledgments(&self) -> watch::Receiver<Option<Acknowledgment>> {
        self.shared.acknowledgment.subscribe()
    }

    /// Verifies `acknowledgment`, and stores it durably if its version is the highest so far.
    pub fn record_acknowledgment(&self, acknowledgment: Acknowledgment) -> Result<()> {
        let verifier = &self.shared.verifier;
        acknowledgment.verify(verifier)?;
        let keep_newest = |current: &mut Option<Acknowledgment>| {
            let is_newer = |current: Acknowledgment| acknowledgment.version > current.version;
            let is_replaced = current.is_none_or(|current| is_newer(current) || !current.is_key_current(verifier));
            if is_replaced {
                *current = Some(acknowledgment);
            }
            is_replaced
        };
        if let Some(mark) = self.shared.high_water_mark.get() {
            let update_mark = || mark.update_content(|content| _ = keep_newest(&mut content.acknowledgment));
            self.shared.record_failure(|| Ok(update_mark()?))?;
        }
        self.shared.acknowledgment.send_if_modified(keep_newest);
        Ok(())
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

    pub fn get_verifier(&self) -> &ManifestVerifier {
        &self.shared.verifier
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
    pub fn prepare_version(&self, version: u64, change: &TableChange) -> Result<Transition> {
        self.shared.with_writer(|view, writer| {
            writer.state.prepare_version(version, change, |matrix, row_index| view.read_row(matrix, row_index))
        })
    }

    /// Validates `record` as the successor of the current version, and commits it durably.
    ///
    /// If `record` starts the layout of the store's draft, the draft replaces the table, and the result is relative to
    /// the draft. If it starts another layout, the error is [`TableError::LayoutRequired`].
    pub fn append(&self, record: &VersionRecord) -> Result<Transition> {
        Ok(self.append_batch(record, &[], None)?.swap_remove(0))
    }

    /// Like [`Self::append`], but adds a prefix of `successors` to the same commit, so that a backlog needs few fsyncs.
    /// Returns the transition of each appended version. The prefix ends before an invalid version, at a change of
    /// layout, or at the size or time limit of a commit.
    ///
    /// Does not validate the change of `record` again if `prepared` was computed from it on the current version.
    pub fn append_batch(
        &self,
        record: &VersionRecord,
        successors: &[VersionRecord],
        prepared: Option<Transition>,
    ) -> Result<Vec<Transition>> {
        self.shared.verifier.verify(record.manifest.signed())?;
        if self.get_draft().is_some_and(|draft| draft.get_state().manifest().layout_id == record.manifest.layout_id) {
            return Ok(vec![self.shared.switch_layout(record)?]);
        }
        self.shared.with_writer(|view, writer| {
            let read_row = |matrix, row_index| view.read_row(matrix, row_index);
            let (manifest, mut head) = (&*record.manifest, view.get_manifest());
            let is_successor = manifest.previous_hash == head.hash() && manifest.layout_id == head.layout_id;
            let transition = match prepared {
                Some(transition) if is_successor && transition.manifest == *manifest => transition,
                _ => writer.state.verify_version(head, record, read_row)?,
            };
            // From here on, `writer` is ahead of the disk. Every error stops the store or invalidates the table, and
            // `writer` is not used again in either case.
            let log = view.files().log.begin_write()?;
            let (mut segments, mut transitions) = (view.segments().clone(), Vec::new());
            let (mut next_version, start_time) = (Some((record, transition)), Instant::now());
            while let Some((record, transition)) = next_version {
                let entry = write_version(&log, &mut segments, head, record, &transition)?;
                index_entry(&entry, &segments, &mut writer.entry_sizes);
                writer.state.commit(&transition);
                head = &record.manifest;
                transitions.push(transition);
                let is_full = is_commit_full(&transitions) || start_time.elapsed() >= FULL_COMMIT_DURATION;
                next_version = match successors.get(transitions.len() - 1).filter(|_| !is_full) {
                    Some(successor) => self
                        .verify_successor(view, &writer.state, &transitions, successor)?
                        .map(|transition| (successor, transition)),
                    None => None,
                };
            }
            log.commit()?;
            self.shared.raise_high_water_mark(head)?;

            let transition = transitions.last().expect("the commit has `record`");
            let metadata = Arc::new(transition.matrices.each_ref().map(|matrix| matrix.metadata.clone()));
            self.shared.head.expose_view(View::new(view.files().clone(), head.clone(), metadata, segments)?)?;
            Ok(transitions)
        })
    }

    /// Returns `None` if `record` is invalid as the successor of `state`, which is `view` after the uncommitted `transitions`.
    fn verify_successor(
        &self,
        view: &View,
        state: &TableState,
        transitions: &[Transition],
        record: &VersionRecord,
    ) -> Result<Option<Transition>> {
        if self.shared.verifier.verify(record.manifest.signed()).is_err() {
            return Ok(None);
        }
        let read_row = |matrix, row_index| {
            let new_row = transitions.iter().rev().find_map(|transition| {
                let rows = &transition.matrices[matrix].rows;
                Some(rows[rows.binary_search_by_key(&row_index, |row| row.row_index).ok()?].new_row.clone())
            });
            new_row.map_or_else(|| view.read_row(matrix, row_index), Ok)
        };
        match state.verify_version(state.manifest(), record, read_row) {
            Err(error @ (StoreError::Io(_) | StoreError::Damaged(_))) => Err(error),
            result => Ok(result.ok()),
        }
    }

    /// Keeps the draft `table` beside the current table, in place of any other draft.
    pub fn set_draft(&self, table: StagedTable) -> Result<Draft> {
        let view = self.get_view()?;
        let (draft, staging) = Draft::open(table, &view, &self.shared.verifier)?;
        self.shared.with_writer(|current, _| {
            // The copied requests may not be those of a replacement.
            if !Arc::ptr_eq(current.files(), view.files()) {
                return Err(StoreError::NoTable);
            }
            if draft.get_state().manifest().layout_id == current.get_manifest().layout_id {
                return Err(StoreError::InvalidSnapshot("the table has already switched to this draft".into()));
            }
            self.shared.directory.replace_draft(staging)?;
            Ok(self.shared.draft.lock().replace(draft.clone()))
        })?;
        Ok(draft)
    }

    /// Does not block.
    pub fn get_draft(&self) -> Option<Draft> {
        self.shared.draft.lock().clone()
    }

    /// Clones of the draft stay readable.
    pub fn discard_draft(&self) -> Result<()> {
        let _writer_guard = self.shared.writer.lock();
        let _draft = self.shared.draft.lock().take();
        self.shared.record_failure(|| Ok(self.shared.directory.remove_draft()?))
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
            self.shared.head.expose_view(view.refresh(view.segments().clone())?)
        })
    }

    /// Starts a table beside the current one.
    pub fn create_table_builder(&self) -> Result<TableBuilder> {
        TableBuilder::create(self.shared.directory.create_staging_directory()?)
    }

    /// Replaces the current table if `table` has a higher version, and returns whether it did. A crash leaves one
    /// of the two, whole. The current table is deleted only if `table` provably contains all its edits.
    pub fn install(&self, table: StagedTable) -> Result<bool> {
        self.install_unless(table, |table, current| table.version <= current.version)
    }

    /// Like [`Self::install`], but only in place of a table that was built from the same predecessor with the same
    /// number, and that no leader has continued. A repeated migration signs such a pair.
    pub fn install_rebuilt(&self, table: StagedTable) -> Result<bool> {
        self.install_unless(table, |table, current| !table.is_rebuild_of(current))
    }

    fn install_unless(&self, table: StagedTable, is_refused: impl Fn(&Manifest, &Manifest) -> bool) -> Result<bool> {
        self.shared.verifier.verify(table.get_manifest().signed())?;
        let _segment_guard = self.shared.segment_lock.lock();
        let writer = self.shared.writer.lock();
        let current = self.get_view().ok();
        if current.as_ref().is_some_and(|view| is_refused(table.get_manifest(), view.get_manifest())) {
            return Ok(false);
        }
        self.shared.record_failure(|| {
            if let Some(view) = &current
                && !table.get_manifest().is_rebuild_of(view.get_manifest())
                && !table.contains_edits_of(view.get_manifest())?
            {
                self.shared.directory.keep_table(&view.files().path)?;
            }
            let draft = if current.is_none() { self.shared.detach_draft(table.get_manifest())? } else { None };
            table.finalize_table(current.is_some_and(|view| view.is_intact()))?;
            self.shared.promote_table(writer, &table.staging.keep(), table.log, table.state, draft)?;
            Ok(true)
        })
    }

    /// Returns whether `view` keeps so much disk space from being reused that its holder must drop it.
    ///
    /// It may keep as much as the log retains. On a disk with room to spare, it may keep the table's size in addition.
    pub fn is_view_too_old(&self, view: &View) -> Result<bool> {
        let table_bytes = view.count_segment_bytes();
        let retained_bytes = maintenance::compute_retained_bytes(table_bytes);
        let current_views = [self.get_view().ok(), self.get_draft().map(|draft| draft.get_view().clone())];
        let is_replaced = !current_views.iter().flatten().any(|current| Arc::ptr_eq(current.files(), view.files()));
        let kept_bytes = view.count_later_bytes() + if is_replaced { table_bytes } else { 0 };
        // The log may still have to grow to its usual size.
        let spare_bytes = self.shared.directory.count_free_bytes()?.saturating_sub(table_bytes + 2 * retained_bytes);
        Ok(kept_bytes > (spare_bytes / 2).clamp(retained_bytes, table_bytes + retained_bytes))
    }

    pub fn export_snapshot(&self) -> Result<SnapshotExport> {
        let (view, leaf_hashes) = self.read_leaf_hashes()?;
        Ok(SnapshotExport::new(view, leaf_hashes))
    }

    /// Verifies the first frame of a snapshot from an untrusted source, and starts staging it.
    pub fn import_snapshot(&self, header_frame: &[u8]) -> Result<SnapshotImport> {
        SnapshotImport::start(&self.shared.directory, header_frame, |signed| self.shared.verifier.verify(signed))
    }

    /// Like [`Self::import_snapshot`], for the frames of [`Draft::export_snapshot`].
    pub fn import_draft(&self, header_frame: &[u8]) -> Result<SnapshotImport> {
        SnapshotImport::start(&self.shared.directory, header_frame, |signed| self.shared.verifier.verify_draft(signed))
    }

    /// Returns the current version and its leaves in row order.
    pub fn read_leaf_hashes(&self) -> Result<(View, PerMatrix<Vec<Hash>>)> {
        self.with_state(|view, state| (view.clone(), state.matrices().each_ref().map(MatrixState::list_leaves)))
    }

    /// Merges all versions that precede the retained log into the segments now, instead of gradually.
    pub fn compact(&self) -> Result<()> {
        maintenance::compact_all(&self.shared)
    }
}

fn is_commit_full(transitions: &[Transition]) -> bool {
    let rows = transitions.iter().flat_map(|transition| transition.matrices.values()).flat_map(|matrix| &matrix.rows);
    transitions.len() >= MAX_COMMIT_VERSION_COUNT
        || rows.map(|row| row.old_row.len().max(row.new_row.len())).sum::<usize>() >= FULL_COMMIT_BYTES
}
