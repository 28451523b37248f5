//! Relayouts, with stand-ins for the scan servers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tpir_fixtures::feed::poll_feed;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::edit::Operation;
use tpir_protocol::feed::{PollReply, PollRequest, Shard};
use tpir_protocol::relayout::{RelayoutJob, RelayoutPhase, RelayoutRequest, RelayoutStatus};
use tpir_table::synthetic::generate_key;
use tpir_transport::{HttpClient, Identity, TlsClientConfig};

use crate::fixture::{Fixture, RECORD_COUNT, create_put};

/// Starts one scan server for each operator. Those of the first `loading_count` operators claim to load every draft.
pub fn start_scan_servers(fixture: &Fixture, loading_count: u8) -> Arc<AtomicU8> {
    let (loading_count, table_id) = (Arc::new(AtomicU8::new(loading_count)), fixture.deployment.table_id);
    for (operator, config) in fixture.deployment.operators.iter().zip(&fixture.mirror_configs) {
        let identity = Identity::load(&config.node.identity).unwrap();
        let tls = TlsClientConfig::new(&operator.ca_certificate_pem, Some(&identity)).unwrap();
        let (client, id, loading_count) =
            (HttpClient::new(&operator.mirror_address, &tls), operator.id, loading_count.clone());
        fixture.runtime.spawn(async move {
            let (shard, manifest_hash, mut loaded_draft_hash) = (Shard::WHOLE, [0; 32], None);
            loop {
                let request =
                    PollRequest { shard, version: 0, manifest_hash, wait_ms: 0, instance_id: 0, loaded_draft_hash };
                // With a loaded draft, the reply has the deltas from the start of the log.
                if let Ok(PollReply { draft_hash, .. }) = poll_feed(&client, &request, table_id).await {
                    loaded_draft_hash = draft_hash.filter(|_| id.get() <= loading_count.load(Ordering::SeqCst));
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        });
    }
    loading_count
}

fn start_relayout(fixture: &Fixture, request: RelayoutRequest) -> RelayoutJob {
    fixture.run_request(fixture.client.start_relayout(request)).unwrap().job.unwrap()
}

fn get_status(fixture: &Fixture) -> RelayoutStatus {
    fixture.run_request(fixture.client.get_relayout_status()).unwrap()
}

fn wait_for_phase(fixture: &Fixture, is_expected: impl Fn(&RelayoutPhase) -> bool) -> RelayoutJob {
    let mut job = None;
    wait_until("the relayout reaches its phase", || {
        if std::mem::replace(&mut job, get_status(fixture).job) != job {
            println!("{job:?}");
        }
        job.as_ref().is_some_and(|job| is_expected(&job.phase))
    });
    job.unwrap()
}

fn wait_until_only_operator_7_is_unready(fixture: &Fixture, replica_count: usize) {
    let expected = RelayoutPhase::Distributing { unready_operators: vec![7], unready_replica_count: replica_count };
    wait_for_phase(fixture, |phase| *phase == expected);
}

/// Returns the version that switched.
pub fn wait_for_switch(fixture: &Fixture) -> u64 {
    let job = wait_for_phase(fixture, |phase| !phase.is_running());
    let RelayoutPhase::Completed { version, .. } = job.phase else { panic!("{job:?}") };
    assert_eq!(get_status(fixture).layout_id, job.layout_id);
    version
}

#[test]
fn deferred_records_are_counted_until_an_automatic_relayout_indexes_them() {
    let fixture = Fixture::start();
    let get_unindexed_count = || fixture.run_request(fixture.client.get_table_info()).unwrap().unindexed_record_count;
    let create_titled = |key| Operation::put(key, Some("Asthma".into()), Vec::new());
    fixture.apply_edits(vec![create_titled("indexed")], None).unwrap();
    let operations =
        [create_titled("indexed"), create_titled("new"), create_titled("key-0"), create_put("untitled", "")];
    let operations = operations.map(|operation| Operation { defer_index: true, ..operation });
    fixture.apply_edits(operations.into(), None).unwrap();
    assert_eq!(get_unindexed_count(), 2);
    start_scan_servers(&fixture, 7);
    wait_until("a relayout has indexed the records", || get_unindexed_count() == 0);
}

#[test]
fn a_chosen_row_width_is_kept_until_the_automatic_one_is_requested() {
    let fixture = Fixture::start();
    start_scan_servers(&fixture, 7);
    let relayout_table = |row_bytes| {
        start_relayout(&fixture, RelayoutRequest { row_bytes, ..RelayoutRequest::default() });
        wait_for_switch(&fixture);
        fixture.run_request(fixture.client.get_table_info()).unwrap().row_bytes == 8192
    };
    assert_eq!([Some(8192), None, None, Some(0), None].map(relayout_table), [true, true, true, false, false]);
}

fn start_large_table() -> Fixture {
    let fixture = Fixture::start();
    for start in (0..50_000).step_by(10_000) {
        fixture
            .apply_edits((start..start + 10_000).map(|index| create_put(&index.to_string(), "")).collect(), None)
            .unwrap();
    }
    fixture
}

/// Adds one title more than the tail of a large table may have at the switch.
fn defer_titles(fixture: &Fixture, key_prefix: &str) {
    let create_titled = |index| Operation::put(format!("{key_prefix}-{index}"), Some("Asthma".into()), Vec::new());
    let operations = (0..1201).map(|index| Operation { defer_index: true, ..create_titled(index) });
    fixture.apply_edits(operations.collect(), None).unwrap();
}

#[test]
fn too_many_deferred_titles_in_the_tail_fail_the_relayout_of_a_large_table() {
    let fixture = start_large_table();
    start_scan_servers(&fixture, 6);
    start_relayout(&fixture, RelayoutRequest::default());
    wait_until_only_operator_7_is_unready(&fixture, 0);
    defer_titles(&fixture, "new");
    wait_for_phase(&fixture, |phase| matches!(phase, RelayoutPhase::Failed { is_retryable: true, .. }));
}

#[test]
fn edits_during_the_build_are_merged_into_the_draft() {
    let fixture = start_large_table();
    start_scan_servers(&fixture, 7);
    let parse_records = || {
        let records = export_records(&fixture)
            .into_iter()
            .map(|line| serde_json::from_str::<Value>(&line).unwrap()["record"].take());
        BTreeMap::from_iter(records.map(|record| (record["key"].as_str().unwrap().to_owned(), record)))
    };
    let mut expected_records = parse_records();
    let get_phase = || get_status(&fixture).job.unwrap().phase;
    let is_during_build = |attempt_index: &usize| {
        wait_until("no job runs", || get_status(&fixture).job.is_none_or(|job| !job.phase.is_running()));
        start_relayout(&fixture, RelayoutRequest::default());
        wait_until("the build has read a row", || get_phase() != RelayoutPhase::Building { percent: 0 });
        fixture.apply_edits(vec![Operation::delete(attempt_index.to_string())], None).unwrap();
        defer_titles(&fixture, &attempt_index.to_string());
        let phase = get_phase();
        match wait_for_phase(&fixture, |phase| !phase.is_running()).phase {
            RelayoutPhase::Completed { .. } => matches!(phase, RelayoutPhase::Building { .. }),
            // The phase stays at 99% until the draft is distributed, so the edits may have missed the merge.
            RelayoutPhase::Failed { error, .. } if error.contains("too many records or titles") => {
                assert!(!matches!(phase, RelayoutPhase::Building { percent: ..99 }), "{phase:?}: {error}");
                false
            }
            last_phase => panic!("{last_phase:?}"),
        }
    };
    let attempt_count = 1 + (0..10).find(is_during_build).expect("no relayout took in the edits of its build");
    let version = wait_for_switch(&fixture);
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    for attempt_index in 0..attempt_count {
        expected_records.remove(&attempt_index.to_string());
        for key in (0..1201).map(|index| format!("{attempt_index}-{index}")) {
            expected_records.insert(key.clone(), json!({ "key": key, "title": "Asthma", "value_base64": "" }));
        }
    }
    let records = parse_records();
    assert_eq!(records.iter().zip(&expected_records).find(|(actual, expected)| actual != expected), None);
    assert_eq!(records.len(), expected_records.len());
    assert_eq!(fixture.run_request(fixture.client.get_table_info()).unwrap().unindexed_record_count, 0);
}

#[test]
fn steady_titled_edits_do_not_block_an_automatic_relayout() {
    let fixture = Fixture::start();
    let create_titled = |index: usize| {
        let words = (0..30).map(|word_index| format!("w{} ", (index * 30 + word_index) * 7919 % 20_000));
        Operation::put(format!("guide-{index}"), Some(String::from_iter(words)), Vec::new())
    };
    fixture.apply_edits((0..2000).map(create_titled).collect(), None).unwrap();
    start_scan_servers(&fixture, 7);
    let mut indices = 2000..;
    wait_until("the leader starts a relayout", || {
        fixture.apply_edits(indices.by_ref().take(10).map(create_titled).collect(), None).unwrap();
        std::thread::sleep(Duration::from_millis(100));
        get_status(&fixture).job.is_some()
    });
    wait_for_switch(&fixture);
}

#[test]
fn a_slow_import_postpones_an_automatic_relayout() {
    /// The leader takes an import for ended if it has had no request for this long.
    const CHECK_INTERVAL: Duration = Duration::from_secs(3);
    let fixture = Fixture::start();
    // So many titles need a rebuild of the index even if the leader indexes them in place.
    defer_titles(&fixture, "new");
    let import_part = || fixture.import_records("slow", vec![create_put("a", "1"), create_put("b", "1")]);
    let mut send_times = vec![Instant::now()];
    import_part();
    start_scan_servers(&fixture, 7);
    let deadline = Instant::now() + 3 * CHECK_INTERVAL;
    while Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(100));
        send_times.push(Instant::now());
        import_part();
    }
    let job = get_status(&fixture).job;
    send_times.push(Instant::now());
    // A busy host may interrupt the import itself.
    let has_paused = send_times.windows(3).any(|times| times[2] - times[0] >= CHECK_INTERVAL);
    assert!(job.is_none() || has_paused, "{job:?}");
    wait_until("the leader starts a relayout", || get_status(&fixture).job.is_some());
}

