//! The history's file and its writes. All calls block.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use redb::{CompactionMode, Database, Durability, Key, ReadableDatabase, ReadableTable, Table};
use tpir_store::{CheckedFile, StoreError, View};
use tpir_table::{Manifest, TableId};

use super::batch::{BatchHeader, Chunk, HistoryBatch};
use super::reader::HistoryReader;
use super::tables::{
    self, BatchBinding, ChunkId, ROW_OVERHEAD_BYTES, State, StoredHeader, Writer, estimate_stored_bytes, read_headers,
};
use crate::checked_value::{decode_value, encode_value};
use crate::config::HistorySettings;
use crate::damaged_file::open_or_replace;
use crate::disk_space::DiskSpace;

pub(super) const FILE_NAME: &str = "history.redb";
/// Starts the name of a file that failed to open.
pub(super) const QUARANTINED_FILE_PREFIX: &str = "damaged-history-";
const CACHE_BYTES: usize = 32 << 20;
const PARTITION_KEY_COUNT: u64 = 1 << 16;
/// A transaction expires at most this much more than it inserts. That bounds its time, and the space that it needs.
const MAX_EXPIRED_BYTES: u64 = 4 << 20;
/// Bounds the batches that each read verifies again while no batch is inserted.
const MAX_UNRECORDED_REQUEST_COUNT: u64 = 1024;
/// What a [`BatchBinding`] adds to its batch's size.
const BINDING_BYTES: u64 = 160;

/// Clones refer to the same history.
#[derive(Clone)]
pub struct History {
    database: Arc<Database>,
    pub(crate) file: CheckedFile,
    path: Arc<Path>,
    pub settings: HistorySettings,
    /// True while the table has caught up, and no other replica has a batch that this one lacks.
    pub is_complete: Arc<AtomicBool>,
    /// The gaps for which each other replica has been asked, whether or not it replied.
    pub(super) requested_ranges: Arc<Mutex<Vec<Range<u64>>>>,
    /// A majority of the replicas finds the requests before this one older than the retention period.
    pub(super) aged_request_count: Arc<AtomicU64>,
}

/// The table was replaced a moment ago, or the reader's version was.
#[derive(Debug, thiserror::Error)]
#[error("the history has versions of another timeline than the table")]
pub struct OtherTimeline;

