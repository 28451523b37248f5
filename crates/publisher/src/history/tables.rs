//! The tables of the history's redb file. A batch is named by the start of its range of requests.

use anyhow::Result;
use redb::{ReadableTable, TableDefinition};
use serde::{Deserialize, Serialize};

use super::batch::BatchHeader;
use crate::checked_value::decode_value;

/// A batch and a chunk index in it.
pub type ChunkId = (u64, u32);

/// The only value is a [`State`].
pub const STATE: TableDefinition<(), &[u8]> = TableDefinition::new("state");
/// Batch to [`StoredHeader`].
pub const HEADERS: TableDefinition<u64, &[u8]> = TableDefinition::new("headers");
pub const CHUNKS: TableDefinition<ChunkId, &[u8]> = TableDefinition::new("chunks");
/// The batches whose predecessor is absent.
pub const RUN_STARTS: TableDefinition<u64, ()> = TableDefinition::new("run_starts");
/// An import's id, a batch, and an index into that batch's `import_parts`.
pub const IMPORT_PARTS: TableDefinition<(&str, u64, u32), ()> = TableDefinition::new("import_parts");
/// A partition, a key's fingerprint, and a [`ChunkId`], whose batch may have been removed. Insertions go to the newest
/// partition, so they rewrite few pages however large the index is.
pub const KEY_INDEX: TableDefinition<(u32, u64, u64, u32), ()> = TableDefinition::new("key_index");
/// A partition of [`KEY_INDEX`] to the highest version in it.
pub const PARTITIONS: TableDefinition<u32, u64> = TableDefinition::new("partitions");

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

pub fn read_state(table: &impl ReadableTable<(), &'static [u8]>) -> Result<State> {
    table.get(())?.map_or_else(|| Ok(State::default()), |value| decode_value(value.value()))
}

/// Returns the headers of the batches that start in `starts`.
pub fn read_headers(
    table: &impl ReadableTable<u64, &'static [u8]>,
    starts: std::ops::Range<u64>,
) -> Result<impl DoubleEndedIterator<Item = Result<StoredHeader>>> {
    Ok(table.range(starts)?.map(|item| decode_value(item?.1.value())))
}
