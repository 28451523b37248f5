//! Divides one matrix's commands into tasks, in order: passes, which may overlap, and changes, which use the device
//! alone.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::command::Command;
use crate::job::Job;
use crate::known_answer::CHECK_QUERY_COUNT;
use crate::query_cost::MEMORY_BOUND_BATCH_COST;

/// With the check masks, a full batch fills whole tiles. Larger batches gain little, and delay their first query.
const MAX_BATCH_COST: usize = 512 - CHECK_QUERY_COUNT;
/// Bounds the buffers of a pass if the rows are very wide.
const MAX_BATCH_ANSWER_BYTES: usize = 32 << 20;

pub(super) enum Task {
    Pass(Arc<[Arc<Job>]>),
    /// Loads and updates, and the version below which no later query is.
    Change(Vec<Command>, u64),
}

#[derive(Default)]
pub(super) struct CommandQueue {
    /// Holds no [`Command::Prune`] at its front.
    commands: VecDeque<Command>,
    /// Pruning waits for the next change or for idleness, because a change interrupts the passes.
    oldest_version: u64,
    pruned_version: u64,
    is_changing: bool,
    /// The passes whose product the device has not finished.
    product_count: usize,
}

impl CommandQueue {
    pub fn push_command(&mut self, command: Command) {
        self.commands.push_back(command);
        self.skip_prunes();
    }

    pub fn has_ready_task(&self) -> bool {
        !self.is_changing
            && match self.commands.front() {
                // A small batch waits for the running product, and grows meanwhile.
                Some(Command::Query(_)) => self.product_count == 0 || self.commands.len() >= MEMORY_BOUND_BATCH_COST,
                Some(_) => self.product_count == 0,
                None => self.product_count == 0 && self.pruned_version != self.oldest_version,
            }
    }

    /// Requires [`Self::has_ready_task`].
    pub fn start_task(&mut self) -> Task {
        let (mut jobs, mut cost, mut answer_bytes) = (Vec::new(), 0, 0);
        while let Some(Command::Query(job)) = self.commands.front() {
            (cost, answer_bytes) = (cost + job.layout.product.cost(), answer_bytes + job.layout.byte_count());
            if !jobs.is_empty() && (cost > MAX_BATCH_COST || answer_bytes > MAX_BATCH_ANSWER_BYTES) {
                break;
            }
            jobs.push(job.clone());
            self.pop_command();
        }
        if !jobs.is_empty() {
            self.product_count += 1;
            return Task::Pass(jobs.into());
        }
        let mut changes = Vec::new();
        while matches!(self.commands.front(), Some(Command::Update(_) | Command::Load { .. })) {
            changes.extend(self.pop_command());
        }
        (self.is_changing, self.pruned_version) = (true, self.oldest_version);
        Task::Change(changes, self.oldest_version)
    }

    /// Records that a task no longer uses the device.
    pub fn release_device(&mut self) {
        if !std::mem::take(&mut self.is_changing) {
            self.product_count -= 1;
        }
    }

    fn pop_command(&mut self) -> Option<Command> {
        let command = self.commands.pop_front();
        self.skip_prunes();
        command
    }

    fn skip_prunes(&mut self) {
        while let Some(&Command::Prune(oldest_version)) = self.commands.front() {
            self.oldest_version = oldest_version;
            self.commands.pop_front();
        }
    }
}
