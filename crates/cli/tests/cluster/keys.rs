//! Recovery from leaked keys, as `docs/runbook.md` describes it.

use std::fs;

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::files::copy_directory;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::deployment::Deployment;
use tpir_protocol::replication::{HEAD_PATH, HeadRequest};
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootReply, RootRequest, RootUpdate};
use tpir_protocol::{decode, encode};
use tpir_table::{ManifestSigner, RootChain, RootDocument, TableError};
use tpir_transport::{HttpClient, Identity, TlsClientConfig};

use crate::fixture::{Fixture, get_metrics_address};
use crate::load::run_under_load;
use crate::scan_client::ScanClient;

pub fn wait_for_root_serial(fixture: &Fixture, serial: u32) {
    for process in fixture.list_processes() {
        wait_until("the node has the root document", || {
            fetch_metric(get_metrics_address(&process), "tpir_root_serial") == Some(serial.into())
        });
    }
}

pub fn load_deployment(fixture: &Fixture) -> Deployment {
    tpir_files::load_toml(&fixture.get_path("keys/owner/deployment.toml")).unwrap()
}

/// Publishes a rotated signing key, installs it on each publisher, writes `rotated` and retires the older keys.
pub fn replace_signing_key(fixture: &Fixture, root_key_file: &str) {
    fixture.run_command("owner publish --keys keys/owner");
    for publisher in fixture.list_processes().iter().filter(|process| process.role == Role::Publisher) {
        fs::copy(fixture.get_path("keys/owner/signing.key"), publisher.directory.join("signing.key")).unwrap();
        fixture.stop_processes(Signal::TERM, |process| process.name == publisher.name);
        fixture.start_cluster("");
    }
    fixture.get_value("rotated", fixture.put_value("rotated", b"value"));
    fixture.run_command(&format!("owner retire-signing-keys --keys keys/owner --root-key {root_key_file}"));
    wait_until("every operator serves a version of the new key", || {
        fixture.create_command("owner publish --keys keys/owner").output().unwrap().status.success()
    });
}

#[test]
fn signing_and_root_keys_rotate_under_load_without_a_refusal() {
    let fixture = Fixture::with_synthetic_cluster("");
    let old_key = tpir_publisher::load_signing_key(&fixture.get_path("keys/owner/signing.key")).unwrap();
    fs::rename(fixture.get_path("keys/owner/root.key"), fixture.get_path("offline.key")).unwrap();
    fixture.assert_usage_error("owner rotate-signing-key --keys keys/owner", "--root-key");
    run_under_load(&fixture, || {
        fixture.run_command("owner rotate-root-key --keys keys/owner --root-key offline.key --new-root-key new.key");
        fixture
            .assert_usage_error("owner rotate-signing-key --keys keys/owner --root-key offline.key", "not the current");
        fixture.run_command("owner rotate-signing-key --keys keys/owner --root-key new.key");
        // This operator learns the document from the other nodes.
        fixture.kill_operators(&[7]);
        replace_signing_key(&fixture, "new.key");
        wait_for_root_serial(&fixture, 4);
    });

    // No node's deployment file and no reader's configuration has changed.
    fixture.stop_processes(Signal::KILL, |_| true);
    fixture.start_cluster("");
    assert_eq!(fixture.get_value("rotated", fixture.put_value("other", b"")), b"value");
    let status = fixture.run_json_command("status --config client.toml");
    assert_eq!(status["operators"][0]["endpoints"][0]["root_serial"], 4, "{status}");
    fixture.write_file("client.toml", fixture.read_file("keys/owner/client.toml"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let manifest = runtime.block_on(async { ScanClient::new(&fixture).fetch_snapshot(1).await.manifest });
    let forged = ManifestSigner::new(old_key).sign((*manifest).clone()).unwrap();
    let result = load_deployment(&fixture).create_verifier().verify(forged.signed());
    assert!(matches!(result, Err(TableError::UnauthorizedSigningKey { .. })));
}

#[test]
fn a_node_keeps_its_earlier_change_of_root_key_if_a_chain_omits_it() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.run_command("owner rotate-root-key --keys keys/owner --new-root-key new.key");
    fixture.run_command("owner publish --keys keys/owner");
    let (deployment, root_key) = (load_deployment(&fixture), fixture.get_path("new.key"));
    let root_key = tpir_publisher::load_signing_key(&root_key).unwrap();
    let document = RootDocument { serial: 3, ..deployment.verify_root().unwrap() };
    let operator = &deployment.operators[0];
    let chain = RootChain::default().append(&document, &root_key, &root_key);
    let update = Some(RootUpdate { chain, operators: deployment.operators.clone() });
    let tls = TlsClientConfig::new(&operator.ca_certificate_pem, None).unwrap();
    let body = encode(&RootRequest { serial: 0, update }).into();
    let request =
        async { HttpClient::new(&operator.mirror_address, &tls).post(ROOT_PATH, body, MAX_ROOT_MESSAGE_BYTES).await };
    let reply: RootReply = decode(&tokio::runtime::Runtime::new().unwrap().block_on(request).unwrap()).unwrap();
    assert_eq!(reply.update.unwrap().chain, deployment.root_chain.append(&document, &root_key, &root_key));
}

#[test]
fn a_key_is_not_retired_while_an_operator_serves_its_version() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.assert_usage_error("owner retire-signing-keys --keys keys/owner", "rotate-signing-key");
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    fixture.assert_usage_error(
        "owner retire-signing-keys --keys keys/owner",
        "no operator serves a version of the newest",
    );
    fixture.run_command("owner retire-signing-keys --keys keys/owner --last-version 1000");
    fixture.assert_usage_error("owner publish --keys keys/owner", "readers would reject");
    fixture.get_value("key-0", 0);
}

