//! The state machine of one lookup: heads, version choice, directory, attempts and ordered return.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, QUORUM_SIZE};
use tpir_table::validate_key;

use super::attempt::Attempt;
use super::directory_cache::Snapshot;
use super::directory_fetch::DirectoryFetch;
use super::floor::{Floor, Registration};
use super::manifests::VerifiedManifest;
use super::request::{Event, Request, RequestKind};
use super::retry::RetryPolicy;
use super::round::Round;
use super::session::Session;
use super::version_choice::Candidates;
use crate::{Outcome, Refusal, RefusalReason};

/// The polling interval while a lookup waits for another lookup, from which it receives no event.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_millis(3);
/// The interval grows with the lookup's age, so that a backlog of lookups does not spend the CPU on polling.
const RECHECK_AGE_DIVISOR: u32 = 64;
/// If most of the chosen endpoints are silent, there is no latency to adapt to. Others are tried after this long.
const MIN_HEAD_TIMEOUT: Duration = Duration::from_millis(2500);
/// After the fifth head, the last two get as long again, within these bounds. Their ranges let the client choose
/// a version that all seven serve.
const MIN_HEAD_GRACE: Duration = Duration::from_millis(2);
const MAX_HEAD_GRACE: Duration = Duration::from_millis(25);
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
    /// Return the result without yielding to another lookup, and do not poll again.
    Done(Result<Outcome, Refusal>),
}

/// One lookup in progress. It has no `Debug`, because it holds the key.
pub struct Lookup {
    session: Session,
    floor: Floor,
    key: Vec<u8>,
    min_version: u64,
    started_at: Duration,
    deadline: Duration,
    rng: StdRng,
    phase: Phase,
    outbox: VecDeque<Request>,
    candidates: Candidates,
    directory_fetch: DirectoryFetch,
    retry_policy: RetryPolicy,
    /// Attempts that can still succeed. A retry does not abandon the earlier ones.
    attempts: Vec<Attempt>,
    attempt_count: u32,
    registration: Option<Registration>,
    /// Whether five operators replied to the latest head round without a usable common version.
    lacks_common_version: bool,
}

enum Phase {
    ChoosingVersion,
    AwaitingHeads(Box<Round>),
    AwaitingDirectory(Arc<VerifiedManifest>),
    AwaitingAnswers {
        round_id: u64,
    },
    BackingOff {
        until: Duration,
        needs_heads: bool,
    },
    /// A verified result waits for concurrent lookups that raising the floor would force to repeat.
    Holding {
        outcome: Outcome,
        until: Duration,
    },
    Persisting(Outcome),
    Refused(RefusalReason),
}

/// The next phase, and the step for the driver if the lookup cannot advance further.
type Transition = (Phase, Option<Step>);

impl Lookup {
    /// `seed` must be new output of a cryptographic random generator. Operators that see two lookups with the
    /// same seed learn both rows.
    pub fn new(
        session: Session,
        floor: Floor,
        key: &[u8],
        options: LookupOptions,
        seed: [u8; 32],
        now: Duration,
    ) -> Self {
        Self {
            session,
            floor,
            key: key.to_vec(),
            min_version: options.min_version,
            started_at: now,
            deadline: now.saturating_add(options.timeout),
            rng: StdRng::from_seed(seed),
            phase: validate_key(key).map_or(Phase::Refused(RefusalReason::InvalidKey), |()| Phase::ChoosingVersion),
            outbox: VecDeque::new(),
            candidates: Candidates::default(),
            directory_fetch: DirectoryFetch::default(),
            retry_policy: RetryPolicy::new(),
            attempts: Vec::new(),
            attempt_count: 0,
            registration: None,
            lacks_common_version: false,
        }
    }

    /// The number of attempts so far.
    pub fn attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Records the reply to one of this lookup's requests. Poll afterwards.
    pub fn handle_event(&mut self, event: Event) {
        let head_round = if let Phase::AwaitingHeads(round) = &mut self.phase { Some(&mut **round) } else { None };
        let mut rounds = self.attempts.iter_mut().map(|attempt| &mut attempt.round).chain(head_round);
        match rounds.find(|round| round.id() == event.round_id) {
            Some(round) => round.handle_event(event),
            None => self.directory_fetch.handle_event(&event),
        }
    }

