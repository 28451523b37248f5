//! The loss and return of single replicas.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tpir_fixtures::{fetch_http, fetch_metric, wait_until};
use tpir_protocol::edit::{EditRequest, Precondition, compute_value_hash};
use tpir_table::EPOCH_GAP;

use crate::fixture::{Fixture, create_put};

fn corrupt_files(path: &Path, is_selected: fn(&Path) -> bool) {
    if path.is_dir() {
        path.read_dir().unwrap().for_each(|entry| corrupt_files(&entry.unwrap().path(), is_selected));
    } else if is_selected(path) {
        let mut bytes = fs::read(path).unwrap();
        bytes.iter_mut().skip(1000).step_by(61).for_each(|byte| *byte ^= 4);
        fs::write(path, bytes).unwrap();
    }
}

/// Replaces a replica's disk probe with a FIFO, so that opening it blocks until this guard is dropped.
struct DiskHang(PathBuf);

impl DiskHang {
    fn start(data_directory: &Path) -> Self {
        let (fifo_path, probe_path) = (data_directory.join("fifo"), data_directory.join("disk-probe"));
        assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
        fs::rename(fifo_path, &probe_path).unwrap();
        Self(probe_path)
    }
}

impl Drop for DiskHang {
    fn drop(&mut self) {
        let _reader = fs::File::options().read(true).write(true).open(&self.0).unwrap();
        fs::remove_file(&self.0).unwrap();
    }
}

fn fetch_gauge(fixture: &Fixture, index: usize, name: &str) -> f64 {
    fetch_metric(fixture.publisher_configs[index].node.metrics_listen.unwrap(), name).unwrap()
}

#[test]
fn a_leader_whose_disk_hangs_is_not_ready_and_transfers_leadership() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    let metrics_address = fixture.publisher_configs[leader].node.metrics_listen.unwrap();
    let hang = DiskHang::start(fixture.get_data_directory(leader));
    wait_until("the leader is not ready", || fetch_http(metrics_address, "/readyz").unwrap().status() == 503);
    assert_eq!(fetch_gauge(&fixture, leader, "tpir_publisher_disk_stalled"), 1.0);
    wait_until("the session ends", || !fixture.get_status(leader).unwrap().is_leader);
    fixture.put_value("a", "1");
    let successor = fixture.wait_for_leader();
    assert_ne!(successor, leader);

    drop(hang);
    fixture.wait_until_all_joined();
    fixture.kill_publisher(successor);
    fixture.put_value("a", "needs the former leader");
}

#[test]
fn a_leader_without_a_majority_is_not_counted_as_leader() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    wait_until("the gauge is 1", || fetch_gauge(&fixture, leader, "tpir_publisher_is_leader") == 1.0);
    [1, 2].into_iter().for_each(|offset| fixture.kill_publisher((leader + offset) % 3));
    wait_until("the gauge is 0", || fetch_gauge(&fixture, leader, "tpir_publisher_is_leader") == 0.0);
}

/// The replicas then elect a leader without waiting for their leases, or for the end of the old leader's silence.
#[test]
fn a_leader_without_a_majority_steps_down_before_the_others_join() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    let (term, followers) = (fixture.get_status(leader).unwrap().term, [1, 2].map(|offset| (leader + offset) % 3));
    followers.into_iter().for_each(|index| fixture.kill_publisher(index));
    for index in followers {
        // With this lease, a replica that still follows the old term neither campaigns nor votes during the test.
        fixture.publisher_configs[index].raft.leader_lease_ms = 3_600_000;
    }
    fixture.start_publisher(followers[0]);
    wait_until("the leader has left its term", || fixture.get_status(leader).unwrap().term > term);
    fixture.start_publisher(followers[1]);
    fixture.put_value("a", "1");
}

#[test]
fn the_leader_exports_the_number_of_replicas_that_it_reaches() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    wait_until("the gauge is 3", || fetch_gauge(&fixture, leader, "tpir_publisher_connected_replicas") == 3.0);
    fixture.kill_publisher((leader + 1) % 3);
    wait_until("the gauge is 2", || fetch_gauge(&fixture, leader, "tpir_publisher_connected_replicas") == 2.0);
}

