//! Exclusive locks on files and directories.

use std::fs::{File, TryLockError};
use std::ops::Deref;

/// A file whose exclusive `flock` ends when this value is dropped.
///
/// Closing the descriptor would not be enough. The lock lasts while anything else refers to the open file: a child between
/// `fork` and `exec`, or a program such as `lsof` or `ss` while it reads `/proc/PID/fd`.
pub struct LockedFile(File);

impl LockedFile {
    /// Locks `file` without waiting.
    pub fn try_lock(file: File) -> Result<Self, TryLockError> {
        file.try_lock().map(|()| Self(file))
    }
}

impl Deref for LockedFile {
    type Target = File;

    fn deref(&self) -> &File {
        &self.0
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lock_ends_although_another_descriptor_remains() {
        let directory = tempfile::tempdir().unwrap();
        let lock_directory = || LockedFile::try_lock(File::open(directory.path()).unwrap());
        let lock = lock_directory().unwrap();
        let _duplicate = lock.try_clone().unwrap();
        assert!(matches!(lock_directory(), Err(TryLockError::WouldBlock)));
        drop(lock);
        lock_directory().unwrap();
    }
}
