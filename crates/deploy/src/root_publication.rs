//! Sending the newest root document to the running nodes.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, MAX_HEAD_REPLY_BYTES};
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootReply, RootRequest, RootUpdate};
use tpir_protocol::{decode, encode};
use tpir_table::{ManifestVerifier, SignedManifest, TableError};
use tpir_transport::{HttpClient, NetError, Revocations, TlsClientConfig};

use crate::file_names::DEPLOYMENT;

pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Publication {
    pub serial: u64,
    /// The number of publishers and mirrors that hold the document now.
    pub store_count: usize,
    /// Each node's address, and whether it holds the document now.
    pub nodes: Vec<(String, Result<()>)>,
}

/// Offers the deployment file's root document to every listed node. Nodes pass it on to those that miss it.
///
/// Unless `is_forced`, fails first if readers would then reject a version that an operator serves.
pub async fn publish_root(key_directory: &Path, is_forced: bool) -> Result<Publication> {
    let deployment: Deployment = tpir_files::load_toml(&key_directory.join(DEPLOYMENT))?;
    let document = deployment.verify_root()?;
    let serial = document.serial;
    let revocations = Revocations::from(&deployment);
    let stores = create_store_clients(&deployment, &revocations)?;
    let scan_servers = create_scan_clients(&deployment, &revocations)?;
    let unrestricted_clients =
        [create_store_clients, create_scan_clients].map(|create| create(&deployment, &Revocations::default()));
    let unrestricted_clients = unrestricted_clients.into_iter().collect::<Result<Vec<_>>>()?.concat();
    if !is_forced {
        let verifier = deployment.to_client_config(None).create_verifier();
        try_join_all(scan_servers.iter().map(|client| check_served_version(client, &verifier))).await?;
    }
    let update = RootUpdate { chain: deployment.root_chain, operators: deployment.operators };
    let request = encode(&RootRequest { serial, update: Some(update) });
    let send_update = async |client: &HttpClient| -> Result<()> {
        let reply = client.post(ROOT_PATH, request.clone().into(), MAX_ROOT_MESSAGE_BYTES);
        let reply: RootReply = decode(&timeout(REQUEST_TIMEOUT, reply).await.context("no reply")??)?;
        ensure!(
            reply.document_hash == document.compute_hash(),
            "holds another root document, with serial {}; this deployment file is outdated",
            reply.serial
        );
        Ok(())
    };
    let publish_to_node = async |(client, unrestricted_client): (&HttpClient, &HttpClient)| {
        let result = send_update(client).await;
        // A node with a revoked key has no other source, and must report its revocation. Its reply counts for nothing.
        if result.as_ref().is_err_and(|error| matches!(error.downcast_ref(), Some(NetError::Connect { .. }))) {
            _ = send_update(unrestricted_client).await;
        }
        (client.address().to_owned(), result)
    };
    let nodes = join_all(stores.iter().chain(&scan_servers).zip(&unrestricted_clients).map(publish_to_node)).await;
    let store_count = nodes[..stores.len()].iter().filter(|(_, result)| result.is_ok()).count();
    Ok(Publication { serial, store_count, nodes })
}

/// Returns a client for each publisher and mirror.
fn create_store_clients(deployment: &Deployment, revocations: &Revocations) -> Result<Vec<HttpClient>> {
    let mut clients = create_clients(&deployment.owner_ca_certificate_pem, &deployment.publishers, revocations)?;
    for OperatorDescriptor { ca_certificate_pem, mirror_address, .. } in &deployment.operators {
        clients.extend(create_clients(ca_certificate_pem, std::slice::from_ref(mirror_address), revocations)?);
    }
    Ok(clients)
}

pub(crate) fn create_scan_clients(deployment: &Deployment, revocations: &Revocations) -> Result<Vec<HttpClient>> {
    let operators = deployment.operators.iter();
    let clients =
        operators.map(|operator| create_clients(&operator.ca_certificate_pem, &operator.endpoints, revocations));
    Ok(clients.collect::<Result<Vec<_>>>()?.concat())
}

pub(crate) fn create_clients(
    ca_certificate_pem: &str,
    addresses: &[String],
    revocations: &Revocations,
) -> Result<Vec<HttpClient>> {
    let tls = TlsClientConfig::new(ca_certificate_pem, None)?.with_revocations(revocations);
    Ok(addresses.iter().map(|address| HttpClient::new(address, &tls)).collect())
}

async fn check_served_version(client: &HttpClient, verifier: &ManifestVerifier) -> Result<()> {
    match fetch_manifest(client).await.map(|manifest| verifier.verify(&manifest)) {
        Some(Err(error @ TableError::UnauthorizedSigningKey { .. })) => Err(error).with_context(|| {
            format!(
                "{} serves a version that readers would reject; give every publisher the newest signing key and make \
                 one edit, or add --force",
                client.address()
            )
        }),
        _ => Ok(()),
    }
}

/// Returns `None` if the server is down or serves nothing.
pub(crate) async fn fetch_manifest(client: &HttpClient) -> Option<SignedManifest> {
    let reply = timeout(REQUEST_TIMEOUT, client.post(HEAD_PATH, Default::default(), MAX_HEAD_REPLY_BYTES)).await;
    decode::<HeadReply>(&reply.ok()?.ok()?).ok()?.status.range?.newest
}

/// Returns whether the server completes the handshake and replies with any status.
pub(crate) async fn is_reachable(client: &HttpClient) -> bool {
    let reply = timeout(REQUEST_TIMEOUT, client.get(ROOT_PATH, MAX_ROOT_MESSAGE_BYTES)).await;
    matches!(reply, Ok(Ok(_) | Err(NetError::Status { .. })))
}
