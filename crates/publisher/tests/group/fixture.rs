//! A deployment in a temporary directory. Each node has its own runtime, so dropping it resembles a crash.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use http::Request;
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tpir_editor::{ApiClient, ApiError};
use tpir_net::{HttpClient, Identity, IdentityFiles, TlsClientConfig, create_body, read_body};
use tpir_node::{CertificateAuthority, NodeConfig};
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_protocol::edit::{EditRequest, ErrorReply, Operation, ReplicaStatus, STATUS_PATH};
use tpir_publisher::{Config, TableOptions};
use tpir_replication::SourceClient;
use tpir_table::{SigningKey, TableId, synthetic};

pub const RECORD_COUNT: usize = 200;
pub const VALUE_BYTES: usize = 100;
/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Fixture {
    publishers: [Option<Runtime>; 3],
    mirrors: [Option<Runtime>; 7],
    pub runtime: Runtime,
    pub client: ApiClient,
    pub token: String,
    pub deployment: Deployment,
    pub publisher_configs: Vec<Config>,
    pub mirror_configs: Vec<tpir_mirror::Config>,
    pub directory: TempDir,
}

impl Fixture {
    /// Creates a synthetic table and starts every node.
    pub fn start() -> Self {
        let mut fixture = Self::create();
        let options = TableOptions { editor_tokens: vec![fixture.token.clone()], ..TableOptions::default() };
        let generate_record = |index| Ok(synthetic::generate_record(index as u64, VALUE_BYTES));
        tpir_publisher::create_table(&fixture.publisher_configs[0], &options, RECORD_COUNT, generate_record).unwrap();
        (0..7).for_each(|index| fixture.start_mirror(index));
        (0..3).for_each(|index| fixture.start_publisher(index));
        fixture
    }

    /// Writes the configurations and empty data directories.
    pub fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        // Outgoing connections use 127.0.0.1, so on another loopback address they never occupy a stopped node's port.
        let host = [127, rand::random_range(1..255), rand::random(), rand::random_range(1..255)];
        let listeners = [(); 10].map(|()| TcpListener::bind(SocketAddr::from((host, 0))).unwrap());
        let addresses = listeners.map(|listener| listener.local_addr().unwrap());

