use tpir_table::*;

pub const GEOMETRY: Geometry = Geometry { pair_count: 64, row_block_count: 48 };

pub struct Fixture {
    pub state: TableState,
    pub rows: Vec<Vec<u8>>,
}

/// Creates a table of synthetic records in which record `index` has a value of `index` bytes.
pub fn create_table(record_count: u64) -> Fixture {
    let directory = Directory::new([5; 32], vec![OPEN_SEPARATOR; GEOMETRY.row_count()]).unwrap();
    let records = Vec::from_iter((0..record_count).map(|index| synthetic::generate_record(index, index as usize)));
    let rows = Vec::from_iter((0..directory.row_count()).map(|row_index| {
        encode_row(
            records.iter().map(Record::to_ref).filter(|record| directory.locate_variable_time(record.key) == row_index),
        )
    }));
    let size =
        TableSize { record_count, record_bytes: rows.concat().len() as u64, max_value_bytes: DEFAULT_MAX_VALUE_BYTES };
    let leaves = Vec::from_iter(rows.iter().map(|row| hash_row(row)));
    Fixture { state: TableState::create_genesis(TableId([9; 16]), GEOMETRY, size, directory, &leaves).unwrap(), rows }
}

impl Fixture {
    pub fn read_row(&self, row_index: u32) -> Result<Vec<u8>, TableError> {
        Ok(self.rows[row_index as usize].clone())
    }

    pub fn build_answer(&self, row_index: u32) -> Vec<u8> {
        let tree = &self.state.trees()[row_index as usize % 2];
        let path =
            (0..TIER_COUNT).flat_map(|tier| tree.get_tier_block(tier, (row_index / 2) >> (tier * LEVELS_PER_TIER)));
        let mut answer = Vec::from_iter(path.chain(self.rows[row_index as usize].iter().copied()));
        answer.resize(GEOMETRY.answer_bytes(), 0);
        answer
    }
}
