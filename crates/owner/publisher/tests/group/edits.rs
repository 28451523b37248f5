//! The semantics of the edit API on a healthy group.

use std::collections::BTreeMap;

use futures::future::join_all;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::edit::{
    EDITS_PATH, EditRequest, ErrorCode, ErrorReply, MAX_OPERATION_COUNT, MAX_REQUEST_BYTES, Operation, Precondition,
    ReserveRequest, compute_value_hash,
};
use tpir_store::Store;
use tpir_table::{MatrixId, decode_row, synthetic};

use crate::fixture::{Fixture, RECORD_COUNT, VALUE_BYTES, create_put};

#[test]
fn a_request_is_applied_whole_or_not_at_all() {
    let fixture = Fixture::start();
    assert_eq!(fixture.apply_edits(vec![create_put("a", "1"), Operation::delete("key-0")], None), Ok(2));
    assert_eq!((fixture.read_value("a"), fixture.read_value("key-0")), (Some("1".into()), None));

    let invalid_operations = [
        (create_put("b", &"x".repeat(4097)), ErrorCode::TooLarge),
        (Operation::put("b", Some("t".repeat(513)), Vec::new()), ErrorCode::TooLarge),
        (create_put("", "1"), ErrorCode::InvalidRequest),
        (create_put(&"k".repeat(257), "1"), ErrorCode::InvalidRequest),
        (Operation::delete("a"), ErrorCode::InvalidRequest),
        (create_put("key-1", "1").with_precondition(Precondition::Absent), ErrorCode::PreconditionFailed),
    ];
    for (operation, expected_code) in invalid_operations {
        let error = fixture.apply_edits(vec![create_put("a", "2"), operation], None).unwrap_err();
        assert_eq!((error.code, error.operation_index), (expected_code, Some(1)), "{error}");
    }
    let reply = fixture.run_request(fixture.client.read_record("a")).unwrap();
    assert_eq!((reply.version, reply.record.unwrap().value), (2, b"1".to_vec()));
}

#[test]
fn exactly_one_concurrent_compare_and_set_succeeds() {
    let fixture = Fixture::start();
    let hash = fixture.run_request(fixture.client.read_record("key-3")).unwrap().content_hash.unwrap();
    let results = fixture.runtime.block_on(join_all((0..20).map(async |index: usize| {
        let operation = create_put("key-3", &index.to_string()).with_precondition(Precondition::ContentHash(hash));
        fixture
            .client
            .apply_edits(&EditRequest { operations: vec![operation] }, None)
            .await
            .ok()
            .map(|_| index.to_string())
    })));
    assert_eq!(Vec::from_iter(results.into_iter().flatten()), [fixture.read_value("key-3").unwrap()]);
}

#[test]
fn a_repeated_request_returns_its_first_version_and_changes_nothing() {
    let fixture = Fixture::start();
    let request = EditRequest { operations: vec![create_put("a", "old")] };
    let replies = fixture.runtime.block_on(join_all((0..10).map(|_| fixture.client.apply_edits(&request, Some("id")))));
    assert_eq!(Vec::from_iter(replies.into_iter().map(|reply| reply.unwrap().version)), [2; 10]);
    fixture.put_value("a", "new");
    assert_eq!(fixture.apply_edits(request.operations, Some("id")), Ok(2));
    let error = fixture.apply_edits(vec![create_put("a", "other")], Some("id")).unwrap_err();
    assert_eq!(error.code, ErrorCode::IdempotencyKeyReused);
    assert_eq!(fixture.read_value("a").unwrap(), "new");
}

#[test]
fn small_requests_of_undeclared_length_wait_in_the_queue_instead_of_being_refused() {
    const REQUEST_COUNT: usize = 300;
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let metrics_address = fixture.publisher_configs[fixture.wait_for_leader()].node.metrics_listen.unwrap();
    (0..3).for_each(|index| fixture.kill_mirror(index));
    let tasks = Vec::from_iter((0..REQUEST_COUNT).map(|index| {
        let (client, operations) = (fixture.client.clone(), vec![create_put(&index.to_string(), "1")]);
        fixture.runtime.spawn(async move { client.apply_edits(&EditRequest { operations }, None).await.unwrap() })
    }));
    wait_until("every request is open", || {
        fetch_metric(metrics_address, "tpir_publisher_open_edit_requests") == Some(REQUEST_COUNT as f64)
    });
    let version_count = fetch_metric(metrics_address, "tpir_publisher_versions_total").unwrap();
    assert!(version_count <= 9.0, "{version_count} versions were signed, of which 1 is acknowledged");
    fixture.start_mirror(0);
    assert!(fixture.runtime.block_on(join_all(tasks)).iter().all(Result::is_ok));
}

