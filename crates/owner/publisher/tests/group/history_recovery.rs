//! The history after crashes, restores and replaced files.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use redb::{Database, TableDefinition};
use tpir_fixtures::{fetch_http, wait_until};
use tpir_protocol::edit::Operation;
use tpir_protocol::history::{HistoryReply, HistoryRequest};
use tpir_table::synthetic::generate_record;

use crate::fixture::Fixture;

fn read_history(fixture: &Fixture, key: &str) -> HistoryReply {
    fixture.run_request(fixture.client.read_history(&HistoryRequest { key: key.into(), before_version: None })).unwrap()
}

/// Returns the history of `key`, which gets `edit_count` edits. Every replica has them.
fn edit_key(fixture: &Fixture, key: &str, edit_count: usize) -> HistoryReply {
    (0..edit_count).for_each(|index| _ = fixture.put_value(key, &index.to_string()));
    fixture.wait_until_all_joined();
    let history = read_history(fixture, key);
    assert_eq!((history.edits.len(), &history.gaps[..]), (edit_count, &[][..]));
    history
}

#[track_caller]
fn assert_history(fixture: &Fixture, key: &str, expected: &HistoryReply) {
    let history = read_history(fixture, key);
    assert_eq!((&history.edits, history.gaps), (&expected.edits, vec![]));
}

fn is_ready(fixture: &Fixture, index: usize) -> bool {
    let address = fixture.publisher_configs[index].node.metrics_listen.unwrap();
    fetch_http(address, "/readyz").is_some_and(|response| response.status() == 200)
}

fn list_quarantined_files(fixture: &Fixture, index: usize) -> Vec<PathBuf> {
    let paths = fs::read_dir(fixture.get_data_directory(index)).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_string_lossy().contains("damaged-history-")).collect()
}

fn flip_first_byte(path: &Path) {
    let first_byte = fs::read(path).unwrap()[0];
    fs::File::options().write(true).open(path).unwrap().write_all_at(&[!first_byte], 0).unwrap();
}

fn delete_file(fixture: &Fixture, index: usize, name: &str) {
    fs::remove_file(fixture.get_data_directory(index).join(name)).unwrap();
}

#[test]
fn the_history_needs_no_raft_log_after_a_crash() {
    let mut fixture = Fixture::create();
    fixture.publisher_configs.iter_mut().for_each(|config| config.raft = Default::default());
    let mut fixture = fixture.start_nodes();
    let expected = edit_key(&fixture, "a", 5);
    // A copy of a running replica has only what a crash would leave.
    (0..3).for_each(|index| fixture.back_up_publisher(index));
    for index in 0..3 {
        fixture.restore_publisher(index);
        delete_file(&fixture, index, "raft.redb");
    }
    (0..3).for_each(|index| fixture.start_publisher(index));
    assert_history(&fixture, "a", &expected);
}

#[test]
fn a_restored_replica_is_ready_only_with_every_acknowledged_version_and_its_history() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    (0..3).for_each(|index| fixture.back_up_publisher(index));
    for round in 0..20u64 {
        let create_put =
            |index| Operation::put(format!("{index}"), None, generate_record(100 * round + index, 4000).value);
        fixture.apply_edits((0..100).map(create_put).collect(), None).unwrap();
    }
    let expected = edit_key(&fixture, "a", 30);
    for index in 0..3 {
        fixture.restore_publisher(index);
        fixture.start_publisher(index);
        wait_until("the replica counts as a spare", || {
            let status = fixture.get_status(index).filter(|status| status.is_ready);
            status.inspect(|status| assert!(status.version >= Some(expected.version), "{status:?}")).is_some()
        });
        fixture.wait_until_ready(index);
    }
    assert_history(&fixture, "a", &expected);
    assert_eq!(read_history(&fixture, "0").edits.len(), 20);
}

#[test]
fn a_replica_is_not_ready_while_a_stopped_one_may_have_its_missing_history() {
    let mut fixture = Fixture::create_with_replica_count(5).start_nodes();
    let expected = edit_key(&fixture, "a", 20);
    (0..5).for_each(|index| fixture.kill_publisher(index));
    (0..4).for_each(|index| delete_file(&fixture, index, "history.redb"));
    (0..4).for_each(|index| fixture.start_publisher(index));
    assert_eq!(read_history(&fixture, "a").gaps.len(), 1);
    std::thread::sleep(Duration::from_secs(1));
    assert!(!(0..4).any(|index| is_ready(&fixture, index)));

    fixture.start_publisher(4);
    fixture.wait_until_all_joined();
    assert_history(&fixture, "a", &expected);
}

#[test]
fn a_gap_that_every_replica_has_delays_no_later_start() {
    let mut fixture = Fixture::create_with_replica_count(5).start_nodes();
    edit_key(&fixture, "a", 20);
    (0..5).for_each(|index| fixture.erase_publisher(index));
    (0..5).for_each(|index| fixture.start_publisher(index));
    fixture.wait_until_all_joined();
    [0, 4].into_iter().for_each(|index| fixture.kill_publisher(index));
    fixture.start_publisher(0);
    fixture.wait_until_ready(0);
    assert_eq!(read_history(&fixture, "a").gaps.len(), 1);
}

