//! Forwards one reader's sealed queries, resends those that are late, and combines the padded answers.
//!
//! A resend is the same ciphertext to the same operator, whose replica answers under a new nonce. Exactly one answer of
//! each operator enters the sum.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, OperatorSet, QUORUM_SIZE, xor_bytes};
use tpir_protocol::injected_faults::InjectedFaults;
use tpir_protocol::lookup::Refusal;
use tpir_protocol::relay::{RELAYED_QUERY_TIMEOUT, RelayedQuery};
use tpir_protocol::relay_link::{HEARTBEAT_INTERVAL, LinkRefusal};
use tpir_protocol::sealing::PadNonce;
use tpir_table::MatrixId;
use tpir_transport::ClientId;

use crate::link::{Link, OutgoingQuery, QueryEvent, QueryEventSender};
use crate::operators::NoReplica;
use crate::state::Relay;

/// The limit on one operator's transmissions of a query.
const MAX_TRANSMISSION_COUNT: usize = 4;
/// If another quorum exists, a member has failed once it has taken this multiple of the third answer's latency, and at
/// least the margin longer. Two liars cannot make the third answer earlier than every honest one.
const LATE_FACTOR: u32 = 4;
const MIN_LATE_MARGIN: Duration = Duration::from_millis(300);
/// A quorum with an operator that has failed an audit probably leads to a full query, which adds to the load that makes a member
/// late. Such a quorum counts only once a query has waited this long, since the operator may have recovered.
const SUSPECT_QUORUM_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct CombinedAnswer {
    /// In the order of the query's members.
    pub nonces: Vec<PadNonce>,
    pub sum: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ForwardingFailure {
    pub operators: OperatorSet,
    pub is_overloaded: bool,
    pub is_version_refused: bool,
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
    /// resend would make worse.
    fn extend_timeout(&mut self, matrix: MatrixId, now: Instant) -> bool {
        let Some(latest) = self.transmissions.last_mut().filter(|sent| !sent.is_overtaken && !sent.is_timeout_extended)
        else {
            return false;
        };
        latest.is_timeout_extended =
            latest.link.lock_state().is_some_and(|state| state.can_detect_stall(matrix, latest.sent_at));
        self.resend_at = latest.is_timeout_extended.then(|| now + (now - latest.sent_at));
        latest.is_timeout_extended
    }
}

impl ForwardingFailure {
    fn from_operator(operator: OperatorId, refusal: Option<Refusal>) -> Self {
        Self {
            operators: OperatorSet::from_iter([operator]),
            is_overloaded: refusal == Some(Refusal::Overloaded),
            is_version_refused: matches!(refusal, Some(Refusal::VersionExpired | Refusal::VersionUnknown)),
        }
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
    let links = forwarding.wait_for_first_replicas().await?;
    let started_at = Instant::now();
    for (index, link) in links.into_iter().enumerate() {
        relay.operators.get_operator(query.members[index].0).record_first_transmission();
        if !forwarding.transmit_query(index, link, started_at) {
            return Err(ForwardingFailure::from_operator(query.members[index].0, Some(Refusal::Overloaded)));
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
    /// Until the relay sheds, a quorum without credit is working off a pause or a failover, and the query waits for it.
    async fn wait_for_first_replicas(&self) -> Result<Vec<Arc<Link>>, ForwardingFailure> {
        let (admission, arrived_at) = (&self.relay.admission, Instant::now().into_std());
        loop {
            let now = Instant::now();
            match self.choose_first_replicas(now) {
                Err(failure)
                    if failure.is_overloaded
                        && now.into_std() < admission.compute_credit_deadline(arrived_at)
                        && (admission.lacks_quorum(failure.operators) || !self.has_other_quorum(failure.operators))
                        && !admission.is_shedding(now.into_std()) =>
                {
                    sleep(HEARTBEAT_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    fn choose_first_replicas(&self, now: Instant) -> Result<Vec<Arc<Link>>, ForwardingFailure> {
        let (mut links, mut failure) = (Vec::with_capacity(self.members.len()), ForwardingFailure::default());
        for (index, &(operator, _)) in self.query.members.iter().enumerate() {
            let member = OperatorSet::from_iter([operator]);
            match self.choose_replica(index, now) {
                Ok(link) if !is_silent(&link) || !self.has_other_quorum(member) => links.push(link),
                result => {
                    failure.operators |= member;
                    failure.is_overloaded |= result.is_err_and(|reason| reason == NoReplica::Overloaded);
                }
            }
        }
        if failure.operators.is_empty() { Ok(links) } else { Err(failure) }
    }

    /// Prefers the replicas that have received the query least often, and skips those that have failed it.
    fn choose_replica(&self, index: usize, now: Instant) -> Result<Arc<Link>, NoReplica> {
        let ((operator, sealed), transmissions) = (&self.query.members[index], &self.members[index].transmissions);
        let rank_link = |link: &Arc<Link>| {
            let mut earlier = transmissions.iter().filter(|transmission| Arc::ptr_eq(&transmission.link, link));
            earlier.try_fold(0, |count, transmission| {
                (!transmission.has_failed).then_some(count + usize::from(!transmission.is_overtaken))
            })
        };
        self.relay.operators.get_operator(*operator).choose_replica(
            &self.query.context,
            &sealed.key_id,
            self.client,
            rank_link,
            now,
        )
    }

    /// Returns whether `link` has taken the query of the member at `index`.
    fn transmit_query(&mut self, index: usize, link: Arc<Link>, now: Instant) -> bool {
        let (member, faults) = (&mut self.members[index], self.faults);
        let transmission_index = member.transmissions.len();
        let query = OutgoingQuery {
            context: self.query.context,
            sealed: self.query.members[index].1,
            client: self.client,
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
        let link = self.choose_replica(index, now).ok().filter(|link| {
            self.members[index].transmissions.len() < MAX_TRANSMISSION_COUNT
                && !is_silent(link)
                && (!is_late || operator.try_spend_resend())
        });
        let is_sent = link.is_some_and(|link| self.transmit_query(index, link, now));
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
                return Err(ForwardingFailure::from_operator(operator, None));
            }
            QueryEvent::Refused(LinkRefusal::Query(refusal)) => Some(refusal),
            QueryEvent::Refused(LinkRefusal::UnknownKey) | QueryEvent::Lost | QueryEvent::Silent => None,
        };
        let transmissions = &mut self.members[index].transmissions;
        transmissions[transmission_index].has_failed |= !matches!(event, QueryEvent::Silent);
        let open_links =
            Vec::from_iter(transmissions.iter().filter(|sent| !sent.has_failed).map(|sent| sent.link.clone()));
        let can_succeed = open_links.iter().any(|link| !is_silent(link))
            || self.resend_query(index, false, now)
            || !open_links.is_empty() && !self.has_other_quorum(OperatorSet::from_iter([operator]));
        if can_succeed { Ok(()) } else { Err(ForwardingFailure::from_operator(operator, refusal)) }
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
        let is_due = self.late_at.is_some_and(|time| now >= time);
        if is_due {
            // An operator of the other quorum may be silent only for a moment.
            self.late_at = Some(now + MIN_LATE_MARGIN);
        }
        let is_late = is_due && self.has_other_quorum(operators);
        if is_late || now >= deadline {
            let unanswered = self.members.iter().filter(|member| member.nonce.is_none());
            unanswered.flat_map(|member| &member.transmissions).for_each(|sent| sent.link.avoid_replica(now));
            return Err(ForwardingFailure { operators, ..ForwardingFailure::default() });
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

    /// Returns whether the reader can do without `operators`, if need be at an older version. Otherwise it is better to wait for them.
    fn has_other_quorum(&self, operators: OperatorSet) -> bool {
        let (now, mut others) = (Instant::now(), self.relay.views.get_current().responsive_operators - operators);
        if now < self.received_at + SUSPECT_QUORUM_DELAY {
            others = others - self.relay.operators.list_suspects(now);
        }
        others.len() >= QUORUM_SIZE
    }
}

fn is_silent(link: &Link) -> bool {
    link.lock_state().is_none_or(|state| state.is_silent())
}
