//! `tpir operator apply` and `tpir owner apply`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use tpir_deploy::local::Cluster;
use tpir_fixtures::files::read_files;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::deployment::{Deployment, EditorConfig};

use crate::fixture::{Fixture, get_repository_path};

/// Stops the nodes that `--start` started in this directory.
pub struct NodesGuard(pub PathBuf);

impl Drop for NodesGuard {
    fn drop(&mut self) {
        Cluster::open(&self.0).iter().for_each(|cluster| cluster.stop().unwrap());
    }
}

/// Returns the TOML example of the manual that starts with the comment `# NAME`.
fn read_example(name: &str) -> String {
    let manual = fs::read_to_string(get_repository_path("docs/deployment.md")).unwrap();
    manual.split_once(&format!("```toml\n# {name}\n")).unwrap().1.split_once("```").unwrap().0.into()
}

fn write_certificate(fixture: &Fixture, directory: &str, host_name: &str, expiry_year: i32) {
    let (key, mut parameters) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new([host_name.into()]).unwrap());
    parameters.not_after = rcgen::date_time_ymd(expiry_year, 1, 1);
    fs::create_dir_all(fixture.get_path(directory)).unwrap();
    fixture.write_file(&format!("{directory}/fullchain.pem"), parameters.self_signed(&key).unwrap().pem());
    fixture.write_file(&format!("{directory}/privkey.pem"), key.serialize_pem());
}

/// Applies the manual's examples in the directories `1` to `7` and `owner`. No node starts.
pub fn apply_examples() -> Fixture {
    let fixture = Fixture::new();
    fs::create_dir_all(fixture.get_path("owner/descriptors")).unwrap();
    for id in 1..=7 {
        write_certificate(&fixture, &id.to_string(), &format!("*.operator-{id}.example"), 3000);
        let text = read_example("operator.toml").replace("north.", &format!("operator-{id}."));
        fixture.write_file(&format!("{id}/operator.toml"), text.replace("id = 1", &format!("id = {id}")));
        assert_eq!(fixture.run_command(&format!("operator apply {id}/operator.toml")), b"");
        send_descriptor(&fixture, id);
    }
    fixture.write_file("owner/owner.toml", read_example("owner.toml"));
    fixture.run_command("owner apply owner/owner.toml");
    for id in 1..=7 {
        send_deployment(&fixture, id);
        fixture.run_command(&format!("operator apply {id}/operator.toml"));
    }
    fixture
}

pub fn send_descriptor(fixture: &Fixture, id: u8) {
    let descriptor = fixture.read_file(&format!("{id}/keys/descriptor.toml"));
    fixture.write_file(&format!("owner/descriptors/{id}.toml"), descriptor);
}

pub fn send_deployment(fixture: &Fixture, id: u8) {
    fixture.write_file(&format!("{id}/deployment.toml"), fixture.read_file("owner/keys/deployment.toml"));
}

#[track_caller]
pub fn replace_in_file(fixture: &Fixture, path: &str, old: &str, new: &str) {
    let text = fixture.read_file(path);
    assert!(text.contains(old), "{path} lacks {old}");
    fixture.write_file(path, text.replacen(old, new, 1));
}

/// Returns the first word of each node's result.
#[track_caller]
pub fn list_results(fixture: &Fixture, command: &str) -> String {
    let table = String::from_utf8(fixture.run_command(command)).unwrap();
    Vec::from_iter(table.lines().skip(1).map(|line| line.split_whitespace().nth(2).unwrap())).join(" ")
}

/// Asserts that `command` is refused after the replacement in `path`, and that it then writes nothing.
#[track_caller]
fn assert_refused(fixture: &Fixture, command: &str, path: &str, [old, new, expected_message]: [&str; 3]) {
    let text = fixture.read_file(path);
    replace_in_file(fixture, path, old, new);
    let expected_files = read_files(&fixture.get_path("."));
    fixture.assert_usage_error(command, expected_message);
    assert!(read_files(&fixture.get_path(".")) == expected_files, "a file changed after: {new}");
    fixture.write_file(path, text);
}

