//! Outdated advice, waits for metadata, and the naming of liars. Each rule also has a test of key independence.

use std::time::Duration;

use tpir_client::RefusalReason;
use tpir_pir::OperatorSet;
use tpir_protocol::advice::Advice;
use tpir_protocol::lookup::{HEAD_PATH, METADATA_PATH, REPORT_PATH, Report};

use crate::driver::{Reader, Response, START_TIME, SentRequest, Simulation};
use crate::operator::{QUERY_LATENCY, Server, alter_answer, respond_honestly};
use crate::privacy::assert_key_independence;
use crate::table::get_version_at;

const LIE_DURATION: Duration = Duration::from_secs(2);

fn is_lying(request: &SentRequest) -> bool {
    request.time < START_TIME + LIE_DURATION
}

fn respond_with_false_advice(request: &SentRequest) -> Response {
    let min_priority = if is_lying(request) { u8::MAX } else { 0 };
    Response { advice: Some(Advice { min_priority, ..Advice::default() }), ..respond_honestly(request) }
}

#[test]
fn lookup_is_shed_only_by_advice_from_after_its_start_and_lookups_share_their_heads() {
    let mut simulation = Simulation::new(1, respond_with_false_advice);
    let completions = simulation.run_lookups(3000, Duration::from_millis(1));
    let refusals = Vec::from_iter(completions.iter().filter(|completion| completion.result.is_err()));
    assert!(refusals.len() > 1800, "{}", refusals.len());
    for completion in refusals {
        assert_eq!(completion.result.as_ref().unwrap_err().reason, RefusalReason::Overloaded);
        assert!(completion.started_at < START_TIME + LIE_DURATION, "{completion:?}");
        assert!(completion.latency < Duration::from_millis(100), "{completion:?}");
    }
    let head_count = simulation.count_requests(HEAD_PATH);
    assert!(head_count < 1000, "{head_count}");
    assert_key_independence(|| Simulation::new(1, respond_with_false_advice), Reader::Same, 50);
}

fn respond_with_late_metadata(request: &SentRequest) -> Response {
    let response = respond_honestly(request);
    let is_withheld = request.path == METADATA_PATH && is_lying(request);
    if is_withheld { response.with_delay(START_TIME + LIE_DURATION - request.time) } else { response }
}

#[test]
fn lookups_that_have_waited_for_metadata_query_a_few_at_a_time() {
    let mut simulation = Simulation::new(1, respond_with_late_metadata);
    assert!(simulation.run_lookups(1400, Duration::from_millis(1)).iter().all(|completion| completion.result.is_ok()));
    let queries = Vec::from_iter(simulation.requests.iter().filter(|request| request.is_query()));
    assert!(queries.windows(5 * 200).all(|burst| burst[burst.len() - 1].time - burst[0].time >= QUERY_LATENCY));
    assert_key_independence(|| Simulation::new(1, respond_with_late_metadata), Reader::Same, 50);
}

#[test]
fn backlog_drains_quickly_over_a_long_link() {
    let respond = |request: &SentRequest| respond_honestly(request).with_delay(Duration::from_millis(600));
    for completion in Simulation::new(1, respond).run_lookups(2000, Duration::ZERO) {
        assert!(completion.result.is_ok() && completion.latency < Duration::from_secs(6), "{completion:?}");
    }
    assert_key_independence(|| Simulation::new(1, respond), Reader::Same, 150);
}

/// Each operator answers one query every 4 ms, advises the delay of its queue, and sheds if that exceeds 240 ms.
fn create_simulation_with_little_capacity() -> Simulation<'static> {
    let mut busy_until = [Duration::ZERO; 7];
    Simulation::new(1, move |request| {
        let busy_until = &mut busy_until[request.operator.index()];
        let (mut response, delay) = (respond_with_late_metadata(request), busy_until.saturating_sub(request.time));
        if request.is_query() {
            *busy_until = request.time + delay + Duration::from_millis(4);
            response.delay += delay;
        }
        let min_priority = if delay > Duration::from_millis(240) { 128 } else { 0 };
        Response { advice: Some(Advice { min_priority, delay, ..Advice::default() }), ..response }
    })
}

#[test]
fn lookups_that_have_waited_do_not_overload_operators_with_little_spare_capacity() {
    let completions = create_simulation_with_little_capacity().run_lookups(2000, Duration::from_millis(5));
    assert_eq!(completions.iter().filter(|completion| completion.result.is_err()).count(), 0);
    assert_key_independence(create_simulation_with_little_capacity, Reader::Same, 200);
}

