//! Runs the stripes' steps on a pool of threads.
//!
//! Cores differ in speed, for example when one shares its execution units or handles the network. A query needs
//! every stripe, so stripes rotate between the threads after each step, and all advance at the mean speed.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::time::{ClockId, clock_gettime};
use tokio_util::sync::CancellationToken;
use tpir_kernel::Scratch;

use crate::pacer::{Pacer, Schedule, StepUsage};
use crate::stripe::{Command, Stripe};

/// Identifies a matrix in its pool. Keys are never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MatrixKey(u64);

struct Task {
    key: MatrixKey,
    stripe_index: usize,
    stripe: Stripe,
}

struct MatrixState {
    /// The commands that each stripe has not executed.
    inboxes: Vec<Vec<Command>>,
    idle_tasks: VecDeque<Task>,
    failure_token: CancellationToken,
}

struct PoolState {
    matrices: BTreeMap<MatrixKey, MatrixState>,
    created_matrix_count: u64,
    /// A task that a thread is running is neither here nor among its matrix's idle tasks.
    runnable_tasks: VecDeque<Task>,
    schedule: Schedule,
    /// The process's CPU time when the last step ended.
    charged_cpu_time: Duration,
    is_closed: bool,
}

impl PoolState {
    fn new(is_closed: bool) -> Self {
        Self {
            matrices: BTreeMap::new(),
            created_matrix_count: 0,
            runnable_tasks: VecDeque::new(),
            schedule: Schedule::unlimited(Instant::now()),
            charged_cpu_time: Duration::ZERO,
            is_closed,
        }
    }
}

pub(crate) struct Pool {
    state: Mutex<PoolState>,
    state_changed: Condvar,
    pacer: Option<Pacer>,
}

impl Pool {
    pub fn new(pacer: Option<Pacer>) -> Self {
        Self { state: Mutex::new(PoolState::new(false)), state_changed: Condvar::new(), pacer }
    }

    /// If one of `stripes` fails a check, the pool removes the matrix and cancels `failure_token`.
    pub fn add_matrix(&self, stripes: Vec<Stripe>, failure_token: CancellationToken) -> MatrixKey {
        let mut state = self.state.lock();
        state.created_matrix_count += 1;
        let (key, inboxes) = (MatrixKey(state.created_matrix_count), vec![Vec::new(); stripes.len()]);
        let tasks = stripes.into_iter().enumerate().map(|(stripe_index, stripe)| Task { key, stripe_index, stripe });
        state.matrices.insert(key, MatrixState { inboxes, idle_tasks: tasks.collect(), failure_token });
        key
    }

    /// Frees a matrix and drops its queries unanswered. Returns its failure token, unless it was already removed.
    pub fn remove_matrix(&self, key: MatrixKey) -> Option<CancellationToken> {
        let mut state = self.state.lock();
        let mut matrix = state.matrices.remove(&key)?;
        let (removed_tasks, tasks) = state.runnable_tasks.drain(..).partition(|task| task.key == key);
        state.runnable_tasks = tasks;
        matrix.idle_tasks.extend::<VecDeque<_>>(removed_tasks);
        drop(state);
        // Unmapping the bands takes long, and the caller may be an I/O thread. A failed spawn frees them here.
        let _ = std::thread::Builder::new().name("scan-free".into()).spawn(move || drop(matrix.idle_tasks));
        Some(matrix.failure_token)
    }

    /// Queues `command` for every stripe of a matrix. A removed matrix drops it.
    pub fn broadcast_command(&self, key: MatrixKey, command: &Command) {
        let PoolState { matrices, runnable_tasks, .. } = &mut *self.state.lock();
        let Some(matrix) = matrices.get_mut(&key) else { return };
        matrix.inboxes.iter_mut().for_each(|inbox| inbox.push(command.clone()));
        if !matrix.idle_tasks.is_empty() {
            runnable_tasks.append(&mut matrix.idle_tasks);
            self.state_changed.notify_all();
        }
    }

    /// Removes every matrix, and makes the threads return.
    pub fn close(&self) {
        let _dropped_after_unlock = std::mem::replace(&mut *self.state.lock(), PoolState::new(true));
        self.state_changed.notify_all();
    }

    pub fn run_thread(&self, thread_index: u32) {
        let mut scratch = Scratch::default();
        let mut state = self.state.lock();
        while !state.is_closed {
            let next_step_at = state.schedule.next_step_at;
            if state.runnable_tasks.is_empty() || thread_index >= state.schedule.thread_count {
                self.state_changed.wait(&mut state);
            } else if Instant::now() < next_step_at {
                self.state_changed.wait_until(&mut state, next_step_at);
            } else {
                self.run_next_task(&mut state, &mut scratch);
                // The permitted threads may have found the queue empty while this one held the task.
                if thread_index >= state.schedule.thread_count {
                    self.state_changed.notify_all();
                }
            }
        }
    }

    fn run_next_task(&self, state: &mut MutexGuard<PoolState>, scratch: &mut Scratch) {
        let started_at = Instant::now();
        let mut task = state.runnable_tasks.pop_front().expect("the queue is not empty");
        let inboxes = &mut state.matrices.get_mut(&task.key).expect("a removed matrix has no runnable task").inboxes;
        let (commands, stripe_count) = (std::mem::take(&mut inboxes[task.stripe_index]), inboxes.len());
        let Ok(row_fraction) = MutexGuard::unlocked(state, || task.stripe.advance_scan(commands, scratch)) else {
            return MutexGuard::unlocked(state, || self.fail_matrix(task));
        };
        if let Some(pacer) = self.pacer {
            let process_cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive");
            let previous_cpu_time = std::mem::replace(&mut state.charged_cpu_time, process_cpu_time);
            let step = StepUsage {
                duration: started_at.elapsed(),
                cpu_time: process_cpu_time.saturating_sub(previous_cpu_time),
                pass_fraction: row_fraction / stripe_count as f64,
                query_count: task.stripe.get_query_count(),
            };
            let schedule = pacer.advance_schedule(state.schedule, step, Instant::now());
            if std::mem::replace(&mut state.schedule, schedule).thread_count < schedule.thread_count {
                self.state_changed.notify_all();
            }
        }
        match state.matrices.get_mut(&task.key) {
            Some(matrix) if matrix.inboxes[task.stripe_index].is_empty() && task.stripe.is_idle() => {
                matrix.idle_tasks.push_back(task);
            }
            Some(_) => state.runnable_tasks.push_back(task),
            None => MutexGuard::unlocked(state, || drop(task)),
        }
    }

    fn fail_matrix(&self, task: Task) {
        tracing::error!("known-answer check failed; withholding the batch");
        if let Some(failure_token) = self.remove_matrix(task.key) {
            failure_token.cancel();
        }
    }
}
