//! Groups of lookups at one version, against liars and beside other lookups.

use std::collections::HashMap;
use std::time::Duration;

use tokio::time::sleep;
use tpir_client::sans_io::PUBLIC_PAGE_KEY;
use tpir_client::{Client, ClientOptions, FetchedRow, Refusal, RefusalReason};
use tpir_protocol::lookup::{self, HEAD_PATH, METADATA_PATH, QUERY_PATH};
use tpir_table::INDEX_KEY_PREFIX;

use crate::driver::{Response, START_TIME, SentRequest};
use crate::liars::create_share_independent_liars;
use crate::operator::{Server, create_range, respond_honestly};
use crate::table::{format_public_page, get_expected_record, get_version_at};
use crate::transport::SimulatedTransport;

/// Reads `first_key_count` keys and, after longer than the interval between versions, the rest of four.
/// Checks the records and returns their one version.
async fn read_two_rounds(client: &Client, first_key_count: usize) -> Result<u64, Refusal> {
    let keys = ["key-1", "key-2", "absent", "key-4"];
    let read = client.read_at_one_version(|reader| async move {
        let first_rows = reader.fetch_rows(&keys[..first_key_count]).await?;
        sleep(Duration::from_millis(250)).await;
        Ok([first_rows, reader.fetch_rows(&keys[first_key_count..]).await?].concat())
    });
    let rows = read.await?;
    let version = rows[0].version();
    for (key, row) in keys.into_iter().zip(rows) {
        let outcome = FetchedRow::from_bytes(&row.to_bytes()).unwrap().find_record()?;
        assert_eq!((outcome.version(), outcome.into_record()), (version, get_expected_record(key, version)));
    }
    Ok(version)
}

