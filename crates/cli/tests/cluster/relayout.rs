//! `tpir table relayout` on a running cluster.

use rustix::process::Signal;
use tpir_deploy::Role;
use tpir_fixtures::fetch_metric;

use crate::fixture::{Fixture, get_metrics_address};
use crate::load::run_under_load;

#[test]
fn relayouts_under_load_fail_no_request_and_reload_no_scan_server() {
    let fixture = Fixture::with_synthetic_cluster("--shards 2");
    run_under_load(&fixture, || {
        let wide = fixture.run_json_command("table relayout --config editor.toml --row-bytes 16384");
        assert_eq!(wide["new_layout"]["row_bytes"], 16384);
        let narrow = fixture.run_json_command("table relayout --config editor.toml --row-bytes 0");
        assert!(narrow["version"].as_u64() > wide["version"].as_u64());
        assert!(narrow["new_layout"]["lookup_bytes"].as_u64() < wide["new_layout"]["lookup_bytes"].as_u64());
        fixture.get_value("key-499", narrow["version"].as_u64().unwrap());
    });
    for process in fixture.list_processes().iter().filter(|process| process.role == Role::Scan) {
        assert_eq!(fetch_metric(get_metrics_address(process), "tpir_scan_matrix_loads_total"), Some(1.0));
    }
}

#[test]
fn command_starts_again_when_the_publishers_restart_and_needs_an_override_for_a_stopped_operator() {
    let fixture = Fixture::with_synthetic_cluster("");
    let old_version = fixture.put_value("a", b"value");
    assert!(fixture.run_json_command("table relayout --config editor.toml --dry-run")["version"].is_null());
    fixture.kill_operators(&[7]);
    let report = fixture.run_json_command("table relayout --config editor.toml --allow-missing-operators");
    assert!(report["version"].as_u64().unwrap() > old_version);

    let report = std::thread::scope(|scope| {
        let command = scope.spawn(|| fixture.run_json_command("table relayout --config editor.toml"));
        tpir_fixtures::wait_until("a mirror holds the draft", || fixture.get_path("mirror-1/data/draft-2").exists());
        fixture.stop_processes(Signal::KILL, |process| process.role == Role::Publisher);
        fixture.start_cluster("");
        command.join().unwrap()
    });
    fixture.kill_operators(&[1, 2]);
    assert_eq!(fixture.get_value("a", report["version"].as_u64().unwrap()), b"value");
}
