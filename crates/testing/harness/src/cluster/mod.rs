//! A local cluster whose processes, links and clients the harness controls.

pub mod client_routes;
mod log;
pub mod network;
mod process;
pub mod quorum_log;
mod recovery;
mod relay_links;
pub mod sealed_log;
mod share_log;
pub mod text_table;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tpir_bench::load::{Generator, LoadOptions};
use tpir_client::{Client, ClientFactory, ClientOptions, HttpTransport};
use tpir_deploy::Role;
use tpir_deploy::file_names::{CLIENT_CONFIG, DEPLOYMENT, EDITOR_CONFIG};
use tpir_deploy::local::Cluster;
use tpir_files::{load_config, load_toml};
use tpir_fixtures::{PORT_COUNT, PortRange};
use tpir_pir::OperatorId;
use tpir_protocol::deployment::{ClientConfig, Deployment, EditorConfig};
use tpir_transport::{HttpClient, TlsClientConfig};

use self::client_routes::ClientRoutes;
pub use self::log::EventLog;
use self::network::Network;
pub use self::process::NodeProcess;
use self::quorum_log::QuorumLog;
pub use self::recovery::fetch_served_manifest;
pub use self::share_log::QueryCounts;
use crate::sealing_keys::SealingKeys;

/// Values by key.
pub type Records = BTreeMap<String, String>;

/// Shorter than most faults, so that an operation cannot pass by waiting for the fault to end. A lookup's latency
/// excludes only the time in which its client's floor exceeds the fifth operator's version, because P4 makes it wait.
pub const LATENCY_LIMIT: Duration = Duration::from_secs(5);
pub const PUBLISHER_COUNT: usize = 3;
pub const RELAY_COUNT: usize = 2;
const DEVICE_VARIABLE: &str = "TPIR_CLUSTER_DEVICE";

#[derive(Clone, clap::Args)]
pub struct ClusterArguments {
    /// The tpir executable [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    tpir: Option<PathBuf>,
    /// Where clusters are created. A failed run's subdirectory is kept
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    work_directory: PathBuf,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shape {
    pub record_count: usize,
    pub value_bytes: usize,
    /// Whether the records are titled, compressible text instead of random bytes.
    pub is_text: bool,
    pub shard_count: usize,
    pub replica_count: usize,
    pub kernel: Option<&'static str>,
}

/// Dropping the cluster kills its processes.
pub struct TestCluster {
    /// The publishers come first, by replica index.
    pub nodes: Vec<NodeProcess>,
    pub network: Network,
    pub client_routes: Arc<ClientRoutes>,
    pub quorum_log: Arc<QuorumLog>,
    ports: PortRange,
    pub log: Arc<EventLog>,
    pub layout: Cluster,
    /// The first configuration, which clients keep.
    pub client_config: ClientConfig,
    client_factory: ClientFactory,
    pub editor_config: EditorConfig,
    /// What the imports and reverts so far must have left in the table.
    pub imported_records: Mutex<Records>,
    /// No fault explains a gap in the edit history that includes this version or a later one.
    pub max_gap_end_version: Mutex<u64>,
    /// Runs commands, and the nodes that have been upgraded.
    pub executable: PathBuf,
}

impl ClusterArguments {
    pub fn create_directory(&self, name: &str) -> Result<TempDir> {
        let directory = TempDir::with_prefix_in(format!("tpir-{name}-"), &self.work_directory);
        directory.with_context(|| format!("cannot create a directory in {}", self.work_directory.display()))
    }

