//! A deterministic in-memory table that produces signed versions, as a publisher would.

use std::num::NonZeroUsize;
use std::path::Path;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tpir_placement::{Edit, Item, Plan, Planner, plan_matrix};
use tpir_store::{Position, StagedTable, Store, StoreError, StoreOptions, View};
use tpir_table::synthetic::{generate_key, generate_record, generate_value};
use tpir_table::{
    Blob, DEFAULT_MAX_VALUE_BYTES, Dictionary, LayoutId, Manifest, ManifestSigner, ManifestVerifier, MatrixId,
    MatrixManifest, MatrixMetadata, MatrixState, PerMatrix, Record, RequestRecord, SigningKey, StoredRecord,
    TableChange, TableId, TableState, VerifiedManifest, VersionRecord, decode_row, encode_row, hash_row,
};

pub const TABLE_ID: TableId = TableId([1; 16]);
/// The `history_version_count` of [`open_store`].
pub const HISTORY_VERSION_COUNT: NonZeroUsize = NonZeroUsize::new(4).unwrap();
const VALUE_BYTES: usize = 1100;

pub fn get_signing_key() -> SigningKey {
    SigningKey::from_bytes(&[2; 32])
}

pub fn get_verifier() -> ManifestVerifier {
    ManifestVerifier::new(TABLE_ID, (&get_signing_key()).into())
}

pub fn sign_manifest(manifest: Manifest) -> VerifiedManifest {
    ManifestSigner::new(get_signing_key()).sign(manifest).unwrap()
}

/// Returns the edit that stores `record` uncompressed.
pub fn sign_acknowledgment(version: u64) -> tpir_table::Acknowledgment {
    tpir_table::Acknowledgment::sign(
        &ManifestSigner::new(get_signing_key()),
        get_verifier().get_root().table_id,
        version,
    )
}

pub fn create_put(record: &Record) -> Edit {
    Edit::Put(StoredRecord::from_uncompressed(record))
}

/// Opens a store for a [`TestTable`].
pub fn open_store(path: &Path) -> Result<Store, StoreError> {
    let options = StoreOptions { history_version_count: HISTORY_VERSION_COUNT };
    Store::open_with_options(path, get_verifier(), options)
}

/// Returns the request that [`TestTable::apply_edits`] puts in `version`.
pub fn create_request(version: u64) -> RequestRecord {
    let bytes = generate_value(version, 64);
    RequestRecord { id: bytes[..32].try_into().unwrap(), body_hash: bytes[32..].try_into().unwrap() }
}

#[derive(Clone)]
pub struct TestTable {
    pub rows: PerMatrix<Vec<Vec<u8>>>,
    pub state: TableState,
    planners: PerMatrix<Planner>,
    /// The version that the next one follows. In a draft, it is not the state's.
    predecessor: Manifest,
    next_version: u64,
}

impl TestTable {
    /// Creates a genesis version of synthetic records, about four to a row. The index matrix has a tenth as many.
    pub fn new(record_count: u64) -> Self {
        let generate_records =
            |count, value_bytes| (0..count).map(|index| generate_record(index, value_bytes)).collect();
        let records = generate_records(record_count, VALUE_BYTES);
        Self::from_records(
            &PerMatrix { records, index: generate_records(record_count / 10, 100) },
            Dictionary::default(),
        )
    }

    /// Creates a genesis version whose records matrix uses `dictionary`.
    pub fn from_records(records: &PerMatrix<Vec<Record>>, dictionary: Dictionary) -> Self {
        Self::build(records, dictionary, 3, |matrices| {
            Manifest::create_genesis(TABLE_ID, LayoutId([3; 16]), DEFAULT_MAX_VALUE_BYTES, matrices)
        })
    }

    /// Returns a draft of this version in the layout that `seed` names. Its next version follows this one.
    pub fn create_draft(&self, seed: u8, dictionary: Dictionary) -> Self {
        let records = PerMatrix::from_fn(|matrix| self.list_records(matrix));
        let create_manifest = |matrices| self.state.manifest().create_draft(LayoutId([seed; 16]), matrices);
        let mut draft = Self::build(&records, dictionary, seed, create_manifest);
        draft.set_predecessor(self);
        draft
    }

