//! A deployment in a temporary directory. Each node has its own runtime, so dropping it resembles a crash.

use std::fs;
use std::num::NonZero;
use std::path::Path;
use std::time::Duration;

use http::Request;
use tokio::runtime::Runtime;
use tpir_editor::{ApiClient, ApiError};
use tpir_fixtures::deployment::{OWNER, TestDeployment};
use tpir_fixtures::files::{copy_directory, snapshot_directory};
use tpir_fixtures::table::get_signing_key;
use tpir_fixtures::{fetch_http, wait_until};
use tpir_protocol::deployment::Deployment;
use tpir_protocol::edit::{EditRequest, ErrorReply, Operation, ReplicaStatus, STATUS_PATH};
use tpir_protocol::replication::SNAPSHOT_PATH;
use tpir_publisher::{Config, TableOptions};
use tpir_replication::SourceClient;
use tpir_server_runtime::NodeConfig;
use tpir_table::synthetic;
use tpir_transport::{HttpClient, Identity, NetError, TlsClientConfig, read_body};

pub const RECORD_COUNT: usize = 200;
pub const VALUE_BYTES: usize = 100;
/// Only a failing test waits this long.
const TIMEOUT: Duration = Duration::from_secs(90);

pub struct Fixture {
    publishers: Vec<Option<Runtime>>,
    mirrors: [Option<Runtime>; 7],
    pub runtime: Runtime,
    pub client: ApiClient,
    pub token: String,
    pub deployment: Deployment,
    pub publisher_configs: Vec<Config>,
    pub mirror_configs: Vec<tpir_mirror::Config>,
    _nodes: TestDeployment,
}

impl Fixture {
    /// Creates a synthetic table and starts every node.
    pub fn start() -> Self {
        Self::create().start_nodes()
    }

    /// Like [`Self::start`], with the configurations that this fixture has.
    pub fn start_nodes(self) -> Self {
        let mut fixture = self;
        fixture.create_table(0);
        (0..7).for_each(|index| fixture.start_mirror(index));
        (0..fixture.publishers.len()).for_each(|index| fixture.start_publisher(index));
        fixture
    }

    /// Writes the configurations and empty data directories.
    pub fn create() -> Self {
        Self::create_with_replica_count(3)
    }

    pub fn create_with_replica_count(replica_count: usize) -> Self {
        let mut nodes = TestDeployment::generate();
        let path = nodes.directory.path();
        fs::write(path.join("signing.key"), hex::encode(get_signing_key().to_bytes())).unwrap();
        let create_data_directory = |name: String| {
            fs::create_dir(path.join(&name)).unwrap();
            path.join(name)
        };
        let owner_node = nodes.create_node_config(OWNER);
        let publisher_configs = Vec::from_iter((0..replica_count).map(|index| {
            let listen = nodes.ports.get_address(20 + index as u16);
            let node = NodeConfig {
                listen,
                metrics_listen: Some(nodes.ports.get_address(30 + index as u16)),
                ..owner_node.clone()
            };
            let data_directory = create_data_directory(format!("publisher-{index}"));
            let mut config = Config::new(node, index, data_directory, path.join("signing.key"));
            config.edits.max_versions_per_second = NonZero::new(100).unwrap();
            config.raft.retained_entry_count = NonZero::new(4).unwrap();
            config
        }));
        let mirror_configs = Vec::from_iter((1..=7).map(|index| {
            tpir_mirror::Config::new(nodes.create_node_config(index), create_data_directory(format!("mirror-{index}")))
        }));
        nodes.deployment.publishers = publisher_configs.iter().map(|config| config.node.listen.to_string()).collect();
        let deployment = nodes.deployment.clone();
        fs::write(path.join("deployment.toml"), toml::to_string(&deployment).unwrap()).unwrap();
        let token = tpir_publisher::generate_editor_token("first").unwrap();
        let client = create_client(&deployment, &token);
        let publishers = Vec::from_iter((0..replica_count).map(|_| None));
        let (mirrors, runtime) = (Default::default(), create_runtime());
        Self {
            publishers,
            mirrors,
            runtime,
            client,
            token,
            deployment,
            publisher_configs,
            mirror_configs,
            _nodes: nodes,
        }
    }

    /// Writes a new synthetic table to the empty data directory of replica `index`.
    pub fn create_table(&self, index: usize) {
        let options = TableOptions { editor_tokens: vec![self.token.clone()], ..TableOptions::default() };
        let generate_record = |index| Ok(synthetic::generate_record(index as u64, VALUE_BYTES));
        tpir_publisher::create_table(&self.publisher_configs[index], &options, RECORD_COUNT, generate_record).unwrap();
    }

    /// Does not start the replica, whose index in this fixture is the next one.
    pub fn add_publisher(&mut self, config: Config) {
        self.publisher_configs.push(config);
        self.publishers.push(None);
    }

    pub fn start_publisher(&mut self, index: usize) {
        self.publishers[index] = Some(spawn_node(tpir_publisher::run(self.publisher_configs[index].clone())));
    }

    pub fn start_mirror(&mut self, index: usize) {
        self.mirrors[index] = Some(spawn_node(tpir_mirror::run(self.mirror_configs[index].clone())));
    }

    pub fn kill_publisher(&mut self, index: usize) {
        let path = self.get_data_directory(index).join("raft.redb");
        if self.publishers[index].take().is_some() {
            // The log's writer thread outlives the runtime for a moment, and redb releases several locks in turn.
            wait_until("the Raft log is closed", || {
                !matches!(redb::ReadOnlyDatabase::open(&path), Err(redb::DatabaseError::DatabaseAlreadyOpen))
            });
        }
    }