#[cfg(feature = "native")]
#[tokio::test(start_paused = true)]
async fn lookups_that_have_waited_only_for_a_permit_query_at_full_concurrency() {
    use crate::transport::SimulatedTransport;

    const LATENCY: Duration = Duration::from_millis(600);
    const PERMIT_COUNT: usize = 384;
    // Each lookup draws its operators from the operating system's generator, so only the queries' times are comparable.
    let list_query_times = async |key| {
        let transport = SimulatedTransport::new(|request| {
            let response = respond_honestly(&SentRequest { time: START_TIME, ..request.clone() });
            if request.is_query() { response.with_delay(LATENCY) } else { response }
        });
        let max_concurrent_lookups = PERMIT_COUNT.try_into().unwrap();
        let client =
            transport.create_client(tpir_client::ClientOptions { max_concurrent_lookups, ..Default::default() });
        futures::future::try_join_all((0..4 * PERMIT_COUNT).map(|_| client.fetch_row(key, 0))).await.unwrap();
        assert!(transport.get_age() < 5 * LATENCY, "{:?}", transport.get_age());
        let requests = transport.sent_requests.lock();
        Vec::from_iter(
            requests.iter().filter(|request| request.is_query()).map(|request| (request.time, request.body.len())),
        )
    };
    assert!(list_query_times("key-1").await == list_query_times("absent").await);
}

/// Another process stores each version after 150 ms. Above 40 concurrent lookups, as on a busy device, and in the first
/// 3 s, queries take longer than that.
fn create_contended_simulation() -> Simulation<'static> {
    let mut reply_times = Vec::new();
    let mut simulation = Simulation::new(1, move |request| {
        if !request.is_query() {
            return respond_honestly(request);
        }
        reply_times.retain(|&time| time > request.time);
        let is_slow = reply_times.len() > 5 * 40 || request.time < START_TIME + Duration::from_secs(3);
        let delay = if is_slow { 10 * QUERY_LATENCY } else { QUERY_LATENCY };
        reply_times.push(request.time + delay);
        respond_honestly(request).with_delay(delay)
    });
    simulation.get_stored_floor = |time| get_version_at(time - Duration::from_millis(150));
    simulation
}

#[test]
fn lookups_that_another_process_keeps_overtaking_repeat_a_few_at_a_time() {
    for completion in create_contended_simulation().run_lookups(300, Duration::from_millis(10)) {
        assert!(completion.result.is_ok() && completion.latency < Duration::from_secs(6), "{completion:?}");
    }
    assert_key_independence(create_contended_simulation, Reader::Same, 60);
}

/// Another process overtakes every lookup in the first 4 s, and then stops.
fn create_briefly_contended_simulation() -> Simulation<'static> {
    let mut simulation = Simulation::new(1, |request| match request.is_query() {
        true => respond_honestly(request).with_delay(Duration::from_millis(900)),
        false => respond_honestly(request),
    });
    simulation.get_stored_floor = |time| get_version_at(time.min(START_TIME + Duration::from_secs(4)));
    simulation
}

#[test]
fn limit_on_overtaken_lookups_ends_with_the_contention() {
    for completion in create_briefly_contended_simulation().run_lookups(600, Duration::from_millis(1)) {
        assert!(completion.result.is_ok() && completion.latency < Duration::from_secs(20), "{completion:?}");
    }
    assert_key_independence(create_briefly_contended_simulation, Reader::Same, 200);
}

#[test]
fn lookups_keep_a_version_while_the_storage_is_slower_than_the_edits() {
    let create_simulation = |storage_delay| {
        let mut simulation = Simulation::new(1, respond_honestly);
        simulation.storage_delay = storage_delay;
        simulation
    };
    for storage_delay in [150, 400, 1500].map(Duration::from_millis) {
        for completion in create_simulation(storage_delay).run_lookups(2700, Duration::from_millis(33)) {
            assert!(completion.latency < 10 * storage_delay, "{storage_delay:?}: {completion:?}");
            assert!(completion.get_outcome().version() >= get_version_at(completion.started_at - 6 * storage_delay));
        }
    }
    assert_key_independence(|| create_simulation(Duration::from_millis(400)), Reader::Same, 150);
}

#[test]
fn searches_and_other_sessions_keep_a_version_while_the_storage_is_slower_than_the_edits() {
    let create_simulation = || {
        let mut simulation = Simulation::new(1, respond_honestly);
        simulation.storage_delay = Duration::from_millis(800);
        simulation
    };
    for reader in [Reader::Pinned, Reader::SharedFloor(2)] {
        for completion in create_simulation().repeat_lookup("key-1", reader, 1500, Duration::from_millis(50)) {
            assert!(
                completion.result.is_ok() && completion.latency < Duration::from_secs(8),
                "{reader:?}: {completion:?}"
            );
        }
        assert_key_independence(create_simulation, reader, 100);
    }
}

/// The directory changes twice in each round trip.
fn respond_over_long_link(request: &SentRequest) -> Response {
    respond_honestly(request).with_delay(Duration::from_millis(400))
}

