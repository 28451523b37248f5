//! Relays that say `overloaded`, or reply with status 429.

use std::time::Duration;

use tpir_client::{EndpointPolicy, RefusalReason};
use tpir_protocol::encode;
use tpir_protocol::relay::{OperatorLoad, RelayedOutcome, RelayedReply};
use tpir_table::synthetic::generate_key;

use super::driver::{SEED, TestClient};
use super::model::{Model, RELAY_URLS, RelayedRequest, create_reply, get_relay_index};
use crate::driver::Response;
use crate::operator::ROUND_TRIP;
use crate::table::{Table, format_title};

fn create_refusing_relay(model: &Model, retry_after_ms: u32) -> impl FnMut(&RelayedRequest) -> Response + use<> {
    let mut relay = model.clone();
    move |request| match request.body {
        Some(_) => create_reply(
            ROUND_TRIP,
            encode(&RelayedReply { outcome: RelayedOutcome::Overloaded { retry_after_ms }, view: None }),
        ),
        None => relay.handle_request(request),
    }
}

#[test]
fn no_request_follows_a_refusal_before_its_capped_retry_after() {
    let model = Model::new();
    let rate_limited = |_: &RelayedRequest| Response { rate_limit: Some(Some("3")), ..Response::CONNECTION_REFUSED };
    for (mut client, expected_seconds) in [
        (TestClient::new(&model, false, create_refusing_relay(&model, 2000)), 2),
        (TestClient::new(&model, false, create_refusing_relay(&model, u32::MAX)), 10),
        (TestClient::new(&model, false, rate_limited), 3),
    ] {
        let (refusal, delay) =
            (client.run_lookup(&generate_key(1)).unwrap_err(), Duration::from_secs(expected_seconds));
        assert!(refusal.reason == RefusalReason::Overloaded && refusal.retry_after >= Some(delay), "{refusal:?}");
        // Each relay gets one refused request, and before it at most one for its view.
        let is_refused = |request: &&RelayedRequest| request.body.is_some() || expected_seconds == 3;
        let refused_requests = Vec::from_iter(client.relay_requests.iter().filter(is_refused));
        let [first, second] = refused_requests[..] else { panic!("{} refused requests", refused_requests.len()) };
        assert!(first.url != second.url && client.relay_requests.len() <= 4);
        let first_refusal_time = client.relay_requests.iter().find(|request| request.url == second.url).unwrap().time;
        let retry_time = first_refusal_time + delay;
        let request_count = client.relay_requests.len();
        let last_paused_time = retry_time - Duration::from_millis(1);
        for (time, expects_request) in [(client.now, false), (last_paused_time, false), (retry_time, true)] {
            client.now = time;
            assert_eq!(client.run_lookup(&generate_key(1)).unwrap_err().reason, RefusalReason::Overloaded);
            assert_eq!(client.relay_requests.len() > request_count, expects_request);
        }
    }
}

#[test]
fn an_overload_sends_few_new_readers_to_the_operators() {
    let model = Model::new();
    let goes_direct = |_: &u32| {
        TestClient::new(&model, true, create_refusing_relay(&model, 250)).run_lookup(&generate_key(1)).is_ok()
    };
    let direct_count = (0..320).filter(goes_direct).count();
    assert!((3..=20).contains(&direct_count), "{direct_count} of 320");
}

#[test]
fn relays_that_only_refuse_do_not_block_a_reader_for_good() {
    let model = Model::new();
    let mut client = TestClient::new(&model, true, create_refusing_relay(&model, 1000));
    let results = Vec::from_iter((0..80).map(|index| {
        client.now += Duration::from_secs(2);
        client.run_lookup(&generate_key(index)).is_ok()
    }));
    assert!(results[..30].contains(&true) && !results[32..].contains(&false), "{results:?}");
}

