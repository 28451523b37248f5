//! Checks `docs/openapi.json` against the running server.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tpir_protocol::edit::{self, ErrorCode};
use tpir_protocol::history;
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::fixture::{Fixture, create_put};

fn assert_valid(document: &Value, schema: &Value, instance: &Value) {
    assert!(schema.is_object(), "no schema describes {instance}");
    let schema = json!({ "allOf": [schema], "components": document["components"] });
    jsonschema::validate(&schema, instance).unwrap_or_else(|error| panic!("{instance}: {error}"));
}

#[test]
fn every_documented_example_succeeds_with_a_reply_that_matches_its_schema() {
    let document: Value = serde_json::from_str(include_str!("../../../../../docs/openapi.json")).unwrap();
    let paths = document["paths"].as_object().unwrap();
    let expected_paths = [
        edit::STATUS_PATH,
        edit::EDITS_PATH,
        edit::RESERVE_PATH,
        edit::INDEX_PATH,
        tpir_protocol::relayout::RELAYOUT_PATH,
        tpir_protocol::search_rules::SEARCH_RULES_PATH,
        edit::READ_PATH,
        edit::KEYS_PATH,
        edit::EXPORT_PATH,
        edit::TABLE_PATH,
        edit::EDITORS_PATH,
        history::HISTORY_PATH,
        history::IMPORTS_PATH,
        history::REVERT_PATH,
        history::ACTIVITY_PATH,
        history::LATER_EDITS_PATH,
        tpir_protocol::provenance::PROVENANCE_PATH,
        tpir_protocol::declaration::FORMER_DECLARATIONS_PATH,
    ];
    assert_eq!(BTreeSet::from_iter(paths.keys().map(String::as_str)), BTreeSet::from(expected_paths));

    let fixture = Fixture::start();
    fixture.import_records("release-17", vec![create_put("aspirin", "1"), create_put("logo", "1")]);
    let error_schema = &document["components"]["schemas"]["Error"];
    let deployment = &fixture.deployment;
    let tls = TlsClientConfig::new(&deployment.owner_ca_certificate_pem, Some(&fixture.load_owner_identity())).unwrap();
    for (path, item) in paths {
        for (method, operation) in item.as_object().unwrap() {
            let owner = HttpClient::new(&deployment.publishers[fixture.wait_for_leader()], &tls);
            let request = &operation["requestBody"]["content"]["application/json"];
            let reply = if method == "post" {
                assert_valid(&document, &request["schema"], &request["example"]);
                fixture.runtime.block_on(owner.post(path, request["example"].to_string().into(), usize::MAX))
            } else {
                fixture.runtime.block_on(owner.get(path, usize::MAX))
            };
            let content = operation["responses"]["200"]["content"].as_object().unwrap().values().next().unwrap();
            for line in reply.unwrap().trim_ascii_end().split(|&byte| byte == b'\n') {
                assert_valid(&document, &content["schema"], &serde_json::from_slice(line).unwrap());
            }

            let (status, reply) = fixture.send_raw_request(&method.to_uppercase(), path, "first.wrong", "");
            assert_eq!(status, if operation["security"] == json!([]) { 200 } else { 401 }, "{method} {path}");
            assert!(operation["responses"][status.to_string()].is_object(), "{method} {path}");
            if status == 401 {
                assert_valid(&document, error_schema, &serde_json::from_str(&reply).unwrap());
            }
        }
    }
    for code in error_schema["properties"]["code"]["enum"].as_array().unwrap() {
        let status = serde_json::from_value::<ErrorCode>(code.clone()).unwrap().get_http_status();
        let path = if code == "history_incomplete" { history::REVERT_PATH } else { edit::EDITS_PATH };
        let reference = &paths[path]["post"]["responses"][status.to_string()]["$ref"];
        assert_eq!(*reference, format!("#/components/responses/{}", code.as_str().unwrap()));
    }
}
