use std::io::Read;
use std::net::TcpStream;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::Request;
use bytes::Bytes;
use futures::FutureExt;
use tpir_fixtures::wait_until;
use tpir_transport::NetError;
use tpir_transport::tls::ANONYMOUS_SERVER_NAME;

use crate::fixture::{Fixture, LARGE_REPLY_BYTES, OWNER, SERVER_OPERATOR, fetch_peer_name, start_large_download};

/// A download that is unread for two seconds may be evicted to admit the next. The first began at `started_at`.
fn count_due_evictions(fixture: &Fixture, started_at: Instant) -> usize {
    let eviction_count = fixture.count_slow_evictions();
    assert!(eviction_count == 0 || started_at.elapsed() >= Duration::from_secs(2));
    eviction_count
}

#[tokio::test(flavor = "multi_thread")]
async fn server_full_of_open_requests_rejects_anonymous_clients_and_accepts_nodes() {
    let mut fixture = Fixture::new();
    fixture.config.limits.max_connections = NonZeroU32::MIN;
    fixture.start_node().await;
    let first_client = fixture.create_anonymous_client();
    let request = tokio::spawn(async move { first_client.get("/blocked", 100).await });
    fixture.barrier.wait().await;

    assert!(matches!(fetch_peer_name(&fixture.create_anonymous_client()).await, Err(NetError::Connect { .. })));
    fetch_peer_name(&fixture.create_client(SERVER_OPERATOR, Some(OWNER))).await.unwrap();

    fixture.barrier.wait().await;
    assert_eq!(request.await.unwrap().unwrap(), "unblocked");
    wait_until("dropped clients have disconnected", || fixture.fetch_metric("tpir_connections_open") == 0.0);
    assert_eq!(fixture.fetch_metric("tpir_connections_rejected_total"), 1.0);
    fetch_peer_name(&fixture.create_anonymous_client()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn stalled_handshake_and_stalled_body_time_out() {
    let mut fixture = Fixture::new();
    fixture.config.limits.read_timeout_seconds = NonZeroU32::new(2).unwrap();
    fixture.start_node().await;
    let mut silent_socket = TcpStream::connect(fixture.config.listen).unwrap();

    let mut sender = fixture.connect_http2(1 << 20).await;
    let request = Request::post(format!("https://{ANONYMOUS_SERVER_NAME}/echo")).body(()).unwrap();
    let (response, _unfinished_body) = sender.send_request(request, false).unwrap();
    assert_eq!(response.await.unwrap().status(), 400);
    assert_eq!(silent_socket.read(&mut [0]).unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_connection_is_closed_and_reopened_on_demand() {
    let mut fixture = Fixture::new();
    fixture.config.limits.idle_timeout_seconds = NonZeroU32::MIN;
    fixture.start_node().await;
    let client = fixture.create_anonymous_client();
    fetch_peer_name(&client).await.unwrap();
    wait_until("the idle connection closes", || fixture.fetch_metric("tpir_connections_open") == 0.0);
    assert_eq!(fetch_peer_name(&client).await.unwrap(), "an anonymous client");
}

#[tokio::test(flavor = "multi_thread")]
async fn client_frees_cancelled_requests_while_the_server_allows_no_stream() {
    let mut fixture = Fixture::new();
    fixture.config.limits.max_requests_per_connection = NonZeroU32::MIN;
    fixture.start_node().await;
    let client = fixture.create_anonymous_client();
    fetch_peer_name(&client).await.unwrap();
    let mut blocked_request = Box::pin(client.get("/blocked", 100));
    tokio::select! {
        result = &mut blocked_request => panic!("{result:?}"),
        _ = fixture.barrier.wait() => {}
    }

    let body: Arc<[u8]> = Arc::new([0; 100]);
    for _ in 0..600 {
        let mut request = Box::pin(client.post("/echo", Bytes::from_owner(body.clone()), 100));
        assert!(request.as_mut().now_or_never().is_none());
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    assert!(Arc::strong_count(&body) < 300);

    drop(blocked_request);
    drop(client);
    wait_until("every request is freed", || Arc::strong_count(&body) == 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn unread_replies_are_bounded_and_one_connection_cannot_use_the_whole_budget() {
    let mut fixture = Fixture::new();
    fixture.config.limits.max_buffer_mib = NonZeroU32::new(100).unwrap();
    fixture.start_node().await;
    let clients = [(); 3].map(|()| fixture.create_anonymous_client());
    let started_at = Instant::now();
    let first_download = start_large_download(&clients[0]).await.unwrap();
    let is_bounded =
        async |client| start_large_download(client).await.is_none() || count_due_evictions(&fixture, started_at) > 0;
    assert!(is_bounded(&clients[0]).await);
    let second_download = start_large_download(&clients[1]).await.unwrap();
    assert!(is_bounded(&clients[2]).await);
    fetch_peer_name(&clients[2]).await.unwrap();

    drop((first_download, second_download, clients));
    wait_until("dropped clients have disconnected", || fixture.fetch_metric("tpir_connections_open") == 0.0);
    let client = fixture.create_anonymous_client();
    for _ in 0..3 {
        assert_eq!(client.get("/large", LARGE_REPLY_BYTES).await.unwrap().len(), LARGE_REPLY_BYTES);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn upload_that_exceeds_the_budget_is_refused_and_released() {
    let mut fixture = Fixture::new();
    fixture.config.limits.max_buffer_mib = NonZeroU32::MIN;
    fixture.start_node().await;
    let client = fixture.create_anonymous_client();
    let error = client.post("/echo", vec![0; 600_000].into(), 1 << 20).await.unwrap_err();
    assert!(error.to_string().contains("buffers are full"), "{error}");
    assert_eq!(client.post("/echo", vec![0; 400_000].into(), 1 << 20).await.unwrap().len(), 400_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn relayed_query_that_exceeds_the_budget_gets_status_429() {
    let mut fixture = Fixture::new();
    fixture.config.limits.max_buffer_mib = NonZeroU32::MIN;
    fixture.start_node().await;
    let (client, path) = (fixture.create_anonymous_client(), tpir_protocol::relay::RELAYED_QUERY_PATH);
    let error = client.post(path, vec![0; 600_000].into(), 1 << 20).await.unwrap_err();
    assert!(error.to_string().contains("server replied 429"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn another_operator_exhausts_only_its_own_buffers_and_connections() {
    const FAULTY_OPERATOR: usize = 2;
    let fixture = Fixture::new();
    fixture.start_node().await;
    let create_client = |issuer_index| fixture.create_client(SERVER_OPERATOR, Some(issuer_index));
    let clients = [FAULTY_OPERATOR; 16].map(create_client);
    for client in &clients {
        fetch_peer_name(client).await.unwrap();
    }
    fetch_peer_name(&create_client(FAULTY_OPERATOR)).await.unwrap_err();

    let (mut downloads, started_at) = (Vec::new(), Instant::now());
    for client in &clients {
        downloads.extend(start_large_download(client).await);
    }
    let expected_count = (256 << 20) / LARGE_REPLY_BYTES;
    assert!((expected_count..=expected_count + count_due_evictions(&fixture, started_at)).contains(&downloads.len()));
    for issuer_index in [OWNER, SERVER_OPERATOR, FAULTY_OPERATOR + 1] {
        assert!(start_large_download(&create_client(issuer_index)).await.is_some());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_unfinished_header_or_frame_closes_an_anonymous_connection() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let fixture = Fixture::new();
    fixture.start_node().await;
    let http1_start = b"POST /echo HTTP/1.1\r\nx-padding: ".to_vec();
    // An empty SETTINGS frame, and then the header of a frame of an unknown type with 128 KiB.
    let http2_start =
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &[0, 0, 0, 4, 0, 0, 0, 0, 0], &[2, 0, 0, 99, 0, 0, 0, 0, 0]];
    let http1_end = b"\r\n\r\n".to_vec();
    // A PING frame, whose payload an open connection would return.
    let http2_end = [&[0, 0, 8, 6, 0, 0, 0, 0, 0][..], b"200 OK\r\n"].concat();
    for (start, end) in [(http1_start, http1_end), (http2_start.concat(), http2_end)] {
        let (mut stream, mut reply) = (fixture.connect_tls().await, Vec::new());
        // The server may close the connection at any point.
        let _ = stream.write_all(&[start, vec![b'x'; 128 << 10], end].concat()).await;
        let _ = stream.flush().await;
        while stream.read_buf(&mut reply).await.is_ok_and(|byte_count| byte_count > 0) {
            assert!(!String::from_utf8_lossy(&reply).contains("200 OK"));
        }
    }
}
