//! The redb database of one table: its version log, request ids and intact flag.

use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tpir_protocol::replication::{EncodedVersion, RETAINED_REQUEST_COUNT, RequestBatch};

use crate::checksum::{decode_checked, encode_checked};
use crate::entry::{Checkpoint, Entry, Extent};
use crate::{CheckedFile, Result, StoreError};

/// Covers the database and the segment files.
pub(crate) const STORE_FORMAT_VERSION: u32 = 2;
const FILE_NAME: &str = "log.redb";
const CACHE_BYTES: usize = 16 << 20;
/// redb rounds a page up to a power of two, so payloads are split into values that nearly fill an 8 KiB page.
const CHUNK_BYTES: usize = (8 << 10) - 64;

const STATE: TableDefinition<&str, &[u8]> = TableDefinition::new("state");
const FORMAT_KEY: &str = "format";
const CHECKPOINT_KEY: &str = "checkpoint";
const INTACT_KEY: &str = "intact";
/// Version number to [`Entry`].
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
/// Version number and chunk index to a part of the entry's payload.
const CHUNKS: TableDefinition<(u64, u32), &[u8]> = TableDefinition::new("chunks");
/// The manifest's `request_count` to the version's [`RequestBatch`].
const REQUESTS: TableDefinition<u64, &[u8]> = TableDefinition::new("requests");

#[derive(Clone)]
pub(crate) struct Log(Arc<Database>, CheckedFile);

impl Log {
    pub fn create(table_path: &Path) -> Result<Self> {
        let (database, file) = CheckedFile::open_database(&table_path.join(FILE_NAME), CACHE_BYTES, true)?;
        let log = Self(Arc::new(database), file);
        let writer = log.begin_write()?;
        writer.set_state(FORMAT_KEY, &STORE_FORMAT_VERSION)?;
        writer.0.open_table(ENTRIES)?;
        writer.0.open_table(CHUNKS)?;
        writer.0.open_table(REQUESTS)?;
        writer.commit()?;
        Ok(log)
    }

    pub fn open(table_path: &Path) -> Result<Self> {
        // The integrity check ends in an fsynced commit, so a commit that a killed process left in the page cache is
        // durable before it is exposed.
        let (database, file) = CheckedFile::open_database(&table_path.join(FILE_NAME), CACHE_BYTES, false)?;
        match get_state(&database.begin_read()?.open_table(STATE)?, FORMAT_KEY)? {
            STORE_FORMAT_VERSION => Ok(Self(Arc::new(database), file)),
            format_version => Err(StoreError::UnsupportedFormat(format_version)),
        }
    }

    pub fn count_written_bytes(&self) -> u64 {
        self.1.count_written_bytes()
    }

    pub fn measure_longest_read(&self) -> Duration {
        self.1.measure_longest_read()
    }

    pub fn begin_read(&self) -> Result<LogReader> {
        let transaction = self.0.begin_read()?;
        Ok(LogReader {
            state: transaction.open_table(STATE)?,
            entries: transaction.open_table(ENTRIES)?,
            chunks: transaction.open_table(CHUNKS)?,
            requests: transaction.open_table(REQUESTS)?,
        })
    }

    pub fn begin_write(&self) -> Result<LogWriter> {
        let mut transaction = self.0.begin_write()?;
        // With one phase, redb takes damage to the newest commit for a torn write and silently rolls it back.
        transaction.set_two_phase_commit(true);
        Ok(LogWriter(transaction))
    }
}

/// One read transaction. It must not outlive its [`Log`].
pub(crate) struct LogReader {
    state: ReadOnlyTable<&'static str, &'static [u8]>,
    entries: ReadOnlyTable<u64, &'static [u8]>,
    chunks: ReadOnlyTable<(u64, u32), &'static [u8]>,
    requests: ReadOnlyTable<u64, &'static [u8]>,
}

impl LogReader {
    pub fn read_checkpoint(&self) -> Result<Checkpoint> {
        get_state(&self.state, CHECKPOINT_KEY)
    }

    pub fn read_intact_flag(&self) -> Result<bool> {
        get_state(&self.state, INTACT_KEY)
    }

    pub fn read_entries(&self, versions: impl RangeBounds<u64>) -> Result<impl Iterator<Item = Result<Entry>>> {
        let bounds = (versions.start_bound().cloned(), versions.end_bound().cloned());
        Ok(self.entries.range(bounds)?.map(|item| decode_checked(item?.1.value())))
    }

