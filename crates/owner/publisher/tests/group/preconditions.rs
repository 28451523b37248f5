//! `if_unedited_since`, and replies that must name only acknowledged versions.

use std::num::NonZero;
use std::time::Duration;

use serde_json::{Value, json};
use tpir_editor::ApiError;
use tpir_fixtures::{fetch_http, wait_until};
use tpir_protocol::edit::Operation;
use tpir_protocol::history::RevertRequest;
use tpir_table::synthetic::generate_record;

use crate::fixture::{Fixture, create_put};

fn post_operations(fixture: &Fixture, operations: Value) -> (u16, Value) {
    let body = json!({"operations": operations}).to_string();
    let (status, reply) = fixture.send_raw_request("POST", "/v1/edits", &fixture.token, &body);
    (status, serde_json::from_str(&reply).unwrap())
}

#[test]
fn if_unedited_since_detects_edits_that_leave_the_content_unchanged() {
    let mut fixture = Fixture::start();
    let version = fixture.put_value("confirmed", "5 mg");
    fixture.put_value("confirmed", "5 mg");
    let deletion_version = fixture.apply_edits(vec![Operation::delete("absent")], None).unwrap();
    let put = |key, version| json!({"op": "put", "key": key, "value": "x", "if_unedited_since": version});
    for key in ["confirmed", "absent"] {
        let (status, reply) = post_operations(&fixture, json!([put("other", version), put(key, version)]));
        assert_eq!((status, &reply["operation_index"]), (412, &json!(1)), "{reply}");
    }
    assert_eq!(post_operations(&fixture, json!([put("other", deletion_version + 1000)])).0, 400);
    assert_eq!(fixture.read_value("other"), None);

    let operation: Operation = serde_json::from_value(put("absent", deletion_version)).unwrap();
    let versions = [0, 1].map(|_| fixture.apply_edits(vec![operation.clone()], Some("retried")).unwrap());
    assert_eq!(versions[0], versions[1]);

    (0..3).for_each(|index| fixture.erase_publisher(index));
    (0..3).for_each(|index| fixture.start_publisher(index));
    assert_eq!(post_operations(&fixture, json!([put("other", version)])).0, 410);
}

#[test]
fn one_of_many_concurrent_edits_with_the_same_if_unedited_since_succeeds() {
    let fixture = Fixture::start();
    let version = fixture.put_value("dose", "5 mg");
    let operations = json!([{"op": "put", "key": "dose", "value": "5 mg", "if_unedited_since": version}]);
    let mut statuses = std::thread::scope(|scope| {
        [(); 12].map(|()| scope.spawn(|| post_operations(&fixture, operations.clone()).0)).map(|t| t.join().unwrap())
    });
    statuses.sort_unstable();
    assert_eq!((statuses[0], &statuses[1..]), (200, &[412; 11][..]));
}

#[test]
fn a_queued_revert_keeps_a_deletion_that_overtakes_it() {
    let mut fixture = Fixture::create();
    for config in &mut fixture.publisher_configs {
        config.edits.max_changed_bytes_per_second = NonZero::new(1000).unwrap();
    }
    let fixture = fixture.start_nodes();
    let keys = Vec::from_iter((0..32).map(|index| format!("key-{index}")));
    for keys in keys.chunks(16) {
        fixture
            .apply_edits(
                keys.iter().map(|key| Operation::put(key, None, generate_record(0, 100).value)).collect(),
                None,
            )
            .unwrap();
    }
    // The pacer then delays the next bulk request, but no single edit.
    fixture.import_records("purge", keys.iter().map(Operation::delete).collect());
    let metrics_address = fixture.publisher_configs[fixture.wait_for_leader()].node.metrics_listen.unwrap();
    let request = RevertRequest { import_id: "purge".into(), ..RevertRequest::default() };
    std::thread::scope(|scope| {
        let revert = scope.spawn(|| fixture.run_request(fixture.client.revert_page(&request)).unwrap());
        wait_until("the revert is queued", || {
            revert.is_finished()
                || fetch_http(metrics_address, "/metrics")
                    .unwrap()
                    .body()
                    .contains("open_edit_requests{role=\"publisher\"} 1")
        });
        fixture.apply_edits(vec![Operation::delete("key-7")], None).unwrap();
        let reply = revert.join().unwrap();
        assert_eq!(reply.reverted + reply.later_edits.len() as u64, 32);
    });
    assert_eq!((fixture.read_value("key-7"), fixture.read_value("key-8").is_some()), (None, true));
}

#[test]
fn no_read_that_an_editor_compares_with_reports_an_unacknowledged_version() {
    let mut fixture = Fixture::start();
    fixture.import_records("release", vec![create_put("a", "1")]);
    (0..3).for_each(|index| fixture.kill_mirror(index));
    assert_eq!(fixture.read_value("a").unwrap(), "1");
    fixture.assert_unacknowledged("pending", 1);
    let client = fixture.client.clone().with_timeout(Duration::from_secs(1));
    let dry_run = RevertRequest { import_id: "release".into(), dry_run: true, ..RevertRequest::default() };
    let errors = fixture.runtime.block_on(async {
        let (keys, record, table, revert) = tokio::join!(
            client.list_keys(),
            client.read_record("pending"),
            client.get_table_info(),
            client.revert_page(&dry_run)
        );
        [keys.err(), record.err(), table.err(), revert.err()]
    });
    assert!(errors.iter().all(|error| matches!(error, Some(ApiError::Unavailable(_)))), "{errors:?}");
    assert_eq!(fixture.send_raw_request("GET", "/v1/export", &fixture.token, "").0, 200);
    fixture.start_mirror(0);
    assert_eq!(fixture.read_value("pending").unwrap(), "pending");
}
