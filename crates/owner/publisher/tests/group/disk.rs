//! A nearly full disk, and the limits on what the logs retain.

use std::fs;
use std::num::NonZero;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use tpir_fixtures::wait_until;
use tpir_protocol::edit::{EditRequest, ErrorCode, Operation};
use tpir_protocol::relayout::{RelayoutPhase, RelayoutRequest};
use tpir_table::synthetic::generate_record;

use crate::fixture::{Fixture, create_put};
use crate::imports::create_puts;
use crate::scopes::issue_token;

/// Starts publishers whose `min_free_disk_bytes` is `ratio` times the free space.
fn start_with_disk_reserve(ratio: u64) -> Fixture {
    let mut fixture = Fixture::create();
    let status = rustix::fs::statvfs(fixture.get_data_directory(0)).unwrap();
    for config in &mut fixture.publisher_configs {
        config.edits.min_free_disk_bytes = Some(ratio * status.f_bavail * status.f_frsize);
    }
    fixture.start_nodes()
}

fn get_allocated_mib(path: &Path) -> u64 {
    (fs::metadata(path).unwrap().blocks() * 512) >> 20
}

#[test]
fn a_nearly_full_disk_refuses_imports_and_relayouts_before_single_edits() {
    let fixture = start_with_disk_reserve(2);
    let error = fixture.apply_edits(create_puts("bulk", 17, 10), None).unwrap_err();
    assert!(error.code == ErrorCode::TableFull && error.message.contains("disk is nearly full"), "{error}");
    fixture.put_value("dose", "5 mg");
    fixture.run_request(fixture.client.start_relayout(RelayoutRequest::default())).unwrap();
    wait_until("the relayout fails", || {
        let phase = fixture.run_request(fixture.client.get_relayout_status()).unwrap().job.unwrap().phase;
        matches!(phase, RelayoutPhase::Failed { error, .. } if error.contains("disk is nearly full"))
    });
}

#[test]
fn a_full_disk_refuses_every_edit_but_those_of_credentials() {
    let fixture = start_with_disk_reserve(16);
    assert_eq!(fixture.apply_edits(vec![create_put("dose", "5 mg")], None).unwrap_err().code, ErrorCode::TableFull);
    let token = issue_token(&fixture, "second", &[]);
    assert_eq!(fixture.send_raw_request("GET", "/v1/export", &token, "").0, 200);
}

#[test]
fn an_editor_learns_that_the_publishers_have_stopped() {
    let mut fixture = Fixture::start();
    fixture.put_value("dose", "5 mg");
    (0..3).for_each(|index| fixture.kill_publisher(index));
    let client = fixture.client.clone().with_timeout(Duration::from_secs(2));
    let request = EditRequest { operations: vec![create_put("dose", "6 mg")] };
    let message = fixture.runtime.block_on(client.apply_edits(&request, None)).unwrap_err().to_string();
    assert!(fixture.deployment.publishers.iter().all(|address| message.contains(address)), "{message}");
}

#[test]
fn the_logs_of_a_small_table_stay_small_and_a_lower_limit_shrinks_the_history() {
    let mut fixture = Fixture::create_with_replica_count(1);
    fixture.publisher_configs[0].raft = Default::default();
    let mut fixture = fixture.start_nodes();
    // Each version has 3 MB of changes, and as much history.
    for round in 0..32 {
        let create_put = |index: u64| {
            Operation::put(format!("key-{index}"), None, generate_record(1000 * round + index, 4000).value)
        };
        fixture.apply_edits((0..750).map(create_put).collect(), None).unwrap();
    }
    let directory = fixture.get_data_directory(0).to_owned();
    let paths = [directory.join("raft.redb"), fixture.mirror_configs[0].data_directory.join("table-1/log.redb")];
    let [raft_mib, log_mib] = paths.map(|path| get_allocated_mib(&path));
    assert!(raft_mib < 120 && log_mib < 75, "{raft_mib} and {log_mib} MiB");

    fixture.kill_publisher(0);
    fixture.publisher_configs[0].history.max_bytes = NonZero::new(10 << 20).unwrap();
    fixture.start_publisher(0);
    fixture.wait_until_all_joined();
    let history_mib = get_allocated_mib(&directory.join("history.redb"));
    assert!(history_mib < 30, "{history_mib} MiB");
}
