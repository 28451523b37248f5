//! Names that lead to the wrong node for a while.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use tpir_deploy::Role;
use tpir_fixtures::files::read_files;
use tpir_fixtures::wait_until;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::fixture::{ChildGuard, Fixture};
use crate::publisher_processes::is_gauge_set;

/// Long enough for every node to connect to the wrong one.
const STALE_DURATION: Duration = Duration::from_secs(3);

/// A cluster whose publishers are `p0.test` to `p2.test`, on one port of different hosts.
struct NamedCluster {
    fixture: Fixture,
    library: PathBuf,
    port: u16,
}

impl NamedCluster {
    fn create() -> Self {
        let fixture = Fixture::new();
        fixture.run_command(&fixture.format_up_command("--no-start --synthetic 100x100"));
        let (library, port) = (fixture.compile_library("resolve_from_file.c"), fixture.ports.get_address(100).port());
        let names = Vec::from_iter((0..3).map(|index| format!("p{index}.test:{port}")));
        for (path, _) in read_files(&fixture.get_path(".")) {
            if path.ends_with("deployment.toml") || path.ends_with("editor.toml") {
                edit_toml(&path, |table| table["publishers"] = names.clone().into());
            }
        }
        Self { fixture, library, port }
    }

    /// Makes each replica's name resolve to 127.0.0.`host`.
    fn publish_names(&self, hosts: [u8; 3]) {
        let lines = (0..).zip(hosts).map(|(index, host)| format!("p{index}.test 127.0.0.{host}\n"));
        self.fixture.write_file("hosts.new", String::from_iter(lines));
        fs::rename(self.fixture.get_path("hosts.new"), self.fixture.get_path("hosts")).unwrap();
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = self.fixture.create_command(arguments);
        command.env("LD_PRELOAD", &self.library).env("TPIR_TEST_HOSTS_FILE", self.fixture.get_path("hosts"));
        command
    }

    fn start_node(&self, role: &str, name: &str) -> ChildGuard {
        let mut command = self.create_command(&format!("{role} --config {name}/config.toml"));
        let log = File::create(self.fixture.get_path(&format!("{name}/node.log"))).unwrap();
        ChildGuard(command.stderr(log).spawn().unwrap())
    }

    fn start_publisher(&self, index: usize, host: u8) -> ChildGuard {
        let listen = format!("127.0.0.{host}:{}", self.port);
        let path = self.fixture.get_path(&format!("publisher-{index}/config.toml"));
        edit_toml(&path, |table| table["node"]["listen"] = listen.into());
        self.start_node("publisher", &format!("publisher-{index}"))
    }

    fn start_mirrors(&self) -> Vec<ChildGuard> {
        let mirrors = self.fixture.list_processes().into_iter().filter(|process| process.role == Role::Mirror);
        mirrors.map(|process| self.start_node("mirror", &process.name)).collect()
    }

    fn wait_for_edit(&self) {
        let mut command = self.create_command("put a --value 1 --config editor.toml");
        wait_until("an edit is acknowledged", || command.output().unwrap().status.success());
    }

    fn wait_until_publishers_are_ready(&self) {
        wait_until("every replica is ready", || (0..3).all(|index| is_gauge_set(&self.fixture, index, "tpir_ready")));
    }
}

fn edit_toml(path: &Path, edit: impl FnOnce(&mut toml::Table)) {
    let mut table = fs::read_to_string(path).unwrap().parse().unwrap();
    edit(&mut table);
    fs::write(path, table.to_string()).unwrap();
}

#[test]
fn edits_resume_after_two_replicas_have_exchanged_their_addresses() {
    let cluster = NamedCluster::create();
    cluster.publish_names([10, 11, 12]);
    let mut publishers = Vec::from_iter((0..3).map(|index| cluster.start_publisher(index, 10 + index as u8)));
    let _mirrors = cluster.start_mirrors();
    cluster.wait_for_edit();
    publishers.truncate(1);
    publishers.extend([cluster.start_publisher(1, 12), cluster.start_publisher(2, 11)]);
    sleep(STALE_DURATION);
    cluster.publish_names([10, 12, 11]);
    cluster.wait_for_edit();
    cluster.wait_until_publishers_are_ready();
}

/// The wrong replica gives valid replies, so only the name shows the mistake.
#[test]
fn mirrors_leave_a_replica_to_which_a_stale_name_has_led_them() {
    let cluster = NamedCluster::create();
    cluster.publish_names([10, 10, 10]);
    let _first_publisher = cluster.start_publisher(0, 10);
    let _mirrors = cluster.start_mirrors();
    sleep(STALE_DURATION);
    cluster.publish_names([10, 11, 12]);
    let _other_publishers = [cluster.start_publisher(1, 11), cluster.start_publisher(2, 12)];
    let deployment: Deployment = tpir_files::load_toml(&cluster.fixture.get_path("deployment.toml")).unwrap();
    let tls = TlsClientConfig::new(&deployment.owner_ca_certificate_pem, None).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    for host in 10..13 {
        let client = HttpClient::new(format!("127.0.0.{host}:{}", cluster.port), &tls);
        wait_until("every mirror sends receipts to the replica", || {
            let reply = runtime.block_on(client.get(STATUS_PATH, 4096));
            reply.is_ok_and(|body| serde_json::from_slice::<ReplicaStatus>(&body).unwrap().connected_mirror_count == 7)
        });
    }
}
