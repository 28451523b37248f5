use std::collections::HashSet;
use std::pin::pin;
use std::sync::mpsc;
use std::task::Poll;

use futures::future::join_all;
use futures::poll;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, advance};

use super::*;

const TIMEOUT: Duration = Duration::from_millis(20);
const BUDGET: Budget = Budget { timeout: TIMEOUT, work_duration: Duration::from_micros(250) };

/// Returns a runtime with a paused clock and one blocking thread.
fn create_runtime() -> Runtime {
    Builder::new_current_thread().max_blocking_threads(1).enable_time().start_paused(true).build().unwrap()
}

/// Occupies the runtime's blocking thread, so that no decoder thread starts until the returned value is dropped.
fn block_thread_starts() -> mpsc::Sender<()> {
    let (sender, receiver) = mpsc::channel();
    spawn_blocking(move || receiver.recv());
    sender
}

#[tokio::test(start_paused = true)]
async fn work_that_is_in_time_returns_at_the_deadline() {
    for timeout in [TIMEOUT, Duration::from_millis(25)] {
        let (started_at, budget) = (Instant::now(), Budget { timeout, ..BUDGET });
        assert_eq!(Decoder::default().run_before_deadline(budget, || 1, |value| value + 1).await.ok(), Some(2));
        assert_eq!(started_at.elapsed(), timeout);
    }
}

#[test]
fn a_thread_that_has_done_key_dependent_work_does_nothing_else() {
    create_runtime().block_on(async {
        let (decoder, get_thread_id) = (Decoder::default(), || thread::current().id());
        let run_work = || decoder.run_before_deadline(BUDGET, get_thread_id, move |_| get_thread_id());
        let thread_ids = [run_work().await.ok(), run_work().await.ok(), spawn_blocking(get_thread_id).await.ok()];
        assert_eq!(HashSet::<_>::from_iter(thread_ids.map(Option::unwrap)).len(), 3);
    });
}

#[test]
fn a_backlog_of_jobs_shares_a_few_threads() {
    create_runtime().block_on(async {
        let (decoder, blocker) = (Decoder::default(), block_thread_starts());
        let run_job = |_| decoder.run_before_deadline(BUDGET, || (), |()| thread::current().id());
        let mut jobs = Vec::from_iter((0..2500).map(run_job).map(Box::pin));
        for job in &mut jobs {
            assert!(poll!(tokio::task::unconstrained(job)).is_pending());
        }
        drop(blocker);
        assert_eq!(
            HashSet::<_>::from_iter(join_all(jobs).await.into_iter().map(|output| output.ok().unwrap())).len(),
            3
        );
    });
}

#[test]
fn deadlines_of_a_batch_follow_the_budgets_and_not_the_work_of_earlier_jobs() {
    for is_first_work_blocked in [false, true] {
        create_runtime().block_on(async {
            let (decoder, blocker) = (Decoder::default(), block_thread_starts());
            let ((begin_sender, begin_receiver), (work_sender, work_receiver)) =
                (mpsc::channel(), mpsc::channel::<()>());
            let budget = Budget { timeout: TIMEOUT, work_duration: Duration::from_millis(5) };
            let first_work = move |()| _ = (begin_sender.send(()), is_first_work_blocked.then(|| work_receiver.recv()));
            let mut first = pin!(decoder.run_before_deadline(budget, || (), first_work));
            let mut second = pin!(decoder.run_before_deadline(budget, || (), |()| ()));
            assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
            drop(blocker);
            begin_receiver.recv().unwrap();
            let mut elapsed_ms = 0;
            while poll!(&mut second).is_pending() {
                advance(Duration::from_millis(1)).await;
                elapsed_ms += 1;
            }
            assert_eq!(elapsed_ms, 25);
            drop(work_sender);
        });
    }
}

#[tokio::test(start_paused = true)]
async fn late_work_does_not_delay_the_next_batch() {
    let ((begin_sender, begin_receiver), (work_sender, work_receiver)) = (mpsc::channel(), mpsc::channel::<()>());
    let (decoder, next_begin_sender) = (Decoder::default(), begin_sender.clone());
    let mut late =
        pin!(decoder.run_before_deadline(BUDGET, || (), move |()| (begin_sender.send(()), work_receiver.recv())));
    assert!(poll!(&mut late).is_pending());
    begin_receiver.recv().unwrap();
    let mut next = pin!(decoder.run_before_deadline(BUDGET, || (), move |()| next_begin_sender.send(())));
    assert!(poll!(&mut next).is_pending());
    begin_receiver.recv_timeout(Duration::from_secs(60)).unwrap();
    drop(work_sender);
}

#[tokio::test(start_paused = true)]
async fn a_panic_reaches_only_the_caller_of_its_job() {
    let decoder = Decoder::default();
    let spawn_job = |has_panic: bool| {
        let decoder = decoder.clone();
        tokio::spawn(async move { decoder.run_before_deadline(BUDGET, || (), move |()| assert!(!has_panic)).await })
    };
    let (first, second) = tokio::join!(spawn_job(true), spawn_job(false));
    assert!(first.is_err_and(|error| error.is_panic()));
    assert_eq!(second.unwrap().ok(), Some(()));
}

#[tokio::test]
async fn a_thread_that_exits_late_does_not_make_its_output_late() {
    struct ExitBlocker(mpsc::Receiver<()>);
    impl Drop for ExitBlocker {
        fn drop(&mut self) {
            _ = self.0.recv();
        }
    }
    thread_local!(static EXIT_BLOCKER: std::cell::Cell<Option<ExitBlocker>> = const { std::cell::Cell::new(None) });
    let (_sender, receiver) = mpsc::channel();
    let work = |()| EXIT_BLOCKER.set(Some(ExitBlocker(receiver)));
    let budget = Budget { timeout: Duration::from_secs(2), ..BUDGET };
    assert_eq!(Decoder::default().run_before_deadline(budget, || (), work).await.ok(), Some(()));
}

#[tokio::test(start_paused = true)]
async fn slow_preparation_postpones_the_deadline_and_slow_work_does_not() {
    let ((prepare_sender, prepare_receiver), (work_sender, work_receiver)) =
        (mpsc::channel::<()>(), mpsc::channel::<()>());
    let ((begin_sender, begin_receiver), decoder) = (mpsc::channel(), Decoder::default());
    let work = move |_| (begin_sender.send(()), work_receiver.recv());
    let mut deadline = pin!(decoder.run_before_deadline(BUDGET, move || prepare_receiver.recv(), work));
    for _ in 0..5 {
        assert!(poll!(&mut deadline).is_pending());
        advance(TIMEOUT / 2).await;
    }
    drop(prepare_sender);
    begin_receiver.recv().unwrap();
    assert!(poll!(&mut deadline).is_pending());
    advance(TIMEOUT / 2).await;
    assert!(matches!(poll!(&mut deadline), Poll::Ready(Err(_))));
    drop(work_sender);
}
