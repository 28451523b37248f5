//! Searches while every version changes the index and its vocabulary.

use std::collections::HashSet;
use std::sync::mpsc;
use std::time::Duration;

use futures::FutureExt;
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{Instant, advance, sleep};
use tpir_client::{ClientOptions, Refusal, RefusalReason, SearchError};
use tpir_protocol::lookup::{self, QUERY_PATH};

use crate::driver::{Response, START_TIME, SentRequest};
use crate::operator::{QUERY_LATENCY, Server};
use crate::table::{Table, format_title, get_version_at};
use crate::transport::SimulatedTransport;

fn respond_from(table: Table, request: &SentRequest) -> Response {
    Server { table, ..Server::default() }.handle_request(request)
}

#[tokio::test(start_paused = true)]
async fn search_finds_a_title_while_other_titles_are_imported() {
    let transport = SimulatedTransport::new(|request| respond_from(Table::Titled, request));
    let client = transport.create_client(ClientOptions::default());
    for index in 0..12 {
        let title = format_title(index * 50);
        // `spawn` also checks that the future is `Send`.
        let (client, term) = (client.clone(), title.clone());
        let results = tokio::spawn(async move { client.search(&term).await }).await.unwrap().unwrap();
        assert_eq!(results.hits.first().map(|hit| &hit.title), Some(&title));
        // Lets the table pass several versions, however short the measured round delay is.
        sleep(Duration::from_millis(90)).await;
    }
    let versions = transport.list_query_versions();
    assert_eq!(versions.len(), 12 * 4);
    assert!(versions.chunks(4).all(|search| search.iter().all(|&version| version == search[0])), "{versions:?}");
    assert!(versions[0] + 5 < versions[44]);
}

#[tokio::test(start_paused = true)]
async fn expired_version_restarts_the_search_in_the_same_way_for_every_term() {
    let mut traces = HashSet::new();
    for (term, is_present) in [(format_title(0), true), (format_title(599), true), ("zzzz".into(), false)] {
        let first_version = get_version_at(START_TIME);
        // The operators change version once, so that the versions do not depend on the measured round delay.
        let transport = SimulatedTransport::new(move |request| {
            let is_first_round = request.time < START_TIME + Duration::from_millis(25);
            let is_expired = request.decode_query().is_some_and(|query| query.version == first_version);
            let time = if is_first_round { START_TIME } else { START_TIME + Duration::from_secs(1) };
            let refusal = is_expired.then_some(lookup::Refusal::VersionExpired);
            let newest = Table::Titled.get_version(get_version_at(time)).manifest.signed().clone();
            let range = lookup::ServedRange {
                oldest_version: get_version_at(time),
                newest: Some(newest),
                is_feed_stalled: false,
            };
            let server = Server { table: Table::Titled, refusal, claimed_range: Some(range), ..Server::default() };
            server.handle_request(&SentRequest { time, ..request.clone() })
        });
        let results = transport.create_client(ClientOptions::default()).search(&term).await.unwrap();
        assert_eq!(results.hits.first().map(|hit| &hit.title), is_present.then_some(&term));
        assert_eq!(transport.list_query_versions(), [[first_version; 4], [first_version + 5; 4]].concat());
        traces.insert(Vec::from_iter(
            transport
                .sent_requests
                .lock()
                .iter()
                .filter(|request| request.is_query())
                .map(|request| request.body.len()),
        ));
    }
    assert_eq!(traces.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn malformed_row_does_not_shorten_a_search() {
    let mut refusal_count = 0;
    for index in (0..600).step_by(10) {
        let transport = SimulatedTransport::new(|request| {
            respond_from(Table::TitledWithMalformedRow, &SentRequest { time: START_TIME, ..request.clone() })
        });
        let result = transport.create_client(ClientOptions::default()).fetch_search(&format_title(index)).await;
        let result = result.expect("fetching does not parse a row that depends on the term").rank_titles();
        assert_eq!(transport.count_requests(QUERY_PATH), 4 * 5);
        if let Err(error) = result {
            assert!(matches!(error, SearchError::Refused(Refusal { reason: RefusalReason::Unverifiable, .. })));
            refusal_count += 1;
        }
    }
    assert!((1..60).contains(&refusal_count), "{refusal_count}");
}

#[tokio::test(start_paused = true)]
async fn results_are_returned_a_fixed_time_after_the_last_answer() {
    let transport = SimulatedTransport::new(|request| respond_from(Table::Titled, request));
    let client = transport.create_client(ClientOptions::default());
    let get_time_since_last_answer = || {
        let request = transport.sent_requests.lock().iter().rfind(|request| request.is_query()).cloned().unwrap();
        START_TIME + transport.get_age() - request.time - QUERY_LATENCY
    };
    client.get("absent").await.unwrap();
    assert_eq!(get_time_since_last_answer(), Duration::from_millis(20));
    client.search("zzzz").await.unwrap();
    let delay_ms = get_time_since_last_answer().as_millis();
    assert!(delay_ms > 0 && delay_ms % 25 == 0, "{delay_ms}");
}

#[test]
fn no_row_is_parsed_on_the_thread_that_serves_connections() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.max_blocking_threads(1).enable_time().start_paused(true).build().unwrap().block_on(async {
        let transport = SimulatedTransport::new(|request| respond_from(Table::Titled, request));
        let client = transport.create_client(ClientOptions::default());
        let search = tokio::spawn({
            let client = client.clone();
            async move { client.search("zzzz").await }
        });
        while transport.count_requests(QUERY_PATH) < 4 * 5 {
            assert!(!search.is_finished());
            sleep(Duration::from_millis(1)).await;
        }
        // From the search's last round on, the only other thread is busy.
        let (release_sender, release_receiver) = mpsc::channel::<()>();
        spawn_blocking(move || release_receiver.recv());
        let lookup = tokio::spawn({
            let client = client.clone();
            async move { client.get("absent").await }
        });
        let deadline = Instant::now() + Duration::from_secs(5);
        while Instant::now() < deadline {
            advance(Duration::from_millis(10)).await;
            yield_now().await;
        }
        assert_eq!(transport.count_distinct_shares(), 5 * 5);
        assert!(client.wait_until_idle().now_or_never().is_some());
        assert!(!search.is_finished() && !lookup.is_finished());
        drop(release_sender);
        assert!(search.await.unwrap().is_ok() && lookup.await.unwrap().is_ok());
    });
}

#[tokio::test(start_paused = true)]
async fn debug_output_is_identical_for_different_keys_and_terms() {
    let mut outputs = HashSet::new();
    for index in [1, 599] {
        let transport = SimulatedTransport::new(|request| {
            respond_from(Table::Titled, &SentRequest { time: START_TIME, ..request.clone() })
        });
        let client = transport.create_client(ClientOptions::default());
        let row = client.fetch_row(format!("key-{index}"), 0).await.unwrap();
        let search = client.fetch_search(&format_title(index)).await.unwrap();
        let fetched_output = format!("{row:?} {search:?}");
        let (record, results) = (row.find_record().unwrap().into_record().unwrap(), search.rank_titles().unwrap());
        outputs.insert(format!("{fetched_output} {record:?} {results:?} {:?}", results.hits[0]));
    }
    assert_eq!(outputs.len(), 1, "{outputs:?}");
}
