//! The tables of the history's redb file. A batch is named by the start of its range of requests.

use std::ops::Range;

use anyhow::Result;
use redb::{Key, ReadOnlyTable, ReadTransaction, ReadableTable, Table, TableDefinition, Value, WriteTransaction};
use serde::{Deserialize, Serialize};

use tpir_table::{Hash, TableId};

use super::batch::{BatchHeader, HistoryBatch};
use crate::checked_value::decode_value;

/// A batch and a chunk index in it.
pub type ChunkId = (u64, u32);

/// What a row costs beside its value, in a half-full page.
pub const ROW_OVERHEAD_BYTES: u64 = 48;

/// The only value is a [`State`].
pub const STATE: TableDefinition<(), &[u8]> = TableDefinition::new("state");
/// The only value is an [`ExtendedState`].
pub const EXTENDED_STATE: TableDefinition<(), &[u8]> = TableDefinition::new("extended_state");

/// The tables in one transaction.
pub struct Tables<A: Access> {
    pub state: State,
    pub extended_state: ExtendedState,
    /// Batch to [`StoredHeader`].
    pub headers: A::Table<u64, &'static [u8]>,
    pub chunks: A::Table<ChunkId, &'static [u8]>,
    /// Batch to [`BatchBinding`]. A batch has none if release 0.3.0 or earlier stored it, or if it was copied when the
    /// store no longer had its requests.
    pub bindings: A::Table<u64, &'static [u8]>,
    /// The start and end of a batch's requests, its version and its `requests_hash` to the [`HistoryBatch`]. No reader
    /// sees these.
    pub unverified_batches: A::Table<(u64, u64, u64, Hash), &'static [u8]>,
    /// The batches whose predecessor is absent.
    pub run_starts: A::Table<u64, ()>,
    /// The end of a gap's requests to the version of the last one.
    pub gap_versions: A::Table<u64, u64>,
    /// An import's id, a batch, and an index into that batch's `import_parts`.
    pub import_parts: A::Table<(&'static str, u64, u32), ()>,
    /// An import's id and editor to the sum of [`StoredHeader::stored_bytes`] over the batches that hold its parts.
    pub import_bytes: A::Table<(&'static str, Option<&'static str>), u64>,
    /// A partition, a key's fingerprint, and a [`ChunkId`], whose batch may have been removed. Insertions go to the
    /// newest partition, so they rewrite few pages however large the index is.
    pub key_index: A::Table<(u32, u64, u64, u32), ()>,
    /// A partition of `key_index` to the highest version in it.
    pub partitions: A::Table<u32, u64>,
    /// An editor to the size of its chunks, plus the rest of each batch that has one.
    pub editor_bytes: A::Table<Option<&'static str>, u64>,
    /// The archive's digests of each key.
    pub digests: A::Table<&'static str, &'static [u8]>,
    /// The archive's ranges of requests, by their start.
    pub archived_ranges: A::Table<u64, &'static [u8]>,
}

pub type Writer<'a> = Tables<&'a WriteTransaction>;

/// A read or write transaction.
pub trait Access {
    type Table<K: Key + 'static, V: Value + 'static>: ReadableTable<K, V>;

    fn open<K: Key + 'static, V: Value + 'static>(&self, table: TableDefinition<K, V>) -> Result<Self::Table<K, V>>;
}

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    /// Batches that start earlier have expired, and are not stored again.
    pub expired_request_count: u64,
    /// The sum of [`StoredHeader::stored_bytes`].
    pub stored_bytes: u64,
    pub partition: u32,
    pub partition_key_count: u64,
}

/// The state that files of release 0.3.0 and earlier lack.
#[derive(Default, Serialize, Deserialize)]
pub struct ExtendedState {
    /// `None` until such a file is known to belong to the table.
    pub table_id: Option<TableId>,
    /// The batches up to this request are of one timeline.
    pub verified_request_count: u64,
    /// Gaps that every other replica was found to have too.
    pub lost_requests: Vec<Range<u64>>,
    pub archive: ArchiveState,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveState {
    /// An estimate of the pages that the digests occupy.
    pub stored_bytes: u64,
    /// What precedes this has been discarded.
    pub start: Boundary,
    /// Where the archive ended when it passed half of its limit.
    pub midpoint: Option<Boundary>,
    /// Later keys may still have digests that precede `start`.
    pub shrink_cursor: Option<String>,
}

/// The end of a version's requests.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Boundary {
    pub request_count: u64,
    pub version: u64,
}

