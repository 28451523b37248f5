//! An amount that counts towards a shared total while it exists.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

pub struct CountGuard {
    counter: Arc<AtomicUsize>,
    amount: usize,
}

impl CountGuard {
    /// Adds `amount` to `counter` until the guard is dropped.
    pub fn new(counter: &Arc<AtomicUsize>, amount: usize) -> Self {
        counter.fetch_add(amount, Relaxed);
        Self { counter: counter.clone(), amount }
    }
}

impl Drop for CountGuard {
    fn drop(&mut self) {
        self.counter.fetch_sub(self.amount, Relaxed);
    }
}
