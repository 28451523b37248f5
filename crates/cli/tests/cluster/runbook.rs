//! The procedures of `docs/runbook.md`.

use std::fs;
use std::net::SocketAddr;

use rustix::process::{Pid, Signal, kill_process};
use tpir_deploy::Role;
use tpir_deploy::local::Cluster;
use tpir_fixtures::{fetch_metric, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address};
use crate::load::run_under_load;

/// Restarts the publishers and mirrors one at a time.
fn restart_durable_nodes(fixture: &Fixture) {
    for restarted in fixture.list_processes().iter().filter(|process| process.role != Role::Scan) {
        fixture.stop_processes(Signal::TERM, |process| process.name == restarted.name);
        fixture.start_cluster("");
    }
}

fn replace_disk(fixture: &Fixture, role: &str, name: &str) {
    fixture.stop_processes(Signal::KILL, |process| process.name == name);
    fs::remove_dir_all(fixture.get_path(&format!("{name}/data"))).unwrap();
    fixture.run_command(&format!("node init {role} --config {name}/config.toml"));
}

#[test]
fn rolling_restart_of_every_role_fails_no_request() {
    let fixture = Fixture::with_synthetic_cluster("--shards 2 --replicas 2");
    run_under_load(&fixture, || {
        restart_durable_nodes(&fixture);
        // In all operators at once, so that the two spare operators cannot hide a failure.
        for suffix in ["r0-s0", "r0-s1", "r1-s0", "r1-s1"] {
            fixture.stop_processes(Signal::TERM, |process| process.name.ends_with(suffix));
            fixture.start_cluster("");
        }
    });
}

/// Starts a second scan server of operator 1 that no descriptor lists, and returns it with its metrics address.
fn add_scan_replica(fixture: &Fixture) -> (ChildGuard, SocketAddr) {
    let [listen, metrics_listen] = [100, 101].map(|index| fixture.ports.get_address(index));
    fixture.run_command(&format!(
        "node create scan --keys keys/operator-1 --deployment deployment.toml --dir added --threads 1 \
         --listen {listen} --metrics-listen {metrics_listen}"
    ));
    (fixture.spawn_node("scan", "added"), metrics_listen)
}

#[test]
fn added_scan_replica_receives_queries_and_drains() {
    // Relays leave a second replica idle under a light load.
    let fixture = Fixture::with_synthetic_cluster("--relays 0");
    // Every lookup now needs operator 1.
    fixture.kill_operators(&[6, 7]);
    run_under_load(&fixture, || {
        let (mut replica, metrics_address) = add_scan_replica(&fixture);
        wait_until("the replica answers clients", || {
            fetch_metric(metrics_address, "tpir_scan_query_duration_seconds_count") >= Some(20.0)
        });
        kill_process(Pid::from_child(&replica.0), Signal::TERM).unwrap();
        assert!(replica.0.wait().unwrap().success());
    });
}

#[test]
fn running_relays_link_to_an_added_scan_replica_and_use_it_while_the_listed_one_drains() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.wait_for_relays(7);
    fixture.write_relayed_config();
    fixture.write_file("client.toml", fixture.read_file("relayed.toml"));
    // Every lookup now needs operator 1.
    fixture.kill_operators(&[6, 7]);
    // The replica must outlast the load.
    let mut replica = None;
    run_under_load(&fixture, || {
        let (added, metrics_address) = add_scan_replica(&fixture);
        wait_until("both relays link to the replica", || {
            fetch_metric(metrics_address, "tpir_scan_relay_links") == Some(2.0)
        });
        fixture.stop_processes(Signal::TERM, |process| process.name == "scan-1-r0-s0");
        let count_answers = || fetch_metric(metrics_address, "tpir_scan_query_duration_seconds_count").unwrap();
        let initial_count = count_answers();
        wait_until("the added replica answers alone", || count_answers() >= initial_count + 20.0);
        replica = Some(added);
    });
}

#[test]
fn replaced_disks_are_refilled() {
    let fixture = Fixture::with_synthetic_cluster("");
    let version = fixture.put_value("durable", b"value");
    run_under_load(&fixture, || {
        replace_disk(&fixture, "mirror", "mirror-1");
        for name in ["publisher-0", "publisher-1", "publisher-2"] {
            replace_disk(&fixture, "publisher", name);
            fixture.start_cluster("");
        }
    });
    fixture.kill_operators(&[1]);
    fixture.start_cluster("");
    fixture.kill_operators(&[6, 7]);
    assert_eq!(fixture.get_value("durable", version), b"value");
}

