//! Imports in the history: whose they are, and how they and their reverts affect its expiry.

use std::num::NonZero;

use serde_json::{Value, json};
use tpir_protocol::edit::{EditRequest, ErrorCode, Operation};
use tpir_protocol::history::RevertRequest;

use crate::fixture::{Fixture, create_client, create_put};
use crate::scopes::issue_token;

fn start_with_history_limit(max_bytes: u64) -> Fixture {
    let mut fixture = Fixture::create();
    fixture.publisher_configs.iter_mut().for_each(|config| config.history.max_bytes = NonZero::new(max_bytes).unwrap());
    fixture.start_nodes()
}

/// Returns puts of values that compress to about half.
pub fn create_puts(prefix: &str, count: usize, value_bytes: usize) -> Vec<Operation> {
    let create_value = |key: &str| {
        let mut bytes = vec![0; value_bytes / 2];
        blake3::Hasher::new().update(key.as_bytes()).finalize_xof().fill(&mut bytes);
        hex::encode(bytes)
    };
    (0..count).map(|index| format!("{prefix}-{index}")).map(|key| create_put(&key, &create_value(&key))).collect()
}

#[test]
fn two_credentials_with_one_import_id_have_separate_imports() {
    let fixture = Fixture::start();
    fixture.import_records("weekly", vec![create_put("a", "1")]);
    let second = create_client(&fixture.deployment, &issue_token(&fixture, "second", &[])).with_import_id("weekly");
    let request = EditRequest { operations: vec![create_put("b", "2"), create_put("c", "2")] };
    fixture.run_request(second.unwrap().apply_edits(&request, None)).unwrap();
    let imports = fixture.run_request(fixture.client.list_imports()).unwrap().imports;
    let imports = imports.iter().map(|import| (import.editor.as_deref().unwrap(), import.added, import.missing));
    assert_eq!(Vec::from_iter(imports), [("second", 2, 0), ("first", 1, 0)]);

    let revert = |body: Value| fixture.send_raw_request("POST", "/v1/revert", &fixture.token, &body.to_string());
    let (status, reply) = revert(json!({"import_id": "weekly"}));
    assert!(status == 400 && reply.contains("first, second"), "{reply}");
    assert_eq!(revert(json!({"import_id": "weekly", "editor": "second"})).0, 200);
    assert_eq!((fixture.read_value("a").unwrap(), fixture.read_value("b")), ("1".into(), None));
    assert_eq!(revert(json!({"import_id": "weekly", "editor": "first"})).0, 200);
    assert_eq!(revert(json!({"import_id": "revert:weekly@second"})).0, 200);
    assert_eq!((fixture.read_value("a"), fixture.read_value("b").unwrap()), (None, "2".into()));
}

#[test]
fn the_entries_of_a_revert_do_not_expire_its_import() {
    let fixture = start_with_history_limit(2_000_000);
    for index in 0..6 {
        fixture.import_records("bad", create_puts(&format!("new{index}"), 1000, 400));
    }
    let (mut request, mut reverted_count) = (RevertRequest { import_id: "bad".into(), ..RevertRequest::default() }, 0);
    loop {
        let page = fixture.run_request(fixture.client.revert_page(&request)).unwrap();
        (reverted_count, request.cursor) = (reverted_count + page.reverted, page.next_cursor);
        if request.cursor.is_none() {
            break;
        }
    }
    assert_eq!((reverted_count, fixture.read_value("new5-999")), (6000, None));
}

#[test]
fn a_revert_fails_if_the_rest_of_its_import_has_expired() {
    let fixture = start_with_history_limit(1_500_000);
    for index in 0..4 {
        fixture.import_records("bad", create_puts(&format!("new{index}"), 1000, 10));
    }
    let request =
        RevertRequest { import_id: "bad".into(), dry_run: true, allow_incomplete: true, ..Default::default() };
    let cursor = fixture.run_request(fixture.client.revert_page(&request)).unwrap().next_cursor;
    for _ in 0..3 {
        fixture.apply_edits(create_puts("other", 1000, 1200), None).unwrap();
    }
    fixture.import_records("bad", vec![create_put("last", "1")]);
    let error = fixture.run_request(fixture.client.revert_page(&RevertRequest { cursor, ..request })).unwrap_err();
    assert_eq!(error.code, ErrorCode::HistoryIncomplete);
}

#[test]
fn an_import_that_would_fill_half_of_the_history_needs_confirmation() {
    let fixture = start_with_history_limit(200_000);
    fixture.put_value("dose", "5 mg");
    let client = fixture.client.clone().with_import_id("large").unwrap();
    let request = EditRequest { operations: create_puts("guide", 20, 1000) };
    let error = (0..40).find_map(|_| fixture.run_request(client.apply_edits(&request, None)).err()).unwrap();
    assert_eq!(error.code, ErrorCode::ConfirmationRequired);
    assert_eq!(fixture.run_request(client.list_imports()).unwrap().gaps, []);
    fixture.run_request(client.with_history_expiry_allowed().apply_edits(&request, None)).unwrap();
}

#[test]
fn a_retried_revert_counts_what_its_earlier_attempt_restored() {
    let fixture = Fixture::start();
    fixture.put_value("same", "1");
    let version =
        fixture.import_records("bad", vec![create_put("same", "1"), create_put("a", "2"), create_put("b", "2")]);
    let revert_page = |start_version| {
        let request = RevertRequest { import_id: "bad".into(), start_version, ..RevertRequest::default() };
        let reply = fixture.run_request(fixture.client.revert_page(&request)).unwrap();
        ((reply.reverted, reply.unchanged, reply.revert_id), reply.version)
    };
    let (first_summary, revert_version) = revert_page(Some(version));
    assert_eq!(first_summary, (2, 1, "revert:bad".into()));
    assert_eq!(revert_page(Some(version)).0, first_summary);
    for start_version in [None, Some(revert_version)] {
        assert_eq!(revert_page(start_version).0, (0, 3, String::new()));
    }
}
