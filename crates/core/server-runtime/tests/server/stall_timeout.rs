use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use axum::Router;
use axum::body::Body;
use axum::routing::post;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpSocket, TcpStream};
use tpir_server_runtime::Node;
use tpir_transport::{HttpClient, NetError, read_body};

use crate::fixture::{Fixture, OWNER, SERVER_OPERATOR};

const CHUNK_BYTES: usize = 64 << 10;
const CHUNK_INTERVAL: Duration = Duration::from_millis(10);

async fn start_node(fixture: &Fixture) {
    let echo = async |body: Body| read_body(body, usize::MAX).await.unwrap();
    let send_prefix = async || Body::from_stream(stream::iter([Ok::<_, Infallible>("\0\0")]).chain(stream::pending()));
    let router = Router::new()
        .route("/echo", post(echo))
        .route("/prefix", post(send_prefix))
        .route("/silent", post(std::future::pending::<()>));
    let node = Node::start("test", &fixture.config).await.unwrap();
    tokio::spawn(async move { node.serve(router).await });
    tpir_fixtures::wait_until("the node listens", || std::net::TcpStream::connect(fixture.config.listen).is_ok());
}

async fn copy_slowly(mut source: OwnedReadHalf, mut target: OwnedWriteHalf) {
    let mut chunk = vec![0; CHUNK_BYTES];
    while let Ok(byte_count @ 1..) = source.read(&mut chunk).await
        && target.write_all(&chunk[..byte_count]).await.is_ok()
    {
        tokio::time::sleep(CHUNK_INTERVAL).await;
    }
}

/// Forwards one connection.
fn start_slow_proxy(target: SocketAddr) -> SocketAddr {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4 * CHUNK_BYTES as u32).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(1).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let (client_reader, client_writer) = listener.accept().await.unwrap().0.into_split();
        let (server_reader, server_writer) = TcpStream::connect(target).await.unwrap().into_split();
        tokio::join!(copy_slowly(client_reader, server_writer), copy_slowly(server_reader, client_writer));
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transfer_that_moves_outlasts_the_stall_timeout_in_both_directions() {
    const STALL_TIMEOUT: Duration = Duration::from_secs(5);
    let fixture = Fixture::new();
    start_node(&fixture).await;
    let tls = fixture.create_tls_config(SERVER_OPERATOR, Some(OWNER));
    let client = HttpClient::new(start_slow_proxy(fixture.config.listen).to_string(), &tls);
    let (body, started_at) = (Bytes::from(vec![7; 600 * CHUNK_BYTES]), Instant::now());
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
