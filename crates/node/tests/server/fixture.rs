//! A deployment's certificate authorities and a node with test routes.

use std::convert::Infallible;
use std::fs;
use std::net::TcpStream;
use std::sync::Arc;

use axum::body::Body;
use axum::routing::{get, post};
use axum::{Extension, Router};
use bytes::Bytes;
use tempfile::TempDir;
use tokio::sync::Barrier;
use tokio::task::JoinHandle;
use tpir_net::{HttpClient, Identity, IdentityFiles, NetError, TlsClientConfig, create_frame_body};
use tpir_node::{CertificateAuthority, Node, NodeConfig, PeerIdentity};
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_table::{SigningKey, TableId};
use tpir_testing::{PortRange, wait_until};

/// Indices into [`Fixture::authorities`]; 1 to 7 are the operators.
pub const OWNER: usize = 0;
pub const SERVER_OPERATOR: usize = 1;
pub const OUTSIDER: usize = 8;

pub struct Fixture {
    pub config: NodeConfig,
    pub deployment: Deployment,
    pub ports: PortRange,
    pub authorities: Vec<CertificateAuthority>,
    /// `/blocked` waits on this twice before it replies.
    pub barrier: Arc<Barrier>,
    directory: TempDir,
}

impl Fixture {
    pub fn new() -> Self {
        // Equal names check that organisations are distinguished by key.
        let authorities: Vec<_> = (0..=OUTSIDER).map(|_| CertificateAuthority::generate("test").unwrap()).collect();
        let describe_operator = |id: OperatorId| OperatorDescriptor {
            id,
            name: id.to_string(),
            mirror_address: "unused.invalid:1".into(),
            endpoints: vec!["unused.invalid:1".into()],
            browser_urls: Vec::new(),
            ca_certificate_pem: authorities[usize::from(id.get())].certificate_pem().into(),
        };
        let deployment = Deployment {
            table_id: TableId([1; 16]),
            publisher_key: (&SigningKey::from_bytes(&[2; 32])).into(),
            publishers: vec!["unused.invalid:1".into()],
            owner_ca_certificate_pem: authorities[OWNER].certificate_pem().into(),
            operators: OperatorId::all().map(describe_operator).collect(),
        };
        let directory = TempDir::new().unwrap();
        let deployment_file = directory.path().join("deployment.toml");
        fs::write(&deployment_file, toml::to_string(&deployment).unwrap()).unwrap();
        let ports = PortRange::reserve();
        let mut config =
            NodeConfig::new(ports.get_address(0), deployment_file, get_identity_files(&directory, "server"));
        config.metrics_listen = Some(ports.get_address(1));
        config.log_filter = Some("off".into());
        let fixture = Self { config, deployment, ports, authorities, barrier: Arc::new(Barrier::new(2)), directory };
        fixture.write_identity("server", SERVER_OPERATOR, 1);
        fixture
    }

    pub fn write_identity(&self, name: &str, issuer_index: usize, validity_days: u16) -> IdentityFiles {
        let issued = self.authorities[issuer_index].issue_identity(&[], validity_days).unwrap();
        let files = get_identity_files(&self.directory, name);
        fs::write(&files.certificate_file, issued.certificate_pem).unwrap();
        fs::write(&files.key_file, issued.key_pem).unwrap();
        files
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
            .route("/frames", post(send_lines_as_frames))
            .route("/endless", get(send_endless_reply))
            .route("/blocked", get(reply_after_barrier));
        let node = Node::start("test", &self.config).await.unwrap();
        let serving_node = node.clone();
        let task = tokio::spawn(async move { serving_node.serve(router).await });
        wait_until("the node listens", || TcpStream::connect(self.config.listen).is_ok());
        (node, task)
    }

    pub fn create_client(&self, trusted_index: usize, issuer_index: Option<usize>) -> HttpClient {
        let identity = issuer_index.map(|index| Identity::load(&self.write_identity("client", index, 1)).unwrap());
        let tls = TlsClientConfig::new(self.authorities[trusted_index].certificate_pem(), identity.as_ref()).unwrap();
        HttpClient::new(self.config.listen.to_string(), &tls)
    }

    pub fn create_anonymous_client(&self) -> HttpClient {
        self.create_client(SERVER_OPERATOR, None)
    }

    pub fn fetch_metric(&self, name: &str) -> f64 {
        tpir_testing::fetch_metric(self.config.metrics_listen.unwrap(), name).unwrap()
    }
}

pub async fn fetch_peer_name(client: &HttpClient) -> Result<Bytes, NetError> {
    client.get("/peer", 100).await
}

fn get_identity_files(directory: &TempDir, name: &str) -> IdentityFiles {
    let path = directory.path().join(name);
    IdentityFiles { certificate_file: path.with_extension("crt"), key_file: path.with_extension("key") }
}
