//! The endpoints of each operator, and the versions that they serve.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{join, join_all, join3};
use tokio::time::{sleep, timeout};
use tpir_client::{ClientConfig, Transport};
use tpir_pir::{OperatorId, QUORUM_SIZE};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::{
    DEVICE_PATH, HEAD_PATH, HeadReply, HeadRequest, MAX_ADDRESS_BYTES, MAX_ENDPOINT_COUNT, MAX_HEAD_REPLY_BYTES,
    RELEASE_PATH,
};
use tpir_transport::{HttpClient, TlsClientConfig};

use crate::release::{MAX_RELEASE_BYTES, fetch_release, read_release};
use crate::{EndpointReport, Fault, OperatorReport, Probe, Report};

const HEAD_TIMEOUT: Duration = Duration::from_secs(2);
/// A version normally reaches every scan server within a fraction of this time.
const MAX_LAG: Duration = Duration::from_secs(2);
const LAG_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(crate) struct Head {
    pub version: u64,
    pub root_serial: u64,
    advertised: Vec<String>,
}

impl Probe {
    /// Returns a report with the head of every configured and advertised endpoint.
    pub(crate) async fn survey_endpoints(&self) -> Report {
        let transport = self.create_transport();
        let surveys = self.config.operators.iter().map(|operator| self.survey_operator(&*transport, operator));
        let mut report = Report {
            operators: join_all(surveys).await,
            serves_browsers: self.serves_browsers(&self.config),
            ..Report::default()
        };
        report.raise_newest_version(report.operators.iter().filter_map(|operator| operator.version).max());
        report
    }

    /// Returns whether browsers are among the readers of `config`. Without relays, no page can be exported unless five
    /// operators list a URL.
    pub(crate) fn serves_browsers(&self, config: &ClientConfig) -> bool {
        let count = config.operators.iter().filter(|operator| !operator.browser_urls.is_empty()).count();
        self.expects_browsers || count >= if config.relay_urls.is_empty() { QUORUM_SIZE } else { 1 }
    }

    async fn survey_operator(&self, transport: &dyn Transport, operator: &OperatorDescriptor) -> OperatorReport {
        let survey_endpoint = async |address: &String| {
            let mut endpoint = EndpointReport { address: address.clone(), ..EndpointReport::default() };
            let started_at = Instant::now();
            match self.fetch_head(transport, operator.id, address).await {
                Ok(Head { version, root_serial, advertised }) => {
                    (endpoint.version, endpoint.root_serial) = (Some(version), Some(root_serial));
                    endpoint.record_latency(started_at.elapsed());
                    let release = transport.post(operator.id, address, RELEASE_PATH, Bytes::new(), MAX_RELEASE_BYTES);
                    let release = read_release(release.map_ok(|reply| reply.body));
                    (endpoint.device, endpoint.release) =
                        join(fetch_device_name(transport, operator.id, address), release).await;
                    (endpoint, advertised)
                }
                Err(error) => {
                    endpoint.add_fault(Fault::Down, error);
                    (endpoint, Vec::new())
                }
            }
        };
        let mirror_release = async {
            let tls = TlsClientConfig::new(&operator.ca_certificate_pem, None).ok()?;
            fetch_release(&HttpClient::new(&operator.mirror_address, &tls)).await
        };
        let surveys = join_all(operator.endpoints.iter().map(survey_endpoint));
        let (surveys, browser_urls, mirror_release) =
            join3(surveys, self.check_browser_urls(operator), mirror_release).await;
        let (mut endpoints, advertised): (Vec<_>, Vec<_>) = surveys.into_iter().unzip();
        let mut advertised = advertised.concat();
        advertised.retain(|address| is_valid_address(address) && !operator.endpoints.contains(address));
        advertised.sort_unstable();
        advertised.dedup();
        let surveys = advertised.iter().take(MAX_ENDPOINT_COUNT).map(survey_endpoint);
        endpoints.extend(join_all(surveys).await.into_iter().map(|(endpoint, _)| endpoint));
        let versions = endpoints.iter().filter_map(|endpoint| endpoint.version);
        OperatorReport {
            id: operator.id,
            name: operator.name.clone(),
            version: versions.clone().max(),
            lag: None,
            latency_ms: None,
            mirror_release,
            serving_endpoint_count: versions.count(),
            errors: endpoints.iter().filter_map(|endpoint| endpoint.faults.get(&Fault::Down).cloned()).collect(),
            endpoints,
            browser_urls,
        }
    }

