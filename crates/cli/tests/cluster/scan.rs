//! Scan servers: old versions, growth, directories, shard replicas, peer routes and capacity planning.

use futures::future::join_all;
use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_editor::ApiClient;
use tpir_fixtures::table::sign_manifest;
use tpir_protocol::edit::{EditRequest, Operation, ReserveRequest};
use tpir_protocol::lookup::{DirectoryContent, Refusal};
use tpir_protocol::peer::{FORWARD_PATH, HEARTBEAT_PATH};
use tpir_table::synthetic::{generate_record, generate_value};
use tpir_table::{GENESIS_VERSION, Manifest};
use tpir_transport::{HttpClient, Identity, NetError, TlsClientConfig};

use crate::fixture::{Fixture, SYNTHETIC_RECORD_COUNT, SYNTHETIC_VALUE_BYTES};
use crate::scan_client::{ScanClient, Snapshot};

fn create_editor(fixture: &Fixture) -> ApiClient {
    ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap()
}

/// Returns the version that acknowledged the edit.
async fn put_values(editor: &ApiClient, keys: impl IntoIterator<Item = String>, value: &[u8]) -> u64 {
    let operations = keys.into_iter().map(|key| Operation::put(key, None, value.to_vec())).collect();
    editor.apply_edits(&EditRequest { operations }, None).await.unwrap().version
}

/// Queries 20 synthetic records concurrently.
async fn assert_synthetic_records(client: &ScanClient, snapshot: &Snapshot) {
    join_all((0..SYNTHETIC_RECORD_COUNT).step_by(25).map(async |index| {
        let expected = generate_record(index, SYNTHETIC_VALUE_BYTES).value;
        assert_eq!(client.query_value(snapshot, &format!("key-{index}")).await, Ok(Some(expected)));
    }))
    .await;
}

#[tokio::test]
async fn every_operator_proves_old_and_new_versions_after_rows_are_added_and_widened() {
    let fixture = Fixture::new();
    let options = format!("--synthetic {SYNTHETIC_RECORD_COUNT}x{SYNTHETIC_VALUE_BYTES} --shards 2 --no-start");
    fixture.run_command(&fixture.format_up_command(&format!("{options} --row-bytes 8000")));
    // Operator j runs j threads, so each divides its columns differently.
    for process in fixture.list_processes().iter().filter(|process| process.role == Role::Scan) {
        let (path, thread_count) = (format!("{}/config.toml", process.name), process.operator.unwrap());
        let config = fixture.read_file(&path);
        assert!(config.contains("thread_count = 1"));
        fixture.write_file(&path, config.replace("thread_count = 1", &format!("thread_count = {thread_count}")));
    }
    fixture.start_cluster("");
    let (client, editor) = (ScanClient::new(&fixture), create_editor(&fixture));

    let mut snapshots = Vec::new();
    for (record_count, max_value_bytes) in [(0, None), (1_200_000, None), (0, Some(15_000))] {
        let total_bytes = record_count * SYNTHETIC_VALUE_BYTES as u64;
        editor
            .reserve_capacity(ReserveRequest { record_count, total_bytes, max_value_bytes, ..Default::default() })
            .await
            .unwrap();
        let value = generate_value(snapshots.len() as u64, max_value_bytes.unwrap_or(1) as usize);
        let version = put_values(&editor, ["edited".into()], &value).await;
        snapshots.push((client.fetch_snapshot(version).await, value));
    }
    let [initial, extended, widened] = [0, 1, 2].map(|index| snapshots[index].0.manifest.matrices.records.geometry);
    // 4096 groups fill two bands and one span of the second proof tier.
    assert!(initial.group_count == 64 && extended.group_count > 4096, "{initial:?} {extended:?}");
    assert!(extended.row_block_count < widened.row_block_count, "{extended:?} {widened:?}");

    join_all(snapshots.iter().map(async |(snapshot, expected)| {
        assert_synthetic_records(&client, snapshot).await;
        assert_eq!(client.query_value(snapshot, "edited").await.unwrap().as_ref(), Some(expected));
        assert_eq!(client.query_value(snapshot, "absent").await, Ok(None));
    }))
    .await;
}

