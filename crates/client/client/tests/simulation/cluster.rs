//! Scan servers with a finite capacity, which admit work with the servers' own [`LoadController`].

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::time::{Duration, Instant, SystemTime};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_protocol::advice::Advice;
use tpir_protocol::lookup::{QueryKind, Refusal};
use tpir_server_runtime::{GateFraction, LoadController};

use crate::driver::{Response, START_TIME, SentRequest};
use crate::operator::{ROUND_TRIP, Server, alter_answer};

/// Of one server. A mask is one scan and a full share is two.
pub const SCANS_PER_SECOND: f64 = 500.0;
pub const FAULT_TIME: Duration = Duration::from_secs(3);
pub const STALL_DURATION: Duration = Duration::from_secs(2);
const PASS_DURATION: Duration = Duration::from_millis(80);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    /// One reply in 50 is 2 s late.
    Stalls,
    /// Each operator is paused for 2 s in every 100.
    Pauses,
    TwoDown,
    TwoDownWithStalls,
    /// Every server stops for 2 s, once.
    Slowdown,
    /// Three operators are down for 2 s, once.
    Outage,
    TwoLying,
    TwoSilent,
    TwoClaimingOverload,
    /// Two operators advise every client to send nothing and to wait long.
    TwoAdvisingFalsely,
    TwoAlternating,
}

struct ScanServer {
    controller: LoadController,
    clock_offset: Duration,
    busy_until: Duration,
    /// When each query in progress will be answered, and its scan count.
    queries: BinaryHeap<Reverse<(Duration, u32)>>,
    pending_scan_count: u32,
    /// The fraction at which each new reader's connection was admitted.
    gate_fractions: HashMap<usize, f64>,
    /// Exponential averages over 3 s, in queries per second.
    quorum_rate: f64,
    fallback_rate: f64,
    updated_at: Duration,
}

pub struct Cluster {
    pub fault: Fault,
    /// Also seeds the clients.
    pub seed: u64,
    /// Without it the servers only refuse queries at their hard limit, each by its own queue.
    pub sheds_early: bool,
    /// Bounds the difference between two servers' wall clocks.
    pub max_clock_offset: Duration,
    /// Bounds the difference between the times at which a new reader's connections arrive.
    pub max_arrival_jitter: Duration,
    /// The scans that started after [`FAULT_TIME`].
    pub scan_count: u64,
    servers: HashMap<String, ScanServer>,
    clock_origin: Instant,
    rng: StdRng,
}

impl Cluster {
    pub fn new(fault: Fault) -> Self {
        Self::with_seed(fault, 1)
    }

    pub fn with_seed(fault: Fault, seed: u64) -> Self {
        let (servers, clock_origin, rng) = (HashMap::new(), Instant::now(), StdRng::seed_from_u64(seed + 1));
        let (max_clock_offset, max_arrival_jitter) = (Duration::from_millis(5), Duration::ZERO);
        Self {
            fault,
            seed,
            sheds_early: true,
            max_clock_offset,
            max_arrival_jitter,
            scan_count: 0,
            servers,
            clock_origin,
            rng,
        }
    }

    pub fn handle_request(&mut self, request: &SentRequest) -> Response {
        use Fault::*;
        let (index, age) = (request.operator.index(), request.time - START_TIME);
        let is_faulty = index < 2 && age >= FAULT_TIME;
        let fault = match self.fault {
            TwoAlternating => {
                [TwoLying, TwoSilent, TwoClaimingOverload, TwoAdvisingFalsely][self.rng.random_range(0..4)]
            }
            fault => fault,
        };
        let pause_start = match fault {
            Pauses => Duration::from_secs(1 + 14 * index as u64 + age.as_secs() / 100 * 100),
            Slowdown | Outage => FAULT_TIME,
            _ => Duration::MAX,
        };
        let is_paused = age >= pause_start && age < pause_start + STALL_DURATION;
        let pause = if is_paused && fault != Outage { pause_start + STALL_DURATION - age } else { Duration::ZERO };
        let mut response = match fault {
            TwoDown | TwoDownWithStalls if is_faulty => return Response::CONNECTION_REFUSED,
            Outage if is_paused && index < 3 => return Response::CONNECTION_REFUSED,
            TwoSilent if is_faulty && request.is_query() => return Response::SILENCE,
            TwoClaimingOverload if is_faulty => Server::with_refusal(Refusal::Overloaded).handle_request(request),
            _ => self.serve_request(request, pause),
        };
        if fault == TwoLying && is_faulty {
            response = alter_answer(request, response, |answer| answer[index] ^= 1);
        }
        if fault == TwoAdvisingFalsely && is_faulty {
            response.advice = Some(Advice { min_priority: u8::MAX, delay: Duration::MAX, ..Advice::default() });
        }
        if matches!(fault, Stalls | TwoDownWithStalls) && self.rng.random_ratio(1, 50) {
            response.delay += STALL_DURATION;
        }
        response
    }

