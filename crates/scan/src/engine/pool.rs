//! Runs the stripes' steps on a pool of threads.
//!
//! Cores differ in speed, for example when one shares its execution units or handles the network. A query needs
//! every stripe, so stripes rotate between the threads after each step, and all advance at the mean speed.

use std::collections::VecDeque;

use parking_lot::{Condvar, Mutex, MutexGuard};
use tpir_kernel::Scratch;

use super::checked::CheckFailure;
use super::stripe::{Command, Stripe};

#[derive(Default)]
struct PoolState {
    /// The commands that each stripe has not executed. Empty once the pool is closed.
    inboxes: Vec<Vec<Command>>,
    /// Stripes with their indices. A stripe that a thread is running is in neither list.
    runnable: VecDeque<(usize, Stripe)>,
    idle: VecDeque<(usize, Stripe)>,
}

pub(super) struct Pool {
    state: Mutex<PoolState>,
    state_changed: Condvar,
}

impl Pool {
    pub fn new(stripes: Vec<Stripe>) -> Self {
        let inboxes = vec![Vec::new(); stripes.len()];
        let state = PoolState { inboxes, runnable: VecDeque::new(), idle: stripes.into_iter().enumerate().collect() };
        Self { state: Mutex::new(state), state_changed: Condvar::new() }
    }

    /// Queues `command` for every stripe. A closed pool drops it.
    pub fn broadcast_command(&self, command: &Command) {
        let PoolState { inboxes, runnable, idle } = &mut *self.state.lock();
        inboxes.iter_mut().for_each(|inbox| inbox.push(command.clone()));
        if !idle.is_empty() {
            runnable.append(idle);
            self.state_changed.notify_all();
        }
    }

    /// Frees the matrix, drops the queries in progress unanswered, and makes the threads return.
    pub fn close(&self) {
        let _dropped_after_unlock = std::mem::take(&mut *self.state.lock());
        self.state_changed.notify_all();
    }

    pub fn run_thread(&self) -> Result<(), CheckFailure> {
        let mut scratch = Scratch::default();
        let mut state = self.state.lock();
        while !state.inboxes.is_empty() {
            let Some((index, mut stripe)) = state.runnable.pop_front() else {
                self.state_changed.wait(&mut state);
                continue;
            };
            let commands = std::mem::take(&mut state.inboxes[index]);
            MutexGuard::unlocked(&mut state, || stripe.advance_scan(commands, &mut scratch))?;
            match state.inboxes.get(index) {
                Some(inbox) if inbox.is_empty() && stripe.is_idle() => state.idle.push_back((index, stripe)),
                Some(_) => state.runnable.push_back((index, stripe)),
                None => {}
            }
        }
        Ok(())
    }
}
