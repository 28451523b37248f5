//! The proof tiers' matrices, derived from the two halves' Merkle trees.

use std::collections::BTreeMap;

use tpir_pir::{BLOCK_BYTES, GROUP_PAIR_COUNT, OperatorId, add_half};
use tpir_table::{Geometry, Hash, LEVELS_PER_TIER, MerkleTree, TIER_COUNT};

use super::update::{MatrixUpdate, RowDelta, RowSet};

/// Returns each tier's dimensions. Rows come in whole groups, so a group that growth adds starts as zero.
pub(super) fn create_empty_updates(geometry: Geometry) -> Vec<MatrixUpdate> {
    let get_row_count = |tier: usize| (geometry.pair_count as usize).div_ceil(1 << (tier * LEVELS_PER_TIER));
    let row_counts = (0..TIER_COUNT).map(|tier| get_row_count(tier).next_multiple_of(GROUP_PAIR_COUNT));
    row_counts.map(|row_count| MatrixUpdate { row_count, block_count: 1, deltas: Vec::new() }).collect()
}

pub(super) struct ProofTrees {
    operator: OperatorId,
    trees: [MerkleTree; 2],
}

impl ProofTrees {
    pub fn new(operator: OperatorId, leaf_hashes: &[Hash]) -> Self {
        Self { operator, trees: MerkleTree::from_row_leaves(leaf_hashes) }
    }

    pub fn get_roots(&self) -> [Hash; 2] {
        self.trees.each_ref().map(MerkleTree::root)
    }

    /// Returns the group of paired rows of `tier` that starts at `first_row_index`.
    pub fn compute_group(&self, tier: usize, first_row_index: usize) -> Vec<u8> {
        let mut rows = vec![0; GROUP_PAIR_COUNT * BLOCK_BYTES];
        for (node_index, row) in (first_row_index as u32..).zip(rows.chunks_exact_mut(BLOCK_BYTES)) {
            for (half, tree) in self.trees.iter().enumerate() {
                add_half(self.operator, half, &tree.get_tier_block(tier, node_index), row);
            }
        }
        rows
    }

    /// Sets the leaves, given as (row index, hash). The changes of a node in both trees become one delta of the
    /// rows below its sibling. The deltas are in row order.
    pub fn update_leaves(&mut self, geometry: Geometry, leaf_hashes: &[(u32, Hash)]) -> Vec<MatrixUpdate> {
        let mut tier_deltas: [BTreeMap<RowSet, Vec<u8>>; TIER_COUNT] = Default::default();
        for (half, tree) in self.trees.iter_mut().enumerate() {
            let leaves = leaf_hashes.iter().filter(|(row_index, _)| *row_index as usize % 2 == half);
            for change in tree.update(leaves.map(|&(row_index, hash)| (row_index / 2, hash))) {
                let level = usize::from(change.level);
                // The root is in no tier.
                let Some(deltas) = tier_deltas.get_mut(level / LEVELS_PER_TIER) else { continue };
                let slot_index = level % LEVELS_PER_TIER;
                let mut slots = [Hash::default(); LEVELS_PER_TIER];
                slots[slot_index] = change.delta;
                let rows = RowSet::from_range((change.index as usize ^ 1) << slot_index, 1 << slot_index);
                let blocks = deltas.entry(rows).or_insert_with(|| vec![0; BLOCK_BYTES]);
                add_half(self.operator, half, slots.as_flattened(), blocks);
            }
        }
        let mut updates = create_empty_updates(geometry);
        for (update, deltas) in updates.iter_mut().zip(tier_deltas) {
            update.deltas.extend(deltas.into_iter().map(|(rows, blocks)| RowDelta {
                rows,
                skipped_block_count: 0,
                blocks,
            }));
        }
        updates
    }
}
