//! The highest version that a client has returned, and the operations for which a higher result waits.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tpir_pir::{OPERATOR_COUNT, OperatorId, QUORUM_SIZE};
use tpir_protocol::{decode, encode};
use tpir_table::VerifiedManifest;

/// A reservation lapses unless it is renewed, so an operation that its owner has stopped polling blocks no other.
const MIN_RESERVATION_DURATION: Duration = Duration::from_millis(250);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
/// The floor counts as shared or contended for this long after the latest evidence.
const CONTENTION_DURATION: Duration = Duration::from_secs(5);
/// Another client may overtake an operation once before its reservation is exported, and once before it has read that.
const MAX_EXPECTED_OVERTAKING_COUNT: u32 = 2;
/// The publisher creates versions no faster, so a shorter wait builds no queue of results.
const MIN_VERSION_INTERVAL: Duration = Duration::from_millis(200);
const MAX_KEPT_VERSION_AGE: Duration = Duration::from_secs(5);
/// A queued result lapses if its poll is overdue by this long plus twice the duration of the storage's latest update.
const MAX_POLL_DELAY: Duration = Duration::from_secs(1);
/// A result waits at most this long for another client's lookups that have no reservation.
const MAX_SHARED_HOLD_DURATION: Duration = Duration::from_secs(15);
/// A client exports nothing unless five operators have replied successfully within this time, since no operation could end.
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
    /// Each operator's latest successful reply.
    reply_times: [Option<Duration>; OPERATOR_COUNT],
    contended_until: Duration,
    /// The duration of the latest update that raised the stored floor.
    storage_delay: Duration,
    /// Each [`QueuedResult`], by its version and id.
    results: BTreeMap<(u64, u64), ResultState>,
    next_result_id: u64,
    /// The highest version of a result that has stopped waiting for unverified operations.
    released_version: u64,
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
    /// Whether five operators have failed to serve a version for the operation.
    awaits_lagging_operator: bool,
}

#[derive(Debug)]
struct ResultState {
    manifest: VerifiedManifest,
    verified_at: Duration,
    lapses_at: Duration,
}

/// A verified result that has not returned. Results return in order of version, so that none has to repeat its query.
pub(super) struct QueuedResult {
    floor: Floor,
    version: u64,
    id: u64,
    /// Present after [`Self::release`]. The result waits only for those with lower ids.
    end_result_id: Option<u64>,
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
        if state.reply_times.iter().flatten().filter(|&&time| now < time + MAX_REPLY_AGE).count() < QUORUM_SIZE {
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
            ..ReservationState::default()
        }));
        let mut state = self.0.lock();
        if !reservations.is_empty() {
            state.shared_until = now + CONTENTION_DURATION;
        }
        state.imported_reservations = Some(reservations);
    }

    pub(super) fn record_reply(&self, operator: OperatorId, received_at: Duration) {
        let reply_time = &mut self.0.lock().reply_times[operator.index()];
        *reply_time = Some(received_at).max(*reply_time);
    }

    /// Records that this client begins to store `version`, and returns whether it is the first to raise the floor that far.
    pub(super) fn record_storage(&self, version: u64) -> bool {
        let mut state = self.0.lock();
        let is_first = version > state.stored_version.max(state.version);
        state.stored_version = state.stored_version.max(version);
        is_first
    }

    pub(super) fn record_storage_delay(&self, delay: Duration) {
        self.0.lock().storage_delay = delay;
    }

    pub(super) fn queue_result(&self, manifest: VerifiedManifest, verified_at: Duration) -> QueuedResult {
        let mut state = self.0.lock();
        let (version, id) = (manifest.version, state.next_result_id);
        state.next_result_id += 1;
        state.results.insert((version, id), ResultState { manifest, verified_at, lapses_at: Duration::ZERO });
        QueuedResult { floor: self.clone(), version, id, end_result_id: None }
    }

    /// While results wait to raise the floor, returns the highest of their versions, for new operations to use. Each version
    /// needs its own update of the storage, so the queue would grow without bound if versions changed faster than that.
    pub(super) fn find_kept_version(&self, now: Duration) -> Option<VerifiedManifest> {
        let state = self.0.lock();
        let iterate_results = |min_version| {
            state.results.range((min_version, 0)..).map(|(_, result)| result).filter(|result| now < result.lapses_at)
        };
        let mut results = iterate_results(state.version.checked_add(1)?);
        let first_highest = iterate_results(results.clone().next_back()?.manifest.version).next()?;
        let has_queue = results.any(|result| now >= result.verified_at + MIN_VERSION_INTERVAL);
        (has_queue && now < first_highest.verified_at + MAX_KEPT_VERSION_AGE).then(|| first_highest.manifest.clone())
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
        state.version < version && local.chain(imported).any(|entry| entry.is_below(version, now))
    }

    /// Like [`Self::would_overtake_reservation`], for only this client's lookups that wait for a lagging operator.
    pub(super) fn would_overtake_lagging_lookup(&self, version: u64, end_id: u64, now: Duration) -> bool {
        let state = self.0.lock();
        let is_overtaken = |entry: &ReservationState| entry.awaits_lagging_operator && entry.is_below(version, now);
        state.version < version
            && now >= state.contended_until
            && state.reservations.range(..end_id).any(|(_, entry)| is_overtaken(entry))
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

impl ReservationState {
    fn is_below(&self, version: u64, now: Duration) -> bool {
        self.min_version < version && now < self.lapses_at
    }
}

impl QueuedResult {
    /// Keeps the result in the queue until some time after `poll_time`, when its next poll is due.
    pub(super) fn renew(&self, poll_time: Duration) {
        let state = &mut *self.floor.0.lock();
        let lapses_at = poll_time + MAX_POLL_DELAY + 2 * state.storage_delay;
        state.results.entry((self.version, self.id)).and_modify(|result| result.lapses_at = lapses_at);
    }

    /// Returns whether this result or one at the same or a higher version has been released. To wait for an unverified
    /// operation would then not save it, and only get this result overtaken too.
    pub(super) fn is_version_released(&self) -> bool {
        self.version <= self.floor.0.lock().released_version
    }

    /// Releases every result up to this version. Returns whether those at lower versions have returned.
    pub(super) fn release(&mut self, now: Duration) -> bool {
        let state = &mut *self.floor.0.lock();
        state.released_version = state.released_version.max(self.version);
        let end_id = *self.end_result_id.get_or_insert(state.next_result_id);
        let mut lower_results = state.results.range((state.version.min(self.version), 0)..(self.version, 0));
        lower_results.all(|(&(_, id), result)| id >= end_id || now >= result.lapses_at)
    }
}

impl Drop for QueuedResult {
    fn drop(&mut self) {
        self.floor.0.lock().results.remove(&(self.version, self.id));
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
    pub(super) fn record_version_failure(&self) {
        self.floor.0.lock().reservations.entry(self.id).and_modify(|entry| entry.awaits_lagging_operator = true);
    }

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
    fn client_without_five_replies_exports_no_reservation() {
        let floor = Floor::new(1);
        floor.record_overtaking(None, Duration::ZERO);
        let reservation = floor.create_reservation(Duration::ZERO, Duration::ZERO);
        reservation.renew(0, MAX_REPLY_AGE);
        OperatorId::all().for_each(|operator| floor.record_reply(operator, Duration::ZERO));
        for operator in OperatorId::all().take(QUORUM_SIZE) {
            assert_eq!(floor.export_reservations(MAX_REPLY_AGE), None);
            floor.record_reply(operator, MAX_REPLY_AGE);
        }
        assert!(floor.export_reservations(MAX_REPLY_AGE).is_some());
    }
}
