//! The findings of one round.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use serde::Serialize;
use tpir_pir::{MAX_FAULT_COUNT, OperatorId, QUORUM_SIZE};

use crate::shared_servers::ServerIdentity;

/// A new reader waits for about five round trips, so this fraction of the latency limit in each uses half of it.
const ROUND_TRIP_DIVISOR: u32 = 10;

/// What is wrong with an endpoint, gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// It has an address, a key or a certificate in common with another operator, or an operator has with a relay.
    Shared,
    /// It sent an answer or metadata that contradicts the signed table, or two different answers to one query.
    Lying,
    /// It serves no signed version.
    Down,
    /// It has a head, but refused a request, sent a malformed reply or sent none.
    Failing,
    /// It still lacked a version some seconds after another endpoint had it.
    Lagging,
    Slow,
    /// A browser URL's certificate is overdue for renewal.
    Expiring,
}

impl Fault {
    pub const ALL: [Self; 7] =
        [Self::Shared, Self::Lying, Self::Down, Self::Failing, Self::Lagging, Self::Slow, Self::Expiring];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Shared => "shared",
            Self::Lying => "lying",
            Self::Down => "down",
            Self::Failing => "failing",
            Self::Lagging => "lagging",
            Self::Slow => "slow",
            Self::Expiring => "expiring",
        }
    }
}

#[derive(Debug, Default, Serialize)]
pub struct Report {
    pub newest_version: Option<u64>,
    /// Why one party can read the shares of several operators, or `None` if the round found no sign of that.
    pub privacy_failure: Option<String>,
    /// Why readers are refused, or `None` if lookups work.
    pub lookup_refusal: Option<String>,
    /// Why readers would be refused if every relay failed. `None` if they would not, or if there are no relays.
    pub fallback_refusal: Option<String>,
    /// The owner has changed operators since the configuration. The report is about the current ones.
    pub is_config_outdated: bool,
    /// Indexed by [`OperatorId::index`].
    pub operators: Vec<OperatorReport>,
    pub relays: Vec<RelayReport>,
    #[serde(skip)]
    pub(crate) serves_browsers: bool,
    #[serde(skip)]
    pub(crate) direct_refusals: DirectRefusals,
}

/// Why the direct path refuses each kind of reader.
#[derive(Debug, Default)]
pub(crate) struct DirectRefusals {
    pub native: Option<String>,
    /// Not checked if native clients are refused, since browsers then are too.
    pub browser: Option<String>,
}

impl DirectRefusals {
    pub fn find_refusal(&self) -> Option<String> {
        self.native.as_ref().or(self.browser.as_ref()).cloned()
    }
}

#[derive(Debug, Serialize)]
pub struct RelayReport {
    /// Its latency is that of a new reader's whole lookup.
    #[serde(flatten)]
    pub url: BrowserUrlReport,
    pub serves_native_clients: bool,
    pub serves_browsers: bool,
}

#[derive(Debug, Serialize)]
pub struct OperatorReport {
    pub id: OperatorId,
    pub name: String,
    /// The newest version that any of the operator's endpoints serves.
    pub version: Option<u64>,
    /// The difference from the newest version number. `None` for an operator that serves none.
    pub lag: Option<u64>,
    /// The highest `min_latency_ms` of its endpoints.
    pub latency_ms: Option<u64>,
    /// As for [`EndpointReport::release`].
    pub mirror_release: Option<String>,
    pub serving_endpoint_count: usize,
    /// Why each of the other endpoints does not serve.
    pub errors: Vec<String>,
    pub endpoints: Vec<EndpointReport>,
    pub browser_urls: Vec<BrowserUrlReport>,
}

#[derive(Debug, Default, Serialize)]
pub struct BrowserUrlReport {
    #[serde(flatten)]
    pub endpoint: EndpointReport,
    /// In seconds since the Unix epoch. `None` unless a certificate was verified.
    pub certificate_expiry_timestamp: Option<i64>,
}

