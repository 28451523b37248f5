//! `put`, `delete`, `import` and `export`.

use std::fs::File;

use rustix::process::Signal;
use serde_json::Value;
use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture, SYNTHETIC_RECORD_COUNT};

/// Returns the version and the counts of added, changed, unchanged and deleted records.
#[track_caller]
fn import_file(fixture: &Fixture, arguments: &str) -> (u64, [u64; 4]) {
    let report = fixture.run_json_command(&format!("import {arguments} --config editor.toml"));
    (get_version(&report), ["added", "changed", "unchanged", "deleted"].map(|name| report[name].as_u64().unwrap()))
}

fn get_version(report: &Value) -> u64 {
    report["version"].as_u64().unwrap()
}

#[test]
fn import_writes_only_differences_and_export_round_trips() {
    let fixture = Fixture::new();
    fixture.write_file("first.csv", "id,name,text\na,Asthma,one\nb,Burns,two\nc,Cough,three\nd,Diet,four\n");
    fixture.write_file("second.csv", "ID;Name;Text\r\na;Asthma;one\r\nb;Burns;=2\r\nc;Colds;three\r\ne;Eyes;five\r\n");
    fixture.start_cluster("--import first.csv");
    let (first_version, counts) = import_file(&fixture, "first.csv");
    assert_eq!(counts, [0, 0, 4, 0]);

    fixture.write_file("invalid.csv", "id,text\nf,six\nf,seven\n");
    fixture.assert_usage_error("import invalid.csv --config editor.toml", "line 3: duplicate key");
    fixture.write_file("truncated.csv", "id,text\nf,six\n");
    fixture.assert_usage_error("import truncated.csv --delete-missing --config editor.toml", "delete 4 of 4 records");
    assert_eq!(import_file(&fixture, "second.csv --dry-run"), (first_version, [1, 2, 1, 0]));

    let (version, counts) = import_file(&fixture, "second.csv --delete-missing");
    assert_eq!(counts, [1, 2, 1, 1]);
    assert_eq!(fixture.get_value("b", version), b"=2");
    fixture.assert_exit_code("get d --config client.toml", 1);

    let version = fixture.put_value("binary", &[0, 255, 0]);
    for name in ["export.jsonl", "export.csv", "export.tsv"] {
        assert_eq!(fixture.run_json_command(&format!("export {name} --config editor.toml"))["record_count"], 5);
        assert_eq!(import_file(&fixture, &format!("{name} --delete-missing")), (version, [0, 0, 5, 0]));
    }
    assert_eq!(fixture.run_command("export --config editor.toml"), fixture.read_file("export.jsonl").as_bytes());

    let mut import = fixture.create_command("import - --format csv --json --config editor.toml");
    let output = import.stdin(File::open(fixture.get_path("first.csv")).unwrap()).output().unwrap();
    assert_eq!(fixture.get_value("d", get_version(&serde_json::from_slice(&output.stdout).unwrap())), b"four");
}

#[test]
fn export_refuses_the_extension_of_an_unsupported_format() {
    let fixture = Fixture::new();
    for name in ["guides.xlsx", "guides.csv.gz"] {
        fixture.assert_usage_error(&format!("export {name} --config editor.toml"), "unsupported format");
    }
}

#[test]
fn a_killed_import_that_grows_the_table_resumes() {
    const RECORD_COUNT: u64 = 60_000;
    let fixture = Fixture::with_synthetic_cluster("");
    let lines = (0..RECORD_COUNT).map(|index| format!("{{\"key\":\"new-{index}\",\"value\":\"{index:0100}\"}}\n"));
    fixture.write_file("release.jsonl", String::from_iter(lines));
    let count_records = || fixture.run_json_command("export export.jsonl --config editor.toml")["record_count"].clone();
    let import = ChildGuard(fixture.create_command("import release.jsonl --config editor.toml").spawn().unwrap());
    wait_until("the import has written a record", || count_records() != SYNTHETIC_RECORD_COUNT);
    drop(import);

    let (version, [added, _, unchanged, _]) = import_file(&fixture, "release.jsonl");
    assert!(unchanged > 0 && added + unchanged == RECORD_COUNT);
    assert_eq!(count_records(), SYNTHETIC_RECORD_COUNT + RECORD_COUNT);
    assert_eq!(fixture.get_value("new-7", version), format!("{:0100}", 7).as_bytes());
}

