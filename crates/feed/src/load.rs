//! One shard of an operator's whole matrix, in chunks.

use tpir_pir::{BLOCK_BYTES, OperatorId, add_half};
use tpir_protocol::encode;
use tpir_protocol::feed::{CHECKSUM_BYTES, CHUNK_PAIR_COUNT, LoadChunk, Shard};
use tpir_table::{Geometry, hash_row};

use crate::add_half_checksums;

/// Returns the encoded [`LoadChunk`] with `chunk_index`. `read_row` returns a row, with or without padding.
pub fn encode_chunk<E>(
    operator: OperatorId,
    shard: Shard,
    geometry: Geometry,
    chunk_index: usize,
    mut read_row: impl FnMut(u32) -> Result<Vec<u8>, E>,
) -> Result<Vec<u8>, E> {
    let block_indices = shard.get_block_indices(geometry.row_block_count as usize);
    let block_count = block_indices.len();
    let mut blocks = vec![0; CHUNK_PAIR_COUNT * block_count * BLOCK_BYTES];
    let mut checksums = vec![0; CHUNK_PAIR_COUNT * block_count * CHECKSUM_BYTES];
    let mut leaf_hashes = Vec::with_capacity(2 * CHUNK_PAIR_COUNT);
    for offset in 0..2 * CHUNK_PAIR_COUNT {
        let mut row = read_row((chunk_index * 2 * CHUNK_PAIR_COUNT + offset) as u32)?;
        row.resize(row.len().next_multiple_of(BLOCK_BYTES), 0);
        // Each of the shard's blocks, with its index in the chunk.
        let row_blocks = block_indices.clone().map_while(|index| row.as_chunks::<BLOCK_BYTES>().0.get(index));
        let row_blocks = row_blocks.zip(offset / 2 * block_count..);
        for (block, index) in row_blocks.clone() {
            add_half_checksums(operator, offset % 2, block, &mut checksums[index * CHECKSUM_BYTES..]);
        }
        leaf_hashes.push(hash_row(&row));
        for (block, index) in row_blocks {
            add_half(operator, offset % 2, block, &mut blocks[index * BLOCK_BYTES..]);
        }
    }
    Ok(encode(&LoadChunk { leaf_hashes, blocks: &blocks, checksums: &checksums }))
}
