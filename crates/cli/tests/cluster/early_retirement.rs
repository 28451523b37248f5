//! A retirement that comes too early, or names too old a manifest, loses no acknowledged edit.

use std::fs;

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture};
use crate::retirement::{is_publisher, wait_for_mirror};

const PUBLISHERS: [&str; 3] = ["publisher-0", "publisher-1", "publisher-2"];
const RETIRE_COMMAND: &str = "owner retire-signing-keys --keys keys/owner";
const WAITING_MESSAGE: &str = "keeps its table";

fn install_owner_files(fixture: &Fixture, name: &str) {
    for file_name in ["signing.key", "deployment.toml"] {
        fs::copy(fixture.get_path("keys/owner").join(file_name), fixture.get_path(name).join(file_name)).unwrap();
    }
}

fn spawn_publisher(fixture: &Fixture, name: &str) -> ChildGuard {
    fixture.spawn_node("publisher", name)
}

fn wait_for_log_message(fixture: &Fixture, name: &str, message: &str) {
    wait_until(message, || fixture.read_file(&format!("{name}/node.log")).contains(message));
}

fn find_manifest(fixture: &Fixture, name: &str) -> String {
    let command = format!("owner find-manifest --keys keys/owner --data-directory {name}/data");
    String::from_utf8(fixture.run_command(&command)).unwrap()
}

#[test]
fn no_retirement_is_signed_while_a_publisher_may_sign_with_an_older_key() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    fixture.run_command("owner publish --keys keys/owner");
    let signed_deployment = fixture.read_file("keys/owner/deployment.toml");
    fixture.stop_processes(Signal::TERM, |process| is_publisher(process) && process.name != PUBLISHERS[2]);
    PUBLISHERS[..2].iter().for_each(|name| install_owner_files(&fixture, name));
    fixture.start_cluster("");
    fixture.stop_processes(Signal::TERM, |process| process.name == PUBLISHERS[2]);
    fixture.get_value("dose", fixture.put_value("dose", b"5 mg"));
    for command in [RETIRE_COMMAND, "owner find-manifest --keys keys/owner"] {
        fixture.assert_usage_error(command, "cannot ask publisher");
    }
    fixture.start_cluster("");
    fixture.assert_usage_error(RETIRE_COMMAND, "signs with an older key");
    assert_eq!(fixture.read_file("keys/owner/deployment.toml"), signed_deployment);

    fixture.stop_processes(Signal::TERM, |process| process.name == PUBLISHERS[2]);
    install_owner_files(&fixture, PUBLISHERS[2]);
    fixture.start_cluster("");
    let version = fixture.put_value("other", b"");
    let stderr = String::from_utf8(fixture.assert_exit_code(RETIRE_COMMAND, 0).stderr).unwrap();
    let retirement_version: u64 = stderr.split_once("manifest ").unwrap().1.split_once(':').unwrap().0.parse().unwrap();
    assert!(retirement_version >= version, "{stderr}");
}

/// Stops the publishers when only the first two have the dose of 5 mg, and their Raft logs no longer have its entry.
/// Returns the manifest of the third.
fn commit_edits_without_last_replica(fixture: &Fixture) -> String {
    fixture.put_value("dose", b"5000 mg");
    fixture.stop_processes(Signal::TERM, |process| process.name == PUBLISHERS[2]);
    fixture.put_value("dose", b"5 mg");
    let version = (0..40).map(|index| fixture.put_value("other", &[index])).max().unwrap();
    (1..=7).for_each(|id| wait_for_mirror(fixture, &format!("mirror-{id}"), version));
    fixture.stop_processes(Signal::TERM, is_publisher);
    find_manifest(fixture, PUBLISHERS[2])
}

#[test]
fn replicas_keep_committed_versions_that_a_retirement_disowns_until_it_is_repeated() {
    let fixture = Fixture::with_synthetic_cluster("");
    let old_manifest = commit_edits_without_last_replica(&fixture);
    let find_manifests = || PUBLISHERS.map(|name| find_manifest(&fixture, name));
    let manifests = find_manifests();
    let retire_keys = |manifest: &str| {
        fixture.run_command(&format!("{RETIRE_COMMAND} --manifest {manifest}"));
        fixture.run_command("owner publish --keys keys/owner --force");
        PUBLISHERS.iter().for_each(|name| install_owner_files(&fixture, name));
    };
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    retire_keys(&old_manifest);
    let mirrors = Vec::from_iter(fixture.list_processes().into_iter().filter(|process| process.role == Role::Mirror));
    wait_until("the mirrors exit", || mirrors.iter().all(|mirror| mirror.find_pid().unwrap().is_none()));

    let mirror_guards = Vec::from_iter(mirrors.iter().map(|mirror| fixture.spawn_node("mirror", &mirror.name)));
    let publisher_guards = PUBLISHERS.map(|name| spawn_publisher(&fixture, name));
    PUBLISHERS[..2].iter().for_each(|name| wait_for_log_message(&fixture, name, WAITING_MESSAGE));
    mirrors.iter().for_each(|mirror| wait_for_log_message(&fixture, &mirror.name, "kept a table"));
    drop(publisher_guards);
    assert_eq!(find_manifests(), manifests);

    let get_version = |manifest: &&String| manifest.split_once(':').unwrap().0.parse::<u64>().unwrap();
    retire_keys(manifests.iter().max_by_key(get_version).unwrap());
    drop(mirror_guards);
    fixture.start_cluster("");
    assert_eq!(fixture.get_value("dose", fixture.put_value("later", b"")), b"5 mg");
}

#[test]
fn a_replica_with_a_disowned_version_of_its_log_joins_a_group_that_has_signed_it_with_the_new_key() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.stop_processes(Signal::TERM, is_publisher);
    let old_manifest = find_manifest(&fixture, PUBLISHERS[0]);
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    fixture.run_command("owner publish --keys keys/owner");
    PUBLISHERS[..2].iter().for_each(|name| install_owner_files(&fixture, name));
    fixture.start_cluster("");
    let version = fixture.put_value("dose", b"5 mg");
    let address = crate::fixture::get_metrics_address(&fixture.find_process(PUBLISHERS[2]));
    wait_until("the replica has the version", || {
        tpir_fixtures::fetch_metric(address, "tpir_publisher_version") >= Some(version as f64)
    });
    fixture.stop_processes(Signal::TERM, |process| process.name == PUBLISHERS[2]);
    // The mirrors' heads now have the new key.
    let version = fixture.put_value("other", b"");
    (1..=7).for_each(|id| wait_for_mirror(&fixture, &format!("mirror-{id}"), version));
    fixture.run_command(&format!("{RETIRE_COMMAND} --manifest {old_manifest}"));
    install_owner_files(&fixture, PUBLISHERS[2]);
    fixture.start_cluster("");
    fixture.stop_processes(Signal::TERM, |process| process.name == PUBLISHERS[0]);
    assert_eq!(fixture.get_value("dose", fixture.put_value("later", b"")), b"5 mg");
}
