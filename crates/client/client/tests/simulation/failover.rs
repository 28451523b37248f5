//! Dead, silent and stalled replicas, lost connections, and shed ones. Each rule also has a test of key independence.

use std::collections::HashSet;
use std::time::Duration;

use tpir_client::sans_io::Session;
use tpir_client::{EndpointPolicy, RefusalReason};
use tpir_protocol::advice::Advice;
use tpir_protocol::lookup::HEAD_PATH;

use crate::driver::{Reader, Response, START_TIME, SentRequest, Simulation};
use crate::operator::{Server, respond_honestly};
use crate::privacy::assert_key_independence;
use crate::table::{format_address, get_version_at};

pub fn create_simulation<'a>(
    seed: u64,
    replica_count: usize,
    policy: EndpointPolicy,
    respond: impl FnMut(&SentRequest) -> Response + 'a,
) -> Simulation<'a> {
    let mut simulation = Simulation::new(seed, respond);
    for operator in &mut simulation.config.operators {
        operator.endpoints = Vec::from_iter((0..replica_count).map(|index| format_address(operator.id, index)));
        operator.browser_urls = Vec::from_iter(operator.endpoints.iter().map(|address| format!("https://{address}")));
    }
    simulation.session = Session::new(&simulation.config, policy).unwrap();
    simulation
}

fn is_first_replica(request: &SentRequest) -> bool {
    request.endpoint.ends_with(&format_address(request.operator, 0))
}

fn count_endpoints(simulation: &Simulation) -> usize {
    HashSet::<_>::from_iter(simulation.requests.iter().map(|request| &request.endpoint)).len()
}

/// Only the first replica of each honest operator runs. `liar_count` operators advise overload at every endpoint.
fn respond_from_one_replica(liar_count: usize, request: &SentRequest) -> Response {
    if request.operator.index() < liar_count {
        Response { advice: Some(Advice { min_priority: u8::MAX, ..Advice::default() }), ..respond_honestly(request) }
    } else if is_first_replica(request) {
        respond_honestly(request)
    } else {
        Response::CONNECTION_REFUSED
    }
}

#[test]
fn new_reader_tries_every_endpoint_whatever_two_liars_advise() {
    let cases = [(EndpointPolicy::Sticky, 4), (EndpointPolicy::Sticky, 12), (EndpointPolicy::Browser, 4)];
    for (policy, replica_count) in cases {
        for (seed, liar_count) in (0..300).zip([0, 1, 2].into_iter().cycle()) {
            let respond = |request: &SentRequest| respond_from_one_replica(liar_count, request);
            let completion = create_simulation(seed, replica_count, policy, respond).run_lookup("key-1");
            assert!(completion.result.is_ok(), "{policy:?}, {replica_count} replicas, seed {seed}: {completion:?}");
        }
    }
    let respond = |request: &SentRequest| respond_from_one_replica(1, request);
    assert_key_independence(|| create_simulation(1, 4, EndpointPolicy::Sticky, respond), Reader::Cold, 20);
}

/// Like [`respond_from_one_replica`], but the stopped replicas reset handshakes, as do all of `dead_count` operators.
fn create_resetting_simulation(
    seed: u64,
    replica_count: usize,
    liar_count: usize,
    dead_count: usize,
) -> Simulation<'static> {
    create_simulation(seed, replica_count, EndpointPolicy::Sticky, move |request| {
        let response = respond_from_one_replica(liar_count, request);
        if response.body.is_none() || request.operator.index() >= 7 - dead_count {
            Response::REJECTED
        } else {
            response
        }
    })
}

#[test]
fn new_reader_finds_the_only_replicas_that_do_not_reset_handshakes() {
    for replica_count in 2..=4 {
        for (liar_count, dead_count) in [(0, 0), (0, 1), (0, 2), (1, 1), (2, 0)] {
            for seed in 0..200 {
                let completion =
                    create_resetting_simulation(seed, replica_count, liar_count, dead_count).run_lookup("key-1");
                let case = (replica_count, liar_count, dead_count, seed);
                assert!(completion.result.is_ok(), "{case:?}: {completion:?}");
            }
        }
    }
    for seed in 0..4 {
        assert_key_independence(|| create_resetting_simulation(seed, 4, 0, 2), Reader::Cold, 20);
    }
}

