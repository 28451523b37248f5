//! Browser URLs of different operators that end at one server, which can then read the shares of all of them.

use std::net::IpAddr;

use anyhow::Result;
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use tpir_pir::OperatorSet;
use tpir_protocol::browser_url::{is_loopback_url, parse_host};
use tpir_transport::{KeyHash, hash_certificate_key};

use crate::{Fault, Report};

/// What a verified handshake shows about whoever terminates TLS for a URL.
#[derive(Clone, Debug)]
pub(crate) struct ServerIdentity {
    /// `None` for a loopback URL, since the operators of a local cluster share that host on purpose.
    host: Option<ServerName<'static>>,
    addresses: Vec<IpAddr>,
    certificate: CertificateDer<'static>,
    key: KeyHash,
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
            key: hash_certificate_key(&certificate)?,
            certificate,
        })
    }

    /// Returns what the two servers have in common.
    fn find_overlap(&self, other: &Self) -> Option<String> {
        if self.key == other.key {
            return Some("a certificate key".into());
        }
        if let Some(address) = self.addresses.iter().find(|address| other.addresses.contains(address)) {
            return Some(format!("the address {address}"));
        }
        (self.is_certified_as(other) || other.is_certified_as(self)).then(|| "a certificate for both hosts".into())
    }

    fn is_certified_as(&self, other: &Self) -> bool {
        let parsed = ParsedCertificate::try_from(&self.certificate).ok();
        parsed.zip(other.host.as_ref()).is_some_and(|(parsed, host)| verify_server_name(&parsed, host).is_ok())
    }
}

impl Report {
    pub(crate) fn find_shared_servers(&mut self) {
        let servers = Vec::from_iter(self.operators.iter().flat_map(|operator| {
            operator.browser_urls.iter().filter_map(|url| Some((operator.id, url.server.clone()?)))
        }));
        let mut sharing = OperatorSet::default();
        for operator in &mut self.operators {
            for url in &mut operator.browser_urls {
                let mut others = servers.iter().filter(|(id, _)| *id != operator.id);
                let overlap = others.find_map(|(id, other)| Some((id, url.server.as_ref()?.find_overlap(other)?)));
                if let Some((id, overlap)) = overlap {
                    url.endpoint
                        .add_fault(Fault::Shared, format_args!("it has {overlap} in common with operator {id}"));
                    sharing |= OperatorSet::from_iter([operator.id]);
                }
            }
        }
        let ids = Vec::from_iter(sharing.iter().map(|id| id.to_string())).join(", ");
        self.privacy_failure = (!sharing.is_empty()).then(|| {
            format!("the browser URLs of operators {ids} share servers, which can read more than one operator's shares")
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_server(host: &str, address: &str, certified_name: &str) -> ServerIdentity {
        let certificate = rcgen::generate_simple_self_signed([certified_name.into()]).unwrap().cert;
        let addresses = [address.parse().unwrap()].into_iter();
        ServerIdentity::new(&format!("https://{host}"), addresses, certificate.der().clone()).unwrap()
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
