//! The steps of `docs/deployment.md`.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tpir_deploy::{Role, RoleConfig};
use tpir_fixtures::wait_until;

use crate::fixture::{Fixture, get_repository_path};

const MIRROR_PORT_INDEX: u16 = 10;
const SCAN_PORT_INDEX: u16 = 20;

/// Creates seven operators and returns the owner's command without its descriptor arguments.
fn create_operators(fixture: &Fixture) -> String {
    for id in 1..=7 {
        let [mirror, scan] = [MIRROR_PORT_INDEX, SCAN_PORT_INDEX].map(|index| fixture.ports.get_address(index + id));
        fixture.run_command(&format!(
            "operator init --keys operator-{id} --id {id} --name n --mirror {mirror} --endpoint {scan}"
        ));
    }
    let publishers = [0, 1, 2].map(|index| fixture.ports.get_address(index).to_string()).join(",");
    format!("owner init --keys owner --publisher {publishers}")
}

fn append_descriptors(command: &str, ids: impl IntoIterator<Item = u8>) -> String {
    ids.into_iter().fold(command.into(), |command, id| format!("{command} operator-{id}/descriptor.toml"))
}

#[test]
fn deployment_from_seven_descriptors_serves_lookups_and_edits() {
    let fixture = Fixture::new();
    fixture.run_command(&append_descriptors(&create_operators(&fixture), (1..=7).rev()));

    let mut children = Vec::new();
    let mut deploy_node = |role: &str, port_index: u16, options: String| {
        let (name, listen) = (format!("{role}-{port_index}"), fixture.ports.get_address(port_index));
        fixture.run_command(&format!(
            "node create {role} --deployment owner/deployment.toml --dir {name} --listen {listen} {options}"
        ));
        let config = format!("--config {name}/config.toml");
        if port_index == 0 {
            fixture.run_command(&format!("table create {config} --editor-config owner/editor.toml --synthetic 10x10"));
        } else if role != "scan" {
            fixture.run_command(&format!("node init {role} {config}"));
        }
        children.push(fixture.spawn_node(role, &name));
    };
    for id in 1..=7 {
        deploy_node("scan", SCAN_PORT_INDEX + id, format!("--keys operator-{id}"));
        deploy_node("mirror", MIRROR_PORT_INDEX + id, format!("--keys operator-{id}"));
    }
    for replica_index in (0..3).rev() {
        deploy_node("publisher", replica_index, format!("--keys owner --replica {replica_index}"));
    }

    for name in ["client.toml", "editor.toml"] {
        fixture.write_file(name, fixture.read_file(&format!("owner/{name}")));
    }
    wait_until("five operators serve", || {
        fixture.create_command("status --config client.toml").output().unwrap().status.success()
    });
    assert_eq!(fixture.get_value("new", fixture.put_value("new", b"value")), b"value");
    for path in
        ["owner/ca.key", "owner/signing.key", "owner/editor.toml", "publisher-0/signing.key", "scan-21/node.key"]
    {
        assert_eq!(fs::metadata(fixture.get_path(path)).unwrap().permissions().mode() & 0o777, 0o600, "{path}");
    }
}

#[test]
fn mistakes_are_rejected_and_keys_are_never_overwritten() {
    let fixture = Fixture::new();
    let owner_command = create_operators(&fixture);
    fixture.assert_usage_error(&append_descriptors(&owner_command, 1..=6), "one descriptor for each operator");
    fixture.assert_usage_error(&append_descriptors(&owner_command, [1, 2, 3, 4, 5, 6, 6]), "one descriptor for each");
    fixture.assert_usage_error("operator init --keys new --id 8 --name n --mirror m:1 --endpoint s:1", "1 to 7");
    fixture.assert_usage_error("operator init --keys new --id 1 --name n --mirror m --endpoint s:1", "host:port");
    fixture.run_command(&append_descriptors(&owner_command, 1..=7));

    let expected_key = fixture.read_file("owner/signing.key");
    fixture.assert_usage_error(&append_descriptors(&owner_command, 1..=7), "not empty");
    assert_eq!(fixture.read_file("owner/signing.key"), expected_key);

    for (options, expected_message) in [
        ("mirror --keys owner", "do not belong to an operator"),
        ("publisher --replica 0 --keys operator-1", "do not belong to the deployment's owner"),
        ("publisher --replica 3 --keys owner", "must be below 3"),
        ("scan --keys operator-1", "needs an address to advertise"),
        ("scan --keys operator-1 --shard 2 --shards 2", "must be below the shard count"),
    ] {
        let command = format!("node create {options} --deployment owner/deployment.toml --dir new --listen 0.0.0.0:1");
        fixture.assert_usage_error(&command, expected_message);
    }
    assert!(!fixture.get_path("new").exists());
}

#[test]
fn operators_cannot_share_a_browser_host() {
    let fixture = Fixture::new();
    let owner_command = create_operators(&fixture);
    let set_browser_url = |id: u8, url: &str| {
        let path = format!("operator-{id}/descriptor.toml");
        let mut descriptor: toml::Table = tpir_files::load_toml(&fixture.get_path(&path)).unwrap();
        descriptor["browser_urls"] = vec![url].into();
        fixture.write_file(&path, descriptor.to_string());
    };
    set_browser_url(2, "https://pir.example:7702");
    set_browser_url(5, "https://PIR.example:7705");
    fixture.assert_usage_error(&append_descriptors(&owner_command, 1..=7), "operators 2 and 5");
    set_browser_url(5, "https://other.example");
    fixture.run_command(&append_descriptors(&owner_command, 1..=7));
    set_browser_url(6, "https://pir.example/6");
    fixture.assert_usage_error(&append_descriptors("owner update --keys owner", [6]), "operators 2 and 6");
}

#[test]
fn sample_configurations_parse_and_every_setting_is_documented() {
    fn assert_documented(table: &toml::Table, manual: &str) {
        for (name, value) in table {
            match value.as_table() {
                Some(table) => assert_documented(table, manual),
                None => assert!(manual.contains(&format!("{name}`")), "docs/configuration.md lacks {name}"),
            }
        }
    }
    let manual = fs::read_to_string(get_repository_path("docs/configuration.md")).unwrap();
    for role in [Role::Publisher, Role::Mirror, Role::Scan] {
        let config = RoleConfig::load(role, &get_repository_path(&format!("deploy/samples/{}.toml", role.name())));
        assert_documented(&toml::Table::try_from(config.unwrap()).unwrap(), &manual);
    }
}
