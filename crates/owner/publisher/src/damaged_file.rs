//! Telling a damaged database file from a disk that is failing as a whole.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};

use crate::checked_value::is_corruption;

/// Runs `open_file`. If that finds the file at `path` damaged, runs `remove_file` and then `open_file` again. Blocks.
pub fn open_or_replace<T>(
    path: &Path,
    open_file: impl Fn() -> Result<T>,
    remove_file: impl FnOnce(anyhow::Error) -> io::Result<()>,
) -> Result<T> {
    let directory = path.parent().context("the path has no parent directory")?;
    let result = open_file().or_else(|error| {
        if !is_corruption(&error) {
            return Err(error);
        }
        check_disk(directory).context("the disk also fails for a new file")?;
        remove_file(error)?;
        open_file()
    });
    tpir_files::sync_directory(directory)?;
    result.with_context(|| format!("cannot open {}", path.display()))
}

fn check_disk(directory: &Path) -> io::Result<()> {
    let file = tempfile::tempfile_in(directory)?;
    file.write_all_at(&[0], 0)?;
    file.sync_data()?;
    file.read_exact_at(&mut [0], 0)
}
