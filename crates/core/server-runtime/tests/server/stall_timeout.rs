use std::convert::Infallible;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::routing::post;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tpir_fixtures::slow_link::{RateLimits, bind_with_small_buffer, run_slow_link};
use tpir_transport::{HttpClient, NetError, read_body};

use crate::fixture::{Fixture, OWNER, SERVER_OPERATOR};

const BYTES_PER_SECOND: usize = 4 << 20;

async fn start_node(fixture: &Fixture) {
    let echo = async |body: Body| read_body(body, usize::MAX).await.unwrap();
    let send_prefix = async || Body::from_stream(stream::iter([Ok::<_, Infallible>("\0\0")]).chain(stream::pending()));
    let router = Router::new()
        .route("/echo", post(echo))
        .route("/prefix", post(send_prefix))
        .route("/silent", post(std::future::pending::<()>));
    fixture.serve_router(router).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_that_moves_outlasts_the_stall_timeout_in_both_directions() {
    const STALL_TIMEOUT: Duration = Duration::from_secs(5);
    let fixture = Fixture::new();
    start_node(&fixture).await;
    let tls = fixture.create_tls_config(SERVER_OPERATOR, Some(OWNER));
    let listener = bind_with_small_buffer("127.0.0.1:0".parse().unwrap()).unwrap();
    let client = HttpClient::new(listener.local_addr().unwrap().to_string(), &tls);
    let limits = RateLimits { requests: Some(BYTES_PER_SECOND), replies: Some(BYTES_PER_SECOND) };
    tokio::spawn(run_slow_link(listener, fixture.config.listen, limits));
    let (body, started_at) = (Bytes::from(vec![7; 6 * BYTES_PER_SECOND]), Instant::now());
    let reply = client.with_stall_timeout(STALL_TIMEOUT).post("/echo", body.clone(), body.len()).await.unwrap();
    assert!(reply == body);
    assert!(started_at.elapsed() > 2 * STALL_TIMEOUT);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_server_that_withholds_a_reply_or_its_rest_causes_a_stall() {
    let fixture = Fixture::new();
    start_node(&fixture).await;
    let client = fixture.create_anonymous_client().with_stall_timeout(Duration::from_secs(2));
    let read_frames = async { client.post_streaming("/prefix", Bytes::new(), 9).await?.try_next().await.map(drop) };
    let read_reply = async |path| client.post(path, "body".into(), 9).await.map(drop);
    for result in <[_; 3]>::from(tokio::join!(read_reply("/silent"), read_reply("/prefix"), read_frames)) {
        assert!(matches!(result, Err(NetError::Stalled { .. })), "{result:?}");
    }
}