#[test]
fn a_leader_with_a_damaged_history_stops_and_copies_it_at_its_next_start() {
    let mut fixture = Fixture::start();
    let expected = edit_key(&fixture, "a", 5);
    let leader_index = fixture.wait_for_leader();
    let path = fixture.get_data_directory(leader_index).join("history.redb");
    let file = fs::File::options().write(true).open(&path).unwrap();
    // The editor's name is in every chunk.
    for (offset, _) in fs::read(&path).unwrap().windows(5).enumerate().filter(|(_, window)| window == b"first") {
        file.write_all_at(b"F", offset as u64).unwrap();
    }
    wait_until("the replica stops", || fixture.get_status(leader_index).is_none());
    assert_history(&fixture, "a", &expected);

    fixture.kill_publisher(leader_index);
    fixture.start_publisher(leader_index);
    fixture.wait_until_ready(leader_index);
    assert!(fs::read(&path).unwrap().windows(5).all(|window| window != b"First"));
    wait_until("the damaged file is deleted", || list_quarantined_files(&fixture, leader_index).is_empty());
}

#[test]
fn a_history_that_every_replica_failed_to_read_returns_once_one_file_is_readable() {
    let mut fixture = Fixture::start();
    let expected = edit_key(&fixture, "a", 60);
    (0..3).for_each(|index| fixture.kill_publisher(index));
    (0..3).for_each(|index| flip_first_byte(&fixture.get_data_directory(index).join("history.redb")));
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.put_value("b", "1");
    fixture.wait_until_all_joined();
    assert!(!read_history(&fixture, "a").gaps.is_empty());

    flip_first_byte(&list_quarantined_files(&fixture, (fixture.wait_for_leader() + 1) % 3)[0]);
    wait_until("every file is deleted", || (0..3).all(|index| list_quarantined_files(&fixture, index).is_empty()));
    assert_history(&fixture, "a", &expected);
    assert_eq!(read_history(&fixture, "b").edits.len(), 1);
}

#[test]
fn a_history_file_with_the_same_numbers_and_other_edits_is_replaced_from_the_other_replicas() {
    let mut other_fixture = Fixture::start();
    edit_key(&other_fixture, "abandoned", 5);
    other_fixture.kill_publisher(0);
    let other_file = fs::read(other_fixture.get_data_directory(0).join("history.redb")).unwrap();
    drop(other_fixture);

    for has_hashes in [true, false] {
        let mut fixture = Fixture::start();
        let expected = edit_key(&fixture, "a", 30);
        fixture.kill_publisher(0);
        let path = fixture.get_data_directory(0).join("history.redb");
        fs::write(&path, &other_file).unwrap();
        if !has_hashes {
            let database = Database::open(&path).unwrap();
            let transaction = database.begin_write().unwrap();
            assert!(transaction.delete_table(TableDefinition::<u64, &[u8]>::new("bindings")).unwrap());
            assert!(transaction.delete_table(TableDefinition::<(), &[u8]>::new("extended_state")).unwrap());
            transaction.commit().unwrap();
        }
        fixture.start_publisher(0);
        fixture.wait_until_all_joined();

        // The other replicas now copy whatever the first one has.
        for index in [1, 2] {
            fixture.kill_publisher(index);
            delete_file(&fixture, index, "history.redb");
        }
        [1, 2].into_iter().for_each(|index| fixture.start_publisher(index));
        fixture.wait_until_all_joined();
        assert_history(&fixture, "a", &expected);
        assert_eq!(read_history(&fixture, "abandoned").edits, []);
    }
}

#[test]
fn a_former_history_whose_copy_would_not_fit_is_moved_back() {
    let mut fixture = Fixture::create_with_replica_count(1).start_nodes();
    let expected = edit_key(&fixture, "a", 2);
    for _ in 0..30 {
        let create_put =
            |index| Operation::put(format!("large-{index}"), None, generate_record(rand::random(), 3000).value);
        fixture.apply_edits((0..100).map(create_put).collect(), None).unwrap();
    }
    fixture.kill_publisher(0);
    let path = fixture.get_data_directory(0).join("history.redb");
    let inode = path.metadata().unwrap().ino();
    flip_first_byte(&path);
    fixture.start_publisher(0);
    fixture.put_value("b", "1");

    fixture.kill_publisher(0);
    flip_first_byte(&list_quarantined_files(&fixture, 0)[0]);
    fixture.publisher_configs[0].edits.min_free_disk_bytes = Some(u64::MAX);
    fixture.start_publisher(0);
    wait_until("the file is moved back", || path.metadata().is_ok_and(|metadata| metadata.ino() == inode));
    fixture.kill_publisher(0);
    fixture.start_publisher(0);
    wait_until("the smaller file is merged", || list_quarantined_files(&fixture, 0).is_empty());
    assert_history(&fixture, "a", &expected);
    assert_eq!(read_history(&fixture, "b").edits.len(), 1);
}
