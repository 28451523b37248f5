//! History files that failed to open. The error may have been transient, and the file the only copy, so it is kept as a
//! source of batches until its replacement has no gap.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, bail};
use tokio::time::Instant;
use tpir_replication::run_blocking;

use super::copying::copy_all_from_peer;
use super::peers::Peer;
use super::store::{FILE_NAME, QUARANTINED_FILE_PREFIX, quarantine_file};
use crate::replica::Replica;
use crate::session::RequestClass;

const INITIAL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each attempt reads the file up to its first damaged page.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

pub(super) struct Quarantine {
    paths: Vec<PathBuf>,
    retry_at: Instant,
    retry_delay: Duration,
}

impl Quarantine {
    pub async fn load(directory: PathBuf) -> Result<Self> {
        let list_paths = move || {
            let mut entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
            entries.retain(|entry| entry.file_name().to_string_lossy().starts_with(QUARANTINED_FILE_PREFIX));
            io::Result::Ok(entries.iter().map(fs::DirEntry::path).collect())
        };
        Ok(Self { paths: run_blocking(list_paths).await?, retry_at: Instant::now(), retry_delay: INITIAL_RETRY_DELAY })
    }

    /// Fills gaps from each file that opens now, and then deletes that file. Does nothing before the next retry is due.
    pub async fn restore_batches(&mut self, replica: &Replica) -> Result<()> {
        if Instant::now() < self.retry_at {
            return Ok(());
        }
        for path in std::mem::take(&mut self.paths) {
            // The file may have batches of versions that an unconfirmed table still lacks.
            let is_table_confirmed = replica.is_table_confirmed();
            let is_exhausted = match Peer::open_file(path.clone(), &replica.table).await {
                Ok(peer) => {
                    swap_unless_copy_fits(replica, path.clone()).await?;
                    copy_all_from_peer(replica, &peer).await?
                }
                Err(error) => {
                    tracing::warn!(path = %path.display(), error = format!("{error:#}"), "cannot read a former history");
                    false
                }
            };
            if is_exhausted && is_table_confirmed {
                delete_file(path).await;
            } else {
                self.paths.push(path);
            }
        }
        self.retry_at = Instant::now() + self.retry_delay;
        self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
        Ok(())
    }

    /// Makes room for the history that a peer is delivering.
    pub async fn delete_files_if_disk_is_full(&mut self, replica: &Replica) -> Result<()> {
        let history = replica.table.history.clone();
        let space = run_blocking(move || history.measure_disk_space()).await?;
        if space.check_reserve(&replica.config.edits, RequestClass::Interactive, 0).is_err() {
            self.delete_files().await;
        }
        Ok(())
    }

    pub async fn delete_files(&mut self) {
        for path in std::mem::take(&mut self.paths) {
            delete_file(path).await;
        }
    }
}

/// If the disk has no room for a copy of the file at `path`, and the current history is smaller, quarantines that one
/// instead and stops the replica.
async fn swap_unless_copy_fits(replica: &Replica, path: PathBuf) -> Result<()> {
    let (history, config) = (replica.table.history.clone(), replica.config.clone());
    run_blocking(move || {
        let current_path = config.data_directory.join(FILE_NAME);
        let count_bytes = |path: &Path| path.metadata().map(|metadata| metadata.blocks() * 512);
        let byte_count = count_bytes(&path)?;
        if byte_count <= count_bytes(&current_path)?
            || history.measure_disk_space()?.check_reserve(&config.edits, RequestClass::Bulk, byte_count).is_ok()
        {
            return Ok(());
        }
        quarantine_file(&current_path)?;
        fs::rename(&path, &current_path)?;
        tpir_files::sync_directory(&config.data_directory)?;
        bail!("the former {FILE_NAME} is readable and back in use; start the replica again")
    })
    .await
}

async fn delete_file(path: PathBuf) {
    tracing::info!(path = %path.display(), "deleting a former history");
    if let Err(error) = run_blocking(move || fs::remove_file(path)).await {
        tracing::warn!(%error, "cannot delete a former history");
    }
}
