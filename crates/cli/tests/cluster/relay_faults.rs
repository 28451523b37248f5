//! Lookups through real relays while edits flow and nodes fail.

use rustix::process::Signal;
use serde_json::Value;
use tpir_deploy::Role;
use tpir_fixtures::{fetch_http, wait_until};

use crate::fixture::{Fixture, get_metrics_address, sum_metric};
use crate::load::run_under_load;

const BENCH: &str = "bench --config relayed.toml --editor-config editor.toml --rate 40 --duration 3 --warmup 0 --cold-share 0.5 --lookup-timeout 60";

fn start_relayed_cluster(options: &str) -> Fixture {
    let fixture = Fixture::new();
    fixture.start_cluster(options);
    fixture.write_relayed_config();
    fixture.wait_for_relays(7);
    fixture
}

fn sum_over_role(fixture: &Fixture, role: Role, name: &str, label: &str) -> f64 {
    let processes = fixture.list_processes().into_iter().filter(|process| process.role == role);
    processes
        .filter(|process| process.find_pid().unwrap().is_some())
        .map(|process| sum_metric(&process, name, label))
        .sum()
}

/// Returns the report of a run in which every lookup went through a relay and was right.
#[track_caller]
fn run_relayed_bench(fixture: &Fixture, options: &str) -> Value {
    let report = fixture.run_json_command(&format!("{BENCH} {options}"));
    assert!(report["checked"].as_u64() > Some(50) && report["edits"]["acknowledged"].as_u64() > Some(0), "{report}");
    assert!(report["wrong"] == 0 && report["refused"] == 0 && report["direct_queries_per_lookup"] == 0.0, "{report}");
    report
}

#[test]
fn edits_searches_and_lookups_go_through_the_relays_unless_the_reader_skips_them() {
    let fixture = start_relayed_cluster("--shards 2");
    let version =
        fixture.run_json_command("put asthma --value inhaler --title Asthma --config editor.toml")["version"].clone();
    assert_eq!(fixture.run_command(&format!("get asthma --config relayed.toml --min-version {version}")), b"inhaler");
    fixture.assert_exit_code("get absent --config relayed.toml", 1);
    wait_until("the search finds the edit", || {
        // The other relay may still offer the version before the edit, where the search has no hit.
        let output = fixture.create_command("search asthma --config relayed.toml --json").output().unwrap();
        assert!(matches!(output.status.code(), Some(0 | 1)), "{output:?}");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["hits"][0]["key"] == "asthma"
    });

    let count_relayed = || sum_over_role(&fixture, Role::Relay, "tpir_relay_queries_total", "answered");
    let count_direct = || sum_over_role(&fixture, Role::Scan, "tpir_scan_queries_total", "answered");
    let (relayed_count, direct_count) = (count_relayed(), count_direct());
    assert!(relayed_count >= 3.0);
    assert_eq!(
        fixture.run_command(&format!("get asthma --config relayed.toml --direct --min-version {version}")),
        b"inhaler"
    );
    assert!(count_relayed() == relayed_count && count_direct() >= direct_count + 5.0);
}

#[test]
fn a_stalled_reply_is_resent_instead_of_awaited() {
    let fixture = start_relayed_cluster("--synthetic 500x200");
    // A lookup that waited for a stalled reply would exceed its timeout.
    run_relayed_bench(&fixture, "--stall-share 0.02 --stall-duration 3600");
    let report = run_relayed_bench(&fixture, "--stall-share 0.05 --stall-duration 3600");
    assert!(sum_over_role(&fixture, Role::Relay, "tpir_relay_resends_total", "") >= 10.0);
    assert!(report["attempts_per_lookup"].as_f64() < Some(1.15), "{report}");
}

#[test]
fn relays_find_two_liars_by_their_own_lookups_and_readers_then_avoid_them() {
    let fixture = start_relayed_cluster("--synthetic 500x200 --relays 1");
    let is_suspected =
        |id| sum_over_role(&fixture, Role::Relay, "tpir_relay_operator_suspected", &format!("operator=\"{id}\"")) > 0.0;
    run_relayed_bench(&fixture, "");
    assert!(!(1..=7).any(is_suspected));
    let report = run_relayed_bench(&fixture, "--corrupt-operators 2,5");
    assert!(report["attempts_per_lookup"].as_f64() > Some(1.0), "{report}");
    wait_until("the relay has audited a wrong row", || is_suspected(2) && is_suspected(5));
    assert!(![1, 3, 4, 6, 7].into_iter().any(is_suspected));
    // Without the advice, 20 of 21 quorums would include a liar.
    let report = run_relayed_bench(&fixture, "--corrupt-operators 2,5");
    assert!(report["attempts_per_lookup"].as_f64() < Some(1.4), "{report}");
}

