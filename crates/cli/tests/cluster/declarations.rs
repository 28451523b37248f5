//! Declaring the format and the language of values.

use serde_json::{Value, json};

use tpir_editor::{ApiClient, DeclarationPlan};
use tpir_fixtures::wait_until;
use tpir_protocol::declaration::DeclarationChanges;
use tpir_protocol::deployment::EditorConfig;
use tpir_protocol::edit::{EditRequest, HintChanges, Operation};
use tpir_protocol::history::LATER_EDITS_PATH;
use tpir_transport::{HttpClient, NetError, TlsClientConfig};

use crate::fixture::Fixture;

pub const EDITOR: &str = "--config editor.toml";

pub fn start_fixture() -> Fixture {
    let fixture = Fixture::new();
    fixture
        .write_file("table.csv", "key,title,value\nen/dose,Dose,> 8 tablets\nen/cold,Cold,Rest\nes/dosis,Dosis,Ocho\n");
    fixture.start_cluster("--import table.csv");
    fixture.run_command("editor add cms --output cms.toml --config publisher-0/config.toml");
    fixture
}

/// Runs the editing `command`, and asserts the value, the format and the language that a reader of `key` then gets.
#[track_caller]
pub fn assert_result(fixture: &Fixture, command: &str, key: &str, expected: Value) -> Value {
    let report =
        fixture.run_json_command(&format!("{command} {}", if command.contains("--config") { "" } else { EDITOR }));
    let version = report["version"].as_u64().unwrap();
    let result = fixture.run_json_command(&format!("get {key} --min-version {version} --config client.toml"));
    let value = String::from_utf8(fixture.get_value(key, version)).unwrap();
    assert_eq!(json!([value, result["format"], result["language"]]), expected, "{command}");
    report
}

#[test]
fn a_declaration_outlasts_edits_exports_and_a_relayout_and_is_no_search_term() {
    let fixture = start_fixture();
    for name in ["guide.MD", "guide.html", "guide.dat"] {
        fixture.write_file(name, "a");
    }
    for (options, expected) in [
        ("--file guide.MD --language PT-br --title Guide", json!(["a", "markdown", "pt-BR"])),
        ("--value b --keywords fever", json!(["b", "markdown", "pt-BR"])),
        ("--file guide.dat --no-keywords", json!(["a", "markdown", "pt-BR"])),
        ("--file guide.html --language none", json!(["a", "html", null])),
        ("--file guide.html --value-format none --language ar", json!(["a", null, "ar"])),
        ("--value c --value-format markdown", json!(["c", "markdown", "ar"])),
        ("--value c --no-title", json!(["c", "markdown", "ar"])),
    ] {
        assert_result(&fixture, &format!("put unlisted {options}"), "unlisted", expected);
    }
    let expected = json!(["c", "markdown", "ar"]);
    let version = assert_result(&fixture, "table relayout", "unlisted", expected.clone())["version"].clone();
    for term in ["markdown", "unlisted"] {
        fixture.assert_exit_code(&format!("search {term} --config client.toml"), 1);
    }
    for name in ["backup.csv", "backup.jsonl"] {
        fixture.run_command(&format!("export {name} {EDITOR}"));
        assert_eq!(fixture.run_json_command(&format!("import {name} {EDITOR}"))["unchanged"], 4);
        fixture.run_command(&format!("delete unlisted {EDITOR}"));
        assert_result(&fixture, &format!("import {name} --overwrite-corrections"), "unlisted", expected.clone());
    }
    let report = assert_result(&fixture, "put unlisted --file guide.html", "unlisted", json!(["a", "html", "ar"]));
    assert!(report["version"].as_u64() > version.as_u64());
    assert_result(&fixture, &format!("put unlisted --as-before {}", report["version"]), "unlisted", expected);
    fixture.assert_usage_error(&format!("put a --value a --language English {EDITOR}"), "BCP 47");
    fixture.assert_usage_error(&format!("declare {EDITOR}"), "--value-format");
}

