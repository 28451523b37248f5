//! Exchanges reservations with the other clients of a floor file, through one file for each in `<floor_file>.reservations`.
//!
//! Nothing here is durable and every error is ignored: a lost reservation only makes its operation repeat.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::storage_queue::StorageQueue;
use super::transport::{Owner, get_current_owner};
use crate::sans_io::Floor;

/// Bounds the wait of an ending runtime for a job that is writing the export.
const REMOVAL_TIMEOUT: Duration = Duration::from_millis(500);

/// Clones share the exchange.
#[derive(Clone)]
pub(super) struct ReservationDirectory {
    path: Arc<Path>,
    queue: StorageQueue,
    task: Arc<Mutex<Option<TaskUsage>>>,
}

/// The running task holds one reference, and each of its users another.
type TaskUsage = (Owner, Weak<()>);

/// One client's file, which exists only while it has reservations to export.
struct ExportFile {
    directory: Arc<Path>,
    path: PathBuf,
    exists: bool,
}

/// Removes the file when its task ends. A process can exit without dropping a job of the blocking pool, so no job owns it.
struct ExportOwner(Arc<Mutex<Option<ExportFile>>>);

impl ExportOwner {
    /// Returns a job that calls [`ExportFile::exchange_exports`], unless `self` has been dropped.
    fn create_job(&self, export: Option<Vec<u8>>) -> impl FnOnce() -> Option<Vec<Vec<u8>>> + use<> {
        let file = self.0.clone();
        move || file.lock().as_mut()?.exchange_exports(export)
    }
}

impl Drop for ExportOwner {
    fn drop(&mut self) {
        drop(self.0.try_lock_for(REMOVAL_TIMEOUT).map(|mut file| file.take()));
    }
}

impl ReservationDirectory {
    pub(super) fn new(floor_path: &Path) -> Self {
        Self {
            path: floor_path.with_added_extension("reservations").into(),
            queue: StorageQueue::default(),
            task: Arc::default(),
        }
    }

    /// Exchanges for as long as any caller keeps the returned value, or `floor` has reservations to export.
    pub(super) fn start_exchange(&self, floor: &Floor, clock_origin: Instant) -> Arc<()> {
        let (mut task, owner) = (self.task.lock(), get_current_owner());
        let running_task = task.as_ref().filter(|(task_owner, _)| *task_owner == owner);
        running_task.and_then(|(_, usage)| usage.upgrade()).unwrap_or_else(|| {
            let usage = Arc::new(());
            *task = Some((owner, Arc::downgrade(&usage)));
            tokio::spawn(self.clone().run_exchange(floor.clone(), clock_origin, usage.clone()));
            usage
        })
    }

    async fn run_exchange(self, floor: Floor, clock_origin: Instant, mut usage: Arc<()>) -> Option<()> {
        let path = self.path.join(format!("{:016x}", getrandom::u64().ok()?));
        let file = ExportFile { directory: self.path.clone(), path, exists: false };
        let (owner, mut has_export) = (ExportOwner(Arc::new(Mutex::new(Some(file)))), false);
        loop {
            let export = floor.export_reservations(clock_origin.elapsed());
            if export.is_none() && !has_export {
                usage = Arc::try_unwrap(usage).err()?;
            }
            has_export = export.is_some();
            if let Some(imports) = self.queue.run_job(owner.create_job(export)).await.ok()? {
                floor.import_reservations(&imports, clock_origin.elapsed());
            }
            sleep(Floor::EXCHANGE_INTERVAL).await;
        }
    }
}

impl ExportFile {
    /// Stores `export`, and returns the contents of the other files that are recent. Removes those that are not.
    /// Returns `None` if the directory exists and cannot be listed.
    fn exchange_exports(&mut self, export: Option<Vec<u8>>) -> Option<Vec<Vec<u8>>> {
        match export {
            Some(bytes) => _ = self.write_content(&bytes),
            None => self.remove_file(),
        }
        let paths = match fs::read_dir(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Some(Vec::new()),
            result => result.ok()?.flatten().map(|entry| entry.path()),
        };
        let read_export = |path: PathBuf| {
            if get_file_age(&path)? > Floor::MAX_EXPORT_AGE {
                _ = fs::remove_file(path);
                return None;
            }
            fs::read(path).ok()
        };
        Some(paths.filter(|path| *path != self.path).filter_map(read_export).collect())
    }

    fn write_content(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.exists = true;
        fs::create_dir_all(&self.directory)?;
        let temporary_path = self.path.with_added_extension("tmp");
        fs::write(&temporary_path, bytes)?;
        fs::rename(temporary_path, &self.path)
    }

    fn remove_file(&mut self) {
        if std::mem::take(&mut self.exists) {
            _ = fs::remove_file(&self.path);
        }
    }
}

impl Drop for ExportFile {
    fn drop(&mut self) {
        self.remove_file();
    }
}

/// The clock may have stepped back since the file was written.
fn get_file_age(path: &Path) -> Option<Duration> {
    Some(fs::metadata(path).ok()?.modified().ok()?.elapsed().unwrap_or_else(|error| error.duration()))
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn export_is_removed_with_its_task_although_a_job_is_pending() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("export");
        let file = ExportFile { directory: directory.path().into(), path: path.clone(), exists: false };
        let owner = ExportOwner(Arc::new(Mutex::new(Some(file))));
        owner.create_job(Some(vec![1]))();
        assert!(path.exists());
        let pending_job = owner.create_job(Some(vec![2]));
        drop(owner);
        assert!(!path.exists());
        pending_job();
        assert!(!path.exists());
    }

    #[test]
    fn export_of_a_stopped_process_is_removed_even_after_a_clock_step() {
        let directory = tempfile::tempdir().unwrap();
        let [mut stopped_file, mut file] = ["stopped", "running"].map(|name| ExportFile {
            directory: directory.path().into(),
            path: directory.path().join(name),
            exists: false,
        });
        let offset = Duration::from_secs(3600);
        for time in [SystemTime::now() - offset, SystemTime::now() + offset] {
            stopped_file.exchange_exports(Some(vec![1]));
            fs::File::open(&stopped_file.path).unwrap().set_modified(time).unwrap();
            assert!(file.exchange_exports(None).unwrap().is_empty() && !stopped_file.path.exists());
        }
    }
}
