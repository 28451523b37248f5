//! Recovery from the mirrors after every publisher disk is lost or rolled back.

use std::fs;
use std::process::Command;

use axum::Router;
use axum::routing::post;
use tpir_node::{Node, NodeConfig};
use tpir_protocol::encode;
use tpir_protocol::replication::{HEAD_PATH, HeadReply, Position, SourceStatus};
use tpir_table::get_epoch;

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
        fixture.put_value("a", &format!("before epoch {epoch}"));
        (0..3).for_each(|index| fixture.erase_publisher(index));
        (0..3).for_each(|index| fixture.start_publisher(index));
        assert_eq!(fixture.apply_edits(vec![create_put("a", "old")], Some("id")), Ok(first_version));
        assert_eq!(fixture.read_value("a").unwrap(), format!("before epoch {epoch}"));
        let version = fixture.put_value("b", &epoch.to_string());
        assert_eq!(get_epoch(version), epoch);
        (0..3).for_each(|index| fixture.wait_for_version(index, version));
    }
}

#[test]
fn rolled_back_publishers_recover_although_two_mirrors_lie_and_two_are_outdated() {
    let mut fixture = Fixture::start();
    let old_version = fixture.wait_until_all_joined();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, old_version));
    let backups = [0, 1, 2].map(|index| {
        fixture.kill_publisher(index);
        let backup = fixture.directory.path().join(format!("backup-{index}"));
        assert!(
            Command::new("cp")
                .arg("-r")
                .arg(fixture.get_data_directory(index))
                .arg(&backup)
                .status()
                .unwrap()
                .success()
        );
        backup
    });
    (0..3).for_each(|index| fixture.start_publisher(index));
    (5..7).for_each(|index| fixture.kill_mirror(index));
    fixture.put_value("a", "acknowledged by mirrors 0 to 4");

    for (index, backup) in backups.iter().enumerate() {
        fixture.erase_publisher(index);
        fs::rename(backup, fixture.get_data_directory(index)).unwrap();
    }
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
    assert_eq!(get_epoch(fixture.put_value("b", "1")), 1);
}

#[test]
fn a_new_epoch_supersedes_a_version_that_only_a_stopped_mirror_holds() {
    let mut fixture = Fixture::start();
    let version = fixture.put_value("a", "1");
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    (1..7).for_each(|index| fixture.kill_mirror(index));
    fixture.assert_unacknowledged("lost", 2);
    fixture.wait_for_mirror(0, version + 1);
    fixture.kill_mirror(0);

    (0..3).for_each(|index| fixture.erase_publisher(index));
    (1..7).for_each(|index| fixture.start_mirror(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    let new_version = fixture.put_value("b", "1");
    assert_eq!((get_epoch(new_version), fixture.read_value("lost")), (1, None));
    fixture.start_mirror(0);
    fixture.wait_for_mirror(0, new_version);
}