#[test]
fn two_liars_that_claim_health_cannot_make_a_shed_reader_try_every_endpoint() {
    for seed in 0..20 {
        let respond = |request: &SentRequest| {
            if request.operator.index() < 2 { respond_honestly(request) } else { Response::REJECTED }
        };
        let mut simulation = create_simulation(seed, 50, EndpointPolicy::Sticky, respond);
        assert_eq!(simulation.run_lookup("key-1").result.unwrap_err().reason, RefusalReason::Overloaded);
        assert!(count_endpoints(&simulation) <= 60, "{}", count_endpoints(&simulation));
    }
}

#[test]
fn reader_whose_every_endpoint_is_dead_is_refused_as_unavailable_after_trying_them() {
    let mut simulation = create_simulation(1, 8, EndpointPolicy::Sticky, |_| Response::CONNECTION_REFUSED);
    let completion = simulation.run_lookup("key-1");
    assert!(matches!(completion.result.unwrap_err().reason, RefusalReason::Unavailable(_)));
    assert!(count_endpoints(&simulation) >= 5 * 8);
    assert!(completion.latency < Duration::from_secs(1), "{:?}", completion.latency);
}

#[test]
fn shed_reader_opens_few_connections_however_many_endpoints_there_are() {
    for seed in 0..20 {
        let mut simulation = create_simulation(seed, 50, EndpointPolicy::Sticky, |_| Response::REJECTED);
        let refusal = simulation.run_lookup("key-1").result.unwrap_err();
        assert!(refusal.reason == RefusalReason::Overloaded && refusal.retry_after.is_some(), "{refusal:?}");
        assert_eq!(count_endpoints(&simulation), 5 + 3 * 3);
        assert_eq!(simulation.count_requests(HEAD_PATH), 5 + 3 * 3);

        for replica_count in [1, 2, 3] {
            let mut simulation = create_simulation(seed, replica_count, EndpointPolicy::Sticky, |_| Response::REJECTED);
            assert_eq!(simulation.run_lookup("key-1").result.unwrap_err().reason, RefusalReason::Overloaded);
            assert_eq!(simulation.count_requests(HEAD_PATH), 5 + 3 * (replica_count - 1));
        }

        let mut simulation = create_simulation(seed, 50, EndpointPolicy::Browser, |_| Response::CONNECTION_REFUSED);
        let completion = simulation.run_lookup("key-1");
        assert!(completion.result.is_err() && completion.latency < Duration::from_secs(1), "{completion:?}");
        assert!(simulation.count_requests(HEAD_PATH) <= 5 + 5 * 7);
    }
}

/// K38, an expected failure: `fetch` reports a shed connection like a refused one.
#[test]
fn shed_browser_is_still_refused_as_unavailable() {
    let mut simulation = create_simulation(1, 1, EndpointPolicy::Browser, |_| Response::CONNECTION_REFUSED);
    let refusal = simulation.run_lookup("key-1").result.unwrap_err();
    assert!(matches!(refusal.reason, RefusalReason::Unavailable(_)), "{refusal:?}");
}

/// Operators 1 and 2 fail every connection, and operator 3 its first three.
fn create_lossy_simulation(seed: u64, is_reset: bool) -> Simulation<'static> {
    let mut head_count = 0;
    Simulation::new(seed, move |request| {
        head_count += u32::from(request.operator.get() == 3 && request.path == HEAD_PATH);
        match request.operator.get() {
            4.. => respond_honestly(request),
            3 if head_count > 3 => respond_honestly(request),
            _ => Response { is_rejected: is_reset, ..Response::CONNECTION_REFUSED },
        }
    })
}

#[test]
fn several_lost_handshakes_beside_two_dead_operators_fail_no_new_reader() {
    for (seed, is_reset) in (0..100).zip([false, true].into_iter().cycle()) {
        let completion = create_lossy_simulation(seed, is_reset).run_lookup("key-1");
        assert!(completion.result.is_ok(), "seed {seed}: {completion:?}");
    }
    assert_key_independence(|| create_lossy_simulation(1, true), Reader::Same, 5);
}

/// Operators 6 and 7 are down, and the first replica of operator 3 lacks the floor's version.
fn create_stalled_simulation(seed: u64, policy: EndpointPolicy, is_feed_stalled: bool) -> Simulation<'static> {
    let simulation = create_simulation(seed, 2, policy, move |request| match request.operator.get() {
        6 | 7 => Response::CONNECTION_REFUSED,
        3 if is_first_replica(request) => {
            Server { is_feed_stalled, ..Server::with_lag(Duration::from_secs(20)) }.handle_request(request)
        }
        _ => respond_honestly(request),
    });
    simulation.floor.raise(get_version_at(START_TIME));
    simulation
}

