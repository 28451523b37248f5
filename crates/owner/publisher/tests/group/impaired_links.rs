//! Slow or broken links and sources, with which edits and copies must still complete.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};
use std::{fs, io};

use axum::Router;
use axum::routing::post;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tpir_fixtures::slow_link::{RateLimits, bind_with_small_buffer, run_slow_link};
use tpir_fixtures::{PortRange, fetch_http, wait_until};
use tpir_protocol::deployment::Deployment;
use tpir_protocol::edit::Operation;
use tpir_protocol::encode;
use tpir_protocol::replication::{HEAD_PATH, HeadReply, Position};
use tpir_replication::{LogSummary, SourceClient};
use tpir_server_runtime::{Node, NodeConfig};
use tpir_table::synthetic::generate_value;
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::fixture::{Fixture, create_client, spawn_node};

/// Takes effect at the replica's next start.
fn set_deployment(fixture: &mut Fixture, index: usize, deployment: &Deployment) {
    let path = fixture.get_data_directory(index).with_extension("toml");
    fs::write(&path, toml::to_string(deployment).unwrap()).unwrap();
    fixture.publisher_configs[index].node.deployment_file = path;
}

/// Returns a deployment whose publishers' addresses are those of proxies, which run until the rest is dropped.
fn start_proxies(fixture: &Fixture, limits: RateLimits) -> (Deployment, (Vec<Runtime>, PortRange)) {
    start_custom_proxies(fixture, move |listener, upstream| run_slow_link(listener, upstream, limits))
}

fn start_custom_proxies<F: Future<Output = io::Result<()>> + Send>(
    fixture: &Fixture,
    run_proxy: impl Fn(TcpListener, SocketAddr) -> F + Copy + Send + 'static,
) -> (Deployment, (Vec<Runtime>, PortRange)) {
    let (mut deployment, ports) = (fixture.deployment.clone(), PortRange::reserve());
    let start_proxy = |(index, address): (u16, &mut String)| {
        let (listen, upstream) = (ports.get_address(index), address.parse().unwrap());
        *address = listen.to_string();
        spawn_node(async move { Ok(run_proxy(bind_with_small_buffer(listen)?, upstream).await?) })
    };
    let proxies = (0..).zip(&mut deployment.publishers).map(start_proxy).collect();
    (deployment, (proxies, ports))
}

/// Puts 12 MB that do not compress.
fn put_large_request(fixture: &Fixture) -> u64 {
    let create_put = |index: u64| Operation::put(format!("large-{index}"), None, generate_value(index, 4000));
    fixture.apply_edits((0..3000).map(create_put).collect(), None).unwrap()
}

#[test]
fn an_entry_that_takes_over_thirty_seconds_to_replicate_is_committed() {
    let mut fixture = Fixture::create();
    let (deployment, _proxies) = start_proxies(&fixture, RateLimits { requests: Some(350_000), replies: None });
    (0..3).for_each(|index| set_deployment(&mut fixture, index, &deployment));
    let fixture = fixture.start_nodes();
    fixture.wait_until_all_joined();
    let started_at = Instant::now();
    put_large_request(&fixture);
    assert!(started_at.elapsed() > Duration::from_secs(30));
}

#[test]
fn an_empty_replica_copies_the_table_below_one_megabyte_per_second() {
    let mut fixture = Fixture::start();
    put_large_request(&fixture);
    let version = fixture.wait_until_all_joined();
    let follower = (fixture.wait_for_leader() + 1) % 3;
    let (deployment, _proxies) = start_proxies(&fixture, RateLimits { requests: None, replies: Some(300_000) });
    (0..7).for_each(|index| fixture.kill_mirror(index));
    fixture.erase_publisher(follower);
    set_deployment(&mut fixture, follower, &deployment);
    fixture.start_publisher(follower);
    fixture.wait_for_version(follower, version);
}

/// Delays each reply by 300 ms.
async fn run_distant_link(listener: TcpListener, upstream: SocketAddr) -> io::Result<()> {
    loop {
        let (mut client, _) = listener.accept().await?;
        tokio::spawn(async move {
            let mut server = TcpStream::connect(upstream).await?;
            let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
                (client.split(), server.split());
            let forward_replies = async {
                let mut buffer = vec![0; 1 << 20];
                while server_reader.peek(&mut [0]).await? > 0 {
                    tokio::time::sleep(Duration::from_millis(300)).await;
                    let byte_count = server_reader.read(&mut buffer).await?;
                    client_writer.write_all(&buffer[..byte_count]).await?;
                }
                client_writer.shutdown().await
            };
            tokio::try_join!(tokio::io::copy(&mut client_reader, &mut server_writer), forward_replies)
        });
    }
}

