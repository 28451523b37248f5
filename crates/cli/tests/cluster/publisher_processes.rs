//! Publisher replicas that a test starts with its own environment.

use std::fs::File;
use std::process::Command;

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::{fetch_metric, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address};

/// Stops the cluster's replicas, and starts each with the command that `configure` completes.
pub fn restart_publishers(fixture: &Fixture, mut configure: impl FnMut(usize, &mut Command)) -> [ChildGuard; 3] {
    fixture.stop_processes(Signal::KILL, |process| process.role == Role::Publisher);
    std::array::from_fn(|index| {
        let mut command = fixture.create_command(&format!("publisher --config publisher-{index}/config.toml"));
        command.stderr(File::create(fixture.get_path(&format!("publisher-{index}/node.log"))).unwrap());
        configure(index, &mut command);
        ChildGuard(command.spawn().unwrap())
    })
}

pub fn wait_for_edit(fixture: &Fixture) {
    let mut command = fixture.create_command("put a --value 2 --config editor.toml");
    wait_until("an edit is acknowledged", || command.output().unwrap().status.success());
}

pub fn is_gauge_set(fixture: &Fixture, replica_index: usize, name: &str) -> bool {
    fetch_metric(get_metrics_address(&fixture.find_process(&format!("publisher-{replica_index}"))), name) == Some(1.0)
}

/// Returns the leader's replica index.
pub fn wait_for_leader(fixture: &Fixture) -> usize {
    let mut leader = None;
    wait_until("there is a leader", || {
        leader = (0..3).find(|&index| is_gauge_set(fixture, index, "tpir_publisher_is_leader"));
        leader.is_some()
    });
    leader.unwrap()
}
