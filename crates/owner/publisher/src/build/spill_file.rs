//! A temporary file for compressed records, so that memory use does not follow the table's size.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};

/// Threads append to it and read from it concurrently. It has no name, so a crash leaves nothing behind.
pub(super) struct SpillFile {
    file: File,
    byte_count: AtomicU64,
}

impl SpillFile {
    pub fn create(directory: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(directory)
            .with_context(|| format!("cannot create a temporary file in {}", directory.display()))?;
        Ok(Self { file, byte_count: AtomicU64::new(0) })
    }

    /// Returns the offset of `bytes`.
    pub fn append_bytes(&self, bytes: &[u8]) -> Result<u64> {
        let offset = self.byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(bytes, offset).context("cannot write the temporary file of compressed records")?;
        Ok(offset)
    }

    pub fn read_bytes(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.file.read_exact_at(buffer, offset).context("cannot read the temporary file of compressed records")
    }
}
