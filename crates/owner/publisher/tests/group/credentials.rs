//! Editor credentials and the routes reserved for the owner.

use tpir_editor::ApiClient;
use tpir_protocol::edit::{CredentialRequest, EDITORS_PATH, EditRequest, ErrorCode, TABLE_PATH, compute_value_hash};

use crate::fixture::{Fixture, create_client, create_put};

#[test]
fn a_revocation_survives_the_loss_of_every_publisher_disk() {
    let mut fixture = Fixture::start();
    let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
    let token = tpir_publisher::generate_editor_token("second").unwrap();
    let editor = create_client(&fixture.deployment, &token);
    let request = EditRequest { operations: vec![create_put("a", "1")] };
    let send_edit =
        |fixture: &Fixture| fixture.run_request(editor.apply_edits(&request, Some("id"))).map_err(|error| error.code);
    assert_eq!(send_edit(&fixture), Err(ErrorCode::Unauthorized));

    let issue = CredentialRequest::Issue {
        expiry_unix_time_ms: None,
        name: "second".into(),
        token_hash: compute_value_hash(token.as_bytes()),
        key_prefixes: Default::default(),
    };
    fixture.run_request(owner.update_credential(&issue)).unwrap();
    assert_eq!(fixture.run_request(owner.list_editors()).unwrap().editors, ["first", "second"]);
    assert_eq!(send_edit(&fixture).unwrap().version, 3);
    assert_eq!(fixture.apply_edits(vec![create_put("a", "2")], Some("id")), Ok(4), "idempotency keys are per editor");

    let revoke = CredentialRequest::Revoke { name: "second".into() };
    fixture.run_request(owner.update_credential(&revoke)).unwrap();
    assert_eq!(send_edit(&fixture), Err(ErrorCode::Unauthorized));
    let error = fixture.run_request(owner.update_credential(&revoke)).unwrap_err();
    assert_eq!(error.code, ErrorCode::PreconditionFailed, "a mistyped name must not look like a revocation");

    (0..3).for_each(|index| fixture.erase_publisher(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    assert_eq!(send_edit(&fixture), Err(ErrorCode::Unauthorized));
    assert_eq!(fixture.read_value("a").unwrap(), "2");
}

#[test]
fn wrong_tokens_and_editors_on_the_owners_routes_are_refused() {
    let fixture = Fixture::start();
    for token in ["", "first", "first.", "first.00", &format!("{}0", fixture.token)] {
        assert_eq!(fixture.send_raw_request("GET", TABLE_PATH, token, "").0, 401, "{token}");
    }
    let body = r#"{"op":"revoke","name":"first"}"#;
    assert_eq!(fixture.send_raw_request("POST", EDITORS_PATH, &fixture.token, body).0, 401);
    assert_eq!(fixture.send_raw_request("POST", "/v1/raft/append", &fixture.token, "").0, 403);
    assert_eq!(fixture.send_raw_request("GET", TABLE_PATH, &fixture.token, "").0, 200);
}
