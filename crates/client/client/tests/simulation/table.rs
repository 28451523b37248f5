//! A small table with five versions per second. Every version changes the directories and every value.

use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use tpir_client::ClientConfig;
use tpir_pir::{
    GROUP_ROW_COUNT, OperatorId, PLANE_COUNT, add_row, compute_reference_answer, compute_reference_mask_answer,
};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_protocol::lookup::{QueryKind, QueryRequest};
use tpir_search::{IndexBuilder, VocabularyTrainer};
use tpir_table::synthetic::{generate_key, generate_value, parse_key};
use tpir_table::{
    Blob, DEFAULT_MAX_VALUE_BYTES, Dictionary, Directory, Geometry, LEVELS_PER_TIER, LayoutId, MAX_VALUE_BYTES,
    Manifest, ManifestSigner, MatrixManifest, MatrixMetadata, MatrixState, OPEN_SEPARATOR, PerMatrix, Record,
    SigningKey, StoredRecord, TIER_COUNT, TableId, VerifiedManifest, encode_row, hash_row,
};

pub const GEOMETRY: Geometry = Geometry { group_count: 64, row_block_count: 10 };
pub const RECORD_COUNT: u64 = 1500;
pub const LARGE_VALUE_INDEX: u64 = 7;
pub const VERSION_INTERVAL: Duration = Duration::from_millis(200);

const TABLE_ID: TableId = TableId([1; 16]);
const LARGE_VALUE_BYTES: usize = 200;
const TITLE_COUNT: u64 = 600;
const MAX_VERSION_COUNT: usize = 2048;
pub static SIGNER: LazyLock<ManifestSigner> = LazyLock::new(|| ManifestSigner::new(SigningKey::from_bytes(&[2; 32])));

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Table {
    #[default]
    Untitled,
    /// Has a search index. Every version adds titles and has another vocabulary.
    Titled,
    /// Every tenth row of the index is signed but does not parse.
    TitledWithMalformedRow,
    /// Permits the largest values, and holds none.
    WithHighValueLimit,
}

impl Table {
    pub fn get_version(self, version: u64) -> &'static Version {
        static VERSIONS: [[OnceLock<Version>; MAX_VERSION_COUNT]; 4] =
            [const { [const { OnceLock::new() }; MAX_VERSION_COUNT] }; 4];
        VERSIONS[self as usize][version as usize].get_or_init(|| build_version(self, version))
    }
}

pub struct Version {
    pub manifest: VerifiedManifest,
    pub matrices: PerMatrix<Matrix>,
}

pub struct Matrix {
    pub metadata: MatrixMetadata,
    pub rows: Rows,
}

/// Every row preceded by its Merkle path. By linearity, this answers as the folded tiers do.
pub struct Rows(pub Vec<Vec<u8>>);

impl Rows {
    pub fn compute_answer(&self, operator: OperatorId, &QueryRequest { kind, share, .. }: &QueryRequest) -> Vec<u8> {
        // Groups with equal symbols are summed first, into the group whose index is that symbol. This is much faster.
        let mut sums = vec![vec![0; self.0[0].len()]; 8 * GROUP_ROW_COUNT];
        for (group_index, rows) in self.0.chunks(GROUP_ROW_COUNT).enumerate() {
            let get_bit = |plane: usize| usize::from(share[8 * plane + group_index / 8] >> (group_index % 8) & 1);
            let symbol: usize = (0..PLANE_COUNT).map(|plane| get_bit(plane) << plane).sum();
            for (sum, row) in sums[symbol * GROUP_ROW_COUNT..].iter_mut().zip(rows) {
                sum.iter_mut().zip(row).for_each(|(target, byte)| *target ^= byte);
            }
        }
        let group_bytes = PLANE_COUNT * self.0[0].len();
        let mut groups = vec![0; 8 * group_bytes];
        for (row_index, row) in sums.iter().enumerate() {
            let group = &mut groups[row_index / GROUP_ROW_COUNT * group_bytes..][..group_bytes];
            add_row(operator, row_index % GROUP_ROW_COUNT, row, group);
        }
        let symbols = [0xAA_u64, 0xCC, 0xF0].map(u64::to_le_bytes);
        match kind {
            QueryKind::Quorum { .. } => compute_reference_mask_answer(symbols.as_flattened(), &groups, group_bytes),
            QueryKind::Full { .. } => compute_reference_answer(symbols.as_flattened(), &groups, group_bytes),
        }
    }
}

pub fn get_version_at(time: Duration) -> u64 {
    1 + (time.as_millis() / VERSION_INTERVAL.as_millis()) as u64
}

pub fn get_version(version: u64) -> &'static Version {
    Table::Untitled.get_version(version)
}

pub fn format_title(index: u64) -> String {
    generate_value(index, 16).iter().map(|byte| char::from(b'a' + byte % 25)).collect()
}

pub fn format_public_page(version: u64) -> Vec<u8> {
    format!("public page of version {version}").into_bytes()
}

pub fn get_expected_record(key: &str, version: u64) -> Option<Record> {
    let index = parse_key(key).filter(|&index| index < RECORD_COUNT)?;
    let value_bytes = if index == LARGE_VALUE_INDEX { LARGE_VALUE_BYTES } else { index as usize % 5 * 8 };
    Some(Record::new(key, generate_value(version * RECORD_COUNT + index, value_bytes)))
}

