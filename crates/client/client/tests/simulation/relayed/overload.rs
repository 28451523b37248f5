//! Relays that say `overloaded`, or reply with status 429.

use std::time::Duration;

use tpir_client::RefusalReason;
use tpir_protocol::encode;
use tpir_protocol::relay::{RelayedOutcome, RelayedReply};
use tpir_table::synthetic::generate_key;

use super::driver::{SEED, TestClient};
use super::model::{Model, RELAY_URLS, RelayedRequest, create_reply};
use crate::driver::Response;
use crate::operator::ROUND_TRIP;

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
        let (retry_time, url) = (client.now + delay, client.relay_requests[0].url.clone());
        assert!(client.relay_requests.iter().all(|request| request.url == url) && client.list_queries().len() <= 1);
        let first_request_count = client.relay_requests.len();
        // The next lookup may try the other relay, which refuses it too.
        assert_eq!(client.run_lookup(&generate_key(1)).unwrap_err().reason, RefusalReason::Overloaded);
        let later_requests = &client.relay_requests[first_request_count..];
        assert!(later_requests.iter().all(|request| request.url != url));
        assert!(later_requests.iter().filter(|request| request.body.is_some()).count() <= 1);
        assert_eq!(later_requests.len(), first_request_count);
        let request_count = client.relay_requests.len();
        for (time, expects_request) in [(retry_time - Duration::from_millis(1), false), (retry_time, true)] {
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
    assert!(results[..30].contains(&true) && !results[64..].contains(&false), "{results:?}");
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
fn one_overloaded_relay_does_not_block_the_other() {
    let model = Model::new();
    let is_refused_twice = |&seed: &u64| {
        SEED.set(seed * 1000);
        let mut honest = model.clone();
        let mut client = TestClient::new(&model, true, |request| {
            if request.url != RELAY_URLS[0] || request.body.is_none() {
                return honest.handle_request(request);
            }
            let outcome = RelayedOutcome::Overloaded { retry_after_ms: 10_000 };
            create_reply(ROUND_TRIP, encode(&RelayedReply { outcome, view: None }))
        });
        let first = client.run_lookup(&generate_key(1));
        client.now += Duration::from_secs(9);
        first.is_err() && client.run_lookup(&generate_key(1)).is_err()
    };
    assert_eq!((0..100).filter(is_refused_twice).count(), 0, "of 100 new readers, refused at 0 s and at 9 s");
}
