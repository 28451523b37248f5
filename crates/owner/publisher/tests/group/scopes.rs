//! Credentials with key prefixes, on every route.

use serde_json::{Value, json};
use tpir_editor::ApiClient;
use tpir_protocol::edit::{CredentialRequest, ErrorCode, Operation, ReserveRequest, compute_value_hash};
use tpir_protocol::relayout::RelayoutRequest;

use crate::fixture::{Fixture, create_put};

pub fn issue_token(fixture: &Fixture, name: &str, prefixes: &[&str]) -> String {
    let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
    let token = tpir_publisher::generate_editor_token(name).unwrap();
    let key_prefixes = Vec::from_iter(prefixes.iter().map(ToString::to_string)).try_into().unwrap_or_default();
    let token_hash = compute_value_hash(token.as_bytes());
    let request = CredentialRequest::Issue { name: name.into(), token_hash, key_prefixes, expiry_unix_time_ms: None };
    fixture.run_request(owner.update_credential(&request)).unwrap();
    token
}

/// Starts a deployment, and returns a function that posts with a credential for `es/`.
fn start_with_translator() -> (Fixture, impl Fn(&Fixture, &str, Value) -> u16) {
    let fixture = Fixture::start();
    let token = issue_token(&fixture, "translator", &["es/"]);
    (fixture, move |fixture: &Fixture, path: &str, body: Value| {
        fixture.send_raw_request("POST", path, &token, &body.to_string()).0
    })
}

#[test]
fn a_credential_with_prefixes_cannot_multiply_the_matrix_by_reserving() {
    let (fixture, post) = start_with_translator();
    let get_matrix_bytes = || {
        let table = fixture.run_request(fixture.client.get_table_info()).unwrap();
        table.row_count * table.row_bytes
    };
    let initial_bytes = get_matrix_bytes();
    for record_count in [0, 1, 100_000] {
        assert_eq!(post(&fixture, "/v1/reserve", json!({"record_count": record_count, "total_bytes": 9_000_000})), 200);
    }
    assert!(get_matrix_bytes() <= 2 * initial_bytes, "{initial_bytes} to {}", get_matrix_bytes());
}