#[test]
fn the_documented_group_survives_a_dead_replica_and_a_restart_of_each_other() {
    let manual = include_str!("../../../../../docs/deployment.md");
    let replica_count = manual.matches(".owner.example:7700").count();
    let mut fixture = Fixture::create_with_replica_count(replica_count).start_nodes();
    fixture.wait_until_all_joined();
    let dead_index = fixture.wait_for_leader();
    fixture.kill_publisher(dead_index);
    for index in (0..replica_count).filter(|&index| index != dead_index) {
        fixture.kill_publisher(index);
        let version = fixture.put_value("a", &index.to_string());
        fixture.start_publisher(index);
        fixture.wait_until_ready(index);
        fixture.wait_for_version(index, version);
    }
}

/// The unreachable replica could be a leader that still counts an acknowledgment from the erased disk.
#[test]
fn an_erased_replica_of_five_joins_only_after_all_others_reply() {
    let mut fixture = Fixture::create_with_replica_count(5).start_nodes();
    fixture.wait_until_all_joined();
    fixture.kill_publisher(0);
    fixture.erase_publisher(1);
    fixture.start_publisher(1);
    fixture.put_value("a", "1");
    fixture.kill_publisher(2);
    fixture.start_publisher(2);
    fixture.wait_until_ready(2);
    let metrics_address = fixture.publisher_configs[1].node.metrics_listen.unwrap();
    assert_eq!(fetch_http(metrics_address, "/readyz").unwrap().status(), 503);
    fixture.start_publisher(0);
    fixture.wait_until_all_joined();
}

#[test]
fn edits_in_flight_are_applied_once_while_leaders_are_killed() {
    const EDIT_COUNT: u64 = 90;
    let mut fixture = Fixture::start();
    fixture.put_value("counter", "0");
    let client = fixture.client.clone();
    // Each edit requires its predecessor's value, so a lost or repeated edit fails a precondition.
    let editor = fixture.runtime.spawn(async move {
        for count in 1..=EDIT_COUNT {
            let precondition = Precondition::ContentHash(compute_value_hash((count - 1).to_string().as_bytes()));
            let operations = vec![create_put("counter", &count.to_string()).with_precondition(precondition)];
            assert_eq!(
                client.apply_edits(&EditRequest { operations }, None).await.unwrap().version % EPOCH_GAP,
                count + 2
            );
        }
    });
    for edit_count in [5, 30, 55] {
        (0..3).for_each(|index| {
            wait_until("the replica has more edits", || fixture.get_version(index) % EPOCH_GAP >= edit_count)
        });
        let leader = fixture.wait_for_leader();
        fixture.kill_publisher(leader);
        assert_ne!(fixture.wait_for_leader(), leader);
        fixture.start_publisher(leader);
    }
    fixture.runtime.block_on(editor).unwrap();
    assert_eq!(fixture.read_value("counter").unwrap(), EDIT_COUNT.to_string());
}

