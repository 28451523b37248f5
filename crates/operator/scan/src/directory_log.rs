//! The recent changes to one matrix's directory, for clients that hold an older one.

use std::collections::VecDeque;

use tpir_table::{DirectoryDiff, Hash};

/// The diff that turned the directory with `base_hash` into that of `version`.
struct DirectoryStep {
    base_hash: Hash,
    version: u64,
    diff: DirectoryDiff,
    byte_count: usize,
}

/// Reaches further back than the served versions. All steps are in one layout.
#[derive(Default)]
pub(crate) struct DirectoryLog {
    steps: VecDeque<DirectoryStep>,
    byte_count: usize,
}

impl DirectoryLog {
    /// Appends a step, and drops the oldest ones until all fit in `max_bytes`.
    pub fn push_step(&mut self, base_hash: Hash, version: u64, diff: DirectoryDiff, max_bytes: usize) {
        let byte_count = tpir_protocol::encode(&diff).len();
        self.steps.push_back(DirectoryStep { base_hash, version, diff, byte_count });
        self.byte_count += byte_count;
        while self.byte_count > max_bytes
            && let Some(step) = self.steps.pop_front()
        {
            self.byte_count -= step.byte_count;
        }
    }

    /// Returns the diffs from the directory with `base_hash` to that of `version`, if they fit in `max_bytes`.
    pub fn find_diffs(&self, base_hash: Hash, version: u64, max_bytes: usize) -> Option<Vec<DirectoryDiff>> {
        let end_index = self.steps.partition_point(|step| step.version <= version);
        let start_index = self.steps.range(..end_index).rposition(|step| step.base_hash == base_hash)?;
        let steps = self.steps.range(start_index..end_index);
        let byte_count: usize = steps.clone().map(|step| step.byte_count).sum();
        (byte_count <= max_bytes).then(|| steps.map(|step| step.diff.clone()).collect())
    }
}
