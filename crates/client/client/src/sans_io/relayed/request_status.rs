//! The state of a request to a relay, which its exchange shares with the operations that wait for it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::relays::FailureCause;

/// Clones refer to the same request.
#[derive(Clone)]
pub(super) struct RequestStatus {
    pub sent_at: Duration,
    pub upload_bytes: usize,
    state: Arc<Mutex<(Duration, RequestOutcome)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestOutcome {
    Pending,
    /// The request has a well-formed reply or status 429, or the client has cancelled it.
    Ended,
    Failed(FailureCause),
}

impl RequestStatus {
    pub fn new(upload_bytes: usize, now: Duration) -> Self {
        Self { sent_at: now, upload_bytes, state: Arc::new(Mutex::new((now, RequestOutcome::Pending))) }
    }

    /// Returns when bytes of this request's own reply last arrived, or `sent_at`.
    pub fn get_progress_time(&self) -> Duration {
        self.state.lock().0
    }

    pub fn get_outcome(&self) -> RequestOutcome {
        self.state.lock().1
    }

    pub fn is_pending(&self) -> bool {
        self.get_outcome() == RequestOutcome::Pending
    }

    pub fn record_progress(&self, outcome: RequestOutcome, now: Duration) {
        *self.state.lock() = (now, outcome);
    }
}