    fn serve_request(&mut self, request: &SentRequest, pause: Duration) -> Response {
        let Self { servers, rng, clock_origin, sheds_early, max_clock_offset, max_arrival_jitter, .. } = self;
        let state = servers
            .entry(request.endpoint.clone())
            .or_insert_with(|| ScanServer::new(*clock_origin, rng.random_range(Duration::ZERO..*max_clock_offset)));
        let now = state.updated_at.max(request.time + pause);
        let instant = *clock_origin + now;
        state.advance_time(now, *clock_origin);
        let mut gate_fraction = GateFraction(None);
        if let Some(reader_id) = request.new_reader_id.filter(|_| *sheds_early) {
            let mut choose_jitter = || match max_arrival_jitter.is_zero() {
                true => Duration::ZERO,
                false => rng.random_range(Duration::ZERO..*max_arrival_jitter),
            };
            if !state.gate_fractions.contains_key(&reader_id)
                && let Some(fraction) = state
                    .controller
                    .admit_connection(SystemTime::UNIX_EPOCH + now + state.clock_offset + choose_jitter(), instant)
            {
                state.gate_fractions.insert(reader_id, fraction);
            }
            gate_fraction.0 = state.gate_fractions.get(&reader_id).copied();
            if gate_fraction.0.is_none() {
                return Response::REJECTED.with_delay(pause + ROUND_TRIP);
            }
        }

        let reports_fallbacks = state.fallback_rate > (0.25 * 7.0 / 5.0 * state.quorum_rate).max(1.0);
        let (mut server, mut delay) = (Server { reports_fallbacks, ..Server::default() }, pause + ROUND_TRIP);
        if let Some(query) = request.decode_query() {
            let scan_delay = Duration::from_secs_f64(f64::from(state.pending_scan_count) / SCANS_PER_SECOND);
            state.controller.record_query(query.priority, gate_fraction, scan_delay, instant);
            if state.controller.is_within_hard_limit(query.priority, scan_delay, 0.0) {
                delay += state.start_query(query.kind, PASS_DURATION.mul_f64(rng.random_range(0.9..1.1)), now);
                self.scan_count += u64::from(now >= START_TIME + FAULT_TIME) * (1 + u64::from(request.is_full_query()));
            } else {
                server.refusal = Some(Refusal::Overloaded);
            }
        }
        let min_priority = state.controller.get_min_priority(gate_fraction, instant);
        let advice = Advice { min_priority, delay: state.controller.get_delay(instant), ..Advice::default() };
        let response = server.handle_request(&SentRequest { time: now, ..request.clone() });
        Response { delay, advice: sheds_early.then_some(advice), ..response }
    }
}

impl ScanServer {
    fn new(clock_origin: Instant, clock_offset: Duration) -> Self {
        Self {
            controller: LoadController::new(LoadController::DEFAULT_MAX_DELAY, clock_origin),
            clock_offset,
            busy_until: Duration::ZERO,
            queries: BinaryHeap::new(),
            pending_scan_count: 0,
            gate_fractions: HashMap::new(),
            quorum_rate: 0.0,
            fallback_rate: 0.0,
            updated_at: Duration::ZERO,
        }
    }

    fn advance_time(&mut self, now: Duration, clock_origin: Instant) {
        while let Some(&Reverse((answered_at, scan_count))) = self.queries.peek().filter(|query| query.0.0 <= now) {
            self.queries.pop();
            self.pending_scan_count -= scan_count;
            self.controller.record_answer(clock_origin + answered_at);
        }
        let decay = (-(now - std::mem::replace(&mut self.updated_at, now)).as_secs_f64() / 3.0).exp();
        (self.quorum_rate, self.fallback_rate) = (self.quorum_rate * decay, self.fallback_rate * decay);
    }

    /// Returns the time until the answer.
    fn start_query(&mut self, kind: QueryKind, pass_duration: Duration, now: Duration) -> Duration {
        self.quorum_rate += f64::from(kind == QueryKind::Quorum { is_resend: false }) / 3.0;
        self.fallback_rate += f64::from(kind == QueryKind::Full { is_fallback: true }) / 3.0;
        let (scan_count, backlog) =
            (1 + u32::from(matches!(kind, QueryKind::Full { .. })), self.busy_until.saturating_sub(now));
        self.busy_until = now + backlog + Duration::from_secs_f64(f64::from(scan_count) / SCANS_PER_SECOND);
        self.pending_scan_count += scan_count;
        self.queries.push(Reverse((now + backlog + pass_duration, scan_count)));
        backlog + pass_duration
    }
}
