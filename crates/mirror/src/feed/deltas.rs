//! Computing each version's change to the operator's matrix once, for all its scan servers.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_feed::{compute_delta, select_shard};
use tpir_pir::OperatorId;
use tpir_protocol::feed::{Shard, VersionDelta};
use tpir_store::{Position, StoreError, VersionChanges, View};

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
    content: VersionDelta,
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
            && view.contains_position(delta.content.manifest.get_unverified().into())?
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
        select_shard(&self.content, shard)
    }

    fn new(operator: OperatorId, VersionChanges { manifest, directory_diff, rows }: VersionChanges) -> Self {
        let row_bytes = rows.iter().map(|row| row.old_row.len().max(row.new_row.len())).sum::<usize>();
        let content = compute_delta(operator, manifest, directory_diff, rows);
        Self { byte_count: size_of::<Self>() + row_bytes, content }
    }
}
