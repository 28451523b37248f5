//! Names the endpoints that lie, fail, lag or are slow, with only the public client configuration.
//!
//! A round asks every endpoint for its head, and then runs new readers of random keys until each endpoint has been in a
//! quorum. These are the real client, so their requests are a reader's. If one needs more than its quorum, an audit
//! decides which of the answers that were already given are wrong. A round ends with one lookup by each other path.

#![forbid(unsafe_code)]

mod audit;
mod browser;
mod browser_transport;
mod metrics;
mod operators;
mod paths;
mod reader;
mod release;
mod report;
mod request;
mod shared_servers;
mod survey;

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use rustls::RootCertStore;
use tpir_client::{ClientConfig, ClientError, ClientFactory, Transport};
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_table::{ManifestVerifier, MatrixId};

pub use metrics::encode_metrics;
pub use release::fetch_release;
pub use report::{BrowserUrlReport, EndpointReport, Fault, OperatorReport, RelayReport, Report};

use crate::request::Route;

pub const DEFAULT_MAX_LATENCY: Duration = Duration::from_secs(1);

type TransportWrapper = Box<dyn Fn(Arc<dyn Transport>) -> Arc<dyn Transport> + Send + Sync>;

pub struct Probe {
    /// Has the operators of the newest root document whose descriptors the probe has obtained.
    config: ClientConfig,
    /// The configuration as readers have it, once the owner has changed its operators.
    outdated_config: Option<ClientConfig>,
    /// Follows the root documents in head replies, as a reader does.
    verifier: ManifestVerifier,
    /// Its clients use only the direct path.
    factory: ClientFactory,
    wrap: TransportWrapper,
    max_latency: Duration,
    /// `None` for the operating system's CAs.
    browser_roots: Option<RootCertStore>,
    expects_browsers: bool,
}

impl Probe {
    /// An endpoint is slow if one request takes longer than `max_latency`, with the handshake if it needs one.
    pub fn new(config: ClientConfig, max_latency: Duration) -> Result<Self, ClientError> {
        let factory = create_direct_factory(&config)?;
        let (verifier, wrap) = (config.create_verifier(), Box::new(|transport| transport));
        let probe = Self {
            config,
            outdated_config: None,
            verifier,
            factory,
            wrap,
            max_latency,
            browser_roots: None,
            expects_browsers: false,
        };
        // Rejects a configuration that no reader could use.
        probe.factory.create_client(probe.create_transport(), Default::default())?;
        Ok(probe)
    }

    /// Verifies the browser URLs against `roots` instead of the operating system's CAs.
    #[must_use]
    pub fn with_browser_roots(self, roots: RootCertStore) -> Self {
        Self { browser_roots: Some(roots), ..self }
    }

    /// Checks the browsers' paths even if no operator has a browser URL.
    #[must_use]
    pub fn expect_browsers(self, expects_browsers: bool) -> Self {
        Self { expects_browsers, ..self }
    }

    /// Passes each new set of connections through `wrap`.
    #[must_use]
    pub fn wrap_transport(
        self,
        wrap: impl Fn(Arc<dyn Transport>) -> Arc<dyn Transport> + Send + Sync + 'static,
    ) -> Self {
        let wrap_inner = self.wrap;
        Self { wrap: Box::new(move |transport| wrap(wrap_inner(transport))), ..self }
    }

    fn create_transport(&self) -> Arc<dyn Transport> {
        (self.wrap)(Arc::new(self.factory.create_transport(Arc::default())))
    }

    /// Checks every configured and advertised endpoint once.
    pub async fn run_round(&mut self) -> Result<Report, ClientError> {
        let mut report = self.survey_endpoints().await;
        if self.follow_operator_changes(&report).await? {
            report = self.survey_endpoints().await;
        }
        report.is_config_outdated = self.outdated_config.is_some();
        for (route, excluded) in plan_readers(&report) {
            for matrix in MatrixId::ALL {
                let mut refusal = self.run_reader(&route, excluded, matrix, &mut report).await?;
                // The excluded operators count as faults, which a real reader does not have.
                if refusal.is_some() && !excluded.is_empty() && report.direct_refusals.native.is_none() {
                    refusal = self.run_reader(&route, OperatorSet::default(), matrix, &mut report).await?;
                }
                report.direct_refusals.native = report.direct_refusals.native.take().or(refusal);
            }
        }
        self.check_lag(&mut report).await;
        report.count_serving_operators();
        self.check_paths(&mut report).await;
        report.find_shared_servers().await;
        report.summarize(self.max_latency, self.config.allows_direct_path());
        if report.lookup_refusal.is_none() {
            report.lookup_refusal = self.check_outdated_config().await?;
        }
        Ok(report)
    }
}

fn create_direct_factory(config: &ClientConfig) -> Result<ClientFactory, ClientError> {
    ClientFactory::new(&config.clone().without_relays())
}

/// Returns routes, each with the operators to leave out, whose quorums together include every serving endpoint.
fn plan_readers(report: &Report) -> Vec<(Route, OperatorSet)> {
    let addresses: [Vec<&str>; OPERATOR_COUNT] = std::array::from_fn(|index| {
        let endpoints = report.operators[index].endpoints.iter().filter(|endpoint| endpoint.version.is_some());
        let mut addresses = Vec::from_iter(endpoints.map(|endpoint| endpoint.address.as_str()));
        addresses.shuffle(&mut rand::rng());
        addresses
    });
    let mut serving = Vec::from_iter(OperatorId::all().filter(|id| !addresses[id.index()].is_empty()));
    let Some(spare_count) = serving.len().checked_sub(QUORUM_SIZE) else { return Vec::new() };
    let mut readers = Vec::new();
    for replica_index in 0..addresses.iter().map(Vec::len).max().unwrap_or(0) {
        let route: Route =
            addresses.each_ref().map(|addresses| addresses.iter().cycle().nth(replica_index).map(|&text| text.into()));
        serving.shuffle(&mut rand::rng());
        // Disjoint exclusions leave each operator in one of the two quorums.
        for offset in [0, MAX_FAULT_COUNT].into_iter().take(1 + spare_count.min(1)) {
            readers.push((route.clone(), serving[offset..][..spare_count].iter().copied().collect()));
        }
    }
    readers
}
