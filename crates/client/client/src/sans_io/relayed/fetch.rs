//! The state machine that fetches the rows of an operation's lookups through relays, until it hands them to the direct path.

mod completion;
mod dictionary;
mod failover;
mod prefix;
mod preparation;
mod silence;

use std::collections::VecDeque;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;

use self::completion::EarlyQuery;
use self::failover::{RelayRecord, compute_relay_budget};
use self::prefix::PrefixState;
use self::silence::{MIN_REQUEST_TIMEOUT, Wait};
use super::attempt::RelayedAttempt;
use super::exchange::{RelayEvent, RelayExchange};
use super::relays::{Download, FailureCause, Relays};
use super::request_status::{RequestOutcome, RequestStatus};
use super::retries::Retries;
use crate::RefusalReason;
use crate::sans_io::lookup::{Lookup, RowRequirements};
use crate::sans_io::session::Session;

/// A relay that makes a pinned group restart this often has failed, since it can offer expired versions for ever. After more
/// restarts than this at all relays together, the group goes direct.
const MAX_RENEWAL_COUNT: u32 = 4;
/// A suspension shows as a late poll, so a waiting operation is polled at least this often.
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A poll that is only this late has also read the replies that were due. Such delays must not add up over many polls.
const MAX_ORDINARY_POLL_DELAY: Duration = Duration::from_millis(100);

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
    /// The relay in use.
    relay_index: Option<usize>,
    progress: RelayProgress,
    /// One for each relay.
    records: Vec<RelayRecord>,
    last_refusal_index: usize,
    last_failure_cause: FailureCause,
    /// The number of times that every relay has failed the operation.
    pass_count: u32,
    /// The number of times that the operation has left a relay because another replied first.
    move_count: u32,
    lost_request_count: u32,
    /// The number of restarts since a relay last failed for causing too many.
    expiry_count: u32,
    attempt: Option<RelayedAttempt>,
    early_query: Option<EarlyQuery>,
    prefix: PrefixState,
    /// Whether the driver has prepared the operation, which may then use a view as old as that of a search.
    is_prepared: bool,
    /// The first poll of the current round. Like the timers in `progress`, it is postponed by the operation's own delays.
    round_started_at: Option<Duration>,
    /// When the next poll is due at the latest.
    wake_time: Option<Duration>,
    /// The time of the latest poll, if that has kept a query out of the full uplink.
    queued_at: Option<Duration>,
}

/// The state that applies only to the relay in use.
#[derive(Default)]
struct RelayProgress {
    retries: Retries,
    /// Like `started_at`, but never postponed.
    selected_at: Duration,
    /// When the operation began to wait for the current rows from this relay.
    started_at: Duration,
    /// A view that arrived earlier is too old. `None` until the current round first needs a view.
    min_view_time: Option<Duration>,
    /// Since when the relay's views have offered nothing usable, and when the next one is due.
    unusable_view: Option<(Duration, Duration)>,
    /// The downloads that the operation awaits, and whether another operation has started each.
    downloads: Vec<(Download, RequestStatus, bool)>,
    missing_part_count: u32,
    wait: Option<Wait>,
}

/// Why the state machine cannot simply continue. Failures and refusals are those of the relay in use.
enum Interruption {
    WaitUntil(Duration),
    RequestFailed,
    /// The relay has replied to later requests, but not to the one sent at `sent_at`.
    RequestLost {
        sent_at: Duration,
    },
    RelayFailed(FailureCause),
    /// The relay with this index has replied while the one in use has not.
    Move(usize),
    Overloaded,
    GoDirect,
    /// Holds the time for which the relays accept no request.
    Refuse(RefusalReason, Duration),
}

impl Interruption {
    fn from_request_failure(cause: FailureCause) -> Self {
        if cause == FailureCause::Unreachable { Self::RequestFailed } else { Self::RelayFailed(cause) }
    }
}

