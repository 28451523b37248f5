use std::num::NonZeroU32;
use std::time::Duration;

use axum::http::Request;
use bytes::Bytes;
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};
use tpir_fixtures::wait_until;

use crate::fixture::{Fixture, LARGE_REPLY_BYTES, SERVER_OPERATOR, start_large_download};

async fn start_server(write_timeout_seconds: u32) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.config.limits.write_timeout_seconds = NonZeroU32::new(write_timeout_seconds);
    fixture.start_node().await;
    fixture
}

fn create_request(path: &str) -> Request<()> {
    Request::get(format!("https://tpir.invalid{path}")).body(()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn withheld_http2_or_tcp_window_closes_the_connection() {
    let fixture = start_server(1).await;
    let mut downloads = Vec::new();
    for (path, window_bytes) in [("/peer", 0), ("/large", 1000), ("/endless", 0), ("/endless", 2000)] {
        let mut sender = fixture.connect_http2(window_bytes).await;
        downloads.push((sender.send_request(create_request(path), true).unwrap(), sender));
    }
    let mut http1_stream = fixture.connect_tls().await;
    http1_stream.write_all(b"GET /large HTTP/1.1\r\nhost: a\r\n\r\n").await.unwrap();
    let other_operator = fixture.create_client(SERVER_OPERATOR, Some(2));
    let _reply = other_operator.send(Request::get("/large").body(Bytes::new()).unwrap()).await.unwrap();

    wait_until("every write times out", || fixture.fetch_metric("tpir_write_timeouts_total") == 6.0);
    wait_until("every connection closes", || fixture.fetch_metric("tpir_connections_open") == 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn other_traffic_does_not_keep_an_unread_reply_and_its_buffers_are_released() {
    let mut fixture = Fixture::new();
    fixture.config.limits.write_timeout_seconds = NonZeroU32::new(1);
    // One connection cannot hold two replies. One reply is no shortage, in which eviction would race with the timeout.
    fixture.config.limits.max_buffer_mib = NonZeroU32::new(128).unwrap();
    fixture.start_node().await;
    let client = fixture.create_anonymous_client();
    let _reply = client.send(Request::get("/large").body(Bytes::new()).unwrap()).await.unwrap();

    let deadline = Instant::now() + Duration::from_secs(60);
    while client.get("/large", LARGE_REPLY_BYTES).await.is_err() {
        assert!(Instant::now() < deadline, "the unread reply still occupies the budget");
        let _ = client.post("/echo", vec![0; 100_000].into(), 100_000).await;
        sleep(Duration::from_millis(50)).await;
    }
    wait_until("the write times out", || fixture.fetch_metric("tpir_write_timeouts_total") >= 1.0);

    // The budget holds two replies, but not three.
    let _first_download = start_large_download(&fixture.create_anonymous_client()).await.unwrap();
    assert!(start_large_download(&fixture.create_anonymous_client()).await.is_some());
    assert_eq!(fixture.count_slow_evictions(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_reader_and_slow_handler_do_not_time_out() {
    let fixture = start_server(3).await;
    let mut sender = fixture.connect_http2(16 << 10).await;
    let blocked_response = sender.send_request(create_request("/blocked"), true).unwrap().0;
    fixture.barrier.wait().await;
    let mut body = sender.send_request(create_request("/large"), true).unwrap().0.await.unwrap().into_body();
    for _ in 0..70 {
        let byte_count = body.data().await.unwrap().unwrap().len();
        body.flow_control().release_capacity(byte_count).unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    fixture.barrier.wait().await;
    assert_eq!(blocked_response.await.unwrap().status(), 200);
}
