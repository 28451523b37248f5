//! Messages from a mirror to its own operator's scan servers, which authenticate with mutual TLS.
//!
//! The checksums in a message come from the rows whose hashes it carries. [`crate::feed_checksum`] defines them.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tpir_pir::PLANE_COUNT;
use tpir_table::{Hash, MatrixMetadata, MetadataDiff, PLANE_BYTES, PerMatrix, SignedManifest};

/// `POST` [`LoadRequest`], answered with a stream of length-delimited frames from one consistent view: one
/// [`LoadHeader`], then each matrix's [`LoadChunk`]s in group order. Status 503 without the table or draft.
pub const LOAD_PATH: &str = "/v1/feed/load";
/// `POST` [`PollRequest`] with [`TABLE_ID_HEADER`] and [`MANIFEST_HEADER`], answered with [`PollReply`].
pub const POLL_PATH: &str = "/v1/feed/poll";
/// Names the table of [`PollRequest::version`], in hexadecimal. Status 421 if the mirror has another.
pub const TABLE_ID_HEADER: &str = "tpir-table-id";
/// The signed manifest of [`PollRequest::version`], in hexadecimal. Status 400 if the owner has disowned it.
pub const MANIFEST_HEADER: &str = "tpir-manifest";
/// Present if the sender cannot hold [`PollRequest::version`], and polls only to load a draft.
pub const DRAFT_ONLY_HEADER: &str = "tpir-draft-only";

/// Groups in each [`LoadChunk`].
pub const CHUNK_GROUP_COUNT: usize = 32;
/// Size of the checksum of one piece, which is 64 bytes of a row or one plane of a block.
pub const CHECKSUM_BYTES: usize = 4;
/// Size of the checksums of one block's planes.
pub const BLOCK_CHECKSUM_BYTES: usize = PLANE_COUNT * CHECKSUM_BYTES;

/// The columns of one shard: the row blocks whose index is congruent to `index` modulo `count`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shard {
    pub index: u32,
    pub count: u32,
}

