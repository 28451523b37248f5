//! The choice of replicas within an operator.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use tpir_client::EndpointPolicy;
use tpir_client::sans_io::Session;
use tpir_protocol::lookup::Endpoint;

use crate::driver::{Response, START_TIME, SentRequest, Simulation};
use crate::failover::create_simulation;
use crate::operator::Server;
use crate::table::{create_config, format_address, get_version_at};

const INTERVAL: Duration = Duration::from_millis(20);

fn create_server(request: &SentRequest, weights: &[u32]) -> Server {
    let create_endpoint = |(index, &weight)| Endpoint { address: format_address(request.operator, index), weight };
    Server { endpoints: weights.iter().enumerate().map(create_endpoint).collect(), ..Server::default() }
}

fn is_sent_to(request: &SentRequest, replica_index: usize) -> bool {
    request.endpoint == format_address(request.operator, replica_index)
}

fn get_elapsed_seconds(request: &SentRequest) -> u64 {
    (request.time - START_TIME).as_secs()
}

/// Returns the fraction of operator 7's queries during `seconds` that went to `replica_index`.
fn compute_query_fraction(simulation: &Simulation, seconds: Range<u64>, replica_index: usize) -> f64 {
    let queries = simulation.requests.iter().filter(|request| {
        request.is_query() && request.operator.get() == 7 && seconds.contains(&get_elapsed_seconds(request))
    });
    queries.clone().filter(|request| is_sent_to(request, replica_index)).count() as f64 / queries.count() as f64
}

fn count_endpoints(simulation: &Simulation) -> usize {
    simulation.requests.iter().map(|request| &request.endpoint).collect::<HashSet<_>>().len()
}

#[test]
fn sticky_client_uses_seven_endpoints_and_later_draws_again() {
    let mut simulation = Simulation::new(1, |request| create_server(request, &[1; 4]).handle_request(request));
    simulation.run_lookups(50, Duration::from_secs(1));
    assert_eq!(count_endpoints(&simulation), 7);
    simulation.run_lookups(50, Duration::from_secs(1));
    assert!((8..=14).contains(&count_endpoints(&simulation)));
}

#[test]
fn browser_ignores_advertised_endpoints() {
    let mut simulation = Simulation::new(1, |request| create_server(request, &[1; 4]).handle_request(request))
        .with_policy(EndpointPolicy::Browser);
    assert!(simulation.run_lookups(20, Duration::from_secs(5)).iter().all(|completion| completion.result.is_ok()));
    assert!(simulation.requests.iter().all(|request| request.endpoint.starts_with("https://")));
}

#[test]
fn added_replica_receives_its_advertised_weight() {
    let mut simulation = Simulation::new(1, |request| {
        create_server(request, if get_elapsed_seconds(request) < 1 { &[1] } else { &[1, 3] }).handle_request(request)
    })
    .with_policy(EndpointPolicy::Spread);
    simulation.run_lookups(1000, INTERVAL);
    assert!((0.70..0.80).contains(&compute_query_fraction(&simulation, 3..20, 1)));
}

/// Two operators are down, so every lookup needs operator 7, whose configured replica fails from second 1 to 5.
#[test]
fn drained_killed_or_silent_replica_fails_no_lookup() {
    let faults: [fn(&SentRequest) -> Response; 3] = [
        |request| Server { is_draining: true, ..create_server(request, &[1, 1]) }.handle_request(request),
        |_| Response::CONNECTION_REFUSED,
        |_| Response::SILENCE,
    ];
    for policy in [EndpointPolicy::Sticky, EndpointPolicy::Spread] {
        for respond_with_fault in faults {
            let mut simulation = Simulation::new(1, |request| match request.operator.get() {
                1 | 2 => Response::CONNECTION_REFUSED,
                7 if is_sent_to(request, 0) && (1..5).contains(&get_elapsed_seconds(request)) => {
                    respond_with_fault(request)
                }
                _ => create_server(request, &[1, 1]).handle_request(request),
            })
            .with_policy(policy);
            for completion in simulation.run_lookups(500, INTERVAL) {
                assert!(
                    completion.result.is_ok() && completion.latency < Duration::from_millis(1400),
                    "{completion:?}"
                );
            }
            assert_eq!(compute_query_fraction(&simulation, 2..5, 0), 0.0);
            if policy == EndpointPolicy::Spread {
                assert!(compute_query_fraction(&simulation, 7..10, 0) > 0.3);
            }
        }
    }
}

