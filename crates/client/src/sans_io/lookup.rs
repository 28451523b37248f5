//! The state machine of one lookup: heads, version choice, metadata, attempts and ordered return.

mod attempts;

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_table::{INDEX_KEY_PREFIX, MatrixId, VerifiedManifest, validate_key};

use super::attempt::Attempt;
use super::fetched_row::{Content, FetchedRow, PUBLIC_PAGE_KEY};
use super::floor::{Floor, Registration};
use super::heads::HeadRound;
use super::metadata_fetch::MetadataFetch;
use super::request::{Event, Request};
use super::retry::RetryPolicy;
use super::session::Session;
use super::version_choice::Candidates;
use super::version_pin::VersionPin;
use crate::{Refusal, RefusalReason};

/// The polling interval while a lookup waits for another lookup, from which it receives no event.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_millis(3);
/// The interval grows with the lookup's age, so that a backlog of lookups does not spend the CPU on polling.
const RECHECK_AGE_DIVISOR: u32 = 64;
/// A result waits for concurrent lookups at lower versions for this multiple of its own latency.
const HOLD_LATENCY_FACTOR: u32 = 2;
const MIN_HOLD_TIMEOUT: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug)]
pub struct LookupOptions {
    /// The lookup waits for a version at or above this one, for example to read an acknowledged edit.
    pub min_version: u64,
    /// The default is 30 s, the most that an operator can lag while the others still serve its version.
    pub timeout: Duration,
}

impl Default for LookupOptions {
    fn default() -> Self {
        Self { min_version: 0, timeout: Duration::from_secs(30) }
    }
}

/// What the driver does before it polls again.
pub enum Step {
    /// Start the request without waiting for it.
    Send(Request),
    /// Wait until this time or until the next event, whichever is first.
    WaitUntil(Duration),
    /// If the floor is persistent, atomically store the maximum of this version and the stored one, and pass that
    /// maximum to [`Floor::raise`].
    PersistFloor(u64),
    /// Do not poll again. Call [`FetchedRow::find_record`] off the I/O thread, and return results in the order of
    /// these steps.
    Done(Result<FetchedRow, Refusal>),
}

/// One lookup in progress. It has no `Debug`, because it holds the key.
pub struct Lookup {
    session: Session,
    floor: Floor,
    key: Vec<u8>,
    matrix: MatrixId,
    min_version: u64,
    pin: Option<VersionPin>,
    /// Whether the driver must read the stored floor before the lookup starts.
    needs_stored_floor: bool,
    started_at: Duration,
    deadline: Duration,
    rng: StdRng,
    priority: u8,
    phase: Phase,
    outbox: VecDeque<Request>,
    candidates: Candidates,
    metadata_fetch: MetadataFetch,
    retry_policy: RetryPolicy,
    /// Attempts that can still succeed. A retry does not abandon the earlier ones.
    attempts: Vec<Attempt>,
    attempt_count: u32,
    registration: Option<Registration>,
    /// Whether five operators replied to the latest head round without a usable common version.
    lacks_common_version: bool,
    /// Only the first head round of a lookup may leave operators out.
    needs_all_heads: bool,
}

enum Phase {
    ChoosingVersion,
    AwaitingHeads(Box<HeadRound>),
    AwaitingMetadata(VerifiedManifest),
    AwaitingAnswers {
        round_id: u64,
    },
    BackingOff {
        until: Duration,
        needs_heads: bool,
    },
    /// A verified result waits for concurrent lookups that raising the floor would force to repeat.
    Holding {
        row: FetchedRow,
        until: Duration,
    },
    Persisting(FetchedRow),
    Refused(RefusalReason),
}

/// The next phase, and the step for the driver if the lookup cannot advance further.
type Transition = (Phase, Option<Step>);

