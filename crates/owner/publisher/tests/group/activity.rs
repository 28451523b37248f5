//! What one credential did: its notes, its list, its revert, and its expiry.

use std::time::UNIX_EPOCH;

use serde_json::{Value, json};
use tpir_editor::ApiClient;
use tpir_fixtures::wait_until;
use tpir_protocol::edit::{EditRequest, Operation, compute_value_hash};

use crate::fixture::{Fixture, create_client, create_put};
use crate::imports::create_puts;
use crate::scopes::issue_token;

#[track_caller]
fn post_json(fixture: &Fixture, token: &str, path: &str, body: &Value) -> Value {
    let (status, reply) = fixture.send_raw_request("POST", path, token, &body.to_string());
    assert_eq!(status, 200, "{reply}");
    serde_json::from_str(&reply).unwrap()
}

fn read_pages(fixture: &Fixture, token: &str, path: &str, mut body: Value) -> Vec<Value> {
    let mut pages = vec![post_json(fixture, token, path, &body)];
    while let Some(cursor) = pages.last().unwrap()["next_cursor"].as_str() {
        body["cursor"] = cursor.into();
        pages.push(post_json(fixture, token, path, &body));
    }
    pages
}

fn list_keys(pages: &[Value], field: &str) -> Vec<String> {
    let edits = pages.iter().flat_map(|page| page[field].as_array().unwrap());
    edits.map(|edit| edit["key"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn the_edits_of_one_credential_are_listed_and_reverted_between_two_versions() {
    let fixture = Fixture::start();
    let [token, translator] =
        [("cms", &[][..]), ("translator", &["es/"])].map(|(name, prefixes)| issue_token(&fixture, name, prefixes));
    let client = create_client(&fixture.deployment, &token);
    let apply = |client: &ApiClient, operations| {
        fixture.run_request(client.apply_edits(&EditRequest { operations }, None)).unwrap().version
    };
    fixture.import_records("release", ["twice", "deleted", "corrected"].map(|key| create_put(key, "good")).into());
    let after_version = apply(&client, vec![create_put("earlier", "good")]);
    apply(&client, vec![create_put("twice", "bad"), Operation::delete("deleted"), create_put("corrected", "bad")]);
    apply(&client.clone().with_import_id("spam").unwrap(), create_puts("spam", 3000, 10));
    apply(&client, vec![create_put("twice", "worse"), create_put("es/added", "bad")]);
    fixture.put_value("corrected", "right");
    let before_version = apply(&client, vec![create_put("later", "good")]);

    let request = json!({"editor": "cms", "after_version": after_version, "before_version": before_version});
    let pages = read_pages(&fixture, &fixture.token, "/v1/activity", request.clone());
    let keys = list_keys(&pages, "edits");
    assert_eq!((pages.len(), keys.len(), &pages[0]["edits"][0]["change"]), (2, 3005, &json!("added")));
    assert_eq!([&keys[..3], &keys[3002..]], [["es/added", "twice", "spam-2999"], ["corrected", "deleted", "twice"]]);
    assert_eq!(list_keys(&read_pages(&fixture, &translator, "/v1/activity", request.clone()), "edits"), ["es/added"]);
    for body in
        [json!({"editor": "cms"}), json!({"after_version": 1}), json!({"import_id": "spam", "after_version": 1})]
    {
        assert_eq!(fixture.send_raw_request("POST", "/v1/revert", &token, &body.to_string()).0, 400, "{body}");
    }

    // The editor itself reverts, twice and without an upper limit the second time, and does not undo its own revert.
    assert_eq!(list_keys(&read_pages(&fixture, &token, "/v1/revert", request), "later_edits"), ["corrected"]);
    assert_eq!(fixture.read_value("later").unwrap(), "good");
    read_pages(&fixture, &token, "/v1/revert", json!({"editor": "cms", "after_version": after_version}));
    assert_eq!(
        ["earlier", "twice", "deleted", "corrected"].map(|key| fixture.read_value(key).unwrap()),
        ["good", "good", "good", "right"]
    );
    assert_eq!(
        ["es/added", "spam-0", "spam-2999", "later"].map(|key| fixture.read_value(key)),
        [None, None, None, None]
    );
    assert_eq!(post_json(&fixture, &token, "/v1/revert", &json!({"import_id": "release"}))["reverted"], 2);
}

#[test]
fn an_author_and_a_reason_reach_the_history_of_every_replica() {
    let mut fixture = Fixture::start();
    let operations = [create_put("dose", "5 mg")];
    let body = json!({"operations": operations, "author": "Dr. Núñez", "reason": "50% less\nafter review"});
    post_json(&fixture, &fixture.token, "/v1/edits", &body);
    for note in [json!(null), json!(""), json!("x".repeat(513))] {
        let body = json!({"operations": operations, "reason": note}).to_string();
        assert_eq!(fixture.send_raw_request("POST", "/v1/edits", &fixture.token, &body).0, 400, "{note}");
    }
    fixture.kill_publisher(fixture.wait_for_leader());
    let edits = &post_json(&fixture, &fixture.token, "/v1/history", &json!({"key": "dose"}))["edits"];
    assert_eq!([&edits[0]["author"], &edits[0]["reason"], &edits[1]], [&body["author"], &body["reason"], &Value::Null]);
}

#[test]
fn a_credential_is_refused_from_its_expiry_time() {
    let fixture = Fixture::start();
    let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
    let token = tpir_publisher::generate_editor_token("temporary").unwrap();
    let issue = |lifetime_ms: i64| {
        let expiry = UNIX_EPOCH.elapsed().unwrap().as_millis() as i64 + lifetime_ms;
        let request = json!({
            "op": "issue", "name": "temporary", "token_hash": compute_value_hash(token.as_bytes()),
            "key_prefixes": ["es/"], "expiry_unix_time_ms": expiry,
        });
        fixture.run_request(owner.update_credential(&serde_json::from_value(request).unwrap())).map(|_| expiry as u64)
    };
    let put = |key| {
        let body = json!({"operations": [create_put(key, "x")]}).to_string();
        fixture.send_raw_request("POST", "/v1/edits", &token, &body).0
    };
    assert!(issue(-1).is_err());
    let expiry = issue(3_600_000).unwrap();
    assert_eq!([put("es/a"), put("fr/a")], [200, 403]);
    assert_eq!(fixture.run_request(owner.list_editors()).unwrap().expiry_unix_times_ms["temporary"], expiry);
    wait_until("a short-lived credential is issued", || issue(1000).is_ok());
    wait_until("the credential expires", || put("es/a") == 401);
    assert_eq!(fixture.send_raw_request("GET", "/v1/export", &token, "").0, 401);
}
