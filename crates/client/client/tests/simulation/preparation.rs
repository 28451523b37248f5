//! Lookups after [`Session::prepare`](tpir_client::sans_io::Session::prepare).

use std::time::Duration;

use tpir_client::sans_io::{Lookup, PUBLIC_PAGE_KEY, Step, VersionPin};
use tpir_protocol::lookup::{HEAD_PATH, METADATA_PATH};
use tpir_table::MatrixId;

use crate::driver::{Response, START_TIME, SentRequest, Simulation};
use crate::operator::{QUERY_LATENCY, ROUND_TRIP, Server, respond_honestly};

/// Runs a preparation's requests to their end, and returns their paths.
fn run_preparation(simulation: &mut Simulation, respond: impl Fn(&SentRequest) -> Response) -> Vec<&'static str> {
    let time = simulation.now;
    simulation.now += ROUND_TRIP;
    let run_request = |request: tpir_client::sans_io::Request| {
        let (operator, endpoint) = (request.operator, request.endpoint.to_string());
        let sent = SentRequest {
            time,
            operator,
            endpoint,
            path: request.path.into(),
            body: request.body,
            new_reader_id: None,
        };
        simulation.session.handle_reply(request.context, respond(&sent).body.map(Into::into), simulation.now);
        request.path
    };
    simulation.session.prepare(&MatrixId::ALL, [1; 32], time).into_iter().map(run_request).collect()
}

#[test]
fn prepared_lookup_takes_one_round_trip() {
    let mut simulation = Simulation::new(1, respond_honestly);
    assert_eq!(run_preparation(&mut simulation, respond_honestly), [&[HEAD_PATH; 5][..], &[METADATA_PATH; 2]].concat());
    let completion = simulation.run_lookup("key-1");
    assert!(completion.result.is_ok());
    assert_eq!(completion.latency, QUERY_LATENCY);
    assert_eq!(run_preparation(&mut simulation, respond_honestly), [""; 0]);
    simulation.now += Duration::from_secs(4);
    assert_eq!(run_preparation(&mut simulation, respond_honestly), [HEAD_PATH; 5]);
}

#[test]
fn idle_client_fetches_heads_and_changed_metadata_in_one_round_trip() {
    let mut simulation = Simulation::new(1, respond_honestly);
    run_preparation(&mut simulation, respond_honestly);
    simulation.now += Duration::from_secs(4);
    let completion = simulation.run_lookup("key-1");
    assert!(completion.result.is_ok());
    assert_eq!((completion.latency, simulation.count_requests(METADATA_PATH)), (ROUND_TRIP + QUERY_LATENCY, 1));
}

#[test]
fn lookup_succeeds_after_a_failed_preparation() {
    let mut simulation = Simulation::new(1, respond_honestly);
    run_preparation(&mut simulation, |_| Response::CONNECTION_REFUSED);
    let completion = simulation.run_lookup("key-1");
    assert!(completion.result.is_ok());
    assert_eq!(completion.latency, ROUND_TRIP + QUERY_LATENCY);
}

#[test]
fn lookup_does_not_wait_long_for_a_preparation_whose_replies_never_arrive() {
    let mut simulation = Simulation::new(1, respond_honestly);
    let outstanding_requests = simulation.session.prepare(&MatrixId::ALL, [1; 32], simulation.now);
    let completion = simulation.run_lookup("key-1");
    assert!(completion.result.is_ok());
    assert!(completion.latency < Duration::from_secs(1), "{:?}", completion.latency);
    let is_connected =
        |sent: &SentRequest| outstanding_requests.iter().any(|request| request.operator == sent.operator);
    assert!(simulation.requests.iter().all(is_connected));
}

#[test]
fn prepared_index_that_only_one_operator_has_is_not_the_version_of_a_search() {
    let respond = |request: &SentRequest| {
        let lag = Duration::from_secs(u64::from(request.path != METADATA_PATH));
        Server::with_lag(lag).handle_request(&SentRequest { time: START_TIME, ..request.clone() })
    };
    let mut simulation = Simulation::new(1, respond);
    run_preparation(&mut simulation, respond);
    let (session, now) = (simulation.session.clone(), simulation.now + Duration::from_secs(5));
    let mut lookup = Lookup::new(session, simulation.floor.clone(), &PUBLIC_PAGE_KEY, simulation.options, [1; 32], now)
        .with_pin(VersionPin::default());
    assert!(matches!(lookup.poll(now), Step::PersistFloor(0)));
    assert!(matches!(lookup.poll(now), Step::Send(request) if request.path == HEAD_PATH));
}
