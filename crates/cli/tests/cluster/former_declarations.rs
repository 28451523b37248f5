//! A former value returns with the format that it had, or not at all.

use serde_json::{Value, json};
use tpir_fixtures::wait_until;
use tpir_protocol::deployment::EditorConfig;
use tpir_protocol::edit::{EDITS_PATH, IDEMPOTENCY_KEY_HEADER};
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::corrections::{export_records, list_keys, run_editor, set_history_limit};
use crate::declarations::{EDITOR, assert_result, start_fixture};
use crate::fixture::Fixture;

/// Sends a put of `en/dose` with the headers of `tpir` 0.3.1 and `headers`. Returns the status.
fn send_old_put(fixture: &Fixture, value: &str, headers: &[(&str, &str)]) -> u16 {
    let config: EditorConfig = tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap();
    let tls = TlsClientConfig::new(&config.owner_ca_certificate_pem, None).unwrap();
    let (runtime, idempotency_key) =
        (tokio::runtime::Runtime::new().unwrap(), format!("{:032x}", rand::random::<u128>()));
    let operation = json!({"op": "put", "key": "en/dose", "title": "Dose", "keywords": [], "rank": 0, "value": value});
    let send_request = |address: &String| {
        let request = axum::http::Request::post(EDITS_PATH)
            .header("authorization", format!("Bearer {}", config.token))
            .header(IDEMPOTENCY_KEY_HEADER, &idempotency_key);
        let request = headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
        let request = request.body(json!({"operations": [operation]}).to_string().into()).unwrap();
        let response = runtime.block_on(HttpClient::new(address, &tls).send(request)).ok()?;
        Some(response.status().as_u16()).filter(|&status| status < 500)
    };
    let mut status = None;
    wait_until("the leader replies", || {
        status = config.publishers.iter().find_map(send_request);
        status.is_some()
    });
    status.unwrap()
}

#[test]
fn a_format_that_was_repaired_after_an_import_does_not_outlast_its_value() {
    let fixture = start_fixture();
    fixture.write_file("feed.csv", "key,value\nen/dose,**80**\n");
    for format in [json!(null), json!("text")] {
        run_editor(&fixture, &format!("declare --overwrite --value-format {}", format.as_str().unwrap_or("none")));
        let version = &run_editor(&fixture, "export backup.jsonl")["version"];
        let restore = format!("import backup.jsonl --keep-edits-after {version}");
        for (repair, undo) in [
            ("declare --overwrite --value-format markdown", None),
            ("import feed.csv --value-format markdown", None),
            ("declare --overwrite --value-format markdown", Some(&*restore)),
            ("import feed.csv --value-format markdown", Some("import backup.jsonl")),
            (&*format!("put en/dose --value **80** --value-format markdown --title Dose{version}"), Some(&*restore)),
        ] {
            let report = run_editor(&fixture, "import feed.csv --overwrite-corrections");
            run_editor(&fixture, repair);
            let revert = format!("revert {}", report["import_id"].as_str().unwrap());
            assert_result(&fixture, undo.unwrap_or(&revert), "en/dose", json!(["> 8 tablets", format, null]));
        }
    }
}

#[test]
fn a_reverted_declaration_does_not_return_with_its_value_even_after_it_has_expired() {
    let fixture = start_fixture();
    run_editor(&fixture, "declare --value-format markdown --import-id formats");
    fixture.write_file("feed.csv", "key,value\nes/dosis,Nueve\n");
    run_editor(&fixture, "import feed.csv");
    run_editor(&fixture, "revert formats");
    assert_result(&fixture, "import table.csv", "es/dosis", json!(["Ocho", null, null]));

    let start_version = fixture.put_value("unrelated", b"");
    fixture.run_command("declare --prefix en/dose --value-format markdown --config cms.toml");
    // This fills the history, so that a lower limit expires only the edits so far.
    fixture.put_value("large", &Vec::from_iter((0..4000).map(|_| rand::random::<u8>())));
    (0..20).for_each(|index| drop(run_editor(&fixture, &format!("put large --file large.value --rank {index}"))));
    let export_version = &run_editor(&fixture, "export backup.jsonl --prefix en/")["version"];
    fixture.write_file("feed.csv", "key,value\nen/dose,**80**\n");
    run_editor(&fixture, "import feed.csv --import-id release");
    run_editor(&fixture, &format!("revert --editor cms --after-version {start_version}"));
    set_history_limit(&fixture, 30_000);
    wait_until("the declaration expires", || {
        fixture.put_value("unrelated", b"");
        run_editor(&fixture, "history en/dose")["edits"].as_array().unwrap().len() == 2
    });
    let restore = format!("import backup.jsonl --prefix en/ --keep-edits-after {export_version}");
    for command in [&*restore, "revert release"] {
        let report = assert_result(&fixture, command, "en/dose", json!(["**80**", "markdown", null]));
        assert_eq!(list_keys(&report["later_edits"]), ["en/dose"]);
    }
}

