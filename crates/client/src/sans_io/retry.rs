//! Which query a lookup sends next, and whether it continues after a failed round. The inputs are reply kinds, time,
//! and whether the answers verified.

use std::mem;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorSet, QUORUM_SIZE};

use super::attempt::{Attempt, Plan};
use super::round::Round;
use super::session::SessionState;
use crate::RefusalReason;

const INITIAL_BACKOFF: Duration = Duration::from_millis(10);
const BACKOFF_FACTOR: u32 = 3;
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// With the backoff above, a lookup tolerates three unreachable operators for about 1.2 s.
const MAX_UNAVAILABLE_ROUND_COUNT: u32 = 6;
/// Two faulty operators can spoil one quorum each.
const MAX_QUORUM_FAILURE_COUNT: usize = MAX_FAULT_COUNT + 1;
/// While operators report fallbacks, one lookup in this many still tries a quorum, so that they see the liars stop.
const QUORUM_SAMPLE_INTERVAL: u32 = 16;

pub(super) struct RetryPolicy {
    backoff: Duration,
    unavailable_round_count: u32,
    quorum_failure_count: usize,
    /// Operators that have failed, been late or claimed overload in this lookup.
    pub(super) excluded: OperatorSet,
    overloaded: OperatorSet,
    /// The version of the latest attempt that some operators refused, and those operators.
    version_refusers: (u64, OperatorSet),
    has_wrong_answer: bool,
    has_probed: bool,
    /// One more round distinguishes an operator that is down from one that only closed its connection.
    is_overload_suspected: bool,
    ignores_fallback_reports: bool,
}

impl RetryPolicy {
    pub(super) fn new(rng: &mut StdRng) -> Self {
        Self {
            backoff: INITIAL_BACKOFF,
            unavailable_round_count: 0,
            quorum_failure_count: 0,
            excluded: OperatorSet::default(),
            overloaded: OperatorSet::default(),
            version_refusers: Default::default(),
            has_wrong_answer: false,
            has_probed: false,
            is_overload_suspected: false,
            ignores_fallback_reports: rng.random_ratio(1, QUORUM_SAMPLE_INTERVAL),
        }
    }

    pub(super) fn choose_plan(&self, session: &SessionState, version: u64, rng: &mut StdRng, now: Duration) -> Plan {
        let expects_liars = session.statuses.count_fallback_reports(now) > MAX_FAULT_COUNT;
        let needs_full_query = self.has_wrong_answer
            || self.quorum_failure_count >= MAX_QUORUM_FAILURE_COUNT
            || expects_liars && !self.ignores_fallback_reports;
        let candidates =
            if needs_full_query { OperatorSet::default() } else { self.list_candidates(session, version, now) };
        let quorum = session.operators.choose_quorum(candidates, &session.statuses, rng, now);
        quorum.map_or(Plan::Full { is_fallback: self.has_wrong_answer }, Plan::Quorum)
    }

    /// Returns the operators that a quorum at some version may include.
    pub(super) fn list_usable(&self, session: &SessionState, now: Duration) -> OperatorSet {
        session.operators.list_usable(&session.statuses, now) - self.excluded - self.overloaded
    }

    /// Returns the operators that a quorum at `version` may include.
    fn list_candidates(&self, session: &SessionState, version: u64, now: Duration) -> OperatorSet {
        let (refused_version, refusers) = self.version_refusers;
        let refusers = if refused_version == version { refusers } else { OperatorSet::default() };
        (self.list_usable(session, now) - refusers).filter(|id| !session.statuses.is_refused_by(id, version, now))
    }

    /// Returns the refusal that ends the lookup at once, given an attempt in which no quorum has verified.
    pub(super) fn check_final_refusal(&mut self, round: &Round) -> Result<(), RefusalReason> {
        self.overloaded |= round.list_overloaded();
        if self.overloaded.len() > MAX_FAULT_COUNT {
            return Err(RefusalReason::Overloaded);
        }
        // A retry after seven answers would tell the operators nothing but the result of verification.
        if round.count_successes() == OPERATOR_COUNT {
            return Err(RefusalReason::Unverifiable);
        }
        Ok(())
    }

