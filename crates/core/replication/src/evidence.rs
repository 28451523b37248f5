//! What a signed manifest proves, whoever shows it. No I/O.

use tpir_store::Store;

use crate::Position;

/// The positions for which a source has shown signed manifests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    pub head: Option<Position>,
    pub high_water_mark: Option<Position>,
}

impl From<&Store> for Evidence {
    fn from(store: &Store) -> Self {
        let high_water_mark = store.get_high_water_mark().map(|manifest| Position::from(&manifest));
        Self { head: store.get_position(), high_water_mark }
    }
}

impl Evidence {
    pub fn list_positions(self) -> impl Iterator<Item = Position> {
        self.head.into_iter().chain(self.high_water_mark)
    }

    /// Returns 0 if the source has shown no manifest.
    pub fn get_newest_version(self) -> u64 {
        self.list_positions().map(|position| position.version).max().unwrap_or(0)
    }
}

/// Returns whether `claim` is `head` itself or has a lower version.
pub(crate) fn is_reached(claim: Position, head: Position) -> bool {
    claim.version < head.version || claim == head
}
