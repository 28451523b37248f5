//! What the owner has published holds in every command, and after a restart.

use std::fs;

use bytes::Bytes;
use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::files::copy_directory;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::advice::ADVICE_HEADER;
use tpir_protocol::deployment::{EditorConfig, OperatorDescriptor};
use tpir_protocol::lookup::HEAD_PATH;
use tpir_transport::{
    HttpClient, Identity, IdentityFiles, NetError, TlsClientConfig, hash_certificate_key, load_certificate,
};

use crate::fixture::{Fixture, get_metrics_address};
use crate::keys::{load_deployment, wait_for_root_serial};

const SCAN_SERVER: &str = "scan-1-r0-s0";

/// Copies the configuration and keys of the node directory `name` to `copy_name`.
fn copy_node_directory(fixture: &Fixture, name: &str, copy_name: &str) {
    fs::create_dir(fixture.get_path(copy_name)).unwrap();
    for file_name in ["config.toml", "deployment.toml", "node.crt", "node.key"] {
        fixture.write_file(&format!("{copy_name}/{file_name}"), fixture.read_file(&format!("{name}/{file_name}")));
    }
}

/// Leaves the old certificate and key of publisher 0 in `leaked`.
fn renew_and_revoke_publisher(fixture: &Fixture, renewal_count: usize) {
    copy_node_directory(fixture, "publisher-0", "leaked");
    for _ in 0..renewal_count {
        fixture.run_command("node renew --dir publisher-0 --keys keys/owner");
    }
    fixture.find_process("publisher-0").send_signal(Signal::HUP).unwrap();
    fixture.run_command("owner revoke-certificate --keys keys/owner publisher-0/previous.crt");
    fixture.run_command("owner publish --keys keys/owner");
}

/// Starts the scan server of operator 1, and returns the advice in its first reply and the serial of its root document.
fn fetch_advice_after_start(fixture: &Fixture) -> (String, Option<f64>) {
    let _child = fixture.spawn_node("scan", SCAN_SERVER);
    let operator = &load_deployment(fixture).operators[0];
    wait_until("the scan server listens", || std::net::TcpStream::connect(&operator.endpoints[0]).is_ok());
    let serial = fetch_metric(get_metrics_address(&fixture.find_process(SCAN_SERVER)), "tpir_root_serial");
    (fetch_advice(operator), serial)
}

pub fn fetch_advice(operator: &OperatorDescriptor) -> String {
    let tls = TlsClientConfig::new(&operator.ca_certificate_pem, None).unwrap();
    let client = HttpClient::new(&operator.endpoints[0], &tls);
    let request = axum::http::Request::post(HEAD_PATH).body(Bytes::new()).unwrap();
    let reply = tokio::runtime::Runtime::new().unwrap().block_on(client.send(request)).unwrap();
    reply.headers()[ADVICE_HEADER].to_str().unwrap().into()
}

#[test]
fn owner_commands_use_a_published_revocation_that_their_deployment_file_lacks() {
    let fixture = Fixture::with_synthetic_cluster("");
    copy_node_directory(&fixture, "publisher-1", "laptop");
    renew_and_revoke_publisher(&fixture, 2);
    wait_for_root_serial(&fixture, 2);
    fixture.run_command("editor add cms --output cms.toml --config laptop/config.toml");
    let editor_config: EditorConfig = tpir_files::load_toml(&fixture.get_path("cms.toml")).unwrap();
    let leaked_key = hash_certificate_key(&load_certificate(&fixture.get_path("leaked/node.crt")).unwrap()).unwrap();
    assert!(editor_config.revoked_node_keys.iter().any(|key| key.0 == leaked_key));

    // Only the holder of the leaked key replies now, and it withholds the revocation.
    fixture.stop_processes(Signal::KILL, |_| true);
    fixture.write_file("leaked/signing.key", fixture.read_file("publisher-0/signing.key"));
    copy_directory(&fixture.get_path("publisher-0/data"), &fixture.get_path("leaked/data"));
    let _thief = fixture.spawn_node("publisher", "leaked");
    let address = &load_deployment(&fixture).publishers[0];
    wait_until("the thief listens", || std::net::TcpStream::connect(address).is_ok());
    for directory in ["laptop", "publisher-1"] {
        let command = format!("table recover --config {directory}/config.toml");
        fixture.assert_usage_error(&command, "no publisher replica has replied");
    }
}

#[test]
fn a_restarted_scan_server_keeps_revocations_and_the_suspension_while_every_other_node_is_down() {
    let fixture = Fixture::with_synthetic_cluster("");
    renew_and_revoke_publisher(&fixture, 1);
    fixture.run_command("owner suspend 6 --config publisher-1/config.toml");
    fixture.stop_processes(Signal::KILL, |_| true);
    let (advice, serial) = fetch_advice_after_start(&fixture);
    assert!(advice.contains("suspect=6") && serial == Some(2.0), "{advice}, serial {serial:?}");
}

#[test]
fn a_scan_server_ignores_the_stored_root_document_of_another_table() {
    let previous = Fixture::with_synthetic_cluster("");
    renew_and_revoke_publisher(&previous, 1);
    let path = format!("{SCAN_SERVER}/deployment.root");
    let stored_bytes = std::fs::read(previous.get_path(&path)).unwrap();
    drop(previous);
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 10x10 --no-start"));
    fixture.write_file(&path, stored_bytes);
    assert_eq!(fetch_advice_after_start(&fixture).1, Some(1.0));
}

