//! Asking every scan server to advise readers to avoid some operators.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::timeout;
use tpir_pir::{MAX_FAULT_COUNT, OperatorId};
use tpir_protocol::advice::{SUSPEND_PATH, Suspension};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::{HEAD_PATH, HeadReply, MAX_ENDPOINT_COUNT, MAX_ENVELOPE_BYTES, MAX_HEAD_REPLY_BYTES};
use tpir_protocol::{decode, encode};
use tpir_transport::{HttpClient, Identity, Revocations, TlsClientConfig};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// One scan server, and whether it has accepted the suspension.
pub struct SuspensionResult {
    pub operator: OperatorId,
    pub address: String,
    pub result: Result<()>,
}

/// Sends `suspension` to every listed or advertised scan server, with the certificate of the publisher whose
/// configuration is at `config_path`.
pub async fn send_suspension(config_path: &Path, suspension: &Suspension) -> Result<Vec<SuspensionResult>> {
    ensure!(suspension.is_valid(), "suspend at most {MAX_FAULT_COUNT} operators, for at most 7 days");
    let config: tpir_publisher::Config = tpir_files::load_settings(config_path)?;
    let deployment = tpir_publisher::fetch_owner_deployment(&config).await?;
    let (identity, revocations) = (Identity::load(&config.node.identity)?, Revocations::from(&deployment));
    let send_to_operator = async |operator: &OperatorDescriptor| -> Result<Vec<SuspensionResult>> {
        let tls = TlsClientConfig::new(&operator.ca_certificate_pem, Some(&identity))?.with_revocations(&revocations);
        let send_to_server = async |address: String| {
            let client = HttpClient::new(&address, &tls);
            let reply =
                timeout(REQUEST_TIMEOUT, client.post(SUSPEND_PATH, encode(suspension).into(), MAX_ENVELOPE_BYTES));
            let result = async { anyhow::Ok(_ = reply.await.context("no reply")??) }.await;
            SuspensionResult { operator: operator.id, address, result }
        };
        Ok(join_all(list_scan_servers(operator, &tls).await.into_iter().map(send_to_server)).await)
    };
    let results = join_all(deployment.operators.iter().map(send_to_operator)).await;
    Ok(results.into_iter().collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

pub(crate) async fn list_scan_servers(operator: &OperatorDescriptor, tls: &TlsClientConfig) -> BTreeSet<String> {
    let fetch_advertised = async |address: &String| {
        let client = HttpClient::new(address, tls);
        let reply = timeout(REQUEST_TIMEOUT, client.post(HEAD_PATH, Default::default(), MAX_HEAD_REPLY_BYTES)).await;
        let endpoints = decode::<HeadReply>(&reply.ok()?.ok()?).ok()?.endpoints;
        Some(endpoints.into_iter().take(MAX_ENDPOINT_COUNT).map(|endpoint| endpoint.address))
    };
    let advertised = join_all(operator.endpoints.iter().map(fetch_advertised)).await.into_iter().flatten().flatten();
    let endpoints = BTreeSet::from_iter(advertised.chain(operator.endpoints.iter().cloned()));
    join_all(endpoints.into_iter().map(resolve_endpoint)).await.into_iter().flatten().collect()
}

/// Returns each address of a name that has several, since those may be different servers, and otherwise `endpoint`.
async fn resolve_endpoint(endpoint: String) -> Vec<String> {
    let addresses = timeout(REQUEST_TIMEOUT, tokio::net::lookup_host(endpoint.clone())).await.ok().and_then(Result::ok);
    let addresses = BTreeSet::from_iter(addresses.into_iter().flatten().map(|address| address.to_string()));
    if addresses.len() > 1 { addresses.into_iter().take(MAX_ENDPOINT_COUNT).collect() } else { vec![endpoint] }
}
