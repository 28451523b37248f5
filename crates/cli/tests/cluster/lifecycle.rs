use std::net::TcpListener;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tpir_fixtures::wait_until;

use crate::fixture::{ChildGuard, Fixture};

fn fetch_processes(fixture: &Fixture) -> Vec<Value> {
    fixture.run_json_command("cluster status --dir .")["processes"].as_array().unwrap().clone()
}

#[test]
fn up_starts_only_stopped_processes_and_down_stops_paused_ones() {
    let fixture = Fixture::with_synthetic_cluster("--shards 2 --replicas 2");
    let initial_processes = fetch_processes(&fixture);
    for (role, expected_count) in [("publisher", 3), ("mirror", 7), ("scan", 28), ("relay", 2)] {
        assert_eq!(initial_processes.iter().filter(|process| process["role"] == role).count(), expected_count);
    }
    for process in &initial_processes {
        assert!(process["address"].as_str().unwrap().starts_with("127.0.0.1:"));
        assert_eq!(process["operator"].is_null(), process["role"] == "publisher" || process["role"] == "relay");
        assert_eq!(
            process["data_dir"].as_str().is_some_and(|path| Path::new(path).is_dir()),
            process["role"] == "publisher" || process["role"] == "mirror"
        );
    }

    fixture.kill_operators(&[3]);
    fixture.start_cluster("");
    for (initial, current) in initial_processes.iter().zip(fetch_processes(&fixture)) {
        assert_eq!(initial["pid"] != current["pid"].as_u64().unwrap(), current["operator"] == 3);
    }

    fixture.list_processes()[5].send_signal(Signal::STOP).unwrap();
    fixture.run_command("cluster down --dir .");
    assert!(fetch_processes(&fixture).iter().all(|process| process["pid"].is_null()));
}

#[test]
fn acknowledged_edit_survives_killing_every_process() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.put_value("durable", b"value");
    fixture.stop_processes(Signal::KILL, |_| true);
    fixture.start_cluster("");
    assert_eq!(fixture.get_value("durable", 0), b"value");
}

#[test]
fn foreground_cluster_stops_on_sigint() {
    let fixture = Fixture::new();
    let log = std::fs::File::create(fixture.get_path("up.log")).unwrap();
    let mut child = ChildGuard(fixture.create_command(&fixture.format_up_command("")).stderr(log).spawn().unwrap());
    wait_until("the cluster is ready", || fixture.read_file("up.log").contains("Ctrl-C"));
    kill_process(Pid::from_child(&child.0), Signal::INT).unwrap();
    assert!(child.0.wait().unwrap().success());
    assert!(fetch_processes(&fixture).iter().all(|process| process["pid"].is_null()));
}

#[test]
fn failed_start_names_the_cause_and_leaves_no_process() {
    let fixture = Fixture::new();
    fixture.run_command(&fixture.format_up_command("--no-start"));
    let _listener = TcpListener::bind(fixture.ports.get_address(1)).unwrap();
    fixture.assert_usage_error("cluster up --dir . --detach", "cannot listen on");
    assert!(fetch_processes(&fixture).iter().all(|process| process["pid"].is_null()));
}

#[test]
fn concurrent_clusters_choose_different_ports() {
    let fixtures = [Fixture::new(), Fixture::new()];
    std::thread::scope(|scope| {
        for fixture in &fixtures {
            scope.spawn(|| fixture.run_command("cluster up --dir . --detach"));
        }
    });
    let [first, second] = fixtures.each_ref().map(|fixture| fixture.load_client_config().operators.remove(0).endpoints);
    assert_ne!(first, second);
}
