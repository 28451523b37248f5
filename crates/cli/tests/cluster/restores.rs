//! Backups that are older than a change of the deployment, and tables that are created from an export.

use std::fs;

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::files::copy_directory;

use crate::fixture::Fixture;
use crate::keys::load_deployment;
use crate::retirement::{is_publisher, wait_for_mirror};

const CREATE_COMMAND: &str = "table create --config publisher-0/config.toml";

fn erase_disk(fixture: &Fixture, name: &str) {
    fs::remove_dir_all(fixture.get_path(&format!("{name}/data"))).unwrap();
    for entry in fs::read_dir(fixture.get_path(name)).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("data.high-water-mark") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
}

fn restore_backup(fixture: &Fixture, name: &str) {
    let data_directory = fixture.get_path(&format!("{name}/data"));
    fs::remove_dir_all(&data_directory).unwrap();
    copy_directory(&fixture.get_path(&format!("backup-{name}")), &data_directory);
}

fn back_up_node(fixture: &Fixture, name: &str) {
    fixture.stop_processes(Signal::TERM, |process| process.name == name);
    copy_directory(&fixture.get_path(&format!("{name}/data")), &fixture.get_path(&format!("backup-{name}")));
}

#[test]
fn backups_of_an_exported_table_do_not_replace_the_table_that_was_created_from_the_export() {
    const RESTORED_NODES: [&str; 2] = ["mirror-7", "publisher-2"];
    let fixture = Fixture::with_synthetic_cluster("");
    let former_version = (0..5).map(|_| fixture.put_value("dose", b"5000 mg")).max().unwrap();
    wait_for_mirror(&fixture, "mirror-7", former_version);
    fixture.get_value("dose", former_version);
    RESTORED_NODES.iter().for_each(|name| back_up_node(&fixture, name));
    fixture.run_command("export backup.jsonl --config editor.toml");
    fixture.stop_processes(Signal::KILL, |_| true);
    for process in fixture.list_processes().iter().filter(|process| process.role.has_data_directory()) {
        erase_disk(&fixture, &process.name);
        let role = if process.role == Role::Mirror { "mirror" } else { "publisher" };
        fixture.run_command(&format!("node init {role} --config {}/config.toml", process.name));
    }
    fixture.run_command(&format!("{CREATE_COMMAND} --editor-config editor.toml --import backup.jsonl --from-export"));
    fixture.start_cluster("");
    let version = fixture.put_value("dose", b"5 mg");
    assert!(version > former_version, "version {version} recurs");

    fixture.stop_processes(Signal::TERM, |process| RESTORED_NODES.contains(&&*process.name));
    RESTORED_NODES.iter().for_each(|name| restore_backup(&fixture, name));
    fixture.start_cluster("");
    // Every edit and lookup now needs the restored nodes.
    fixture.kill_operators(&[1, 2]);
    fixture.stop_processes(Signal::TERM, |process| process.name == "publisher-0");
    assert_eq!(fixture.get_value("dose", fixture.put_value("other", b"")), b"5 mg");
}

#[test]
fn a_new_table_takes_no_credential_that_may_have_had_limits() {
    let fixture = Fixture::with_synthetic_cluster("");
    let credentials = [("spanish", "--prefix es/"), ("admin", "--prefix es/"), ("admin", "--expires-in 1h")];
    for (index, (name, limits)) in credentials.iter().enumerate() {
        fixture
            .run_command(&format!("editor add {name} {limits} --output {index}.toml --config publisher-0/config.toml"));
    }
    fixture.run_command("put dose --value 5mg --config 2.toml");
    // Release 0.4.0 did not mark the token.
    fixture.write_file("3.toml", fixture.read_file("0.toml").replace(tpir_publisher::LIMITED_TOKEN_SUFFIX, ""));
    fixture.stop_processes(Signal::KILL, |_| true);
    erase_disk(&fixture, "publisher-0");
    for index in 0..4 {
        fixture.assert_usage_error(&format!("{CREATE_COMMAND} --editor-config {index}.toml"), "tpir editor add");
    }
    fixture.run_command(&format!("{CREATE_COMMAND} --editor-config editor.toml"));
}

#[test]
fn a_replica_starts_from_a_backup_of_a_larger_group() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.put_value("dose", b"50 mg");
    back_up_node(&fixture, "publisher-1");
    fixture.stop_processes(Signal::TERM, is_publisher);
    let mut deployment = load_deployment(&fixture);
    deployment.publishers.truncate(2);
    let start_replica = |name: &str| {
        fixture.write_file(&format!("{name}/deployment.toml"), toml::to_string(&deployment).unwrap());
        fixture.spawn_node("publisher", name)
    };
    let [_first, second] = ["publisher-0", "publisher-1"].map(|name| {
        fs::remove_file(fixture.get_path(&format!("{name}/data/raft.redb"))).unwrap();
        start_replica(name)
    });
    fixture.put_value("dose", b"5 mg");

    drop(second);
    restore_backup(&fixture, "publisher-1");
    let _second = start_replica("publisher-1");
    // A group of two commits nothing without the restored replica.
    assert_eq!(fixture.get_value("dose", fixture.put_value("other", b"")), b"5 mg");
}
