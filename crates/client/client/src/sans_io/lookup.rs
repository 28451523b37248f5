//! The state machine of one lookup: heads, version choice, metadata, attempts and ordered return.

mod attempts;
mod holding;
mod relayed;
mod versions;

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_pir::{MAX_FAULT_COUNT, Quorum};
use tpir_table::{MatrixId, VerifiedManifest};

use self::holding::Hold;
pub(super) use self::relayed::RowRequirements;
use super::attempt::Attempt;
use super::backlog::BacklogState;
use super::deferred::run_deferred_code;
use super::fetched_row::FetchedRow;
use super::floor::{Floor, QueuedResult, Registration, Reservation};
use super::request::{Event, Reply, Request};
use super::retry::RetryPolicy;
use super::round::Round;
use super::secret_query::{SecretQuery, Target};
use super::session::Session;
use super::version_choice::Candidates;
use super::version_pin::VersionPin;
use crate::{Refusal, RefusalReason};

/// The polling interval while a lookup waits for another lookup, from which it receives no event.
const MIN_RECHECK_INTERVAL: Duration = Duration::from_millis(3);
/// The interval grows with the lookup's age, so that a backlog of lookups does not spend the CPU on polling.
const RECHECK_AGE_DIVISOR: u32 = 64;
/// A younger lookup that the floor overtakes has met slow operators, and a reservation would make all wait for them.
const MIN_STARVATION_AGE: Duration = Duration::from_secs(2);
/// A driver whose thread stalls lengthens the deadline of decoding by up to this, and does not poll meanwhile.
const MAX_DECODING_DURATION: Duration = Duration::from_secs(2);
const RETRY_AFTER_RANGE: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(8);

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
    /// maximum to [`Floor::raise`]. First store [`Session::export_root_record`] if it has changed.
    PersistFloor(u64),
    /// A row has verified. Call [`FetchedRow::find_record`] off the I/O thread now, and keep its result. If the floor
    /// passes the row's version before [`Step::Done`], this step recurs with another row.
    Verified(FetchedRow),
    /// Do not poll again. The row is that of the last [`Step::Verified`]; return its record without further delay.
    Done(Result<FetchedRow, Refusal>),
}

/// One lookup in progress. Only its `SecretQuery` knows the key.
pub struct Lookup {
    session: Session,
    floor: Floor,
    query: SecretQuery,
    matrix: MatrixId,
    is_public_page: bool,
    min_version: u64,
    pin: Option<VersionPin>,
    /// Whether the driver must read the stored floor before the lookup starts.
    needs_stored_floor: bool,
    started_at: Duration,
    /// Later than `started_at` if the driver has queued the lookup.
    first_polled_at: Option<Duration>,
    deadline: Duration,
    rng: StdRng,
    phase: Phase,
    outbox: VecDeque<Request>,
    candidates: Candidates,
    metadata_round: Option<Round>,
    retry_policy: RetryPolicy,
    /// Attempts that can still succeed. A retry does not abandon the earlier ones.
    attempts: Vec<Attempt>,
    attempt_count: u32,
    last_attempt_at: Option<Duration>,
    registration: Option<Registration>,
    /// Whether five operators have failed to serve a version for this lookup.
    awaits_lagging_operator: bool,
    /// Present once the floor may starve this lookup.
    reservation: Option<Reservation>,
    /// Whether five operators replied to the latest head round without a usable common version.
    lacks_common_version: bool,
    backlog_state: BacklogState,
    /// Only the first head round of a lookup may leave operators out.
    needs_all_heads: bool,
    /// The session's revision at which this lookup last checked its manifests.
    trust_revision: u32,
    /// Whether a relayed fetch supplies the row.
    is_relayed: bool,
    /// How long the relays accept no request, if they have refused this lookup.
    relay_retry_delay: Duration,
}

enum Phase {
    ChoosingVersion,
    AwaitingHeads(Box<Round>),
    AwaitingMetadata(VerifiedManifest),
    AwaitingAnswers {
        round_id: u64,
    },
    BackingOff {
        until: Duration,
        needs_heads: bool,
    },
    /// The only attempt is a fallback in which `quorum` has verified.
    CollectingEvidence {
        quorum: Quorum,
        until: Duration,
    },
    Verified(VerifiedResult),
    /// The driver is finding the record.
    Decoding(VerifiedResult),
    /// A result waits for concurrent operations that raising the floor would force to repeat.
    Holding {
        result: VerifiedResult,
        hold: Hold,
    },
    Persisting {
        result: VerifiedResult,
        /// Present if this is the first update to the result's version.
        started_at: Option<Duration>,
    },
    Refused(RefusalReason),
}

