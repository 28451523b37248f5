//! Forwards one reader's sealed queries, resends those that are late, and combines the padded answers.
//!
//! A resend is the same ciphertext to the same operator, whose replica answers under a new nonce. Exactly one answer of
//! each operator enters the sum.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use tpir_credit::Decision;
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet, xor_bytes};
use tpir_protocol::injected_faults::InjectedFaults;
use tpir_protocol::lookup::Refusal;
use tpir_protocol::relay::{RELAYED_QUERY_TIMEOUT, RelayedQuery};
use tpir_protocol::relay_link::LinkRefusal;
use tpir_protocol::sealing::PadNonce;
use tpir_table::MatrixId;
use tpir_transport::ClientId;

use crate::admission::ReservedReplica;
use crate::link::{CreditClaim, Link, OutgoingQuery, QueryEvent, QueryEventSender};
use crate::state::{Relay, SUSPECT_QUORUM_DELAY};

/// The limit on one operator's transmissions of a query.
const MAX_TRANSMISSION_COUNT: usize = 4;
/// If another quorum exists, a member has failed once it has taken this multiple of the third answer's latency, and at
/// least the margin longer. Two liars cannot make the third answer earlier than every honest one.
const LATE_FACTOR: u32 = 4;
const MIN_LATE_MARGIN: Duration = Duration::from_millis(300);

pub(crate) struct CombinedAnswer {
    /// In the order of the query's members.
    pub nonces: Vec<PadNonce>,
    pub sum: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ForwardingFailure {
    /// These members have failed the query.
    Fault {
        operators: OperatorSet,
        is_version_refused: bool,
    },
    /// These members lack credit, and five operators do not. That is nobody's fault.
    NoCredit(OperatorSet),
    Overloaded,
}

/// One relayed query in progress.
struct Forwarding<'a> {
    relay: &'a Relay,
    query: &'a RelayedQuery<'a>,
    client: Option<ClientId>,
    faults: &'a InjectedFaults,
    events: QueryEventSender,
    members: Vec<Member>,
    sum: Vec<u8>,
    /// The time after which the members without an answer have failed, if another quorum exists.
    late_at: Option<Instant>,
    received_at: Instant,
}

#[derive(Default)]
struct Member {
    nonce: Option<PadNonce>,
    transmissions: Vec<Transmission>,
    resend_at: Option<Instant>,
}

struct Transmission {
    link: Arc<Link>,
    sent_at: Instant,
    has_failed: bool,
    /// The replica answers other queries, so it is as good as any for a resend.
    is_overtaken: bool,
    is_timeout_extended: bool,
}

impl Member {
    /// Doubles the latest transmission's timeout, once, if a later query has no answer either. The replica is then slow, which a
    /// resend would make worse. While a long reply is arriving, it doubles the timeout every time.
    fn extend_timeout(&mut self, matrix: MatrixId, now: Instant) -> bool {
        let Some(latest) = self.transmissions.last_mut().filter(|sent| !sent.is_overtaken) else { return false };
        let is_extended = latest.link.lock_state().is_some_and(|state| {
            state.is_receiving_long_frame()
                || !latest.is_timeout_extended && state.can_detect_stall(matrix, latest.sent_at)
        });
        latest.is_timeout_extended |= is_extended;
        self.resend_at = is_extended.then(|| now + (now - latest.sent_at));
        is_extended
    }
}

impl ForwardingFailure {
    pub fn from_operators(operators: OperatorSet) -> Self {
        Self::Fault { operators, is_version_refused: false }
    }
}

/// Sends nothing unless every member has a replica with credit, so a refused lookup costs the operators nothing. `client` is
/// `None` if the query may use all of the credit.
pub(crate) async fn forward_query(
    relay: &Relay,
    query: &RelayedQuery<'_>,
    client: Option<ClientId>,
    faults: &InjectedFaults,
) -> Result<CombinedAnswer, ForwardingFailure> {
    let (events, mut received_events) = mpsc::unbounded_channel();
    let members = Vec::from_iter(query.members.iter().map(|_| Member::default()));
    let mut forwarding = Forwarding {
        relay,
        query,
        client,
        faults,
        events,
        members,
        sum: Vec::new(),
        late_at: None,
        received_at: Instant::now(),
    };
    let replicas = match relay.reserve_replicas(query, client).await {
        Decision::Forward(replicas) => replicas,
        Decision::Redirect(operators) => return Err(ForwardingFailure::NoCredit(operators)),
        Decision::Unavailable(operators) => return Err(ForwardingFailure::from_operators(operators)),
        Decision::Overloaded => return Err(ForwardingFailure::Overloaded),
    };
    let started_at = Instant::now();
    for (index, replica) in replicas.into_iter().enumerate() {
        relay.operators.get_operator(query.members[index].0).record_first_transmission();
        if !forwarding.transmit_query(index, replica, started_at) {
            return Err(forwarding.describe_failure(query.members[index].0, Some(Refusal::Overloaded), started_at));
        }
    }
    let deadline = started_at + RELAYED_QUERY_TIMEOUT;
    while !forwarding.list_unanswered().is_empty() {
        let timers = forwarding.members.iter().filter_map(|member| member.resend_at).chain(forwarding.late_at);
        match timeout_at(timers.fold(deadline, Instant::min), received_events.recv()).await {
            Ok(event) => {
                let (tag, event) = event.expect("`forwarding` holds a sender");
                forwarding.handle_event(tag, event, started_at)?;
            }
            Err(_) => forwarding.handle_timers(deadline)?,
        }
    }
    let nonces = forwarding.members.iter().filter_map(|member| member.nonce).collect();
    Ok(CombinedAnswer { nonces, sum: forwarding.sum })
}

