//! A new layout that waits beside the table until a version switches to it.

use std::ops::Bound;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tempfile::TempDir;
use tpir_table::{Hash, ManifestVerifier, MatrixState, PerMatrix, TableState};

use crate::log::LogWriter;
use crate::recovery::open_table;
use crate::{Result, SnapshotExport, StagedTable, View};

/// Its files are in a staging directory, so a restart deletes them. Clones are cheap.
#[derive(Clone)]
pub struct Draft(Arc<Inner>);

struct Inner {
    view: View,
    state: TableState,
    /// The store takes it at the switch.
    staging: Mutex<Option<TempDir>>,
}

impl Draft {
    /// The draft's rows, which never change.
    pub fn get_view(&self) -> &View {
        &self.0.view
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

    /// Copies the requests of `current` now, so that the switch has few to copy.
    pub(crate) fn open(table: StagedTable, current: &View, verifier: &ManifestVerifier) -> Result<Self> {
        let StagedTable { state, log, staging, .. } = table;
        let log_writer = log.begin_write()?;
        copy_request_batches(current, 0, &log_writer)?;
        log_writer.commit()?;
        let (view, _) = open_table(staging.path().into(), log, Weak::new(), |signed| verifier.verify_draft(signed))?;
        Ok(Self(Arc::new(Inner { view, state, staging: Some(staging).into() })))
    }

    /// Adds the requests of `current` that [`Self::open`] did not copy.
    pub(crate) fn complete_requests(&self, current: &View, log_writer: &LogWriter) -> Result<()> {
        let newest_batch = self.0.view.log().read_request_batches(..)?.next_back().transpose()?;
        copy_request_batches(current, newest_batch.map_or(0, |(request_count, _)| request_count), log_writer)
    }

    pub(crate) fn take_staging_directory(&self) -> Option<TempDir> {
        self.0.staging.lock().take()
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
