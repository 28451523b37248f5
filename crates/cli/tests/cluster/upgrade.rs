//! Opening the data that releases 0.2.0 and 0.4.0 wrote. The scripts in `crates/cli/tests/fixtures` describe it.

use std::fs;

use serde_json::Value;
use tpir_fixtures::wait_until;

use crate::corrections::{list_keys, run_editor};
use crate::deferred_index::run_search;
use crate::fixture::Fixture;
use crate::migration::assert_all_records_exported;

pub const ARCHIVE: &str = "crates/cli/tests/fixtures/release-0.2.0.tar.xz";

/// A later release may add fields to the objects in the array `actual`.
#[track_caller]
fn assert_fields_kept(actual: &Value, expected: &Value) {
    let (actual, expected) = (actual.as_array().unwrap(), expected.as_array().unwrap());
    assert_eq!(actual.len(), expected.len(), "{actual:?}");
    for (actual, expected) in actual.iter().zip(expected) {
        expected.as_object().unwrap().iter().for_each(|(name, value)| assert_eq!(&actual[name], value, "{name}"));
    }
}

#[test]
fn records_history_credentials_and_root_documents_of_release_0_2_0_open_whole() {
    let fixture = Fixture::with_archived_cluster(ARCHIVE);
    let expected: Value = serde_json::from_str(&fixture.read_file("expected.json")).unwrap();
    fixture.start_cluster("");
    assert_all_records_exported(&fixture);
    assert_eq!(fixture.get_value("guide-55", expected["version"].as_u64().unwrap()), b"Edited again");

    // The replicas were killed, so the newest history is only in their Raft logs.
    for (key, edits) in expected["edits"].as_object().unwrap() {
        assert_fields_kept(&fixture.run_json_command(&format!("history {key} --config editor.toml"))["edits"], edits);
    }
    let imports = fixture.run_json_command("history --imports --config editor.toml");
    assert_fields_kept(&imports["imports"], &expected["imports"]);
    for process in fixture.list_processes() {
        let log = fs::read_to_string(process.get_log_file()).unwrap();
        assert!(!log.contains("corrupt"), "{}: {log}", process.name);
    }

    let retry = "put dose --file dose --title Dose --idempotency-key fixture-key --config editor.toml";
    fixture.write_file("dose", "5 mg");
    assert_eq!(fixture.run_json_command(retry)["version"], 2);
    fixture.run_command("put es/nuevo --value 1 --config spanish.toml");
    assert!(!fixture.create_command("put new --value 1 --config spanish.toml").output().unwrap().status.success());
    let version = fixture.run_json_command("revert first-import --config editor.toml")["version"].as_u64().unwrap();
    assert_eq!(fixture.get_value("guide-50", version), b"Drink clean water 50.");
    assert_eq!(fixture.get_value("guide-55", version), b"Edited again");
}

#[test]
fn a_root_record_of_release_0_2_0_restores_its_root_document() {
    let fixture = Fixture::with_archived_cluster(ARCHIVE);
    let session = tpir_client::sans_io::Session::new(&fixture.load_client_config(), Default::default()).unwrap();
    let (path, bytes) = tpir_fixtures::files::read_files(&fixture.get_path("client.floor.roots")).pop_first().unwrap();
    let record = tpir_client::sans_io::RootRecord { name: path.display().to_string(), bytes };
    assert!(session.export_root_record().name.starts_with("1-"));
    session.import_root_records(&[record]).unwrap();
    assert!(session.export_root_record().name.starts_with("4-"));
}

#[test]
fn release_0_4_0_opens_whole_and_its_reverts_and_deferred_records_are_honoured() {
    let fixture = Fixture::with_archived_cluster("crates/cli/tests/fixtures/release-0.4.0.tar.xz");
    fixture.start_cluster("");
    assert_all_records_exported(&fixture);
    let expected: Value = serde_json::from_str(&fixture.read_file("expected.json")).unwrap();
    for (key, edits) in expected.as_object().unwrap() {
        assert_fields_kept(&run_editor(&fixture, &format!("history {key}"))["edits"], edits);
    }
    fixture.write_file("blue.css", "p{color:blue}");
    let report =
        fixture.run_json_command("import feed.csv --value-format html --style-sheet blue.css --config cms.toml");
    assert_eq!(list_keys(&report["later_edits"]), ["dose"]);
    wait_until("the leader has indexed every record", || {
        run_search(&fixture, "quokka") == (vec!["quokka".into()], true)
    });
}
