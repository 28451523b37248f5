//! The checks of matrix size and lookup traffic, and a row width that the owner chose.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::Signal;
use tpir_editor::ApiClient;
use tpir_table::synthetic::generate_record;

use crate::editing::wait_until_relayout_is_possible;
use crate::fixture::{ChildGuard, Fixture};

/// Returns the number of rows and their width.
fn read_geometry(fixture: &Fixture) -> (u64, u64) {
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let table = tokio::runtime::Runtime::new().unwrap().block_on(client.get_table_info()).unwrap();
    (table.row_count, table.row_bytes)
}

/// Writes rows whose values have `stored_bytes` after compression.
fn write_feed(fixture: &Fixture, record_count: u64, stored_bytes: usize) {
    let rows = (0..record_count)
        .map(|index| format!("new-{index},{}\n", hex::encode(generate_record(1 << 20 | index, stored_bytes).value)));
    fixture.write_file("feed.csv", format!("id,text\n{}", String::from_iter(rows)));
}

#[track_caller]
fn run_refused_command(fixture: &Fixture, arguments: &str) -> String {
    String::from_utf8(fixture.assert_exit_code(&format!("{arguments} --config editor.toml"), 3).stderr).unwrap()
}

#[test]
fn a_record_that_would_multiply_the_matrix_needs_the_relayout_that_the_refusal_names() {
    let fixture = Fixture::new();
    fixture.start_cluster("--synthetic 10000x1024 --row-bytes 1088 --max-value-bytes 1000000");
    let (geometry, value) = (read_geometry(&fixture), generate_record(0, 70_000).value);
    fixture.write_file("value", &value);
    write_feed(&fixture, 1, 70_000);
    let put = "put large --file value --allow-wider-rows";
    run_refused_command(&fixture, "import feed.csv --allow-wider-rows");
    let message = run_refused_command(&fixture, put);
    assert_eq!(read_geometry(&fixture), geometry);

    let command = message.split('`').nth(1).unwrap().strip_prefix("tpir ").unwrap();
    fixture.run_command(&format!("{command} --config editor.toml"));
    let version = fixture.run_json_command(&format!("{put} --config editor.toml"))["version"].as_u64().unwrap();
    assert_eq!((fixture.get_value("large", version), read_geometry(&fixture).0), (value, 384));
}

#[test]
fn an_import_that_would_widen_the_rows_is_refused_before_any_effect() {
    let fixture = Fixture::with_synthetic_cluster("--max-value-bytes 1000000");
    let geometry = read_geometry(&fixture);
    write_feed(&fixture, 300, 50_000);
    for command in ["import feed.csv --dry-run", "import feed.csv"] {
        assert!(run_refused_command(&fixture, command).contains("--allow-wider-rows"));
        assert_eq!(read_geometry(&fixture), geometry);
    }
    fixture.run_command("import feed.csv --allow-wider-rows --dry-run --config editor.toml");
    assert_eq!(read_geometry(&fixture), geometry);
    assert_eq!(fixture.run_json_command("import feed.csv --allow-wider-rows --config editor.toml")["added"], 300);
}

#[test]
fn a_chosen_row_width_outlasts_growth_and_a_deleted_large_record() {
    let fixture = Fixture::with_synthetic_cluster("--max-value-bytes 65536 --row-bytes 1024");
    write_feed(&fixture, 40_000, 200);
    fixture.run_command("import feed.csv --config editor.toml");
    assert_eq!(read_geometry(&fixture).1, 1024);

    // The dictionary is trained on a random sample, and so may compress some of these.
    let keys = Vec::from_iter((0..16).map(|index| format!("large-{index}")));
    (1 << 21..).zip(&keys).for_each(|(index, key)| _ = fixture.put_value(key, &generate_record(index, 3000).value));
    fixture.run_command("table relayout --config editor.toml");
    assert!(read_geometry(&fixture).1 > 3000);
    keys.iter().for_each(|key| _ = fixture.run_command(&format!("delete {key} --config editor.toml")));
    fixture.run_command("table relayout --config editor.toml");
    assert_eq!(read_geometry(&fixture).1, 1024);
}

#[test]
fn an_import_does_not_replace_a_relayout_with_options() {
    let fixture = Fixture::with_synthetic_cluster("");
    let rows = String::from_iter((0..2100).map(|index| format!("new-{index},Guide {index},text\n")));
    fixture.write_file("feed.csv", format!("id,name,text\n{rows}"));
    let spawn_command = |arguments: &str| {
        let mut command = fixture.create_command(&format!("{arguments} --config editor.toml"));
        let mut child = ChildGuard(command.stderr(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(child.0.stderr.as_mut().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("waiting until operators")));
        child
    };
    wait_until_relayout_is_possible(&fixture);
    // Each relayout waits for the stopped server.
    fixture.stop_processes(Signal::KILL, |process| process.name.starts_with("scan-7"));
    drop(spawn_command("import feed.csv"));
    let children = ["table relayout --row-bytes 2048", "import feed.csv"].map(spawn_command);
    fixture.start_cluster("");
    assert_eq!(children.map(|mut child| child.0.wait().unwrap().success()), [true; 2]);
    assert_eq!(read_geometry(&fixture).1, 2048);
}
