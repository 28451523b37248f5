//! Three restored mirrors and two that missed the edits form a quorum that agrees on a stale version.

use std::time::Duration;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::map_request;
use tpir_protocol::feed::{PollOutcome, Shard};
use tpir_protocol::replication::{SNAPSHOT_PATH, VERSIONS_PATH};
use tpir_replication::Position;
use tpir_table::EPOCH_GAP;
use tpir_testing::deployment::OWNER;
use tpir_testing::wait_until;

use crate::cluster::{Cluster, create_source};

const STALE_MIRRORS: [usize; 5] = [1, 2, 3, 6, 7];

/// Returns a stopped cluster in which only the publisher and mirrors 4 and 5 hold the acknowledged versions.
fn create_stale_quorum(version_count: usize, keeps_high_water_marks: bool) -> Cluster {
    let mut cluster = Cluster::start(1..=7);
    (1..=3).for_each(|index| cluster.back_up_mirror(index));
    (6..=7).for_each(|index| cluster.stop_node(index));
    for _ in 0..version_count {
        cluster.store.append(&cluster.table.apply_random_edits(1)).unwrap();
    }
    cluster.wait_for_heads(1..=5);
    (OWNER..=5).for_each(|index| cluster.stop_node(index));
    for index in 1..=3 {
        if !keeps_high_water_marks {
            cluster.erase_disk(index);
        }
        cluster.restore_mirror(index);
    }
    cluster
}

fn start_stale_mirrors(cluster: &mut Cluster) {
    STALE_MIRRORS.into_iter().for_each(|index| cluster.start_mirror(index));
}

/// Serves the publisher's table as organisation `index`, with transfers that start after `delay` or else fail.
fn start_slow_source(cluster: &mut Cluster, index: usize, delay: Option<Duration>) {
    let delay_transfer = move |request: Request| async move {
        if [VERSIONS_PATH, SNAPSHOT_PATH].contains(&request.uri().path()) {
            tokio::time::sleep(delay.ok_or(StatusCode::SERVICE_UNAVAILABLE)?).await;
        }
        Ok::<_, StatusCode>(request)
    };
    let router = create_source(&cluster.store, index == OWNER).build_router();
    cluster.start_server(index, router.layer(map_request(delay_transfer)));
    let client = cluster.deployment.connect_to_node(index, None);
    wait_until("the source listens", || cluster.runtime.block_on(client.connect()).is_ok());
}

/// Waits until every timeout of the catch-up has passed. Mirror 5 must be stopped.
fn assert_no_heads(cluster: &Cluster, mirrors: &[usize]) {
    cluster.wait_for_pull_failures(1, 5, 80);
    assert!(mirrors.iter().all(|&index| cluster.fetch_head(index).is_none()));
}

#[test]
fn high_water_marks_keep_restored_mirrors_silent_until_a_newer_copy_is_reachable() {
    let mut cluster = create_stale_quorum(2, true);
    start_stale_mirrors(&mut cluster);
    assert_no_heads(&cluster, &STALE_MIRRORS);
    cluster.start_mirror(4);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.wait_for_first_head(index) == 3));
}

#[test]
fn reachable_publisher_outranks_four_peers_although_it_delivers_nothing() {
    let mut cluster = create_stale_quorum(2, false);
    start_slow_source(&mut cluster, OWNER, None);
    start_stale_mirrors(&mut cluster);
    assert_no_heads(&cluster, &STALE_MIRRORS);
}

#[test]
fn one_slow_mirror_with_a_newer_version_outranks_four_peers() {
    let mut cluster = create_stale_quorum(2, false);
    start_slow_source(&mut cluster, 4, Some(Duration::from_secs(3)));
    start_stale_mirrors(&mut cluster);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.wait_for_first_head(index) == 3));
}

#[test]
fn scan_server_with_a_newer_version_silences_its_mirror() {
    let mut cluster = create_stale_quorum(2, false);
    start_stale_mirrors(&mut cluster);
    cluster.wait_for_first_head(1);
    assert_eq!(cluster.poll_feed(1, Shard::WHOLE, cluster.table.get_position()).unwrap().head_version, None);
    assert_eq!(cluster.fetch_head(1), None);
    cluster.start_mirror(4);
    assert_eq!(cluster.wait_for_first_head(1), 3);
}

#[test]
fn late_proof_of_an_acknowledgment_revokes_the_head_and_the_lease() {
    let mut cluster = create_stale_quorum(EPOCH_GAP as usize + 1, false);
    start_stale_mirrors(&mut cluster);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.wait_for_first_head(index) == 1));
    start_slow_source(&mut cluster, 4, None);
    assert_no_heads(&cluster, &STALE_MIRRORS);
    let backup = tpir_testing::table::open_store(&cluster.get_data_directory("backup-1")).unwrap();
    let genesis: Position = backup.get_position().unwrap();
    let outcome = cluster.poll_feed(1, Shard::WHOLE, genesis).unwrap().outcome;
    assert!(matches!(outcome, PollOutcome::DeltasAfterStaleHead(_)), "{outcome:?}");
}
