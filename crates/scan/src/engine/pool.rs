//! Runs the stripes' steps on a pool of threads.
//!
//! Cores differ in speed, for example when one shares its execution units or handles the network. A query needs
//! every stripe, so stripes rotate between the threads after each step, and all advance at the mean speed.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::time::ClockId;
use tpir_kernel::Scratch;

use super::known_answer::CheckFailure;
use super::pacer::{Pacer, Schedule, StepUsage};
use super::stripe::{Command, Stripe};
use crate::lease::read_clock;

struct PoolState {
    /// The commands that each stripe has not executed. Empty once the pool is closed.
    inboxes: Vec<Vec<Command>>,
    /// Stripes with their indices. A stripe that a thread is running is in neither list.
    runnable: VecDeque<(usize, Stripe)>,
    idle: VecDeque<(usize, Stripe)>,
    schedule: Schedule,
    /// The process's CPU time when the last step ended.
    charged_cpu_time: Duration,
}

impl PoolState {
    fn new(stripes: Vec<Stripe>) -> Self {
        Self {
            inboxes: vec![Vec::new(); stripes.len()],
            runnable: VecDeque::new(),
            idle: stripes.into_iter().enumerate().collect(),
            schedule: Schedule::unlimited(Instant::now()),
            charged_cpu_time: Duration::ZERO,
        }
    }
}

pub(super) struct Pool {
    state: Mutex<PoolState>,
    state_changed: Condvar,
    pacer: Option<Pacer>,
}

impl Pool {
    pub fn new(stripes: Vec<Stripe>, pacer: Option<Pacer>) -> Self {
        Self { state: Mutex::new(PoolState::new(stripes)), state_changed: Condvar::new(), pacer }
    }

    /// Queues `command` for every stripe. A closed pool drops it.
    pub fn broadcast_command(&self, command: &Command) {
        let PoolState { inboxes, runnable, idle, .. } = &mut *self.state.lock();
        inboxes.iter_mut().for_each(|inbox| inbox.push(command.clone()));
        if !idle.is_empty() {
            runnable.append(idle);
            self.state_changed.notify_all();
        }
    }

    /// Frees the matrix, drops the queries in progress unanswered, and makes the threads return.
    pub fn close(&self) {
        let _dropped_after_unlock = std::mem::replace(&mut *self.state.lock(), PoolState::new(Vec::new()));
        self.state_changed.notify_all();
    }

    pub fn run_thread(&self, thread_index: u32) -> Result<(), CheckFailure> {
        let mut scratch = Scratch::default();
        let mut state = self.state.lock();
        while !state.inboxes.is_empty() {
            if state.runnable.is_empty() || thread_index >= state.schedule.thread_count {
                self.state_changed.wait(&mut state);
                continue;
            }
            let (started_at, next_step_at) = (Instant::now(), state.schedule.next_step_at);
            if started_at < next_step_at {
                self.state_changed.wait_until(&mut state, next_step_at);
                continue;
            }
            let (index, mut stripe) = state.runnable.pop_front().expect("the queue is not empty");
            let (commands, stripe_count) = (std::mem::take(&mut state.inboxes[index]), state.inboxes.len());
            let row_fraction = MutexGuard::unlocked(&mut state, || stripe.advance_scan(commands, &mut scratch))?;
            if let Some(pacer) = self.pacer {
                let process_cpu_time = read_clock(ClockId::ProcessCPUTime);
                let step = StepUsage {
                    duration: started_at.elapsed(),
                    cpu_time: process_cpu_time
                        .saturating_sub(std::mem::replace(&mut state.charged_cpu_time, process_cpu_time)),
                    pass_fraction: row_fraction / stripe_count as f64,
                    query_count: stripe.get_query_count(),
                };
                let schedule = pacer.advance_schedule(state.schedule, step, Instant::now());
                if std::mem::replace(&mut state.schedule, schedule).thread_count < schedule.thread_count {
                    self.state_changed.notify_all();
                }
            }
            match state.inboxes.get(index) {
                Some(inbox) if inbox.is_empty() && stripe.is_idle() => state.idle.push_back((index, stripe)),
                Some(_) => state.runnable.push_back((index, stripe)),
                None => {}
            }
            // The permitted threads may have found the queue empty while this one held the stripe.
            if thread_index >= state.schedule.thread_count {
                self.state_changed.notify_all();
            }
        }
        Ok(())
    }
}
