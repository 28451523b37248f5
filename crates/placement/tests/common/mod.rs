//! An in-memory table that takes every version through the same validation as a publisher.

use rand::RngExt;
use rand::rngs::StdRng;
use tpir_placement::{Edit, Item, Plan, Planner, plan_genesis};
use tpir_table::{Record, TableId, TableState, encode_row, hash_row, synthetic};

const SEED: [u8; 32] = [7; 32];

pub struct MemoryTable {
    pub state: TableState,
    pub rows: Vec<Vec<u8>>,
    pub planner: Planner,
}

impl MemoryTable {
    pub fn create(records: &[Record], max_value_bytes: u32, row_bytes: Option<u32>) -> Self {
        let items: Vec<_> = records.iter().map(|record| Item::from_record(&SEED, record.to_ref())).collect();
        let layout = plan_genesis(SEED, &items, max_value_bytes, row_bytes).unwrap();
        let mut row_records = vec![Vec::new(); layout.geometry.row_count()];
        for record in records {
            row_records[layout.directory.locate_variable_time(&record.key) as usize].push(record.to_ref());
        }
        let rows: Vec<_> = row_records.into_iter().map(encode_row).collect();
        let leaves: Vec<_> = rows.iter().map(|row| hash_row(row)).collect();
        let state =
            TableState::create_genesis(TableId([1; 16]), layout.geometry, layout.size, layout.directory, &leaves)
                .unwrap();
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
        let transition = self.state.prepare_version(self.state.manifest().version + 1, &change, &[], read_row).unwrap();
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

    /// Returns the fraction of the matrix that keys, titles and values occupy.
    pub fn compute_fill(&self) -> f64 {
        let manifest = self.state.manifest();
        let content_bytes = manifest.record_bytes - manifest.record_count * tpir_table::RECORD_HEADER_BYTES as u64;
        content_bytes as f64 / manifest.geometry.matrix_bytes() as f64
    }

    pub fn compute_mean_separator(&self) -> f64 {
        let separators = self.state.directory().separators();
        separators.iter().copied().map(f64::from).sum::<f64>() / separators.len() as f64
    }
}

pub fn build_planner(state: &TableState, rows: &[Vec<u8>]) -> Planner {
    let mut planner = Planner::new(state.manifest(), state.directory());
    rows.iter().for_each(|row| planner.add_row(row).unwrap());
    planner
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
    pub fn get_value_limit(self) -> u32 {
        match self {
            Self::Equal(value_bytes) | Self::Uniform(value_bytes) => value_bytes.max(4096),
            Self::LogNormal => 16 << 10,
            Self::Bimodal => 32 << 10,
        }
    }

    pub fn generate_record(self, index: u64, rng: &mut StdRng) -> Record {
        let value_bytes = match self {
            Self::Equal(value_bytes) => value_bytes,
            Self::Uniform(max_bytes) => rng.random_range(0..=max_bytes),
            Self::LogNormal => {
                let normal_sample = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
                ((940.0 * (0.76 * normal_sample).exp()) as u32).min(self.get_value_limit())
            }
            Self::Bimodal if rng.random_ratio(1, 1000) => self.get_value_limit(),
            Self::Bimodal => 500,
        };
        Record {
            key: synthetic::generate_key(index).into_bytes(),
            title: None,
            value: vec![rng.random(); value_bytes as usize],
        }
    }

    pub fn generate_records(self, indices: std::ops::Range<u64>, rng: &mut StdRng) -> Vec<Record> {
        indices.map(|index| self.generate_record(index, rng)).collect()
    }
}
