//! "Restore after a total loss" in `docs/runbook.md`, with the commands of its text.

use std::fs;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tpir_deploy::local::Cluster;
use tpir_fixtures::wait_until;

use crate::apply::{NodesGuard, send_deployment, send_descriptor};
use crate::fixture::{Fixture, get_repository_path};

const ORGANISATIONS: [&str; 8] = ["owner", "1", "2", "3", "4", "5", "6", "7"];

/// Returns the shell code blocks of the procedure. Each node's host is its generated directory.
fn read_code_blocks() -> Vec<String> {
    let runbook = fs::read_to_string(get_repository_path("docs/runbook.md")).unwrap();
    let section = runbook.split_once("## Restore after a total loss\n").unwrap().1.split_once("\n## ").unwrap().0;
    let blocks = section.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0);
    blocks.map(|block| block.replace("/etc/tpir/", "nodes/")).collect()
}

fn run_script(fixture: &Fixture, directory: &str, script: &str) -> Result<(), String> {
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_tpir")).parent().unwrap();
    let path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    let mut command = Command::new("sh");
    let output =
        command.args(["-ec", script]).current_dir(fixture.get_path(directory)).env("PATH", path).output().unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into())
}

fn write_organisation_files(fixture: &Fixture) {
    let get_address = |index| fixture.ports.get_address(index);
    fs::create_dir_all(fixture.get_path("owner/descriptors")).unwrap();
    for id in 1..=7 {
        let [mirror, scan] = [10 + id, 20 + id].map(get_address);
        fs::create_dir(fixture.get_path(&id.to_string())).unwrap();
        let scan_server = format!("{{ name = 'scan', address = '{scan}', scan.thread_count = 1 }}");
        let text = format!("id = {id}\nname = 'n'\nmirror.address = '{mirror}'\nscan_servers = [{scan_server}]");
        fixture.write_file(&format!("{id}/operator.toml"), text);
    }
    let descriptors = Vec::from_iter((1..=7).map(|id| format!("descriptors/{id}.toml")));
    let publishers = [0, 1, 2].map(|index| format!("{{ address = '{}' }}", get_address(index))).join(", ");
    let relay = format!("{{ name = 'relay', url = 'https://{}', needs_public_certificate = false }}", get_address(3));
    fixture.write_file(
        "owner/owner.toml",
        format!("descriptors = {descriptors:?}\npublishers = [{publishers}]\nrelays = [{relay}]"),
    );
}

/// Follows "Set up" in `docs/deployment.md`, with the script `create_table`, and waits for a lookup through the relay.
fn set_up_deployment(fixture: &Fixture, create_table: &str) {
    for id in 1..=7 {
        fixture.run_command(&format!("operator apply {id}/operator.toml"));
        send_descriptor(fixture, id);
    }
    fixture.run_command("owner apply owner/owner.toml");
    fixture.write_file("editor.toml", fixture.read_file("owner/keys/editor.toml"));
    fixture.write_file("owner/editor.toml", fixture.read_file("editor.toml"));
    run_script(fixture, "owner", create_table).unwrap();
    fixture.run_command("owner apply owner/owner.toml --start");
    for id in 1..=7 {
        send_deployment(fixture, id);
        fixture.run_command(&format!("operator apply {id}/operator.toml --start"));
    }
    fixture
        .write_file("client.toml", format!("direct_fallback = false\n{}", fixture.read_file("owner/keys/client.toml")));
    let mut lookup = fixture.create_command("get key-0 --config client.toml");
    wait_until("the relay serves a lookup", || lookup.output().unwrap().status.success());
}

#[test]
fn the_runbook_restores_an_export_after_the_loss_of_every_disk() {
    let (fixture, [move_directories, create_table]) = (Fixture::new(), read_code_blocks().try_into().unwrap());
    let _guards = ORGANISATIONS.map(|name| NodesGuard(fixture.get_path(&format!("{name}/nodes"))));
    write_organisation_files(&fixture);
    set_up_deployment(
        &fixture,
        "tpir table create --config nodes/publisher-0/config.toml --editor-config editor.toml --synthetic 10x10",
    );
    assert_eq!(fixture.get_value("dose", fixture.put_value("dose", b"5 mg")), b"5 mg");
    fixture.run_command("export owner/backup.jsonl --config editor.toml");

    let clusters = ORGANISATIONS.map(|name| Cluster::open(&fixture.get_path(&format!("{name}/nodes"))).unwrap());
    for process in clusters[0].processes.iter().filter(|process| process.role.has_data_directory()) {
        process.send_signal(Signal::KILL).unwrap();
        wait_until("the publisher exits", || process.find_pid().unwrap().is_none());
        fs::remove_dir_all(process.directory.join("data")).unwrap();
    }
    let error = run_script(&fixture, "owner", &create_table).unwrap_err();
    assert!(error.contains("this deployment already has a table"), "{error}");

    for (name, cluster) in ORGANISATIONS.iter().zip(clusters) {
        cluster.stop().unwrap();
        run_script(&fixture, name, &move_directories).unwrap();
    }
    fs::remove_file(fixture.get_path("client.floor")).unwrap();
    set_up_deployment(&fixture, &create_table);
    assert_eq!(fixture.get_value("dose", 0), b"5 mg");
    assert_eq!(fixture.get_value("dose", fixture.put_value("dose", b"10 mg")), b"10 mg");
}
