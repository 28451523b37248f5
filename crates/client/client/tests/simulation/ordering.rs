//! The floor and `min_version`. The driver itself asserts that returned versions never decrease.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_client::RefusalReason;
use tpir_protocol::advice::Advice;
use tpir_protocol::lookup::{HEAD_PATH, QUERY_PATH, Refusal};

use crate::driver::{Reader, Response, START_TIME, SentRequest, Simulation};
use crate::operator::{QUERY_LATENCY, Server, respond_honestly};
use crate::privacy::assert_key_independence;
use crate::table::get_version_at;

#[test]
fn concurrent_lookups_are_rarely_overtaken_by_the_floor() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut simulation = Simulation::new(1, |request| match request.is_query() {
        true => respond_honestly(request).with_delay(Duration::from_millis(rng.random_range(40..240))),
        false => respond_honestly(request),
    });
    let completions = simulation.run_lookups(4000, Duration::from_millis(1));
    let repeat_count: u32 = completions.iter().map(|completion| completion.get_outcome().attempt_count() - 1).sum();
    let mut latencies: Vec<_> = completions.iter().map(|completion| completion.latency).collect();
    latencies.sort();
    let summary = format!("repeat_count {repeat_count}, p50 {:?}, p99 {:?}", latencies[2000], latencies[3960]);
    println!("{summary}");
    assert!(repeat_count <= 4 && latencies[3960] <= Duration::from_millis(250), "{summary}");
}

#[test]
fn slow_lookup_is_repeated_and_delays_a_later_one_only_briefly() {
    let mut simulation =
        Simulation::new(1, |request| match request.is_query() && request.time < START_TIME + QUERY_LATENCY {
            true => respond_honestly(request).with_delay(Duration::from_secs(5)),
            false => respond_honestly(request),
        });
    let completions = simulation.run_lookups(2, Duration::from_secs(4));
    assert!(completions[0].latency < 4 * QUERY_LATENCY);
    assert_eq!((completions[1].started_at, completions[1].get_outcome().attempt_count()), (START_TIME, 2));
}

/// Operators 1 and 2 advise the longest delay, and answer up to 3 s late. The others take up to 400 ms.
fn create_simulation_with_late_operators(seed: u64) -> Simulation<'static> {
    let mut rng = StdRng::seed_from_u64(seed);
    Simulation::new(seed, move |request| {
        let (response, is_late) = (respond_honestly(request), request.operator.get() <= 2);
        let delay_ms = if request.is_query() { rng.random_range(..if is_late { 3000 } else { 340 }) } else { 0 };
        let advice = is_late.then(|| Advice { delay: Duration::MAX, ..Advice::default() });
        Response { advice, delay: response.delay + Duration::from_millis(delay_ms), ..response }
    })
}

#[test]
fn no_verified_row_is_fetched_again_beside_two_late_operators() {
    for seed in 0..3 {
        let mut simulation = create_simulation_with_late_operators(seed);
        let completions = simulation.run_lookups(500, Duration::from_millis(20));
        assert_eq!(simulation.verified_row_count, completions.len());
        for completion in completions {
            assert!(completion.result.is_ok() && completion.latency < Duration::from_secs(5), "{completion:?}");
        }
    }
    assert_key_independence(|| create_simulation_with_late_operators(1), Reader::Same, 100);
}

#[test]
fn lookup_waits_for_operators_to_reach_the_floor_or_min_version() {
    let (lag, version) = (Duration::from_secs(5), get_version_at(START_TIME));
    for (floor, min_version) in [(version, 0), (0, version)] {
        let mut simulation = Simulation::new(1, |request| Server::with_lag(lag).handle_request(request));
        simulation.floor.raise(floor);
        simulation.options.min_version = min_version;
        let completion = simulation.run_lookup("key-1");
        assert!(completion.get_outcome().version() >= version);
        assert!(completion.latency < lag + Duration::from_millis(1200));
        assert_eq!(simulation.count_requests(QUERY_PATH), 5);
    }
}

