//! The requests that wait for a version.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tpir_protocol::edit::ErrorReply;

use super::request::{Request, RequestClass};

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

    pub fn count_requests(&self, class: RequestClass) -> usize {
        self.classes[class as usize].lock().len()
    }

    /// Also completes for a request that arrived since the previous call.
    pub async fn wait_for_arrival(&self) {
        self.arrival.notified().await;
    }
}
