use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};
use tpir_fixtures::{fetch_http, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address, get_repository_path, sum_metric};

const STATUS_COMMAND: &str = "status --config client.toml --editor-config editor.toml";

/// Waits until `tpir status` exits with `expected_code` and prints `expected_text`.
pub fn wait_for_status(fixture: &Fixture, expected_code: i32, expected_text: &str) {
    wait_until(&format!("status exits with {expected_code} and prints {expected_text:?}"), || {
        let output = fixture.create_command(STATUS_COMMAND).output().unwrap();
        output.status.code() == Some(expected_code) && String::from_utf8(output.stdout).unwrap().contains(expected_text)
    });
}

#[test]
fn status_fails_when_the_publisher_has_no_margin_or_no_majority() {
    let fixture = Fixture::with_synthetic_cluster("");
    wait_for_status(&fixture, 0, "Spare replicas: 1");
    let report = fixture.run_json_command(STATUS_COMMAND);
    assert_eq!(report["edits"], json!({"state": "available", "spare_replica_count": 1}));
    let leader = report["publishers"].as_array().unwrap().iter().position(|replica| replica["is_leader"] == true);
    let kill_publisher = |offset| {
        let name = format!("publisher-{}", (leader.unwrap() + offset) % 3);
        fixture.stop_processes(Signal::KILL, |process| process.name == name);
    };
    kill_publisher(1);
    wait_for_status(&fixture, 5, "no margin: 2 of 3 replicas");
    kill_publisher(2);
    wait_for_status(&fixture, 4, "stopped: no leader can commit; 1 of 3");
    kill_publisher(0);
    wait_for_status(&fixture, 4, "stopped: no leader can commit; 0 of 3");
    fixture.run_command("status --config client.toml");
}

#[test]
fn status_fails_when_too_few_mirrors_acknowledge_edits() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.stop_processes(Signal::KILL, |process| ["mirror-1", "mirror-2", "mirror-3"].contains(&&*process.name));
    wait_for_status(&fixture, 4, "stopped: 4 mirrors reach the leader; an edit needs 5");
}

#[test]
fn status_shows_version_lag_and_leader() {
    let fixture = Fixture::with_synthetic_cluster("");
    wait_for_status(&fixture, 0, "Edits are accepted");
    fixture.kill_operators(&[1]);
    fixture.stop_processes(Signal::KILL, |process| process.name == "mirror-2");
    let version = fixture.put_value("new", b"");
    fixture.get_value("new", version);

    let report = fixture.run_json_command(STATUS_COMMAND);
    let lags: Value = report["operators"].as_array().unwrap().iter().map(|operator| operator["lag"].clone()).collect();
    assert_eq!(lags, json!([null, 1, 0, 0, 0, 0, 0]));
    assert_eq!(report["newest_version"], version);
    for (index, fault) in ["down", "lagging"].into_iter().enumerate() {
        assert!(report["operators"][index]["endpoints"][0]["faults"][fault].is_string(), "{report}");
    }
    assert_eq!(
        report["publishers"].as_array().unwrap().iter().filter(|replica| replica["is_leader"] == true).count(),
        1
    );

    fixture.kill_operators(&[2, 3]);
    let text = String::from_utf8(fixture.assert_exit_code(STATUS_COMMAND, 3).stdout).unwrap();
    assert_eq!(text.matches("0/1 serving").count(), 3, "{text}");
}

