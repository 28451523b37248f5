//! Decides when a cluster has recovered: every node is ready, and every scan server has caught up with the leader.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep, timeout};
use tpir_deploy::Role;
use tpir_protocol::decode;
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, MAX_ENVELOPE_BYTES, MAX_HEAD_REPLY_BYTES};
use tpir_table::SignedManifest;
use tpir_transport::HttpClient;

use super::{NodeProcess, PUBLISHER_COUNT, TestCluster, create_client};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl TestCluster {
    /// Returns the leader's index once the cluster has recovered. Fails if a node has exited or panicked.
    pub async fn wait_until_recovered(&self) -> Result<usize> {
        self.wait_for_nodes(&self.nodes.iter().collect::<Vec<_>>()).await
    }

    /// Like [`Self::wait_until_recovered`], for the publishers and some of the operators.
    pub(super) async fn wait_for_nodes(&self, nodes: &[&NodeProcess]) -> Result<usize> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let version = retry_until(nodes, deadline, || self.find_leader()).await?.version;
        for node in nodes {
            let result = retry_until(nodes, deadline, || self.probe_node(node, version)).await;
            result.with_context(|| format!("while waiting for {}", node.name()))?;
        }
        Ok(retry_until(nodes, deadline, || self.find_leader()).await?.replica_index)
    }

    async fn find_leader(&self) -> Result<ReplicaStatus> {
        let statuses = self.nodes[..PUBLISHER_COUNT].iter().map(|node| self.fetch_replica_status(node));
        let statuses = futures::future::try_join_all(statuses).await?;
        let leader = statuses.iter().filter(|status| status.is_leader).max_by_key(|status| status.term);
        leader.copied().with_context(|| format!("no publisher leads: {statuses:?}"))
    }

    async fn fetch_replica_status(&self, node: &NodeProcess) -> Result<ReplicaStatus> {
        let client = create_client(node, &self.editor_config.owner_ca_certificate_pem)?;
        Ok(serde_json::from_slice(&client.get(STATUS_PATH, MAX_ENVELOPE_BYTES).await?)?)
    }

    async fn probe_node(&self, node: &NodeProcess, min_version: Option<u64>) -> Result<()> {
        node.check_readiness().await?;
        let version = match node.layout.role {
            Role::Scan => fetch_served_manifest(&self.create_lookup_client(node)?)
                .await?
                .map(|manifest| manifest.get_claimed_version()),
            Role::Publisher => self.fetch_replica_status(node).await?.version,
            Role::Mirror | Role::Relay => return Ok(()),
        };
        ensure!(version >= min_version, "the node has version {version:?}, and the leader had {min_version:?}");
        Ok(())
    }
}

/// Repeats `probe` until it succeeds, `deadline` passes, or one of `nodes` exits.
async fn retry_until<T, F: Future<Output = Result<T>>>(
    nodes: &[&NodeProcess],
    deadline: Instant,
    probe: impl Fn() -> F,
) -> Result<T> {
    loop {
        for node in nodes {
            // The owner's intervention may be restarting the node.
            let _guard = node.lifecycle_lock.lock().await;
            node.check_running()?;
        }
        match timeout(PROBE_TIMEOUT, probe()).await.context("the probe timed out").flatten() {
            Err(_) if Instant::now() < deadline => sleep(PROBE_INTERVAL).await,
            result => return result.with_context(|| format!("no recovery within {RECOVERY_TIMEOUT:?}")),
        }
    }
}

/// Returns the newest manifest at which a scan server answers.
pub async fn fetch_served_manifest(client: &HttpClient) -> Result<Option<SignedManifest>> {
    let reply: HeadReply = decode(&client.post(HEAD_PATH, Default::default(), MAX_HEAD_REPLY_BYTES).await?)?;
    Ok(reply.status.range.and_then(|range| range.newest))
}
