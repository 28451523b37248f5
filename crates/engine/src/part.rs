//! The division of an answer between shards.

use tpir_pir::BLOCK_BYTES;
use tpir_protocol::feed::Shard;
use tpir_table::{Geometry, PROOF_BYTES};

/// One shard's part of an answer: the proof if the shard holds it, then the shard's row blocks.
#[derive(Clone, Copy)]
pub struct PartLayout {
    pub shard: Shard,
    pub geometry: Geometry,
}

impl PartLayout {
    pub fn byte_count(self) -> usize {
        self.proof_bytes() + self.row_bytes()
    }

    /// Copies `part`, which has [`Self::byte_count`] bytes, to its positions in the whole `answer`.
    pub fn copy_to_answer(self, part: &[u8], answer: &mut [u8]) {
        let (proof, row_blocks) = part.split_at(self.proof_bytes());
        answer[..proof.len()].copy_from_slice(proof);
        scatter_blocks(self.shard, row_blocks, &mut answer[PROOF_BYTES..]);
    }

    pub(crate) fn proof_bytes(self) -> usize {
        if has_proof(self.shard) { PROOF_BYTES } else { 0 }
    }

    pub(crate) fn block_count(self) -> usize {
        self.shard.get_block_indices(self.geometry.row_block_count as usize).len()
    }

    pub(crate) fn row_bytes(self) -> usize {
        self.block_count() * BLOCK_BYTES
    }
}

/// The last shard, and the last stripe of a shard, has the fewest row blocks, so it holds the proof.
pub(crate) fn has_proof(columns: Shard) -> bool {
    columns.index + 1 == columns.count
}

/// Copies consecutive `blocks` to `columns` of `row`. Blocks past the end of `row` are ignored.
pub(crate) fn scatter_blocks(columns: Shard, blocks: &[u8], row: &mut [u8]) {
    let row = row.as_chunks_mut::<BLOCK_BYTES>().0;
    for (block_index, block) in columns.get_block_indices(row.len()).zip(blocks.as_chunks().0) {
        row[block_index] = *block;
    }
}
