//! An exclusive `flock` that the child of a `fork` does not inherit.
//!
//! Such a lock lasts while any copy of its descriptor is open. If the parent exited before it unlocked the file, a child
//! would keep every client from its floor. The child therefore closes its copies before `fork` returns.

use std::fs::File;
use std::io;
use std::path::Path;

/// A file that was being opened during a `fork` is opened again. The limit keeps frequent forks from starving a slow disk.
const MAX_OPEN_COUNT: usize = 8;

pub(super) struct FileLock(pub(super) File);

impl FileLock {
    /// Creates the file at `path` and waits for its lock. The calling thread must not `fork` before it drops the result.
    pub(super) fn acquire(path: &Path) -> io::Result<Self> {
        let mut open_count = 0;
        loop {
            let fork_count = registry::count_forks();
            let lock = Self(File::create(path)?);
            open_count += 1;
            if registry::add_file(&lock.0) == fork_count || open_count == MAX_OPEN_COUNT {
                return lock.0.lock().map(|()| lock);
            }
        }
    }
}

impl Drop for FileLock {
    fn drop(&mut self) {
        // A child of `vfork` or `clone` runs no handler, so it may still have a copy of the descriptor.
        _ = self.0.unlock();
        registry::remove_file(&self.0);
    }
}

#[cfg(unix)]
#[allow(unsafe_code)]
mod registry {
    use std::cell::Cell;
    use std::fs::File;
    use std::mem::ManuallyDrop;
    use std::os::fd::{AsRawFd, RawFd};
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::sync::{Mutex, MutexGuard, PoisonError};

    struct Registry {
        /// Each is open, and is removed before its file closes.
        descriptors: Vec<RawFd>,
        fork_count: u64,
    }

    /// A `fork` waits for this mutex, so it is never held during I/O. Unlocking a mutex of `parking_lot` can take a global
    /// lock, which the child may find held.
    static REGISTRY: Mutex<Registry> = Mutex::new(Registry { descriptors: Vec::new(), fork_count: 0 });
    static HAS_HANDLERS: AtomicBool = AtomicBool::new(false);

    thread_local! {
        /// Present while this thread forks. Without a destructor, it is also accessible while the thread exits.
        static FORK_GUARD: Cell<Option<ManuallyDrop<MutexGuard<'static, Registry>>>> = const { Cell::new(None) };
    }

    pub(super) fn count_forks() -> u64 {
        lock_registry().fork_count
    }

    /// Makes later children close `file`, and returns the number of forks so far.
    pub(super) fn add_file(file: &File) -> u64 {
        let mut registry = lock_registry();
        registry.descriptors.push(file.as_raw_fd());
        registry.fork_count
    }

    pub(super) fn remove_file(file: &File) {
        lock_registry().descriptors.retain(|&descriptor| descriptor != file.as_raw_fd());
    }

    /// Must precede the other functions. A `Once` would block for ever in a child that was forked while it ran.
    pub(in crate::native) fn install_fork_handlers() {
        if !HAS_HANDLERS.swap(true, Ordering::SeqCst) {
            // SAFETY: the handlers do not unwind, and the child's only closes descriptors and unlocks a mutex.
            unsafe { libc::pthread_atfork(Some(prepare_fork), Some(resume_parent), Some(resume_child)) };
        }
    }

    fn lock_registry() -> MutexGuard<'static, Registry> {
        REGISTRY.lock().unwrap_or_else(PoisonError::into_inner)
    }

    extern "C" fn prepare_fork() {
        let mut registry = lock_registry();
        registry.fork_count += 1;
        FORK_GUARD.set(Some(ManuallyDrop::new(registry)));
    }

    extern "C" fn resume_parent() {
        drop(FORK_GUARD.take().map(ManuallyDrop::into_inner));
    }

    extern "C" fn resume_child() {
        let Some(mut registry) = FORK_GUARD.take().map(ManuallyDrop::into_inner) else { return };
        for descriptor in registry.descriptors.drain(..) {
            // SAFETY: the descriptor's `File` belongs to a thread that does not exist in the child, so nothing uses it again.
            unsafe { libc::close(descriptor) };
        }
    }
}

#[cfg(not(unix))]
mod registry {
    use std::fs::File;

    pub(super) fn count_forks() -> u64 {
        0
    }

    pub(super) fn add_file(_file: &File) -> u64 {
        0
    }

    pub(super) fn remove_file(_file: &File) {}

    pub(in crate::native) fn install_fork_handlers() {}
}

pub(super) use registry::install_fork_handlers;