#[test]
fn a_revoked_publisher_certificate_loses_its_open_connections_and_gets_no_new_one() {
    let fixture = Fixture::with_synthetic_cluster("");
    let (publisher, deployment) = (fixture.find_process("publisher-1"), load_deployment(&fixture));
    let leaked = Identity::load(&publisher.load_config().unwrap().get_node_config().identity).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let mirror = &deployment.operators[0];
    let targets = [
        (&deployment.publishers[0], &deployment.owner_ca_certificate_pem),
        (&mirror.mirror_address, &mirror.ca_certificate_pem),
    ];
    let clients =
        targets.map(|(address, ca)| HttpClient::new(address, &TlsClientConfig::new(ca, Some(&leaked)).unwrap()));
    let is_served = |client: &HttpClient| {
        runtime.block_on(client.post(HEAD_PATH, encode(&HeadRequest::default()).into(), 4096)).is_ok()
    };
    assert!(clients.iter().all(is_served));
    drop(_context);

    run_under_load(&fixture, || {
        fixture.run_command("node renew --dir publisher-1 --keys keys/owner");
        publisher.send_signal(Signal::HUP).unwrap();
        fixture.run_command("owner revoke-certificate --keys keys/owner publisher-1/previous.crt");
        fixture.run_command("owner publish --keys keys/owner");
        wait_for_root_serial(&fixture, 2);
    });
    assert!(!clients.iter().chain(&clients).any(is_served));
    // Edits now need the renewed replica.
    fixture.stop_processes(Signal::KILL, |process| process.name == "publisher-0");
    fixture.put_value("after", b"value");
    assert!(fixture.read_file("keys/owner/editor.toml").contains("revoked_node_keys"));
}

#[test]
fn an_editor_sends_no_token_to_a_revoked_publisher() {
    let fixture = Fixture::with_synthetic_cluster("");
    for index in 0..3 {
        fixture.run_command(&format!("owner revoke-certificate --keys keys/owner publisher-{index}/node.crt"));
    }
    fixture.assert_usage_error("owner revoke-certificate --keys keys/owner publisher-0/node.crt", "revoked already");
    let output = fixture.assert_exit_code("put key --value text --config keys/owner/editor.toml", 3);
    assert!(String::from_utf8_lossy(&output.stderr).contains("certificate is revoked"), "{output:?}");
}

