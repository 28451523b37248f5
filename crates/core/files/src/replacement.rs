//! Atomic and durable file replacement. All calls block.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// The mode of [`File::create`].
pub const DEFAULT_MODE: u32 = 0o666;
pub const OWNER_ONLY_MODE: u32 = 0o600;

/// Replaces `path` by a new file that `write_content` fills. On Unix it is created with `mode`, less the umask.
///
/// After a crash or an error, `path` has its old content or all of the new one.
#[cfg_attr(not(unix), expect(unused_variables))]
pub fn replace_file(path: &Path, mode: u32, write_content: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
    let mut options = File::options();
    options.write(true).create_new(true);
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, mode);
    let mut file = tempfile::Builder::new().make_in(get_directory(path)?, |path| options.open(path))?;
    write_content(file.as_file_mut())?;
    commit_file(file.as_file(), file.path(), path)
}

/// Durably renames `file` from `temporary_path` to `path`, which must be in the same directory.
pub fn commit_file(file: &File, temporary_path: &Path, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    sync_directory(&get_directory(path)?)
}

/// Makes the entries of the directory at `path` durable. Only Unix has this operation.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    if cfg!(unix) { File::open(path)?.sync_all() } else { Ok(()) }
}

fn get_directory(path: &Path) -> io::Result<PathBuf> {
    let mut directory = std::path::absolute(path)?;
    directory.pop();
    Ok(directory)
}

#[cfg(all(test, unix))]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_failed_write_keeps_the_old_content_and_leaves_no_other_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("key");
        replace_file(&path, OWNER_ONLY_MODE, |file| file.write_all(b"old")).unwrap();
        let write_part = |file: &mut File| file.write_all(b"ne").and(Err(io::ErrorKind::StorageFull.into()));
        assert_eq!(replace_file(&path, DEFAULT_MODE, write_part).unwrap_err().kind(), io::ErrorKind::StorageFull);
        assert_eq!(fs::read(&path).unwrap(), b"old");
        assert_eq!(path.metadata().unwrap().mode() & 0o777, OWNER_ONLY_MODE);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }
}
