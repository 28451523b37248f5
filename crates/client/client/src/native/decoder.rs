//! The threads that run key-dependent work under a hard deadline.
//!
//! A scheduler delays a thread by the CPU time that it has recently used. A reused thread would thus carry the duration of
//! its work into a floor update, a name resolution or the next deadline, for which requests and closes wait. Each thread
//! therefore runs one batch of jobs and ends. A process can start only a few thousand threads a second, so one thread
//! starts at a time, and takes the jobs that have arrived meanwhile. No decision here reads whether any work has ended.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// The deadline allows for this many preemptions of the work.
const PREEMPTION_COUNT: u32 = 4;
/// Bounds the effect of a suspended process on the deadline.
const MAX_PREEMPTION_DURATION: Duration = Duration::from_millis(250);
/// The least time between the starts of two threads.
const START_INTERVAL: Duration = Duration::from_millis(2);
/// A batch takes no further job once the sum of its [`Budget::work_duration`]s has reached this.
const MAX_BATCH_DURATION: Duration = Duration::from_millis(250);

/// The time limits of one job. Neither may depend on a key.
#[derive(Clone, Copy)]
pub(super) struct Budget {
    /// The time from the submission to the deadline, if the job is the first of a batch that starts at once.
    pub timeout: Duration,
    /// The longest expected duration of the work without a preemption. It extends the deadlines of the batch's later jobs.
    pub work_duration: Duration,
}

/// Clones share one queue of jobs.
#[derive(Clone, Default)]
pub(super) struct Decoder(Arc<Mutex<DecoderState>>);

#[derive(Default)]
struct DecoderState {
    jobs: VecDeque<Job>,
    /// Alive from the request for a thread until that thread takes its batch, or until the request's runtime drops it.
    starting_thread: Weak<()>,
    last_started_at: Option<Instant>,
}

type Work = Box<dyn FnOnce()>;

struct Job {
    work_duration: Duration,
    /// Receives the extension of the deadline, before any work of the batch begins.
    start_sender: oneshot::Sender<Duration>,
    prepare: Box<dyn FnOnce() -> Work + Send>,
}

/// The output of work that has missed its deadline.
pub(super) struct PendingOutput<T>(oneshot::Receiver<thread::Result<T>>);

impl<T> PendingOutput<T> {
    /// Returns `None` if no thread could start. The time of the return depends on the work.
    pub(super) async fn wait_for_output(self) -> Option<T> {
        Some(self.0.await.ok()?.unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

impl Decoder {
    /// Runs `prepare`, which must not depend on a key, and then `work` on a new thread. Fails if `work` is late, or if no
    /// thread can start.
    ///
    /// It returns after `budget.timeout`, however long `work` takes. The wait grows only with what precedes all work of
    /// the batch: a slow start, competition for the core, and the budgets of the jobs ahead. The end of `work` wakes no
    /// task, so nothing on the caller's thread depends on it.
    pub(super) async fn run_before_deadline<P: 'static, T: Send + 'static>(
        &self,
        Budget { timeout, work_duration }: Budget,
        prepare: impl FnOnce() -> P + Send + 'static,
        work: impl FnOnce(P) -> T + Send + 'static,
    ) -> Result<T, PendingOutput<T>> {
        let (start_sender, mut start_receiver) = oneshot::channel();
        let (output_sender, mut output_receiver) = oneshot::channel();
        let prepare = Box::new(move || -> Work {
            let prepared = catch_unwind(AssertUnwindSafe(prepare));
            Box::new(move || {
                _ = output_sender.send(prepared.and_then(|value| catch_unwind(AssertUnwindSafe(|| work(value)))));
            })
        });
        self.0.lock().jobs.push_back(Job { work_duration, start_sender, prepare });
        // Timers round up to whole milliseconds, so two exact halves of an odd timeout would exceed it.
        let check_interval = truncate_to_milliseconds(timeout / 2);
        // Awaiting the receiver would let this thread preempt the work as it begins.
        let extension = loop {
            self.request_thread();
            sleep(check_interval).await;
            match start_receiver.try_recv() {
                Err(TryRecvError::Empty) => {}
                result => break result.unwrap_or_default(),
            }
        };
        sleep(timeout - check_interval + extension).await;
        match output_receiver.try_recv() {
            Ok(output) => Ok(output.unwrap_or_else(|panic| resume_unwind(panic))),
            Err(TryRecvError::Empty) => Err(PendingOutput(output_receiver)),
            // A receiver that has reported its closing must not be awaited.
            Err(TryRecvError::Closed) => Err(PendingOutput(oneshot::channel().1)),
        }
    }

    /// Starts a thread for the queued jobs, unless one is starting already.
    fn request_thread(&self) {
        let mut state = self.0.lock();
        if state.jobs.is_empty() || state.starting_thread.strong_count() > 0 {
            return;
        }
        let (decoder, start_token, last_started_at) = (self.clone(), Arc::new(()), state.last_started_at);
        state.starting_thread = Arc::downgrade(&start_token);
        drop(state);
        // The pool's thread keeps the cost of the start off the threads that serve connections, and then only sleeps.
        spawn_blocking(move || {
            thread::sleep(last_started_at.map_or(Duration::ZERO, |time| START_INTERVAL.saturating_sub(time.elapsed())));
            let runtime = Handle::current();
            let run_next_batch = || {
                // As on the blocking pool, the jobs use the runtime's clock.
                let _context = runtime.enter();
                run_batch(decoder.take_batch(start_token));
            };
            thread::scope(|scope| {
                if thread::Builder::new().name("tpir-decoder".into()).spawn_scoped(scope, run_next_batch).is_err() {
                    drop(decoder.take_batch(Arc::default()));
                }
            });
        });
    }

    /// Removes the oldest jobs from the queue, and allows the next thread to start.
    fn take_batch(&self, start_token: Arc<()>) -> Vec<Job> {
        let (mut state, mut batch, mut batch_duration) = (self.0.lock(), Vec::new(), Duration::ZERO);
        while let Some(job) = state.jobs.pop_front_if(|_| batch_duration < MAX_BATCH_DURATION) {
            batch_duration += job.work_duration;
            batch.push(job);
        }
        state.last_started_at = Some(Instant::now());
        drop(start_token);
        batch
    }
}

/// Fixes the deadline of every job of `batch`, and only then runs their work, the shortest budget first.
fn run_batch(mut batch: Vec<Job>) {
    batch.sort_by_key(|job| job.work_duration);
    let (starts, works): (Vec<_>, Vec<_>) =
        batch.into_iter().map(|job| ((job.start_sender, job.work_duration), (job.prepare)())).unzip();
    // On a contended core this takes as long as a preemption would, and the work then has a new time slice.
    let yielded_at = tokio::time::Instant::now();
    thread::yield_now();
    let mut extension = PREEMPTION_COUNT * yielded_at.elapsed().min(MAX_PREEMPTION_DURATION);
    for (start_sender, work_duration) in starts {
        _ = start_sender.send(truncate_to_milliseconds(extension));
        extension += work_duration;
    }
    works.into_iter().for_each(|work| work());
}

fn truncate_to_milliseconds(duration: Duration) -> Duration {
    Duration::from_millis(duration.as_millis() as u64)
}

#[cfg(test)]
mod tests;
