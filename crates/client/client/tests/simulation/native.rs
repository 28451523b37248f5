//! The tokio driver over a simulated transport, with tokio's clock paused.

use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tpir_client::{Client, ClientOptions, RefusalReason};
use tpir_protocol::lookup::QUERY_PATH;

use crate::driver::{Response, START_TIME, SentRequest};
use crate::operator::{QUERY_LATENCY, ROUND_TRIP, Server, respond_honestly};
use crate::table::Table;
use crate::transport::SimulatedTransport;

fn create_client(transport: Arc<SimulatedTransport>, floor_file: Option<&Path>) -> Client {
    transport.create_client(ClientOptions { floor_file: floor_file.map(Path::to_owned), ..ClientOptions::default() })
}

#[tokio::test(start_paused = true)]
async fn lookups_beyond_the_bound_wait_without_traffic_until_their_timeout() {
    let transport = SimulatedTransport::new(respond_honestly);
    let client = transport.create_client(ClientOptions {
        max_concurrent_lookups: NonZeroUsize::new(2).unwrap(),
        lookup_timeout: ROUND_TRIP + 2 * QUERY_LATENCY + QUERY_LATENCY / 2,
        ..ClientOptions::default()
    });
    let results = join_all((0..20).map(async |_| client.fork().get("key-1").await)).await;
    assert!(results[..4].iter().all(Result::is_ok));
    assert!(
        results[4..]
            .iter()
            .all(|result| result.as_ref().is_err_and(|refusal| refusal.reason == RefusalReason::TimedOut))
    );
    assert_eq!(transport.count_requests(QUERY_PATH), 6 * 5);
}

#[tokio::test(start_paused = true)]
async fn client_at_twice_its_capacity_answers_half_of_the_lookups_whatever_the_key() {
    let list_outcomes = async |key| {
        let transport =
            SimulatedTransport::new(|request| respond_honestly(&SentRequest { time: START_TIME, ..request.clone() }));
        let client = transport.create_client(ClientOptions {
            max_concurrent_lookups: NonZeroUsize::new(3).unwrap(),
            lookup_timeout: 10 * QUERY_LATENCY,
            ..ClientOptions::default()
        });
        let run_lookup = |index| {
            let client = client.clone();
            tokio::spawn(async move {
                sleep(QUERY_LATENCY / 6 * index).await;
                client.fetch_row(key, 0).await.is_ok()
            })
        };
        Vec::from_iter(join_all((0..1000).map(run_lookup)).await.into_iter().map(Result::unwrap))
    };
    let outcomes = list_outcomes("key-1").await;
    let answer_count = outcomes.iter().filter(|&&is_ok| is_ok).count();
    assert!(answer_count >= 480, "{answer_count}");
    assert!(outcomes == list_outcomes("absent").await);
}

#[tokio::test(start_paused = true)]
async fn client_at_three_times_its_capacity_refuses_the_excess_at_once_and_without_a_query() {
    let transport =
        SimulatedTransport::new(|request| respond_honestly(&SentRequest { time: START_TIME, ..request.clone() }));
    let client = transport.create_client(ClientOptions {
        max_concurrent_lookups: NonZeroUsize::new(4).unwrap(),
        lookup_timeout: Duration::from_secs(10),
        ..ClientOptions::default()
    });
    let run_lookup = |index| {
        let client = client.clone();
        tokio::spawn(async move {
            sleep(QUERY_LATENCY / 12 * index).await;
            let started_at = Instant::now();
            client.get("key-1").await.map_err(|refusal| (refusal.reason, started_at.elapsed())).err()
        })
    };
    let lookup_count = 12 * (Duration::from_secs(20).div_duration_f64(QUERY_LATENCY) as u32);
    let refusals =
        Vec::from_iter(join_all((0..lookup_count).map(run_lookup)).await.into_iter().flat_map(Result::unwrap));
    let answer_count = lookup_count as usize - refusals.len();
    assert!((lookup_count as usize / 3..lookup_count as usize / 2).contains(&answer_count), "{answer_count}");
    assert_eq!(refusals.iter().find(|&refusal| *refusal != (RefusalReason::ClientOverloaded, Duration::ZERO)), None);
    assert_eq!(transport.count_requests(QUERY_PATH), 5 * answer_count);
}

