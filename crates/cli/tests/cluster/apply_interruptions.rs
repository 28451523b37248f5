//! `apply` is killed before each of its file replacements, and then repeated.

use std::fs;
use std::process::Command;

use tpir_client::ClientConfig;
use tpir_protocol::deployment::Deployment;

use crate::apply::{apply_examples, list_results, replace_in_file, send_descriptor};
use crate::fixture::Fixture;

const OWNER_COMMAND: &str = "owner apply copy/owner.toml";
/// Covers the key directory and the first node directories. The other nodes repeat those steps.
const MAX_RENAME_COUNT: usize = 18;

/// For each rename, interrupts `command` in `copy`, a new copy of `directory`, and repeats it. `check_repetition`
/// receives the repetition's standard output and standard error.
fn repeat_after_each_rename(fixture: &Fixture, directory: &str, command: &str, check_repetition: impl Fn(&str, &str)) {
    let library_path = fixture.compile_library("kill_at_rename.c");
    for rename_number in 1..=MAX_RENAME_COUNT {
        let _ = fs::remove_dir_all(fixture.get_path("copy"));
        let paths = [directory, "copy"].map(|name| fixture.get_path(name));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        let mut interrupted = fixture.create_command(command);
        interrupted.env("LD_PRELOAD", &library_path).env("TPIR_TEST_RENAME_NUMBER", rename_number.to_string());
        if interrupted.output().unwrap().status.success() {
            assert!(rename_number > 3, "the command made only {} renames", rename_number - 1);
            return;
        }
        let output = fixture.assert_exit_code(command, 0);
        check_repetition(&String::from_utf8_lossy(&output.stdout), &String::from_utf8_lossy(&output.stderr));
    }
}

fn remove_generated_directories(fixture: &Fixture, directory: &str) {
    for name in ["keys", "nodes"] {
        fs::remove_dir_all(fixture.get_path(&format!("{directory}/{name}"))).unwrap();
    }
}

#[track_caller]
fn assert_current_client_files(fixture: &Fixture, direct_fallback: Option<bool>) {
    let deployment: Deployment = toml::from_str(&fixture.read_file("copy/keys/deployment.toml")).unwrap();
    let expected = ClientConfig { direct_fallback, ..deployment.to_client_config(Some("client.floor".into())) };
    assert_eq!(expected.relay_urls.len(), 2);
    for (name, expected) in [("client", expected.clone()), ("client-direct", expected.without_relays())] {
        assert_eq!(toml::from_str(&fixture.read_file(&format!("copy/keys/{name}.toml"))), Ok(expected));
    }
}

#[test]
fn an_operators_first_run_can_be_repeated_and_its_descriptor_is_derived_again() {
    let fixture = apply_examples();
    let expected_descriptor = fixture.read_file("1/keys/descriptor.toml");
    fs::remove_file(fixture.get_path("1/keys/descriptor.toml")).unwrap();
    fixture.run_command("operator apply 1/operator.toml");
    assert_eq!(fixture.read_file("1/keys/descriptor.toml"), expected_descriptor);
    // Keys that may be in use are never replaced.
    fs::remove_file(fixture.get_path("1/keys/ca.crt")).unwrap();
    fs::remove_dir_all(fixture.get_path("1/nodes")).unwrap();
    fixture.assert_usage_error("operator apply 1/operator.toml", "is not empty");

    remove_generated_directories(&fixture, "2");
    fs::remove_file(fixture.get_path("2/deployment.toml")).unwrap();
    repeat_after_each_rename(&fixture, "2", "operator apply copy/operator.toml", |_, _| {
        assert!(fixture.read_file("copy/keys/descriptor.toml").contains(&fixture.read_file("copy/keys/ca.crt")));
        assert!(!fixture.get_path("copy/keys/.incomplete").exists());
    });
}

#[test]
fn the_owners_first_run_can_be_repeated() {
    let fixture = apply_examples();
    remove_generated_directories(&fixture, "owner");
    repeat_after_each_rename(&fixture, "owner", OWNER_COMMAND, |_, stderr| {
        assert!(stderr.contains("root.key offline") && stderr.contains("to the operators"), "{stderr}");
        assert_current_client_files(&fixture, None);
        assert!(!fixture.get_path("copy/keys/.incomplete").exists());
    });
}

#[test]
fn a_repeated_update_completes_the_client_files_and_names_every_step() {
    let fixture = apply_examples();
    replace_in_file(&fixture, "1/operator.toml", "North Clinic", "South Clinic");
    fixture.run_command("operator apply 1/operator.toml");
    send_descriptor(&fixture, 1);
    replace_in_file(&fixture, "owner/owner.toml", "relay-b.owner", "relay-c.owner");
    replace_in_file(&fixture, "owner/keys/client.toml", "table_id", "direct_fallback = false\ntable_id");
    let command = format!("{OWNER_COMMAND} --root-key copy/keys/root.key");
    repeat_after_each_rename(&fixture, "owner", &command, |stdout, stderr| {
        assert!(stderr.contains("tpir owner publish") && stderr.contains("to the operators"), "{stderr}");
        assert_eq!(stdout.matches("restart the node").count(), 7, "{stdout}");
        assert_current_client_files(&fixture, Some(false));
        assert_eq!(list_results(&fixture, OWNER_COMMAND), ["unchanged"; 7].join(" "));
    });
}

#[test]
fn an_interrupted_rotation_leaves_the_publishers_the_newest_valid_key() {
    let fixture = apply_examples();
    let library_path = fixture.compile_library("kill_at_rename.c");
    for rename_number in 1..=6 {
        let mut rotation = fixture.create_command("owner rotate-signing-key --keys owner/keys");
        rotation.env("LD_PRELOAD", &library_path).env("TPIR_TEST_RENAME_NUMBER", rename_number.to_string());
        assert!(!rotation.output().unwrap().status.success() || rename_number > 3);
        fixture.run_command("owner apply owner/owner.toml");
        let deployment: Deployment = toml::from_str(&fixture.read_file("owner/keys/deployment.toml")).unwrap();
        let key = tpir_publisher::load_signing_key(&fixture.get_path("owner/nodes/publisher-0/signing.key")).unwrap();
        assert_eq!(deployment.verify_root().unwrap().delegations.last().unwrap().key, (&key).into());
    }
}
