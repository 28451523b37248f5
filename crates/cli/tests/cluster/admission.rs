//! The advice that scan servers give readers.

use tpir_deploy::Role;
use tpir_testing::fetch_metric;

use crate::fixture::{Fixture, get_metrics_address};

const BENCH: &str = "bench --config client.toml --editor-config editor.toml --lookup-timeout 60 --warmup 0 --rate 40 \
    --edits-per-hour 0 --corrupt-operators 1,2";

#[test]
fn reported_liars_receive_almost_no_queries_from_warm_or_new_readers() {
    let fixture = Fixture::with_synthetic_cluster("");
    let count_queries = || {
        let scan_servers = fixture.list_processes().into_iter().filter(|process| process.role == Role::Scan);
        Vec::from_iter(scan_servers.map(|process| {
            fetch_metric(get_metrics_address(&process), "tpir_scan_query_duration_seconds_count").unwrap()
        }))
    };
    let report = fixture.run_json_command(&format!("{BENCH} --duration 10 --cold-share 0.5"));
    assert_eq!((&report["wrong"], &report["refused"]), (&0.into(), &0.into()));
    // Without the reports, every operator answers a full query for nearly every lookup.
    let query_counts = count_queries();
    assert!(query_counts[0] + query_counts[1] < query_counts[2] + query_counts[3] / 2.0, "{query_counts:?}");
}
