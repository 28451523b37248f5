//! The history's file and its writes. Calls block unless they are `async`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result};
use redb::{CompactionMode, Database, Durability, Key, ReadableDatabase, ReadableTable, Table};
use tokio::task::{JoinHandle, spawn_blocking};
use tpir_table::Manifest;

use super::batch::{BatchHeader, Chunk, HistoryBatch, get_unix_time_ms};
use super::reader::HistoryReader;
use super::tables::{self, ChunkId, State, StoredHeader, Writer, read_headers};
use crate::checked_value::{decode_value, encode_value, is_corruption};
use crate::config::HistorySettings;
use crate::disk_space::DiskSpace;

const FILE_NAME: &str = "history.redb";
const CACHE_BYTES: usize = 32 << 20;
const PARTITION_KEY_COUNT: u64 = 1 << 16;
/// What a row costs beside its value, in a half-full page.
pub(super) const ROW_OVERHEAD_BYTES: u64 = 48;
/// Bounds the time for which expiry by age delays an insertion.
const MAX_EXPIRED_BYTES: u64 = 16 << 20;

/// Clones refer to the same history.
#[derive(Clone)]
pub struct History {
    database: Arc<Database>,
    path: Arc<Path>,
    pub settings: HistorySettings,
    /// Held from before a version enters the table until its batch is readable.
    insertion_lock: Arc<tokio::sync::Mutex<()>>,
    /// False while another replica may have batches that this one lacks.
    pub is_synchronized: Arc<AtomicBool>,
}

impl History {
    /// Opens or creates the file in `directory`. A corrupt file is replaced by an empty one.
    pub fn open(directory: &Path, settings: HistorySettings) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let open_file = || {
            let database =
                Database::builder().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(&path);
            let database = Arc::new(database.map_err(redb::Error::from)?);
            let (insertion_lock, is_synchronized) = Default::default();
            let mut history = Self { database, path: path.as_path().into(), settings, insertion_lock, is_synchronized };
            history.write(Durability::Immediate, |writer| writer.initialize_editor_bytes())?;
            history.shrink_file().map(|()| history)
        };
        let result = match open_file() {
            Err(error) if is_corruption(&error) => {
                tracing::error!(path = %path.display(), error = format!("{error:#}"), "discarding a corrupt history");
                std::fs::remove_file(&path)?;
                open_file()
            }
            result => result,
        };
        tpir_files::sync_directory(directory)?;
        result.with_context(|| format!("cannot open {}", path.display()))
    }

    /// Starts to store a committed batch. It is not fsynced, since the Raft log has it until [`Self::sync_to_disk`].
    pub async fn start_insertion<G: Send + 'static>(
        &self,
        batch: HistoryBatch,
        write_guard: G,
    ) -> JoinHandle<Result<()>> {
        let (history, guard) = (self.clone(), self.insertion_lock.clone().lock_owned().await);
        spawn_blocking(move || {
            let _guards = (guard, write_guard);
            history.insert_batches(&[batch], Durability::None)
        })
    }

    /// Completes when the batch of every version that the Raft log has delivered to the table is readable.
    pub async fn wait_for_insertion(&self) {
        drop(self.insertion_lock.lock().await);
    }

    /// Returns the history up to the version of `manifest`.
    pub fn begin_read(&self, manifest: &Manifest) -> Result<HistoryReader> {
        self.begin_read_at(manifest.version, manifest.request_count)
    }

    pub fn measure_disk_space(&self) -> Result<DiskSpace> {
        DiskSpace::measure(&self.path)
    }

    /// Returns space to the file system after `max_bytes` was lowered. Expiry alone only frees pages within the file.
    fn shrink_file(&mut self) -> Result<()> {
        let stored_bytes = self.begin_read_at(u64::MAX, u64::MAX)?.tables.state.stored_bytes;
        if stored_bytes > self.settings.max_bytes.get() {
            self.remove_expired_batches(get_unix_time_ms())?;
            Arc::get_mut(&mut self.database).context("the history is shared")?.compact(CompactionMode::Balanced)?;
        }
        Ok(())
    }

    pub fn sync_to_disk(&self) -> Result<()> {
        self.write(Durability::Immediate, |_| Ok(()))
    }

    pub(super) fn begin_read_at(&self, version: u64, request_count: u64) -> Result<HistoryReader> {
        HistoryReader::open(&self.database.begin_read()?, version, request_count)
    }

    pub(super) fn insert_batches(&self, batches: &[HistoryBatch], durability: Durability) -> Result<()> {
        self.write(durability, |writer| {
            batches.iter().try_for_each(|batch| writer.insert_batch(batch))?;
            writer.remove_expired_batches(self.settings, get_unix_time_ms())
        })
    }

    /// Removes some of the batches that have expired at `unix_time_ms`. Writes nothing if there are none.
    pub(super) fn remove_expired_batches(&self, unix_time_ms: u64) -> Result<()> {
        if self.begin_read_at(u64::MAX, u64::MAX)?.tables.find_expired_batch(self.settings, unix_time_ms)?.is_none() {
            return Ok(());
        }
        self.write(Durability::Immediate, |writer| writer.remove_expired_batches(self.settings, unix_time_ms))
    }

    pub(super) fn write(&self, durability: Durability, action: impl FnOnce(&mut Writer) -> Result<()>) -> Result<()> {
        let mut transaction = self.database.begin_write()?;
        transaction.set_durability(durability)?;
        let mut writer = Writer::open(&&transaction)?;
        action(&mut writer)?;
        transaction.open_table(tables::STATE)?.insert((), &*encode_value(&writer.state))?;
        drop(writer);
        transaction.commit().context("cannot write the history")
    }
}

