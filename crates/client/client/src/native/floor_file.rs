//! A version floor on disk, shared safely by any number of processes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tpir_table::TableId;

const FORMAT_VERSION: u32 = 1;
/// Bounds the wait for a slow disk, or for a stopped process that holds the lock.
pub(super) const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(super) struct FloorFile {
    path: Arc<Path>,
    table_id: TableId,
    /// Limits a client to one blocking thread, however many lookups wait for the file.
    update_lock: Arc<Mutex<()>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    /// Comes first, so that truncation cannot remove it and leave the rest. Release 0.1.0 omits and ignores it.
    checksum: Option<u32>,
    format_version: u32,
    table_id: TableId,
    version: u64,
}

impl Content {
    fn new(table_id: TableId, version: u64) -> Self {
        let checksum = crc32fast::hash(&[&table_id.0[..], &version.to_le_bytes()].concat());
        Self { checksum: Some(checksum), format_version: FORMAT_VERSION, table_id, version }
    }
}

impl FloorFile {
    pub(super) fn new(path: PathBuf, table_id: TableId) -> Self {
        Self { path: path.into(), table_id, update_lock: Arc::default() }
    }

    /// Returns the stored floor, or 0 if the file does not exist. A damaged file is an error, never a floor of 0.
    pub(super) fn read_version(&self) -> Result<u64, String> {
        let text = match fs::read_to_string(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            result => result.map_err(|error| self.format_error(error))?,
        };
        let content: Content = toml::from_str(&text).map_err(|error| self.format_error(error.message()))?;
        if content.format_version != FORMAT_VERSION {
            return Err(self.format_error(format!("format_version {} is not supported", content.format_version)));
        }
        if content.table_id != self.table_id {
            return Err(self.format_error(format!("table_id is {}, expected {}", content.table_id, self.table_id)));
        }
        // `version` is the last field, so a file that ends inside it would parse as a lower floor.
        if !text.ends_with('\n') {
            return Err(self.format_error("the file is truncated: it does not end with a newline"));
        }
        if content.checksum.is_some() && content.checksum != Content::new(self.table_id, content.version).checksum {
            return Err(self.format_error(format!("checksum does not match version {}", content.version)));
        }
        Ok(content.version)
    }

    /// Durably raises the stored floor to at least `version` and returns the stored floor.
    pub(super) async fn raise_version(&self, version: u64) -> Result<u64, String> {
        let update = async {
            let (file, guard) = (self.clone(), self.update_lock.clone().lock_owned().await);
            let task = tokio::task::spawn_blocking(move || {
                let _guard = guard;
                file.raise_version_blocking(version)
            });
            task.await.map_err(|error| self.format_error(error))?
        };
        let result = tokio::time::timeout(UPDATE_TIMEOUT, update).await;
        result.map_err(|_| self.format_error(format!("the update timed out after {UPDATE_TIMEOUT:?}")))?
    }

    fn raise_version_blocking(&self, version: u64) -> Result<u64, String> {
        let _lock = self.acquire_file_lock().map_err(|error| self.format_error(error))?;
        let stored_version = self.read_version()?;
        if version > stored_version {
            self.replace_content(version).map_err(|error| self.format_error(error))?;
        }
        Ok(version.max(stored_version))
    }

    /// The lock is on a separate file, because replacing the floor file changes its inode.
    fn acquire_file_lock(&self) -> io::Result<File> {
        self.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let file = File::create(self.path.with_added_extension("lock"))?;
        file.lock()?;
        Ok(file)
    }

    fn replace_content(&self, version: u64) -> io::Result<()> {
        let content = Content::new(self.table_id, version);
        // One name suffices under the lock, so a killed process leaves at most one file.
        let temporary_path = self.path.with_added_extension("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(toml::to_string(&content).map_err(io::Error::other)?.as_bytes())?;
        tpir_files::commit_file(&file, &temporary_path, &self.path)
    }

    fn format_error(&self, error: impl std::fmt::Display) -> String {
        format!("{}: {error}", self.path.display())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_writers_never_lower_the_floor() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || FloorFile::new(directory.path().join("state/floor.toml"), TableId([1; 16]));
        std::thread::scope(|scope| {
            for writer_index in 0..4 {
                scope.spawn(move || {
                    let file = open_file();
                    for version in (writer_index..40).step_by(4) {
                        assert!(file.raise_version_blocking(version).unwrap() >= version);
                        assert!(file.read_version().unwrap() >= version);
                    }
                });
            }
        });
        assert_eq!(open_file().read_version(), Ok(39));
    }

    const RELEASED_TEXT: &str = "format_version = 1\ntable_id = \"01010101010101010101010101010101\"\nversion = 13\n";

    #[test]
    fn file_without_a_checksum_is_read_and_raised() {
        let directory = tempfile::tempdir().unwrap();
        let file = FloorFile::new(directory.path().join("floor.toml"), TableId([1; 16]));
        fs::write(&file.path, RELEASED_TEXT).unwrap();
        assert_eq!(file.raise_version_blocking(12), Ok(13));
        assert_eq!(file.raise_version_blocking(14), Ok(14));
        assert!(fs::read_to_string(&file.path).unwrap().ends_with(&RELEASED_TEXT.replace("13", "14")));
    }

    #[test]
    fn no_truncation_or_bit_flip_changes_the_floor() {
        let directory = tempfile::tempdir().unwrap();
        let file = FloorFile::new(directory.path().join("floor.toml"), TableId([1; 16]));
        file.raise_version_blocking(13).unwrap();
        let bytes = fs::read(&file.path).unwrap();
        for bytes in [&bytes, RELEASED_TEXT.as_bytes()] {
            for length in 0..bytes.len() {
                fs::write(&file.path, &bytes[..length]).unwrap();
                assert_eq!(file.read_version().ok(), None, "length {length}");
            }
        }
        for bit_index in 0..8 * bytes.len() {
            let mut bytes = bytes.clone();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            fs::write(&file.path, bytes).unwrap();
            assert!(matches!(file.read_version(), Ok(13) | Err(_)), "bit_index {bit_index}");
        }
    }

    #[test]
    fn damaged_or_foreign_file_is_an_error_and_is_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("floor.toml");
        let file = FloorFile::new(path.clone(), TableId([1; 16]));
        file.raise_version_blocking(5).unwrap();
        let valid_text = fs::read_to_string(&path).unwrap();
        for (text, expected_message) in [
            (String::new(), "missing field"),
            (valid_text.replace("format_version = 1", "format_version = 2"), "format_version 2"),
            (valid_text.replace("0101", "0202"), "table_id is 0202"),
        ] {
            fs::write(&path, &text).unwrap();
            let message = file.raise_version_blocking(9).unwrap_err();
            assert!(message.contains(expected_message), "{message}");
            assert_eq!(fs::read_to_string(&path).unwrap(), text);
        }
    }
}
