//! Admits whole lookups: by the relay's own load, and then through one queue for the operators' credit.
//!
//! The node's load controller sees only the relay's own delays. While the queue refuses lookups, it also sheds that fraction
//! of the new readers at their connections, before they have downloaded or sealed anything.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tpir_credit::{Decision, LookupQueue, Shortage};
use tpir_pir::{EARLY_MASK_COUNT, MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet};
use tpir_protocol::relay::RelayedQuery;
use tpir_protocol::relay_link::HEARTBEAT_INTERVAL;
use tpir_protocol::sealing::{KeyId, QueryContext};
use tpir_server_runtime::{GateFraction, LoadController};
use tpir_transport::ClientId;

use crate::link::{CreditClaim, CreditReservation, Link};
use crate::operator_balance::{Backlogs, OperatorBalance};
use crate::operators::Operators;
use crate::state::Relay;

/// While lookups wait, returned credit is handed out this often.
const DISPATCH_INTERVAL: Duration = Duration::from_millis(2);
/// Outlasts the relay's own backlog after a pause of its host.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
/// After this time without a reply, a reader has repeated its query elsewhere.
const MIN_ABANDONING_PAUSE: Duration = Duration::from_millis(2500);
/// The time in which the relay reads the requests of such a pause.
const RESUMPTION_DURATION: Duration = Duration::from_millis(300);

/// The replica that gets one member's query.
pub(crate) type ReservedReplica = (Arc<Link>, CreditReservation);

pub(crate) struct Admission {
    operators: Arc<Operators>,
    controller: Arc<Mutex<LoadController>>,
    queue: Mutex<LookupQueue<QueuedQuery>>,
    has_queued_query: Notify,
    backlog_percent: AtomicU8,
    pub balance: Mutex<OperatorBalance>,
}

struct QueuedQuery {
    context: QueryContext,
    /// In order of operator id.
    key_ids: [KeyId; OPERATOR_COUNT],
    client: Option<ClientId>,
    received_at: tokio::time::Instant,
    decision: oneshot::Sender<Decision<ReservedReplica>>,
}

impl Relay {
    /// Waits until every member of `query` has a replica with credit, or until the queue gives up.
    pub async fn reserve_replicas(
        &self,
        query: &RelayedQuery<'_>,
        client: Option<ClientId>,
    ) -> Decision<ReservedReplica> {
        let ((decision, receiver), received_at) = (oneshot::channel(), tokio::time::Instant::now());
        let mut key_ids = [KeyId::default(); OPERATOR_COUNT];
        query.members.iter().for_each(|(operator, sealed)| key_ids[operator.index()] = sealed.key_id);
        let queued = QueuedQuery { context: query.context, key_ids, client, received_at, decision };
        let members = query.members.iter().map(|&(operator, _)| operator).collect();
        {
            let mut queue = self.admission.queue.lock();
            let is_first = queue.is_empty();
            queue.push_lookup(queued, members, is_continuation(query), received_at.into_std());
            if is_first && self.dispatch_queries(&mut queue) {
                self.admission.has_queued_query.notify_one();
            }
        }
        receiver.await.unwrap_or(Decision::Overloaded)
    }

    /// Never returns.
    pub async fn serve_queue(self: Arc<Self>) {
        loop {
            tokio::time::sleep(DISPATCH_INTERVAL).await;
            if !self.dispatch_queries(&mut self.admission.queue.lock()) {
                self.admission.has_queued_query.notified().await;
            }
        }
    }

    /// Returns whether queries are still waiting.
    fn dispatch_queries(&self, queue: &mut LookupQueue<QueuedQuery>) -> bool {
        let now = tokio::time::Instant::now();
        let reserve_replica = |query: &QueuedQuery, id: OperatorId| {
            let (operator, claim) = (self.operators.get_operator(id), CreditClaim::Ordinary(query.client));
            let link = operator.choose_replica(&query.context, &query.key_ids[id.index()], claim, |_| Some(0), now)?;
            if link.is_silent() && self.has_other_quorum(OperatorSet::from_iter([id]), query.received_at) {
                return Err(Shortage::Unavailable);
            }
            let credit = link.lock_state().ok_or(Shortage::Unavailable)?.reserve_credit(&query.context, query.client);
            Ok((link, credit))
        };
        let health = self.views.get_current().describe_health();
        for (query, decision) in queue.dispatch_lookups(health, now.into_std(), reserve_replica) {
            // The reader may have left, and the credit then returns.
            _ = query.decision.send(decision);
        }
        !queue.is_empty()
    }

    /// Records that `operator` has refused a query as overloaded. Returns whether three operators are full or down.
    pub fn record_overloaded_operator(&self, operator: OperatorId, now: Instant) -> bool {
        let mut queue = self.admission.queue.lock();
        queue.record_full_operator(operator, now);
        queue.lacks_quorum(self.views.get_current().describe_health(), OperatorSet::default(), now)
    }

    /// Returns whether three operators are full, down or in `excluded`.
    pub fn lacks_quorum(&self, excluded: OperatorSet, now: Instant) -> bool {
        self.admission.queue.lock().lacks_quorum(self.views.get_current().describe_health(), excluded, now)
    }
}

