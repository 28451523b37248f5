//! Bounds the memory that untrusted clients occupy with open requests, unfinished uploads and unread replies.
//!
//! HTTP/2 flow control does not: hyper keeps a whole reply in memory for as long as the client withholds its window.
//! When memory is short, the connections that hold it longest for the bytes that they transfer are evicted.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio_util::sync::CancellationToken;

/// Approximately the stream, headers and task of one request.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
/// The handle and the allocation of one chunk of an upload.
const CHUNK_OVERHEAD_BYTES: usize = 64;
/// A connection that holds more than this may use only half of the budget, so a few cannot exclude all others.
const CONNECTION_ALLOWANCE_BYTES: usize = 256 << 10;
/// Memory is short above this fraction of the budget, which is below the half at which refusals start.
const SHORTAGE_FRACTION: f64 = 0.4;
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
/// One eviction frees this fraction of the memory in use, if enough connections are slow.
const EVICTED_FRACTION: f64 = 0.25;
/// A connection is slow if it would need longer than this, at its mean rate, to transfer the bytes that it holds.
const MIN_SLOW_TURNOVER_TIME: Duration = Duration::from_secs(5);
/// A connection's rate is unknown until it has held memory for this long.
const MIN_OBSERVATION_TIME: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("the server's buffers are full")]
pub(crate) struct BudgetExceeded;

/// Shared by a group of connections.
pub(crate) struct BufferBudget {
    max_bytes: usize,
    used_bytes: AtomicUsize,
    next_id: AtomicU64,
    connections: Mutex<HashMap<u64, Weak<ConnectionUsage>>>,
    next_eviction_at: Mutex<Instant>,
    evicted_counter: Counter,
}

/// One connection's use of a budget.
pub(crate) struct ConnectionUsage {
    /// The connection must close at once. Its bytes have already been returned to the budget.
    pub eviction_token: CancellationToken,
    budget: Arc<BufferBudget>,
    id: u64,
    /// The number of chunks of uploads that have exceeded the budget.
    refused_chunk_count: AtomicU64,
    state: Mutex<UsageState>,
}

struct UsageState {
    used_bytes: usize,
    /// When `used_bytes` last rose from zero, and the body bytes read or written since.
    busy_since: Instant,
    transferred_bytes: usize,
    is_evicted: bool,
}

/// Returns its bytes to the budget when it is dropped.
pub(crate) struct Reservation {
    usage: Arc<ConnectionUsage>,
    byte_count: usize,
}

impl BufferBudget {
    pub fn new(max_bytes: usize, evicted_counter: Counter) -> Arc<Self> {
        Arc::new(Self {
            max_bytes,
            used_bytes: AtomicUsize::new(0),
            next_id: AtomicU64::new(0),
            connections: Mutex::default(),
            next_eviction_at: Mutex::new(Instant::now()),
            evicted_counter,
        })
    }

    /// Evicts the slowest connections. Does nothing within [`EVICTION_INTERVAL`] of the previous call that ran.
    pub fn evict_slow_connections(&self, now: Instant) {
        match self.next_eviction_at.try_lock() {
            Some(mut next_eviction_at) if now >= *next_eviction_at => *next_eviction_at = now + EVICTION_INTERVAL,
            _ => return,
        }
        // Dropping the last reference to a connection locks `connections`.
        let connections = Vec::from_iter(self.connections.lock().values().filter_map(Weak::upgrade));
        let rank_connection = |usage: Arc<ConnectionUsage>| {
            let turnover_time = usage.state.lock().estimate_turnover_time(now);
            (turnover_time > MIN_SLOW_TURNOVER_TIME).then_some((turnover_time, usage))
        };
        let mut slow_connections = Vec::from_iter(connections.into_iter().filter_map(rank_connection));
        slow_connections.sort_unstable_by_key(|(turnover_time, _)| *turnover_time);
        let target_bytes = (self.used_bytes.load(Relaxed) as f64 * EVICTED_FRACTION) as usize;
        let (mut freed_bytes, mut connection_count) = (0, 0);
        while let Some((_, usage)) = slow_connections.pop_if(|_| freed_bytes < target_bytes) {
            freed_bytes += usage.evict();
            connection_count += 1;
        }
        if connection_count > 0 {
            self.evicted_counter.inc_by(connection_count);
            tracing::warn!(connection_count, freed_bytes, "buffers or connections are short: evicted slow clients");
        }
    }
}

impl ConnectionUsage {
    pub fn new(budget: Arc<BufferBudget>) -> Arc<Self> {
        let state = UsageState { used_bytes: 0, busy_since: Instant::now(), transferred_bytes: 0, is_evicted: false };
        let id = budget.next_id.fetch_add(1, Relaxed);
        let usage = Arc::new(Self {
            eviction_token: CancellationToken::new(),
            budget,
            id,
            refused_chunk_count: 0.into(),
            state: Mutex::new(state),
        });
        usage.budget.connections.lock().insert(id, Arc::downgrade(&usage));
        usage
    }

