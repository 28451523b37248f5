//! The runbook's procedures for leaked keys, through the real commands, while other faults are active.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tpir_deploy::file_names::{DEPLOYMENT, EDITOR_CONFIG, PREVIOUS_CERTIFICATE, ROOT_KEY, SIGNING_KEY};
use tpir_files::load_toml;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::encode;
use tpir_protocol::lookup::MAX_ENVELOPE_BYTES;
use tpir_protocol::replication::{HEAD_PATH, HeadRequest};
use tpir_transport::{HttpClient, Identity, TlsClientConfig};

use super::retry::retry_step;
use crate::cluster::{NodeProcess, PUBLISHER_COUNT, TestCluster};

/// Relative to the cluster's directory.
const OWNER_KEY_DIRECTORY: &str = "keys/owner";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const STEP_DELAY_COUNT: u32 = 2 + PUBLISHER_COUNT as u32;

/// Rotates the root key and the signing key, revokes the certificates of `revoked_nodes`, and retires the old signing
/// key. The delays between the steps add up to `duration`.
///
/// Fails unless every node then has the newest root document, and every publisher and mirror refuses the revoked keys.
pub async fn rotate_keys(cluster: &TestCluster, revoked_nodes: &[&NodeProcess], duration: Duration) -> Result<()> {
    let step_delay = duration / STEP_DELAY_COUNT;
    rotate_root_key(cluster).await?;
    run_owner_command(cluster, &["rotate-signing-key"]).await?;
    let serial = publish_root(cluster).await?;
    sleep(step_delay).await;

    let mut identities = Vec::new();
    for node in revoked_nodes {
        let load_identity = || Identity::load(&node.config.get_node_config().identity);
        let revoked_identity = load_identity()?;
        replace_certificate(cluster, node, serial).await?;
        identities.push([revoked_identity, load_identity()?]);
    }
    publish_root(cluster).await?;
    sleep(step_delay).await;

    for publisher in &cluster.nodes[..PUBLISHER_COUNT] {
        install_signing_key(cluster, publisher, serial).await?;
        sleep(step_delay).await;
    }
    let arguments = ["put", "harness/rotation", "--value", &serial.to_string()];
    let editor_config_file = cluster.layout.directory.join(EDITOR_CONFIG);
    cluster.run_command(&arguments, &editor_config_file).await?;
    retry_step(|| run_owner_command(cluster, &["retire-signing-keys"])).await?;
    let serial = publish_root(cluster).await?;

    for node in &cluster.nodes {
        let _guard = node.lifecycle_lock.lock().await;
        wait_for_root_serial(node, serial).await?;
        if node.layout.role.has_data_directory() {
            for [revoked_identity, renewed_identity] in &identities {
                let result = send_peer_request(cluster, node, renewed_identity).await;
                result.with_context(|| format!("{} refuses a renewed certificate", node.name()))?;
                let result = send_peer_request(cluster, node, revoked_identity).await;
                ensure!(result.is_err(), "{} serves a revoked certificate", node.name());
            }
        }
    }
    Ok(())
}

/// Renews the certificate of `node`, and publishes a root document that revokes the previous one.
pub async fn revoke_certificate(cluster: &TestCluster, node: &NodeProcess) -> Result<()> {
    replace_certificate(cluster, node, 0).await?;
    let serial = publish_root(cluster).await?;
    wait_for_root_serial(node, serial).await
}

pub(super) async fn rotate_root_key(cluster: &TestCluster) -> Result<()> {
    run_owner_command(cluster, &["rotate-root-key", "--new-root-key", "next-root.key"]).await?;
    Ok(fs::rename(cluster.layout.directory.join("next-root.key"), get_key_directory(cluster).join(ROOT_KEY))?)
}

fn get_key_directory(cluster: &TestCluster) -> PathBuf {
    cluster.layout.directory.join(OWNER_KEY_DIRECTORY)
}

pub(super) async fn run_owner_command(cluster: &TestCluster, arguments: &[&str]) -> Result<()> {
    cluster.run_in_directory(&[&["owner"], arguments, &["--keys", OWNER_KEY_DIRECTORY]].concat()).await?;
    cluster.log.write_line("harness", format_args!("ran tpir owner {}", arguments.join(" ")));
    Ok(())
}

/// Returns the serial. The command refuses while an operator serves a retired key's version, or most nodes are down.
pub(super) async fn publish_root(cluster: &TestCluster) -> Result<u64> {
    retry_step(|| run_owner_command(cluster, &["publish"])).await?;
    Ok(load_toml::<Deployment>(&get_key_directory(cluster).join(DEPLOYMENT))?.verify_root()?.serial)
}

/// Renews the certificate of `node`, and signs the revocation of the previous one.
async fn replace_certificate(cluster: &TestCluster, node: &NodeProcess, serial: u64) -> Result<()> {
    let _guard = node.lifecycle_lock.lock().await;
    // A node that exports metrics has installed its handler for SIGHUP.
    wait_for_root_serial(node, serial).await?;
    let key_directory = node.layout.operator.map_or(OWNER_KEY_DIRECTORY.into(), |id| format!("keys/operator-{id}"));
    cluster.run_in_directory(&["node", "renew", "--dir", node.name(), "--keys", &key_directory]).await?;
    node.send_signal(Signal::HUP)?;
    run_owner_command(cluster, &["revoke-certificate", &format!("{}/{PREVIOUS_CERTIFICATE}", node.name())]).await
}

/// Restarts `publisher` with the newest signing key, which root document `serial` names, and waits until it is ready.
async fn install_signing_key(cluster: &TestCluster, publisher: &NodeProcess, serial: u64) -> Result<()> {
    let guard = publisher.lifecycle_lock.lock().await;
    wait_for_root_serial(publisher, serial).await?;
    fs::copy(get_key_directory(cluster).join(SIGNING_KEY), publisher.layout.directory.join(SIGNING_KEY))?;
    publisher.stop(Signal::TERM).await?;
    publisher.start()?;
    wait_for_root_serial(publisher, serial).await?;
    drop(guard);
    retry_step(|| publisher.check_readiness()).await
}

async fn wait_for_root_serial(node: &NodeProcess, serial: u64) -> Result<()> {
    let address = node.config.get_node_config().metrics_listen.context("the node has no metrics listener")?;
    retry_step(|| async {
        node.check_running()?;
        let actual = spawn_blocking(move || tpir_fixtures::fetch_metric(address, "tpir_root_serial")).await?;
        ensure!(actual >= Some(serial as f64), "{} has root document {actual:?}, expected {serial}", node.name());
        Ok(())
    })
    .await
}

/// Asks a publisher or mirror for its head, authenticated as `identity`.
async fn send_peer_request(cluster: &TestCluster, node: &NodeProcess, identity: &Identity) -> Result<()> {
    let ca_certificate_pem = match node.layout.operator {
        Some(operator) => &cluster.read_certificate_authority(operator)?,
        None => &cluster.editor_config.owner_ca_certificate_pem,
    };
    retry_step(|| node.check_readiness()).await?;
    let tls = TlsClientConfig::new(ca_certificate_pem, Some(identity))?;
    let client = HttpClient::new(node.get_address().to_string(), &tls);
    let reply = client.post(HEAD_PATH, encode(&HeadRequest::default()).into(), MAX_ENVELOPE_BYTES);
    timeout(REQUEST_TIMEOUT, reply).await??;
    Ok(())
}
