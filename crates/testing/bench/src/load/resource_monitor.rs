//! Ends a run whose generator cannot open connections, which the client would report as unavailable operators.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use tokio_util::sync::CancellationToken;
use tpir_client::{Transport, TransportReply, Trust};
use tpir_pir::OperatorId;
use tpir_protocol::lookup::QUERY_PATH;
use tpir_protocol::relay::RELAYED_QUERY_PATH;
use tpir_transport::NetError;

use super::query_timer::QueryTimer;

pub(super) struct ResourceMonitor {
    /// The queries sent straight to an operator since the last usage sample.
    pub direct_query_count: AtomicU64,
    /// Describes the first resource that ran out.
    exhausted_resource: OnceLock<String>,
    stop_token: CancellationToken,
}

pub(super) struct MonitoredTransport {
    pub inner: Box<dyn Transport>,
    pub monitor: Arc<ResourceMonitor>,
    pub query_timer: QueryTimer,
}

impl ResourceMonitor {
    /// Cancels `stop_token` when a resource runs out.
    pub fn new(stop_token: CancellationToken) -> Arc<Self> {
        Arc::new(Self { direct_query_count: 0.into(), exhausted_resource: OnceLock::new(), stop_token })
    }

    pub fn check_resources(&self) -> Result<()> {
        let Some(resource) = self.exhausted_resource.get() else { return Ok(()) };
        bail!(
            "the load generator ran out of {resource}, so the run has no result. \
             Raise that limit, use more generators, or lower the servers' max_connections"
        )
    }

    fn record_error(&self, error: &NetError) {
        let NetError::Connect { address, reason } = error else { return };
        let is_caused_by = |errno: Errno| reason.contains(&io::Error::from(errno).to_string());
        let resource = if is_caused_by(Errno::MFILE) {
            format!("file descriptors (ulimit -n is {})", getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX))
        } else if is_caused_by(Errno::NFILE) {
            "file descriptors (fs.file-max)".into()
        } else if is_caused_by(Errno::ADDRNOTAVAIL) {
            format!("local ports for {address} (net.ipv4.ip_local_port_range, net.ipv4.tcp_tw_reuse)")
        } else if is_caused_by(Errno::NOBUFS) || is_caused_by(Errno::NOMEM) {
            "socket memory (net.ipv4.tcp_mem)".into()
        } else {
            return;
        };
        self.exhausted_resource.get_or_init(|| resource);
        self.stop_token.cancel();
    }
}

impl Transport for MonitoredTransport {
    fn post<'a>(
        &'a self,
        operator: OperatorId,
        endpoint: &'a str,
        path: &'a str,
        body: Bytes,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        self.monitor.direct_query_count.fetch_add((path == QUERY_PATH).into(), Relaxed);
        let reply = self.inner.post(operator, endpoint, path, body, max_reply_bytes);
        Box::pin(reply.inspect_err(|error| self.monitor.record_error(error)))
    }

    fn fetch_from_relay<'a>(
        &'a self,
        base_url: &'a str,
        request: http::Request<Bytes>,
        max_reply_bytes: usize,
    ) -> BoxFuture<'a, Result<TransportReply, NetError>> {
        let is_query = request.uri().path().ends_with(RELAYED_QUERY_PATH);
        let reply = self.inner.fetch_from_relay(base_url, request, max_reply_bytes);
        let reply = reply.inspect_err(|error| self.monitor.record_error(error));
        if is_query { Box::pin(self.query_timer.time_query(reply)) } else { Box::pin(reply) }
    }

    fn count_relay_bytes(&self, base_url: &str) -> u64 {
        self.inner.count_relay_bytes(base_url)
    }

    fn update_trust(&self, trust: &Trust) {
        self.inner.update_trust(trust);
    }

    fn count_received_bytes(&self, operator: OperatorId, endpoint: &str) -> u64 {
        self.inner.count_received_bytes(operator, endpoint)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exhausted_ports_stop_the_run_and_a_refused_connection_does_not() {
        let monitor = ResourceMonitor::new(CancellationToken::new());
        let create_error =
            |errno: Errno| NetError::Connect { address: "scan:1".into(), reason: io::Error::from(errno).to_string() };
        monitor.record_error(&create_error(Errno::CONNREFUSED));
        assert!(monitor.check_resources().is_ok() && !monitor.stop_token.is_cancelled());
        monitor.record_error(&create_error(Errno::ADDRNOTAVAIL));
        assert!(monitor.check_resources().unwrap_err().to_string().contains("local ports for scan:1"));
        assert!(monitor.stop_token.is_cancelled());
    }
}
