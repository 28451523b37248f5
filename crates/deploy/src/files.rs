//! Atomic and durable file writes.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use pem::{EncodeConfig, LineEnding, Pem};
use serde::Serialize;
use tpir_files::{OWNER_ONLY_MODE, replace_file};
use tpir_transport::load_certificates;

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

/// Returns only the certificates of the PEM file at `path`, which may also hold a private key. Every certificate that is
/// copied to a public file must be read with this function.
pub(crate) fn read_certificates_pem(path: &Path) -> Result<String> {
    let certificates = load_certificates(path)?;
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    Ok(certificates.iter().map(|der| pem::encode_config(&Pem::new("CERTIFICATE", der.to_vec()), config)).collect())
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize, mode: FileMode) -> Result<()> {
    write_text(path, &toml::to_string(value)?, mode)
}

/// Adds `text` to a node's configuration file and keeps its comments.
pub(crate) fn append_config(path: &Path, text: &str) -> Result<()> {
    write_text(path, &format!("{}\n{text}", read_text(path)?), FileMode::Public)
}

/// Returns whether `path` had to be written.
pub(crate) fn update_text(path: &Path, text: &str, mode: FileMode) -> Result<bool> {
    let is_outdated = fs::read(path).ok().is_none_or(|bytes| bytes != text.as_bytes());
    if is_outdated {
        write_text(path, text, mode)?;
    }
    Ok(is_outdated)
}

/// Replaces `path` atomically. A replaced file keeps its owner, so root can renew a service account's key.
pub(crate) fn write_text(path: &Path, text: &str, mode: FileMode) -> Result<()> {
    let write_content = |file: &mut File| {
        file.write_all(text.as_bytes())?;
        file.set_permissions(Permissions::from_mode(mode as u32))?;
        fs::metadata(path).map_or(Ok(()), |previous| fchown(file, Some(previous.uid()), Some(previous.gid())))
    };
    replace_file(path, OWNER_ONLY_MODE, write_content).with_context(|| format!("cannot write {}", path.display()))
}
