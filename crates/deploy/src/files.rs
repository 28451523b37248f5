//! Atomic and durable file writes.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tempfile::NamedTempFile;

#[derive(Clone, Copy)]
pub(crate) enum FileMode {
    Public = 0o644,
    Secret = 0o600,
}

/// Creates `directory`, or accepts an empty one. Existing keys are never overwritten.
pub(crate) fn create_empty_directory(directory: &Path) -> Result<()> {
    let mut entries = fs::create_dir_all(directory)
        .and_then(|()| fs::read_dir(directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    ensure!(entries.next().is_none(), "{} already exists and is not empty", directory.display());
    Ok(())
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize, mode: FileMode) -> Result<()> {
    write_text(path, &toml::to_string(value)?, mode)
}

/// Adds `text` to a node's configuration file and keeps its comments.
pub(crate) fn append_config(path: &Path, text: &str) -> Result<()> {
    write_text(path, &format!("{}\n{text}", read_text(path)?), FileMode::Public)
}

/// Replaces `path` atomically. A replaced file keeps its owner, so root can renew a service account's key.
pub(crate) fn write_text(path: &Path, text: &str, mode: FileMode) -> Result<()> {
    let replace_file = || {
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        let mut file = NamedTempFile::new_in(&directory)?;
        file.write_all(text.as_bytes())?;
        file.as_file().set_permissions(Permissions::from_mode(mode as u32))?;
        if let Ok(previous) = fs::metadata(path) {
            fchown(&file, Some(previous.uid()), Some(previous.gid()))?;
        }
        file.as_file().sync_all()?;
        file.persist(path)?;
        sync_directory(&directory)
    };
    replace_file().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn sync_directory(directory: &Path) -> std::io::Result<()> {
    File::open(directory)?.sync_all()
}
