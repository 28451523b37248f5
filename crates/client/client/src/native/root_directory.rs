//! A client's root records on disk, one file each, beside its floor file.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tpir_files::{DEFAULT_MODE, replace_file, sync_directory};

use super::floor_file::UPDATE_TIMEOUT;
use crate::sans_io::{RootRecord, Session};

pub(super) struct RootDirectory {
    path: PathBuf,
    /// The session's latest trust revision that is durable.
    saved_revision: Mutex<u32>,
}

impl RootDirectory {
    /// Imports the stored records into `session`. A damaged one is an error, never an older document.
    pub(super) fn open(floor_file: &Path, session: &Session) -> Result<Self, String> {
        let path = floor_file.with_added_extension("roots");
        let import_records = || session.import_root_records(&read_records(&path)?).map_err(io::Error::other);
        import_records().map_err(|error| format!("{}: {error}", path.display()))?;
        Ok(Self { path, saved_revision: Mutex::new(session.get_trust_revision()) })
    }

    /// Returns once all that `session` has learned so far is durable.
    pub(super) async fn save_record(&self, session: &Session) -> Result<(), String> {
        let save = async {
            let mut saved_revision = self.saved_revision.lock().await;
            let revision = session.get_trust_revision();
            if revision != *saved_revision {
                let (path, record) = (self.path.clone(), session.export_root_record());
                spawn_blocking(move || write_record(&path, &record)).await??;
                *saved_revision = revision;
            }
            io::Result::Ok(())
        };
        let result = timeout(UPDATE_TIMEOUT, save).await.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| format!("{}: {error}", self.path.display()))
    }
}

fn read_records(directory: &Path) -> io::Result<Vec<RootRecord>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?,
    };
    let mut records = Vec::new();
    for entry in entries {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.ends_with(RootRecord::NAME_SUFFIX) && !name.starts_with('.') {
            records.push(RootRecord { name, bytes: fs::read(entry.path())? });
        }
    }
    Ok(records)
}

fn write_record(directory: &Path, record: &RootRecord) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    replace_file(&directory.join(&record.name), DEFAULT_MODE, |file| file.write_all(&record.bytes))?;
    sync_directory(&directory.join(".."))
}
