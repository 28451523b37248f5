//! What a paused relay costs, and that neither slow operators nor a slow link are taken for one.

use std::cell::Cell;
use std::collections::HashSet;
use std::time::Duration;

use tpir_table::MatrixId;
use tpir_table::synthetic::generate_key;

use super::driver::TestClient;
use super::model::{Model, get_relay_index};
use crate::driver::{Response, START_TIME};
use crate::table::{Table, format_title};

const SECOND: Duration = Duration::from_secs(1);
/// A view's latency on slow 4G, with the handshakes and the page's other downloads.
const PHONE_LATENCY: Duration = Duration::from_millis(600);

#[test]
fn one_paused_relay_costs_a_few_round_trips() {
    let model = Model::new();
    let limits = [(Duration::ZERO, Duration::from_millis(350)), (PHONE_LATENCY, Duration::from_millis(2300))];
    for ((link_delay, max_cost), stage) in limits.into_iter().flat_map(|limit| (0..3).map(move |stage| (limit, stage)))
    {
        // The relay that gets the next request pauses.
        let (is_armed, paused_index) = (Cell::new(false), Cell::new(None));
        let mut client = TestClient::with_relays(&model, (2, true), |request, response| {
            paused_index.set(paused_index.get().or(is_armed.get().then(|| get_relay_index(request))));
            let delay = response.delay + link_delay;
            if paused_index.get() == Some(get_relay_index(request)) {
                Response::SILENCE
            } else {
                response.with_delay(delay)
            }
        });
        // The client is new, is about to send a query, or has sent early masks.
        match stage {
            0 => {}
            1 => client.load_metadata(MatrixId::Records),
            _ => client.prepared_query = client.prepare_query(MatrixId::Records),
        }
        client.now += SECOND;
        is_armed.set(true);
        let (_, latency) = client.run_lookup(&generate_key(1)).unwrap();
        let (_, usual_latency) = client.run_lookup(&generate_key(2)).unwrap();
        assert!(latency <= usual_latency + max_cost, "{link_delay:?}, stage {stage}: {latency:?}");
        assert!(client.direct_requests.is_empty());
        let queries = client.list_queries();
        let shares = queries.iter().flat_map(|query| client.model.open_shares(query)).map(|(_, shares)| shares);
        assert_eq!(HashSet::<Vec<u8>>::from_iter(shares).len(), client.list_members().len());
    }
}

#[test]
fn a_fast_link_goes_direct_within_three_and_a_half_seconds_however_many_relays_pause() {
    let (model, pause_time) = (Model::new(), START_TIME + SECOND);
    for (relay_count, stage) in [1, 2, 3, 24].into_iter().flat_map(|count| (0..3).map(move |stage| (count, stage))) {
        let mut client = TestClient::with_relays(&model, (relay_count, true), |request, response| {
            if request.time < pause_time { response } else { Response::SILENCE }
        });
        match stage {
            0 => {}
            1 => client.load_metadata(MatrixId::Records),
            _ => client.prepared_query = client.prepare_query(MatrixId::Records),
        }
        client.now = pause_time;
        let (_, latency) = client.run_lookup(&generate_key(1)).unwrap();
        assert!(latency < Duration::from_millis(3500), "{relay_count} relays, stage {stage}: {latency:?}");
        let urls = HashSet::<&str>::from_iter(client.relay_requests.iter().map(|request| &*request.url));
        assert_eq!(urls.len(), relay_count);
    }
}

#[test]
fn with_a_short_timeout_paused_relays_delay_only_the_first_lookup() {
    let (model, pause_time) = (Model::new(), START_TIME + SECOND);
    for relay_count in [2, 3, 24] {
        let mut client = TestClient::with_relays(&model, (relay_count, true), |request, response| {
            if request.time < pause_time { response } else { Response::SILENCE }
        });
        (client.reader.timeout, client.wake_delay) = (SECOND * 5, Duration::from_millis(10));
        client.load_metadata(MatrixId::Records);
        client.now = pause_time;
        let latencies = [1, 2].map(|index| client.run_lookup(&generate_key(index)).unwrap().1);
        assert!(latencies[0] < SECOND * 3 && latencies[1] < SECOND / 2, "{relay_count} relays: {latencies:?}");
    }
}

