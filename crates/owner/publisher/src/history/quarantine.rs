//! History files that failed to open. The error may have been transient, and the file the only copy, so it is kept as a
//! source of batches until its replacement has no gap.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use anyhow::Result;
use tokio::time::Instant;
use tpir_replication::run_blocking;

use super::backfill::copy_all_from_peer;
use super::peers::Peer;
use crate::replica::Replica;

const FILE_NAME_PREFIX: &str = "damaged-history-";
const INITIAL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each attempt reads the file up to its first damaged page.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

pub(super) fn quarantine_file(path: &Path) -> io::Result<()> {
    fs::rename(path, path.with_file_name(format!("{FILE_NAME_PREFIX}{:016x}.redb", rand::random::<u64>())))
}

pub(super) struct Quarantine {
    paths: Vec<PathBuf>,
    retry_at: Instant,
    retry_delay: Duration,
}

impl Quarantine {
    pub async fn load(directory: PathBuf) -> Result<Self> {
        let list_paths = move || {
            let mut entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
            entries.retain(|entry| entry.file_name().to_string_lossy().starts_with(FILE_NAME_PREFIX));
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
                Ok(peer) => copy_all_from_peer(replica, &peer).await?,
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

    pub async fn delete_files(&mut self) {
        for path in std::mem::take(&mut self.paths) {
            delete_file(path).await;
        }
    }
}

async fn delete_file(path: PathBuf) {
    tracing::info!(path = %path.display(), "deleting a former history");
    if let Err(error) = run_blocking(move || fs::remove_file(path)).await {
        tracing::warn!(%error, "cannot delete a former history");
    }
}