#[test]
fn a_stale_copy_of_the_key_directory_can_neither_seem_published_nor_undo_a_revocation() {
    let fixture = Fixture::with_synthetic_cluster("");
    copy_directory(&fixture.get_path("keys/owner"), &fixture.get_path("stale"));
    fixture.run_command("node renew --dir mirror-1 --keys keys/operator-1");
    fixture.find_process("mirror-1").send_signal(Signal::HUP).unwrap();
    fixture.run_command("owner revoke-certificate --keys keys/owner mirror-1/previous.crt");
    fixture.run_command("owner publish --keys keys/owner");
    for _ in 0..2 {
        fixture.run_command("owner rotate-signing-key --keys stale");
        fixture.assert_usage_error("owner publish --keys stale", "only 0 publishers and mirrors");
    }
    wait_for_root_serial(&fixture, 2);
}

#[test]
fn a_new_key_may_sign_every_version_whatever_was_retired() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 10x10 --no-start"));
    for change in ["rotate-signing-key", "retire-signing-keys --last-version 100000", "rotate-signing-key"] {
        fixture.run_command(&format!("owner {change} --keys keys/owner"));
    }
    let newest = *load_deployment(&fixture).verify_root().unwrap().delegations.last().unwrap();
    assert_eq!((newest.first_version, newest.last_version), (1, u64::MAX));
}

#[test]
fn nodes_without_their_root_files_wait_for_the_document_that_names_their_key() {
    let fixture = Fixture::with_archived_cluster(crate::upgrade::ARCHIVE);
    let nodes = [("mirror", "mirror-1"), ("publisher", "publisher-0")];
    let mut children = nodes.map(|(role, name)| {
        fs::remove_file(fixture.get_path(&format!("{name}/data.high-water-mark.root"))).unwrap();
        fixture.spawn_node(role, name)
    });
    let mut wait_for_message = |message: &str| {
        for ((_, name), child) in nodes.iter().zip(&mut children) {
            wait_until(message, || {
                let log = fixture.read_file(&format!("{name}/node.log"));
                assert!(child.0.try_wait().unwrap().is_none(), "{log}");
                log.contains(message)
            });
        }
    };
    wait_for_message("waiting for a newer root document");
    let _source = fixture.spawn_node("mirror", "mirror-2");
    wait_for_message("listening");
}

#[test]
fn keys_rotate_after_the_root_chain_has_reached_its_size_limit() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--synthetic 10x10 --no-start"));
    let (key_directory, new_key) = (fixture.get_path("keys/owner"), fixture.get_path("new.key"));
    let rotate_root_keys = |count: usize| {
        for _ in 0..count {
            tpir_deploy::RootSigner::open(&key_directory, None).unwrap().rotate_root_key(&new_key).unwrap();
            fs::rename(&new_key, key_directory.join("root.key")).unwrap();
        }
    };
    let first_key = load_deployment(&fixture).publisher_key;
    fixture.write_file("first-client.toml", fixture.read_file("client.toml").replace("client.floor", "first.floor"));
    rotate_root_keys(100);
    fixture.write_file("client.toml", fixture.read_file("keys/owner/client.toml"));
    for process in fixture.list_processes() {
        fs::copy(key_directory.join("deployment.toml"), process.directory.join("deployment.toml")).unwrap();
    }
    rotate_root_keys(50);
    assert_ne!(load_deployment(&fixture).publisher_key, first_key);

    // The nodes and the reader have files from before the oldest documents were dropped. Publishers restart with them.
    fixture.start_cluster("");
    fixture.run_command("owner rotate-signing-key --keys keys/owner");
    replace_signing_key(&fixture, "keys/owner/root.key");
    for config in ["client.toml", "keys/owner/client.toml"] {
        assert_eq!(fixture.run_command(&format!("get rotated --config {config}")), b"value");
        fixture.run_command(&format!("status --config {config}"));
    }
    // K37, an expected failure: the chain no longer reaches the root key of this file.
    fixture.assert_exit_code("get rotated --config first-client.toml --timeout 2", 3);
}