/// Relay A is unreachable for one request, and then replies 429 to everything. Relay B and all operators are honest.
#[test]
fn status_429_from_a_failed_relay_does_not_block_the_honest_relay_and_the_direct_path() {
    let model = Model::new();
    let mut blocked_counts = Vec::new();
    for seed in 0..2 {
        SEED.set(seed * 1000);
        let (mut honest, mut faulty_url) = (model.clone(), None);
        let mut client = TestClient::new(&model, true, |request| match &faulty_url {
            None => {
                faulty_url = Some(request.url.clone());
                Response::CONNECTION_REFUSED
            }
            Some(url) if *url == request.url => {
                Response { rate_limit: Some(Some("10")), ..Response::CONNECTION_REFUSED }
            }
            Some(_) => honest.handle_request(request),
        });
        client.run_lookup(&generate_key(0)).unwrap();
        let is_refused = |&index: &u64| {
            client.now += Duration::from_secs(15);
            client.run_lookup(&generate_key(index)).is_err()
        };
        blocked_counts.push((0..20).filter(is_refused).count());
    }
    assert!(blocked_counts.iter().all(|&count| count == 0), "refused of 20: {blocked_counts:?}");
}

/// The other relay is honest and idle.
#[test]
fn one_relay_that_only_refuses_causes_no_refusal_and_no_direct_request() {
    let model = Model { table: Table::Titled, ..Model::new() };
    for (seed, refuses_views, has_fallback) in (0..40).map(|index| (index, index & 1 != 0, index & 2 != 0)) {
        SEED.set(seed * 1000);
        let (mut honest, mut refusing) = (model.clone(), create_refusing_relay(&model, 10_000));
        let mut client = TestClient::new(&model, has_fallback, |request| match request.url == RELAY_URLS[0] {
            false => honest.handle_request(request),
            true if refuses_views => Response { rate_limit: Some(None), ..Response::CONNECTION_REFUSED },
            true => refusing(request),
        });
        if seed & 4 != 0 {
            assert_eq!(client.run_search(&format_title(7)).unwrap().hits[0].title, format_title(7));
        }
        for index in 0..3 {
            assert!(client.run_lookup(&generate_key(index)).unwrap().1 < Duration::from_secs(1));
            client.now += Duration::from_secs(9);
        }
        assert!(client.direct_requests.is_empty());
    }
}

#[test]
fn an_overload_is_refused_after_two_relays_however_many_are_listed() {
    let model = Model::new();
    let mut config = model.create_config(false);
    config.relay_urls = (0..8).map(|index| format!("https://relay-{index}.example")).collect();
    let rate_limited = |_: &RelayedRequest| Response { rate_limit: Some(None), ..Response::CONNECTION_REFUSED };
    let mut client = TestClient::from_config(&model, &config, EndpointPolicy::Browser, rate_limited);
    assert_eq!(client.run_lookup(&generate_key(1)).unwrap_err().reason, RefusalReason::Overloaded);
    assert_eq!(client.relay_requests.len(), 2);
}

#[test]
fn one_refusing_relay_beside_failed_ones_blocks_no_reader() {
    let model = Model::new();
    for (index, relay_count) in (0..24).zip([2, 3, 8].into_iter().cycle()) {
        let (refuses_views, is_other_paused, mut refusing) =
            (index & 1 != 0, index & 2 != 0, create_refusing_relay(&model, 250));
        let mut client =
            TestClient::with_relays(&model, (relay_count, true), |request, _| match get_relay_index(request) {
                0 if refuses_views => Response { rate_limit: Some(Some("10")), ..Response::CONNECTION_REFUSED },
                0 => refusing(request),
                _ if is_other_paused => Response::SILENCE,
                _ => Response::CONNECTION_REFUSED,
            });
        let (_, latency) = client.run_lookup(&generate_key(1)).unwrap();
        assert!(latency < Duration::from_secs(if is_other_paused { 7 } else { 1 }), "case {index}: {latency:?}");
    }
}

