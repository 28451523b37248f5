//! Atomic and durable file writes.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pem::{EncodeConfig, LineEnding, Pem};
use rustls::pki_types::CertificateDer;
use serde::Serialize;
use tpir_files::{OWNER_ONLY_MODE, replace_file, sync_directory};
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

/// An empty file that exists while a command writes the files of its directory, so that the next run detects an interruption.
pub(crate) struct ProgressMarker {
    directory: PathBuf,
    path: PathBuf,
}

impl ProgressMarker {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), path: directory.join(".incomplete") }
    }

    pub fn exists(&self) -> bool {
        self.path.exists()
    }

    /// Also creates the directory.
    pub fn create(&self) -> Result<()> {
        fs::create_dir_all(&self.directory)
            .and_then(|()| File::create(&self.path))
            .and_then(|_| sync_directory(&self.directory))
            .with_context(|| format!("cannot create {}", self.path.display()))
    }

    pub fn remove(&self) -> Result<()> {
        if self.exists() {
            fs::remove_file(&self.path).with_context(|| format!("cannot remove {}", self.path.display()))?;
        }
        Ok(())
    }
}

/// Fills `directory` by calling `write_keys`, which writes `public_file_name` once the keys are complete. The directory
/// must be absent or empty, unless a call was interrupted before that file existed, so that nobody can have used its keys.
pub(crate) fn create_key_directory(
    directory: &Path,
    public_file_name: &str,
    write_keys: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let marker = ProgressMarker::new(directory);
    if !marker.exists() || directory.join(public_file_name).exists() {
        create_empty_directory(directory)?;
    }
    marker.create()?;
    write_keys()?;
    marker.remove()
}

pub(crate) fn read_text(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn read_key(path: &Path) -> Result<String> {
    tpir_files::read_key_file(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Returns only the certificates of the PEM file at `path`, which may also hold a private key. Every certificate that is
/// copied to a public file must be read with this function.
pub(crate) fn read_certificates_pem(path: &Path) -> Result<String> {
    let certificates = load_certificates(path)?;
    ensure!(!certificates.is_empty(), "{} holds no certificate", path.display());
    Ok(encode_certificates(&certificates))
}

/// Certificates are compared and signed as text, so each must have a single encoding.
pub(crate) fn encode_certificates(certificates: &[CertificateDer]) -> String {
    let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
    certificates.iter().map(|der| pem::encode_config(&Pem::new("CERTIFICATE", der.to_vec()), config)).collect()
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize, mode: FileMode) -> Result<()> {
    write_text(path, &toml::to_string(value)?, mode)
}

/// Returns whether `path` had to be written.
pub(crate) fn update_toml(path: &Path, value: &impl Serialize, mode: FileMode) -> Result<bool> {
    update_text(path, &toml::to_string(value)?, mode)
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
