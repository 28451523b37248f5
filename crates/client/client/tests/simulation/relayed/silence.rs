//! What a paused relay costs, and that neither slow operators nor a slow link are taken for one.

use std::cell::Cell;
use std::collections::HashSet;
use std::time::Duration;

use tpir_client::EndpointPolicy;
use tpir_table::MatrixId;
use tpir_table::synthetic::generate_key;

use super::driver::TestClient;
use super::model::{Model, get_relay_index};
use super::uplink::SharedUplink;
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

/// Returns a new reader for which the first two relays that it asks are paused. `delays` are those of the third relay's
/// first reply and of its later ones.
fn create_distant_reader(policy: EndpointPolicy, delays: (Duration, Duration)) -> TestClient<'static> {
    let (mut model, mut paused_indices, mut first_reply_time) = (Model::new(), HashSet::new(), None);
    TestClient::from_config(&model.clone(), &model.create_config_with_relays(3, true), policy, move |request| {
        if paused_indices.len() < 2 {
            paused_indices.insert(get_relay_index(request));
        }
        let is_paused = paused_indices.contains(&get_relay_index(request));
        if is_paused {
            return Response::SILENCE;
        }
        let opened_at = *first_reply_time.get_or_insert(request.time + delays.0);
        model.handle_request(request).with_delay(delays.1.max(opened_at.saturating_sub(request.time)))
    })
}

/// A proxy on the reader's side of the link completes each TCP handshake at once.
#[test]
fn a_probed_relay_has_not_failed_during_its_handshake() {
    let mut client = create_distant_reader(EndpointPolicy::Sticky, (PHONE_LATENCY * 3, PHONE_LATENCY * 3));
    client.handshake_lead_time = Some(PHONE_LATENCY);
    client.run_lookup(&generate_key(1)).unwrap();
    assert!(client.direct_requests.is_empty());
}

#[test]
fn a_new_reader_on_a_slow_link_waits_for_the_third_relay() {
    for round_trip in [100, 300, 500, 700, 950].map(Duration::from_millis) {
        // A browser observes no handshake, and a relay whose host is down completes none.
        for (policy, round_trip_count, observes_handshake) in
            [(EndpointPolicy::Browser, 5, false), (EndpointPolicy::Sticky, 4, true), (EndpointPolicy::Sticky, 3, false)]
        {
            let mut client = create_distant_reader(policy, (round_trip * round_trip_count, round_trip));
            client.tcp_handshake_duration = observes_handshake.then_some(round_trip);
            client.run_lookup(&generate_key(1)).unwrap();
            assert!(client.direct_requests.is_empty(), "{policy:?}, {round_trip:?}, {observes_handshake}");
        }
    }
}

/// Asserts a known issue: such a reader cannot tell silent relays from a slow link.
#[test]
fn a_new_reader_that_observes_no_handshake_waits_longer_for_silent_relays() {
    let model = Model::new();
    for (policy, seconds) in [(EndpointPolicy::Browser, 8), (EndpointPolicy::Sticky, 4)] {
        let config = model.create_config_with_relays(3, true);
        let mut client = TestClient::from_config(&model, &config, policy, |_| Response::SILENCE);
        client.tcp_handshake_duration = None;
        assert_eq!(client.run_lookup(&generate_key(1)).unwrap().1.as_secs(), seconds, "{policy:?}");
    }
}

/// Returns a client with two healthy relays, and the size of its queries.
fn create_connected_client(round_trip: Duration) -> (TestClient<'static>, usize) {
    let [mut client, mut sampled_client] = [(); 2].map(|()| {
        TestClient::with_relays(&Model::new(), (2, true), move |_, response| response.with_delay(round_trip))
    });
    sampled_client.run_lookup(&generate_key(0)).unwrap();
    client.load_metadata(MatrixId::Records);
    (client, sampled_client.relay_requests.iter().find_map(|request| request.body.as_ref()).unwrap().len())
}

