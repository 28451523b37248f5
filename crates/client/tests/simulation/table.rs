//! A small table with five versions per second. Every version changes the directory and every value.

use std::sync::{LazyLock, OnceLock};
use std::time::Duration;

use tpir_client::ClientConfig;
use tpir_pir::{OperatorId, add_half, compute_reference_answer};
use tpir_protocol::deployment::OperatorDescriptor;
use tpir_search::{INDEX_KEY_PREFIX, ROOT_KEY, build_index};
use tpir_table::synthetic::{generate_key, generate_value, parse_key};
use tpir_table::{
    Directory, FORMAT_VERSION, Geometry, Manifest, MerkleTree, OPEN_SEPARATOR, Record, SignedManifest, SigningKey,
    TableId, ZERO_HASH, encode_row, hash_row,
};

pub const GEOMETRY: Geometry = Geometry { pair_count: 64, row_block_count: 6 };
pub const RECORD_COUNT: u64 = 600;
pub const LARGE_VALUE_INDEX: u64 = 7;
pub const VERSION_INTERVAL: Duration = Duration::from_millis(200);

const TABLE_ID: TableId = TableId([1; 16]);
const MAX_VALUE_BYTES: u32 = 370;
const MAX_VERSION_COUNT: usize = 2048;
pub static SIGNING_KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_bytes(&[2; 32]));

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Table {
    #[default]
    Untitled,
    /// Has a search index of two levels. Every version adds titles, which moves the boundaries of its leaves.
    Titled,
    /// The row of one leaf is signed but does not parse.
    TitledWithMalformedRow,
}

impl Table {
    pub fn get_version(self, version: u64) -> &'static Version {
        static VERSIONS: [[OnceLock<Version>; MAX_VERSION_COUNT]; 3] =
            [const { [const { OnceLock::new() }; MAX_VERSION_COUNT] }; 3];
        VERSIONS[self as usize][version as usize].get_or_init(|| build_version(self, version))
    }
}

pub struct Version {
    pub manifest: SignedManifest,
    pub directory: Directory,
    pub matrix: Matrix,
}

/// For each half, every row preceded by its Merkle path. By linearity, this answers as the folded tiers do.
pub struct Matrix(pub [Vec<u8>; 2]);

impl Matrix {
    pub fn compute_answer(&self, operator: OperatorId, share: &[u8]) -> Vec<u8> {
        let mut answer = vec![0; self.0[0].len() / GEOMETRY.pair_count as usize];
        for (half, rows) in self.0.iter().enumerate() {
            add_half(operator, half, &compute_reference_answer(share, rows, answer.len()), &mut answer);
        }
        answer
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

fn list_index_records(version: u64) -> Vec<Record> {
    let titles = (0..RECORD_COUNT + 7 * version).map(|index| (generate_key(index).into_bytes(), format_title(index)));
    let records = build_index(titles).unwrap().into_iter();
    records.map(|record| Record { key: record.key, title: None, value: record.value }).collect()
}

pub fn get_expected_record(key: &str, version: u64) -> Option<Record> {
    let index = parse_key(key).filter(|&index| index < RECORD_COUNT)?;
    let value_bytes = if index == LARGE_VALUE_INDEX { MAX_VALUE_BYTES as usize } else { index as usize % 5 * 8 };
    Some(Record { key: key.into(), title: None, value: generate_value(version * RECORD_COUNT + index, value_bytes) })
}

pub fn format_address(operator: OperatorId, replica_index: usize) -> String {
    format!("operator-{operator}.invalid:{replica_index}")
}

/// Configures replica 0 of each operator.
pub fn create_config() -> ClientConfig {
    let describe_operator = |id| OperatorDescriptor {
        id,
        name: String::new(),
        mirror_address: String::new(),
        endpoints: vec![format_address(id, 0)],
        browser_urls: vec![format!("https://{}", format_address(id, 0))],
        ca_certificate_pem: String::new(),
    };
    let operators = OperatorId::all().map(describe_operator).collect();
    ClientConfig { table_id: TABLE_ID, publisher_key: (&*SIGNING_KEY).into(), floor_file: None, operators }
}

fn build_version(table: Table, version: u64) -> Version {
    let (geometry, index_records) = match table {
        Table::Untitled => (GEOMETRY, Vec::new()),
        _ => (Geometry { row_block_count: 96, ..GEOMETRY }, list_index_records(version)),
    };
    let mut separators = vec![OPEN_SEPARATOR; GEOMETRY.row_count()];
    separators[1 + version as usize % 100] = (version / 100) as u8;
    let directory = Directory::new([3; 32], separators).unwrap();
    let mut records_by_row = vec![Vec::new(); GEOMETRY.row_count()];
    for record in
        (0..RECORD_COUNT).filter_map(|index| get_expected_record(&generate_key(index), version)).chain(index_records)
    {
        records_by_row[directory.locate_variable_time(&record.key) as usize].push(record);
    }
    records_by_row.iter_mut().for_each(|records| records.sort_by(|left: &Record, right| left.key.cmp(&right.key)));
    let mut rows: Vec<_> =
        records_by_row.iter().map(|records| encode_row(records.iter().map(Record::to_ref))).collect();
    if table == Table::TitledWithMalformedRow {
        let root_row_index = directory.locate_variable_time(&ROOT_KEY) as usize;
        let has_leaf = |&index: &usize| {
            index != root_row_index && records_by_row[index].iter().any(|record| record.key[0] == INDEX_KEY_PREFIX)
        };
        rows[(0..GEOMETRY.row_count()).find(has_leaf).unwrap()].fill(0xFF);
    }
    let trees = MerkleTree::from_row_leaves(&rows.iter().map(|row| hash_row(row)).collect::<Vec<_>>());
    let mut halves = [Vec::new(), Vec::new()];
    for (row_index, row) in rows.iter().enumerate() {
        let (pair_index, half) = (row_index as u32 / 2, row_index % 2);
        halves[half].extend((0..3).flat_map(|tier| trees[half].get_tier_block(tier, pair_index >> (6 * tier))));
        halves[half].extend(row);
        halves[half].extend(std::iter::repeat_n(0, geometry.row_bytes() - row.len()));
    }
    let manifest = Manifest {
        format_version: FORMAT_VERSION,
        table_id: TABLE_ID,
        version,
        previous_hash: ZERO_HASH,
        geometry,
        max_value_bytes: MAX_VALUE_BYTES,
        record_count: RECORD_COUNT,
        record_bytes: rows.iter().map(|row| row.len() as u64).sum(),
        directory_hash: directory.compute_hash(),
        roots: trees.each_ref().map(MerkleTree::root),
        changes_hash: ZERO_HASH,
        request_count: 0,
        requests_hash: ZERO_HASH,
    };
    Version { manifest: SignedManifest::sign(manifest, &SIGNING_KEY), directory, matrix: Matrix(halves) }
}
