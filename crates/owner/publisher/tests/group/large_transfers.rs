//! Listings, replies and requests that are large or slow.

use std::convert::Infallible;
use std::num::NonZero;
use std::time::Duration;

use axum::body::Body;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures::{StreamExt, stream};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_editor::{ApiClient, ApiError};
use tpir_protocol::edit::{
    CredentialRequest, EXPORT_PATH, EditRequest, ErrorCode, HintChanges, Operation, ReplicaStatus, ReserveRequest,
    STATUS_PATH, compute_value_hash,
};
use tpir_protocol::provenance::{PROVENANCE_PATH, ProvenanceRequest};
use tpir_protocol::scope::KeyScope;
use tpir_server_runtime::Node;
use tpir_table::synthetic::generate_value;

use crate::fixture::{Fixture, RECORD_COUNT, create_client, create_put, spawn_node};

fn count_exported_records(fixture: &Fixture, client: &ApiClient) -> Result<usize, ApiError> {
    fixture.runtime.block_on(async {
        let (mut records, mut record_count) = (client.export_records().await?, 0);
        while records.next().await?.is_some() {
            record_count += 1;
        }
        Ok(record_count)
    })
}

#[test]
fn an_export_passes_many_rows_without_a_match() {
    let fixture = Fixture::start();
    fixture
        .run_request(fixture.client.reserve_capacity(ReserveRequest { total_bytes: 160 << 20, ..Default::default() }))
        .unwrap();
    fixture.put_value("es/a", "uno");
    let client = fixture.client.clone().with_listing_scope(KeyScope::try_from(vec!["es/".to_owned()]).unwrap());
    assert_eq!(count_exported_records(&fixture, &client).unwrap(), 1);
}

#[test]
fn an_export_of_very_compressible_values_stays_within_the_buffer_limit() {
    let mut fixture = Fixture::create();
    fixture
        .publisher_configs
        .iter_mut()
        .for_each(|config| config.node.limits.max_buffer_mib = NonZero::new(60).unwrap());
    let fixture = fixture.start_nodes();
    let reservation = ReserveRequest { max_value_bytes: Some(1 << 20), ..Default::default() };
    fixture.run_request(fixture.client.reserve_capacity(reservation)).unwrap();
    for batch_index in 0..10 {
        let puts = (0..8).map(|index| create_put(&format!("padded-{batch_index}-{index}"), &" ".repeat(1 << 20)));
        fixture.apply_edits(puts.collect(), None).unwrap();
    }
    assert_eq!(count_exported_records(&fixture, &fixture.client).unwrap(), RECORD_COUNT + 80);
}

#[test]
fn a_reply_times_out_when_it_stops_and_not_when_it_is_long() {
    let mut fixture = Fixture::start();
    let status: ReplicaStatus = fixture.get_status(fixture.wait_for_leader()).unwrap();
    (0..3).for_each(|index| fixture.kill_publisher(index));
    let send_start_line = async || {
        Body::from_stream(stream::iter([Ok::<_, Infallible>("{\"start\":{\"version\":1}}\n")]).chain(stream::pending()))
    };
    let send_slowly = async || {
        let chunks = stream::iter([" "; 40].into_iter().chain([r#"{"key_count":7,"records":[],"gap":null}"#]));
        Body::from_stream(chunks.then(async |chunk| {
            tokio::time::sleep(Duration::from_millis(100)).await;
            Ok::<_, Infallible>(chunk)
        }))
    };
    let router = Router::new()
        .route(STATUS_PATH, get(Json(status)))
        .route(EXPORT_PATH, get(send_start_line))
        .route(PROVENANCE_PATH, post(send_slowly));
    let config = fixture.publisher_configs[0].node.clone();
    let _node = spawn_node(async move { Node::start("publisher", &config).await?.serve(router).await });
    fixture.wait_for_leader();

    let client = fixture.client.clone().with_timeout(Duration::from_secs(3));
    assert_eq!(fixture.run_request(client.read_provenance(&ProvenanceRequest::default())).unwrap().key_count, 7);
    assert!(matches!(count_exported_records(&fixture, &client), Err(ApiError::Unavailable(_))));
}

#[test]
fn a_put_that_would_widen_the_matrix_beyond_the_table_limit_is_refused() {
    let mut fixture = Fixture::create();
    fixture.publisher_configs.iter_mut().for_each(|config| config.edits.max_table_bytes = 1 << 20);
    let fixture = fixture.start_nodes();
    let put = Operation::put("large", None, tpir_table::synthetic::generate_record(0, 4000).value);
    let error = fixture.apply_edits(vec![put], None).unwrap_err();
    assert!(error.code == ErrorCode::TableFull && error.message.contains("--row-bytes"), "{error}");
}

#[test]
fn each_small_request_with_many_long_titles_fills_a_version() {
    let (fixture, mut rng) = (Fixture::start(), StdRng::seed_from_u64(1));
    let mut create_text = |count| String::from_iter((0..count).map(|_| rng.random_range('\u{4E00}'..'\u{9F00}')));
    let mut create_operation = |_| {
        let hints = HintChanges { keywords: Some(vec![create_text(330)]), rank: None };
        Operation::put(create_text(85), Some(create_text(170)), "text".into()).with_hints(hints)
    };
    let requests =
        Vec::from_iter((0..4).map(|_| EditRequest { operations: (0..16).map(&mut create_operation).collect() }));
    let replies =
        futures::future::try_join_all(requests.iter().map(|request| fixture.client.apply_edits(request, None)));
    let versions = fixture.run_request(replies).unwrap().into_iter().map(|reply| reply.version);
    assert_eq!(std::collections::BTreeSet::from_iter(versions).len(), 4);
}

#[test]
fn open_streams_neither_block_the_owner_nor_outlast_their_credential() {
    let fixture = Fixture::start();
    for batch_index in 0..8 {
        let puts =
            (0..1000).map(|index| Operation::put_value(format!("{batch_index}-{index}"), generate_value(index, 4000)));
        fixture.apply_edits(puts.collect(), None).unwrap();
    }
    let http_client = fixture.create_http_client(fixture.wait_for_leader());
    let _streams = [(); 64].map(|()| {
        let request = http::Request::get(EXPORT_PATH).header("authorization", format!("Bearer {}", fixture.token));
        fixture.runtime.block_on(http_client.send_checked(request.body(Default::default()).unwrap())).unwrap()
    });
    let owner = ApiClient::for_owner(&fixture.deployment, &fixture.load_owner_identity()).unwrap();
    let token = tpir_publisher::generate_editor_token("second").unwrap();
    let issue = CredentialRequest::Issue {
        name: "second".into(),
        token_hash: compute_value_hash(token.as_bytes()),
        key_prefixes: KeyScope::default(),
        expiry_unix_time_ms: None,
    };
    fixture.run_request(owner.update_credential(&issue)).unwrap();
    assert_eq!(fixture.send_raw_request("GET", EXPORT_PATH, &token, "").0, 429);
    assert_eq!(fixture.run_request(owner.list_editors()).unwrap().editors, ["first", "second"]);

    fixture.run_request(owner.update_credential(&CredentialRequest::Revoke { name: "first".into() })).unwrap();
    let client = create_client(&fixture.deployment, &token).with_timeout(Duration::from_secs(30));
    assert_eq!(count_exported_records(&fixture, &client).unwrap(), RECORD_COUNT + 8000);
}