#[tokio::test(start_paused = true)]
async fn burst_may_wait_for_its_whole_timeout() {
    let transport =
        SimulatedTransport::new(|request| respond_honestly(&SentRequest { time: START_TIME, ..request.clone() }));
    let client = transport.create_client(ClientOptions {
        max_concurrent_lookups: NonZeroUsize::MIN,
        lookup_timeout: 41 * QUERY_LATENCY,
        ..ClientOptions::default()
    });
    for lookup_count in [5, 30] {
        let results = join_all((0..lookup_count).map(|_| client.fetch_row("key-1", 0))).await;
        assert!(results.iter().all(Result::is_ok));
    }
}

#[tokio::test(start_paused = true)]
async fn delay_after_the_last_answer_follows_the_value_limit_and_not_the_key() {
    for (table, expected_delay_ms) in [(Table::Untitled, 20), (Table::WithHighValueLimit, 40)] {
        for key in ["key-7", "absent"] {
            let transport =
                SimulatedTransport::new(move |request| Server { table, ..Server::default() }.handle_request(request));
            create_client(transport.clone(), None).get(key).await.unwrap();
            let expected = ROUND_TRIP + QUERY_LATENCY + Duration::from_millis(expected_delay_ms);
            assert_eq!(transport.get_age(), expected, "{key}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn lookup_that_is_overtaken_while_its_row_is_parsed_is_repeated() {
    let transport = SimulatedTransport::new(respond_honestly);
    let client = create_client(transport.clone(), None);
    let mut suspended_lookup = Box::pin(client.get("key-1"));
    // The answers have arrived, and the decoding deadline has not.
    while transport.get_age() < ROUND_TRIP + QUERY_LATENCY + Duration::from_millis(10) {
        sleep(Duration::from_millis(1)).await;
        assert!(futures::poll!(&mut suspended_lookup).is_pending());
    }
    sleep(Duration::from_secs(4)).await;
    let later_version = client.get("key-1").await.unwrap().version();
    let outcome = suspended_lookup.await.unwrap();
    assert!(outcome.version() >= later_version);
    assert_eq!(outcome.attempt_count(), 2);
}

#[tokio::test(start_paused = true)]
async fn row_with_a_long_decoding_deadline_is_not_overtaken_even_by_a_result_at_its_timeout() {
    for lookup_timeout in [Duration::from_secs(30), Duration::from_millis(1500)] {
        for key in ["key-1", "absent"] {
            let transport = SimulatedTransport::new(respond_honestly);
            let client = transport.create_client(ClientOptions { lookup_timeout, ..ClientOptions::default() });
            let mut decoding_lookup = Box::pin(client.get(key));
            while transport.get_age() < ROUND_TRIP + QUERY_LATENCY + Duration::from_millis(10) {
                sleep(Duration::from_millis(1)).await;
                assert!(futures::poll!(&mut decoding_lookup).is_pending());
            }
            let min_version = transport.list_query_versions()[0] + 1;
            let resume_lookup = async {
                sleep(Duration::from_secs(2)).await;
                decoding_lookup.await
            };
            let (earlier, later) = tokio::join!(resume_lookup, client.get_with_min_version("key-2", min_version));
            assert_eq!(earlier.unwrap().attempt_count(), 1);
            assert!(later.unwrap().version() >= min_version);
            assert_eq!(transport.count_requests(QUERY_PATH), 2 * 5);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn requests_complete_after_success_after_cancellation_and_after_the_client_is_dropped() {
    // The first request to each lookup's first member is slow, so a resend completes the lookup.
    let mut previous_time = Duration::ZERO;
    let transport = SimulatedTransport::new(move |request| {
        let is_first = request.is_query() && std::mem::replace(&mut previous_time, request.time) < request.time;
        let response = respond_honestly(request);
        if is_first && !request.is_resend() { response.with_delay(Duration::from_secs(5)) } else { response }
    });
    let client = create_client(transport.clone(), None);
    client.get("key-1").await.unwrap();
    assert_eq!(transport.completed_requests.lock().iter().filter(|request| request.is_query()).count(), 5);
    assert!(timeout(QUERY_LATENCY / 2, client.get("key-1")).await.is_err());
    drop(client);
    sleep(Duration::from_secs(6)).await;
    assert_eq!(transport.completed_requests.lock().iter().filter(|request| request.is_query()).count(), 6 + 5);
    assert_eq!(Arc::strong_count(&transport), 1);
}

#[tokio::test(start_paused = true)]
async fn clones_forks_and_new_clients_never_repeat_a_share() {
    let transport = SimulatedTransport::new(respond_honestly);
    let client = create_client(transport.clone(), None);
    for client in [client.clone(), client.fork(), client, create_client(transport.clone(), None)] {
        client.get("key-1").await.unwrap();
        client.wait_until_idle().await;
    }
    assert_eq!(transport.count_distinct_shares(), 4 * 5);
}

#[tokio::test(start_paused = true)]
async fn floor_file_orders_independent_clients() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("floor.toml");
    let respond_with_lag = |request: &SentRequest| Server::with_lag(Duration::from_secs(5)).handle_request(request);
    let lagging_client = create_client(SimulatedTransport::new(respond_with_lag), Some(&path));
    let current_client = create_client(SimulatedTransport::new(respond_honestly), Some(&path));
    let first_version = current_client.get("absent").await.unwrap().version();
    let outcome = lagging_client.get("key-1").await.unwrap();
    assert!(outcome.version() >= first_version);
    assert_eq!(outcome.attempt_count(), 2);
    assert_eq!(create_client(SimulatedTransport::new(respond_honestly), Some(&path)).get_floor(), outcome.version());
}

#[tokio::test(start_paused = true)]
async fn result_is_withheld_if_the_floor_cannot_be_stored() {
    let directory = tempfile::tempdir().unwrap();
    let client = create_client(SimulatedTransport::new(respond_honestly), Some(&directory.path().join("floor.toml")));
    fs::create_dir(directory.path().join("floor.toml.tmp")).unwrap();
    assert!(matches!(client.get("key-1").await.unwrap_err().reason, RefusalReason::FloorStorage(_)));
}

#[tokio::test(start_paused = true)]
async fn logs_and_debug_output_are_identical_for_different_keys() {
    let directory = tempfile::tempdir().unwrap();
    let mut outputs = Vec::new();
    for key in ["key-1", "an absent key"] {
        let log_path = directory.path().join("log");
        let subscriber =
            tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE).without_time().with_ansi(false);
        let _guard =
            tracing::subscriber::set_default(subscriber.with_writer(File::create(&log_path).unwrap()).finish());
        let transport = SimulatedTransport::new(|request| match request.operator.get() {
            1 | 2 => Response::CONNECTION_REFUSED,
            3 if request.is_query() && !request.is_resend() => Response::CONNECTION_REFUSED,
            _ => respond_honestly(request),
        });
        let result = create_client(transport, None).get(key).await;
        // Which of the operators that are down receive a head is random.
        let log = fs::read_to_string(log_path).unwrap();
        let log =
            Vec::from_iter(log.lines().filter(|line| !line.contains("operator=1") && !line.contains("operator=2")));
        outputs.push(format!("{result:?} {log:?}"));
    }
    assert!(outputs[0].contains("request failed"));
    assert_eq!(outputs[0], outputs[1]);
}

#[tokio::test(start_paused = true)]
async fn sample_row_holds_the_same_record_for_every_key() {
    let client = create_client(SimulatedTransport::new(respond_honestly), None);
    for key in ["key-1", "absent"] {
        let outcome = client.fetch_row(key, 0).await.unwrap().into_sample().find_record().unwrap();
        assert_eq!(outcome.record(), Some(&tpir_table::Record::new("sample", [0; 28])));
    }
}

#[tokio::test(start_paused = true)]
async fn internal_keys_are_refused_without_traffic() {
    let transport = SimulatedTransport::new(respond_honestly);
    let client = create_client(transport.clone(), None);
    for key in [&b"\xFF"[..], b"\xFFa", b"\xFEa"] {
        assert_eq!(client.get(key).await.unwrap_err().reason, RefusalReason::InvalidKey);
        assert_eq!(client.fetch_row(key, 0).await.unwrap_err().reason, RefusalReason::InvalidKey);
    }
    assert!(transport.sent_requests.lock().is_empty());
}

#[tokio::test]
async fn floor_lock_of_a_stopped_process_refuses_a_lookup_at_its_own_timeout() {
    let directory = tempfile::tempdir().unwrap();
    let lock = File::create(directory.path().join("floor.lock")).unwrap();
    lock.lock().unwrap();
    let (floor_file, lookup_timeout) = (Some(directory.path().join("floor")), Duration::from_secs(5));
    let client = SimulatedTransport::new(respond_honestly).create_client(ClientOptions {
        floor_file,
        lookup_timeout,
        ..ClientOptions::default()
    });
    // The storage's own timeout is 30 s.
    let result = timeout(Duration::from_secs(20), client.get("key-1")).await;
    drop(lock);
    assert!(matches!(result.unwrap().unwrap_err().reason, RefusalReason::FloorStorage(_)));
}
