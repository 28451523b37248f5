//! Credentials with key prefixes, on every route.

use serde_json::{Value, json};
use tpir_editor::ApiClient;
use tpir_protocol::edit::{CredentialRequest, compute_value_hash};

use crate::fixture::{Fixture, create_put};

#[test]
fn a_credential_with_prefixes_reaches_no_other_key_on_any_route() {
    let mut fixture = Fixture::start();
    fixture.import_records("mixed", vec![create_put("es/a", "hola"), create_put("dose/a", "5 mg")]);
    let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
    let token = tpir_publisher::generate_editor_token("translator").unwrap();
    let key_prefixes = vec!["es/".to_owned(), "fr/".to_owned()].try_into().unwrap();
    let token_hash = compute_value_hash(token.as_bytes());
    let request = CredentialRequest::Issue { name: "translator".into(), token_hash, key_prefixes };
    fixture.run_request(owner.update_credential(&request)).unwrap();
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
        ("/v1/keys", json!({"key_prefixes": ["es/a"]}), 200),
        ("/v1/keys", json!({"key_prefixes": ["e"]}), 403),
        ("/v1/export", json!({"key_prefixes": ["es/", "dose/"]}), 403),
        ("/v1/export", json!({"key_prefixes": []}), 400),
        ("/v1/export", json!({"key_prefixes": [""]}), 400),
        ("/v1/reserve", json!({"record_count": 1}), 200),
        ("/v1/reserve", json!({"max_value_bytes": 100_000}), 403),
        ("/v1/relayout", json!({"row_bytes": 100_000}), 403),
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
