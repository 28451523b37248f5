//! A matrix's Merkle trees, which verify the mirror's leaf hashes and yield the proof tiers' matrices.
//!
//! The tiers' content and their checksums come from separate computations, each of which ends at a signed root.

use anyhow::{Result, ensure};
use tpir_pir::{BLOCK_BYTES, OperatorId, PLANE_BYTES, SPAN_GROUP_COUNT, add_row};
use tpir_protocol::feed::{BLOCK_CHECKSUM_BYTES, LeafChange};
use tpir_protocol::feed_checksum::{add_row_checksums, get_plane_mask};
use tpir_table::{Geometry, Hash, LEVELS_PER_TIER, MerkleForest, NodeChange, TIER_BYTES, TIER_COUNT};

use crate::update::{Delta, MatrixUpdate, Target, compute_checksums};
use crate::version::MatrixVersion;

pub(crate) const TIER_BLOCK_COUNT: usize = TIER_BYTES / PLANE_BYTES;
const PIECE_HASH_COUNT: usize = PLANE_BYTES / size_of::<Hash>();

/// Returns each tier's dimensions. Rows come in whole spans, so a span that growth adds starts as zero.
pub(crate) fn create_empty_updates(geometry: Geometry) -> Vec<MatrixUpdate> {
    let get_row_count = |tier: usize| (geometry.group_count as usize).div_ceil(1 << (tier * LEVELS_PER_TIER));
    let row_counts = (0..TIER_COUNT).map(|tier| get_row_count(tier).next_multiple_of(SPAN_GROUP_COUNT));
    row_counts.map(|row_count| MatrixUpdate::create_empty(row_count, TIER_BLOCK_COUNT)).collect()
}

pub(crate) struct ProofTrees {
    operator: OperatorId,
    pub forest: MerkleForest,
}

impl ProofTrees {
    /// Builds the trees from `leaf_hashes` in row order, and verifies them against `target`.
    pub fn new(operator: OperatorId, target: &MatrixVersion, leaf_hashes: &[Hash]) -> Result<Self> {
        let forest = MerkleForest::from_leaves(leaf_hashes);
        ensure!(forest.get_roots() == target.roots, "leaf hashes do not match the roots of version {}", target.version);
        Ok(Self { operator, forest })
    }

    /// Returns the span of rows of `tier` that starts at `first_row_index`.
    pub fn compute_blocks(&self, tier: usize, first_row_index: usize) -> Vec<u8> {
        self.compute_span(tier, first_row_index, BLOCK_BYTES, add_row)
    }

    /// Returns the checksums of [`Self::compute_blocks`].
    pub fn compute_checksums(&self, tier: usize, first_row_index: usize) -> Vec<u8> {
        self.compute_span(tier, first_row_index, BLOCK_CHECKSUM_BYTES, add_row_checksums)
    }

    /// Advances the trees to `target` and verifies the old and new hashes of `leaves`. Returns each tier's update if
    /// `has_proof`.
    pub fn update_leaves(
        &mut self,
        target: &MatrixVersion,
        leaves: &[LeafChange],
        has_proof: bool,
    ) -> Result<Vec<MatrixUpdate>> {
        let row_count = target.geometry.row_count();
        let is_in_range = leaves.iter().all(|leaf| (leaf.row_index as usize) < row_count);
        ensure!(is_in_range, "a changed leaf is past row_count {row_count}");
        let previous_roots = self.forest.get_roots();
        let (roots, changes) = self.forest.prepare_update(leaves.iter().map(|leaf| (leaf.row_index, leaf.new_hash)));
        self.forest.apply_changes(&changes);
        // The forward changes depend on the stored old nodes. The reverse changes recompute those nodes.
        let (reverted_roots, reverse_changes) =
            self.forest.prepare_update(leaves.iter().map(|leaf| (leaf.row_index, leaf.old_hash)));
        ensure!(
            roots == target.roots && reverted_roots == previous_roots,
            "changed leaves do not match the roots of version {} and its predecessor",
            target.version
        );
        let mut updates = if has_proof { create_empty_updates(target.geometry) } else { Vec::new() };
        for (tier, update) in updates.iter_mut().enumerate() {
            update.pieces = self.compute_deltas(tier, &changes, <[u8]>::to_vec);
            update.checksums = self.compute_deltas(tier, &reverse_changes, compute_checksums);
        }
        Ok(updates)
    }

    fn compute_span(
        &self,
        tier: usize,
        first_row_index: usize,
        item_bytes: usize,
        add_to_group: fn(OperatorId, usize, &[u8], &mut [u8]),
    ) -> Vec<u8> {
        let mut rows = vec![0; SPAN_GROUP_COUNT * TIER_BLOCK_COUNT * item_bytes];
        for (node_index, row) in (first_row_index as u32..).zip(rows.chunks_exact_mut(TIER_BLOCK_COUNT * item_bytes)) {
            for (position, tree) in self.forest.trees.iter().enumerate() {
                add_to_group(self.operator, position, &tree.get_tier_row(tier, node_index), row);
            }
        }
        rows
    }

    /// Each of the trees' `changes` in `tier` becomes one delta of the rows below the node's sibling.
    fn compute_deltas<const ITEM_BYTES: usize>(
        &self,
        tier: usize,
        changes: &[Vec<NodeChange>],
        encode_piece: fn(&[u8]) -> Vec<u8>,
    ) -> Vec<Delta<ITEM_BYTES>> {
        let mut deltas = Vec::new();
        for (position, changes) in changes.iter().enumerate() {
            let plane_mask = get_plane_mask(self.operator, position);
            for change in changes.iter().filter(|change| usize::from(change.level) / LEVELS_PER_TIER == tier) {
                let height = usize::from(change.level) % LEVELS_PER_TIER;
                let mut piece = [Hash::default(); PIECE_HASH_COUNT];
                piece[height % PIECE_HASH_COUNT] = change.delta;
                deltas.push(Delta {
                    target: Target::new((change.index as usize ^ 1) << height, 1 << height, plane_mask),
                    skipped_block_count: height / PIECE_HASH_COUNT,
                    items: encode_piece(piece.as_flattened()),
                });
            }
        }
        deltas
    }
}
