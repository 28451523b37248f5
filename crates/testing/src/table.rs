//! A deterministic in-memory table that produces signed versions, as a publisher would.

use std::num::NonZeroUsize;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_placement::{Edit, Item, Planner, plan_genesis};
use tpir_store::{Position, Store, StoreError, StoreOptions, View};
use tpir_table::synthetic::{generate_key, generate_record, generate_value};
use tpir_table::{
    DEFAULT_MAX_VALUE_BYTES, Record, RequestRecord, SignedManifest, SigningKey, TableId, TableState, VersionRecord,
    encode_row,
};

pub const TABLE_ID: TableId = TableId([1; 16]);
/// The `history_version_count` of [`open_store`].
pub const HISTORY_VERSION_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
const VALUE_BYTES: usize = 1100;

pub fn get_signing_key() -> SigningKey {
    SigningKey::from_bytes(&[2; 32])
}

/// Opens a store for a [`TestTable`].
pub fn open_store(path: &Path) -> Result<Store, StoreError> {
    let options = StoreOptions { history_version_count: HISTORY_VERSION_COUNT };
    Store::open_with_options(path, (&get_signing_key()).into(), TABLE_ID, options)
}

/// Returns the request that [`TestTable::apply_edits`] puts in `version`.
pub fn create_request(version: u64) -> RequestRecord {
    let bytes = generate_value(version, 64);
    RequestRecord { id: bytes[..32].try_into().unwrap(), body_hash: bytes[32..].try_into().unwrap() }
}

#[derive(Clone)]
pub struct TestTable {
    pub rows: Vec<Vec<u8>>,
    pub state: TableState,
    planner: Planner,
    next_version: u64,
}

impl TestTable {
    /// Creates a genesis version of synthetic records, about four to a row.
    pub fn new(record_count: u64) -> Self {
        let seed = [3; 32];
        let records: Vec<_> = (0..record_count).map(|index| generate_record(index, VALUE_BYTES)).collect();
        let items: Vec<_> = records.iter().map(|record| Item::from_record(&seed, record.to_ref())).collect();
        let layout = plan_genesis(seed, &items, DEFAULT_MAX_VALUE_BYTES, None).unwrap();
        let mut rows = vec![Vec::new(); layout.geometry.row_count()];
        for record in &records {
            rows[layout.directory.locate_variable_time(&record.key) as usize].push(record.to_ref());
        }
        let rows: Vec<_> = rows.into_iter().map(encode_row).collect();
        let leaves: Vec<_> = rows.iter().map(|row| tpir_table::hash_row(row)).collect();
        let state =
            TableState::create_genesis(TABLE_ID, layout.geometry, layout.size, layout.directory, &leaves).unwrap();
        let mut planner = Planner::new(state.manifest(), state.directory());
        rows.iter().for_each(|row| planner.add_row(row).unwrap());
        Self { rows, next_version: state.manifest().version + 1, state, planner }
    }

    pub fn get_position(&self) -> Position {
        self.state.manifest().into()
    }

    /// Gives the next version the first number of a new epoch.
    pub fn start_epoch(&mut self) {
        self.next_version = self.state.manifest().version + tpir_table::EPOCH_GAP;
    }

    pub fn apply_edits(&mut self, edits: impl IntoIterator<Item = Edit>) -> VersionRecord {
        self.apply_requests(edits, vec![create_request(self.next_version)])
    }

    /// Applies inserts, updates and deletes that depend only on the version number.
    pub fn apply_random_edits(&mut self, edit_count: usize) -> VersionRecord {
        let mut rng = StdRng::seed_from_u64(self.next_version);
        let key_count = 2 * self.state.manifest().record_count + 10;
        self.apply_edits((0..edit_count).map(|_| {
            let key = generate_key(rng.random_range(0..key_count)).into_bytes();
            let value = generate_value(rng.random(), rng.random_range(0..2 * VALUE_BYTES));
            if rng.random_bool(0.2) { Edit::Delete(key) } else { Edit::Put(Record { key, title: None, value }) }
        }))
    }

    pub fn apply_requests(
        &mut self,
        edits: impl IntoIterator<Item = Edit>,
        requests: Vec<RequestRecord>,
    ) -> VersionRecord {
        let read_row = |row_index: u32| Ok(self.rows.get(row_index as usize).cloned().unwrap_or_default());
        let mut plan = self.planner.start_plan(&read_row);
        plan.add_request(edits).unwrap();
        let change = plan.finish().unwrap();
        let transition = self.state.prepare_version(self.next_version, &change, &requests, read_row).unwrap();
        self.state.commit(&transition);
        self.planner.apply(&transition).unwrap();
        self.rows.resize(change.geometry.row_count(), Vec::new());
        transition.rows.into_iter().for_each(|row| self.rows[row.row_index as usize] = row.new_row);
        self.next_version += 1;
        let manifest = SignedManifest::sign(transition.manifest, &get_signing_key());
        VersionRecord { manifest, directory_diff: change.directory_diff, row_patches: change.row_patches, requests }
    }

    /// Opens a store in the empty directory `path` and installs this table, which must be at genesis.
    pub fn create_store(&self, path: &Path) -> Store {
        let store = open_store(path).unwrap();
        let mut builder = store.create_table_builder().unwrap();
        self.rows.iter().for_each(|row| builder.push_row(row).unwrap());
        let manifest = SignedManifest::sign(self.state.manifest().clone(), &get_signing_key());
        assert!(store.install(builder.finish(manifest, self.state.directory().clone()).unwrap()).unwrap());
        store
    }

    #[track_caller]
    pub fn assert_equals_view(&self, view: &View) {
        assert_eq!(view.get_position(), self.get_position());
        assert_eq!(view.get_directory(), self.state.directory());
        for (row_index, row) in self.rows.iter().enumerate() {
            assert!(view.read_row(row_index as u32).unwrap() == *row, "row {row_index} differs");
        }
    }
}
