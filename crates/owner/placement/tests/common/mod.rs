//! An in-memory table that takes every version through the same validation as a publisher.

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_placement::{Edit, Item, Plan, Planner, plan_matrix};
use tpir_table::{
    Directory, Geometry, MAX_VALUE_BYTES, MatrixId, MatrixMetadata, MatrixState, Record, StoredRecord, encode_row,
    hash_row, synthetic,
};

const SEED: [u8; 32] = [7; 32];

#[derive(Clone)]
pub struct MemoryTable {
    pub state: MatrixState,
    pub rows: Vec<Vec<u8>>,
    pub planner: Planner,
}

impl MemoryTable {
    pub fn create(records: &[StoredRecord], row_bytes: Option<u32>) -> Self {
        let items: Vec<_> = records.iter().map(|record| Item::from_record(&SEED, record.to_ref())).collect();
        let layout = plan_matrix(MatrixId::Records, SEED, &items, row_bytes).unwrap();
        let mut row_records = vec![Vec::new(); layout.geometry.row_count()];
        for record in records {
            row_records[layout.directory.locate_variable_time(&record.key) as usize].push(record.to_ref());
        }
        Self::from_rows(
            layout.geometry,
            layout.directory,
            records.len(),
            row_records.into_iter().map(encode_row).collect(),
        )
    }

    pub fn from_rows(geometry: Geometry, directory: Directory, record_count: usize, rows: Vec<Vec<u8>>) -> Self {
        let leaves: Vec<_> = rows.iter().map(|row| hash_row(row)).collect();
        let record_bytes = rows.iter().map(|row| row.len() as u64).sum();
        let metadata = MatrixMetadata { directory, dictionary: Default::default(), public_page: Default::default() };
        let state = MatrixState::create(geometry, record_count as u64, record_bytes, metadata, &leaves).unwrap();
        Self { planner: build_planner(&state, &rows), state, rows }
    }

    pub fn read_row(&self, row_index: u32) -> anyhow::Result<Vec<u8>> {
        Ok(self.rows.get(row_index as usize).cloned().unwrap_or_default())
    }

    /// Commits the version that `fill_plan` describes, and returns the number of rewritten rows.
    pub fn commit_plan(&mut self, fill_plan: impl FnOnce(&mut Plan)) -> usize {
        let read_row = |row_index| self.read_row(row_index);
        let mut plan = self.planner.start_plan(&read_row);
        fill_plan(&mut plan);
        let max_row_count = plan.changed_row_count();
        let change = plan.finish().unwrap();
        assert!(change.row_patches.len() <= max_row_count);
        let transition = self.state.prepare_change(&change, MAX_VALUE_BYTES, read_row).unwrap();
        self.planner.apply(&transition).unwrap();
        self.state.commit(&transition);
        self.rows.resize(change.geometry.row_count(), Vec::new());
        for row in transition.rows {
            self.rows[row.row_index as usize] = row.new_row;
        }
        change.row_patches.len()
    }

    pub fn commit_edits(&mut self, edits: impl IntoIterator<Item = Edit>) -> usize {
        self.commit_plan(|plan| plan.add_request(edits).unwrap())
    }

    /// Returns the fraction of the matrix that the stored records occupy.
    pub fn compute_fill(&self) -> f64 {
        let manifest = self.state.manifest();
        manifest.record_bytes as f64 / manifest.geometry.matrix_bytes() as f64
    }

    pub fn compute_mean_separator(&self) -> f64 {
        let separators = self.state.metadata().directory.separators();
        separators.iter().copied().map(f64::from).sum::<f64>() / separators.len() as f64
    }
}

pub fn build_planner(state: &MatrixState, rows: &[Vec<u8>]) -> Planner {
    let mut planner = Planner::new(MatrixId::Records, state.manifest(), &state.metadata().directory);
    rows.iter().for_each(|row| planner.add_row(row).unwrap());
    planner
}

/// Returns a record without a title that stores `value` uncompressed.
pub fn create_record(index: u64, value: Vec<u8>) -> StoredRecord {
    StoredRecord::from_uncompressed(&Record::new(synthetic::generate_key(index), value))
}

/// A distribution of value sizes.
#[derive(Clone, Copy, Debug)]
pub enum Sizes {
    Equal(u32),
    /// Uniform from zero to the given size.
    Uniform(u32),
    /// Median 940 bytes and 90th percentile 2,500, like a corpus of health guides. Capped at 16 KiB.
    LogNormal,
    /// One value in a thousand has 32 KiB, and the others have 500 bytes.
    Bimodal,
}

impl Sizes {
    pub fn generate_record(self, index: u64, rng: &mut StdRng) -> StoredRecord {
        let value_bytes = match self {
            Self::Equal(value_bytes) => value_bytes,
            Self::Uniform(max_bytes) => rng.random_range(0..=max_bytes),
            Self::LogNormal => {
                let normal_sample = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
                ((940.0 * (0.76 * normal_sample).exp()) as u32).min(16 << 10)
            }
            Self::Bimodal if rng.random_ratio(1, 1000) => 32 << 10,
            Self::Bimodal => 500,
        };
        create_record(index, vec![rng.random(); value_bytes as usize])
    }

    pub fn generate_records(self, indices: std::ops::Range<u64>, rng: &mut StdRng) -> Vec<StoredRecord> {
        indices.map(|index| self.generate_record(index, rng)).collect()
    }
}