impl RelayedFetch {
    /// Returns `None` if the session has no relays.
    pub fn start(session: &Session, is_search: bool, generate_seed: fn() -> [u8; 32]) -> Option<Self> {
        let relay_count = session.lock().relays.as_ref()?.relays.len();
        Some(Self {
            session: session.clone(),
            rng: StdRng::from_seed(generate_seed()),
            outbox: VecDeque::new(),
            is_search,
            is_direct: false,
            relay_index: None,
            progress: RelayProgress::default(),
            records: (0..relay_count).map(|_| RelayRecord::default()).collect(),
            last_refusal_index: 0,
            last_failure_cause: FailureCause::AttemptsFailed,
            pass_count: 0,
            move_count: 0,
            lost_request_count: 0,
            expiry_count: 0,
            attempt: None,
            early_query: None,
            prefix: PrefixState::Disabled,
            is_prepared: false,
            round_started_at: None,
            wake_time: None,
            queued_at: None,
        })
    }

    /// Returns whether the operation has fallen back, after which all of its lookups are direct.
    pub fn is_direct(&self) -> bool {
        self.is_direct
    }

    /// Forgets the attempt of the previous round, if that has ended without it.
    pub fn start_round(&mut self) {
        (self.attempt, self.round_started_at) = (None, None);
        self.early_query.take_if(|query| matches!(query, EarlyQuery::Completed(_)));
    }

    pub fn pop_exchange(&mut self) -> Option<RelayExchange> {
        self.outbox.pop_front()
    }

