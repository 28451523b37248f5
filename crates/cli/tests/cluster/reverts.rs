//! What a revert undoes, and how later imports and restores treat it.

use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use serde_json::Value;
use tpir_editor::ApiClient;
use tpir_fixtures::wait_until;
use tpir_protocol::edit::{EditRequest, Operation};
use tpir_protocol::history::{LaterEditsRequest, RevertRequest};

use crate::corrections::{
    TABLE, delete_history_files, export_records, list_keys, run_editor, run_pharmacy, set_history_limit, start_fixture,
};
use crate::editing::wait_until_relayout_is_possible;
use crate::fixture::{ChildGuard, Fixture};

const DELETE_MISSING: &str = "--delete-missing --max-delete-percent 100";

fn run_leaked(fixture: &Fixture, arguments: &str) -> Value {
    if !fixture.get_path("leaked.toml").exists() {
        fixture.run_command("editor add leaked --output leaked.toml --config publisher-0/config.toml");
    }
    fixture.run_json_command(&format!("{arguments} --config leaked.toml"))
}

/// Lets every edit so far leave the history and the Raft log.
pub fn expire_history(fixture: &Fixture) {
    set_history_limit(fixture, 4000);
    (0..20).for_each(|index| drop(run_editor(fixture, &format!("put filler --value {index}"))));
}

#[test]
fn a_revert_of_later_edits_leaves_a_correction_protected() {
    let fixture = start_fixture();
    run_pharmacy(&fixture, "put dose --value 650mg");
    let version = run_pharmacy(&fixture, "put a --value uno")["version"].clone();
    run_leaked(&fixture, "put dose --value spam");
    run_leaked(&fixture, "put c --value spam");
    // These displace the correction from what expiry keeps.
    (0..8).for_each(|index| drop(run_pharmacy(&fixture, &format!("put a --value {index}"))));
    for editor in ["leaked", "pharmacy"] {
        run_editor(&fixture, &format!("revert --editor {editor} --after-version {version}"));
    }
    assert_eq!(list_keys(&run_editor(&fixture, "import table.csv")["later_edits"]), ["a", "dose"]);

    expire_history(&fixture);
    fixture.write_file("feed.csv", TABLE.replace("three", "tres"));
    let report = run_editor(&fixture, "import feed.csv --keep-corrections");
    assert_eq!(list_keys(&report["later_edits"]), ["dose", "a"]);
    let records = export_records(&fixture);
    assert_eq!(["a", "c", "dose"].map(|key| &records[key]["value"]), ["uno", "tres", "650mg"]);
}

#[test]
fn a_restore_brings_back_no_reverted_edit() {
    let fixture = start_fixture();
    let expected = export_records(&fixture);
    run_leaked(&fixture, "put a --value exported-spam");
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    for command in ["put dose --value spam", "delete b", "put advert --value spam"] {
        run_leaked(&fixture, command);
    }
    run_editor(&fixture, "revert --editor leaked --after-version 1");
    let report = run_editor(&fixture, &format!("import backup.jsonl --keep-edits-after {version} --delete-missing"));
    assert_eq!((export_records(&fixture), list_keys(&report["later_edits"])), (expected, vec!["a"]));
}

#[test]
fn the_revert_of_an_editor_undoes_or_lists_each_of_its_edits() {
    let fixture = start_fixture();
    let version = run_leaked(&fixture, "put dose --value first")["version"].clone();
    run_leaked(&fixture, "put dose --value second");
    run_editor(&fixture, &format!("revert --editor leaked --after-version {version}"));
    run_leaked(&fixture, "put dose --value third");
    run_leaked(&fixture, "put a --value one --title Spam");
    run_pharmacy(&fixture, "put a --value uno");
    run_leaked(&fixture, "put a --value spam");
    for _ in 0..2 {
        let report = run_editor(&fixture, "revert --editor leaked --after-version 1");
        assert_eq!(list_keys(&report["later_edits"]), ["a"]);
        let records = export_records(&fixture);
        assert_eq!(["a", "dose"].map(|key| &records[key]["value"]), ["uno", "500 mg"]);
    }
}

#[test]
fn the_reverts_of_imports_that_share_an_id_have_distinct_names() {
    let fixture = start_fixture();
    fixture.write_file("bad.csv", "id,text\ndose,bad\n");
    fixture.write_file("good.csv", "id,text\na,good\n");
    run_leaked(&fixture, "import bad.csv --import-id weekly");
    assert_eq!(run_editor(&fixture, "revert weekly")["revert_id"], "revert:weekly");
    run_pharmacy(&fixture, "import good.csv --import-id weekly");
    assert_eq!(run_editor(&fixture, "revert weekly --editor pharmacy")["revert_id"], "revert:weekly@pharmacy");

    fixture.assert_usage_error(
        "revert revert:weekly --config editor.toml",
        "revert:1:weekly@leaked, revert:1:weekly@pharmacy",
    );
    for (editor, expected) in [("pharmacy", ["good", "500 mg"]), ("leaked", ["good", "bad"])] {
        run_editor(&fixture, &format!("revert revert:weekly@{editor}"));
        let records = export_records(&fixture);
        assert_eq!(["a", "dose"].map(|key| &records[key]["value"]), expected);
    }
}

