//! Archived format 1 data, from a node's start until a confirmed format 2 table has replaced it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tokio_util::task::AbortOnDropHandle;
use tpir_replication::run_blocking;
use tpir_store::{Store, View};
use tpir_table::ManifestVerifier;

use crate::files::{ARCHIVE_DIRECTORY, lock_directory, rename_durably};
use crate::format_1::{ignore_damage, read_newest_proposal};
use crate::succession::{contains_version, is_confirmed};
use crate::{Format1Files, Head};

/// A store deletes directories with this prefix when it opens, so it completes an interrupted deletion.
const DELETED_DIRECTORY: &str = "staging-format-1";
/// A store counts directories with this prefix, and never deletes them.
const SUPERSEDED_DIRECTORY: &str = "superseded-format-1";

pub struct ArchivedData {
    data_directory: PathBuf,
    /// Of the tables and of the Raft logs.
    pub(crate) heads: Vec<Head>,
    has_damaged_file: bool,
}

impl ArchivedData {
    /// Archives the format 1 files of a node that is starting. Returns `None` if it has none. Blocks.
    pub fn create(data_directory: &Path, verifier: &ManifestVerifier) -> Result<Option<Self>> {
        let _lock = lock_directory(data_directory)?;
        let Some(files) = Format1Files::find(data_directory)? else { return Ok(None) };
        let mut heads: Vec<_> = files.read_heads(verifier)?.into_iter().map(|(_, head)| head).collect();
        let mut has_damaged_file = heads.len() < files.table_paths.len();
        for path in &files.raft_log_paths {
            match ignore_damage(read_newest_proposal(path))? {
                Some(proposal) => heads.extend(proposal),
                None => has_damaged_file = true,
            }
        }
        files.archive()?;
        let version = heads.iter().map(|head| head.version).max();
        tracing::warn!(version, "the data directory has format 1 data, which `tpir migrate publisher` replaces");
        Ok(Some(Self { data_directory: data_directory.into(), heads, has_damaged_file }))
    }

    /// Waits until `store` has a confirmed version. Then deletes the archive if that version provably contains all of
    /// it, and otherwise keeps it as a superseded table. After a failure, the node's next start tries again.
    ///
    /// Dropping the result stops the task.
    pub fn spawn_retirement(self, store: Store) -> AbortOnDropHandle<()> {
        AbortOnDropHandle::new(tokio::spawn(self.retire_after_confirmation(store)))
    }

    async fn retire_after_confirmation(self, store: Store) {
        let mut positions = store.subscribe();
        let view = loop {
            match store.get_view() {
                Ok(view) if is_confirmed(view.get_manifest()) => break view,
                _ => positions.changed().await.expect("the store holds the sender"),
            }
        };
        if let Err(error) = run_blocking(move || self.retire_archive(&view)).await {
            tracing::error!(error = format!("{error:#}"), "cannot remove the format 1 data");
        }
    }

    fn retire_archive(&self, view: &View) -> Result<()> {
        let mut is_contained = !self.has_damaged_file;
        for head in &self.heads {
            is_contained &= contains_version(view, head)?;
        }
        let rename_archive =
            |name| rename_durably(&self.data_directory.join(ARCHIVE_DIRECTORY), &self.data_directory.join(name));
        if is_contained {
            fs::remove_dir_all(rename_archive(DELETED_DIRECTORY)?)?;
            tracing::info!("deleted the format 1 data, which the table contains");
        } else {
            let directory = rename_archive(SUPERSEDED_DIRECTORY)?;
            tracing::warn!(directory = %directory.display(), "kept format 1 data with edits that the table may lack");
        }
        Ok(())
    }
}
