//! The operators that scan servers advise readers to avoid.

use tpir_deploy::Role;
use tpir_fixtures::fetch_metric;

use crate::fixture::{Fixture, get_metrics_address};

const BENCH: &str = "bench --config client.toml --editor-config editor.toml --lookup-timeout 60 --warmup 0 --rate 40 \
    --edits-per-hour 0 --cold-share 0.5";

/// Returns the queries that operators 1 and 2 answer during a run, as a fraction of those that 3 and 4 answer.
fn measure_query_ratio(fixture: &Fixture, options: &str) -> f64 {
    let count_queries = |operator_ids: [u8; 2]| -> f64 {
        let scan_servers = fixture.list_processes().into_iter().filter(|process| {
            process.role == Role::Scan && process.operator.is_some_and(|id| operator_ids.contains(&id.get()))
        });
        let name = "tpir_scan_query_duration_seconds_count";
        scan_servers.map(|process| fetch_metric(get_metrics_address(&process), name).unwrap()).sum()
    };
    let initial_counts = [[1, 2], [3, 4]].map(count_queries);
    let report = fixture.run_json_command(&format!("{BENCH} {options}"));
    assert_eq!((&report["wrong"], &report["refused"]), (&0.into(), &0.into()));
    (count_queries([1, 2]) - initial_counts[0]) / (count_queries([3, 4]) - initial_counts[1])
}

/// Without the reports, every operator answers a full query for nearly every lookup.
#[test]
fn readers_avoid_liars_that_other_readers_have_reported() {
    let ratio =
        measure_query_ratio(&Fixture::with_synthetic_cluster(""), "--direct --duration 10 --corrupt-operators 1,2");
    assert!(ratio < 0.5, "{ratio}");
}

#[test]
fn readers_avoid_operators_while_the_owner_suspends_them() {
    const SUSPEND: &str = "owner suspend --config publisher-0/config.toml";
    let fixture = Fixture::with_synthetic_cluster("--replicas 2");
    fixture.assert_usage_error(&format!("{SUSPEND} 1 2 3"), "at most 2 operators");
    let table = String::from_utf8(fixture.run_command(&format!("{SUSPEND} 1 2 --for 10m"))).unwrap();
    assert_eq!(table.matches("accepted").count(), 14, "{table}");
    let ratio = measure_query_ratio(&fixture, "--duration 4");
    assert!(ratio < 0.25, "{ratio}");
    fixture.run_command(SUSPEND);
    let ratio = measure_query_ratio(&fixture, "--duration 4");
    assert!(ratio > 0.5, "{ratio}");

    // An operator's certificate is not the owner's.
    for file_name in ["node.crt", "node.key"] {
        fixture.write_file(&format!("publisher-0/{file_name}"), fixture.read_file(&format!("mirror-3/{file_name}")));
    }
    fixture.assert_usage_error(&format!("{SUSPEND} 1"), "only 0 operators accepted");
}
