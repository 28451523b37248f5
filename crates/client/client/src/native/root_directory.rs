//! A client's root records on disk, one file each, beside its floor file.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use tpir_files::{DEFAULT_MODE, replace_file, sync_directory};

use super::storage_queue::StorageQueue;
use crate::sans_io::{RootRecord, Session};

pub(super) struct RootDirectory {
    path: PathBuf,
    /// The session's latest trust revision that is durable.
    saved_revision: Arc<AtomicU32>,
    queue: StorageQueue,
}

impl RootDirectory {
    /// Imports the stored records into `session`. A damaged one is an error, never an older document.
    ///
    /// If `configured_floor_file` is a symbolic link to `floor_file`, release 0.3.0 has stored records beside the link.
    pub(super) fn open(floor_file: &Path, configured_floor_file: &Path, session: &Session) -> Result<Self, String> {
        let path = floor_file.with_added_extension("roots");
        let import_records = || {
            let mut records = read_records(&path)?;
            if configured_floor_file.is_symlink() {
                records.extend(read_records(&configured_floor_file.with_added_extension("roots"))?);
            }
            session.import_root_records(&records).map_err(io::Error::other)
        };
        import_records().map_err(|error| format!("{}: {error}", path.display()))?;
        Ok(Self { path, saved_revision: Arc::new(session.get_trust_revision().into()), queue: StorageQueue::default() })
    }

    /// Returns once all that `session` has learned so far is durable.
    pub(super) async fn save_record(&self, session: &Session) -> Result<(), String> {
        if session.get_trust_revision() == self.saved_revision.load(Ordering::Acquire) {
            return Ok(());
        }
        let (path, session, saved_revision) = (self.path.clone(), session.clone(), self.saved_revision.clone());
        let save = move || {
            let revision = session.get_trust_revision();
            if revision != saved_revision.load(Ordering::Acquire) {
                write_record(&path, &session.export_root_record())?;
                saved_revision.fetch_max(revision, Ordering::Release);
            }
            Ok(())
        };
        self.queue.run_job(save).await.flatten().map_err(|error| format!("{}: {error}", self.path.display()))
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
