//! Relays that say `overloaded`, or reply with status 429.

use std::time::Duration;

use tpir_client::RefusalReason;
use tpir_protocol::encode;
use tpir_protocol::relay::{RelayedOutcome, RelayedReply};
use tpir_table::synthetic::generate_key;

use super::driver::TestClient;
use super::model::{Model, RelayedRequest, create_reply};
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
        let (retry_time, request_count) = (client.now + delay, client.relay_requests.len());
        assert!(client.list_queries().len() <= 1);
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
