//! The runbook's procedures that restart nodes one at a time: an upgrade, and the replacement of an operator.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tpir_deploy::Role;
use tpir_deploy::file_names::{CA_CERTIFICATE, DEPLOYMENT};
use tpir_files::load_toml;
use tpir_pir::OperatorId;
use tpir_protocol::deployment::Deployment;

use super::disk::erase_disk;
use super::retry::retry_step;
use super::rotation::{publish_root, run_owner_command};
use crate::cluster::{NodeProcess, TestCluster};

/// Restarts the publishers, the mirrors and the scan servers with the current executable, over at least `duration`.
pub async fn upgrade_nodes(cluster: &TestCluster, duration: Duration) -> Result<()> {
    for role in [Role::Publisher, Role::Mirror, Role::Scan] {
        for node in cluster.nodes.iter().filter(|node| node.layout.role == role) {
            node.set_executable(&cluster.executable);
            restart_node(node).await?;
            sleep(duration / cluster.nodes.len() as u32).await;
        }
    }
    Ok(())
}

/// Replaces `operator` by one with a new CA and an empty disk, at the same addresses, after an outage of `duration`.
///
/// Fails unless the clients, which keep their first configuration, then query the new operator.
pub async fn replace_operator(cluster: &TestCluster, operator: OperatorId, duration: Duration) -> Result<()> {
    let (replaced_nodes, other_nodes): (Vec<_>, Vec<_>) =
        cluster.nodes.iter().partition(|node| node.layout.operator == Some(operator));
    futures::future::try_join_all(replaced_nodes.iter().map(|node| node.stop(Signal::TERM))).await?;
    sleep(duration).await;

    let key_directory = format!("keys/operator-{operator}");
    create_operator(cluster, operator, &key_directory).await?;
    run_owner_command(cluster, &["update", &format!("{key_directory}/descriptor.toml")]).await?;
    let ca_certificate_file = cluster.layout.directory.join(&key_directory).join(CA_CERTIFICATE);
    install_certificate_authority(cluster, operator, &fs::read_to_string(&ca_certificate_file)?)?;
    for node in &replaced_nodes {
        fs::copy(&ca_certificate_file, node.layout.directory.join(CA_CERTIFICATE))?;
        cluster.run_in_directory(&["node", "renew", "--dir", node.name(), "--keys", &key_directory]).await?;
        if node.layout.role == Role::Mirror {
            erase_disk(node, true).await?;
        }
        node.start()?;
    }
    for node in other_nodes.iter().filter(|node| node.layout.role != Role::Scan) {
        restart_node(node).await?;
    }
    publish_root(cluster).await?;

    let scan_server = &cluster.nodes[cluster.find_nodes(operator, Role::Scan)[0]];
    let address = scan_server.config.get_node_config().metrics_listen.context("the node has no metrics listener")?;
    let metric =
        if cluster.find_relays().is_empty() { "tpir_scan_queries_total" } else { "tpir_scan_relayed_queries_total" };
    // A relay's own lookups count in the metric too.
    let count_sent_queries = || cluster.client_routes.get_operator_query_counts()[operator.index()];
    let initial_sent_count = count_sent_queries();
    retry_step(|| async {
        let query_count = spawn_blocking(move || tpir_fixtures::fetch_metric(address, metric)).await?;
        ensure!(
            query_count > Some(0.0) && count_sent_queries() > initial_sent_count,
            "no client has followed the replacement of operator {operator}"
        );
        Ok(())
    })
    .await
}

/// Waits until `node` is ready, both before and after the restart.
async fn restart_node(node: &NodeProcess) -> Result<()> {
    retry_step(|| async {
        let _guard = node.lifecycle_lock.lock().await;
        node.check_readiness().await?;
        Ok(node.stop(Signal::TERM).await.and_then(|()| node.start()))
    })
    .await??;
    retry_step(|| node.check_readiness()).await
}

async fn create_operator(cluster: &TestCluster, operator: OperatorId, key_directory: &str) -> Result<()> {
    fs::remove_dir_all(cluster.layout.directory.join(key_directory))?;
    let descriptor = &cluster.client_config.operators[operator.index()];
    let options = [format!("--id={operator}"), format!("--mirror={}", descriptor.mirror_address)];
    let options = Vec::from_iter(
        options.into_iter().chain(descriptor.endpoints.iter().map(|address| format!("--endpoint={address}"))),
    );
    let arguments = ["operator", "init", "--name=successor", "--keys", key_directory];
    let arguments = Vec::from_iter(arguments.into_iter().chain(options.iter().map(String::as_str)));
    cluster.run_in_directory(&arguments).await.map(drop)
}

/// Each node's deployment file holds the addresses of its forwarders, so the owner's file cannot replace it.
fn install_certificate_authority(cluster: &TestCluster, operator: OperatorId, certificate_pem: &str) -> Result<()> {
    let node_files = cluster.nodes.iter().map(|node| node.config.get_node_config().deployment_file.clone());
    for path in node_files.chain([cluster.layout.directory.join(DEPLOYMENT)]) {
        let mut deployment: Deployment = load_toml(&path)?;
        deployment.operators[operator.index()].ca_certificate_pem = certificate_pem.into();
        fs::write(path, toml::to_string(&deployment)?)?;
    }
    Ok(())
}
