//! `tpir bench` and `tpir check`.

use std::net::TcpStream;
use std::process::Command;
use std::time::{SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use tpir_fixtures::{fetch_metric, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address};

const BENCH: &str = "bench --config client.toml --editor-config editor.toml --lookup-timeout 60 --warmup 0 --seed 1";

fn export_records(fixture: &Fixture) -> Vec<String> {
    let text = String::from_utf8(fixture.run_command("export --config editor.toml")).unwrap();
    let mut lines: Vec<_> = text.lines().map(String::from).collect();
    lines.sort();
    lines
}

#[test]
fn bench_checks_every_answer_and_restores_the_table() {
    let fixture = Fixture::with_synthetic_cluster("");
    let records = export_records(&fixture);
    let report = fixture.run_json_command(&format!(
        "{BENCH} --rate 20,40 --duration 1.5 --cold-share 0.2 --edits-per-hour 200000 --corrupt-operators 1,2 \
         --history history.gz"
    ));
    assert_eq!((&report["wrong"], &report["refused"]), (&0.into(), &0.into()));
    assert_eq!(report["checked"], report["lookups"]);
    for field in ["lookups", "p50_ms", "p99_ms", "p999_ms", "bytes_up", "bytes_down", "audited"] {
        assert!(report[field].as_f64() > Some(0.0), "{field} in {report}");
    }
    // Both kinds upload nearly the same, so a few repeated queries would decide a comparison of `bytes_up`.
    assert!(report["cold"]["bytes_down"].as_u64() > report["warm"]["bytes_down"].as_u64(), "{report}");
    assert!(["cold", "warm"].iter().all(|kind| report[kind]["bytes_up"].as_u64() > Some(0)), "{report}");
    assert_eq!(fixture.run_json_command("check history.gz"), report);
    assert_eq!(export_records(&fixture), records);

    let report = fixture
        .run_json_command(&format!("{BENCH} --rate 20 --duration 1 --corrupt-operators 1,2,3 --history refused"));
    assert_eq!(report["refused"], report["lookups"]);
    fixture.assert_exit_code("check refused --available 0..100", 1);

    let report =
        fixture.run_json_command(&format!("{BENCH} --rate 20 --duration 1 --stall-share 1 --stall-duration 0.3"));
    assert!(report["p50_ms"].as_f64() >= Some(300.0));
}

#[test]
fn visits_search_and_then_check_the_first_hit() {
    let fixture = Fixture::new();
    fixture.start_cluster("");
    let run_bench = |option| fixture.run_json_command(&format!("{BENCH} --rate 15 --duration 1 {option}"));
    let (visits, lookups) = (run_bench("--visits"), run_bench(""));
    assert_eq!((&visits["wrong"], &visits["refused"]), (&0.into(), &0.into()));
    assert_eq!(visits["checked"], visits["lookups"]);
    // A relay on a busy host can make a lookup repeat its query.
    let attempt_bytes = lookups["bytes_up"].as_f64().unwrap() / lookups["attempts_per_lookup"].as_f64().unwrap();
    assert!(visits["bytes_up"].as_f64().unwrap() > 2.0 * attempt_bytes, "{visits} {lookups}");
}

#[test]
fn histories_of_two_editing_generators_merge_into_one_complete_check() {
    let fixture = Fixture::with_synthetic_cluster("");
    let start = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 10;
    let run_generator = |index| {
        let load = "--rate 30 --duration 3 --edits-per-hour 200000";
        fixture
            .run_json_command(&format!("{BENCH} {load} --start-at {start} --generator {index}/2 --history {index}.gz"))
    };
    let reports = std::thread::scope(|scope| {
        [0, 1].map(|index| scope.spawn(move || run_generator(index))).map(|thread| thread.join().unwrap())
    });
    let lookup_count: u64 = reports.iter().map(|report| report["lookups"].as_u64().unwrap()).sum();
    assert_eq!(fixture.run_json_command("check 0.gz 1.gz")["checked"], lookup_count);
    fixture.assert_usage_error("check 0.gz 0.gz", "generator index 0");
}

#[test]
fn imported_records_are_never_edited_and_a_trace_is_checked_against_its_table_file() {
    let fixture = Fixture::new();
    let table = "{\"key\": \"key-0\", \"value\": \"first\"}\n{\"key\": \"b\", \"value_base64\": \"AAE=\"}\n";
    fixture.write_file("table.jsonl", table);
    fixture.start_cluster("--import table.jsonl");
    let records = export_records(&fixture);
    fixture.run_command(&format!("{BENCH} --rate 10 --duration 2 --edits-per-hour 100000 --keep-edits"));
    let edited_records = export_records(&fixture);
    assert!(edited_records.len() > records.len() && records.iter().all(|record| edited_records.contains(record)));

    let trace = r#"{"at_ms": 0, "op": "get", "client": 1, "key": "key-0"}
        {"at_ms": 10, "op": "put", "key": "b", "value": "second"}
        {"at_ms": 10, "op": "delete", "client": "editor", "key": "b"}
        {"at_ms": 900, "op": "get", "client": 1, "key": "b"}
        {"at_ms": 20.5, "op": "get", "client": "phone", "key": "absent"}"#;
    fixture.write_file("trace.jsonl", trace);
    let replay = format!("{BENCH} --trace trace.jsonl --table table.jsonl");
    let report = fixture.run_json_command(&replay);
    assert_eq!([&report["checked"], &report["cold"]["lookups"], &report["edits"]["acknowledged"]], [3, 2, 2]);

    fixture.write_file("table.jsonl", table.replace("first", "other"));
    let output =
        fixture.create_command(&format!("{replay} --json")).env("TMPDIR", fixture.get_path(".")).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["wrong"], 1);
    let stderr = String::from_utf8(output.stderr).unwrap();
    let history_path = stderr.trim_end().rsplit_once(" is in ").unwrap().1;
    assert_eq!(fixture.assert_exit_code(&format!("check {history_path} --json"), 1).stdout, output.stdout);
    fixture.write_file("trace.jsonl", trace.replace(", \"value\": \"second\"", ""));
    fixture.assert_usage_error(&replay, "trace.jsonl, line 2");
}