#[test]
fn a_distant_replica_stops_copying_under_steady_edits_once_it_can_follow_the_log() {
    let mut fixture = Fixture::create();
    fixture.publisher_configs.iter_mut().for_each(|config| config.raft = Default::default());
    let mut fixture = fixture.start_nodes();
    fixture.wait_until_all_joined();
    let follower = (fixture.wait_for_leader() + 1) % 3;
    fixture.kill_publisher(follower);
    (0..80).for_each(|index| _ = fixture.put_value("a", &index.to_string()));
    let (deployment, _proxies) = start_custom_proxies(&fixture, run_distant_link);
    set_deployment(&mut fixture, follower, &deployment);
    fixture.start_publisher(follower);
    let (address, mut ready_count) = (fixture.publisher_configs[follower].node.metrics_listen.unwrap(), 0);
    wait_until("the replica stays ready", || {
        fixture.put_value("a", "steady");
        let is_ready = fetch_http(address, "/readyz").is_some_and(|response| response.status() == 200);
        ready_count = if is_ready { ready_count + 1 } else { 0 };
        ready_count == 50
    });
}

/// Claims `position`, has an empty Raft log, and refuses every request for data.
async fn run_source_without_data(config: NodeConfig, position: Position, is_disk_intact: bool) -> anyhow::Result<()> {
    let mut head = HeadReply { position: Some(position), ..HeadReply::default() };
    head.status.is_disk_intact = is_disk_intact;
    let vote_bound = encode(&((None::<()>, None::<()>, false), LogSummary::default()));
    let router = Router::new().route(HEAD_PATH, post(encode(&head))).route("/v1/raft/floor", post(vote_bound));
    Node::start("source", &config).await?.serve(router).await
}

#[test]
fn an_empty_replica_turns_to_the_mirrors_when_every_replica_fails_to_deliver() {
    let mut fixture = Fixture::start();
    let version = fixture.wait_until_all_joined();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    (0..3).for_each(|index| fixture.erase_publisher(index));
    let position = Position { version, manifest_hash: [9; 32] };
    let _sources = [1, 2].map(|index| {
        spawn_node(run_source_without_data(fixture.publisher_configs[index].node.clone(), position, false))
    });
    fixture.start_publisher(0);
    fixture.wait_for_version(0, version);
}

#[test]
fn beside_intact_replicas_a_replica_takes_from_the_mirrors_only_a_version_that_its_log_names() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    fixture.kill_publisher(1);
    let version = fixture.put_value("a", "unknown to replica 1, like a forgery");
    fixture.wait_for_version(0, version);
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    [0, 2].into_iter().for_each(|index| fixture.kill_publisher(index));
    let position = Position { version, manifest_hash: [9; 32] };
    for index in [0, 1] {
        fs::remove_dir_all(fixture.get_data_directory(index).join("table-1")).unwrap();
        let configs = [1 - index, 2].map(|index| fixture.publisher_configs[index].node.clone());
        let _sources = configs.map(|config| spawn_node(run_source_without_data(config, position, true)));
        fixture.start_publisher(index);
        if index == 0 {
            fixture.wait_for_version(0, version);
        } else {
            std::thread::sleep(Duration::from_secs(5));
            assert_eq!(fixture.get_status(1).unwrap().version, None);
        }
        fixture.kill_publisher(index);
    }
}