#[test]
fn an_editor_without_declarations_restores_the_format_of_a_value_or_is_refused() {
    let fixture = start_fixture();
    run_editor(&fixture, "declare --value-format text");
    fixture.write_file("feed.csv", "key,value\nen/dose,**80**\n");
    // Another program gets the documented inheritance.
    for (headers, format) in
        [(&[("import-id", "old")][..], "text"), (&[("import-id", "api"), ("user-agent", "curl")], "markdown")]
    {
        run_editor(&fixture, "import feed.csv --value-format markdown");
        assert_eq!(send_old_put(&fixture, "> 8 tablets", headers), 200);
        assert_result(&fixture, "export backup.csv", "en/dose", json!(["> 8 tablets", format, null]));
    }
    run_editor(&fixture, "put en/dose --value >39 --value-format text");
    assert_eq!(send_old_put(&fixture, ">39", &[]), 200);
    run_editor(&fixture, "put en/dose --value >39 --value-format markdown");
    assert_eq!(send_old_put(&fixture, ">39", &[]), 400);
}

#[test]
fn a_put_of_another_program_keeps_a_later_declaration_and_is_not_refused() {
    let fixture = start_fixture();
    // These are the headers of Python's `http.client`.
    let put_value = |value| assert_eq!(send_old_put(&fixture, value, &[("accept-encoding", "identity")]), 200);
    put_value("**80**");
    run_editor(&fixture, "declare --value-format markdown --language ar");
    put_value("**80**");
    put_value("> 8 tablets");
    assert_result(&fixture, "export backup.csv", "en/dose", json!(["> 8 tablets", "markdown", "ar"]));
    // A format that the value declared itself returns with it.
    run_editor(&fixture, "declare --overwrite --value-format text");
    put_value("**80**");
    assert_result(&fixture, "export backup.csv", "en/dose", json!(["**80**", "markdown", "ar"]));
}

#[test]
fn keywords_without_room_for_a_declaration_block_only_their_own_record() {
    let fixture = start_fixture();
    let keywords = "k".repeat(1022);
    let write_feed = |name: &str, keywords: &str, dose: &str| {
        let rows = format!("en/cold,Cold,Rest,{keywords}\nen/dose,Dose,{dose},{keywords}\nes/dosis,Dosis,{dose},\n");
        fixture.write_file(name, format!("key,title,value,keywords\n{rows}"));
    };
    write_feed("former.csv", &keywords, "500");
    write_feed("release.csv", "fever", "5000");
    run_editor(&fixture, "import former.csv");
    let version = &run_editor(&fixture, "export backup.jsonl")["version"];
    let restore = format!("import backup.jsonl --keep-edits-after {version}");
    for (index, command) in [&*restore, "import former.csv", "revert release-2"].into_iter().enumerate() {
        run_editor(&fixture, &format!("import release.csv --import-id release-{index}"));
        run_editor(&fixture, "declare --value-format markdown");
        // The value of `en/cold` has not changed, so its declaration stands.
        for option in ["--dry-run", ""] {
            let output = fixture.assert_exit_code(&format!("{command} {option} --json {EDITOR}"), 3);
            assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["skipped_keys"], json!(["en/cold"]));
        }
        let records = export_records(&fixture);
        assert_eq!(json!([records["en/dose"]["value"], records["es/dosis"]["value"]]), json!(["500", "500"]));
        run_editor(&fixture, "declare --value-format none --overwrite");
        run_editor(&fixture, command);
        assert_eq!(export_records(&fixture)["en/cold"]["keywords"], json!([keywords]));
    }
}