#[test]
fn applied_files_start_a_deployment_with_relays_and_settings_from_the_environment() {
    let fixture = Fixture::new();
    let get_address = |index: u16| fixture.ports.get_address(index);
    fixture.write_file(
        "operator.toml",
        r#"
        id = "${ID}"
        name = "Operator ${ID}"
        key_directory = "keys-${ID}"
        nodes_directory = "nodes-${ID}"
        deployment_file = "keys/deployment.toml"
        mirror.address = "${MIRROR}"
        scan_servers = [{ name = "scan", address = "${SCAN}", scan.thread_count = "${THREADS}" }]
        "#,
    );
    let apply_operator = |id: u16, options: &str| {
        let mut command = fixture.create_command(&format!("operator apply operator.toml {options}"));
        command.env("ID", id.to_string()).env("THREADS", "1");
        command.env("MIRROR", get_address(10 + id).to_string()).env("SCAN", get_address(20 + id).to_string());
        command.output().unwrap()
    };
    (1..=7).for_each(|id| assert!(apply_operator(id, "").status.success()));
    assert!(String::from_utf8_lossy(&apply_operator(1, "--start").stderr).contains("without the deployment file"));

    let descriptors = Vec::from_iter((1..=7).map(|id| format!("keys-{id}/descriptor.toml")));
    let mut text = format!("descriptors = {descriptors:?}\nrelay_defaults.needs_public_certificate = false\n");
    for index in 0..3 {
        text += &format!("[[publishers]]\naddress = '{}'\n", get_address(index));
    }
    for index in [30, 31] {
        let [address, metrics_address] = [index, index + 10].map(get_address);
        text += &format!("[[relays]]\nname = 'relay-{index}'\nurl = 'https://{address}'\n");
        text += &format!("node.metrics_listen = '{metrics_address}'\nrelay.thread_count = 1\n");
    }
    fixture.write_file("owner.toml", text);
    fixture.run_command("owner apply owner.toml");
    fixture.run_command(
        "table create --config nodes/publisher-0/config.toml --editor-config keys/editor.toml --synthetic 10x10",
    );
    let _guards = Vec::from_iter((1..=7).map(|id| NodesGuard(fixture.get_path(&format!("nodes-{id}")))));
    let _guard = NodesGuard(fixture.get_path("nodes"));
    fixture.assert_usage_error("owner apply owner.toml --start relay-9", "no node named");
    fixture.run_command("owner apply owner.toml --start relay-30");
    assert_eq!(Cluster::open(&fixture.get_path("nodes")).unwrap().count_running_processes().unwrap(), 1);
    fixture.run_command("owner apply owner.toml --start");
    for id in 1..=7 {
        let output = apply_operator(id, "--start");
        assert!(output.status.success(), "{output:?}");
    }

    for index in [40, 41] {
        wait_until("the relay has its operators", || {
            fetch_metric(get_address(index), "tpir_relay_usable_operators") == Some(7.0)
        });
    }
    fixture.write_file("editor.toml", fixture.read_file("keys/editor.toml"));
    fixture.write_file("client.toml", format!("direct_fallback = false\n{}", fixture.read_file("keys/client.toml")));
    assert_eq!(fixture.get_value("new", fixture.put_value("new", b"value")), b"value");
}

#[test]
fn a_node_reads_its_settings_from_the_environment() {
    let fixture = apply_examples();
    let path = "1/nodes/mirror/config.toml";
    replace_in_file(&fixture, path, "/var/lib/tpir/mirror", "${TPIR_TEST_VOLUME}/mirror");
    let command = format!("node init mirror --config {path}");
    fixture.assert_usage_error(&command, "line 2: the environment variable TPIR_TEST_VOLUME is unset");
    assert!(
        fixture.create_command(&command).env("TPIR_TEST_VOLUME", fixture.get_path("v")).status().unwrap().success()
    );
    assert!(fixture.get_path("v/mirror").is_dir());
}

