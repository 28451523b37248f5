//! The data directory holds one `table-<generation>` directory. A replacement is built beside it and renamed.
//! A replaced table with edits that its replacement lacks is kept in `superseded-<number>`, itself a data directory.
//! A draft waits in `draft-<generation>`, named after the table whose requests it has copied.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tpir_files::{LockedFile, sync_directory};

use crate::{Result, StoreError};

const TABLE_PREFIX: &str = "table-";
const STAGING_PREFIX: &str = "staging-";
const DRAFT_PREFIX: &str = "draft-";
const SUPERSEDED_PREFIX: &str = "superseded-";
/// A file in a table directory that must be kept when it is replaced.
const KEEP_MARKER: &str = "keep";
/// A file in a draft that has copied no requests, and therefore passes to the table's replacement.
const DETACHED_MARKER: &str = "detached";

pub(crate) struct DataDirectory {
    path: PathBuf,
    handle: LockedFile,
}

impl DataDirectory {
    /// Locks the directory and removes what an interrupted installation left.
    pub fn open(path: &Path) -> Result<Self> {
        if !path.is_dir() {
            return Err(StoreError::MissingDirectory(path.into()));
        }
        let handle = LockedFile::try_lock(File::open(path)?).map_err(|error| match error {
            TryLockError::WouldBlock => StoreError::Locked(path.into()),
            TryLockError::Error(error) => error.into(),
        })?;
        // A killed process may have left its last rename in the page cache.
        handle.sync_all()?;
        let directory = Self { path: path.into(), handle };
        for suffix in directory.list_suffixes(STAGING_PREFIX)? {
            fs::remove_dir_all(path.join(format!("{STAGING_PREFIX}{suffix}")))?;
        }
        directory.attach_draft()?;
        directory.remove_replaced_tables()?;
        Ok(directory)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn find_current_table(&self) -> io::Result<Option<PathBuf>> {
        Ok(self.list_generations()?.last().map(|&generation| self.get_table_path(generation)))
    }

    pub fn check_free_space(&self, required_bytes: u64) -> Result<()> {
        let free_bytes = self.count_free_bytes()?;
        if free_bytes < required_bytes {
            return Err(StoreError::InsufficientSpace { required_bytes, free_bytes });
        }
        Ok(())
    }

    pub fn count_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::fstatvfs(&*self.handle)?;
        // A file system without a size limit reports no blocks.
        Ok(if statistics.f_blocks == 0 { u64::MAX } else { statistics.f_bavail.saturating_mul(statistics.f_frsize) })
    }

    pub fn create_staging_directory(&self) -> io::Result<TempDir> {
        tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(&self.path)
    }

    /// The directory may not exist.
    pub fn get_draft_path(&self) -> io::Result<PathBuf> {
        Ok(self.path.join(format!("{DRAFT_PREFIX}{}", self.list_generations()?.last().unwrap_or(&0))))
    }

    /// Durably makes `staging`, whose files are fsynced, the current table's draft.
    pub fn replace_draft(&self, staging: TempDir) -> io::Result<()> {
        self.remove_draft()?;
        sync_directory(staging.path())?;
        fs::rename(staging.keep(), self.get_draft_path()?)?;
        self.handle.sync_all()
    }

    /// A crash may leave a part of the draft, which then fails verification.
    pub fn remove_draft(&self) -> io::Result<()> {
        match fs::remove_dir_all(self.get_draft_path()?) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    /// Durably makes the directory `source_path`, whose files are fsynced, the current table. Returns its new path.
    pub fn promote_table(&self, source_path: &Path, keeps_draft: bool) -> io::Result<PathBuf> {
        let table_path = self.get_table_path(self.list_generations()?.last().map_or(1, |newest| newest + 1));
        if keeps_draft {
            create_marker(&self.get_draft_path()?, DETACHED_MARKER)?;
        }
        fs::rename(source_path, &table_path)?;
        self.handle.sync_all()?;
        self.attach_draft()?;
        Ok(table_path)
    }

    /// Makes a detached draft, if there is one, that of the current table.
    fn attach_draft(&self) -> io::Result<()> {
        let draft_path = self.get_draft_path()?;
        for suffix in self.list_suffixes(DRAFT_PREFIX)? {
            let path = self.path.join(format!("{DRAFT_PREFIX}{suffix}"));
            if path.join(DETACHED_MARKER).try_exists()? && (path == draft_path || !draft_path.try_exists()?) {
                fs::rename(path, &draft_path)?;
                self.handle.sync_all()?;
                fs::remove_file(draft_path.join(DETACHED_MARKER))?;
            }
        }
        Ok(())
    }

    /// Also removes their drafts.
    pub fn remove_replaced_tables(&self) -> io::Result<()> {
        let (generations, draft_path) = (self.list_generations()?, self.get_draft_path()?);
        for suffix in self.list_suffixes(DRAFT_PREFIX)? {
            let path = self.path.join(format!("{DRAFT_PREFIX}{suffix}"));
            if path != draft_path {
                fs::remove_dir_all(path)?;
            }
        }
        for &generation in generations.iter().rev().skip(1) {
            let table_path = self.get_table_path(generation);
            if !table_path.join(KEEP_MARKER).try_exists()? {
                fs::remove_dir_all(table_path)?;
                continue;
            }
            let directory = self.find_superseded_path(generation)?;
            fs::create_dir_all(&directory)?;
            self.handle.sync_all()?;
            fs::rename(table_path, directory.join(format!("{TABLE_PREFIX}{generation}")))?;
            sync_directory(&directory)?;
            self.handle.sync_all()?;
            tracing::warn!(directory = %directory.display(), "kept a table with edits that its replacement may lack");
        }
        Ok(())
    }

    /// Durably exempts the table in `table_path` from deletion.
    pub fn keep_table(&self, table_path: &Path) -> io::Result<()> {
        create_marker(table_path, KEEP_MARKER)
    }

    pub fn count_superseded_tables(&self) -> io::Result<usize> {
        Ok(self.list_suffixes(SUPERSEDED_PREFIX)?.len())
    }

    /// Returns the first absent or empty directory from `generation` on. A restore makes generation numbers recur.
    fn find_superseded_path(&self, mut generation: u64) -> io::Result<PathBuf> {
        loop {
            let path = self.path.join(format!("{SUPERSEDED_PREFIX}{generation}"));
            if !path.try_exists()? || path.is_dir() && fs::read_dir(&path)?.next().is_none() {
                return Ok(path);
            }
            generation += 1;
        }
    }

    fn get_table_path(&self, generation: u64) -> PathBuf {
        self.path.join(format!("{TABLE_PREFIX}{generation}"))
    }

    fn list_generations(&self) -> io::Result<Vec<u64>> {
        let suffixes = self.list_suffixes(TABLE_PREFIX)?;
        let mut generations: Vec<u64> = suffixes.iter().filter_map(|suffix| suffix.parse().ok()).collect();
        generations.sort_unstable();
        Ok(generations)
    }

    fn list_suffixes(&self, prefix: &str) -> io::Result<Vec<String>> {
        let mut suffixes = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            suffixes.extend(entry?.file_name().to_str().and_then(|name| name.strip_prefix(prefix)).map(String::from));
        }
        Ok(suffixes)
    }
}

fn create_marker(directory: &Path, name: &str) -> io::Result<()> {
    File::create(directory.join(name))?.sync_all()?;
    sync_directory(directory)
}
