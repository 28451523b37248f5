//! This replica's copy of the table: the store, and planners that follow it so that a new leader scans nothing.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tpir_placement::Planner;
use tpir_store::{Position, Store, StoreError, View};
use tpir_table::{MatrixId, PerMatrix, Record, TableError, Transition, VersionRecord, decode_row};

use crate::history::History;
use crate::index::IndexerCache;

pub type Planners = PerMatrix<Planner>;

/// Clones refer to the same table.
#[derive(Clone)]
pub struct LocalTable {
    pub store: Store,
    pub history: History,
    pub indexers: IndexerCache,
    planners: Arc<Mutex<Option<(Position, Planners)>>>,
    /// What this replica computed for its newest proposal, so that it does not compute it again at the commit.
    proposed: Arc<Mutex<Option<(Transition, Planners)>>>,
}

impl LocalTable {
    pub fn new(store: Store, history: History) -> Self {
        Self { store, history, indexers: IndexerCache::default(), planners: Arc::default(), proposed: Arc::default() }
    }

    /// Checks that `transition` is consistent with `planners`, and keeps both for when the version is committed.
    ///
    /// Mirrors check only the changed rows, so a record lost from another row must be detected before signing.
    pub fn prepare_commit(&self, planners: &Planners, transition: Transition) -> Result<(), TableError> {
        let planners = apply_transition(planners, &transition)?;
        *self.proposed.lock() = Some((transition, planners));
        Ok(())
    }

    /// Appends `record` and a prefix of `successors` as in [`Store::append_batch`], and advances the planners.
    /// `write_guard` is dropped once the store has them. Blocks.
    pub fn append_version<G>(
        &self,
        record: &VersionRecord,
        successors: &[VersionRecord],
        write_guard: G,
    ) -> Result<(), StoreError> {
        let proposed = self.proposed.lock().take().filter(|(transition, _)| transition.manifest == *record.manifest);
        let (transition, planners) = proposed.unzip();
        let transitions = self.store.append_batch(record, successors, transition)?;
        drop(write_guard);
        match planners {
            Some(planners) => *self.planners.lock() = Some((Position::from(&record.manifest), planners)),
            None => self.advance_planners(&transitions[0]),
        }
        transitions[1..].iter().for_each(|transition| self.advance_planners(transition));
        Ok(())
    }

    /// Advances the planners over a version that was appended to the store. Blocks during a rebuild.
    pub fn advance_planners(&self, transition: &Transition) {
        let mut cached = self.planners.lock();
        if let Some((_, planners)) = &*cached
            && let Ok(planners) = apply_transition(planners, transition)
        {
            *cached = Some((Position::from(&transition.manifest), planners));
        }
    }

    /// Rebuilds outdated planners in the background, instead of during a failover.
    pub fn preload_planners(&self) {
        let table = self.clone();
        tokio::task::spawn_blocking(move || drop(table.load_planners()));
    }

    /// Returns the newest version and its planners. Blocks for a scan of the table if they have another version.
    pub fn load_planners(&self) -> Result<(View, Planners)> {
        let mut cached = self.planners.lock();
        let view = self.store.get_view()?;
        let planners = match cached.take() {
            Some((position, planners)) if position == view.get_position() => planners,
            _ => build_planners(&view)?,
        };
        *cached = Some((view.get_position(), planners.clone()));
        Ok((view, planners))
    }
}

/// Reads every row of `view`. Blocks.
pub fn build_planners(view: &View) -> Result<Planners> {
    PerMatrix::try_from_fn(|matrix| {
        let directory = &view.get_metadata()[matrix].directory;
        let mut planner = Planner::new(matrix, &view.get_manifest().matrices[matrix], directory);
        for row_index in 0..directory.row_count() {
            planner.add_row(&view.read_row(matrix, row_index)?)?;
        }
        Ok(planner)
    })
}

/// Returns the user and credential records in row `row_index`. Blocks.
pub fn read_row_records(view: &View, row_index: usize) -> Result<Vec<Record>> {
    let (row, dictionary) =
        (view.read_row(MatrixId::Records, row_index as u32)?, &view.get_metadata().records.dictionary);
    Ok(decode_row(&row)?.into_iter().map(|record| dictionary.decode_record(record)).collect::<Result<_, _>>()?)
}

/// Fails if `transition` loses or misplaces a record.
pub fn apply_transition(planners: &Planners, transition: &Transition) -> Result<Planners, TableError> {
    planners.clone().try_map(|matrix, mut planner| planner.apply(&transition.matrices[matrix]).map(|()| planner))
}
