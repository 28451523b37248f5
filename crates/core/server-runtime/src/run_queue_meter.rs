//! Measures how long a task that is ready waits for a busy I/O thread.

use std::task::Poll;
use std::time::{Duration, Instant};

use tokio::runtime::Handle;

/// Sleeps for `interval`, and returns how much longer the caller has waited for an I/O thread.
///
/// The result is weighted by the share of the time in which those threads had work. A thread that a busy host merely wakes
/// late has no backlog, so shedding would not help.
pub(crate) async fn measure_run_queue_delay(interval: Duration) -> Duration {
    let (started_at, initial_busy_time) = (Instant::now(), get_mean_busy_time());
    tokio::time::sleep(interval).await;
    // A timer, like `yield_now`, may put its task first in the queue. A task that wakes itself goes last.
    let mut is_queued = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut is_queued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
    let elapsed = started_at.elapsed();
    let busy_share = get_mean_busy_time().saturating_sub(initial_busy_time).div_duration_f64(elapsed).min(1.0);
    elapsed.saturating_sub(interval).mul_f64(busy_share)
}

/// Includes the time for which a thread with work was preempted.
fn get_mean_busy_time() -> Duration {
    let metrics = Handle::current().metrics();
    let total_time: Duration = (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index)).sum();
    total_time / metrics.num_workers() as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn delay_covers_the_tasks_that_are_ready() {
        let delay = tokio::spawn(async {
            (0..1000).for_each(|_| drop(tokio::spawn(async { std::thread::sleep(Duration::from_micros(500)) })));
            measure_run_queue_delay(Duration::from_millis(10)).await
        });
        assert!(delay.await.unwrap() > Duration::from_millis(250));
    }
}
