//! `tpir bench` and `tpir check`.

use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::fixture::Fixture;

const BENCH: &str = "bench --config client.toml --editor-config editor.toml --lookup-timeout 60 --warmup 0 --seed 1";

fn export_records(fixture: &Fixture) -> Vec<String> {
    let text = String::from_utf8(fixture.run_command("export --config editor.toml")).unwrap();
    let mut lines: Vec<_> = text.lines().map(String::from).collect();
    lines.sort();
    lines
}

#[test]
fn bench_checks_every_answer_and_restores_the_table() {
    let fixture = Fixture::with_synthetic_cluster("");
    let records = export_records(&fixture);
    let report = fixture.run_json_command(&format!(
        "{BENCH} --rate 20,40 --duration 1.5 --cold-share 0.2 --edits-per-hour 200000 --corrupt-operators 1,2 \
         --history history.gz"
    ));
    assert_eq!((&report["wrong"], &report["refused"]), (&0.into(), &0.into()));
    assert_eq!(report["checked"], report["lookups"]);
    for field in ["lookups", "p50_ms", "p99_ms", "p999_ms", "bytes_up", "bytes_down", "audited"] {
        assert!(report[field].as_f64() > Some(0.0), "{field} in {report}");
    }
    assert!(report["cold"]["bytes_up"].as_u64() > report["warm"]["bytes_up"].as_u64());
    assert_eq!(fixture.run_json_command("check history.gz"), report);
    assert_eq!(export_records(&fixture), records);

    let report = fixture
        .run_json_command(&format!("{BENCH} --rate 20 --duration 1 --corrupt-operators 1,2,3 --history refused"));
    assert_eq!(report["refused"], report["lookups"]);
    fixture.assert_exit_code("check refused --available 0..100", 1);

    let report =
        fixture.run_json_command(&format!("{BENCH} --rate 20 --duration 1 --stall-share 1 --stall-duration 0.3"));
    assert!(report["p50_ms"].as_f64() >= Some(300.0));
}

#[test]
fn histories_of_two_editing_generators_merge_into_one_complete_check() {
    let fixture = Fixture::with_synthetic_cluster("");
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 10;
    let run_generator = |index| {
        let load = "--rate 30 --duration 3 --edits-per-hour 200000";
        fixture
            .run_json_command(&format!("{BENCH} {load} --start-at {start} --generator {index}/2 --history {index}.gz"))
    };
    let reports = std::thread::scope(|scope| {
        [0, 1].map(|index| scope.spawn(move || run_generator(index))).map(|thread| thread.join().unwrap())
    });
    let lookup_count: u64 = reports.iter().map(|report| report["lookups"].as_u64().unwrap()).sum();
    assert_eq!(fixture.run_json_command("check 0.gz 1.gz")["checked"], lookup_count);
    fixture.assert_usage_error("check 0.gz 0.gz", "generator index 0");
}

#[test]
fn imported_records_are_never_edited_and_a_trace_is_checked_against_its_table_file() {
    let fixture = Fixture::new();
    let table = "{\"key\": \"key-0\", \"value\": \"first\"}\n{\"key\": \"b\", \"value_base64\": \"AAE=\"}\n";
    fixture.write_file("table.jsonl", table);
    fixture.start_cluster("--import table.jsonl");
    let records = export_records(&fixture);
    fixture.run_command(&format!("{BENCH} --rate 10 --duration 2 --edits-per-hour 100000 --keep-edits"));
    let edited_records = export_records(&fixture);
    assert!(edited_records.len() > records.len() && records.iter().all(|record| edited_records.contains(record)));

    let trace = r#"{"at_ms": 0, "op": "get", "client": 1, "key": "key-0"}
        {"at_ms": 10, "op": "put", "key": "b", "value": "second"}
        {"at_ms": 10, "op": "delete", "client": "editor", "key": "b"}
        {"at_ms": 900, "op": "get", "client": 1, "key": "b"}
        {"at_ms": 20.5, "op": "get", "client": "phone", "key": "absent"}"#;
    fixture.write_file("trace.jsonl", trace);
    let replay = format!("{BENCH} --trace trace.jsonl --table table.jsonl");
    let report = fixture.run_json_command(&replay);
    assert_eq!([&report["checked"], &report["cold"]["lookups"], &report["edits"]["acknowledged"]], [3, 2, 2]);

    fixture.write_file("table.jsonl", table.replace("first", "other"));
    let output = fixture.assert_exit_code(&format!("{replay} --json"), 1);
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["wrong"], 1);
    fixture.write_file("trace.jsonl", trace.replace(", \"value\": \"second\"", ""));
    fixture.assert_usage_error(&replay, "trace.jsonl, line 2");
}

#[test]
fn invalid_arguments_and_histories_are_usage_errors() {
    let fixture = Fixture::new();
    for arguments in ["--rate nan", "--rate 1 --duration 0", "--rate 1 --cold-share 2", "--rate 1 --generator 2/2"] {
        fixture.assert_usage_error(&format!("{BENCH} {arguments}"), "invalid value");
    }
    fixture.assert_usage_error(BENCH, "--rate");
    fixture.write_file("history", "not JSON");
    fixture.assert_usage_error("check history", "line 1 is not a history entry");
}