    pub fn find_executable(&self) -> Result<PathBuf> {
        let path = self.tpir.clone().unwrap_or(std::env::current_exe()?.with_file_name("tpir"));
        path.canonicalize().with_context(|| format!("cannot find {}; build it or pass --tpir", path.display()))
    }
}

impl TestCluster {
    /// Creates the cluster's files in `directory` and routes every link through a forwarder. Starts no node.
    pub async fn create(executable: &Path, directory: &Path, shape: Shape, relay_count: usize) -> Result<Self> {
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        let ports = PortRange::reserve();
        let text_file = shape.is_text.then(|| text_table::write_table_file(shape)).transpose()?;
        let source = match &text_file {
            Some(file) => format!("--import={}", file.path().display()),
            None => format!("--synthetic={}x{}", shape.record_count, shape.value_bytes),
        };
        let output = tokio::process::Command::new(executable)
            .args(["cluster", "up", "--no-start", "--scan-threads=1", "--dir"])
            .arg(directory)
            .arg(source)
            .arg(format!("--shards={}", shape.shard_count))
            .arg(format!("--replicas={}", shape.replica_count))
            .arg(format!("--base-port={}", ports.base_port))
            .args(shape.kernel.map(|kernel| format!("--kernel={kernel}")))
            // Bit flips and the overload test need the matrix in host memory, so a GPU is used only on request.
            // The previous release has no `--device`, and ignores the variable.
            .env(DEVICE_VARIABLE, std::env::var_os(DEVICE_VARIABLE).unwrap_or("cpu".into()))
            .env("TPIR_CLUSTER_RELAYS", relay_count.to_string())
            .kill_on_drop(true)
            .output()
            .await?;
        ensure!(output.status.success(), "tpir cluster up failed: {}", String::from_utf8_lossy(&output.stderr));

        let layout = Cluster::open(directory)?;
        let log = Arc::new(EventLog::create(&directory.join("events.log"))?);
        let nodes = layout.processes.iter().map(|process| NodeProcess::new(process.clone(), executable, log.clone()));
        let client_config: ClientConfig = load_config(&directory.join(CLIENT_CONFIG))?;
        let mut cluster = Self {
            nodes: nodes.collect::<Result<_>>()?,
            network: Network::default(),
            client_routes: Arc::new(ClientRoutes::new(SealingKeys::new(directory, client_config.table_id))),
            quorum_log: Arc::new(QuorumLog::new(log.clone())),
            client_factory: ClientFactory::new(&client_config)?,
            client_config,
            imported_records: Mutex::default(),
            max_gap_end_version: Mutex::default(),
            editor_config: load_config(&directory.join(EDITOR_CONFIG))?,
            executable: executable.into(),
            ports,
            log,
            layout,
        };
        for index in 0..cluster.nodes.len() {
            cluster.route_links(index).await?;
        }
        cluster.route_relay_links().await?;
        Ok(cluster)
    }

    /// The nodes of `late_operators` start only once all others serve.
    pub async fn start(&self, late_operators: &[OperatorId]) -> Result<()> {
        let is_late = |node: &&NodeProcess| node.layout.operator.is_some_and(|id| late_operators.contains(&id));
        let (late_nodes, early_nodes): (Vec<_>, Vec<_>) = self.nodes.iter().partition(is_late);
        early_nodes.iter().try_for_each(|node| node.start())?;
        self.wait_for_nodes(&early_nodes).await.context("the first start failed")?;
        late_nodes.iter().try_for_each(|node| node.start())?;
        self.wait_until_recovered().await.map(drop)
    }

    /// Kills the nodes and waits for them, so that their ports and files are free.
    pub async fn stop(&self) -> Result<()> {
        futures::future::try_join_all(self.nodes.iter().map(NodeProcess::kill_if_running)).await.map(drop)
    }

    pub async fn prepare_generator(&self, options: LoadOptions) -> Result<Arc<Generator>> {
        let wrapper = self.client_routes.create_wrapper();
        let generator = Generator::prepare(&self.client_config, &self.editor_config, options, Some(wrapper)).await?;
        self.log.set_clock(generator.clock());
        Ok(generator)
    }

    /// Returns a new client that is subject to the injected faults.
    pub fn create_reader(&self, options: ClientOptions) -> Result<Client> {
        let transport = Arc::new(self.create_plain_transport());
        Ok(self.client_factory.create_client(self.client_routes.create_wrapper()(transport), options)?)
    }

