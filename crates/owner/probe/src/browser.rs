//! The browser URLs, which fail independently of the native endpoints: their names and certificates are others.

use std::sync::LazyLock;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use futures::future::join_all;
use rustls::RootCertStore;
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;
use tpir_protocol::browser_url::is_loopback_url;
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::{HEAD_PATH, MAX_HEAD_REPLY_BYTES};
use tpir_transport::browser::{BrowserServer, create_browser_tls_config};
use tpir_transport::tls::{get_crypto_provider, parse_authority};

use crate::shared_servers::ServerIdentity;
use crate::survey::encode_head_request;
use crate::{BrowserUrlReport, Fault, Probe};

/// Covers name resolution, two handshakes and a head request.
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_secs(4);
const SECONDS_PER_DAY: i64 = 86_400;
const EXPIRY_WARNING_SECONDS: i64 = 14 * SECONDS_PER_DAY;

static SYSTEM_ROOTS: LazyLock<RootCertStore> = LazyLock::new(|| {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
});

impl Probe {
    pub(crate) async fn check_browser_urls(&self, operator: &OperatorDescriptor) -> Vec<BrowserUrlReport> {
        let check_url = async |url: &String| {
            let mut report = BrowserUrlReport::new(url);
            let result = timeout(CHECK_TIMEOUT, self.check_browser_url(operator, url, &mut report)).await;
            if let Err(error) = result.with_context(|| format!("no reply from {url}")).flatten() {
                report.endpoint.add_fault(Fault::Down, error);
            }
            report
        };
        join_all(operator.browser_urls.iter().map(check_url)).await
    }

    async fn check_browser_url(
        &self,
        operator: &OperatorDescriptor,
        url: &str,
        report: &mut BrowserUrlReport,
    ) -> Result<()> {
        let Some(server) = self.check_certificate(url, Some(&operator.ca_certificate_pem), report).await? else {
            return Ok(());
        };
        let (started_at, path) = (Instant::now(), format!("{}{HEAD_PATH}", server.path_prefix));
        let reply =
            server.create_client(Default::default()).post(&path, encode_head_request(), MAX_HEAD_REPLY_BYTES).await?;
        report.endpoint.record_latency(started_at.elapsed());
        let head = self.verify_head(url, &reply)?;
        (report.endpoint.version, report.endpoint.root_serial) = (Some(head.version), Some(head.root_serial));
        Ok(())
    }

    /// Returns the CAs that a browser is taken to trust for `url`. `own_ca` counts only for a local cluster.
    pub(crate) fn list_browser_roots(&self, url: &str, own_ca: Option<&str>) -> Result<RootCertStore> {
        let mut roots = self.browser_roots.as_ref().unwrap_or_else(|| &SYSTEM_ROOTS).clone();
        if let Some(own_ca) = own_ca.filter(|_| self.browser_roots.is_none() && is_loopback_url(url)) {
            roots.extend(parse_authority(own_ca)?.roots);
        }
        Ok(roots)
    }

    /// Connects as a browser does, and records the server and when its certificate expires. Returns `None` for a URL without TLS.
    pub(crate) async fn check_certificate(
        &self,
        url: &str,
        own_ca: Option<&str>,
        report: &mut BrowserUrlReport,
    ) -> Result<Option<BrowserServer>> {
        if let Some(location) = url.strip_prefix("http://") {
            // Only a local cluster has such a URL, which has no certificate and is served by a native endpoint's process.
            let address = location.split('/').next().unwrap_or(location);
            TcpStream::connect(if address.contains(':') { address.into() } else { format!("{address}:80") }).await?;
            return Ok(None);
        }
        let roots = self.list_browser_roots(url, own_ca)?;
        let server = BrowserServer::resolve_url(url, create_browser_tls_config(roots, get_crypto_provider())?).await?;
        let chain = server.fetch_certificate_chain().await.context("a browser cannot connect")?;
        let certificate = chain.first().context("the server sent no certificate")?;
        let addresses = lookup_host(&server.address).await?.map(|address| address.ip());
        report.endpoint.server = Some(ServerIdentity::new(url, addresses, certificate.clone())?);
        let (_, leaf) = x509_parser::parse_x509_certificate(certificate)?;
        let (not_before, not_after) = (leaf.validity().not_before.timestamp(), leaf.validity().not_after.timestamp());
        report.certificate_expiry_timestamp = Some(not_after);
        let remaining_seconds = not_after - SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() as i64;
        if is_renewal_overdue(remaining_seconds, not_after - not_before) {
            let days = remaining_seconds as f64 / SECONDS_PER_DAY as f64;
            report.endpoint.add_fault(Fault::Expiring, format_args!("its certificate expires in {days:.1} days"));
        }
        Ok(Some(server))
    }
}

/// ACME clients renew when a third of the lifetime remains, so a short-lived certificate is not overdue before that.
fn is_renewal_overdue(remaining_seconds: i64, lifetime_seconds: i64) -> bool {
    remaining_seconds < EXPIRY_WARNING_SECONDS.min(lifetime_seconds / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_lived_certificate_is_overdue_only_in_its_last_quarter() {
        for (remaining_days, lifetime_days, expected) in [(15, 90, false), (13, 90, true), (2, 6, false), (1, 6, true)]
        {
            assert_eq!(is_renewal_overdue(remaining_days * SECONDS_PER_DAY, lifetime_days * SECONDS_PER_DAY), expected);
        }
    }
}
