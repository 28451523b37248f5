//! Endpoints of different operators, or of an operator and a relay, that end at one server.

use std::fmt;
use std::net::IpAddr;

use anyhow::Result;
use futures::future::join_all;
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tokio::net::lookup_host;
use tokio::time::timeout;
use tpir_pir::OperatorId;
use tpir_protocol::browser_url::{is_loopback_url, parse_host};
use tpir_protocol::deployment::split_address;
use tpir_transport::{KeyHash, hash_certificate_key};

use crate::browser::CHECK_TIMEOUT;
use crate::{Fault, Report};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Party {
    Operator(OperatorId),
    Relays,
}

impl fmt::Display for Party {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Operator(id) => write!(formatter, "operator {id}"),
            Self::Relays => formatter.write_str("a relay"),
        }
    }
}

/// What name resolution and a browser's handshake show about whoever terminates TLS for an endpoint.
#[derive(Clone, Debug)]
pub(crate) struct ServerIdentity {
    /// `None` unless browsers connect to it, and for a loopback URL, which the operators of a local cluster share on purpose.
    host: Option<ServerName<'static>>,
    addresses: Vec<IpAddr>,
    certificate: Option<CertificateDer<'static>>,
    key: Option<KeyHash>,
}

impl ServerIdentity {
    pub fn new(
        url: &str,
        addresses: impl Iterator<Item = IpAddr>,
        certificate: CertificateDer<'static>,
    ) -> Result<Self> {
        let is_remote = !is_loopback_url(url);
        Ok(Self {
            host: parse_host(url).filter(|_| is_remote).map(ServerName::try_from).transpose()?,
            addresses: addresses.filter(|_| is_remote).collect(),
            key: Some(hash_certificate_key(&certificate)?),
            certificate: Some(certificate),
        })
    }

    /// `address` is `host:port` or a URL. Returns `None` if its host is loopback or does not resolve.
    async fn resolve_host(address: &str) -> Option<Self> {
        let host = parse_host(address).or_else(|| Some(split_address(address).ok()?.0.into()))?;
        if host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback()) {
            return None;
        }
        let addresses = timeout(CHECK_TIMEOUT, lookup_host((host, 0))).await.ok()?.ok()?;
        Some(Self {
            host: None,
            addresses: addresses.map(|address| address.ip()).collect(),
            certificate: None,
            key: None,
        })
    }

    /// Returns what the two servers have in common.
    fn find_overlap(&self, other: &Self) -> Option<String> {
        if self.key.is_some() && self.key == other.key {
            return Some("a certificate key".into());
        }
        if let Some(address) = self.addresses.iter().find(|address| other.addresses.contains(address)) {
            return Some(format!("the address {address}"));
        }
        (self.is_certified_as(other) || other.is_certified_as(self)).then(|| "a certificate for both hosts".into())
    }

    fn is_certified_as(&self, other: &Self) -> bool {
        let parsed = self.certificate.as_ref().and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
        parsed.zip(other.host.as_ref()).is_some_and(|(parsed, host)| verify_server_name(&parsed, host).is_ok())
    }
}

impl Report {
    pub(crate) async fn find_shared_servers(&mut self) {
        let mut endpoints = Vec::new();
        for operator in &mut self.operators {
            let browser_urls = operator.browser_urls.iter_mut().map(|url| &mut url.endpoint);
            let party = Party::Operator(operator.id);
            endpoints.extend(operator.endpoints.iter_mut().chain(browser_urls).map(|endpoint| (party, endpoint)));
        }
        endpoints.extend(self.relays.iter_mut().map(|relay| (Party::Relays, &mut relay.url.endpoint)));
        // An address that serves no version may be another party's, since an operator can advertise any address.
        let unresolved =
            endpoints.iter_mut().filter(|(_, endpoint)| endpoint.server.is_none() && endpoint.version.is_some());
        join_all(
            unresolved
                .map(async |(_, endpoint)| endpoint.server = ServerIdentity::resolve_host(&endpoint.address).await),
        )
        .await;

        let servers =
            Vec::from_iter(endpoints.iter().filter_map(|(party, endpoint)| Some((*party, endpoint.server.clone()?))));
        let mut sharing_parties = Vec::new();
        for (party, endpoint) in endpoints {
            let mut others = servers.iter().filter(|(other_party, _)| *other_party != party);
            let overlap =
                others.find_map(|(party, other)| Some((party, endpoint.server.as_ref()?.find_overlap(other)?)));
            if let Some((other_party, overlap)) = overlap {
                endpoint.add_fault(Fault::Shared, format_args!("it has {overlap} in common with {other_party}"));
                sharing_parties.push(party.to_string());
            }
        }
        sharing_parties.dedup();
        self.privacy_failure = (!sharing_parties.is_empty()).then(|| {
            format!("{} share servers, which can read the traffic of more than one of them", sharing_parties.join(", "))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BrowserUrlReport, EndpointReport, OperatorReport, RelayReport};

    fn create_server(host: &str, address: &str, certified_name: &str) -> ServerIdentity {
        let certificate = rcgen::generate_simple_self_signed([certified_name.into()]).unwrap().cert;
        let addresses = [address.parse().unwrap()].into_iter();
        ServerIdentity::new(&format!("https://{host}"), addresses, certificate.der().clone()).unwrap()
    }

    #[tokio::test]
    async fn a_relay_on_an_operators_address_is_shared_if_both_serve() {
        for (version, expected) in [(Some(1), true), (None, false)] {
            let create_endpoint =
                |address: &str, version| EndpointReport { address: address.into(), version, ..Default::default() };
            let operator = OperatorReport {
                id: OperatorId::new(1).unwrap(),
                name: String::new(),
                version,
                lag: None,
                latency_ms: None,
                mirror_release: None,
                serving_endpoint_count: 0,
                errors: Vec::new(),
                endpoints: vec![create_endpoint("192.0.2.1:7702", version)],
                browser_urls: Vec::new(),
            };
            let url =
                BrowserUrlReport { endpoint: create_endpoint("https://192.0.2.1", Some(1)), ..Default::default() };
            let relays = vec![RelayReport { url, serves_native_clients: true, serves_browsers: false }];
            let mut report = Report { operators: vec![operator], relays, ..Report::default() };
            report.find_shared_servers().await;
            assert_eq!(report.relays[0].url.endpoint.faults.contains_key(&Fault::Shared), expected);
            assert_eq!(report.privacy_failure.is_some_and(|text| text.starts_with("operator 1, a relay")), expected);
        }
    }

    #[test]
    fn servers_overlap_by_their_key_their_address_or_a_certificate_for_both_hosts() {
        let first = create_server("a.pir.example", "192.0.2.1", "a.pir.example");
        let second = create_server("b.pir.example", "192.0.2.2", "b.pir.example");
        for (other, expected) in [
            (ServerIdentity { key: first.key, ..second.clone() }, Some("a certificate key")),
            (create_server("b.pir.example", "192.0.2.1", "b.pir.example"), Some("the address 192.0.2.1")),
            (create_server("b.pir.example", "192.0.2.2", "*.pir.example"), Some("a certificate for both hosts")),
            (second, None),
        ] {
            assert_eq!(first.find_overlap(&other).as_deref(), expected);
            assert_eq!(other.find_overlap(&first).as_deref(), expected);
        }
        let [first, second] = [(); 2].map(|()| create_server("127.0.0.1", "127.0.0.1", "127.0.0.1"));
        assert_eq!(first.find_overlap(&second), None);
    }
}
