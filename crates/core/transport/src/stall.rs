//! A timeout on a request's lack of progress, so that no transfer fails because of its size.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};

use crate::NetError;

/// When a part of the request's body was last passed to the socket. Clones share it.
#[derive(Clone)]
pub(crate) struct UploadProgress(Arc<Mutex<Instant>>);

/// Limits each wait for the next part of a reply. Time in which the caller does not read does not count.
pub(crate) struct ReplyTimer {
    timeout: Duration,
    wait: Option<Pin<Box<Sleep>>>,
}

impl UploadProgress {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Instant::now())))
    }

    pub fn record_progress(&self) {
        *self.0.lock() = Instant::now();
    }

    pub async fn wait_for_stall(&self, timeout: Duration) -> NetError {
        loop {
            let deadline = *self.0.lock() + timeout;
            if deadline <= Instant::now() {
                return NetError::Stalled { timeout };
            }
            tokio::time::sleep_until(deadline).await;
        }
    }
}

impl ReplyTimer {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, wait: None }
    }

    pub fn record_progress(&mut self) {
        self.wait = None;
    }

    pub fn poll_stall(&mut self, context: &mut Context) -> Poll<NetError> {
        let timeout = self.timeout;
        let wait = self.wait.get_or_insert_with(|| Box::pin(sleep(timeout)));
        wait.as_mut().poll(context).map(|()| NetError::Stalled { timeout })
    }
}
