//! Three restored mirrors and two that missed the edits form a quorum that agrees on a stale version.

use std::time::{Duration, Instant};

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::map_request;
use tpir_fixtures::deployment::OWNER;
use tpir_fixtures::feed::create_poll_request;
use tpir_fixtures::wait_until;
use tpir_protocol::feed::{MANIFEST_HEADER, PollOutcome, PollRequest, Shard, TABLE_ID_HEADER};
use tpir_protocol::replication::{SNAPSHOT_PATH, VERSIONS_PATH};
use tpir_replication::Position;
use tpir_table::TableId;

use crate::cluster::{Cluster, Restore, create_source};

const STALE_MIRRORS: [usize; 5] = [1, 2, 3, 6, 7];
/// Longer than the wait for lost receipts and two timeouts of a request.
const OBSERVATION_TIME: Duration = Duration::from_secs(14);

/// Returns a stopped cluster in which only the publisher and mirrors 4 and 5 hold the acknowledged versions.
fn create_stale_quorum(version_count: usize, restore: Restore) -> Cluster {
    let mut cluster = Cluster::start(1..=7);
    (1..=3).for_each(|index| cluster.back_up_mirror(index));
    (6..=7).for_each(|index| cluster.stop_node(index));
    cluster.publish_versions(version_count);
    cluster.wait_for_heads(1..=5);
    cluster.acknowledge_head(5);
    (OWNER..=5).for_each(|index| cluster.stop_node(index));
    (1..=3).for_each(|index| cluster.restore_mirror(index, restore));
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

/// The 40 missing versions take longer than every timeout to arrive from `sources`.
fn assert_no_stale_heads_on_slow_links(sources: &[usize], bytes_per_second: usize) {
    let mut cluster = create_stale_quorum(40, Restore::Blocks);
    let version = cluster.table.get_position().version;
    sources.iter().for_each(|&index| cluster.start_on_slow_link(index, bytes_per_second));
    start_stale_mirrors(&mut cluster);
    let started_at = Instant::now();
    while started_at.elapsed() < OBSERVATION_TIME {
        let heads = STALE_MIRRORS.map(|index| cluster.fetch_head(index));
        assert!(heads.iter().flatten().all(|&head| head == version), "{heads:?} after {:?}", started_at.elapsed());
        std::thread::sleep(Duration::from_millis(100));
    }
    // The acknowledgment outlasts its sources and a restart.
    sources.iter().for_each(|&index| cluster.stop_node(index));
    start_stale_mirrors(&mut cluster);
    cluster.wait_for_pull_failures(1, 5, 55);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.fetch_head(index).is_none_or(|head| head == version)));
    cluster.start_mirror(4);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.wait_for_first_head(index) == version));
}

#[test]
fn rolled_back_mirrors_wait_for_two_mirrors_on_slow_links() {
    assert_no_stale_heads_on_slow_links(&[4, 5], 20_000);
}

#[test]
fn rolled_back_mirrors_wait_for_the_publisher_and_two_mirrors_on_very_slow_links() {
    assert_no_stale_heads_on_slow_links(&[OWNER, 4, 5], 2_000);
}

#[test]
fn mirrors_restored_with_their_marks_count_as_lost_although_nothing_newer_is_reachable() {
    let mut cluster = create_stale_quorum(2, Restore::Files);
    for _ in 0..2 {
        start_stale_mirrors(&mut cluster);
        assert_no_heads(&cluster, &STALE_MIRRORS);
    }
    cluster.start_publisher(true);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.wait_for_first_head(index) == 3));
    cluster.stop_node(OWNER);
    start_stale_mirrors(&mut cluster);
    cluster.wait_for_heads(STALE_MIRRORS);
}

#[test]
fn mirrors_do_not_support_a_leader_that_states_no_group() {
    let mut cluster = create_stale_quorum(2, Restore::Files);
    let restored_store = tpir_fixtures::table::open_store(&cluster.get_data_directory("backup-1")).unwrap();
    let source = create_source(&restored_store, true);
    cluster.start_unchanged_server(OWNER, source.build_router());
    start_stale_mirrors(&mut cluster);
    assert_no_heads(&cluster, &STALE_MIRRORS);
    assert_eq!(source.get_receipt_versions(), [None; 7]);

    cluster.start_publisher(true);
    assert!([1, 2, 3].into_iter().all(|index| cluster.wait_for_first_head(index) == 3));
}