    pub fn kill_mirror(&mut self, index: usize) {
        self.mirrors[index] = None;
    }

    /// Restarts the mirrors with a deployment file of their own.
    pub fn restart_mirrors(&mut self, deployment: &Deployment) {
        for index in 0..7 {
            self.kill_mirror(index);
            let config = &mut self.mirror_configs[index];
            config.node.deployment_file = config.data_directory.with_extension("toml");
            fs::write(&config.node.deployment_file, toml::to_string(deployment).unwrap()).unwrap();
            self.start_mirror(index);
        }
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

    /// Copies the data directory of an idle replica.
    pub fn back_up_publisher(&self, index: usize) {
        let data_directory = self.get_data_directory(index);
        snapshot_directory(data_directory, &data_directory.with_extension("backup"));
    }

    /// Kills the replica and replaces its data directory with the backup.
    pub fn restore_publisher(&mut self, index: usize) {
        self.erase_publisher(index);
        let data_directory = self.get_data_directory(index);
        copy_directory(&data_directory.with_extension("backup"), data_directory);
    }

    pub fn load_owner_identity(&self) -> Identity {
        Identity::load(&self.publisher_configs[0].node.identity).unwrap()
    }

    pub fn get_status(&self, index: usize) -> Option<ReplicaStatus> {
        let body = self.runtime.block_on(self.create_http_client(index).get(STATUS_PATH, 1024)).ok()?;
        Some(serde_json::from_slice(&body).unwrap())
    }

    pub fn wait_for_leader(&self) -> usize {
        wait_for_value("there is a leader", || {
            (0..self.publishers.len()).find(|&index| self.get_status(index).is_some_and(|status| status.is_leader))
        })
    }

    /// Returns 0 if the replica is stopped or has no table.
    pub fn get_version(&self, index: usize) -> u64 {
        self.get_status(index).and_then(|status| status.version).unwrap_or(0)
    }

    pub fn wait_for_version(&self, index: usize, version: u64) {
        wait_until("the replica has the version", || self.get_version(index) >= version);
    }

    pub fn wait_until_ready(&self, index: usize) {
        let fetch_readiness = || fetch_http(self.publisher_configs[index].node.metrics_listen.unwrap(), "/readyz");
        wait_until("the replica is ready", || fetch_readiness().is_some_and(|response| response.status() == 200));
    }

    /// Waits until every replica is ready and has applied a new edit, whose version it returns.
    pub fn wait_until_all_joined(&self) -> u64 {
        let version = self.put_value("probe", "1");
        for index in 0..self.publisher_configs.len() {
            self.wait_until_ready(index);
            self.wait_for_version(index, version);
            self.wait_for_complete_mark(index);
        }
        version
    }

    /// Until then, the other nodes treat the replica like one that has lost its disk.
    pub fn wait_for_complete_mark(&self, index: usize) {
        let origin_path = self.get_data_directory(index).join("raft-origin");
        wait_until("the mark is complete", || fs::read(&origin_path).is_ok_and(|text| text.ends_with(b"true\n")));
    }

    /// Waits until the mirror has caught up, at exactly `version`.
    pub fn wait_for_mirror(&self, index: usize, version: u64) {
        let operator = &self.deployment.operators[index];
        let tls = TlsClientConfig::new(&operator.ca_certificate_pem, Some(&self.load_owner_identity())).unwrap();
        let client = SourceClient::new(HttpClient::new(&operator.mirror_address, &tls));
        wait_for_value("the mirror has the version", || {
            let reply = self.runtime.block_on(client.get_head()).ok()?;
            (reply.status.is_disk_intact && reply.position?.version == version).then_some(())
        });
    }

    /// Makes the replica read all its rows.
    pub fn download_snapshot(&self, index: usize) -> Result<(), NetError> {
        let tls =
            TlsClientConfig::new(&self.deployment.owner_ca_certificate_pem, Some(&self.load_owner_identity())).unwrap();
        let client = HttpClient::new(&self.deployment.publishers[index], &tls);
        self.runtime.block_on(client.post(SNAPSHOT_PATH, Default::default(), usize::MAX)).map(drop)
    }

    /// Returns the version or the definite rejection.
    pub fn apply_edits(&self, operations: Vec<Operation>, idempotency_key: Option<&str>) -> Result<u64, ErrorReply> {
        let request = EditRequest { operations };
        self.run_request(self.client.apply_edits(&request, idempotency_key)).map(|reply| reply.version)
    }

    /// Applies one request of the import `import_id`, and returns its version.
    pub fn import_records(&self, import_id: &str, operations: Vec<Operation>) -> u64 {
        let client = self.client.clone().with_import_id(import_id).unwrap();
        self.run_request(client.apply_edits(&EditRequest { operations }, None)).unwrap().version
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
        wait_for_value("the leader replies", || {
            let client = self.create_http_client(self.wait_for_leader());
            let builder =
                Request::builder().method(method).uri(path).header("authorization", format!("Bearer {token}"));
            let response = self.runtime.block_on(client.send(builder.body(body.to_owned().into()).unwrap()));
            let (parts, body) = response.unwrap().into_parts();
            let body = self.runtime.block_on(read_body(body, usize::MAX)).unwrap();
            (parts.status != 503 && parts.status != 504)
                .then(|| (parts.status.as_u16(), String::from_utf8(body.into()).unwrap()))
        })
    }

    pub fn create_http_client(&self, index: usize) -> HttpClient {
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

pub fn wait_for_value<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let mut value = None;
    wait_until(description, || {
        value = get_value();
        value.is_some()
    });
    value.unwrap()
}
