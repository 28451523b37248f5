//! A client's blocking file operations, one at a time.

use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::transport::{Owner, get_current_owner};

/// Bounds the wait for a slow disk, or for a stopped process that holds a lock.
const JOB_TIMEOUT: Duration = Duration::from_secs(30);

/// Limits its jobs to one blocking thread for each process and runtime, however many wait. Clones share the queue.
///
/// A common mutex would stay locked in the child of a `fork`, or be granted to a task of a runtime that is idle.
#[derive(Clone, Default)]
pub(super) struct StorageQueue(Arc<parking_lot::Mutex<HashMap<Owner, Weak<Mutex<()>>>>>);

impl StorageQueue {
    fn get_mutex(&self) -> Arc<Mutex<()>> {
        let mut mutexes = self.0.lock();
        mutexes.retain(|_, mutex| mutex.strong_count() > 0);
        let entry = mutexes.entry(get_current_owner()).or_default();
        let mutex = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&mutex);
        mutex
    }

    /// The job waits in a task of its own: the mutex is fair, so a future that its owner has stopped polling would
    /// block all others.
    pub(super) async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        let mutex = self.get_mutex();
        let run_in_turn = async move {
            let guard = mutex.lock_owned().await;
            spawn_blocking(move || (job(), guard).0).await
        };
        let result = tokio::spawn(timeout(JOB_TIMEOUT, run_in_turn)).await?;
        Ok(result.map_err(|_| io::Error::other(format!("the update timed out after {JOB_TIMEOUT:?}")))??)
    }
}

/// A queue of equivalent jobs. Callers share one that has not started, so the disk's speed does not limit their rate.
#[derive(Clone)]
pub(super) struct CoalescingQueue<T> {
    queue: StorageQueue,
    /// Present until a job starts.
    queued_job: Arc<parking_lot::Mutex<Option<QueuedJob<T>>>>,
}

type Job<T> = BoxFuture<'static, Result<T, String>>;
type QueuedJob<T> = (Owner, WeakShared<Job<T>>);

impl<T: Clone + Send + Sync + 'static> CoalescingQueue<T> {
    pub(super) fn new() -> Self {
        Self { queue: StorageQueue::default(), queued_job: Arc::default() }
    }

    /// Yields the output of a job that starts after this call: `job`, or one that is already queued.
    pub(super) fn join_next_job(&self, job: impl FnOnce() -> T + Send + 'static) -> Shared<Job<T>> {
        let (mut queued_job, owner) = (self.queued_job.lock(), get_current_owner());
        let queued = queued_job.as_ref().filter(|(queued_owner, _)| *queued_owner == owner);
        if let Some(future) = queued.and_then(|(_, future)| future.upgrade()).filter(|future| future.peek().is_none()) {
            return future;
        }
        let (queue, slot) = (self.queue.clone(), self.queued_job.clone());
        let start_job = move || {
            *slot.lock() = None;
            job()
        };
        let future = async move { queue.run_job(start_job).await.map_err(|error| error.to_string()) }.boxed().shared();
        *queued_job = future.downgrade().map(|future| (owner, future));
        future
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::mpsc;

    use tokio::runtime::Builder;

    use super::*;

    #[tokio::test]
    async fn future_that_is_no_longer_polled_blocks_no_other_job() {
        let (queue, (sender, receiver)) = (StorageQueue::default(), mpsc::channel::<()>());
        let (mut running, mut queued) = (pin!(queue.run_job(move || receiver.recv())), pin!(queue.run_job(|| 1)));
        assert!(futures::poll!(&mut running).is_pending() && futures::poll!(&mut queued).is_pending());
        drop(sender);
        assert_eq!(queue.run_job(|| 2).await.unwrap(), 2);
    }

    #[test]
    fn job_of_an_idle_runtime_blocks_no_other_runtime() {
        let [idle_runtime, runtime] = [(); 2].map(|()| Builder::new_current_thread().enable_time().build().unwrap());
        let (queue, (sender, receiver)) = (StorageQueue::default(), mpsc::channel::<()>());
        idle_runtime.block_on(async {
            let jobs = futures::future::join(queue.run_job(move || receiver.recv()), queue.run_job(|| 1));
            assert!(timeout(Duration::from_millis(10), jobs).await.is_err());
        });
        drop(sender);
        assert_eq!(runtime.block_on(queue.run_job(|| 2)).unwrap(), 2);
    }
}