#[test]
fn edits_honour_preconditions_idempotency_keys_and_the_value_limit() {
    let fixture = Fixture::with_synthetic_cluster("");
    let insert = "put a --value one --if-absent --config editor.toml";
    let reply = fixture.run_json_command(&format!("{insert} --idempotency-key first"));
    assert_eq!(fixture.run_json_command(&format!("{insert} --idempotency-key first")), reply);
    fixture.assert_exit_code(insert, 3);
    fixture.assert_exit_code(&format!("delete a --if-content-hash {} --config editor.toml", "0".repeat(64)), 3);
    assert_eq!(fixture.get_value("a", get_version(&reply)), b"one");
    let version = get_version(&fixture.run_json_command("delete a --config editor.toml"));
    fixture.assert_exit_code(&format!("get a --config client.toml --min-version {version}"), 1);

    let large_value = "x".repeat(32 << 10);
    fixture.write_file("large.csv", format!("key,value\nlarge,{large_value}\n"));
    fixture.assert_usage_error(
        "put large --file large.csv --config editor.toml",
        "limit is 4096; `tpir import --max-value-bytes",
    );
    fixture.assert_usage_error("import large.csv --config editor.toml", "line 2: value has 32768 bytes");
    let (version, _) = import_file(&fixture, "large.csv --max-value-bytes 32768");
    assert_eq!(fixture.get_value("large", version), large_value.as_bytes());
}

/// Runs an editing command, and returns its report and the title that the record `a` then has.
#[track_caller]
fn run_edit(fixture: &Fixture, command: &str) -> (Value, Value) {
    let report = fixture.run_json_command(&format!("{command} --config editor.toml"));
    let record = fixture.run_json_command(&format!("get a --config client.toml --min-version {}", report["version"]));
    (report, record["title"].clone())
}

#[test]
fn put_keeps_the_title_unless_no_title_is_set() {
    let fixture = Fixture::with_synthetic_cluster("");
    run_edit(&fixture, "put a --value one --title Asthma");
    let update = "put a --value two --idempotency-key update";
    let (report, title) = run_edit(&fixture, update);
    assert_eq!(title, "Asthma");
    assert_eq!(fixture.get_value("a", get_version(&report)), b"two");
    assert_eq!(fixture.run_command("search asthma --config client.toml"), b"a\tAsthma\n");

    run_edit(&fixture, "put a --value three --title Allergy");
    assert_eq!(run_edit(&fixture, update), (report, "Allergy".into()));

    assert_eq!(run_edit(&fixture, "put a --value four --no-title").1, Value::Null);
    fixture.assert_exit_code("search allergy --config client.toml", 1);
}