#[test]
fn the_last_working_relay_is_asked_again_before_the_reader_goes_direct() {
    let (model, mut is_first_query) = (Model::new(), true);
    let mut refusing = create_refusing_relay(&model, 250);
    let mut client = TestClient::with_relays(&model, (2, true), |request, response| match get_relay_index(request) {
        0 if request.body.is_some() && std::mem::take(&mut is_first_query) => refusing(request),
        0 => response,
        _ => Response::CONNECTION_REFUSED,
    });
    assert!(client.run_lookup(&generate_key(1)).unwrap().1 >= Duration::from_millis(250));
    assert_eq!((client.list_queries().len(), client.direct_requests.len()), (2, 0));
}

#[test]
fn a_shed_query_refuses_only_its_own_lookup_of_a_busy_client() {
    let (model, mut query_count) = (Model::new(), 0);
    let mut refusing = create_refusing_relay(&model, 250);
    let mut client = TestClient::with_relays(&model, (1, false), |request, response| {
        query_count += u32::from(request.body.is_some());
        if request.body.is_some() && query_count == 20 { refusing(request) } else { response }
    });
    let results = client.run_concurrent_lookups(60, Duration::from_millis(10));
    assert_eq!(results.iter().filter(|result| result.is_err()).count(), 1);
}

/// Operators without credit fail a query just as dead ones do.
#[test]
fn operators_that_fail_without_lying_cause_no_full_query_before_the_last_resort() {
    for (failure_count, expected_full_count) in [(2, 0), (4, 0), (usize::MAX, 7)] {
        let mut query_count = 0;
        let mut client = TestClient::with_relays(&Model::new(), (1, true), |request, response| {
            let Some(query) = request.decode_query().filter(|_| query_count < failure_count) else { return response };
            query_count += 1;
            let outcome = RelayedOutcome::Failed {
                operators: [query.members[0].0].into_iter().collect(),
                is_version_refused: false,
            };
            create_reply(ROUND_TRIP, encode(&RelayedReply { outcome, view: None }))
        });
        client.run_lookup(&generate_key(1)).unwrap();
        let full_count = client.list_queries().iter().filter(|query| query.context.is_full).count();
        assert_eq!((full_count, client.direct_requests.is_empty()), (expected_full_count, expected_full_count == 0));
    }
}

#[test]
fn a_reader_waits_for_operators_that_the_relay_reports_as_slow_but_for_at_most_half_of_its_timeout() {
    for (operator_load, delay_seconds, expected_query_count, expects_direct) in
        [(OperatorLoad::Slow, 8, 1, false), (OperatorLoad::Heavy, 8, 2, true), (OperatorLoad::Slow, 60, 2, true)]
    {
        let model = Model { operator_load, ..Model::new() };
        let mut relay = model.clone();
        let mut client = TestClient::new(&model, true, |request| match request.body {
            Some(_) => relay.handle_request(request).with_delay(Duration::from_secs(delay_seconds)),
            None => relay.handle_request(request),
        });
        let (_, latency) = client.run_lookup(&generate_key(1)).unwrap();
        assert!(latency < client.reader.timeout / 2 + Duration::from_secs(1), "{latency:?}");
        let actual = (client.list_queries().len(), !client.direct_requests.is_empty());
        assert_eq!(actual, (expected_query_count, expects_direct), "{operator_load:?}, {delay_seconds} s");
    }
}

/// Such a client takes seconds to handle a reply, although its relay has replied at once.
#[test]
fn a_client_that_lacks_cpu_time_does_not_take_its_relay_for_silent() {
    let model = Model::new();
    for (wake_delay_ms, expects_direct) in [(0, true), (500, false)] {
        let mut relay = model.clone();
        let respond = |request: &RelayedRequest| relay.handle_request(request).with_delay(Duration::from_secs(4));
        let mut client = TestClient::new(&model, true, respond);
        client.wake_delay = Duration::from_millis(wake_delay_ms);
        client.run_lookup(&generate_key(1)).unwrap();
        let has_one_relay = client.relay_requests.iter().all(|request| request.url == client.relay_requests[0].url);
        assert_eq!((!client.direct_requests.is_empty(), has_one_relay), (expects_direct, !expects_direct));
    }
}