#[test]
fn waiting_lookups_share_their_polling_and_query_a_few_at_a_time() {
    const LOOKUP_COUNT: usize = 4000;
    let lag = Duration::from_secs(5);
    let mut simulation = Simulation::new(1, |request| Server::with_lag(lag).handle_request(request));
    simulation.floor.raise(get_version_at(START_TIME));
    let completions = simulation.run_lookups(LOOKUP_COUNT as u32, Duration::from_millis(1));
    assert!(completions.iter().all(|completion| completion.result.is_ok() && completion.latency < 2 * lag));
    let head_count = simulation.count_requests(HEAD_PATH);
    assert!(head_count <= 8 * LOOKUP_COUNT, "{head_count} heads");
    let queries = Vec::from_iter(simulation.requests.iter().filter(|request| request.is_query()));
    assert!(queries.windows(5 * 200).all(|burst| burst[burst.len() - 1].time - burst[0].time >= QUERY_LATENCY));
}

#[test]
fn unreachable_min_version_is_named_in_the_refusal() {
    let mut simulation = Simulation::new(1, respond_honestly);
    simulation.options.min_version = u64::MAX;
    let refusal = simulation.run_lookup("key-1").result.unwrap_err();
    assert_eq!(refusal.reason, RefusalReason::NoCommonVersion { min_version: u64::MAX });
}

#[test]
fn absent_key_raises_the_floor() {
    let mut simulation = Simulation::new(1, respond_honestly);
    assert!(simulation.run_lookup("absent").get_outcome().record().is_none());
    assert_eq!(simulation.floor.get(), get_version_at(START_TIME));
}

/// Operators 6 and 7 answer only for a moment in every 4 s, at versions that operator 3 reaches after `lag`.
pub fn respond_with_intermittent_liars(lag: Duration, request: &SentRequest) -> Response {
    let server = match request.operator.get() {
        3 => Server { is_feed_stalled: true, ..Server::with_lag(lag) },
        6 | 7 if request.time.as_millis() % 4000 > 120 => Server::with_refusal(Refusal::VersionUnknown),
        _ => Server::default(),
    };
    server.handle_request(request)
}

#[test]
fn liars_that_keep_raising_the_floor_above_a_lagging_operator_time_out_no_lookup() {
    for (seed, lag) in (0..).zip([6, 12, 18].map(Duration::from_secs)) {
        let mut simulation = Simulation::new(seed, |request| respond_with_intermittent_liars(lag, request));
        for completion in simulation.run_lookups(900, Duration::from_millis(50)) {
            assert!(completion.result.is_ok(), "lag {lag:?}: {completion:?}");
        }
    }
}

/// Operators 6 and 7 answer a few queries at any time, so some result always waits at a new version.
fn respond_with_selective_liars(lag: Duration, request: &SentRequest) -> Response {
    match request.operator.get() {
        6 | 7 if StdRng::seed_from_u64(request.time.as_nanos() as u64).random_ratio(1, 8) => respond_honestly(request),
        _ => respond_with_intermittent_liars(lag, request),
    }
}

#[test]
fn liars_time_out_no_lookup_if_an_operator_lags_by_most_of_the_timeout() {
    for respond in [respond_with_intermittent_liars, respond_with_selective_liars] {
        for (seed, lag) in (0..).zip([22, 26, 28].map(Duration::from_secs)) {
            let mut simulation = Simulation::new(seed, |request| respond(lag, request));
            for completion in simulation.run_lookups(300, Duration::from_millis(250)) {
                assert!(completion.result.is_ok(), "lag {lag:?}: {completion:?}");
            }
        }
    }
    let respond = |request: &SentRequest| respond_with_selective_liars(Duration::from_secs(4), request);
    assert_key_independence(|| Simulation::new(1, respond), Reader::Same, 120);
}
