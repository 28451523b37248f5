//! A client's root records on disk, one file each, beside its floor file.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use tpir_files::{DEFAULT_MODE, replace_file, sync_directory};

use super::storage_queue::{CoalescingQueue, StorageQueue};
use crate::sans_io::{RootRecord, Session};

pub(super) struct RootDirectory {
    path: PathBuf,
    /// The session's latest trust revision that is durable.
    saved_revision: Arc<AtomicU32>,
    queue: StorageQueue,
    /// The directory's records at the latest successful [`Self::import_new_records`].
    imported_names: Arc<Mutex<BTreeSet<String>>>,
    imports: CoalescingQueue<Result<(), String>>,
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
        Ok(Self::new(path, session.get_trust_revision()))
    }

    fn new(path: PathBuf, saved_revision: u32) -> Self {
        Self {
            path,
            saved_revision: Arc::new(saved_revision.into()),
            queue: StorageQueue::default(),
            imported_names: Arc::default(),
            imports: CoalescingQueue::new(),
        }
    }

    /// Returns the same directory with new queues, for a new session in the child of a `fork`.
    pub(super) fn recreate_in_child(&self) -> Self {
        Self::new(self.path.clone(), 0)
    }

    /// Returns once `session` has every record that any process stored before this call.
    pub(super) async fn import_new_records(&self, session: &Session) -> Result<(), String> {
        let (path, session, imported_names) = (self.path.clone(), session.clone(), self.imported_names.clone());
        let import_records = move || -> io::Result<()> {
            let names = list_record_names(&path)?;
            if names != *imported_names.lock() {
                session.import_root_records(&read_records(&path)?).map_err(io::Error::other)?;
                *imported_names.lock() = names;
            }
            Ok(())
        };
        let result = self.imports.join_next_job(move || import_records().map_err(|error| error.to_string())).await;
        result.flatten().map_err(|error| format!("{}: {error}", self.path.display()))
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

fn list_record_names(directory: &Path) -> io::Result<BTreeSet<String>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(BTreeSet::new()),
        entries => entries?,
    };
    let mut names = BTreeSet::new();
    for entry in entries {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.ends_with(RootRecord::NAME_SUFFIX) && !name.starts_with('.') {
            names.insert(name);
        }
    }
    Ok(names)
}

fn read_records(directory: &Path) -> io::Result<Vec<RootRecord>> {
    let read_record = |name: String| Ok(RootRecord { bytes: fs::read(directory.join(&name))?, name });
    list_record_names(directory)?.into_iter().map(read_record).collect()
}

fn write_record(directory: &Path, record: &RootRecord) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    replace_file(&directory.join(&record.name), DEFAULT_MODE, |file| file.write_all(&record.bytes))?;
    sync_directory(&directory.join(".."))
}
