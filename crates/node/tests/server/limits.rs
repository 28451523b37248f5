use std::io::Read;
use std::net::TcpStream;
use std::num::NonZeroU32;
use std::sync::Arc;

use axum::http::Request;
use bytes::Bytes;
use futures::FutureExt;
use tpir_net::{NetError, create_frame_body};
use tpir_testing::wait_until;

use crate::fixture::{Fixture, OWNER, SERVER_OPERATOR, fetch_peer_name};

#[tokio::test(flavor = "multi_thread")]
async fn full_server_rejects_anonymous_clients_and_accepts_nodes() {
    let mut fixture = Fixture::new();
    fixture.config.limits.max_connections = NonZeroU32::MIN;
    fixture.start_node().await;
    wait_until("the fixture's probe connection closes", || {
        fixture.fetch_metric("tpir_tls_handshake_failures_total") == 1.0
    });
    let first_client = fixture.create_anonymous_client();
    fetch_peer_name(&first_client).await.unwrap();

    assert!(matches!(fetch_peer_name(&fixture.create_anonymous_client()).await, Err(NetError::Connect { .. })));
    fetch_peer_name(&fixture.create_client(SERVER_OPERATOR, Some(OWNER))).await.unwrap();

    drop(first_client);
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

    let request = Request::post("/echo").body(create_frame_body::<NetError>(futures::stream::pending())).unwrap();
    assert_eq!(fixture.create_anonymous_client().send(request).await.unwrap().status(), 400);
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
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    assert!(Arc::strong_count(&body) < 300);

    drop(blocked_request);
    drop(client);
    wait_until("every request is freed", || Arc::strong_count(&body) == 1);
}
