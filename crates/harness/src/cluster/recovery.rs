//! Decides when a cluster has recovered: every node is ready, and every scan server has caught up with the leader.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::{Instant, sleep, timeout};
use tpir_deploy::Role;
use tpir_net::{HttpClient, TlsClientConfig};
use tpir_protocol::decode;
use tpir_protocol::edit::{ReplicaStatus, STATUS_PATH};
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, MAX_ENVELOPE_BYTES, MAX_HEAD_REPLY_BYTES};

use super::{NodeProcess, PUBLISHER_COUNT, TestCluster};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

impl TestCluster {
    /// Returns the leader's index once the cluster has recovered. Fails if a node has exited or panicked.
    pub async fn wait_until_recovered(&self) -> Result<usize> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let version = self.retry_until(deadline, || self.find_leader()).await?.version;
        for node in &self.nodes {
            let result = self.retry_until(deadline, || self.probe_node(node, version)).await;
            result.with_context(|| format!("while waiting for {}", node.name()))?;
        }
        Ok(self.retry_until(deadline, || self.find_leader()).await?.replica_index)
    }

    async fn retry_until<T, F: Future<Output = Result<T>>>(
        &self,
        deadline: Instant,
        probe: impl Fn() -> F,
    ) -> Result<T> {
        loop {
            self.nodes.iter().try_for_each(NodeProcess::check_running)?;
            match timeout(PROBE_TIMEOUT, probe()).await.context("the probe timed out").flatten() {
                Err(_) if Instant::now() < deadline => sleep(PROBE_INTERVAL).await,
                result => return result.with_context(|| format!("no recovery within {RECOVERY_TIMEOUT:?}")),
            }
        }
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
        let layout = node.layout.clone();
        ensure!(tokio::task::spawn_blocking(move || layout.check_readiness()).await??, "the node is not ready");
        let version = match (node.layout.role, node.layout.operator) {
            (Role::Scan, Some(operator)) => {
                let client = create_client(node, &self.client_config.operators[operator.index()].ca_certificate_pem)?;
                let reply: HeadReply =
                    decode(&client.post(HEAD_PATH, Default::default(), MAX_HEAD_REPLY_BYTES).await?)?;
                reply.status.range.map(|range| range.newest.get_unverified().version)
            }
            (Role::Publisher, _) => self.fetch_replica_status(node).await?.version,
            _ => return Ok(()),
        };
        ensure!(version >= min_version, "the node has version {version:?}, and the leader had {min_version:?}");
        Ok(())
    }
}

fn create_client(node: &NodeProcess, ca_certificate_pem: &str) -> Result<HttpClient> {
    Ok(HttpClient::new(node.get_address().to_string(), &TlsClientConfig::new(ca_certificate_pem, None)?))
}
