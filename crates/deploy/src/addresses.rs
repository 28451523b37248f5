//! The addresses and URLs that an organisation advertises to others.

use std::collections::BTreeSet;
use std::net::IpAddr;

use anyhow::{Context, Result, bail, ensure};
use rustls::pki_types::DnsName;
use tpir_protocol::browser_url::{BrowserUrlError, parse_host};
use tpir_protocol::deployment::{OperatorDescriptor, split_address};

/// Hosts in canonical form.
pub(crate) type Hosts = BTreeSet<String>;
/// An organisation's name for messages, and its hosts.
pub(crate) type Party = (String, Hosts);

/// Returns the canonical host and the port of `address`, or fails if nobody could connect to it.
pub(crate) fn parse_advertised_address(address: &str) -> Result<(String, u16)> {
    ensure!(
        !address.contains('$'),
        "address {address:?} holds an unexpanded variable; write it as ${{NAME}} in a file"
    );
    let (host, port) = split_address(address)?;
    ensure!(port != 0, "address {address:?} has port 0");
    Ok((canonicalize_host(host).with_context(|| format!("cannot advertise {address:?}"))?, port))
}

/// Returns the canonical host of a browser URL or a relay URL.
pub(crate) fn parse_url_host(url: &str) -> Result<String> {
    let host = parse_host(url).ok_or_else(|| BrowserUrlError::Malformed(url.into()))?;
    canonicalize_host(&host).with_context(|| format!("cannot advertise {url:?}"))
}

fn canonicalize_host(host: &str) -> Result<String> {
    if let Ok(address) = host.parse::<IpAddr>().map(|address| address.to_canonical()) {
        ensure!(!address.is_unspecified(), "{host} is an address to listen on, and nobody can connect to it");
        return Ok(address.to_string());
    }
    ensure!(DnsName::try_from(host).is_ok(), "{host} is neither an IP address nor a host name");
    Ok(host.trim_end_matches('.').to_ascii_lowercase())
}

pub(crate) fn is_loopback_host(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

fn list_hosts<'a>(addresses: impl Iterator<Item = &'a String>, urls: &[String]) -> Result<Hosts> {
    let address_hosts = addresses.map(|address| Ok(parse_advertised_address(address)?.0));
    address_hosts.chain(urls.iter().map(|url| parse_url_host(url))).collect()
}

pub(crate) fn list_owner_hosts(publishers: &[String], relay_urls: &[String]) -> Result<Hosts> {
    list_hosts(publishers.iter(), relay_urls)
}

pub(crate) fn list_operator_hosts(operator: &OperatorDescriptor) -> Result<Hosts> {
    let hosts = list_hosts(operator.endpoints.iter().chain([&operator.mirror_address]), &operator.browser_urls);
    hosts.with_context(|| format!("operator {}", operator.id))
}

pub(crate) fn list_operator_parties<'a>(operators: impl Iterator<Item = &'a OperatorDescriptor>) -> Result<Vec<Party>> {
    operators.map(|operator| Ok((format!("operator {}", operator.id), list_operator_hosts(operator)?))).collect()
}

/// Fails if `party` shares a host other than a loopback one with one of `others`.
pub(crate) fn check_separate_hosts(party: &Party, others: &[Party]) -> Result<()> {
    let (name, hosts) = party;
    for (other_name, other_hosts) in others {
        if let Some(host) = hosts.intersection(other_hosts).find(|host| !is_loopback_host(host)) {
            bail!(
                "{name} and {other_name} both use the host {host}; each organisation needs its own hosts, since a \
                 host's administrator can read everything on it"
            );
        }
    }
    Ok(())
}