#[test]
fn an_update_changes_only_what_the_file_changes() {
    let fixture = apply_examples();
    let (operator_command, owner_command) = ("operator apply 1/operator.toml", "owner apply owner/owner.toml");
    let expected_files = read_files(&fixture.get_path("."));
    assert_eq!(list_results(&fixture, operator_command), ["unchanged"; 3].join(" "));
    assert_eq!(list_results(&fixture, owner_command), ["unchanged"; 7].join(" "));
    assert!(read_files(&fixture.get_path(".")) == expected_files);
    for path in ["1/nodes/scan-a/public.key", "1/nodes/mirror/node.key", "owner/nodes/publisher-4/signing.key"] {
        assert_eq!(fs::metadata(fixture.get_path(path)).unwrap().permissions().mode() & 0o777, 0o600, "{path}");
    }
    let is_authority_key = |path: &PathBuf| path.ends_with("ca.key") || path.ends_with("root.key");
    assert!(
        !["1/nodes", "owner/nodes"].iter().any(|path| read_files(&fixture.get_path(path)).keys().any(is_authority_key))
    );

    let expected_key = fixture.read_file("1/nodes/scan-a/node.key");
    write_certificate(&fixture, "1", "*.operator-1.example", 3001);
    assert_eq!(list_results(&fixture, operator_command), "unchanged new new");
    assert_eq!(fixture.read_file("1/nodes/scan-b/public.crt"), fixture.read_file("1/fullchain.pem"));
    let replica =
        "scan.max_backlog_ms = 300\n[[scan_servers]]\nname = 'scan-c'\naddress = 'c.operator-1.example:443'\n";
    fixture.write_file("1/operator.toml", fixture.read_file("1/operator.toml") + replica);
    assert_eq!(list_results(&fixture, operator_command), "unchanged unchanged changed: created");
    assert_eq!(fixture.read_file("1/nodes/scan-a/node.key"), expected_key);

    // The descriptor now has a third endpoint.
    let old_deployment = fixture.read_file("1/deployment.toml");
    send_descriptor(&fixture, 1);
    fixture.assert_usage_error(owner_command, "operator 1 has a new descriptor (name");
    fixture.assert_usage_error(owner_command, "; if that is intended");
    replace_in_file(&fixture, "owner/owner.toml", "p4.owner", "p5.owner");
    replace_in_file(&fixture, "owner/owner.toml", "https://relay-b", "https://relay-c");
    fixture.run_command(&format!("{owner_command} --root-key owner/keys/root.key"));
    let deployment: Deployment = toml::from_str(&fixture.read_file("owner/nodes/relay-b/deployment.toml")).unwrap();
    assert_eq!((deployment.verify_root().unwrap().serial, deployment.operators[0].endpoints.len()), (2, 3));
    let editor_config: EditorConfig = toml::from_str(&fixture.read_file("owner/keys/editor.toml")).unwrap();
    assert!(editor_config.publishers == deployment.publishers && deployment.publishers[4].starts_with("p5."));
    assert!(fixture.read_file("owner/keys/client.toml").contains("https://relay-c"));
    let has_new_certificate = |name| fixture.get_path(&format!("owner/nodes/{name}/previous.crt")).exists();
    assert_eq!(["relay-a", "relay-b"].map(has_new_certificate), [false, true]);

    send_deployment(&fixture, 1);
    assert_eq!(list_results(&fixture, operator_command), ["changed:"; 4].join(" "));
    fixture.write_file("1/deployment.toml", old_deployment);
    fixture.assert_usage_error(operator_command, "already has 2");
}

