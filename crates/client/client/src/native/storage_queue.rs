//! A client's blocking file operations, one at a time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// Bounds the wait for a slow disk, or for a stopped process that holds a lock.
const JOB_TIMEOUT: Duration = Duration::from_secs(30);

/// Limits its jobs to one blocking thread, however many wait. Clones share the queue.
#[derive(Clone, Default)]
pub(super) struct StorageQueue(Arc<Mutex<()>>);

impl StorageQueue {
    /// The job waits in a task of its own: the mutex is fair, so a future that its owner has stopped polling would
    /// block all others.
    pub(super) async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        let mutex = self.0.clone();
        let run_in_turn = async move {
            let guard = mutex.lock_owned().await;
            spawn_blocking(move || (job(), guard).0).await
        };
        let result = tokio::spawn(timeout(JOB_TIMEOUT, run_in_turn)).await?;
        Ok(result.map_err(|_| io::Error::other(format!("the update timed out after {JOB_TIMEOUT:?}")))??)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn future_that_is_no_longer_polled_blocks_no_other_job() {
        let (queue, (sender, receiver)) = (StorageQueue::default(), mpsc::channel::<()>());
        let (mut running, mut queued) = (pin!(queue.run_job(move || receiver.recv())), pin!(queue.run_job(|| 1)));
        assert!(futures::poll!(&mut running).is_pending() && futures::poll!(&mut queued).is_pending());
        drop(sender);
        assert_eq!(queue.run_job(|| 2).await.unwrap(), 2);
    }
}