    /// Makes a draft's next version follow the current version of `table`.
    pub fn set_predecessor(&mut self, table: &Self) {
        (self.predecessor, self.next_version) = (table.predecessor.clone(), table.next_version);
    }

    pub fn get_position(&self) -> Position {
        self.state.manifest().into()
    }

    pub fn sign_manifest(&self) -> VerifiedManifest {
        sign_manifest(self.state.manifest().clone())
    }

    pub fn get_metadata(&self) -> PerMatrix<MatrixMetadata> {
        self.state.matrices().each_ref().map(|matrix| matrix.metadata().clone())
    }

    pub fn list_records(&self, matrix: MatrixId) -> Vec<Record> {
        let dictionary = &self.state.matrices()[matrix].metadata().dictionary;
        let records = self.rows[matrix].iter().flat_map(|row| decode_row(row).unwrap());
        records.map(|record| dictionary.decode_record(record).unwrap()).collect()
    }

    /// Gives the next version the first number of a new epoch.
    pub fn start_epoch(&mut self) {
        self.next_version = self.predecessor.version + tpir_table::EPOCH_GAP;
    }

    /// Edits the records matrix.
    pub fn apply_edits(&mut self, edits: impl IntoIterator<Item = Edit>) -> VersionRecord {
        self.apply_requests(edits, vec![create_request(self.next_version)])
    }

    /// Applies inserts, updates and deletes that depend only on the version number. The index matrix gets a quarter
    /// as many, and a new public page in every third version.
    pub fn apply_random_edits(&mut self, edit_count: usize) -> VersionRecord {
        let version = self.next_version;
        let mut rng = StdRng::seed_from_u64(version);
        let key_counts = self.state.manifest().matrices.each_ref().map(|matrix| 2 * matrix.record_count + 10);
        let sizes = PerMatrix { records: (edit_count, 2 * VALUE_BYTES), index: (edit_count / 4, 200) };
        self.apply_plans(vec![create_request(version)], |matrix, plan| {
            let edits = (0..sizes[matrix].0).map(|_| {
                let key = generate_key(rng.random_range(0..key_counts[matrix])).into_bytes();
                let value = generate_value(rng.random(), rng.random_range(0..sizes[matrix].1));
                if rng.random_bool(0.2) { Edit::Delete(key) } else { create_put(&Record::new(key, value)) }
            });
            plan.add_request(edits).unwrap();
            if matrix == MatrixId::Index && version.is_multiple_of(3) {
                plan.set_public_page(Blob::pack(&version.to_le_bytes()).unwrap());
            }
        })
    }

    /// Edits the records matrix.
    pub fn apply_requests(
        &mut self,
        edits: impl IntoIterator<Item = Edit>,
        requests: Vec<RequestRecord>,
    ) -> VersionRecord {
        let mut edits = PerMatrix { records: Vec::from_iter(edits), index: Vec::new() };
        self.apply_plans(requests, |matrix, plan| plan.add_request(std::mem::take(&mut edits[matrix])).unwrap())
    }

    /// Commits the version that `fill_plan` describes for each matrix.
    pub fn apply_plans(
        &mut self,
        requests: Vec<RequestRecord>,
        mut fill_plan: impl FnMut(MatrixId, &mut Plan),
    ) -> VersionRecord {
        let read_row = |matrix, row_index: u32| {
            let rows: &Vec<Vec<u8>> = &self.rows[matrix];
            Ok(rows.get(row_index as usize).cloned().unwrap_or_default())
        };
        let matrices = PerMatrix::from_fn(|matrix| {
            let read_row = |row_index| read_row(matrix, row_index);
            let mut plan = self.planners[matrix].start_plan(&read_row);
            fill_plan(matrix, &mut plan);
            plan.finish().unwrap()
        });
        let change = TableChange { max_value_bytes: self.predecessor.max_value_bytes, matrices, requests };
        let transition = self.state.prepare_successor(&self.predecessor, self.next_version, &change, read_row).unwrap();
        self.state.commit(&transition);
        for (matrix, transition) in transition.matrices.iter() {
            self.planners[matrix].apply(transition).unwrap();
            self.rows[matrix].resize(transition.manifest.geometry.row_count(), Vec::new());
            transition.rows.iter().for_each(|row| self.rows[matrix][row.row_index as usize] = row.new_row.clone());
        }
        (self.predecessor, self.next_version) = (transition.manifest, self.next_version + 1);
        VersionRecord { manifest: self.sign_manifest(), change }
    }

