//! Timeouts on slow links, and against liars that send a reply which never ends.

use std::time::Duration;

use tpir_client::{ClientOptions, RefusalReason};
use tpir_protocol::lookup::{HEAD_PATH, METADATA_PATH, QUERY_PATH};

use crate::driver::{Response, START_TIME};
use crate::operator::respond_honestly;
use crate::transport::SimulatedTransport;

const SLOW_BYTES_PER_SECOND: u64 = 20_000 / 7;

fn create_options(timeout_seconds: u64) -> ClientOptions {
    ClientOptions { lookup_timeout: Duration::from_secs(timeout_seconds), ..ClientOptions::default() }
}

#[tokio::test(start_paused = true)]
async fn slow_replies_that_progress_are_neither_abandoned_nor_repeated() {
    let transport = SimulatedTransport::with_byte_rates(
        |_| SLOW_BYTES_PER_SECOND,
        |request| {
            let delay_ms = match request.path.as_str() {
                HEAD_PATH => 2200,
                METADATA_PATH => 12_000,
                _ => 20_000 + 400 * u64::from(request.operator.get()),
            };
            respond_honestly(request).with_delay(Duration::from_millis(delay_ms))
        },
    );
    assert_eq!(transport.create_client(create_options(120)).get("key-1").await.unwrap().attempt_count(), 1);
    assert_eq!(transport.count_requests(METADATA_PATH), 1);
}

#[tokio::test(start_paused = true)]
async fn at_most_three_directory_downloads_progress_at_once() {
    let transport = SimulatedTransport::with_byte_rates(
        |_| SLOW_BYTES_PER_SECOND,
        |request| match request.path.as_str() {
            METADATA_PATH => respond_honestly(request).with_delay(Duration::from_secs(20)),
            HEAD_PATH => respond_honestly(request).with_delay(Duration::from_millis(300)),
            _ => respond_honestly(request),
        },
    );
    transport.create_client(create_options(120)).get("key-1").await.unwrap();
    assert_eq!(transport.count_requests(METADATA_PATH), 3);
}

#[tokio::test(start_paused = true)]
async fn ping_acknowledgments_are_no_progress() {
    let transport = SimulatedTransport::with_byte_rates(
        |_| 39,
        |request| {
            if request.is_query() && request.operator.get() == 3 && !request.is_resend() {
                Response::SILENCE
            } else if request.operator.get() <= 2 {
                Response::CONNECTION_REFUSED
            } else {
                respond_honestly(request)
            }
        },
    );
    let client = transport.create_client(create_options(120));
    client.get("key-1").await.unwrap();
    client.wait_until_idle().await;
    assert_eq!(transport.get_age().as_secs(), 10);
}

/// Three honest operators lose their first query, so the lookup succeeds only if it stops waiting for the liars.
#[tokio::test(start_paused = true)]
async fn two_liars_that_never_stop_sending_fail_no_lookup_and_hold_no_request_past_the_timeout() {
    for head_latency_ms in [10, 2000] {
        // Both liars are the first directory sources in one run of 21.
        for _ in 0..200 {
            let mut lost_query_count = 0;
            let transport = SimulatedTransport::with_byte_rates(
                |operator| if operator.get() <= 2 { 1 << 20 } else { 0 },
                move |request| match request.operator.get() {
                    _ if request.path == HEAD_PATH => {
                        respond_honestly(request).with_delay(Duration::from_millis(head_latency_ms))
                    }
                    1 | 2 => Response::SILENCE,
                    _ if request.is_query() && lost_query_count < 3 => {
                        lost_query_count += 1;
                        Response::SILENCE
                    }
                    _ => respond_honestly(request),
                },
            );
            let client = transport.create_client(create_options(30));
            client.get("key-1").await.unwrap();
            client.wait_until_idle().await;
            let last_sent_at = transport.sent_requests.lock().last().unwrap().time - START_TIME;
            let max_age = Duration::from_secs(30).max(last_sent_at + Duration::from_secs(10));
            assert!(transport.get_age() <= max_age + Duration::from_millis(250), "{:?}", transport.get_age());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn progress_does_not_extend_the_lookup_timeout() {
    let transport = SimulatedTransport::with_byte_rates(|_| 1 << 20, |_| Response::SILENCE);
    let refusal = transport.create_client(create_options(30)).get("key-1").await.unwrap_err();
    assert_eq!((refusal.reason, transport.get_age()), (RefusalReason::TimedOut, Duration::from_secs(30)));
}

/// The link delivers one answer after another, so the fifth arrives 1.6 times as late as the third.
#[tokio::test(start_paused = true)]
async fn answers_that_share_a_slow_link_are_not_resent() {
    let mut answer_count = 0;
    let transport = SimulatedTransport::with_byte_rates(
        |_| 200_000 / 5,
        move |request| {
            answer_count += u32::from(request.is_query());
            respond_honestly(request).with_delay(Duration::from_millis(150) + Duration::from_millis(600) * answer_count)
        },
    );
    transport.create_client(create_options(30)).get("key-1").await.unwrap();
    assert_eq!(transport.count_requests(QUERY_PATH), 5);
}
