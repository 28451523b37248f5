//! Replies with HTTP status 429.

use std::time::Duration;

use tpir_client::{EndpointPolicy, RefusalReason};
use tpir_pir::OperatorId;

use crate::driver::{Reader, Response, START_TIME, SentRequest, Simulation};
use crate::failover::create_simulation;
use crate::operator::{ROUND_TRIP, respond_honestly};
use crate::privacy::assert_key_independence;

const INTERVAL: Duration = Duration::from_millis(50);

fn create_limit_response(retry_after: Option<&'static str>) -> Response {
    Response { rate_limit: Some(retry_after), ..Response::CONNECTION_REFUSED }.with_delay(ROUND_TRIP)
}

/// Returns the times of the requests to `operator`, except those that start before the reply to the previous one.
fn list_request_times(simulation: &Simulation, operator: OperatorId) -> Vec<Duration> {
    let requests = simulation.requests.iter().filter(|request| request.operator == operator);
    let mut times = Vec::from_iter(requests.map(|request| request.time));
    times.dedup_by(|time, previous_time| *time <= *previous_time + ROUND_TRIP);
    times
}

#[test]
fn no_endpoint_of_an_operator_receives_a_request_before_the_capped_retry_after() {
    let date = "Wed, 21 Oct 2015 07:28:00 GMT";
    let cases = [("3", 3), (" 3 ", 3), ("0", 1), ("86400", 10), ("99999999999999999999999", 10), (date, 10)];
    for (header, seconds) in cases.map(|(header, seconds)| (Some(header), seconds)).into_iter().chain([(None, 1)]) {
        for policy in [EndpointPolicy::Sticky, EndpointPolicy::Spread, EndpointPolicy::Browser] {
            let mut simulation = create_simulation(1, 3, policy, |_| create_limit_response(header));
            let completions = simulation.run_lookups(500, INTERVAL);
            let delay = Duration::from_secs(seconds);
            for completion in &completions {
                assert_eq!(completion.result.as_ref().unwrap_err().reason, RefusalReason::Overloaded);
            }
            assert!(completions[0].result.as_ref().unwrap_err().retry_after >= Some(delay));
            for operator in OperatorId::all() {
                let times = list_request_times(&simulation, operator);
                assert!(times.windows(2).all(|pair| pair[1] >= pair[0] + delay), "{header:?}: {times:?}");
            }
            let expected_round_count = 25_u64.div_ceil(seconds) as usize;
            // Each round has at most seven heads and one metadata request.
            let request_count = simulation.requests.len();
            assert!(request_count <= 8 * expected_round_count, "{header:?}, {policy:?}: {request_count}");
        }
    }
}

#[test]
fn lookups_resume_when_the_capped_retry_after_ends() {
    let mut simulation = Simulation::new(1, |request| match request.time == START_TIME {
        true => create_limit_response(Some("86400")),
        false => respond_honestly(request),
    });
    for completion in simulation.run_lookups(240, INTERVAL) {
        let has_ended = completion.started_at >= START_TIME + Duration::from_secs(10) + ROUND_TRIP;
        assert_eq!(completion.result.is_ok(), has_ended, "{completion:?}");
    }
}

/// Operators 1 and 2 reply with status 429, and operator 3 fails its first three requests.
fn create_lying_simulation(seed: u64, limits_heads: bool) -> Simulation<'static> {
    let mut request_count = 0;
    Simulation::new(seed, move |request: &SentRequest| {
        request_count += u32::from(request.operator.get() == 3);
        match request.operator.get() {
            1 | 2 if limits_heads || request.is_query() => create_limit_response(Some("86400")),
            3 if request_count <= 3 => Response::CONNECTION_REFUSED,
            _ => respond_honestly(request),
        }
    })
}

#[test]
fn two_operators_that_reply_with_429_refuse_no_lookup() {
    for (seed, limits_heads) in (0..40).zip([false, true].into_iter().cycle()) {
        let mut simulation = create_lying_simulation(seed, limits_heads);
        for completion in simulation.run_lookups(40, INTERVAL) {
            assert!(completion.result.is_ok() && completion.latency < Duration::from_secs(1), "{seed}: {completion:?}");
        }
        let late_requests = simulation.requests.iter().filter(|request| request.time > START_TIME + 30 * INTERVAL);
        assert_eq!(late_requests.filter(|request| request.operator.get() <= 2).count(), 0, "seed {seed}");
    }
    assert_key_independence(|| create_lying_simulation(1, false), Reader::Same, 20);
}

#[cfg(feature = "native")]
#[tokio::test(start_paused = true)]
async fn search_sends_each_query_once_and_the_next_search_sends_nothing() {
    use tpir_client::{ClientOptions, SearchError};
    use tpir_protocol::lookup::QUERY_PATH;

    use crate::operator::Server;
    use crate::table::Table;
    use crate::transport::SimulatedTransport;

    let transport = SimulatedTransport::new(|request| match request.is_query() {
        true => create_limit_response(Some("5")),
        false => Server { table: Table::Titled, ..Server::default() }.handle_request(request),
    });
    let client = transport.create_client(ClientOptions::default());
    let mut request_counts = Vec::new();
    for _ in 0..2 {
        let Err(SearchError::Refused(refusal)) = client.search("term").await else { panic!("expected a refusal") };
        assert!(refusal.reason == RefusalReason::Overloaded && refusal.retry_after >= Some(Duration::from_secs(5)));
        request_counts.push(transport.sent_requests.lock().len());
    }
    assert_eq!((transport.count_requests(QUERY_PATH), request_counts[1]), (4 * 5, request_counts[0]));
}
