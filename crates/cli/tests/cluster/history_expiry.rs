//! Expiry of the history by age, with clocks that are ahead.

use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;
use tpir_fixtures::{fetch_http, fetch_metric, wait_until};

use crate::fixture::{ChildGuard, Fixture, get_metrics_address};

/// Returns once the replica is ready, with a clock that is beyond the retention period.
fn restart_with_clock_offset(fixture: &Fixture, name: &str) -> ChildGuard {
    fixture.stop_processes(Signal::TERM, |process| process.name == name);
    let mut command = fixture.create_command(&format!("publisher --config {name}/config.toml"));
    command.stderr(Stdio::null());
    let child = ChildGuard(command.env("LD_PRELOAD", fixture.get_path("clock_offset.so")).spawn().unwrap());
    let address = get_metrics_address(&fixture.find_process(name));
    wait_until("the replica is ready", || fetch_http(address, "/readyz").is_some_and(|reply| reply.status() == 200));
    child
}

fn read_history_bytes(fixture: &Fixture, name: &str) -> Option<f64> {
    fetch_metric(get_metrics_address(&fixture.find_process(name)), "tpir_publisher_history_bytes")
}

#[test]
fn history_expires_by_the_clocks_of_a_majority_and_not_by_one() {
    let fixture = Fixture::with_synthetic_cluster("");
    fixture.compile_library("clock_offset.c");
    fixture.put_value("dose", b"5 mg");
    let names = ["publisher-0", "publisher-1", "publisher-2"];
    let has_history = |name: &str| read_history_bytes(&fixture, name).is_some_and(|byte_count| byte_count > 0.0);
    wait_until("every replica has the edit", || names.into_iter().all(has_history));

    let _first_replica = restart_with_clock_offset(&fixture, names[0]);
    std::thread::sleep(Duration::from_secs(3));
    assert!(has_history(names[0]));

    let _second_replica = restart_with_clock_offset(&fixture, names[1]);
    wait_until("the edit expires", || names[..2].iter().all(|name| read_history_bytes(&fixture, name) == Some(0.0)));
    assert!(has_history(names[2]));
}