    /// Writes this table, which must be at genesis or a draft, beside the one in `store`.
    pub fn stage_table(&self, store: &Store) -> StagedTable {
        let mut builder = store.create_table_builder().unwrap();
        for (matrix, rows) in self.rows.iter() {
            rows.iter().for_each(|row| builder.push_row(matrix, row).unwrap());
        }
        builder.finish(self.sign_manifest(), self.get_metadata()).unwrap()
    }

    /// Opens a store in the empty directory `path` and installs this table, which must be at genesis.
    pub fn create_store(&self, path: &Path) -> Store {
        let store = open_store(path).unwrap();
        assert!(store.install(self.stage_table(&store)).unwrap());
        store
    }

    #[track_caller]
    pub fn assert_equals_view(&self, view: &View) {
        assert_eq!(view.get_position(), self.get_position());
        assert_eq!(*view.get_metadata(), self.get_metadata());
        for (matrix, rows) in self.rows.iter() {
            for (row_index, row) in (0..).zip(rows) {
                assert!(view.read_row(matrix, row_index).unwrap() == *row, "row {row_index} of {matrix} differs");
            }
        }
    }

    fn build(
        records: &PerMatrix<Vec<Record>>,
        dictionary: Dictionary,
        seed: u8,
        create_manifest: impl FnOnce(PerMatrix<MatrixManifest>) -> Manifest,
    ) -> Self {
        let dictionaries = PerMatrix { records: dictionary, index: Dictionary::default() };
        let matrices = PerMatrix::from_fn(|matrix| build_matrix(matrix, &records[matrix], &dictionaries[matrix], seed));
        let states = matrices.each_ref().map(|(state, _)| state);
        let manifest = create_manifest(states.map(|state| state.manifest().clone()));
        let (metadata, leaves) = (states.map(|state| state.metadata().clone()), states.map(MatrixState::list_leaves));
        let planners = PerMatrix::from_fn(|matrix| {
            let mut planner = Planner::new(matrix, &manifest.matrices[matrix], &metadata[matrix].directory);
            matrices[matrix].1.iter().for_each(|row| planner.add_row(row).unwrap());
            planner
        });
        Self {
            rows: matrices.map(|(_, rows)| rows),
            state: TableState::new(&manifest, metadata, &leaves).unwrap(),
            planners,
            next_version: manifest.version + 1,
            predecessor: manifest,
        }
    }
}

fn build_matrix(
    matrix: MatrixId,
    records: &[Record],
    dictionary: &Dictionary,
    seed: u8,
) -> (MatrixState, Vec<Vec<u8>>) {
    let seed = [seed; 32];
    let records: Vec<_> = records.iter().map(|record| dictionary.encode_record(record).unwrap()).collect();
    let items: Vec<_> = records.iter().map(|record| Item::from_record(&seed, record.to_ref())).collect();
    let layout = plan_matrix(matrix, seed, &items, None).unwrap();
    let mut rows = vec![Vec::new(); layout.geometry.row_count()];
    for record in &records {
        rows[layout.directory.locate_variable_time(&record.key) as usize].push(record.to_ref());
    }
    let rows: Vec<_> = rows.into_iter().map(encode_row).collect();
    let leaves: Vec<_> = rows.iter().map(|row| hash_row(row)).collect();
    let metadata =
        MatrixMetadata { directory: layout.directory, dictionary: dictionary.clone(), public_page: Blob::default() };
    let state =
        MatrixState::create(layout.geometry, layout.size.record_count, layout.size.record_bytes, metadata, &leaves);
    (state.unwrap(), rows)
}