impl BrowserUrlReport {
    pub(crate) fn new(url: &str) -> Self {
        Self { endpoint: EndpointReport { address: url.into(), ..EndpointReport::default() }, ..Self::default() }
    }
}

impl OperatorReport {
    /// Returns the native endpoints, and then the browser URLs.
    pub fn iterate_all_endpoints(&self) -> impl Iterator<Item = &EndpointReport> {
        self.endpoints.iter().chain(self.browser_urls.iter().map(|url| &url.endpoint))
    }
}

#[derive(Debug, Default, Serialize)]
pub struct EndpointReport {
    pub address: String,
    pub version: Option<u64>,
    /// The serial of its newest root document.
    pub root_serial: Option<u64>,
    /// The device on which it claims to scan, such as `cpu` or `cuda:0`.
    pub device: Option<String>,
    /// The release and commit that it claims to run. Release 0.3.1 does not say.
    pub release: Option<String>,
    /// Of its slowest reply.
    pub latency_ms: Option<u64>,
    /// Of its fastest reply. For a scan server, that is about one round trip.
    pub min_latency_ms: Option<u64>,
    /// Zero if no reader's quorum included the endpoint, which then has not been checked for lies.
    pub answer_count: usize,
    /// The first evidence of each fault.
    pub faults: BTreeMap<Fault, String>,
    #[serde(skip)]
    pub(crate) server: Option<ServerIdentity>,
}

/// An error can quote an operator, and is printed to terminals.
pub(crate) fn sanitize_evidence(evidence: impl Display) -> String {
    format!("{evidence:#}").replace(char::is_control, " ")
}

impl EndpointReport {
    pub(crate) fn add_fault(&mut self, fault: Fault, evidence: impl Display) {
        self.faults.entry(fault).or_insert_with(|| sanitize_evidence(evidence));
    }

    pub(crate) fn record_latency(&mut self, latency: Duration) {
        let latency_ms = latency.as_millis() as u64;
        self.latency_ms = self.latency_ms.max(Some(latency_ms));
        self.min_latency_ms = Some(self.min_latency_ms.unwrap_or(latency_ms).min(latency_ms));
    }

    pub(crate) fn is_lying(&self) -> bool {
        self.faults.contains_key(&Fault::Lying)
    }
}

impl Report {
    /// Measures each operator's lag against `version` if that is newer than every operator's.
    pub fn raise_newest_version(&mut self, version: Option<u64>) {
        self.newest_version = self.newest_version.max(version);
        for operator in &mut self.operators {
            operator.lag = self.newest_version.zip(operator.version).map(|(newest, own)| newest - own);
        }
    }

    pub(crate) fn get_endpoint(&mut self, operator: OperatorId, address: &str) -> &mut EndpointReport {
        let mut endpoints = self.operators[operator.index()].endpoints.iter_mut();
        endpoints.find(|endpoint| endpoint.address == address).expect("routes hold only surveyed addresses")
    }

    pub(crate) fn summarize(&mut self, max_latency: Duration, allows_direct_path: bool) {
        let endpoints = self.operators.iter_mut().flat_map(|OperatorReport { endpoints, browser_urls, .. }| {
            endpoints.iter_mut().chain(browser_urls.iter_mut().map(|url| &mut url.endpoint))
        });
        for endpoint in endpoints.chain(self.relays.iter_mut().map(|relay| &mut relay.url.endpoint)) {
            if let Some(latency_ms) =
                endpoint.latency_ms.filter(|&latency| Duration::from_millis(latency) > max_latency)
            {
                endpoint.add_fault(Fault::Slow, format_args!("a reply took {latency_ms} ms"));
            }
        }
        self.find_distant_endpoints(max_latency / ROUND_TRIP_DIVISOR);
        let forbidden = (!allows_direct_path).then(|| "the configuration sets direct_fallback = false".to_owned());
        let direct_refusal = forbidden.clone().or_else(|| self.direct_refusals.find_refusal());
        if self.relays.is_empty() {
            self.lookup_refusal = direct_refusal;
            return;
        }
        let native_refusal = forbidden.or_else(|| self.direct_refusals.native.clone());
        let native_refusal = native_refusal.filter(|_| !self.relays.iter().any(|relay| relay.serves_native_clients));
        let lacks_browser_relay = self.serves_browsers && !self.relays.iter().any(|relay| relay.serves_browsers);
        let refusal = native_refusal.or_else(|| direct_refusal.clone().filter(|_| lacks_browser_relay));
        self.lookup_refusal = refusal.map(|reason| format!("no relay serves them, and {reason}"));
        self.fallback_refusal = direct_refusal.filter(|_| allows_direct_path);
    }