#[test]
fn undoing_a_revert_leaves_the_revert_of_another_import_with_the_same_id() {
    let fixture = start_fixture();
    fixture.write_file("bad.csv", "id,text\ndose,bad\n");
    fixture.write_file("good.csv", "id,text\ndose,good\n");
    run_leaked(&fixture, "import bad.csv --import-id weekly");
    run_pharmacy(&fixture, "revert weekly");
    run_pharmacy(&fixture, "import good.csv --import-id weekly");
    let report = run_pharmacy(&fixture, "revert weekly --editor pharmacy");
    run_pharmacy(&fixture, &format!("revert {}", report["revert_id"].as_str().unwrap()));
    assert_eq!(export_records(&fixture)["dose"]["value"], "good");
    run_pharmacy(&fixture, "revert weekly --editor pharmacy");
    assert_eq!(export_records(&fixture)["dose"]["value"], "500 mg");
    assert_eq!(report["revert_id"], "revert:2:weekly@pharmacy");
}

#[test]
fn the_revert_of_an_import_that_may_have_begun_in_a_gap_needs_confirmation() {
    let fixture = start_fixture();
    fixture.write_file("bad.csv", "id,text\na,bad\n");
    run_editor(&fixture, "import bad.csv --import-id release");
    expire_history(&fixture);
    set_history_limit(&fixture, 1_000_000);
    delete_history_files(&fixture, "publisher");
    run_pharmacy(&fixture, "put c --value tres");
    fixture.write_file("bad.csv", "id,text\na,bad\nb,bad\n");
    run_editor(&fixture, "import bad.csv --import-id release --overwrite-corrections");
    fixture.assert_exit_code("revert release --config editor.toml", 3);
    assert_eq!(run_editor(&fixture, "revert release --allow-incomplete")["reverted"], 1);

    let report = run_editor(&fixture, "import bad.csv --overwrite-corrections");
    assert_eq!(run_editor(&fixture, &format!("revert {}", report["import_id"].as_str().unwrap()))["reverted"], 1);
}

#[test]
fn a_revert_right_after_a_killed_import_leaves_none_of_its_rows() {
    let create_table = |label: &str| {
        let rows = (0..8000).map(|index| format!("key-{index},{label}-{index:0800}\n"));
        format!("id,text\n{}", String::from_iter(rows))
    };
    let fixture = Fixture::new();
    fixture.write_file("table.csv", create_table("good"));
    fixture.write_file("bad.csv", create_table("bad"));
    fixture.start_cluster("--import table.csv");
    for index in 0..3 {
        let mut command = fixture.create_command(&format!("import bad.csv --import-id r{index} --config editor.toml"));
        let import = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
        wait_until("the import writes", || {
            run_editor(&fixture, "history --imports")["imports"][0]["import_id"] == format!("r{index}")
        });
        drop(import);
        run_editor(&fixture, &format!("revert r{index}"));
        fixture.put_value("later", b"good");
        assert!(export_records(&fixture).values().all(|record| record["value"].as_str().unwrap().starts_with("good")));
    }
}

#[test]
fn undoing_a_revert_leaves_an_earlier_revert_of_the_same_target() {
    let fixture = start_fixture();
    fixture.write_file("bad.csv", "id,text\ndose,bad\n");
    for (index, target) in ["weekly", "--editor leaked --after-version 1"].into_iter().enumerate() {
        run_leaked(&fixture, "import bad.csv --import-id weekly --overwrite-corrections");
        let first_id = run_editor(&fixture, &format!("revert {target}"))["revert_id"].as_str().unwrap().to_owned();
        fixture.write_file("good.csv", format!("id,text\na,good{index}\n"));
        run_leaked(&fixture, "import good.csv --import-id weekly");
        let second_id = run_editor(&fixture, &format!("revert {target}"))["revert_id"].as_str().unwrap().to_owned();

        fixture.assert_usage_error(&format!("revert {first_id} --config editor.toml"), &second_id);
        run_editor(&fixture, &format!("revert {second_id}"));
        let records = export_records(&fixture);
        assert_eq!(["a", "dose"].map(|key| &records[key]["value"]), [&format!("good{index}"), "500 mg"]);
    }
}

