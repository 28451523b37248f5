//! One replica of every operator drops all packets.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::time::Duration;

use tpir_client::EndpointPolicy;
use tpir_protocol::advice::Advice;
use tpir_protocol::lookup::{HEAD_PATH, METADATA_PATH, QUERY_PATH};

use crate::driver::{Reader, Response, START_TIME, SentRequest, Simulation};
use crate::failover::create_simulation;
use crate::operator::{QUERY_LATENCY, respond_honestly};
use crate::privacy::assert_key_independence;
use crate::table::format_address;

/// Three replicas of two shards.
const ENDPOINT_COUNT: usize = 6;
const SILENT_ENDPOINT_COUNT: usize = 2;
const MAX_EXTRA_LATENCY: Duration = Duration::from_millis(500);
const POLICIES: [EndpointPolicy; 3] = [EndpointPolicy::Sticky, EndpointPolicy::Spread, EndpointPolicy::Browser];

#[derive(Clone, Copy, Debug)]
struct Scenario {
    policy: EndpointPolicy,
    /// This many operators refuse every connection.
    down_count: usize,
    /// From this time, the first replica of each operator is silent.
    silence_time: Duration,
    /// Added to the requests that an endpoint receives before it is connected.
    handshake_duration: Duration,
}

impl Scenario {
    fn create_simulation(self, seed: u64) -> Simulation<'static> {
        let mut connection_times = HashMap::new();
        create_simulation(seed, ENDPOINT_COUNT, self.policy, move |request| {
            let is_at = |index| request.endpoint.ends_with(&format_address(request.operator, index));
            if request.operator.index() < self.down_count {
                Response::CONNECTION_REFUSED
            } else if request.time >= self.silence_time && (0..SILENT_ENDPOINT_COUNT).any(is_at) {
                Response::SILENCE
            } else {
                let connected_at =
                    connection_times.entry(request.endpoint.clone()).or_insert(request.time + self.handshake_duration);
                let response = respond_honestly(request);
                Response { delay: response.delay + connected_at.saturating_sub(request.time), ..response }
            }
        })
    }

    /// Returns the p99 latency of the last of `lookup_count` consecutive lookups, over 600 clients.
    fn measure_p99(self, lookup_count: usize) -> Duration {
        let measure_latency = |seed| {
            let mut simulation = self.create_simulation(seed);
            let completions = (0..lookup_count).map(|index| {
                simulation.now = simulation.now.max(START_TIME + Duration::from_secs(index as u64));
                simulation.run_lookup("key-1")
            });
            let completion = Vec::from_iter(completions).pop().unwrap();
            assert!(completion.result.is_ok() && !simulation.has_repeated_share(), "{self:?}, {seed}: {completion:?}");
            completion.latency
        };
        let mut latencies = Vec::from_iter((0..600).map(measure_latency));
        latencies.sort_unstable();
        let p99 = latencies[latencies.len() * 99 / 100 - 1];
        println!("{self:?}, lookup {lookup_count}: p99 {p99:?}, maximum {:?}", latencies[latencies.len() - 1]);
        p99
    }
}

/// The replicas fall silent just before a client's last lookup.
fn assert_short_tail(policies: &[EndpointPolicy], lookup_count: usize, handshake_duration: Duration) {
    let silence_time = START_TIME + Duration::from_secs(lookup_count as u64 - 1);
    let scenarios = policies
        .iter()
        .flat_map(|&policy| [0, 2].map(|down_count| Scenario { policy, down_count, silence_time, handshake_duration }));
    let misses = Vec::from_iter(scenarios.filter(|&scenario| {
        let control = Scenario { silence_time: Duration::MAX, ..scenario };
        scenario.measure_p99(lookup_count) > control.measure_p99(lookup_count) + MAX_EXTRA_LATENCY
    }));
    assert!(misses.is_empty(), "{misses:?}");
}

#[test]
fn new_reader_leaves_silent_replicas_within_half_a_second() {
    assert_short_tail(&POLICIES, 1, Duration::ZERO);
}

#[test]
fn new_reader_with_slow_handshakes_leaves_silent_replicas_within_half_a_second() {
    assert_short_tail(&[EndpointPolicy::Sticky, EndpointPolicy::Browser], 1, Duration::from_millis(90));
}

#[test]
fn connected_reader_leaves_silent_replicas_within_half_a_second() {
    assert_short_tail(&POLICIES, 2, Duration::ZERO);
}

#[test]
fn reader_that_draws_only_silent_endpoints_beside_two_dead_operators_leaves_them_before_the_round_stalls() {
    for (seed, policy) in (0..30).zip(POLICIES.into_iter().cycle()) {
        for path in [HEAD_PATH, METADATA_PATH] {
            let mut silent_endpoints = HashMap::new();
            let mut simulation = create_simulation(seed, ENDPOINT_COUNT, policy, |request| {
                if request.operator.index() < 2 {
                    Response::CONNECTION_REFUSED
                } else if request.path == path
                    && *silent_endpoints.entry(request.operator.index()).or_insert(request.endpoint.clone())
                        == request.endpoint
                {
                    Response::SILENCE
                } else {
                    respond_honestly(request)
                }
            });
            let completion = simulation.run_lookup("key-1");
            // A reader that has asked neither dead operator first waits about 1 s for any sign of its link.
            let is_quick = completion.result.is_ok() && completion.latency < Duration::from_millis(1200);
            assert!(is_quick, "{policy:?}, {path}, seed {seed}: {completion:?}");
        }
    }
}

