//! One version's change to a matrix.

use std::array;
use std::iter::zip;

use tpir_pir::{PLANE_BYTES, xor_bytes};
use tpir_protocol::feed::{CHECKSUM_BYTES, LeafChange, MatrixDelta, RowDelta, Shard};
use tpir_protocol::feed_checksum::compute_checksum;
use tpir_table::{MetadataDiff, RowChange, hash_row};

/// Returns the delta in all columns.
pub fn compute_delta(metadata_diff: MetadataDiff, rows: Vec<RowChange>) -> MatrixDelta {
    let mut delta = MatrixDelta { metadata_diff, leaves: Vec::new(), pieces: Vec::new(), checksums: Vec::new() };
    for mut row in rows {
        let row_bytes = row.old_row.len().max(row.new_row.len()).next_multiple_of(PLANE_BYTES);
        row.old_row.resize(row_bytes, 0);
        row.new_row.resize(row_bytes, 0);
        delta.checksums.push(trim_zeros(row.row_index, compute_checksum_differences(&row)));
        let (old_hash, new_hash) = (hash_row(&row.old_row), hash_row(&row.new_row));
        delta.leaves.push(LeafChange { row_index: row.row_index, old_hash, new_hash });
        xor_bytes(&mut row.old_row, &row.new_row);
        delta.pieces.push(trim_zeros(row.row_index, row.old_row));
    }
    delta
}

/// Returns the columns of `shard`, given the `delta` in all columns.
pub fn select_shard(delta: &MatrixDelta, shard: Shard) -> MatrixDelta {
    MatrixDelta {
        metadata_diff: delta.metadata_diff.clone(),
        leaves: delta.leaves.clone(),
        pieces: delta.pieces.iter().map(|row| select_columns(row, shard)).collect(),
        checksums: delta.checksums.iter().map(|row| select_columns(row, shard)).collect(),
    }
}

fn compute_checksum_differences(row: &RowChange) -> Vec<u8> {
    let pieces = zip(row.old_row.as_chunks::<PLANE_BYTES>().0, row.new_row.as_chunks::<PLANE_BYTES>().0);
    let checksums = pieces.map(|(old, new)| match old == new {
        true => [0; CHECKSUM_BYTES],
        false => compute_checksum(&array::from_fn(|index| old[index] ^ new[index])).to_le_bytes(),
    });
    Vec::from_iter(checksums).into_flattened()
}

fn trim_zeros<const ITEM_BYTES: usize>(row_index: u32, items: Vec<u8>) -> RowDelta<ITEM_BYTES> {
    select_columns(&RowDelta { row_index, skipped_block_count: 0, items }, Shard::WHOLE)
}

fn select_columns<const ITEM_BYTES: usize>(delta: &RowDelta<ITEM_BYTES>, shard: Shard) -> RowDelta<ITEM_BYTES> {
    let (skipped_block_count, items) =
        shard.select_items::<ITEM_BYTES>(delta.skipped_block_count as usize, &delta.items);
    RowDelta { row_index: delta.row_index, skipped_block_count: skipped_block_count as u32, items }
}
