//! One version's change to an operator's matrix.

use std::array;
use std::iter::zip;

use tpir_pir::{BLOCK_BYTES, OperatorId, add_half};
use tpir_protocol::feed::{CHECKSUM_BYTES, LeafChange, PairDelta, Shard, VersionDelta};
use tpir_table::{DirectoryDiff, RowChange, SignedManifest, hash_row};

use crate::Checksum;

/// Returns the delta in all columns. `rows` must be in ascending row order.
pub fn compute_delta(
    operator: OperatorId,
    manifest: SignedManifest,
    directory_diff: DirectoryDiff,
    mut rows: Vec<RowChange>,
) -> VersionDelta {
    let (mut leaves, mut pairs, mut checksums) = (Vec::new(), Vec::new(), Vec::new());
    for rows in rows.chunk_by_mut(|left, right| left.row_index / 2 == right.row_index / 2) {
        let row_bytes = rows.iter().map(|row| row.old_row.len().max(row.new_row.len())).max().unwrap_or(0);
        for row in rows.iter_mut().flat_map(|row| [&mut row.old_row, &mut row.new_row]) {
            row.resize(row_bytes.next_multiple_of(BLOCK_BYTES), 0);
        }
        checksums.push(compute_checksum_delta(operator, rows));
        leaves.extend(rows.iter().map(|row| LeafChange {
            row_index: row.row_index,
            old_hash: hash_row(&row.old_row),
            new_hash: hash_row(&row.new_row),
        }));
        pairs.push(compute_block_delta(operator, rows));
    }
    VersionDelta { manifest, directory_diff, leaves, pairs, checksums }
}

/// Returns the columns of `shard`, given the `delta` in all columns.
pub fn select_shard(delta: &VersionDelta, shard: Shard) -> VersionDelta {
    VersionDelta {
        manifest: delta.manifest.clone(),
        directory_diff: delta.directory_diff.clone(),
        leaves: delta.leaves.clone(),
        pairs: delta.pairs.iter().map(|pair| select_columns(pair, shard)).collect(),
        checksums: delta.checksums.iter().map(|pair| select_columns(pair, shard)).collect(),
    }
}

/// `rows` are the one or two changed rows of a pair, padded to one length.
fn compute_checksum_delta(operator: OperatorId, rows: &[RowChange]) -> PairDelta<CHECKSUM_BYTES> {
    let mut checksums = vec![[0; CHECKSUM_BYTES]; rows[0].old_row.len() / BLOCK_BYTES];
    for row in rows {
        let blocks = zip(row.old_row.as_chunks::<BLOCK_BYTES>().0, row.new_row.as_chunks::<BLOCK_BYTES>().0);
        for ((old, new), target) in blocks.zip(&mut checksums).filter(|((old, new), _)| old != new) {
            let checksum = Checksum::compute(&array::from_fn(|index| old[index] ^ new[index]));
            checksum.add_half(operator, row.row_index as usize % 2, target);
        }
    }
    trim_zeros(rows[0].row_index / 2, checksums.into_flattened())
}

/// Like [`compute_checksum_delta`]. Overwrites the old rows.
fn compute_block_delta(operator: OperatorId, rows: &mut [RowChange]) -> PairDelta<BLOCK_BYTES> {
    let mut blocks = vec![0; rows[0].old_row.len()];
    for RowChange { row_index, old_row, new_row, .. } in &mut *rows {
        zip(&mut *old_row, &*new_row).for_each(|(old, new)| *old ^= new);
        add_half(operator, *row_index as usize % 2, old_row, &mut blocks);
    }
    trim_zeros(rows[0].row_index / 2, blocks)
}

fn trim_zeros<const ITEM_BYTES: usize>(pair_index: u32, items: Vec<u8>) -> PairDelta<ITEM_BYTES> {
    select_columns(&PairDelta { pair_index, skipped_block_count: 0, items }, Shard::WHOLE)
}

fn select_columns<const ITEM_BYTES: usize>(delta: &PairDelta<ITEM_BYTES>, shard: Shard) -> PairDelta<ITEM_BYTES> {
    let (skipped_block_count, items) =
        shard.select_items::<ITEM_BYTES>(delta.skipped_block_count as usize, &delta.items);
    PairDelta { pair_index: delta.pair_index, skipped_block_count: skipped_block_count as u32, items }
}