impl Forwarding<'_> {
    /// Prefers the replicas that have received the query least often, and skips those that have failed it.
    fn choose_replica(&self, index: usize, claim: CreditClaim, now: Instant) -> Option<Arc<Link>> {
        let ((operator, sealed), transmissions) = (&self.query.members[index], &self.members[index].transmissions);
        let rank_link = |link: &Arc<Link>| {
            let mut earlier = transmissions.iter().filter(|transmission| Arc::ptr_eq(&transmission.link, link));
            earlier.try_fold(0, |count, transmission| {
                (!transmission.has_failed).then_some(count + usize::from(!transmission.is_overtaken))
            })
        };
        let operator = self.relay.operators.get_operator(*operator);
        operator.choose_replica(&self.query.context, &sealed.key_id, claim, rank_link, now).ok()
    }

    /// Returns whether `link` has taken the query of the member at `index`.
    fn transmit_query(&mut self, index: usize, (link, credit): ReservedReplica, now: Instant) -> bool {
        let (member, faults) = (&mut self.members[index], self.faults);
        let transmission_index = member.transmissions.len();
        let query = OutgoingQuery {
            context: self.query.context,
            sealed: self.query.members[index].1,
            credit,
            is_resend: transmission_index > 0,
            stall: (faults.stall_share > 0.0 && rand::random::<f64>() < faults.stall_share)
                .then_some(faults.stall_duration),
            events: &self.events,
            tag: index * MAX_TRANSMISSION_COUNT + transmission_index,
        };
        let Some(timeout) = link.send_query(query, now) else { return false };
        member.transmissions.push(Transmission {
            link,
            sent_at: now,
            has_failed: false,
            is_overtaken: false,
            is_timeout_extended: false,
        });
        // The first two transmissions have the same timeout, since two stalls in a row are more likely than a slowdown.
        member.resend_at = Some(now + timeout * (1 << transmission_index.saturating_sub(1)));
        true
    }

    /// Returns whether a replica that is not silent has taken the query again. Only `is_late` resends need budget.
    fn resend_query(&mut self, index: usize, is_late: bool, now: Instant) -> bool {
        let operator = self.relay.operators.get_operator(self.query.members[index].0);
        let claim = if is_late { CreditClaim::LateResend } else { CreditClaim::Ordinary(self.client) };
        let link = self.choose_replica(index, claim, now).filter(|link| {
            self.members[index].transmissions.len() < MAX_TRANSMISSION_COUNT
                && !link.is_silent()
                && (!is_late || operator.try_spend_resend())
        });
        let credit =
            link.as_ref().and_then(|link| Some(link.lock_state()?.reserve_credit(&self.query.context, self.client)));
        let is_sent = link.zip(credit).is_some_and(|replica| self.transmit_query(index, replica, now));
        self.relay.metrics.resends.inc_by(is_sent.into());
        is_sent
    }

    fn handle_event(&mut self, tag: usize, event: QueryEvent, started_at: Instant) -> Result<(), ForwardingFailure> {
        let (index, transmission_index, now) =
            (tag / MAX_TRANSMISSION_COUNT, tag % MAX_TRANSMISSION_COUNT, Instant::now());
        let operator = self.query.members[index].0;
        if self.members[index].nonce.is_some() {
            return Ok(());
        }
        let refusal = match event {
            QueryEvent::Answer { nonce, padded_answers }
                if padded_answers.len() == self.query.answer_bytes as usize =>
            {
                self.add_answer(index, nonce, &padded_answers, now - started_at, now);
                return Ok(());
            }
            QueryEvent::Overtaken => {
                let transmissions = &mut self.members[index].transmissions;
                transmissions[transmission_index].is_overtaken = true;
                if transmission_index + 1 == transmissions.len() {
                    self.resend_query(index, true, now);
                }
                return Ok(());
            }
            // The reader may be at fault, and then every replica would reply alike.
            QueryEvent::Answer { .. } | QueryEvent::Refused(LinkRefusal::Invalid) => {
                return Err(self.describe_failure(operator, None, now));
            }
            QueryEvent::Refused(LinkRefusal::Query(refusal)) => Some(refusal),
            QueryEvent::Refused(LinkRefusal::UnknownKey) | QueryEvent::Lost | QueryEvent::Silent => None,
        };
        let transmissions = &mut self.members[index].transmissions;
        if refusal == Some(Refusal::Overloaded) {
            // The query was within the credit that the replica had granted.
            transmissions[transmission_index].link.avoid_replica(now);
        }
        transmissions[transmission_index].has_failed |= !matches!(event, QueryEvent::Silent);
        let open_links =
            Vec::from_iter(transmissions.iter().filter(|sent| !sent.has_failed).map(|sent| sent.link.clone()));
        let can_succeed = open_links.iter().any(|link| !link.is_silent())
            || self.resend_query(index, false, now)
            || !open_links.is_empty() && !self.has_other_quorum(OperatorSet::from_iter([operator]));
        if can_succeed { Ok(()) } else { Err(self.describe_failure(operator, refusal, now)) }
    }

    /// Also names the other members that are silent, so that the reader's next quorum includes none of them.
    fn describe_failure(&self, operator: OperatorId, refusal: Option<Refusal>, now: Instant) -> ForwardingFailure {
        if refusal == Some(Refusal::Overloaded) && self.relay.record_overloaded_operator(operator, now.into_std()) {
            return ForwardingFailure::Overloaded;
        }
        let is_silent = |member: &Member| {
            member.nonce.is_none() && member.transmissions.last().is_some_and(|sent| sent.link.is_silent())
        };
        let silent_members = self.query.members.iter().zip(&self.members).filter(|(_, member)| is_silent(member));
        ForwardingFailure::Fault {
            operators: silent_members.map(|((id, _), _)| *id).chain([operator]).collect(),
            is_version_refused: matches!(refusal, Some(Refusal::VersionExpired | Refusal::VersionUnknown)),
        }
    }

    fn add_answer(&mut self, index: usize, nonce: PadNonce, padded_answers: &[u8], latency: Duration, now: Instant) {
        (self.members[index].nonce, self.members[index].resend_at) = (Some(nonce), None);
        self.relay.metrics.answer_durations[self.query.members[index].0.index()].observe(latency.as_secs_f64());
        if self.sum.is_empty() {
            self.sum = padded_answers.to_vec();
        } else {
            xor_bytes(&mut self.sum, padded_answers);
        }
        self.faults.corrupt_answer(self.query.members[index].0, &mut self.sum, rand::random);
        if self.members.len() - self.list_unanswered().len() == MAX_FAULT_COUNT + 1 {
            self.late_at = Some(now + MIN_LATE_MARGIN.max(latency * (LATE_FACTOR - 1)));
        }
    }

    fn handle_timers(&mut self, deadline: Instant) -> Result<(), ForwardingFailure> {
        let (now, operators) = (Instant::now(), self.list_unanswered());
        let resumed_at = Instant::from_std(self.relay.admission.find_pause(now.into_std()).end);
        if resumed_at > self.received_at && now < resumed_at + MIN_LATE_MARGIN && now < deadline {
            // The answers may have arrived during the relay's own pause.
            let timers = self.members.iter_mut().flat_map(|member| &mut member.resend_at).chain(&mut self.late_at);
            timers.for_each(|time| *time = (*time).max(resumed_at + MIN_LATE_MARGIN));
        }
        let is_due = self.late_at.is_some_and(|time| now >= time);
        if is_due {
            // An operator of the other quorum may be silent only for a moment.
            self.late_at = Some(now + MIN_LATE_MARGIN);
        }
        let is_late = is_due && self.has_other_quorum(operators);
        if is_late || now >= deadline {
            let unanswered = self.members.iter().filter(|member| member.nonce.is_none());
            let transmissions = unanswered.flat_map(|member| &member.transmissions);
            transmissions
                .filter(|_| is_late || resumed_at <= self.received_at)
                .for_each(|sent| sent.link.avoid_replica(now));
            return Err(ForwardingFailure::from_operators(operators));
        }
        for index in 0..self.members.len() {
            let member = &mut self.members[index];
            if member.resend_at.take_if(|time| now >= *time).is_some()
                && !member.extend_timeout(self.query.context.matrix, now)
            {
                self.resend_query(index, true, now);
            }
        }
        Ok(())
    }

    fn list_unanswered(&self) -> OperatorSet {
        let members = self.query.members.iter().zip(&self.members);
        members.filter(|(_, member)| member.nonce.is_none()).map(|((operator, _), _)| *operator).collect()
    }

    /// A quorum without credit is treated like one with a suspect: repeating the lookup there would only discard the members' work.
    fn has_other_quorum(&self, operators: OperatorSet) -> bool {
        let now = Instant::now();
        self.relay.has_other_quorum(operators, self.received_at)
            && (now >= self.received_at + SUSPECT_QUORUM_DELAY || !self.relay.lacks_quorum(operators, now.into_std()))
    }
}
