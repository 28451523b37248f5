//! The lock that the writers of one floor file take.
//!
//! The child of a `fork` inherits each `flock`, and keeps it if the parent exits without unlocking. So no writer holds a
//! `flock` that excludes a writer in another process. Each takes, in this order:
//!
//! | File | Lock | Excludes |
//! |---|---|---|
//! | `<floor>.locks/<process id>` | Exclusive `flock` | This process's other threads, also in another copy of this library |
//! | `<floor>.locks/writer` | POSIX record lock, which no child inherits | Other processes |
//! | `<floor>.lock` | Shared `flock` | Releases up to 0.3.0, which take only an exclusive `flock` of this file |

use std::fs::{self, File};
use std::io;
use std::path::Path;

#[cfg(unix)]
pub(super) use unix::lock_floor;

/// Closing the descriptor would not release the `flock` while the child of a `fork` has a copy of it.
pub(super) struct FileLock(File);

impl Drop for FileLock {
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// Over NFS, a shared lock needs read access, and an exclusive one write access.
fn open_lock_file(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

/// Without `fork`, one exclusive lock suffices.
#[cfg(not(unix))]
pub(super) fn lock_floor(floor_path: &Path) -> io::Result<FileLock> {
    floor_path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let file = open_lock_file(&floor_path.with_added_extension("lock"))?;
    file.lock()?;
    Ok(FileLock(file))
}

#[cfg(unix)]
mod unix {
    use std::os::unix::fs::MetadataExt;
    use std::time::Duration;
    use std::{process, thread};

    use rustix::fs::{FlockOperation, fcntl_lock};
    use rustix::io::Errno;
    use rustix::process::{Pid, test_kill_process};

    use super::*;

    const RETRY_DELAY: Duration = Duration::from_millis(1);

    /// The fields are dropped in this order. Closing any descriptor of `writer` releases the process's record lock, so
    /// one is open only under `_thread_lock`.
    pub(in super::super) struct FloorLock {
        _legacy_lock: FileLock,
        _record_lock: File,
        _thread_lock: FileLock,
    }

    /// Blocks until no other writer of `floor_path` holds its lock. Creates the missing directories.
    pub(in super::super) fn lock_floor(floor_path: &Path) -> io::Result<FloorLock> {
        let directory = floor_path.with_added_extension("locks");
        fs::create_dir_all(&directory)?;
        let thread_lock = acquire_thread_lock(&directory.join(process::id().to_string()))?;
        let record_lock = acquire_record_lock(&directory.join("writer"))?;
        for entry in fs::read_dir(&directory)?.flatten() {
            // A file that remains affects no writer.
            _ = remove_file_of_exited_process(&entry.path());
        }
        let file = open_lock_file(&floor_path.with_added_extension("lock"))?;
        file.lock_shared()?;
        Ok(FloorLock { _legacy_lock: FileLock(file), _record_lock: record_lock, _thread_lock: thread_lock })
    }

    fn acquire_thread_lock(path: &Path) -> io::Result<FileLock> {
        loop {
            let lock = FileLock(open_lock_file(path)?);
            lock.0.lock()?;
            // A process in another PID namespace may have removed the file before it was locked.
            match fs::metadata(path) {
                Ok(metadata) if metadata.ino() == lock.0.metadata()?.ino() => return Ok(lock),
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }

    fn acquire_record_lock(path: &Path) -> io::Result<File> {
        let file = open_lock_file(path)?;
        loop {
            match fcntl_lock(&file, FlockOperation::LockExclusive) {
                Ok(()) => return Ok(file),
                // The kernel ignores threads, and so reports a deadlock between two processes that share two floors.
                Err(Errno::DEADLK | Errno::INTR) => thread::sleep(RETRY_DELAY),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// The caller holds the record lock, so no other process replaces the file meanwhile.
    fn remove_file_of_exited_process(path: &Path) -> io::Result<()> {
        let process_id = path.file_name().and_then(|name| name.to_str()?.parse::<u32>().ok());
        let process_id = process_id.and_then(|id| Pid::from_raw(id.try_into().ok()?));
        if process_id.is_none_or(|id| test_kill_process(id) != Err(Errno::SRCH)) {
            return Ok(());
        }
        // The process may exist in another PID namespace.
        let lock = FileLock(open_lock_file(path)?);
        lock.0.try_lock()?;
        fs::remove_file(path)
    }
}
