//! The division of an answer between shards.

use tpir_pir::{BLOCK_BYTES, PLANE_BYTES};
use tpir_protocol::feed::Shard;
use tpir_protocol::lookup::QueryKind;
use tpir_table::{Geometry, PROOF_BYTES};

/// The number of blocks that hold the Merkle paths of a group's rows.
pub(crate) const PROOF_BLOCK_COUNT: usize = PROOF_BYTES / PLANE_BYTES;

/// The product that a query asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Product {
    /// The XOR of the planes that a mask names.
    Binary,
    /// The product over GF(8).
    Full,
}

impl Product {
    /// Returns the size of the answer for each block of the matrix.
    pub fn item_bytes(self) -> usize {
        match self {
            Self::Binary => PLANE_BYTES,
            Self::Full => BLOCK_BYTES,
        }
    }

    /// Returns the scan time relative to a binary query. Karatsuba's method takes six plane products for three planes.
    pub fn cost(self) -> usize {
        match self {
            Self::Binary => 1,
            Self::Full => 2,
        }
    }

    /// Copies consecutive `items` to `columns` of `row`. Items past the end of `row` are ignored.
    pub(crate) fn scatter_items(self, columns: Shard, items: &[u8], row: &mut [u8]) {
        fn scatter<const ITEM_BYTES: usize>(columns: Shard, items: &[u8], row: &mut [u8]) {
            let row = row.as_chunks_mut::<ITEM_BYTES>().0;
            for (block_index, item) in columns.get_block_indices(row.len()).zip(items.as_chunks().0) {
                row[block_index] = *item;
            }
        }
        match self {
            Self::Binary => scatter::<PLANE_BYTES>(columns, items, row),
            Self::Full => scatter::<BLOCK_BYTES>(columns, items, row),
        }
    }
}

impl From<QueryKind> for Product {
    fn from(kind: QueryKind) -> Self {
        match kind {
            QueryKind::Quorum { .. } => Self::Binary,
            QueryKind::Full { .. } => Self::Full,
        }
    }
}

/// One shard's part of an answer: the proof if the shard holds it, then the shard's columns.
#[derive(Clone, Copy)]
pub struct PartLayout {
    pub shard: Shard,
    pub geometry: Geometry,
    pub product: Product,
}

impl PartLayout {
    pub fn byte_count(self) -> usize {
        self.proof_bytes() + count_blocks(self.shard, self.geometry) * self.product.item_bytes()
    }

    /// Copies `part`, which has [`Self::byte_count`] bytes, to its positions in the whole `answer`.
    pub fn copy_to_answer(self, part: &[u8], answer: &mut [u8]) {
        let (proof, items) = part.split_at(self.proof_bytes());
        answer[..proof.len()].copy_from_slice(proof);
        self.product.scatter_items(self.shard, items, &mut answer[PROOF_BLOCK_COUNT * self.product.item_bytes()..]);
    }

    pub(crate) fn proof_bytes(self) -> usize {
        if has_proof(self.shard) { PROOF_BLOCK_COUNT * self.product.item_bytes() } else { 0 }
    }
}

/// Returns the number of blocks that `shard` holds for each group.
pub(crate) fn count_blocks(shard: Shard, geometry: Geometry) -> usize {
    shard.get_block_indices(geometry.row_block_count as usize).len()
}

/// The last shard, and the last stripe of a shard, has the fewest row blocks, so it holds the proof.
pub(crate) fn has_proof(columns: Shard) -> bool {
    columns.index + 1 == columns.count
}
