//! The steps before a relayed attempt: the view, the root document, the version, the metadata and the keys.

use std::sync::Arc;
use std::time::Duration;

use tpir_pir::OperatorSet;
use tpir_protocol::relay::View;
use tpir_table::MatrixId;

use super::{Interruption, RelayProgress, RelayedFetch};
use crate::RefusalReason;
use crate::sans_io::lookup::{Lookup, RowRequirements};
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::relayed::attempt::{AttemptPlan, RelayedAttempt};
use crate::sans_io::relayed::downloads::{Obstacle, compute_min_view_time};
use crate::sans_io::relayed::offer::Offer;
use crate::sans_io::relayed::relays::{Download, FailureCause};
use crate::sans_io::session::SessionState;

/// A relay is silent if a download gets no byte for this long. A later reply restores it.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces [`SILENCE_TIMEOUT`] for the last relay, because on a link that is merely slow the direct path is slower.
const LAST_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A link that has brought another relay's view within this time is not merely slow.
const FAST_LATENCY: Duration = Duration::from_millis(250);
/// How long views may lack five operators. The announcements disagree briefly after each root document.
const NO_QUORUM_TIMEOUT: Duration = Duration::from_millis(300);
/// How long views may lack a version that is new enough. It exceeds the time for which a cache may keep a view.
const LAG_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_VIEW_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_VIEW_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A client that keeps making lookups has the view included in a reply this often.
const VIEW_REFRESH_INTERVAL: Duration = Duration::from_millis(100);

enum Preparation {
    Attempt(Box<AttemptPlan>),
    /// The public page of a search, whose later queries show that its version is fresh.
    PublicPage(Snapshot),
}

impl RelayedFetch {
    pub(super) fn start_attempt(
        &mut self,
        lookups: &mut [&mut Lookup],
        requirements: &RowRequirements,
        now: Duration,
    ) -> Result<(), Interruption> {
        if requirements.pinned_manifest.as_ref().is_some_and(|pinned| pinned.version < requirements.min_version) {
            return Err(Interruption::Refuse(RefusalReason::NoCommonVersion { min_version: requirements.min_version }));
        }
        let (session, (relay_index, mut progress)) =
            (self.session.clone(), self.relay.take().expect("a relay is selected"));
        let mut state = session.lock();
        let preparation = self.prepare_attempt(&mut state, relay_index, &mut progress, requirements, now);
        let preparation = preparation.map_err(|obstacle| match obstacle {
            Obstacle::Downloads(downloads) => {
                self.await_downloads(&mut state, relay_index, &downloads, requirements, now)
            }
            Obstacle::UnusableView(cause) => {
                lookups.iter_mut().for_each(|lookup| lookup.record_relayed_lag(cause == FailureCause::BelowFloor));
                await_next_view(&mut progress, cause, requirements, state.get_relays().allows_direct_path, now)
            }
            Obstacle::Invalid => Interruption::RelayFailed(FailureCause::Invalid),
            Obstacle::PinExpired => Interruption::Refuse(requirements.select_expiry_refusal(now)),
        });
        drop(state);
        progress.unusable_view.take_if(|_| preparation.is_ok());
        self.relay = Some((relay_index, progress));
        match preparation? {
            Preparation::PublicPage(snapshot) => {
                lookups.iter_mut().for_each(|lookup| {
                    lookup.accept_relayed_row(&snapshot, OperatorSet::default(), Duration::ZERO, now)
                });
            }
            Preparation::Attempt(plan) => {
                let started = RelayedAttempt::start(&session, *plan, lookups, &mut self.rng, now);
                let (attempt, exchanges) = started.ok_or(Interruption::RelayFailed(FailureCause::Invalid))?;
                self.attempt = Some(attempt);
                self.outbox.extend(exchanges);
            }
        }
        Ok(())
    }

    fn prepare_attempt(
        &mut self,
        state: &mut SessionState,
        relay_index: usize,
        progress: &mut RelayProgress,
        requirements: &RowRequirements,
        now: Duration,
    ) -> Result<Preparation, Obstacle> {
        let matrix = requirements.matrix;
        let min_view_time = *progress.min_view_time.get_or_insert(compute_min_view_time(matrix, self.is_prepared, now));
        let view = state.load_view(relay_index, matrix, min_view_time)?;
        let offer = self.choose_offer(state, &view, progress, requirements)?;
        let (snapshot, keys_part, incomplete_offer) = match state.load_offer(&view, &offer, matrix) {
            Ok((snapshot, keys_part)) => (snapshot, keys_part, None),
            Err(obstacle) => {
                let loaded = state.load_offer_without_dictionary(relay_index, &view, &offer, matrix, &obstacle);
                let Some((snapshot, keys_part)) = loaded else {
                    self.seal_query_prefix(state, relay_index, &offer);
                    return Err(obstacle);
                };
                (snapshot, keys_part, Some(offer.clone()))
            }
        };
        state.get_relays().remember_offer(&offer);
        if requirements.is_public_page && self.is_search {
            return Ok(Preparation::PublicPage(snapshot));
        }
        let prefix = self.consume_query_prefix(state, (&view, &keys_part), &offer, matrix);
        let keys = match &prefix {
            Some(prefix) => Some(prefix.keys.clone()),
            None => progress.retries.choose_members(state, (&view, &keys_part), &offer, &mut self.rng),
        };
        let keys = keys.ok_or(Obstacle::UnusableView(FailureCause::NoQuorum))?;
        // A first lookup of a record is often a reader's only one, whereas a search is followed by a lookup.
        let requested_at = &mut state.get_relays().view_requested_at;
        let needs_view = requested_at.map_or(matrix == MatrixId::Index, |time| now >= time + VIEW_REFRESH_INTERVAL);
        *requested_at = requested_at.filter(|_| !needs_view).or(Some(now));
        let (id, trust_revision, is_full) =
            (state.allocate_round_id(), state.trust_revision, progress.retries.needs_full_query());
        Ok(Preparation::Attempt(Box::new(AttemptPlan {
            id,
            relay_index,
            trust_revision,
            snapshot,
            incomplete_offer,
            keys,
            is_full,
            needs_view: needs_view && prefix.is_none(),
            prefix,
        })))
    }

