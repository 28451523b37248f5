//! Replicas whose address changes, and addresses that lead to the wrong process.

use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tpir_fixtures::{PortRange, wait_until};
use tpir_protocol::deployment::Deployment;
use tpir_protocol::edit::EditRequest;

use crate::fixture::{Fixture, create_client, create_put, spawn_node};

/// Long enough for every node to connect to the wrong process.
const STALE_DURATION: Duration = Duration::from_secs(3);

/// A TCP proxy for each replica. Like a name, a proxy's target applies only to new connections.
struct Proxies {
    deployment: Deployment,
    targets: Arc<Mutex<Vec<SocketAddr>>>,
    ports: PortRange,
    _runtimes: Vec<Runtime>,
}

impl Proxies {
    fn start(fixture: &Fixture) -> Self {
        let targets = Arc::new(Mutex::new(Vec::from_iter(fixture.publisher_configs.iter().map(|c| c.node.listen))));
        let (mut deployment, ports) = (fixture.deployment.clone(), PortRange::reserve());
        let start_proxy = |(index, address): (u16, &mut String)| {
            let (listen, targets) = (ports.get_address(index), targets.clone());
            *address = listen.to_string();
            spawn_node(async move {
                let listener = TcpListener::bind(listen).await?;
                loop {
                    let mut client = listener.accept().await?.0;
                    let target = targets.lock()[index as usize];
                    tokio::spawn(async move {
                        tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(target).await?).await
                    });
                }
            })
        };
        let _runtimes = (0..).zip(&mut deployment.publishers).map(start_proxy).collect();
        Self { deployment, targets, ports, _runtimes }
    }
}

/// Replaces the file that all nodes share, unless they have been given their own.
fn write_deployment(fixture: &Fixture, deployment: &Deployment) {
    fs::write(&fixture.publisher_configs[0].node.deployment_file, toml::to_string(deployment).unwrap()).unwrap();
}

/// Gives replica 2 the address `listen` in the deployment file, and restarts no node.
fn configure_move(fixture: &mut Fixture, listen: SocketAddr) {
    fixture.publisher_configs[2].node.listen = listen;
    fixture.deployment.publishers[2] = listen.to_string();
    write_deployment(fixture, &fixture.deployment);
}

#[test]
fn a_moved_replica_joins_at_once_and_the_group_survives_the_crash_of_one_that_has_not_restarted() {
    for do_mirrors_restart_first in [false, true] {
        let (mut fixture, ports) = (Fixture::start(), PortRange::reserve());
        fixture.wait_until_all_joined();
        configure_move(&mut fixture, ports.get_address(0));
        if do_mirrors_restart_first {
            fixture.restart_mirrors(&fixture.deployment.clone());
        }
        fixture.put_value("before", "the files alone change nothing");
        fixture.client = create_client(&fixture.deployment, &fixture.token);
        fixture.kill_publisher(2);
        fixture.start_publisher(2);
        fixture.wait_until_ready(2);
        fixture.kill_publisher(1);
        let version = fixture.put_value("after", "1");
        fixture.wait_for_version(2, version);
    }
}

#[test]
fn edits_continue_after_most_replicas_have_moved_and_no_mirror_has_restarted() {
    let (mut fixture, ports) = (Fixture::start(), PortRange::reserve());
    fixture.wait_until_all_joined();
    for index in [2, 1] {
        let listen = ports.get_address(index as u16);
        fixture.publisher_configs[index].node.listen = listen;
        fixture.deployment.publishers[index] = listen.to_string();
        write_deployment(&fixture, &fixture.deployment);
        fixture.client = create_client(&fixture.deployment, &fixture.token);
        fixture.kill_publisher(index);
        fixture.start_publisher(index);
        fixture.wait_until_ready(index);
        fixture.put_value("moved", &index.to_string());
    }
}

#[test]
fn a_process_at_an_address_that_the_others_do_not_list_never_joins() {
    let (mut fixture, ports) = (Fixture::start(), PortRange::reserve());
    fixture.wait_until_all_joined();
    fixture.erase_publisher(2);
    let own_file = fixture.get_data_directory(2).with_extension("toml");
    fixture.deployment.publishers[2] = ports.get_address(0).to_string();
    fs::write(&own_file, toml::to_string(&fixture.deployment).unwrap()).unwrap();
    let node = &mut fixture.publisher_configs[2].node;
    (node.listen, node.deployment_file) = (ports.get_address(0), own_file);
    fixture.start_publisher(2);
    sleep(STALE_DURATION);
    wait_until("the process listens", || fixture.get_status(2).is_some());
    assert_eq!(fixture.get_status(2).unwrap().term, 0);
}

#[test]
fn edits_resume_after_proxies_have_led_to_the_wrong_replicas() {
    let fixture = Fixture::create();
    let proxies = Proxies::start(&fixture);
    write_deployment(&fixture, &proxies.deployment);
    proxies.targets.lock().swap(1, 2);
    let fixture = fixture.start_nodes();
    sleep(STALE_DURATION);
    proxies.targets.lock().swap(1, 2);
    fixture.wait_until_all_joined();
}

#[test]
fn an_editor_finds_the_leader_after_proxies_have_led_to_a_follower() {
    let fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let proxies = Proxies::start(&fixture);
    let follower_address = fixture.publisher_configs[(fixture.wait_for_leader() + 1) % 3].node.listen;
    let correct_targets = std::mem::replace(&mut *proxies.targets.lock(), vec![follower_address; 3]);
    let client = create_client(&proxies.deployment, &fixture.token);
    let request = EditRequest { operations: vec![create_put("a", "1")] };
    let edit = fixture.runtime.spawn(async move { client.apply_edits(&request, None).await });
    sleep(STALE_DURATION);
    *proxies.targets.lock() = correct_targets;
    fixture.runtime.block_on(edit).unwrap().unwrap();
}

/// Otherwise each of the two processes could form a majority with one other replica.
#[test]
fn a_replaced_process_that_keeps_running_completes_no_majority() {
    let fixture = Fixture::create();
    let proxies = Proxies::start(&fixture);
    write_deployment(&fixture, &proxies.deployment);
    let mut fixture = fixture.start_nodes();
    fixture.wait_until_all_joined();
    let leader_index = fixture.wait_for_leader();
    let (replaced_index, other_index) = ((leader_index + 1) % 3, (leader_index + 2) % 3);
    let mut config = fixture.publisher_configs[replaced_index].clone();
    let old_address = config.node.listen;
    (config.node.listen, config.node.metrics_listen) = (proxies.ports.get_address(3), None);
    config.data_directory.set_extension("replacement");
    tpir_publisher::initialize_data_directory(&config).unwrap();
    proxies.targets.lock()[replaced_index] = config.node.listen;
    fixture.deployment.publishers.push(config.node.listen.to_string());
    fixture.add_publisher(config);
    fixture.start_publisher(3);
    wait_until("the replacement has joined", || fixture.get_status(3).is_some_and(|status| status.term > 0));
    fixture.kill_publisher(3);
    fixture.kill_publisher(other_index);
    proxies.targets.lock()[replaced_index] = old_address;
    fixture.assert_unacknowledged("a", 5);
}