#[test]
fn a_scan_server_learns_a_revocation_that_it_missed_while_its_mirror_is_down() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.kill_operators(&[1]);
    renew_and_revoke_publisher(&fixture, 1);
    let _child = fixture.spawn_node("scan", SCAN_SERVER);
    let address = get_metrics_address(&fixture.find_process(SCAN_SERVER));
    wait_until("the scan server has the document", || fetch_metric(address, "tpir_root_serial") == Some(2.0));
}

#[test]
fn scan_servers_follow_their_mirror_to_a_published_address() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.stop_processes(Signal::TERM, |process| {
        process.role == Role::Mirror && process.operator.is_some_and(|id| id.get() == 1)
    });
    let old_address = format!("\"{}\"", load_deployment(&fixture).operators[0].mirror_address);
    for path in ["keys/operator-1/descriptor.toml", "mirror-1/config.toml"] {
        let new_address = format!("\"{}\"", fixture.ports.get_address(100));
        fixture.write_file(path, fixture.read_file(path).replace(&old_address, &new_address));
    }
    fixture.start_cluster("");
    fixture.run_command("owner update --keys keys/owner keys/operator-1/descriptor.toml");
    fixture.run_command("owner publish --keys keys/owner");
    let version = fixture.put_value("moved", b"value") as f64;
    let address = get_metrics_address(&fixture.find_process(SCAN_SERVER));
    wait_until("the scan server has the edit", || fetch_metric(address, "tpir_scan_version") >= Some(version));
}

#[test]
fn repeating_an_interrupted_revocation_completes_its_files() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 10x10 --no-start"));
    let command = "owner revoke-certificate --keys keys/owner publisher-0/node.crt";
    let paths = ["keys/owner/client.toml", "keys/owner/editor.toml"];
    let read_files = || paths.map(|path| fixture.read_file(path));
    let old_files = read_files();
    fixture.run_command(command);
    let expected = read_files();
    assert_ne!(old_files[1], expected[1]);
    paths.iter().zip(old_files).for_each(|(path, text)| fixture.write_file(path, text));
    fixture.assert_usage_error(command, "is revoked already");
    assert_eq!(read_files(), expected);
}

#[test]
fn repeating_an_interrupted_root_rotation_completes_the_client_file() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 10x10 --no-start"));
    let (command, path) = ("owner rotate-root-key --keys keys/owner --new-root-key new.key", "keys/owner/client.toml");
    let old_file = fixture.read_file(path);
    fixture.run_command(command);
    let expected = fixture.read_file(path);
    assert_ne!(old_file, expected);
    fixture.write_file(path, old_file);
    fixture.assert_usage_error(command, "is not the current root key");
    assert_eq!(fixture.read_file(path), expected);
}

#[test]
fn a_mirror_applies_a_revocation_that_it_cannot_store() {
    let fixture = Fixture::with_synthetic_cluster("");
    let mark_file = fixture.get_path("mirror-1/data.high-water-mark");
    fs::create_dir(mark_file.with_added_extension("root")).unwrap();
    let operator = &load_deployment(&fixture).operators[0];
    let [certificate_file, key_file] =
        ["crt", "key"].map(|suffix| fixture.get_path(&format!("mirror-2/node.{suffix}")));
    let identity = Identity::load(&IdentityFiles { certificate_file, key_file }).unwrap();
    let tls = TlsClientConfig::new(&operator.ca_certificate_pem, Some(&identity)).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let is_accepted = || {
        let result = runtime.block_on(HttpClient::new(&operator.mirror_address, &tls).get("/absent", 100));
        matches!(result, Err(NetError::Status { .. }))
    };
    wait_until("the key is accepted", is_accepted);
    fixture.run_command("owner revoke-certificate --keys keys/owner mirror-2/node.crt");
    let publication = runtime.block_on(tpir_deploy::publish_root(&fixture.get_path("keys/owner"), false)).unwrap();
    assert!(publication.nodes.iter().any(|(address, result)| *address == operator.mirror_address && result.is_err()));
    wait_until("the key is refused", || !is_accepted());
}

#[test]
fn publish_neither_counts_nor_believes_a_revoked_node() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.run_command("owner revoke-certificate --keys keys/owner scan-7-r0-s0/node.crt");
    let table = String::from_utf8(fixture.run_command("owner publish --keys keys/owner")).unwrap();
    let address = &load_deployment(&fixture).operators[6].endpoints[0];
    let row = table.lines().find(|line| line.starts_with(address.as_str())).unwrap();
    assert!(row.contains("certificate is revoked"), "{table}");
    let metrics_address = get_metrics_address(&fixture.find_process("scan-7-r0-s0"));
    wait_until("the server reports it", || fetch_metric(metrics_address, "tpir_certificate_revoked") == Some(1.0));

    // Only the revoked server still serves a version of the key that is retired.
    fixture.stop_processes(Signal::KILL, |process| process.role == Role::Scan && process.name != "scan-7-r0-s0");
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    fixture.run_command("owner retire-signing-keys --keys keys/owner --last-version 1000");
    fixture.run_command("owner publish --keys keys/owner");
}