/// Sends each replica a receipt for the head that it had 6 s ago.
async fn run_late_mirror(config: NodeConfig) -> anyhow::Result<()> {
    const DELAY: Duration = Duration::from_secs(6);
    let node = Node::start("mirror", &config).await?;
    for address in &node.deployment().publishers {
        let source = SourceClient::new(node.create_owner_client(address));
        tokio::spawn(async move {
            let (mut heads, mut stored) = (VecDeque::<(Instant, _)>::new(), None);
            loop {
                if let Ok(reply) = source.poll_head(stored, u64::MAX, false).await {
                    heads.push_back((Instant::now(), reply.position));
                }
                while let Some((_, position)) = heads.pop_front_if(|(seen_at, _)| seen_at.elapsed() > DELAY) {
                    stored = position;
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }
    node.serve(Router::new().route(HEAD_PATH, post(encode(&HeadReply::default())))).await
}

#[test]
fn edits_resume_after_a_failover_although_the_fifth_mirror_takes_six_seconds() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    (4..7).for_each(|index| fixture.kill_mirror(index));
    let _late_mirror = spawn_node(run_late_mirror(fixture.mirror_configs[4].node.clone()));
    fixture.put_value("a", "1");
    fixture.kill_publisher(fixture.wait_for_leader());
    fixture.put_value("a", "2");
}

#[test]
fn a_leader_that_cannot_connect_to_three_mirrors_transfers_leadership() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let (mut deployment, unused_ports) = (fixture.deployment.clone(), PortRange::reserve());
    for operator in &mut deployment.operators[..3] {
        operator.mirror_address = unused_ports.get_address(0).to_string();
    }
    (0..3).for_each(|index| fixture.kill_publisher(index));
    set_deployment(&mut fixture, 0, &deployment);
    // Replica 0 campaigns first.
    (1..3).for_each(|index| fixture.publisher_configs[index].raft.leader_lease_ms = 5000);
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.put_value("a", "1");
    assert_ne!(fixture.wait_for_leader(), 0);
}

/// Until then, it would order the mirrors to discard the drafts of the others' leader.
#[test]
fn a_leader_that_no_replica_answers_ends_its_session() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    [1, 2].into_iter().for_each(|offset| fixture.kill_publisher((leader + offset) % 3));
    fixture.assert_unacknowledged("a", 1);
    wait_until("the session ends", || !fixture.get_status(leader).unwrap().is_leader);
}

/// Closes each connection once the client has sent 1 MB, so that heartbeats arrive and a large entry never does.
async fn run_truncating_proxy(listener: TcpListener, upstream: SocketAddr) -> io::Result<()> {
    loop {
        let (mut client, _) = listener.accept().await?;
        tokio::spawn(async move {
            let (reader, writer) = client.split();
            let mut truncated_client = tokio::io::join(reader.take(1_000_000), writer);
            tokio::io::copy_bidirectional(&mut truncated_client, &mut TcpStream::connect(upstream).await?).await
        });
    }
}

#[test]
fn a_leader_whose_entries_do_not_arrive_transfers_leadership() {
    let mut fixture = Fixture::create();
    let (deployment, _proxies) = start_custom_proxies(&fixture, run_truncating_proxy);
    set_deployment(&mut fixture, 0, &deployment);
    (1..3).for_each(|index| fixture.publisher_configs[index].raft.leader_lease_ms = 5000);
    let fixture = fixture.start_nodes();
    fixture.wait_until_all_joined();
    assert_eq!(fixture.wait_for_leader(), 0);
    put_large_request(&fixture);
    assert_ne!(fixture.wait_for_leader(), 0);
}

#[test]
fn two_replicas_whose_entries_reach_only_each_other_yield_to_the_majority() {
    let mut fixture = Fixture::create_with_replica_count(5);
    let (mut deployment, _proxies) = start_custom_proxies(&fixture, run_truncating_proxy);
    deployment.publishers[3..].clone_from_slice(&fixture.deployment.publishers[3..]);
    (3..5).for_each(|index| set_deployment(&mut fixture, index, &deployment));
    (0..3).for_each(|index| fixture.publisher_configs[index].raft.leader_lease_ms = 5000);
    let fixture = fixture.start_nodes();
    fixture.wait_until_all_joined();
    put_large_request(&fixture);
    assert!(fixture.wait_for_leader() < 3);
}

#[test]
fn a_reduced_group_signs_nothing_while_the_mirrors_list_a_majority_outside_it() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let (mut new_deployment, mut remainder) = (fixture.deployment.clone(), fixture.deployment.clone());
    remainder.publishers = new_deployment.publishers.split_off(1);
    let [new_client, former_client] =
        [&new_deployment, &remainder].map(|deployment| create_client(deployment, &fixture.token));
    fixture.kill_publisher(0);
    fixture.put_value("before", "1");
    fs::remove_file(fixture.get_data_directory(0).join("raft.redb")).unwrap();
    set_deployment(&mut fixture, 0, &new_deployment);
    fixture.start_publisher(0);
    wait_until("the new group has a leader", || fixture.get_status(0).is_some_and(|status| status.is_leader));
    fixture.client = new_client.clone();
    fixture.assert_unacknowledged("early", 3);
    fixture.client = former_client;
    fixture.put_value("during", "1");
    let mut export = fixture.run_request(new_client.export_records()).unwrap();
    assert!(std::iter::from_fn(|| fixture.run_request(export.next()).unwrap()).any(|record| record.key == "during"));

    (1..3).for_each(|index| fixture.kill_publisher(index));
    fixture.client = new_client;
    fixture.assert_unacknowledged("early", 8);
    fixture.restart_mirrors(&new_deployment);
    fixture.put_value("after", "1");
    assert!(["before", "during", "after"].iter().all(|key| fixture.read_value(key).is_some()));
}

