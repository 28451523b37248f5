//! The phases of a lookup that choose a version and fetch its metadata.

use std::mem;
use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OperatorSet, QUORUM_SIZE};
use tpir_table::{MatrixId, VerifiedManifest};

use super::{Lookup, Phase, Step, Transition};
use crate::RefusalReason;
use crate::sans_io::backlog::{BacklogState, MIN_BACKLOG_AGE};
use crate::sans_io::round::{Action, MIN_LATE_MARGIN, Round};
use crate::sans_io::session::SessionState;
use crate::sans_io::version_choice::Preference;
use crate::sans_io::version_pin::VersionPin;

impl Lookup {
    /// Returns `None` if the statuses offer no version.
    pub(super) fn choose_version(&mut self, now: Duration) -> Result<Option<Phase>, RefusalReason> {
        let min_version = self.get_min_version();
        let manifest = match self.pin.as_ref().and_then(VersionPin::get_manifest) {
            Some(manifest) if manifest.version < min_version => {
                return Err(RefusalReason::NoCommonVersion { min_version });
            }
            Some(manifest) => {
                let session = &mut *self.session.lock();
                let refusers = OperatorSet::ALL.filter(|id| session.statuses.is_refused_by(id, manifest.version, now));
                match &self.pin {
                    Some(pin) if refusers.len() > MAX_FAULT_COUNT || !session.verifier.is_trusted(&manifest) => {
                        return Err(pin.select_expiry_refusal(self.get_timeout(), now));
                    }
                    _ => Some(manifest),
                }
            }
            None => {
                // A reader submits a search some seconds after the preparation, whose statuses have expired by then.
                let may_skip_heads = self.matrix == MatrixId::Index
                    && !self.needs_all_heads
                    && self.attempt_count == 0
                    && self.pin.as_ref().is_some_and(|pin| !pin.is_renewed());
                let preference = if self.awaits_lagging_operator && !self.floor.is_contended(now) {
                    Preference::Oldest
                } else {
                    Preference::MostClaims { excluded: self.retry_policy.excluded }
                };
                let session = &mut *self.session.lock();
                let manifest = self.candidates.choose_version(
                    &session.statuses,
                    &mut session.verifier,
                    min_version,
                    preference,
                    now,
                );
                let manifest = manifest.map(|chosen| self.find_kept_version(&chosen, session, now).unwrap_or(chosen));
                manifest.or_else(|| may_skip_heads.then(|| session.find_recent_index_version(min_version, now))?)
            }
        };
        self.lacks_common_version &= manifest.is_none();
        Ok(manifest.map(Phase::AwaitingMetadata))
    }

    /// Returns the version of the waiting results if as many operators serve it as serve `chosen`. After a version has failed,
    /// only the candidate will do: see `version_choice`.
    fn find_kept_version(
        &self,
        chosen: &VerifiedManifest,
        session: &mut SessionState,
        now: Duration,
    ) -> Option<VerifiedManifest> {
        let has_failed = match &self.pin {
            Some(pin) => self.attempt_count > 0 || pin.has_expired_since(self.floor.get()),
            None => self.awaits_lagging_operator,
        };
        self.floor.find_kept_version(now).filter(|kept| {
            !has_failed
                && (self.get_min_version()..chosen.version).contains(&kept.version)
                && session.statuses.count_support(kept.version, now)
                    >= session.statuses.count_support(chosen.version, now)
                && session.verifier.is_trusted(kept)
        })
    }

    pub(super) fn poll_versions(&mut self, now: Duration) -> Phase {
        let is_due = self.session.lock().backlog.try_poll(&self.backlog_state, now);
        if is_due { self.start_head_round(now) } else { self.start_backoff(false, now) }
    }

    pub(super) fn start_head_round(&mut self, now: Duration) -> Phase {
        let (timeout, age, asks_all) =
            (self.get_timeout(), self.get_age(now), mem::replace(&mut self.needs_all_heads, true));
        let probed_operators = self.retry_policy.record_head_round();
        let (session, rng) = (&mut *self.session.lock(), &mut self.rng);
        let was_idle = !asks_all && !session.is_busy() && !session.operators.list_known().is_empty();
        let (round, requests) =
            session.start_head_round(probed_operators.or(asks_all.then_some(OperatorSet::ALL)), age, rng, now);
        self.outbox.extend(requests);
        // Saves a new or idle client one round trip: this metadata is the chosen version's, or a small diff from it.
        if probed_operators.is_none() && (session.matrices[self.matrix].cache.get_latest().is_none() || was_idle) {
            self.metadata_round = None;
            let request =
                session.create_metadata_request(&mut self.metadata_round, self.matrix, None, timeout, rng, now);
            self.outbox.extend(request);
        }
        Phase::AwaitingHeads(Box::new(round))
    }

    pub(super) fn await_heads(&mut self, mut round: Box<Round>, now: Duration) -> Result<Transition, RefusalReason> {
        let (timeout, mut session) = (self.get_timeout(), self.session.lock());
        if self.metadata_round.is_some() && session.matrices[self.matrix].download.is_some() {
            let (round, rng) = (&mut self.metadata_round, &mut self.rng);
            self.outbox.extend(session.create_metadata_request(round, self.matrix, None, timeout, rng, now));
        }
        match session.choose_head_action(&round, self.retry_policy.list_undesirable(&session, now), now) {
            Action::WaitUntil(time) => return Ok((Phase::AwaitingHeads(round), Some(Step::WaitUntil(time)))),
            Action::Send(operators) => {
                self.outbox.extend(session.extend_head_round(&mut round, operators, &mut self.rng, now));
                return Ok((Phase::AwaitingHeads(round), None));
            }
            Action::End => drop(session),
        }
        self.lacks_common_version = round.list_successes().len() >= QUORUM_SIZE;
        if self.lacks_common_version {
            if let Some(phase) = self.choose_version(now)? {
                return Ok((phase, None));
            }
            self.backlog_state = BacklogState::Waiting;
            self.record_version_failure(now);
            let min_version = self.get_min_version();
            self.session.lock().mark_lagging_endpoints(&round, min_version, now);
        }
        let needs_heads = self.retry_policy.record_failed_round(&round, &mut self.session.lock(), now)?;
        Ok((self.start_backoff(needs_heads, now), None))
    }