#[test]
fn a_private_key_in_a_certificate_file_reaches_no_public_file() {
    let fixture = apply_examples();
    let expected_chain = fixture.read_file("1/fullchain.pem");
    replace_in_file(&fixture, "1/operator.toml", "privkey.pem", "fullchain.pem");
    for (certificate_path, key_path) in [
        ("1/fullchain.pem", "1/privkey.pem"),
        ("1/keys/ca.crt", "1/keys/ca.key"),
        ("1/nodes/mirror/node.crt", "1/nodes/mirror/node.key"),
    ] {
        fixture.write_file(certificate_path, fixture.read_file(key_path) + &fixture.read_file(certificate_path));
        fs::set_permissions(fixture.get_path(certificate_path), fs::Permissions::from_mode(0o600)).unwrap();
        fixture.run_command("operator apply 1/operator.toml");
        assert_eq!(fixture.read_file("1/nodes/scan-a/public.crt"), expected_chain);
    }
    fs::remove_file(fixture.get_path("1/privkey.pem")).unwrap();
    fixture.run_command("node renew --dir 1/nodes/mirror --keys 1/keys");
    for (path, bytes) in read_files(&fixture.get_path("1")) {
        let is_public = fs::metadata(&path).unwrap().permissions().mode() & 0o077 != 0;
        assert!(!is_public || !String::from_utf8_lossy(&bytes).contains("PRIVATE KEY"), "{}", path.display());
    }
}

#[test]
fn crlf_line_endings_change_no_descriptor_or_deployment_file() {
    let fixture = apply_examples();
    for path in ["1/deployment.toml", "1/keys/ca.crt", "1/operator.toml", "owner/descriptors/2.toml"] {
        fixture.write_file(path, fixture.read_file(path).replace('\n', "\r\n"));
    }
    replace_in_file(&fixture, "owner/descriptors/3.toml", "END CERTIFICATE-----\n", "END CERTIFICATE-----\n\n");
    assert_eq!(list_results(&fixture, "operator apply 1/operator.toml"), ["unchanged"; 3].join(" "));
    assert_eq!(list_results(&fixture, "owner apply owner/owner.toml"), ["unchanged"; 7].join(" "));
}

#[test]
fn a_deployment_file_from_before_the_relays_is_refused() {
    let fixture = apply_examples();
    let deployment: Deployment = toml::from_str(&fixture.read_file("1/deployment.toml")).unwrap();
    let older = Deployment { relay_urls: Vec::new(), relay_ca_certificate_pem: None, ..deployment };
    fixture.write_file("1/deployment.toml", toml::to_string(&older).unwrap());
    fixture.assert_usage_error("operator apply 1/operator.toml", "the deployment file is older");
}

#[test]
fn an_older_deployment_file_with_other_publishers_or_relays_is_refused() {
    let fixture = apply_examples();
    let command = "operator apply 1/operator.toml";
    // The last change restores the content of an earlier revision.
    for (old, new) in
        [("p4.owner", "p5.owner"), ("https://relay-b", "https://relay-c"), ("https://relay-c", "https://relay-b")]
    {
        let older_text = fixture.read_file("1/deployment.toml");
        replace_in_file(&fixture, "owner/owner.toml", old, new);
        fixture.run_command("owner apply owner/owner.toml");
        send_deployment(&fixture, 1);
        fixture.run_command(command);
        let text = fixture.read_file("1/deployment.toml");
        assert_refused(&fixture, command, "1/deployment.toml", [&text, &older_text, "the deployment file is older"]);
    }
}

#[test]
fn byte_order_marks_in_keys_and_certificates_change_nothing() {
    let fixture = apply_examples();
    for path in [
        "1/privkey.pem",
        "1/fullchain.pem",
        "1/keys/ca.key",
        "1/keys/ca.crt",
        "1/deployment.toml",
        "owner/keys/root.key",
    ] {
        fixture.write_file(path, format!("\u{feff}{}", fixture.read_file(path)));
    }
    assert_eq!(list_results(&fixture, "operator apply 1/operator.toml"), ["unchanged"; 3].join(" "));
    fixture.run_command("node renew --dir 1/nodes/mirror --keys 1/keys");
    fixture.run_command("owner rotate-signing-key --keys owner/keys");
}

