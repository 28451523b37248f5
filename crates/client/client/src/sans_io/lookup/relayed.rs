//! The interface through which the relayed path gives a lookup its row. The lookup then orders its result as any other.

use std::time::Duration;

use tpir_pir::{OperatorSet, Quorum};
use tpir_table::{MatrixId, VerifiedManifest};

use super::{Lookup, Phase};
use crate::RefusalReason;
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::secret_query::{SecretQuery, Sharing};
use crate::sans_io::version_pin::VersionPin;

/// All that the relayed path knows about a lookup. None of it depends on the key beyond its class.
pub(in crate::sans_io) struct RowRequirements {
    pub matrix: MatrixId,
    pub is_public_page: bool,
    /// At least `floor`, unless the lookup is pinned.
    pub min_version: u64,
    pub floor: u64,
    pub pinned_manifest: Option<VerifiedManifest>,
    /// The number of times that the lookup's pinned group has restarted.
    pub renewal_count: u32,
    pub timeout: Duration,
    /// When to poll again while waiting for another lookup.
    pub recheck_time: Duration,
    pin: Option<VersionPin>,
}

impl RowRequirements {
    /// Returns the refusal for a pinned version that has expired.
    pub fn select_expiry_refusal(&self, now: Duration) -> RefusalReason {
        self.pin.as_ref().map_or(RefusalReason::TimedOut, |pin| pin.select_expiry_refusal(self.timeout, now))
    }
}

impl Lookup {
    /// A relayed lookup sends nothing itself. It waits whenever it needs a row.
    pub(in crate::sans_io) fn set_relayed(&mut self, is_relayed: bool) {
        self.is_relayed = is_relayed;
    }

    pub(in crate::sans_io) fn is_awaiting_relay(&self) -> bool {
        self.is_relayed && matches!(self.phase, Phase::ChoosingVersion)
    }

    pub(in crate::sans_io) fn describe_requirements(&self, now: Duration) -> RowRequirements {
        RowRequirements {
            matrix: self.matrix,
            is_public_page: self.is_public_page,
            min_version: self.get_min_version(),
            floor: self.floor.get(),
            pinned_manifest: self.pin.as_ref().and_then(VersionPin::get_manifest),
            renewal_count: self.pin.as_ref().map_or(0, VersionPin::get_renewal_count),
            timeout: self.get_timeout(),
            recheck_time: self.compute_recheck_time(now),
            pin: self.pin.clone(),
        }
    }

    /// Draws new masks for `quorum`, or else the shares of a full query.
    pub(in crate::sans_io) fn start_relayed_attempt(&mut self, snapshot: &Snapshot, quorum: Option<Quorum>) -> Sharing {
        self.record_relayed_attempt(snapshot);
        self.query.create_sharing(snapshot, quorum, &mut self.rng)
    }

    pub(in crate::sans_io) fn record_relayed_attempt(&mut self, snapshot: &Snapshot) {
        self.register_version(snapshot.manifest.version);
        (self.attempt_count, self.lacks_common_version) = (self.attempt_count + 1, false);
    }

    pub(in crate::sans_io) fn get_query(&mut self) -> &mut SecretQuery {
        &mut self.query
    }

    /// Call this after the answers of `operators` have verified at `snapshot`, or for the public page of a search.
    pub(in crate::sans_io) fn accept_relayed_row(
        &mut self,
        snapshot: &Snapshot,
        operators: OperatorSet,
        latency: Duration,
        now: Duration,
    ) {
        operators.iter().for_each(|operator| self.floor.record_reply(operator, now));
        if self.is_public_page {
            self.query.accept_public_page(snapshot);
        }
        self.phase = self.accept_content(snapshot.manifest.clone(), latency, now);
    }

    pub(in crate::sans_io) fn record_relayed_overtaking(&mut self, now: Duration) {
        self.registration = None;
        self.record_overtaking(now);
    }

    /// Records whether the relay's versions are too old, which a timeout then gives as its reason.
    pub(in crate::sans_io) fn record_relayed_lag(&mut self, is_lagging: bool) {
        self.lacks_common_version = is_lagging;
    }

    /// `retry_delay` is the time for which the relays accept no request.
    pub(in crate::sans_io) fn refuse_relayed(&mut self, reason: RefusalReason, retry_delay: Duration) {
        (self.phase, self.relay_retry_delay) = (Phase::Refused(reason), retry_delay);
    }
}