    pub fn handle_event(&mut self, event: RelayEvent) {
        if let RelayEvent::Query { attempt_id, members, result } = event
            && let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.plan.id == attempt_id)
        {
            attempt.record_result(members, result);
        }
    }

    /// `lookups` are those of the current round, which all await a row of one matrix at one version.
    pub fn poll(&mut self, lookups: &mut [&mut Lookup], now: Duration) -> RelayedStep {
        let own_delay = now.saturating_sub(self.wake_time.replace(now).unwrap_or(now));
        self.postpone_timers(own_delay, now);
        let (requirements, session) = (lookups[0].describe_requirements(now), self.session.clone());
        let elapsed_time = now.saturating_sub(*self.round_started_at.get_or_insert(now));
        let must_go_direct = session.lock().get_relays().allows_direct_path
            && (requirements.renewal_count > MAX_RENEWAL_COUNT
                || elapsed_time >= compute_relay_budget(requirements.timeout));
        let result = match self.attempt.take() {
            Some(attempt) if attempt.plan.incomplete_offer.is_some() => {
                self.await_dictionary(attempt, &requirements, now)
            }
            Some(attempt) => self.await_answers(attempt, lookups, &requirements, now),
            None if must_go_direct => Err(Interruption::GoDirect),
            None => (self.advance_early_query(lookups, &requirements, now))
                .unwrap_or_else(|| self.start_attempt(lookups, &requirements, now)),
        };
        match result {
            Ok(()) => {}
            Err(Interruption::WaitUntil(time)) => return self.wait_until(time, requirements.timeout, now),
            Err(Interruption::GoDirect) => {
                self.is_direct = true;
                lookups.iter_mut().for_each(|lookup| lookup.set_relayed(false));
            }
            Err(Interruption::Refuse(reason, retry_delay)) => {
                lookups.iter_mut().for_each(|lookup| lookup.refuse_relayed(reason.clone(), retry_delay));
            }
            Err(interruption) => self.handle_relay_fault(session.lock().get_relays(), interruption, now),
        }
        RelayedStep::Changed
    }

    /// Time in which the client was suspended, lacked CPU time, did other work or waited for its own uplink is no relay's fault.
    fn postpone_timers(&mut self, poll_delay: Duration, now: Duration) {
        let delay = match self.queued_at.take() {
            Some(time) => now.saturating_sub(time),
            None if poll_delay > MAX_ORDINARY_POLL_DELAY => poll_delay,
            None => Duration::ZERO,
        };
        let RelayProgress { started_at, unusable_view, wait, .. } = &mut self.progress;
        *started_at += delay;
        self.round_started_at.iter_mut().for_each(|time| *time += delay);
        unusable_view.iter_mut().for_each(|(since, due_at)| (*since, *due_at) = (*since + delay, *due_at + delay));
        wait.iter_mut().for_each(|wait| wait.postpone_timers(delay, poll_delay));
    }

    fn wait_until(&mut self, time: Duration, timeout: Duration, now: Duration) -> RelayedStep {
        let session = self.session.clone();
        let mut state = session.lock();
        let deadline =
            self.compute_relay_deadline(state.get_relays(), timeout).unwrap_or(time.max(now + MAX_POLL_INTERVAL));
        if now >= deadline {
            self.fail_silent_relays(state.get_relays(), timeout, now);
            self.handle_relay_fault(state.get_relays(), Interruption::RelayFailed(FailureCause::TooSlow), now);
        } else if time > now && self.outbox.is_empty() {
            return RelayedStep::WaitUntil(*self.wake_time.insert(time.min(deadline).min(now + MAX_POLL_INTERVAL)));
        }
        RelayedStep::Changed
    }

    /// Abandons whatever the operation has awaited from the relay in use. Masks that were sent there are never used again.
    fn handle_relay_fault(&mut self, relays: &mut Relays, interruption: Interruption, now: Duration) {
        (self.attempt, self.early_query, self.progress.downloads) = (None, None, Vec::new());
        let Some(relay_index) = self.relay_index else { return };
        match interruption {
            Interruption::RequestFailed => {
                match self.progress.wait.as_ref().and_then(|wait| wait.find_lost_request(now)) {
                    Some(sent_at) => self.record_lost_request(relays, relay_index, sent_at, now),
                    None => self.record_failed_request(relays, relay_index, now),
                }
            }
            Interruption::RelayFailed(cause) => self.record_relay_failure(relays, relay_index, cause, now),
            Interruption::Overloaded => self.record_refusal(relays, relay_index),
            Interruption::Move(index) => {
                relays.relays[relay_index].record_failure(FailureCause::Silent, now);
                self.move_count += 1;
                self.use_relay(index, now);
            }
            Interruption::RequestLost { sent_at } => self.record_lost_request(relays, relay_index, sent_at, now),
            Interruption::WaitUntil(_) | Interruption::GoDirect | Interruption::Refuse(..) => {}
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
        let session = self.session.clone();
        if let Some(quorum) = attempt.find_verified_quorum(lookups) {
            self.record_verified_row(session.lock().get_relays(), relay_index, now);
            let latency = now.saturating_sub(attempt.started_at);
            lookups.iter_mut().for_each(|lookup| lookup.accept_relayed_row(&snapshot, quorum.into(), latency, now));
            return Ok(());
        }
        if attempt.can_progress() {
            let mut state = session.lock();
            match self.await_requests(state.get_relays(), &attempt.requests, MIN_REQUEST_TIMEOUT, requirements, now) {
                Interruption::WaitUntil(time) => {
                    self.attempt = Some(attempt);
                    return Err(Interruption::WaitUntil(time));
                }
                // The remaining operators of a full query are late.
                Interruption::RequestLost { .. } if attempt.has_reply() => {}
                interruption => return Err(interruption),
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
            return Err(Interruption::Overloaded);
        }
        for request in &attempt.requests {
            if let RequestOutcome::Failed(cause) = request.get_outcome() {
                return Err(Interruption::from_request_failure(cause));
            }
        }
        let progress = &mut self.progress;
        // Only the full query shows that some honest operator does not serve a version.
        if is_full && failure.is_version_refused && requirements.pinned_manifest.is_some() {
            (progress.retries, self.expiry_count) = (Retries::default(), (self.expiry_count + 1) % MAX_RENEWAL_COUNT);
            if self.expiry_count == 0 {
                let (session, cause) = (self.session.clone(), FailureCause::AttemptsFailed);
                self.record_relay_failure(session.lock().get_relays(), attempt.plan.relay_index, cause, now);
            }
            return Err(Interruption::Refuse(requirements.select_expiry_refusal(now), Duration::ZERO));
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
    ) -> RequestStatus {
        let exchange =
            RelayExchange::for_download(&self.session, relays, relay_index, download, requirements.timeout, now);
        let status = exchange.get_status();
        self.outbox.push_back(exchange);
        status
    }
}