#[test]
fn edits_of_a_text_table_are_its_own_text() {
    let fixture = Fixture::new();
    let sentence = "Take 2 tablets every 8 hours, 服药 أقراص. ";
    let format_record = |index: usize| {
        json!({"key": format!("guide/{index}"), "title": "Dose", "value": sentence.repeat(5 + index)}).to_string()
    };
    fixture.write_file("table.jsonl", (0..50).map(format_record).collect::<Vec<_>>().join("\n"));
    fixture.start_cluster("--import table.jsonl");
    let report =
        fixture.run_json_command(&format!("{BENCH} --rate 30 --duration 2 --edits-per-hour 100000 --keep-edits"));
    assert_eq!(report["checked"], report["lookups"]);

    let records = export_records(&fixture).into_iter().map(|line| serde_json::from_str::<Value>(&line).unwrap());
    let inserted: Vec<_> =
        records.filter(|record| record["key"].as_str().unwrap().starts_with("tpir-bench/")).collect();
    assert!(!inserted.is_empty());
    for record in inserted {
        let (_nonce, text) = record["value"].as_str().expect("the value is not text").split_once(' ').unwrap();
        assert!(text.len() > 4 * sentence.len() && sentence.repeat(60).contains(text), "{text}");
    }
}

/// Gives the scan servers `max_connections`, and starts the cluster.
fn start_browser_cluster(max_connections: i64) -> Fixture {
    let fixture = Fixture::new();
    let options = "--synthetic 500x200 --replicas 3 --relays 0 --browser-tls --no-start";
    fixture.run_command(&fixture.format_up_command(options));
    for process in fixture.list_processes().iter().filter(|process| process.name.starts_with("scan")) {
        let mut config: toml::Table = tpir_files::load_toml(&process.get_config_file()).unwrap();
        if let Some(limits) = config["node"].get_mut("limits") {
            limits["max_connections"] = max_connections.into();
        }
        std::fs::write(process.get_config_file(), config.to_string()).unwrap();
    }
    fixture.start_cluster("");
    fixture
}

#[test]
fn browsers_use_only_the_listed_urls_and_stay_until_they_are_evicted() {
    let fixture = start_browser_cluster(64);
    // Every lookup now needs each remaining operator.
    fixture.kill_operators(&[6, 7]);
    let fetch_scan_metric = |replica_index, name| {
        let process = fixture.find_process(&format!("scan-1-r{replica_index}-s0"));
        fetch_metric(get_metrics_address(&process), name).unwrap()
    };
    let report = fixture.run_json_command(&format!("{BENCH} --browser --rate 20 --duration 12"));
    assert_eq!(report["refused"], 0);
    assert_eq!([&report["checked"], &report["cold"]["lookups"]], [&report["lookups"]; 2]);
    // Five chains, and five ML-KEM ciphertexts of 1,088 bytes.
    assert!(report["bytes_down"].as_u64() > Some(5 * (2500 + 1088)), "{report}");
    for replica_index in [0, 2] {
        assert!(fetch_scan_metric(replica_index, "tpir_connections_evicted_total") > 0.0);
    }
    // The second replica is advertised but has no browser URL. It sees other servers and two native probes.
    assert!(fetch_scan_metric(1, "tpir_connections_accepted_total") < 30.0);
}

#[test]
fn a_control_moves_the_bytes_of_browsers_without_a_scan() {
    check_control_bytes(0, "--config scan-1-r0-s0/config.toml");
}

#[test]
fn a_relayed_control_moves_the_bytes_of_browsers_without_an_operator() {
    check_control_bytes(1, "--role relay --config relay-0/config.toml");
}

