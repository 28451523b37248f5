//! Opening a redb file without changing it.
//!
//! redb's read-only mode refuses the file of a killed process, and that of a running one. So the file is opened for
//! writing through a backend that keeps the writes of redb's repair in memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use parking_lot::RwLock;
use redb::{BackendError, Database, StorageBackend};

const CACHE_BYTES: usize = 16 << 20;
const PAGE_BYTES: u64 = 4096;

pub fn open_database(path: &Path) -> Result<Database> {
    let backend = CopyOnWriteFile::new(File::open(path)?)?;
    // Without the integrity check, redb may panic on a damaged file.
    let database =
        Database::builder().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create_with_backend(backend);
    Ok(database.map_err(redb::Error::from)?)
}

#[derive(Debug)]
struct CopyOnWriteFile(RwLock<Content>);

#[derive(Debug)]
struct Content {
    file: File,
    length: u64,
    /// The length of the file's prefix that no truncation has removed.
    visible_file_bytes: u64,
    written_pages: BTreeMap<u64, Vec<u8>>,
}

impl CopyOnWriteFile {
    fn new(file: File) -> io::Result<Self> {
        let length = file.metadata()?.len();
        Ok(Self(Content { file, length, visible_file_bytes: length, written_pages: BTreeMap::new() }.into()))
    }
}

impl Content {
    fn read_file(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let stored_bytes = self.visible_file_bytes.saturating_sub(offset).min(buffer.len() as u64);
        let (stored, zeros) = buffer.split_at_mut(stored_bytes as usize);
        zeros.fill(0);
        self.file.read_exact_at(stored, offset)
    }
}

impl StorageBackend for CopyOnWriteFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.read().length)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        let content = self.0.read();
        if offset.saturating_add(buffer.len() as u64) > content.length {
            return Err(BackendError::Io(io::ErrorKind::UnexpectedEof.into()));
        }
        content.read_file(offset, buffer)?;
        for (page_index, page_range, buffer_range) in split_into_pages(offset, buffer.len()) {
            if let Some(page) = content.written_pages.get(&page_index) {
                buffer[buffer_range].copy_from_slice(&page[page_range]);
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut content = self.0.write();
        (content.length, content.visible_file_bytes) = (length, content.visible_file_bytes.min(length));
        content.written_pages.split_off(&length.div_ceil(PAGE_BYTES));
        if let Some(page) = content.written_pages.get_mut(&(length / PAGE_BYTES)) {
            page[(length % PAGE_BYTES) as usize..].fill(0);
        }
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut content = self.0.write();
        content.length = content.length.max(offset + data.len() as u64);
        for (page_index, page_range, data_range) in split_into_pages(offset, data.len()) {
            let mut page = vec![0; PAGE_BYTES as usize];
            match content.written_pages.remove(&page_index) {
                Some(written_page) => page = written_page,
                None => content.read_file(page_index * PAGE_BYTES, &mut page)?,
            }
            page[page_range].copy_from_slice(&data[data_range]);
            content.written_pages.insert(page_index, page);
        }
        Ok(())
    }
}

/// Returns each page that `byte_count` bytes at `offset` overlap, with the overlap within the page and within the bytes.
fn split_into_pages(offset: u64, byte_count: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let end = offset + byte_count as u64;
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page_index| {
        let page_start = page_index * PAGE_BYTES;
        let overlap = page_start.max(offset)..(page_start + PAGE_BYTES).min(end);
        let subtract_origin = |origin: u64| (overlap.start - origin) as usize..(overlap.end - origin) as usize;
        (page_index, subtract_origin(page_start), subtract_origin(offset))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_and_truncations_are_visible_but_leave_the_file_unchanged() {
        let original: Vec<u8> = (0..20_000).map(|index| (index % 251) as u8).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &original).unwrap();
        let (backend, mut expected) = (CopyOnWriteFile::new(file.reopen().unwrap()).unwrap(), original.clone());
        for (offset, byte_count, length) in [(4000, 5000, 20_000), (8191, 2, 8200), (0, 1, 30_000), (25_000, 9, 30_000)]
        {
            backend.write(offset as u64, &vec![255; byte_count]).unwrap();
            backend.set_len(length as u64).unwrap();
            expected[offset..][..byte_count].fill(255);
            expected.resize(length, 0);
            let mut actual = vec![1; length - 3];
            backend.read(3, &mut actual).unwrap();
            assert!(actual == expected[3..], "after the write at offset {offset}");
            assert!(backend.read(4, &mut actual).is_err());
        }
        assert!(std::fs::read(&file).unwrap() == original);
    }
}
