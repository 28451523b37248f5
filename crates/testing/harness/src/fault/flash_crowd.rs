//! An overload of the scan servers and relays. They share one core meanwhile, so that the generator's cores can exceed their capacity.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval};
use tpir_client::ClientOptions;
use tpir_deploy::Role;

use crate::cluster::{LATENCY_LIMIT, TestCluster};

const ARRIVAL_INTERVAL: Duration = Duration::from_millis(1);
/// Each holds up to seven file descriptors.
const MAX_READER_COUNT: usize = 1200;
/// A small fraction of what one core serves.
const MIN_ANSWERS_PER_SECOND: f64 = 20.0;

/// Adds a new reader every millisecond, unless [`MAX_READER_COUNT`] have requests outstanding.
///
/// Fails if none is refused, since that was no overload, if too few are answered during it, or if one gets a record.
pub async fn send_flash_crowd(cluster: &TestCluster, duration: Duration, seed: u64) -> Result<()> {
    let (all_cores, mut one_core) = (sched_getaffinity(None)?, CpuSet::new());
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| all_cores.is_set(core)));
    one_core.set(cores[seed as usize % cores.len()]);
    pin_servers(cluster, &one_core)?;
    let (mut lookups, mut arrivals) = (JoinSet::new(), interval(ARRIVAL_INTERVAL));
    let permits = Arc::new(Semaphore::new(MAX_READER_COUNT));
    let ends_at = arrivals.tick().await + duration;
    while arrivals.tick().await < ends_at {
        let Ok(permit) = permits.clone().try_acquire_owned() else { continue };
        let client =
            cluster.create_reader(ClientOptions { lookup_timeout: LATENCY_LIMIT, ..ClientOptions::default() })?;
        lookups.spawn(async move {
            let result = client.get("absent").await;
            let is_during_overload = Instant::now() < ends_at;
            client.wait_until_idle().await;
            drop(permit);
            result.map(|outcome| (outcome.record().is_some(), is_during_overload))
        });
    }
    pin_servers(cluster, &all_cores)?;

    let results = lookups.join_all().await;
    let refused_count = results.iter().filter(|result| result.is_err()).count();
    let answer_count = results.iter().filter(|result| matches!(result, Ok((_, true)))).count();
    let summary = format!(
        "of {} new readers, {refused_count} were refused and {answer_count} answered during the overload",
        results.len()
    );
    cluster.log.write_line("harness", &summary);
    ensure!(
        !results.iter().any(|result| matches!(result, Ok((true, _)))),
        "a lookup returned a record for an absent key"
    );
    ensure!(refused_count > 0, "the flash crowd did not exceed the capacity");
    ensure!(answer_count as f64 >= MIN_ANSWERS_PER_SECOND * duration.as_secs_f64(), "the goodput collapsed: {summary}");
    Ok(())
}

fn pin_servers(cluster: &TestCluster, cores: &CpuSet) -> Result<()> {
    for node in cluster.nodes.iter().filter(|node| matches!(node.layout.role, Role::Scan | Role::Relay)) {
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
