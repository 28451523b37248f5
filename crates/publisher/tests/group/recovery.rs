//! Recovery from the mirrors after every publisher disk is lost or rolled back.

use axum::Router;
use axum::routing::post;
use tpir_node::{Node, NodeConfig};
use tpir_protocol::encode;
use tpir_protocol::replication::{HEAD_PATH, HeadReply, Position, SourceStatus};
use tpir_table::EPOCH_GAP;

use crate::fixture::{Fixture, create_put, spawn_node};

/// Claims an intact disk at `version`, and never answers a request for data.
async fn run_lying_mirror(config: NodeConfig, version: u64) -> anyhow::Result<()> {
    let status = SourceStatus { is_confirmed_leader: true, is_disk_intact: true };
    let reply = encode(&HeadReply { position: Some(Position { version, manifest_hash: [9; 32] }), status, token: 0 });
    let router = Router::new().route(HEAD_PATH, post(reply)).fallback(std::future::pending::<()>);
    Node::start("mirror", &config).await?.serve(router).await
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
    assert_eq!(fixture.read_value("a").unwrap(), "acknowledged by mirrors 0 to 4");
    assert!(fixture.put_value("b", "1") > acknowledged_version + EPOCH_GAP);
}

/// Signs two versions after `version` that reach only mirror 0, which is stopped while the publishers recover.
fn assert_hidden_suffix_is_superseded(mut fixture: Fixture, version: u64, lose_disk: fn(&mut Fixture, usize)) {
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
    let new_version = fixture.put_value("b", "1");
    assert!(new_version > version + 2, "version {new_version} was signed twice");
    fixture.start_mirror(0);
    fixture.wait_for_mirror(0, new_version);
    assert_eq!((fixture.read_value("b"), fixture.read_value("lost-1")), (Some("1".into()), None));
}

#[test]
fn a_hidden_suffix_is_superseded_after_recovery_from_version_one() {
    assert_hidden_suffix_is_superseded(Fixture::start(), 1, Fixture::erase_publisher);
}

#[test]
fn a_hidden_suffix_is_superseded_after_a_rollback_to_the_mirrors_head() {
    let fixture = Fixture::start();
    let version = fixture.wait_until_all_joined();
    (0..3).for_each(|index| fixture.back_up_publisher(index));
    assert_hidden_suffix_is_superseded(fixture, version, Fixture::restore_publisher);
}

#[test]
fn a_hidden_suffix_is_superseded_after_a_rollback_to_version_one() {
    let fixture = Fixture::start();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, 1));
    (0..3).for_each(|index| fixture.wait_until_ready(index));
    (0..3).for_each(|index| fixture.back_up_publisher(index));
    assert_hidden_suffix_is_superseded(fixture, 1, Fixture::restore_publisher);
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
    let error = fixture.runtime.block_on(tpir_publisher::run(config)).unwrap_err();
    assert!(error.to_string().contains("belongs to a group of 3"), "{error}");

    // The failed start may still hold the data directory on a background thread.
    std::fs::File::open(fixture.get_data_directory(0)).unwrap().lock().unwrap();
    std::fs::remove_file(fixture.get_data_directory(0).join("raft.redb")).unwrap();
    fixture.start_publisher(0);
    fixture.put_value("b", "1");
    assert_eq!(fixture.read_value("a").unwrap(), "1");
}