#[test]
fn a_credential_with_prefixes_restores_only_a_rank_that_it_removed() {
    let fixture = start_fixture();
    fixture.run_command("editor add es --prefix es/ --output es.toml --config publisher-0/config.toml");
    let version = run_editor(&fixture, "put es/a --value uno --title Uno --rank 5")["version"].clone();
    let expected = export_records(&fixture);
    fixture.run_command("delete es/a --config es.toml");
    fixture.run_command(&format!("revert --editor es --after-version {version} --config es.toml"));
    assert_eq!(export_records(&fixture), expected);

    run_pharmacy(&fixture, "put es/a --value uno --rank 0");
    fixture.assert_exit_code(&format!("revert --editor pharmacy --after-version {version} --config es.toml"), 3);
}

#[test]
fn a_revert_by_another_credential_returns_the_quota() {
    let fixture = start_fixture();
    fixture.run_command("editor add es --prefix es/ --output es.toml --config publisher-0/config.toml");
    fixture.run_command("put es/a --value uno --config es.toml");
    run_editor(&fixture, "revert --editor es --after-version 1");
    let quota = fixture.run_command("editor quota es --config publisher-0/config.toml");
    assert!(quota.starts_with(b"added 0 of"), "{}", String::from_utf8_lossy(&quota));
    for (revert_id, expected) in [("revert:@es:1", b"added 1 of"), ("revert:revert:@es:1", b"added 0 of")] {
        run_editor(&fixture, &format!("revert {revert_id}"));
        assert!(fixture.run_command("editor quota es --config publisher-0/config.toml").starts_with(expected));
    }
}

#[test]
fn a_revert_makes_its_records_searchable_without_a_relayout() {
    let fixture = Fixture::new();
    let rows = String::from_iter((0..2100).map(|index| format!("key-{index},Guide {index},text\n")));
    fixture.write_file("table.csv", format!("id,name,text\nasthma,Asthma,text\ndose,Dosage,5 mg\n{rows}"));
    fixture.start_cluster("--import table.csv");
    fixture.write_file("few.csv", "id,name,text\ndose,Dosage,5 mg\n");
    run_editor(&fixture, "import few.csv --delete-missing --max-delete-percent 100 --import-id bad");
    wait_until_relayout_is_possible(&fixture);
    // The first revert defers the titles and is killed. A relayout needs the stopped nodes.
    fixture.stop_processes(Signal::KILL, |process| process.name.starts_with("scan-7"));
    let revert = ChildGuard(fixture.create_command("revert bad --config editor.toml").spawn().unwrap());
    wait_until("the records are restored", || export_records(&fixture).len() == 2102);
    drop(revert);
    run_editor(&fixture, "put key-7 --value corrected");
    fixture.stop_processes(Signal::KILL, |process| process.name == "mirror-7");

    fixture.get_value("asthma", run_editor(&fixture, "revert bad")["version"].as_u64().unwrap());
    wait_until("searches find the restored title", || {
        let output = fixture.create_command("search asthma --json --config client.toml").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["hits"][0]["key"] == "asthma"
    });
}

#[test]
fn put_as_before_needs_a_number_for_one_of_several_edits_in_a_version() {
    let fixture = start_fixture();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let put_value = async |index: u32| {
        let operations = vec![Operation::put_value("dose", index.to_string().into())];
        client.apply_edits(&EditRequest { operations }, None).await.unwrap()
    };
    runtime.block_on(futures::future::join_all((0..50).map(put_value)));
    let edits = run_editor(&fixture, "history dose")["edits"].as_array().unwrap().clone();
    let edits =
        edits.chunk_by(|left, right| left["version"] == right["version"]).find(|edits| edits.len() > 1).unwrap();
    let command = format!("put dose --as-before {}", edits[0]["version"]);
    fixture.assert_usage_error(&format!("{command} --config editor.toml"), "--edit-number");
    run_editor(&fixture, &format!("{command} --edit-number {}", edits.len()));
    run_editor(&fixture, "delete dose");
    assert_eq!(run_editor(&fixture, "history dose")["edits"][0]["previous"], edits[0]["previous"]);
}

#[test]
fn a_feed_keeps_a_revert_by_another_credential_that_follows_its_own() {
    let fixture = start_fixture();
    for (name, dose) in [("first", "5000"), ("second", "5")] {
        fixture.write_file(&format!("{name}.csv"), TABLE.replace("500", dose));
        run_editor(&fixture, &format!("import {name}.csv --import-id {name}"));
    }
    run_editor(&fixture, "revert second");
    run_pharmacy(&fixture, "revert first");
    let report = run_editor(&fixture, "import first.csv");
    assert_eq!((&report["changed"], &report["later_edits"][0]["origin"]["editor"]), (&0.into(), &"pharmacy".into()));
}