#[test]
fn declaring_a_prefix_is_no_correction_and_hinders_no_revert_or_restore() {
    let fixture = start_fixture();
    let export_version = fixture.run_json_command(&format!("export before.csv {EDITOR}"))["version"].clone();
    fixture.write_file("feed.csv", "key,title,value\nen/dose,Dose,> 80 tablets\nen/cold,Cold,Rest\n");
    fixture.run_command("import feed.csv --import-id typo --config cms.toml");
    fixture.run_command(&format!("put en/cold --value Rest --value-format text {EDITOR}"));

    let declare = "declare --prefix en/ --value-format markdown --language en --import-id formats";
    assert_result(&fixture, &format!("{declare} --dry-run"), "en/dose", json!(["> 80 tablets", null, null]));
    let report = assert_result(&fixture, declare, "en/dose", json!(["> 80 tablets", "markdown", "en"]));
    assert_eq!((&report["declared"], &report["kept_keys"]), (&json!(2), &json!(["en/cold"])));
    assert_eq!(assert_result(&fixture, declare, "en/cold", json!(["Rest", "text", "en"]))["declared"], 0);
    assert_result(&fixture, declare, "es/dosis", json!(["Ocho", null, null]));

    let report = fixture.run_json_command("import feed.csv --config cms.toml");
    assert_eq!((&report["unchanged"], &report["confirmed_edits"]), (&json!(2), &json!([])));
    assert_result(&fixture, "revert typo", "en/dose", json!(["> 8 tablets", null, null]));
    assert_result(&fixture, declare, "en/dose", json!(["> 8 tablets", "markdown", "en"]));
    fixture.write_file("feed.csv", "key,title,value\nen/dose,Dose,<b>6</b>\n");
    assert_result(
        &fixture,
        "import feed.csv --value-format html --config cms.toml",
        "en/dose",
        json!(["<b>6</b>", "html", "en"]),
    );
    let restore = format!("import before.csv --keep-edits-after {export_version}");
    assert_result(&fixture, &restore, "en/dose", json!(["> 8 tablets", "markdown", "en"]));
    assert_result(&fixture, "import before.csv", "en/dose", json!(["> 8 tablets", "markdown", "en"]));

    let declare = "declare --value-format none --overwrite --import-id removal";
    assert_result(&fixture, declare, "en/cold", json!(["Rest", null, "en"]));
    assert_eq!(assert_result(&fixture, "revert removal", "en/cold", json!(["Rest", "text", "en"]))["reverted"], 2);
    assert_result(&fixture, "revert revert:removal", "en/cold", json!(["Rest", null, "en"]));
    let report = fixture.run_json_command(&format!("revert formats {EDITOR}"));
    assert_eq!((&report["reverted"], &report["later_edits"][0]["key"]), (&json!(1), &json!("en/dose")));
}

#[test]
fn a_declaration_confirms_no_correction_and_an_import_that_declares_every_row_has_no_conflict() {
    let fixture = start_fixture();
    fixture.write_file("fix.csv", "key,value\nen/dose,> 6 tablets\n");
    fixture.run_command(&format!("import fix.csv {EDITOR}"));
    fixture.run_command("declare --language en --config cms.toml");
    fixture.write_file("feed.csv", "key,value\nen/dose,> 7 tablets\n");
    fixture.assert_exit_code("import feed.csv --config cms.toml", 3);
    let command = "import table.csv --value-format markdown --config cms.toml";
    let report = assert_result(&fixture, command, "en/cold", json!(["Rest", "markdown", "en"]));
    assert_eq!((&report["changed"], &report["later_edits"][0]["key"]), (&json!(2), &json!("en/dose")));
}

#[test]
fn a_declaration_undoes_no_edit_that_follows_its_listing() {
    let fixture = start_fixture();
    let config = tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap();
    let client = ApiClient::new(&config).unwrap().with_import_id("formats").unwrap();
    let changes = DeclarationChanges { format: "markdown".parse().ok(), language: None };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut plan = runtime.block_on(DeclarationPlan::new(&client, changes, true)).unwrap();
    for command in ["put en/dose --value 6", "put en/cold --value <p>Rest</p> --value-format html", "delete es/dosis"] {
        fixture.run_command(&format!("{command} --config cms.toml"));
    }
    runtime.block_on(plan.apply_edits(&client, false, drop)).unwrap();
    let export = String::from_utf8(fixture.run_command(&format!("export {EDITOR}"))).unwrap();
    let mut lines = Vec::from_iter(export.lines());
    lines.sort_unstable();
    let expected = [
        r#"{"key":"en/cold","title":"Cold","value":"<p>Rest</p>","value_format":"html"}"#,
        r#"{"key":"en/dose","title":"Dose","value":"6","value_format":"markdown"}"#,
    ];
    assert_eq!(lines, expected);
}