    /// Compares each endpoint with the third-nearest operator, so that the probe's own link counts for nothing.
    fn find_distant_endpoints(&mut self, max_excess: Duration) {
        for operator in &mut self.operators {
            operator.latency_ms = operator.endpoints.iter().filter_map(|endpoint| endpoint.min_latency_ms).max();
        }
        let mut latencies = Vec::from_iter(self.operators.iter().filter_map(|operator| operator.latency_ms));
        latencies.sort_unstable();
        let Some(&typical_ms) = latencies.get(MAX_FAULT_COUNT) else { return };
        for endpoint in self.operators.iter_mut().flat_map(|operator| &mut operator.endpoints) {
            let is_distant = |ms: &u64| Duration::from_millis(ms.saturating_sub(typical_ms)) > max_excess;
            if let Some(latency_ms) = endpoint.min_latency_ms.filter(is_distant) {
                let evidence = format_args!(
                    "its fastest reply took {latency_ms} ms, and three operators' {typical_ms} ms or less"
                );
                endpoint.add_fault(Fault::Slow, evidence);
            }
        }
    }

    /// Records a refusal of the direct path if too few operators serve, whatever the readers' results were.
    pub(crate) fn count_serving_operators(&mut self) {
        let is_usable = |endpoint: &EndpointReport| endpoint.version.is_some() && !endpoint.is_lying();
        let usable_operators = self.operators.iter().filter(|operator| operator.endpoints.iter().any(is_usable));
        let usable_count = usable_operators.clone().count();
        let is_up = |url: &BrowserUrlReport| !url.endpoint.faults.contains_key(&Fault::Down);
        let browser_count = usable_operators.filter(|operator| operator.browser_urls.iter().any(is_up)).count();
        if usable_count < QUORUM_SIZE {
            self.direct_refusals.native =
                Some(format!("{usable_count} operators serve without lying; a lookup needs {QUORUM_SIZE}"));
        } else if self.serves_browsers && browser_count < QUORUM_SIZE {
            self.direct_refusals.browser =
                Some(format!("{browser_count} operators serve browsers at their URLs; a lookup needs {QUORUM_SIZE}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_is_slow_if_every_reply_takes_much_longer_than_the_others() {
        let create_operator = |(id, round_trip_ms): (OperatorId, u64)| {
            let mut endpoint = EndpointReport::default();
            [900, round_trip_ms].into_iter().for_each(|ms| endpoint.record_latency(Duration::from_millis(ms)));
            OperatorReport {
                id,
                name: String::new(),
                version: None,
                lag: None,
                latency_ms: None,
                mirror_release: None,
                serving_endpoint_count: 1,
                errors: Vec::new(),
                endpoints: vec![endpoint],
                browser_urls: Vec::new(),
            }
        };
        for (round_trips_ms, expected_count) in [([5, 5, 10, 110, 111, 200, 200], 3), ([300; 7], 0)] {
            let operators = OperatorId::all().zip(round_trips_ms).map(create_operator).collect();
            let mut report = Report { operators, ..Report::default() };
            report.summarize(crate::DEFAULT_MAX_LATENCY, true);
            let is_slow = |operator: &&OperatorReport| operator.endpoints[0].faults.contains_key(&Fault::Slow);
            assert_eq!(report.operators.iter().filter(is_slow).count(), expected_count);
            assert_eq!(report.operators[6].latency_ms, Some(round_trips_ms[6]));
        }
    }
}