#[test]
fn a_confirmation_hinders_no_revert_and_ends_with_that_of_its_import() {
    let fixture = start_fixture();
    run_leaked(&fixture, "put a --value spam");
    run_pharmacy(&fixture, "put dose --value 650mg");
    run_editor(&fixture, "export backup.jsonl");
    assert_eq!(
        list_keys(&run_editor(&fixture, "import backup.jsonl --import-id backup")["confirmed_edits"]),
        ["a", "dose"]
    );
    assert_eq!(run_editor(&fixture, "revert --editor leaked --after-version 1")["reverted"], 1);

    run_editor(&fixture, "revert backup");
    fixture.write_file("feed.csv", TABLE.replace("500", "700"));
    fixture.assert_exit_code("import feed.csv --config editor.toml", 3);
}

#[test]
fn reverts_of_an_editor_up_to_different_versions_are_undone_separately() {
    let fixture = start_fixture();
    run_leaked(&fixture, "put dose --value bad");
    let version = run_leaked(&fixture, "put a --value good")["version"].clone();
    run_editor(&fixture, &format!("revert --editor leaked --after-version 1 --before-version {version}"));
    let report = run_editor(&fixture, "revert --editor leaked --after-version 1");
    run_editor(&fixture, &format!("revert {}", report["revert_id"].as_str().unwrap()));
    let records = export_records(&fixture);
    assert_eq!(["a", "dose"].map(|key| &records[key]["value"]), ["good", "500 mg"]);
}

#[test]
fn a_restore_repeats_no_edit_that_an_import_had_overwritten_before_its_revert() {
    let fixture = start_fixture();
    let (version, expected) =
        (run_editor(&fixture, "export backup.jsonl")["version"].clone(), export_records(&fixture));
    run_leaked(&fixture, "put dose --value spam");
    run_leaked(&fixture, "put a --value spam");
    fixture.write_file("feed.csv", TABLE.replace("one", "bad"));
    run_editor(&fixture, "import feed.csv --overwrite-corrections");
    let reports = [(); 2].map(|()| run_editor(&fixture, "revert --editor leaked --after-version 1"));
    assert_eq!((&reports[0]["reverted"], &reports[0]["version"]), (&0.into(), &reports[1]["version"]));
    run_editor(&fixture, &format!("import backup.jsonl --keep-edits-after {version}"));
    assert_eq!(export_records(&fixture), expected);
}

#[test]
fn reverts_give_the_same_records_in_either_order() {
    let fixture = start_fixture();
    let expected = export_records(&fixture);
    run_leaked(&fixture, "put dose --value spam");
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    run_editor(&fixture, "import table.csv --overwrite-corrections --import-id repair");
    let report = run_editor(&fixture, "revert --editor leaked --after-version 1");
    for command in ["revert repair".into(), format!("import backup.jsonl --keep-edits-after {version}")] {
        run_editor(&fixture, &command);
        assert_eq!(export_records(&fixture), expected, "{command}");
    }
    run_editor(&fixture, &format!("revert {}", report["revert_id"].as_str().unwrap()));
    assert_eq!(export_records(&fixture)["dose"]["value"], "spam");
}

#[test]
fn a_revert_that_another_edit_overtakes_still_cancels_its_import() {
    let fixture = start_fixture();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let import_value = async |import_id: &str| {
        let operations = (0..300).map(|index| Operation::put_value(format!("key-{index}"), import_id.into())).collect();
        client.clone().with_import_id(import_id).unwrap().apply_edits(&EditRequest { operations }, None).await.unwrap();
    };
    let revert_import = async |import_id: &str| {
        let reply =
            client.revert_page(&RevertRequest { import_id: import_id.into(), ..Default::default() }).await.unwrap();
        assert_eq!(reply.reverted + reply.unchanged + reply.later_edits.len() as u64, 300);
    };
    runtime.block_on(import_value("good"));
    let expected = export_records(&fixture);
    // Every interleaving must give the same records.
    for round in 0..4 {
        let ids = [0, 1, 2, 3].map(|index| format!("bad-{round}-{index}"));
        ids[..3].iter().for_each(|id| runtime.block_on(import_value(id)));
        let reverts = futures::future::join_all(ids[..3].iter().map(|id| revert_import(id)));
        if round % 2 == 0 {
            runtime.block_on(futures::future::join(reverts, import_value(&ids[3])));
        } else {
            runtime.block_on(reverts);
            runtime.block_on(import_value(&ids[3]));
        }
        runtime.block_on(revert_import(&ids[3]));
        assert!(export_records(&fixture) == expected, "round {round}");
    }
}

