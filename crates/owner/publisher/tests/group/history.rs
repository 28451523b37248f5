//! The history of edits: its content, its durability, and the revert of an import.

use std::fs;
use std::num::NonZero;
use std::path::Path;

use tpir_protocol::edit::{EditRequest, ErrorCode, ErrorReply, HintChanges, Operation, UserRecord};
use tpir_protocol::history::{HistoryGap, HistoryReply, HistoryRequest, LaterEdit, RevertReply, RevertRequest};
use tpir_protocol::relayout::RelayoutRequest;

use crate::fixture::{Fixture, create_put};
use crate::relayout::{start_scan_servers, wait_for_switch};

fn read_history(fixture: &Fixture, key: &str) -> HistoryReply {
    fixture.run_request(fixture.client.read_history(&HistoryRequest { key: key.into(), before_version: None })).unwrap()
}

fn list_previous_values(history: &HistoryReply) -> Vec<Option<&str>> {
    history.edits.iter().map(|edit| Some(str::from_utf8(&edit.previous.as_ref()?.value).unwrap())).collect()
}

fn create_revert(import_id: &str) -> RevertRequest {
    RevertRequest { import_id: import_id.into(), ..RevertRequest::default() }
}

fn revert_page(fixture: &Fixture, request: &RevertRequest) -> Result<RevertReply, ErrorReply> {
    fixture.run_request(fixture.client.revert_page(request))
}

fn read_record(fixture: &Fixture, key: &str) -> Option<UserRecord> {
    fixture.run_request(fixture.client.read_record(key)).unwrap().record
}

fn search_directory(directory: &Path, text: &str) -> bool {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).any(|path| {
        if path.is_dir() {
            return search_directory(&path, text);
        }
        fs::read(path).unwrap().windows(text.len()).any(|window| window == text.as_bytes())
    })
}

#[test]
fn history_survives_the_replacement_of_each_disk_and_never_reaches_a_mirror() {
    let mut fixture = Fixture::start();
    fixture.import_records("confidential-release", vec![create_put("a", "0")]);
    // More versions than the Raft log retains.
    for index in 1..=20 {
        fixture.put_value("a", &index.to_string());
    }
    fixture.apply_edits(vec![Operation::delete("a")], Some("deletion")).unwrap();
    fixture.apply_edits(vec![Operation::delete("a")], Some("deletion")).unwrap();
    let expected = read_history(&fixture, "a");
    assert_eq!((expected.edits.len(), &expected.gaps[..]), (22, &[][..]));
    assert_eq!(list_previous_values(&expected)[..2], [Some("20"), Some("19")]);
    assert!(expected.edits.iter().all(|edit| edit.origin.editor.as_deref() == Some("first")));

    for index in 0..3 {
        fixture.wait_until_all_joined();
        fixture.erase_publisher(index);
        fixture.start_publisher(index);
    }
    fixture.wait_until_all_joined();
    let history = read_history(&fixture, "a");
    assert_eq!((history.edits, history.gaps), (expected.edits, vec![]));

    assert!(search_directory(fixture.get_data_directory(fixture.wait_for_leader()), "confidential-release"));
    fixture.kill_mirror(0);
    assert!(!search_directory(&fixture.mirror_configs[0].data_directory, "confidential-release"));
}

#[test]
fn lost_or_corrupt_history_files_are_refilled_from_the_log_and_the_other_replicas() {
    let mut fixture = Fixture::start();
    for index in 0..20 {
        fixture.put_value("a", &index.to_string());
    }
    fixture.wait_until_all_joined();
    let expected = read_history(&fixture, "a");
    (0..3).for_each(|index| fixture.kill_publisher(index));
    fs::write(fixture.get_data_directory(0).join("history.redb"), [7; 10_000]).unwrap();
    fs::remove_file(fixture.get_data_directory(1).join("history.redb")).unwrap();
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.wait_until_all_joined();
    fixture.kill_publisher(2);
    let history = read_history(&fixture, "a");
    assert_eq!((history.edits, history.gaps), (expected.edits, vec![]));
}

