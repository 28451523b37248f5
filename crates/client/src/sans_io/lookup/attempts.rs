//! The phases of a lookup from its first query to a verified row.

use std::time::Duration;

use tpir_pir::OperatorSet;

use super::{Lookup, Phase, Step, Transition};
use crate::RefusalReason;
use crate::sans_io::attempt::{Attempt, Plan};
use crate::sans_io::fetched_row::Content;
use crate::sans_io::metadata_cache::Snapshot;
use crate::sans_io::metadata_fetch::MetadataFetch;
use crate::sans_io::request::Request;
use crate::sans_io::resend::{self, Action};
use crate::sans_io::round::Round;

impl Lookup {
    /// Returns the next phase if some attempt has a quorum that verifies.
    pub(super) fn verify_attempts(&mut self, now: Duration) -> Result<Option<Phase>, RefusalReason> {
        let min_version = self.get_min_version();
        self.attempts.retain(|attempt| attempt.version() >= min_version);
        for attempt in &mut self.attempts {
            let is_full = matches!(attempt.plan, Plan::Full { .. });
            let likely_quorum = if is_full { self.session.lock().verified_quorum } else { None };
            let Some((quorum, row)) = attempt.find_verified_row(likely_quorum) else { continue };
            if is_full {
                self.session.lock().verified_quorum = Some(quorum);
            }
            let (snapshot, latency) = (attempt.snapshot.clone(), now.saturating_sub(attempt.round.started_at()));
            let content = Content::Row(row, snapshot.metadata.dictionary.clone());
            return Ok(Some(self.accept_content(&snapshot.manifest, content, latency, now)));
        }
        self.attempts.iter().try_for_each(|attempt| self.retry_policy.check_final_refusal(&attempt.round))?;
        Ok(None)
    }

    pub(super) fn start_attempt(&mut self, snapshot: Snapshot, now: Duration) -> Phase {
        self.register_version(snapshot.manifest.version);
        let mut session = self.session.lock();
        let plan = self.retry_policy.choose_plan(&session, snapshot.manifest.version, &mut self.rng, now);
        self.outbox.extend(session.record_attempt(&mut self.rng, now));
        let round_id = session.allocate_round_id();
        drop(session);

        let attempt = Attempt::new(snapshot, &self.key, plan, self.priority, Round::new(round_id, now), &mut self.rng);
        let members = attempt.list_members();
        self.attempts.retain(|attempt| attempt.round.can_progress());
        self.attempts.push(attempt);
        self.send_queries(self.attempts.len() - 1, members, now);
        self.attempt_count += 1;
        self.metadata_fetch = MetadataFetch::default();
        Phase::AwaitingAnswers { round_id }
    }

    /// Sends each of `members` its share of an attempt. A resend goes to another replica if there is one.
    fn send_queries(&mut self, attempt_index: usize, members: OperatorSet, now: Duration) {
        let attempt = &mut self.attempts[attempt_index];
        for member in members.iter() {
            let previous_endpoint = attempt.round.get_member(member).map(|member| &*member.endpoint);
            let (kind, body) = attempt.encode_request(member, previous_endpoint.is_some());
            let context = self.session.lock().create_context(
                member,
                previous_endpoint,
                attempt.round.id(),
                kind,
                &mut self.rng,
                now,
            );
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
        match self.choose_action(&self.attempts[index], now)? {
            Action::WaitUntil(time) => Ok((phase, Some(Step::WaitUntil(time)))),
            Action::Resend(members) => {
                self.send_queries(index, members, now);
                Ok((phase, None))
            }
            Action::Escalate => {
                let attempt = &self.attempts[index];
                let needs_heads = self.retry_policy.record_failed_attempt(attempt, &mut self.session.lock(), now)?;
                // Only the full query shows that some honest operator does not serve a version.
                if matches!(attempt.plan, Plan::Full { .. }) {
                    self.registration = None;
                    self.candidates.reject_version(&attempt.snapshot.manifest);
                }
                let backoff = self.retry_policy.take_backoff_after(attempt);
                Ok((Phase::BackingOff { until: now + backoff, needs_heads }, None))
            }
        }
    }

    fn choose_action(&self, attempt: &Attempt, now: Duration) -> Result<Action, RefusalReason> {
        let (session, round) = (self.session.lock(), &attempt.round);
        if let Plan::Quorum(_) = attempt.plan {
            return Ok(resend::choose_action(round, &session, self.retry_policy.list_usable(&session, now), now));
        }
        let stall_timeout = round.compute_stall_deadline(&session.statuses) - round.started_at();
        let expiry = (self.pin.as_ref().filter(|_| !round.list_version_refusers().is_empty()))
            .and_then(|pin| Some((pin, pin.compute_expiry_timeout(attempt.version(), stall_timeout)?)));
        let deadline = round.started_at() + expiry.map_or(stall_timeout, |(_, timeout)| timeout);
        match expiry {
            _ if round.can_progress() && now < deadline => Ok(Action::WaitUntil(deadline)),
            Some((pin, _)) => Err(pin.select_expiry_refusal(self.get_timeout(), now)),
            None => Ok(Action::Escalate),
        }
    }
}
