//! A redb file whose pages are verified on each read.
//!
//! redb verifies its own checksums only at opening. Afterwards it trusts every page, so a damaged one makes it panic or
//! miss keys. This backend remembers a CRC of each block that it has written or first read, which takes 1 MB for each GB.

use std::fs::File;
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use redb::backends::FileBackend;
use redb::{BackendError, Database, DatabaseError, StorageBackend};

use crate::error::is_unreadable_sector;
use crate::read_timer::ReadTimer;

/// The size of redb's smallest page. Only its header is accessed in smaller pieces.
const BLOCK_BYTES: usize = 4096;
const UNKNOWN_CHECKSUM: u32 = 0;

/// Clones refer to the same file.
#[derive(Clone, Debug)]
pub struct CheckedFile(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    file: FileBackend,
    /// By block index.
    checksums: Mutex<Vec<u32>>,
    /// Excludes [`CheckedFile::scrub_blocks`] from a write. redb itself never reads a page while it writes it.
    write_lock: Mutex<()>,
    is_damaged: AtomicBool,
    written_bytes: AtomicU64,
    reads: ReadTimer,
}

impl CheckedFile {
    /// Opens the database at `path` and verifies all of it. Creates the file if it is absent and `may_create` is set.
    ///
    /// Now or later, a damaged or unreadable block fails its read with [`io::ErrorKind::InvalidData`].
    pub fn open_database(path: &Path, cache_bytes: usize, may_create: bool) -> Result<(Database, Self), DatabaseError> {
        let file = File::options().read(true).write(true).create(may_create).truncate(false).open(path)?;
        let (checksums, write_lock, is_damaged, written_bytes, reads) = Default::default();
        let file = Self(Arc::new(Inner {
            file: FileBackend::new(file),
            checksums,
            write_lock,
            is_damaged,
            written_bytes,
            reads,
        }));
        let mut builder = Database::builder();
        builder.set_cache_size(cache_bytes).set_check_integrity_on_open(true);
        let database = builder.create_with_backend(file.clone())?;
        Ok((database, file))
    }

    /// Returns whether any read has found damage. Does not block.
    pub fn is_damaged(&self) -> bool {
        self.0.is_damaged.load(Ordering::SeqCst)
    }

    /// Counts from the opening. Does not block.
    pub(crate) fn count_written_bytes(&self) -> u64 {
        self.0.written_bytes.load(Ordering::Relaxed)
    }

    /// Reads up to `block_count` blocks from the index `start`, and returns the index at which to continue.
    pub fn scrub_blocks(&self, start: usize, block_count: usize) -> usize {
        let mut block = [0; BLOCK_BYTES];
        for index in start..start + block_count {
            let _guard = self.0.write_lock.lock();
            let Some(checksum) = self.0.checksums.lock().get(index).copied() else { return 0 };
            if checksum != UNKNOWN_CHECKSUM {
                // The outcome is in `is_damaged`.
                let _ = self.read((index * BLOCK_BYTES) as u64, &mut block);
            }
        }
        start + block_count
    }

    /// Returns how long the oldest unfinished read has taken. Does not block.
    pub fn measure_longest_read(&self) -> Duration {
        self.0.reads.measure_longest_read()
    }

    fn read_verified(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        match self.0.file.read(offset, out) {
            Err(BackendError::Io(error))
                if is_unreadable_sector(&error) || error.kind() == io::ErrorKind::UnexpectedEof =>
            {
                return Err(self.report_damage(format!("cannot read the page at offset {offset}: {error}")));
            }
            result => result?,
        }
        let mut is_changed = false;
        self.visit_checksums(offset, out, |stored, actual| match *stored {
            UNKNOWN_CHECKSUM => *stored = actual,
            expected => is_changed |= actual != UNKNOWN_CHECKSUM && actual != expected,
        });
        if is_changed {
            return Err(self.report_damage(format!("the page at offset {offset} has changed on the disk")));
        }
        Ok(())
    }

    fn report_damage(&self, reason: String) -> BackendError {
        self.0.is_damaged.store(true, Ordering::SeqCst);
        io::Error::new(io::ErrorKind::InvalidData, reason).into()
    }

    /// Calls `update` with the stored and the actual checksum of each block that `bytes` at `offset` overlap. The actual
    /// one is unknown unless `bytes` are whole blocks.
    fn visit_checksums(&self, offset: u64, bytes: &[u8], mut update: impl FnMut(&mut u32, u32)) {
        let offset = offset as usize;
        let indices = offset / BLOCK_BYTES..(offset + bytes.len()).div_ceil(BLOCK_BYTES);
        let actual_checksums = if offset.is_multiple_of(BLOCK_BYTES) && bytes.len().is_multiple_of(BLOCK_BYTES) {
            Vec::from_iter(bytes.chunks(BLOCK_BYTES).map(|block| crc32fast::hash(block).max(UNKNOWN_CHECKSUM + 1)))
        } else {
            vec![UNKNOWN_CHECKSUM; indices.len()]
        };
        let mut checksums = self.0.checksums.lock();
        if checksums.len() < indices.end {
            checksums.resize(indices.end, UNKNOWN_CHECKSUM);
        }
        checksums[indices].iter_mut().zip(actual_checksums).for_each(|(stored, actual)| update(stored, actual));
    }
}

impl StorageBackend for CheckedFile {
    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.0.reads.run_read(|| self.read_verified(offset, out))
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let _guard = self.0.write_lock.lock();
        let result = self.0.file.write(offset, data);
        self.0.written_bytes.fetch_add(data.len() as u64, Ordering::Relaxed);
        self.visit_checksums(offset, data, |stored, actual| {
            *stored = if result.is_ok() { actual } else { UNKNOWN_CHECKSUM }
        });
        result
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let _guard = self.0.write_lock.lock();
        self.0.checksums.lock().truncate(len as usize / BLOCK_BYTES);
        self.0.file.set_len(len)
    }

    fn len(&self) -> Result<u64, BackendError> {
        self.0.file.len()
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.0.file.sync_data()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.0.file.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.0.file.try_lock_range(start, end)
    }

    fn try_lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.0.file.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.0.file.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.0.file.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.0.file.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.0.file.query_lock_range(start, end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blocked_read_is_measured_until_it_ends() {
        let directory = tempfile::TempDir::new().unwrap();
        let (_database, file) = CheckedFile::open_database(&directory.path().join("test.redb"), 1 << 20, true).unwrap();
        std::thread::scope(|scope| {
            let _guard = file.0.checksums.lock();
            scope.spawn(|| file.read(0, &mut [0; 8]).unwrap());
            tpir_fixtures::wait_until("the read is measured", || {
                file.measure_longest_read() > Duration::from_millis(50)
            });
        });
        assert_eq!(file.measure_longest_read(), Duration::ZERO);
    }
}
