//! Nodes that start with a deployment file from before a root rotation, while the former key's holder has a rival document.

use std::fs;
use std::net::TcpStream;

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::files::copy_directory;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::deployment::Deployment;
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootReply, RootRequest, RootUpdate};
use tpir_protocol::{decode, encode};
use tpir_table::Hash;
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::fixture::{Fixture, get_metrics_address};
use crate::keys::{load_deployment, wait_for_root_serial};

/// Returns a cluster whose nodes have adopted a root rotation, and a rival rotation. That is also in the directory `thief`.
fn rotate_stolen_root_key() -> (Fixture, RootUpdate) {
    let fixture = Fixture::with_synthetic_cluster("");
    copy_directory(&fixture.get_path("keys/owner"), &fixture.get_path("thief"));
    fixture.run_command("owner rotate-root-key --keys thief --new-root-key thief/new.key");
    fixture.run_command("owner rotate-root-key --keys keys/owner --new-root-key new.key");
    fixture.run_command("owner publish --keys keys/owner");
    wait_for_root_serial(&fixture, 2);
    let rival: Deployment = tpir_files::load_toml(&fixture.get_path("thief/deployment.toml")).unwrap();
    (fixture, RootUpdate { chain: rival.root_chain, operators: rival.operators })
}

/// Offers `update` to the node `name`. Returns the hash of its document, or `None` if it refuses the request.
pub fn exchange_root(fixture: &Fixture, name: &str, update: Option<RootUpdate>) -> Option<Hash> {
    let address = fixture.find_process(name).load_config().unwrap().get_node_config().listen;
    wait_until("the node listens", || TcpStream::connect(address).is_ok());
    let tls = TlsClientConfig::new(&fixture.read_file(&format!("{name}/ca.crt")), None).unwrap();
    let body = encode(&RootRequest { serial: 0, update }).into();
    let request =
        async { HttpClient::new(address.to_string(), &tls).post(ROOT_PATH, body, MAX_ROOT_MESSAGE_BYTES).await };
    let reply = tokio::runtime::Runtime::new().unwrap().block_on(request).ok()?;
    Some(decode::<RootReply>(&reply).unwrap().document_hash)
}

#[track_caller]
fn wait_for_owners_document(fixture: &Fixture, name: &str) {
    let expected_hash = load_deployment(fixture).verify_root().unwrap().compute_hash();
    wait_until(&format!("{name} has the owner's document"), || {
        exchange_root(fixture, name, None) == Some(expected_hash)
    });
}

#[test]
fn a_relay_and_a_rebuilt_mirror_adopt_no_anonymous_offer_before_they_have_reached_the_others() {
    let (fixture, rival) = rotate_stolen_root_key();
    fixture.stop_processes(Signal::KILL, |_| true);
    fs::remove_file(fixture.get_path("mirror-1/data.high-water-mark.root")).unwrap();
    let nodes = [("relay", "relay-0"), ("mirror", "mirror-1")];
    let _children = nodes.map(|(role, name)| fixture.spawn_node(role, name));
    for (_, name) in nodes {
        assert_eq!(exchange_root(&fixture, name, Some(rival.clone())), None, "{name}");
    }
    let _others = [2, 3, 4].map(|id| {
        [("mirror", format!("mirror-{id}")), ("scan", format!("scan-{id}-r0-s0"))]
            .map(|(role, name)| fixture.spawn_node(role, &name))
    });
    nodes.iter().for_each(|(_, name)| wait_for_owners_document(&fixture, name));
}

#[test]
fn a_relay_whose_first_links_have_a_rival_document_follows_the_other_operators() {
    let (fixture, _) = rotate_stolen_root_key();
    fixture.stop_processes(Signal::KILL, |process| matches!(process.role, Role::Scan | Role::Relay));
    let _relay = fixture.spawn_node("relay", "relay-0");
    let start_scan_server = |id: u8| fixture.spawn_node("scan", &format!("scan-{id}-r0-s0"));
    let _liars = [6, 7].map(|id| {
        let name = format!("scan-{id}-r0-s0");
        fs::remove_file(fixture.get_path(&format!("{name}/deployment.root"))).unwrap();
        fixture.write_file(&format!("{name}/deployment.toml"), fixture.read_file("thief/deployment.toml"));
        let (child, address) = (start_scan_server(id), get_metrics_address(&fixture.find_process(&name)));
        wait_until("the relay links to the liar", || fetch_metric(address, "tpir_scan_relay_links") == Some(1.0));
        child
    });
    let _honest_servers = [1, 2, 3, 4, 5].map(start_scan_server);
    wait_for_owners_document(&fixture, "relay-0");
    fixture.write_file("new.toml", format!("direct_fallback = false\n{}", fixture.read_file("keys/owner/client.toml")));
    let mut lookup = fixture.create_command("get key-0 --config new.toml");
    wait_until("the relay serves a lookup", || lookup.output().unwrap().status.success());
}
