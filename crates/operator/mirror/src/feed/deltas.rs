//! Computing each version's change to the matrices once, for all its scan servers.

use std::collections::VecDeque;
use std::sync::Arc;

use tpir_protocol::feed::{Shard, VersionDelta};
use tpir_store::{Position, StoreError, VersionChanges, View};

use crate::feed_encoding::{compute_delta, select_shard};

const CACHE_BYTES: usize = 32 << 20;
/// Covers a lease, so that a lagging scan server neither computes deltas again nor evicts those of the others.
const CACHE_VERSION_COUNT: usize = 1024;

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
    /// The version that the delta leads to.
    pub position: Position,
    content: VersionDelta,
}

impl DeltaCache {
    /// Returns `None` if `view` cannot produce the delta of a successor of `position`.
    pub fn get_delta_after(&mut self, view: &View, position: Position) -> Result<Option<Arc<WholeDelta>>, StoreError> {
        // A cached successor may belong to a superseded suffix.
        if let Some((_, delta)) = self.entries.iter().rfind(|(predecessor, _)| *predecessor == position)
            && view.contains_position(delta.position)?
        {
            return Ok(Some(delta.clone()));
        }
        let Some(changes) = view.read_changes_after(position)? else { return Ok(None) };
        let delta = Arc::new(WholeDelta::new(changes));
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
        let matrices = self.content.matrices.each_ref().map(|delta| select_shard(delta, shard));
        VersionDelta { manifest: self.content.manifest.clone(), matrices }
    }

    fn new(VersionChanges { position, manifest, matrices }: VersionChanges) -> Self {
        let rows = matrices.values().flat_map(|changes| &changes.rows);
        let row_bytes = rows.map(|row| row.old_row.len().max(row.new_row.len())).sum::<usize>();
        let matrices = matrices.map(|changes| compute_delta(changes.metadata_diff, changes.rows));
        Self { byte_count: size_of::<Self>() + row_bytes, position, content: VersionDelta { manifest, matrices } }
    }
}
