//! The highest version that a client has returned, and the operations for which a higher result waits.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tpir_protocol::{decode, encode};

/// A reservation lapses unless it is renewed, so an operation that its owner has stopped polling blocks no other.
const MIN_RESERVATION_DURATION: Duration = Duration::from_millis(250);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// The floor counts as shared or contended for this long after the latest evidence.
const CONTENTION_DURATION: Duration = Duration::from_secs(5);
/// Another client may overtake an operation once before its reservation is exported, and once before it has read that.
const MAX_EXPECTED_OVERTAKING_COUNT: u32 = 2;
/// New lookups keep a version for this multiple of the time that it takes to release and store one.
const VERSION_INTERVAL_FACTOR: u32 = 2;
/// The publisher creates versions no faster.
const MIN_VERSION_INTERVAL: Duration = Duration::from_millis(200);
const MAX_VERSION_INTERVAL: Duration = Duration::from_secs(5);
/// A result waits at most this long for another client's lookups that have no reservation.
const MAX_SHARED_HOLD_DURATION: Duration = Duration::from_secs(15);
/// A client without a successful reply for this long exports nothing, since it may have lost its network.
const MAX_REPLY_AGE: Duration = Duration::from_secs(5);

/// One logical client's version floor. No lookup that shares it returns a lower version. Clones share the value.
#[derive(Clone, Debug, Default)]
pub struct Floor(Arc<Mutex<FloorState>>);

#[derive(Debug, Default)]
struct FloorState {
    version: u64,
    /// The highest version that this client has begun to store.
    stored_version: u64,
    /// Reservations from before this time are exported.
    shared_until: Duration,
    /// Whether another client of the same storage has ever overtaken this one.
    was_overtaken: bool,
    last_reply_at: Duration,
    contended_until: Duration,
    /// See [`Floor::get_version_interval`]. The second value is when it ends.
    version_interval: (Duration, Duration),
    /// The number of unfinished lookups at each version.
    lookup_counts: BTreeMap<u64, usize>,
    /// Oldest first.
    reservations: BTreeMap<u64, ReservationState>,
    next_reservation_id: u64,
    /// Those of the other clients of the same storage, or `None` if the driver does not exchange them.
    imported_reservations: Option<Vec<ReservationState>>,
}

#[derive(Debug, Default)]
struct ReservationState {
    /// The lowest version that the operation may return.
    min_version: u64,
    created_at: Duration,
    lapses_at: Duration,
    /// How often other clients of the same storage have overtaken the operation.
    overtaking_count: u32,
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
pub(crate) struct Reservation {
    floor: Floor,
    id: u64,
    operation_started_at: Duration,
}

impl Floor {
    /// While it runs operations, a driver with shared storage exchanges reservations at this interval.
    pub const EXCHANGE_INTERVAL: Duration = Duration::from_millis(25);
    /// The storage discards an older export, whose process has stopped.
    pub const MAX_EXPORT_AGE: Duration = Duration::from_secs(5);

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

    /// Returns the reservations for the other clients of the same storage, or `None` if they need none. The bytes hold
    /// only ages and versions.
    pub fn export_reservations(&self, now: Duration) -> Option<Vec<u8>> {
        let state = self.0.lock();
        if now >= state.last_reply_at + MAX_REPLY_AGE {
            return None;
        }
        let mut entries = Vec::<(u64, u64)>::new();
        for &ReservationState { min_version, created_at, lapses_at, .. } in state.reservations.values() {
            // An older reservation at a version that is no higher already holds the same results.
            let is_implied = entries.last().is_some_and(|&(_, version)| version <= min_version);
            if created_at < state.shared_until && now < lapses_at && !is_implied {
                entries.push((now.saturating_sub(created_at).as_millis() as u64, min_version));
            }
        }
        // A busy client starts lookups at versions that the others have left. The constant age limits their wait.
        let lowest_version = state.lookup_counts.range(state.version..).next().map(|(&version, _)| version);
        if let Some(version) = lowest_version.filter(|_| state.was_overtaken && now < state.shared_until) {
            entries.push((MAX_SHARED_HOLD_DURATION.as_millis() as u64, version));
        }
        (!entries.is_empty()).then(|| encode(&entries))
    }

    /// Replaces the imported reservations with `exports`, the latest of each other client. It ignores a damaged one:
    /// the order of results rests on the stored floor alone.
    pub fn import_reservations(&self, exports: &[impl AsRef<[u8]>], now: Duration) {
        let entries = exports.iter().filter_map(|bytes| decode::<Vec<(u64, u64)>>(bytes.as_ref()).ok()).flatten();
        let reservations = Vec::from_iter(entries.map(|(age_ms, min_version)| ReservationState {
            min_version,
            created_at: now.saturating_sub(Duration::from_millis(age_ms)),
            lapses_at: now + Self::MAX_EXPORT_AGE,
            overtaking_count: 0,
        }));
        let mut state = self.0.lock();
        if !reservations.is_empty() {
            state.shared_until = now + CONTENTION_DURATION;
        }
        state.imported_reservations = Some(reservations);
    }

