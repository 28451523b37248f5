//! Replicas with a wrong index, or with a Raft log of another timeline.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use tpir_fixtures::files::copy_directory;
use tpir_fixtures::wait_until;
use tpir_protocol::encode;
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::fixture::Fixture;
use crate::recovery::{remove_high_water_mark, wait_for_stall};

/// Longer than a replica takes to join and to be elected.
const OBSERVATION_TIME: Duration = Duration::from_secs(4);

fn restart_leader(fixture: &mut Fixture) {
    let leader = fixture.wait_for_leader();
    fixture.kill_publisher(leader);
    fixture.start_publisher(leader);
    fixture.wait_until_all_joined();
}

/// Backs up replica 0 in a high term, erases every replica, and returns the version of the backup.
fn back_up_and_lose_group(fixture: &mut Fixture) -> u64 {
    fixture.wait_until_all_joined();
    (0..3).for_each(|_| restart_leader(fixture));
    let version = fixture.wait_until_all_joined();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    (0..3).for_each(|index| fixture.kill_publisher(index));
    fixture.back_up_publisher(0);
    for index in 0..3 {
        fixture.erase_publisher(index);
        remove_high_water_mark(fixture.get_data_directory(index));
    }
    version
}

fn assert_every_replica_votes(fixture: &mut Fixture) {
    for index in 0..3 {
        fixture.wait_until_all_joined();
        fixture.kill_publisher(index);
        fixture.put_value("vote", "needs both others");
        fixture.start_publisher(index);
    }
}

fn count_history_edits(fixture: &Fixture, key: &str) -> usize {
    let (status, body) =
        fixture.send_raw_request("POST", "/v1/history", &fixture.token, &format!(r#"{{"key":"{key}"}}"#));
    assert_eq!(status, 200, "{body}");
    serde_json::from_str::<serde_json::Value>(&body).unwrap()["edits"].as_array().unwrap().len()
}

#[test]
fn a_process_with_another_replicas_index_never_joins() {
    let mut fixture = Fixture::create_with_replica_count(5).start_nodes();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    let (replaced, follower) = ((leader + 1) % 5, (leader + 2) % 5);
    for claimed_index in [leader, follower] {
        fixture.erase_publisher(replaced);
        fixture.publisher_configs[replaced].replica_index = claimed_index;
        fixture.start_publisher(replaced);
        sleep(OBSERVATION_TIME);
        fixture.put_value("a", "1");
        let status = fixture.get_status(replaced).unwrap();
        assert_eq!((status.term, status.is_ready), (0, false));
    }
    fixture.erase_publisher(replaced);
    fixture.publisher_configs[replaced].replica_index = replaced;
    fixture.start_publisher(replaced);
    fixture.wait_until_all_joined();
}

#[test]
fn a_backup_from_an_earlier_group_rejoins_and_erases_nothing() {
    let mut fixture = Fixture::start();
    back_up_and_lose_group(&mut fixture);
    (0..3).for_each(|index| fixture.start_publisher(index));
    (0..30).for_each(|count| _ = fixture.put_value("a", &count.to_string()));
    fixture.wait_until_all_joined();
    (0..3).for_each(|index| fixture.kill_publisher(index));
    fixture.restore_publisher(0);
    (0..3).for_each(|index| fixture.start_publisher(index));
    assert_every_replica_votes(&mut fixture);
    assert_eq!(count_history_edits(&fixture, "a"), 30);
}

/// The new group has committed no version, so the backup is not obsolete when it starts.
#[test]
fn a_backup_that_returns_while_the_new_group_waits_for_a_mirror_rejoins() {
    let mut fixture = Fixture::start();
    let version = back_up_and_lose_group(&mut fixture);
    fixture.kill_mirror(6);
    (0..3).for_each(|index| fixture.start_publisher(index));
    wait_for_stall(&fixture, version, &[7], None);
    fixture.restore_publisher(0);
    fixture.start_publisher(0);
    sleep(OBSERVATION_TIME);
    fixture.start_mirror(6);
    assert_every_replica_votes(&mut fixture);
    assert_eq!(fixture.read_value("probe").unwrap(), "1");
}

#[test]
fn a_running_group_without_versions_yields_to_a_backup_when_it_needs_that_vote() {
    let mut fixture = Fixture::start();
    let version = back_up_and_lose_group(&mut fixture);
    fixture.kill_mirror(6);
    (0..3).for_each(|index| fixture.start_publisher(index));
    wait_for_stall(&fixture, version, &[7], None);
    // Each restart of all raises the term, until it exceeds the backup's.
    while fixture.get_status(1).is_none_or(|status| status.term < 10) {
        (0..3).for_each(|index| fixture.kill_publisher(index));
        (0..3).for_each(|index| fixture.start_publisher(index));
        wait_for_stall(&fixture, version, &[7], None);
    }
    fixture.restore_publisher(0);
    fixture.start_publisher(0);
    wait_until("the backup has joined", || fixture.get_status(0).is_some_and(|status| status.term >= 10));
    fixture.kill_publisher(2);
    fixture.start_mirror(6);
    assert!(fixture.put_value("a", "1") > version);
}

/// The unreachable replica could be a leader that still counts a reply which the backup lacks.
#[test]
fn a_restored_replica_of_five_joins_only_after_all_others_reply() {
    let mut fixture = Fixture::create_with_replica_count(5).start_nodes();
    for is_mark_ahead in [true, false] {
        fixture.wait_until_all_joined();
        fixture.kill_publisher(1);
        let directory = fixture.get_data_directory(1).to_owned();
        let backup_directory = directory.with_extension(format!("backup-{is_mark_ahead}"));
        copy_directory(&directory, &backup_directory);
        if is_mark_ahead {
            fixture.start_publisher(1);
            fixture.wait_until_all_joined();
            fixture.kill_publisher(1);
        } else {
            fs::remove_dir_all(&directory).unwrap();
        }
        // The first copy keeps every inode, and the second every version.
        copy_directory(&backup_directory, &directory);
        fixture.kill_publisher(0);
        fixture.start_publisher(1);
        fixture.put_value("a", "1");
        sleep(OBSERVATION_TIME);
        assert!(!fixture.get_status(1).unwrap().is_ready, "is_mark_ahead: {is_mark_ahead}");
        fixture.start_publisher(0);
    }
    fixture.wait_until_all_joined();
}

#[test]
fn a_raft_request_without_an_envelope_is_refused() {
    let fixture = Fixture::start();
    let (deployment, leader_index) = (&fixture.deployment, fixture.wait_for_leader());
    let tls = TlsClientConfig::new(&deployment.owner_ca_certificate_pem, Some(&fixture.load_owner_identity())).unwrap();
    let client = HttpClient::new(&deployment.publishers[leader_index], &tls);
    let error = fixture.runtime.block_on(client.post("/v1/raft/floor", encode(&3usize).into(), 4096)).unwrap_err();
    assert!(error.to_string().contains("no tpir-raft-envelope header"), "{error}");
    fixture.runtime.block_on(client.post("/v1/raft/process-id", encode(&()).into(), 4096)).unwrap();
}
