//! Names the endpoints that lie, fail, lag or are slow, with only the public client configuration.
//!
//! A round asks every endpoint for its head, and then runs new readers of random keys until each endpoint has been in a
//! quorum. These are the real client, so their requests are a reader's. If one needs more than its quorum, an audit
//! decides which of the answers that were already given are wrong.

#![forbid(unsafe_code)]

mod audit;
mod metrics;
mod reader;
mod report;
mod request;
mod survey;

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use tpir_client::{ClientConfig, ClientError, ClientFactory, Transport};
use tpir_pir::{MAX_FAULT_COUNT, OPERATOR_COUNT, OperatorId, OperatorSet, QUORUM_SIZE};
use tpir_table::{ManifestVerifier, MatrixId};

pub use metrics::encode_metrics;
pub use report::{EndpointReport, Fault, OperatorReport, Report};

use crate::request::Route;

pub const DEFAULT_MAX_LATENCY: Duration = Duration::from_secs(1);

type TransportFactory = Box<dyn Fn() -> Arc<dyn Transport> + Send + Sync>;

pub struct Probe {
    config: ClientConfig,
    /// Follows the root documents in head replies, as a reader does.
    verifier: ManifestVerifier,
    factory: ClientFactory,
    create_transport: TransportFactory,
    max_latency: Duration,
}

impl Probe {
    /// An endpoint is slow if one request takes longer than `max_latency`, with the handshake if it needs one.
    pub fn new(config: ClientConfig, max_latency: Duration) -> Result<Self, ClientError> {
        let factory = ClientFactory::new(&config)?;
        let transport_factory = factory.clone();
        let create_transport: TransportFactory =
            Box::new(move || Arc::new(transport_factory.create_transport(Arc::default())));
        // Rejects a configuration that no reader could use.
        factory.create_client(create_transport(), Default::default())?;
        Ok(Self { verifier: config.create_verifier(), config, factory, create_transport, max_latency })
    }

    /// Passes each new set of connections through `wrap`.
    #[must_use]
    pub fn wrap_transport(
        self,
        wrap: impl Fn(Arc<dyn Transport>) -> Arc<dyn Transport> + Send + Sync + 'static,
    ) -> Self {
        let create_inner = self.create_transport;
        Self { create_transport: Box::new(move || wrap(create_inner())), ..self }
    }

    /// Checks every configured and advertised endpoint once.
    pub async fn run_round(&self) -> Result<Report, ClientError> {
        let mut report = self.survey_endpoints().await;
        for (route, excluded) in plan_readers(&report) {
            for matrix in MatrixId::ALL {
                self.run_reader(&route, excluded, matrix, &mut report).await?;
            }
        }
        self.check_lag(&mut report).await;
        report.summarize(self.max_latency);
        Ok(report)
    }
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