impl History {
    /// Opens or creates the file in `directory`. A corrupt file is quarantined, and replaced by an empty one.
    pub fn open(directory: &Path, settings: HistorySettings) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let remove_file = |error| {
            tracing::error!(path = %path.display(), error = format!("{error:#}"), "replacing a corrupt history");
            quarantine_file(&path)
        };
        let open_file = || {
            if !path.try_exists()? {
                Self::create_file(&path, settings)?;
            }
            Self::open_file(&path, settings)
        };
        open_or_replace(&path, open_file, remove_file)
    }

    /// A power loss leaves no partial file at `path`, which would be quarantined like a damaged one.
    fn create_file(path: &Path, settings: HistorySettings) -> Result<()> {
        let temporary_path = path.with_extension("new");
        std::fs::File::create(&temporary_path)?;
        drop(Self::open_file(&temporary_path, settings)?);
        Ok(std::fs::rename(temporary_path, path)?)
    }

    pub(super) fn open_file(path: &Path, settings: HistorySettings) -> Result<Self> {
        let (database, file) = CheckedFile::open_database(path, CACHE_BYTES, true).map_err(redb::Error::from)?;
        let (database, path) = (Arc::new(database), path.into());
        let (is_complete, requested_ranges, aged_request_count) = Default::default();
        let history = Self { database, file, path, settings, is_complete, requested_ranges, aged_request_count };
        history.write(Durability::Immediate, |writer| {
            writer.initialize_editor_bytes()?;
            writer.initialize_archive_bytes()
        })?;
        Ok(history)
    }

    /// Fails if the file belongs to another table than `table_id`. `view` is the table's current version, if it has one.
    pub fn with_table(mut self, table_id: TableId, view: Option<&View>) -> Result<Self> {
        let result = self.write(Durability::Immediate, |writer| writer.check_table_id(table_id));
        result.with_context(|| format!("cannot open {}", self.path.display()))?;
        let read_progress = || {
            let tables = self.begin_read_at(u64::MAX, u64::MAX)?.tables;
            anyhow::Ok((tables.state.stored_bytes, tables.extended_state.archive))
        };
        let initial_progress = read_progress()?;
        let mut previous_progress = initial_progress.clone();
        // After `max_bytes` was lowered, the disk may be nearly full. Each step reuses the pages that earlier ones freed.
        loop {
            self.write_with_any_table(view, |_, _| Ok(()))?;
            let progress = read_progress()?;
            if std::mem::replace(&mut previous_progress, progress.clone()) == progress {
                break;
            }
        }
        // Expiry alone only frees pages within the file.
        if initial_progress.0 > self.settings.max_bytes.get() || initial_progress.1.start != previous_progress.1.start {
            Arc::get_mut(&mut self.database).context("the history is shared")?.compact(CompactionMode::Balanced)?;
        }
        Ok(self)
    }

    /// Durably stores the batches of committed versions, in order. `view` is the table's current version, if it has one.
    pub fn insert_committed_batches(&self, batches: &[(&HistoryBatch, &Manifest)], view: Option<&View>) -> Result<()> {
        self.write_with_any_table(view, |writer, view| {
            let mut batches = batches.iter();
            batches.try_for_each(|(batch, manifest)| writer.insert_committed_batch(batch, manifest.requests_hash, view))
        })
    }

    /// Durably keeps batches whose versions may not be committed. Each fills a gap once the table has its version.
    pub fn save_unverified_batches<'a>(
        &self,
        batches: impl IntoIterator<Item = (&'a HistoryBatch, &'a Manifest)>,
    ) -> Result<()> {
        self.write(Durability::Immediate, |writer| {
            let mut batches = batches.into_iter();
            batches.try_for_each(|(batch, manifest)| writer.insert_unverified_batch(batch, manifest.requests_hash))
        })
    }

    /// Returns the history up to the version of `view`. Fails with [`OtherTimeline`] if that version contradicts it.
    pub fn begin_read(&self, view: &View) -> Result<HistoryReader> {
        let reader = self.begin_read_at(view.get_manifest().version, view.get_manifest().request_count)?;
        ensure!(reader.tables.find_contradictions(view)?.is_empty(), OtherTimeline);
        Ok(reader)
    }

    /// Like [`Self::begin_read`], but returns `None` while the history is being verified, or has a gap for which the
    /// other replicas have not been asked yet.
    pub fn begin_synchronized_read(&self, view: &View) -> Result<Option<HistoryReader>> {
        let reader = match self.begin_read(view) {
            Err(error) if error.is::<OtherTimeline>() => return Ok(None),
            result => result?,
        };
        let state = &reader.tables.extended_state;
        let unavailable_ranges = [&state.lost_requests[..], &self.requested_ranges.lock()].concat();
        let is_synchronized =
            state.table_id.is_some() && reader.list_missing_requests()?.is_within(&unavailable_ranges);
        Ok(is_synchronized.then_some(reader))
    }

    pub fn measure_disk_space(&self) -> Result<DiskSpace> {
        DiskSpace::measure(&self.path)
    }

    pub(super) fn begin_read_at(&self, version: u64, request_count: u64) -> Result<HistoryReader> {
        HistoryReader::open(&self.database.begin_read()?, version, request_count)
    }

    /// Removes what `view` contradicts, and some of what has expired. Writes nothing if there is no need.
    ///
    /// `is_table_confirmed` means that `view` has every version that the group had committed at this replica's start.
    pub(super) fn update_for_table(&self, view: &View, is_table_confirmed: bool) -> Result<()> {
        let tables = self.begin_read_at(u64::MAX, u64::MAX)?.tables;
        let (state, request_count) = (&tables.extended_state, view.get_manifest().request_count);
        let needs_binding = is_table_confirmed && state.table_id.is_none();
        let expired_batch = tables.find_expired_batch(self.settings, self.aged_request_count.load(Ordering::SeqCst))?;
        let is_due = needs_binding
            || request_count.abs_diff(state.verified_request_count) > MAX_UNRECORDED_REQUEST_COUNT
            || expired_batch.is_some_and(|stored| stored.header.requests.end <= request_count)
            || state.archive.is_shrinking()
            || !tables.find_contradictions(view)?.is_empty();
        drop(tables);
        if !is_due {
            return Ok(());
        }
        self.write_verified(view, |writer| if needs_binding { writer.bind_to_table(view) } else { Ok(()) })
    }

    /// Durably records the last version of each gap, which the store forgets after a while.
    pub(super) fn record_gap_versions(&self, view: &View) -> Result<()> {
        let (reader, mut versions) = (self.begin_read(view)?, Vec::new());
        for Range { end, .. } in reader.list_missing_requests()?.iterate_ranges() {
            if reader.tables.gap_versions.get(end)?.is_none() {
                let last_batch = view.find_request_batch(end - 1)?.filter(|(requests, _)| requests.end == end);
                versions.extend(last_batch.map(|(_, batch)| (end, batch.version)));
            }
        }
        if versions.is_empty() {
            return Ok(());
        }
        self.write_verified(view, |writer| {
            versions
                .into_iter()
                .try_for_each(|(end, version)| Ok(writer.gap_versions.insert(end, version).map(drop)?))
        })
    }

    /// Durably records that no other replica has any request of `ranges`.
    pub(super) fn record_lost_requests(&self, view: &View, ranges: Vec<Range<u64>>) -> Result<()> {
        if self.begin_read(view)?.tables.extended_state.lost_requests == ranges {
            return Ok(());
        }
        self.write_verified(view, |writer| {
            writer.extended_state.lost_requests = ranges;
            Ok(())
        })
    }

    /// Durably removes what `view` contradicts, runs `action`, and removes some of what has expired.
    pub(super) fn write_verified(&self, view: &View, action: impl FnOnce(&mut Writer) -> Result<()>) -> Result<()> {
        self.write_and_expire(Durability::Immediate, self.aged_request_count.load(Ordering::SeqCst), |writer| {
            writer.remove_contradictions(view)?;
            action(writer)
        })
    }

    pub(super) fn write_and_expire(
        &self,
        durability: Durability,
        aged_request_count: u64,
        action: impl FnOnce(&mut Writer) -> Result<()>,
    ) -> Result<()> {
        self.write(durability, |writer| {
            let initial_bytes = writer.state.stored_bytes;
            action(writer)?;
            let min_bytes = initial_bytes.min(writer.state.stored_bytes).saturating_sub(MAX_EXPIRED_BYTES);
            writer.remove_expired_batches(self.settings, min_bytes, aged_request_count)
        })
    }

    /// Like [`Self::write_verified`], but runs `action` without a view if there is no table or it is found damaged.
    fn write_with_any_table(
        &self,
        view: Option<&View>,
        action: impl Fn(&mut Writer, Option<&View>) -> Result<()>,
    ) -> Result<()> {
        match view.map(|view| self.write_verified(view, |writer| action(writer, Some(view)))) {
            Some(result) if !result.as_ref().is_err_and(|error| error.is::<StoreError>()) => result,
            _ => self.write(Durability::Immediate, |writer| action(writer, None)),
        }
    }

    pub(super) fn write(&self, durability: Durability, action: impl FnOnce(&mut Writer) -> Result<()>) -> Result<()> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(durability)?;
        let mut writer = Writer::open(&&transaction)?;
        action(&mut writer)?;
        transaction.open_table(tables::STATE)?.insert((), &*encode_value(&writer.state))?;
        transaction.open_table(tables::EXTENDED_STATE)?.insert((), &*encode_value(&writer.extended_state))?;
        drop(writer);
        transaction.commit().context("cannot write the history")
    }
}

