//! Key-dependent work, kept off the threads that serve connections and under a hard deadline.

use std::thread;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::task::{JoinError, JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep};

/// The deadline allows for this many preemptions of the work.
const PREEMPTION_COUNT: u32 = 4;
/// Bounds the effect of a suspended process on the deadline.
const MAX_PREEMPTION_DURATION: Duration = Duration::from_millis(250);
/// The least time for which a process is assumed to run between two suspensions.
const MIN_RUN_DURATION: Duration = Duration::from_millis(2);
const MAX_STALL_ALLOWANCE: Duration = Duration::from_secs(1);

/// Returns the time in which a process that is repeatedly suspended for `stall_duration` runs for `timeout`.
pub(super) fn extend_timeout(timeout: Duration, stall_duration: Duration) -> Duration {
    timeout + stall_duration.mul_f64(timeout.div_duration_f64(MIN_RUN_DURATION)).min(MAX_STALL_ALLOWANCE)
}

/// Runs `prepare`, which must not depend on a key, and then `work` on a new thread. Returns `None` if `work` is late, or
/// if no thread can start.
///
/// It returns after `timeout`, however long `work` takes. The wait grows only with what precedes `work`: a slow start,
/// and competition for the core. The end of `work` wakes no task, so nothing on the caller's thread depends on it.
pub(super) async fn run_before_deadline<P, T: Send + 'static>(
    timeout: Duration,
    prepare: impl FnOnce() -> P + Send + 'static,
    work: impl FnOnce(P) -> T + Send + 'static,
) -> Option<T> {
    let (start_sender, mut start_receiver) = oneshot::channel();
    let (output_sender, mut output_receiver) = oneshot::channel();
    let task = spawn_on_new_thread(move || {
        let prepared = prepare();
        // On a contended core this takes as long as a preemption would, and `work` then has a new time slice.
        let yielded_at = Instant::now();
        thread::yield_now();
        _ = start_sender.send(yielded_at.elapsed());
        _ = output_sender.send(work(prepared));
    });
    // Timers round up to whole milliseconds, so two exact halves of an odd timeout would exceed it.
    let check_interval = Duration::from_millis(timeout.as_millis() as u64 / 2);
    // Awaiting the receiver would let this thread preempt the work as it begins.
    let preemption_duration = loop {
        sleep(check_interval).await;
        match start_receiver.try_recv() {
            Err(TryRecvError::Empty) => {}
            result => break result.unwrap_or_default(),
        }
    };
    sleep(timeout - check_interval + PREEMPTION_COUNT * preemption_duration.min(MAX_PREEMPTION_DURATION)).await;
    // The thread's exit and its join each wait for a core, so they must not count against the deadline.
    let output = output_receiver.try_recv();
    if matches!(output, Err(TryRecvError::Closed)) {
        // Resumes the panic, if there was one.
        join_task(task).await;
    }
    output.ok()
}

/// Runs `job` on a thread that ends with it. The output is `None` if that thread cannot start.
///
/// A scheduler delays a thread by the CPU time that it has recently used. A reused thread would thus carry the duration
/// of `job` into a floor update, a name resolution or the next deadline, for which requests and closes wait. The thread
/// of the blocking pool only sleeps meanwhile, and limits the number of new threads.
fn spawn_on_new_thread<T: Send + 'static>(job: impl FnOnce() -> T + Send + 'static) -> JoinHandle<Option<T>> {
    spawn_blocking(move || {
        // As on the blocking pool, `job` uses the runtime's clock.
        let runtime = Handle::current();
        let run_job = move || {
            let _context = runtime.enter();
            job()
        };
        let worker = thread::Builder::new().name("tpir-decoder".into()).spawn(run_job).ok()?;
        Some(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
    })
}

/// Runs `work` on the blocking pool, and returns its output after `min_duration` or, if it is late, when it ends.
pub(super) async fn run_with_margin<T: Send + 'static>(
    min_duration: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    let task = spawn_blocking(work);
    sleep(min_duration).await;
    join_task(task).await
}

pub(super) async fn join_task<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops this future next.
        Err(Err(_)) => std::future::pending().await,
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::sync::mpsc;

    use tokio::time::advance;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(20);

    #[tokio::test(start_paused = true)]
    async fn work_that_is_in_time_returns_at_the_deadline() {
        for timeout in [TIMEOUT, Duration::from_millis(25)] {
            let started_at = Instant::now();
            assert_eq!(run_before_deadline(timeout, || 1, |value| value + 1).await, Some(2));
            assert_eq!(started_at.elapsed(), timeout);
        }
    }

    #[test]
    fn a_thread_that_has_done_key_dependent_work_does_nothing_else() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.max_blocking_threads(1).enable_time().start_paused(true).build().unwrap().block_on(async {
            let get_thread_id = || thread::current().id();
            let run_work = || run_before_deadline(TIMEOUT, get_thread_id, move |_| get_thread_id());
            let thread_ids = [run_work().await, run_work().await, spawn_blocking(get_thread_id).await.ok()];
            let thread_ids = std::collections::HashSet::<_>::from_iter(thread_ids.map(Option::unwrap));
            assert_eq!(thread_ids.len(), 3);
        });
    }

    #[tokio::test]
    async fn a_thread_that_exits_late_does_not_make_its_output_late() {
        struct ExitBlocker(std::sync::mpsc::Receiver<()>);
        impl Drop for ExitBlocker {
            fn drop(&mut self) {
                _ = self.0.recv();
            }
        }
        thread_local!(static EXIT_BLOCKER: std::cell::Cell<Option<ExitBlocker>> = const { std::cell::Cell::new(None) });
        let (_sender, receiver) = std::sync::mpsc::channel();
        let work = |()| EXIT_BLOCKER.set(Some(ExitBlocker(receiver)));
        assert_eq!(run_before_deadline(Duration::from_secs(2), || (), work).await, Some(()));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_preparation_postpones_the_deadline_and_slow_work_does_not() {
        let ((prepare_sender, prepare_receiver), (work_sender, work_receiver)) =
            (mpsc::channel::<()>(), mpsc::channel::<()>());
        let (begin_sender, begin_receiver) = mpsc::channel();
        let work = move |_| (begin_sender.send(()), work_receiver.recv());
        let mut deadline = pin!(run_before_deadline(TIMEOUT, move || prepare_receiver.recv(), work));
        for _ in 0..5 {
            assert!(futures::poll!(&mut deadline).is_pending());
            advance(TIMEOUT / 2).await;
        }
        drop(prepare_sender);
        begin_receiver.recv().unwrap();
        assert!(futures::poll!(&mut deadline).is_pending());
        advance(TIMEOUT / 2).await;
        assert!(matches!(futures::poll!(&mut deadline), std::task::Poll::Ready(None)));
        drop(work_sender);
    }
}
