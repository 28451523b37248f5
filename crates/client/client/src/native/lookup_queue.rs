//! The limit on a client's concurrent lookups.

use std::time::Duration;

use tokio::sync::{Mutex, Semaphore, SemaphorePermit};
use tokio::time::timeout;

pub(super) struct LookupQueue {
    permits: Semaphore,
    /// Held by the one late lookup that waits for `permits`.
    late_lock: Mutex<()>,
}

impl LookupQueue {
    pub(super) fn new(permit_count: usize) -> Self {
        Self { permits: Semaphore::new(permit_count.min(Semaphore::MAX_PERMITS)), late_lock: Mutex::new(()) }
    }

    /// Returns `None` after `duration`. Lookups are served in order of arrival, but those that have waited for half of
    /// `duration` rejoin the queue one at a time. Under overload, every lookup would otherwise start just before its deadline.
    pub(super) async fn acquire_permit(&self, duration: Duration) -> Option<SemaphorePermit<'_>> {
        let acquire_in_turn = async {
            if let Ok(permit) = timeout(duration / 2, self.permits.acquire()).await {
                return permit;
            }
            let _guard = self.late_lock.lock().await;
            self.permits.acquire().await
        };
        timeout(duration, acquire_in_turn).await.ok()?.ok()
    }
}
