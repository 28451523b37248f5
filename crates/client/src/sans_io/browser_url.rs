//! Validation of `browser_urls`.

use std::net::Ipv4Addr;

/// Returns whether shares sent to `url` stay secret on the network, and `url` can be a Content Security Policy source.
pub(super) fn is_valid_browser_url(url: &str) -> bool {
    let Some((scheme, location)) = url.split_once("://") else { return false };
    let authority = location.split('/').next().unwrap_or_default();
    let (host, port) = authority.split_once(':').unwrap_or((authority, "443"));
    let is_loopback = host == "localhost" || host.parse::<Ipv4Addr>().is_ok_and(|address| address.is_loopback());
    (scheme == "https" || scheme == "http" && is_loopback)
        && !host.is_empty()
        && port.parse::<u16>().is_ok()
        && !location.ends_with('/')
        && location.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._~:/".contains(&byte))
}

#[cfg(test)]
mod tests {
    use super::is_valid_browser_url;

    #[test]
    fn accepts_https_and_loopback_http() {
        for url in ["https://pir.example", "https://pir.example:8443/guides", "http://127.0.0.1:80", "http://localhost"]
        {
            assert!(is_valid_browser_url(url), "{url}");
        }
    }

    #[test]
    fn rejects_remote_http_and_malformed_urls() {
        let remote_urls = ["http://pir.example", "http://127.0.0.1.example", "http://localhost:1@pir.example"];
        let malformed_urls = ["pir.example", "https://", "https://pir.example/", "https://a; script-src *"];
        for url in remote_urls.into_iter().chain(malformed_urls) {
            assert!(!is_valid_browser_url(url), "{url}");
        }
    }
}
