//! A decoding that misses its deadline costs no second query.

use std::pin::pin;
use std::sync::{Arc, Barrier};
use std::task::Poll;
use std::time::Duration;

use tokio::time::advance;
use tpir_client::{Client, ClientOptions, LateResult, Outcome, Refusal, RefusalReason, SearchError, SearchResults};

use crate::operator::{Server, respond_honestly};
use crate::table::{Table, format_title};
use crate::transport::SimulatedTransport;

/// Advances the paused clock, which a blocked decoder thread keeps from advancing by itself, until `operation` ends.
async fn advance_until_ready<T>(operation: impl Future<Output = T>) -> T {
    let mut operation = pin!(operation);
    loop {
        if let Poll::Ready(output) = futures::poll!(&mut operation) {
            return output;
        }
        std::thread::sleep(Duration::from_micros(200));
        advance(Duration::from_millis(1)).await;
    }
}

/// Looks up a record whose `convert` waits for `barrier`, and lets that end only after the refusal.
async fn miss_deadline(client: &Client, barrier: &Barrier, convert: fn(Outcome, u32) -> Outcome) -> LateResult {
    let refusal = advance_until_ready(client.get_converted("key-1", 0, convert)).await.unwrap_err();
    barrier.wait();
    assert_eq!(refusal.reason, RefusalReason::DecodingTimedOut);
    refusal.late_result.unwrap()
}

async fn is_refused(client: &Client, late_result: &LateResult) -> bool {
    client.wait_for_record::<Outcome>(late_result).await == Err(Refusal::new(RefusalReason::DecodingTimedOut, 0))
}

#[tokio::test(start_paused = true)]
async fn late_record_is_returned_once_and_without_a_request() {
    static BARRIER: Barrier = Barrier::new(2);
    let transport = SimulatedTransport::new(respond_honestly);
    let client = transport.create_client(ClientOptions::default());
    let late_result = miss_deadline(&client, &BARRIER, |outcome, _| (BARRIER.wait(), outcome).1).await;
    let request_count = transport.sent_requests.lock().len();
    assert!(is_refused(&client.fork(), &late_result).await);
    let outcome: Outcome = client.wait_for_record(&late_result).await.unwrap();
    assert_eq!((&*outcome.record().unwrap().key, outcome.version()), (&b"key-1"[..], client.get_floor()));
    assert!(is_refused(&client, &late_result).await);
    assert_eq!(transport.sent_requests.lock().len(), request_count);
    drop(client);
    advance(Duration::from_secs(1)).await;
    assert_eq!(Arc::strong_count(&transport), 1);
}

#[tokio::test(start_paused = true)]
async fn late_record_expires() {
    static BARRIER: Barrier = Barrier::new(2);
    let client = SimulatedTransport::new(respond_honestly).create_client(ClientOptions::default());
    let late_result = miss_deadline(&client, &BARRIER, |outcome, _| (BARRIER.wait(), outcome).1).await;
    advance(LateResult::LIFETIME).await;
    assert!(is_refused(&client, &late_result).await);
}

#[tokio::test(start_paused = true)]
async fn late_record_is_withheld_after_another_client_has_raised_the_stored_floor() {
    static BARRIER: Barrier = Barrier::new(2);
    let (directory, transport) = (tempfile::tempdir().unwrap(), SimulatedTransport::new(respond_honestly));
    let options = ClientOptions { floor_file: Some(directory.path().join("floor")), ..ClientOptions::default() };
    let [client, other_client] = [(); 2].map(|()| transport.create_client(options.clone()));
    let late_result = miss_deadline(&client, &BARRIER, |outcome, _| (BARRIER.wait(), outcome).1).await;
    other_client.get_with_min_version("key-2", client.get_floor() + 1).await.unwrap();
    assert!(is_refused(&client, &late_result).await);
}

#[tokio::test(start_paused = true)]
async fn late_ranking_is_returned_without_a_request() {
    static BARRIER: Barrier = Barrier::new(2);
    let transport =
        SimulatedTransport::new(|request| Server { table: Table::Titled, ..Server::default() }.handle_request(request));
    let client = transport.create_client(ClientOptions::default());
    let term = format_title(7);
    let search = client.search_converted(&term, |results| (BARRIER.wait(), results).1);
    let Err(SearchError::Refused(refusal)) = advance_until_ready(search).await else { panic!("the ranking is late") };
    let request_count = transport.sent_requests.lock().len();
    let late_result = refusal.late_result.unwrap();
    BARRIER.wait();
    let results: SearchResults = client.wait_for_search(&late_result).await.unwrap();
    assert_eq!(results.hits[0].title, term);
    assert_eq!(transport.sent_requests.lock().len(), request_count);
}
