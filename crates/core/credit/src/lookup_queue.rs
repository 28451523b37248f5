//! A relay's queue of the lookups that wait for credit, and the decision on each of them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};

/// The longest wait for credit, which allows for a burst that drains.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// The wait while the queue keeps growing. A reader's refusals at two relays then take under a second.
const GROWING_QUEUE_WAIT: Duration = Duration::from_millis(400);
/// The wait if another quorum has credit, or during an overload.
const SHORT_WAIT: Duration = Duration::from_millis(100);
/// An overload lasts for this long after three operators have caused a refusal. Meanwhile a redirection would only delay one.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);
/// An operator counts as full for this long after it has lacked credit.
const FULL_DURATION: Duration = GROWING_QUEUE_WAIT;
/// This many of the oldest waiting lookups keep their members' free credit from later ones, so that they cannot starve.
const PROTECTED_LOOKUP_COUNT: usize = 4;
/// The time constant of the fraction of refused lookups.
const REFUSAL_MEMORY: Duration = Duration::from_millis(500);
/// Is added to the number of admitted lookups, so that a few refusals give no large fraction.
const PRIOR_ADMITTED_COUNT: f64 = 8.0;
/// A longer interval between two calls is a pause of the process.
const MIN_PAUSE: Duration = Duration::from_millis(150);
/// A pause extends the waits by its own duration, but by at most this.
const MAX_WAIT_EXTENSION: Duration = Duration::from_secs(5);

/// Why an operator cannot take a lookup now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// It has no credit for any lookup.
    Operator,
    /// It has credit only for other lookups, for example those of other clients.
    Lookup,
    /// Waiting would not help.
    Unavailable,
}

/// `R` is the reserved credit at one operator.
#[derive(Debug, PartialEq, Eq)]
pub enum Decision<R> {
    /// Holds one reservation for each member, in ascending order.
    Forward(Vec<R>),
    /// These members lack credit, and the reader should draw a quorum without them.
    Redirect(OperatorSet),
    Unavailable(OperatorSet),
    Overloaded,
}

#[derive(Clone, Copy)]
pub struct OperatorHealth {
    pub responsive: OperatorSet,
    /// The operators from which readers draw their quorums.
    pub preferred: OperatorSet,
}

/// `T` identifies a lookup to the caller, which calls some method with the time at least every 100 ms.
pub struct LookupQueue<T> {
    lookups: VecDeque<WaitingLookup<T>>,
    full_until: [Instant; OPERATOR_COUNT],
    overloaded_until: Instant,
    /// The greatest length since the queue was empty or refused a lookup, and when it was reached.
    peak: (usize, Instant),
    /// Both decay with [`REFUSAL_MEMORY`].
    admitted_count: f64,
    refused_count: f64,
    updated_at: Instant,
    pause: Range<Instant>,
}

struct WaitingLookup<T> {
    payload: Option<T>,
    members: OperatorSet,
    is_continuation: bool,
    arrived_at: Instant,
    wait_extension: Duration,
}

