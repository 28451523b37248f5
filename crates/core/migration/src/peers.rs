//! Asking the publisher replicas and the mirrors which format 2 versions they hold, without a running node.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::timeout;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::replication::{EVIDENCE_PATH, EvidenceReply};
use tpir_server_runtime::NodeConfig;
use tpir_table::{ManifestVerifier, SignedManifest, VerifiedManifest};
use tpir_transport::{HttpClient, Identity, TlsClientConfig};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REPLY_BYTES: usize = 4 * SignedManifest::MAX_BYTES;

pub struct Peer {
    /// `None` for a mirror.
    pub replica_index: Option<usize>,
    pub client: HttpClient,
    pub(crate) verifier: ManifestVerifier,
}

impl Peer {
    /// Returns every publisher replica and then every mirror, with clients that use the certificate of `node`.
    pub fn list_all(node: &NodeConfig, deployment: &Deployment) -> Result<Vec<Self>> {
        let identity = Identity::load(&node.identity)?;
        let create_peer = |replica_index, address: &str, ca_certificate_pem: &str| {
            let client = HttpClient::new(address, &TlsClientConfig::new(ca_certificate_pem, Some(&identity))?);
            Ok(Self { replica_index, client, verifier: deployment.create_verifier() })
        };
        let replicas = deployment.publishers.iter().enumerate();
        let replicas =
            replicas.map(|(index, address)| create_peer(Some(index), address, &deployment.owner_ca_certificate_pem));
        let mirrors = deployment.operators.iter();
        replicas.chain(mirrors.map(|peer| create_peer(None, &peer.mirror_address, &peer.ca_certificate_pem))).collect()
    }

    /// Returns the result of [`Self::fetch_manifests`] for each of `peers`.
    pub async fn fetch_all_manifests(peers: &[Self]) -> Vec<Result<Vec<VerifiedManifest>>> {
        join_all(peers.iter().map(Self::fetch_manifests)).await
    }

    /// Returns the peer's head and then its high-water mark, if it has them. Fails for a node of release 0.1.0.
    pub(crate) async fn fetch_manifests(&self) -> Result<Vec<VerifiedManifest>> {
        let request = timeout(REQUEST_TIMEOUT, self.client.post(EVIDENCE_PATH, Default::default(), MAX_REPLY_BYTES));
        let body = async { anyhow::Ok(request.await??) }.await.context("it is stopped, or runs release 0.1.0")?;
        let EvidenceReply { head, high_water_mark } = tpir_protocol::decode(&body)?;
        head.iter().chain(&high_water_mark).map(|signed| Ok(self.verifier.verify(signed)?)).collect()
    }
}
