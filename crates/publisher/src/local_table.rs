//! This replica's copy of the table: the store, and a planner that follows it so that a new leader scans nothing.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tpir_placement::Planner;
use tpir_store::{Position, Store, View};
use tpir_table::{Record, Transition, find_record};

/// Clones refer to the same table.
#[derive(Clone)]
pub struct LocalTable {
    pub store: Store,
    planner: Arc<Mutex<Option<(Position, Planner)>>>,
}

impl LocalTable {
    pub fn new(store: Store) -> Self {
        Self { store, planner: Arc::default() }
    }

    /// Advances the planner over a version that was appended to the store. Blocks during a rebuild.
    pub fn advance_planner(&self, transition: &Transition) {
        if let Some((position, planner)) = &mut *self.planner.lock()
            && planner.apply(transition).is_ok()
        {
            *position = Position::from(&transition.manifest);
        }
    }

    /// Rebuilds an outdated planner in the background, instead of during a failover.
    pub fn preload_planner(&self) {
        let table = self.clone();
        tokio::task::spawn_blocking(move || drop(table.load_planner()));
    }

    /// Returns the newest version and its planner. Blocks for a scan of the table if the planner has another version.
    pub fn load_planner(&self) -> Result<(View, Planner)> {
        let mut cached = self.planner.lock();
        let view = self.store.get_view()?;
        let planner = match cached.take() {
            Some((position, planner)) if position == view.get_position() => planner,
            _ => build_planner(&view)?,
        };
        *cached = Some((view.get_position(), planner.clone()));
        Ok((view, planner))
    }
}

fn build_planner(view: &View) -> Result<Planner> {
    let mut planner = Planner::new(view.get_manifest().get_unverified(), view.get_directory());
    for row_index in 0..view.get_directory().row_count() {
        planner.add_row(&view.read_row(row_index)?)?;
    }
    Ok(planner)
}

/// The rows that one version has read. Planning reads each changed row four times, and every read from the store
/// applies the row's pending patches again.
pub struct RowCache<'a> {
    view: &'a View,
    rows: Mutex<HashMap<u32, Vec<u8>>>,
}

impl<'a> RowCache<'a> {
    const MAX_BYTES: usize = 64 << 20;

    pub fn new(view: &'a View) -> Self {
        Self { view, rows: Mutex::default() }
    }

    /// Blocks.
    pub fn read_row(&self, row_index: u32) -> Result<Vec<u8>> {
        if let Some(row) = self.rows.lock().get(&row_index) {
            return Ok(row.clone());
        }
        let row = self.view.read_row(row_index)?;
        let mut rows = self.rows.lock();
        if rows.len() * self.view.get_manifest().get_unverified().geometry.row_bytes() < Self::MAX_BYTES {
            rows.insert(row_index, row.clone());
        }
        Ok(row)
    }
}

/// Blocks.
pub fn read_record(view: &View, key: &[u8]) -> Result<Option<Record>> {
    let row = view.read_row(view.get_directory().locate_variable_time(key))?;
    Ok(find_record(&row, key)?.map(|record| record.to_record()))
}
