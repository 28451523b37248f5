//! The highest version that a client has returned.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use parking_lot::Mutex;

/// One logical client's version floor. No lookup that shares it returns a lower version. Clones share the value.
#[derive(Clone, Debug, Default)]
pub struct Floor(Arc<Mutex<FloorState>>);

#[derive(Debug, Default)]
struct FloorState {
    version: u64,
    /// The number of unfinished lookups at each version.
    lookup_counts: BTreeMap<u64, usize>,
}

/// Marks one lookup as in progress at a version until it is dropped.
pub(crate) struct Registration {
    floor: Floor,
    version: u64,
}

impl Floor {
    pub fn new(version: u64) -> Self {
        Self(Arc::new(Mutex::new(FloorState { version, lookup_counts: BTreeMap::new() })))
    }

    pub fn get(&self) -> u64 {
        self.0.lock().version
    }

    /// Raises the floor to at least `version` and returns the resulting floor.
    pub fn raise(&self, version: u64) -> u64 {
        let mut state = self.0.lock();
        state.version = state.version.max(version);
        state.version
    }

    pub(crate) fn register_lookup(&self, version: u64) -> Registration {
        *self.0.lock().lookup_counts.entry(version).or_default() += 1;
        Registration { floor: self.clone(), version }
    }

    /// Returns whether raising the floor to `version` would force a lookup in progress to repeat.
    pub(super) fn would_overtake_lookup(&self, version: u64) -> bool {
        let state = self.0.lock();
        state.version < version && state.lookup_counts.range(state.version..version).next().is_some()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        if let Entry::Occupied(mut entry) = self.floor.0.lock().lookup_counts.entry(self.version) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}