#[test]
fn the_loss_of_every_publisher_disk_is_reported_as_a_gap() {
    let mut fixture = Fixture::start();
    fixture.import_records("release", vec![create_put("a", "1"), create_put("b", "1")]);
    let before_version = fixture.wait_until_all_joined() + 1;
    (0..3).for_each(|index| fixture.erase_publisher(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.put_value("a", "2");
    let history = read_history(&fixture, "a");
    assert_eq!(list_previous_values(&history), [Some("1")]);
    assert_eq!(history.gaps, [HistoryGap { after_version: 0, before_version, request_count: 2 }]);
    assert_eq!(revert_page(&fixture, &create_revert("release")).unwrap_err().code, ErrorCode::InvalidRequest);
}

#[test]
fn a_restored_history_file_has_a_gap_in_which_a_revert_undoes_nothing() {
    let mut fixture = Fixture::start();
    fixture.import_records("release", vec![create_put("a", "bad"), create_put("b", "bad")]);
    fixture.wait_until_all_joined();
    let path = fixture.get_data_directory(0).join("history.redb");
    fixture.kill_publisher(0);
    let backup = fs::read(&path).unwrap();
    let lost_version = fixture.put_value("a", "right");
    (0..3).for_each(|index| fixture.erase_publisher(index));
    fs::write(&path, backup).unwrap();
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.wait_until_all_joined();

    let history = read_history(&fixture, "a");
    let [gap] = history.gaps[..] else { panic!("{:?}", history.gaps) };
    assert!(gap.after_version < lost_version && lost_version < gap.before_version, "{gap:?}");
    assert_eq!((history.edits.len(), gap.request_count), (1, 1));
    assert_eq!(revert_page(&fixture, &create_revert("release")).unwrap_err().code, ErrorCode::HistoryIncomplete);
    let reply = revert_page(&fixture, &RevertRequest { allow_incomplete: true, ..create_revert("release") }).unwrap();
    assert_eq!(reply.later_edits, [LaterEdit { key: "a".into(), origin: None }]);
    assert_eq!((fixture.read_value("a").unwrap(), fixture.read_value("b")), ("right".into(), None));
}

#[test]
fn revert_restores_whole_records_after_a_relayout_and_keeps_later_edits() {
    let fixture = Fixture::start();
    let hints = HintChanges { keywords: Some(vec!["wheeze".into()]), rank: Some(3) };
    let titled = Operation::put("titled", Some("Asthma".into()), "old".into()).with_hints(hints);
    let keys = ["deleted", "corrected", "confirmed", "twice", "stacked"];
    fixture.apply_edits(keys.iter().map(|key| create_put(key, "old")).chain([titled]).collect(), None).unwrap();
    let expected_record = read_record(&fixture, "titled");

    let puts = ["titled", "added", "corrected", "confirmed", "twice", "stacked"].map(|key| create_put(key, "bad"));
    fixture.import_records("bad", [&puts[..], &[Operation::delete("deleted")]].concat());
    fixture.import_records("bad", vec![create_put("twice", "worse")]);
    let corrected_version = fixture.put_value("corrected", "right");
    let confirmed_version = fixture.put_value("confirmed", "bad");
    fixture.import_records("next", vec![create_put("stacked", "next")]);
    fixture.wait_until_all_joined();
    start_scan_servers(&fixture, 7);
    fixture.run_request(fixture.client.start_relayout(RelayoutRequest::default())).unwrap();
    wait_for_switch(&fixture);

    let dry_run = revert_page(&fixture, &RevertRequest { dry_run: true, ..create_revert("bad") }).unwrap();
    assert_eq!((dry_run.reverted, dry_run.later_edits.len()), (4, 3));
    assert_eq!(fixture.read_value("added").unwrap(), "bad");
    assert_eq!(revert_page(&fixture, &create_revert("next")).unwrap().reverted, 1);
    let reply = revert_page(&fixture, &create_revert("bad")).unwrap();
    let later_edits = reply.later_edits.iter().map(|edit| (&*edit.key, edit.origin.as_ref().unwrap().version));
    assert_eq!(Vec::from_iter(later_edits), [("corrected", corrected_version), ("confirmed", confirmed_version)]);
    assert_eq!((reply.reverted, reply.unchanged, reply.next_cursor), (5, 0, None));
    assert_eq!(keys.map(|key| fixture.read_value(key).unwrap()), ["old", "right", "bad", "old", "old"]);
    assert_eq!((read_record(&fixture, "titled"), read_record(&fixture, "added")), (expected_record, None));

    let repeated = revert_page(&fixture, &create_revert("bad")).unwrap();
    assert_eq!((repeated.reverted, repeated.unchanged, repeated.version), (0, 5, reply.version));
    assert_eq!(revert_page(&fixture, &create_revert("revert:bad")).unwrap().reverted, 5);
    assert_eq!(fixture.read_value("twice").unwrap(), "worse");
}

#[test]
fn a_revert_continues_at_a_new_leader() {
    let mut fixture = Fixture::start();
    fixture.import_records("large", (0..5000).map(|index| create_put(&format!("new-{index}"), "bad")).collect());
    fixture.wait_until_all_joined();
    let first_page = revert_page(&fixture, &create_revert("large")).unwrap();
    fixture.kill_publisher(fixture.wait_for_leader());
    let (mut cursor, mut reverted_count) = (Some(first_page.next_cursor.unwrap()), first_page.reverted);
    while cursor.is_some() {
        let page = revert_page(&fixture, &RevertRequest { cursor, ..create_revert("large") }).unwrap();
        (cursor, reverted_count) = (page.next_cursor, reverted_count + page.reverted + page.unchanged);
    }
    assert_eq!((reverted_count, fixture.read_value("new-0"), fixture.read_value("new-4999")), (5000, None, None));
    let request = RevertRequest { cursor: Some("x".into()), ..create_revert("large") };
    assert_eq!(revert_page(&fixture, &request).unwrap_err().code, ErrorCode::InvalidRequest);
}

#[test]
fn an_import_that_has_partly_expired_is_reverted_only_when_confirmed() {
    let mut fixture = Fixture::create();
    fixture.publisher_configs.iter_mut().for_each(|config| config.history.max_bytes = NonZero::new(4000).unwrap());
    let fixture = fixture.start_nodes();
    let client = fixture.client.clone().with_import_id("long").unwrap().with_history_expiry_allowed();
    for index in 0..20 {
        let request = EditRequest { operations: vec![create_put(&index.to_string(), "bad")] };
        fixture.run_request(client.apply_edits(&request, None)).unwrap();
    }
    let list = fixture.run_request(fixture.client.list_imports()).unwrap();
    let (import, gap) = (&list.imports[0], list.gaps[0]);
    assert!(import.missing > 0 && import.added > 0, "{import:?}");
    assert_eq!((import.added + import.missing, gap.request_count), (20, import.missing));
    assert_eq!(revert_page(&fixture, &create_revert("long")).unwrap_err().code, ErrorCode::HistoryIncomplete);
    let reply = revert_page(&fixture, &RevertRequest { allow_incomplete: true, ..create_revert("long") }).unwrap();
    assert_eq!((reply.reverted, fixture.read_value("19")), (import.added, None));
}
