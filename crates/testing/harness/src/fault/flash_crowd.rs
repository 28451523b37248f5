//! An overload of the scan servers. They share one core meanwhile, so that the generator's cores can exceed their capacity.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::interval;
use tpir_client::ClientOptions;
use tpir_deploy::Role;

use crate::cluster::{LATENCY_LIMIT, TestCluster};

const ARRIVAL_INTERVAL: Duration = Duration::from_millis(1);
/// Each holds up to seven file descriptors.
const MAX_READER_COUNT: usize = 1200;

/// Adds a new reader every millisecond, unless [`MAX_READER_COUNT`] have requests outstanding.
///
/// Fails if none is refused, since that was no overload, or if one gets a record.
pub async fn send_flash_crowd(cluster: &TestCluster, duration: Duration, seed: u64) -> Result<()> {
    let (all_cores, mut one_core) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| all_cores.is_set(core)));
    one_core.set(cores[seed as usize % cores.len()]);
    pin_scan_servers(cluster, &one_core)?;
    let (mut lookups, mut arrivals) = (JoinSet::new(), interval(ARRIVAL_INTERVAL));
    let permits = Arc::new(Semaphore::new(MAX_READER_COUNT));
    let ends_at = arrivals.tick().await + duration;
    while arrivals.tick().await < ends_at {
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let (lookup_timeout, accepts_late_results) = (LATENCY_LIMIT, true);
        let client = cluster.create_reader(ClientOptions {
            lookup_timeout,
            accepts_late_results,
            ..ClientOptions::default()
        })?;
        lookups.spawn(async move {
            let result = client.get("absent").await;
            client.wait_until_idle().await;
            drop(permit);
            result.map(|outcome| outcome.record().is_some())
        });
    }
    pin_scan_servers(cluster, &all_cores)?;

    let results = lookups.join_all().await;
    let refused_count = results.iter().filter(|result| result.is_err()).count();
    cluster.log.write_line("harness", format_args!("{refused_count} of {} new readers were refused", results.len()));
    ensure!(!results.iter().any(|result| matches!(result, Ok(true))), "a lookup returned a record for an absent key");
    ensure!(refused_count > 0, "the flash crowd did not exceed the capacity");
    Ok(())
}

fn pin_scan_servers(cluster: &TestCluster, cores: &CpuSet) -> Result<()> {
    for node in cluster.nodes.iter().filter(|node| node.layout.role == Role::Scan) {
        for entry in fs::read_dir(format!("/proc/{}/task", node.get_pid()?.as_raw_pid()))? {
            let thread_id =
                Pid::from_raw(entry?.file_name().to_string_lossy().parse()?).context("a thread has id 0")?;
            match sched_setaffinity(Some(thread_id), cores) {
                // The thread has exited.
                Err(rustix::io::Errno::SRCH) => {}
                result => result?,
            }
        }
    }
    Ok(())
}
