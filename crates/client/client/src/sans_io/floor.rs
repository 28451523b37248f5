//! The highest version that a client has returned, and the operations for which a higher result waits.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// A reservation lapses unless it is renewed, so an operation that its owner has stopped polling blocks no other.
const MIN_RESERVATION_DURATION: Duration = Duration::from_millis(250);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// The floor counts as contended for this long after another client of its storage has overtaken a lookup.
const CONTENTION_DURATION: Duration = Duration::from_secs(5);

/// One logical client's version floor. No lookup that shares it returns a lower version. Clones share the value.
#[derive(Clone, Debug, Default)]
pub struct Floor(Arc<Mutex<FloorState>>);

#[derive(Debug, Default)]
struct FloorState {
    version: u64,
    /// Excludes the versions that only other clients of the same storage have returned.
    returned_version: u64,
    /// The highest version that this client has begun to store.
    stored_version: u64,
    contended_until: Duration,
    /// The number of unfinished lookups at each version.
    lookup_counts: BTreeMap<u64, usize>,
    /// The lowest version that each reserving operation may return, and when its reservation lapses. Oldest first.
    reservations: BTreeMap<u64, (u64, Duration)>,
    next_reservation_id: u64,
}

/// Marks one lookup as in progress at a version until it is dropped.
pub(crate) struct Registration {
    floor: Floor,
    version: u64,
}

/// Keeps results that verify from now on from overtaking one operation, until it is dropped.
///
/// The operation then needs only a version that verified before this moment, which every honest operator serves once
/// its lag has passed, however often liars answer other lookups at newer versions.
pub(super) struct Reservation {
    floor: Floor,
    id: u64,
    created_at: Duration,
}

impl Floor {
    pub fn new(version: u64) -> Self {
        Self(Arc::new(Mutex::new(FloorState { version, ..FloorState::default() })))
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

    /// Like [`Self::raise`], for a result that this client is about to return.
    pub(super) fn record_return(&self, version: u64) -> u64 {
        let mut state = self.0.lock();
        (state.version, state.returned_version) = (state.version.max(version), state.returned_version.max(version));
        state.version
    }

    pub(super) fn record_storage(&self, version: u64) {
        let mut state = self.0.lock();
        state.stored_version = state.stored_version.max(version);
    }

    /// Records that the floor has passed the version of a lookup.
    pub(super) fn record_overtaking(&self, now: Duration) {
        let mut state = self.0.lock();
        if state.version > state.stored_version {
            state.contended_until = now + CONTENTION_DURATION;
        }
    }

    /// Returns whether another client of the same storage has recently overtaken a lookup. That client waits for no
    /// reservation, so it would overtake every result that waits for one, or for a lengthened deadline.
    pub fn is_contended(&self, now: Duration) -> bool {
        now < self.0.lock().contended_until
    }

    pub(super) fn get_returned_version(&self) -> u64 {
        self.0.lock().returned_version
    }

    pub(super) fn create_reservation(&self, now: Duration) -> Reservation {
        let mut state = self.0.lock();
        let id = state.next_reservation_id;
        state.next_reservation_id += 1;
        state.reservations.insert(id, (0, now + MIN_RESERVATION_DURATION));
        Reservation { floor: self.clone(), id, created_at: now }
    }

    pub(super) fn get_next_reservation_id(&self) -> u64 {
        self.0.lock().next_reservation_id
    }

    /// Returns whether raising the floor to `version` would overtake a reservation with an id below `end_id`.
    pub(super) fn would_overtake_reservation(&self, version: u64, end_id: u64, now: Duration) -> bool {
        let state = self.0.lock();
        let mut reservations = state.reservations.range(..end_id).map(|(_, reservation)| reservation);
        now >= state.contended_until
            && state.version < version
            && reservations.any(|&(reserved, lapses_at)| reserved < version && now < lapses_at)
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

impl Reservation {
    /// The operation will return `min_version` or a higher one. Returns the time at which to renew again.
    pub(super) fn renew(&self, min_version: u64, now: Duration) -> Duration {
        // The duration grows with the age, until it outlasts a slow device's decoding.
        let lapses_at = now + MIN_RESERVATION_DURATION + now.saturating_sub(self.created_at) / 2;
        self.floor.0.lock().reservations.insert(self.id, (min_version, lapses_at));
        now + RENEWAL_INTERVAL
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.floor.0.lock().reservations.remove(&self.id);
    }
}
