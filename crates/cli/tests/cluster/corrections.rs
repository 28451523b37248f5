//! Imports and restores that meet corrected records, and undoing one edit.

use std::collections::BTreeMap;

use rustix::process::Signal;
use serde_json::{Value, json};
use tpir_editor::{ApiClient, ImportOptions, ImportOutcome, ImportPlan, ScannedFile, TableFile, apply_import};
use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture};
use crate::reverts::expire_history;

pub const TABLE: &str = "id,name,text\na,Asthma,one\nb,Burns,two\nc,Cough,three\ndose,Dosage,500 mg\n";

/// `editor.toml` is the feed's credential, and `pharmacy.toml` that of another editor.
pub fn start_fixture() -> Fixture {
    let fixture = Fixture::new();
    fixture.write_file("table.csv", TABLE);
    fixture.start_cluster("--import table.csv");
    let owner = fixture.find_process("publisher-0").directory.join("config.toml");
    fixture.run_command(&format!("editor add pharmacy --output pharmacy.toml --config {}", owner.display()));
    fixture
}

#[track_caller]
pub fn run_editor(fixture: &Fixture, arguments: &str) -> Value {
    fixture.run_json_command(&format!("{arguments} --config editor.toml"))
}

#[track_caller]
pub fn run_pharmacy(fixture: &Fixture, arguments: &str) -> Value {
    fixture.run_json_command(&format!("{arguments} --config pharmacy.toml"))
}

pub fn export_records(fixture: &Fixture) -> BTreeMap<String, Value> {
    let lines = String::from_utf8(fixture.run_command("export --config editor.toml")).unwrap();
    let records = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    records.map(|record| (record["key"].as_str().unwrap().to_owned(), record)).collect()
}

pub fn list_keys(edits: &Value) -> Vec<&str> {
    edits.as_array().unwrap().iter().map(|edit| edit["key"].as_str().unwrap()).collect()
}

#[test]
fn a_feed_keeps_corrections_and_refuses_conflicts() {
    let fixture = start_fixture();
    run_pharmacy(&fixture, "put dose --value 650mg");
    run_pharmacy(&fixture, "delete b");
    fixture.write_file("new.csv", "id,text\nnew,four\n");
    run_pharmacy(&fixture, "import new.csv");
    let mut expected = export_records(&fixture);

    fixture.write_file("feed.csv", TABLE.replace("one", "uno"));
    let report = run_editor(&fixture, "import feed.csv --delete-missing");
    expected.get_mut("a").unwrap()["value"] = "uno".into();
    assert_eq!(export_records(&fixture), expected);
    assert_eq!(list_keys(&report["later_edits"]), ["b", "dose", "new"]);

    fixture.write_file("feed.csv", TABLE.replace("500", "550"));
    let stderr = String::from_utf8(fixture.assert_exit_code("import feed.csv --config editor.toml", 3).stderr).unwrap();
    assert!(stderr.contains("conflict \"dose\": edited in version") && stderr.contains("by pharmacy"), "{stderr}");
    assert_eq!(export_records(&fixture), expected);

    assert_eq!(run_editor(&fixture, "import feed.csv --keep-corrections")["changed"], 1);
    assert_eq!(export_records(&fixture)["dose"]["value"], "650mg");
    let version = run_editor(&fixture, "import feed.csv --overwrite-corrections")["version"].as_u64().unwrap();
    assert_eq!(fixture.get_value("dose", version), b"550 mg");

    fixture.write_file("correction.csv", "id,text\ndose,650mg\n");
    fixture.assert_exit_code("import correction.csv --config pharmacy.toml", 3);
}

