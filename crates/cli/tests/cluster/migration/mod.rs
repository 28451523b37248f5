//! Migrating a cluster that release 0.1.0 wrote. `crates/core/migration/tests/fixtures/generate.sh` describes it.
//!
//! Its newest version is on publisher-2 and mirrors 1 to 5. Mirror 6 and the store of publisher-1, though not its Raft
//! log, are two edits behind. publisher-0 and mirror 7 are backups from an earlier epoch.

mod local_cluster;
mod offline_root;
mod power_loss;
mod real_deployment;

use std::fs;

use serde_json::Value;
use tpir_fixtures::wait_until;

use crate::fixture::Fixture;

const NEWEST_VERSION: u64 = 122;
const MIGRATED_VERSION: u64 = NEWEST_VERSION + 1000;
const ARCHIVE: &str = "crates/core/migration/tests/fixtures/cluster.tar.xz";

fn extract_old_cluster() -> Fixture {
    Fixture::with_archived_cluster(ARCHIVE)
}

/// Replaces the data directory of the stopped `node` with the format 1 directory of `source_node`.
fn restore_old_data(fixture: &Fixture, node: &str, source_node: &str) {
    fs::remove_dir_all(fixture.get_path(&format!("{node}/data"))).unwrap();
    fixture
        .extract_paths(ARCHIVE, &[&format!("--transform=s/{source_node}/{node}/"), &format!("./{source_node}/data")]);
}

fn list_durable_nodes() -> impl Iterator<Item = String> {
    (0..3).map(|index| format!("publisher-{index}")).chain((1..=7).map(|id| format!("mirror-{id}")))
}

/// Compares an export with the one that the old release wrote.
#[track_caller]
pub fn assert_all_records_exported(fixture: &Fixture) {
    let parse_records = |text: &str| {
        let mut records: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        records.sort_by_key(|record| record["key"].to_string());
        records
    };
    let export = String::from_utf8(fixture.run_command("export --config editor.toml")).unwrap();
    assert_eq!(parse_records(&export), parse_records(&fixture.read_file("expected.jsonl")));
}

/// The paths are in the order in which the data moves, so a rename between two checks cannot hide it.
fn has_retired_old_data(fixture: &Fixture, node: &str) -> bool {
    let names = ["table-1/rows-000.segment", "prepared", "format-1", "staging-format-1"];
    names.iter().all(|name| !fixture.get_path(&format!("{node}/data/{name}")).exists())
}

/// Waits until `node` has replaced its format 1 data, and returns whether it has kept that data.
fn wait_for_retirement(fixture: &Fixture, node: &str) -> bool {
    wait_until(&format!("{node} retires its format 1 data"), || has_retired_old_data(fixture, node));
    fixture.get_path(&format!("{node}/data/superseded-format-1")).exists()
}