#[test]
fn a_credential_with_prefixes_cannot_expire_history_by_reserving() {
    let mut fixture = Fixture::create();
    fixture.publisher_configs.iter_mut().for_each(|config| config.history.max_bytes = 8000.try_into().unwrap());
    let fixture = fixture.start_nodes();
    let token = issue_token(&fixture, "translator", &["es/"]);
    fixture.import_records("release", vec![create_put("dose", "500 mg")]);
    let reserve = |_| fixture.send_raw_request("POST", "/v1/reserve", &token, r#"{"record_count": 1}"#).0;
    let statuses = Vec::from_iter((0..50).map(reserve));
    assert_eq!(fixture.run_request(fixture.client.list_imports()).unwrap().imports.len(), 1);
    assert_eq!((statuses[0], statuses[49]), (200, 403));
}

#[test]
fn a_credential_with_prefixes_cannot_widen_rows_at_once_or_in_steps() {
    let (fixture, post) = start_with_translator();
    let reservation = ReserveRequest { max_value_bytes: Some(100_000), ..ReserveRequest::default() };
    fixture.run_request(fixture.client.reserve_capacity(reservation)).unwrap();
    for (value_bytes, allow_wider_rows, expected_status) in
        [(4096, false, 200), (12_000, false, 403), (90_000, true, 403)]
    {
        let value = tpir_table::synthetic::generate_record(0, value_bytes).value;
        let operation = Operation { allow_wider_rows, ..Operation::put("es/a", None, value) };
        assert_eq!(post(&fixture, "/v1/edits", json!({"operations": [operation]})), expected_status, "{value_bytes}");
    }
}

#[test]
fn a_credential_with_prefixes_cannot_replace_or_alter_a_relayout() {
    let (fixture, post) = start_with_translator();
    // No scan server runs, so the jobs do not complete.
    for request in [
        RelayoutRequest { row_bytes: Some(4096), ..RelayoutRequest::default() },
        RelayoutRequest { allow_missing_operators: true, ..RelayoutRequest::default() },
    ] {
        let expected = fixture.run_request(fixture.client.start_relayout(request)).unwrap().job.unwrap();
        assert_eq!(post(&fixture, "/v1/relayout", json!({})), 200);
        let job = fixture.run_request(fixture.client.get_relayout_status()).unwrap().job.unwrap();
        assert_eq!((job.layout_id, job.request), (expected.layout_id, request));
    }
}

#[test]
fn a_credential_with_prefixes_cannot_raise_a_rank_above_zero() {
    let (fixture, post) = start_with_translator();
    let put = |key, rank| json!({"op": "put", "key": key, "title": "Asthma", "value": "x", "rank": rank});
    fixture.apply_edits(vec![serde_json::from_value(put("es/ranked", 5)).unwrap()], None).unwrap();
    for (key, rank, expected_status) in
        [("es/new", 1, 403), ("es/new", -3, 200), ("es/new", 0, 200), ("es/ranked", 5, 200), ("es/ranked", 6, 403)]
    {
        assert_eq!(
            post(&fixture, "/v1/edits", json!({"operations": [put(key, rank)]})),
            expected_status,
            "{key} {rank}"
        );
    }
}

#[test]
fn a_credential_with_prefixes_reaches_no_other_key_on_any_route() {
    let mut fixture = Fixture::start();
    fixture.import_records("mixed", vec![create_put("es/a", "hola"), create_put("dose/a", "5 mg")]);
    let token = issue_token(&fixture, "translator", &["es/", "fr/"]);
    let post = |fixture: &Fixture, path, body: Value| fixture.send_raw_request("POST", path, &token, &body.to_string());

    let put = |key| json!({"op": "put", "key": key, "value": "x"});
    for (path, body, expected_status) in [
        ("/v1/edits", json!({"operations": [put("fr/a")]}), 200),
        ("/v1/edits", json!({"operations": [put("fr/b"), put("dose/a")]}), 403),
        ("/v1/edits", json!({"operations": [{"op": "delete", "key": "es", "if_present": true}]}), 403),
        ("/v1/read", json!({"key": "es/a"}), 200),
        ("/v1/read", json!({"key": "dose/a"}), 403),
        ("/v1/history", json!({"key": "es/a"}), 200),
        ("/v1/history", json!({"key": "dose/a"}), 403),
        ("/v1/later-edits", json!({"keys": ["es/a"], "after_version": 1}), 200),
        ("/v1/later-edits", json!({"keys": ["es/a", "dose/a"], "after_version": 1}), 403),
        ("/v1/former-declarations", json!({"value_hashes": {"es/a": "0".repeat(64)}}), 200),
        ("/v1/former-declarations", json!({"value_hashes": {"dose/a": "0".repeat(64)}}), 403),
        ("/v1/provenance", json!({"keys": ["es/a"]}), 200),
        ("/v1/provenance", json!({"keys": ["es/a", "dose/a"]}), 403),
        ("/v1/keys", json!({"key_prefixes": ["es/a"]}), 200),
        ("/v1/keys", json!({"key_prefixes": ["e"]}), 403),
        ("/v1/export", json!({"key_prefixes": ["es/", "dose/"]}), 403),
        ("/v1/export", json!({"key_prefixes": []}), 400),
        ("/v1/export", json!({"key_prefixes": [""]}), 400),
        ("/v1/reserve", json!({"record_count": 1}), 200),
        ("/v1/reserve", json!({"max_value_bytes": 100_000}), 403),
        ("/v1/relayout", json!({"row_bytes": 100_000}), 403),
        ("/v1/search-rules", json!({"pins": [{"key": "es/a", "phrases": ["dose"]}]}), 403),
    ] {
        let (status, reply) = post(&fixture, path, body.clone());
        assert_eq!(status, expected_status, "{path} {body}: {reply}");
    }
    assert_eq!(fixture.read_value("fr/b"), None);
    for path in ["/v1/keys", "/v1/export"] {
        let (_, lines) = fixture.send_raw_request("GET", path, &token, "");
        assert!(lines.contains("es/a") && lines.contains("fr/a") && lines.contains(r#""record_count":2}"#), "{lines}");
    }
    assert!(!fixture.send_raw_request("GET", "/v1/imports", &token, "").1.contains("mixed"));
    let reply: Value = serde_json::from_str(&post(&fixture, "/v1/revert", json!({"import_id": "mixed"})).1).unwrap();
    assert_eq!((&reply["reverted"], &reply["out_of_scope"]), (&json!(1), &json!(1)));
    assert_eq!((fixture.read_value("es/a"), fixture.read_value("dose/a").unwrap()), (None, "5 mg".into()));
    assert_eq!(fixture.send_raw_request("POST", "/v1/raft/history", &fixture.token, "").0, 403);

    (0..3).for_each(|index| fixture.erase_publisher(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    assert_eq!(post(&fixture, "/v1/edits", json!({"operations": [put("dose/a")]})).0, 403);
}

fn create_large_puts(indices: std::ops::Range<u64>) -> Value {
    let create_put =
        |index| Operation::put(format!("es/{index}"), None, tpir_table::synthetic::generate_record(index, 4096).value);
    json!({"operations": Vec::from_iter(indices.map(create_put))})
}

#[test]
fn a_credential_with_prefixes_has_a_default_quota() {
    let (fixture, post) = start_with_translator();
    let tiny_puts = |indices: std::ops::Range<u64>| json!({"operations": Vec::from_iter(indices.map(|index| create_put(&format!("es/tiny/{index}"), "")))});
    assert_eq!(post(&fixture, "/v1/edits", create_large_puts(0..2100)), 403, "over 8 MiB");
    assert_eq!(post(&fixture, "/v1/edits", tiny_puts(0..1)), 200);
    assert_eq!(post(&fixture, "/v1/edits", tiny_puts(1..10_001)), 403, "over 10,000 records");

    // Each word gets index lists that repeat the whole title.
    let create_titled_put = |index| {
        let title = Vec::from_iter((0..60).map(|word| format!("w{index}x{word}"))).join(" ");
        Operation::put(format!("es/titled/{index}"), Some(title), Vec::new())
    };
    assert_eq!(
        post(&fixture, "/v1/edits", json!({"operations": Vec::from_iter((0..500).map(create_titled_put))})),
        403
    );
}

#[test]
fn a_quota_counts_net_growth_across_tokens_and_leaders() {
    let (mut fixture, post) = start_with_translator();
    let set_quota = |fixture: &Fixture, name: &str, max_bytes| {
        let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
        let request = CredentialRequest::SetQuota { name: name.into(), max_record_count: None, max_bytes };
        fixture.run_request(owner.update_credential(&request)).map(drop).map_err(|error| error.code)
    };
    assert_eq!(set_quota(&fixture, "mistyped", Some(1)), Err(ErrorCode::PreconditionFailed));
    assert_eq!(set_quota(&fixture, "first", Some(1)), Err(ErrorCode::PreconditionFailed), "it has no prefixes");
    set_quota(&fixture, "translator", Some(10_000)).unwrap();
    for (indices, expected_status) in [(0..1, 200), (1..2, 200), (0..2, 200), (2..3, 403)] {
        assert_eq!(post(&fixture, "/v1/edits", create_large_puts(indices)), expected_status);
    }

    let token = issue_token(&fixture, "translator", &["es/"]);
    (0..3).for_each(|index| fixture.erase_publisher(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    let post = |body: Value| fixture.send_raw_request("POST", "/v1/edits", &token, &body.to_string());
    let (status, reply) = post(create_large_puts(2..3));
    assert!(status == 403 && reply.contains("tpir editor quota translator --max-bytes"), "{reply}");
    assert_eq!(fixture.read_value("es/2"), None);

    set_quota(&fixture, "translator", Some(0)).unwrap();
    assert_eq!(post(json!({"operations": [{"op": "delete", "key": "es/0"}]})).0, 200, "shrinking is always allowed");
    set_quota(&fixture, "translator", Some(10_000)).unwrap();
    assert_eq!(post(create_large_puts(2..3)).0, 200);
    let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
    assert_eq!(fixture.run_request(owner.list_editors()).unwrap().quotas["translator"].added_record_count, 2);
}
