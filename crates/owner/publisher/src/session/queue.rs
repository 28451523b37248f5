//! The requests that wait for a version.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tpir_protocol::edit::ErrorReply;

use super::request::{Request, RequestClass};

/// See [`RequestQueue::has_deferring_load`].
const MIN_LOAD_PUT_COUNT: usize = 200;

/// The decision on a request. It holds only if `version` survives, so it is reported once `version` is acknowledged.
pub struct Outcome {
    pub version: u64,
    /// The indices of the operations that a revert skipped, or the rejection.
    pub result: Result<Vec<usize>, ErrorReply>,
}

pub struct QueuedRequest {
    pub request: Request,
    pub reply: oneshot::Sender<Outcome>,
}

/// Bounded by the API's limits on open requests: a request whose handler has ended is removed.
#[derive(Default)]
pub struct RequestQueue {
    classes: [Mutex<VecDeque<QueuedRequest>>; 2],
    arrival: Notify,
    import_step_count: AtomicU64,
    open_deferring_put_count: AtomicUsize,
}

/// Counts a request's puts that defer the index until it is dropped.
pub struct DeferringPutGuard<'a> {
    queue: &'a RequestQueue,
    put_count: usize,
}

impl Drop for DeferringPutGuard<'_> {
    fn drop(&mut self) {
        self.queue.open_deferring_put_count.fetch_sub(self.put_count, Ordering::Relaxed);
    }
}

impl RequestQueue {
    pub fn push_back(&self, request: Request) -> oneshot::Receiver<Outcome> {
        let (reply, receiver) = oneshot::channel();
        let mut queue = self.classes[request.get_class() as usize].lock();
        queue.retain(|queued| !queued.reply.is_closed());
        queue.push_back(QueuedRequest { request, reply });
        self.arrival.notify_one();
        receiver
    }

    /// Returns a request that needs another version, or that a version had no room for.
    pub fn push_front(&self, queued: QueuedRequest) {
        self.classes[queued.request.get_class() as usize].lock().push_front(queued);
    }

    pub fn pop_front(&self, class: RequestClass) -> Option<QueuedRequest> {
        let mut queue = self.classes[class as usize].lock();
        let queued = std::iter::from_fn(|| queue.pop_front()).find(|queued| !queued.reply.is_closed())?;
        let is_import_step = class == RequestClass::Bulk && queued.request.import_id.is_some();
        self.import_step_count.fetch_add(is_import_step.into(), Ordering::Relaxed);
        Some(queued)
    }

    /// Returns the queued retry of a request whose handler has ended, or else that request.
    ///
    /// A bulk request may time out while it is prepared. Its retry takes over that work, instead of timing out too.
    pub fn replace_with_retry(&self, original: QueuedRequest) -> QueuedRequest {
        let Some(record) = original.request.record.filter(|_| original.reply.is_closed()) else { return original };
        let mut queue = self.classes[original.request.get_class() as usize].lock();
        let index = queue.iter().position(|queued| queued.request.record == Some(record) && !queued.reply.is_closed());
        index.and_then(|index| queue.remove(index)).unwrap_or(original)
    }

    /// Rises whenever the leader takes a bulk request of an import or a revert.
    pub fn count_import_steps(&self) -> u64 {
        self.import_step_count.load(Ordering::Relaxed)
    }

    /// The handler of `request` holds the guard until it replies.
    pub fn track_deferring_puts(&self, request: &Request) -> DeferringPutGuard<'_> {
        let put_count = request.count_deferring_puts();
        self.open_deferring_put_count.fetch_add(put_count, Ordering::Relaxed);
        DeferringPutGuard { queue: self, put_count }
    }

    /// Returns whether a part of a large import that defers the index awaits its reply.
    pub fn has_deferring_load(&self) -> bool {
        self.open_deferring_put_count.load(Ordering::Relaxed) >= MIN_LOAD_PUT_COUNT
    }

    pub fn count_requests(&self, class: RequestClass) -> usize {
        self.classes[class as usize].lock().len()
    }

    /// Also completes for a request that arrived since the previous call.
    pub async fn wait_for_arrival(&self) {
        self.arrival.notified().await;
    }
}
