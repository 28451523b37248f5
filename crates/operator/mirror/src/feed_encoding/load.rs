//! One shard of an operator's whole matrix, in chunks.

use std::borrow::Cow;

use tpir_pir::{BLOCK_BYTES, GROUP_ROW_COUNT, OperatorId, PLANE_BYTES, add_row};
use tpir_protocol::encode;
use tpir_protocol::feed::{BLOCK_CHECKSUM_BYTES, CHUNK_GROUP_COUNT, LoadChunk, Shard};
use tpir_protocol::feed_checksum::add_row_checksums;
use tpir_table::{Geometry, hash_row};

const CHUNK_ROW_COUNT: usize = CHUNK_GROUP_COUNT * GROUP_ROW_COUNT;

/// Returns the encoded [`LoadChunk`] with `chunk_index`. `read_row` returns a row, with or without padding.
pub fn encode_chunk<E>(
    operator: OperatorId,
    shard: Shard,
    geometry: Geometry,
    chunk_index: usize,
    mut read_row: impl FnMut(u32) -> Result<Vec<u8>, E>,
) -> Result<Vec<u8>, E> {
    let block_count = shard.get_block_indices(geometry.row_block_count as usize).len();
    let mut blocks = vec![0; CHUNK_GROUP_COUNT * block_count * BLOCK_BYTES];
    let mut checksums = vec![0; CHUNK_GROUP_COUNT * block_count * BLOCK_CHECKSUM_BYTES];
    let mut leaf_hashes = Vec::with_capacity(CHUNK_ROW_COUNT);
    for offset in 0..CHUNK_ROW_COUNT {
        let mut row = read_row((chunk_index * CHUNK_ROW_COUNT + offset) as u32)?;
        row.resize(row.len().next_multiple_of(PLANE_BYTES).min(geometry.row_bytes()), 0);
        let (first_block_index, position) = (offset / GROUP_ROW_COUNT * block_count, offset % GROUP_ROW_COUNT);
        let group_checksums = &mut checksums[first_block_index * BLOCK_CHECKSUM_BYTES..];
        add_row_checksums(operator, position, &gather_pieces(shard, &row), group_checksums);
        leaf_hashes.push(hash_row(&row));
        let group = &mut blocks[first_block_index * BLOCK_BYTES..][..block_count * BLOCK_BYTES];
        add_row(operator, position, &gather_pieces(shard, &row), group);
    }
    Ok(encode(&LoadChunk { leaf_hashes, blocks: &blocks, checksums: &checksums }))
}

fn gather_pieces(shard: Shard, row: &[u8]) -> Cow<'_, [u8]> {
    shard.gather_items::<PLANE_BYTES>(row, row.len() / PLANE_BYTES)
}
