//! A relay offers a root document and sealing keys under which five operators can answer.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tpir_client::{Client, ClientConfig, RefusalReason};
use tpir_deploy::Role;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::decode;
use tpir_protocol::relay::{MAX_VIEW_REPLY_BYTES, VIEW_PATH, View, ViewReply};
use tpir_protocol::root::RootUpdate;
use tpir_transport::browser::RelayTls;

use crate::fixture::{Fixture, get_metrics_address};
use crate::keys::{load_deployment, wait_for_root_serial};
use crate::rival_roots::exchange_root;

const KEY: &str = "asthma";

/// Returns a cluster with one relay, and the version of the record [`KEY`].
fn start_cluster(options: &str) -> (Fixture, u64) {
    let fixture = Fixture::with_synthetic_cluster(&format!("--relays 1 {options}"));
    let version = fixture.put_value(KEY, b"inhaler");
    wait_for_view(&fixture, "every operator serves the record", |view| {
        let first = view.candidates.first();
        first.is_some_and(|first| first.manifest.get_claimed_version() >= version && first.operators.len() == 7)
    });
    (fixture, version)
}

fn wait_for_view(fixture: &Fixture, description: &str, condition: impl Fn(&View) -> bool) {
    let (runtime, url) = (Runtime::new().unwrap(), &fixture.load_client_config().relay_urls[0]);
    wait_until(description, || {
        let client = RelayTls::new(None).unwrap().create_client(url, Default::default()).unwrap();
        let bytes = runtime.block_on(client.get(VIEW_PATH, MAX_VIEW_REPLY_BYTES));
        bytes.is_ok_and(|bytes| condition(&decode::<ViewReply>(&bytes).unwrap().view))
    });
}

fn wait_for_offered_root(fixture: &Fixture, serial: u64, operator_ids: &[u8]) {
    wait_for_view(fixture, &format!("operators {operator_ids:?} serve under root document {serial}"), |view| {
        let announcers =
            (1..).zip(&view.announcements).filter_map(|(id, announcement)| announcement.as_ref().map(|_| id));
        view.root_serial == serial
            && announcers.eq(operator_ids.iter().copied())
            && view.candidates.first().is_some_and(|first| first.operators.len() == operator_ids.len())
    });
}

/// A new reader without the fallback must get [`KEY`]. Only the refusals of a busy host are retried.
fn assert_lookup_succeeds(fixture: &Fixture, min_version: u64) {
    let runtime = Runtime::new().unwrap();
    let (_guard, config) =
        (runtime.enter(), ClientConfig { direct_fallback: Some(false), ..fixture.load_client_config() });
    wait_until("the relay admits a lookup", || {
        match runtime.block_on(Client::new(&config).unwrap().get_with_min_version(KEY, min_version)) {
            Ok(outcome) => outcome.record().is_some(),
            Err(refusal) if matches!(refusal.reason, RefusalReason::Overloaded | RefusalReason::DecodingTimedOut) => {
                false
            }
            Err(refusal) => panic!("the lookup is refused: {refusal}"),
        }
    });
}

fn get_root_serial(fixture: &Fixture, name: &str) -> Option<f64> {
    fetch_metric(get_metrics_address(&fixture.find_process(name)), "tpir_root_serial")
}

fn restart_with_owners_file(fixture: &Fixture, name: &str) {
    fixture.stop_processes(Signal::KILL, |process| process.name == name);
    fixture.write_file(&format!("{name}/deployment.toml"), fixture.read_file("keys/owner/deployment.toml"));
    fixture.start_cluster("");
}

#[test]
fn a_relay_keeps_the_previous_root_document_until_five_operators_announce_the_new_one() {
    let (fixture, version) = start_cluster("");
    // Their scan servers keep their leases and their announcements.
    fixture.stop_processes(Signal::KILL, |process| {
        process.role == Role::Mirror && process.operator.is_some_and(|id| id.get() > 3)
    });
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    fixture.create_command("owner publish --keys keys/owner").output().unwrap();
    for name in ["mirror-1", "mirror-2", "mirror-3", "relay-0"] {
        wait_until("the node has the document", || get_root_serial(&fixture, name) == Some(2.0));
    }
    // The scan servers fetch the new keys within 250 ms.
    sleep(Duration::from_secs(1));
    assert_lookup_succeeds(&fixture, version);
    wait_for_offered_root(&fixture, 1, &[1, 2, 3, 4, 5, 6, 7]);
    fixture.start_cluster("");
    wait_for_offered_root(&fixture, 2, &[1, 2, 3, 4, 5, 6, 7]);
    assert_lookup_succeeds(&fixture, version);
}

