//! The phases of a lookup from its first query to a verified row.

use std::time::Duration;

use tpir_pir::{OperatorSet, Quorum};

use super::{Lookup, Phase, Step, Transition};
use crate::RefusalReason;
use crate::sans_io::attempt::{Attempt, Plan};
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::request::Request;
use crate::sans_io::retry::Decision;
use crate::sans_io::round::{Action, MIN_LATE_MARGIN, Purpose, Round};

/// Other lookups' answers can show that an attempt has stalled, and cause no event for it.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Lookup {
    /// Returns the next phase if some attempt has a quorum that verifies.
    pub(super) fn verify_attempts(&mut self, now: Duration) -> Result<Option<Phase>, RefusalReason> {
        let min_version = self.get_min_version();
        if self.attempts.iter().any(|attempt| attempt.version() < min_version) {
            self.record_overtaking(now);
        }
        for attempt in self.attempts.extract_if(.., |attempt| attempt.version() < min_version) {
            // Otherwise two slow operators could let concurrent lookups overtake every attempt.
            let round = &attempt.round;
            let has_late_members = round.get_typical_latency().is_some() && round.can_progress();
            if has_late_members && attempt.plan.get_quorum().is_some() {
                self.retry_policy.record_late_members(round, &mut self.session.lock(), now);
            }
        }
        for index in 0..self.attempts.len() {
            let attempt = &mut self.attempts[index];
            let likely_quorum = attempt.plan.get_quorum().or_else(|| self.session.lock().verified_quorum);
            let Some(quorum) = attempt.find_verified_quorum(&mut self.query, likely_quorum) else { continue };
            let attempt = self.attempts.swap_remove(index);
            let (manifest, latency) =
                (attempt.snapshot.manifest.clone(), now.saturating_sub(attempt.round.started_at()));
            if let Plan::Full { is_fallback } = attempt.plan {
                self.session.lock().verified_quorum = Some(quorum);
                // While most lookups start with the full query, fallbacks alone may be too few to name a suspect.
                if is_fallback || attempt.has_rejected_quorum() && self.session.lock().evidence.is_empty() {
                    let until = now + MIN_LATE_MARGIN.max(latency / 2);
                    self.attempts = vec![attempt];
                    return Ok(Some(Phase::CollectingEvidence { quorum, until }));
                }
            }
            return Ok(Some(self.accept_content(manifest, latency, now)));
        }
        self.attempts.iter().try_for_each(|attempt| self.retry_policy.check_final_refusal(&attempt.round))?;
        Ok(None)
    }

    /// Waits briefly for the other answers of a fallback, and tells the members of `verified_quorum` who has lied.
    pub(super) fn collect_evidence(&mut self, verified_quorum: Quorum, until: Duration, now: Duration) -> Transition {
        let Some(mut attempt) = self.attempts.pop() else { return self.restart_above_floor() };
        let silent = attempt.round.list_pending() - self.session.lock().operators.list_usable(now);
        if now < until && attempt.round.list_pending() != silent {
            self.attempts.push(attempt);
            return (Phase::CollectingEvidence { quorum: verified_quorum, until }, Some(Step::WaitUntil(until)));
        }
        let mut quorums = attempt.list_rejected_quorums(&mut self.query);
        quorums.extend(Quorum::new(self.retry_policy.unverified).filter(|quorum| !quorums.contains(quorum)));
        let mut session = self.session.lock();
        session.evidence.record_failures(&quorums, now);
        let unverified = self.retry_policy.unverified;
        let liars = session.evidence.list_liars(attempt.round.list_failed() | silent);
        let liars = if unverified.is_empty() { liars } else { liars & unverified };
        if !liars.is_empty() {
            self.outbox.extend(session.create_reports(verified_quorum.into(), liars, &mut self.rng, now));
        }
        drop(session);
        (self.accept_content(attempt.snapshot.manifest, now.saturating_sub(attempt.round.started_at()), now), None)
    }

    pub(super) fn start_attempt(&mut self, snapshot: Snapshot, now: Duration) -> Phase {
        let version = snapshot.manifest.version;
        self.attempts.retain(|attempt| attempt.round.can_progress());
        let decision = self.retry_policy.decide_next_step(&self.session.lock(), version, &mut self.rng, now);
        let plan = match decision {
            Decision::Query(plan) => plan,
            Decision::Probe(until) => return Phase::BackingOff { until, needs_heads: true },
            Decision::AwaitAdvice => {
                self.outbox.extend(self.session.lock().refresh_advice(self.started_at, &mut self.rng, now));
                return Phase::BackingOff {
                    until: now + MIN_LATE_MARGIN.max(self.get_age(now) / 4),
                    needs_heads: false,
                };
            }
            Decision::Shed if self.attempts.is_empty() => return Phase::Refused(RefusalReason::Overloaded),
            // An earlier attempt that is only late can still complete the lookup.
            Decision::Shed => return self.start_backoff(false, now),
        };
        self.register_version(version);
        let mut session = self.session.lock();
        self.outbox.extend(session.record_attempt(&mut self.rng, now));
        let round_id = session.allocate_round_id();
        drop(session);

        let sharing = self.query.create_sharing(&snapshot, plan.get_quorum(), &mut self.rng);
        self.attempts.push(Attempt::new(snapshot, plan, Round::new(round_id, Purpose::Answers, now), sharing));
        self.send_queries(self.attempts.len() - 1, plan.list_members(), now);
        self.attempt_count += 1;
        self.last_attempt_at = Some(now);
        self.metadata_round = None;
        Phase::AwaitingAnswers { round_id }
    }

    /// Sends each of `members` its share of an attempt. A browser's first resend may keep its connection: its endpoint
    /// has just sent a head, and a new connection would make the resend late too.
    fn send_queries(&mut self, attempt_index: usize, members: OperatorSet, now: Duration) {
        let (attempt, mut session) = (&mut self.attempts[attempt_index], self.session.lock());
        for member in members.iter() {
            let is_for_browser = session.operators.get_endpoints(member).is_for_browser();
            let avoided_endpoints = attempt.round.list_avoided_endpoints(member, is_for_browser);
            let (kind, body) = attempt.encode_request(member, self.retry_policy.priority);
            let mut context =
                session.create_context(member, avoided_endpoints, attempt.round.id(), kind, &mut self.rng, now);
            let end_offset = session.uplink.record_query(body.len() as u64, now);
            context.upload = end_offset - body.len() as u64..end_offset;
            let request = Request::new(context, body.into());
            attempt.round.idle_timeout = request.idle_timeout;
            attempt.round.add_request(&request);
            self.outbox.push_back(request);
        }
    }

    pub(super) fn await_answers(&mut self, round_id: u64, now: Duration) -> Result<Transition, RefusalReason> {
        let Some(index) = self.attempts.iter().position(|attempt| attempt.round.id() == round_id) else {
            return Ok(self.restart_above_floor());
        };
        let phase = Phase::AwaitingAnswers { round_id };
        let action = match self.choose_action(&self.attempts[index], now)? {
            Action::WaitUntil(time) => self.check_silence(index, time, now),
            action => action,
        };
        match action {
            Action::WaitUntil(time) => Ok((phase, Some(Step::WaitUntil(time.min(now + STALL_CHECK_INTERVAL))))),
            Action::Send(members) => {
                self.send_queries(index, members, now);
                Ok((phase, None))
            }
            Action::End => Ok((self.end_attempt(index, now)?, None)),
        }
    }

    /// Returns the action for an attempt that would otherwise wait until `wake_time`.
    fn check_silence(&mut self, attempt_index: usize, wake_time: Duration, now: Duration) -> Action {
        let (Attempt { plan, round, silence_check, .. }, mut heads) = (&mut self.attempts[attempt_index], Vec::new());
        let action = (plan.get_quorum())
            .and_then(|_| silence_check.choose_action(round, &mut self.session.lock(), &mut heads, &mut self.rng, now));
        self.outbox.extend(heads);
        match action {
            Some(Action::WaitUntil(time)) => Action::WaitUntil(time.min(wake_time)),
            action => action.unwrap_or(Action::WaitUntil(wake_time)),
        }
    }

    fn end_attempt(&mut self, attempt_index: usize, now: Duration) -> Result<Phase, RefusalReason> {
        let attempt = &self.attempts[attempt_index];
        let needs_heads = self.retry_policy.record_failed_round(&attempt.round, &mut self.session.lock(), now)?;
        if let Plan::Quorum(_) = attempt.plan {
            let delay = self.retry_policy.record_failed_quorum(attempt, &mut self.session.lock(), now);
            return Ok(Phase::BackingOff { until: now + delay, needs_heads });
        }
        // Only the full query shows that some honest operator does not serve a version.
        self.registration = None;
        // Liars whose errors cancel in a quorum may have raised the floor to a version that only such a quorum serves.
        self.retry_policy.unverified = OperatorSet::default();
        self.candidates.reject_version(&attempt.snapshot.manifest);
        self.record_version_failure(now);
        Ok(self.start_backoff(needs_heads, now))
    }

    fn choose_action(&self, attempt: &Attempt, now: Duration) -> Result<Action, RefusalReason> {
        let (session, round) = (self.session.lock(), &attempt.round);
        if let Plan::Quorum(_) = attempt.plan {
            return Ok(attempt.choose_action(&session.operators, self.retry_policy.list_usable(&session, now), now));
        }
        let stall_timeout = round.compute_stall_deadline(&session.operators) - round.started_at();
        let expiry = (self.pin.as_ref().filter(|_| !round.list_version_refusers().is_empty()))
            .and_then(|pin| Some((pin, pin.compute_expiry_timeout(attempt.version(), stall_timeout)?)));
        let deadline = round.started_at() + expiry.map_or(stall_timeout, |(_, timeout)| timeout);
        match expiry {
            _ if round.can_progress() && now < deadline => Ok(Action::WaitUntil(deadline)),
            Some((pin, _)) => Err(pin.select_expiry_refusal(self.get_timeout(), now)),
            None => Ok(Action::End),
        }
    }
}
