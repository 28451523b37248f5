//! What readers with an old `client.toml` learn from root documents.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use tpir_deploy::{Role, RootSigner, update_deployment};
use tpir_fixtures::wait_until;
use tpir_protocol::deployment::OperatorDescriptor;

use crate::fixture::Fixture;

/// Gives each operator of `ids` a new CA at its old addresses, and publishes that. The nodes still have the old CA.
fn publish_new_operators(fixture: &Fixture, ids: &[u8]) {
    for id in ids {
        let OperatorDescriptor { mirror_address, endpoints, .. } =
            &fixture.load_client_config().operators[usize::from(id - 1)];
        let addresses = format!("--mirror {mirror_address} --endpoint {}", endpoints[0]);
        fixture.run_command(&format!("operator init --keys new-{id} --id {id} --name new {addresses}"));
        fixture.run_command(&format!("owner update --keys keys/owner new-{id}/descriptor.toml"));
    }
    fixture.run_command("owner publish --keys keys/owner");
}

fn get_stderr(fixture: &Fixture, arguments: &str, expected_code: i32) -> String {
    String::from_utf8(fixture.assert_exit_code(arguments, expected_code).stderr).unwrap()
}

#[test]
fn reader_refuses_revoked_scan_servers_on_open_connections_and_after_a_restart() {
    let fixture = Fixture::with_synthetic_cluster("");
    let (runtime, client) = (tokio::runtime::Runtime::new().unwrap(), fixture.create_client());
    runtime.block_on(client.get("key-0")).unwrap();
    let scan_servers =
        Vec::from_iter(fixture.list_processes().into_iter().filter(|process| process.role == Role::Scan));
    let revoke_certificate = |index: usize| {
        fixture
            .run_command(&format!("owner revoke-certificate --keys keys/owner {}/node.crt", scan_servers[index].name));
    };
    (0..3).for_each(revoke_certificate);
    // Only the last operator learns the document, so the revoked servers keep their leases and answer.
    fixture.stop_processes(Signal::KILL, |process| process.name == scan_servers[6].name);
    fs::copy(fixture.get_path("keys/owner/deployment.toml"), scan_servers[6].directory.join("deployment.toml"))
        .unwrap();
    let informed_server = fixture.spawn_node("scan", &scan_servers[6].name);

    let mut refusal = None;
    wait_until("the open client hears of the revocations", || {
        refusal = runtime.block_on(client.get("key-0")).err();
        refusal.is_some()
    });
    assert!(refusal.unwrap().to_string().contains("operators 1, 2, 3 are unreachable"));
    wait_until("the command hears of the revocations", || {
        !fixture.create_command("get key-0 --config client.toml").output().unwrap().status.success()
    });
    drop(informed_server);
    assert!(get_stderr(&fixture, "get key-0 --config client.toml", 3).contains("operators 1, 2, 3"));
    fs::remove_dir_all(fixture.get_path("client.floor.roots")).unwrap();
    fixture.get_value("key-0", 0);
}

#[test]
fn outdated_configuration_gets_a_warning_and_then_a_refusal_that_says_what_to_do() {
    let fixture = Fixture::with_synthetic_cluster("");
    publish_new_operators(&fixture, &[1, 2]);
    wait_until("the command warns", || {
        get_stderr(&fixture, "get key-0 --config client.toml", 0)
            .starts_with("warning: the client configuration is outdated")
    });
    fixture.kill_operators(&[1, 2, 3]);
    let stderr = get_stderr(&fixture, "get key-0 --config client.toml", 3);
    assert_eq!(stderr.matches("get the current client.toml from the table's owner").count(), 1, "{stderr}");
}

#[test]
fn status_reports_the_refusal_of_a_configuration_that_readers_cannot_update() {
    let fixture = Fixture::with_synthetic_cluster("");
    // Readers count another text of the same CA as a replacement, and the running nodes still serve under it.
    let mut operators = fixture.load_client_config().operators[..3].to_vec();
    operators.iter_mut().for_each(|operator| operator.ca_certificate_pem.push('\n'));
    update_deployment(RootSigner::open(&fixture.get_path("keys/owner"), None).unwrap(), operators).unwrap();
    fixture.run_command("owner publish --keys keys/owner");
    let is_successful = |arguments| fixture.create_command(arguments).output().unwrap().status.success();
    wait_until("the old configuration is refused", || !is_successful("get key-0 --config client.toml --timeout 5"));
    wait_until("the new configuration works", || is_successful("status --config keys/owner/client.toml"));
    let stdout = String::from_utf8(fixture.assert_exit_code("status --config client.toml", 3).stdout).unwrap();
    assert!(stdout.contains("a lookup with this configuration failed"), "{stdout}");
}

/// Moves the browser URLs of the first `operator_count` operators to `localhost`, where the same servers answer, and waits
/// until every scan server has that root document.
fn publish_new_browser_urls(fixture: &Fixture, operator_count: usize) {
    let mut operators = fixture.load_client_config().operators[..operator_count].to_vec();
    for url in operators.iter_mut().flat_map(|operator| &mut operator.browser_urls) {
        *url = url.replace("127.0.0.1", "localhost");
    }
    update_deployment(RootSigner::open(&fixture.get_path("keys/owner"), None).unwrap(), operators).unwrap();
    fixture.run_command("owner publish --keys keys/owner");
    wait_until("the new configuration works, and every operator has its root document", || {
        let output = fixture.create_command("status --config keys/owner/client.toml --json").output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        output.status.success() && (0..7).all(|index| report["operators"][index]["endpoints"][0]["root_serial"] == 2)
    });
}

#[test]
fn status_reports_the_refusal_of_a_configuration_that_only_browsers_cannot_update() {
    let fixture = Fixture::with_synthetic_cluster("");
    publish_new_browser_urls(&fixture, 3);
    fixture.get_value("key-0", 0);
    let stdout = String::from_utf8(fixture.assert_exit_code("status --config client.toml", 3).stdout).unwrap();
    assert!(stdout.contains("a browser's lookup with this configuration failed"), "{stdout}");
}

#[test]
fn status_accepts_a_configuration_from_which_browsers_follow_one_new_url() {
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    publish_new_browser_urls(&fixture, 1);
    // Every lookup now needs operator 1.
    fixture.kill_operators(&[6, 7]);
    let stdout = String::from_utf8(fixture.run_command("status --config client.toml")).unwrap();
    assert!(stdout.contains("The configuration is outdated"), "{stdout}");
}