    pub(super) fn await_metadata(
        &mut self,
        manifest: VerifiedManifest,
        now: Duration,
    ) -> Result<Transition, RefusalReason> {
        let (min_version, timeout) = (self.get_min_version(), self.get_timeout());
        if manifest.version < min_version {
            self.record_overtaking(now);
            return Ok(self.restart_above_floor());
        }
        let mut session = self.session.lock();
        // After a failure only the chosen candidate will do: see `version_choice`.
        let is_first_choice = self.attempt_count == 0
            && self.pin.as_ref().is_none_or(|pin| !pin.is_renewed() && pin.get_manifest().is_none());
        let mut snapshot = session
            .select_snapshot(self.matrix, &manifest, now)
            .or_else(|| is_first_choice.then(|| session.find_newer_snapshot(self.matrix, manifest.version, now))?);
        let recheck_time = self.compute_recheck_time(now);
        if snapshot.is_none() {
            // The metadata that arrived was another version's.
            self.metadata_round.take_if(|round| !round.list_successes().is_empty());
            // So many operators have failed that five cannot be serving the version.
            let has_failed = |round: &mut Round| (round.list_members() - round.list_pending()).len() > MAX_FAULT_COUNT;
            if let Some(round) = self.metadata_round.take_if(has_failed) {
                drop(session);
                let is_refused = !round.list_version_refusers().is_empty();
                if let Some(pin) = self.pin.as_ref().filter(|pin| is_refused && pin.get_manifest().is_some()) {
                    return Err(pin.select_expiry_refusal(timeout, now));
                }
                self.candidates.reject_version(&manifest);
                return Ok((self.start_backoff(true, now), None));
            }
            if !is_first_choice || now >= session.matrices[self.matrix].download_reserved_until {
                let (round, rng) = (&mut self.metadata_round, &mut self.rng);
                let request = session.create_metadata_request(round, self.matrix, Some(&manifest), timeout, rng, now);
                self.outbox.extend(request);
            }
            // Younger lookups poll more often, and would otherwise start every download.
            if !is_first_choice && self.metadata_round.as_ref().is_none_or(|round| round.list_pending().is_empty()) {
                let reserved_until = &mut session.matrices[self.matrix].download_reserved_until;
                *reserved_until = (recheck_time + MIN_LATE_MARGIN).max(*reserved_until);
            }
            // The previous choice may be the version that a pinned group has just given up.
            if self.attempt_count == 0 && self.pin.is_none() {
                snapshot = session.find_fallback(self.matrix, manifest.version, min_version, now);
            }
        }
        // The younger lookups that have waited beside the backlog would otherwise query together.
        let has_waited_since = |time| now >= time + MIN_BACKLOG_AGE || Some(time) < session.backlog.blocked_at;
        let has_waited = self.attempt_count == 0 && self.first_polled_at.is_some_and(has_waited_since);
        let is_blocked_retry = snapshot.is_none()
            && self.last_attempt_at.is_some_and(has_waited_since)
            && matches!(self.backlog_state, BacklogState::Outside | BacklogState::Released { .. });
        let has_outlasted_contention =
            matches!(self.backlog_state, BacklogState::Overtaken { .. }) && !self.floor.is_contended(now);
        if has_outlasted_contention
            || is_blocked_retry
            || has_waited && matches!(self.backlog_state, BacklogState::Outside)
        {
            self.backlog_state = BacklogState::Waiting;
        }
        if snapshot.is_none() && matches!(self.backlog_state, BacklogState::Waiting) {
            session.backlog.blocked_at = Some(now);
        }
        let state = &mut *session;
        let is_urgent = self.get_age(now) >= timeout / 2;
        let snapshot = snapshot.filter(|_| {
            !state.awaits_descriptors()
                && state.backlog.try_release(&mut self.backlog_state, &state.operators, is_urgent, now)
        });
        drop(session);
        Ok(match snapshot {
            Some(snapshot) if self.is_public_page => {
                self.query.accept_public_page(&snapshot);
                (self.accept_content(snapshot.manifest, Duration::ZERO, now), None)
            }
            Some(snapshot) => (self.start_attempt(snapshot, now), None),
            None => {
                let delay = self.backlog_state.draw_recheck_delay(&mut self.rng);
                (
                    Phase::AwaitingMetadata(manifest),
                    Some(Step::WaitUntil(delay.map_or(recheck_time, |delay| now + delay))),
                )
            }
        })
    }

    /// Returns `phase`, unless a new root document rejects the manifest that it rests on. Drops such attempts too.
    pub(super) fn discard_untrusted_work(&mut self, phase: Phase) -> Phase {
        let mut session = self.session.lock();
        if mem::replace(&mut self.trust_revision, session.trust_revision) == session.trust_revision {
            return phase;
        }
        self.attempts.retain(|attempt| session.verifier.is_trusted(&attempt.snapshot.manifest));
        let manifest = match &phase {
            Phase::AwaitingMetadata(manifest) => Some(manifest),
            phase => phase.get_result().map(|result| &result.manifest),
        };
        let is_trusted = manifest.is_none_or(|manifest| session.verifier.is_trusted(manifest));
        drop(session);
        if is_trusted { phase } else { self.restart_above_floor().0 }
    }
}
