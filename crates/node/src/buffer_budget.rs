//! Bounds the memory that untrusted clients occupy with open requests, unfinished uploads and unread replies.
//!
//! HTTP/2 flow control does not: hyper keeps a whole reply in memory for as long as the client withholds its window.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};

/// Approximately the stream, headers and task of one request.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
/// A connection that holds more than this may use only half of the budget, so a few cannot exclude all others.
const CONNECTION_ALLOWANCE_BYTES: usize = 256 << 10;

#[derive(Debug, thiserror::Error)]
#[error("the server's buffers are full")]
pub(crate) struct BudgetExceeded;

/// Shared by a group of connections.
pub(crate) struct BufferBudget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
}

/// One connection's use of a budget.
pub(crate) struct ConnectionUsage {
    budget: Arc<BufferBudget>,
    used_bytes: AtomicUsize,
}

/// Returns its bytes to the budget when it is dropped.
pub(crate) struct Reservation {
    usage: Arc<ConnectionUsage>,
    byte_count: usize,
}

impl BufferBudget {
    pub fn new(max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { max_bytes, used_bytes: AtomicUsize::new(0) })
    }
}

impl ConnectionUsage {
    pub fn new(budget: Arc<BufferBudget>) -> Arc<Self> {
        Arc::new(Self { budget, used_bytes: AtomicUsize::new(0) })
    }

    pub fn reserve_request(self: &Arc<Self>) -> Result<Reservation, BudgetExceeded> {
        self.reserve_bytes(REQUEST_OVERHEAD_BYTES)
    }

    /// Reserves each received chunk until the body is dropped, since the handler accumulates them.
    pub fn limit_request_body(self: Arc<Self>, body: Body) -> Body {
        let mut reservation = Reservation { usage: self, byte_count: 0 };
        let map_data = move |data: Bytes| reservation.add_bytes(data.len()).map(|()| data);
        Body::new(MappedBody { body, map_data })
    }

    /// Reserves each chunk until it has been written. A chunk that exceeds the budget resets the stream.
    pub fn limit_reply_body(self: Arc<Self>, body: Body) -> Body {
        let map_data = move |data: Bytes| {
            Ok(Bytes::from_owner(ReservedData { _reservation: self.reserve_bytes(data.len())?, data }))
        };
        Body::new(MappedBody { body, map_data })
    }

    fn reserve_bytes(self: &Arc<Self>, byte_count: usize) -> Result<Reservation, BudgetExceeded> {
        let mut reservation = Reservation { usage: self.clone(), byte_count: 0 };
        reservation.add_bytes(byte_count).map(|()| reservation)
    }
}

impl Reservation {
    fn add_bytes(&mut self, byte_count: usize) -> Result<(), BudgetExceeded> {
        let ConnectionUsage { budget, used_bytes } = &*self.usage;
        self.byte_count += byte_count;
        let is_within_allowance = used_bytes.fetch_add(byte_count, Relaxed) <= CONNECTION_ALLOWANCE_BYTES;
        let max_bytes = if is_within_allowance { budget.max_bytes } else { budget.max_bytes / 2 };
        let total_bytes = budget.used_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        if total_bytes <= max_bytes { Ok(()) } else { Err(BudgetExceeded) }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.usage.used_bytes.fetch_sub(self.byte_count, Relaxed);
        self.usage.budget.used_bytes.fetch_sub(self.byte_count, Relaxed);
    }
}

struct ReservedData {
    data: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedData {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

/// Passes each data frame through `map_data`, which must preserve its length.
struct MappedBody<F> {
    body: Body,
    map_data: F,
}

impl<F: FnMut(Bytes) -> Result<Bytes, BudgetExceeded> + Unpin> HttpBody for MappedBody<F> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let mut frame = ready!(Pin::new(&mut self.body).poll_frame(context)?);
        if let Some(data) = frame.as_mut().and_then(Frame::data_mut) {
            *data = (self.map_data)(std::mem::take(data)).map_err(axum::Error::new)?;
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
