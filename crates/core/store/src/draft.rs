//! A new layout that waits beside the table until a version switches to it.

use std::ops::Bound;
use std::sync::Arc;

use tempfile::TempDir;
use tpir_table::{Hash, ManifestVerifier, MatrixState, PerMatrix, TableState};

use crate::log::LogWriter;
use crate::recovery::open_table;
use crate::{Result, SnapshotExport, StagedTable, View};

/// It survives a restart: once Raft has committed the switch, only a replica with the draft can apply it. Clones are
/// cheap.
#[derive(Clone)]
pub struct Draft(Arc<Inner>);

struct Inner {
    view: View,
    state: TableState,
}

impl Draft {
    /// The draft's rows, which never change.
    pub fn get_view(&self) -> &View {
        &self.0.view
    }

    /// The hash of the draft's manifest.
    pub fn get_hash(&self) -> Hash {
        self.0.view.get_manifest().hash()
    }

    pub fn get_state(&self) -> &TableState {
        &self.0.state
    }

    /// Returns each matrix's leaves in row order.
    pub fn list_leaves(&self) -> PerMatrix<Vec<Hash>> {
        self.0.state.matrices().each_ref().map(MatrixState::list_leaves)
    }

    pub fn export_snapshot(&self) -> SnapshotExport {
        SnapshotExport::new(self.0.view.clone(), self.list_leaves())
    }

    pub(crate) fn new(view: View, state: TableState) -> Self {
        Self(Arc::new(Inner { view, state }))
    }

    /// Copies the requests of `current` now, so that the switch has few to copy. Also returns the draft's files.
    pub(crate) fn open(table: StagedTable, current: &View, verifier: &ManifestVerifier) -> Result<(Self, TempDir)> {
        let StagedTable { state, log, staging, .. } = table;
        let log_writer = log.begin_write()?;
        copy_request_batches(current, 0, &log_writer)?;
        log_writer.commit()?;
        let (view, _) = open_table(staging.path().into(), log, None, |signed| verifier.verify_draft(signed))?;
        Ok((Self::new(view, state), staging))
    }

    /// Returns the draft without its copied requests, which a replacement of the table may not have.
    pub(crate) fn remove_requests(&self) -> Result<Self> {
        let Inner { view, state } = &*self.0;
        let log_writer = view.files().log.begin_write()?;
        log_writer.remove_all_requests()?;
        log_writer.commit()?;
        Ok(Self::new(view.refresh(view.segments().clone())?, state.clone()))
    }

    /// Adds the requests of `current` that [`Self::open`] did not copy.
    pub(crate) fn complete_requests(&self, current: &View, log_writer: &LogWriter) -> Result<()> {
        let newest_batch = self.0.view.log().read_request_batches(..)?.next_back().transpose()?;
        copy_request_batches(current, newest_batch.map_or(0, |(request_count, _)| request_count), log_writer)
    }
}

fn copy_request_batches(source: &View, copied_count: u64, target: &LogWriter) -> Result<()> {
    let request_counts = (Bound::Excluded(copied_count), Bound::Unbounded);
    for item in source.detect_damage(|| source.log().read_request_batches(request_counts))? {
        let (request_count, batch) = source.detect_damage(|| item)?;
        target.insert_request_batch(request_count, &batch)?;
    }
    Ok(())
}