struct VerifiedResult {
    manifest: VerifiedManifest,
    attempt_started_at: Duration,
    verified_at: Duration,
    queue_entry: QueuedResult,
    /// The result waits only for reservations with lower ids, which precede its verification.
    end_reservation_id: u64,
}

impl Phase {
    fn get_result(&self) -> Option<&VerifiedResult> {
        match self {
            Self::Verified(result) | Self::Decoding(result) => Some(result),
            Self::Holding { result, .. } | Self::Persisting { result, .. } => Some(result),
            _ => None,
        }
    }
}

/// The next phase, and the step for the driver if the lookup cannot advance further.
type Transition = (Phase, Option<Step>);

impl Lookup {
    /// A `key` that starts with [`tpir_table::INDEX_KEY_PREFIX`] is read from the index matrix, which operators can tell.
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
        let (query, target) = SecretQuery::new(key);
        Self {
            session,
            floor,
            query,
            matrix: if let Target::Row(matrix) = target { matrix } else { MatrixId::Index },
            is_public_page: target == Target::PublicPage,
            min_version: options.min_version,
            pin: None,
            needs_stored_floor: false,
            started_at: now,
            first_polled_at: None,
            deadline: now.saturating_add(options.timeout),
            phase: if target == Target::InvalidKey {
                Phase::Refused(RefusalReason::InvalidKey)
            } else {
                Phase::ChoosingVersion
            },
            outbox: VecDeque::new(),
            candidates: Candidates::default(),
            metadata_round: None,
            retry_policy: RetryPolicy::new(&mut rng, now),
            attempts: Vec::new(),
            attempt_count: 0,
            last_attempt_at: None,
            registration: None,
            awaits_lagging_operator: false,
            reservation: None,
            lacks_common_version: false,
            backlog_state: BacklogState::Outside,
            needs_all_heads: false,
            trust_revision: 0,
            is_relayed: false,
            relay_retry_delay: Duration::ZERO,
            rng,
        }
    }

    /// Makes this lookup read the version of `pin`. Call it before the first poll.
    #[must_use]
    pub fn with_pin(mut self, pin: VersionPin) -> Self {
        (self.candidates, self.retry_policy.priority) = pin.add_lookup(self.retry_policy.priority, self.started_at);
        Self { needs_stored_floor: !pin.has_floor(), pin: Some(pin), ..self }
    }

    /// The time at which the lookup is refused if no row has verified.
    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    /// Returns the version of the row that has verified, while the lookup has one.
    pub(super) fn get_verified_version(&self) -> Option<u64> {
        self.phase.get_result().map(|result| result.manifest.version)
    }

    /// The number of attempts so far.
    pub fn attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Records the reply to one of this lookup's requests. Poll afterwards.
    pub fn handle_event(&mut self, event: Event) {
        if matches!(event.reply, Reply::Success(_)) {
            self.floor.record_reply(event.operator, event.received_at);
        }
        let head_round = if let Phase::AwaitingHeads(round) = &mut self.phase { Some(&mut **round) } else { None };
        let rounds = self.attempts.iter_mut().map(|attempt| &mut attempt.round);
        if let Some(round) =
            rounds.chain(head_round).chain(&mut self.metadata_round).find(|round| round.id() == event.round_id)
        {
            round.handle_event(event);
        }
    }

    /// Advances the lookup and returns the driver's next step.
    pub fn poll(&mut self, now: Duration) -> Step {
        self.first_polled_at.get_or_insert(now);
        let step = self.find_next_step(now);
        let Some(reservation) = &self.reservation else { return step };
        let renewal_time = reservation.renew(self.get_verified_version().unwrap_or(self.min_version), now);
        if let Step::WaitUntil(time) = step { Step::WaitUntil(time.min(renewal_time)) } else { step }
    }

    fn find_next_step(&mut self, now: Duration) -> Step {
        if mem::take(&mut self.needs_stored_floor) {
            return Step::PersistFloor(0);
        }
        loop {
            if let Some(mut request) = self.outbox.pop_front() {
                if !self.session.is_request_permitted(&request.context) {
                    run_deferred_code(|| self.handle_event(self.session.handle_reply(request.context, None, now)));
                    continue;
                }
                request.timeout = request.timeout.max(self.deadline.saturating_sub(now));
                return Step::Send(request);
            }
            let phase = mem::replace(&mut self.phase, Phase::ChoosingVersion);
            let (phase, step) = self.advance_phase(phase, now).unwrap_or_else(|reason| (Phase::Refused(reason), None));
            self.phase = phase;
            match step {
                Some(Step::WaitUntil(_)) if !self.outbox.is_empty() => {}
                // A verified result may wait beyond the deadline.
                Some(Step::WaitUntil(time)) if now < self.deadline => return Step::WaitUntil(time.min(self.deadline)),
                Some(step) => return step,
                None => {}
            }
        }
    }

    fn advance_phase(&mut self, phase: Phase, now: Duration) -> Result<Transition, RefusalReason> {
        let phase = self.discard_untrusted_work(phase);
        if self.is_relayed && matches!(phase, Phase::ChoosingVersion) {
            self.check_deadline(now)?;
            return Ok((phase, Some(Step::WaitUntil(self.deadline))));
        }
        Ok(match phase {
            Phase::Verified(result) => {
                // A pinned row is no result until its group's other rows have verified.
                if self.pin.is_none() {
                    result.queue_entry.renew(now + MAX_DECODING_DURATION);
                }
                let step = Step::Verified(self.query.get_row(&result.manifest, self.attempt_count));
                (Phase::Decoding(result), Some(step))
            }
            // One operator may have sent the page. A floor that five have not reached would stop every lookup.
            Phase::Decoding(result) if self.is_public_page => self.finish_with_row(&result.manifest),
            Phase::Decoding(result) => (Phase::Holding { hold: Hold::new(&result, now), result }, None),
            Phase::Holding { result, hold } => self.hold_result(result, hold, now),
            Phase::Persisting { result: VerifiedResult { manifest, queue_entry: _queue_entry, .. }, started_at } => {
                if let Some(time) = started_at {
                    self.floor.record_storage_delay(now.saturating_sub(time));
                }
                let is_overtaken = self.floor.raise(manifest.version) > manifest.version && self.pin.is_none();
                if is_overtaken {
                    self.record_overtaking(now);
                    self.restart_above_floor()
                } else {
                    self.finish_with_row(&manifest)
                }
            }
            Phase::Refused(reason) => {
                let reason = self.session.lock().explain_refusal(reason);
                let is_transient = matches!(
                    reason,
                    RefusalReason::Overloaded | RefusalReason::Unavailable(_) | RefusalReason::RelaysFailed(_)
                );
                let min_delay = self.compute_rate_limit_delay(now).max(self.relay_retry_delay);
                let retry_after = is_transient.then(|| min_delay + self.rng.random_range(RETRY_AFTER_RANGE));
                self.finish(Err(Refusal { retry_after, ..Refusal::new(reason, self.attempt_count) }))
            }
            phase => run_deferred_code(|| self.advance_direct_phase(phase, now))?,
        })
    }

    /// Advances a lookup that is fetching its row from the operators.
    fn advance_direct_phase(&mut self, phase: Phase, now: Duration) -> Result<Transition, RefusalReason> {
        let mut shedding_deadline = None;
        if !matches!(phase, Phase::CollectingEvidence { .. }) {
            if let Some(next_phase) = self.verify_attempts(now)? {
                return Ok((next_phase, None));
            }
            self.check_deadline(now)?;
            // Queries that are under way may have preceded the operators' limits.
            if !matches!(phase, Phase::AwaitingAnswers { .. }) && !self.compute_rate_limit_delay(now).is_zero() {
                return Err(RefusalReason::Overloaded);
            }
            let mut session = self.session.lock();
            // An attempt that is only late can still complete the lookup.
            shedding_deadline = (self.retry_policy.update_shedding_deadline(&session.operators, now))
                .filter(|_| !self.attempts.iter().any(|attempt| attempt.round.can_progress()));
            if shedding_deadline.is_some_and(|time| now >= time) {
                return Err(RefusalReason::Overloaded);
            }
            // While every lookup waits for metadata or in the backlog, nothing else would renew or withdraw the advice.
            let has_own_advice = session.operators.list_advising_since(self.started_at).len() > MAX_FAULT_COUNT;
            if shedding_deadline.is_some() && !has_own_advice {
                self.outbox.extend(session.refresh_advice(self.started_at, &mut self.rng, now));
            }
            self.outbox.extend(session.create_root_requests(&mut self.rng, now));
        }
        let (phase, step) = match phase {
            Phase::BackingOff { until, .. } if now < until => (phase, Some(Step::WaitUntil(until))),
            Phase::BackingOff { needs_heads: true, .. } => {
                self.needs_all_heads = true;
                (self.start_head_round(now), None)
            }
            Phase::ChoosingVersion | Phase::BackingOff { .. } => {
                (self.choose_version(now)?.unwrap_or_else(|| self.poll_versions(now)), None)
            }
            Phase::AwaitingHeads(round) => self.await_heads(round, now)?,
            Phase::AwaitingMetadata(manifest) => self.await_metadata(manifest, now)?,
            Phase::AwaitingAnswers { round_id } => self.await_answers(round_id, now)?,
            Phase::CollectingEvidence { quorum, until } => self.collect_evidence(quorum, until.min(self.deadline), now),
            Phase::Verified(_)
            | Phase::Decoding(_)
            | Phase::Holding { .. }
            | Phase::Persisting { .. }
            | Phase::Refused(_) => {
                unreachable!("the lookup has its row or is refused")
            }
        };
        Ok(match (step, shedding_deadline) {
            (Some(Step::WaitUntil(time)), Some(deadline)) => (phase, Some(Step::WaitUntil(time.min(deadline)))),
            (step, _) => (phase, step),
        })
    }

    fn get_age(&self, now: Duration) -> Duration {
        now.saturating_sub(self.started_at)
    }

    fn compute_rate_limit_delay(&self, now: Duration) -> Duration {
        self.session.lock().operators.compute_rate_limit_delay(now)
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

    fn record_overtaking(&mut self, now: Duration) {
        let needs_export = self.floor.record_overtaking(self.reservation.as_ref(), now);
        if self.attempt_count > 1 && self.floor.is_contended(now) {
            self.backlog_state = self.session.lock().backlog.add_overtaken_lookup();
        }
        if needs_export && self.attempt_count > 1 || self.get_age(now) >= MIN_STARVATION_AGE {
            self.reserve_floor(now);
        }
    }

    fn record_version_failure(&mut self, now: Duration) {
        self.awaits_lagging_operator = self.pin.is_none();
        self.reserve_floor(now);
        self.reservation.iter().for_each(Reservation::record_version_failure);
    }

    fn reserve_floor(&mut self, now: Duration) {
        if self.pin.is_none() {
            self.reservation
                .get_or_insert_with(|| run_deferred_code(|| self.floor.create_reservation(self.started_at, now)));
        }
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

    /// Returns the verified phase, unless a concurrent lookup has pinned another version than that of `manifest`.
    fn accept_content(&mut self, manifest: VerifiedManifest, latency: Duration, now: Duration) -> Phase {
        self.attempts.clear();
        if !matches!(self.backlog_state, BacklogState::Repeating { .. }) {
            self.backlog_state = BacklogState::Outside;
        }
        if self.pin.as_ref().is_some_and(|pin| !pin.try_pin(&manifest, latency, &self.candidates)) {
            return Phase::ChoosingVersion;
        }
        self.register_version(manifest.version);
        let (attempt_started_at, end_reservation_id) = (now - latency, self.floor.get_next_reservation_id());
        Phase::Verified(VerifiedResult {
            queue_entry: self.floor.queue_result(manifest.clone(), now),
            manifest,
            attempt_started_at,
            verified_at: now,
            end_reservation_id,
        })
    }

    fn start_backoff(&mut self, needs_heads: bool, now: Duration) -> Phase {
        Phase::BackingOff { until: now + self.retry_policy.draw_backoff(self.get_age(now), &mut self.rng), needs_heads }
    }

    /// Repeats a lookup that the floor has overtaken, or whose version is no longer trusted.
    fn restart_above_floor(&mut self) -> Transition {
        self.registration = None;
        self.candidates = Candidates::default();
        (Phase::ChoosingVersion, None)
    }

    fn finish_with_row(&mut self, manifest: &VerifiedManifest) -> Transition {
        let row = self.query.get_row(manifest, self.attempt_count);
        self.finish(Ok(row))
    }

    fn finish(&mut self, result: Result<FetchedRow, Refusal>) -> Transition {
        (self.registration, self.reservation, self.backlog_state) = (None, None, BacklogState::Outside);
        (Phase::Refused(RefusalReason::TimedOut), Some(Step::Done(result)))
    }
}
