//! A temporary directory in which `tpir` runs. A cluster in it is stopped on drop.

use std::cell::Cell;
use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tpir_client::{Client, ClientConfig, Outcome, Refusal};
use tpir_deploy::Role;
use tpir_deploy::local::{Cluster, Process};
use tpir_fixtures::files::read_files;
use tpir_fixtures::{PortRange, fetch_http, fetch_metric, wait_until};

pub const SYNTHETIC_RECORD_COUNT: u64 = 500;
pub const SYNTHETIC_VALUE_BYTES: usize = 200;

pub struct Fixture {
    /// The cluster uses the first hundred.
    pub ports: PortRange,
    directory: TempDir,
}

/// Kills the process on drop.
pub struct ChildGuard(pub Child);

impl Fixture {
    pub fn new() -> Self {
        Self { ports: PortRange::reserve(), directory: TempDir::new().unwrap() }
    }

    pub fn with_synthetic_cluster(options: &str) -> Self {
        let fixture = Self::new();
        fixture.start_cluster(&format!("--synthetic {SYNTHETIC_RECORD_COUNT}x{SYNTHETIC_VALUE_BYTES} {options}"));
        fixture
    }

    /// Extracts a stopped cluster with the base port 7700, and moves it to this fixture's ports.
    pub fn with_archived_cluster(archive: &str) -> Self {
        let fixture = Self::new();
        fixture.extract_paths(archive, &["."]);
        for (path, bytes) in read_files(&fixture.get_path(".")) {
            if path.extension().is_some_and(|extension| extension == "toml") {
                let replace_port = |text: String, index| {
                    text.replace(&format!(":{}\"", 7700 + index), &format!(":{}\"", fixture.ports.base_port + index))
                };
                fs::write(path, (0..100).fold(String::from_utf8(bytes).unwrap(), replace_port)).unwrap();
            }
        }
        fixture
    }

    /// `archive` is relative to the repository.
    pub fn extract_paths(&self, archive: &str, paths: &[&str]) {
        let mut command = Command::new("tar");
        command.arg("-xf").arg(get_repository_path(archive)).args(paths);
        assert!(command.current_dir(&self.directory).status().unwrap().success());
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.directory.path().join(relative_path)
    }