    /// Advances the lookup and returns the driver's next step.
    pub fn poll(&mut self, now: Duration) -> Step {
        loop {
            if let Some(request) = self.outbox.pop_front() {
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
            if let Some(holding) = self.verify_attempts(now)? {
                return Ok((holding, None));
            }
            self.check_deadline(now)?;
        }
        Ok(match phase {
            Phase::BackingOff { until, .. } if now < until => (phase, Some(Step::WaitUntil(until))),
            Phase::BackingOff { needs_heads: true, .. } => (self.start_head_round(now), None),
            Phase::ChoosingVersion | Phase::BackingOff { .. } => {
                (self.choose_version(now).unwrap_or_else(|| self.start_head_round(now)), None)
            }
            Phase::AwaitingHeads(round) => self.await_heads(round, now)?,
            Phase::AwaitingDirectory(manifest) => self.await_directory(manifest, now),
            Phase::AwaitingAnswers { round_id } => self.await_answers(round_id, now)?,
            Phase::Holding { ref outcome, until }
                if now < until && self.floor.would_overtake_lookup(outcome.version) =>
            {
                (phase, Some(Step::WaitUntil(self.compute_recheck_time(now))))
            }
            Phase::Holding { outcome, .. } => {
                let step = Step::PersistFloor(outcome.version);
                (Phase::Persisting(outcome), Some(step))
            }
            Phase::Persisting(outcome) if self.floor.raise(outcome.version) > outcome.version => {
                self.restart_above_floor()
            }
            Phase::Persisting(outcome) => self.finish(Ok(outcome)),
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
        self.min_version.max(self.floor.get())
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

    /// Returns the holding phase if some attempt has a quorum that verifies.
    fn verify_attempts(&mut self, now: Duration) -> Result<Option<Phase>, RefusalReason> {
        let min_version = self.get_min_version();
        self.attempts.retain(|attempt| attempt.manifest.version() >= min_version);
        for attempt in &mut self.attempts {
            let Some(record) = attempt.find_verified_record(&self.key) else { continue };
            // A signed but malformed row fails only for its own keys, so it must not cause a retry.
            let record = record.map_err(|_| RefusalReason::Unverifiable)?;
            let outcome = Outcome { version: attempt.manifest.version(), record, attempt_count: self.attempt_count };
            let latency = now.saturating_sub(attempt.round.started_at());
            let until = self.deadline.min(now + MIN_HOLD_TIMEOUT.max(latency * HOLD_LATENCY_FACTOR));
            self.registration = Some(self.floor.register_lookup(outcome.version));
            self.attempts.clear();
            return Ok(Some(Phase::Holding { outcome, until }));
        }
        self.attempts.iter().try_for_each(|attempt| RetryPolicy::check_final_refusal(&attempt.round))?;
        Ok(None)
    }

    fn choose_version(&mut self, now: Duration) -> Option<Phase> {
        let min_version = self.get_min_version();
        let session = &mut *self.session.lock();
        let manifest = self.candidates.choose_version(&session.statuses, &mut session.verifier, min_version, now)?;
        self.lacks_common_version = false;
        Some(Phase::AwaitingDirectory(manifest))
    }

    fn start_head_round(&mut self, now: Duration) -> Phase {
        let mut session = self.session.lock();
        let tickets = session.create_round_tickets(RequestKind::Head, &mut self.rng, now);
        let mut round = Box::new(Round::new(&tickets));
        // Later rounds wait as long as the lookup has run, so that a slow link does not restart them forever.
        round.max_stall_timeout = self.get_age(now).clamp(MIN_HEAD_TIMEOUT, round.max_stall_timeout);
        self.outbox.extend(tickets.into_iter().map(|ticket| Request::new(ticket, Bytes::new())));
        // Saves a cold client one round trip: this directory is the chosen version's, or a small diff from it.
        if session.directories.get_latest().is_none() {
            self.directory_fetch = DirectoryFetch::default();
            self.outbox.extend(self.directory_fetch.create_request(&mut session, None, &mut self.rng, now));
        }
        Phase::AwaitingHeads(round)
    }

    fn await_heads(&mut self, round: Box<Round>, now: Duration) -> Result<Transition, RefusalReason> {
        let deadline = match round.get_quorum_latency() {
            Some(latency) => round.started_at() + latency + latency.clamp(MIN_HEAD_GRACE, MAX_HEAD_GRACE),
            None => round.compute_stall_deadline(),
        };
        if round.can_progress() && now < deadline {
            return Ok((Phase::AwaitingHeads(round), Some(Step::WaitUntil(deadline))));
        }
        self.lacks_common_version = round.count_successes() >= QUORUM_SIZE;
        if self.lacks_common_version
            && let Some(phase) = self.choose_version(now)
        {
            return Ok((phase, None));
        }
        Ok((handle_failed_round(&round, &self.session, &mut self.retry_policy, now)?, None))
    }

    fn await_directory(&mut self, manifest: Arc<VerifiedManifest>, now: Duration) -> Transition {
        let min_version = self.get_min_version();
        if manifest.version() < min_version {
            return self.restart_above_floor();
        }
        let mut session = self.session.lock();
        let mut snapshot = session.select_snapshot(&manifest, now);
        if snapshot.is_none() {
            if self.directory_fetch.has_failed() {
                self.directory_fetch = DirectoryFetch::default();
                self.candidates.reject_version(&manifest);
                return (Phase::BackingOff { until: now + self.retry_policy.take_backoff(), needs_heads: true }, None);
            }
            self.outbox.extend(self.directory_fetch.create_request(&mut session, Some(&manifest), &mut self.rng, now));
            if self.attempt_count == 0 {
                snapshot = session.find_fallback(manifest.version(), min_version, now);
            }
        }
        drop(session);
        match snapshot {
            Some(snapshot) => (self.start_attempt(snapshot, now), None),
            None => (Phase::AwaitingDirectory(manifest), Some(Step::WaitUntil(self.compute_recheck_time(now)))),
        }
    }

    fn start_attempt(&mut self, snapshot: Snapshot, now: Duration) -> Phase {
        self.registration = Some(self.floor.register_lookup(snapshot.manifest.version()));
        let kind = RequestKind::Query { answer_bytes: snapshot.manifest.get().geometry.answer_bytes() };
        let mut session = self.session.lock();
        self.outbox.extend(session.create_refresh_requests(&mut self.rng, now));
        let tickets = session.create_round_tickets(kind, &mut self.rng, now);
        drop(session);

        let (attempt, requests) = Attempt::start(snapshot, &self.key, tickets, &mut self.rng);
        let round_id = attempt.round.id();
        self.outbox.extend(requests);
        self.attempts.retain(|attempt| attempt.round.can_progress());
        self.attempts.push(attempt);
        self.attempt_count += 1;
        self.directory_fetch = DirectoryFetch::default();
        Phase::AwaitingAnswers { round_id }
    }

    fn await_answers(&mut self, round_id: u64, now: Duration) -> Result<Transition, RefusalReason> {
        let Some(attempt) = self.attempts.iter().find(|attempt| attempt.round.id() == round_id) else {
            return Ok(self.restart_above_floor());
        };
        let deadline = attempt.round.compute_stall_deadline();
        if attempt.round.can_progress() && now < deadline {
            return Ok((Phase::AwaitingAnswers { round_id }, Some(Step::WaitUntil(deadline))));
        }
        self.registration = None;
        self.candidates.reject_version(&attempt.manifest);
        Ok((handle_failed_round(&attempt.round, &self.session, &mut self.retry_policy, now)?, None))
    }

    /// Repeats a lookup that the floor has overtaken.
    fn restart_above_floor(&mut self) -> Transition {
        self.registration = None;
        self.candidates = Candidates::default();
        (Phase::ChoosingVersion, None)
    }

    fn finish(&mut self, result: Result<Outcome, Refusal>) -> Transition {
        self.registration = None;
        (Phase::Refused(RefusalReason::TimedOut), Some(Step::Done(result)))
    }
}

fn handle_failed_round(
    round: &Round,
    session: &Session,
    retry_policy: &mut RetryPolicy,
    now: Duration,
) -> Result<Phase, RefusalReason> {
    let mut session = session.lock();
    if now >= round.compute_stall_deadline() {
        session.mark_pending_endpoints_failed(round, now);
    }
    retry_policy.record_failure(round, &session)?;
    // Heads detect recovery without making the remaining operators scan for an attempt that cannot succeed.
    let needs_heads = round.list_failed().len() > MAX_FAULT_COUNT;
    Ok(Phase::BackingOff { until: now + retry_policy.take_backoff(), needs_heads })
}