#[test]
fn many_new_titles_cause_a_relayout_that_rebuilds_the_search_index() {
    let fixture = Fixture::start();
    let create_titled = |index| Operation::put(format!("guide-{index}"), Some(format!("Asthma {index}")), Vec::new());
    fixture.apply_edits((0..40).map(create_titled).collect(), None).unwrap();
    start_scan_servers(&fixture, 7);
    wait_for_switch(&fixture);
    assert!(get_status(&fixture).job.unwrap().is_automatic);
}

fn export_records(fixture: &Fixture) -> BTreeSet<String> {
    let (_, body) = fixture.send_raw_request("GET", tpir_protocol::edit::EXPORT_PATH, &fixture.token, "");
    body.lines().filter(|line| line.contains("\"key\"")).map(String::from).collect()
}

fn count_snapshots(fixture: &Fixture, index: usize) -> Option<f64> {
    fetch_metric(fixture.mirror_configs[index].node.metrics_listen.unwrap(), "tpir_mirror_installed_snapshots_total")
}

fn has_draft(directory: &std::path::Path) -> bool {
    directory.read_dir().unwrap().any(|entry| entry.unwrap().file_name().to_string_lossy().starts_with("draft-"))
}

#[test]
fn relayout_waits_for_all_seven_and_keeps_every_edit_credential_and_idempotency_key() {
    let mut fixture = Fixture::start();
    let loading_count = start_scan_servers(&fixture, 6);
    let first_version = fixture.apply_edits(vec![create_put("a", "before")], Some("before")).unwrap();
    start_relayout(&fixture, RelayoutRequest { row_bytes: Some(2048), ..Default::default() });
    wait_until_only_operator_7_is_unready(&fixture, 0);

    // Inserts that grow the old layout and move its records, an update, and deletions.
    let inserts = (0..3000)
        .map(|index| Operation::put(format!("new-{index}"), Some(format!("title {index}")), vec![7; index % 90]));
    let deletions = (0..RECORD_COUNT as u64 / 2).map(|index| Operation::delete(generate_key(index)));
    let operations: Vec<_> = inserts.chain(deletions).chain([create_put("a", "during")]).collect();
    let second_version = fixture.apply_edits(operations.clone(), Some("during")).unwrap();
    fixture.apply_edits(vec![Operation::delete("new-5"), create_put(&generate_key(0), "again")], None).unwrap();
    let expected_records = export_records(&fixture);
    assert_eq!(expected_records.len(), RECORD_COUNT / 2 + 3001);
    wait_until_only_operator_7_is_unready(&fixture, 0);

    loading_count.store(7, Ordering::SeqCst);
    let version = wait_for_switch(&fixture);
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    assert!((0..7).all(|index| count_snapshots(&fixture, index) == Some(1.0)));
    assert!(fixture.run_request(fixture.client.get_table_info()).unwrap().row_bytes >= 2048);

    // Another replica must continue in the new layout.
    fixture.kill_publisher(fixture.wait_for_leader());
    assert!(export_records(&fixture) == expected_records);
    assert_eq!(fixture.apply_edits(vec![create_put("a", "before")], Some("before")), Ok(first_version));
    assert_eq!(fixture.apply_edits(operations, Some("during")), Ok(second_version));
    assert!(fixture.put_value("a", "after") > version);
}

