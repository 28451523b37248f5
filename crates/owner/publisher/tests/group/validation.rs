//! Requests that the API must reject, and the absence of any effect of a rejected request.

use std::time::Duration;

use futures::future::join_all;
use http::Request;
use serde_json::{Value, json};
use tpir_editor::{ApiClient, ApiError};
use tpir_fixtures::wait_until;
use tpir_protocol::edit::{
    CredentialRequest, EDITS_PATH, EditRequest, ErrorCode, ErrorReply, Operation, ReserveRequest, TableInfo,
};
use tpir_table::synthetic;
use tpir_transport::{HttpClient, TlsClientConfig, read_body};

use crate::fixture::{Fixture, create_put};

fn get_table_info(fixture: &Fixture) -> TableInfo {
    fixture.run_request(fixture.client.get_table_info()).unwrap()
}

/// Sends the request with the owner's certificate, and asserts a 400 whose message contains `expected_text`.
fn assert_invalid(fixture: &Fixture, builder: http::request::Builder, body: &str, expected_text: &str) {
    let deployment = &fixture.deployment;
    let tls = TlsClientConfig::new(&deployment.owner_ca_certificate_pem, Some(&fixture.load_owner_identity())).unwrap();
    let client = HttpClient::new(&deployment.publishers[fixture.wait_for_leader()], &tls);
    let request = builder.body(body.to_owned().into()).unwrap();
    let description = format!("{request:?}");
    let response = fixture.runtime.block_on(client.send(request)).unwrap();
    assert_eq!(response.status(), 400, "{description}");
    let body = fixture.runtime.block_on(read_body(response.into_body(), usize::MAX)).unwrap();
    let reply: ErrorReply = serde_json::from_slice(&body).unwrap();
    assert!(reply.message.contains(expected_text), "{description}: {reply}");
}

