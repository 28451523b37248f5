//! A client goes direct only if every relay has failed its lookup, or was failing a moment ago.

use std::time::Duration;

use tpir_table::MatrixId;
use tpir_table::synthetic::generate_key;

use super::driver::TestClient;
use super::model::{Model, get_relay_index};
use crate::driver::{Response, START_TIME};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_rolling_restart_of_the_relays_sends_no_lookup_direct() {
    let model = Model::new();
    for (interval, first_index) in [SECOND / 2, SECOND * 8].into_iter().flat_map(|time| [(time, 0), (time, 1)]) {
        let mut client = TestClient::with_relays(&model, (2, true), |request, response| {
            let stage = ((request.time - START_TIME).as_millis() / interval.as_millis()) as usize;
            if get_relay_index(request) == (first_index + stage) % 2 { Response::CONNECTION_REFUSED } else { response }
        });
        for stage in 0..4 {
            client.now = START_TIME + interval * stage;
            client.run_lookup(&generate_key(1)).unwrap();
        }
        assert!(client.direct_requests.is_empty(), "{interval:?} apart");
    }
}

#[test]
fn no_lookup_or_preparation_is_direct_two_seconds_after_an_outage_of_any_length() {
    let model = Model::new();
    for (outage_seconds, is_busy, is_silent) in
        [(1, false, false), (5, false, true), (34, true, false), (34, true, true)]
    {
        let recovery_time = START_TIME + SECOND * outage_seconds;
        let mut client = TestClient::with_relays(&model, (2, true), |request, response| match request.time {
            time if time >= recovery_time => response,
            _ if is_silent => Response::SILENCE,
            _ => Response::CONNECTION_REFUSED,
        });
        client.run_lookup(&generate_key(0)).unwrap();
        while is_busy && client.now < recovery_time + SECOND * 2 {
            client.run_lookup(&generate_key(1)).unwrap();
            client.now += SECOND / 2;
        }
        client.now = client.now.max(recovery_time + SECOND * 2);
        assert!(client.direct_requests.drain(..).count() > 0);
        client.load_metadata(MatrixId::Records);
        assert!(client.reader.session.prepare_relayed(&[], [0; 32], client.now).is_some());
        client.run_lookup(&generate_key(2)).unwrap();
        assert!(client.direct_requests.is_empty(), "{outage_seconds} s");
    }
}

#[test]
fn cancelled_probes_do_not_renew_an_outage() {
    let model = Model::new();
    for (interval, is_silent) in [SECOND / 20, SECOND / 2].into_iter().flat_map(|time| [(time, false), (time, true)]) {
        let recovery_time = START_TIME + SECOND * 4;
        // A direct lookup verifies before a relay can answer a probe.
        let mut client = TestClient::with_relays(&model, (2, true), |request, response| match request.time {
            time if time >= recovery_time => response.with_delay(SECOND / 4),
            _ if is_silent => Response::SILENCE,
            _ => Response::CONNECTION_REFUSED,
        });
        client.cancels_relay_requests = true;
        client.run_lookup(&generate_key(0)).unwrap();
        // The cancellation of the requests that have shown the outage does not end it.
        assert!(client.run_lookup(&generate_key(0)).unwrap().1 < SECOND / 4);
        while client.now < recovery_time + SECOND * 2 {
            client.run_lookup(&generate_key(1)).unwrap();
            client.now += interval;
        }
        client.direct_requests.clear();
        client.run_lookup(&generate_key(2)).unwrap();
        assert!(client.direct_requests.is_empty(), "interval {interval:?}, is_silent {is_silent}");
    }
}

#[test]
fn a_new_reader_finds_the_only_working_relay() {
    let model = Model::new();
    for (index, relay_count) in (0..24).zip([3, 8, 24].into_iter().cycle()) {
        let (has_fallback, is_silent) = (index & 1 != 0, index & 2 != 0);
        let mut client = TestClient::with_relays(&model, (relay_count, has_fallback), |request, response| {
            match get_relay_index(request) {
                0 => response,
                relay_index if is_silent && relay_index % 2 == 1 => Response::SILENCE,
                _ => Response::CONNECTION_REFUSED,
            }
        });
        let (_, latency) = client.run_lookup(&generate_key(1)).unwrap();
        assert!(client.direct_requests.is_empty() && latency < SECOND * 2, "case {index}: {latency:?}");
    }
}

#[test]
fn a_closed_connection_sends_none_of_its_requests_direct() {
    let close_time = START_TIME + SECOND / 2;
    let mut client = TestClient::with_relays(&Model::new(), (1, true), |request, response| {
        let is_open_at_close = (request.time..request.time + response.delay).contains(&close_time);
        if is_open_at_close { Response::CONNECTION_REFUSED.with_delay(close_time - request.time) } else { response }
    });
    assert!(client.run_concurrent_lookups(80, Duration::from_millis(10)).iter().all(Result::is_ok));
    assert!(client.direct_requests.is_empty() && client.list_queries().len() > 82);
}

#[test]
fn a_suspended_reader_does_not_blame_its_relay() {
    let model = Model::new();
    // The suspension starts during the download of the view, or during the query.
    for (start_ms, seconds, relay_count) in [(5, 17, 2), (5, 4, 1), (30, 17, 2), (30, 3, 1), (30, 25, 1)] {
        let mut client = TestClient::with_relays(&model, (relay_count, true), |_, response| response);
        let start_time = START_TIME + Duration::from_millis(start_ms);
        client.suspension = start_time..start_time + SECOND * seconds;
        client.run_lookup(&generate_key(1)).unwrap();
        assert!(client.direct_requests.is_empty(), "{seconds} s after {start_ms} ms");
    }
}

#[test]
fn time_in_the_drivers_queue_is_not_charged_to_the_relay() {
    for queue_time in [SECOND * 16, SECOND * 30 - Duration::from_millis(30)] {
        let mut client = TestClient::with_honest_relays(&Model::new(), true);
        let planner = client.reader.start_lookup(generate_key(1).as_bytes(), 0, None, client.now);
        client.now += queue_time;
        assert_eq!(client.fetch_row(planner).is_ok(), queue_time < SECOND * 29);
        client.run_lookup(&generate_key(2)).unwrap();
        assert!(client.direct_requests.is_empty());
    }
}

#[test]
fn a_relay_that_lacks_min_version_is_left_for_one_that_has_it() {
    let mut current = Model::new();
    let mut lagging = Model { candidate_ages: vec![SECOND * 20], ..current.clone() };
    let (mut first_url, model) = (None, current.clone());
    let mut client = TestClient::new(&model, true, |request| {
        let is_first = *first_url.get_or_insert(request.url.clone()) == request.url;
        if is_first { lagging.handle_request(request) } else { current.handle_request(request) }
    });
    let min_version = crate::table::get_version_at(client.now);
    client.fetch_row(client.reader.start_lookup(b"absent", min_version, None, client.now)).unwrap();
    assert!(client.direct_requests.is_empty());
}
