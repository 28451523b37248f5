//! `tpir-harness overload`. The portable kernel keeps the peak low enough for one host to offer three times as much.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tpir_bench::load::LoadOptions;
use tpir_bench::report::Report;
use tpir_deploy::Role;
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, QUORUM_SIZE};

use crate::cluster::{ClusterArguments, NodeProcess, Shape, TestCluster};

const OVERLOAD_FACTOR: f64 = 3.0;
const MIN_GOODPUT_SHARE: f64 = 0.8;
const MAX_RECOVERY_SECONDS: f64 = 5.0;
const MAX_REFUSAL_P99_MS: f64 = 1000.0;
const MAX_MEMORY_GROWTH_MIB: u64 = 64;
const STAGE_DURATION: Duration = Duration::from_secs(15);
/// A goodput above this share shows that the peak was underestimated, and that the overload was too small.
const MAX_GOODPUT_SHARE: f64 = 1.1;
const PROBE_DURATION: Duration = Duration::from_secs(5);
const INITIAL_RATE: f64 = 50.0;
const PROBE_RATE_RATIO: f64 = 1.25;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of 1 KB records. More records lower the peak rate
    #[arg(long, value_name = "N", default_value_t = 200_000)]
    record_count: usize,
    #[command(flatten)]
    cluster: ClusterArguments,
}

/// Overloads seven operators and then five. Returns whether every limit held.
pub async fn run_overload(Arguments { record_count, cluster: arguments }: Arguments) -> Result<bool> {
    let directory = arguments.create_directory("overload")?;
    let shape = Shape {
        record_count,
        value_bytes: 1000,
        is_text: false,
        shard_count: 1,
        replica_count: 1,
        kernel: Some("portable"),
    };
    let cluster = TestCluster::create(&arguments.find_executable()?, directory.path(), shape, 0).await?;
    cluster.start(&[]).await?;
    let scan_servers: Vec<_> =
        OperatorId::all().map(|operator| &cluster.nodes[cluster.find_nodes(operator, Role::Scan)[0]]).collect();
    let (has_passed_with_all, peak_rate) = check_overload(&cluster, &scan_servers, 0.0).await?;
    for node in &scan_servers[..MAX_FAULT_COUNT] {
        node.stop(Signal::KILL).await?;
    }
    // A lookup costs five scans, which the remaining operators now share.
    let expected_peak_rate = peak_rate * QUORUM_SIZE as f64 / OPERATOR_COUNT as f64;
    let (has_passed, _) = check_overload(&cluster, &scan_servers[MAX_FAULT_COUNT..], expected_peak_rate).await?;
    cluster.stop().await?;
    Ok(has_passed_with_all && has_passed)
}

/// Returns the highest goodput at any rate from well below the peak up to the rate of the overload.
async fn measure_peak_rate(cluster: &TestCluster) -> Result<f64> {
    let (mut rate, mut peak_rate) = (INITIAL_RATE, 0.0_f64);
    loop {
        // The first stage fills the queues.
        let summary = run_load(cluster, vec![rate; 2], PROBE_DURATION).await?.windows.remove(1).summary;
        println!("  offered {rate:.0} lookups/s, answered {:.0}", summary.lookups_per_second);
        peak_rate = peak_rate.max(summary.lookups_per_second);
        if rate >= OVERLOAD_FACTOR * peak_rate {
            ensure!(peak_rate > 0.0, "the cluster refuses lookups at every rate");
            return Ok(peak_rate);
        }
        rate *= if summary.refused == 0 { PROBE_RATE_RATIO.powi(2) } else { PROBE_RATE_RATIO };
    }
}

/// Measures the peak of the operators that are running, and overloads them. The goodput must also reach
/// [`MIN_GOODPUT_SHARE`] of `expected_peak_rate`. Returns whether every limit held, and the measured peak.
async fn check_overload(
    cluster: &TestCluster,
    scan_servers: &[&NodeProcess],
    expected_peak_rate: f64,
) -> Result<(bool, f64)> {
    // The probes overload the servers too, so the baseline precedes them.
    let initial_mib = read_max_memory_mib(scan_servers, "VmRSS:")?;
    let peak_rate = measure_peak_rate(cluster).await?;
    let report =
        run_load(cluster, [0.5, OVERLOAD_FACTOR, 0.5].map(|factor| factor * peak_rate).into(), STAGE_DURATION).await?;
    let peak_mib = read_max_memory_mib(scan_servers, "VmHWM:")?;

    let (normal, overloaded) = (&report.windows[0].summary, &report.windows[1].summary);
    let goodput_share = overloaded.lookups_per_second / peak_rate;
    let refusal_p99_ms = overloaded.refusal_latency.p99_ms.context("the overload caused no refusal")?;
    // A second has recovered if it has no refusal and its median is within the latencies before the overload.
    let last_degraded =
        report.timeline.iter().rfind(|entry| entry.refused > 0 || entry.latency.p50_ms > normal.warm.latency.max_ms);
    let recovery_seconds =
        last_degraded.map_or(0.0, |entry| entry.start_seconds + 1.0 - 2.0 * STAGE_DURATION.as_secs_f64());
    let has_passed = (MIN_GOODPUT_SHARE..=MAX_GOODPUT_SHARE).contains(&goodput_share)
        && overloaded.lookups_per_second >= MIN_GOODPUT_SHARE * expected_peak_rate
        && refusal_p99_ms <= MAX_REFUSAL_P99_MS
        && recovery_seconds <= MAX_RECOVERY_SECONDS
        && peak_mib <= initial_mib + MAX_MEMORY_GROWTH_MIB;
    println!(
        "{} operators {}: goodput {:.0}% of the peak of {peak_rate:.0} lookups/s, recovery within {recovery_seconds} s, \
         scan server memory {initial_mib} MiB before and {peak_mib} MiB at most\n  answers  {}\n  refusals {}",
        scan_servers.len(),
        if has_passed { "passed" } else { "FAILED" },
        100.0 * goodput_share,
        overloaded.warm.latency,
        overloaded.refusal_latency,
    );
    Ok((has_passed, peak_rate))
}

async fn run_load(cluster: &TestCluster, rates: Vec<f64>, duration: Duration) -> Result<Report> {
    let options =
        LoadOptions { rates, duration, warmup: Duration::ZERO, has_decoding_deadline: true, ..LoadOptions::default() };
    let history = cluster.prepare_generator(options).await?.run_stages().await?;
    let report = Report::new(&[history], &[], Some(Duration::from_secs(1)))?;
    ensure!(report.verdict.count_violations() == 0, "{}", report.verdict);
    Ok(report)
}

/// Returns the largest value of `field` in the nodes' `/proc/<pid>/status`.
fn read_max_memory_mib(nodes: &[&NodeProcess], field: &str) -> Result<u64> {
    nodes.iter().try_fold(0, |maximum: u64, node| {
        let status = std::fs::read_to_string(format!("/proc/{}/status", node.get_pid()?.as_raw_pid()))?;
        let kibibytes = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
        Ok(maximum.max(kibibytes.with_context(|| format!("{field} is missing"))?.trim().parse::<u64>()? >> 10))
    })
}