#[test]
fn slow_operators_cause_no_second_query_and_no_second_connection() {
    let mut client = TestClient::with_relays(&Model::new(), (2, true), |request, response| {
        if request.body.is_some() { response.with_delay(Duration::from_millis(2400)) } else { response }
    });
    client.run_lookup(&generate_key(1)).unwrap();
    assert_eq!((client.list_queries().len(), client.direct_requests.len()), (1, 0));
    assert!(client.relay_requests.iter().all(|request| request.url == client.relay_requests[0].url));
    assert!(client.relay_requests.len() <= 5);
}

#[test]
fn a_slow_link_causes_no_second_query() {
    let mut client = TestClient::with_relays(&Model::new(), (2, true), |request, response| {
        response.with_delay(if request.body.is_some() { SECOND * 6 } else { SECOND * 2 })
    });
    client.run_lookup(&generate_key(1)).unwrap();
    assert_eq!((client.list_queries().len(), client.direct_requests.len()), (1, 0));
}

#[test]
fn a_late_view_does_not_lengthen_later_timeouts() {
    let (first_pause_end, second_pause_start) = (START_TIME + SECOND * 9 / 10, START_TIME + SECOND * 2);
    let mut client = TestClient::with_relays(&Model::new(), (1, true), |request, response| match request.time {
        time if time < first_pause_end => response.with_delay(first_pause_end - time),
        time if time < second_pause_start => response,
        _ => Response::SILENCE,
    });
    client.run_lookup(&generate_key(0)).unwrap();
    client.now = second_pause_start;
    assert!(client.run_lookup(&generate_key(1)).unwrap().1 < Duration::from_millis(3500));
}

/// The balancer sends two queries to its paused relay.
#[test]
fn replies_to_other_requests_do_not_hide_a_query_that_is_lost_behind_a_balancer() {
    let mut query_count = 0;
    let mut client = TestClient::with_relays(&Model::new(), (1, true), |request, response| {
        query_count += u32::from(request.body.is_some());
        if request.body.is_some() && [5, 15].contains(&query_count) { Response::SILENCE } else { response }
    });
    let results = client.run_concurrent_lookups(80, SECOND / 10);
    let latency = results.into_iter().map(Result::unwrap).max().unwrap();
    assert!((SECOND * 2..SECOND * 3).contains(&latency) && client.direct_requests.is_empty(), "{latency:?}");
}

#[test]
fn lookups_that_share_a_download_all_wake_when_it_ends() {
    let model = Model::new();
    for interval in [Duration::ZERO, Duration::from_millis(1), Duration::from_millis(20)] {
        let mut paused_index = None;
        let mut client = TestClient::with_relays(&model, (2, true), |request, response| {
            let index = get_relay_index(request);
            if *paused_index.get_or_insert(index) == index { Response::SILENCE } else { response }
        });
        let latency = client.run_concurrent_lookups(20, interval).into_iter().map(Result::unwrap).max().unwrap();
        assert!(latency < SECOND / 2, "{interval:?}: {latency:?}");
    }
}

#[test]
fn early_masks_are_cancelled_once_a_search_has_left_their_relay() {
    let (paused_index, model) = (Cell::new(None), Model { table: Table::Titled, ..Model::new() });
    let mut client = TestClient::with_relays(&model, (2, true), |request, response| {
        if paused_index.get() == Some(get_relay_index(request)) { Response::SILENCE } else { response }
    });
    client.load_metadata(MatrixId::Records);
    paused_index.set(Some(get_relay_index(&client.relay_requests[0])));
    let exchange = client.reader.session.prepare_query(MatrixId::Records, [1; 32], client.now).unwrap().1.unwrap();
    assert!(exchange.is_permitted());
    client.run_search(&format_title(7)).unwrap();
    assert!(!exchange.is_permitted());
}

