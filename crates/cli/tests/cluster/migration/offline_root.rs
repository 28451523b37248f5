//! Moving a migrated deployment from its one key to an offline root.

use rustix::process::Signal;

use super::*;
use crate::keys::replace_signing_key;

#[test]
fn readers_editors_and_nodes_keep_their_files_when_the_only_key_is_retired() {
    let fixture = extract_old_cluster();
    fixture.start_cluster("");
    assert_eq!(fixture.get_value("unkeyed", 0), b"last edit");
    fixture.assert_usage_error("owner rotate-signing-key --keys keys/owner", "rotate-root-key");
    fixture.run_command("owner rotate-root-key --keys keys/owner --new-root-key offline.key");
    fixture.run_command("owner rotate-signing-key --keys keys/owner --root-key offline.key");
    replace_signing_key(&fixture, "offline.key");

    fixture.stop_processes(Signal::KILL, |_| true);
    fixture.start_cluster("");
    fixture.run_command("put by-alice --value 1 --config alice.toml");
    assert_eq!(fixture.get_value("unkeyed", fixture.put_value("new", b"")), b"last edit");
    assert!(!fixture.read_file("client.toml").contains("root_chain"));
    let mut records = fs::read_dir(fixture.get_path("client.floor.roots")).unwrap();
    assert!(records.any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with("3-")));
    fixture.run_command("get rotated --config keys/owner/client.toml");
}

#[test]
fn mirror_with_format_1_data_migrates_after_both_keys_were_rotated() {
    let fixture = extract_old_cluster();
    fixture.start_cluster("");
    fixture.run_command("owner rotate-root-key --keys keys/owner --new-root-key offline.key");
    fixture.run_command("owner rotate-signing-key --keys keys/owner --root-key offline.key");
    replace_signing_key(&fixture, "offline.key");

    fixture.stop_processes(Signal::KILL, |process| process.name == "mirror-7");
    restore_old_data(&fixture, "mirror-7", "mirror-7");
    for name in ["mirror-7/data.high-water-mark", "mirror-7/data.high-water-mark.root"] {
        fs::remove_file(fixture.get_path(name)).unwrap();
    }
    let _mirror = fixture.spawn_node("mirror", "mirror-7");
    assert!(!wait_for_retirement(&fixture, "mirror-7"));
}