#[cfg(feature = "native")]
#[tokio::test(start_paused = true)]
async fn concurrent_searches_do_not_starve_while_the_index_changes_faster_than_it_downloads() {
    use crate::operator::Server;
    use crate::table::Table;
    use crate::transport::SimulatedTransport;

    let transport = SimulatedTransport::new(|request| {
        let server = Server { table: Table::Untitled, ..Server::default() };
        server.handle_request(request).with_delay(Duration::from_millis(400))
    });
    let client = transport.create_client(Default::default());
    let run_search = async |index: u32| {
        tokio::time::sleep(Duration::from_millis(100) * index).await;
        let started_at = transport.get_age();
        client.fetch_search("term").await.unwrap();
        transport.get_age() - started_at
    };
    let max_latency = futures::future::join_all((0..200).map(run_search)).await.into_iter().max().unwrap();
    assert!(max_latency < Duration::from_secs(4), "{max_latency:?}");
}

#[test]
fn newer_metadata_is_chosen_in_the_same_way_for_every_key() {
    assert_key_independence(|| Simulation::new(1, respond_over_long_link), Reader::Warm, 60);
}

/// Operator 1 is the nearest, and corrupts only its answers to quorum queries.
fn respond_with_quorum_liar(request: &SentRequest) -> Response {
    let response = respond_honestly(request);
    let delay = response.delay + Duration::from_millis(2) * request.operator.get().into();
    let is_corrupted = request.operator.get() == 1 && !request.is_full_query();
    alter_answer(request, response, |answer| answer[0] ^= u8::from(is_corrupted)).with_delay(delay)
}

fn list_reported_operators(simulation: &Simulation) -> Vec<u8> {
    let reports = simulation.requests.iter().filter(|request| request.path == REPORT_PATH);
    let suspects = reports.flat_map(|request| tpir_protocol::decode::<Report>(&request.body).unwrap().suspects);
    OperatorSet::from_iter(suspects).iter().map(|operator| operator.get()).collect()
}

#[test]
fn liar_that_corrupts_only_quorum_answers_is_named_and_no_honest_operator_is() {
    let mut simulation = Simulation::new(1, respond_with_quorum_liar);
    simulation.run_lookups(400, Duration::from_millis(10));
    assert_eq!(list_reported_operators(&simulation), [1]);
    assert_key_independence(|| Simulation::new(1, respond_with_quorum_liar), Reader::Same, 200);
}

#[test]
fn liars_whose_errors_cancel_get_no_honest_operator_named() {
    // Operators 1 and 2 have another ratio of weights in each quorum, so some pair of errors cancels in each.
    for planes in 1..8_usize {
        let mut simulation = Simulation::new(1, |request| {
            alter_answer(request, respond_honestly(request), |answer| match request.operator.get() {
                1 => answer[0] ^= 1,
                2 if !request.is_full_query() => answer[1] ^= 1,
                2 => (0..3).for_each(|plane| answer[64 * plane] ^= (planes >> plane) as u8 & 1),
                _ => {}
            })
        });
        simulation.repeat_lookup("key-1", Reader::Cold, 40, Duration::from_millis(10));
        assert!(list_reported_operators(&simulation).iter().all(|&id| id <= 2), "planes {planes}");
    }
}

#[test]
fn new_reader_names_a_liar_that_is_the_slowest_also_beside_a_dead_operator() {
    for is_other_down in [false, true] {
        let mut simulation = Simulation::new(1, |request| match request.operator.get() {
            1 if request.is_query() => alter_answer(request, respond_honestly(request), |answer| answer[0] ^= 1)
                .with_delay(QUERY_LATENCY + Duration::from_millis(10)),
            2 if is_other_down => Response::CONNECTION_REFUSED,
            _ => respond_honestly(request),
        });
        simulation.repeat_lookup("key-1", Reader::Cold, 10, Duration::from_millis(10));
        assert_eq!(list_reported_operators(&simulation), [1]);
    }
}

#[test]
fn new_reader_that_starts_with_the_full_query_names_the_liars() {
    let respond = |request: &SentRequest| {
        let response = Server { reports_fallbacks: true, ..Server::default() }.handle_request(request);
        match request.operator.get() {
            1 | 2 => alter_answer(request, response, |answer| answer[request.operator.index()] ^= 1)
                .with_delay(QUERY_LATENCY / 2),
            _ => response.with_delay(QUERY_LATENCY),
        }
    };
    let mut simulation = Simulation::new(1, respond);
    simulation.repeat_lookup("key-1", Reader::Cold, 20, Duration::from_millis(10));
    assert_eq!(list_reported_operators(&simulation), [1, 2]);
    let report_count = simulation.requests.iter().filter(|request| request.path == REPORT_PATH).count();
    let full_query_count = simulation.requests.iter().filter(|request| request.is_full_query()).count();
    assert_eq!(report_count / 5, full_query_count / 7);
    assert_key_independence(|| Simulation::new(1, respond), Reader::Cold, 20);
}