#[tokio::test(start_paused = true)]
async fn two_liars_with_mixed_strategies_fail_no_group() {
    for seed in 0..100 {
        let client = SimulatedTransport::new(create_share_independent_liars(seed, 2)).create_client(Default::default());
        for first_key_count in [1, 3] {
            let floor = client.get_floor();
            let version = read_two_rounds(&client, first_key_count).await;
            assert!(version.as_ref().is_ok_and(|&version| version >= floor), "seed {seed}: {version:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn liars_cannot_keep_pinning_versions_that_only_three_honest_operators_serve() {
    // The first quorum is random, and may lack the liars.
    let mut restart_counts = [0; 2];
    for is_silent in [false, true].repeat(12) {
        let mut query_counts = HashMap::new();
        let transport = SimulatedTransport::new(move |request| match request.operator.get() {
            1 | 2 => {
                let version = get_version_at(request.time);
                let query_count = request.decode_query().map_or(0, |query| {
                    *query_counts.entry((request.operator, query.version)).and_modify(|count| *count += 1).or_insert(1)
                });
                // Each liar answers one query at a version, which pins it.
                if query_count > 1 && is_silent {
                    return Response::SILENCE;
                }
                let refusal = (query_count > 1).then_some(lookup::Refusal::VersionExpired);
                let claimed_range = Some(create_range(version - 20..=version - 2));
                Server { claimed_range, refusal, ..Server::default() }.handle_request(request)
            }
            3 | 4 => Server::with_lag(Duration::from_secs(20)).handle_request(request),
            _ => respond_honestly(request),
        });
        read_two_rounds(&transport.create_client(Default::default()), 1).await.unwrap();
        restart_counts[usize::from(is_silent)] += u32::from(transport.count_requests(QUERY_PATH) > 4 * 5);
        assert!(transport.get_age() < Duration::from_secs(3), "{:?}", transport.get_age());
    }
    assert!(restart_counts.iter().all(|&count| count > 0), "the liars must cause restarts: {restart_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn false_version_refusals_do_not_starve_a_group_that_needs_a_slow_operator() {
    let transport = SimulatedTransport::new(|request| match request.operator.get() {
        1 | 2 if request.time > START_TIME + Duration::from_millis(50) => {
            Server::with_refusal(lookup::Refusal::VersionExpired).handle_request(request)
        }
        3 if request.is_query() => respond_honestly(request).with_delay(Duration::from_secs(2)),
        _ => respond_honestly(request),
    });
    read_two_rounds(&transport.create_client(Default::default()), 1).await.unwrap();
    assert!(transport.get_age() < Duration::from_secs(6), "{:?}", transport.get_age());
}

#[tokio::test(start_paused = true)]
async fn group_whose_versions_always_expire_is_refused() {
    let transport = SimulatedTransport::new(|request| match request.decode_query() {
        Some(query) if query.version < get_version_at(request.time) => {
            Server::with_refusal(lookup::Refusal::VersionExpired).handle_request(request)
        }
        _ => respond_honestly(request),
    });
    let client =
        transport.create_client(ClientOptions { lookup_timeout: Duration::from_secs(5), ..Default::default() });
    assert_eq!(read_two_rounds(&client, 1).await.unwrap_err().reason, RefusalReason::TimedOut);
    assert!((5..7).contains(&transport.get_age().as_secs()), "{:?}", transport.get_age());
}

#[tokio::test(start_paused = true)]
async fn concurrent_lookups_that_raise_the_floor_do_not_restart_a_group() {
    let transport = SimulatedTransport::new(respond_honestly);
    let client = transport.create_client(Default::default());
    let run_lookups = async {
        for _ in 0..10 {
            client.get("key-1").await.unwrap();
        }
    };
    let (version, ()) = tokio::join!(read_two_rounds(&client, 1), run_lookups);
    assert!(version.unwrap() < client.get_floor());
    assert_eq!(transport.count_requests(QUERY_PATH), (4 + 10) * 5);
}

#[tokio::test(start_paused = true)]
async fn group_respects_and_raises_a_floor_file_that_another_client_shares() {
    let directory = tempfile::tempdir().unwrap();
    let options = ClientOptions { floor_file: Some(directory.path().join("floor.toml")), ..Default::default() };
    let respond_with_lag = |request: &SentRequest| Server::with_lag(Duration::from_secs(5)).handle_request(request);
    let lagging_client = SimulatedTransport::new(respond_with_lag).create_client(options.clone());
    let create_current_client = || SimulatedTransport::new(respond_honestly).create_client(options.clone());
    let first_version = create_current_client().get("absent").await.unwrap().version();
    let version = read_two_rounds(&lagging_client, 1).await.unwrap();
    assert!(version >= first_version);
    assert_eq!(create_current_client().get_floor(), version);
}

#[tokio::test(start_paused = true)]
async fn public_page_takes_one_round_trip_and_pins_both_matrices() {
    let transport = SimulatedTransport::new(respond_honestly);
    let client = transport.create_client(Default::default());
    let read = client.read_at_one_version(|reader| {
        let transport = &transport;
        async move {
            let page = reader.fetch_rows(&[PUBLIC_PAGE_KEY]).await?.remove(0);
            assert!(transport.get_age() < Duration::from_millis(20) && transport.count_requests(QUERY_PATH) == 0);
            sleep(Duration::from_secs(1)).await;
            Ok((page, reader.fetch_rows(&[&b"key-1"[..], b"\xFFabsent"]).await?))
        }
    });
    let (page, rows) = read.await.unwrap();
    let version = get_version_at(START_TIME);
    let page = FetchedRow::from_bytes(&page.to_bytes()).unwrap().find_record().unwrap();
    assert_eq!(page.record().unwrap().value, format_public_page(version));
    let records: Vec<_> = rows.into_iter().map(|row| row.find_record().unwrap().into_record()).collect();
    assert_eq!(records, [get_expected_record("key-1", version), None]);
}

/// Reads the public page and one index row as a search does, and returns their version.
async fn read_index(client: &Client) -> u64 {
    let read = client.read_at_one_version(|reader| async move {
        reader.fetch_rows(&[PUBLIC_PAGE_KEY]).await?;
        reader.fetch_rows(&[[INDEX_KEY_PREFIX, 1]]).await
    });
    read.await.unwrap()[0].version()
}

#[tokio::test(start_paused = true)]
async fn search_skips_the_head_round_for_20_seconds() {
    for (idle_seconds, expects_heads) in [(4, false), (19, false), (21, true)] {
        let transport = SimulatedTransport::new(respond_honestly);
        let client = transport.create_client(Default::default());
        let first_rows = client.read_at_one_version(async |reader| reader.fetch_rows(&[PUBLIC_PAGE_KEY]).await).await;
        let (first_version, head_count) = (first_rows.unwrap()[0].version(), transport.count_requests(HEAD_PATH));
        sleep(Duration::from_secs(idle_seconds)).await;
        assert_eq!(read_index(&client).await > first_version, expects_heads, "after {idle_seconds} s");
        assert_eq!(transport.count_requests(HEAD_PATH) > head_count, expects_heads, "after {idle_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn search_without_heads_recovers_when_its_version_has_expired() {
    // The operators lag by 25 s at first, so the version that the client knows expires 5 s after they catch up.
    let transport = SimulatedTransport::new(|request| {
        let is_lagging = request.time < START_TIME + Duration::from_secs(1);
        Server::with_lag(Duration::from_secs(if is_lagging { 25 } else { 0 })).handle_request(request)
    });
    let client = transport.create_client(Default::default());
    read_index(&client).await;
    sleep(Duration::from_secs(10)).await;
    assert!(read_index(&client).await >= get_version_at(START_TIME + Duration::from_secs(10)));
    assert!(transport.get_age() < Duration::from_secs(11), "{:?}", transport.get_age());
}

#[tokio::test(start_paused = true)]
async fn public_page_that_only_one_operator_has_neither_raises_the_floor_nor_fails_a_search() {
    let mut early_source_count = 0;
    for _ in 0..100 {
        // No further version is published, and only operator 7 has received the last.
        let transport = SimulatedTransport::new(|request| {
            let lag = Duration::from_secs(u64::from(request.operator.get() != 7));
            Server::with_lag(lag).handle_request(&SentRequest { time: START_TIME, ..request.clone() })
        });
        let client = transport.create_client(Default::default());
        client.read_at_one_version(async |reader| reader.fetch_rows(&[PUBLIC_PAGE_KEY]).await).await.unwrap();
        assert_eq!(client.get_floor(), 0);
        let first_download = transport.sent_requests.lock().iter().find(|sent| sent.path == METADATA_PATH).cloned();
        early_source_count += u32::from(first_download.unwrap().operator.get() == 7);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(read_index(&client).await, get_version_at(START_TIME - Duration::from_secs(1)));
    }
    assert!(early_source_count > 0);
}