        let signing_key = SigningKey::from_bytes(&[7; 32]);
        fs::write(path.join("signing.key"), hex::encode(signing_key.to_bytes())).unwrap();
        let owner = CertificateAuthority::generate("owner").unwrap();
        let create_publisher_config = |index: usize| {
            let (node, data_directory) = create_node(path, &format!("publisher-{index}"), &owner, addresses[index]);
            let mut config = Config::new(node, index, data_directory, path.join("signing.key"));
            config.edits.max_versions_per_second = NonZero::new(100).unwrap();
            config.raft.retained_entry_count = NonZero::new(4).unwrap();
            config
        };
        let publisher_configs = (0..3).map(create_publisher_config).collect();
        let create_operator = |id: OperatorId| {
            let (name, address) = (format!("operator-{id}"), addresses[3 + id.index()]);
            let authority = CertificateAuthority::generate(&name).unwrap();
            let (node, data_directory) = create_node(path, &name, &authority, address);
            let descriptor = OperatorDescriptor {
                id,
                name,
                mirror_address: address.to_string(),
                endpoints: vec![address.to_string()],
                browser_urls: Vec::new(),
                ca_certificate_pem: authority.certificate_pem().into(),
            };
            (descriptor, tpir_mirror::Config::new(node, data_directory))
        };
        let (operators, mirror_configs) = OperatorId::all().map(create_operator).unzip();
        let deployment = Deployment {
            table_id: TableId([1; 16]),
            publisher_key: (&signing_key).into(),
            publishers: addresses[..3].iter().map(SocketAddr::to_string).collect(),
            owner_ca_certificate_pem: owner.certificate_pem().into(),
            operators,
        };
        fs::write(path.join("deployment.toml"), toml::to_string(&deployment).unwrap()).unwrap();
        let token = tpir_publisher::generate_editor_token("first").unwrap();
        let client = create_client(&deployment, &token);
        let (publishers, mirrors, runtime) = (Default::default(), Default::default(), create_runtime());
        Self { publishers, mirrors, runtime, client, token, deployment, publisher_configs, mirror_configs, directory }
    }

    pub fn start_publisher(&mut self, index: usize) {
        self.publishers[index] = Some(spawn_node(tpir_publisher::run(self.publisher_configs[index].clone())));
    }

    pub fn start_mirror(&mut self, index: usize) {
        self.mirrors[index] = Some(spawn_node(tpir_mirror::run(self.mirror_configs[index].clone())));
    }

    pub fn kill_publisher(&mut self, index: usize) {
        self.publishers[index] = None;
        // The log's writer thread outlives the runtime for a moment.
        if let Ok(file) = fs::File::open(self.get_data_directory(index).join("raft.redb")) {
            file.lock().unwrap();
        }
    }

    pub fn kill_mirror(&mut self, index: usize) {
        self.mirrors[index] = None;
    }

    pub fn get_data_directory(&self, index: usize) -> &Path {
        &self.publisher_configs[index].data_directory
    }

    /// Kills the replica and empties its data directory.
    pub fn erase_publisher(&mut self, index: usize) {
        self.kill_publisher(index);
        fs::remove_dir_all(self.get_data_directory(index)).unwrap();
        tpir_publisher::initialize_data_directory(&self.publisher_configs[index]).unwrap();
    }

    pub fn load_owner_identity(&self) -> Identity {
        Identity::load(&self.publisher_configs[0].node.identity).unwrap()
    }

    pub fn get_status(&self, index: usize) -> Option<ReplicaStatus> {
        let body = self.runtime.block_on(self.create_http_client(index).get(STATUS_PATH, 1024)).ok()?;
        Some(serde_json::from_slice(&body).unwrap())
    }

    pub fn wait_for_leader(&self) -> usize {
        wait_for_value("a leader", || {
            (0..3).find(|&index| self.get_status(index).is_some_and(|status| status.is_leader))
        })
    }

    pub fn wait_for_version(&self, index: usize, version: u64) {
        wait_for_value("a replica's version", || self.get_status(index)?.version.filter(|&actual| actual >= version));
    }

    /// Makes two edits and returns the last version. A replica may copy the first one before it joins the group.
    pub fn wait_until_all_joined(&self) -> u64 {
        let replicate_edit = |value| {
            let version = self.put_value("probe", value);
            (0..3).for_each(|index| self.wait_for_version(index, version));
            version
        };
        replicate_edit("1");
        replicate_edit("2")
    }

    /// Waits until the mirror has caught up, at exactly `version`.
    pub fn wait_for_mirror(&self, index: usize, version: u64) {
        let operator = &self.deployment.operators[index];
        let tls = TlsClientConfig::new(&operator.ca_certificate_pem, Some(&self.load_owner_identity())).unwrap();
        let client = SourceClient::new(HttpClient::new(&operator.mirror_address, &tls));
        wait_for_value("a mirror's version", || {
            let reply = self.runtime.block_on(client.get_head()).ok()?;
            (reply.status.is_disk_intact && reply.position?.version == version).then_some(())
        });
    }

    /// Returns the version or the definite rejection.
    pub fn apply_edits(&self, operations: Vec<Operation>, idempotency_key: Option<&str>) -> Result<u64, ErrorReply> {
        let request = EditRequest { operations };
        self.run_request(self.client.apply_edits(&request, idempotency_key)).map(|reply| reply.version)
    }

    pub fn run_request<T>(&self, request: impl Future<Output = Result<T, ApiError>>) -> Result<T, ErrorReply> {
        self.runtime.block_on(request).map_err(|error| match error {
            ApiError::Rejected(reply) => reply,
            other => panic!("{other}"),
        })
    }

    pub fn put_value(&self, key: &str, value: &str) -> u64 {
        self.apply_edits(vec![create_put(key, value)], None).unwrap()
    }

    pub fn read_value(&self, key: &str) -> Option<String> {
        let record = self.run_request(self.client.read_record(key)).unwrap().record?;
        Some(String::from_utf8_lossy(&record.value).into_owned())
    }

    /// Asserts that a put of `key`, which is also its idempotency key, stays unacknowledged for `seconds`.
    pub fn assert_unacknowledged(&self, key: &str, seconds: u64) {
        let request = EditRequest { operations: vec![create_put(key, "pending")] };
        let client = self.client.clone().with_timeout(Duration::from_secs(seconds));
        let result = self.runtime.block_on(client.apply_edits(&request, Some(key)));
        assert!(matches!(result, Err(ApiError::Unavailable(_))), "{result:?}");
    }

    /// Sends one request to the leader, without a client certificate. Returns the status and the body.
    pub fn send_raw_request(&self, method: &str, path: &str, token: &str, body: &str) -> (u16, String) {
        wait_for_value("a reply from the leader", || {
            let client = self.create_http_client(self.wait_for_leader());
            let builder =
                Request::builder().method(method).uri(path).header("authorization", format!("Bearer {token}"));
            let response = self.runtime.block_on(client.send(builder.body(create_body(body.to_owned())).unwrap()));
            let (parts, body) = response.unwrap().into_parts();
            let body = self.runtime.block_on(read_body(body, usize::MAX)).unwrap();
            (parts.status != 503 && parts.status != 504)
                .then(|| (parts.status.as_u16(), String::from_utf8(body.into()).unwrap()))
        })
    }

    fn create_http_client(&self, index: usize) -> HttpClient {
        let tls = TlsClientConfig::new(&self.deployment.owner_ca_certificate_pem, None).unwrap();
        HttpClient::new(&self.deployment.publishers[index], &tls)
    }
}

pub fn create_client(deployment: &Deployment, token: &str) -> ApiClient {
    ApiClient::new(&deployment.to_editor_config(token.into())).unwrap().with_timeout(TIMEOUT)
}

pub fn create_put(key: &str, value: &str) -> Operation {
    Operation::put(key, None, value.into())
}

pub fn spawn_node(node: impl Future<Output = anyhow::Result<()>> + Send + 'static) -> Runtime {
    let runtime = create_runtime();
    runtime.spawn(async { eprintln!("a node stopped: {:?}", node.await) });
    runtime
}

fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

fn wait_for_value<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn create_node(
    root: &Path,
    name: &str,
    authority: &CertificateAuthority,
    address: SocketAddr,
) -> (NodeConfig, PathBuf) {
    let data_directory = root.join(name);
    fs::create_dir(&data_directory).unwrap();
    let identity = authority.issue_identity(&[], 1).unwrap();
    let [certificate_file, key_file] = ["crt", "key"].map(|extension| data_directory.with_extension(extension));
    fs::write(&certificate_file, identity.certificate_pem).unwrap();
    fs::write(&key_file, identity.key_pem).unwrap();
    let mut config =
        NodeConfig::new(address, root.join("deployment.toml"), IdentityFiles { certificate_file, key_file });
    config.log_filter = Some(std::env::var("RUST_LOG").unwrap_or("off".into()));
    (config, data_directory)
}
