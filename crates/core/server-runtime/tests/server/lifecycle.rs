use std::net::TcpStream;
use std::time::Duration;

use axum::extract::Path;
use axum::http::StatusCode;
use axum::routing::get;
use tokio::time::timeout;
use tpir_fixtures::{fetch_http, wait_until};
use tpir_server_runtime::Node;
use tpir_transport::{HttpClient, NetError};

use crate::fixture::{Fixture, SERVER_OPERATOR, fetch_peer_name};

#[tokio::test(flavor = "multi_thread")]
async fn shutdown_completes_open_requests() {
    let fixture = Fixture::new();
    let (node, server) = fixture.start_node().await;
    let client = fixture.create_anonymous_client();
    let blocked_client = client.clone();
    let request = tokio::spawn(async move { blocked_client.get("/blocked", 100).await });
    fixture.barrier.wait().await;
    node.shutdown_token().cancel();
    wait_until("the listener closes", || TcpStream::connect(fixture.config.listen).is_err());
    fixture.barrier.wait().await;
    assert_eq!(request.await.unwrap().unwrap(), "unblocked");
    server.await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn client_reconnects_after_a_server_restart() {
    let mut fixture = Fixture::new();
    fixture.config.metrics_listen = None;
    let client = fixture.create_anonymous_client();
    for _ in 0..20 {
        let (node, server) = fixture.start_node().await;
        assert_eq!(fetch_peer_name(&client).await.unwrap(), "an anonymous client");
        node.shutdown_token().cancel();
        server.await.unwrap().unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn readiness_follows_the_check_and_ends_on_drain() {
    let fixture = Fixture::new();
    let (node, _server) = fixture.start_node().await;
    let fetch_status = |path| fetch_http(fixture.config.metrics_listen.unwrap(), path).unwrap().status();
    assert_eq!(fetch_status("/healthz"), 200);
    assert_eq!(fetch_status("/readyz"), 503);
    node.set_readiness_check(|| true);
    assert_eq!(fetch_status("/readyz"), 200);
    assert_eq!(fixture.fetch_metric("tpir_ready"), 1.0);
    node.drain_token().cancel();
    assert_eq!(fetch_status("/readyz"), 503);
    fetch_peer_name(&fixture.create_anonymous_client()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn plaintext_listener_is_loopback_only_and_allows_any_origin() {
    let mut fixture = Fixture::new();
    let address = fixture.ports.get_address(2);
    fixture.config.plaintext_listen = Some(([0, 0, 0, 0], address.port()).into());
    assert!(Node::start("test", &fixture.config).await.err().unwrap().to_string().contains("loopback"));

    fixture.config.plaintext_listen = Some(address);
    fixture.start_node().await;
    wait_until("the plaintext listener is open", || TcpStream::connect(address).is_ok());
    let response = fetch_http(address, "/peer").unwrap();
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    assert_eq!(response.headers()["access-control-expose-headers"], "tpir-advice,tpir-parts");
    assert_eq!(response.body(), "an anonymous client");
}

#[tokio::test(flavor = "multi_thread")]
async fn open_request_outlives_the_keep_alive_timeout_and_fails_once_the_link_is_silent() {
    let fixture = Fixture::new();
    fixture.start_node().await;
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tls = fixture.create_tls_config(SERVER_OPERATOR, None);
    let client = HttpClient::new(proxy.local_addr().unwrap().to_string(), &tls);
    let request = tokio::spawn(async move { client.get("/blocked", 100).await });
    let mut client_socket = proxy.accept().await.unwrap().0;
    let mut server_socket = tokio::net::TcpStream::connect(fixture.config.listen).await.unwrap();
    let relay_bytes = tokio::io::copy_bidirectional(&mut client_socket, &mut server_socket);
    timeout(Duration::from_secs(9), relay_bytes).await.unwrap_err();
    assert!(!request.is_finished());

    let result = timeout(Duration::from_secs(60), request).await.unwrap().unwrap();
    assert!(matches!(result, Err(NetError::Transport(_))), "{result:?}");
}

#[tokio::test]
async fn start_waits_until_a_predecessor_has_closed_its_listeners() {
    for is_metrics_listener in [true, false] {
        let config = &Fixture::new().config;
        let address = if is_metrics_listener { config.metrics_listen.unwrap() } else { config.listen };
        let listener = std::net::TcpListener::bind(address).unwrap();
        let mut start = Box::pin(Node::start("test", config));
        assert!(futures::poll!(&mut start).is_pending());
        drop(listener);
        start.await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reply_of_the_wrong_server_retires_the_connection_and_spares_its_open_requests() {
    let fixture = Fixture::new();
    let barrier = fixture.barrier.clone();
    let router = axum::Router::new()
        .route("/status/{code}", get(async |Path(code): Path<u16>| StatusCode::from_u16(code).unwrap()))
        .route("/blocked", get(async move || _ = (barrier.wait().await, barrier.wait().await)));
    fixture.serve_router(router).await;
    let client = fixture.create_anonymous_client();
    for (code, stays_connected) in [(200, true), (503, true), (421, false), (404, false)] {
        let blocked_client = client.clone();
        let open_request = tokio::spawn(async move { blocked_client.get("/blocked", 0).await });
        fixture.barrier.wait().await;
        let _ = client.get(&format!("/status/{code}"), 0).await;
        assert_eq!(client.is_connected(), stays_connected, "{code}");
        client.get("/status/200", 0).await.unwrap();
        fixture.barrier.wait().await;
        open_request.await.unwrap().unwrap();
    }
}
