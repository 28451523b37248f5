//! A deployment's certificate authorities and a node with test routes.

use std::convert::Infallible;
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Instant;

use axum::body::{Body, BodyDataStream};
use axum::http::Request;
use axum::routing::{get, post};
use axum::{Extension, Router};
use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::Barrier;
use tokio::task::JoinHandle;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tpir_fixtures::deployment::TestDeployment;
pub use tpir_fixtures::deployment::{OUTSIDER, OWNER};
use tpir_fixtures::{WAIT_TIMEOUT, wait_until};
use tpir_protocol::lookup::{HEAD_PATH, QUERY_PATH};
use tpir_server_runtime::{LoadController, Node, NodeConfig, PeerIdentity};
use tpir_transport::tls::{ANONYMOUS_SERVER_NAME, get_crypto_provider, parse_authority};
use tpir_transport::{HttpClient, NetError, create_frame_body};

pub const SERVER_OPERATOR: usize = 1;
/// Exceeds the client's stream window, so the server holds the reply until the client reads it.
pub const LARGE_REPLY_BYTES: usize = 48 << 20;

pub struct Fixture {
    pub config: NodeConfig,
    /// `/blocked` waits on this twice before it replies.
    pub barrier: Arc<Barrier>,
    environment: TestDeployment,
}

impl std::ops::Deref for Fixture {
    type Target = TestDeployment;

    fn deref(&self) -> &TestDeployment {
        &self.environment
    }
}

impl Fixture {
    pub fn new() -> Self {
        let environment = TestDeployment::generate();
        let identity = environment.write_identity("server", SERVER_OPERATOR, 1);
        let config = NodeConfig { identity, ..environment.create_node_config(SERVER_OPERATOR) };
        Self { config, barrier: Arc::new(Barrier::new(2)), environment }
    }

    pub async fn start_node(&self) -> (Node, JoinHandle<anyhow::Result<()>>) {
        let barrier = self.barrier.clone();
        let reply_after_barrier = async move || {
            barrier.wait().await;
            barrier.wait().await;
            "unblocked"
        };
        let send_lines_as_frames = async |body: Bytes| {
            let frames: Vec<_> = body.split(|&byte| byte == b'\n').map(|line| Ok(body.slice_ref(line))).collect();
            Body::new(create_frame_body::<Infallible>(futures::stream::iter(frames)))
        };
        let send_endless_reply =
            async || Body::from_stream(futures::stream::repeat(Ok::<_, Infallible>(vec![0; 1000])));
        let router = Router::new()
            .route("/peer", get(async |Extension(peer): Extension<PeerIdentity>| peer.to_string()))
            .route("/echo", post(async |body: Bytes| body))
            .route(tpir_protocol::relay::RELAYED_QUERY_PATH, post(async |body: Bytes| body))
            .route(HEAD_PATH, post(async || "head"))
            .route(QUERY_PATH, post(async || "answer"))
            .route("/frames", post(send_lines_as_frames))
            .route("/large", get(async || vec![0u8; LARGE_REPLY_BYTES]))
            .route("/endless", get(send_endless_reply))
            .route("/blocked", get(reply_after_barrier));
        self.serve_router(router).await
    }

    pub async fn serve_router(&self, router: Router) -> (Node, JoinHandle<anyhow::Result<()>>) {
        let node = Node::start("test", &self.config).await.unwrap();
        // By default a node sheds a handshake that a busy host has delayed. The controller has tests of its own.
        *node.load_controller().lock() = LoadController::new(WAIT_TIMEOUT, Instant::now());
        let serving_node = node.clone();
        let task = tokio::spawn(async move { serving_node.serve(router).await });
        wait_until("the node listens", || TcpStream::connect(self.config.listen).is_ok());
        if self.config.metrics_listen.is_some() {
            wait_until("the probe connection has released its slot", || {
                self.fetch_metric("tpir_tls_handshake_failures_total") >= 1.0
            });
        }
        (node, task)
    }

    pub fn create_client(&self, trusted_index: usize, issuer_index: Option<usize>) -> HttpClient {
        HttpClient::new(self.config.listen.to_string(), &self.create_tls_config(trusted_index, issuer_index))
    }

    pub fn create_anonymous_client(&self) -> HttpClient {
        self.create_client(SERVER_OPERATOR, None)
    }

    /// Completes an anonymous TLS handshake and sends nothing else.
    pub async fn connect_tls(&self) -> TlsStream<tokio::net::TcpStream> {
        self.start_tls(tokio::net::TcpStream::connect(self.config.listen).await.unwrap()).await
    }

    pub async fn start_tls(&self, socket: tokio::net::TcpStream) -> TlsStream<tokio::net::TcpStream> {
        let authority = parse_authority(self.authorities[SERVER_OPERATOR].certificate_pem()).unwrap();
        let builder = rustls::ClientConfig::builder_with_provider(get_crypto_provider());
        let builder = builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(authority);
        let connector = TlsConnector::from(Arc::new(builder.with_no_client_auth()));
        connector.connect(ANONYMOUS_SERVER_NAME.try_into().unwrap(), socket).await.unwrap()
    }

    /// Opens an HTTP/2 connection that, unlike an [`HttpClient`], is not reopened after it closes.
    pub async fn connect_http2(&self, stream_window_bytes: u32) -> h2::client::SendRequest<Bytes> {
        let stream = self.connect_tls().await;
        let handshake = h2::client::Builder::new().initial_window_size(stream_window_bytes).handshake(stream);
        let (sender, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        sender
    }

    pub fn count_slow_evictions(&self) -> usize {
        self.fetch_metric("tpir_slow_clients_evicted_total") as usize
    }

    pub fn fetch_metric(&self, name: &str) -> f64 {
        tpir_fixtures::fetch_metric(self.config.metrics_listen.unwrap(), name).unwrap()
    }
}

/// Requests `/large` and reads only the first chunk. Returns `None` if the server refuses or resets the stream.
pub async fn start_large_download(client: &HttpClient) -> Option<BodyDataStream> {
    let request = Request::get("/large").body(Bytes::new()).unwrap();
    let mut chunks = Body::new(client.send_checked(request).await.ok()?).into_data_stream();
    chunks.next().await?.ok().map(|_| chunks)
}

pub async fn fetch_peer_name(client: &HttpClient) -> Result<Bytes, NetError> {
    client.get("/peer", 100).await
}
