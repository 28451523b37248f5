//! A version floor on disk, shared safely by any number of processes.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use tpir_table::TableId;

use super::file_lock::{FileLock, install_fork_handlers};
use super::storage_queue::CoalescingQueue;

const FORMAT_VERSION: u32 = 1;
/// A caller that resumes later than this after the file was read reads it again, since another process may have raised it.
const MAX_READING_AGE: Duration = Duration::from_millis(5);
const MAX_READING_COUNT: usize = 3;

#[derive(Clone)]
pub(super) struct FloorFile {
    /// Absolute, and without a symbolic link in any component.
    path: Arc<Path>,
    table_id: TableId,
    /// The highest version that this client has seen under the lock, and thus knows to be durable.
    durable_version: Arc<AtomicU64>,
    /// The highest version that any caller has requested.
    requested_version: Arc<AtomicU64>,
    /// An update yields the stored floor, and when it was read.
    updates: CoalescingQueue<Result<(u64, Instant), String>>,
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
    /// Resolves `path` once, so that all names of the file share one lock and a later `chdir` has no effect.
    pub(super) fn new(path: PathBuf, table_id: TableId) -> Result<Self, String> {
        install_fork_handlers();
        let resolved_path = resolve_links(&path).map_err(|error| format!("{}: {error}", path.display()))?;
        Ok(Self {
            path: resolved_path.into(),
            table_id,
            durable_version: Arc::default(),
            requested_version: Arc::default(),
            updates: CoalescingQueue::new(),
        })
    }

    /// Returns the same file with a new queue, for the child of a `fork`.
    pub(super) fn recreate_in_child(&self) -> Self {
        Self { updates: CoalescingQueue::new(), ..self.clone() }
    }

    pub(super) fn get_path(&self) -> &Path {
        &self.path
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
        let mut stored_version = 0;
        for _ in 0..MAX_READING_COUNT {
            let read_at;
            (stored_version, read_at) = self.join_next_update(version).await?;
            if read_at.elapsed() <= MAX_READING_AGE {
                break;
            }
        }
        Ok(stored_version)
    }

    async fn join_next_update(&self, version: u64) -> Result<(u64, Instant), String> {
        self.requested_version.fetch_max(version, Ordering::SeqCst);
        let file = self.clone();
        let update = move || {
            let version = file.requested_version.load(Ordering::SeqCst);
            Ok((file.raise_version_blocking(version)?, Instant::now()))
        };
        self.updates.join_next_job(update).await.map_err(|error| self.format_error(error))?
    }

    fn raise_version_blocking(&self, version: u64) -> Result<u64, String> {
        // The file is replaced atomically, so a process that is stopped with the lock blocks only those that write.
        let stored_version = self.read_version()?;
        if version <= stored_version.min(self.durable_version.load(Ordering::Relaxed)) {
            return Ok(stored_version);
        }
        let _lock = self.acquire_file_lock().map_err(|error| self.format_error(error))?;
        let stored_version = self.read_version()?;
        if version > stored_version {
            self.replace_content(version).map_err(|error| self.format_error(error))?;
        } else {
            // The writer of `stored_version` may have been killed between its rename and its fsync of the directory.
            self.path.parent().map_or(Ok(()), tpir_files::sync_directory).map_err(|error| self.format_error(error))?;
        }
        self.durable_version.fetch_max(version.max(stored_version), Ordering::Relaxed);
        Ok(version.max(stored_version))
    }

