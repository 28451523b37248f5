//! Creates instrumented clients and records their lookups.

use std::sync::Arc;

use anyhow::Result;
use tpir_client::{Client, ClientFactory, ClientOptions, EndpointPolicy, Outcome, Refusal, Transport};
use tpir_transport::Traffic;

use super::browser::BrowserProfile;
use super::query_timer::QueryTimer;
use super::reply_faults::FaultyTransport;
use super::resource_monitor::{MonitoredTransport, ResourceMonitor};
use super::{Clock, LoadOptions};
use crate::history::{Digest, Lookup, LookupOutcome};

/// Wraps the transport of every client of a run.
pub type TransportWrapper = Box<dyn Fn(Arc<dyn Transport>) -> Arc<dyn Transport> + Send + Sync>;

pub(super) struct Connector {
    pub factory: ClientFactory,
    /// `None` for native clients.
    pub browser_profile: Option<Arc<BrowserProfile>>,
    pub resource_monitor: Arc<ResourceMonitor>,
    pub options: Arc<LoadOptions>,
    pub clock: Clock,
    pub wrapper: Option<TransportWrapper>,
    pub warm_traffic: Arc<Traffic>,
    pub cold_traffic: Arc<Traffic>,
}

/// A lookup that has not started. The fields are those of [`Lookup`].
pub struct ScheduledLookup {
    pub client: u64,
    pub key: String,
    pub is_cold: bool,
    pub scheduled_us: u64,
}

impl Connector {
    /// Returns a client with no connections or state, whose bytes are added to `traffic`.
    pub fn create_client(&self, traffic: &Arc<Traffic>, options: ClientOptions) -> Result<Client> {
        self.create_timed_client(traffic, options, QueryTimer::new(self.clock))
    }

    pub fn create_timed_client(
        &self,
        traffic: &Arc<Traffic>,
        options: ClientOptions,
        timer: QueryTimer,
    ) -> Result<Client> {
        let endpoint_policy = if self.options.is_browser { EndpointPolicy::Browser } else { options.endpoint_policy };
        let mut transport = self.create_transport(traffic, timer);
        if let Some(faults) = self.options.get_injected_faults() {
            transport = Arc::new(FaultyTransport {
                inner: transport,
                faults,
                options: self.options.clone(),
                clock: self.clock,
            });
        }
        if let Some(wrap_transport) = &self.wrapper {
            transport = wrap_transport(transport);
        }
        let (lookup_timeout, accepts_late_results) = (self.options.lookup_timeout, !self.options.has_decoding_deadline);
        let options = ClientOptions { endpoint_policy, lookup_timeout, accepts_late_results, ..options };
        Ok(self.factory.create_client(transport, options)?)
    }

    /// Returns a transport with no connections and no injected faults, whose bytes are added to `traffic`.
    pub fn create_transport(&self, traffic: &Arc<Traffic>, query_timer: QueryTimer) -> Arc<dyn Transport> {
        let inner = create_plain_transport(&self.factory, self.browser_profile.as_ref(), traffic.clone());
        Arc::new(MonitoredTransport { inner, monitor: self.resource_monitor.clone(), query_timer })
    }
}

/// Returns a browser's transport if there is a `browser_profile`, and otherwise a native one.
pub(super) fn create_plain_transport(
    factory: &ClientFactory,
    browser_profile: Option<&Arc<BrowserProfile>>,
    traffic: Arc<Traffic>,
) -> Box<dyn Transport> {
    match browser_profile {
        Some(profile) => Box::new(profile.create_transport(traffic)),
        None => Box::new(factory.create_transport(traffic)),
    }
}

impl ScheduledLookup {
    /// Performs the lookup now.
    pub async fn run_lookup(self, client: &Client, clock: Clock) -> Lookup {
        let started_us = clock.get_time_us();
        let result = client.get(&self.key).await;
        self.create_result(client, result, started_us, clock)
    }

    /// Describes a lookup that has just ended.
    pub(super) fn create_result(
        self,
        client: &Client,
        result: Result<Outcome, Refusal>,
        started_us: u64,
        clock: Clock,
    ) -> Lookup {
        let mut finished_us = clock.get_time_us();
        let (attempt_count, outcome) = match result {
            Ok(answer) => {
                if client.accepts_late_results() {
                    // A default client returns this much later.
                    finished_us += Client::LATE_RESULT_SAVING.as_micros() as u64;
                }
                let content = answer.record().map(|record| Digest::from_value(&record.value));
                (answer.attempt_count(), LookupOutcome::Answered { version: answer.version(), content })
            }
            Err(refusal) => {
                (refusal.attempt_count, LookupOutcome::Refused { reason: refusal.reason.get_code().into() })
            }
        };
        let Self { client, key, is_cold, scheduled_us } = self;
        Lookup {
            client,
            key,
            is_cold,
            scheduled_us,
            started_us,
            finished_us,
            attempt_count,
            outcome,
            relayed_queries: None,
        }
    }
}
