//! The two halves' Merkle trees, which verify the mirror's leaf hashes and yield the proof tiers' matrices.
//!
//! The tiers' blocks and their checksums come from separate computations, each of which ends at a signed root.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tpir_feed::add_half_checksums;
use tpir_pir::{BLOCK_BYTES, GROUP_PAIR_COUNT, OperatorId, add_half};
use tpir_protocol::feed::{CHECKSUM_BYTES, LeafChange};
use tpir_table::{Geometry, Hash, LEVELS_PER_TIER, MerkleTree, NodeChange, TIER_COUNT};

use crate::update::{MatrixUpdate, RowDelta, RowSet};
use crate::version::MatrixVersion;

/// [`add_half`] or [`add_half_checksums`].
type AddHalf = fn(OperatorId, usize, &[u8], &mut [u8]);

/// Returns each tier's dimensions. Rows come in whole groups, so a group that growth adds starts as zero.
pub(crate) fn create_empty_updates(geometry: Geometry) -> Vec<MatrixUpdate> {
    let get_row_count = |tier: usize| (geometry.pair_count as usize).div_ceil(1 << (tier * LEVELS_PER_TIER));
    let row_counts = (0..TIER_COUNT).map(|tier| get_row_count(tier).next_multiple_of(GROUP_PAIR_COUNT));
    row_counts.map(|row_count| MatrixUpdate::create_empty(row_count, 1)).collect()
}

pub(crate) struct ProofTrees {
    operator: OperatorId,
    trees: [MerkleTree; 2],
}

impl ProofTrees {
    /// Builds the trees from `leaf_hashes` in row order, and verifies them against `target`.
    pub fn new(operator: OperatorId, target: &MatrixVersion, leaf_hashes: &[Hash]) -> Result<Self> {
        let trees = MerkleTree::from_row_leaves(leaf_hashes);
        let is_valid = trees.each_ref().map(MerkleTree::root) == target.roots;
        ensure!(is_valid, "leaf hashes do not match the roots of version {}", target.version);
        Ok(Self { operator, trees })
    }

    /// Returns the group of paired rows of `tier` that starts at `first_row_index`.
    pub fn compute_blocks(&self, tier: usize, first_row_index: usize) -> Vec<u8> {
        self.compute_group::<BLOCK_BYTES>(tier, first_row_index, add_half)
    }

    /// Returns the checksums of [`Self::compute_blocks`].
    pub fn compute_checksums(&self, tier: usize, first_row_index: usize) -> Vec<u8> {
        self.compute_group::<CHECKSUM_BYTES>(tier, first_row_index, add_half_checksums)
    }

    /// Advances the trees to `target`, verifies the old and new hashes of `leaves`, and returns each tier's update.
    pub fn update_leaves(&mut self, target: &MatrixVersion, leaves: &[LeafChange]) -> Result<Vec<MatrixUpdate>> {
        let row_count = target.geometry.row_count();
        let is_in_range = leaves.iter().all(|leaf| (leaf.row_index as usize) < row_count);
        ensure!(is_in_range, "a changed leaf is past row_count {row_count}");
        let (mut changes, mut reverse_changes) = (Vec::new(), Vec::new());
        for (half, tree) in self.trees.iter_mut().enumerate() {
            let leaves = leaves.iter().filter(|leaf| leaf.row_index as usize % 2 == half);
            let previous_root = tree.root();
            changes.push(tree.update(leaves.clone().map(|leaf| (leaf.row_index / 2, leaf.new_hash))));
            // The forward changes depend on the stored old nodes. The reverse changes recompute those nodes.
            let (reverted_root, reverse) = tree.prepare_update(leaves.map(|leaf| (leaf.row_index / 2, leaf.old_hash)));
            ensure!(
                tree.root() == target.roots[half] && reverted_root == previous_root,
                "changed leaves do not match the roots of version {} and its predecessor",
                target.version
            );
            reverse_changes.push(reverse);
        }
        let mut updates = create_empty_updates(target.geometry);
        for (tier, update) in updates.iter_mut().enumerate() {
            update.blocks = self.compute_deltas(tier, &changes, add_half);
            update.checksums = self.compute_deltas(tier, &reverse_changes, add_half_checksums);
        }
        Ok(updates)
    }

    fn compute_group<const ITEM_BYTES: usize>(&self, tier: usize, first_row_index: usize, add: AddHalf) -> Vec<u8> {
        let mut rows = vec![0; GROUP_PAIR_COUNT * ITEM_BYTES];
        for (node_index, row) in (first_row_index as u32..).zip(rows.chunks_exact_mut(ITEM_BYTES)) {
            for (half, tree) in self.trees.iter().enumerate() {
                add(self.operator, half, &tree.get_tier_block(tier, node_index), row);
            }
        }
        rows
    }

    /// The `changes` of a node in both trees become one delta of the rows below its sibling.
    fn compute_deltas<const ITEM_BYTES: usize>(
        &self,
        tier: usize,
        changes: &[Vec<NodeChange>],
        add: AddHalf,
    ) -> Vec<RowDelta<ITEM_BYTES>> {
        let mut deltas = BTreeMap::new();
        for (half, changes) in changes.iter().enumerate() {
            for change in changes.iter().filter(|change| usize::from(change.level) / LEVELS_PER_TIER == tier) {
                let slot_index = usize::from(change.level) % LEVELS_PER_TIER;
                let mut slots = [Hash::default(); LEVELS_PER_TIER];
                slots[slot_index] = change.delta;
                let rows = RowSet::from_range((change.index as usize ^ 1) << slot_index, 1 << slot_index);
                let items = deltas.entry(rows).or_insert_with(|| vec![0; ITEM_BYTES]);
                add(self.operator, half, slots.as_flattened(), items);
            }
        }
        deltas.into_iter().map(|(rows, items)| RowDelta { rows, skipped_block_count: 0, items }).collect()
    }

    #[cfg(test)]
    pub fn corrupt_node(&mut self, half: usize, change: NodeChange) {
        self.trees[half].apply_changes(&[change]);
    }
}