    fn choose_offer(
        &mut self,
        state: &mut SessionState,
        view: &Arc<View>,
        progress: &mut RelayProgress,
        requirements: &RowRequirements,
    ) -> Result<Offer, Obstacle> {
        if let Some(pinned) = &requirements.pinned_manifest {
            let offer =
                state.get_relays().recent_offers.iter().find(|offer| offer.manifest.hash() == pinned.hash()).cloned();
            return offer.filter(|_| state.verifier.is_trusted(pinned)).ok_or(Obstacle::PinExpired);
        }
        let offer = progress.retries.choose_offer(
            state,
            view,
            (requirements.min_version, requirements.renewal_count),
            &mut self.rng,
        );
        offer.ok_or_else(|| {
            let has_older_offer = state.iterate_offers(view, 0).next().is_some();
            Obstacle::UnusableView(if has_older_offer { FailureCause::BelowFloor } else { FailureCause::NoQuorum })
        })
    }

    /// Starts those of `downloads` that no concurrent operation has started.
    pub(super) fn await_downloads(
        &mut self,
        state: &mut SessionState,
        relay_index: usize,
        downloads: &[Download],
        requirements: &RowRequirements,
        now: Duration,
    ) -> Interruption {
        let (relays, mut started_at, mut is_shared) = (state.get_relays(), now, false);
        for &download in downloads {
            match relays.relays[relay_index].downloads.iter().find(|(outstanding, _)| *outstanding == download) {
                Some(&(_, time)) => (started_at, is_shared) = (started_at.min(time), true),
                None => self.start_download(relays, relay_index, download, requirements, now),
            }
        }
        let (relay, is_last) = (&relays.relays[relay_index], relays.count_working_relays() == 1);
        let is_link_fast = relays.relays.iter().enumerate().any(|(index, other)| {
            index != relay_index
                && other.view.is_some()
                && (Duration::from_nanos(1)..FAST_LATENCY).contains(&other.latency)
        });
        let timeout = if is_last && !is_link_fast { LAST_SILENCE_TIMEOUT } else { SILENCE_TIMEOUT };
        let silent_at = started_at.max(relay.progress_at) + timeout.max(2 * relay.latency) + self.silence_allowance;
        if now >= silent_at {
            return Interruption::RelayFailed(FailureCause::Silent);
        }
        // Another operation's download causes no event for this one.
        let awaits_other_operation = is_shared && self.download_count < relay.downloads.len();
        Interruption::WaitUntil(if awaits_other_operation {
            requirements.recheck_time.min(silent_at)
        } else {
            silent_at
        })
    }
}

/// Polls for a usable view, at growing intervals, until the timeout of `cause`.
fn await_next_view(
    progress: &mut RelayProgress,
    cause: FailureCause,
    requirements: &RowRequirements,
    allows_direct_path: bool,
    now: Duration,
) -> Interruption {
    let (since, due_at) = progress.unusable_view.get_or_insert((now, now));
    let waited = now.saturating_sub(*since);
    let gives_up_at = *since + if cause == FailureCause::BelowFloor { LAG_TIMEOUT } else { NO_QUORUM_TIMEOUT };
    if now >= gives_up_at {
        // The version that the caller asks for may not exist yet, which is no fault of the relay.
        let awaits_new_version = cause == FailureCause::BelowFloor && requirements.min_version > requirements.floor;
        match (awaits_new_version, allows_direct_path) {
            (false, _) => return Interruption::RelayFailed(cause),
            (true, true) => return Interruption::GoDirect,
            (true, false) => {}
        }
    }
    if now < *due_at {
        return Interruption::WaitUntil(if now < gives_up_at { gives_up_at.min(*due_at) } else { *due_at });
    }
    *due_at = now + (waited / 4).clamp(MIN_VIEW_POLL_INTERVAL, MAX_VIEW_POLL_INTERVAL);
    progress.min_view_time = Some(now + Duration::from_nanos(1));
    Interruption::WaitUntil(now)
}
