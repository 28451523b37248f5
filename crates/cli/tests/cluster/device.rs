//! The `device` setting, with the emulator in place of a GPU.

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::{fetch_http, fetch_metric};

use crate::fixture::{Fixture, get_metrics_address};
use crate::load::run_under_load;

#[test]
fn a_device_serves_both_queries_through_edits_and_a_relayout() {
    let fixture = Fixture::with_synthetic_cluster("--shards 2 --device emulator --relays 0");
    run_under_load(&fixture, || {
        let relayout = fixture.run_json_command("table relayout --config editor.toml --row-bytes 16384");
        fixture.get_value("key-499", relayout["version"].as_u64().unwrap());
    });
    let report = fixture.run_json_command(
        "bench --config client.toml --editor-config editor.toml --rate 20 --duration 2 --warmup 0 \
         --edits-per-hour 100000 --corrupt-operators 1,2",
    );
    assert!(report["checked"].as_u64() > Some(0) && report["wrong"] == 0 && report["refused"] == 0, "{report}");
    for process in fixture.list_processes().iter().filter(|process| process.role == Role::Scan) {
        let metrics = fetch_http(get_metrics_address(process), "/metrics").unwrap().into_body();
        let device_line = metrics.lines().find(|line| line.starts_with("tpir_scan_device{")).unwrap();
        assert!(device_line.contains("device=\"emulator\"") && device_line.ends_with(" 1"), "{device_line}");
        assert_eq!(fetch_metric(get_metrics_address(process), "tpir_scan_matrix_loads_total"), Some(1.0));
    }
    let status = String::from_utf8(fixture.run_command("status --config client.toml")).unwrap();
    assert_eq!(status.matches(" emulator ").count(), 7, "{status}");
}

#[test]
fn a_missing_or_misspelled_device_is_an_error() {
    let fixture = Fixture::new();
    fixture.assert_usage_error(&fixture.format_up_command("--device cuda:999"), "cannot use --device cuda:999: ");
    fixture.assert_usage_error(&fixture.format_up_command("--device gpu"), "a GPU such as \"cuda:0\"");

    fixture.start_cluster("--device auto");
    fixture.stop_processes(Signal::KILL, |process| process.name == "scan-1-r0-s0");
    assert!(fixture.read_file("scan-1-r0-s0/node.log").contains("device selected"));
    let config_path = fixture.find_process("scan-1-r0-s0").get_config_file();
    let config = std::fs::read_to_string(&config_path).unwrap();
    std::fs::write(&config_path, config.replace("device = \"auto\"", "device = \"cuda:999\"")).unwrap();
    let command = format!("scan --config {}", config_path.display());
    fixture.assert_usage_error(&command, "cannot use scan.device \"cuda:999\": ");
}

#[test]
fn plan_measures_the_device() {
    let (fixture, command) = (Fixture::new(), "plan --records 20000 --record-bytes 1024 --rate 1000 --device");
    let plan = fixture.run_json_command(&format!("{command} emulator"));
    let utilization = plan["operator"]["device_utilization"].as_f64().unwrap();
    assert!(plan["device"] == "emulator" && utilization > 0.0 && utilization <= 1.0, "{plan}");
    fixture.assert_usage_error(&format!("{command} cuda:999"), "cannot use --device cuda:999: ");
}