#[test]
fn full_keywords_and_a_declaration_never_displace_each_other() {
    let fixture = start_fixture();
    let keywords = "k".repeat(1023);
    fixture.run_command(&format!("put en/cold --value Rest --keywords {keywords} {EDITOR}"));
    let output = fixture.assert_exit_code(&format!("declare --value-format markdown --json {EDITOR}"), 3);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((&report["declared"], &report["skipped_keys"]), (&json!(2), &json!(["en/cold"])));
    for options in ["en/cold --value-format text".into(), format!("en/dose --keywords {keywords}")] {
        fixture.assert_usage_error(&format!("put {options} --value a {EDITOR}"), "the limit for both is 1024\n");
    }
}

#[test]
fn an_import_warns_of_markup_only_in_values_that_stay_undeclared() {
    let fixture = start_fixture();
    fixture.write_file("feed.csv", "key,value\nen/dose,> 8 tablets\nen/new,<p>New</p>\nen/cold,Rest\n");
    let count_warnings = |options: &str| {
        let output = fixture.assert_exit_code(&format!("import feed.csv --dry-run {options} {EDITOR}"), 0);
        let stderr = String::from_utf8(output.stderr).unwrap();
        ["\"en/dose\", may be markdown", "\"en/new\", may be html"].map(|text| stderr.matches(text).count())
    };
    assert_eq!(count_warnings(""), [1, 1]);
    assert_eq!(count_warnings("--value-format text"), [0, 0]);
    fixture.run_command(&format!("declare --value-format markdown {EDITOR}"));
    assert_eq!(count_warnings(""), [0, 1]);
}

#[test]
fn a_restore_names_as_overridden_only_the_imports_that_it_undoes() {
    let fixture = start_fixture();
    let version = fixture.run_json_command(&format!("export before.csv --prefix en/ {EDITOR}"))["version"].clone();
    for (import_id, key) in [("typo", "en/dose"), ("reverted", "en/cold"), ("spanish", "es/dosis")] {
        fixture.write_file("feed.csv", format!("key,value\n{key},80\n"));
        fixture.run_command(&format!("import feed.csv --import-id {import_id} {EDITOR}"));
    }
    for command in [
        "revert reverted",
        "declare --value-format text --import-id formats",
        "declare --language en --import-id languages",
    ] {
        fixture.run_command(&format!("{command} {EDITOR}"));
    }
    let output = fixture.run_command(&format!("import before.csv --prefix en/ --keep-edits-after {version} {EDITOR}"));
    let output = String::from_utf8(output).unwrap();
    let lines = output.lines().filter_map(|line| Some(line.split_once(": versions")?.0));
    let expected = [
        "later import languages",
        "later import formats",
        "later import revert:reverted",
        "later import spanish",
        "later import reverted",
        "overrides import typo",
    ];
    assert_eq!(Vec::from_iter(lines), expected);
}

#[test]
fn an_imported_former_value_inherits_no_format_of_a_later_value() {
    let fixture = start_fixture();
    fixture.write_file("feed.csv", "key,value\nen/dose,**80**\n");
    fixture.write_file("new.csv", "key,value\nen/dose,**6**\n");
    for name in ["backup.jsonl", "backup.csv"] {
        fixture.run_command(&format!("export {name} {EDITOR}"));
    }
    fixture.run_command(&format!("declare --language en {EDITOR}"));
    for (restore, format) in [
        ("backup.jsonl --overwrite-corrections", json!(null)),
        ("backup.csv", json!(null)),
        ("backup.csv --value-format text", json!("text")),
        ("backup.jsonl", json!("text")),
    ] {
        fixture.run_command(&format!("import feed.csv --value-format markdown {EDITOR}"));
        assert_result(&fixture, "import new.csv", "en/dose", json!(["**6**", "markdown", "en"]));
        assert_result(&fixture, &format!("import {restore}"), "en/dose", json!(["> 8 tablets", format, "en"]));
    }
}