pub fn format_address(operator: OperatorId, replica_index: usize) -> String {
    format!("operator-{operator}.invalid:{replica_index}")
}

/// Configures replica 0 of each operator.
pub fn create_config() -> ClientConfig {
    static CERTIFICATE_PEM: LazyLock<String> =
        LazyLock::new(|| rcgen::generate_simple_self_signed([]).unwrap().cert.pem());
    let describe_operator = |id| OperatorDescriptor {
        id,
        name: String::new(),
        mirror_address: String::new(),
        endpoints: vec![format_address(id, 0)],
        browser_urls: vec![format!("https://{}", format_address(id, 0))],
        ca_certificate_pem: CERTIFICATE_PEM.clone(),
    };
    let operators = OperatorId::all().map(describe_operator).collect();
    ClientConfig {
        table_id: TABLE_ID,
        publisher_key: SIGNER.get_publisher_key(),
        root_chain: Default::default(),
        floor_file: None,
        relay_urls: Vec::new(),
        relay_ca_certificate_pem: None,
        direct_fallback: None,
        operators,
    }
}

fn build_version(table: Table, version: u64) -> Version {
    let mut separators = vec![OPEN_SEPARATOR; GEOMETRY.row_count()];
    separators[1 + version as usize % 100] = (version / 100) as u8;
    let directory = Directory::new([3; 32], separators).unwrap();
    let records = (0..RECORD_COUNT).filter_map(|index| get_expected_record(&generate_key(index), version));
    let record_rows = place_records(&directory, records);

    let title_count = if table == Table::Untitled { 0 } else { TITLE_COUNT + 7 * version };
    let titled_records = Vec::from_iter(
        (0..title_count)
            .map(|index| Record { title: Some(format_title(index)), ..Record::new(generate_key(index), "") }),
    );
    let mut trainer = VocabularyTrainer::default();
    titled_records.iter().for_each(|record| trainer.add_record(record));
    let builder = IndexBuilder::new(trainer.train_vocabulary(title_count));
    titled_records.iter().for_each(|record| builder.add_record(record));
    let (vocabulary_page, lists) = builder.finalize_index();
    let mut index_rows = place_records(&directory, lists.into_iter());
    if table == Table::TitledWithMalformedRow {
        index_rows.iter_mut().step_by(10).for_each(|row| row.fill(0xFF));
    }
    let index_block_count = index_rows.iter().map(Vec::len).max().unwrap().div_ceil(64).max(1) as u32;

    let create_metadata =
        |public_page| MatrixMetadata { directory: directory.clone(), dictionary: Dictionary::default(), public_page };
    let (records_manifest, records) = build_matrix(GEOMETRY, create_metadata(Blob::default()), record_rows);
    let index_geometry = Geometry { row_block_count: index_block_count, ..GEOMETRY };
    let public_page = if table == Table::Untitled { format_public_page(version) } else { vocabulary_page };
    let public_page = Blob::pack(&public_page).unwrap();
    let (index_manifest, index) = build_matrix(index_geometry, create_metadata(public_page), index_rows);
    let matrices = PerMatrix { records: records_manifest, index: index_manifest };
    let max_value_bytes = if table == Table::WithHighValueLimit { MAX_VALUE_BYTES } else { DEFAULT_MAX_VALUE_BYTES };
    let genesis = Manifest::create_genesis(TABLE_ID, LayoutId([4; 16]), max_value_bytes, matrices);
    Version { manifest: SIGNER.sign(Manifest { version, ..genesis }).unwrap(), matrices: PerMatrix { records, index } }
}

fn place_records(directory: &Directory, records: impl Iterator<Item = Record>) -> Vec<Vec<u8>> {
    let mut records_by_row = vec![Vec::new(); GEOMETRY.row_count()];
    for record in records {
        let stored_record = Dictionary::default().encode_record(&record).unwrap();
        records_by_row[directory.locate_variable_time(&record.key) as usize].push(stored_record);
    }
    records_by_row.iter().map(|records| encode_row(records.iter().map(StoredRecord::to_ref))).collect()
}

fn build_matrix(geometry: Geometry, metadata: MatrixMetadata, rows: Vec<Vec<u8>>) -> (MatrixManifest, Matrix) {
    let leaves: Vec<_> = rows.iter().map(|row| hash_row(row)).collect();
    let state = MatrixState::create(geometry, 0, 0, metadata.clone(), &leaves).unwrap();
    let add_path = |(row_index, row): (usize, Vec<u8>)| {
        let (tree, group_index) = (&state.forest().trees[row_index % GROUP_ROW_COUNT], row_index / GROUP_ROW_COUNT);
        let path = (0..TIER_COUNT).map(|tier| tree.get_tier_row(tier, group_index as u32 >> (LEVELS_PER_TIER * tier)));
        let mut answer = [path.collect::<Vec<_>>().as_flattened(), &row].concat();
        assert!(answer.len() <= geometry.answer_bytes());
        answer.resize(geometry.answer_bytes(), 0);
        answer
    };
    (state.manifest().clone(), Matrix { metadata, rows: Rows(rows.into_iter().enumerate().map(add_path).collect()) })
}
