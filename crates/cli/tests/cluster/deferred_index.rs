//! The leader makes deferred records searchable although no relayout can finish.

use rustix::process::Signal;
use serde_json::Value;
use tpir_editor::ApiClient;
use tpir_fixtures::wait_until;
use tpir_protocol::edit::{EditRequest, Operation};

use crate::corrections::run_editor;
use crate::editing::{finish_title_import, spawn_title_import, wait_until_relayout_is_possible};
use crate::fixture::Fixture;
use crate::publisher_processes::wait_for_leader;

fn create_editor(fixture: &Fixture) -> ApiClient {
    ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap()
}

/// Returns the keys that a search lists, and whether it is exhaustive.
pub fn run_search(fixture: &Fixture, term: &str) -> (Vec<String>, bool) {
    let output = fixture.create_command(&format!("search {term} --json --config client.toml")).output().unwrap();
    let reply: Value = serde_json::from_slice(&output.stdout).unwrap();
    let hits = reply["hits"].as_array().into_iter().flatten();
    let mut keys = Vec::from_iter(hits.map(|hit| hit["key"].as_str().unwrap().to_owned()));
    keys.sort_unstable();
    (keys, reply["is_exhaustive"] == true)
}

#[test]
fn a_new_leader_indexes_deferred_records_beside_a_feed_while_an_operator_is_down() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.kill_operators(&[7]);
    let (client, runtime) = (create_editor(&fixture), tokio::runtime::Runtime::new().unwrap());
    let create_put =
        |key: &str| Operation { defer_index: true, ..Operation::put(key, Some("Quokka bite".into()), b"text".into()) };
    let operations = ["corrected", "deleted", "renamed", "unchanged"].map(create_put).into();
    runtime.block_on(client.apply_edits(&EditRequest { operations }, None)).unwrap();
    for command in ["put corrected --value other", "delete deleted", "put renamed --value text --title Wombat"] {
        run_editor(&fixture, command);
    }
    let leader_name = format!("publisher-{}", wait_for_leader(&fixture));
    fixture.stop_processes(Signal::KILL, |process| process.name == leader_name);
    let feed = client.clone().with_import_id("stock").unwrap();
    let request = EditRequest { operations: ["a", "b"].map(|key| Operation::put_value(key, Vec::new())).into() };
    wait_until("a search is exhaustive again", || {
        runtime.block_on(feed.apply_edits(&request, None)).unwrap();
        run_search(&fixture, "quokka") == (vec!["corrected".into(), "unchanged".into()], true)
    });
    assert_eq!(run_search(&fixture, "wombat").0, ["renamed"]);
    let table = runtime.block_on(client.get_table_info()).unwrap();
    assert_eq!((table.unindexed_record_count, table.searchable_version), (0, Some(table.version)));
}

#[test]
fn an_import_does_not_wait_out_a_relayout_that_lacks_a_scan_server() {
    let fixture = Fixture::new();
    fixture.start_cluster("--synthetic 0x0");
    wait_until_relayout_is_possible(&fixture);
    fixture.stop_processes(Signal::KILL, |process| process.name.starts_with("scan-3"));
    let messages = finish_title_import(&fixture, "asthma", spawn_title_import(&fixture, "asthma", 2500));
    assert!(messages.contains("waiting until operators") && !messages.contains("have not loaded"), "{messages}");
}

#[test]
fn a_repeated_import_ends_only_once_the_titles_of_its_killed_run_are_searchable() {
    let fixture = Fixture::with_synthetic_cluster("");
    let rows = String::from_iter((0..3000).map(|index| format!("guides/{index},text\n")));
    fixture.write_file("guides.csv", format!("key,value\n{rows}"));
    run_editor(&fixture, "import guides.csv");
    wait_until_relayout_is_possible(&fixture);
    fixture.stop_processes(Signal::KILL, |process| process.name.starts_with("scan-3"));
    let import = spawn_title_import(&fixture, "asthma", 2500);
    wait_until("the import starts a relayout", || fixture.read_file("asthma.log").contains("building the new layout"));
    drop(import);
    fixture.stop_processes(Signal::KILL, |process| process.name == "mirror-3");
    run_editor(&fixture, "declare --prefix guides/ --value-format text");
    let version = &run_editor(&fixture, "import asthma.csv")["version"];
    // This raises the reader's floor.
    fixture.get_value("asthma-1234", version.as_u64().unwrap());
    assert!(run_search(&fixture, "number1234").0.contains(&"asthma-1234".into()));
}

#[test]
fn a_deferred_text_is_indexed_with_two_operators_down_and_no_search_lists_its_former_record() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.kill_operators(&[6, 7]);
    let (client, runtime) = (create_editor(&fixture), tokio::runtime::Runtime::new().unwrap());
    let write_texts = |text: &str, defer_index| {
        let create_put = |key| Operation { defer_index, ..Operation::put(key, Some("Bites".into()), text.into()) };
        let operations = ["corrected", "deleted", "unchanged"].map(create_put).into();
        runtime.block_on(client.apply_edits(&EditRequest { operations }, None)).unwrap().version
    };
    write_texts("quokka platypus", false);
    let deferred_version = write_texts("wombat platypus", true);
    run_editor(&fixture, "put corrected --value numbat");
    // This raises the reader's floor.
    fixture.get_value("unchanged", run_editor(&fixture, "delete deleted")["version"].as_u64().unwrap());
    let expected: [&[&str]; 3] = [&[], &["unchanged"], &["corrected", "unchanged"]];
    assert_eq!(["quokka", "platypus", "bites"].map(|term| run_search(&fixture, term).0), expected);
    wait_until("searches find the new text", || run_search(&fixture, "wombat").0 == ["unchanged"]);
    assert_eq!(run_search(&fixture, "numbat").0, ["corrected"]);
    assert!(runtime.block_on(client.get_table_info()).unwrap().searchable_version >= Some(deferred_version));
}

#[test]
fn a_release_of_many_texts_ends_with_a_relayout_that_makes_them_searchable() {
    let fixture = Fixture::new();
    let create_text = |index: usize, word: &str| {
        format!(
            "{} See a doctor if the wound {index} swells or stays red.",
            if index == 1234 { word } else { &word[..1] }
        )
    };
    let write_guides = |word: &str| {
        let rows = (0..2500).map(|index| format!("guides/{index},Bite {index},{}\n", create_text(index, word)));
        fixture.write_file("guides.csv", format!("key,title,value\n{}", String::from_iter(rows)));
    };
    write_guides("quokka");
    fixture.start_cluster("--import guides.csv");
    wait_until_relayout_is_possible(&fixture);
    write_guides("wombat");
    let output = fixture.create_command("import guides.csv --json --config editor.toml").output().unwrap();
    let messages = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && messages.contains("new layout"), "{messages}");
    let version = serde_json::from_slice::<Value>(&output.stdout).unwrap()["version"].as_u64().unwrap();
    assert_eq!(fixture.get_value("guides/7", version), create_text(7, "wombat").as_bytes());
    let expected: [&[&str]; 2] = [&[], &["guides/1234"]];
    assert_eq!(["quokka", "wombat"].map(|term| run_search(&fixture, term).0), expected);
    assert_eq!(run_editor(&fixture, "import guides.csv --dry-run")["unchanged"], 2500);
}
