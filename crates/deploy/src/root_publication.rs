//! Sending the newest root document to the running nodes.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use tokio::time::timeout;
use tpir_protocol::deployment::Deployment;
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, MAX_HEAD_REPLY_BYTES};
use tpir_protocol::root::{MAX_ROOT_MESSAGE_BYTES, ROOT_PATH, RootReply, RootRequest, RootUpdate};
use tpir_protocol::{decode, encode};
use tpir_table::{ManifestVerifier, SignedManifest, TableError};
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::file_names::DEPLOYMENT;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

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
    let mut stores = create_clients(&deployment.owner_ca_certificate_pem, &deployment.publishers)?;
    for operator in &deployment.operators {
        stores.extend(create_clients(&operator.ca_certificate_pem, std::slice::from_ref(&operator.mirror_address))?);
    }
    let scan_servers = create_scan_clients(&deployment)?;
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
    let clients = stores.iter().chain(&scan_servers);
    let nodes = join_all(clients.map(async |client| (client.address().to_owned(), send_update(client).await))).await;
    let store_count = nodes[..stores.len()].iter().filter(|(_, result)| result.is_ok()).count();
    Ok(Publication { serial, store_count, nodes })
}

pub(crate) fn create_scan_clients(deployment: &Deployment) -> Result<Vec<HttpClient>> {
    let clients =
        deployment.operators.iter().map(|operator| create_clients(&operator.ca_certificate_pem, &operator.endpoints));
    Ok(clients.collect::<Result<Vec<_>>>()?.concat())
}

fn create_clients(ca_certificate_pem: &str, addresses: &[String]) -> Result<Vec<HttpClient>> {
    let tls = TlsClientConfig::new(ca_certificate_pem, None)?;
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