    pub fn reserve_request(self: &Arc<Self>) -> Result<Reservation, BudgetExceeded> {
        self.reserve_bytes(REQUEST_OVERHEAD_BYTES)
    }

    /// Reserves each received chunk until the body is dropped, since the handler accumulates them. Each is copied,
    /// because a slice of the connection's read buffer would keep that whole buffer allocated.
    pub fn limit_request_body(self: Arc<Self>, body: Body) -> Body {
        let mut reservation = Reservation { usage: self, byte_count: 0 };
        let map_data = move |data: Bytes| {
            reservation.usage.record_transfer(data.len());
            let result = reservation.add_bytes(CHUNK_OVERHEAD_BYTES + data.len());
            reservation.usage.refused_chunk_count.fetch_add(result.is_err().into(), Relaxed);
            result.map(|()| Bytes::copy_from_slice(&data))
        };
        Body::new(MappedBody { body, map_data })
    }

    pub fn count_refused_chunks(&self) -> u64 {
        self.refused_chunk_count.load(Relaxed)
    }

    /// Reserves each chunk until it has been written. A chunk that exceeds the budget resets the stream.
    pub fn limit_reply_body(self: Arc<Self>, body: Body) -> Body {
        let map_data = move |data: Bytes| {
            Ok(Bytes::from_owner(ReservedData { _reservation: self.reserve_bytes(data.len())?, data }))
        };
        Body::new(MappedBody { body, map_data })
    }

    /// Records that `byte_count` bytes of a body were read or written.
    pub fn record_transfer(&self, byte_count: usize) {
        self.state.lock().transferred_bytes += byte_count;
    }

    fn reserve_bytes(self: &Arc<Self>, byte_count: usize) -> Result<Reservation, BudgetExceeded> {
        let mut reservation = Reservation { usage: self.clone(), byte_count: 0 };
        reservation.add_bytes(byte_count).map(|()| reservation)
    }

    /// Returns the number of bytes freed.
    fn evict(&self) -> usize {
        let mut state = self.state.lock();
        state.is_evicted = true;
        self.budget.used_bytes.fetch_sub(state.used_bytes, Relaxed);
        self.eviction_token.cancel();
        std::mem::take(&mut state.used_bytes)
    }
}

impl Drop for ConnectionUsage {
    fn drop(&mut self) {
        self.budget.connections.lock().remove(&self.id);
    }
}

impl UsageState {
    fn estimate_turnover_time(&self, now: Instant) -> Duration {
        let busy_time = now.saturating_duration_since(self.busy_since);
        if busy_time < MIN_OBSERVATION_TIME {
            return Duration::ZERO;
        }
        busy_time.mul_f64(self.used_bytes as f64 / (self.transferred_bytes + 1) as f64)
    }
}

impl Reservation {
    fn add_bytes(&mut self, byte_count: usize) -> Result<(), BudgetExceeded> {
        let budget = &self.usage.budget;
        if budget.used_bytes.load(Relaxed) as f64 > budget.max_bytes as f64 * SHORTAGE_FRACTION {
            budget.evict_slow_connections(Instant::now());
        }
        let mut state = self.usage.state.lock();
        if state.is_evicted {
            return Err(BudgetExceeded);
        }
        if state.used_bytes == 0 {
            (state.busy_since, state.transferred_bytes) = (Instant::now(), 0);
        }
        let is_within_allowance = state.used_bytes <= CONNECTION_ALLOWANCE_BYTES;
        let max_bytes = if is_within_allowance { budget.max_bytes } else { budget.max_bytes / 2 };
        self.byte_count += byte_count;
        state.used_bytes += byte_count;
        let total_bytes = budget.used_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        if total_bytes <= max_bytes { Ok(()) } else { Err(BudgetExceeded) }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut state = self.usage.state.lock();
        if !state.is_evicted {
            state.used_bytes -= self.byte_count;
            self.usage.budget.used_bytes.fetch_sub(self.byte_count, Relaxed);
        }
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

#[cfg(test)]
mod tests {
    use futures::{StreamExt, TryStreamExt};

    use super::*;

    #[tokio::test]
    async fn chunks_of_an_upload_retain_no_read_buffer_and_count_with_their_overhead() {
        let read_buffer = Bytes::from(vec![0; 1 << 20]);
        let collect_chunks = async |chunk_count| {
            let usage = ConnectionUsage::new(BufferBudget::new(64 << 10, Counter::default()));
            let chunks = futures::stream::repeat(read_buffer.slice(..1)).take(chunk_count).map(anyhow::Ok);
            usage.limit_request_body(Body::from_stream(chunks)).into_data_stream().try_collect::<Vec<_>>().await
        };
        let chunks = collect_chunks(100).await.unwrap();
        assert!(chunks.len() == 100 && read_buffer.is_unique());
        assert!(collect_chunks(10_000).await.is_err());
    }
}