    /// The lock is on a separate file, because replacing the floor file changes its inode.
    fn acquire_file_lock(&self) -> io::Result<FileLock> {
        self.path.parent().map_or(Ok(()), create_durable_directory)?;
        FileLock::acquire(&self.path.with_added_extension("lock"))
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

/// Creates `directory` and its missing ancestors, and makes each new entry durable.
fn create_durable_directory(directory: &Path) -> io::Result<()> {
    let missing_count = directory.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(tpir_files::sync_directory)
}

/// Returns the absolute path of the file that `path` names. Neither that file nor its directory needs to exist.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    // A cycle of links is another error, which ends the recursion.
    let error = match fs::canonicalize(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => error,
        result => return result,
    };
    let (Some(directory), Some(name)) = (path.parent(), path.file_name()) else { return Err(error) };
    let directory = resolve_links(directory)?;
    match fs::read_link(directory.join(name)) {
        Ok(target) => resolve_links(&directory.join(target)),
        Err(_) => Ok(directory.join(name)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relative_path_is_resolved_against_the_working_directory_at_creation() {
        let file = FloorFile::new("floor.toml".into(), TableId([1; 16])).unwrap();
        assert_eq!(file.get_path(), std::env::current_dir().unwrap().join("floor.toml"));
    }

    #[cfg(unix)]
    #[test]
    fn floor_stays_in_place_when_a_link_to_its_directory_changes() {
        for (target_name, floor_name) in [("first", "floor"), ("first", "state/floor"), ("absent", "floor")] {
            let directory = tempfile::tempdir().unwrap();
            let [link, first, second] = ["current", "first", "second"].map(|name| directory.path().join(name));
            [first, second].iter().try_for_each(fs::create_dir).unwrap();
            std::os::unix::fs::symlink(target_name, &link).unwrap();
            let file = FloorFile::new(link.join(floor_name), TableId([1; 16])).unwrap();
            fs::remove_file(&link).unwrap();
            std::os::unix::fs::symlink("second", &link).unwrap();
            file.raise_version_blocking(5).unwrap();
            let other_file = FloorFile::new(directory.path().join(target_name).join(floor_name), TableId([1; 16]));
            assert_eq!(other_file.unwrap().read_version(), Ok(5), "{target_name}/{floor_name}");
        }
    }

    #[cfg(unix)]
    #[test]
    fn cycle_of_links_is_an_error() {
        for target in ["link", "link/floor", "absent/../link"] {
            let directory = tempfile::tempdir().unwrap();
            std::os::unix::fs::symlink(target, directory.path().join("link")).unwrap();
            assert!(FloorFile::new(directory.path().join("link"), TableId([1; 16])).is_err(), "{target}");
        }
    }

    /// The child of a `fork` holds such a copy of every descriptor.
    #[test]
    fn lock_is_released_while_a_copy_of_its_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let file = FloorFile::new(directory.path().join("floor.toml"), TableId([1; 16])).unwrap();
        let _copy = file.acquire_file_lock().unwrap().0.try_clone().unwrap();
        File::open(directory.path().join("floor.toml.lock")).unwrap().try_lock().unwrap();
    }

    #[test]
    fn concurrent_writers_never_lower_the_floor() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || FloorFile::new(directory.path().join("state/floor.toml"), TableId([1; 16])).unwrap();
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

    #[tokio::test(start_paused = true)]
    async fn concurrent_callers_share_one_update() {
        let directory = tempfile::tempdir().unwrap();
        let file = FloorFile::new(directory.path().join("floor.toml"), TableId([1; 16])).unwrap();
        let floors = futures::future::try_join_all((1..=20).map(|version| file.raise_version(version))).await;
        assert_eq!(floors, Ok(vec![20; 20]));
        assert_eq!((file.raise_version(21).await, file.read_version()), (Ok(21), Ok(21)));
    }

    const RELEASED_TEXT: &str = "format_version = 1\ntable_id = \"01010101010101010101010101010101\"\nversion = 13\n";

    #[test]
    fn file_without_a_checksum_is_read_and_raised() {
        let directory = tempfile::tempdir().unwrap();
        let file = FloorFile::new(directory.path().join("floor.toml"), TableId([1; 16])).unwrap();
        fs::write(&file.path, RELEASED_TEXT).unwrap();
        assert_eq!(file.raise_version_blocking(12), Ok(13));
        assert_eq!(file.raise_version_blocking(14), Ok(14));
        assert!(fs::read_to_string(&file.path).unwrap().ends_with(&RELEASED_TEXT.replace("13", "14")));
    }

    #[test]
    fn no_truncation_or_bit_flip_changes_the_floor() {
        let directory = tempfile::tempdir().unwrap();
        let file = FloorFile::new(directory.path().join("floor.toml"), TableId([1; 16])).unwrap();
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
        let file = FloorFile::new(path.clone(), TableId([1; 16])).unwrap();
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
