//! Learns a client's address from a trusted proxy. Only a [`ClientId`] leaves this module, and no error quotes its input.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result, bail, ensure};
use axum::http::{HeaderMap, HeaderName, StatusCode};
use ipnet::IpNet;
use proxy_header::{ParseConfig, ProxyHeader};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tpir_transport::ClientId;

use crate::Rejection;

/// Leaves room for the optional fields that load balancers add to version 2.
const MAX_PROXY_HEADER_BYTES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProxyConfig {
    /// Only a connection from one of these networks can state a client's address.
    pub networks: Vec<IpNet>,
    pub client_address: ClientAddressSource,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ClientAddressSource {
    /// The name of a request header with comma-separated addresses, to which each proxy appends that of its own client.
    Header(String),
    /// Each connection starts with a header of the PROXY protocol, version 1 or 2.
    ProxyProtocol,
}

/// By default, no proxy is trusted.
#[derive(Default)]
pub(crate) struct TrustedProxies {
    networks: Vec<IpNet>,
    /// `None` for the PROXY protocol.
    header_name: Option<HeaderName>,
}

/// Identifies the client of a connection's requests.
#[derive(Clone, Copy)]
pub(crate) enum ClientSource {
    /// Every request is from this client.
    Connection(ClientId),
    /// Each request names its client in a header.
    RequestHeader,
}

impl ProxyConfig {
    pub fn check_settings(&self) -> Result<()> {
        TrustedProxies::new(self).map(drop)
    }
}

impl TrustedProxies {
    pub fn new(config: &ProxyConfig) -> Result<Self> {
        ensure!(!config.networks.is_empty(), "proxy.networks must list at least one network");
        let header_name = match &config.client_address {
            ClientAddressSource::Header(name) => Some(
                name.parse().with_context(|| format!("proxy.client_address.header {name:?} is not a header name"))?,
            ),
            ClientAddressSource::ProxyProtocol => None,
        };
        Ok(Self { networks: config.networks.clone(), header_name })
    }

    /// Returns `None` for a proxy whose connection must be passed to [`read_proxy_header`].
    pub fn identify_source(&self, peer_address: IpAddr) -> Option<ClientSource> {
        if self.is_trusted(peer_address) {
            self.header_name.as_ref().map(|_| ClientSource::RequestHeader)
        } else {
            Some(ClientSource::Connection(ClientId::identify_connection(peer_address)))
        }
    }

    /// The client is the last address in the header that is not a trusted proxy's. It may have forged the earlier ones.
    pub fn identify_request(&self, source: ClientSource, headers: &HeaderMap) -> Result<ClientId, Rejection> {
        let name = match source {
            ClientSource::Connection(client) => return Ok(client),
            ClientSource::RequestHeader => self.header_name.as_ref().expect("the source requires a header name"),
        };
        let lines = headers.get_all(name).into_iter().rev();
        let mut addresses = lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b',')).map(parse_address);
        match addresses.find(|address| address.is_none_or(|address| !self.is_trusted(address))) {
            Some(Some(address)) => Ok(ClientId::identify_connection(address)),
            None if headers.contains_key(name) => Ok(ClientId::create_unique()),
            // Serving the request would silently turn off every limit behind a misconfigured proxy.
            _ => Err((StatusCode::BAD_REQUEST, format!("the proxy's {name} header must end in an IP address"))),
        }
    }

    fn is_trusted(&self, address: IpAddr) -> bool {
        self.networks.iter().any(|network| network.contains(&address.to_canonical()))
    }
}

/// Some proxies add the client's port.
fn parse_address(bytes: &[u8]) -> Option<IpAddr> {
    let text = str::from_utf8(bytes.trim_ascii()).ok()?;
    text.parse().or_else(|_| text.parse().map(|address: SocketAddr| address.ip())).ok()
}