#[test]
fn cursors_and_later_edits_keep_the_form_of_release_0_3_0() {
    let fixture = start_fixture();
    let rows = String::from_iter((0..4000).map(|index| format!("key-{index},text\n")));
    fixture.write_file("feed.csv", format!("id,text\n{rows}"));
    let after_version = run_editor(&fixture, "import feed.csv --import-id bad")["version"].as_u64().unwrap();
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let page = runtime.block_on(client.revert_page(&RevertRequest { import_id: "bad".into(), ..Default::default() }));
    assert!(page.unwrap().next_cursor.unwrap().split('-').all(|part| part.parse::<u32>().is_ok()));

    run_editor(&fixture, "revert bad");
    for include_reverts in [false, true] {
        let request =
            LaterEditsRequest { keys: vec!["key-0".into()], after_version, include_reverts, ..Default::default() };
        let reply = runtime.block_on(client.find_later_edits(&request)).unwrap();
        assert_eq!(reply.later_edits.len(), usize::from(include_reverts));
    }
}

#[test]
fn a_restore_preserves_two_reverts_of_exported_imports() {
    let fixture = start_fixture();
    let expected = export_records(&fixture);
    for name in ["first", "second"] {
        fixture.write_file("feed.csv", TABLE.replace("500", name));
        run_editor(&fixture, &format!("import feed.csv --import-id {name}"));
    }
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    for command in ["revert second", "revert first", &format!("import backup.jsonl --keep-edits-after {version}")] {
        run_editor(&fixture, command);
    }
    assert_eq!(export_records(&fixture), expected);
}

#[test]
fn expired_reverts_still_cancel_their_targets() {
    let fixture = start_fixture();
    let import_feed = |value: &str, options: &str| {
        fixture.write_file("feed.csv", TABLE.replace("500", value).replace("one", value));
        run_editor(&fixture, &format!("import feed.csv --import-id {value} {options}"))
    };
    import_feed("500", "");
    run_pharmacy(&fixture, "put dose --value 650mg");
    for name in ["first", "second"] {
        import_feed(name, "--overwrite-corrections");
    }
    run_editor(&fixture, "revert first");
    run_editor(&fixture, "revert second");
    expire_history(&fixture);
    fixture.write_file("feed.csv", TABLE.replace("one", "uno"));
    let report = run_editor(&fixture, "import feed.csv");
    assert_eq!((list_keys(&report["later_edits"]), &report["changed"]), (vec!["dose"], &1.into()));
}

#[test]
fn a_restore_repeats_the_correction_of_an_exported_record_that_is_reverted_and_expired() {
    let fixture = start_fixture();
    run_leaked(&fixture, "put dose --value 5000mg");
    expire_history(&fixture);
    set_history_limit(&fixture, 1_000_000);
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    run_leaked(&fixture, "put dose --value spam");
    run_pharmacy(&fixture, "put dose --value 650mg");
    run_editor(&fixture, "revert --editor leaked --after-version 1 --allow-incomplete");
    fixture.write_file("bad.csv", TABLE.replace("500", "6500"));
    run_editor(&fixture, "import bad.csv --overwrite-corrections");
    let report = run_editor(&fixture, &format!("import backup.jsonl --keep-edits-after {version}"));
    assert_eq!(export_records(&fixture)["dose"]["value"], "650mg");
    assert_eq!(report["repeated_edits"], serde_json::json!([{"key": "dose", "origin": null}]));
}

#[test]
fn a_restore_of_a_deleted_record_brings_back_no_field_that_is_reverted_and_expired() {
    let fixture = start_fixture();
    run_leaked(&fixture, "put dose --value 5000mg");
    run_leaked(&fixture, "put a --value one --title Spam");
    expire_history(&fixture);
    wait_until("the edits expire", || run_editor(&fixture, "history a")["edits"] == serde_json::json!([]));
    set_history_limit(&fixture, 1_000_000);
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    for (key, correction) in [("dose", "--value spam --title Doses"), ("a", "--value uno")] {
        run_leaked(&fixture, &format!("put {key} --value spam"));
        run_pharmacy(&fixture, &format!("put {key} {correction}"));
    }
    run_editor(&fixture, "revert --editor leaked --after-version 1 --allow-incomplete");
    fixture.write_file("bad.csv", "id,text\nb,two\n");
    run_editor(&fixture, "import bad.csv --overwrite-corrections --delete-missing --max-delete-percent 100");
    let report = run_editor(&fixture, &format!("import backup.jsonl --keep-edits-after {version}"));
    let records = export_records(&fixture);
    assert_eq!((records.get("dose"), &records["a"]), (None, &serde_json::json!({"key": "a", "value": "uno"})));
    assert_eq!(["later_edits", "repeated_edits"].map(|name| list_keys(&report[name])), [["dose"], ["a"]]);
}