    pub fn write_file(&self, relative_path: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(relative_path), content).unwrap();
    }

    pub fn read_file(&self, relative_path: &str) -> String {
        fs::read_to_string(self.get_path(relative_path)).unwrap()
    }

    /// `arguments` are split at whitespace.
    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tpir"));
        command.current_dir(&self.directory).args(arguments.split_whitespace());
        command
    }

    /// Compiles the C file `name` of this test suite for `LD_PRELOAD`, and returns the library's path.
    pub fn compile_library(&self, name: &str) -> PathBuf {
        let library_path = self.get_path(name).with_extension("so");
        let source_path = get_repository_path("crates/cli/tests/cluster").join(name);
        let mut compiler = Command::new("cc");
        assert!(
            compiler.args(["-shared", "-fPIC", "-o"]).args([&library_path, &source_path]).status().unwrap().success()
        );
        library_path
    }

    /// Runs the node directory `name` outside the cluster.
    pub fn spawn_node(&self, role: &str, name: &str) -> ChildGuard {
        let log = fs::File::create(self.get_path(&format!("{name}/node.log"))).unwrap();
        ChildGuard(self.create_command(&format!("{role} --config {name}/config.toml")).stderr(log).spawn().unwrap())
    }

    #[track_caller]
    pub fn assert_exit_code(&self, arguments: &str, expected_code: i32) -> Output {
        let output = self.create_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(expected_code), "tpir {arguments}: {stderr}");
        output
    }

    /// Asserts success and returns standard output.
    #[track_caller]
    pub fn run_command(&self, arguments: &str) -> Vec<u8> {
        self.assert_exit_code(arguments, 0).stdout
    }

    #[track_caller]
    pub fn run_json_command(&self, arguments: &str) -> Value {
        serde_json::from_slice(&self.run_command(&format!("{arguments} --json"))).unwrap()
    }

    #[track_caller]
    pub fn assert_usage_error(&self, arguments: &str, expected_message: &str) {
        let stderr = String::from_utf8(self.assert_exit_code(arguments, 2).stderr).unwrap();
        assert!(stderr.contains(expected_message), "tpir {arguments}: {stderr}");
    }

    pub fn format_up_command(&self, options: &str) -> String {
        format!("cluster up --dir . --scan-threads 1 --timeout 120 --base-port {} {options}", self.ports.base_port)
    }

    /// Creates the cluster, or starts its stopped processes.
    #[track_caller]
    pub fn start_cluster(&self, options: &str) {
        let output = self.assert_exit_code(&self.format_up_command(&format!("--detach {options}")), 0);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!stderr.contains("Not ready"), "{stderr}");
    }

    pub fn list_processes(&self) -> Vec<Process> {
        Cluster::open(self.directory.path()).unwrap().processes
    }

    pub fn find_process(&self, name: &str) -> Process {
        self.list_processes().into_iter().find(|process| process.name == name).unwrap()
    }

    /// Signals the processes that match `filter` and waits until they have exited.
    pub fn stop_processes(&self, signal: Signal, filter: impl FnMut(&Process) -> bool) {
        let processes: Vec<_> = self.list_processes().into_iter().filter(filter).collect();
        assert!(!processes.is_empty());
        processes.iter().for_each(|process| process.send_signal(signal).unwrap());
        wait_until("the processes exit", || processes.iter().all(|process| process.find_pid().unwrap().is_none()));
    }

    pub fn kill_operators(&self, ids: &[u8]) {
        self.stop_processes(Signal::KILL, |process| process.operator.is_some_and(|id| ids.contains(&id.get())));
    }

    pub fn load_client_config(&self) -> ClientConfig {
        ClientConfig { floor_file: None, ..tpir_files::load_toml(&self.get_path("client.toml")).unwrap() }
    }

    /// Writes `relayed.toml`, whose clients never contact an operator.
    pub fn write_relayed_config(&self) {
        let config = ClientConfig { direct_fallback: Some(false), ..self.load_client_config() };
        self.write_file("relayed.toml", toml::to_string(&config).unwrap());
    }

    /// Waits until every relay can use `operator_count` operators.
    pub fn wait_for_relays(&self, operator_count: u8) {
        for relay in self.list_processes().iter().filter(|process| process.role == Role::Relay) {
            let count_operators = || fetch_metric(get_metrics_address(relay), "tpir_relay_usable_operators");
            wait_until("the relay has its operators", || count_operators() == Some(operator_count.into()));
        }
    }

    pub fn create_client(&self) -> Client {
        Client::new(&self.load_client_config()).unwrap()
    }

    /// Returns the version that acknowledged the edit.
    #[track_caller]
    pub fn put_value(&self, key: &str, value: &[u8]) -> u64 {
        self.write_file(&format!("{key}.value"), value);
        self.run_json_command(&format!("put {key} --file {key}.value --config editor.toml"))["version"]
            .as_u64()
            .unwrap()
    }

    #[track_caller]
    pub fn get_value(&self, key: &str, min_version: u64) -> Vec<u8> {
        self.run_command(&format!("get {key} --config client.toml --min-version {min_version}"))
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        let Ok(cluster) = Cluster::open(self.directory.path()) else { return };
        if std::thread::panicking() {
            self.directory.disable_cleanup(true);
            eprintln!("the cluster's files and logs are kept in {}", self.directory.path().display());
            for process in &cluster.processes {
                let log = fs::read_to_string(process.get_log_file()).unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                eprintln!("--- {}\n{}", process.name, lines[lines.len().saturating_sub(5)..].join("\n"));
            }
        }
        cluster.stop().unwrap();
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn get_metrics_address(process: &Process) -> SocketAddr {
    process.load_config().unwrap().get_node_config().metrics_listen.unwrap()
}

pub fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// Returns the sum of the samples of the metric `name` whose labels contain `label`.
pub fn sum_metric(process: &Process, name: &str, label: &str) -> f64 {
    let text = fetch_http(get_metrics_address(process), "/metrics").unwrap().into_body();
    let samples = text.lines().filter(|line| line.split(['{', ' ']).next() == Some(name) && line.contains(label));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

/// Looks `key` up as a reader's program should: a busy host can preempt the decoding, and that result needs no second query.
///
/// The calling thread, which is that of one test, may have as many late results as a fault schedule.
pub async fn get_outcome(client: &Client, key: &str, min_version: u64) -> Result<Outcome, Refusal> {
    thread_local!(static LOOKUP_COUNT: Cell<usize> = const { Cell::new(0) });
    thread_local!(static LATE_COUNT: Cell<usize> = const { Cell::new(0) });
    LOOKUP_COUNT.set(LOOKUP_COUNT.get() + 1);
    match client.get_with_min_version(key, min_version).await {
        Err(Refusal { late_result: Some(late_result), .. }) => {
            LATE_COUNT.set(LATE_COUNT.get() + 1);
            let (late_count, lookup_count) = (LATE_COUNT.get(), LOOKUP_COUNT.get());
            assert!(late_count <= 5 + lookup_count / 20_000, "{late_count} of {lookup_count} lookups were late");
            client.wait_for_record(&late_result).await
        }
        result => result,
    }
}
