//! The sparse, fixed-depth Merkle trees over the rows of a matrix.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

use crate::constant_time::{hash_pair, is_zero, select_hash};
use crate::{GROUP_ROW_COUNT, Hash, ZERO_HASH};

/// A tier is the part of a Merkle path that one fold of a share selects.
pub const LEVELS_PER_TIER: usize = 6;
pub const TIER_COUNT: usize = 3;
pub const TREE_DEPTH: usize = TIER_COUNT * LEVELS_PER_TIER;
pub const TIER_BYTES: usize = LEVELS_PER_TIER * size_of::<Hash>();
/// The size of a Merkle path.
pub const PROOF_BYTES: usize = TIER_COUNT * TIER_BYTES;

const PARENT_DOMAIN: &[u8; 32] = b"tpir 1 merkle parent            ";

/// Leaves are at level 0, indexed by group. Absent nodes are zero, so the tree needs no resizing when the table grows.
#[derive(Clone, Debug, Default)]
pub struct MerkleTree {
    levels: [Vec<Hash>; TREE_DEPTH + 1],
}

/// A changed node. Applying a change twice restores the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeChange {
    pub level: u8,
    pub index: u32,
    /// The old hash XOR the new hash.
    pub delta: Hash,
}

/// One tree for each position of a group.
#[derive(Clone, Debug, Default)]
pub struct MerkleForest {
    pub trees: [MerkleTree; GROUP_ROW_COUNT],
}

impl MerkleForest {
    /// Builds the trees from `leaves` in row order.
    pub fn from_leaves(leaves: &[Hash]) -> Self {
        let select_leaves = |position| leaves.iter().skip(position).step_by(GROUP_ROW_COUNT).copied().collect();
        Self { trees: std::array::from_fn(|position| MerkleTree::from_leaves(select_leaves(position))) }
    }

    pub fn get_roots(&self) -> [Hash; GROUP_ROW_COUNT] {
        self.trees.each_ref().map(MerkleTree::root)
    }

    pub fn get_leaf(&self, row_index: u32) -> Hash {
        self.trees[row_index as usize % GROUP_ROW_COUNT].get_node(0, row_index / GROUP_ROW_COUNT as u32)
    }

    /// Returns the roots and each tree's changes after setting `leaves`, given as (row index, hash).
    pub fn prepare_update(
        &self,
        leaves: impl Iterator<Item = (u32, Hash)> + Clone,
    ) -> ([Hash; GROUP_ROW_COUNT], [Vec<NodeChange>; GROUP_ROW_COUNT]) {
        let updates = std::array::from_fn(|position| {
            let leaves = leaves.clone().filter(|(row_index, _)| *row_index as usize % GROUP_ROW_COUNT == position);
            self.trees[position].prepare_update(leaves.map(|(index, leaf)| (index / GROUP_ROW_COUNT as u32, leaf)))
        });
        (updates.each_ref().map(|(root, _)| *root), updates.map(|(_, changes)| changes))
    }

    /// Applies, or reverts, the changes from [`Self::prepare_update`].
    pub fn apply_changes(&mut self, changes: &[Vec<NodeChange>; GROUP_ROW_COUNT]) {
        self.trees.iter_mut().zip(changes).for_each(|(tree, changes)| tree.apply_changes(changes));
    }
}

impl MerkleTree {
    /// Builds the tree over at most 2^[`TREE_DEPTH`] leaves.
    pub fn from_leaves(leaves: Vec<Hash>) -> Self {
        let mut tree = Self::default();
        tree.levels[0] = leaves;
        for level in 0..TREE_DEPTH {
            let siblings = tree.levels[level].chunks(2);
            tree.levels[level + 1] =
                siblings.map(|pair| hash_parent(&pair[0], pair.get(1).unwrap_or(&ZERO_HASH))).collect();
        }
        tree
    }

    pub fn root(&self) -> Hash {
        self.get_node(TREE_DEPTH, 0)
    }

    pub fn get_node(&self, level: usize, index: u32) -> Hash {
        self.levels[level].get(index as usize).copied().unwrap_or(ZERO_HASH)
    }

    /// Returns the siblings of node `node_index` of level `6 * tier` and of its next five ancestors.
    pub fn get_tier_row(&self, tier: usize, node_index: u32) -> [u8; TIER_BYTES] {
        let mut row = [0; TIER_BYTES];
        for (offset, sibling) in row.as_chunks_mut().0.iter_mut().enumerate() {
            *sibling = self.get_node(tier * LEVELS_PER_TIER + offset, (node_index >> offset) ^ 1);
        }
        row
    }

    /// Sets `leaves`, given as (group index, hash), and returns the changed nodes by level and index, root included.
    pub fn update(&mut self, leaves: impl IntoIterator<Item = (u32, Hash)>) -> Vec<NodeChange> {
        let (_, changes) = self.prepare_update(leaves);
        self.apply_changes(&changes);
        changes
    }

    /// Returns the root and the changes that [`Self::update`] would produce.
    pub fn prepare_update(&self, leaves: impl IntoIterator<Item = (u32, Hash)>) -> (Hash, Vec<NodeChange>) {
        let mut nodes: BTreeMap<u32, Hash> = leaves.into_iter().collect();
        nodes.retain(|&index, leaf| *leaf != self.get_node(0, index));
        let mut changes = Vec::new();
        for level in 0..=TREE_DEPTH {
            for (&index, node) in &nodes {
                changes.push(NodeChange {
                    level: level as u8,
                    index,
                    delta: xor_hashes(node, &self.get_node(level, index)),
                });
            }
            if level < TREE_DEPTH {
                nodes = self.compute_parents(level, &nodes);
            }
        }
        (nodes.remove(&0).unwrap_or_else(|| self.root()), changes)
    }

    /// Applies, or reverts, the output of [`Self::prepare_update`].
    pub fn apply_changes(&mut self, changes: &[NodeChange]) {
        for change in changes {
            let (nodes, index) = (&mut self.levels[usize::from(change.level)], change.index as usize);
            nodes.resize(nodes.len().max(index + 1), ZERO_HASH);
            nodes[index] = xor_hashes(&nodes[index], &change.delta);
        }
    }

    fn compute_parents(&self, level: usize, changed_nodes: &BTreeMap<u32, Hash>) -> BTreeMap<u32, Hash> {
        let get_child = |index| changed_nodes.get(&index).copied().unwrap_or_else(|| self.get_node(level, index));
        let mut parents = BTreeMap::new();
        for index in changed_nodes.keys() {
            parents.entry(index / 2).or_insert_with(|| hash_parent(&get_child(index & !1), &get_child(index | 1)));
        }
        parents
    }
}

/// Hashes two sibling nodes in constant time. The parent of two zero nodes is zero.
pub(crate) fn hash_parent(left: &Hash, right: &Hash) -> Hash {
    select_hash(&hash_pair(PARENT_DOMAIN, left, right), &ZERO_HASH, is_zero(left) & is_zero(right))
}

fn xor_hashes(left: &Hash, right: &Hash) -> Hash {
    std::array::from_fn(|index| left[index] ^ right[index])
}