/// Reads one byte at a time, so that it consumes nothing after the header. `socket` should be buffered.
pub(crate) async fn read_proxy_header(socket: &mut (impl AsyncRead + Unpin)) -> Result<ClientId> {
    let mut bytes = Vec::with_capacity(128);
    while bytes.len() < MAX_PROXY_HEADER_BYTES {
        bytes.push(socket.read_u8().await?);
        match ProxyHeader::parse(&bytes, ParseConfig { include_tlvs: false, ..ParseConfig::default() }) {
            Ok((header, _)) => {
                // A proxy's health check has no address.
                let address = header.proxied_address().map(|addresses| addresses.source.ip());
                return Ok(address.map_or_else(ClientId::create_unique, ClientId::identify_connection));
            }
            Err(proxy_header::Error::BufferTooShort) => {}
            Err(_) => break,
        }
    }
    bail!("the connection does not start with a PROXY protocol header of at most {MAX_PROXY_HEADER_BYTES} bytes")
}

#[cfg(test)]
mod tests {
    use proxy_header::ProxiedAddress;

    use super::*;

    fn identify_address(text: &str) -> ClientId {
        ClientId::identify_connection(text.parse().unwrap())
    }

    #[test]
    fn the_client_is_the_last_address_that_no_trusted_proxy_has() {
        let config = "networks = ['198.51.100.0/24']\nclient_address.header = 'X-Forwarded-For'";
        let proxies = TrustedProxies::new(&toml::from_str(config).unwrap()).unwrap();
        let identify_client = |peer: &str, lines: &[&str]| {
            let name = HeaderName::from_static("x-forwarded-for");
            let headers = lines.iter().map(|line| (name.clone(), line.parse().unwrap())).collect();
            proxies.identify_request(proxies.identify_source(peer.parse().unwrap()).unwrap(), &headers).ok()
        };
        let cases: [(&str, &[&str], Option<&str>); 8] = [
            ("192.0.2.9", &["192.0.2.1"], Some("192.0.2.9")),
            ("::ffff:198.51.100.1", &["192.0.2.1"], Some("192.0.2.1")),
            ("198.51.100.1", &["forged, 192.0.2.2,192.0.2.1 , 198.51.100.2"], Some("192.0.2.1")),
            ("198.51.100.1", &["192.0.2.2", "192.0.2.1:4000"], Some("192.0.2.1")),
            ("198.51.100.1", &["[2001:db8::1]:4000"], Some("2001:db8::2")),
            ("198.51.100.1", &["192.0.2.2, unknown"], None),
            ("198.51.100.1", &[""], None),
            ("198.51.100.1", &[], None),
        ];
        for (peer, lines, expected) in cases {
            assert!(identify_client(peer, lines) == expected.map(identify_address), "{peer} {lines:?}");
        }
        assert!(!identify_client("198.51.100.1", &["198.51.100.2"]).unwrap().is_public());
    }

    #[tokio::test]
    async fn a_proxy_header_of_either_version_is_consumed_exactly() {
        for address in ["192.0.2.1:4000", "[2001:db8::1]:4000"].map(|text| text.parse::<SocketAddr>().unwrap()) {
            let headers =
                [ProxyHeader::with_address(ProxiedAddress::stream(address, address)), ProxyHeader::with_local()];
            for (index, header) in headers.iter().enumerate() {
                let (mut version_1, mut version_2) = (Vec::new(), Vec::new());
                header.encode_v1(&mut version_1).and(header.encode_v2(&mut version_2)).unwrap();
                for bytes in [version_1, version_2].map(|bytes| [&bytes[..], b"rest"].concat()) {
                    let mut socket = &bytes[..];
                    let client = read_proxy_header(&mut socket).await.unwrap();
                    assert_eq!(
                        (client == ClientId::identify_connection(address.ip()), socket),
                        (index == 0, &b"rest"[..])
                    );
                }
            }
        }
        let oversized = [&b"\r\n\r\n\0\r\nQUIT\n\x21\x11\xff\xff"[..], &[0; 0xffff]].concat();
        for mut socket in [&b"GET / HTTP/1.1\r\n\r\n"[..], b"PROXY TCP4 192.0.2.1", &oversized] {
            assert!(read_proxy_header(&mut socket).await.is_err());
        }
    }
}
