//! Replaces a file atomically. The new content has no name until it is complete, so a killed process leaves no file.

use std::fs::File;
use std::io::{self, Seek};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, linkat};
use tempfile::Builder;
use tpir_files::{commit_file, replace_file};

pub struct ReplacementFile {
    path: PathBuf,
    directory: PathBuf,
    file: File,
}

impl ReplacementFile {
    /// Follows a symbolic link at `path`, and keeps the permissions of an existing file.
    pub fn create(path: &Path) -> Result<Self> {
        let path = path.canonicalize().or_else(|_| std::path::absolute(path))?;
        ensure!(path.is_file() || !path.exists(), "expected a regular file; omit FILE to write to standard output");
        let directory = path.parent().context("the path has no parent directory")?.to_owned();
        let file = tempfile::tempfile_in(&directory)?;
        if let Ok(metadata) = path.metadata() {
            file.set_permissions(metadata.permissions())?;
        }
        Ok(Self { path, directory, file })
    }

    pub fn as_file(&self) -> &File {
        &self.file
    }

    /// Makes the written content durable under the destination path.
    pub fn commit(mut self) -> Result<()> {
        self.file.sync_all()?;
        let descriptor_path = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let link_file = |path: &Path| Ok(linkat(CWD, &descriptor_path, CWD, path, AtFlags::SYMLINK_FOLLOW)?);
        match Builder::new().make_in(&self.directory, link_file) {
            Ok(link) => commit_file(&self.file, link.path(), &self.path)?,
            // Only a file system with `O_TMPFILE` can link an unnamed file.
            Err(_) => replace_file(&self.path, self.file.metadata()?.mode(), |copy| {
                self.file.rewind()?;
                io::copy(&mut self.file, copy).map(drop)
            })?,
        }
        Ok(())
    }
}
