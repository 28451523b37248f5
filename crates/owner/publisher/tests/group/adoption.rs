//! What a leader concludes from high-water marks that may have been rolled back with their volumes.

use tpir_store::Store;

use crate::fixture::Fixture;
use crate::recovery::{erase_mirror, remove_high_water_mark, wait_for_stall};

/// Restores the replica's backup, with a complete mark that matches it.
fn roll_back_volume(fixture: &mut Fixture, index: usize) {
    fixture.restore_publisher(index);
    let directory = fixture.get_data_directory(index);
    remove_high_water_mark(directory);
    let store = Store::open(directory, fixture.deployment.create_verifier()).unwrap();
    let store = store.with_high_water_mark(&directory.with_added_extension("high-water-mark")).unwrap();
    store.record_high_water_mark().unwrap();
    store.complete_high_water_mark().unwrap();
}

/// Returns the version of the backups.
fn back_up_group(fixture: &mut Fixture) -> u64 {
    let version = fixture.wait_until_all_joined();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    (0..3).for_each(|index| fixture.back_up_publisher(index));
    version
}

/// To these replicas, the newer version could as well be a forgery.
#[test]
fn a_newer_version_is_adopted_only_once_the_replicas_files_show_a_loss() {
    let mut fixture = Fixture::start();
    let old_version = back_up_group(&mut fixture);
    let newer_version = fixture.put_value("a", "newer");
    (0..7).for_each(|index| fixture.wait_for_mirror(index, newer_version));
    (0..3).for_each(|index| roll_back_volume(&mut fixture, index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.assert_unacknowledged("b", 6);
    wait_for_stall(&fixture, old_version, &[1, 2, 3, 4, 5, 6, 7], None);
    (0..3).for_each(|index| assert_eq!(fixture.get_version(index), old_version));

    for index in 0..3 {
        fixture.kill_publisher(index);
        remove_high_water_mark(fixture.get_data_directory(index));
    }
    (0..3).for_each(|index| fixture.start_publisher(index));
    assert_eq!(fixture.read_value("a").unwrap(), "newer");
}

#[test]
fn after_a_cold_start_three_empty_mirrors_do_not_complete_a_quorum() {
    let mut fixture = Fixture::start();
    let old_version = back_up_group(&mut fixture);
    (5..7).for_each(|index| fixture.kill_mirror(index));
    fixture.put_value("a", "acknowledged");
    (0..3).for_each(|index| roll_back_volume(&mut fixture, index));
    (0..2).for_each(|index| fixture.kill_mirror(index));
    for index in 2..5 {
        erase_mirror(&mut fixture, index);
        remove_high_water_mark(&fixture.mirror_configs[index].data_directory);
    }
    (2..7).for_each(|index| fixture.start_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.assert_unacknowledged("b", 6);
    wait_for_stall(&fixture, old_version, &[1, 2], None);
}

#[test]
fn a_table_without_edits_needs_neither_its_creator_nor_all_mirrors() {
    let mut fixture = Fixture::create();
    // The creator must be the first leader, since a leader that goes on does not compare the mirrors again.
    (1..3).for_each(|index| fixture.publisher_configs[index].raft.leader_lease_ms = 5000);
    let mut fixture = fixture.start_nodes();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, 1));
    (1..3).for_each(|index| fixture.wait_for_complete_mark(index));
    fixture.kill_mirror(6);
    fixture.kill_publisher(0);
    fixture.put_value("a", "1");
}

#[test]
fn a_replica_that_a_lost_majority_left_behind_exports_nothing() {
    let mut fixture = Fixture::start();
    let version = fixture.wait_until_all_joined();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    let old_leader = fixture.wait_for_leader();
    fixture.kill_publisher(old_leader);
    (5..7).for_each(|index| fixture.kill_mirror(index));
    fixture.put_value("dose", "5 mg");

    (0..5).for_each(|index| fixture.kill_mirror(index));
    (1..3).for_each(|offset| fixture.erase_publisher((old_leader + offset) % 3));
    (1..3).for_each(|offset| remove_high_water_mark(fixture.get_data_directory((old_leader + offset) % 3)));
    (0..3).for_each(|index| fixture.start_publisher(index));
    (5..7).for_each(|index| fixture.start_mirror(index));
    wait_for_stall(&fixture, version, &[1, 2, 3, 4, 5], None);
    assert!((0..3).all(|index| !fixture.get_status(index).unwrap().is_export_leader));
}
