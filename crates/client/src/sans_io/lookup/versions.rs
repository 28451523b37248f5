//! The phases of a lookup that choose a version and fetch its metadata.

use std::mem;
use std::time::Duration;

use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_table::{MatrixId, VerifiedManifest};

use super::{Lookup, Phase, Step, Transition};
use crate::RefusalReason;
use crate::sans_io::fetched_row::{Content, PUBLIC_PAGE_KEY};
use crate::sans_io::heads::HeadRound;
use crate::sans_io::metadata_fetch::MetadataFetch;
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
                let session = &mut *self.session.lock();
                let manifest = self.candidates.choose_version(
                    &session.statuses,
                    &mut session.verifier,
                    min_version,
                    self.retry_policy.excluded,
                    now,
                );
                manifest.or_else(|| may_skip_heads.then(|| session.find_recent_index_version(min_version, now))?)
            }
        };
        self.lacks_common_version &= manifest.is_none();
        Ok(manifest.map(Phase::AwaitingMetadata))
    }

    pub(super) fn start_head_round(&mut self, now: Duration) -> Phase {
        let (timeout, age, asks_all) =
            (self.get_timeout(), self.get_age(now), mem::replace(&mut self.needs_all_heads, true));
        let mut session = self.session.lock();
        let was_idle = !asks_all && !session.is_busy() && OperatorId::all().any(|id| session.statuses.has_replied(id));
        let heads = HeadRound::start(&mut session, asks_all, age, &mut self.outbox, &mut self.rng, now);
        // Saves a new or idle client one round trip: this metadata is the chosen version's, or a small diff from it.
        if session.matrices[self.matrix].cache.get_latest().is_none() || was_idle {
            self.metadata_fetch = MetadataFetch::default();
            self.outbox.extend(self.metadata_fetch.create_request(
                &mut session,
                self.matrix,
                None,
                timeout,
                &mut self.rng,
                now,
            ));
        }
        Phase::AwaitingHeads(Box::new(heads))
    }

    pub(super) fn await_heads(
        &mut self,
        mut heads: Box<HeadRound>,
        now: Duration,
    ) -> Result<Transition, RefusalReason> {
        if let Some(deadline) = heads.poll(&mut self.session.lock(), &mut self.outbox, &mut self.rng, now) {
            return Ok((Phase::AwaitingHeads(heads), Some(Step::WaitUntil(deadline))));
        }
        let round = &heads.round;
        self.lacks_common_version = round.count_successes() >= QUORUM_SIZE;
        if self.lacks_common_version
            && let Some(phase) = self.choose_version(now)?
        {
            self.retry_policy.check_overload(round, &self.session.lock())?;
            return Ok((phase, None));
        }
        let needs_heads = self.retry_policy.record_failed_round(round, &mut self.session.lock(), now)?;
        Ok((Phase::BackingOff { until: now + self.retry_policy.take_backoff(), needs_heads }, None))
    }

    pub(super) fn await_metadata(
        &mut self,
        manifest: VerifiedManifest,
        now: Duration,
    ) -> Result<Transition, RefusalReason> {
        let (min_version, timeout) = (self.get_min_version(), self.get_timeout());
        if manifest.version < min_version {
            return Ok(self.restart_above_floor());
        }
        let mut session = self.session.lock();
        let mut snapshot = session.select_snapshot(self.matrix, &manifest, now);
        if snapshot.is_none() {
            if self.metadata_fetch.has_failed() {
                let is_refused = mem::take(&mut self.metadata_fetch).has_version_refusal;
                if let Some(pin) = self.pin.as_ref().filter(|pin| is_refused && pin.get_manifest().is_some()) {
                    return Err(pin.select_expiry_refusal(timeout, now));
                }
                self.candidates.reject_version(&manifest);
                return Ok((
                    Phase::BackingOff { until: now + self.retry_policy.take_backoff(), needs_heads: true },
                    None,
                ));
            }
            let request = self.metadata_fetch.create_request(
                &mut session,
                self.matrix,
                Some(&manifest),
                timeout,
                &mut self.rng,
                now,
            );
            self.outbox.extend(request);
            // The previous choice may be the version that a pinned group has just given up.
            if self.attempt_count == 0 && self.pin.is_none() {
                snapshot = session.find_fallback(self.matrix, manifest.version, min_version, now);
            }
        }
        let snapshot = snapshot.filter(|_| !session.awaits_descriptors());
        drop(session);
        Ok(match snapshot {
            Some(snapshot) if self.matrix == MatrixId::Index && self.key == PUBLIC_PAGE_KEY => {
                let content = Content::PublicPage(snapshot.metadata.public_page.clone());
                (self.accept_content(&snapshot.manifest, content, Duration::ZERO, now), None)
            }
            Some(snapshot) => (self.start_attempt(snapshot, now), None),
            None => (Phase::AwaitingMetadata(manifest), Some(Step::WaitUntil(self.compute_recheck_time(now)))),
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
            Phase::Holding { .. } | Phase::Persisting(_) => self.accepted_manifest.as_ref(),
            _ => None,
        };
        let is_trusted = manifest.is_none_or(|manifest| session.verifier.is_trusted(manifest));
        drop(session);
        if is_trusted { phase } else { self.restart_above_floor().0 }
    }
}