#[test]
fn concurrent_uploads_on_a_slow_link_cause_no_second_query() {
    const LOOKUP_COUNT: u32 = 100;
    // The last uploads take longer than the timeout of 30 s.
    let cases = [(100, 2, 0), (100, 8, 0), (20, 20, 20), (100, 20, 70), (600, 20, 0), (100, 45, 0)];
    for (round_trip_ms, upload_seconds, interval_ms) in cases {
        let interval = Duration::from_millis(interval_ms);
        let (mut client, query_bytes) = create_connected_client(Duration::from_millis(round_trip_ms));
        let bytes_per_second = query_bytes as f64 * f64::from(LOOKUP_COUNT) / f64::from(upload_seconds);
        client.uplink = Some(SharedUplink::new(bytes_per_second));
        let answer_count = client.run_concurrent_lookups(LOOKUP_COUNT, interval).iter().flatten().count();
        let counts = (answer_count, client.list_queries().len(), client.direct_requests.len());
        let is_expected = if upload_seconds < 30 { counts == (100, 100, 0) } else { counts.0 > 40 && counts.2 == 0 };
        assert!(is_expected, "{round_trip_ms} ms, {upload_seconds} s, {interval:?}: {counts:?}");
    }
}

#[test]
fn the_rate_of_a_former_link_causes_no_second_query() {
    let (mut client, query_bytes) = create_connected_client(SECOND / 10);
    client.run_concurrent_lookups(50, Duration::ZERO);
    (client.now, client.uplink) = (client.now + SECOND * 11, Some(SharedUplink::new(query_bytes as f64 * 4.0)));
    assert!(client.run_concurrent_lookups(50, Duration::ZERO).iter().all(Result::is_ok));
    assert_eq!((client.list_queries().len(), client.direct_requests.len()), (100, 0));
}

#[test]
fn a_burst_on_a_fast_distant_link_needs_few_round_trips() {
    let round_trip = SECOND / 10;
    let results = create_connected_client(round_trip).0.run_concurrent_lookups(200, Duration::ZERO);
    let latency = results.into_iter().map(Result::unwrap).max().unwrap();
    assert!(latency < round_trip * 4, "{latency:?}");
}

/// Their answers show nothing of the uplink's rate for most of a short timeout's sixth.
#[test]
fn slow_operators_neither_throttle_a_new_busy_client_nor_send_it_direct_when_its_relay_pauses() {
    let (pause_time, mut first_index, mut query_count) = (START_TIME + SECOND * 3, None, 0);
    let mut client = TestClient::with_relays(&Model::new(), (2, true), |request, response| {
        query_count += u64::from(request.body.is_some());
        let delay = Duration::from_millis(if request.body.is_some() { 300 + query_count * 7919 % 700 } else { 33 });
        let is_first = *first_index.get_or_insert(get_relay_index(request)) == get_relay_index(request);
        if is_first && request.time >= pause_time { Response::SILENCE } else { response.with_delay(delay) }
    });
    client.reader.timeout = SECOND * 5;
    let latencies = Vec::from_iter(client.run_concurrent_lookups(400, SECOND / 100).into_iter().map(Result::unwrap));
    assert!(latencies[..150].iter().all(|&latency| latency < SECOND * 3 / 2), "{latencies:?}");
    assert!(client.direct_requests.is_empty());
}

#[test]
fn lookups_that_wait_for_the_uplink_leave_paused_relays_with_the_others() {
    let pause_time = START_TIME + SECOND;
    for (paused_count, max_latency) in [(1, SECOND * 5), (2, SECOND * 7)] {
        let mut first_index = None;
        let mut client = TestClient::with_relays(&Model::new(), (2, true), |request, response| {
            let is_first = *first_index.get_or_insert(get_relay_index(request)) == get_relay_index(request);
            let is_paused = request.time >= pause_time && (is_first || paused_count == 2);
            if is_paused { Response::SILENCE } else { response.with_delay(SECOND / 10) }
        });
        client.load_metadata(MatrixId::Records);
        client.now = pause_time;
        let latency = client.run_concurrent_lookups(100, Duration::ZERO).into_iter().map(Result::unwrap).max().unwrap();
        assert!(latency < max_latency, "{paused_count} paused: {latency:?}");
        assert_eq!(client.direct_requests.is_empty(), paused_count == 1);
    }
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
