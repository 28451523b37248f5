//! The findings of one round.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::time::Duration;

use serde::Serialize;
use tpir_pir::{OperatorId, QUORUM_SIZE};

/// What is wrong with an endpoint, gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// It sent an answer or metadata that contradicts the signed table, or two different answers to one query.
    Lying,
    /// It serves no signed version.
    Down,
    /// It has a head, but refused a request, sent a malformed reply or sent none.
    Failing,
    /// It still lacked a version some seconds after another endpoint had it.
    Lagging,
    Slow,
}

impl Fault {
    pub const ALL: [Self; 5] = [Self::Lying, Self::Down, Self::Failing, Self::Lagging, Self::Slow];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Lying => "lying",
            Self::Down => "down",
            Self::Failing => "failing",
            Self::Lagging => "lagging",
            Self::Slow => "slow",
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub newest_version: Option<u64>,
    /// Why readers are refused, or `None` if lookups work.
    pub lookup_refusal: Option<String>,
    /// The owner has changed operators since the configuration. The report is about the current ones.
    pub is_config_outdated: bool,
    /// Indexed by [`OperatorId::index`].
    pub operators: Vec<OperatorReport>,
}

#[derive(Debug, Serialize)]
pub struct OperatorReport {
    pub id: OperatorId,
    pub name: String,
    /// The newest version that any of the operator's endpoints serves.
    pub version: Option<u64>,
    /// The difference from the newest version number. `None` for an operator that serves none.
    pub lag: Option<u64>,
    pub serving_endpoint_count: usize,
    /// Why each of the other endpoints does not serve.
    pub errors: Vec<String>,
    pub endpoints: Vec<EndpointReport>,
}

#[derive(Debug, Default, Serialize)]
pub struct EndpointReport {
    pub address: String,
    pub version: Option<u64>,
    /// The serial of its newest root document.
    pub root_serial: Option<u64>,
    /// Of its slowest reply.
    pub latency_ms: Option<u64>,
    /// Zero if no reader's quorum included the endpoint, which then has not been checked for lies.
    pub answer_count: usize,
    /// The first evidence of each fault.
    pub faults: BTreeMap<Fault, String>,
}

impl EndpointReport {
    pub(crate) fn add_fault(&mut self, fault: Fault, evidence: impl Display) {
        // An error can quote an operator, and is printed to terminals.
        self.faults.entry(fault).or_insert_with(|| format!("{evidence:#}").replace(char::is_control, " "));
    }

    pub(crate) fn record_latency(&mut self, latency: Duration) {
        self.latency_ms = self.latency_ms.max(Some(latency.as_millis() as u64));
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

    pub(crate) fn summarize(&mut self, max_latency: Duration) {
        for endpoint in self.operators.iter_mut().flat_map(|operator| &mut operator.endpoints) {
            if let Some(latency_ms) =
                endpoint.latency_ms.filter(|&latency| Duration::from_millis(latency) > max_latency)
            {
                endpoint.add_fault(Fault::Slow, format_args!("a reply took {latency_ms} ms"));
            }
        }
        let is_usable = |endpoint: &EndpointReport| endpoint.version.is_some() && !endpoint.is_lying();
        let usable_count = self.operators.iter().filter(|operator| operator.endpoints.iter().any(is_usable)).count();
        if usable_count < QUORUM_SIZE {
            self.lookup_refusal =
                Some(format!("{usable_count} operators serve without lying; a lookup needs {QUORUM_SIZE}"));
        }
    }
}
