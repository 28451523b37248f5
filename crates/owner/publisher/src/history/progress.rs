//! The progress of a read whose duration grows with the history.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, ensure};
use tokio_util::sync::CancellationToken;

#[derive(Default)]
pub struct ReadProgress {
    step_count: AtomicU64,
    pub cancellation: CancellationToken,
}

impl ReadProgress {
    pub fn count_steps(&self) -> u64 {
        self.step_count.load(Ordering::Relaxed)
    }

    /// Fails once the read is cancelled.
    pub fn record_step(&self) -> Result<()> {
        self.step_count.fetch_add(1, Ordering::Relaxed);
        ensure!(!self.cancellation.is_cancelled(), "the read of the history was cancelled");
        Ok(())
    }
}
