use tpir_protocol::feed::Shard;
use tpir_table::BLOCK_BYTES;

/// Replaces `blocks` with the blocks of `row` that belong to `shard`. A partial last block is zero-extended.
pub(super) fn gather_blocks(shard: Shard, row: &[u8], blocks: &mut Vec<u8>) {
    blocks.clear();
    for block_index in shard.get_block_indices(row.len().div_ceil(BLOCK_BYTES)) {
        let start = block_index * BLOCK_BYTES;
        blocks.extend_from_slice(&row[start..row.len().min(start + BLOCK_BYTES)]);
    }
    blocks.resize(blocks.len().next_multiple_of(BLOCK_BYTES), 0);
}