#[test]
fn a_restore_repeats_the_corrections_that_an_import_overwrote() {
    let fixture = start_fixture();
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    for command in ["put dose --value 650mg --keywords pain", "put a --value uno", "delete b", "put new --value four"] {
        run_editor(&fixture, command);
    }
    let expected = export_records(&fixture);
    fixture.write_file("bad.csv", TABLE.replace("500", "5000").replace("Cough,three", "Wrong,bad"));
    run_editor(&fixture, "import bad.csv --delete-missing --overwrite-corrections");
    run_editor(&fixture, "put c --value three --title Cough");

    let restore = format!("import backup.jsonl --keep-edits-after {version} --delete-missing --delete-missing-titles");
    let report = run_editor(&fixture, &restore);
    assert_eq!(export_records(&fixture), expected);
    assert_eq!(list_keys(&report["repeated_edits"]), ["a", "b", "dose", "new"]);
    assert_eq!(["added", "changed", "unchanged", "deleted"].map(|name| &report[name]), [1, 2, 1, 1]);
    for command in [&restore, "import table.csv"] {
        assert_eq!(run_editor(&fixture, command)["changed"], 0);
        assert_eq!(export_records(&fixture), expected);
    }
}

#[test]
fn a_restore_changes_only_the_hints_that_its_export_states() {
    let fixture = start_fixture();
    run_editor(&fixture, "put a --value one --keywords wheeze --rank 1");
    run_editor(&fixture, "export backup.jsonl");
    let original = export_records(&fixture);
    fixture.write_file("hints.csv", "id,text,keywords,search_rank\ndose,500 mg,pain,7\n");
    run_editor(&fixture, "import hints.csv");

    fixture.write_file("format-1.jsonl", r#"{"key":"dose","title":"Dosage","value":"450 mg"}"#);
    assert_eq!(run_editor(&fixture, "import format-1.jsonl --delete-missing-titles")["kept_hints"], 1);
    let expected = json!({"key": "dose", "title": "Dosage", "value": "450 mg", "keywords": ["pain"], "search_rank": 7});
    assert_eq!(export_records(&fixture)["dose"], expected);

    run_editor(&fixture, "import backup.jsonl --delete-missing-titles");
    assert_eq!(export_records(&fixture), original);
}

#[test]
fn put_as_before_restores_the_whole_record() {
    let fixture = start_fixture();
    run_editor(&fixture, "put dose --value 650mg --keywords pain --rank 7");
    let expected = export_records(&fixture);
    for bad_edit in ["delete dose", "put dose --value bad --title Wrong --keywords other --rank 1"] {
        let version = run_editor(&fixture, bad_edit)["version"].clone();
        run_editor(&fixture, &format!("put dose --as-before {version}"));
        assert_eq!(export_records(&fixture), expected);
    }
    fixture.assert_usage_error("put dose --as-before 1 --config editor.toml", "no edit of \"dose\" in version 1");
}

#[test]
fn a_repeated_import_waits_until_the_mirrors_hold_its_edits() {
    let fixture = start_fixture();
    fixture.write_file("feed.csv", TABLE.replace("500", "650"));
    let spawn_import = || ChildGuard(fixture.create_command("import feed.csv --config editor.toml").spawn().unwrap());
    fixture.stop_processes(Signal::KILL, |process| process.name.starts_with("mirror"));
    let first_import = spawn_import();
    wait_until("the publishers hold the edit", || export_records(&fixture)["dose"]["value"] == "650 mg");
    drop(first_import);

    let mut second_import = spawn_import();
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert_eq!(second_import.0.try_wait().unwrap(), None);
    fixture.start_cluster("");
    assert!(second_import.0.wait().unwrap().success());
}

#[test]
fn an_import_keeps_a_correction_that_follows_its_comparison() {
    let fixture = start_fixture();
    fixture.write_file("feed.csv", TABLE.replace("500", "550").replace("one", "uno").replace("two", "dos"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let file = TableFile::open(&fixture.get_path("feed.csv"), &Default::default()).unwrap();
    let scanned_file = ScannedFile::new(&file, 100, drop).unwrap();
    let mut plan = runtime.block_on(ImportPlan::new(&client, scanned_file, ImportOptions::default())).unwrap();

    run_pharmacy(&fixture, "put dose --value 650mg");
    fixture.write_file("earlier.csv", "id,text\na,outdated\n");
    run_editor(&fixture, "import earlier.csv");
    let outcome = runtime.block_on(apply_import(&client, &file, &mut plan, None, drop)).unwrap();
    assert_eq!((list_keys(&json!(outcome.concurrent_edits)), plan.counts.changed), (vec!["a", "dose"], 1));
    let values = ["a", "b", "dose"].map(|key| fixture.get_value(key, outcome.version));
    assert_eq!(values, [&b"outdated"[..], b"dos", b"650mg"]);

    fixture.write_file("later.csv", "id,text\nb,later\n");
    run_editor(&fixture, "import later.csv");
    runtime.block_on(client.index_records(&["b".into()])).unwrap();
    assert_eq!(export_records(&fixture)["b"]["value"], "later");
}

#[test]
fn a_feed_that_has_caught_up_with_a_correction_may_change_it() {
    let fixture = start_fixture();
    run_pharmacy(&fixture, "put dose --value 650mg");
    fixture.write_file("feed.csv", TABLE.replace("500 mg", "650mg"));
    let report = run_editor(&fixture, "import feed.csv");
    assert_eq!((list_keys(&report["confirmed_edits"]), &report["changed"]), (vec!["dose"], &json!(0)));
    assert_eq!(run_editor(&fixture, "import feed.csv")["version"], report["version"]);
    assert_eq!(list_keys(&run_editor(&fixture, "import table.csv")["later_edits"]), ["dose"]);

    fixture.write_file("title.csv", "id,name,text\ndose,Renamed,650mg\n");
    assert_eq!(run_editor(&fixture, "import title.csv")["changed"], 1);
    fixture.write_file("feed.csv", TABLE.replace("500", "700"));
    assert_eq!(list_keys(&run_editor(&fixture, "import feed.csv")["overwritten_edits"]), ["dose"]);
    assert_eq!(export_records(&fixture)["dose"]["value"], "700 mg");
}

#[test]
fn an_import_beyond_the_quota_of_records_is_refused_before_any_effect() {
    let fixture = start_fixture();
    fixture.run_command("editor add es --prefix es/ --output es.toml --config publisher-0/config.toml");
    fixture.run_command("editor quota es --max-records 2 --config publisher-0/config.toml");
    fixture.run_command("put es/a --value uno --config es.toml");
    fixture.write_file("feed.csv", "id,text\nes/b,dos\nes/c,tres\n");
    fixture.assert_exit_code("import feed.csv --dry-run --config es.toml", 3);
    fixture.run_command("delete es/a --config es.toml");
    fixture.run_command("import feed.csv --config es.toml");
}

/// Returns the bytes that the credential `es` has added.
fn read_quota_bytes(fixture: &Fixture) -> u64 {
    let text = String::from_utf8(fixture.run_command("editor quota es --config publisher-0/config.toml")).unwrap();
    text.split(' ').nth(5).unwrap().parse().unwrap()
}

fn set_quota_bytes(fixture: &Fixture, max_bytes: u64) {
    fixture.run_command(&format!("editor quota es --max-bytes {max_bytes} --config publisher-0/config.toml"));
}

#[test]
fn an_import_beyond_the_quota_of_bytes_is_refused_before_any_effect() {
    let fixture = start_fixture();
    fixture.run_command("editor add es --prefix es/ --output es.toml --config publisher-0/config.toml");
    fixture.write_file("first.csv", "id,name,keywords,text\nes/a,Asma infantil,tos,uno\nes/b,Quemaduras,piel,dos\n");
    fixture.write_file("second.csv", "id,name,text\nes/a,,primero\nes/b,Quemaduras de sol,dos\nes/c,Tos,tres\n");
    let [_, required_bytes, _] = ["first.csv", "second.csv", "first.csv --delete-missing"].map(|arguments| {
        fixture.run_command(&format!("import {arguments} --config es.toml"));
        read_quota_bytes(&fixture)
    });
    set_quota_bytes(&fixture, required_bytes - 1);
    for option in ["--dry-run", ""] {
        let output = fixture.assert_exit_code(&format!("import second.csv {option} --config es.toml"), 3);
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(stderr.contains("quota by 1 bytes. Nothing was written"), "{stderr}");
    }
    set_quota_bytes(&fixture, required_bytes);
    fixture.run_command("import second.csv --config es.toml");

    set_quota_bytes(&fixture, 0);
    fixture.write_file("smaller.csv", "id,text\nes/a,1\nes/b,doce\n");
    assert_eq!(fixture.run_json_command("import smaller.csv --config es.toml")["changed"], 2);
}

#[test]
fn an_import_whose_result_fits_the_quota_never_exceeds_it_between_requests() {
    let fixture = start_fixture();
    fixture.run_command("editor add es --prefix es/ --output es.toml --config publisher-0/config.toml");
    // Each release has the same size, and the opposite growth of the previous one in each request.
    for release in 0..3 {
        let rows = (0..9000).map(|index| format!("es/{index},{}\n", ["a", "long"][(index + release) % 2]));
        fixture.write_file("feed.csv", format!("id,text\n{}", String::from_iter(rows)));
        assert_eq!(fixture.run_json_command("import feed.csv --config es.toml")["unchanged"], 0);
        set_quota_bytes(&fixture, read_quota_bytes(&fixture));
    }
}

#[test]
fn a_feed_that_has_caught_up_with_another_import_may_change_it() {
    let fixture = start_fixture();
    fixture.write_file("feed.csv", TABLE.replace("500", "650"));
    run_pharmacy(&fixture, "import feed.csv");
    let report = run_editor(&fixture, "import feed.csv");
    assert_eq!((list_keys(&report["confirmed_edits"]), &report["changed"]), (vec!["dose"], &json!(0)));
    assert_eq!(run_editor(&fixture, "import feed.csv")["import_id"], Value::Null);
    assert_eq!(list_keys(&run_editor(&fixture, "import table.csv")["later_edits"]), ["dose"]);
    fixture.write_file("feed.csv", TABLE.replace("500", "700"));
    assert_eq!(list_keys(&run_editor(&fixture, "import feed.csv")["overwritten_edits"]), ["dose"]);
    assert_eq!(export_records(&fixture)["dose"]["value"], "700 mg");
}

/// Imports `file_name`, and runs `arguments` as the pharmacy between the comparison and the writes.
fn import_with_concurrent_command(fixture: &Fixture, file_name: &str, arguments: &str) -> (ImportOutcome, Value) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let file = TableFile::open(&fixture.get_path(file_name), &Default::default()).unwrap();
    let scanned_file = ScannedFile::new(&file, 100, drop).unwrap();
    let mut plan = runtime.block_on(ImportPlan::new(&client, scanned_file, ImportOptions::default())).unwrap();
    let report = run_pharmacy(fixture, arguments);
    (runtime.block_on(apply_import(&client, &file, &mut plan, None, drop)).unwrap(), report)
}

#[test]
fn an_import_writes_a_record_that_another_has_confirmed_since_its_comparison() {
    let fixture = start_fixture();
    fixture.write_file("first.csv", TABLE.replace("500", "650"));
    fixture.write_file("second.csv", TABLE.replace("500", "700"));
    run_editor(&fixture, "import first.csv");
    let report = import_with_concurrent_command(&fixture, "second.csv", "import first.csv").1;
    assert_eq!(list_keys(&report["confirmed_edits"]), ["dose"]);
    assert_eq!(export_records(&fixture)["dose"]["value"], "700 mg");
}

/// Asserts the unfixable part of bug K36.
#[test]
fn a_feed_confirms_no_deletion() {
    let fixture = start_fixture();
    run_pharmacy(&fixture, "delete b");
    fixture.write_file("feed.csv", TABLE.replace("b,Burns,two\n", ""));
    run_editor(&fixture, "import feed.csv --delete-missing");
    fixture.write_file("feed.csv", TABLE.replace("two", "dos"));
    assert_conflict(&fixture, "feed.csv", "b");
}

#[track_caller]
fn assert_conflict(fixture: &Fixture, file_name: &str, key: &str) {
    let output = fixture.assert_exit_code(&format!("import {file_name} --config editor.toml"), 3);
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(stderr.contains(&format!("conflict {key:?}")), "{stderr}");
}

#[test]
fn a_feed_confirms_exactly_the_fields_that_its_file_has() {
    let fixture = start_fixture();
    run_pharmacy(&fixture, "put dose --value 650mg --title Doses --keywords pain --rank 3");
    fixture.write_file("feed.csv", "id,text\ndose,650mg\n");
    for expected in [vec!["dose"], vec![]] {
        assert_eq!(list_keys(&run_editor(&fixture, "import feed.csv --reason weekly")["confirmed_edits"]), expected);
    }
    let assert_conflicts = |fields: &[&str]| {
        for field in fields {
            fixture.write_file("column.csv", format!("id,text,{field}\ndose,650mg,9\n"));
            assert_conflict(&fixture, "column.csv", "dose");
        }
    };
    assert_conflicts(&["name", "keywords", "search_rank"]);
    for row in ["name\ndose,650mg,Doses", "search_rank\ndose,650mg,3"] {
        fixture.write_file("feed.csv", format!("id,text,{row}\n"));
        assert_eq!(list_keys(&run_editor(&fixture, "import feed.csv")["confirmed_edits"]), ["dose"]);
    }

    expire_history(&fixture);
    wait_until("the edits expire", || run_editor(&fixture, "history dose")["edits"] == json!([]));
    assert_conflicts(&["keywords"]);
    fixture.write_file("feed.csv", "id,text,name,search_rank\ndose,700mg,Renamed,4\n");
    assert_eq!(list_keys(&run_editor(&fixture, "import feed.csv")["overwritten_edits"]), ["dose"]);
}

#[test]
fn a_feed_that_has_caught_up_with_many_imports_may_write_any_value_that_they_did_not_replace() {
    let fixture = start_fixture();
    for dose in 600..605 {
        fixture.write_file("feed.csv", TABLE.replace("500", &dose.to_string()));
        run_pharmacy(&fixture, "import feed.csv");
    }
    assert_eq!(list_keys(&run_editor(&fixture, "import feed.csv")["confirmed_edits"]), ["dose"]);
    assert_conflict(&fixture, "table.csv", "dose");
    fixture.write_file("feed.csv", TABLE.replace("500", "700"));
    assert_eq!(list_keys(&run_editor(&fixture, "import feed.csv --dry-run")["overwritten_edits"]), ["dose"]);

    // Without the oldest imports, the outdated row and the new one cannot be told apart.
    expire_history(&fixture);
    wait_until("the edits expire", || run_editor(&fixture, "history dose")["edits"] == json!([]));
    ["table.csv", "feed.csv"].into_iter().for_each(|file_name| assert_conflict(&fixture, file_name, "dose"));
}

pub fn set_history_limit(fixture: &Fixture, max_bytes: u64) {
    fixture.run_command("cluster down --dir .");
    for path in [0, 1, 2].map(|index| format!("publisher-{index}/config.toml")) {
        let mut config: tpir_publisher::Config = toml::from_str(&fixture.read_file(&path)).unwrap();
        config.history.max_bytes = max_bytes.try_into().unwrap();
        config.raft.retained_entry_count = 4.try_into().unwrap();
        fixture.write_file(&path, toml::to_string(&config).unwrap());
    }
    fixture.start_cluster("");
}

/// Corrects `dose` and deletes `b`, and lets both edits leave the history and the Raft log.
fn start_with_expired_corrections() -> Fixture {
    let fixture = start_fixture();
    run_pharmacy(&fixture, "put dose --value 650mg");
    run_pharmacy(&fixture, "delete b");
    set_history_limit(&fixture, 4000);
    for index in 0..20 {
        run_editor(&fixture, &format!("put filler --value {index}"));
    }
    assert_eq!(run_editor(&fixture, "history b")["edits"], json!([]));
    fixture.write_file("feed.csv", TABLE.replace("one", "uno"));
    fixture
}

pub fn delete_history_files(fixture: &Fixture, name_prefix: &str) {
    fixture.stop_processes(Signal::TERM, |process| process.name.starts_with(name_prefix));
    for process in fixture.list_processes().iter().filter(|process| process.name.starts_with(name_prefix)) {
        std::fs::remove_file(process.directory.join("data/history.redb")).unwrap();
    }
    fixture.start_cluster("");
}

#[test]
fn a_feed_keeps_expired_corrections_after_each_replica_has_lost_its_history() {
    let fixture = start_with_expired_corrections();
    for index in 0..3 {
        delete_history_files(&fixture, &format!("publisher-{index}"));
    }
    let mut expected = export_records(&fixture);
    let report = run_editor(&fixture, "import feed.csv");
    expected.get_mut("a").unwrap()["value"] = "uno".into();
    assert_eq!(export_records(&fixture), expected);
    assert_eq!(list_keys(&report["later_edits"]), ["b", "dose"]);
    assert_eq!(report["later_edits"][1]["origin"]["editor"], "pharmacy");
    assert_eq!(fixture.get_value("dose", report["version"].as_u64().unwrap()), b"650mg");

    fixture.write_file("feed.csv", TABLE.replace("500", "550"));
    fixture.assert_exit_code("import feed.csv --config editor.toml", 3);
    assert_eq!(export_records(&fixture), expected);
}

#[test]
fn a_feed_is_refused_if_lost_history_may_hide_a_correction() {
    let fixture = start_with_expired_corrections();
    delete_history_files(&fixture, "publisher");
    run_pharmacy(&fixture, "put c --value tres");
    let version = run_editor(&fixture, "history c")["gaps"][0]["before_version"].as_u64().unwrap();
    let expected = export_records(&fixture);
    for option in [String::new(), format!("--accept-gaps-before {} ", version - 1)] {
        let output = fixture.assert_exit_code(&format!("import feed.csv {option}--config editor.toml"), 3);
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(stderr.contains(&format!("--accept-gaps-before {version}")) && stderr.contains("\"b\""), "{stderr}");
    }
    assert_eq!(run_editor(&fixture, "import feed.csv --keep-corrections")["changed"], 0);
    assert_eq!(export_records(&fixture), expected);

    let report = run_editor(&fixture, &format!("import feed.csv --accept-gaps-before {version}"));
    assert_eq!((list_keys(&report["later_edits"]), &report["changed"]), (vec!["c"], &json!(2)));
    fixture.write_file("feed.csv", TABLE.replace("one", "eins"));
    assert_eq!(run_editor(&fixture, "import feed.csv")["changed"], 1);
}

#[test]
fn credentials_with_prefixes_cannot_expire_the_history_of_other_keys() {
    let fixture = start_fixture();
    set_history_limit(&fixture, 100_000);
    run_pharmacy(&fixture, "put dose --value 650mg");
    for name in ["es", "fr", "de"] {
        fixture.run_command(&format!(
            "editor add {name} --prefix {name}/ --output {name}.toml --config publisher-0/config.toml"
        ));
        let exit_codes = Vec::from_iter((0..30).map(|index| {
            fixture.write_file("value", tpir_table::synthetic::generate_record(index, 3000).value);
            let mut command = fixture.create_command(&format!("put {name}/a --file value --config {name}.toml"));
            command.output().unwrap().status.code().unwrap()
        }));
        assert_eq!(run_editor(&fixture, "history dose")["edits"][0]["editor"], "pharmacy");
        assert_eq!((exit_codes[0], exit_codes[29]), (0, 3), "{name}");
    }
    fixture.write_file("es.csv", "id,text\nes/a,uno\nes/b,dos\n");
    let stderr = String::from_utf8(fixture.assert_exit_code("import es.csv --config es.toml", 3).stderr).unwrap();
    assert!(stderr.contains("history.max_bytes") && !stderr.contains("stopped after"), "{stderr}");
    run_editor(&fixture, "put es/a --value corrected");
    set_history_limit(&fixture, 1_000_000);
    assert_eq!(fixture.run_json_command("import es.csv --keep-corrections --config es.toml")["added"], 1);
}

#[test]
fn a_restore_undoes_the_fields_that_a_later_edit_only_carried_over() {
    let fixture = start_fixture();
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    let mut expected = export_records(&fixture);
    fixture.write_file("bad.csv", "id,name,text\na,Wrong,one\ndose,Dosage,5000mg\n");
    run_editor(&fixture, "import bad.csv");
    run_pharmacy(&fixture, "put a --value uno");
    run_pharmacy(&fixture, "put dose --value 5000mg --title Doses");

    let report = run_editor(&fixture, &format!("import backup.jsonl --keep-edits-after {version}"));
    expected.get_mut("a").unwrap()["value"] = "uno".into();
    expected.get_mut("dose").unwrap()["title"] = "Doses".into();
    assert_eq!(export_records(&fixture), expected);
    assert_eq!(list_keys(&report["repeated_edits"]), ["a", "dose"]);
    fixture.assert_exit_code("import table.csv --config editor.toml", 3);
}

#[test]
fn a_table_that_was_created_from_an_export_has_a_gap() {
    let fixture = Fixture::new();
    fixture.write_file("backup.csv", TABLE.replace("500", "650"));
    fixture.start_cluster("--import backup.csv --from-export");
    fixture.write_file("feed.csv", TABLE);
    let stderr = String::from_utf8(fixture.assert_exit_code("import feed.csv --config editor.toml", 3).stderr).unwrap();
    assert!(stderr.contains("conflict \"dose\"") && stderr.contains("--accept-gaps-before 2"), "{stderr}");
    assert_eq!(run_editor(&fixture, "import feed.csv --accept-gaps-before 2")["changed"], 1);
}

#[test]
fn a_restore_refuses_a_file_that_is_older_than_its_stated_version() {
    let fixture = start_fixture();
    for command in ["put dose --value 650mg", "delete b", "put new --value four"] {
        run_pharmacy(&fixture, command);
    }
    let version = run_pharmacy(&fixture, "put a --value uno")["version"].clone();
    let expected = export_records(&fixture);
    run_editor(&fixture, "import table.csv --overwrite-corrections --delete-missing --import-id outdated");
    // Every row is unchanged, but the corrections would stay overwritten.
    fixture.assert_exit_code(&format!("import table.csv --keep-edits-after {version} --config editor.toml"), 3);
    run_editor(&fixture, "revert outdated");
    // More imports than the provenance retains.
    for index in 0..5 {
        fixture.write_file("bad.csv", format!("id,text\na,{index}\nc,{index}\nextra,{index}\n"));
        run_editor(&fixture, "import bad.csv --overwrite-corrections");
    }
    let restore = "import table.csv --delete-missing --keep-edits-after";
    let stderr = fixture.assert_exit_code(&format!("{restore} {version} --config editor.toml"), 3).stderr;
    assert!(String::from_utf8(stderr).unwrap().contains("4 records, such as \"a\""));
    run_editor(&fixture, &format!("{restore} 1"));
    assert_eq!(export_records(&fixture), expected);
}

#[test]
fn an_import_keeps_a_record_whose_earlier_edit_is_reverted_after_its_comparison() {
    let fixture = start_fixture();
    for (name, dose) in [("bad", "5000"), ("good", "650")] {
        fixture.write_file(&format!("{name}.csv"), TABLE.replace("500", dose));
        run_editor(&fixture, &format!("import {name}.csv --import-id {name}"));
    }
    let outcome = import_with_concurrent_command(&fixture, "bad.csv", "revert bad").0;
    assert_eq!(list_keys(&json!(outcome.concurrent_edits)), ["dose"]);
    assert_eq!(export_records(&fixture)["dose"]["value"], "650 mg");
}

#[test]
fn a_new_token_is_kept_if_it_may_have_replaced_the_old_one() {
    let fixture = start_fixture();
    fixture.stop_processes(Signal::KILL, |process| process.name.starts_with("mirror"));
    fixture.assert_exit_code("editor add pharmacy --output new.toml --config publisher-0/config.toml", 3);
    fixture.start_cluster("");
    fixture.run_command("put dose --value 650mg --config new.toml");
}

#[test]
fn a_file_without_a_field_does_not_confirm_its_removal() {
    let fixture = start_fixture();
    for rank in [3, 0] {
        run_pharmacy(&fixture, &format!("put a --value one --rank {rank}"));
    }
    run_pharmacy(&fixture, "put a --value uno");
    fixture.write_file("feed.csv", "id,text\na,uno\n");
    for expected in [vec!["a"], vec![]] {
        assert_eq!(list_keys(&run_editor(&fixture, "import feed.csv")["confirmed_edits"]), expected);
    }
    fixture.write_file("feed.csv", "id,text,search_rank\na,uno,9\n");
    assert_conflict(&fixture, "feed.csv", "a");
}