#[test]
fn publisher_recovers_from_the_mirrors_after_losing_every_disk() {
    let fixture = Fixture::with_synthetic_cluster("");
    let old_version = fixture.put_value("before", b"old");
    for name in ["publisher-0", "publisher-1", "publisher-2"] {
        replace_disk(&fixture, "publisher", name);
    }
    assert_eq!(fixture.get_value("before", old_version), b"old");

    fixture.start_cluster("");
    let new_version = fixture.put_value("after", b"new");
    assert!(new_version > old_version);
    assert_eq!(fixture.get_value("before", new_version), b"old");
    assert_eq!(fixture.get_value("after", new_version), b"new");
}

#[test]
fn replaced_operator_serves_with_new_keys() {
    let fixture = Fixture::with_synthetic_cluster("");
    let [mirror, scan] = [100, 102].map(|index| fixture.ports.get_address(index));
    let mut new_nodes = Vec::new();
    run_under_load(&fixture, || {
        fixture.kill_operators(&[4]);
        fixture.run_command(&format!("operator init --keys new --id 4 --name new --mirror {mirror} --endpoint {scan}"));
        fixture.run_command("owner update --keys keys/owner new/descriptor.toml");
        for (role, listen) in [("mirror", mirror), ("scan", scan)] {
            fixture.run_command(&format!(
                "node create {role} --keys new --deployment keys/owner/deployment.toml --dir {role} --listen {listen}"
            ));
        }
        fixture.run_command("node init mirror --config mirror/config.toml");
        new_nodes.extend(["mirror", "scan"].map(|role| fixture.spawn_node(role, role)));

        let mut cluster = Cluster::open(&fixture.get_path(".")).unwrap();
        cluster.processes.retain(|process| process.operator.is_none_or(|id| id.get() != 4));
        fixture.write_file("cluster.toml", toml::to_string(&cluster).unwrap());
        for process in cluster.processes {
            fs::copy(fixture.get_path("keys/owner/deployment.toml"), process.directory.join("deployment.toml"))
                .unwrap();
        }
        restart_durable_nodes(&fixture);
    });

    // This reader hears of the new operator while others can confirm it, and keeps it across restarts.
    let old_config = fixture.read_file("client.toml");
    fixture.write_file("follower.toml", old_config.replace("client.floor", "follower.floor"));
    wait_until("the reader stores the document and then the confirmed operator", || {
        fixture.run_command("get key-0 --config follower.toml");
        let records = fs::read_dir(fixture.get_path("follower.floor.roots")).into_iter().flatten();
        let address = scan.to_string();
        let mut contents = records.map(|entry| fs::read(entry.unwrap().path()).unwrap());
        contents.any(|bytes| String::from_utf8_lossy(&bytes).contains(&address))
    });

    // The probe checks the new operator, and accuses nobody.
    wait_until("the new operator serves", || {
        let status = fixture.run_json_command("status --config keys/owner/client.toml");
        status["operators"][3]["serving_endpoint_count"] == 1
    });
    let status = fixture.run_json_command("status --config client.toml --max-latency-ms 60000");
    for operator in status["operators"].as_array().unwrap() {
        assert_eq!(operator["endpoints"][0]["faults"], serde_json::json!({}), "{status}");
    }
    assert!(status["is_config_outdated"] == true && status["operators"][3]["name"] == "new", "{status}");

    fixture.kill_operators(&[1, 2]);
    fixture.run_command("get key-0 --config follower.toml");
    // The four operators that remain can confirm the new one.
    fixture.run_command("get key-0 --config client.toml");
    fixture.write_file("client.toml", fixture.read_file("keys/owner/client.toml"));
    assert_eq!(fixture.get_value("new", fixture.put_value("new", b"value")), b"value");

    fixture.kill_operators(&[3]);
    fixture.write_file("late.toml", old_config.replace("client.floor", "late.floor"));
    let output = fixture.assert_exit_code("get key-0 --config late.toml --timeout 1", 3);
    assert!(String::from_utf8_lossy(&output.stderr).contains("configuration is outdated"), "{output:?}");
}

#[test]
fn renewed_certificate_is_loaded_on_sighup() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.kill_operators(&[6, 7]);
    let process = fixture.find_process("scan-1-r0-s0");
    let fetch_expiry = || fetch_metric(get_metrics_address(&process), "tpir_certificate_expiry_timestamp_seconds");
    let old_expiry = fetch_expiry().unwrap();
    fixture.assert_usage_error("node renew --dir scan-1-r0-s0 --keys keys/operator-2", "do not belong");

    fixture.write_file("scan-1-r0-s0/node.crt", "damaged");
    process.send_signal(Signal::HUP).unwrap();
    wait_until("the reload fails", || fixture.read_file("scan-1-r0-s0/node.log").contains("certificate reload failed"));
    fixture.get_value("key-0", 0);

    fixture.run_command("node renew --dir scan-1-r0-s0 --keys keys/operator-1 --validity-days 1000");
    process.send_signal(Signal::HUP).unwrap();
    wait_until("the certificate is reloaded", || fetch_expiry() > Some(old_expiry));
    fixture.get_value("key-0", 0);
}