#[test]
fn a_put_that_changed_nothing_restores_no_value_that_is_reverted_and_expired() {
    let fixture = start_fixture();
    for key in ["dose", "a"] {
        run_leaked(&fixture, &format!("put {key} --value 5000mg"));
    }
    expire_history(&fixture);
    wait_until("the edits expire", || run_editor(&fixture, "history a")["edits"] == serde_json::json!([]));
    set_history_limit(&fixture, 1_000_000);
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    for key in ["dose", "a"] {
        run_leaked(&fixture, &format!("put {key} --value spam"));
        run_pharmacy(&fixture, &format!("put {key} --value spam"));
    }
    run_editor(&fixture, "revert --editor leaked --after-version 1 --allow-incomplete");
    fixture.write_file("bad.csv", "id,text\na,uno\nb,two\n");
    run_editor(&fixture, "import bad.csv --overwrite-corrections --delete-missing --max-delete-percent 100");
    let report = run_editor(&fixture, &format!("import backup.jsonl --keep-edits-after {version}"));
    let records = export_records(&fixture);
    assert_eq!((records.get("dose"), &records["a"]["value"]), (None, &"uno".into()));
    assert_eq!(list_keys(&report["later_edits"]), ["a", "dose"]);
}

#[test]
fn a_revert_stands_after_another_editors_revert_of_the_same_import_is_reverted() {
    let fixture = start_fixture();
    let expected = export_records(&fixture);
    fixture.write_file("bad.csv", "id,text\ndose,5000mg\n");
    let version = run_pharmacy(&fixture, "import bad.csv --import-id bad --overwrite-corrections")["version"].clone();
    run_leaked(&fixture, "revert bad");
    run_editor(&fixture, "revert bad");
    run_editor(&fixture, &format!("revert --editor leaked --after-version {version}"));
    assert_eq!(export_records(&fixture), expected);
}

#[test]
fn a_revert_lists_a_record_that_carried_over_its_edit_after_an_undo() {
    let fixture = start_fixture();
    for (import_id, value) in [("addition", "5mg"), ("typo", "500mg")] {
        fixture.write_file("feed.csv", format!("key,value\nnew,{value}\n"));
        run_editor(&fixture, &format!("import feed.csv --import-id {import_id}"));
    }
    for import_id in ["typo", "addition", "revert:typo"] {
        run_editor(&fixture, &format!("revert {import_id}"));
    }
    run_pharmacy(&fixture, "put new --value 500mg --title Dosage");
    for run_number in 1..=2 {
        let report = run_editor(&fixture, "revert typo");
        assert_eq!(list_keys(&report["later_edits"]), ["new"], "run {run_number}: {report}");
    }
}

#[test]
fn the_revert_of_an_editor_lists_a_later_edit_of_a_record_whose_revert_that_editor_undid() {
    let fixture = start_fixture();
    run_leaked(&fixture, "put dose --value spam");
    let revert_id = run_editor(&fixture, "revert --editor leaked --after-version 1")["revert_id"].clone();
    run_pharmacy(&fixture, "put dose --value 650mg");
    run_leaked(&fixture, &format!("revert {}", revert_id.as_str().unwrap()));
    assert_eq!(list_keys(&run_editor(&fixture, "revert --editor leaked --after-version 1")["later_edits"]), ["dose"]);
}

#[test]
fn a_restore_brings_back_no_reverted_addition_that_a_put_has_carried_over() {
    let fixture = start_fixture();
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    for (key, id) in [("corrected", "bad"), ("kept", "bad"), ("standing", "good")] {
        fixture.write_file("feed.csv", format!("id,text\n{key},5000mg\n"));
        run_editor(&fixture, &format!("import feed.csv --import-id {id}"));
        // The put then carries over what a revert wrote.
        fixture.write_file("feed.csv", format!("id,text\n{key},6000mg\n"));
        run_editor(&fixture, &format!("import feed.csv --import-id {key}"));
        run_editor(&fixture, &format!("revert {key}"));
        run_pharmacy(&fixture, &format!("put {key} --value 5000mg --title Dosage"));
    }
    run_editor(&fixture, "revert bad");
    fixture.write_file("feed.csv", "id,text\ncorrected,500mg\nstanding,spam\n");
    run_editor(&fixture, "import feed.csv --overwrite-corrections");
    let report = run_editor(&fixture, &format!("import backup.jsonl --keep-edits-after {version} {DELETE_MISSING}"));
    let records = export_records(&fixture);
    assert_eq!(records.get("corrected"), None);
    assert_eq!(["kept", "standing"].map(|key| &records[key]["value"]), ["5000mg"; 2]);
    assert_eq!(list_keys(&report["later_edits"]), ["kept"]);
    assert_eq!(list_keys(&report["repeated_edits"]), ["corrected", "standing"]);
}

