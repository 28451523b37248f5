//! Computing each version's change to the operator's matrix once, for all its scan servers.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_pir::{OperatorId, add_half};
use tpir_protocol::feed::{PairDelta, Shard, VersionDelta};
use tpir_store::{Position, StoreError, VersionChanges, View};
use tpir_table::{BLOCK_BYTES, RowChange};

const CACHE_BYTES: usize = 32 << 20;
const CACHE_VERSION_COUNT: usize = 16;

/// The most recently computed deltas.
#[derive(Default)]
pub(super) struct DeltaCache {
    /// Each with its predecessor.
    entries: VecDeque<(Position, Arc<WholeDelta>)>,
}

/// A version's delta in all columns.
pub(super) struct WholeDelta {
    /// Counts whole rows, since the time to compute and to apply a delta depends on their number.
    pub byte_count: usize,
    /// Has no pairs.
    header: VersionDelta,
    pairs: Vec<PairDelta>,
}

impl DeltaCache {
    /// Returns `None` if `view` cannot produce the delta of a successor of `position`.
    pub fn get_delta_after(
        &mut self,
        view: &View,
        operator: OperatorId,
        position: Position,
    ) -> Result<Option<Arc<WholeDelta>>, StoreError> {
        // A cached successor may belong to a superseded suffix.
        if let Some((_, delta)) = self.entries.iter().rfind(|(predecessor, _)| *predecessor == position)
            && view.contains_position(delta.header.manifest.get_unverified().into())?
        {
            return Ok(Some(delta.clone()));
        }
        let Some(changes) = view.read_changes_after(position)? else { return Ok(None) };
        let delta = Arc::new(WholeDelta::new(operator, changes));
        while self.entries.len() >= CACHE_VERSION_COUNT
            || self.entries.iter().map(|(_, delta)| delta.byte_count).sum::<usize>()
                > CACHE_BYTES.saturating_sub(delta.byte_count)
        {
            self.entries.pop_front();
        }
        self.entries.push_back((position, delta.clone()));
        Ok(Some(delta))
    }
}

impl WholeDelta {
    pub fn select_shard(&self, shard: Shard) -> VersionDelta {
        let pairs = self
            .pairs
            .iter()
            .filter_map(|pair| create_pair_delta(shard, pair.pair_index, pair.skipped_block_count, &pair.blocks));
        VersionDelta { pairs: pairs.collect(), ..self.header.clone() }
    }

    fn new(operator: OperatorId, VersionChanges { manifest, directory_diff, mut rows }: VersionChanges) -> Self {
        let leaf_hashes: Vec<_> = rows.iter().map(|row| (row.row_index, row.new_leaf)).collect();
        let pairs = rows.chunk_by_mut(|left, right| left.row_index / 2 == right.row_index / 2);
        let pairs = Vec::from_iter(pairs.filter_map(|rows| {
            create_pair_delta(Shard::WHOLE, rows[0].row_index / 2, 0, &combine_changes(operator, rows))
        }));
        let byte_count = size_of::<Self>() + rows.iter().map(|row| row.old_row.len()).sum::<usize>();
        Self { byte_count, header: VersionDelta { manifest, directory_diff, leaf_hashes, pairs: Vec::new() }, pairs }
    }
}

fn create_pair_delta(shard: Shard, pair_index: u32, skipped_block_count: u32, blocks: &[u8]) -> Option<PairDelta> {
    let (skipped_block_count, blocks) = shard.select_blocks(skipped_block_count as usize, blocks)?;
    Some(PairDelta { pair_index, skipped_block_count: skipped_block_count as u32, blocks })
}

/// Returns the XOR of a pair's old and new combined row, given its one or two changed `rows`, which it overwrites.
fn combine_changes(operator: OperatorId, rows: &mut [RowChange]) -> Vec<u8> {
    let byte_count = rows.iter().map(|row| row.old_row.len().max(row.new_row.len())).max().unwrap_or(0);
    let mut combined = vec![0; byte_count.next_multiple_of(BLOCK_BYTES)];
    for RowChange { row_index, old_row, new_row, .. } in rows {
        old_row.resize(combined.len(), 0);
        std::iter::zip(&mut *old_row, &*new_row).for_each(|(old, new)| *old ^= new);
        add_half(operator, *row_index as usize % 2, old_row, &mut combined);
    }
    combined
}