impl Writer<'_> {
    /// Withdraws any other batch that shares a request number. Returns false if `batch` is stored already or has expired.
    pub(super) fn insert_batch(&mut self, batch: &HistoryBatch, binding: Option<BatchBinding>) -> Result<bool> {
        let HistoryBatch { header, chunks } = batch;
        let (start, end) = (header.requests.start, header.requests.end);
        if start < self.state.expired_request_count || self.contains_batch(batch)? {
            return Ok(false);
        }
        self.list_overlapping_headers(&header.requests)?.iter().try_for_each(|other| self.withdraw_batch(other))?;

        let predecessor = read_headers(&self.headers, 0..start)?.next_back().transpose()?;
        if predecessor.is_none_or(|predecessor| predecessor.header.requests.end != start) {
            self.run_starts.insert(start, ())?;
        }
        self.run_starts.remove(end)?;
        self.gap_versions.retain_in(start + 1..=end, |_, _| false)?;
        let mut stored_bytes = estimate_stored_bytes(&encode_value(header));
        if let Some(binding) = binding {
            self.bindings.insert(start, &*encode_value(&binding))?;
            stored_bytes += BINDING_BYTES;
        }
        for (chunk_index, chunk) in (0..).zip(chunks) {
            let value = encode_value(chunk);
            self.chunks.insert((start, chunk_index), &*value)?;
            self.index_keys(&chunk.fingerprints, (start, chunk_index), header.version)?;
            stored_bytes += estimate_chunk_bytes(chunk, &value);
        }
        for (part_index, part) in (0..).zip(&header.import_parts) {
            self.import_parts.insert((&*part.import_id, start, part_index), ())?;
            stored_bytes += estimate_stored_bytes(part.import_id.as_bytes());
        }
        self.headers.insert(start, &*encode_value(&StoredHeader { header: header.clone(), stored_bytes }))?;
        self.state.stored_bytes += stored_bytes;
        self.add_editor_bytes(start, stored_bytes, 1)?;
        self.add_import_bytes(header, stored_bytes as i64).map(|()| true)
    }

    pub(super) fn contains_batch(&self, batch: &HistoryBatch) -> Result<bool> {
        let start = batch.header.requests.start;
        let Some(stored) = read_headers(&self.headers, start..start + 1)?.next().transpose()? else { return Ok(false) };
        Ok(stored.header == batch.header && self.read_batch(stored.header)? == *batch)
    }

    pub(super) fn list_overlapping_headers(&self, requests: &Range<u64>) -> Result<Vec<StoredHeader>> {
        let is_earlier = |stored: &StoredHeader| stored.header.requests.end <= requests.start;
        let headers = read_headers(&self.headers, 0..requests.end)?.rev();
        headers.take_while(|stored| !stored.as_ref().is_ok_and(is_earlier)).collect()
    }

    /// Counts the batches of a release without the table `editor_bytes`.
    fn initialize_editor_bytes(&mut self) -> Result<()> {
        let mut start = if self.editor_bytes.first()?.is_none() { 0 } else { return Ok(()) };
        loop {
            let Some(next) = read_headers(&self.headers, start..u64::MAX)?.next().transpose()? else { return Ok(()) };
            self.add_editor_bytes(next.header.requests.start, next.stored_bytes, 1)?;
            start = next.header.requests.end;
        }
    }

    /// Adds `sign` times each editor's part of the stored `batch`, whose size is `stored_bytes`.
    fn add_editor_bytes(&mut self, batch: u64, stored_bytes: u64, sign: i64) -> Result<()> {
        let mut chunk_bytes = BTreeMap::<_, u64>::new();
        for item in self.chunks.range((batch, 0)..=(batch, u32::MAX))? {
            let value = item?.1;
            let chunk: Chunk = decode_value(value.value())?;
            *chunk_bytes.entry(chunk.attribution.editor.clone()).or_default() +=
                estimate_chunk_bytes(&chunk, value.value());
        }
        let header_bytes = stored_bytes.saturating_sub(chunk_bytes.values().sum());
        for (editor, byte_count) in chunk_bytes {
            add_to_counter(&mut self.editor_bytes, &editor.as_deref(), sign * (byte_count + header_bytes) as i64)?;
        }
        Ok(())
    }

    fn add_import_bytes(&mut self, header: &BatchHeader, difference: i64) -> Result<()> {
        let imports = header.import_parts.iter().map(|part| (&*part.import_id, part.editor.as_deref()));
        for import in BTreeSet::from_iter(imports) {
            add_to_counter(&mut self.import_bytes, &import, difference)?;
        }
        Ok(())
    }

    fn index_keys(&mut self, fingerprints: &[u64], (start, chunk_index): ChunkId, version: u64) -> Result<()> {
        let State { partition, partition_key_count, .. } = &mut self.state;
        if *partition_key_count >= PARTITION_KEY_COUNT {
            (*partition, *partition_key_count) = (*partition + 1, 0);
        }
        *partition_key_count += fingerprints.len() as u64;
        for &fingerprint in fingerprints {
            self.key_index.insert((*partition, fingerprint, start, chunk_index), ())?;
        }
        let max_version = self.partitions.get(*partition)?.map_or(version, |stored| stored.value().max(version));
        self.partitions.insert(*partition, max_version)?;
        Ok(())
    }

    pub(super) fn remove_batch(&mut self, StoredHeader { header, stored_bytes }: &StoredHeader) -> Result<()> {
        let BatchHeader { requests, import_parts, .. } = header;
        self.add_editor_bytes(requests.start, *stored_bytes, -1)?;
        self.headers.remove(requests.start)?;
        self.bindings.remove(requests.start)?;
        self.chunks.retain_in((requests.start, 0)..=(requests.start, u32::MAX), |_, _| false)?;
        for (part_index, part) in (0..).zip(import_parts) {
            self.import_parts.remove((&*part.import_id, requests.start, part_index))?;
        }
        self.run_starts.remove(requests.start)?;
        if self.headers.get(requests.end)?.is_some() {
            self.run_starts.insert(requests.end, ())?;
        }
        self.state.stored_bytes -= stored_bytes;
        self.add_import_bytes(header, -(*stored_bytes as i64))
    }

    /// Digests cannot be removed from the archive again, so only verified batches expire. Stops once at most `min_bytes` remain.
    fn remove_expired_batches(
        &mut self,
        settings: HistorySettings,
        min_bytes: u64,
        aged_request_count: u64,
    ) -> Result<()> {
        let mut expired_version = None;
        while self.state.stored_bytes > min_bytes
            && let Some(oldest) = self.find_expired_batch(settings, aged_request_count)?
            && oldest.header.requests.end <= self.extended_state.verified_request_count
        {
            self.archive_batch(&oldest.header)?;
            self.limit_archive(settings)?;
            self.remove_batch(&oldest)?;
            self.state.expired_request_count = oldest.header.requests.end;
            expired_version = Some(oldest.header.version);
        }
        let Some(expired_version) = expired_version else { return self.limit_archive(settings) };
        self.unverified_batches.retain_in(..(self.state.expired_request_count, 0, 0, [0; 32]), |_, _| false)?;
        for item in self.partitions.extract_if(.., |_, max_version| max_version <= expired_version)? {
            let partition = item?.0.value();
            self.key_index.retain_in((partition, 0, 0, 0)..(partition + 1, 0, 0, 0), |_, _| false)?;
        }
        Ok(())
    }
}

/// Saturates, since a batch may predate `table`. A counter of zero has no row.
fn add_to_counter<K: Key>(table: &mut Table<K, u64>, key: &K::SelfType<'_>, difference: i64) -> Result<()> {
    let old_count = table.remove(key)?.map_or(0, |stored| stored.value());
    if let new_count @ 1.. = old_count.saturating_add_signed(difference) {
        table.insert(key, new_count)?;
    }
    Ok(())
}

/// `value` is the encoding of `chunk`.
fn estimate_chunk_bytes(chunk: &Chunk, value: &[u8]) -> u64 {
    estimate_stored_bytes(value) + ROW_OVERHEAD_BYTES * chunk.fingerprints.len() as u64
}

pub(super) fn quarantine_file(path: &Path) -> std::io::Result<()> {
    std::fs::rename(path, path.with_file_name(format!("{QUARANTINED_FILE_PREFIX}{:016x}.redb", rand::random::<u64>())))
}
