//! A publisher replica whose own certificate expires.

use std::fs::File;

use tpir_fixtures::{fetch_http, wait_until};

use crate::fixture::{Fixture, get_metrics_address};
use crate::publisher_processes::{restart_publishers, wait_for_edit, wait_for_leader};

/// The certificate expires only by the leader's own clock, so the others talk to it as over connections that predate
/// the expiry.
#[test]
fn a_leader_whose_certificate_expires_transfers_leadership_and_is_not_ready() {
    let fixture = Fixture::with_synthetic_cluster("");
    let library_path = fixture.compile_library("clock_offset.c");
    let _publishers = restart_publishers(&fixture, |index, command| {
        fixture.run_command(&format!("node renew --keys keys/owner --dir publisher-{index} --validity-days 30"));
        command.env("LD_PRELOAD", &library_path).env("TPIR_TRIGGER_FILE", fixture.get_path(&format!("step-{index}")));
    });
    wait_for_edit(&fixture);
    let leader = wait_for_leader(&fixture);
    File::create(fixture.get_path(&format!("step-{leader}"))).unwrap();
    wait_until("another replica leads", || wait_for_leader(&fixture) != leader);
    let address = get_metrics_address(&fixture.find_process(&format!("publisher-{leader}")));
    assert_eq!(fetch_http(address, "/readyz").unwrap().status(), 503);
    wait_for_edit(&fixture);
}
