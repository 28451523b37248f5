//! Publishers whose reads or writes are slow or hang.

use std::io::Write;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture};
use crate::publisher_processes::{is_gauge_set, restart_publishers, wait_for_edit, wait_for_leader};

fn start_cluster_with_library() -> Fixture {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.put_value("a", b"1");
    fixture.compile_library("delay_io.c");
    fixture
}

#[test]
fn replicas_elect_a_leader_although_an_fsync_outlasts_the_election_timeout() {
    let fixture = start_cluster_with_library();
    let _publishers = restart_publishers(&fixture, |_, command| {
        command.env("LD_PRELOAD", fixture.get_path("delay_io.so"));
        command.envs([("TPIR_SLOW_FILE", "raft.redb"), ("TPIR_DELAY_MS", "1500")]);
    });
    wait_for_edit(&fixture);
}

/// The first write to the mark is that of the version, and the second that of its acknowledgment.
#[test]
fn a_leader_whose_write_of_an_acknowledgment_hangs_transfers_leadership() {
    let fixture = start_cluster_with_library();
    let _publishers = restart_publishers(&fixture, |index, command| {
        command.env("LD_PRELOAD", fixture.get_path("delay_io.so"));
        command.envs([("TPIR_SLOW_FILE", "high-water-mark"), ("TPIR_DELAY_MS", "600000")]);
        command.env("TPIR_TRIGGER_FILE", fixture.get_path(&format!("hang-{index}")));
    });
    wait_for_edit(&fixture);
    trigger_hang_on_leader(&fixture);
}

#[test]
fn a_leader_whose_reads_of_rows_hang_transfers_leadership() {
    let fixture = start_cluster_with_library();
    let _publishers = restart_publishers(&fixture, |index, command| {
        command.env("LD_PRELOAD", fixture.get_path("delay_io.so"));
        command.envs([("TPIR_SLOW_FILE", ".segment"), ("TPIR_DELAY_MS", "600000")]);
        command.env("TPIR_TRIGGER_FILE", fixture.get_path(&format!("hang-{index}")));
    });
    wait_for_edit(&fixture);
    trigger_hang_on_leader(&fixture);
}

/// Returns once the leader has detected the hang during an edit, and another edit is acknowledged.
fn trigger_hang_on_leader(fixture: &Fixture) {
    let leader = wait_for_leader(fixture);
    fixture.write_file(&format!("hang-{leader}"), "");
    let mut command = fixture.create_command("put b --value 1 --config editor.toml");
    let _editor = ChildGuard(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the leader detects the hang", || is_gauge_set(fixture, leader, "tpir_publisher_disk_stalled"));
    wait_for_edit(fixture);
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
