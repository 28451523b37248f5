//! Validation of `browser_urls` and `relay_urls`.

use std::net::Ipv4Addr;

use tpir_pir::OperatorId;

use crate::deployment::OperatorDescriptor;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BrowserUrlError {
    #[error("browser URL {0:?} must have the form https://HOST[:PORT][/PATH]; http:// is for loopback hosts only")]
    Malformed(String),
    #[error(
        "operators {first} and {second} both have a browser URL on the host {host}; \
         its certificate is valid for every port and path, so its holder could read the shares of both"
    )]
    SharedHost { host: String, first: OperatorId, second: OperatorId },
    #[error("relay URL {0:?} must have the form https://HOST[:PORT][/PATH]; http:// is for loopback hosts only")]
    MalformedRelayUrl(String),
    #[error("relay URL {url:?} is on a host of operator {operator}; no operator may run a relay")]
    RelayOnOperatorHost { url: String, operator: OperatorId },
}

/// Checks that every URL is valid, and that no two operators share a host other than a loopback one.
pub fn validate_browser_urls(operators: &[OperatorDescriptor]) -> Result<(), BrowserUrlError> {
    // A hash map would add to the size of the browser's module.
    let mut hosts = Vec::<(String, OperatorId)>::new();
    for operator in operators {
        for url in &operator.browser_urls {
            let host = parse_host(url).ok_or_else(|| BrowserUrlError::Malformed(url.clone()))?;
            let first = hosts.iter().find(|(other, _)| *other == host).map_or(operator.id, |&(_, id)| id);
            if first != operator.id && !is_loopback_host(&host) {
                return Err(BrowserUrlError::SharedHost { host, first, second: operator.id });
            }
            hosts.push((host, operator.id));
        }
    }
    Ok(())
}

/// Checks that every one of `relay_urls` is valid, and that none shares a host other than a loopback one with a browser URL.
pub fn validate_relay_urls(relay_urls: &[String], operators: &[OperatorDescriptor]) -> Result<(), BrowserUrlError> {
    for url in relay_urls {
        let host = parse_host(url).ok_or_else(|| BrowserUrlError::MalformedRelayUrl(url.clone()))?;
        let has_host = |operator: &&OperatorDescriptor| {
            operator.browser_urls.iter().any(|browser_url| parse_host(browser_url).as_ref() == Some(&host))
        };
        if let Some(operator) = operators.iter().find(has_host).filter(|_| !is_loopback_host(&host)) {
            return Err(BrowserUrlError::RelayOnOperatorHost { url: url.clone(), operator: operator.id });
        }
    }
    Ok(())
}

/// Returns the canonical host, if shares sent to `url` stay secret on the network and `url` can be a Content Security
/// Policy source.
pub fn parse_host(url: &str) -> Option<String> {
    let (scheme, location) = url.split_once("://")?;
    let authority = location.split('/').next()?;
    let (host, port) = authority.split_once(':').unwrap_or((authority, "443"));
    let host = host.trim_end_matches('.').to_ascii_lowercase();
    // A browser reads such a host as an IPv4 address, which has many spellings: 1.2.3.4, 1.2.772, 0x1020304.
    let is_numeric = host.rsplit('.').next()?.starts_with(|character: char| character.is_ascii_digit());
    let is_valid = (scheme == "https" || scheme == "http" && is_loopback_host(&host))
        && !host.is_empty()
        && (!is_numeric || host.parse::<Ipv4Addr>().is_ok())
        && port.parse::<u16>().is_ok()
        && !location.ends_with('/')
        && location.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._~:/".contains(&byte));
    is_valid.then_some(host)
}

/// Returns whether `url` is valid and names this machine.
pub fn is_loopback_url(url: &str) -> bool {
    parse_host(url).is_some_and(|host| is_loopback_host(&host))
}

fn is_loopback_host(host: &str) -> bool {
    host == "localhost" || host.parse::<Ipv4Addr>().is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives each operator the space-separated URLs at its index.
    fn validate_urls(url_lists: &[&str]) -> Result<(), BrowserUrlError> {
        let create_descriptor = |(id, urls): (OperatorId, &&str)| OperatorDescriptor {
            id,
            name: String::new(),
            mirror_address: String::new(),
            endpoints: Vec::new(),
            browser_urls: urls.split(' ').map(Into::into).collect(),
            ca_certificate_pem: String::new(),
        };
        validate_browser_urls(&OperatorId::all().zip(url_lists).map(create_descriptor).collect::<Vec<_>>())
    }

    #[test]
    fn accepts_separate_hosts_and_shared_loopback_hosts() {
        validate_urls(&["https://a.example https://a.example:8443/guides", "https://b.example", "https://192.0.2.1"])
            .unwrap();
        validate_urls(&["http://127.0.0.1:80", "https://127.0.0.1:81", "http://localhost", "http://localhost:81"])
            .unwrap();
    }

    #[test]
    fn rejects_every_spelling_of_a_shared_host() {
        for url in ["https://a.example:2", "https://a.example/second", "https://A.Example", "https://a.example.:2"] {
            let error = validate_urls(&["https://a.example", "https://b.example", url]).unwrap_err();
            assert!(error.to_string().starts_with("operators 1 and 3 "), "{error}");
        }
    }

    #[test]
    fn rejects_remote_http_and_malformed_urls() {
        let remote_urls = ["http://pir.example", "http://127.0.0.1.example", "http://localhost:1@pir.example"];
        let malformed_urls = ["pir.example", "https://", "https://pir.example/", "https://a;script-src"];
        let ambiguous_urls = ["https://192.0.513", "https://0xc0000201", "https://192.0.2.01", "https://%61.example"];
        for url in remote_urls.into_iter().chain(malformed_urls).chain(ambiguous_urls) {
            assert_eq!(validate_urls(&[url]), Err(BrowserUrlError::Malformed(url.into())));
        }
    }
}
