//! `history`, `revert`, restoring an export, and key prefixes.

use serde_json::{Value, json};
use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture};

fn start_fixture(table: &str) -> Fixture {
    let fixture = Fixture::new();
    fixture.write_file("table.csv", table);
    fixture.start_cluster("--import table.csv");
    fixture
}

#[track_caller]
fn run_editor(fixture: &Fixture, arguments: &str) -> Value {
    fixture.run_json_command(&format!("{arguments} --config editor.toml"))
}

#[track_caller]
fn run_text_command(fixture: &Fixture, arguments: &str) -> String {
    String::from_utf8(fixture.run_command(&format!("{arguments} --config editor.toml"))).unwrap()
}

fn export_sorted_lines(fixture: &Fixture) -> Vec<String> {
    let mut lines = Vec::from_iter(run_text_command(fixture, "export").lines().map(String::from));
    lines.sort();
    lines
}

#[test]
fn revert_and_restore_undo_a_release_and_keep_a_later_correction() {
    let fixture = start_fixture("id,name,text\na,Asthma,one\nb,Burns,two\ndose,Dosage,50 mg\n");
    let backup_version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    fixture.write_file("bad.csv", "id,name,text\na,Wrong,bad\nc,Cough,bad\ndose,Dosage,500 mg\n");
    let listing = run_text_command(&fixture, "import bad.csv --delete-missing --dry-run --list-keys");
    assert!(listing.starts_with("add \"c\"\nchange \"a\"\nchange \"dose\"\ndelete \"b\"\ndry run"), "{listing}");
    let report = run_editor(&fixture, "import bad.csv --delete-missing --list-keys");
    assert_eq!(report["keys"], json!({"added": ["c"], "changed": ["a", "dose"], "deleted": ["b"]}));
    let import_id = report["import_id"].as_str().unwrap();
    let corrected_version = fixture.put_value("dose", b"5 mg");

    let imports = run_text_command(&fixture, "history --imports");
    assert!(imports.starts_with(&format!("import {import_id}: ")), "{imports}");
    assert!(imports.ends_with(": 1 added, 2 changed, 1 deleted\n"), "{imports}");
    let history = run_text_command(&fixture, "history dose");
    assert!(history.starts_with(&format!("version {corrected_version}, 20")), "{history}");
    let expected_end =
        format!("import {import_id}: changed\n  previous title: \"Dosage\"\n  previous value: \"50 mg\"\n");
    assert!(history.ends_with(&expected_end), "{history}");
    assert_eq!(run_editor(&fixture, "history dose --limit 1")["is_truncated"], true);
    assert_eq!(run_text_command(&fixture, &format!("history dose --value-before {corrected_version}")), "500 mg");
    fixture
        .assert_usage_error("history dose --value-before 1 --config editor.toml", "no edit of \"dose\" in version 1");
    fixture.assert_usage_error("revert unknown --config editor.toml", "no import with the id unknown");
    fixture.assert_usage_error("import bad.csv --import-id a:b --config editor.toml", "an import id must be");

    let dry_run = run_text_command(&fixture, &format!("revert {import_id} --dry-run"));
    assert!(dry_run.starts_with(&format!("keep \"dose\": edited in version {corrected_version}, ")), "{dry_run}");
    let report = run_editor(&fixture, &format!("revert {import_id}"));
    assert_eq!((&report["reverted"], &report["later_edits"][0]["key"]), (&json!(3), &json!("dose")));
    let version = report["version"].as_u64().unwrap();
    assert_eq!(["a", "b", "dose"].map(|key| fixture.get_value(key, version)), [&b"one"[..], b"two", b"5 mg"]);
    assert_eq!(fixture.run_json_command("search asthma --config client.toml")["hits"][0]["key"], "a");
    let expected_lines = export_sorted_lines(&fixture);
    assert_eq!(expected_lines.len(), 3);

    run_editor(&fixture, &format!("revert revert:{import_id}"));
    assert_ne!(export_sorted_lines(&fixture), expected_lines);
    let report =
        run_editor(&fixture, &format!("import backup.jsonl --delete-missing --keep-edits-after {backup_version}"));
    assert_eq!(report["later_edits"][0]["origin"]["version"], corrected_version);
    assert_eq!(report["later_imports"].as_array().unwrap().len(), 3);
    assert_eq!(export_sorted_lines(&fixture), expected_lines);
}

#[test]
fn a_killed_revert_resumes() {
    let create_table = |value| String::from_iter((0..12_000).map(|index| format!("key-{index},{value}-{index}\n")));
    let fixture = start_fixture(&format!("id,text\n{}", create_table("good")));
    let expected_lines = export_sorted_lines(&fixture);
    fixture.write_file("bad.csv", format!("id,text\n{}", create_table("bad")));
    run_editor(&fixture, "import bad.csv --import-id release-2");
    let revert = ChildGuard(fixture.create_command("revert release-2 --config editor.toml").spawn().unwrap());
    wait_until("the revert starts", || run_text_command(&fixture, "history --imports").contains("revert:release-2"));
    drop(revert);
    let report = run_editor(&fixture, "revert release-2");
    let [reverted, unchanged] = ["reverted", "unchanged"].map(|name| report[name].as_u64().unwrap());
    assert!(unchanged > 0 && reverted + unchanged == 12_000, "{report}");
    assert_eq!(export_sorted_lines(&fixture), expected_lines);
}

