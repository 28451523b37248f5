//! The state machine that fetches the rows of an operation's lookups through relays, until it hands them to the direct path.

mod completion;
mod dictionary;
mod prefix;
mod preparation;

use std::collections::VecDeque;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tpir_protocol::relay::{OperatorLoad, RELAYED_QUERY_TIMEOUT};

use self::completion::EarlyQuery;
use self::prefix::PrefixState;
use super::attempt::RelayedAttempt;
use super::exchange::{RelayEvent, RelayExchange};
use super::relays::{Download, FailureCause, Relays};
use super::retries::Retries;
use crate::RefusalReason;
use crate::sans_io::lookup::{Lookup, RowRequirements};
use crate::sans_io::session::Session;

/// The relays get at most the timeout divided by this, whatever they do. The rest is left for the direct path.
const RELAY_TIMEOUT_DIVISOR: u32 = 2;
/// An operation turns to a relay at most this often, and no more often than it has relays, before it goes direct.
const MAX_RELAY_COUNT: u32 = 3;
/// Without the direct path it is refused after this many, counting each return to a relay that has failed.
const MAX_RELAY_COUNT_WITHOUT_FALLBACK: u32 = 6;
const RESTORATION_DELAY: Duration = Duration::from_millis(100);
/// A relay that makes a pinned group restart this often has failed, since it can offer expired versions for ever. After more
/// restarts than this at all relays together, the group goes direct.
const MAX_RENEWAL_COUNT: u32 = 4;
/// A relay is silent if a query gets no byte for this long, unless its view reports slow operators.
const MIN_QUERY_SILENCE_TIMEOUT: Duration = Duration::from_millis(2500);
/// On a slow link, the timeout is this multiple of the view's latency instead, since the upload shows no progress.
const QUERY_SILENCE_LATENCY_FACTOR: u32 = 20;
/// A client whose timers fire late also handles replies late, and a request needs this many of its steps. It would otherwise
/// take working relays for silent, and their replacements would cost it several times the CPU time that it already lacks.
const WAKE_DELAY_FACTOR: u32 = 8;

/// What the planner does before it polls again.
pub(in crate::sans_io) enum RelayedStep {
    WaitUntil(Duration),
    /// The lookups have their rows, are refused or have gone direct, or a request is ready for [`RelayedFetch::pop_exchange`].
    Changed,
}

pub(in crate::sans_io) struct RelayedFetch {
    session: Session,
    rng: StdRng,
    outbox: VecDeque<RelayExchange>,
    /// Whether a public page may be accepted without a query, because queries at its version follow.
    is_search: bool,
    is_direct: bool,
    /// The relay in use, and the state that applies only to it.
    relay: Option<(usize, RelayProgress)>,
    /// The number of times that the operation has turned to a relay.
    relay_count: u32,
    /// The index of the first relay that has refused the operation as overloaded. It is not asked again.
    refusing_relay_index: Option<usize>,
    /// The number of restarts that the relay in use has caused.
    expiry_count: u32,
    attempt: Option<RelayedAttempt>,
    early_query: Option<EarlyQuery>,
    prefix: PrefixState,
    /// Whether the driver has prepared the operation, which may then use a view as old as that of a search.
    is_prepared: bool,
    /// The operation's own outstanding downloads, whose events will wake it.
    download_count: usize,
    restores_relay_at: Option<Duration>,
    /// When the next poll is due at the latest.
    wake_time: Option<Duration>,
    /// Added to the timeouts for silence, because polls have been late.
    silence_allowance: Duration,
}

#[derive(Default)]
struct RelayProgress {
    retries: Retries,
    /// When the operation began to wait for the current rows from this relay.
    started_at: Option<Duration>,
    /// A view that arrived earlier is too old. `None` until the current round first needs a view.
    min_view_time: Option<Duration>,
    /// Since when the relay's views have offered nothing usable, and when the next one is due.
    unusable_view: Option<(Duration, Duration)>,
}