impl ArchiveState {
    pub fn is_shrinking(&self) -> bool {
        self.shrink_cursor.is_some()
    }
}

#[derive(Serialize, Deserialize)]
pub struct BatchBinding {
    /// That of the manifest of the batch's version.
    pub requests_hash: Hash,
    /// The start of the retention period. It is this replica's own time of the commit if it has one, so that a leader's
    /// wrong clock expires nothing.
    pub unix_time_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct StoredHeader {
    pub header: BatchHeader,
    /// An estimate of the pages that the batch occupies.
    pub stored_bytes: u64,
}

impl BatchBinding {
    /// For a batch that this replica did not get from the Raft log.
    pub fn for_copy(batch: &HistoryBatch, requests_hash: Hash) -> Self {
        Self { requests_hash, unix_time_ms: batch.header.unix_time_ms }
    }
}

impl Access for ReadTransaction {
    type Table<K: Key + 'static, V: Value + 'static> = ReadOnlyTable<K, V>;

    fn open<K: Key + 'static, V: Value + 'static>(&self, table: TableDefinition<K, V>) -> Result<Self::Table<K, V>> {
        Ok(self.open_table(table)?)
    }
}

impl<'a> Access for &'a WriteTransaction {
    type Table<K: Key + 'static, V: Value + 'static> = Table<'a, K, V>;

    fn open<K: Key + 'static, V: Value + 'static>(&self, table: TableDefinition<K, V>) -> Result<Self::Table<K, V>> {
        Ok(self.open_table(table)?)
    }
}

impl<A: Access> Tables<A> {
    pub fn open(transaction: &A) -> Result<Self> {
        let state = transaction.open(STATE)?.get(())?.map(|value| decode_value(value.value())).transpose()?;
        let extended_state = transaction.open(EXTENDED_STATE)?.get(())?.map(|value| decode_value(value.value()));
        Ok(Self {
            state: state.unwrap_or_default(),
            extended_state: extended_state.transpose()?.unwrap_or_default(),
            headers: transaction.open(TableDefinition::new("headers"))?,
            chunks: transaction.open(TableDefinition::new("chunks"))?,
            bindings: transaction.open(TableDefinition::new("bindings"))?,
            unverified_batches: transaction.open(TableDefinition::new("unverified_batches"))?,
            run_starts: transaction.open(TableDefinition::new("run_starts"))?,
            gap_versions: transaction.open(TableDefinition::new("gap_versions"))?,
            import_parts: transaction.open(TableDefinition::new("import_parts"))?,
            import_bytes: transaction.open(TableDefinition::new("import_bytes"))?,
            key_index: transaction.open(TableDefinition::new("key_index"))?,
            partitions: transaction.open(TableDefinition::new("partitions"))?,
            editor_bytes: transaction.open(TableDefinition::new("editor_bytes"))?,
            digests: transaction.open(TableDefinition::new("digests"))?,
            archived_ranges: transaction.open(TableDefinition::new("archived_ranges"))?,
        })
    }

    /// Returns the stored batch that has `header`.
    pub(super) fn read_batch(&self, header: BatchHeader) -> Result<HistoryBatch> {
        let chunks = self.chunks.range((header.requests.start, 0)..=(header.requests.start, u32::MAX))?;
        Ok(HistoryBatch { chunks: chunks.map(|item| decode_value(item?.1.value())).collect::<Result<_>>()?, header })
    }
}

/// Returns the headers of the batches that start in `starts`.
pub fn read_headers(
    table: &impl ReadableTable<u64, &'static [u8]>,
    starts: Range<u64>,
) -> Result<impl DoubleEndedIterator<Item = Result<StoredHeader>>> {
    Ok(table.range(starts)?.map(|item| decode_value(item?.1.value())))
}

/// redb leaves pages at least half full, and rounds a large value's page up to a power of two.
pub fn estimate_stored_bytes(value: &[u8]) -> u64 {
    let byte_count = value.len() as u64 + ROW_OVERHEAD_BYTES;
    if byte_count <= 2048 { 2 * byte_count } else { byte_count.next_power_of_two() }
}
