//! Stopped mirrors and restored data directories, as a reader sees them.

use std::fs;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tpir_fixtures::files::copy_directory;
use tpir_fixtures::wait_until;

use crate::fixture::Fixture;
use crate::scan_client::ScanClient;

#[test]
fn edit_is_visible_while_the_operators_with_stopped_mirrors_still_serve_the_old_version() {
    let fixture = Fixture::with_synthetic_cluster("");
    let (runtime, old_version) = (tokio::runtime::Runtime::new().unwrap(), fixture.put_value("a", b"old"));
    fixture.get_value("a", old_version);
    // A lookup proves that only five operators have `old_version`.
    runtime.block_on(ScanClient::new(&fixture).fetch_snapshot(old_version));
    fixture.stop_processes(Signal::KILL, |process| ["mirror-6", "mirror-7"].contains(&&*process.name));
    fixture.put_value("a", b"new");
    wait_until("the edit is visible", || fixture.run_command("get a --config client.toml") == b"new");
    // Their leases have not expired yet, so they can replace two other operators for a new client.
    fixture.kill_operators(&[1, 2]);
    let outcome = runtime.block_on(fixture.create_client().get("a")).unwrap();
    assert_eq!(outcome.record().unwrap().value, b"old");
}

#[test]
fn publishers_and_mirrors_restored_with_their_marks_wait_for_two_paused_mirrors() {
    const RESTORED_NODES: [&str; 6] = ["publisher-0", "publisher-1", "publisher-2", "mirror-1", "mirror-2", "mirror-3"];
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.get_value("a", fixture.put_value("a", b"old"));
    let get_paths = |name: &str| [name, &format!("backup-{name}")].map(|path| fixture.get_path(path));
    fixture.stop_processes(Signal::KILL, |_| true);
    RESTORED_NODES.map(get_paths).iter().for_each(|[node, backup]| copy_directory(node, backup));
    // Operators 6 and 7 miss every later version.
    let mut nodes = Vec::new();
    let start_operator = |id| {
        [("mirror", format!("mirror-{id}")), ("scan", format!("scan-{id}-r0-s0"))]
            .map(|(role, name)| fixture.spawn_node(role, &name))
    };
    let start_publishers = || [0, 1, 2].map(|index| fixture.spawn_node("publisher", &format!("publisher-{index}")));
    let paused_nodes = [4, 5].map(start_operator);
    nodes.extend(start_publishers().into_iter().chain([1, 2, 3].into_iter().flat_map(start_operator)));
    fixture.put_value("a", b"new");

    nodes.clear();
    paused_nodes.iter().flatten().for_each(|node| kill_process(Pid::from_child(&node.0), Signal::STOP).unwrap());
    RESTORED_NODES.map(get_paths).iter().for_each(|[node, backup]| copy_directory(backup, node));
    nodes.extend(start_publishers().into_iter().chain([1, 2, 3, 6, 7].into_iter().flat_map(start_operator)));
    assert_new_reader_is_refused(&fixture, 15);
    wait_for_missing_operators(&fixture, "operators [4, 5]");

    paused_nodes.iter().flatten().for_each(|node| kill_process(Pid::from_child(&node.0), Signal::CONT).unwrap());
    assert_eq!(fixture.get_value("a", fixture.put_value("b", b"1")), b"new");
}

/// Repeats a lookup for `seconds`. The floor of `client.toml` would refuse an old version by itself.
fn assert_new_reader_is_refused(fixture: &Fixture, seconds: u64) {
    fixture.write_file("new-reader.toml", toml::to_string(&fixture.load_client_config()).unwrap());
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while Instant::now() < deadline {
        fixture.assert_exit_code("get a --config new-reader.toml --timeout 3", 3);
    }
}

fn wait_for_missing_operators(fixture: &Fixture, expected_text: &str) {
    wait_until("the leader reports the missing mirrors", || {
        let output = fixture.create_command("table recover --config publisher-0/config.toml").output().unwrap();
        String::from_utf8_lossy(&output.stdout).contains(expected_text)
    });
}

#[test]
fn restored_mirrors_refuse_and_empty_publishers_wait_until_the_newer_copies_return() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.get_value("a", fixture.put_value("a", b"old"));
    let get_paths = |id| [format!("mirror-{id}/data"), format!("backup-{id}")].map(|path| fixture.get_path(&path));
    fixture.stop_processes(Signal::KILL, |_| true);
    (1..=3).map(get_paths).for_each(|[data, backup]| copy_directory(&data, &backup));
    fixture.start_cluster("");
    fixture.kill_operators(&[6, 7]);
    let version = fixture.put_value("a", b"new");

    fixture.stop_processes(Signal::KILL, |_| true);
    for [data, backup] in (1..=3).map(get_paths) {
        fs::remove_dir_all(&data).unwrap();
        fs::rename(backup, data).unwrap();
    }
    let mut nodes = Vec::new();
    for index in 0..3 {
        fs::remove_dir_all(fixture.get_path(&format!("publisher-{index}/data"))).unwrap();
        fixture.run_command(&format!("node init publisher --config publisher-{index}/config.toml"));
        nodes.push(fixture.spawn_node("publisher", &format!("publisher-{index}")));
    }
    let mut start_operator = |id| {
        nodes.extend(
            [("mirror", format!("mirror-{id}")), ("scan", format!("scan-{id}-r0-s0"))]
                .map(|(role, name)| fixture.spawn_node(role, &name)),
        );
    };
    [1, 2, 3, 6, 7].into_iter().for_each(&mut start_operator);
    wait_for_missing_operators(&fixture, "operators [4, 5]");
    assert_new_reader_is_refused(&fixture, 8);
    fixture.assert_usage_error(
        "table recover --config publisher-0/config.toml --accept-loss-after 99999",
        "the leader has version",
    );

    [4, 5].into_iter().for_each(&mut start_operator);
    assert_eq!(fixture.get_value("a", version), b"new");
    assert!(fixture.put_value("b", b"1") > version);
}