/// Why the state machine cannot simply continue.
enum Interruption {
    WaitUntil(Duration),
    RelayFailed(FailureCause),
    /// Holds the relay's index.
    Overloaded(usize),
    GoDirect,
    Refuse(RefusalReason),
}

impl RelayedFetch {
    /// Returns `None` if the session has no relays.
    pub fn start(session: &Session, is_search: bool, generate_seed: fn() -> [u8; 32]) -> Option<Self> {
        session.lock().relays.as_ref()?;
        Some(Self {
            session: session.clone(),
            rng: StdRng::from_seed(generate_seed()),
            outbox: VecDeque::new(),
            is_search,
            is_direct: false,
            relay: None,
            relay_count: 0,
            refusing_relay_index: None,
            expiry_count: 0,
            attempt: None,
            early_query: None,
            prefix: PrefixState::Disabled,
            is_prepared: false,
            download_count: 0,
            restores_relay_at: None,
            wake_time: None,
            silence_allowance: Duration::ZERO,
        })
    }

    /// Returns whether the operation has fallen back, after which all of its lookups are direct.
    pub fn is_direct(&self) -> bool {
        self.is_direct
    }

    /// Forgets the attempt of the previous round, if that has ended without it.
    pub fn start_round(&mut self) {
        self.attempt = None;
        self.early_query.take_if(|query| matches!(query, EarlyQuery::Completed(_)));
    }

    pub fn pop_exchange(&mut self) -> Option<RelayExchange> {
        self.outbox.pop_front()
    }