impl Lookup {
    /// A `key` that starts with [`INDEX_KEY_PREFIX`] is read from the index matrix, which operators can tell.
    ///
    /// `seed` must come from the operating system's generator. One in the process's memory repeats its output after
    /// a `fork`, and an operator that sees two lookups with the same seed learns both rows.
    pub fn new(
        session: Session,
        floor: Floor,
        key: &[u8],
        options: LookupOptions,
        seed: [u8; 32],
        now: Duration,
    ) -> Self {
        let mut rng = StdRng::from_seed(seed);
        Self {
            session,
            floor,
            key: key.to_vec(),
            matrix: if key.first() == Some(&INDEX_KEY_PREFIX) { MatrixId::Index } else { MatrixId::Records },
            min_version: options.min_version,
            pin: None,
            needs_stored_floor: false,
            started_at: now,
            deadline: now.saturating_add(options.timeout),
            priority: rng.random(),
            phase: validate_key(key).map_or(Phase::Refused(RefusalReason::InvalidKey), |()| Phase::ChoosingVersion),
            outbox: VecDeque::new(),
            candidates: Candidates::default(),
            metadata_fetch: MetadataFetch::default(),
            retry_policy: RetryPolicy::new(&mut rng),
            attempts: Vec::new(),
            attempt_count: 0,
            registration: None,
            lacks_common_version: false,
            needs_all_heads: false,
            rng,
        }
    }

    /// Makes this lookup read the version of `pin`. Call it before the first poll.
    #[must_use]
    pub fn with_pin(self, pin: VersionPin) -> Self {
        let (candidates, priority) = pin.add_lookup(self.priority, self.started_at);
        Self { candidates, priority, needs_stored_floor: !pin.has_floor(), pin: Some(pin), ..self }
    }

    /// The time at which the lookup is refused if no row has verified.
    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    /// Resumes a lookup that is done, because the floor passed its version before its result was returned.
    pub fn repeat_above_floor(&mut self) {
        self.phase = self.restart_above_floor().0;
    }

    /// The number of attempts so far.
    pub fn attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Records the reply to one of this lookup's requests. Poll afterwards.
    pub fn handle_event(&mut self, event: Event) {
        let head_round = if let Phase::AwaitingHeads(heads) = &mut self.phase { Some(&mut heads.round) } else { None };
        let mut rounds = self.attempts.iter_mut().map(|attempt| &mut attempt.round).chain(head_round);
        match rounds.find(|round| round.id() == event.round_id) {
            Some(round) => round.handle_event(event),
            None => self.metadata_fetch.handle_event(&event),
        }
    }

    /// Advances the lookup and returns the driver's next step.
    pub fn poll(&mut self, now: Duration) -> Step {
        if mem::take(&mut self.needs_stored_floor) {
            return Step::PersistFloor(0);
        }
        loop {
            if let Some(mut request) = self.outbox.pop_front() {
                request.timeout = request.timeout.max(self.deadline.saturating_sub(now));
                return Step::Send(request);
            }
            let phase = mem::replace(&mut self.phase, Phase::ChoosingVersion);
            let (phase, step) = self.advance_phase(phase, now).unwrap_or_else(|reason| (Phase::Refused(reason), None));
            self.phase = phase;
            match step {
                Some(Step::WaitUntil(_)) if !self.outbox.is_empty() => {}
                Some(Step::WaitUntil(time)) => return Step::WaitUntil(time.min(self.deadline)),
                Some(step) => return step,
                None => {}
            }
        }
    }

    fn advance_phase(&mut self, phase: Phase, now: Duration) -> Result<Transition, RefusalReason> {
        if !matches!(phase, Phase::Holding { .. } | Phase::Persisting(_) | Phase::Refused(_)) {
            if let Some(next_phase) = self.verify_attempts(now)? {
                return Ok((next_phase, None));
            }
            self.check_deadline(now)?;
        }
        Ok(match phase {
            Phase::BackingOff { until, .. } if now < until => (phase, Some(Step::WaitUntil(until))),
            Phase::BackingOff { needs_heads, .. }
                if needs_heads || self.retry_policy.take_probe(&self.session.lock(), now) =>
            {
                self.needs_all_heads = true;
                (self.start_head_round(now), None)
            }
            Phase::ChoosingVersion | Phase::BackingOff { .. } => {
                (self.choose_version(now)?.unwrap_or_else(|| self.start_head_round(now)), None)
            }
            Phase::AwaitingHeads(heads) => self.await_heads(heads, now)?,
            Phase::AwaitingMetadata(manifest) => self.await_metadata(manifest, now)?,
            Phase::AwaitingAnswers { round_id } => self.await_answers(round_id, now)?,
            Phase::Holding { ref row, until } if now < until && self.floor.would_overtake_lookup(row.version) => {
                (phase, Some(Step::WaitUntil(self.compute_recheck_time(now))))
            }
            Phase::Holding { row, .. } => {
                let step = Step::PersistFloor(row.version);
                (Phase::Persisting(row), Some(step))
            }
            Phase::Persisting(row) => {
                let is_overtaken = self.floor.raise(row.version) > row.version && self.pin.is_none();
                if is_overtaken { self.restart_above_floor() } else { self.finish(Ok(row)) }
            }
            Phase::Refused(reason) => self.finish(Err(Refusal { reason, attempt_count: self.attempt_count })),
        })
    }

