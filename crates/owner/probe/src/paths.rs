//! A real lookup by each path that readers use: through each relay, and directly, as a native client and as a browser.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use futures::TryFutureExt;
use futures::future::{join, join_all};
use http::Request;
use tokio::time::timeout;
use tpir_client::{
    ClientConfig, ClientError, ClientFactory, ClientOptions, EndpointPolicy, NetError, Refusal, RefusalReason,
    Transport,
};
use tpir_protocol::lookup::RELEASE_PATH;
use tpir_transport::browser::RelayTls;

use crate::browser::CHECK_TIMEOUT;
use crate::browser_transport::BrowserTransport;
use crate::reader::{LOOKUP_TIMEOUT, generate_key};
use crate::release::{MAX_RELEASE_BYTES, RELEASE_TIMEOUT, read_release};
use crate::report::sanitize_evidence;
use crate::{BrowserUrlReport, Fault, Probe, RelayReport, Report};

impl Probe {
    /// Adds the relays to `report`, and the result of a browser's direct lookup unless it is already known to fail.
    pub(crate) async fn check_paths(&self, report: &mut Report) {
        let needs_browser = report.serves_browsers && report.direct_refusals.find_refusal().is_none();
        let check_direct_path = async {
            let config = self.config.clone().without_relays();
            let result = if needs_browser { self.fetch_as_browser(&config).await } else { Ok(0) };
            result.err().map(|error| sanitize_evidence(format_args!("a browser's lookup failed: {error}")))
        };
        let relay_checks = self.config.relay_urls.iter().map(|url| self.check_relay(url, report.serves_browsers));
        let (browser_refusal, relays) = join(check_direct_path, join_all(relay_checks)).await;
        report.direct_refusals.browser = report.direct_refusals.browser.take().or(browser_refusal);
        report.relays = relays;
    }

    /// Returns why a reader with the outdated configuration is refused. Unlike the probe, it follows only some changes.
    pub(crate) async fn check_outdated_config(&self) -> Result<Option<String>, ClientError> {
        let Some(config) = &self.outdated_config else { return Ok(None) };
        let factory = ClientFactory::new(config)?;
        let transport = (self.wrap)(Arc::new(factory.create_transport(Arc::default())));
        let browser_lookup =
            async { if self.serves_browsers(config) { self.fetch_as_browser(config).await } else { Ok(0) } };
        let (lookup, error) =
            match join(fetch_random_key(&factory, transport, EndpointPolicy::Sticky), browser_lookup).await {
                (Err(error), _) => ("a lookup", error),
                (_, Err(error)) => ("a browser's lookup", error),
                (Ok(_), Ok(_)) => return Ok(None),
            };
        Ok(Some(sanitize_evidence(format_args!("{lookup} with this configuration failed: {error}"))))
    }

    async fn check_relay(&self, url: &str, serves_browsers: bool) -> RelayReport {
        let config = ClientConfig { relay_urls: vec![url.into()], direct_fallback: Some(false), ..self.config.clone() };
        let (mut report, started_at) = (BrowserUrlReport::new(url), Instant::now());
        let native_lookup = async {
            let factory = ClientFactory::new(&config)?;
            let transport = (self.wrap)(Arc::new(factory.create_transport(Arc::default())));
            let result = fetch_random_key(&factory, transport.clone(), EndpointPolicy::Sticky).await;
            let (latency, request) = (started_at.elapsed(), Request::get([url, RELEASE_PATH].concat()));
            let reply = transport.fetch_from_relay(url, request.body(Default::default())?, MAX_RELEASE_BYTES);
            match result {
                Ok(version) => anyhow::Ok((version, latency, read_release(reply.map_ok(|reply| reply.body)).await)),
                Err(error) => {
                    Err(explain_relay_failure(error, timeout(RELEASE_TIMEOUT, reply).await.ok().and_then(Result::err)))
                }
            }
        };
        let browser_lookup = async {
            if serves_browsers {
                let check = self.check_certificate(url, config.relay_ca_certificate_pem.as_deref(), &mut report);
                timeout(CHECK_TIMEOUT, check).await.with_context(|| format!("no reply from {url}"))??;
                self.fetch_as_browser(&config).await?;
            }
            anyhow::Ok(())
        };
        let (native_result, browser_result) = join(native_lookup, browser_lookup).await;
        let (serves_native_clients, serves_browsers) =
            (native_result.is_ok(), serves_browsers && browser_result.is_ok());
        match native_result {
            Ok((version, latency, release)) => {
                (report.endpoint.version, report.endpoint.release) = (Some(version), release);
                report.endpoint.record_latency(latency);
            }
            Err(error) => report.endpoint.add_fault(Fault::Down, error),
        }
        if let Some(error) = browser_result.err().filter(|_| serves_native_clients) {
            report.endpoint.add_fault(Fault::Failing, error.context("a browser's lookup failed"));
        }
        RelayReport { url: report, serves_native_clients, serves_browsers }
    }

    /// Returns the version of the result.
    async fn fetch_as_browser(&self, config: &ClientConfig) -> Result<u64> {
        // A browser with an outdated `config` may follow an operator to its current URLs.
        let operators = config.operators.iter().chain(&self.config.operators).filter(|_| config.allows_direct_path());
        let operators = operators.map(|operator| (&operator.browser_urls, Some(&*operator.ca_certificate_pem)));
        let parties = operators.chain([(&config.relay_urls, config.relay_ca_certificate_pem.as_deref())]);
        let own_cas_by_url =
            BTreeMap::from_iter(parties.flat_map(|(urls, own_ca)| urls.iter().map(move |url| (url, own_ca))));
        let mut transport = BrowserTransport::default();
        for (url, own_ca) in own_cas_by_url {
            let tls = RelayTls::from_roots(self.list_browser_roots(url, own_ca)?)?;
            transport.clients_by_url.insert(url.clone(), tls.create_client(url, Arc::default())?);
        }
        let transport = Arc::new(transport);
        let result = fetch_random_key(&ClientFactory::new(config)?, transport.clone(), EndpointPolicy::Browser).await;
        result.map_err(|refusal| match transport.latest_error.lock().take() {
            Some(error) => anyhow!("{refusal}; the latest error was at {error}"),
            None => refusal,
        })
    }
}

/// A refusal has only the category of a relay's failure. `request_error`, from another request to that relay, has details
/// such as a rejected certificate.
fn explain_relay_failure(error: anyhow::Error, request_error: Option<NetError>) -> anyhow::Error {
    // The refusal's own text names `direct_fallback`, which only the check of a relay has set.
    let Some(Refusal { reason: RefusalReason::RelaysFailed(cause), .. }) = error.downcast_ref() else { return error };
    match request_error {
        Some(request_error) => anyhow!("a native client's lookup failed because {cause}: {request_error}"),
        None => anyhow!("a native client's lookup failed because {cause}"),
    }
}

async fn fetch_random_key(
    factory: &ClientFactory,
    transport: Arc<dyn Transport>,
    endpoint_policy: EndpointPolicy,
) -> Result<u64> {
    let options = ClientOptions { lookup_timeout: LOOKUP_TIMEOUT, endpoint_policy, ..ClientOptions::default() };
    Ok(factory.create_client(transport, options)?.fetch_row(generate_key(), 0).await?.version())
}
