//! Single edits do not wait for the search index work of bulk requests, and those stay atomic.

use std::num::NonZero;

use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::edit::{
    EditRequest, ErrorCode, ErrorReply, MAX_OPERATION_COUNT, Operation, Precondition, compute_part_title_change_count,
};
use tpir_protocol::history::RevertRequest;

use crate::fixture::{Fixture, create_put};

/// No request waits for the pacer, which would let a single edit pass it whatever the sequencer does.
fn start_without_pacing() -> Fixture {
    let mut fixture = Fixture::create();
    for config in &mut fixture.publisher_configs {
        config.edits.max_changed_bytes_per_second = NonZero::new(1 << 40).unwrap();
        config.edits.timeout_ms = NonZero::new(90_000).unwrap();
        config.edits.automatic_relayout = false;
    }
    fixture.start_nodes()
}

/// Each title has six words that few others have.
fn create_titled_puts(prefix: &str, record_count: usize) -> Vec<Operation> {
    let create_put = |index| {
        let key = format!("{prefix}-{index}");
        let letters = blake3::hash(key.as_bytes()).as_bytes().map(|byte| char::from(b'a' + byte % 26));
        let words = Vec::from_iter(letters.chunks_exact(5).map(String::from_iter));
        Operation::put(key, Some(words.join(" ")), b"imported".into())
    };
    (0..record_count).map(create_put).collect()
}

fn read_metric(fixture: &Fixture, replica_index: usize, name: &str) -> u64 {
    let address = fixture.publisher_configs[replica_index].node.metrics_listen.unwrap();
    fetch_metric(address, name).unwrap() as u64
}

/// Sends `correction` once `operations` are queued. Returns its version and their result.
fn send_correction_after(
    fixture: &Fixture,
    operations: Vec<Operation>,
    correction: Operation,
) -> (u64, Result<u64, ErrorReply>) {
    let leader_index = fixture.wait_for_leader();
    std::thread::scope(|scope| {
        let bulk_request = scope.spawn(|| fixture.apply_edits(operations, None));
        wait_until("the bulk request is queued", || {
            read_metric(fixture, leader_index, "tpir_publisher_open_edit_requests") > 0 || bulk_request.is_finished()
        });
        (fixture.apply_edits(vec![correction], None).unwrap(), bulk_request.join().unwrap())
    })
}

/// On a busy host, a correction may be sent too late. A leader that plans in order of arrival fails every attempt.
const MAX_ATTEMPT_COUNT: usize = 5;

#[test]
fn a_correction_is_committed_while_an_earlier_bulk_request_is_planned() {
    let fixture = start_without_pacing();
    fixture.wait_until_all_joined();
    let is_correction_first = |attempt: usize| {
        let operations = create_titled_puts(&format!("guide{attempt}"), 3000);
        let key = operations[0].key.clone();
        let (version, bulk_result) = send_correction_after(&fixture, operations, create_put(&key, "corrected"));
        let is_first = version < bulk_result.unwrap();
        assert!(!is_first || fixture.read_value(&key).unwrap() == "imported");
        is_first
    };
    assert!((0..MAX_ATTEMPT_COUNT).any(is_correction_first));
}

#[test]
fn a_bulk_request_changes_nothing_if_a_correction_breaks_its_precondition_during_planning() {
    let fixture = start_without_pacing();
    fixture.wait_until_all_joined();
    let is_rejected = |attempt: usize| {
        let mut operations = create_titled_puts(&format!("guide{attempt}"), 3000);
        operations[2999].precondition = Some(Precondition::Absent);
        let [first_key, last_key] = [0, 2999].map(|index| operations[index].key.clone());
        let (_, bulk_result) = send_correction_after(&fixture, operations, create_put(&last_key, "corrected"));
        assert_eq!(fixture.read_value(&last_key).unwrap(), "corrected");
        assert_eq!(fixture.read_value(&first_key).is_some(), bulk_result.is_ok());
        bulk_result.is_err_and(|error| error.code == ErrorCode::PreconditionFailed)
    };
    assert!((0..MAX_ATTEMPT_COUNT).any(is_rejected));
}

#[test]
fn only_single_edits_compress_search_index_lists_while_other_edits_wait() {
    let fixture = start_without_pacing();
    fixture.wait_until_all_joined();
    let count_lists = || read_metric(&fixture, fixture.wait_for_leader(), "tpir_publisher_blocking_index_lists_total");
    fixture.apply_edits(create_titled_puts("guide", 500), None).unwrap();
    fixture.import_records("weekly", create_titled_puts("short", 2));
    assert_eq!(count_lists(), 0);
    fixture.apply_edits(create_titled_puts("correction", 1), None).unwrap();
    assert!(count_lists() >= 6);
}

#[test]
fn a_bulk_request_is_committed_although_each_attempt_ends_before_its_planning() {
    let fixture = start_without_pacing();
    fixture.wait_until_all_joined();
    let (leader_index, request) =
        (fixture.wait_for_leader(), EditRequest { operations: create_titled_puts("guide", 3000) });
    let send_attempt = || {
        let (client, request) = (fixture.client.clone(), request.clone());
        fixture.runtime.spawn(async move { client.apply_edits(&request, Some("large")).await })
    };
    let count_open_requests = || read_metric(&fixture, leader_index, "tpir_publisher_open_edit_requests");
    let mut attempt = send_attempt();
    wait_until("an attempt is acknowledged", || {
        wait_until("only the newest attempt is queued", || count_open_requests() == 1 || attempt.is_finished());
        let retry = send_attempt();
        wait_until("the retry is queued", || count_open_requests() == 2 || retry.is_finished());
        std::mem::replace(&mut attempt, retry).abort();
        attempt.is_finished()
    });
    fixture.runtime.block_on(attempt).unwrap().unwrap();
    assert_eq!(fixture.read_value("guide-2999").unwrap(), "imported");
}

#[test]
fn a_revert_in_a_large_table_is_split_like_an_import() {
    const CHANGED_RECORD_COUNT: usize = 1500;
    let fixture = start_without_pacing();
    fixture.wait_until_all_joined();
    let create_puts = |prefix: usize, count: usize, value: &str| {
        Vec::from_iter((0..count).map(|index| create_put(&format!("{prefix}-{index}"), value)))
    };
    for prefix in 0..12 {
        fixture.apply_edits(create_puts(prefix, MAX_OPERATION_COUNT, "1"), None).unwrap();
    }
    fixture.import_records("bad", create_puts(0, CHANGED_RECORD_COUNT, "2"));
    let record_count = fixture.run_request(fixture.client.get_table_info()).unwrap().record_count;
    // An operation may replace a title, which is two changes.
    let min_part_count = CHANGED_RECORD_COUNT.div_ceil(compute_part_title_change_count(record_count) / 2) as u64;
    assert!(min_part_count > 2);

    let count_requests = || read_metric(&fixture, fixture.wait_for_leader(), "tpir_publisher_ack_seconds_count");
    let old_request_count = count_requests();
    let request = RevertRequest { import_id: "bad".into(), ..RevertRequest::default() };
    let reply = fixture.run_request(fixture.client.revert_page(&request)).unwrap();
    assert_eq!((reply.reverted, reply.next_cursor), (CHANGED_RECORD_COUNT as u64, None));
    assert_eq!(count_requests() - old_request_count, min_part_count);
}
