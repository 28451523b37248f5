//! State that the child of a `fork` replaces.

use std::sync::Arc;
use std::{mem, process};

use arc_swap::ArcSwap;

/// One value for each process. The parent's threads and tasks may hold locks and permits of an inherited value, and do not
/// run in the child, so the child neither uses nor drops that value.
pub(super) struct ProcessLocal<T>(ArcSwap<Entry<T>>);

struct Entry<T> {
    process_id: u32,
    value: Arc<T>,
}

impl<T> Entry<T> {
    fn new(value: T) -> Self {
        Self { process_id: process::id(), value: Arc::new(value) }
    }
}

impl<T> Drop for Entry<T> {
    fn drop(&mut self) {
        if self.process_id != process::id() {
            mem::forget(self.value.clone());
        }
    }
}

impl<T> ProcessLocal<T> {
    pub(super) fn new(value: T) -> Self {
        Self(ArcSwap::from_pointee(Entry::new(value)))
    }

    /// Returns this process's value. In a child, `recreate` first builds it from the inherited one, and must take none of its locks.
    pub(super) fn get_or_recreate(&self, recreate: impl FnOnce(&T) -> T) -> Arc<T> {
        let entry = self.0.load();
        if entry.process_id == process::id() {
            return entry.value.clone();
        }
        self.0.compare_and_swap(&entry, Arc::new(Entry::new(recreate(&entry.value))));
        self.0.load().value.clone()
    }
}
