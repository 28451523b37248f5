//! Scan servers with a lagging shard, a slow link, cancelled queries or too little memory.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::Signal;
use tpir_editor::ApiClient;
use tpir_fixtures::{fetch_metric, wait_until};
use tpir_protocol::edit::{EditRequest, Operation};
use tpir_protocol::lookup::{
    HEAD_PATH, HeadReply, QUERY_PATH, QueryKind, QueryOutcome, QueryReply, QueryRequest, Refusal, ServedRange,
};
use tpir_protocol::{decode, encode};
use tpir_table::synthetic::generate_value;
use tpir_table::{GENESIS_VERSION, MatrixId};
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address};
use crate::keys::load_deployment;
use crate::scan_client::ScanClient;

const RELAY_BUFFER_BYTES: usize = 1 << 10;

fn create_stopped_cluster(options: &str) -> Fixture {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command(&format!("--synthetic 500x200 --no-start {options}")));
    fixture
}

fn fetch_node_metric(fixture: &Fixture, name: &str, metric_name: &str) -> Option<f64> {
    fetch_metric(get_metrics_address(&fixture.find_process(name)), metric_name)
}

/// Connects to shard 0 of operator 1.
fn connect_reader(fixture: &Fixture) -> HttpClient {
    let address = fixture.find_process("scan-1-r0-s0").load_config().unwrap().get_node_config().listen;
    let tls = TlsClientConfig::new(&load_deployment(fixture).operators[0].ca_certificate_pem, None).unwrap();
    HttpClient::new(address.to_string(), &tls)
}

/// Makes the stopped scan server `name` of operator 1 reach its mirror through a relay. Returns the relay's limit on the
/// mirror's bytes per second.
fn insert_mirror_relay(fixture: &Fixture, name: &str) -> Arc<AtomicUsize> {
    let (address, path) = (fixture.ports.get_address(100), format!("{name}/config.toml"));
    let settings = format!("[scan]\nmirror_address = \"{address}\"\n");
    fixture.write_file(&path, fixture.read_file(&path).replace("[scan]\n", &settings));
    let (listener, rate) = (TcpListener::bind(address).unwrap(), Arc::new(AtomicUsize::new(usize::MAX)));
    let (mirror_address, shared_rate) = (load_deployment(fixture).operators[0].mirror_address.clone(), rate.clone());
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(mirror) = TcpStream::connect(&mirror_address) else { continue };
            relay_bytes(&client, &mirror, Arc::new(AtomicUsize::new(usize::MAX)));
            relay_bytes(&mirror, &client, shared_rate.clone());
        }
    });
    rate
}

pub fn relay_bytes(source: &TcpStream, target: &TcpStream, rate: Arc<AtomicUsize>) {
    let (mut source, mut target) = (source.try_clone().unwrap(), target.try_clone().unwrap());
    std::thread::spawn(move || {
        let mut buffer = [0; RELAY_BUFFER_BYTES];
        while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
            while rate.load(Relaxed) == 0 {
                std::thread::sleep(Duration::from_millis(10));
            }
            std::thread::sleep(Duration::from_secs_f64(byte_count as f64 / rate.load(Relaxed).max(1) as f64));
            if target.write_all(&buffer[..byte_count]).is_err() {
                break;
            }
        }
        let _ = target.shutdown(Shutdown::Both);
    });
}

#[test]
fn an_operator_claims_only_the_versions_that_its_lagging_shard_has() {
    let fixture = create_stopped_cluster("--shards 2");
    let rate = insert_mirror_relay(&fixture, "scan-1-r0-s1");
    fixture.start_cluster("");
    let (runtime, reader) = (tokio::runtime::Runtime::new().unwrap(), connect_reader(&fixture));
    let fetch_range = || -> ServedRange {
        let reply = runtime.block_on(reader.post(HEAD_PATH, Default::default(), 1 << 20)).unwrap();
        decode::<HeadReply>(&reply).unwrap().status.range.unwrap()
    };
    let fetch_newest_version = || fetch_range().newest.unwrap().get_claimed_version();
    let old_version = fixture.put_value("key", b"old");
    wait_until("both shards have the version", || fetch_newest_version() == old_version);

    rate.store(0, Relaxed);
    let new_version = fixture.put_value("key", b"new");
    wait_until("shard 0 has the version", || {
        fetch_node_metric(&fixture, "scan-1-r0-s0", "tpir_scan_version") == Some(new_version as f64)
    });
    assert_eq!(fetch_newest_version(), old_version);
    wait_until("the operator reports the stall", || fetch_range().is_feed_stalled);
    rate.store(usize::MAX, Relaxed);
    wait_until("the operator claims the new version", || fetch_newest_version() == new_version);
}