#[test]
fn a_single_replica_acknowledges_edits_while_the_mirrors_list_two_more() {
    let mut fixture = Fixture::create_with_replica_count(1).start_nodes();
    fixture.put_value("before", "1");
    let (mut deployment, ports) = (fixture.deployment.clone(), PortRange::reserve());
    deployment.publishers.extend([0, 1].map(|index| ports.get_address(index).to_string()));
    fixture.restart_mirrors(&deployment);
    fixture.put_value("after", "1");
}

#[test]
fn a_group_that_replaces_most_replicas_acknowledges_nothing_beside_the_former_one() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let version = fixture.put_value("before", "1");
    // A follower leaves without causing an epoch, so it has the mirrors' version and could count their receipts.
    let follower = (fixture.wait_for_leader() + 1) % 3;
    fixture.wait_for_version(follower, version);
    fixture.kill_publisher(follower);
    fs::remove_file(fixture.get_data_directory(follower).join("raft.redb")).unwrap();
    let (mut new_deployment, ports) = (fixture.deployment.clone(), PortRange::reserve());
    let removed_indices = [1, 2].map(|offset| (follower + offset) % 3);
    for index in removed_indices {
        let mut config = fixture.publisher_configs[index].clone();
        (config.node.listen, config.node.metrics_listen) = (ports.get_address(index as u16), None);
        new_deployment.publishers[index] = config.node.listen.to_string();
        config.data_directory.set_file_name(format!("new-publisher-{index}"));
        fs::create_dir(&config.data_directory).unwrap();
        fixture.add_publisher(config);
    }
    for index in [follower, 3, 4] {
        set_deployment(&mut fixture, index, &new_deployment);
        fixture.start_publisher(index);
    }
    wait_until("the new group has formed", || fixture.get_status(follower).is_some_and(|status| status.is_ready));
    fixture.client = create_client(&new_deployment, &fixture.token);
    fixture.assert_unacknowledged("early", 10);
    assert!(!fixture.get_status(follower).unwrap().has_receipt_quorum());

    removed_indices.into_iter().for_each(|index| fixture.kill_publisher(index));
    fixture.restart_mirrors(&new_deployment);
    fixture.put_value("after", "1");
    assert_eq!(fixture.read_value("before").unwrap(), "1");
}

#[test]
fn a_new_group_acknowledges_its_first_edit_after_the_marks_are_complete() {
    let (mut leaderless_at, fixture) = (Instant::now(), Fixture::start());
    wait_until("there is a leader", || {
        let polled_at = Instant::now();
        let statuses = Option::<Vec<_>>::from_iter((0..3).map(|index| fixture.get_status(index)));
        let Some(statuses) = statuses else { return false };
        let has_leader = statuses.iter().any(|status| status.is_leader || status.version > Some(1));
        leaderless_at = if has_leader { leaderless_at } else { polled_at };
        has_leader
    });
    fixture.put_value("first", "1");
    // On a busy host, the leader may stop waiting.
    let has_timed_out = leaderless_at.elapsed() >= Duration::from_secs(3);
    let tls = TlsClientConfig::new(&fixture.deployment.owner_ca_certificate_pem, Some(&fixture.load_owner_identity()))
        .unwrap();
    for address in &fixture.deployment.publishers {
        let reply = fixture.runtime.block_on(SourceClient::new(HttpClient::new(address, &tls)).get_head()).unwrap();
        assert!(reply.status.is_disk_intact || has_timed_out, "{address}");
    }
}

#[test]
fn an_export_works_after_a_failover_while_three_mirrors_are_unreachable() {
    let mut fixture = Fixture::start();
    let version = fixture.wait_until_all_joined();
    (3..7).for_each(|index| fixture.wait_for_mirror(index, version));
    let leader = fixture.wait_for_leader();
    (0..3).for_each(|index| fixture.kill_mirror(index));
    fixture.kill_publisher(leader);
    fixture.start_publisher(leader);
    let mut records = fixture.run_request(fixture.client.export_records()).unwrap();
    let record_count = std::iter::from_fn(|| fixture.run_request(records.next()).unwrap()).count();
    assert_eq!(record_count, crate::fixture::RECORD_COUNT + 1);
    fixture.assert_unacknowledged("a", 1);
}