#[test]
fn an_invalid_declaration_is_rejected() {
    let fixture = Fixture::start();
    for (fields, expected_text) in [
        (r#""op":"put","value":"","value_format":"pdf""#, "text, markdown, html or json"),
        (r#""op":"put","value":"","language":"English""#, "BCP 47"),
        (r#""op":"put","value":"","language":null"#, "null"),
        (r#""op":"put","value":"","keep_declared":true"#, "requires the op declare"),
        (r#""op":"delete","language":"en""#, "delete takes no"),
        (r#""op":"declare""#, "requires value_format or language"),
        (r#""op":"declare","language":"en","value":"""#, "takes no title"),
        (r#""op":"declare","language":"en""#, "Import-Id"),
    ] {
        let body = format!(r#"{{"operations":[{{"key":"a",{fields}}}]}}"#);
        assert_invalid(&fixture, Request::post(EDITS_PATH), &body, expected_text);
    }
}

#[test]
fn every_route_rejects_query_parameters_and_null_unknown_and_repeated_fields() {
    let document: Value = serde_json::from_str(include_str!("../../../../../docs/openapi.json")).unwrap();
    let fixture = Fixture::start();
    let expected_info = get_table_info(&fixture);
    for (path, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let create_request =
                |query: &str| Request::builder().method(&*method.to_uppercase()).uri(path.clone() + query);
            let example = operation["requestBody"]["content"]["application/json"]["example"].as_object();
            let body = example.map_or(String::new(), |example| json!(example).to_string());
            for query in ["?version=3", "?version=3&version=4", "?version"] {
                assert_invalid(&fixture, create_request(query), &body, &query[1..]);
            }
            let Some(example) = example else {
                assert_invalid(&fixture, create_request(""), r#"{"version":3}"#, "takes no body");
                continue;
            };
            assert_invalid(&fixture, create_request(""), &body.replacen('{', r#"{"simulate":true,"#, 1), "simulate");
            assert_invalid(
                &fixture,
                create_request(""),
                &json!(Vec::from_iter(example.values())).to_string(),
                "object",
            );
            assert_invalid(&fixture, create_request(""), &body.repeat(2), "trailing");
            for (name, value) in example {
                let repeated_body = body.replacen('{', &format!(r#"{{"{name}":{value},"#), 1);
                assert_invalid(&fixture, create_request(""), &repeated_body, "duplicate field");
                let mut null_body = example.clone();
                null_body[name] = Value::Null;
                assert_invalid(&fixture, create_request(""), &json!(null_body).to_string(), "null");
            }
        }
    }
    assert_eq!(get_table_info(&fixture), expected_info);
}

#[test]
fn an_edit_with_a_null_field_or_an_ambiguous_header_changes_nothing() {
    let fixture = Fixture::start();
    let version = fixture.put_value("a", "original");
    let put = json!({"op": "put", "key": "a", "value": "new"});
    let create_body = |operation: &Value| json!({"operations": [operation]}).to_string();
    for mut operation in [put.clone(), json!({"op": "delete", "key": "a"})] {
        for name in [
            "if_content_hash",
            "if_absent",
            "if_present",
            "title",
            "keep_title",
            "keywords",
            "rank",
            "value_base64",
            "value",
        ] {
            operation[name] = Value::Null;
            let expected_text = format!("operations[0].{name}");
            assert_invalid(&fixture, Request::post(EDITS_PATH), &create_body(&operation), &expected_text);
            operation.as_object_mut().unwrap().remove(name);
        }
    }
    assert_invalid(&fixture, Request::post(EDITS_PATH), &create_body(&json!(["delete", "a"])), "object");
    for name in ["if-match", "if-none-match", "if-unmodified-since"] {
        assert_invalid(&fixture, Request::post(EDITS_PATH).header(name, "*"), &create_body(&put), name);
    }
    for name in ["idempotency-key", "authorization"] {
        assert_invalid(
            &fixture,
            Request::post(EDITS_PATH).header(name, "1").header(name, "2"),
            &create_body(&put),
            name,
        );
    }
    assert_eq!((get_table_info(&fixture).version, fixture.read_value("a").unwrap()), (version, "original".into()));
}

#[test]
fn a_rejected_reservation_leaves_nothing_in_the_version_of_a_concurrent_edit() {
    let mut fixture = Fixture::create();
    fixture.publisher_configs.iter_mut().for_each(|config| config.edits.max_table_bytes = u64::MAX);
    let fixture = fixture.start_nodes();
    let expected_info = get_table_info(&fixture);
    let reservation = ReserveRequest {
        record_count: 1 << 40,
        total_bytes: 1 << 50,
        max_value_bytes: Some(1 << 16),
        ..Default::default()
    };
    fixture.runtime.block_on(join_all((0..50).map(async |index: usize| {
        let edit = EditRequest { operations: vec![create_put("a", &index.to_string())] };
        let client = &fixture.client;
        let (edit_result, result) = tokio::join!(client.apply_edits(&edit, None), client.reserve_capacity(reservation));
        edit_result.unwrap();
        assert!(matches!(&result, Err(ApiError::Rejected(reply)) if reply.code == ErrorCode::TableFull), "{result:?}");
    })));
    let info = get_table_info(&fixture);
    assert_eq!((info.max_value_bytes, info.row_bytes), (expected_info.max_value_bytes, expected_info.row_bytes));
}

#[test]
fn an_interrupted_reservation_keeps_the_value_limit_and_is_not_reported_as_rejected() {
    let fixture = Fixture::start();
    let create_put = |index| Operation::put(format!("large-{index}"), None, synthetic::generate_value(index, 4000));
    fixture.apply_edits((0..2500).map(create_put).collect(), None).unwrap();
    let (version, leader) = (fixture.wait_until_all_joined(), fixture.wait_for_leader());
    let expected_limit = get_table_info(&fixture).max_value_bytes;
    // This moves every record several times, in dozens of versions.
    let request = ReserveRequest {
        record_count: 1_000_000,
        total_bytes: 4 << 30,
        max_value_bytes: Some(64 << 10),
        ..Default::default()
    };
    let client = fixture.client.clone();
    let reservation = fixture.runtime.spawn(async move { client.reserve_capacity(request).await });
    fixture.wait_for_version(leader, version + 1);
    let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
    fixture.run_request(owner.update_credential(&CredentialRequest::Revoke { name: "first".into() })).unwrap();

    let result = fixture.runtime.block_on(reservation).unwrap();
    assert_eq!(fixture.run_request(owner.get_table_info()).unwrap().max_value_bytes, expected_limit);
    assert!(matches!(result, Err(ApiError::Unavailable(_))), "{result:?}");
}

#[test]
fn a_reservation_without_new_records_reserves_its_bytes() {
    let fixture = Fixture::start();
    let get_capacity_bytes = || {
        let info = get_table_info(&fixture);
        info.row_count * info.row_bytes
    };
    let total_bytes = 2 * get_capacity_bytes();
    let reservation = ReserveRequest { total_bytes, ..ReserveRequest::default() };
    fixture.run_request(fixture.client.reserve_capacity(reservation)).unwrap();
    assert!(get_capacity_bytes() > total_bytes);
}

#[test]
fn an_applied_edit_is_not_reported_as_rejected_after_its_editor_is_revoked() {
    let mut fixture = Fixture::start();
    let version = fixture.wait_until_all_joined();
    let leader = fixture.wait_for_leader();
    (0..3).for_each(|index| fixture.kill_mirror(index));
    let (client, operations) = (fixture.client.clone(), vec![create_put("a", "1")]);
    let edit = fixture.runtime.spawn(async move { client.apply_edits(&EditRequest { operations }, None).await });
    fixture.wait_for_version(leader, version + 1);
    let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
    let (owner, revocation) =
        (owner.with_timeout(Duration::from_secs(90)), CredentialRequest::Revoke { name: "first".into() });
    fixture.runtime.spawn(async move { owner.update_credential(&revocation).await });
    fixture.wait_for_version(leader, version + 2);

    fixture.kill_publisher(leader);
    (0..3).for_each(|index| fixture.start_mirror(index));
    wait_until("the edit returns", || edit.is_finished());
    let result = fixture.runtime.block_on(edit).unwrap();
    assert!(matches!(&result, Err(ApiError::Unavailable(reason)) if reason.contains("revoked")), "{result:?}");
}