#[test]
fn a_cancelled_query_counts_as_query_memory_until_its_work_ends() {
    // One full query then fills the limit.
    let fixture = create_stopped_cluster("--shards 2 --row-bytes 100000");
    let path = "scan-1-r0-s0/config.toml";
    fixture.write_file(path, fixture.read_file(path).replace("max_query_memory_mib = 512", "max_query_memory_mib = 1"));
    fixture.start_cluster("");
    let (runtime, reader) = (tokio::runtime::Runtime::new().unwrap(), connect_reader(&fixture));
    let manifest = runtime.block_on(ScanClient::new(&fixture).fetch_snapshot(GENESIS_VERSION)).manifest;
    let request = encode(&QueryRequest {
        priority: u8::MAX,
        version: manifest.version,
        manifest_hash: manifest.hash(),
        matrix: MatrixId::Records,
        kind: QueryKind::Full { is_fallback: false },
        share: &vec![0; manifest.matrices.records.geometry.share_bytes()],
    });
    let start_query = || {
        let (reader, request) = (reader.clone(), request.clone());
        runtime.spawn(async move { reader.post(QUERY_PATH, request.into(), 1 << 20).await.unwrap() })
    };
    let fetch_refusal = || match decode::<QueryReply>(&runtime.block_on(start_query()).unwrap()).unwrap().outcome {
        QueryOutcome::Refused(refusal) => Some(refusal),
        QueryOutcome::Answer(_) => None,
    };
    let fetch_query_count = || fetch_node_metric(&fixture, "scan-1-r0-s0", "tpir_scan_queries_in_progress");
    assert_eq!(fetch_refusal(), None);

    let other_shard = fixture.find_process("scan-1-r0-s1");
    other_shard.send_signal(Signal::STOP).unwrap();
    let mut query = start_query();
    wait_until("the query waits for the other shard", || {
        // The scan frees the previous query just after its answer, and the signal takes a moment too.
        if query.is_finished() {
            query = start_query();
        }
        fetch_query_count() == Some(1.0)
    });
    query.abort();
    wait_until("the request has ended", || fetch_query_count() == Some(0.0));
    assert_eq!(fetch_refusal(), Some(Refusal::Overloaded));
    other_shard.send_signal(Signal::CONT).unwrap();
    wait_until("the memory is free again", || fetch_refusal().is_none());
}

#[test]
fn a_scan_server_that_cannot_hold_the_table_stays_up_and_serves_a_smaller_layout() {
    const NAME: &str = "scan-1-r0-s0";
    // The matrix has 192 MB.
    let fixture = create_stopped_cluster("--device cpu --row-bytes 1000000");
    fixture.start_cluster("");
    fixture.stop_processes(Signal::KILL, |process| process.name == NAME);
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -d 400000 && exec "$0" scan --config config.toml"#, env!("CARGO_BIN_EXE_tpir")]);
    let log_file = File::create(fixture.get_path("limited.log")).unwrap();
    let mut child = ChildGuard(command.current_dir(fixture.get_path(NAME)).stderr(log_file).spawn().unwrap());
    wait_until("the scan server reports its shortage", || {
        let log = fixture.read_file("limited.log");
        assert!(child.0.try_wait().unwrap().is_none(), "{log}");
        log.contains("more memory")
    });

    // Without --allow-missing-operators, the switch waits for this server.
    let report = fixture.run_json_command("table relayout --config editor.toml --row-bytes 0");
    wait_until("the scan server is ready", || fetch_node_metric(&fixture, NAME, "tpir_ready") == Some(1.0));
    fixture.kill_operators(&[6, 7]);
    fixture.get_value("key-0", report["version"].as_u64().unwrap());
}

#[test]
fn a_version_that_takes_over_thirty_seconds_to_download_reaches_the_scan_server() {
    const NAME: &str = "scan-1-r0-s0";
    const RECORD_COUNT: usize = 500;
    const VALUE_BYTES: usize = 4000;
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command(&format!("--synthetic {RECORD_COUNT}x{VALUE_BYTES} --no-start")));
    let rate = insert_mirror_relay(&fixture, NAME);
    fixture.start_cluster("");
    rate.store(RECORD_COUNT * VALUE_BYTES / 30, Relaxed);
    let create_put = |index| Operation::put(format!("key-{index}"), None, generate_value(!(index as u64), VALUE_BYTES));
    let request = EditRequest { operations: (0..RECORD_COUNT).map(create_put).collect() };
    let editor = ApiClient::new(&tpir_files::load_config(&fixture.get_path("editor.toml")).unwrap()).unwrap();
    let version = tokio::runtime::Runtime::new().unwrap().block_on(editor.apply_edits(&request, None)).unwrap().version;
    wait_until("the scan server serves the version", || {
        fetch_node_metric(&fixture, NAME, "tpir_scan_version") >= Some(version as f64)
            && fetch_node_metric(&fixture, NAME, "tpir_ready") == Some(1.0)
    });
}