/// Asserts a known issue: a balancer that ignores open requests may send a repeated query to its paused relay again.
#[test]
fn queries_that_are_lost_twice_behind_a_balancer_still_take_five_seconds() {
    let mut query_count = 0;
    let mut client = TestClient::with_relays(&Model::new(), (1, true), |request, response| {
        query_count += u32::from(request.body.is_some());
        if request.body.is_some() && query_count % 2 == 0 { Response::SILENCE } else { response }
    });
    let results = client.run_concurrent_lookups(60, SECOND / 10);
    assert!(results.into_iter().map(Result::unwrap).max().unwrap() > SECOND * 5);
}

/// Returns whether a new reader goes direct if the first two relays that it asks are paused. A reply on a new connection takes
/// three round trips of 0.6 s.
fn is_distant_reader_direct(handshake_lead_time: Option<Duration>) -> bool {
    let mut paused_indices = HashSet::new();
    let mut client = TestClient::with_relays(&Model::new(), (3, true), |request, response| {
        if paused_indices.len() < 2 {
            paused_indices.insert(get_relay_index(request));
        }
        let is_paused = paused_indices.contains(&get_relay_index(request));
        if is_paused { Response::SILENCE } else { response.with_delay(PHONE_LATENCY * 3) }
    });
    client.handshake_lead_time = handshake_lead_time;
    client.run_lookup(&generate_key(1)).unwrap();
    !client.direct_requests.is_empty()
}

#[test]
fn a_probed_relay_has_not_failed_during_its_handshake() {
    assert!(!is_distant_reader_direct(Some(PHONE_LATENCY)));
}

/// Asserts a known issue: only the native driver reports the bytes of a handshake.
#[test]
fn a_distant_reader_that_observes_no_handshake_still_skips_the_third_relay() {
    assert!(is_distant_reader_direct(None));
}

/// Returns the numbers of relayed queries and of direct requests for 100 lookups. All queries share the uplink for `upload_time`,
/// and a probe of their relay is queued behind them.
fn count_requests_behind_uploads(upload_time: Duration) -> (usize, usize) {
    let start_time = START_TIME + SECOND;
    let mut busy_index = None;
    let mut client = TestClient::with_relays(&Model::new(), (2, true), |request, response| {
        let is_queued = *busy_index.get_or_insert(get_relay_index(request)) == get_relay_index(request)
            && request.time >= start_time;
        let queue_time =
            if is_queued { (start_time + upload_time).saturating_sub(request.time) } else { Duration::ZERO };
        response.with_delay(SECOND / 10 + queue_time)
    });
    client.load_metadata(MatrixId::Records);
    client.now = start_time;
    assert!(client.run_concurrent_lookups(100, Duration::ZERO).iter().all(Result::is_ok));
    (client.list_queries().len(), client.direct_requests.len())
}

#[test]
fn concurrent_uploads_on_a_slow_link_cause_no_second_query() {
    assert_eq!(count_requests_behind_uploads(SECOND * 2), (100, 0));
}

/// Asserts a known issue: an upload shows no progress, so its allowance is bounded.
#[test]
fn concurrent_uploads_of_eight_seconds_are_still_repeated() {
    assert!(count_requests_behind_uploads(SECOND * 8).0 > 100);
}

#[test]
fn concurrent_uploads_on_a_fast_link_add_little_to_the_cost_of_paused_relays() {
    let pause_time = START_TIME + SECOND;
    for (paused_count, max_latency) in [(1, SECOND), (2, SECOND * 4)] {
        let mut first_index = None;
        let mut client = TestClient::with_relays(&Model::new(), (2, true), |request, response| {
            let is_first = *first_index.get_or_insert(get_relay_index(request)) == get_relay_index(request);
            let is_paused = request.time >= pause_time && (is_first || paused_count == 2);
            if is_paused { Response::SILENCE } else { response.with_delay(Duration::from_millis(2)) }
        });
        client.load_metadata(MatrixId::Records);
        client.now = pause_time;
        let latency = client.run_concurrent_lookups(400, SECOND / 100).into_iter().map(Result::unwrap).max().unwrap();
        assert!(latency < max_latency, "{paused_count} paused: {latency:?}");
    }
}