#[test]
fn prefixes_confine_imports_exports_and_credentials() {
    let fixture = start_fixture("id,text\ndose/a,5 mg\nes/a,uno\nes/b,dos\nfr/a,un\nfr/b,deux\n");
    fixture.write_file("es.csv", "id,text\nes/a,una\n");
    fixture.assert_usage_error(
        "import es.csv --prefix fr/ --config editor.toml",
        "such as \"es/a\", are outside --prefix",
    );
    fixture.assert_usage_error("import es.csv --prefix= --config editor.toml", "a key prefix has 0 bytes");
    let report = run_editor(&fixture, "import es.csv --prefix es/ --delete-missing --list-keys");
    assert_eq!(report["keys"], json!({"added": [], "changed": ["es/a"], "deleted": ["es/b"]}));
    assert_eq!(run_editor(&fixture, "export part.jsonl --prefix es/ --prefix dose/")["record_count"], 2);

    let owner = format!("--config {}/config.toml", fixture.find_process("publisher-0").directory.display());
    fixture.run_command(&format!("editor add cms --prefix fr- --output cms.toml {owner}"));
    fixture.run_command(&format!("editor add translator --prefix fr/ --output fr.toml {owner}"));
    let editors = String::from_utf8(fixture.run_command(&format!("editor list {owner}"))).unwrap();
    assert!(editors.ends_with("translator\t[\"fr/\"]\n"), "{editors}");
    for command in ["put dose/a --value 50", "delete dose/a", "history dose/a", "export --prefix dose/"] {
        fixture.assert_exit_code(&format!("{command} --config fr.toml"), 3);
    }
    fixture.assert_usage_error("import es.csv --config fr.toml", "outside the credential's key prefixes");
    fixture.write_file("fr.csv", "id,text\nfr/a,une\n");
    assert_eq!(fixture.run_json_command("import fr.csv --delete-missing --config fr.toml")["deleted"], 1);
    assert_eq!(run_editor(&fixture, "history fr/b")["edits"][0]["editor"], "translator");
    assert_eq!(export_sorted_lines(&fixture).len(), 3);

    fixture.run_command(&format!("editor quota translator --max-records 0 {owner}"));
    fixture.run_command("put fr/b --value deux --config fr.toml");
    fixture.assert_exit_code("put fr/c --value trois --config fr.toml", 3);
    let quota = fixture.run_command(&format!("editor quota translator {owner}"));
    assert_eq!(String::from_utf8(quota).unwrap(), "added 0 of 0 records, 1 of 8388608 bytes\n");
}

#[test]
fn a_leaked_credential_is_listed_and_reverted_with_its_titles_searchable() {
    let rows = String::from_iter((0..2500).map(|index| format!("key-{index},Guide {index},text\n")));
    let fixture = start_fixture(&format!("id,name,text\ndose,Dosage,5 mg\nasthma,Asthma,text\n{rows}"));
    let expected_lines = export_sorted_lines(&fixture);
    let owner = format!("--config {}/config.toml", fixture.find_process("publisher-0").directory.display());
    fixture.run_command(&format!("editor add cms --expires-in 90d --output cms.toml {owner}"));
    let editors = String::from_utf8(fixture.run_command(&format!("editor list {owner}"))).unwrap();
    assert!(editors.contains("cms\tvalid until 2"), "{editors}");
    fixture.write_file("few.csv", "id,name,text\ndose,Dosage,5 mg\n");
    fixture.run_command("import few.csv --delete-missing --max-delete-percent 100 --reason cleanup --config cms.toml");
    fixture.run_command("put dose --value 500 --author Ana --reason typo --config cms.toml");
    fixture.run_command(&format!("editor revoke cms {owner}"));

    let text = run_text_command(&fixture, "history --editor cms --limit 2");
    assert!(text.contains("by cms, author \"Ana\", reason \"typo\": changed \"dose\"\n"), "{text}");
    assert!(text.ends_with("there are older edits; --limit shows them\n"), "{text}");
    assert_eq!(run_editor(&fixture, "history --imports")["imports"][0]["reason"], "cleanup");
    fixture.assert_usage_error("revert --editor cms --config editor.toml", "required");
    let report = run_editor(&fixture, "revert --editor cms --after-version 1 --reason leak");
    assert_eq!((&report["reverted"], export_sorted_lines(&fixture)), (&json!(2502), expected_lines));
    assert_eq!(run_editor(&fixture, "history dose")["edits"][0]["reason"], "leak");
    fixture.get_value("asthma", report["version"].as_u64().unwrap());
    wait_until("searches find the restored title", || {
        fixture.run_json_command("search asthma --config client.toml")["hits"][0]["key"] == "asthma"
    });
}