#[test]
fn the_group_continues_after_every_node_is_killed() {
    let mut fixture = Fixture::start();
    let version = (0..10).map(|count| fixture.put_value("a", &count.to_string())).max().unwrap();
    (0..3).for_each(|index| fixture.kill_publisher(index));
    (0..7).for_each(|index| fixture.kill_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    (0..7).for_each(|index| fixture.start_mirror(index));
    assert_eq!(fixture.read_value("a").unwrap(), "9");
    assert!(fixture.put_value("a", "10") > version + EPOCH_GAP);
}

#[test]
fn a_replica_rejoins_and_votes_after_its_disk_is_outdated_erased_or_corrupted() {
    let corrupt_disk = |fixture: &mut Fixture, index| corrupt_files(fixture.get_data_directory(index), |_| true);
    let mut fixture = Fixture::start();
    fixture.put_value("first", "1");
    for damage_disk in [|_: &mut Fixture, _| (), Fixture::erase_publisher, corrupt_disk] {
        let mut version = fixture.wait_until_all_joined();
        let follower = (fixture.wait_for_leader() + 1) % 3;
        fixture.kill_publisher(follower);
        damage_disk(&mut fixture, follower);
        // More entries than the log retains, so that the follower needs a Raft snapshot.
        (0..12).for_each(|count| version = fixture.put_value("a", &count.to_string()));
        fixture.start_publisher(follower);
        fixture.wait_for_version(follower, version);

        fixture.wait_until_all_joined();
        fixture.kill_publisher((follower + 2) % 3);
        fixture.put_value("a", "needs the follower's vote");
        fixture.start_publisher((follower + 2) % 3);
    }
    assert_eq!(fixture.read_value("first").unwrap(), "1");
}

#[test]
fn nodes_start_on_new_volumes_that_hold_only_lost_and_found() {
    let mut fixture = Fixture::start();
    let version = fixture.wait_until_all_joined();
    fixture.erase_publisher(1);
    fixture.kill_mirror(0);
    let (publisher_config, mirror_config) = (fixture.publisher_configs[1].clone(), fixture.mirror_configs[0].clone());
    for directory in [&publisher_config.data_directory, &mirror_config.data_directory] {
        fs::remove_dir_all(directory).unwrap();
        fs::create_dir_all(directory.join("lost+found")).unwrap();
    }
    tpir_publisher::initialize_data_directory(&publisher_config).unwrap();
    tpir_mirror::initialize_data_directory(&mirror_config).unwrap();
    fixture.start_publisher(1);
    fixture.start_mirror(0);
    fixture.wait_for_version(1, version);
    fixture.wait_for_mirror(0, fixture.wait_until_all_joined());
    tpir_publisher::initialize_data_directory(&publisher_config).unwrap_err();
}

/// The scenario in which openraft documents that an erased follower loses a committed entry.
#[test]
fn an_erased_replica_does_not_elect_an_outdated_one() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    let (outdated, erased) = ((leader + 1) % 3, (leader + 2) % 3);
    fixture.kill_publisher(outdated);
    let version = fixture.put_value("a", "only on two replicas");
    fixture.kill_publisher(leader);
    fixture.erase_publisher(erased);
    fixture.start_publisher(outdated);
    fixture.start_publisher(erased);
    fixture.assert_unacknowledged("b", 4);

    fixture.start_publisher(leader);
    assert!(fixture.put_value("b", "1") > version);
    assert_eq!(fixture.read_value("a").unwrap(), "only on two replicas");
}

/// The damage ends the leader's session, and the next one starts in the same term, behind the pending proposal.
#[test]
fn edits_resume_after_a_leader_finds_damage_while_its_proposal_is_uncommitted() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    followers.into_iter().for_each(|index| fixture.kill_publisher(index));
    fixture.assert_unacknowledged("a", 1);
    corrupt_files(fixture.get_data_directory(leader), |path| {
        path.extension().is_none_or(|extension| extension != "redb")
    });
    fixture.download_snapshot(leader).unwrap_err();
    wait_until("the session ends", || !fixture.get_status(leader).unwrap().is_leader);

    followers.into_iter().for_each(|index| fixture.start_publisher(index));
    fixture.apply_edits(vec![create_put("a", "pending")], Some("a")).unwrap();
    assert_eq!(fixture.read_value("a").unwrap(), "pending");
}

#[test]
fn a_leader_that_three_mirrors_cannot_reach_transfers_leadership() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    let mut deployment = fixture.deployment.clone();
    deployment.publishers.remove(leader);
    let deployment_file = fixture.get_data_directory(0).with_file_name("without-leader.toml");
    fs::write(&deployment_file, toml::to_string(&deployment).unwrap()).unwrap();
    for index in 0..3 {
        fixture.kill_mirror(index);
        fixture.mirror_configs[index].node.deployment_file = deployment_file.clone();
        fixture.start_mirror(index);
    }
    fixture.put_value("a", "1");
    assert_ne!(fixture.wait_for_leader(), leader);
}

/// To this leader, they could have elected another one before they lost their disks.
#[test]
fn a_leader_begins_a_new_epoch_when_a_majority_rejoins() {
    let mut fixture = Fixture::start();
    let version = fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    followers.into_iter().for_each(|index| fixture.erase_publisher(index));
    followers.into_iter().for_each(|index| fixture.start_publisher(index));
    assert!(fixture.wait_until_all_joined() > version);
    assert!(fixture.put_value("a", "1") > version + EPOCH_GAP);
}