#[tokio::test]
async fn directory_diffs_lead_to_newer_and_older_versions() {
    let fixture = Fixture::new();
    fixture.start_cluster("--synthetic 20000x500 --row-bytes 6000");
    let (client, editor) = (ScanClient::new(&fixture), create_editor(&fixture));
    let mut snapshots = Vec::new();
    for batch_index in 0..3 {
        let keys = (0..30).map(|index| format!("added-{batch_index}-{index}"));
        snapshots.push(client.fetch_snapshot(put_values(&editor, keys, &generate_value(1, 500)).await).await);
    }

    for (base_index, target_index) in [(0, 1), (0, 2), (1, 1), (2, 1), (2, 0)] {
        let (base, target) = (&snapshots[base_index], &snapshots[target_index]);
        let content =
            client.fetch_directory(&target.manifest, Some(base.manifest.matrices.records.directory_hash)).await;
        let Ok(DirectoryContent::Diffs(diffs)) = content else { panic!("{base_index} to {target_index}: {content:?}") };
        assert_eq!(diffs.is_empty(), base_index == target_index);
        let mut directory = base.directory.clone();
        diffs.iter().for_each(|diff| directory.apply(diff).unwrap());
        assert_eq!(directory, target.directory);
    }
    let content = client.fetch_directory(&snapshots[0].manifest, Some([0; 32])).await;
    assert!(
        matches!(content, Ok(DirectoryContent::Whole(directory)) if directory.unpack().unwrap() == snapshots[0].directory)
    );
}

#[tokio::test]
async fn version_that_a_server_does_not_hold_is_refused() {
    let fixture = Fixture::with_synthetic_cluster("");
    let client = ScanClient::new(&fixture);
    let old = client.fetch_snapshot(fixture.put_value("key", b"old")).await;
    let new = client.fetch_snapshot(fixture.put_value("key", b"new")).await;
    let version = new.manifest.version;
    for manifest in
        [Manifest { version: version + 1, ..(*new.manifest).clone() }, Manifest { version, ..(*old.manifest).clone() }]
    {
        let unknown = Snapshot { manifest: sign_manifest(manifest), directory: new.directory.clone() };
        assert_eq!(client.query_value(&unknown, "key").await, Err(Refusal::VersionUnknown));
        assert_eq!(client.fetch_directory(&unknown.manifest, None).await.unwrap_err(), Refusal::VersionUnknown);
    }

    fixture.stop_processes(Signal::KILL, |process| process.role == Role::Scan);
    fixture.start_cluster("");
    let client = ScanClient::new(&fixture);
    assert_eq!(client.query_value(&old, "key").await, Err(Refusal::VersionExpired));
    assert_eq!(client.query_value(&client.fetch_snapshot(version).await, "key").await, Ok(Some(b"new".to_vec())));
}

#[tokio::test]
async fn operator_answers_every_query_until_the_last_replica_of_a_shard_stops() {
    let fixture = Fixture::with_synthetic_cluster("--shards 2 --replicas 2");
    let client = ScanClient::new(&fixture);
    let snapshot = client.fetch_snapshot(GENESIS_VERSION).await;
    let send_signal = |suffix, signal| {
        let processes = fixture.list_processes().into_iter().filter(|process| process.name.ends_with(suffix));
        processes.for_each(|process| process.send_signal(signal).unwrap());
    };

    for signal in [Signal::STOP, Signal::KILL] {
        send_signal("r0-s1", Signal::CONT);
        client.wait_for_heads(|head| head.endpoints.len() == 4).await;
        send_signal("r0-s1", signal);
        // Before and after the heartbeats show the failure.
        assert_synthetic_records(&client, &snapshot).await;
        client.wait_for_heads(|head| head.endpoints.len() == 3).await;
        assert_synthetic_records(&client, &snapshot).await;
    }

    send_signal("r1-s1", Signal::KILL);
    client.wait_for_heads(|head| head.status.range.is_none()).await;
    assert_eq!(client.query_value(&snapshot, "key-0").await, Err(Refusal::Unavailable));
}

