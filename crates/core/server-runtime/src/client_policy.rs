//! The limits of each class of client. Only the owner's nodes and this organisation's are trusted.

use std::sync::Arc;
use std::time::Duration;

use hyper_util::rt::{TokioExecutor, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::Semaphore;
use tpir_pir::OPERATOR_COUNT;
use tpir_transport::MAX_HTTP2_FRAME_BYTES;

use crate::buffer_budget::BufferBudget;
use crate::{Limits, PeerIdentity};

const TRUSTED_STREAM_WINDOW_BYTES: u32 = 8 << 20;
const UNTRUSTED_STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// An unfinished HTTP/2 frame or HTTP/1.1 header is in no budget. This is the least frame size that HTTP/2 allows.
const MAX_ANONYMOUS_FRAME_BYTES: u32 = 16 << 10;
const MAX_HTTP1_BUFFER_BYTES: usize = 16 << 10;
const STREAM_WINDOWS_PER_CONNECTION: u32 = 8;
const MAX_REQUESTS_PER_TRUSTED_CONNECTION: u32 = 16_384;
/// Another operator's mirror needs one connection with one request. The rest covers those that it has abandoned.
const MAX_CONNECTIONS_PER_OPERATOR: usize = 16;
const MAX_REQUESTS_PER_OPERATOR_CONNECTION: u32 = 4;
const MAX_BUFFER_BYTES_PER_OPERATOR: usize = 2 * tpir_protocol::replication::MAX_VERSIONS_REPLY_BYTES;
const MIN_PENDING_RESET_COUNT: usize = 20;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
const KEEP_ALIVE_TIMEOUT: Duration = Duration::from_secs(20);

pub(crate) struct ClientPolicy {
    pub builder: Builder<TokioExecutor>,
    /// Acquired after the handshake. Anonymous connections are limited before it instead.
    pub connection_permits: Option<Semaphore>,
    /// `None` for trusted clients, which also have no timeouts.
    pub buffer_budget: Option<Arc<BufferBudget>>,
}

pub(crate) struct ClientPolicies {
    own_identity: PeerIdentity,
    trusted: ClientPolicy,
    anonymous: ClientPolicy,
    /// Separate, so that a faulty operator exhausts only its own limits.
    operators: [ClientPolicy; OPERATOR_COUNT],
}

impl ClientPolicies {
    pub fn new(own_identity: PeerIdentity, limits: &Limits, evicted_counter: &Counter) -> Self {
        let create_budget = |max_bytes| Some(BufferBudget::new(max_bytes, evicted_counter.clone()));
        Self {
            own_identity,
            trusted: ClientPolicy {
                builder: create_builder(
                    MAX_REQUESTS_PER_TRUSTED_CONNECTION,
                    TRUSTED_STREAM_WINDOW_BYTES,
                    MAX_HTTP2_FRAME_BYTES,
                ),
                connection_permits: None,
                buffer_budget: None,
            },
            anonymous: ClientPolicy {
                builder: create_builder(
                    limits.max_requests_per_connection.get(),
                    UNTRUSTED_STREAM_WINDOW_BYTES,
                    MAX_ANONYMOUS_FRAME_BYTES,
                ),
                connection_permits: None,
                buffer_budget: create_budget((limits.max_buffer_mib.get() as usize) << 20),
            },
            operators: std::array::from_fn(|_| ClientPolicy {
                builder: create_builder(
                    MAX_REQUESTS_PER_OPERATOR_CONNECTION,
                    UNTRUSTED_STREAM_WINDOW_BYTES,
                    MAX_HTTP2_FRAME_BYTES,
                ),
                connection_permits: Some(Semaphore::new(MAX_CONNECTIONS_PER_OPERATOR)),
                buffer_budget: create_budget(MAX_BUFFER_BYTES_PER_OPERATOR),
            }),
        }
    }

    pub fn get_policy(&self, peer: PeerIdentity) -> &ClientPolicy {
        match peer {
            PeerIdentity::Anonymous | PeerIdentity::Relay => &self.anonymous,
            PeerIdentity::Operator(id) if peer != self.own_identity => &self.operators[id.index()],
            PeerIdentity::Operator(_) | PeerIdentity::Owner => &self.trusted,
        }
    }
}

fn create_builder(max_request_count: u32, stream_window_bytes: u32, max_frame_bytes: u32) -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    // hyper's header timeout also runs between requests. `idle_timeout_seconds` closes a connection with incomplete headers.
    builder.http1().header_read_timeout(None).max_buf_size(MAX_HTTP1_BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .max_concurrent_streams(max_request_count)
        // After a stall, every open request may have been cancelled; exceeding this limit closes the connection.
        .max_pending_accept_reset_streams(MIN_PENDING_RESET_COUNT.max(max_request_count as usize))
        .max_frame_size(max_frame_bytes)
        .initial_stream_window_size(stream_window_bytes)
        .initial_connection_window_size(STREAM_WINDOWS_PER_CONNECTION * stream_window_bytes)
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_TIMEOUT);
    builder
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use axum::response::Response;
    use hyper::service::service_fn;
    use hyper_util::rt::TokioIo;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_http1_builder_leaves_an_idle_connection_open() {
        let (mut client, server) = tokio::io::duplex(4096);
        tokio::spawn(async move {
            let service = service_fn(|_| async { anyhow::Ok(Response::new(Body::empty())) });
            _ = create_builder(1, 1 << 16, 1 << 14).serve_connection(TokioIo::new(server), service).await;
        });
        for _ in 0..2 {
            client.write_all(b"GET / HTTP/1.1\r\nHost: relay\r\n\r\n").await.unwrap();
            assert_ne!(client.read(&mut [0; 4096]).await.unwrap(), 0);
            tokio::time::sleep(Duration::from_secs(3600)).await;
        }
    }
}