impl Shard {
    /// The only shard of an unsharded matrix.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn is_valid(self) -> bool {
        self.index < self.count
    }

    /// Returns this shard's block indices in a row of `row_block_count` blocks.
    pub fn get_block_indices(self, row_block_count: usize) -> impl ExactSizeIterator<Item = usize> + Clone {
        (self.index as usize..row_block_count).step_by(self.count as usize)
    }

    /// Returns this shard's columns of `rows`, each of which has one item for each of `row_block_count` blocks.
    pub fn gather_items<const ITEM_BYTES: usize>(self, rows: &[u8], row_block_count: usize) -> Cow<'_, [u8]> {
        if self == Self::WHOLE || rows.is_empty() {
            return rows.into();
        }
        let mut items = Vec::new();
        for row in rows.as_chunks::<ITEM_BYTES>().0.chunks_exact(row_block_count) {
            items.extend(self.get_block_indices(row_block_count).map(|index| row[index]));
        }
        items.into_flattened().into()
    }

    /// Given `items`, one for each block of a row after the first `skipped_block_count`, returns the same two values
    /// for this shard's part of the row, without leading and trailing zero items.
    pub fn select_items<const ITEM_BYTES: usize>(self, skipped_block_count: usize, items: &[u8]) -> (usize, Vec<u8>) {
        let items = items.as_chunks::<ITEM_BYTES>().0;
        let get_item = |index: usize| &items[self.index as usize + index * self.count as usize - skipped_block_count];
        let [start, end] = [0, items.len()].map(|count| self.get_block_indices(skipped_block_count + count).len());
        let is_nonzero = |&index: &usize| *get_item(index) != [0; ITEM_BYTES];
        let Some((first, last)) = (start..end).find(is_nonzero).zip((start..end).rfind(is_nonzero)) else {
            return (0, Vec::new());
        };
        (first, Vec::from_iter((first..last + 1).map(|index| *get_item(index))).into_flattened())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoadRequest {
    pub shard: Shard,
    /// The draft to load; `None` for the newest version.
    pub draft_hash: Option<Hash>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoadHeader {
    pub manifest: SignedManifest,
    pub metadata: PerMatrix<MatrixMetadata>,
}

/// The next [`CHUNK_GROUP_COUNT`] groups.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoadChunk<'a> {
    /// The leaf hashes of the chunk's rows in row order.
    pub leaf_hashes: Vec<Hash>,
    /// For each group in order, the shard's blocks of the operator's combination `a + x_j b`.
    #[serde(with = "serde_bytes")]
    pub blocks: &'a [u8],
    /// The checksum of each plane of `blocks`.
    #[serde(with = "serde_bytes")]
    pub checksums: &'a [u8],
}

/// Asks for the mirror's head and the versions after the scan server's newest. The mirror replies when it
/// has such a version, or after `wait_ms`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PollRequest {
    pub shard: Shard,
    pub version: u64,
    pub manifest_hash: Hash,
    pub wait_ms: u32,
    /// Random for each run of a scan server, so that the mirror can tell which of them have loaded a draft.
    pub instance_id: u64,
    /// The draft whose matrices the scan server holds.
    pub loaded_draft_hash: Option<Hash>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PollReply {
    /// The newest fsynced version, read after the request arrived and no older than any version for which
    /// the mirror has sent a receipt. `None` while the mirror may report no head. Grants the freshness lease.
    pub head_version: Option<u64>,
    /// No publisher or other mirror has replied recently, so the head may not advance.
    pub is_isolated: bool,
    /// The draft that the mirror held before it collected the deltas. The scan server should load it.
    pub draft_hash: Option<Hash>,
    pub outcome: PollOutcome,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum PollOutcome {
    /// Consecutive successors of the requested version: possibly none, and possibly ending before the head.
    Deltas(Vec<VersionDelta>),
    /// The requested version is superseded, or too old for deltas. A mirror that is merely behind the scan
    /// server sends no deltas instead.
    ReloadRequired,
    /// Like `Deltas`, and every head that the mirror reported earlier may have been stale, so its lease ends now.
    DeltasAfterStaleHead(Vec<VersionDelta>),
}

/// The difference between a version and its predecessor or, if it is the first of its layout, that layout's draft.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct VersionDelta {
    pub manifest: SignedManifest,
    pub matrices: PerMatrix<MatrixDelta>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct MatrixDelta {
    pub metadata_diff: MetadataDiff,
    pub leaves: Vec<LeafChange>,
    /// One for each changed row.
    pub pieces: Vec<RowDelta<PLANE_BYTES>>,
    /// One for each of `pieces`. It repeats the position, so that a corrupt position is detected too.
    pub checksums: Vec<RowDelta<CHECKSUM_BYTES>>,
}

/// The hashes of a changed row, computed from the bytes that yielded its checksums.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct LeafChange {
    pub row_index: u32,
    pub old_hash: Hash,
    pub new_hash: Hash,
}

/// The XOR of a row's old and new content, in the shard's columns, without leading and trailing zero items.
/// An item is a piece or its checksum.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RowDelta<const ITEM_BYTES: usize> {
    pub row_index: u32,
    /// Number of the shard's blocks that precede `items`.
    pub skipped_block_count: u32,
    #[serde(with = "serde_bytes")]
    pub items: Vec<u8>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selected_blocks_are_the_shards_own_without_zeros_at_either_end() {
        let create_blocks = |values: &[u8]| Vec::from_iter(values.iter().flat_map(|&value| [value; PLANE_BYTES]));
        // Blocks 4 to 14 of a row.
        let blocks = create_blocks(&[0, 5, 0, 7, 0, 0, 10, 11, 0, 0, 14]);
        let select_blocks = |index| Shard { index, count: 3 }.select_items::<PLANE_BYTES>(4, &blocks);
        assert_eq!(select_blocks(0), (0, Vec::new()));
        assert_eq!(select_blocks(1), (2, create_blocks(&[7, 10])));
        assert_eq!(select_blocks(2), (1, create_blocks(&[5, 0, 11, 14])));
    }
}
