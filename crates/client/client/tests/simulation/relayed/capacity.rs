//! Real clients, the relays' real queues and the scan servers' real credit, in one loop. The scan and the network are modelled.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_client::sans_io::{Floor, LookupOptions, Planner, PlannerStep, Reader, RelayExchange, Session};
use tpir_client::{EndpointPolicy, RefusalReason};
use tpir_credit::{
    CreditPool, Decision, LinkCredit, LookupQueue, OperatorHealth, ShareReservation, Shortage, compute_query_cost,
};
use tpir_pir::{OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_protocol::encode;
use tpir_protocol::relay::{RelayedOutcome, RelayedReply, VIEW_PATH};
use tpir_table::synthetic::generate_key;

use super::driver::generate_seed;
use super::model::{Model, RelayedRequest, UNIX_ORIGIN, get_relay_index};
use crate::driver::START_TIME;
use crate::table::get_expected_record;

const STEP: Duration = Duration::from_millis(5);
const HEARTBEAT_STEP_COUNT: u32 = 5;
const RELAY_COUNT: usize = 3;
const CLIENT_COUNT: usize = 6;
/// The masks that an operator scans in a second, and the seconds of them for which it grants credit.
const FULL_CAPACITY: f64 = 100.0;
const MAX_BACKLOG_SECONDS: f64 = 0.4;
/// 70% of the capacity of five operators.
const LOOKUPS_PER_SECOND: f64 = 70.0;
const FAULT_TIME: Duration = Duration::from_millis(500);
const LOAD_DURATION: Duration = Duration::from_secs(5);
const HEALTH: OperatorHealth = OperatorHealth { responsive: OperatorSet::ALL, preferred: OperatorSet::ALL };

/// A request that a relay has received.
struct OpenRequest {
    lookup_index: usize,
    exchange: RelayExchange,
    request: RelayedRequest,
}

struct Link {
    server_credit: LinkCredit,
    grant: u32,
    used_credit: Rc<Cell<u32>>,
}

/// Returns its cost to a link's `used_credit` when it is dropped.
struct RelayReservation(Rc<Cell<u32>>, u32);

impl Drop for RelayReservation {
    fn drop(&mut self) {
        self.0.update(|used_credit| used_credit - self.1);
    }
}

struct Operator {
    /// One for each relay.
    links: [Link; RELAY_COUNT],
    /// The member that finishes last holds the only reference to its request.
    queries: VecDeque<(Rc<OpenRequest>, RelayReservation, ShareReservation)>,
    /// The work done on the first query.
    progress: f64,
}

#[derive(Debug, Default)]
struct Counts {
    offered: u32,
    answered: u32,
    refused: u32,
    /// In masks.
    work: u32,
    max_refusal_latency: Duration,
}

struct Simulation {
    model: Model,
    origin: Instant,
    now: Duration,
    /// Each with its start time, until it ends.
    lookups: Vec<Option<(Duration, Planner)>>,
    queues: [LookupQueue<OpenRequest>; RELAY_COUNT],
    operators: [Operator; OPERATOR_COUNT],
    counts: Counts,
}

impl Simulation {
    fn poll_lookup(&mut self, lookup_index: usize) {
        while let Some((started_at, planner)) = &mut self.lookups[lookup_index] {
            match planner.poll(self.now) {
                PlannerStep::WaitUntil(_) => return,
                PlannerStep::SendToRelay(exchange) => self.receive_request(lookup_index, exchange),
                PlannerStep::PersistFloor(_) => {}
                PlannerStep::FindRecord(row) => {
                    let outcome = row.find_record().unwrap();
                    let expected = get_expected_record(&generate_key(lookup_index as u64), outcome.version());
                    assert!(outcome.record() == expected.as_ref());
                    (self.counts.answered, self.lookups[lookup_index]) = (self.counts.answered + 1, None);
                }
                PlannerStep::Refuse(refusal) => {
                    assert_eq!(refusal.reason, RefusalReason::Overloaded);
                    self.counts.max_refusal_latency = self.counts.max_refusal_latency.max(self.now - *started_at);
                    (self.counts.refused, self.lookups[lookup_index]) = (self.counts.refused + 1, None);
                }
                _ => panic!("lookup {lookup_index} has left the relayed path"),
            }
        }
    }

    fn receive_request(&mut self, lookup_index: usize, exchange: RelayExchange) {
        let sent = exchange.get_request();
        let (url, path, body) = (sent.base_url.to_string(), sent.path.clone(), sent.body.clone());
        let open = OpenRequest { lookup_index, exchange, request: RelayedRequest { time: self.now, url, path, body } };
        let Some(query) = open.request.decode_query() else { return self.send_reply(open, None) };
        let members = OperatorSet::from_iter(query.members.iter().map(|&(id, _)| id));
        self.queues[get_relay_index(&open.request)].push_lookup(
            open,
            members,
            members.len() == 1,
            self.origin + self.now,
        );
    }

    /// Without `refusal`, the reply is the model's.
    fn send_reply(&mut self, open: OpenRequest, refusal: Option<RelayedOutcome>) {
        let view_request = RelayedRequest { path: VIEW_PATH.into(), body: None, ..open.request.clone() };
        let mut body = self.model.handle_request(if refusal.is_some() { &view_request } else { &open.request }).body;
        if let Some(outcome) = refusal {
            body = Some(encode(&RelayedReply { outcome, view: body.as_deref() }));
        }
        let event = open.exchange.finish(body.map(Into::into), self.now);
        if let Some((_, planner)) = &mut self.lookups[open.lookup_index] {
            planner.handle_event(event);
        }
    }

    fn dispatch_lookups(&mut self, relay_index: usize) {
        let reserve_credit = |open: &OpenRequest, id: OperatorId| {
            let Link { grant, used_credit, .. } = &self.operators[id.index()].links[relay_index];
            if used_credit.get() >= *grant {
                return Err(Shortage::Operator);
            }
            let context = open.request.decode_query().unwrap().context;
            let cost = compute_query_cost(context.share_count, context.is_full);
            used_credit.update(|used_credit| used_credit + cost);
            Ok((id, context, RelayReservation(used_credit.clone(), cost)))
        };
        for (open, decision) in
            self.queues[relay_index].dispatch_lookups(HEALTH, self.origin + self.now, reserve_credit)
        {
            match decision {
                Decision::Forward(members) => {
                    let open = Rc::new(open);
                    for (id, context, reservation) in members {
                        let operator = &mut self.operators[id.index()];
                        let shares = operator.links[relay_index].server_credit.reserve_shares(1, context.is_full);
                        self.counts.work += reservation.1;
                        operator.queries.push_back((open.clone(), reservation, shares.expect("the relay had credit")));
                    }
                }
                Decision::Redirect(operators) | Decision::Unavailable(operators) => {
                    self.send_reply(open, Some(RelayedOutcome::Failed { operators, is_version_refused: false }));
                }
                Decision::Overloaded => self.send_reply(open, Some(RelayedOutcome::Overloaded { retry_after_ms: 250 })),
            }
        }
    }

    fn run_operator(&mut self, index: usize, capacity: f64, is_heartbeat_due: bool) {
        let operator = &mut self.operators[index];
        for link in operator.links.iter_mut().filter(|_| is_heartbeat_due) {
            link.grant = link.server_credit.update_grant((capacity * MAX_BACKLOG_SECONDS) as u32);
        }
        operator.progress =
            if operator.queries.is_empty() { 0.0 } else { operator.progress + capacity * STEP.as_secs_f64() };
        if let Some((open, reservation, _)) =
            operator.queries.pop_front_if(|(_, reservation, _)| operator.progress >= reservation.1.into())
        {
            operator.progress -= f64::from(reservation.1);
            Rc::into_inner(open).into_iter().for_each(|open| self.send_reply(open, None));
        }
    }
}

/// Offers a constant load. From [`FAULT_TIME`] on, each operator has its fraction of [`FULL_CAPACITY`].
fn simulate_load(capacity_fractions: [f64; OPERATOR_COUNT]) -> Counts {
    let (model, origin, wall_clock) = (Model::new(), Instant::now(), Arc::<Mutex<Duration>>::default());
    let sessions: [_; CLIENT_COUNT] = std::array::from_fn(|_| {
        let (config, clock) = (model.create_config_with_relays(RELAY_COUNT, false), wall_clock.clone());
        Session::with_relays(&config, EndpointPolicy::Sticky, Arc::new(move || *clock.lock())).unwrap()
    });
    let operators = std::array::from_fn(|_| {
        let pool = Arc::<CreditPool>::default();
        let links =
            std::array::from_fn(|_| Link { server_credit: pool.add_link(), grant: 0, used_credit: Rc::default() });
        Operator { links, queries: VecDeque::new(), progress: 0.0 }
    });
    let queues = std::array::from_fn(|_| LookupQueue::new(origin + START_TIME));
    let (lookups, counts) = Default::default();
    let mut simulation = Simulation { model, origin, now: START_TIME, lookups, queues, operators, counts };
    let (mut rng, timeout) = (StdRng::seed_from_u64(1), LookupOptions::default().timeout);
    for step_index in 0.. {
        let elapsed = STEP * step_index;
        if elapsed >= LOAD_DURATION && simulation.lookups.iter().all(Option::is_none) {
            break;
        }
        assert!(elapsed < LOAD_DURATION + timeout, "a lookup has outlasted its timeout");
        simulation.now = START_TIME + elapsed;
        *wall_clock.lock() = *UNIX_ORIGIN + simulation.now;
        if elapsed < LOAD_DURATION && rng.random_bool(LOOKUPS_PER_SECOND * STEP.as_secs_f64()) {
            let session = sessions[rng.random_range(0..CLIENT_COUNT)].clone();
            let reader = Reader { session, floor: Floor::default(), timeout, generate_seed };
            let planner =
                reader.start_lookup(generate_key(simulation.counts.offered.into()).as_bytes(), 0, None, simulation.now);
            simulation.lookups.push(Some((simulation.now, planner)));
            simulation.counts.offered += 1;
        }
        for (index, fraction) in capacity_fractions.into_iter().enumerate() {
            let capacity = FULL_CAPACITY * if elapsed < FAULT_TIME { 1.0 } else { fraction };
            simulation.run_operator(index, capacity, step_index % HEARTBEAT_STEP_COUNT == 0);
        }
        (0..simulation.lookups.len()).for_each(|index| simulation.poll_lookup(index));
        (0..RELAY_COUNT).for_each(|index| simulation.dispatch_lookups(index));
    }
    simulation.counts
}

#[test]
fn the_work_for_each_offered_lookup_does_not_rise_when_the_capacity_of_all_operators_falls() {
    let mut previous_work = u32::MAX;
    for fraction in [1.0, 0.6, 0.35, 0.2] {
        let counts = simulate_load([fraction; OPERATOR_COUNT]);
        // The arrivals are the same in every run.
        assert!(
            counts.work <= previous_work && counts.work == QUORUM_SIZE as u32 * counts.answered,
            "{fraction}: {counts:?}"
        );
        previous_work = counts.work;
        assert!(counts.max_refusal_latency < Duration::from_secs(1), "{fraction}: {counts:?}");
        let peak = fraction * FULL_CAPACITY * OPERATOR_COUNT as f64 / QUORUM_SIZE as f64;
        assert_eq!(counts.refused > 0, peak < LOOKUPS_PER_SECOND, "{fraction}: {counts:?}");
        let min_count =
            FAULT_TIME.as_secs_f64() * LOOKUPS_PER_SECOND + 0.9 * peak * (LOAD_DURATION - FAULT_TIME).as_secs_f64();
        assert!(counts.refused == 0 || f64::from(counts.answered) >= min_count, "{fraction}: {counts:?}");
    }
}

#[test]
fn two_slow_operators_cause_neither_a_refusal_nor_more_work() {
    let counts = simulate_load([0.25, 1.0, 1.0, 0.25, 1.0, 1.0, 1.0]);
    assert_eq!((counts.refused, counts.work), (0, QUORUM_SIZE as u32 * counts.offered), "{counts:?}");
}
