//! The runbook's migration from release 0.1.0, through the real commands, while other faults are active.

use std::fs;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::task::block_in_place;
use tokio::time::timeout;
use tpir_deploy::Role;
use tpir_pir::OPERATOR_COUNT;

use super::retry::retry_step;
use super::rotation::{publish_root, rotate_root_key};
use super::state_files::read_files;
use crate::cluster::{NodeProcess, PUBLISHER_COUNT, TestCluster};
use crate::step::Step;

/// Part of the error of a mirror that holds edits which the migrated table lacks.
const OLD_SOURCE_MESSAGE: &str = "with other edits";
/// Part of the error of a conversion that is repeated although its first run completed.
const ALREADY_MIGRATED_MESSAGE: &str = "has been migrated to version";

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MigrationParameters {
    /// Whether the old publishers are killed instead of terminated.
    pub kills_publishers: bool,
    /// The age at which the first run of each `tpir migrate` command is killed.
    pub kill_delay: Duration,
}

/// Converts the table on `replica`, upgrades every node, and moves the root key offline.
pub async fn migrate_cluster(
    cluster: &TestCluster,
    replica: &NodeProcess,
    parameters: MigrationParameters,
) -> Result<()> {
    let MigrationParameters { kills_publishers, kill_delay } = parameters;
    let log_step = |step: Step| cluster.log.write_line("harness", step.get_log_pattern());
    let list_nodes = |role| Vec::from_iter(cluster.nodes.iter().filter(|node| node.layout.role == role));
    let (publishers, mirrors) = (&cluster.nodes[..PUBLISHER_COUNT], list_nodes(Role::Mirror));

    let replica_guard = replica.lifecycle_lock.lock().await;
    let signal = if kills_publishers { Signal::KILL } else { Signal::TERM };
    try_join_all(publishers.iter().map(|node| node.stop(signal))).await?;
    publishers.iter().for_each(|node| node.set_executable(&cluster.executable));
    publishers.iter().filter(|node| node.name() != replica.name()).try_for_each(NodeProcess::start)?;
    log_step(Step::Conversion);
    convert_table(cluster, replica, None, kill_delay).await?;
    drop(replica_guard);

    log_step(Step::MirrorPreparation);
    // Each conversion has a newer mirror's table as its source.
    for conversion_count in 1.. {
        let acceptances = try_join_all(mirrors.iter().map(|node| prepare_mirror(cluster, node, kill_delay))).await?;
        let Some(index) = acceptances.iter().position(|is_accepted| !is_accepted) else { break };
        ensure!(conversion_count <= OPERATOR_COUNT, "{} refuses every conversion", mirrors[index].name());
        cluster.log.write_line("harness", format_args!("converting the newer table of {}", mirrors[index].name()));
        let _guard = replica.lifecycle_lock.lock().await;
        replica.stop(Signal::KILL).await?;
        convert_table(cluster, replica, Some(mirrors[index]), kill_delay).await?;
    }

    for (step, nodes) in [(Step::MirrorRestart, mirrors), (Step::ScanRestart, list_nodes(Role::Scan))] {
        log_step(step);
        try_join_all(nodes.iter().map(|node| upgrade_node(cluster, node))).await?;
    }
    rotate_root_key(cluster).await?;
    publish_root(cluster).await.map(drop)
}

/// Runs `tpir migrate publisher` on the stopped `replica`, with a copy of the `source` mirror's data, and starts it.
async fn convert_table(
    cluster: &TestCluster,
    replica: &NodeProcess,
    source: Option<&NodeProcess>,
    kill_delay: Duration,
) -> Result<()> {
    let run_conversion = || async {
        let copy = source.map(|mirror| block_in_place(|| copy_data_directory(mirror))).transpose()?;
        let option = copy.as_ref().map(|copy| format!("--from={}", copy.path().display()));
        let arguments = Vec::from_iter(["migrate", "publisher"].into_iter().chain(option.as_deref()));
        match replica.run_command(&cluster.executable, &arguments).await {
            Err(error) if error.to_string().contains(ALREADY_MIGRATED_MESSAGE) => Ok(()),
            result => result,
        }
    };
    _ = timeout(kill_delay, retry_step(run_conversion)).await;
    retry_step(run_conversion).await?;
    replica.start()
}

/// Runs `tpir migrate mirror`. Returns `false` if the mirror has edits that the converted table lacks.
async fn prepare_mirror(cluster: &TestCluster, mirror: &NodeProcess, kill_delay: Duration) -> Result<bool> {
    let run_download = || async {
        // A power loss must not revert the files of a command that is still running.
        let _guard = mirror.lifecycle_lock.lock().await;
        match mirror.run_command(&cluster.executable, &["migrate", "mirror"]).await {
            Err(error) if error.to_string().contains(OLD_SOURCE_MESSAGE) => Ok(false),
            result => result.map(|()| true),
        }
    };
    _ = timeout(kill_delay, retry_step(run_download)).await;
    retry_step(run_download).await
}

/// Kills `node`, since an old process that a fault has just restarted may not handle SIGTERM yet.
async fn upgrade_node(cluster: &TestCluster, node: &NodeProcess) -> Result<()> {
    let guard = node.lifecycle_lock.lock().await;
    node.stop(Signal::KILL).await?;
    node.set_executable(&cluster.executable);
    node.start()?;
    drop(guard);
    retry_step(|| node.check_readiness()).await
}

fn copy_data_directory(node: &NodeProcess) -> Result<TempDir> {
    let (directory, copy) = (node.get_data_directory()?, TempDir::new_in(&node.layout.directory)?);
    for (path, bytes) in read_files(directory) {
        let path = copy.path().join(path.strip_prefix(directory)?);
        fs::create_dir_all(path.parent().expect("the path is inside the copy"))?;
        fs::write(path, bytes)?;
    }
    Ok(copy)
}