impl<T> LookupQueue<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            lookups: VecDeque::new(),
            full_until: [now; OPERATOR_COUNT],
            overloaded_until: now,
            peak: (0, now),
            admitted_count: 0.0,
            refused_count: 0.0,
            updated_at: now,
            pause: now..now,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.lookups.is_empty()
    }

    /// A continuation belongs to a lookup that has been admitted before, as the seven requests of a full query do. It is
    /// not redirected early and outwaits all others in an overload, so those requests are not shed independently.
    pub fn push_lookup(&mut self, payload: T, members: OperatorSet, is_continuation: bool, now: Instant) {
        self.advance_time(now);
        let extension = compute_wait_extension(&self.pause);
        let wait_extension = if now < self.pause.end + extension { extension } else { Duration::ZERO };
        let payload = Some(payload);
        self.lookups.push_back(WaitingLookup { payload, members, is_continuation, arrived_at: now, wait_extension });
    }

    /// Removes the lookups that can be decided, oldest first. `reserve_credit` reserves one member's credit for a lookup
    /// until its result is dropped. A lookup that must wait does not block the later ones whose members have credit.
    pub fn dispatch_lookups<R>(
        &mut self,
        health: OperatorHealth,
        now: Instant,
        mut reserve_credit: impl FnMut(&T, OperatorId) -> Result<R, Shortage>,
    ) -> Vec<(T, Decision<R>)> {
        self.advance_time(now);
        let (mut lookups, mut decisions) = (std::mem::take(&mut self.lookups), Vec::new());
        let (mut exhausted, mut protected_credit) = (OperatorSet::default(), Vec::new());
        let mut full = self.list_full_operators(now);
        lookups.retain_mut(|lookup| {
            let is_protected = protected_credit.len() < PROTECTED_LOOKUP_COUNT;
            let may_leave = self.has_expired(lookup, now) || lookup.can_redirect(health.preferred - full, now);
            if !is_protected && !may_leave && !(lookup.members & exhausted).is_empty() {
                return true;
            }
            let (mut reservations, mut lacking, mut unavailable) = <(Vec<R>, OperatorSet, OperatorSet)>::default();
            let payload = lookup.payload.as_ref().expect("a queued lookup has its payload");
            for operator in lookup.members.iter() {
                let member = OperatorSet::from_iter([operator]);
                match reserve_credit(payload, operator) {
                    Ok(reservation) => reservations.push(reservation),
                    Err(Shortage::Unavailable) => unavailable |= member,
                    Err(Shortage::Lookup) => lacking |= member,
                    Err(Shortage::Operator) => {
                        self.record_full_operator(operator, now);
                        (lacking, exhausted, full) = (lacking | member, exhausted | member, full | member);
                    }
                }
            }
            let decision = if !unavailable.is_empty() {
                Decision::Unavailable(unavailable)
            } else if lacking.is_empty() {
                self.admitted_count += 1.0;
                Decision::Forward(reservations)
            } else if self.has_expired(lookup, now)
                && (now < self.overloaded_until || self.lacks_quorum(health, lacking, now))
            {
                // Only three full operators start or prolong an overload. A client at its own limit does not.
                if !(lacking & full).is_empty() && self.lacks_quorum(health, OperatorSet::default(), now) {
                    (self.overloaded_until, self.refused_count) = (now + OVERLOAD_DURATION, self.refused_count + 1.0);
                    self.peak.0 = 0;
                }
                Decision::Overloaded
            } else if self.has_expired(lookup, now) || lookup.can_redirect(health.preferred - full - lacking, now) {
                Decision::Redirect(lacking)
            } else {
                protected_credit.extend(is_protected.then_some(reservations));
                return true;
            };
            decisions.extend(lookup.payload.take().map(|payload| (payload, decision)));
            false
        });
        if lookups.is_empty() || lookups.len() > self.peak.0 {
            self.peak = (lookups.len(), now);
        }
        self.lookups = lookups;
        decisions
    }

    /// Records that `operator` has lacked credit, or has refused a query as overloaded.
    pub fn record_full_operator(&mut self, operator: OperatorId, now: Instant) {
        self.full_until[operator.index()] = now + FULL_DURATION;
    }

    /// Returns whether three operators are full, down or in `excluded`. Two operators thus cause no refusal.
    pub fn lacks_quorum(&self, health: OperatorHealth, excluded: OperatorSet, now: Instant) -> bool {
        (health.responsive - self.list_full_operators(now) - excluded).len() < QUORUM_SIZE
    }

    /// Returns the fraction of the recent lookups that were refused, which is positive exactly during an overload.
    pub fn compute_refused_fraction(&mut self, now: Instant) -> f64 {
        self.advance_time(now);
        let refused_count = if now < self.overloaded_until { self.refused_count } else { 0.0 };
        refused_count / (refused_count + self.admitted_count + PRIOR_ADMITTED_COUNT)
    }

    /// Returns the pause of the process whose effects last longest, or an empty range before the first.
    pub fn find_pause(&mut self, now: Instant) -> Range<Instant> {
        self.advance_time(now);
        self.pause.clone()
    }

    fn list_full_operators(&self, now: Instant) -> OperatorSet {
        OperatorSet::ALL.filter(|operator| now < self.full_until[operator.index()])
    }

    fn has_expired(&self, lookup: &WaitingLookup<T>, now: Instant) -> bool {
        let max_wait = match lookup.is_continuation {
            false if now < self.overloaded_until => SHORT_WAIT,
            false if now < self.peak.1 + SHORT_WAIT => GROWING_QUEUE_WAIT,
            _ => MAX_WAIT,
        };
        now >= lookup.arrived_at + max_wait + lookup.wait_extension
    }

    /// The requests of a pause arrive all at once at its end, which is no overload. The time of the pause is no wait either.
    fn advance_time(&mut self, now: Instant) {
        let interval = self.updated_at..now.max(self.updated_at);
        let (duration, extension) = (interval.end - interval.start, compute_wait_extension(&interval));
        let decay = (-duration.div_duration_f64(REFUSAL_MEMORY)).exp();
        (self.admitted_count, self.refused_count) = (self.admitted_count * decay, self.refused_count * decay);
        self.updated_at = interval.end;
        if duration >= MIN_PAUSE {
            self.lookups.iter_mut().for_each(|lookup| lookup.wait_extension += extension);
            if interval.end + extension > self.pause.end + compute_wait_extension(&self.pause) {
                self.pause = interval;
            }
        }
    }
}

impl<T> WaitingLookup<T> {
    fn can_redirect(&self, other_operators: OperatorSet, now: Instant) -> bool {
        !self.is_continuation && other_operators.len() >= QUORUM_SIZE && now >= self.arrived_at + SHORT_WAIT
    }
}

fn compute_wait_extension(pause: &Range<Instant>) -> Duration {
    MAX_WAIT_EXTENSION.min(pause.end - pause.start)
}

#[cfg(test)]
mod tests;