#[test]
fn the_version_and_every_nodes_metrics_name_the_commit() {
    let fixture = Fixture::with_synthetic_cluster("");
    let (version, commit) = (env!("CARGO_PKG_VERSION"), env!("TPIR_COMMIT"));
    assert_eq!(String::from_utf8(fixture.run_command("--version")).unwrap(), format!("tpir {version} ({commit})\n"));
    for process in fixture.list_processes() {
        let metrics = fetch_http(get_metrics_address(&process), "/metrics").unwrap().into_body();
        let line = metrics.lines().find(|line| line.starts_with("tpir_build_info")).unwrap();
        assert!(line.contains(&format!(r#"version="{version}",commit="{commit}""#)), "{line}");
    }
}

#[test]
fn logs_are_json_and_omit_keys_and_client_addresses() {
    let fixture = Fixture::with_synthetic_cluster("");
    let socket = std::net::TcpStream::connect(&fixture.load_client_config().operators[0].endpoints[0]).unwrap();
    std::io::Write::write_all(&mut &socket, b"not a TLS handshake").unwrap();
    let client_address = socket.local_addr().unwrap().to_string();
    fixture.get_value("key-123", 0);
    fixture.run_command("cluster down --dir .");

    for process in fixture.list_processes() {
        let log = fs::read_to_string(process.get_log_file()).unwrap();
        assert!(log.contains("shutting down") && !log.contains("key-123") && !log.contains(&client_address), "{log}");
        for line in log.lines() {
            assert!(serde_json::from_str::<Value>(line).is_ok_and(|event| event["level"].is_string()), "{line}");
        }
    }
}

#[test]
#[ignore = "needs prometheus on PATH; scripts/test runs it"]
fn prometheus_has_every_metric_of_the_alert_rules_and_the_manual_and_answers_every_dashboard_query() {
    // Labelled metrics appear with their first event, or their first certificate.
    let fixture = Fixture::with_synthetic_cluster("--browser-tls");
    let operators = fixture.load_client_config().operators;
    fixture.write_file("ca.pem", String::from_iter(operators.iter().map(|operator| &*operator.ca_certificate_pem)));
    fixture.kill_operators(&[7]);
    fixture.write_relayed_config();
    fixture.wait_for_relays(6);
    let version = fixture.put_value("new", b"");
    for options in ["--config relayed.toml", "--config client.toml --direct"] {
        fixture.run_command(&format!("get new {options} --min-version {version}"));
    }

    let probe_address = fixture.ports.get_address(101);
    let mut command = fixture
        .create_command(&format!("probe --config client.toml --browser-ca ca.pem --metrics-listen {probe_address}"));
    let _probe = ChildGuard(command.stdout(Stdio::null()).spawn().unwrap());
    let targets: Vec<_> = fixture.list_processes().iter().map(get_metrics_address).chain([probe_address]).collect();
    let rules_file = get_repository_path("deploy/prometheus/alerts.yml");
    let config = json!({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [rules_file],
        "scrape_configs": [{"job_name": "tpir", "static_configs": [{"targets": targets}]}],
    });
    fixture.write_file("prometheus.yml", config.to_string());
    let address = fixture.ports.get_address(100);
    let mut command = Command::new("prometheus");
    command.args([
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        &format!("--web.listen-address={address}"),
    ]);
    let _prometheus = ChildGuard(command.current_dir(fixture.get_path(".")).stderr(Stdio::null()).spawn().unwrap());
    let wait_for_text = |path: &str, expected: &str| {
        wait_until(&format!("{path} lists {expected}"), || {
            fetch_http(address, path).is_some_and(|response| response.body().contains(expected))
        });
    };

    for path in [rules_file, get_repository_path("docs/monitoring.md")] {
        let text = fs::read_to_string(path).unwrap();
        let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
        for name in words.filter(|word| word.starts_with("tpir_")) {
            wait_for_text("/api/v1/label/__name__/values", &format!("\"{name}\""));
        }
    }
    wait_for_text("/api/v1/alerts", "TpirNodeDown");

    let dashboard = fs::read_to_string(get_repository_path("deploy/grafana/dashboard.json")).unwrap();
    let dashboard: Value = serde_json::from_str(&dashboard.replace("$__rate_interval", "10m")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter().filter(|panel| panel["type"] != "row");
    for target in panels.flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap();
        let encoded_query = String::from_iter(query.bytes().map(|byte| format!("%{byte:02x}")));
        wait_until(&format!("{query} has a finite value"), || {
            let reply = fetch_http(address, &format!("/api/v1/query?query={encoded_query}"));
            let reply: Value = reply.map_or(Value::Null, |reply| serde_json::from_str(reply.body()).unwrap());
            let parse_value = |sample: &Value| sample["value"][1].as_str()?.parse::<f64>().ok();
            let samples = reply["data"]["result"].as_array().into_iter().flatten();
            samples.filter_map(parse_value).any(f64::is_finite) || {
                // A rate or a quantile needs events between two scrapes.
                let version = fixture.put_value("new", &rand::random::<[u8; 8]>());
                fixture.run_command(&format!("get new --config relayed.toml --min-version {version}"));
                false
            }
        });
    }
    let scan_server = fixture.find_process("scan-1-r0-s0");
    for name in ["tpir_cpu_seconds_total", "tpir_cpu_cores", "tpir_scan_query_cost_seconds"] {
        wait_until(&format!("{name} is positive"), || sum_metric(&scan_server, name, "") > 0.0);
    }
}
