//! Runs the stripes' steps on a pool of threads, earliest deadline first.
//!
//! Cores differ in speed, for example when one shares its execution units or handles the network. A query needs
//! every stripe, so stripes rotate between the threads after each step, and all advance at the mean speed.

use std::collections::BTreeMap;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use tokio_util::sync::CancellationToken;
use tpir_kernel::Scratch;

use crate::command::Command;
use crate::stripe::Stripe;

/// With fewer queries in progress the host is probably idle, so a stripe may run on a thread beyond the core count.
const MIN_LOADED_QUERY_COUNT: usize = 8;

/// Identifies a matrix in its pool. Keys are never reused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MatrixKey(u64);

/// A stripe with work: the time at which it may start, its matrix and its index.
type QueueKey = (Instant, MatrixKey, usize);

struct MatrixState {
    /// The commands that each stripe has not executed.
    inboxes: Vec<Vec<Command>>,
    /// The stripes that are neither queued nor running, by index.
    idle_stripes: BTreeMap<usize, Box<Stripe>>,
    failure_token: CancellationToken,
}

#[derive(Default)]
struct PoolState {
    matrices: BTreeMap<MatrixKey, MatrixState>,
    created_matrix_count: u64,
    queue: BTreeMap<QueueKey, Box<Stripe>>,
    running_count: usize,
    /// The time until which some thread sleeps. The other waiting threads sleep until they are notified.
    wake_at: Option<Instant>,
    is_closed: bool,
}

pub(crate) struct Pool {
    /// Not `parking_lot`'s, which hands the lock to a scan thread before that runs, and makes a waiting I/O thread give up
    /// its time slice. On a busy core, each query would then wait for the scan thread to be scheduled.
    state: Mutex<PoolState>,
    state_changed: Condvar,
    max_loaded_thread_count: usize,
    /// Half of the host's cores. More threads run only while passes would otherwise be long, because threads that
    /// outnumber the cores delay each other and the network stack. See `journal/national-peak.md`.
    preferred_thread_count: usize,
}