impl Admission {
    pub fn new(operators: Arc<Operators>, controller: Arc<Mutex<LoadController>>) -> Arc<Self> {
        controller.lock().set_grace_period(GRACE_PERIOD);
        let (queue, (has_queued_query, backlog_percent, balance)) =
            (Mutex::new(LookupQueue::new(Instant::now())), Default::default());
        Arc::new(Self { operators, controller, queue, has_queued_query, backlog_percent, balance })
    }

    /// Never returns.
    pub async fn monitor_backlog(self: Arc<Self>) {
        loop {
            let backlogs = self.list_backlogs();
            self.backlog_percent.store(compute_quorum_backlog(backlogs), Relaxed);
            self.balance.lock().record_backlogs(backlogs);
            let refused_fraction = self.queue.lock().compute_refused_fraction(Instant::now());
            self.controller.lock().set_refused_fraction(refused_fraction);
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Records the arrival of `query`, and returns whether the relay's own load allows it.
    pub fn admit_query(&self, query: &RelayedQuery, gate_fraction: GateFraction, now: Instant) -> bool {
        let (priority, mut controller) = (rand::random(), self.controller.lock());
        controller.record_query(priority, gate_fraction, Duration::ZERO, now);
        gate_fraction.0.is_some()
            || is_continuation(query)
            || priority >= controller.get_min_priority(gate_fraction, now)
    }

    /// Returns the largest backlog in the best quorum, and whether the relay sheds any lookups.
    pub fn describe_load(&self, now: Instant) -> (u8, bool) {
        let is_refusing = self.queue.lock().compute_refused_fraction(now) > 0.0;
        (self.backlog_percent.load(Relaxed), is_refusing || self.controller.lock().get_admitted_fraction(now) < 1.0)
    }

    /// Returns the age of the oldest query in the best quorum, without a pause of the relay.
    pub fn measure_quorum_delay(&self, now: tokio::time::Instant) -> Duration {
        let mut ages = [None; OPERATOR_COUNT];
        OperatorId::all().for_each(|id| ages[id.index()] = self.operators.get_operator(id).measure_queue_age(now));
        compute_quorum_backlog(ages).min(now.into_std().saturating_duration_since(self.find_pause(now.into_std()).end))
    }

    /// Returns the relay's own latest pause that still matters.
    pub fn find_pause(&self, now: Instant) -> Range<Instant> {
        self.queue.lock().find_pause(now)
    }

    /// Returns `Some` if a query that is read at `now` may have waited through a long pause of the relay, and holds the time
    /// from which no query has. Most of those queries have no reader any more, and would displace the others at the operators.
    pub fn find_resumption_end(&self, now: Instant) -> Option<Instant> {
        compute_resumption_end(self.find_pause(now), now)
    }

    pub fn record_answer(&self, now: Instant) {
        self.controller.lock().record_answer(now);
    }

    fn list_backlogs(&self) -> Backlogs {
        let (mut backlogs, now) = (Backlogs::default(), tokio::time::Instant::now());
        OperatorId::all()
            .for_each(|id| backlogs[id.index()] = self.operators.get_operator(id).find_backlog_percent(now));
        backlogs
    }
}

/// Returns whether `query` is a part of a full query or completes early masks. Its lookup has then been admitted before.
fn is_continuation(query: &RelayedQuery) -> bool {
    query.members.len() < EARLY_MASK_COUNT
}

fn compute_resumption_end(pause: Range<Instant>, now: Instant) -> Option<Instant> {
    Some(pause.end + RESUMPTION_DURATION).filter(|&end| now < end && pause.end - pause.start >= MIN_ABANDONING_PAUSE)
}

/// Returns the largest backlog in the best quorum. Without a quorum it is zero, since readers should then go direct.
fn compute_quorum_backlog<T: Copy + Default + Ord>(mut backlogs: [Option<T>; OPERATOR_COUNT]) -> T {
    backlogs.sort_unstable_by_key(|backlog| backlog.map(std::cmp::Reverse));
    backlogs[MAX_FAULT_COUNT].unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_queries_just_after_a_long_pause_may_be_abandoned() {
        for (pause_ms, later_ms, expected) in [(2500, 0, true), (2500, 299, true), (2500, 300, false), (2400, 0, false)]
        {
            let start = Instant::now();
            let resumed_at = start + Duration::from_millis(pause_ms);
            let now = resumed_at + Duration::from_millis(later_ms);
            let expected_end = expected.then(|| resumed_at + RESUMPTION_DURATION);
            assert_eq!(compute_resumption_end(start..resumed_at, now), expected_end, "{pause_ms}, {later_ms}");
        }
    }

    #[test]
    fn two_operators_that_are_down_or_claim_a_backlog_do_not_raise_that_of_the_quorum() {
        for (faulty, expected_percent) in [
            ([Some(255), Some(255), Some(10)], 20),
            ([None, Some(255), Some(10)], 20),
            ([None, None, Some(90)], 90),
            ([Some(80), Some(255), Some(70)], 70),
            ([None, None, None], 0),
        ] {
            let [first, second, third] = faulty;
            let backlogs = [Some(5), first, Some(20), second, Some(0), third, Some(15)];
            assert_eq!(compute_quorum_backlog(backlogs), expected_percent, "{faulty:?}");
        }
    }
}
