//! The steps before a relayed attempt: the view, the root document, the version, the metadata and the keys.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tpir_pir::OperatorSet;
use tpir_protocol::relay::View;
use tpir_table::MatrixId;

use super::failover::compute_min_relay_time;
use super::silence::MIN_REQUEST_TIMEOUT;
use super::{Interruption, RelayProgress, RelayedFetch};
use crate::RefusalReason;
use crate::sans_io::lookup::{Lookup, RowRequirements};
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::relayed::attempt::{AttemptPlan, RelayedAttempt};
use crate::sans_io::relayed::downloads::{Obstacle, compute_min_view_time};
use crate::sans_io::relayed::offer::Offer;
use crate::sans_io::relayed::relays::{Download, FailureCause, Relays};
use crate::sans_io::relayed::request_status::{RequestOutcome, RequestStatus};
use crate::sans_io::session::SessionState;

/// A relay has failed once it has lacked this many parts that its own views name.
const MAX_MISSING_PART_COUNT: u32 = 8;
/// How long views may lack five operators. The announcements disagree briefly after each root document.
const NO_QUORUM_TIMEOUT: Duration = Duration::from_millis(300);
/// How long views may lack a version that is new enough. It exceeds the time for which a cache may keep a view.
const LAG_TIMEOUT: Duration = Duration::from_millis(1500);
/// After this many relays have failed an operation, the others get only the time for a new view.
const MAX_AWAITED_RELAY_COUNT: usize = 2;
const MIN_VIEW_POLL_INTERVAL: Duration = Duration::from_millis(25);
const MAX_VIEW_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A client that keeps making lookups has the view included in a reply this often.
const VIEW_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// No query is sent while earlier ones may occupy the uplink for longer. It is well below a request's idle timeout.
const MAX_UPLINK_QUEUE_TIME: Duration = Duration::from_secs(3);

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
            let reason = RefusalReason::NoCommonVersion { min_version: requirements.min_version };
            return Err(Interruption::Refuse(reason, Duration::ZERO));
        }
        let session = self.session.clone();
        let mut state = session.lock();
        let relay_index = self.select_relay(state.get_relays(), requirements, now)?;
        self.check_downloads()?;
        self.await_uplink(state.get_relays(), relay_index, requirements, now)?;
        let mut progress = mem::take(&mut self.progress);
        let preparation = self.prepare_attempt(&mut state, relay_index, &mut progress, requirements, now);
        self.progress = progress;
        let preparation = preparation.map_err(|obstacle| match obstacle {
            Obstacle::Downloads(downloads) => {
                self.await_downloads(state.get_relays(), relay_index, &downloads, requirements, now)
            }
            Obstacle::UnusableView(cause) => {
                lookups.iter_mut().for_each(|lookup| lookup.record_relayed_lag(cause == FailureCause::BelowFloor));
                self.await_next_view(cause, requirements, state.get_relays().allows_direct_path, now)
            }
            Obstacle::Invalid => Interruption::RelayFailed(FailureCause::Invalid),
            Obstacle::PinExpired => Interruption::Refuse(requirements.select_expiry_refusal(now), Duration::ZERO),
        });
        drop(state);
        if preparation.is_ok() {
            (self.progress.unusable_view, self.progress.downloads) = (None, Vec::new());
        }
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

    /// Keeps a burst of queries in the client, where no timer runs, instead of in its uplink, where they would look like silence.
    fn await_uplink(
        &mut self,
        relays: &mut Relays,
        relay_index: usize,
        requirements: &RowRequirements,
        now: Duration,
    ) -> Result<(), Interruption> {
        let max_queue_time = MAX_UPLINK_QUEUE_TIME.min(compute_min_relay_time(requirements.timeout));
        // An operation that has moved would wait for its own abandoned query.
        if self.move_count > 0 || !relays.uplink.check_fullness(max_queue_time, now) {
            return Ok(());
        }
        self.queued_at = Some(now);
        if relays.relays[relay_index].has_failed_since(self.progress.selected_at) {
            self.relay_index = None;
        } else {
            self.probe_relay(relays, relay_index, requirements, now);
        }
        // The reply to another operation's query causes no event for this one.
        Err(Interruption::WaitUntil(requirements.recheck_time))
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

    /// Reports a failure among the downloads that the operation has waited for, whichever operation has started them.
    fn check_downloads(&mut self) -> Result<(), Interruption> {
        let progress = &mut self.progress;
        let failure = progress.downloads.iter().find_map(|(download, status, _)| match status.get_outcome() {
            RequestOutcome::Failed(cause) => Some((*download, cause)),
            _ => None,
        });
        progress.downloads.retain(|(_, status, _)| failure.is_none() && status.is_pending());
        match failure {
            None => Ok(()),
            Some((Download::View(_), cause)) => Err(Interruption::from_request_failure(cause)),
            Some((Download::Part(_), _)) if progress.missing_part_count + 1 >= MAX_MISSING_PART_COUNT => {
                Err(Interruption::RelayFailed(FailureCause::Invalid))
            }
            Some((Download::Part(_), _)) => {
                progress.missing_part_count += 1;
                Ok(())
            }
        }
    }

    /// Starts those of `downloads` that no concurrent operation has started.
    pub(super) fn await_downloads(
        &mut self,
        relays: &mut Relays,
        relay_index: usize,
        downloads: &[Download],
        requirements: &RowRequirements,
        now: Duration,
    ) -> Interruption {
        let (earlier_downloads, mut requests) = (mem::take(&mut self.progress.downloads), Vec::<RequestStatus>::new());
        for &download in downloads {
            let earlier = earlier_downloads.iter().find(|(other, status, _)| *other == download && status.is_pending());
            let (status, is_shared) = match (earlier, relays.relays[relay_index].find_download(download)) {
                (Some((_, status, is_shared)), _) => (status.clone(), *is_shared),
                (None, Some(status)) if !relays.relays[relay_index].is_stale(&status, now) => (status, true),
                (None, _) => (self.start_download(relays, relay_index, download, requirements, now), false),
            };
            requests.push(status.clone());
            self.progress.downloads.push((download, status, is_shared));
        }
        match self.await_requests(relays, &requests, MIN_REQUEST_TIMEOUT, requirements, now) {
            // Another operation's download causes no event for this one.
            Interruption::WaitUntil(time) if self.progress.downloads.iter().any(|&(.., is_shared)| is_shared) => {
                Interruption::WaitUntil(time.min(requirements.recheck_time))
            }
            interruption => interruption,
        }
    }

    /// Polls for a usable view, at growing intervals, until the timeout of `cause`.
    fn await_next_view(
        &mut self,
        cause: FailureCause,
        requirements: &RowRequirements,
        allows_direct_path: bool,
        now: Duration,
    ) -> Interruption {
        let failed_count = self.records.iter().filter(|record| record.failure.is_some()).count();
        let timeout = match cause {
            _ if failed_count >= MAX_AWAITED_RELAY_COUNT => MIN_VIEW_POLL_INTERVAL,
            FailureCause::BelowFloor => LAG_TIMEOUT,
            _ => NO_QUORUM_TIMEOUT,
        };
        let (since, due_at) = self.progress.unusable_view.get_or_insert((now, now));
        let (waited, gives_up_at) = (now.saturating_sub(*since), *since + timeout);
        if now >= gives_up_at {
            let awaits_new_version = cause == FailureCause::BelowFloor && requirements.min_version > requirements.floor;
            match (awaits_new_version, allows_direct_path) {
                (false, _) => return Interruption::RelayFailed(cause),
                (true, true) => return Interruption::RelayFailed(FailureCause::BelowMinVersion),
                (true, false) => {}
            }
        }
        if now < *due_at {
            return Interruption::WaitUntil(if now < gives_up_at { gives_up_at.min(*due_at) } else { *due_at });
        }
        *due_at = now + (waited / 4).clamp(MIN_VIEW_POLL_INTERVAL, MAX_VIEW_POLL_INTERVAL);
        self.progress.min_view_time = Some(now + Duration::from_nanos(1));
        Interruption::WaitUntil(now)
    }
}