impl Pool {
    pub fn new(max_loaded_thread_count: usize) -> Self {
        let preferred_thread_count = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2);
        Self { state: Mutex::default(), state_changed: Condvar::new(), max_loaded_thread_count, preferred_thread_count }
    }

    /// If one of `stripes` fails a check, the pool removes the matrix and cancels `failure_token`.
    pub fn add_matrix(&self, stripes: Vec<Stripe>, failure_token: CancellationToken) -> MatrixKey {
        let mut state = self.lock_state();
        state.created_matrix_count += 1;
        let (key, inboxes) = (MatrixKey(state.created_matrix_count), vec![Vec::new(); stripes.len()]);
        let idle_stripes = stripes.into_iter().map(Box::new).enumerate().collect();
        state.matrices.insert(key, MatrixState { inboxes, idle_stripes, failure_token });
        key
    }

    /// Frees a matrix and drops its queries unanswered. Returns its failure token, unless it was already removed.
    pub fn remove_matrix(&self, key: MatrixKey) -> Option<CancellationToken> {
        let mut state = self.lock_state();
        let mut matrix = state.matrices.remove(&key)?;
        let queued_stripes = state.queue.extract_if(.., |queue_key, _| queue_key.1 == key);
        matrix.idle_stripes.extend(queued_stripes.map(|((.., index), stripe)| (index, stripe)));
        drop(state);
        // Unmapping the bands takes long, and the caller may be an I/O thread. A failed spawn frees them here.
        let _ = std::thread::Builder::new().name("scan-free".into()).spawn(move || drop(matrix.idle_stripes));
        Some(matrix.failure_token)
    }

    /// Queues `command` for every stripe of a matrix. A removed matrix drops it.
    pub fn broadcast_command(&self, key: MatrixKey, command: &Command) {
        let mut state = self.lock_state();
        let PoolState { matrices, queue, .. } = &mut *state;
        let Some(matrix) = matrices.get_mut(&key) else { return };
        matrix.inboxes.iter_mut().for_each(|inbox| inbox.push(command.clone()));
        if !matrix.idle_stripes.is_empty() {
            let (now, stripes) = (Instant::now(), std::mem::take(&mut matrix.idle_stripes));
            queue.extend(stripes.into_iter().map(|(index, stripe)| ((now.max(stripe.due_at()), key, index), stripe)));
            drop(state);
            self.state_changed.notify_one();
        }
    }

    /// Removes every matrix, and makes the threads return.
    pub fn close(&self) {
        let closed_state = PoolState { is_closed: true, ..PoolState::default() };
        let _dropped_after_unlock = std::mem::replace(&mut *self.lock_state(), closed_state);
        self.state_changed.notify_all();
    }

    pub fn run_thread(&self) {
        let mut scratch = Scratch::default();
        let mut state = self.lock_state();
        while !state.is_closed {
            let now = Instant::now();
            state = match self.find_next_stripe(&state) {
                Some(queue_key) if queue_key.0 <= now => self.run_step(state, queue_key, &mut scratch),
                Some((due_at, ..)) if state.wake_at.is_none_or(|wake_at| due_at < wake_at) => {
                    state.wake_at = Some(due_at);
                    (state, _) =
                        self.state_changed.wait_timeout(state, due_at - now).unwrap_or_else(PoisonError::into_inner);
                    state.wake_at.take_if(|wake_at| *wake_at == due_at);
                    state
                }
                _ => self.state_changed.wait(state).unwrap_or_else(PoisonError::into_inner),
            };
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn find_next_stripe(&self, state: &PoolState) -> Option<QueueKey> {
        let (&queue_key @ (_, key, index), stripe) = state.queue.first_key_value()?;
        let inboxes = &state.matrices[&key].inboxes;
        let query_count = stripe.get_query_count() + inboxes[index].len();
        let required_thread_count = (stripe.compute_thread_demand() * inboxes.len() as f64).ceil() as usize;
        let thread_limit = required_thread_count.max(self.preferred_thread_count).min(self.max_loaded_thread_count);
        (state.running_count < thread_limit || query_count < MIN_LOADED_QUERY_COUNT).then_some(queue_key)
    }

    fn run_step<'a>(
        &'a self,
        mut state: MutexGuard<'a, PoolState>,
        queue_key: QueueKey,
        scratch: &mut Scratch,
    ) -> MutexGuard<'a, PoolState> {
        let (ready_at, key, index) = queue_key;
        let mut stripe = state.queue.remove(&queue_key).expect("the key is from the queue");
        let matrix = state.matrices.get_mut(&key).expect("a removed matrix has no queued stripe");
        let commands = std::mem::take(&mut matrix.inboxes[index]);
        state.running_count += 1;
        if self
            .find_next_stripe(&state)
            .is_some_and(|(due_at, ..)| state.wake_at.is_none_or(|wake_at| due_at < wake_at))
        {
            self.state_changed.notify_one();
        }
        drop(state);
        let result = stripe.advance_scan(commands, ready_at, scratch);
        let mut state = self.lock_state();
        // Closing resets the count.
        state.running_count = state.running_count.saturating_sub(1);
        match state.matrices.get_mut(&key) {
            Some(_) if result.is_err() => {
                drop(state);
                self.fail_matrix(key, stripe);
                return self.lock_state();
            }
            Some(matrix) if matrix.inboxes[index].is_empty() && stripe.is_idle() => {
                _ = matrix.idle_stripes.insert(index, stripe)
            }
            Some(_) => _ = state.queue.insert((Instant::now().max(stripe.due_at()), key, index), stripe),
            None => {
                drop(state);
                drop(stripe);
                return self.lock_state();
            }
        }
        state
    }

    fn fail_matrix(&self, key: MatrixKey, _stripe: Box<Stripe>) {
        tracing::error!("known-answer check failed; withholding the batch");
        if let Some(failure_token) = self.remove_matrix(key) {
            failure_token.cancel();
        }
    }
}