    /// Gives each endpoint [`MAX_LAG`] to reach the newest version of the survey.
    pub(crate) async fn check_lag(&self, report: &mut Report) {
        let Some(newest_version) = report.newest_version else { return };
        let (transport, deadline) = (self.create_transport(), Instant::now() + MAX_LAG);
        let check_endpoint = async |operator: OperatorId, endpoint: &mut EndpointReport| {
            let Some(mut version) = endpoint.version else { return };
            while version < newest_version {
                if Instant::now() > deadline {
                    let evidence = format_args!("it serves version {version}, and others {newest_version}");
                    return endpoint.add_fault(Fault::Lagging, evidence);
                }
                sleep(LAG_POLL_INTERVAL).await;
                version = self
                    .fetch_head(&*transport, operator, &endpoint.address)
                    .await
                    .map_or(version, |head| head.version);
            }
        };
        let checks = report.operators.iter_mut().flat_map(|OperatorReport { id, endpoints, .. }| {
            endpoints.iter_mut().map(|endpoint| check_endpoint(*id, endpoint))
        });
        join_all(checks).await;
    }

    async fn fetch_head(&self, transport: &dyn Transport, operator: OperatorId, address: &str) -> Result<Head> {
        let request = transport.post(operator, address, HEAD_PATH, encode_head_request(), MAX_HEAD_REPLY_BYTES);
        let reply = timeout(HEAD_TIMEOUT, request).await.with_context(|| format!("no reply from {address}"))??;
        self.verify_head(address, &reply.body)
    }

    pub(crate) fn verify_head(&self, address: &str, reply: &[u8]) -> Result<Head> {
        let HeadReply { status, root_chain, endpoints } = tpir_protocol::decode(reply)?;
        self.verifier.update_root(&root_chain).with_context(|| format!("{address} sent a bad root chain"))?;
        // A serial above the verifier's has been verified. An endpoint could replay a lower one anyway.
        let root_serial = root_chain.get_claimed_serial();
        let range = status.range.with_context(|| format!("{address} is loading, has no lease or lacks a shard"))?;
        let manifest = range.newest.with_context(|| format!("{address} sent no manifest"))?;
        let manifest = self.verifier.verify(&manifest).with_context(|| format!("{address} sent a bad manifest"))?;
        let advertised = endpoints.into_iter().map(|endpoint| endpoint.address).collect();
        Ok(Head { version: manifest.version, root_serial, advertised })
    }
}

/// Returns `None` if the server gives no valid name.
async fn fetch_device_name(transport: &dyn Transport, operator: OperatorId, address: &str) -> Option<String> {
    let request = transport.post(operator, address, DEVICE_PATH, Bytes::new(), MAX_ADDRESS_BYTES);
    let reply = timeout(HEAD_TIMEOUT, request).await.ok()?.ok()?;
    // The name is as untrusted as an address, and has the same characters.
    String::from_utf8(reply.body.into()).ok().filter(|name| is_valid_address(name))
}

/// Serial zero makes the endpoint show its own chain, however old.
pub(crate) fn encode_head_request() -> Bytes {
    tpir_protocol::encode(&HeadRequest { root_serial: 0 }).into()
}

/// An advertised address is untrusted, and appears in metric labels and on terminals.
fn is_valid_address(address: &str) -> bool {
    address.len() <= MAX_ADDRESS_BYTES
        && address.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._:[]".contains(&byte))
}