#[test]
fn high_water_marks_keep_restored_mirrors_silent_until_a_newer_copy_is_reachable() {
    let mut cluster = create_stale_quorum(2, Restore::DataDirectory);
    start_stale_mirrors(&mut cluster);
    assert_no_heads(&cluster, &STALE_MIRRORS);
    cluster.start_mirror(4);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.wait_for_first_head(index) == 3));
}

#[test]
fn reachable_publisher_outranks_four_peers_although_it_delivers_nothing() {
    let mut cluster = create_stale_quorum(2, Restore::Blocks);
    start_slow_source(&mut cluster, OWNER, None);
    start_stale_mirrors(&mut cluster);
    assert_no_heads(&cluster, &STALE_MIRRORS);
}

#[test]
fn one_slow_mirror_with_a_newer_version_outranks_four_peers() {
    let mut cluster = create_stale_quorum(2, Restore::Blocks);
    start_slow_source(&mut cluster, 4, Some(Duration::from_secs(3)));
    start_stale_mirrors(&mut cluster);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.wait_for_first_head(index) == 3));
}

#[test]
fn scan_server_with_a_newer_version_silences_its_mirror() {
    let mut cluster = create_stale_quorum(2, Restore::Blocks);
    start_stale_mirrors(&mut cluster);
    cluster.wait_for_first_head(1);
    assert_eq!(cluster.poll_feed(1, Shard::WHOLE, cluster.table.get_position()).unwrap().head_version, None);
    assert_eq!(cluster.fetch_head(1), None);
    cluster.start_mirror(4);
    assert_eq!(cluster.wait_for_first_head(1), 3);
}

#[test]
fn scan_server_of_another_table_is_refused_and_does_not_silence_the_mirror() {
    let cluster = Cluster::start([1]);
    let table_id = cluster.deployment.deployment.table_id;
    let send_poll = |table_id: TableId, omitted_header: Option<&str>| {
        let (shard, manifest_hash) = (Shard::WHOLE, [0; 32]);
        let request =
            PollRequest { shard, version: 50, manifest_hash, wait_ms: 0, instance_id: 0, loaded_draft_hash: None };
        let mut request = create_poll_request(&request, table_id, &[]);
        omitted_header.into_iter().for_each(|name| drop(request.headers_mut().remove(name)));
        let client = cluster.deployment.connect_to_node(1, Some(1));
        (cluster.runtime.block_on(client.send(request)).unwrap().status(), cluster.fetch_head(1))
    };
    assert_eq!(send_poll(TableId([99; 16]), None), (StatusCode::MISDIRECTED_REQUEST, Some(1)));
    for name in [TABLE_ID_HEADER, MANIFEST_HEADER] {
        assert_eq!(send_poll(table_id, Some(name)), (StatusCode::BAD_REQUEST, Some(1)), "{name}");
    }
    assert_eq!(send_poll(table_id, None), (StatusCode::OK, None));
}

#[test]
fn late_proof_of_an_acknowledgment_revokes_the_head_and_the_lease() {
    let mut cluster = create_stale_quorum(1, Restore::Blocks);
    start_stale_mirrors(&mut cluster);
    assert!(STALE_MIRRORS.into_iter().all(|index| cluster.wait_for_first_head(index) == 1));
    start_slow_source(&mut cluster, 4, None);
    assert_no_heads(&cluster, &STALE_MIRRORS);
    let backup = tpir_fixtures::table::open_store(&cluster.get_data_directory("backup-1")).unwrap();
    let genesis: Position = backup.get_position().unwrap();
    let outcome = cluster.poll_feed(1, Shard::WHOLE, genesis).unwrap().outcome;
    assert!(matches!(outcome, PollOutcome::DeltasAfterStaleHead(_)), "{outcome:?}");
}

#[test]
fn erased_directory_beside_a_complete_mark_counts_as_an_old_one() {
    let mut cluster = create_stale_quorum(2, Restore::DataDirectory);
    std::fs::remove_dir_all(cluster.get_data_directory(1)).unwrap();
    start_stale_mirrors(&mut cluster);
    wait_until("mirror 1 has copied the old table", || cluster.fetch_metric(1, "tpir_mirror_version") == Some(1));
    assert_no_heads(&cluster, &STALE_MIRRORS);
    // Only five mirrors run, and no publisher. The restart makes them forget the claim of mirror 7.
    cluster.stop_node(7);
    [1, 2, 3, 4, 6].into_iter().for_each(|index| cluster.start_mirror(index));
    assert!([1, 2, 3, 4, 6].into_iter().all(|index| cluster.wait_for_first_head(index) == 3));
}