    fn get_age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.started_at)
    }

    fn compute_recheck_time(&self, now: Duration) -> Duration {
        now + MIN_RECHECK_INTERVAL.max(self.get_age(now) / RECHECK_AGE_DIVISOR)
    }

    fn get_min_version(&self) -> u64 {
        let floor = self.floor.get();
        self.min_version.max(self.pin.as_ref().map_or(floor, |pin| pin.get_or_insert_floor(floor)))
    }

    fn get_timeout(&self) -> Duration {
        self.deadline - self.started_at
    }

    /// The floor cannot overtake a pinned lookup, so no other lookup needs to wait for it.
    fn register_version(&mut self, version: u64) {
        self.registration = self.pin.is_none().then(|| self.floor.register_lookup(version));
    }

    fn check_deadline(&self, now: Duration) -> Result<(), RefusalReason> {
        if now < self.deadline {
            Ok(())
        } else if self.lacks_common_version {
            Err(RefusalReason::NoCommonVersion { min_version: self.get_min_version() })
        } else {
            Err(RefusalReason::TimedOut)
        }
    }

    /// Returns the holding phase, unless a concurrent lookup has pinned another version than that of `manifest`.
    fn accept_content(
        &mut self,
        manifest: &VerifiedManifest,
        content: Content,
        latency: Duration,
        now: Duration,
    ) -> Phase {
        self.attempts.clear();
        if self.pin.as_ref().is_some_and(|pin| !pin.try_pin(manifest, latency, &self.candidates)) {
            return Phase::ChoosingVersion;
        }
        self.register_version(manifest.version);
        let row =
            FetchedRow { version: manifest.version, attempt_count: self.attempt_count, key: self.key.clone(), content };
        Phase::Holding { row, until: self.deadline.min(now + MIN_HOLD_TIMEOUT.max(latency * HOLD_LATENCY_FACTOR)) }
    }

    /// Returns `None` if the statuses offer no version.
    fn choose_version(&mut self, now: Duration) -> Result<Option<Phase>, RefusalReason> {
        let min_version = self.get_min_version();
        let manifest = match self.pin.as_ref().and_then(VersionPin::get_manifest) {
            Some(manifest) if manifest.version < min_version => {
                return Err(RefusalReason::NoCommonVersion { min_version });
            }
            Some(manifest) => {
                let statuses = &self.session.lock().statuses;
                let refusers = OperatorSet::ALL.filter(|id| statuses.is_refused_by(id, manifest.version, now));
                match &self.pin {
                    Some(pin) if refusers.len() > MAX_FAULT_COUNT => {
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

    fn start_head_round(&mut self, now: Duration) -> Phase {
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

    fn await_heads(&mut self, mut heads: Box<HeadRound>, now: Duration) -> Result<Transition, RefusalReason> {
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

    fn await_metadata(&mut self, manifest: VerifiedManifest, now: Duration) -> Result<Transition, RefusalReason> {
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

    /// Repeats a lookup that the floor has overtaken.
    fn restart_above_floor(&mut self) -> Transition {
        self.registration = None;
        self.candidates = Candidates::default();
        (Phase::ChoosingVersion, None)
    }

    fn finish(&mut self, result: Result<FetchedRow, Refusal>) -> Transition {
        self.registration = None;
        (Phase::Refused(RefusalReason::TimedOut), Some(Step::Done(result)))
    }
}
