//! What a scan server keeps across restarts: the newest root document, and the owner's suspension of operators.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use tpir_files::{DEFAULT_MODE, STATE_DIRECTORY_VARIABLE, replace_file};
use tpir_protocol::StorageFormat;
use tpir_protocol::advice::Suspension;

/// Of a [`Suspension`] and the time at which it was received.
const SUSPENSION_FORMAT: StorageFormat = StorageFormat(1);

pub(crate) struct StateFiles {
    pub root_file: PathBuf,
    suspension_file: PathBuf,
}

impl StateFiles {
    /// The files are in the service's state directory if it has one, and otherwise beside `deployment_file`.
    pub fn locate(deployment_file: &Path) -> Self {
        let base_path = match (std::env::var_os(STATE_DIRECTORY_VARIABLE), deployment_file.file_name()) {
            (Some(directory), Some(name)) => Path::new(&directory).join(name),
            _ => deployment_file.into(),
        };
        Self { root_file: base_path.with_extension("root"), suspension_file: base_path.with_extension("suspension") }
    }

    /// Blocks.
    pub fn store_suspension(&self, suspension: &Suspension, now: SystemTime) -> Result<()> {
        let bytes = SUSPENSION_FORMAT.encode(&(suspension, now));
        replace_file(&self.suspension_file, DEFAULT_MODE, |file| file.write_all(&bytes))
            .with_context(|| format!("cannot write {}", self.suspension_file.display()))
    }

    /// Returns the stored suspension with the duration that remains at `now`.
    pub fn load_suspension(&self, now: SystemTime) -> Result<Option<Suspension>> {
        let load = || {
            let (suspension, received_at): (Suspension, SystemTime) = match std::fs::read(&self.suspension_file) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                bytes => SUSPENSION_FORMAT.decode(&bytes?)?,
            };
            let duration = suspension.duration.saturating_sub(now.duration_since(received_at).unwrap_or_default());
            anyhow::Ok(Some(Suspension { duration, ..suspension }).filter(Suspension::is_valid))
        };
        load().with_context(|| format!("cannot load {}", self.suspension_file.display()))
    }
}
