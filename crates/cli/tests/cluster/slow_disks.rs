//! Publishers whose writes are slow or hang.

use std::fs::File;
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::{fetch_metric, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address, get_repository_path};

/// Stops the cluster's replicas, and starts each with the command that `configure` completes.
fn restart_publishers(fixture: &Fixture, mut configure: impl FnMut(usize, &mut Command)) -> [ChildGuard; 3] {
    fixture.stop_processes(Signal::KILL, |process| process.role == Role::Publisher);
    std::array::from_fn(|index| {
        let mut command = fixture.create_command(&format!("publisher --config publisher-{index}/config.toml"));
        command.stderr(File::create(fixture.get_path(&format!("publisher-{index}/node.log"))).unwrap());
        configure(index, &mut command);
        ChildGuard(command.spawn().unwrap())
    })
}

fn start_cluster_with_library() -> Fixture {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.put_value("a", b"1");
    let source = get_repository_path("crates/cli/tests/cluster/delay_fsync.c");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).args([fixture.get_path("delay_fsync.so"), source]);
    assert!(compiler.status().unwrap().success());
    fixture
}

fn wait_for_edit(fixture: &Fixture) {
    let mut command = fixture.create_command("put a --value 2 --config editor.toml");
    wait_until("an edit is acknowledged", || command.output().unwrap().status.success());
}

#[test]
fn replicas_elect_a_leader_although_an_fsync_outlasts_the_election_timeout() {
    let fixture = start_cluster_with_library();
    let _publishers = restart_publishers(&fixture, |_, command| {
        command.env("LD_PRELOAD", fixture.get_path("delay_fsync.so"));
        command.envs([("TPIR_SLOW_FILE", "raft.redb"), ("TPIR_DELAY_MS", "1500")]);
    });
    wait_for_edit(&fixture);
}

/// The first write to the mark is that of the version, and the second that of its acknowledgment.
#[test]
fn a_leader_whose_write_of_an_acknowledgment_hangs_transfers_leadership() {
    let fixture = start_cluster_with_library();
    let _publishers = restart_publishers(&fixture, |index, command| {
        command.env("LD_PRELOAD", fixture.get_path("delay_fsync.so"));
        command.envs([("TPIR_SLOW_FILE", "high-water-mark"), ("TPIR_DELAY_MS", "600000")]);
        command.env("TPIR_TRIGGER_FILE", fixture.get_path(&format!("hang-{index}")));
    });
    wait_for_edit(&fixture);
    let fetch_gauge = |index: usize, name: &str| {
        fetch_metric(get_metrics_address(&fixture.find_process(&format!("publisher-{index}"))), name) == Some(1.0)
    };
    let mut leader = None;
    wait_until("there is a leader", || {
        leader = (0..3).find(|&index| fetch_gauge(index, "tpir_publisher_is_leader"));
        leader.is_some()
    });
    fixture.write_file(&format!("hang-{}", leader.unwrap()), "");
    let mut command = fixture.create_command("put b --value 1 --config editor.toml");
    let _editor = ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the leader detects the hang", || fetch_gauge(leader.unwrap(), "tpir_publisher_disk_stalled"));
    wait_for_edit(&fixture);
}

#[test]
fn replicas_whose_logs_are_not_read_accept_edits() {
    let fixture = Fixture::with_synthetic_cluster("");
    let mut readers = Vec::new();
    let _publishers = restart_publishers(&fixture, |_, command| {
        let (reader, mut writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while writer.write(&[0]).is_ok() {}
        writer.set_nonblocking(false).unwrap();
        command.stderr(std::os::fd::OwnedFd::from(writer));
        readers.push(reader);
    });
    wait_for_edit(&fixture);
}
