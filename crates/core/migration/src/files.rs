//! The format 1 files in a data directory.
//!
//! Before a store opens the directory, they are *archived*: renamed into `format-1/`, which is itself a format 1 data
//! directory. The store thus never sees them, and cannot take them for damage.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tpir_files::{LockedFile, sync_directory};
use tpir_store::StoreError;
use tpir_table::ManifestVerifier;

use crate::Head;
use crate::format_1::{ignore_damage, is_format_1_raft_log, is_format_1_table};

pub(crate) const ARCHIVE_DIRECTORY: &str = "format-1";
pub(crate) const TABLE_PREFIX: &str = "table-";
const RAFT_LOG_PREFIX: &str = "raft.redb";

/// Includes the archived files.
pub struct Format1Files {
    data_directory: PathBuf,
    pub(crate) table_paths: Vec<PathBuf>,
    pub(crate) raft_log_paths: Vec<PathBuf>,
}

impl Format1Files {
    /// Returns `None` if there are none, or `data_directory` does not exist. Changes nothing. Blocks.
    pub fn find(data_directory: &Path) -> Result<Option<Self>> {
        let find_files = || -> Result<Self> {
            let (mut table_paths, mut raft_log_paths) = (list_tables(data_directory, true)?, Vec::new());
            let raft_log_path = data_directory.join(RAFT_LOG_PREFIX);
            if raft_log_path.try_exists()?
                && ignore_damage(is_format_1_raft_log(&raft_log_path))?.unwrap_or(!table_paths.is_empty())
            {
                raft_log_paths.push(raft_log_path);
            }
            table_paths.extend(list_entries(&data_directory.join(ARCHIVE_DIRECTORY), TABLE_PREFIX)?);
            raft_log_paths.extend(list_entries(&data_directory.join(ARCHIVE_DIRECTORY), RAFT_LOG_PREFIX)?);
            Ok(Self { data_directory: data_directory.into(), table_paths, raft_log_paths })
        };
        let files = find_files().with_context(|| format!("cannot read {}", data_directory.display()))?;
        Ok((!files.table_paths.is_empty() || !files.raft_log_paths.is_empty()).then_some(files))
    }

    pub fn has_raft_log(&self) -> bool {
        !self.raft_log_paths.is_empty()
    }

    /// Returns the path and the head of each table, except those whose log is damaged. Blocks.
    pub fn read_heads(&self, verifier: &ManifestVerifier) -> Result<Vec<(PathBuf, Head)>> {
        let mut heads = Vec::new();
        for path in &self.table_paths {
            heads.extend(ignore_damage(Head::read(path, verifier))?.map(|head| (path.clone(), head)));
        }
        Ok(heads)
    }

    /// Durably moves the files into the archive. The caller holds the lock of [`lock_directory`]. Blocks.
    pub fn archive(&self) -> Result<()> {
        let archive_path = self.data_directory.join(ARCHIVE_DIRECTORY);
        let move_files = || {
            fs::create_dir_all(&archive_path)?;
            sync_directory(&self.data_directory)?;
            // A damaged Raft log is recognised only by the table beside it, so it moves first.
            let paths = self.raft_log_paths.iter().chain(&self.table_paths);
            for path in paths.filter(|path| !path.starts_with(&archive_path)) {
                rename_durably(path, &archive_path.join(path.file_name().unwrap_or_default()))?;
            }
            io::Result::Ok(())
        };
        move_files().with_context(|| format!("cannot move the format 1 files into {}", archive_path.display()))
    }
}

/// Blocks.
pub fn has_format_2_table(data_directory: &Path) -> Result<bool> {
    Ok(!list_tables(data_directory, false)?.is_empty())
}

/// Takes the lock that the stores of both releases hold, until the result is dropped.
pub fn lock_directory(data_directory: &Path) -> Result<LockedFile> {
    if !data_directory.is_dir() {
        return Err(StoreError::MissingDirectory(data_directory.into()).into());
    }
    let handle = File::open(data_directory).with_context(|| format!("cannot open {}", data_directory.display()))?;
    match LockedFile::try_lock(handle) {
        Err(TryLockError::WouldBlock) => Err(StoreError::Locked(data_directory.into()).into()),
        result => Ok(result?),
    }
}

/// Returns the entries whose names start with `prefix`, or none if `directory` does not exist.
pub(crate) fn list_entries(directory: &Path, prefix: &str) -> io::Result<Vec<PathBuf>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?.collect::<io::Result<Vec<_>>>()?,
    };
    let entries = entries.iter().filter(|entry| entry.file_name().as_encoded_bytes().starts_with(prefix.as_bytes()));
    Ok(entries.map(fs::DirEntry::path).collect())
}

/// Replaces nothing: if `target` exists, the new name has a numeric extension. Returns the new path.
pub(crate) fn rename_durably(source: &Path, target: &Path) -> io::Result<PathBuf> {
    let (mut unused_path, mut index) = (target.to_path_buf(), 1);
    while unused_path.try_exists()? {
        index += 1;
        unused_path = target.with_added_extension(index.to_string());
    }
    fs::rename(source, &unused_path)?;
    [&unused_path, source].iter().filter_map(|path| path.parent()).try_for_each(sync_directory)?;
    Ok(unused_path)
}

fn list_tables(data_directory: &Path, is_format_1: bool) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for path in list_entries(data_directory, TABLE_PREFIX)? {
        if path.is_dir() && is_format_1_table(&path)? == is_format_1 {
            paths.push(path);
        }
    }
    Ok(paths)
}