#[test]
fn keywords_and_ranks_reach_searches_and_stay_until_an_edit_sets_them() {
    let fixture = Fixture::with_synthetic_cluster("");
    let find_keys = |term: &str| {
        let report = fixture.run_json_command(&format!("search {term} --config client.toml"));
        String::from_iter(report["hits"].as_array().unwrap().iter().map(|hit| hit["key"].as_str().unwrap()))
    };
    fixture.write_file("towns.csv", "id,name,value,town,beds\na,Memorial,one,Peoria,1\nb,Memorial,two,Carthage,9\n");
    let import = "import towns.csv --keywords-field town --rank-field beds";
    run_edit(&fixture, import);
    assert_eq!([find_keys("peoria"), find_keys("memorial")], ["a", "ba"]);
    assert_eq!(run_edit(&fixture, import).0["changed"], 0);
    assert_eq!(run_edit(&fixture, "import towns.csv").0["changed"], 0);

    run_edit(&fixture, "put a --value three --title Memorial --rank 20");
    assert_eq!([find_keys("peoria"), find_keys("memorial")], ["a", "ab"]);
    fixture.run_command("export saved.csv --config editor.toml");
    run_edit(&fixture, "put a --value three --keywords Chester --keywords Illinois");
    fixture.assert_exit_code("search peoria --config client.toml", 1);
    assert_eq!([find_keys("illinois"), find_keys("memorial")], ["a", "ab"]);
    assert_eq!(run_edit(&fixture, "import saved.csv --overwrite-corrections").0["changed"], 1);
    assert_eq!(find_keys("peoria"), "a");

    let clear_hints = "import towns.csv --delete-missing-titles --no-title --overwrite-corrections";
    assert_eq!(run_edit(&fixture, clear_hints).0["changed"], 2);
    fixture.assert_exit_code("search carthage --config client.toml", 1);
    run_edit(&fixture, import);
    run_edit(&fixture, "put a --value three --no-title");
    fixture.assert_exit_code("search peoria --config client.toml", 1);
}

