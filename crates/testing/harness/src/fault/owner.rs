//! The owner's interventions, through the real commands.

use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::task::block_in_place;
use tpir_deploy::file_names::EDITOR_CONFIG;
use tpir_editor::ApiClient;

use super::power_loss::mark_files_durable;
use crate::cluster::{NodeProcess, TestCluster};

/// Fails unless the leader is waiting for mirrors. `publisher` is any replica.
pub async fn override_recovery(cluster: &TestCluster, publisher: &NodeProcess) -> Result<()> {
    let config_file = publisher.layout.get_config_file();
    let output = cluster.run_command(&["table", "recover"], &config_file).await?;
    let (_, version) =
        output.split_once("--accept-loss-after ").with_context(|| format!("the leader does not wait: {output}"))?;
    cluster.run_command(&["table", "recover", "--accept-loss-after", version.trim()], &config_file).await.map(drop)
}

/// Takes the runbook's step after a rollback of the volumes of `publishers`, once a leader asks for it.
pub async fn delete_marks_on_request(cluster: &TestCluster, publishers: &[&NodeProcess]) -> Result<Infallible> {
    cluster.log.wait_for_line("edits wait for the owner").await;
    cluster.log.write_line("harness", "the owner deletes the publishers' high-water marks");
    let delete_mark = async |node: &NodeProcess| {
        let _guard = node.lifecycle_lock.lock().await;
        node.stop(Signal::KILL).await?;
        std::fs::remove_file(node.get_high_water_mark_file()?)?;
        block_in_place(|| mark_files_durable(node))?;
        node.start()
    };
    try_join_all(publishers.iter().copied().map(delete_mark)).await?;
    std::future::pending().await
}

/// Fails unless the table has a new layout afterwards, or if that took less than `min_duration`.
pub async fn run_relayout(
    cluster: &TestCluster,
    row_bytes: Option<u32>,
    allows_missing_operators: bool,
    min_duration: Duration,
) -> Result<()> {
    let (api, started_at) = (ApiClient::new(&cluster.editor_config)?, Instant::now());
    let old_layout_id = api.get_relayout_status().await?.layout_id;
    let row_bytes = row_bytes.map(|row_bytes| format!("--row-bytes={row_bytes}"));
    let options = [row_bytes.as_deref(), allows_missing_operators.then_some("--allow-missing-operators")];
    let arguments: Vec<_> = ["table", "relayout"].into_iter().chain(options.into_iter().flatten()).collect();
    let output = cluster.run_command(&arguments, &cluster.layout.directory.join(EDITOR_CONFIG)).await?;
    output.lines().for_each(|line| cluster.log.write_line("harness", line));
    ensure!(started_at.elapsed() >= min_duration, "the relayout did not wait for an operator that was not ready");
    ensure!(api.get_relayout_status().await?.layout_id != old_layout_id, "the relayout left the old layout in use");
    Ok(())
}