#[test]
fn reader_leaves_a_replica_that_is_below_its_floor() {
    for policy in [EndpointPolicy::Sticky, EndpointPolicy::Browser] {
        for (seed, is_feed_stalled) in (0..40).zip([false, true].into_iter().cycle()) {
            let completion = create_stalled_simulation(seed, policy, is_feed_stalled).run_lookup("key-1");
            assert!(completion.result.is_ok() && completion.latency < Duration::from_millis(500), "{completion:?}");
        }
    }
    for seed in 0..4 {
        assert_key_independence(|| create_stalled_simulation(seed, EndpointPolicy::Sticky, true), Reader::Same, 5);
    }
}

#[test]
fn reader_keeps_its_replicas_while_every_feed_is_stalled() {
    let mut simulation = create_simulation(1, 3, EndpointPolicy::Sticky, |request| {
        Server { is_feed_stalled: true, ..Server::with_lag(request.time - START_TIME) }.handle_request(request)
    });
    simulation.run_lookups(40, Duration::from_millis(100));
    assert_eq!(count_endpoints(&simulation), 7);
}

/// One of three replicas of each operator is silent, and the others' first replies take different times.
fn create_silent_simulation(seed: u64, policy: EndpointPolicy) -> Simulation<'static> {
    create_simulation(seed, 3, policy, move |request| match is_first_replica(request) {
        true => Response::SILENCE,
        false if request.path == HEAD_PATH => {
            respond_honestly(request).with_delay(Duration::from_millis(8) * request.operator.get().into())
        }
        false => respond_honestly(request),
    })
}

#[test]
fn first_query_goes_to_a_replica_that_has_replied() {
    for policy in [EndpointPolicy::Sticky, EndpointPolicy::Browser] {
        for seed in 0..300 {
            let mut simulation = create_silent_simulation(seed, policy);
            assert!(simulation.run_lookup("key-1").result.is_ok(), "seed {seed}");
            let mut queries = simulation.requests.iter().filter(|request| request.is_query()).take(5);
            assert!(!queries.any(is_first_replica), "{policy:?}, seed {seed}");
        }
    }
    assert_key_independence(|| create_silent_simulation(1, EndpointPolicy::Sticky), Reader::Cold, 20);
}

/// The queries of the first attempt are lost, as at replicas that have just been paused.
fn create_paused_simulation() -> Simulation<'static> {
    let mut query_count = 0;
    create_simulation(1, 2, EndpointPolicy::Spread, move |request| {
        query_count += usize::from(request.is_query());
        if request.is_query() && query_count <= 5 { Response::SILENCE } else { respond_honestly(request) }
    })
}

#[test]
fn attempt_without_a_third_answer_ends_once_much_later_queries_are_answered() {
    for completion in create_paused_simulation().run_lookups(40, Duration::from_millis(50)) {
        assert!(completion.result.is_ok() && completion.latency < Duration::from_secs(3), "{completion:?}");
    }
    assert_key_independence(create_paused_simulation, Reader::Same, 40);
}

/// Every replica of operator 3 has failed. Then its first one returns, and two liars advise overload.
fn create_returning_simulation(seed: u64) -> Simulation<'static> {
    const RETURN_TIME: Duration = START_TIME.saturating_add(Duration::from_secs(12));
    let mut simulation = create_simulation(seed, 4, EndpointPolicy::Sticky, |request| match request.operator.get() {
        3 if request.time < RETURN_TIME => Response::CONNECTION_REFUSED,
        ..=3 if request.time >= RETURN_TIME => respond_from_one_replica(2, request),
        _ => respond_honestly(request),
    });
    simulation.run_lookups(110, Duration::from_millis(100));
    simulation.now = RETURN_TIME;
    simulation
}

#[test]
fn operator_with_an_untried_endpoint_does_not_help_two_liars_to_shed() {
    for seed in 0..10 {
        for completion in create_returning_simulation(seed).run_lookups(20, Duration::from_millis(100)) {
            assert!(completion.result.is_ok(), "seed {seed}: {completion:?}");
        }
    }
    assert_key_independence(|| create_returning_simulation(1), Reader::Same, 10);
}