#[tokio::test]
async fn peer_routes_accept_only_the_same_operator() {
    let fixture = Fixture::with_synthetic_cluster("");
    let operator = &fixture.load_client_config().operators[0];
    let load_identity =
        |name| Identity::load(&fixture.find_process(name).load_config().unwrap().get_node_config().identity).unwrap();
    // The empty body is malformed, which only an authorised sender learns.
    for (sender, expected_status) in
        [(None, 403), (Some("scan-2-r0-s0"), 403), (Some("publisher-0"), 403), (Some("scan-1-r0-s0"), 400)]
    {
        let tls = TlsClientConfig::new(&operator.ca_certificate_pem, sender.map(load_identity).as_ref()).unwrap();
        for path in [HEARTBEAT_PATH, FORWARD_PATH] {
            let result = HttpClient::new(&operator.endpoints[0], &tls).post(path, Default::default(), 1000).await;
            let Err(NetError::Status { status, .. }) = result else { panic!("{sender:?} {path}: {result:?}") };
            assert_eq!(status, expected_status, "{sender:?} {path}");
        }
    }
}

#[test]
fn plan_provisions_the_requested_rate_within_the_hosts_memory() {
    let fixture = Fixture::new();
    let command = "plan --records 2000000 --record-bytes 4096";
    let plan = fixture.run_json_command(&format!("{command} --rate 15000 --host-memory-gb 2 --host-cores 64"));
    let get_number = |name: &str| plan["operator"][name].as_f64().unwrap();
    assert!(get_number("max_lookups_per_second") >= 15_000.0, "{plan}");
    assert!(get_number("shard_count") >= 3.0 && get_number("scan_server_memory_bytes") <= 2e9, "{plan}");
    assert_eq!(get_number("provisioned_cores"), 64.0 * get_number("shard_count") * get_number("replica_count"));

    assert!(
        plan["operator_without_liars"]["egress_bytes_per_second"].as_f64().unwrap()
            < get_number("egress_bytes_per_second")
    );

    let lines = (0..200)
        .map(|index| serde_json::json!({ "key": format!("{index}"), "value": "text ".repeat(800) }).to_string() + "\n");
    fixture.write_file("sample.jsonl", String::from_iter(lines));
    let sample = fixture.get_path("sample.jsonl");
    let compressed =
        fixture.run_json_command(&format!("plan --records 2000000 --rate 1 --sample {}", sample.display()));
    let get_block_count = |plan: &serde_json::Value| plan["geometry"]["row_block_count"].as_u64().unwrap();
    assert!(get_block_count(&compressed) < get_block_count(&plan) / 4, "{compressed}");

    fixture.assert_usage_error(&format!("{command} --rate 0"), "--rate");
    fixture.assert_exit_code("plan --records 18446744073709551615 --record-bytes 4096 --rate 1", 2);
}

#[test]
fn plan_prices_the_monthly_egress_of_the_mean_rate_without_faults() {
    let fixture = Fixture::new();
    let command = "plan --records 100000 --record-bytes 1024 --rate 1000";
    let plan = fixture.run_json_command(&format!("{command} --mean-rate 250 --egress-price 0.08"));
    let peak_bytes_per_second = plan["operator_without_faults"]["egress_bytes_per_second"].as_f64().unwrap();
    let expected_bytes = peak_bytes_per_second / 4.0 * 365.0 / 12.0 * 86_400.0;
    let egress = &plan["monthly_egress"]["direct"];
    let get_relay_rate =
        |receiver: &str| plan["relays"][format!("{receiver}_egress_bytes_per_second")].as_f64().unwrap();
    let relay_ratio = (get_relay_rate("reader") + get_relay_rate("operator")) / peak_bytes_per_second;
    for (actual, expected) in [
        (&egress["senders"][0]["bytes"], expected_bytes),
        (&egress["senders"][0]["cost"], expected_bytes * 0.08e-9),
        (&egress["total"]["cost"], 7.0 * expected_bytes * 0.08e-9),
        (&plan["monthly_egress"]["relayed"]["senders"][1]["bytes"], relay_ratio * expected_bytes),
    ] {
        assert!((actual.as_f64().unwrap() / expected - 1.0).abs() < 1e-9, "expected {expected} in {egress}");
    }

    fixture.assert_usage_error(&format!("{command} --mean-rate 1001"), "exceeds the peak");
    for price in ["-1", "NaN", "inf", "$0.09", "0,09"] {
        fixture.assert_usage_error(&format!("{command} --egress-price {price}"), "non-negative number");
    }
}