    pub(super) fn record_reply(&self, received_at: Duration) {
        let mut state = self.0.lock();
        state.last_reply_at = state.last_reply_at.max(received_at);
    }

    pub(super) fn record_storage(&self, version: u64) {
        let mut state = self.0.lock();
        state.stored_version = state.stored_version.max(version);
    }

    /// Records the `delay` from the moment at which a result was last held until its version was stored.
    pub(super) fn record_return_delay(&self, delay: Duration, now: Duration) {
        let interval = delay.saturating_mul(VERSION_INTERVAL_FACTOR).min(MAX_VERSION_INTERVAL);
        if interval >= self.get_version_interval(now).max(MIN_VERSION_INTERVAL) {
            self.0.lock().version_interval = (interval, now + 2 * interval);
        }
    }

    /// Returns for how long new lookups should use one version. Results return one version at a time, each after an update
    /// of the storage, so their queue grows without bound if versions change faster than that.
    pub(super) fn get_version_interval(&self, now: Duration) -> Duration {
        let state = self.0.lock();
        let (interval, ends_at) = state.version_interval;
        if now < ends_at && !state.lookup_counts.is_empty() { interval } else { Duration::ZERO }
    }

    /// Records that the floor has passed the version of an operation that has `reservation`. Returns whether another
    /// client of the same storage has raised it, and can read reservations.
    pub(super) fn record_overtaking(&self, reservation: Option<&Reservation>, now: Duration) -> bool {
        let state = &mut *self.0.lock();
        if state.version <= state.stored_version {
            return false;
        }
        (state.shared_until, state.was_overtaken) = (now + CONTENTION_DURATION, true);
        let entry = reservation.and_then(|reservation| state.reservations.get_mut(&reservation.id));
        let is_ignored = entry.is_some_and(|entry| {
            entry.overtaking_count += 1;
            entry.overtaking_count > MAX_EXPECTED_OVERTAKING_COUNT
        });
        if is_ignored || state.imported_reservations.is_none() {
            state.contended_until = now + CONTENTION_DURATION;
        }
        now >= state.contended_until
    }

    /// Returns whether a client that reads no reservations, such as one of release 0.3.0, has recently overtaken an
    /// operation. It would overtake every result that waits for a reservation, or for a lengthened deadline.
    pub fn is_contended(&self, now: Duration) -> bool {
        now < self.0.lock().contended_until
    }

    pub(crate) fn create_reservation(&self, operation_started_at: Duration, now: Duration) -> Reservation {
        let mut state = self.0.lock();
        let id = state.next_reservation_id;
        state.next_reservation_id += 1;
        let lapses_at = now + MIN_RESERVATION_DURATION;
        state.reservations.insert(id, ReservationState { created_at: now, lapses_at, ..ReservationState::default() });
        Reservation { floor: self.clone(), id, operation_started_at }
    }

    pub(super) fn get_next_reservation_id(&self) -> u64 {
        self.0.lock().next_reservation_id
    }

    /// Returns whether raising the floor to `version` would overtake a reservation with an id below `end_id`, or an
    /// imported one from before `verified_at`.
    pub(super) fn would_overtake_reservation(
        &self,
        version: u64,
        end_id: u64,
        verified_at: Duration,
        now: Duration,
    ) -> bool {
        let state = self.0.lock();
        let local =
            state.reservations.range(..end_id).map(|(_, entry)| entry).take_while(|_| now >= state.contended_until);
        let imported = state.imported_reservations.iter().flatten().filter(|entry| entry.created_at <= verified_at);
        state.version < version
            && local.chain(imported).any(|entry| entry.min_version < version && now < entry.lapses_at)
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
        if let Some(entry) = self.floor.0.lock().reservations.get_mut(&self.id) {
            entry.min_version = min_version;
            // The duration grows with the age, until it outlasts a slow device's decoding.
            entry.lapses_at = now + MIN_RESERVATION_DURATION + now.saturating_sub(self.operation_started_at) / 2;
        }
        now + RENEWAL_INTERVAL
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.floor.0.lock().reservations.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_without_replies_exports_no_reservation() {
        let floor = Floor::new(1);
        floor.record_overtaking(None, Duration::ZERO);
        let reservation = floor.create_reservation(Duration::ZERO, Duration::ZERO);
        reservation.renew(0, MAX_REPLY_AGE);
        assert_eq!(floor.export_reservations(MAX_REPLY_AGE), None);
        floor.record_reply(MAX_REPLY_AGE);
        assert!(floor.export_reservations(MAX_REPLY_AGE).is_some());
    }
}
