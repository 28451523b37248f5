//! The store's public API, on real files.

mod batches;
mod damage;
mod drafts;
mod format;
mod high_water_mark;
mod snapshots;
mod versions;

use tempfile::TempDir;
use tpir_fixtures::table::{TestTable, open_store};
use tpir_store::{StagedTable, Store, StoreError};

/// Fills more than one segment.
const LARGE_RECORD_COUNT: u64 = 4200;

/// A store and the table that it must equal.
struct Fixture {
    table: TestTable,
    store: Store,
    directory: TempDir,
}

impl Fixture {
    fn new(record_count: u64) -> Self {
        let (table, directory) = (TestTable::new(record_count), TempDir::new().unwrap());
        Self { store: table.create_store(directory.path()), table, directory }
    }

    fn append_versions(&mut self, version_count: usize, edit_count: usize) {
        for _ in 0..version_count {
            self.store.append(&self.table.apply_random_edits(edit_count)).unwrap();
        }
    }

    fn reopen_store(self) -> Self {
        drop(self.store);
        Self { store: open_store(self.directory.path()).unwrap(), ..self }
    }

    fn export_frames(&self) -> Vec<Vec<u8>> {
        self.store.export_snapshot().unwrap().map(Result::unwrap).collect()
    }

    #[track_caller]
    fn assert_current(&self) {
        self.table.assert_equals_view(&self.store.get_view().unwrap());
    }
}

fn import_frames(store: &Store, frames: &[Vec<u8>]) -> Result<StagedTable, StoreError> {
    frames[1..].iter().try_fold(store.import_snapshot(&frames[0])?, |import, frame| import.push_frame(frame))?.finish()
}
