use tpir_fixtures::deployment::{OWNER, TestDeployment};
use tpir_fixtures::files::{copy_directory, flip_bit, snapshot_directory};
use tpir_fixtures::table::open_store;
use tpir_fixtures::wait_until;
use tpir_mirror::Config;
use tpir_protocol::feed::{PollOutcome, Shard};

use crate::cluster::Cluster;

const SNAPSHOTS_METRIC: &str = "tpir_mirror_installed_snapshots_total";

#[test]
fn acknowledged_version_is_on_five_disks() {
    let mut cluster = Cluster::start(1..=5);
    let version = cluster.publish_versions(5);
    cluster.runtime.block_on(cluster.source.wait_for_receipts(version, 5));
    (1..=5).for_each(|index| cluster.stop_node(index));
    for index in 1..=5 {
        cluster.table.assert_equals_view(&open_store(&cluster.get_data_directory(index)).unwrap().get_view().unwrap());
    }
}

#[test]
fn isolated_mirror_keeps_its_head_until_it_restarts() {
    let mut cluster = Cluster::start([1]);
    let is_isolated =
        |cluster: &Cluster| cluster.poll_feed(1, Shard::WHOLE, cluster.table.get_position()).unwrap().is_isolated;
    wait_until("the mirror hears the publisher", || !is_isolated(&cluster));
    cluster.stop_node(OWNER);
    wait_until("the mirror is isolated", || is_isolated(&cluster));
    assert_eq!(cluster.fetch_head(1), Some(1));

    cluster.start_mirror(1);
    cluster.start_publisher(false);
    let version = cluster.publish_versions(1);
    cluster.runtime.block_on(cluster.source.wait_for_receipts(version, 1));
    cluster.wait_for_pull_failures(1, 2, 5);
    assert_eq!(cluster.fetch_head(1), None);
    cluster.start_publisher(true);
    assert_eq!(cluster.wait_for_first_head(1), version);
}

#[test]
fn old_disk_catches_up_with_four_mirrors_without_the_publisher() {
    let mut cluster = Cluster::start(1..=5);
    snapshot_directory(&cluster.get_data_directory(1), &cluster.get_data_directory("backup"));
    let version = cluster.publish_versions(5);
    cluster.wait_for_heads(1..=5);
    (OWNER..=5).for_each(|index| cluster.stop_node(index));
    copy_directory(&cluster.get_data_directory("backup"), &cluster.get_data_directory(1));

    (1..=4).for_each(|index| cluster.start_mirror(index));
    cluster.wait_for_pull_failures(1, OWNER, 55);
    assert!((1..=4).all(|index| cluster.fetch_head(index).is_none()));
    cluster.start_mirror(5);
    assert!((1..=5).all(|index| cluster.wait_for_first_head(index) == version));
    assert_eq!(cluster.fetch_metric(1, SNAPSHOTS_METRIC), Some(0));
}

#[test]
fn empty_disk_needs_five_other_mirrors_even_after_a_restart() {
    let mut cluster = Cluster::start(1..=6);
    let version = cluster.publish_versions(2);
    cluster.wait_for_heads(1..=6);
    cluster.stop_node(OWNER);
    cluster.stop_node(6);
    cluster.erase_disk(1);
    cluster.start_mirror(1);
    wait_until("the table is restored", || cluster.fetch_metric(1, "tpir_mirror_version") == Some(version));

    cluster.start_mirror(1);
    // Longer than the receipt lifetime.
    cluster.wait_for_pull_failures(1, OWNER, 55);
    assert_eq!(cluster.fetch_head(1), None);
    cluster.start_mirror(6);
    assert_eq!(cluster.wait_for_first_head(1), version);
}

#[test]
fn receipt_of_a_lost_disk_has_expired_when_the_mirror_reports_a_head() {
    let mut cluster = Cluster::start(1..=6);
    (2..=6).for_each(|index| cluster.stop_node(index));
    let version = cluster.publish_versions(1);
    cluster.runtime.block_on(cluster.source.wait_for_receipts(version, 1));
    cluster.stop_node(OWNER);
    cluster.erase_disk(1);
    (1..=6).for_each(|index| cluster.start_mirror(index));
    assert_eq!(cluster.wait_for_first_head(1), version - 1);
    assert_eq!(cluster.source.get_receipt_versions()[0], None);
}

#[test]
fn running_mirror_repairs_a_flipped_bit_and_reports_no_head_meanwhile() {
    let mut cluster = Cluster::start([1]);
    cluster.start_publisher(false);
    flip_bit(&cluster.get_data_directory(1).join("table-1/records-000.segment"), 100_000);
    wait_until("the table is replaced", || cluster.fetch_metric(1, SNAPSHOTS_METRIC) == Some(2));
    assert_eq!(cluster.fetch_metric(1, "tpir_mirror_damaged_tables"), Some(1));
    cluster.wait_for_pull_failures(1, 2, 5);
    assert_eq!(cluster.fetch_head(1), None);
    cluster.start_publisher(true);
    cluster.wait_for_heads([1]);
}

#[test]
fn mirror_behind_the_log_installs_a_snapshot() {
    let mut cluster = Cluster::start([1]);
    cluster.stop_node(1);
    let version = cluster.publish_versions(10);
    cluster.store.compact().unwrap();
    cluster.start_mirror(1);
    assert_eq!(cluster.wait_for_first_head(1), version);
    wait_until("the snapshot is counted", || cluster.fetch_metric(1, SNAPSHOTS_METRIC) == Some(1));
}

#[test]
fn superseded_suffix_is_replaced_and_kept() {
    let mut cluster = Cluster::start([1]);
    let genesis = cluster.table.clone();
    cluster.publish_versions(3);
    cluster.wait_for_heads([1]);
    let poll_feed = |cluster: &Cluster, position| cluster.poll_feed(1, Shard::WHOLE, position).unwrap().outcome;
    assert!(matches!(poll_feed(&cluster, genesis.get_position()), PollOutcome::Deltas(deltas) if deltas.len() == 3));

    let superseded_position = std::mem::replace(&mut cluster.table, genesis.clone()).get_position();
    cluster.store = genesis.create_store(&cluster.get_data_directory("recovered"));
    cluster.table.start_epoch();
    cluster.publish_versions(1);
    cluster.start_publisher(true);
    cluster.wait_for_heads([1]);
    for position in [superseded_position, genesis.get_position()] {
        assert!(matches!(poll_feed(&cluster, position), PollOutcome::ReloadRequired));
    }
    wait_until("the table is kept", || cluster.fetch_metric(1, "tpir_mirror_superseded_tables") == Some(1));
    let kept_store = open_store(&cluster.get_data_directory(1).join("superseded-1")).unwrap();
    assert_eq!(kept_store.get_position(), Some(superseded_position));
}

#[tokio::test]
async fn missing_data_directory_is_an_error() {
    let deployment = TestDeployment::generate();
    let config = Config::new(deployment.create_node_config(1), deployment.directory.path().join("missing"));
    let error = tpir_mirror::run(config.clone()).await.unwrap_err();
    assert!(format!("{error:#}").contains("does not exist"), "{error:#}");
    assert!(!config.data_directory.exists());
}
