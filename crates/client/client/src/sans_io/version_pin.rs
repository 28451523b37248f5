//! One version for a group of lookups.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tpir_pir::OPERATOR_COUNT;
use tpir_table::VerifiedManifest;

use super::version_choice::Candidates;
use crate::RefusalReason;

/// A group may restart this often even after its timeout, so that it can try every operator's candidate version.
const MIN_RENEWAL_COUNT: u32 = OPERATOR_COUNT as u32;

/// Makes the lookups that share it read one version: the version of the first of them to verify. Clones share it.
///
/// When operators stop serving that version, a lookup is refused with [`RefusalReason::VersionExpired`], whatever its
/// key. The driver then waits for the group's other lookups, discards all their rows and repeats the group with
/// [`Self::renew`]. A group that keeps expiring is eventually refused with [`RefusalReason::TimedOut`].
///
/// The version is at or above the floor at the group's start. A search and `Client::read_at_one_version` also restart if
/// the floor has passed it at their end.
#[derive(Clone, Default)]
pub struct VersionPin(Arc<Mutex<PinState>>);

#[derive(Clone, Default)]
struct PinState {
    started_at: Option<Duration>,
    /// Later values of the floor do not apply. Liars could otherwise raise it, through the group's own first lookup,
    /// to one version after another that too few honest operators serve.
    initial_floor: Option<u64>,
    /// The pinned version, and the highest latency of an attempt that verified at it.
    pinned: Option<(VerifiedManifest, Duration)>,
    candidates: Candidates,
    /// Overloaded servers then shed the whole group or none of it.
    priority: Option<u8>,
    renewal_count: u32,
    /// The highest version that the group has given up.
    abandoned_version: Option<u64>,
}

impl VersionPin {
    /// Returns the pin for the repetition of this group. It prefers versions that the group has not tried.
    #[must_use]
    pub fn renew(&self) -> Self {
        let mut state = self.0.lock().clone();
        if let Some((manifest, _)) = state.pinned.take() {
            state.candidates.reject_version(&manifest);
            state.abandoned_version = state.abandoned_version.max(Some(manifest.version));
        }
        state.renewal_count += 1;
        Self(Arc::new(Mutex::new(state)))
    }

    /// Like [`Self::renew`], for a group that must also reach `min_version`.
    pub(crate) fn renew_above(&self, min_version: u64) -> Self {
        let pin = self.renew();
        let mut state = pin.0.lock();
        state.initial_floor = state.initial_floor.max(Some(min_version));
        drop(state);
        pin
    }

    /// Adds a lookup that starts at `now`, and returns its candidate versions and the group's priority.
    pub(super) fn add_lookup(&self, priority: u8, now: Duration) -> (Candidates, u8) {
        let mut state = self.0.lock();
        state.started_at.get_or_insert(now);
        (state.candidates.clone(), *state.priority.get_or_insert(priority))
    }

    pub(super) fn get_renewal_count(&self) -> u32 {
        self.0.lock().renewal_count
    }

    pub(super) fn is_renewed(&self) -> bool {
        self.get_renewal_count() > 0
    }

    /// Returns whether the group has given up a version that `floor` has not passed.
    pub(super) fn has_expired_since(&self, floor: u64) -> bool {
        self.0.lock().abandoned_version >= Some(floor)
    }

    pub(super) fn has_floor(&self) -> bool {
        self.0.lock().initial_floor.is_some()
    }

    /// Returns the `floor` of the first call.
    pub(super) fn get_or_insert_floor(&self, floor: u64) -> u64 {
        *self.0.lock().initial_floor.get_or_insert(floor)
    }

    pub(super) fn get_manifest(&self) -> Option<VerifiedManifest> {
        self.0.lock().pinned.as_ref().map(|(manifest, _)| manifest.clone())
    }

    /// Pins `manifest`, at which a lookup succeeded after `latency`. Returns `false` if another version is pinned.
    pub(super) fn try_pin(&self, manifest: &VerifiedManifest, latency: Duration, candidates: &Candidates) -> bool {
        let state = &mut *self.0.lock();
        let (pinned, max_latency) = state.pinned.get_or_insert_with(|| {
            state.candidates = candidates.clone();
            (manifest.clone(), latency)
        });
        *max_latency = latency.max(*max_latency);
        pinned.hash() == manifest.hash()
    }

    /// If `version` is pinned, returns how long an attempt awaits outstanding replies once an operator has refused it.
    ///
    /// Either the refusal is honest and liars withhold those replies, or it is false and honest operators are slow.
    /// The timeout doubles with each renewal, so the group completes in both cases.
    pub(super) fn compute_expiry_timeout(&self, version: u64, stall_timeout: Duration) -> Option<Duration> {
        let state = self.0.lock();
        let (_, latency) = state.pinned.as_ref().filter(|(manifest, _)| manifest.version == version)?;
        Some(stall_timeout.max(2 * *latency).saturating_mul(1 << state.renewal_count.min(MIN_RENEWAL_COUNT)))
    }

    /// Returns the refusal of a lookup with `timeout` that has found the pinned version expired.
    pub(super) fn select_expiry_refusal(&self, timeout: Duration, now: Duration) -> RefusalReason {
        let state = self.0.lock();
        let age = now.saturating_sub(state.started_at.unwrap_or(now));
        let may_renew = state.renewal_count < MIN_RENEWAL_COUNT || age < timeout;
        if may_renew { RefusalReason::VersionExpired } else { RefusalReason::TimedOut }
    }
}
