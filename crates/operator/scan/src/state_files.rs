//! What a scan server keeps across restarts: the newest root document, and the owner's suspension of operators.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tpir_files::{DEFAULT_MODE, STATE_DIRECTORY_VARIABLE, replace_file};
use tpir_protocol::StorageFormat;
use tpir_protocol::advice::Suspension;

use crate::fallback_monitor::FallbackMonitor;

/// Of a [`Suspension`] and the time at which it was received.
const SUSPENSION_FORMAT: StorageFormat = StorageFormat(1);

pub(crate) struct StateFiles {
    pub root_file: PathBuf,
    suspension_file: PathBuf,
    write_lock: Mutex<()>,
}

impl StateFiles {
    /// The files are in the service's state directory if it has one, and otherwise beside `deployment_file`.
    pub fn locate(deployment_file: &Path) -> Self {
        let base_path = match (std::env::var_os(STATE_DIRECTORY_VARIABLE), deployment_file.file_name()) {
            (Some(directory), Some(name)) => Path::new(&directory).join(name),
            _ => deployment_file.into(),
        };
        Self {
            root_file: base_path.with_extension("root"),
            suspension_file: base_path.with_extension("suspension"),
            write_lock: Mutex::default(),
        }
    }

    /// Sets `suspension` in `monitor`, even if an earlier write hangs. Then blocks until the newest one is stored.
    pub fn apply_suspension(&self, suspension: &Suspension, monitor: &Mutex<FallbackMonitor>) -> Result<()> {
        monitor.lock().set_suspension(suspension, Instant::now());
        let _guard = self.write_lock.lock();
        let newest = monitor.lock().get_suspension(Instant::now());
        let bytes = SUSPENSION_FORMAT.encode(&(newest, SystemTime::now()));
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tpir_pir::OperatorId;

    use super::*;

    #[test]
    fn suspensions_apply_during_a_hung_write_and_the_newest_is_stored() {
        let directory = tempfile::tempdir().unwrap();
        let files = &StateFiles::locate(&directory.path().join("deployment.toml"));
        let monitor = &Mutex::new(FallbackMonitor::new(Instant::now()));
        std::thread::scope(|scope| {
            let _hung_write = files.write_lock.lock();
            for count in [2, 1] {
                let operators = OperatorId::all().take(count).collect();
                let suspension = Suspension { operators, duration: Duration::from_secs(600) };
                scope.spawn(move || files.apply_suspension(&suspension, monitor).unwrap());
                tpir_fixtures::wait_until("it applies", || monitor.lock().list_suspects(Instant::now()).len() == count);
            }
        });
        assert_eq!(files.load_suspension(SystemTime::now()).unwrap().unwrap().operators.len(), 1);
    }
}