#[test]
fn a_restore_keeps_the_title_of_a_record_that_an_import_deleted_and_a_put_added() {
    let fixture = start_fixture();
    for key in ["dose", "a"] {
        run_editor(&fixture, &format!("put {key} --value 500mg --title Paracetamol"));
    }
    let version = run_editor(&fixture, "export backup.jsonl")["version"].clone();
    run_pharmacy(&fixture, "delete a");
    fixture.write_file("bad.csv", "id,text\nb,two\n");
    run_editor(&fixture, &format!("import bad.csv --overwrite-corrections {DELETE_MISSING}"));
    for key in ["dose", "a"] {
        run_pharmacy(&fixture, &format!("put {key} --value 650mg"));
    }
    run_editor(&fixture, &format!("import backup.jsonl --keep-edits-after {version}"));
    let records = export_records(&fixture);
    assert_eq!([&records["dose"]["value"], &records["dose"]["title"]], ["650mg", "Paracetamol"]);
    assert_eq!((&records["a"]["value"], &records["a"]["title"]), (&"650mg".into(), &Value::Null));
}

#[test]
fn a_revert_keeps_its_target_when_another_editor_begins_to_use_the_id() {
    let fixture = start_fixture();
    let rows = String::from_iter((0..4000).map(|index| format!("key-{index},text\n")));
    fixture.write_file("feed.csv", format!("id,text\n{rows}"));
    run_editor(&fixture, "import feed.csv --import-id weekly");
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let revert_page = |cursor| {
        let request = RevertRequest { import_id: "weekly".into(), cursor, ..Default::default() };
        runtime.block_on(client.revert_page(&request)).unwrap()
    };
    let mut page = revert_page(None);
    assert_eq!(page.revert_id, "revert:weekly");
    fixture.write_file("other.csv", "id,text\nother,text\n");
    run_pharmacy(&fixture, "import other.csv --import-id weekly");
    while page.next_cursor.is_some() {
        page = revert_page(page.next_cursor);
    }
    assert_eq!(page.revert_id, "revert:2:weekly@admin");
    assert_eq!(Vec::from_iter(export_records(&fixture).into_keys()), ["a", "b", "c", "dose", "other"]);

    let report = run_editor(&fixture, "revert revert:2:weekly@admin,revert:1:weekly@admin");
    assert_eq!(export_records(&fixture).len(), 4005);
    run_editor(&fixture, &format!("revert {}", report["revert_id"].as_str().unwrap()));
    assert_eq!(export_records(&fixture).len(), 5);
}

#[test]
fn a_revert_succeeds_only_if_the_history_of_a_busy_record_shows_it() {
    let fixture = start_fixture();
    fixture.write_file("bad.csv", "id,text\ndose,5000mg\na,bad\n");
    run_editor(&fixture, "import bad.csv --import-id bad");
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("pharmacy.toml")).unwrap()).unwrap();
    let (runtime, is_stopped) = (tokio::runtime::Runtime::new().unwrap(), AtomicBool::new(false));
    let put_repeatedly = async |_| {
        while !is_stopped.load(Ordering::SeqCst) {
            let operations = vec![Operation::put_value("dose", b"busy".into())];
            client.apply_edits(&EditRequest { operations }, None).await.unwrap();
        }
    };
    let output = std::thread::scope(|scope| {
        scope.spawn(|| runtime.block_on(futures::future::join_all((0..8).map(put_repeatedly))));
        let output = fixture.create_command("revert bad --config editor.toml").output();
        is_stopped.store(true, Ordering::SeqCst);
        output.unwrap()
    });
    assert_eq!(export_records(&fixture)["a"]["value"], "one");
    // Every interleaving must give the same record.
    if !output.status.success() {
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(3) && stderr.contains("such as \"dose\""), "{stderr}");
        run_editor(&fixture, "revert bad");
    }
    run_editor(&fixture, "revert --editor pharmacy --after-version 1");
    assert_eq!(export_records(&fixture)["dose"]["value"], "500 mg");
}