#[test]
fn two_operators_may_pause_or_die() {
    let fixture = start_relayed_cluster("--synthetic 500x200");
    let scan_servers = ["scan-1-r0-s0", "scan-7-r0-s0"].map(|name| fixture.find_process(name));
    scan_servers.iter().for_each(|process| process.send_signal(Signal::STOP).unwrap());
    run_relayed_bench(&fixture, "");
    fixture.kill_operators(&[1, 7]);
    run_relayed_bench(&fixture, "");

    fixture.kill_operators(&[3]);
    let reply = fixture.assert_exit_code("get absent --config relayed.toml", 3);
    assert!(String::from_utf8_lossy(&reply.stderr).contains("fewer than five operators"));
    let relay_address = get_metrics_address(&fixture.find_process("relay-0"));
    wait_until("the relay is not ready", || fetch_http(relay_address, "/readyz").unwrap().status() == 503);
}

#[test]
fn relays_send_a_light_load_to_the_same_replica_of_each_operator() {
    let fixture = start_relayed_cluster("--synthetic 500x200 --replicas 2");
    let count_answers = |replica_index| -> f64 {
        let servers = (1..=7).map(|id| fixture.find_process(&format!("scan-{id}-r{replica_index}-s0")));
        servers.map(|server| sum_metric(&server, "tpir_scan_relayed_queries_total", "answered")).sum()
    };
    // While the host is slow, so are the first replicas, and the others then take part.
    wait_until("the first replicas answer nine in ten of a run's queries", || {
        let initial_counts = [0, 1].map(count_answers);
        run_relayed_bench(&fixture, "");
        count_answers(0) - initial_counts[0] > 9.0 * (count_answers(1) - initial_counts[1])
    });
}

#[test]
fn one_replica_of_every_operator_may_pause() {
    let fixture = start_relayed_cluster("--synthetic 500x200 --replicas 2");
    let replicas = Vec::from_iter((1..=7).map(|id| fixture.find_process(&format!("scan-{id}-r0-s0"))));
    wait_until("every scan server has two links", || {
        sum_over_role(&fixture, Role::Scan, "tpir_scan_relay_links", "") == 28.0
    });
    replicas.iter().for_each(|process| process.send_signal(Signal::STOP).unwrap());
    run_relayed_bench(&fixture, "");
}

#[test]
fn no_lookup_is_refused_while_every_relay_dies_and_readers_return_afterwards() {
    let fixture = start_relayed_cluster("--synthetic 500x200");
    let count_direct = || sum_over_role(&fixture, Role::Scan, "tpir_scan_queries_total", "answered");
    run_under_load(&fixture, || {
        fixture.find_process("relay-0").send_signal(Signal::STOP).unwrap();
        fixture.stop_processes(Signal::KILL, |process| process.name == "relay-1");
        let direct_count = count_direct();
        wait_until("readers go direct", || count_direct() > direct_count + 200.0);
        fixture.assert_exit_code("get absent --config relayed.toml", 3);
        fixture.stop_processes(Signal::KILL, |process| process.name == "relay-0");
        fixture.start_cluster("");
        wait_until("readers return", || {
            sum_over_role(&fixture, Role::Relay, "tpir_relay_queries_total", "answered") > 50.0
        });
    });
}

#[test]
fn a_relayout_and_a_restart_of_every_mirror_refuse_no_relayed_lookup() {
    let fixture = start_relayed_cluster("--synthetic 500x200");
    fixture.write_file("client.toml", fixture.read_file("relayed.toml"));
    run_under_load(&fixture, || {
        fixture.run_command("table relayout --config editor.toml");
        // Each mirror comes back with a new sealing key.
        for id in 1..=7 {
            fixture.stop_processes(Signal::TERM, |process| process.name == format!("mirror-{id}"));
            fixture.start_cluster("");
        }
    });
}