#[test]
fn import_keeps_missing_titles_unless_an_option_deletes_them() {
    let fixture = Fixture::with_synthetic_cluster("");
    for (name, content, option) in [
        ("no_column.csv", "key,value\na,two\n", "--delete-missing-titles"),
        ("empty_cell.csv", "key,title,value\na,,two\n", "--delete-missing-titles"),
        ("no_member.jsonl", r#"{"key":"a","value":"two"}"#, "--no-title"),
    ] {
        fixture.write_file(name, content);
        run_edit(&fixture, "put a --value one --title Asthma");
        for changed_count in [1, 0] {
            let (report, title) = run_edit(&fixture, &format!("import {name} --overwrite-corrections"));
            assert_eq!(title, "Asthma", "{name}");
            assert!(report["changed"] == changed_count && report["kept_titles"] == 1, "{name}: {report}");
            assert_eq!(fixture.get_value("a", get_version(&report)), b"two");
        }
        assert_eq!(
            run_edit(&fixture, &format!("import {name} {option} --overwrite-corrections")).1,
            Value::Null,
            "{name}"
        );
    }
}

fn can_relayout(fixture: &Fixture) -> bool {
    let client =
        tpir_editor::ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(client.get_table_info()).unwrap().can_relayout
}

/// A cluster can be ready before its leader has a receipt from every mirror. Until then, no command defers titles.
pub fn wait_until_relayout_is_possible(fixture: &Fixture) {
    wait_until("the leader has all receipts", || can_relayout(fixture));
}

/// Starts to import `count` titles that start with `word`.
pub fn spawn_title_import(fixture: &Fixture, word: &str, count: usize) -> ChildGuard {
    let rows = (0..count).map(|index| format!("{word}-{index},{word} number{index},text\n"));
    fixture.write_file(&format!("{word}.csv"), format!("key,title,value\n{}", String::from_iter(rows)));
    let log = File::create(fixture.get_path(&format!("{word}.log"))).unwrap();
    ChildGuard(fixture.create_command(&format!("import {word}.csv --config editor.toml")).stderr(log).spawn().unwrap())
}

/// Checks that the import succeeds and that its titles are found, and returns its messages.
pub fn finish_title_import(fixture: &Fixture, word: &str, mut import: ChildGuard) -> String {
    let (status, messages) = (import.0.wait().unwrap(), fixture.read_file(&format!("{word}.log")));
    assert!(status.success(), "{messages}");
    wait_until("a search finds a new title", || {
        let output = fixture.create_command("search number1234 --json --config client.toml").output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
        String::from_utf8_lossy(&output.stdout).contains(&format!("\"{word}-1234\""))
    });
    messages
}

/// Imports 2,500 titles that start with `word`, and returns whether that changed the layout.
fn import_many_titles(fixture: &Fixture, word: &str) -> bool {
    finish_title_import(fixture, word, spawn_title_import(fixture, word, 2500)).contains("building the new layout")
}

#[test]
fn an_import_indexes_its_titles_although_an_operator_stops() {
    let fixture = Fixture::new();
    fixture.start_cluster("--synthetic 0x0");
    wait_until_relayout_is_possible(&fixture);
    // No relayout completes without this scan server, and the import cannot tell while the mirror runs.
    fixture.stop_processes(Signal::KILL, |process| {
        process.operator.is_some_and(|id| id.get() == 3) && process.name.starts_with("scan")
    });
    let import = spawn_title_import(&fixture, "asthma", 2500);
    wait_until("the import starts a relayout", || fixture.read_file("asthma.log").contains("building the new layout"));
    fixture.stop_processes(Signal::KILL, |process| process.operator.is_some_and(|id| id.get() == 3));
    finish_title_import(&fixture, "asthma", import);

    fixture.write_file("small.csv", "key,value\na,1\n");
    for name in ["asthma.csv", "small.csv"] {
        import_file(&fixture, name);
    }
}

#[test]
fn a_repeated_import_indexes_the_titles_of_its_killed_run_although_one_record_was_corrected() {
    let fixture = Fixture::new();
    fixture.start_cluster("--synthetic 0x0");
    wait_until_relayout_is_possible(&fixture);
    // No relayout completes without this scan server.
    fixture.stop_processes(Signal::KILL, |process| process.name.starts_with("scan-3"));
    let import = spawn_title_import(&fixture, "asthma", 2500);
    wait_until("the import starts a relayout", || fixture.read_file("asthma.log").contains("waiting until operators"));
    drop(import);
    fixture.put_value("asthma-7", b"corrected");
    fixture.stop_processes(Signal::KILL, |process| process.name == "mirror-3");
    finish_title_import(&fixture, "asthma", spawn_title_import(&fixture, "asthma", 2500));
}

#[test]
fn an_import_repeats_a_relayout_that_another_import_fails() {
    let fixture = Fixture::new();
    fixture.start_cluster("--synthetic 0x0");
    wait_until_relayout_is_possible(&fixture);
    let scan_server = fixture.list_processes().into_iter().find(|process| process.name.starts_with("scan")).unwrap();
    scan_server.send_signal(Signal::STOP).unwrap();
    let mut import = spawn_title_import(&fixture, "asthma", 2500);
    let count_messages = |message| fixture.read_file("asthma.log").matches(message).count();
    wait_until("the relayout waits for the scan server", || count_messages("waiting until operators") > 0);
    let rows = (0..10_001).map(|index| format!("other-{index},text\n"));
    fixture.write_file("other.csv", format!("key,value\n{}", String::from_iter(rows)));
    import_file(&fixture, "other.csv");
    // On a busy host, the leader may first index the titles in place.
    wait_until("the relayout has failed", || {
        count_messages("fewer edits") > 0 || import.0.try_wait().unwrap().is_some()
    });
    scan_server.send_signal(Signal::CONT).unwrap();
    assert!(!finish_title_import(&fixture, "asthma", import).contains("without a relayout"));
}

#[test]
fn a_large_import_is_indexed_by_a_relayout_unless_operators_are_down() {
    let fixture = Fixture::new();
    fixture.start_cluster("--synthetic 0x0");
    wait_until_relayout_is_possible(&fixture);
    assert!(import_many_titles(&fixture, "asthma"));
    fixture.kill_operators(&[2, 5]);
    wait_until("the receipts have expired", || !can_relayout(&fixture));
    assert!(!import_many_titles(&fixture, "burns"));
}