    pub fn handle_event(&mut self, event: RelayEvent) {
        match event {
            RelayEvent::DownloadEnded => self.download_count = self.download_count.saturating_sub(1),
            RelayEvent::SlotFilled => {}
            RelayEvent::Query { attempt_id, members, result } => {
                if let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.plan.id == attempt_id) {
                    attempt.record_result(members, result);
                }
            }
        }
    }

    /// `lookups` are those of the current round, which all await a row of one matrix at one version.
    pub fn poll(&mut self, lookups: &mut [&mut Lookup], now: Duration) -> RelayedStep {
        let wake_delay = now.saturating_sub(self.wake_time.take().unwrap_or(now));
        self.silence_allowance = self.silence_allowance.max(wake_delay * WAKE_DELAY_FACTOR);
        let requirements = lookups[0].describe_requirements(now);
        let allows_direct_path = self.session.lock().get_relays().allows_direct_path;
        let deadline = self.compute_deadline(&requirements, now);
        let result = match self.attempt.take() {
            Some(attempt) if attempt.plan.incomplete_offer.is_some() => {
                self.await_dictionary(attempt, &requirements, now)
            }
            Some(attempt) => self.await_answers(attempt, lookups, &requirements, now),
            None if allows_direct_path && requirements.renewal_count > MAX_RENEWAL_COUNT => Err(Interruption::GoDirect),
            None if allows_direct_path && deadline.is_some_and(|deadline| now >= deadline) => {
                Err(Interruption::GoDirect)
            }
            None => self.advance_early_query(lookups, &requirements, now).unwrap_or_else(|| {
                self.select_relay(&requirements, now).and_then(|()| self.start_attempt(lookups, &requirements, now))
            }),
        };
        match result {
            Ok(()) => {}
            Err(Interruption::WaitUntil(_)) if deadline.is_some_and(|deadline| now >= deadline) => {
                self.attempt = None;
                self.record_relay_failure(FailureCause::TooSlow, now);
                if allows_direct_path {
                    self.go_direct(lookups);
                }
            }
            Err(Interruption::WaitUntil(time)) if time > now && self.outbox.is_empty() => {
                let time = deadline.map_or(time, |deadline| time.min(deadline));
                return RelayedStep::WaitUntil(*self.wake_time.insert(time));
            }
            Err(Interruption::WaitUntil(_)) => {}
            Err(Interruption::RelayFailed(cause)) => self.record_relay_failure(cause, now),
            Err(Interruption::Overloaded(relay_index)) => self.handle_overload(relay_index, lookups, now),
            Err(Interruption::GoDirect) => self.go_direct(lookups),
            Err(Interruption::Refuse(reason)) => {
                lookups.iter_mut().for_each(|lookup| lookup.refuse_relayed(reason.clone(), Duration::ZERO));
            }
        }
        RelayedStep::Changed
    }

    /// Returns when the operation stops waiting, so that part of its time is left for the direct path, or else for another relay.
    fn compute_deadline(&mut self, requirements: &RowRequirements, now: Duration) -> Option<Duration> {
        let mut session = self.session.lock();
        let relays = session.get_relays();
        let started_at = match &mut self.relay {
            _ if relays.allows_direct_path => requirements.started_at,
            Some((_, progress)) if relays.count_working_relays() > 1 => *progress.started_at.get_or_insert(now),
            _ => return None,
        };
        let remaining_time = (requirements.started_at + requirements.timeout).saturating_sub(started_at);
        Some(started_at + remaining_time / RELAY_TIMEOUT_DIVISOR)
    }

    /// Sets `self.relay`, and probes the failed relays that are due. No lookup waits for a probe.
    fn select_relay(&mut self, requirements: &RowRequirements, now: Duration) -> Result<(), Interruption> {
        let session = self.session.clone();
        let mut state = session.lock();
        let relays = state.get_relays();
        if let Some(&(index, _)) = self.relay.as_ref().filter(|(index, _)| now < relays.relays[*index].retry_at) {
            return Err(Interruption::Overloaded(index));
        }
        while let Some(index) = relays.take_probe_target(now) {
            self.start_download(relays, index, Download::View(None), requirements, now);
        }
        let max_count = if relays.allows_direct_path {
            MAX_RELAY_COUNT.min(relays.relays.len() as u32)
        } else {
            MAX_RELAY_COUNT_WITHOUT_FALLBACK
        };
        match relays.choose_relay_except(self.refusing_relay_index, &mut self.rng, now) {
            Some(index) if now < relays.relays[index].retry_at => Err(Interruption::Overloaded(index)),
            Some(index) if self.relay.as_ref().is_some_and(|(current, _)| *current == index) => Ok(()),
            Some(index) if self.relay_count < max_count => {
                (self.relay, self.relay_count) = (Some((index, RelayProgress::default())), self.relay_count + 1);
                self.expiry_count = 0;
                Ok(())
            }
            // The failure of the other relays may be the cause of that overload, which must not send every reader direct.
            _ if let Some(index) = self.refusing_relay_index => Err(Interruption::Overloaded(index)),
            _ if relays.allows_direct_path => Err(Interruption::GoDirect),
            _ if self.relay_count >= max_count => {
                let cause = relays.find_failure_cause().unwrap_or(FailureCause::AttemptsFailed);
                Err(Interruption::Refuse(RefusalReason::RelaysFailed(cause.describe_cause())))
            }
            _ => {
                self.relay = None;
                let restoration_time =
                    *self.restores_relay_at.get_or_insert(now + RESTORATION_DELAY * self.relay_count);
                if now >= restoration_time {
                    self.restores_relay_at = None;
                    relays.restore_one_relay();
                }
                Err(Interruption::WaitUntil(restoration_time))
            }
        }
    }

    /// Puts `attempt` back unless it has ended.
    fn await_answers(
        &mut self,
        mut attempt: RelayedAttempt,
        lookups: &mut [&mut Lookup],
        requirements: &RowRequirements,
        now: Duration,
    ) -> Result<(), Interruption> {
        let (relay_index, snapshot) = (attempt.plan.relay_index, attempt.plan.snapshot.clone());
        if attempt.plan.trust_revision != self.session.get_trust_revision() || !attempt.covers_lookups(lookups) {
            return Ok(());
        }
        if snapshot.manifest.version < requirements.min_version {
            lookups.iter_mut().for_each(|lookup| lookup.record_relayed_overtaking(now));
            return Ok(());
        }
        if let Some(quorum) = attempt.find_verified_quorum(lookups) {
            self.session.lock().get_relays().relays[relay_index].record_verified_row();
            let latency = now.saturating_sub(attempt.started_at);
            lookups.iter_mut().for_each(|lookup| lookup.accept_relayed_row(&snapshot, quorum.into(), latency, now));
            self.relay = Some((relay_index, RelayProgress::default()));
            return Ok(());
        }
        if attempt.can_progress() {
            let mut session = self.session.lock();
            let relay = &session.get_relays().relays[relay_index];
            let is_slow = relay.view.as_ref().is_some_and(|received| received.view.operator_load == OperatorLoad::Slow);
            let min_timeout = if is_slow { RELAYED_QUERY_TIMEOUT } else { MIN_QUERY_SILENCE_TIMEOUT };
            let timeout = min_timeout.max(relay.latency * QUERY_SILENCE_LATENCY_FACTOR);
            let silent_at = attempt.started_at.max(relay.progress_at) + timeout + self.silence_allowance;
            if now < silent_at {
                self.attempt = Some(attempt);
                return Err(Interruption::WaitUntil(silent_at));
            }
            if !attempt.has_reply() {
                return Err(Interruption::RelayFailed(FailureCause::Silent));
            }
        }
        self.end_attempt(&attempt, requirements, now)
    }

    fn end_attempt(
        &mut self,
        attempt: &RelayedAttempt,
        requirements: &RowRequirements,
        now: Duration,
    ) -> Result<(), Interruption> {
        let (failure, is_full) = (attempt.failure, attempt.plan.is_full);
        if failure.is_overloaded {
            return Err(Interruption::Overloaded(attempt.plan.relay_index));
        }
        let Some((_, progress)) = &mut self.relay else { return Ok(()) };
        // Only the full query shows that some honest operator does not serve a version.
        if is_full && failure.is_version_refused && requirements.pinned_manifest.is_some() {
            (progress.retries, self.expiry_count) = (Retries::default(), self.expiry_count + 1);
            if self.expiry_count >= MAX_RENEWAL_COUNT {
                self.record_relay_failure(FailureCause::AttemptsFailed, now);
            }
            return Err(Interruption::Refuse(requirements.select_expiry_refusal(now)));
        }
        progress.min_view_time =
            progress.min_view_time.max(Some(attempt.started_at).filter(|_| !failure.has_wrong_answer));
        let may_retry = progress.retries.record_failure(failure, is_full);
        if may_retry { Ok(()) } else { Err(Interruption::RelayFailed(FailureCause::AttemptsFailed)) }
    }

    fn start_download(
        &mut self,
        relays: &mut Relays,
        relay_index: usize,
        download: Download,
        requirements: &RowRequirements,
        now: Duration,
    ) {
        self.download_count += 1;
        self.outbox.push_back(RelayExchange::for_download(
            &self.session,
            relays,
            relay_index,
            download,
            requirements.timeout,
            now,
        ));
    }

    fn record_relay_failure(&mut self, cause: FailureCause, now: Duration) {
        if let Some((index, _)) = self.relay.take() {
            self.session.lock().get_relays().relays[index].record_failure(cause, now);
        }
    }

    /// One relay's claim of an overload may be false or local, so the operation turns to another. The second refusal is final,
    /// which bounds the requests in a real overload.
    fn handle_overload(&mut self, relay_index: usize, lookups: &mut [&mut Lookup], now: Duration) {
        if self.refusing_relay_index.is_none() {
            (self.refusing_relay_index, self.relay) = (Some(relay_index), None);
            return;
        }
        let mut session = self.session.lock();
        let relays = session.get_relays();
        let goes_direct = relays.draw_direct_path(relay_index, &mut self.rng);
        let delay = relays.relays[relay_index].retry_at.saturating_sub(now);
        drop(session);
        if goes_direct {
            self.go_direct(lookups);
        } else {
            lookups.iter_mut().for_each(|lookup| lookup.refuse_relayed(RefusalReason::Overloaded, delay));
        }
    }

    fn go_direct(&mut self, lookups: &mut [&mut Lookup]) {
        (self.is_direct, self.attempt) = (true, None);
        lookups.iter_mut().for_each(|lookup| lookup.set_relayed(false));
    }
}
