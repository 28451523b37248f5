//! Imports and reverts make progress beside single edits and on a slow disk.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_editor::ApiClient;
use tpir_fixtures::wait_until;
use tpir_protocol::edit::{EditRequest, Operation};

use crate::corrections::{export_records, list_keys, run_editor};
use crate::fixture::{ChildGuard, Fixture};
use crate::publisher_processes::{restart_publishers, wait_for_edit};

const RECORD_COUNT: usize = 1500;

/// Writes `table.csv` and `release.csv`, which has other titles and values, and starts a cluster with the first.
fn start_fixture() -> Fixture {
    let fixture = Fixture::new();
    for name in ["table", "release"] {
        let format_row = |index: usize| {
            let text = format!("{:032x}", StdRng::seed_from_u64((index * 10 + name.len()) as u64).random::<u128>());
            format!("{index},{name} {} {},{name} {text}\n", &text[..8], &text[8..16])
        };
        let rows = String::from_iter((0..RECORD_COUNT).map(format_row));
        fixture.write_file(&format!("{name}.csv"), format!("key,title,value\n{rows}"));
    }
    fixture.start_cluster("--import table.csv");
    fixture
}

#[test]
fn an_import_is_written_although_single_edits_of_its_keys_never_pause() {
    let (fixture, is_finished) = (start_fixture(), AtomicBool::new(false));
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let edit_records = || {
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let keys = (0..RECORD_COUNT).take_while(|_| !is_finished.load(Ordering::Relaxed));
        let send_put = |index: usize| {
            let request = EditRequest { operations: vec![Operation::put_value(index.to_string(), b"edited".into())] };
            runtime.block_on(client.apply_edits(&request, None)).unwrap();
        };
        keys.map(send_put).count()
    };
    let (output, edit_count) = std::thread::scope(|scope| {
        let editor = scope.spawn(edit_records);
        let output =
            fixture.create_command("import release.csv --keep-corrections --json --config editor.toml").output();
        is_finished.store(true, Ordering::Relaxed);
        (output.unwrap(), editor.join().unwrap())
    });
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["changed"], RECORD_COUNT - list_keys(&report["later_edits"]).len());
    for (key, record) in export_records(&fixture) {
        let expected = if key.parse::<usize>().unwrap() < edit_count { "edited" } else { "release" };
        assert!(record["value"].as_str().unwrap().starts_with(expected), "{record}");
    }
}

#[test]
fn a_revert_is_committed_although_its_planning_outlasts_the_timeout() {
    let fixture = start_fixture();
    run_editor(&fixture, "import release.csv --import-id release");
    let library_path = fixture.compile_library("delay_io.c");
    let _publishers = restart_publishers(&fixture, |index, command| {
        let path = format!("publisher-{index}/config.toml");
        let mut config: tpir_publisher::Config = toml::from_str(&fixture.read_file(&path)).unwrap();
        (config.edits.timeout_ms, config.edits.automatic_relayout) = (500.try_into().unwrap(), false);
        fixture.write_file(&path, toml::to_string(&config).unwrap());
        command.env("LD_PRELOAD", &library_path).env("TPIR_TRIGGER_FILE", fixture.get_path("slow"));
        command.envs([("TPIR_SLOW_FILE", ".segment"), ("TPIR_DELAY_MS", "5")]);
    });
    wait_for_edit(&fixture);
    fixture.write_file("slow", "");
    let mut command = fixture.create_command("revert release --config editor.toml");
    let mut revert = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
    wait_until("the revert ends", || revert.0.try_wait().unwrap().is_some());
    assert!(revert.0.wait().unwrap().success());
    std::fs::remove_file(fixture.get_path("slow")).unwrap();
    let records = export_records(&fixture);
    assert!((0..RECORD_COUNT).all(|index| records[&index.to_string()]["value"].as_str().unwrap().starts_with("table")));
}