    pub fn read_value<T: DeserializeOwned>(&self, version: u64, extent: Extent) -> Result<T> {
        let (mut offset, end) = (extent.start as usize, extent.end as usize);
        let mut bytes = Vec::with_capacity(end - offset);
        while offset < end {
            let chunk = self.chunks.get((version, (offset / CHUNK_BYTES) as u32))?;
            let start = offset % CHUNK_BYTES;
            let length = (end - offset).min(CHUNK_BYTES - start);
            let part = chunk.as_ref().and_then(|chunk| chunk.value().get(start..start + length));
            bytes.extend_from_slice(part.ok_or_else(|| StoreError::from_damage("a log chunk is missing"))?);
            offset += length;
        }
        decode_checked(&bytes)
    }

    pub fn read_version(&self, entry: Entry) -> Result<EncodedVersion> {
        let mut change = entry.change;
        for (matrix, rows) in entry.rows.iter() {
            let patches = rows.iter().map(|row| self.read_value(entry.version, row.patch));
            change.matrices[matrix].row_patches = patches.collect::<Result<_>>()?;
        }
        Ok(EncodedVersion { manifest: entry.manifest, changes: change.encode() })
    }

    /// Returns each batch with the cumulative request count at its end, for those counts in `request_counts`.
    pub fn read_request_batches(
        &self,
        request_counts: impl RangeBounds<u64>,
    ) -> Result<impl DoubleEndedIterator<Item = Result<(u64, RequestBatch)>>> {
        let bounds = (request_counts.start_bound().cloned(), request_counts.end_bound().cloned());
        Ok(self.requests.range(bounds)?.map(|item| {
            let (request_count, batch) = item?;
            Ok((request_count.value(), decode_checked(batch.value())?))
        }))
    }
}

pub(crate) struct LogWriter(WriteTransaction);

impl LogWriter {
    pub fn set_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        self.set_state(CHECKPOINT_KEY, checkpoint)
    }

    pub fn set_intact_flag(&self, is_intact: bool) -> Result<()> {
        self.set_state(INTACT_KEY, &is_intact)
    }

    pub fn insert_entry(&self, entry: &Entry, payload: &[u8]) -> Result<()> {
        self.0.open_table(ENTRIES)?.insert(entry.version, &*encode_checked(entry))?;
        let mut chunks = self.0.open_table(CHUNKS)?;
        for (chunk_index, chunk) in payload.chunks(CHUNK_BYTES).enumerate() {
            chunks.insert((entry.version, chunk_index as u32), chunk)?;
        }
        Ok(())
    }

    pub fn insert_request_batch(&self, request_count: u64, batch: &RequestBatch) -> Result<()> {
        self.0.open_table(REQUESTS)?.insert(request_count, &*encode_checked(batch))?;
        Ok(())
    }

    /// Removes the batches that hold none of the newest [`RETAINED_REQUEST_COUNT`] of `request_count` requests.
    pub fn remove_expired_requests(&self, request_count: u64) -> Result<()> {
        let expired_count = request_count.saturating_sub(RETAINED_REQUEST_COUNT);
        Ok(self.0.open_table(REQUESTS)?.retain_in(..=expired_count, |_, _| false)?)
    }

    pub fn remove_all_requests(&self) -> Result<()> {
        Ok(self.0.open_table(REQUESTS)?.retain(|_, _| false)?)
    }

    pub fn remove_entries_through(&self, version: u64) -> Result<()> {
        self.0.open_table(ENTRIES)?.retain_in(..=version, |_, _| false)?;
        Ok(self.0.open_table(CHUNKS)?.retain_in(..=(version, u32::MAX), |_, _| false)?)
    }

    pub fn commit(self) -> Result<()> {
        Ok(self.0.commit()?)
    }

    fn set_state<T: Serialize + ?Sized>(&self, key: &str, value: &T) -> Result<()> {
        self.0.open_table(STATE)?.insert(key, &*encode_checked(value))?;
        Ok(())
    }
}

fn get_state<T: DeserializeOwned>(state: &ReadOnlyTable<&str, &[u8]>, key: &str) -> Result<T> {
    let value = state.get(key)?.ok_or_else(|| StoreError::Damaged(format!("state key {key:?} is missing")))?;
    decode_checked(value.value())
}