#[test]
fn a_relay_that_starts_with_an_unpublished_revocation_offers_the_previous_document_without_the_revoked_mirror() {
    let (fixture, version) = start_cluster("");
    fixture.run_command("owner revoke-certificate --keys keys/owner mirror-4/node.crt");
    restart_with_owners_file(&fixture, "relay-0");
    wait_for_offered_root(&fixture, 1, &[1, 2, 3, 5, 6, 7]);
    assert_lookup_succeeds(&fixture, version);
}

#[test]
fn a_scan_server_passes_a_root_document_to_its_mirror_unless_it_is_an_unpublished_retirement() {
    let (fixture, _) = start_cluster("");
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    restart_with_owners_file(&fixture, "scan-3-r0-s0");
    wait_for_root_serial(&fixture, 2);

    fixture.stop_processes(Signal::KILL, |process| process.role == Role::Publisher);
    for publisher in fixture.list_processes().iter().filter(|process| process.role == Role::Publisher) {
        std::fs::copy(fixture.get_path("keys/owner/signing.key"), publisher.directory.join("signing.key")).unwrap();
    }
    fixture.start_cluster("");
    let version = fixture.put_value(KEY, b"spacer");
    fixture.get_value(KEY, version);
    fixture.run_command("owner retire-signing-keys --keys keys/owner");
    restart_with_owners_file(&fixture, "scan-3-r0-s0");
    wait_until("the relay has the retirement", || get_root_serial(&fixture, "relay-0") == Some(3.0));
    // The scan server compares the documents once a second.
    sleep(Duration::from_millis(2500));
    assert_lookup_succeeds(&fixture, version);
    assert_eq!(get_root_serial(&fixture, "mirror-3"), Some(2.0));

    // A publication that reaches one scan server, and no mirror.
    let deployment = load_deployment(&fixture);
    let update = RootUpdate { chain: deployment.root_chain, operators: deployment.operators };
    assert!(exchange_root(&fixture, "scan-5-r0-s0", Some(update)).is_some());
    wait_for_offered_root(&fixture, 3, &[1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn a_relay_offers_the_key_of_the_current_replica_and_not_that_of_two_stale_ones() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 10x10 --relays 1 --replicas 3 --no-start"));
    let (proxy_runtime, proxy_address) = (Runtime::new().unwrap(), fixture.ports.get_address(100));
    let listener = proxy_runtime.block_on(TcpListener::bind(proxy_address)).unwrap();
    let mirror_address = fixture.find_process("mirror-1").load_config().unwrap().get_node_config().listen;
    proxy_runtime.spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(mirror_address).await?).await
            });
        }
    });
    for path in [0, 1].map(|index| format!("scan-1-r{index}-s0/config.toml")) {
        let mut config: tpir_scan::Config = toml::from_str(&fixture.read_file(&path)).unwrap();
        config.scan.mirror_address = Some(proxy_address.to_string());
        fixture.write_file(&path, toml::to_string(&config).unwrap());
    }
    fixture.start_cluster("");
    fixture.wait_for_relays(7);

    drop(proxy_runtime);
    fixture.stop_processes(Signal::KILL, |process| ["mirror-1", "scan-1-r2-s0"].contains(&&*process.name));
    let _children = [fixture.spawn_node("mirror", "mirror-1"), fixture.spawn_node("scan", "scan-1-r2-s0")];
    let version = fixture.put_value(KEY, b"inhaler");
    fixture.kill_operators(&[6, 7]);
    wait_for_view(&fixture, "five operators serve the edit", |view| {
        view.candidates.first().is_some_and(|first| first.manifest.get_claimed_version() >= version)
            && view.announcements[5..] == [None, None]
    });
    assert_lookup_succeeds(&fixture, version);
}