#[test]
fn dry_run_and_invalid_row_width_change_nothing() {
    let fixture = Fixture::start();
    let version = fixture
        .apply_edits((20..RECORD_COUNT as u64).map(|index| Operation::delete(generate_key(index))).collect(), None);
    let layout_id = get_status(&fixture).layout_id;
    start_relayout(&fixture, RelayoutRequest { dry_run: true, ..Default::default() });
    let job = wait_for_phase(&fixture, |phase| !phase.is_running());
    assert_eq!(job.phase, RelayoutPhase::Planned);
    assert!(job.new_layout.unwrap().operator_bytes < job.old_layout.operator_bytes, "{job:?}");

    let with_row_bytes = |row_bytes| RelayoutRequest { row_bytes: Some(row_bytes), ..Default::default() };
    assert!(fixture.run_request(fixture.client.start_relayout(with_row_bytes(u32::MAX))).is_err());
    start_relayout(&fixture, with_row_bytes(64));
    let job = wait_for_phase(&fixture, |phase| !phase.is_running());
    assert!(matches!(job.phase, RelayoutPhase::Failed { .. }), "{job:?}");
    assert_eq!(get_status(&fixture).layout_id, layout_id);
    assert_eq!(Ok(fixture.run_request(fixture.client.get_table_info()).unwrap().version), version);
}

