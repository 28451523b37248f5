//! Recovery from the mirrors after every publisher disk is lost or rolled back.

use std::fs;
use std::path::Path;

use axum::Router;
use axum::routing::post;
use tpir_fixtures::files::{copy_directory, snapshot_directory};
use tpir_fixtures::wait_until;
use tpir_protocol::edit::{EDITS_PATH, EditReply, EditRequest};
use tpir_protocol::encode;
use tpir_protocol::replication::{HEAD_PATH, HeadReply, Position, SourceStatus, StalledRecovery};
use tpir_publisher::request_recovery;
use tpir_server_runtime::{Node, NodeConfig};
use tpir_table::EPOCH_GAP;

use crate::fixture::{Fixture, create_put, spawn_node};

/// Claims an intact disk at `version`, and never answers a request for data.
async fn run_lying_mirror(config: NodeConfig, version: u64) -> anyhow::Result<()> {
    let status = SourceStatus { is_confirmed_leader: true, is_disk_intact: true, ready_draft_hash: None };
    let reply = encode(&HeadReply {
        position: Some(Position { version, manifest_hash: [9; 32] }),
        status,
        ..HeadReply::default()
    });
    let router = Router::new().route(HEAD_PATH, post(reply)).fallback(std::future::pending::<()>);
    Node::start("mirror", &config).await?.serve(router).await
}

pub fn remove_high_water_mark(data_directory: &Path) {
    let _ = fs::remove_file(data_directory.with_added_extension("high-water-mark"));
}

/// Restores the replica's backup onto a host without a high-water mark.
fn restore_publisher_elsewhere(fixture: &mut Fixture, index: usize) {
    fixture.restore_publisher(index);
    remove_high_water_mark(fixture.get_data_directory(index));
}

pub fn erase_mirror(fixture: &mut Fixture, index: usize) {
    fixture.kill_mirror(index);
    let config = &fixture.mirror_configs[index];
    fs::remove_dir_all(&config.data_directory).unwrap();
    tpir_mirror::initialize_data_directory(config).unwrap();
}

/// Waits until the leader reports that it waits at `version` for `missing_operators`.
pub fn wait_for_stall(fixture: &Fixture, version: u64, missing_operators: &[u8], accepted_version: Option<u64>) {
    wait_until("the leader waits for mirrors", || {
        let result = fixture.runtime.block_on(request_recovery(&fixture.publisher_configs[0], accepted_version));
        let is_expected = |stall: StalledRecovery| {
            stall.version == version
                && (accepted_version == Some(version) || stall.missing_operators == missing_operators)
        };
        result.is_ok_and(|stall| stall.is_some_and(is_expected))
    });
}

#[test]
fn five_mirrors_have_stored_the_signed_acknowledgment_when_the_editor_is_answered() {
    let mut fixture = Fixture::start();
    (5..7).for_each(|index| fixture.kill_mirror(index));
    fixture.put_value("a", "1");
    let version = fixture.put_value("a", "2");
    // The marks are read at once, since a mirror that runs on would receive the acknowledgment anyway.
    let get_mark_path = |directory: &Path| directory.with_added_extension("high-water-mark");
    let configs = &fixture.mirror_configs[..5];
    let marks = Vec::from_iter(configs.iter().map(|config| fs::read(get_mark_path(&config.data_directory)).unwrap()));
    for mark in marks {
        let directory = tempfile::TempDir::new().unwrap();
        let data_directory = directory.path().join("data");
        fs::create_dir(&data_directory).unwrap();
        fs::write(get_mark_path(&data_directory), mark).unwrap();
        let store = tpir_store::Store::open(&data_directory, fixture.deployment.create_verifier()).unwrap();
        assert_eq!(
            store.with_high_water_mark(&get_mark_path(&data_directory)).unwrap().get_acknowledged_version(),
            version
        );
    }
}

#[test]
fn edits_resume_with_five_mirrors_of_which_one_has_lost_its_disk() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    (5..7).for_each(|index| fixture.kill_mirror(index));
    for restarted_replicas in [vec![fixture.wait_for_leader()], vec![0, 1, 2]] {
        restarted_replicas.iter().for_each(|&index| fixture.kill_publisher(index));
        erase_mirror(&mut fixture, 4);
        fixture.start_mirror(4);
        restarted_replicas.iter().for_each(|&index| fixture.start_publisher(index));
        fixture.wait_for_mirror(4, fixture.wait_until_all_joined());
    }
}