#[test]
fn two_dead_operators_cause_no_resend_on_a_slow_link() {
    const ROUND_TRIP: Duration = Duration::from_millis(150);
    for seed in 0..20 {
        let mut simulation = create_simulation(seed, ENDPOINT_COUNT, EndpointPolicy::Sticky, |request| {
            if request.operator.index() < 2 {
                Response::CONNECTION_REFUSED.with_delay(ROUND_TRIP)
            } else {
                respond_honestly(request).with_delay(4 * ROUND_TRIP)
            }
        });
        assert!(simulation.run_lookup("key-1").result.is_ok());
        let requests = simulation.requests.iter().filter(|request| request.operator.index() >= 2);
        assert_eq!(HashSet::<_>::from_iter(requests.map(|request| &request.endpoint)).len(), 5, "seed {seed}");
    }
}

#[test]
fn silent_replicas_are_left_in_the_same_way_for_every_key() {
    for (seed, policy) in (0..12).zip(POLICIES.into_iter().cycle()) {
        let scenario = Scenario {
            policy,
            down_count: 2,
            silence_time: START_TIME + Duration::from_millis(200),
            handshake_duration: Duration::ZERO,
        };
        assert_key_independence(|| scenario.create_simulation(seed), Reader::Same, 10);
    }
}

/// Operators 1 and 2 answer at once. The others take `delay` for a query and say so.
fn respond_with_two_fast_operators(delay: Duration, request: &SentRequest) -> Response {
    let delay = if request.operator.index() < 2 { Duration::ZERO } else { delay };
    let response = Response { advice: Some(Advice { delay, ..Advice::default() }), ..respond_honestly(request) };
    if request.is_query() { response.with_delay(delay + Duration::from_millis(1)) } else { response }
}

#[test]
fn two_fast_operators_cause_no_resend_to_slow_ones() {
    for delay in [QUERY_LATENCY, Duration::from_millis(300), Duration::from_secs(2)] {
        for seed in 0..20 {
            let respond = |request: &SentRequest| respond_with_two_fast_operators(delay, request);
            let mut simulation = create_simulation(seed, ENDPOINT_COUNT, EndpointPolicy::Sticky, respond);
            assert!(simulation.run_lookup("key-1").result.is_ok());
            assert_eq!(simulation.requests.iter().filter(|request| request.is_query()).count(), 5, "{delay:?}, {seed}");
        }
    }
}

#[test]
fn reader_asks_no_further_endpoints_of_a_late_operator_while_others_are_overloaded() {
    for seed in 0..20 {
        let mut simulation = create_simulation(seed, 50, EndpointPolicy::Sticky, |request| {
            let advice = Some(Advice { min_priority: 1, ..Advice::default() });
            let response = Response { advice, ..respond_honestly(request) };
            let is_late = request.operator.index() < 3 && request.path == HEAD_PATH;
            if is_late { response.with_delay(Duration::from_millis(900)) } else { response }
        });
        assert!(simulation.run_lookup("key-1").result.is_ok());
        for operator_index in 0..3 {
            let requests = simulation.requests.iter().filter(|request| request.operator.index() == operator_index);
            let endpoints = HashSet::<_>::from_iter(requests.map(|request| &request.endpoint));
            assert!(endpoints.len() <= 3, "seed {seed}: {endpoints:?}");
        }
    }
}

#[test]
fn equal_delay_of_all_operators_causes_no_resend() {
    for (seed, policy) in (0..6).zip(POLICIES.into_iter().cycle()) {
        let (pause_time, query_count) = (START_TIME + Duration::from_secs(1), Cell::new(0));
        let mut simulation = create_simulation(seed, 2, policy, |request| {
            let response = respond_honestly(request);
            if request.time < pause_time || request.path != QUERY_PATH {
                return response;
            }
            query_count.set(query_count.get() + 1);
            response.with_delay(Duration::from_secs(2))
        });
        assert!(simulation.run_lookup("key-1").result.is_ok());
        simulation.now = pause_time;
        assert!(simulation.run_lookup("key-1").result.is_ok());
        assert_eq!(query_count.get(), 5, "{policy:?}, seed {seed}");
    }
}

/// Once `START_TIME` is 1 s past, the first endpoint that each operator has been asked at is silent.
fn create_simulation_with_silent_connections(seed: u64, policy: EndpointPolicy) -> Simulation<'static> {
    let (silence_time, mut silent_endpoints) = (START_TIME + Duration::from_secs(1), HashMap::new());
    let mut simulation = create_simulation(seed, 2, policy, move |request| {
        let is_silent = request.time >= silence_time
            && *silent_endpoints.entry(request.operator.index()).or_insert(request.endpoint.clone())
                == request.endpoint;
        if is_silent { Response::SILENCE } else { respond_honestly(request) }
    });
    assert!(simulation.run_lookup("key-1").result.is_ok());
    simulation.now = silence_time;
    simulation
}