#[test]
fn an_undo_by_an_editor_without_declarations_brings_back_the_format_of_the_value() {
    let fixture = start_fixture();
    let config = tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap();
    let (client, runtime) = (ApiClient::new(&config).unwrap(), tokio::runtime::Runtime::new().unwrap());
    for command in
        ["put en/dose --value **80** --value-format markdown --language fr", "delete en/dose", "put en/dose --value 80"]
    {
        fixture.run_command(&format!("put en/dose --value >38 --value-format text --language ar {EDITOR}"));
        fixture.run_command(&format!("{command} {EDITOR}"));
        fixture.run_command(&format!("declare --language en --overwrite {EDITOR}"));
        // This is the request of `put --as-before` in release 0.3.1.
        let hints = HintChanges { keywords: Some(Vec::new()), rank: Some(0) };
        let operations = vec![Operation::put("en/dose", Some("Dose".into()), b">38".to_vec()).with_hints(hints)];
        runtime.block_on(client.apply_edits(&EditRequest { operations }, None)).unwrap();
        assert_result(&fixture, "export backup.csv", "en/dose", json!([">38", "text", "ar"]));
    }
}

#[test]
fn a_restore_by_an_editor_without_declarations_is_refused_only_if_it_must_change_one() {
    let fixture = start_fixture();
    let config: EditorConfig = tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap();
    let (tls, runtime) = (
        TlsClientConfig::new(&config.owner_ca_certificate_pem, None).unwrap(),
        tokio::runtime::Runtime::new().unwrap(),
    );
    fixture.write_file("feed.csv", "key,value\nen/dose,**80**\nen/new,**6**\n");
    fixture.write_file("deletion.csv", "key,value\nen/cold,Rest\n");
    fixture.run_command(&format!("declare --value-format text {EDITOR}"));
    for (command, is_refused) in [
        ("declare --language en", false),
        ("import feed.csv", false),
        ("import feed.csv --prefix en/ --value-format markdown", true),
        ("import deletion.csv --prefix en/ --delete-missing --max-delete-percent 100", true),
        ("put en/dose --value 80 --value-format html", false),
    ] {
        let version = fixture.run_json_command(&format!("export backup.jsonl {EDITOR}"))["version"].clone();
        fixture.run_command(&format!("{command} {EDITOR}"));
        // This is the first request of a restore in release 0.3.1.
        let body = json!({"keys": ["en/dose", "en/new"], "after_version": version, "include_reverts": true});
        let send_request = |address: &String| {
            let request =
                axum::http::Request::post(LATER_EDITS_PATH).header("authorization", format!("Bearer {}", config.token));
            let client = HttpClient::new(address, &tls);
            runtime.block_on(client.send_checked(request.body(body.to_string().into()).unwrap())).map(drop)
        };
        let is_expected = |result: Result<(), NetError>| match result {
            Ok(()) => !is_refused,
            Err(error) => is_refused && error.to_string().contains("en/dose"),
        };
        wait_until(command, || config.publishers.iter().map(send_request).any(is_expected));
        fixture.run_command(&format!("import backup.jsonl --keep-edits-after {version} --delete-missing {EDITOR}"));
    }
}

#[test]
fn a_put_warns_of_declared_text_that_is_not_utf_8() {
    let fixture = start_fixture();
    for (name, content, expected) in
        [("a.md", &b"50 \xB5g"[..], true), ("a.md", "50 µg".as_bytes(), false), ("a.png", b"\x89PNG", false)]
    {
        fixture.write_file(name, content);
        let stderr = fixture.assert_exit_code(&format!("put {name} --file {name} {EDITOR}"), 0).stderr;
        assert_eq!(String::from_utf8(stderr).unwrap().contains("not UTF-8"), expected, "{content:?}");
    }
}