/// Returns stopped publishers with empty disks, and running mirrors of which all but the stopped 3 and 4 have version
/// 1 and nothing that shows a later one. Also returns the version of an acknowledged edit to the key "a".
fn lose_all_copies_but_two() -> (Fixture, u64) {
    let mut fixture = Fixture::start();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, 1));
    let get_directory = |fixture: &Fixture, index: usize| fixture.mirror_configs[index].data_directory.clone();
    for directory in (0..3).map(|index| get_directory(&fixture, index)) {
        snapshot_directory(&directory, &directory.with_extension("backup"));
    }
    (5..7).for_each(|index| fixture.kill_mirror(index));
    // Without an idempotency key.
    let body = serde_json::to_string(&EditRequest { operations: vec![create_put("a", "acknowledged")] }).unwrap();
    let (_, reply) = fixture.send_raw_request("POST", EDITS_PATH, &fixture.token, &body);
    let EditReply { version } = serde_json::from_str(&reply).unwrap();
    (3..5).for_each(|index| fixture.kill_mirror(index));
    for index in 0..3 {
        fixture.erase_publisher(index);
        remove_high_water_mark(fixture.get_data_directory(index));
    }
    (0..3).for_each(|index| erase_mirror(&mut fixture, index));
    for directory in (0..3).map(|index| get_directory(&fixture, index)) {
        copy_directory(&directory.with_extension("backup"), &directory);
        remove_high_water_mark(&directory);
    }
    [0, 1, 2, 5, 6].into_iter().for_each(|index| fixture.start_mirror(index));
    (fixture, version)
}

#[test]
fn empty_publishers_wait_for_the_two_mirrors_with_the_only_copies() {
    let (mut fixture, _) = lose_all_copies_but_two();
    (0..3).for_each(|index| fixture.start_publisher(index));
    wait_for_stall(&fixture, 1, &[4, 5], Some(7));
    fixture.assert_unacknowledged("b", 3);
    (3..5).for_each(|index| fixture.start_mirror(index));
    assert_eq!(fixture.read_value("a").unwrap(), "acknowledged");
}

#[test]
fn forced_recovery_outranks_the_missing_mirrors_which_keep_their_copies() {
    let (mut fixture, lost_version) = lose_all_copies_but_two();
    (0..3).for_each(|index| fixture.start_publisher(index));
    wait_for_stall(&fixture, 1, &[4, 5], Some(1));
    let version = fixture.put_value("b", "1");
    assert!(version > 1 << 40, "the missing mirrors may have passed version {version}");
    fixture.start_mirror(3);
    fixture.wait_for_mirror(3, version);
    assert_eq!(fixture.read_value("a"), None);
    let (directory, deployment) = (fixture.mirror_configs[3].data_directory.join("superseded-1"), &fixture.deployment);
    wait_until("the table is kept", || directory.join("table-1").exists());
    let store = tpir_store::Store::open(&directory, deployment.create_verifier()).unwrap();
    assert_eq!(store.get_position().unwrap().version, lost_version);
}

