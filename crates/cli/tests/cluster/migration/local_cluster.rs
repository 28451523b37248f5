//! `tpir cluster up` on an old directory.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use tpir_fixtures::files::read_files;

use super::*;

#[test]
fn cluster_up_keeps_records_titles_credentials_idempotency_keys_and_floors() {
    let fixture = extract_old_cluster();
    let read_config_files = || {
        let files = read_files(&fixture.get_path(".")).into_iter();
        Vec::from_iter(files.filter(|(path, _)| path.extension().is_some_and(|extension| extension == "toml")))
    };
    let config_files = read_config_files();
    fixture.start_cluster("");
    assert_all_records_exported(&fixture);
    let lookup = fixture.run_json_command("get unkeyed --config client.toml");
    assert!(lookup["version"].as_u64() >= Some(MIGRATED_VERSION), "{lookup}");
    assert_eq!(fixture.get_value("unkeyed", 0), b"last edit");
    assert_eq!(fixture.get_value("binary", 0), [0, 255, 0, 128, 0]);
    fixture.assert_exit_code("get guide-7 --config client.toml", 1);
    let hits = &fixture.run_json_command("search snake --config client.toml")["hits"];
    assert_eq!((&hits[0]["key"], &hits[0]["title"]), (&json!("guide-9"), &json!("Snake bites")));

    let mut retry =
        fixture.create_command("put keyed --value first --idempotency-key fixture-key --config editor.toml");
    let output = retry.args(["--json", "--title", "Keyed request"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["version"], 2);
    assert_eq!(fixture.run_command("editor list --config publisher-0/config.toml"), b"admin\nalice\n");
    assert!(!fixture.create_command("put new --value 1 --config bob.toml").output().unwrap().status.success());
    fixture.run_command("put new --value 1 --config alice.toml");
    // The old limit, and not the default, applies.
    let version = fixture.put_value("large", &[b'x'; 6000]);
    fixture.write_file("too-large", [b'x'; 6001]);
    let output = fixture.create_command("put large --file too-large --config editor.toml").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("6000"), "{output:?}");
    assert_eq!(fixture.get_value("keyed", version), b"second");

    assert!(list_durable_nodes().all(|node| !wait_for_retirement(&fixture, &node)));
    assert!(read_config_files() == config_files);
}

#[test]
fn old_floor_file_still_prevents_lower_versions() {
    let fixture = extract_old_cluster();
    fixture.run_command(&fixture.format_up_command("--no-start"));
    let old_floor = fixture.read_file("client.floor");
    fixture.start_cluster("");
    fixture.write_file("client.floor", old_floor.replace(&format!("= {NEWEST_VERSION}"), "= 999999"));
    fixture.assert_exit_code("get late --config client.toml --timeout 1", 3);
    fixture.write_file("client.floor", old_floor);
    assert_eq!(fixture.get_value("late", 0), b"after the copy");
}

#[test]
fn format_1_backups_are_old_disks_after_the_migration() {
    let fixture = extract_old_cluster();
    fixture.start_cluster("");
    let version = fixture.put_value("new", b"after the migration");
    let restored_nodes = ["publisher-0", "publisher-1", "publisher-2", "mirror-1", "mirror-7"];
    fixture.stop_processes(Signal::KILL, |process| restored_nodes.contains(&&*process.name));
    restored_nodes.iter().for_each(|node| restore_old_data(&fixture, node, node));
    fixture.start_cluster("");
    assert!(fixture.put_value("newer", b"after the restore") > version);
    assert_eq!(fixture.get_value("new", version), b"after the migration");
    assert!(restored_nodes.iter().all(|node| !wait_for_retirement(&fixture, node)));

    // A second migration would sign another version with the same number, and lose both edits.
    fixture.run_command("cluster down --dir .");
    list_durable_nodes().for_each(|node| restore_old_data(&fixture, &node, &node));
    fixture.assert_usage_error(&fixture.format_up_command("--detach"), "shows that the migrated table was used");
}

#[test]
fn damaged_and_lost_disks_are_skipped_and_damaged_logs_are_kept() {
    let fixture = extract_old_cluster();
    for node in ["publisher-0", "publisher-1", "publisher-2"] {
        fs::remove_dir_all(fixture.get_path(&format!("{node}/data"))).unwrap();
    }
    fixture.write_file("mirror-1/data/table-1/log.redb", "damaged");
    for id in 2..=5 {
        fixture.write_file(&format!("mirror-{id}/data/table-1/rows-000.segment"), "damaged");
    }
    // The intact copies on mirrors 6 and 7 lack acknowledged edits.
    fixture.assert_usage_error(&fixture.format_up_command("--detach"), "no copy of the newest version, 122, is intact");

    restore_old_data(&fixture, "mirror-5", "mirror-5");
    fixture.start_cluster("");
    assert_all_records_exported(&fixture);
    assert_eq!(Vec::from_iter(list_durable_nodes().filter(|node| wait_for_retirement(&fixture, node))), ["mirror-1"]);
    assert_eq!(fixture.read_file("mirror-1/data/superseded-format-1/table-1/log.redb"), "damaged");
}
