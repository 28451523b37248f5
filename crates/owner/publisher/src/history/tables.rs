//! The tables of the history's redb file. A batch is named by the start of its range of requests.

use anyhow::Result;
use redb::{Key, ReadOnlyTable, ReadTransaction, ReadableTable, Table, TableDefinition, Value, WriteTransaction};
use serde::{Deserialize, Serialize};

use super::batch::BatchHeader;
use crate::checked_value::decode_value;

/// A batch and a chunk index in it.
pub type ChunkId = (u64, u32);

/// The only value is a [`State`].
pub const STATE: TableDefinition<(), &[u8]> = TableDefinition::new("state");

/// The tables in one transaction.
pub struct Tables<A: Access> {
    pub state: State,
    /// Batch to [`StoredHeader`].
    pub headers: A::Table<u64, &'static [u8]>,
    pub chunks: A::Table<ChunkId, &'static [u8]>,
    /// The batches whose predecessor is absent.
    pub run_starts: A::Table<u64, ()>,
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

#[derive(Serialize, Deserialize)]
pub struct StoredHeader {
    pub header: BatchHeader,
    /// An estimate of the pages that the batch occupies.
    pub stored_bytes: u64,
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
        Ok(Self {
            state: state.unwrap_or_default(),
            headers: transaction.open(TableDefinition::new("headers"))?,
            chunks: transaction.open(TableDefinition::new("chunks"))?,
            run_starts: transaction.open(TableDefinition::new("run_starts"))?,
            import_parts: transaction.open(TableDefinition::new("import_parts"))?,
            import_bytes: transaction.open(TableDefinition::new("import_bytes"))?,
            key_index: transaction.open(TableDefinition::new("key_index"))?,
            partitions: transaction.open(TableDefinition::new("partitions"))?,
            editor_bytes: transaction.open(TableDefinition::new("editor_bytes"))?,
            digests: transaction.open(TableDefinition::new("digests"))?,
            archived_ranges: transaction.open(TableDefinition::new("archived_ranges"))?,
        })
    }
}

/// Returns the headers of the batches that start in `starts`.
pub fn read_headers(
    table: &impl ReadableTable<u64, &'static [u8]>,
    starts: std::ops::Range<u64>,
) -> Result<impl DoubleEndedIterator<Item = Result<StoredHeader>>> {
    Ok(table.range(starts)?.map(|item| decode_value(item?.1.value())))
}
