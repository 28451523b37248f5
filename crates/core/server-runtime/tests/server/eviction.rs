use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use axum::http::Request;
use bytes::Bytes;
use h2::client::SendRequest;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tpir_fixtures::{WAIT_TIMEOUT, wait_until};
use tpir_protocol::lookup::{HEAD_PATH, QUERY_PATH};
use tpir_transport::HttpClient;

use crate::fixture::{Fixture, LARGE_REPLY_BYTES, OWNER, SERVER_OPERATOR, fetch_peer_name};

const MAX_CONNECTIONS: u32 = 16;
const READER_COUNT: u32 = 5 * MAX_CONNECTIONS;

async fn start_small_server() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.config.limits.max_connections = NonZeroU32::new(MAX_CONNECTIONS).unwrap();
    // No timeout closes a connection or ends a lookup's protection during a test.
    fixture.config.limits.read_timeout_seconds = NonZeroU32::new(3600).unwrap();
    fixture.config.limits.idle_timeout_seconds = NonZeroU32::new(3600).unwrap();
    fixture.start_node().await;
    fixture
}

/// Runs new readers that request `paths`, and returns them with their connections open.
async fn run_readers(fixture: &Fixture, paths: &[&str]) -> Vec<HttpClient> {
    let clients: Vec<_> = (0..READER_COUNT).map(|_| fixture.create_anonymous_client()).collect();
    for client in &clients {
        for path in paths {
            client.post(path, Bytes::new(), 100).await.unwrap();
        }
    }
    clients
}

async fn post_on_connection(sender: &mut SendRequest<Bytes>, path: &str) {
    let request = Request::post(format!("https://tpir.invalid{path}")).body(()).unwrap();
    assert_eq!(sender.send_request(request, true).unwrap().0.await.unwrap().status(), 200);
}

fn assert_none_rejected(fixture: &Fixture, peer_count: u32) {
    assert_eq!(fixture.fetch_metric("tpir_connections_rejected_total"), 0.0);
    assert!(fixture.fetch_metric("tpir_connections_evicted_total") >= f64::from(READER_COUNT - MAX_CONNECTIONS));
    wait_until("evicted connections close", || {
        fixture.fetch_metric("tpir_connections_open") <= f64::from(MAX_CONNECTIONS + peer_count)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn new_readers_evict_idle_ones_which_reconnect_on_demand() {
    for paths in [&[HEAD_PATH, QUERY_PATH][..], &[HEAD_PATH]] {
        let fixture = start_small_server().await;
        let clients = run_readers(&fixture, paths).await;
        assert_none_rejected(&fixture, 0);
        fetch_peer_name(&clients[0]).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_ignore_the_shutdown_or_send_no_request_are_evicted() {
    const HTTP2_PREFACE_AND_SETTINGS: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    for message in [HTTP2_PREFACE_AND_SETTINGS, b"GET /peer HTTP/1.1\r\nhost: a\r\n\r\n", b""] {
        let fixture = start_small_server().await;
        let mut streams = Vec::new();
        for _ in 0..READER_COUNT {
            let mut stream = fixture.connect_tls().await;
            if !message.is_empty() {
                stream.write_all(message).await.unwrap();
                stream.read_u8().await.unwrap();
            }
            streams.push(stream);
        }
        assert_none_rejected(&fixture, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_that_send_nothing_exclude_no_reader() {
    let fixture = start_small_server().await;
    let _sockets =
        [(); 2 * MAX_CONNECTIONS as usize].map(|()| std::net::TcpStream::connect(fixture.config.listen).unwrap());
    let deadline = Instant::now() + WAIT_TIMEOUT;
    let client = fixture.create_anonymous_client();
    while let Err(error) = fetch_peer_name(&client).await {
        assert!(Instant::now() < deadline, "{error}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn eviction_spares_unfinished_lookups_open_requests_unread_replies_and_nodes() {
    let fixture = start_small_server().await;
    let mut slow_reader = fixture.connect_http2(1 << 20).await;
    post_on_connection(&mut slow_reader, HEAD_PATH).await;
    let [blocked_client, downloading_client] = [(); 2].map(|()| fixture.create_anonymous_client());
    let blocked_request = tokio::spawn(async move { blocked_client.get("/blocked", 100).await });
    fixture.barrier.wait().await;
    let download = downloading_client.send_checked(Request::get("/large").body(Bytes::new()).unwrap()).await.unwrap();
    let nodes = [OWNER, SERVER_OPERATOR, 2].map(|index| fixture.create_client(SERVER_OPERATOR, Some(index)));
    for client in nodes.iter().chain([&downloading_client]) {
        client.post(QUERY_PATH, Bytes::new(), 100).await.unwrap();
    }

    let _clients = run_readers(&fixture, &[HEAD_PATH, QUERY_PATH]).await;

    assert_none_rejected(&fixture, 3);
    post_on_connection(&mut slow_reader, QUERY_PATH).await;
    fixture.barrier.wait().await;
    assert_eq!(blocked_request.await.unwrap().unwrap(), "unblocked");
    assert_eq!(tpir_transport::read_body(download, LARGE_REPLY_BYTES).await.unwrap().len(), LARGE_REPLY_BYTES);
    let expected_count = fixture.fetch_metric("tpir_connections_accepted_total");
    for node in &nodes {
        fetch_peer_name(node).await.unwrap();
    }
    assert_eq!(fixture.fetch_metric("tpir_connections_accepted_total"), expected_count);
}