#[test]
fn a_variable_has_the_type_of_its_setting() {
    let fixture = apply_examples();
    replace_in_file(&fixture, "1/operator.toml", "id = 1", "id = '${NUMBER}'\nnodes_directory = '${NUMBER}'");
    let settings = "name = '${NUMBER}'\nscan.thread_count = '${NUMBER}'\nneeds_public_certificate = '${FLAG}'";
    replace_in_file(&fixture, "1/operator.toml", r#"name = "scan-b""#, settings);
    let mut command = fixture.create_command("operator apply 1/operator.toml");
    let output = command.env("NUMBER", "0x1").env("FLAG", "true").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(fixture.read_file("1/0x1/0x1/config.toml").contains("thread_count = 1\n"));
}

#[test]
fn the_kernel_of_another_architecture_is_accepted() {
    let fixture = apply_examples();
    replace_in_file(&fixture, "1/operator.toml", r#"name = "scan-a""#, "name = 'scan-a'\nscan.kernel = 'avx512-gfni'");
    replace_in_file(&fixture, "1/operator.toml", r#"name = "scan-b""#, "name = 'scan-b'\nscan.kernel = 'neon'");
    assert_eq!(list_results(&fixture, "operator apply 1/operator.toml"), "unchanged changed: changed:");
}

#[test]
fn each_result_says_what_the_node_needs() {
    let fixture = apply_examples();
    let (command, path) = ("owner apply owner/owner.toml --root-key owner/keys/root.key", "owner/owner.toml");
    for (old, new, expected_result) in [("scan-b.", "scan-c.", "updated:"), ("mirror.", "moved.", "changed:")] {
        replace_in_file(&fixture, "owner/descriptors/1.toml", old, new);
        assert_eq!(list_results(&fixture, command), [expected_result; 7].join(" "));
    }
    fixture.run_command("owner rotate-signing-key --keys owner/keys");
    assert_eq!(list_results(&fixture, command), "changed: ".repeat(5) + "updated: updated:");
    replace_in_file(&fixture, path, r#", { address = "p4.owner.example:7700" }"#, "");
    assert_eq!(list_results(&fixture, command), "resized: ".repeat(4) + "changed: changed:");

    fixture.write_file(path, fixture.read_file(path) + "relay.page_directory = 'site'");
    fs::create_dir(fixture.get_path("owner/nodes/relay-a/site")).unwrap();
    let stderr = String::from_utf8(fixture.assert_exit_code(command, 0).stderr).unwrap();
    assert!(stderr.contains("Export the page to owner/nodes/relay-b/site") && !stderr.contains("relay-a"), "{stderr}");
}

#[test]
fn a_remaining_publisher_keeps_its_directory() {
    let fixture = apply_examples();
    let (command, path) = ("owner apply owner/owner.toml", "owner/owner.toml");
    let [third, fourth] = [3, 4].map(|index| format!("{{ address = \"p{index}.owner.example:7700\" }}"));
    let (both, swapped) = (format!("{third}, {fourth}"), format!("{fourth}, {third}"));
    assert_refused(&fixture, command, path, [&both, &swapped, "would change from 4 to 3; restore the order"]);
    assert_refused(&fixture, command, path, [&both, &fourth, "set `name = \"publisher-4\"`"]);

    replace_in_file(&fixture, path, &both, &fourth.replace('{', "{ name = 'publisher-4',"));
    let stderr = String::from_utf8(fixture.assert_exit_code(command, 0).stderr).unwrap();
    assert!(stderr.contains("does not list owner/nodes/publisher-3.") && !stderr.contains("publisher-4"), "{stderr}");
    assert!(fixture.read_file("owner/nodes/publisher-4/config.toml").contains("replica_index = 3"));
    // The directory of the removed replica, which also has index 3, does not affect a later change.
    replace_in_file(&fixture, path, "p0.owner", "p5.owner");
    fixture.run_command(command);
}

#[test]
fn a_publisher_keeps_its_name_if_no_address_changes_and_no_step_deletes_its_history() {
    let fixture = apply_examples();
    let (command, path) = ("owner apply owner/owner.toml", "owner/owner.toml");
    let [old, renamed] = ["{ address = \"p0.", "{ name = 'north', address = \"p0."];
    assert_refused(&fixture, command, path, [old, renamed, "would change from publisher-0 to north"]);
    replace_in_file(&fixture, path, old, &renamed.replace("p0", "p5"));
    let stderr = String::from_utf8(fixture.assert_exit_code(command, 0).stderr).unwrap();
    assert!(stderr.contains("only copy of the edit history") && !stderr.contains("delete"), "{stderr}");
}

#[test]
fn a_chain_whose_leaf_lacks_a_final_newline_keeps_its_other_certificates() {
    let fixture = apply_examples();
    let [leaf, intermediate] = ["1/fullchain.pem", "2/fullchain.pem"].map(|path| fixture.read_file(path));
    for separator in ["", " ", "\u{feff}"] {
        fixture.write_file("1/fullchain.pem", [leaf.trim_end(), separator, &intermediate].concat());
        fixture.run_command("operator apply 1/operator.toml");
        assert_eq!(fixture.read_file("1/nodes/scan-a/public.crt"), leaf.clone() + &intermediate);
    }
}

#[test]
fn a_revoked_certificate_is_replaced() {
    let fixture = apply_examples();
    for path in ["owner/nodes/relay-b/node.crt", "1/nodes/mirror/node.crt"] {
        fixture.run_command(&format!("owner revoke-certificate --keys owner/keys {path}"));
    }
    assert_eq!(list_results(&fixture, "owner apply owner/owner.toml"), "updated: ".repeat(6) + "new");
    send_deployment(&fixture, 1);
    assert_eq!(list_results(&fixture, "operator apply 1/operator.toml"), "new updated: updated:");
}

#[test]
fn a_signing_key_that_no_root_document_names_reaches_no_publisher() {
    let fixture = apply_examples();
    let (path, other_key) = ("owner/keys/signing.key", "1".repeat(64));
    let valid_key = fixture.read_file(path);
    let mistake = [&*valid_key, &other_key, "is no valid signing key of root document 1"];
    assert_refused(&fixture, "owner apply owner/owner.toml", path, mistake);
}

#[test]
fn node_create_requires_a_public_certificate_behind_a_browser_url() {
    let fixture = apply_examples();
    let command = "node create scan --keys 1/keys --deployment 1/deployment.toml --listen 0.0.0.0:443 \
                   --advertise scan-c.operator-1.example:443";
    let format_command = |id: u8| {
        format!("{command} --dir new --public-certificate {id}/fullchain.pem --public-certificate-key {id}/privkey.pem")
    };
    fixture.assert_usage_error(&format!("{command} --dir new"), "need a public certificate");
    fixture.assert_usage_error(&format_command(2), "is not valid for scan-a.operator-1.example or");
    fixture.run_command(&format_command(1));
    assert_eq!(fixture.read_file("new/public.crt"), fixture.read_file("1/fullchain.pem"));
    assert!(fixture.read_file("new/config.toml").contains("public.key"));
    fixture.run_command(&format!("{command} --dir proxied --no-public-certificate"));
    assert!(!fixture.read_file("proxied/config.toml").contains("public_identity"));
}

#[test]
fn an_unused_copy_of_a_public_certificates_key_is_reported() {
    let fixture = apply_examples();
    replace_in_file(&fixture, "1/operator.toml", "public_certificate =", "needs_public_certificate = false #");
    let stderr = String::from_utf8(fixture.assert_exit_code("operator apply 1/operator.toml", 0).stderr).unwrap();
    assert!(stderr.contains("scan-a/public.key is no longer used"), "{stderr}");
}

#[test]
fn a_mistake_in_an_operators_file_is_refused_with_its_cause() {
    let fixture = apply_examples();
    write_certificate(&fixture, "1/expired", "*.operator-1.example", 2020);
    write_certificate(&fixture, "1/other", "scan-a.operator-1.example", 3000);
    let certificate = r#"public_certificate = { certificate_file = "fullchain.pem", key_file = "privkey.pem" }"#;
    let [expired, other] = ["expired", "other"].map(|name| certificate.replace("= \"", &format!("= \"{name}/")));
    let (command, name) = ("operator apply 1/operator.toml", r#"name = "scan-b""#);
    let add_setting = |setting: &str| format!("{name}\n{setting}");
    let address = r#"address = "scan-b.operator-1.example:443""#;
    for mistake in [
        [address, "address = '0.0.0.0:443'", "0.0.0.0 is an address to listen on"],
        [address, "address = '[::]:443'", ":: is an address to listen on"],
        [address, "address = '${TPIR_TEST_UNSET}:443'", "TPIR_TEST_UNSET is unset"],
        [address, "address = '$HOST:443'", "unexpanded variable"],
        [address, "address = 'scan-a.operator-1.example:443'", "scan-a and scan-b both listen on"],
        ["mirror.operator-1.example", "Scan-A.operator-2.example.", "operator 1 and operator 2 both use the host"],
        ["mirror.operator-1.example", "relay-a.owner.example", "operator 1 and the owner both use the host"],
        [certificate, "", "scan-a has no public certificate"],
        [certificate, &expired, "fullchain.pem has expired"],
        [certificate, &other, "the public certificate of scan-b is not valid for scan-b.operator-1.example"],
        ["\"privkey.pem", "\"other/privkey.pem", "fullchain.pem"],
        [
            "browser_urls = [",
            "browser_urls = ['https://pir.example', ",
            "no public certificate is valid for pir.example",
        ],
        [name, "name = 'scan-a'", "two nodes have the name"],
        [name, &add_setting("node.plaintext_listen = '0.0.0.0:8080'"), "must be a loopback address"],
        [name, &add_setting("node.log_filter = 'tpir=verbose'"), "invalid log_filter"],
        [name, &add_setting("node.plaintext_listen = '127.0.0.1:9702'"), "share a port"],
        [name, &add_setting("node.plaintext_listen = '127.0.0.1:443'"), "0.0.0.0:443 and 127.0.0.1:443 share a port"],
        ["[mirror]", "[mirror]\nhigh_water_mark_file = '/var/lib/tpir/mirror/mark'", "is inside data_directory"],
        [name, "name = '../keys'", "must consist of ASCII letters"],
        [name, &add_setting("scan.threads = 1"), "scan_servers[1]: unknown field `threads`"],
        [name, &add_setting("scan.kernel = 'avx3'"), "kernel \"avx3\" is unknown"],
        [name, &add_setting("scan.core_share = 0.0"), "core_share 0 must be in"],
        [name, &add_setting("scan.seed_addresses = ['a']"), "is not of the form host:port"],
        [name, &add_setting("scan.public_address = 'a:1'"), "`scan.public_address` cannot be set here"],
        [name, &add_setting("scan.shard = { index = 1, count = 2 }"), "has the shard count 1, but scan-b has 2"],
        [certificate, &format!("{certificate}\nscan.shard.count = 2"), "no scan server has shard 1 of 2"],
        ["id = 1", "id = 1\nkey_directory = '../2/keys'", "was created with other keys"],
        ["id = 1", "id = 1\nkey_directory = 'lost'", "lost, which does not exist"],
        ["id = 1", "id = 1\nkey_directory = '../1/nodes/mirror/keys'", "no server may have the CA key"],
        ["mirror.operator-1.example", "localhost", "other machines cannot reach a loopback host"],
        ["\"privkey.pem", "\"fullchain.pem", "it holds no unencrypted private key"],
    ] {
        assert_refused(&fixture, command, "1/operator.toml", mistake);
    }
    let edit = ["max_backlog_ms = 400", "max_backlog_ms = 300", "has settings that did not come from this file"];
    assert_refused(&fixture, command, "1/nodes/scan-b/config.toml", edit);
    fs::remove_file(fixture.get_path("1/deployment.toml")).unwrap();
    assert_refused(&fixture, command, "1/operator.toml", ["id = 1", "id = 2", "are those of operator 1"]);
}

#[test]
fn a_mistake_in_the_owners_file_is_refused_with_its_cause() {
    let fixture = apply_examples();
    let (command, path) = ("owner apply owner/owner.toml", "owner/owner.toml");
    let text = fixture.read_file(path);
    let last_publishers = &text[text.find("    { address = \"p2").unwrap()..];
    let last_publishers = &last_publishers[..last_publishers.find(']').unwrap()];
    for is_new in [false, true] {
        if is_new {
            ["keys", "nodes"]
                .iter()
                .for_each(|name| fs::remove_dir_all(fixture.get_path(&format!("owner/{name}"))).unwrap());
        }
        for mistake in [
            [last_publishers, "", "with only 2 of the 3 or more publishers"],
            ["p0.owner.example", "0.0.0.0", "publishers[0]: cannot advertise"],
            ["p0.owner.example:7700\"", "p0.owner.example:7700\", edits.ack_quorum = 4", "edits.ack_quorum is 4"],
            ["relay-b.owner.example", "mirror.operator-3.example", "operator 3 and the owner both use the host"],
            ["https://relay-b", "http://relay-b", "must have the form https://"],
            ["needs_public_certificate = false", "", "relay-a has no public certificate"],
            ["relay.proxy =", "#", "listens on 127.0.0.1:7703, which readers can reach only through a proxy"],
            ["127.0.0.1/32", "10.0.2.0/24", "Add 127.0.0.1/32 to `relay.proxy.networks`"],
            ["127.0.0.1:8080", "[::1]:8080", "Add ::1/128 to `relay.proxy.networks`"],
            ["relay-b.owner.example", "relay-a.owner.example/", "relay-a has the url of another relay"],
            ["X-Forwarded-For", "X-Forwarded-For:", "is not a header name"],
            ["[\"127.0.0.1/32\"]", "[]", "must list at least one network"],
            ["descriptors/7.toml", "descriptors/6.toml", "one descriptor for each operator"],
        ] {
            assert_refused(&fixture, command, path, mistake);
        }
        let mistake = ["mirror.operator-2", "mirror.operator-5", "operator 2 and operator 5 both use the host"];
        assert_refused(&fixture, command, "owner/descriptors/2.toml", mistake);
    }
    fixture.write_file(path, format!("allows_few_publishers = true\n{}", text.replace(last_publishers, "")));
    assert_eq!(list_results(&fixture, command), ["created"; 4].join(" "));
}

#[test]
fn relays_share_a_url_only_if_each_declares_it() {
    let fixture = apply_examples();
    let (command, path) = ("owner apply owner/owner.toml", "owner/owner.toml");
    replace_in_file(&fixture, path, "name = \"relay-a\"", "name = \"relay-a\", shares_url = true");
    assert_refused(&fixture, command, path, ["relay-b.owner", "relay-a.owner", "relay-b has the url of another relay"]);
    replace_in_file(&fixture, path, "relay-b.owner.example\"", "relay-a.owner.example\", shares_url = true");
    fixture.run_command(command);
    let deployment: Deployment = tpir_files::load_toml(&fixture.get_path("owner/keys/deployment.toml")).unwrap();
    assert_eq!(deployment.relay_urls, ["https://relay-a.owner.example"]);
}
