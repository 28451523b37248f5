//! Counting bytes below TLS.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::io::{InspectReader, InspectWriter};

/// TCP payload bytes, so TLS handshakes and HTTP/2 framing are included.
#[derive(Debug, Default)]
pub struct Traffic {
    pub sent: AtomicU64,
    pub received: AtomicU64,
}

pub(crate) fn count_traffic(socket: impl AsyncRead + AsyncWrite, traffic: Arc<Traffic>) -> impl AsyncRead + AsyncWrite {
    let reader_traffic = traffic.clone();
    let socket = InspectReader::new(socket, move |bytes: &[u8]| {
        reader_traffic.received.fetch_add(bytes.len() as u64, Ordering::Relaxed);
    });
    InspectWriter::new(socket, move |bytes: &[u8]| {
        traffic.sent.fetch_add(bytes.len() as u64, Ordering::Relaxed);
    })
}