#[test]
fn nodes_that_miss_an_overridden_relayout_catch_up_with_a_snapshot() {
    let mut fixture = Fixture::start();
    start_scan_servers(&fixture, 7);
    let old_version = fixture.wait_until_all_joined();
    fixture.wait_for_mirror(6, old_version);
    let follower = (fixture.wait_for_leader() + 1) % 3;
    fixture.kill_publisher(follower);
    fixture.kill_mirror(6);
    let job = start_relayout(&fixture, RelayoutRequest::default());
    wait_until_only_operator_7_is_unready(&fixture, 1);
    let request = RelayoutRequest { allow_missing_operators: true, ..Default::default() };
    assert_eq!(start_relayout(&fixture, request).layout_id, job.layout_id);
    wait_for_switch(&fixture);

    fixture.start_publisher(follower);
    fixture.start_mirror(6);
    fixture.wait_for_mirror(6, fixture.wait_until_all_joined());
    assert!(!fixture.mirror_configs[6].data_directory.join("superseded-1").exists());
}

#[test]
fn new_leader_discards_the_draft_and_can_start_again() {
    let mut fixture = Fixture::start();
    let loading_count = start_scan_servers(&fixture, 6);
    fixture.wait_until_all_joined();
    start_relayout(&fixture, RelayoutRequest::default());
    wait_until_only_operator_7_is_unready(&fixture, 0);
    (0..3).for_each(|index| fixture.kill_publisher(index));
    assert!((0..3).all(|index| has_draft(fixture.get_data_directory(index))));
    (0..3).for_each(|index| fixture.start_publisher(index));
    fixture.put_value("a", "1");
    assert_eq!(get_status(&fixture).job, None);
    wait_until("every draft is discarded", || {
        let mirror_directories = fixture.mirror_configs.iter().map(|config| &*config.data_directory);
        !(0..3).map(|index| fixture.get_data_directory(index)).chain(mirror_directories).any(has_draft)
    });

    loading_count.store(7, Ordering::SeqCst);
    start_relayout(&fixture, RelayoutRequest::default());
    wait_for_switch(&fixture);
    assert_eq!(fixture.read_value("a").unwrap(), "1");
}

