//! A bounded count of live objects.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Counts itself in a shared counter until it is dropped.
pub struct CountGuard(Arc<AtomicUsize>);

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