#[test]
fn cold_client_leaves_silent_replicas_even_if_it_chose_one_at_most_operators() {
    let mut config = create_config();
    config.operators.iter_mut().for_each(|operator| operator.endpoints.push(format_address(operator.id, 1)));
    for seed in 0..50 {
        let mut simulation = Simulation::new(seed, |request| {
            let response = Server::default().handle_request(request);
            match (is_sent_to(request, 0), request.operator.get()) {
                (false, _) => response,
                // A late third reply must not extend the wait for the silent replicas.
                (true, 1) => response.with_delay(Duration::from_secs(2)),
                (true, _) => Response::SILENCE,
            }
        });
        simulation.session = Session::new(&config, EndpointPolicy::Sticky).unwrap();
        let completion = simulation.run_lookup("key-1");
        assert!(completion.result.is_ok() && completion.latency < Duration::from_secs(4), "{completion:?}");
    }
}

#[test]
fn new_readers_need_under_half_a_second_while_one_of_eight_replicas_of_every_operator_is_silent() {
    let mut config = create_config();
    for operator in &mut config.operators {
        operator.endpoints = Vec::from_iter((0..8).map(|index| format_address(operator.id, index)));
    }
    for seed in 0..500 {
        let mut simulation = Simulation::new(seed, |request| {
            if is_sent_to(request, 0) { Response::SILENCE } else { Server::default().handle_request(request) }
        });
        simulation.session = Session::new(&config, EndpointPolicy::Sticky).unwrap();
        let completion = simulation.run_lookup("key-1");
        assert!(completion.result.is_ok() && completion.latency < Duration::from_millis(500), "{seed}: {completion:?}");
    }
}

#[test]
fn browser_resends_a_late_query_on_its_connection_and_a_failed_one_to_another_replica() {
    let mut config = create_config();
    for operator in &mut config.operators {
        operator.browser_urls.push(format!("https://replica.operator-{}.example", operator.id));
    }
    for (is_refused, expected_endpoint_count) in [(false, 5), (true, 6)] {
        let has_failed = Cell::new(false);
        let mut simulation = Simulation::new(1, |request| match request.is_query() && !has_failed.replace(true) {
            true if is_refused => Response::CONNECTION_REFUSED,
            true => Response::SILENCE,
            false => Server::default().handle_request(request),
        });
        simulation.session = Session::new(&config, EndpointPolicy::Browser).unwrap();
        assert!(simulation.run_lookup("key-1").result.is_ok());
        assert_eq!(simulation.requests.iter().filter(|request| request.is_query()).count(), 6);
        assert_eq!(count_endpoints(&simulation), expected_endpoint_count);
    }
}

/// This asserts a known limit: a client cannot tell who owns an address before it has connected.
#[test]
fn client_still_contacts_any_address_that_an_operator_advertises() {
    let address = "another-party.invalid:1";
    let mut simulation = Simulation::new(1, |request| {
        Server { endpoints: vec![Endpoint { address: address.into(), weight: 1 }], ..Server::default() }
            .handle_request(request)
    })
    .with_policy(EndpointPolicy::Spread);
    simulation.run_lookups(2, Duration::from_secs(1));
    assert!(simulation.requests.iter().any(|request| request.endpoint == address));
}

#[test]
fn browser_treats_two_operators_without_a_url_as_down_and_rejects_a_third() {
    let mut config = create_config();
    [1, 4].into_iter().for_each(|index: usize| config.operators[index].browser_urls.clear());
    for seed in 0..50 {
        let mut simulation = Simulation::new(seed, |request| Server::default().handle_request(request));
        simulation.session = Session::new(&config, EndpointPolicy::Browser).unwrap();
        // Enough for the periodic heads of a busy client.
        for completion in simulation.run_lookups(40, INTERVAL) {
            assert_eq!(completion.get_outcome().attempt_count(), 1);
            assert!(completion.latency < Duration::from_millis(200), "{seed}: {:?}", completion.latency);
        }
        assert!(simulation.requests.iter().all(|request| ![2, 5].contains(&request.operator.get())));
    }
    config.operators[6].browser_urls.clear();
    let error = Session::new(&config, EndpointPolicy::Browser).err().unwrap();
    assert_eq!(error.to_string(), "operator 2 has an empty `browser_urls` list");
}

#[test]
fn reader_leaves_stalled_replicas_that_lack_its_floor_although_it_knows_no_current_one() {
    for seed in 0..10 {
        let mut stalled_endpoints = HashMap::new();
        let mut simulation = create_simulation(seed, 2, EndpointPolicy::Sticky, |request| {
            let first_endpoint = stalled_endpoints.entry(request.operator.index()).or_insert(request.endpoint.clone());
            let is_feed_stalled = *first_endpoint == request.endpoint;
            let lag = if is_feed_stalled { request.time - START_TIME + Duration::from_secs(5) } else { Duration::ZERO };
            Server { is_feed_stalled, ..Server::with_lag(lag) }.handle_request(request)
        });
        simulation.floor.raise(get_version_at(START_TIME));
        let completion = simulation.run_lookup("key-1");
        assert!(
            completion.result.is_ok() && completion.latency < Duration::from_secs(1),
            "seed {seed}: {completion:?}"
        );
    }
}