#[test]
fn malformed_bodies_get_a_short_json_error_and_change_nothing() {
    let fixture = Fixture::start();
    let wrap_operations = |operations: &str| format!(r#"{{"operations":[{operations}]}}"#);
    let cases = [
        (String::new(), 400),
        ("[".repeat(100_000), 400),
        (format!(r#"{{"{}":1}}"#, "k".repeat(100_000)), 400),
        (wrap_operations(""), 400),
        (wrap_operations(r#"{"op":"put","key":"a"}"#), 400),
        (wrap_operations(r#"{"op":"put","key":"a","value":"1","value_base64":"MQ=="}"#), 400),
        (wrap_operations(r#"{"op":"put","key":"a","value_base64":"!"}"#), 400),
        (wrap_operations(r#"{"op":"delete","key":"a","value":"1"}"#), 400),
        (wrap_operations(r#"{"op":"delete","key":"a","if_content_hash":"00"}"#), 400),
        (wrap_operations(&vec![r#"{"op":"delete","key":"a"}"#; MAX_OPERATION_COUNT + 1].join(",")), 413),
        (" ".repeat(MAX_REQUEST_BYTES + 1), 413),
    ];
    for (body, expected_status) in cases {
        let (status, reply) = fixture.send_raw_request("POST", EDITS_PATH, &fixture.token, &body);
        assert!(status == expected_status && reply.len() < 500, "{status} {reply}");
        assert_eq!(serde_json::from_str::<ErrorReply>(&reply).unwrap().code.get_http_status(), status);
    }
    assert_eq!(fixture.run_request(fixture.client.get_table_info()).unwrap().version, 1);
}

#[test]
fn an_edit_is_acknowledged_by_five_mirrors_and_not_by_four() {
    let mut fixture = Fixture::start();
    (0..7).for_each(|index| fixture.wait_for_mirror(index, 1));
    (0..2).for_each(|index| fixture.kill_mirror(index));
    assert_eq!(fixture.put_value("a", "1"), 2);
    fixture.kill_mirror(2);
    fixture.assert_unacknowledged("b", 2);
    fixture.start_mirror(0);
    assert_eq!(fixture.apply_edits(vec![create_put("b", "pending")], Some("b")), Ok(3));
}

#[test]
fn the_table_grows_and_streams_exactly_the_user_records_of_one_version() {
    let fixture = Fixture::start();
    let initial_info = fixture.run_request(fixture.client.get_table_info()).unwrap();
    let create_entry = |index| (synthetic::generate_key(index), synthetic::generate_value(index, VALUE_BYTES));
    let mut expected: BTreeMap<_, _> = (0..RECORD_COUNT as u64).map(create_entry).collect();
    let inserted: Vec<_> =
        (0..1500).map(|index| (format!("new-{index}"), synthetic::generate_value(index, 1000))).collect();
    let operations =
        inserted.iter().map(|(key, value)| Operation::put(key, Some(format!("Title {key}")), value.clone()));
    let version = fixture.apply_edits(operations.collect(), None).unwrap();
    expected.extend(inserted);
    assert!(fixture.run_request(fixture.client.get_table_info()).unwrap().row_count > initial_info.row_count);

    let mut records = fixture.run_request(fixture.client.export_records()).unwrap();
    let mut keys = fixture.run_request(fixture.client.list_keys()).unwrap();
    fixture.put_value("later", "1");
    assert_eq!((records.version, keys.version), (version, version));
    while let Some(record) = fixture.run_request(records.next()).unwrap() {
        let entry = fixture.run_request(keys.next()).unwrap().unwrap();
        assert_eq!((&entry.key, entry.value_hash), (&record.key, compute_value_hash(&record.value)));
        assert_eq!(expected.remove(&record.key), Some(record.value));
    }
    assert_eq!((expected.len(), fixture.run_request(keys.next())), (0, Ok(None)));
}

#[test]
fn a_reservation_raises_the_capacity_and_the_value_limit_within_the_size_limit() {
    let fixture = Fixture::start();
    let reserve = |record_count, total_bytes, max_value_bytes| {
        let request = ReserveRequest { record_count, total_bytes, max_value_bytes, ..Default::default() };
        fixture.run_request(fixture.client.reserve_capacity(request)).map_err(|error| error.code)
    };
    assert_eq!(reserve(u64::MAX, u64::MAX, Some(8192)), Err(ErrorCode::TableFull));
    assert_eq!(reserve(0, 0, Some(2 << 20)), Err(ErrorCode::TooLarge));
    assert_eq!(fixture.run_request(fixture.client.get_table_info()).unwrap().version, 1);
    reserve(5000, 5_000_000, Some(32 << 10)).unwrap();
    let info = fixture.run_request(fixture.client.get_table_info()).unwrap();
    assert!(info.row_count * info.row_bytes > 5_000_000, "{info:?}");
    let value = "x".repeat(32 << 10);
    fixture.put_value("large", &value);
    assert_eq!(fixture.read_value("large"), Some(value));
}

#[test]
fn a_record_that_enlarges_every_lookup_is_refused_until_confirmed() {
    let fixture = Fixture::start();
    let get_row_bytes = || fixture.run_request(fixture.client.get_table_info()).unwrap().row_bytes;
    let initial_row_bytes = get_row_bytes();
    let reservation = ReserveRequest { max_value_bytes: Some(1 << 20), ..ReserveRequest::default() };
    fixture.run_request(fixture.client.reserve_capacity(reservation)).unwrap();
    fixture.put_value("compressible", &"x".repeat(1 << 20));
    assert_eq!(get_row_bytes(), initial_row_bytes);

    let put = Operation::put("large", None, synthetic::generate_value(0, 100_000));
    let error = fixture.apply_edits(vec![create_put("a", "1"), put.clone()], Some("id")).unwrap_err();
    assert_eq!((error.code, error.operation_index), (ErrorCode::ConfirmationRequired, Some(1)));
    assert!(error.message.contains(&format!("rows from {initial_row_bytes} to 15")), "{error}");
    assert_eq!((get_row_bytes(), fixture.read_value("a")), (initial_row_bytes, None));

    fixture.apply_edits(vec![Operation { allow_wider_rows: true, ..put }], Some("id")).unwrap();
    assert!(get_row_bytes() > 100_000);
    fixture.apply_edits(vec![Operation::put("second", None, synthetic::generate_value(1, 100_000))], None).unwrap();
}

#[test]
fn edits_leave_the_same_search_index_as_building_it_from_their_result() {
    let mut fixture = Fixture::start();
    let create_titled = |key, title: &str| Operation::put(key, Some(title.into()), Vec::new());
    let operations = vec![create_titled("a", "Asthma"), create_titled("b", "Burns"), create_titled("c", "Colic")];
    fixture.apply_edits(operations, None).unwrap();
    let operations = vec![create_titled("a", "Allergic rhinitis"), Operation::delete("b"), create_put("c", "untitled")];
    fixture.wait_for_version(0, fixture.apply_edits(operations, None).unwrap());
    fixture.kill_publisher(0);

    let deployment = &fixture.deployment;
    let store = Store::open(fixture.get_data_directory(0), deployment.create_verifier()).unwrap();
    let view = store.get_view().unwrap();
    let metadata = &view.get_metadata().index;
    let rows: Vec<_> =
        (0..metadata.directory.row_count()).map(|index| view.read_row(MatrixId::Index, index).unwrap()).collect();
    let pages = rows
        .iter()
        .flat_map(|row| decode_row(row).unwrap())
        .map(|stored| metadata.dictionary.decode_record(stored).unwrap());
    let builder = tpir_search::IndexBuilder::new(
        tpir_search::Vocabulary::decode(&metadata.public_page.unpack().unwrap()).unwrap(),
    );
    builder.add_record(&tpir_table::Record {
        title: Some("Allergic rhinitis".into()),
        ..tpir_table::Record::new("a", "")
    });
    let collect_lists = |records: Vec<tpir_table::Record>| {
        let lists = records.into_iter().filter(|record| record.key != tpir_search::STATISTICS_KEY);
        BTreeMap::from_iter(lists.map(|record| (record.key, record.value)))
    };
    let expected = collect_lists(builder.finalize_index().1);
    assert!(!expected.is_empty());
    assert_eq!(collect_lists(pages.collect()), expected);
}