    /// Returns a reader's transport that bypasses the injected faults.
    pub fn create_plain_transport(&self) -> HttpTransport {
        self.client_factory.create_transport(Arc::default())
    }

    /// Fails unless a new reader that may not take the direct path gets an answer. Does nothing without relays.
    pub async fn check_relayed_lookup(&self) -> Result<()> {
        if !self.client_config.relay_urls.is_empty() {
            let factory =
                ClientFactory::new(&ClientConfig { direct_fallback: Some(false), ..self.client_config.clone() })?;
            let options =
                ClientOptions { lookup_timeout: LATENCY_LIMIT, accepts_late_results: true, ..ClientOptions::default() };
            let client = factory.create_client(Arc::new(factory.create_transport(Arc::default())), options)?;
            client.get("absent").await.context("the relays do not serve a recovered cluster")?;
        }
        Ok(())
    }

    /// Returns the PEM certificate of the CA that `operator` has now.
    pub fn read_certificate_authority(&self, operator: OperatorId) -> Result<String> {
        let deployment: Deployment = load_toml(&self.layout.directory.join(DEPLOYMENT))?;
        Ok(deployment.get_operator(operator).ca_certificate_pem.clone())
    }

    /// Runs `tpir` with `arguments` and `config_file`, and returns its standard output.
    pub async fn run_command(&self, arguments: &[&str], config_file: &Path) -> Result<String> {
        let config_file = std::path::absolute(config_file)?;
        self.run_in_directory(&[arguments, &["--config", &config_file.to_string_lossy()]].concat()).await
    }

    /// Runs `tpir` with `arguments` in the cluster's directory, and returns its standard output.
    pub async fn run_in_directory(&self, arguments: &[&str]) -> Result<String> {
        let mut command = tokio::process::Command::new(&self.executable);
        let output = command.args(arguments).current_dir(&self.layout.directory).kill_on_drop(true).output().await?;
        ensure!(output.status.success(), "tpir {arguments:?} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Returns a client of the scan server `node` that bypasses the injected faults.
    pub fn create_lookup_client(&self, node: &NodeProcess) -> Result<HttpClient> {
        let operator = node.layout.operator.context("the node belongs to no operator")?;
        create_client(node, &self.read_certificate_authority(operator)?)
    }

    /// Proxies use the last ports of the range, and nodes the first.
    pub fn get_proxy_address(&self, operator: OperatorId) -> SocketAddr {
        self.ports.get_address(PORT_COUNT - u16::from(operator.get()))
    }

    /// Returns the indices of `operator`'s nodes with `role`.
    pub fn find_nodes(&self, operator: OperatorId, role: Role) -> Vec<usize> {
        let matches = |node: &NodeProcess| node.layout.operator == Some(operator) && node.layout.role == role;
        (0..self.nodes.len()).filter(|&index| matches(&self.nodes[index])).collect()
    }

    /// Replaces the publishers' and mirrors' addresses in the deployment file of node `source` with forwarders.
    async fn route_links(&mut self, source: usize) -> Result<()> {
        let node = &self.nodes[source];
        let path = &node.config.get_node_config().deployment_file;
        ensure!(path.starts_with(&node.layout.directory), "{} does not have its own deployment file", node.name());
        let mut deployment: Deployment = load_toml(path)?;
        let mut peers: Vec<_> = deployment.publishers.iter_mut().enumerate().collect();
        for operator in &mut deployment.operators {
            peers.push((self.find_nodes(operator.id, Role::Mirror)[0], &mut operator.mirror_address));
        }
        for (target, address) in peers {
            if node.layout.role != Role::Scan || node.layout.operator == self.nodes[target].layout.operator {
                *address = self.network.add_link(source, target, self.nodes[target].get_address()).await?;
            }
        }
        Ok(std::fs::write(path, toml::to_string(&deployment)?)?)
    }
}

fn create_client(node: &NodeProcess, ca_certificate_pem: &str) -> Result<HttpClient> {
    Ok(HttpClient::new(node.get_address().to_string(), &TlsClientConfig::new(ca_certificate_pem, None)?))
}