#[test]
fn too_many_edits_end_the_relayout_and_are_kept() {
    let fixture = Fixture::start();
    start_scan_servers(&fixture, 6);
    start_relayout(&fixture, RelayoutRequest::default());
    wait_until_only_operator_7_is_unready(&fixture, 0);
    for batch in 0..3 {
        fixture
            .apply_edits((0..3400).map(|index| create_put(&format!("{batch}-{index}"), "1")).collect(), None)
            .unwrap();
    }
    let job = wait_for_phase(&fixture, |phase| !phase.is_running());
    assert!(matches!(&job.phase, RelayoutPhase::Failed { error, .. } if error.contains("fewer edits")), "{job:?}");
    assert_eq!(fixture.read_value("2-3399").unwrap(), "1");
}

#[test]
fn table_that_fills_with_text_gets_a_dictionary_by_itself() {
    let fixture = Fixture::start();
    start_scan_servers(&fixture, 7);
    // Sentences repeat between the records, but not within one.
    let sentences = Vec::from_iter((0..100).map(|index| hex::encode(tpir_table::synthetic::generate_value(index, 50))));
    let create_text =
        |index: usize| String::from_iter((0..8).map(|step| &*sentences[(index + step * (1 + index / 100)) % 100]));
    let operations = (0..1200).map(|index| create_put(&format!("text-{index}"), &create_text(index))).collect();
    fixture.apply_edits(operations, None).unwrap();

    wait_for_switch(&fixture);
    let job = get_status(&fixture).job.unwrap();
    assert!(job.is_automatic && 2 * job.new_layout.unwrap().record_bytes < job.old_layout.record_bytes, "{job:?}");
    assert_eq!(fixture.read_value("text-777").unwrap(), create_text(777));
}

#[test]
fn edits_resume_in_the_old_layout_if_every_draft_of_a_committed_switch_is_lost() {
    let mut fixture = Fixture::start();
    fixture.wait_until_all_joined();
    let (layout_id, loading_count) = (get_status(&fixture).layout_id, start_scan_servers(&fixture, 6));
    start_relayout(&fixture, RelayoutRequest::default());
    wait_until_only_operator_7_is_unready(&fixture, 0);
    // The open files stay readable, so a replica fails only when it applies the switch.
    for entry in (0..3).flat_map(|index| fixture.get_data_directory(index).read_dir().unwrap()).map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("draft-") {
            std::fs::remove_dir_all(entry.path()).unwrap();
        }
    }
    loading_count.store(7, Ordering::SeqCst);
    wait_until("a replica has failed to switch", || (0..3).any(|index| fixture.get_status(index).is_none()));
    (0..3).for_each(|index| fixture.kill_publisher(index));
    (0..3).for_each(|index| fixture.start_publisher(index));

    let version = fixture.put_value("dose", "5 mg");
    (0..7).for_each(|index| fixture.wait_for_mirror(index, version));
    assert_eq!(fixture.read_value("probe").as_deref(), Some("1"));
    assert_eq!(get_status(&fixture).layout_id, layout_id);
    (0..3).for_each(|index| fixture.wait_until_ready(index));
    start_relayout(&fixture, RelayoutRequest::default());
    wait_for_switch(&fixture);
}
