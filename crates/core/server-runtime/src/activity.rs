//! The open requests of one untrusted connection, from which follow its idleness and its write timeout.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Buf, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::buffer_budget::ConnectionUsage;
use crate::connection_table::ConnectionSlot;

/// A reply that is written more slowly than this in a whole write timeout counts as stalled.
const MIN_PROGRESS_BYTES: usize = 4 << 10;

pub(crate) struct ConnectionActivity {
    /// `None` for another operator's node, which is never evicted.
    slot: Option<ConnectionSlot>,
    usage: Option<Arc<ConnectionUsage>>,
    /// How long an idle connection is protected from eviction if its lookup is unfinished.
    follow_up_timeout: Duration,
    state: Mutex<ActivityState>,
}

#[derive(Default)]
struct ActivityState {
    started_request_count: u64,
    open_requests: HashMap<u64, ReplyProgress>,
}

#[derive(Default)]
struct ReplyProgress {
    /// False until the handler has returned, and while its body has no data ready.
    is_body_ready: bool,
    /// Taken from the body and not yet written.
    unwritten_bytes: usize,
    /// Written since the previous check. `None` if the reply has not waited for the client all that time.
    progress_bytes: Option<usize>,
}

/// The request counts as open until this is dropped, which is when the last byte of its reply has been written.
pub(crate) struct OpenRequest {
    activity: Arc<ConnectionActivity>,
    id: u64,
    ends_lookup: bool,
}

impl ConnectionActivity {
    pub fn new(
        slot: Option<ConnectionSlot>,
        usage: Option<Arc<ConnectionUsage>>,
        follow_up_timeout: Duration,
    ) -> Arc<Self> {
        let activity = Self { slot, usage, follow_up_timeout, state: Mutex::default() };
        activity.mark_idle(false);
        Arc::new(activity)
    }

    pub fn start_request(self: &Arc<Self>, ends_lookup: bool) -> OpenRequest {
        let mut state = self.state.lock();
        if let Some(slot) = self.slot.as_ref().filter(|_| state.open_requests.is_empty()) {
            slot.mark_busy();
        }
        let id = state.started_request_count;
        state.started_request_count += 1;
        state.open_requests.insert(id, ReplyProgress::default());
        OpenRequest { activity: self.clone(), id, ends_lookup }
    }

    /// Returns after a whole `period` in which no request was open.
    pub async fn wait_until_idle(&self, period: Duration) {
        let get_idle_marker = || {
            let state = self.state.lock();
            state.open_requests.is_empty().then_some(state.started_request_count)
        };
        loop {
            let previous_marker = get_idle_marker();
            sleep(period).await;
            if previous_marker.is_some() && previous_marker == get_idle_marker() {
                return;
            }
        }
    }

    /// Returns after a whole `period` in which some reply waited for the client and made too little progress.
    pub async fn wait_until_stalled(&self, period: Duration) {
        loop {
            sleep(period).await;
            for reply in self.state.lock().open_requests.values_mut() {
                if reply.progress_bytes.is_some_and(|byte_count| byte_count < MIN_PROGRESS_BYTES) {
                    return;
                }
                reply.progress_bytes = reply.is_waiting_for_client().then_some(0);
            }
        }
    }

    fn mark_idle(&self, has_lookup_ended: bool) {
        if let Some(slot) = &self.slot {
            slot.mark_idle(Instant::now() + if has_lookup_ended { Duration::ZERO } else { self.follow_up_timeout });
        }
    }
}

impl ReplyProgress {
    fn is_waiting_for_client(&self) -> bool {
        self.is_body_ready || self.unwritten_bytes > 0
    }
}

impl OpenRequest {
    fn update_progress(&self, update: impl FnOnce(&mut ReplyProgress)) {
        let mut state = self.activity.state.lock();
        let reply = state.open_requests.get_mut(&self.id).expect("only dropping a request removes it");
        update(reply);
        reply.progress_bytes = reply.progress_bytes.filter(|_| reply.is_waiting_for_client());
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let mut state = self.activity.state.lock();
        state.open_requests.remove(&self.id);
        if state.open_requests.is_empty() {
            self.activity.mark_idle(self.ends_lookup);
        }
    }
}

/// A reply's body that reports to its request how much of it has been written.
pub(crate) struct TrackedBody {
    body: Body,
    request: Option<Arc<OpenRequest>>,
}

/// hyper advances this as the client's HTTP/2 and TCP windows allow.
pub(crate) struct TrackedChunk {
    data: Bytes,
    request: Option<Arc<OpenRequest>>,
}

impl TrackedBody {
    /// `request` is `None` for a trusted client.
    pub fn new(body: Body, request: Option<OpenRequest>) -> Self {
        if let Some(request) = &request {
            request.update_progress(|reply| reply.is_body_ready = true);
        }
        Self { body, request: request.map(Arc::new) }
    }
}

impl HttpBody for TrackedBody {
    type Data = TrackedChunk;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<TrackedChunk>, axum::Error>>> {
        let poll = Pin::new(&mut self.body).poll_frame(context);
        if let Some(request) = &self.request {
            request.update_progress(|reply| {
                reply.is_body_ready = poll.is_ready();
                if let Poll::Ready(Some(Ok(frame))) = &poll {
                    reply.unwritten_bytes += frame.data_ref().map_or(0, Bytes::len);
                }
            });
        }
        poll.map_ok(|frame| frame.map_data(|data| TrackedChunk { data, request: self.request.clone() }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Buf for TrackedChunk {
    fn remaining(&self) -> usize {
        self.data.len()
    }

    fn chunk(&self) -> &[u8] {
        &self.data
    }

    fn advance(&mut self, byte_count: usize) {
        self.data.advance(byte_count);
        if let Some(request) = &self.request {
            request.activity.usage.iter().for_each(|usage| usage.record_transfer(byte_count));
            request.update_progress(|reply| {
                reply.unwritten_bytes -= byte_count;
                reply.progress_bytes = reply.progress_bytes.map(|previous| previous + byte_count);
            });
        }
    }
}
