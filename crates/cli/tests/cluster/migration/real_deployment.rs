//! The steps of `docs/runbook.md`, in which the migrating replica cannot read the other nodes' disks.

use std::fs;

use tpir_fixtures::files::read_files;

use super::*;
use crate::fixture::ChildGuard;

fn spawn_nodes(fixture: &Fixture, role: &str, indices: impl IntoIterator<Item = u8>) -> Vec<ChildGuard> {
    let suffix = if role == "scan" { "-r0-s0" } else { "" };
    indices.into_iter().map(|index| fixture.spawn_node(role, &format!("{role}-{index}{suffix}"))).collect()
}

/// Repeats a command while the nodes that it needs are starting, until its output contains `expected_text`.
#[track_caller]
fn wait_for_output(fixture: &Fixture, arguments: &str, expected_text: &str) {
    wait_until(&format!("`tpir {arguments}` prints {expected_text:?}"), || {
        let output = fixture.create_command(arguments).output().unwrap();
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).contains(expected_text)
    });
}

#[test]
fn table_without_publishers_is_migrated_from_a_mirror_and_prepared_beside_the_old_mirrors() {
    let fixture = extract_old_cluster();
    for node in list_durable_nodes().take(3) {
        fs::remove_dir_all(fixture.get_path(&format!("{node}/data"))).unwrap();
        fixture.run_command(&format!("node init publisher --config {node}/config.toml"));
    }
    let migrate = "migrate publisher --config publisher-0/config.toml";
    fixture.assert_usage_error(migrate, "first start replica 1");
    let mut nodes = spawn_nodes(&fixture, "publisher", [1, 2]);
    wait_for_output(&fixture, migrate, "found no readable format 1 table");
    fixture.assert_usage_error(&format!("{migrate} --from keys"), "keys is no format 1 data directory");
    fixture.assert_usage_error("migrate mirror --config mirror-1/config.toml", "it has no table");
    fixture.run_command(&format!("{migrate} --from mirror-7/data --from mirror-3/data"));
    nodes.extend(spawn_nodes(&fixture, "publisher", [0]));

    for id in 1..=7 {
        let table_path = fixture.get_path(&format!("mirror-{id}/data/table-1"));
        let old_files = read_files(&table_path);
        // A running old mirror holds these locks.
        let locks = ["..", "log.redb"].map(|name| fs::File::open(table_path.join(name)).unwrap());
        locks.iter().for_each(|file| file.lock().unwrap());
        let expected_text = format!("Downloaded version {MIGRATED_VERSION}");
        wait_for_output(&fixture, &format!("migrate mirror --config mirror-{id}/config.toml"), &expected_text);
        assert!(read_files(&table_path) == old_files);
    }
    // Without a source, the mirrors can only start from what they have prepared.
    drop(nodes);
    let mirrors = spawn_nodes(&fixture, "mirror", 1..=7);
    wait_until("the mirrors listen", || {
        (1..=7).all(|id| fixture.read_file(&format!("mirror-{id}/node.log")).contains("listening"))
    });
    drop(mirrors);
    fixture.start_cluster("");
    assert_all_records_exported(&fixture);
    assert!(list_durable_nodes().all(|node| !wait_for_retirement(&fixture, &node)));
}

#[test]
fn mirrors_that_prepared_a_lost_migration_take_the_repeated_one() {
    let fixture = extract_old_cluster();
    let migrate_on_empty_disks = |options: &str| {
        for node in list_durable_nodes().take(3) {
            fs::remove_dir_all(fixture.get_path(&format!("{node}/data"))).unwrap();
            fixture.run_command(&format!("node init publisher --config {node}/config.toml"));
        }
        let mut nodes = spawn_nodes(&fixture, "publisher", [1, 2]);
        let migrate = format!("migrate publisher --config publisher-0/config.toml --from mirror-3/data {options}");
        wait_for_output(&fixture, &migrate, &format!("version {MIGRATED_VERSION}"));
        nodes.extend(spawn_nodes(&fixture, "publisher", [0]));
        nodes
    };
    let publishers = migrate_on_empty_disks("");
    for id in 1..=7 {
        wait_for_output(&fixture, &format!("migrate mirror --config mirror-{id}/config.toml"), "Downloaded version");
    }
    drop(publishers);
    let _publishers = migrate_on_empty_disks("--row-bytes 32768");
    let _nodes = [spawn_nodes(&fixture, "mirror", 1..=7), spawn_nodes(&fixture, "scan", 1..=7)];
    wait_for_output(&fixture, "get unkeyed --config client.toml", "last edit");
    assert_all_records_exported(&fixture);
    assert_eq!(fixture.get_value("new", fixture.put_value("new", b"value")), b"value");
}