fn check_control_bytes(relay_count: usize, server_options: &str) {
    let fixture = Fixture::with_synthetic_cluster(&format!("--browser-tls --relays {relay_count}"));
    let bench = format!("{BENCH} --browser --rate 20 --duration 2 --max-keys 10");
    let real = fixture.run_json_command(&bench);
    assert_eq!((&real["checked"], &real["wrong"]), (&real["lookups"], &0.into()));

    // All hosts of a local cluster are one, and a control has one port, so one server presents its chain for all.
    let port = fixture.ports.get_address(100).port();
    let server_command = format!("bench-control {server_options} --port {port}");
    let _server = ChildGuard(fixture.create_command(&server_command).spawn().unwrap());
    wait_until("the control server listens", || TcpStream::connect(("127.0.0.1", port)).is_ok());
    let config = fixture.load_client_config();
    let operator_certificates = config.operators.into_iter().map(|operator| operator.ca_certificate_pem);
    fixture.write_file("ca.pem", String::from_iter(operator_certificates.chain(config.relay_ca_certificate_pem)));
    let control = fixture.run_json_command(&format!("{bench} --control-port {port} --browser-ca ca.pem"));
    assert_eq!((&control["unchecked"], &control["refused"]), (&control["lookups"], &0.into()));
    // On a busy host, real lookups repeat their queries. The control never does.
    let min_ratio = 0.7 / real["attempts_per_lookup"].as_f64().unwrap();
    for field in ["bytes_up", "bytes_down"] {
        let ratio = control[field].as_f64().unwrap() / real[field].as_f64().unwrap();
        assert!((min_ratio..1.3).contains(&ratio), "{field}: {control} {real}");
    }
}

#[test]
fn a_saved_listing_supplies_the_expected_values_of_later_runs() {
    let fixture = Fixture::with_synthetic_cluster("");
    let bench = format!("{BENCH} --rate 50 --duration 1 --listing keys.json");
    for _ in 0..2 {
        let report = fixture.run_json_command(&bench);
        assert_eq!((&report["checked"], &report["wrong"]), (&report["lookups"], &0.into()));
    }
    let listing = std::fs::read_to_string(fixture.get_path("keys.json")).unwrap();
    fixture.write_file("keys.json", listing.replace(&fixture.load_client_config().table_id.to_string(), "other"));
    fixture.assert_usage_error(&bench, "lists another table");
    fixture.write_file("keys.json", &listing[..listing.len() / 2]);
    fixture.assert_usage_error(&bench, "is not a listing");
}

#[test]
fn generator_without_file_descriptors_says_so_and_restores_the_table() {
    let fixture = start_browser_cluster(1000);
    let records = export_records(&fixture);
    let script = format!("ulimit -n 150 && exec \"$0\" {BENCH} --browser --rate 20 --duration 600 --threads 1");
    let mut command = Command::new("sh");
    let output = command.args(["-c", &script, env!("CARGO_BIN_EXE_tpir")]).current_dir(fixture.get_path(".")).output();
    let (stderr, output) = output.map(|output| (String::from_utf8_lossy(&output.stderr).into_owned(), output)).unwrap();
    assert!(stderr.contains("ran out of file descriptors") && stderr.contains("150"), "{stderr}");
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0));
    assert_eq!(export_records(&fixture), records);
}

#[test]
fn browser_mode_refuses_urls_that_are_cheaper_than_public_ones() {
    let fixture = Fixture::with_synthetic_cluster("");
    let bench = format!("{BENCH} --browser --rate 10 --duration 1");
    fixture.assert_usage_error(&bench, "--browser-tls");
    let bench = format!("{bench} --direct");
    fixture.assert_usage_error(&bench, "--browser-tls");
    let mut config = fixture.load_client_config();
    for operator in &mut config.operators {
        operator.browser_urls = vec![format!("https://{}", operator.endpoints[0])];
    }
    fixture.write_file("client.toml", toml::to_string(&config).unwrap());
    fixture.assert_usage_error(&bench, "shorter than a public CA's");

    for id in 1..=7 {
        fixture.run_command(&format!(
            "operator benchmark-chain --keys keys/operator-{id} --dir scan-{id}-r0-s0 --host-name 127.0.0.1"
        ));
    }
    fixture.assert_usage_error(
        "operator benchmark-chain --keys keys/operator-1 --dir scan-1-r0-s0 --host-name a",
        "already",
    );
    fixture.run_command("cluster down --dir .");
    fixture.start_cluster("");
    assert_eq!(fixture.run_json_command(&bench)["refused"], 0);
    fixture.assert_usage_error(&format!("{bench} --browser-ca keys/owner/ca.crt"), "UnknownIssuer");
    let authorities: String = config.operators.iter().map(|operator| &*operator.ca_certificate_pem).collect();
    fixture.write_file("authorities.crt", authorities);
    assert_eq!(fixture.run_json_command(&format!("{bench} --browser-ca authorities.crt"))["refused"], 0);
}

#[test]
fn invalid_arguments_and_histories_are_usage_errors() {
    let fixture = Fixture::new();
    for arguments in ["--rate nan", "--rate 1 --duration 0", "--rate 1 --cold-share 2", "--rate 1 --generator 2/2"] {
        fixture.assert_usage_error(&format!("{BENCH} {arguments}"), "invalid value");
    }
    fixture.assert_usage_error(BENCH, "--rate");
    fixture.write_file("history", "not JSON");
    fixture.assert_usage_error("check history", "line 1 is not a history entry");
}