#[test]
fn connected_reader_leaves_silent_replicas_within_two_seconds_if_all_of_its_queries_reach_them() {
    for ((seed, policy), lookup_count) in (0..24).zip(POLICIES.into_iter().cycle()).zip([1, 100].into_iter().cycle()) {
        let mut simulation = create_simulation_with_silent_connections(seed, policy);
        for completion in simulation.run_lookups(lookup_count, Duration::from_millis(20)) {
            let is_quick = completion.result.is_ok() && completion.latency < Duration::from_secs(2);
            assert!(is_quick, "{policy:?}, seed {seed}: {completion:?}");
        }
    }
    assert_key_independence(|| create_simulation_with_silent_connections(1, EndpointPolicy::Sticky), Reader::Same, 3);
}

/// Returns the numbers of queries and heads of 15 lookups, after another has connected. `get_delay` gets each of
/// their requests and the time since their start.
fn count_delayed_requests(
    seed: u64,
    policy: EndpointPolicy,
    get_delay: impl Fn(&SentRequest, Duration) -> Duration,
) -> (usize, usize) {
    let start_time = START_TIME + Duration::from_secs(1);
    let mut simulation = create_simulation(seed, 3, policy, |request| {
        let response = respond_honestly(request);
        let delay = request.time.checked_sub(start_time).map_or(Duration::ZERO, |age| get_delay(request, age));
        Response { delay: response.delay + delay, ..response }
    });
    assert!(simulation.run_lookup("key-1").result.is_ok());
    simulation.requests.clear();
    simulation.now = start_time;
    assert!(simulation.run_lookups(15, Duration::from_millis(10)).iter().all(|completion| completion.result.is_ok()));
    (simulation.count_requests(QUERY_PATH), simulation.count_requests(HEAD_PATH))
}

#[test]
fn slow_scans_and_a_pause_of_all_replicas_cause_no_resend_and_few_heads() {
    const DELAY: Duration = Duration::from_secs(3);
    for (seed, policy) in (0..12).zip(POLICIES.into_iter().cycle()) {
        let slow_scans = count_delayed_requests(seed, policy, |request, _| DELAY * request.is_query().into());
        // After the pause, the connections without queries reply first.
        let pause = count_delayed_requests(seed, policy, |_, age| {
            (DELAY + Duration::from_millis(if age < Duration::from_millis(1200) { 200 } else { 0 })).saturating_sub(age)
        });
        for (query_count, head_count) in [slow_scans, pause] {
            assert!(query_count == 15 * 5 && head_count <= 2 * 21, "{policy:?}, {seed}: {slow_scans:?}, {pause:?}");
        }
    }
}

#[test]
fn queries_that_wait_in_the_uplink_cause_no_resend() {
    for seed in 0..4 {
        let (start_time, mut used_endpoints) = (START_TIME + Duration::from_secs(1), HashSet::new());
        let uploaded_at = Cell::new(Duration::ZERO);
        let mut simulation = create_simulation(seed, 3, EndpointPolicy::Sticky, |request| {
            used_endpoints.extend(request.is_query().then(|| request.endpoint.clone()));
            let is_queued = request.time >= start_time && used_endpoints.contains(&request.endpoint);
            let response = respond_honestly(request);
            if is_queued {
                response.with_delay(uploaded_at.get().saturating_sub(request.time) + QUERY_LATENCY)
            } else {
                response
            }
        });
        assert!(simulation.run_lookup("key-1").result.is_ok());
        // That many lookups take 5 s at 100 kbit/s.
        let query_bytes = simulation.requests.iter().find(|request| request.is_query()).unwrap().body.len();
        let lookup_count = 5 * 12_500 / (5 * query_bytes);
        uploaded_at.set(start_time + Duration::from_secs(4));
        simulation.now = start_time;
        simulation.run_lookups(lookup_count as u32, Duration::ZERO);
        assert!(!simulation.requests.iter().any(SentRequest::is_resend), "seed {seed}, {lookup_count} lookups");
    }
}

/// Asserts a known issue: such a reader knows nothing of its link.
#[test]
fn new_reader_whose_first_connections_are_all_silent_still_waits_a_second() {
    let mut silent_endpoints = HashMap::new();
    let mut simulation = create_simulation(0, 2, EndpointPolicy::Sticky, |request| {
        let first_endpoint = silent_endpoints.entry(request.operator.index()).or_insert(request.endpoint.clone());
        if *first_endpoint == request.endpoint { Response::SILENCE } else { respond_honestly(request) }
    });
    let completion = simulation.run_lookup("key-1");
    assert!(completion.result.is_ok() && completion.latency >= Duration::from_secs(1), "{completion:?}");
}
