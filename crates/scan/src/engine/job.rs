//! One query, shared by the stripes that each compute some of its answer's columns.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tpir_pir::BLOCK_BYTES;
use tpir_protocol::feed::Shard;

/// Counts itself in a shared counter until it is dropped.
pub(crate) struct CountGuard(Arc<AtomicUsize>);

impl CountGuard {
    /// Returns `None` if the counter has reached `max_count`.
    pub fn try_new(counter: &Arc<AtomicUsize>, max_count: usize) -> Option<Self> {
        let previous_count = counter.fetch_add(1, Ordering::Relaxed);
        let guard = Self(counter.clone());
        (previous_count < max_count).then_some(guard)
    }
}

impl Drop for CountGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

/// A job that some stripe drops without submitting its part closes the reply channel, which withholds the answer.
pub(super) struct Job {
    pub version: u64,
    pub share: Bytes,
    /// Length of the proof blocks in this shard's answer; they precede the row blocks.
    pub proof_bytes: usize,
    /// Length of the row blocks in this shard's answer, at `version`.
    pub row_bytes: usize,
    pub progress: Mutex<Progress>,
}

pub(super) struct Progress {
    pub answer: Vec<u8>,
    pub missing_part_count: usize,
    pub reply: Option<(oneshot::Sender<Vec<u8>>, CountGuard)>,
}

impl Job {
    /// Records one stripe's `columns` of the row and, from one of the stripes, the `proof`.
    pub fn submit_part(&self, columns: Shard, row_blocks: &[u8], proof: &[u8]) {
        let mut progress = self.progress.lock();
        progress.answer.resize(self.proof_bytes + self.row_bytes, 0);
        progress.answer[..proof.len()].copy_from_slice(proof);
        scatter_blocks(columns, row_blocks, &mut progress.answer[self.proof_bytes..]);
        progress.missing_part_count -= 1;
        if progress.missing_part_count == 0
            && let Some((sender, _)) = progress.reply.take()
        {
            // An error means that the client has gone away.
            let _ = sender.send(std::mem::take(&mut progress.answer));
        }
    }
}

/// Copies consecutive `blocks` to `columns` of `row`. Blocks past the end of `row` are ignored.
pub(crate) fn scatter_blocks(columns: Shard, blocks: &[u8], row: &mut [u8]) {
    let row = row.as_chunks_mut::<BLOCK_BYTES>().0;
    for (block_index, block) in columns.get_block_indices(row.len()).zip(blocks.as_chunks().0) {
        row[block_index] = *block;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_or_refused_guard_releases_its_count() {
        let counter = Arc::default();
        let guard = CountGuard::try_new(&counter, 1).unwrap();
        assert!(CountGuard::try_new(&counter, 1).is_none());
        drop(guard);
        assert!(CountGuard::try_new(&counter, 1).is_some());
    }
}