#[test]
fn migration_of_an_old_disk_is_never_served_and_can_be_replaced() {
    let fixture = extract_old_cluster();
    // Only mirrors 4 and 5 still have the last two edits, so five mirrors accept a table without them.
    (1..=3).for_each(|id| restore_old_data(&fixture, &format!("mirror-{id}"), "mirror-6"));
    let mut nodes = spawn_nodes(&fixture, "publisher", [0, 2]);
    let migrate = "migrate publisher --config publisher-1/config.toml";
    wait_for_output(&fixture, migrate, "Migrated version 120");
    let migrating_replica = spawn_nodes(&fixture, "publisher", [1]);
    wait_for_output(&fixture, "migrate mirror --config mirror-4/config.toml", "this mirror holds version 122");
    nodes.extend(spawn_nodes(&fixture, "mirror", 1..=7));
    nodes.extend(spawn_nodes(&fixture, "scan", 1..=7));
    wait_for_output(&fixture, "table recover --config publisher-0/config.toml", "[4, 5]");
    // Longer than a mirror without a leader waits.
    fixture.assert_exit_code("get late --config client.toml --timeout 8", 3);
    assert!(fixture.get_path("mirror-4/data/table-1/rows-000.segment").exists());

    drop(migrating_replica);
    for options in ["", "--from mirror-7/data", "--from publisher-2/data"] {
        fixture.assert_usage_error(&format!("{migrate} {options}"), "has been migrated to version 1120");
    }
    let migrate = format!("{migrate} --from mirror-4/data");
    fixture.run_command(&migrate);
    let migrating_replica = spawn_nodes(&fixture, "publisher", [1]);
    wait_for_output(&fixture, "get unkeyed --config client.toml", "last edit");
    assert_all_records_exported(&fixture);
    assert!(list_durable_nodes().all(|node| !wait_for_retirement(&fixture, &node)));

    drop(migrating_replica);
    fixture.extract_paths(ARCHIVE, &["--transform=s/mirror-4/backup/", "./mirror-4/data"]);
    fixture.assert_usage_error(&migrate.replace("mirror-4", "backup"), "has reached version");
}

#[test]
fn override_continues_without_a_mirror_and_all_newer_data_is_kept() {
    let fixture = extract_old_cluster();
    (1..=4).for_each(|id| restore_old_data(&fixture, &format!("mirror-{id}"), "mirror-6"));
    let mut nodes = spawn_nodes(&fixture, "publisher", [0, 2]);
    wait_for_output(&fixture, "migrate publisher --config publisher-1/config.toml", "Migrated version 120");
    nodes.extend(spawn_nodes(&fixture, "publisher", [1]));
    nodes.extend(spawn_nodes(&fixture, "mirror", 1..=7));
    nodes.extend(spawn_nodes(&fixture, "scan", 1..=7));
    let recover = "table recover --config publisher-0/config.toml";
    wait_for_output(&fixture, recover, "[5]");
    fixture.run_command(&format!("{recover} --accept-loss-after 1120"));
    assert_eq!(fixture.get_value("guide-9", fixture.put_value("new", b"value")), b"retitled");

    // publisher-1 has the two edits only in its Raft log.
    let keeping_nodes = Vec::from_iter(list_durable_nodes().filter(|node| wait_for_retirement(&fixture, node)));
    assert_eq!(keeping_nodes, ["publisher-1", "publisher-2", "mirror-5"]);
    let metrics_address = crate::fixture::get_metrics_address(&fixture.find_process("mirror-5"));
    wait_until("the mirror has started and counts its superseded table", || {
        tpir_fixtures::fetch_metric(metrics_address, "tpir_mirror_superseded_tables") == Some(1.0)
    });
}

#[test]
fn mirror_that_received_edits_after_preparing_refuses_the_prepared_table() {
    let fixture = extract_old_cluster();
    let mut nodes = spawn_nodes(&fixture, "publisher", [0, 2]);
    wait_for_output(&fixture, "migrate publisher --config publisher-1/config.toml", "Migrated version 120");
    nodes.extend(spawn_nodes(&fixture, "publisher", [1]));
    wait_for_output(&fixture, "migrate mirror --config mirror-6/config.toml", "Downloaded version 1120");
    fixture.extract_paths(ARCHIVE, &["--transform=s/mirror-5/mirror-6/", "./mirror-5/data"]);
    nodes.extend(spawn_nodes(&fixture, "mirror", [6]));
    wait_until("the mirror refuses", || {
        fixture.read_file("mirror-6/node.log").contains("this mirror holds version 122")
    });
    assert!(!fixture.read_file("mirror-6/node.log").contains("listening"));
    assert!(fixture.get_path("mirror-6/data/format-1/table-1/rows-000.segment").exists());
}