impl Writer<'_> {
    /// Of batches that share a request number, the one with the highest version stays: a recovery replaced the others.
    fn insert_batch(&mut self, HistoryBatch { header, chunks }: &HistoryBatch) -> Result<()> {
        let (start, end) = (header.requests.start, header.requests.end);
        let conflicts = read_headers(&self.headers, 0..end)?.rev();
        let conflicts = conflicts.take_while(|other| !matches!(other, Ok(other) if other.header.requests.end <= start));
        let conflicts: Vec<StoredHeader> = conflicts.collect::<Result<_>>()?;
        if start < self.state.expired_request_count
            || conflicts.iter().any(|other| other.header.version >= header.version)
        {
            return Ok(());
        }
        conflicts.iter().try_for_each(|other| self.remove_batch(other))?;

        let predecessor = read_headers(&self.headers, 0..start)?.next_back().transpose()?;
        if predecessor.is_none_or(|predecessor| predecessor.header.requests.end != start) {
            self.run_starts.insert(start, ())?;
        }
        self.run_starts.remove(end)?;
        let mut stored_bytes = estimate_stored_bytes(&encode_value(header));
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
        self.add_import_bytes(header, stored_bytes as i64)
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

    fn remove_batch(&mut self, StoredHeader { header, stored_bytes }: &StoredHeader) -> Result<()> {
        let BatchHeader { requests, import_parts, .. } = header;
        self.add_editor_bytes(requests.start, *stored_bytes, -1)?;
        self.headers.remove(requests.start)?;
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

    fn remove_expired_batches(&mut self, settings: HistorySettings, unix_time_ms: u64) -> Result<()> {
        let (min_bytes, mut expired_version) = (self.state.stored_bytes.saturating_sub(MAX_EXPIRED_BYTES), None);
        while (self.state.stored_bytes > min_bytes || self.state.stored_bytes > settings.max_bytes.get())
            && let Some(oldest) = self.find_expired_batch(settings, unix_time_ms)?
        {
            self.archive_batch(&oldest.header)?;
            self.remove_batch(&oldest)?;
            self.state.expired_request_count = oldest.header.requests.end;
            expired_version = Some(oldest.header.version);
        }
        let Some(expired_version) = expired_version else { return Ok(()) };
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

/// redb leaves pages at least half full, and rounds a large value's page up to a power of two.
fn estimate_stored_bytes(value: &[u8]) -> u64 {
    let byte_count = value.len() as u64 + ROW_OVERHEAD_BYTES;
    if byte_count <= 2048 { 2 * byte_count } else { byte_count.next_power_of_two() }
}