#[test]
fn neither_a_restore_nor_a_revert_brings_back_an_edit_that_another_revert_has_skipped() {
    let fixture = start_fixture();
    let (version, expected) =
        (run_editor(&fixture, "export backup.jsonl")["version"].clone(), export_records(&fixture));
    let rows = String::from_iter((0..3000).map(|index| format!("key-{index},spam\n")));
    fixture.write_file("spam.csv", format!("id,text\n{rows}"));
    run_leaked(&fixture, "import spam.csv");
    run_leaked(&fixture, "put dose --value 5000mg");
    fixture.write_file("feed.csv", TABLE.replace("500", "650"));
    run_editor(&fixture, "import feed.csv --overwrite-corrections --import-id release");
    // The first page alone leaves `dose` as release 0.3.0 did.
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let request = RevertRequest { editor: Some("leaked".into()), after_version: Some(1), ..Default::default() };
    tokio::runtime::Runtime::new().unwrap().block_on(client.revert_page(&request)).unwrap();

    let restore = format!("import backup.jsonl --keep-edits-after {version}");
    let stderr =
        String::from_utf8(fixture.assert_exit_code(&format!("{restore} --config editor.toml"), 2).stderr).unwrap();
    assert_eq!(list_keys(&run_editor(&fixture, "revert release")["later_edits"]), ["dose"]);
    assert_eq!(export_records(&fixture)["dose"]["value"], "650 mg");
    fixture.write_file("feed.csv", TABLE.replace("500", "700"));
    run_editor(&fixture, "import feed.csv --overwrite-corrections --import-id later");
    assert_eq!(list_keys(&run_editor(&fixture, "revert later")["later_edits"]), ["dose"]);
    assert_eq!(export_records(&fixture)["dose"]["value"], "700 mg");
    run_editor(&fixture, stderr.split('`').nth(1).unwrap().strip_prefix("tpir ").unwrap());
    assert_eq!(export_records(&fixture), expected);
    assert_eq!(run_editor(&fixture, &restore)["changed"], 0);
}

#[test]
fn a_revert_within_prefixes_stays_complete_after_its_credential_is_revoked() {
    let fixture = start_fixture();
    fixture.run_command("editor add es --prefix es/ --output es.toml --config publisher-0/config.toml");
    for name in ["good", "bad"] {
        fixture.write_file("feed.csv", format!("id,text\ndose,{name}\nes/dose,uno\n"));
        run_editor(&fixture, &format!("import feed.csv --import-id {name}"));
    }
    fixture.run_command("revert good --config es.toml");
    fixture.run_command("editor revoke es --config publisher-0/config.toml");
    run_editor(&fixture, "revert bad");
    assert_eq!(export_records(&fixture)["dose"]["value"], "good");
}

#[test]
fn a_revert_is_partial_only_within_the_prefixes_that_it_ran_with() {
    let fixture = start_fixture();
    let add_editor = |prefixes: &str, path: &str| {
        fixture.run_command(&format!("editor add es {prefixes} --output {path} --config publisher-0/config.toml"))
    };
    add_editor("--prefix es/ --prefix fr/", "wide.toml");
    let rows = String::from_iter((0..3000).map(|index| format!("es/{index},text\n")));
    for feed in [rows, "es/dose,first\nfr/dose,first\n".into()] {
        fixture.write_file("feed.csv", format!("id,text\n{feed}"));
        fixture.run_command("import feed.csv --import-id first --config wide.toml");
    }
    fixture.write_file("feed.csv", "id,text\nes/dose,second\nfr/dose,second\n");
    run_editor(&fixture, "import feed.csv --import-id second --overwrite-corrections");
    add_editor("--prefix es/", "narrow.toml");
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("narrow.toml")).unwrap()).unwrap();
    let request = RevertRequest { import_id: "first".into(), ..Default::default() };
    let page = tokio::runtime::Runtime::new().unwrap().block_on(client.revert_page(&request)).unwrap();
    assert!(page.next_cursor.is_some());
    add_editor("--prefix fr/", "other.toml");

    assert_eq!(list_keys(&run_editor(&fixture, "revert second")["later_edits"]), ["es/dose"]);
    let records = export_records(&fixture);
    assert_eq!(["es/dose", "fr/dose"].map(|key| &records[key]["value"]), ["second", "first"]);
}

#[test]
fn an_interrupted_revert_within_prefixes_is_not_partial_after_its_undo() {
    let fixture = start_fixture();
    fixture.run_command("editor add es --prefix es/ --output es.toml --config publisher-0/config.toml");
    let rows = String::from_iter((0..3000).map(|index| format!("es/{index},text\n")));
    for (feed, id) in [(&*rows, "first"), ("es/dose,first\n", "first"), ("es/dose,second\n", "second")] {
        fixture.write_file("feed.csv", format!("id,text\n{feed}"));
        fixture.run_command(&format!("import feed.csv --import-id {id} --config es.toml"));
    }
    let client = ApiClient::new(&tpir_files::load_config(&fixture.get_path("es.toml")).unwrap()).unwrap();
    let request = RevertRequest { import_id: "first".into(), ..Default::default() };
    let page = tokio::runtime::Runtime::new().unwrap().block_on(client.revert_page(&request)).unwrap();
    assert!(page.next_cursor.is_some());
    fixture.run_command("revert revert:first --config es.toml");

    assert_eq!(run_editor(&fixture, "revert second")["later_edits"], serde_json::json!([]));
    assert_eq!(export_records(&fixture)["es/dose"]["value"], "first");
}