    /// Accounts for an attempt that has failed, and returns whether heads should precede the next one.
    ///
    /// Heads detect recovery without making the remaining operators scan for an attempt that cannot succeed.
    pub(super) fn record_failed_attempt(
        &mut self,
        attempt: &Attempt,
        session: &mut SessionState,
        now: Duration,
    ) -> Result<bool, RefusalReason> {
        let (round, version) = (&attempt.round, attempt.version());
        let needs_heads = self.record_failed_round(round, session, now)?;
        if matches!(attempt.plan, Plan::Full { .. }) {
            return Ok(needs_heads);
        }
        self.quorum_failure_count += 1;
        self.has_wrong_answer |= round.count_successes() == QUORUM_SIZE;
        let late_members = if round.can_progress() { round.list_pending() } else { OperatorSet::default() };
        let culprits = round.list_failed() | round.list_overloaded() | late_members;
        self.excluded |= culprits;
        let refusers = round.list_version_refusers();
        let earlier_refusers = Some(self.version_refusers).filter(|&(refused_version, _)| refused_version == version);
        self.version_refusers = (version, refusers | earlier_refusers.unwrap_or_default().1);
        for operator in (culprits | refusers).iter() {
            session.operators.record_spoiled_attempt(operator, round.started_at(), now);
        }
        Ok(needs_heads)
    }

    /// Returns whether heads should precede the next attempt, at most once, since a quorum query has failed.
    pub(super) fn take_probe(&mut self, session: &SessionState, now: Duration) -> bool {
        if self.has_probed || self.has_wrong_answer || self.quorum_failure_count == 0 {
            return false;
        }
        // A version that five claims selected may be one that only liars want.
        let lacks_claims =
            !self.version_refusers.1.is_empty() && !OperatorSet::ALL.iter().all(|id| session.statuses.has_replied(id));
        self.has_probed = lacks_claims || self.list_usable(session, now).len() < QUORUM_SIZE;
        self.is_overload_suspected |= self.is_overloaded_without(session.operators.list_down());
        self.has_probed
    }

    /// Accounts for any round that has failed. Returns whether three operators are unavailable.
    pub(super) fn record_failed_round(
        &mut self,
        round: &Round,
        session: &mut SessionState,
        now: Duration,
    ) -> Result<bool, RefusalReason> {
        if now >= round.compute_stall_deadline(&session.statuses) {
            session.mark_pending_endpoints_failed(round, now);
        }
        let failed = round.list_failed();
        if failed.len() > MAX_FAULT_COUNT {
            self.unavailable_round_count += 1;
            if self.unavailable_round_count == MAX_UNAVAILABLE_ROUND_COUNT {
                // The round has ended at its third failure, so it may not include every unreachable operator.
                return Err(RefusalReason::Unavailable((failed | session.operators.list_down()).iter().collect()));
            }
        }
        self.check_overload(round, session)?;
        Ok(failed.len() > MAX_FAULT_COUNT)
    }

    /// Refuses the lookup once two rounds have shown three operators to be overloaded or down.
    pub(super) fn check_overload(&mut self, round: &Round, session: &SessionState) -> Result<(), RefusalReason> {
        // Two liars may claim overload, so an operator that has another replica to try does not count.
        let down = session.operators.list_down();
        if self.is_overload_suspected && self.is_overloaded_without(down & round.list_failed()) {
            return Err(RefusalReason::Overloaded);
        }
        self.is_overload_suspected |= self.is_overloaded_without(down);
        Ok(())
    }

    fn is_overloaded_without(&self, down: OperatorSet) -> bool {
        !self.overloaded.is_empty() && (self.overloaded | down).len() > MAX_FAULT_COUNT
    }

    /// Returns the delay between the failure of `attempt` and the next round.
    pub(super) fn take_backoff_after(&mut self, attempt: &Attempt) -> Duration {
        match attempt.plan {
            Plan::Full { .. } => self.take_backoff(),
            // The other members' refusals may be about to arrive.
            Plan::Quorum(_) if !attempt.round.list_refusers().is_empty() => INITIAL_BACKOFF,
            Plan::Quorum(_) => Duration::ZERO,
        }
    }

    /// Returns the delay before the next round and increases the following one.
    pub(super) fn take_backoff(&mut self) -> Duration {
        let next_backoff = (self.backoff * BACKOFF_FACTOR).min(MAX_BACKOFF);
        mem::replace(&mut self.backoff, next_backoff)
    }
}