#[test]
fn backup_from_before_the_first_start_is_not_a_new_table() {
    let mut fixture = Fixture::create();
    fixture.create_table(0);
    fixture.back_up_publisher(0);
    (0..5).for_each(|index| fixture.start_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    assert_eq!(fixture.put_value("a", "acknowledged"), 2);
    for index in 0..3 {
        fixture.erase_publisher(index);
        remove_high_water_mark(fixture.get_data_directory(index));
    }
    fixture.restore_publisher(0);
    for index in 0..3 {
        erase_mirror(&mut fixture, index);
        remove_high_water_mark(&fixture.mirror_configs[index].data_directory);
    }
    (3..5).for_each(|index| fixture.kill_mirror(index));
    [0, 1, 2, 5, 6].into_iter().for_each(|index| fixture.start_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    wait_for_stall(&fixture, 1, &[4, 5], None);
    (3..5).for_each(|index| fixture.start_mirror(index));
    assert_eq!(fixture.read_value("a").unwrap(), "acknowledged");
}

#[test]
fn empty_publishers_recover_edits_and_idempotency_keys_in_a_new_epoch() {
    let mut fixture = Fixture::start();
    let first_version = fixture.apply_edits(vec![create_put("a", "old")], Some("id")).unwrap();
    for epoch in 1..=2 {
        let old_version = fixture.put_value("a", &format!("before epoch {epoch}"));
        (0..3).for_each(|index| fixture.erase_publisher(index));
        (0..3).for_each(|index| fixture.start_publisher(index));
        assert_eq!(fixture.apply_edits(vec![create_put("a", "old")], Some("id")), Ok(first_version));
        assert_eq!(fixture.read_value("a").unwrap(), format!("before epoch {epoch}"));
        let version = fixture.put_value("b", &epoch.to_string());
        assert!(version > old_version + EPOCH_GAP);
        (0..3).for_each(|index| fixture.wait_for_version(index, version));
    }
}

#[test]
fn rolled_back_publishers_recover_although_two_mirrors_lie_and_two_are_outdated() {
    let mut fixture = Fixture::start();
    let old_version = fixture.wait_until_all_joined();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, old_version));
    (0..3).for_each(|index| fixture.back_up_publisher(index));
    (5..7).for_each(|index| fixture.kill_mirror(index));
    let acknowledged_version = fixture.put_value("a", "acknowledged by mirrors 0 to 4");

    (0..3).for_each(|index| fixture.restore_publisher(index));
    (0..5).for_each(|index| fixture.kill_mirror(index));
    let _liars = [(0, u64::MAX), (1, old_version)]
        .map(|(index, version)| spawn_node(run_lying_mirror(fixture.mirror_configs[index].node.clone(), version)));
    (5..7).for_each(|index| fixture.start_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.assert_unacknowledged("b", 4);
    let versions = (0..3).filter_map(|index| fixture.get_status(index)?.version);
    assert!(versions.max() <= Some(old_version), "the leader signed before five mirrors had reported");

    (2..5).for_each(|index| fixture.start_mirror(index));
    wait_for_stall(&fixture, acknowledged_version, &[1, 2], Some(acknowledged_version));
    assert_eq!(fixture.read_value("a").unwrap(), "acknowledged by mirrors 0 to 4");
    assert!(fixture.put_value("b", "1") > acknowledged_version + EPOCH_GAP);
}

/// Signs two versions after `version` that reach only mirror 0, which is stopped while the publishers recover.
fn assert_hidden_suffix_is_superseded(
    mut fixture: Fixture,
    version: u64,
    lose_disk: fn(&mut Fixture, usize),
    needs_override: bool,
) {
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    (1..7).for_each(|index| fixture.kill_mirror(index));
    for (key, hidden_version) in [("lost-1", version + 1), ("lost-2", version + 2)] {
        fixture.assert_unacknowledged(key, 2);
        fixture.wait_for_mirror(0, hidden_version);
    }
    fixture.kill_mirror(0);

    (0..3).for_each(|index| lose_disk(&mut fixture, index));
    (1..7).for_each(|index| fixture.start_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    if needs_override {
        wait_for_stall(&fixture, version, &[1], Some(version));
    }
    let new_version = fixture.put_value("b", "1");
    assert!(new_version > version + 2, "version {new_version} was signed twice");
    fixture.start_mirror(0);
    fixture.wait_for_mirror(0, new_version);
    assert_eq!((fixture.read_value("b"), fixture.read_value("lost-1")), (Some("1".into()), None));
}

#[test]
fn a_hidden_suffix_is_superseded_after_recovery_from_version_one() {
    assert_hidden_suffix_is_superseded(Fixture::start(), 1, Fixture::erase_publisher, true);
}

#[test]
fn a_hidden_suffix_is_superseded_after_a_rollback_to_the_mirrors_head() {
    let fixture = Fixture::start();
    let version = fixture.wait_until_all_joined();
    (0..3).for_each(|index| fixture.back_up_publisher(index));
    assert_hidden_suffix_is_superseded(fixture, version, restore_publisher_elsewhere, false);
}

#[test]
fn a_hidden_suffix_is_superseded_after_a_rollback_to_version_one() {
    let fixture = Fixture::start();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, 1));
    (0..3).for_each(|index| fixture.wait_until_ready(index));
    (0..3).for_each(|index| fixture.back_up_publisher(index));
    assert_hidden_suffix_is_superseded(fixture, 1, Fixture::restore_publisher, true);
}

#[test]
fn the_group_shrinks_to_one_replica_once_its_raft_log_is_deleted() {
    let mut fixture = Fixture::start();
    fixture.put_value("a", "1");
    fixture.wait_until_all_joined();
    (0..3).for_each(|index| fixture.kill_publisher(index));
    let mut config = fixture.publisher_configs[0].clone();
    config.node.metrics_listen = None;
    fixture.deployment.publishers.truncate(1);
    std::fs::write(&config.node.deployment_file, toml::to_string(&fixture.deployment).unwrap()).unwrap();
    // Dropping the runtime waits for the blocking tasks that hold the history.
    let error = tokio::runtime::Runtime::new().unwrap().block_on(tpir_publisher::run(config)).unwrap_err();
    assert!(error.to_string().contains("belongs to a group of 3"), "{error}");

    // The failed start may still hold the data directory on a background thread.
    std::fs::File::open(fixture.get_data_directory(0)).unwrap().lock().unwrap();
    std::fs::remove_file(fixture.get_data_directory(0).join("raft.redb")).unwrap();
    fixture.restart_mirrors(&fixture.deployment.clone());
    fixture.start_publisher(0);
    fixture.put_value("b", "1");
    assert_eq!(fixture.read_value("a").unwrap(), "1");
}
