use tpir_table::*;

pub const GEOMETRY: Geometry = Geometry { group_count: 64, row_block_count: 144 };
pub const TABLE_ID: TableId = TableId([9; 16]);

pub struct Fixture {
    pub state: TableState,
    /// Of the records matrix. The index is empty.
    pub rows: Vec<Vec<u8>>,
}

pub fn create_signer() -> ManifestSigner {
    ManifestSigner::new(SigningKey::from_bytes(&[3; 32]))
}

pub fn create_verifier() -> ManifestVerifier {
    ManifestVerifier::new(TABLE_ID, create_signer().get_publisher_key())
}

pub fn store_record(index: u64, value_bytes: usize) -> StoredRecord {
    StoredRecord::from_uncompressed(&synthetic::generate_record(index, value_bytes))
}

/// Creates a table of synthetic records in which record `index` has a value of `index` bytes.
pub fn create_table(record_count: u64) -> Fixture {
    create_layout(record_count, 5, |matrices| {
        Manifest::create_genesis(TABLE_ID, LayoutId([5; 16]), DEFAULT_MAX_VALUE_BYTES, matrices)
    })
}

pub fn create_layout(
    record_count: u64,
    seed: u8,
    create_manifest: impl FnOnce(PerMatrix<MatrixManifest>) -> Manifest,
) -> Fixture {
    let directory = Directory::new([seed; 32], vec![OPEN_SEPARATOR; GEOMETRY.row_count()]).unwrap();
    let mut rows = vec![Vec::new(); GEOMETRY.row_count()];
    let records = Vec::from_iter((0..record_count).map(|index| store_record(index, index as usize)));
    records.iter().for_each(|record| rows[directory.locate_variable_time(&record.key) as usize].push(record.to_ref()));
    let rows = Vec::from_iter(rows.into_iter().map(encode_row));
    let metadata = MatrixMetadata { directory, dictionary: Dictionary::default(), public_page: Blob::default() };
    let leaves = PerMatrix { records: rows.iter().map(|row| hash_row(row)).collect(), index: Vec::new() };
    let totals = PerMatrix { records: (record_count, rows.concat().len() as u64), index: (0, 0) };
    let manifest = create_manifest(PerMatrix::from_fn(|matrix| {
        let (count, bytes) = totals[matrix];
        MatrixState::create(GEOMETRY, count, bytes, metadata.clone(), &leaves[matrix]).unwrap().manifest().clone()
    }));
    Fixture { state: TableState::new(&manifest, PerMatrix::from_fn(|_| metadata.clone()), &leaves).unwrap(), rows }
}

impl Fixture {
    pub fn get_directory(&self) -> &Directory {
        &self.state.matrices().records.metadata().directory
    }

    pub fn sign_manifest(&self) -> VerifiedManifest {
        create_signer().sign(self.state.manifest().clone()).unwrap()
    }

    pub fn create_reader(&self) -> impl Fn(MatrixId, u32) -> Result<Vec<u8>, TableError> {
        |_, row_index| Ok(self.rows[row_index as usize].clone())
    }

    pub fn build_answer(&self, row_index: u32) -> Vec<u8> {
        let tree = &self.state.matrices().records.forest().trees[row_index as usize % 6];
        let path =
            (0..TIER_COUNT).flat_map(|tier| tree.get_tier_row(tier, (row_index / 6) >> (tier * LEVELS_PER_TIER)));
        let mut answer = Vec::from_iter(path.chain(self.rows[row_index as usize].iter().copied()));
        answer.resize(GEOMETRY.answer_bytes(), 0);
        answer
    }
}
