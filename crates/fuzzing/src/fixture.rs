//! A signed table with one record, from which the targets build valid inputs.

use std::sync::LazyLock;

use tpir_pir::{OperatorId, add_half, compute_reference_answer};
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_protocol::lookup::{ServedRange, ServerStatus};
use tpir_table::{
    Directory, Geometry, OPEN_SEPARATOR, PROOF_BYTES, Record, SignedManifest, SigningKey, TableId, TableSize,
    TableState, encode_row, hash_row,
};

pub(crate) const GEOMETRY: Geometry = Geometry { pair_count: 64, row_block_count: 5 };
pub(crate) static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

/// The directory has one row, so every key belongs to row 0.
pub(crate) struct Fixture {
    pub record: Record,
    pub row: Vec<u8>,
    pub state: TableState,
    pub signing_key: SigningKey,
    pub manifest: SignedManifest,
    pub deployment: Deployment,
}

impl Fixture {
    fn new() -> Self {
        let record = Record { key: b"key".to_vec(), title: Some("title".into()), value: b"value".to_vec() };
        let row = encode_row([record.to_ref()]);
        let (table_id, signing_key) = (TableId([1; 16]), SigningKey::from_bytes(&[2; 32]));
        let size = TableSize { record_count: 1, record_bytes: row.len() as u64, max_value_bytes: 100 };
        let directory = Directory::new([3; 32], vec![OPEN_SEPARATOR]).unwrap();
        let state = TableState::create_genesis(table_id, GEOMETRY, size, directory, &[hash_row(&row)]).unwrap();
        let describe_operator = |id| OperatorDescriptor {
            id,
            name: "operator".into(),
            mirror_address: "mirror.invalid:1".into(),
            endpoints: vec!["scan.invalid:1".into()],
            browser_urls: Vec::new(),
            ca_certificate_pem: String::new(),
        };
        let deployment = Deployment {
            table_id,
            publisher_key: (&signing_key).into(),
            publishers: vec!["publisher.invalid:1".into()],
            owner_ca_certificate_pem: String::new(),
            operators: OperatorId::all().map(describe_operator).collect(),
        };
        let manifest = SignedManifest::sign(state.manifest().clone(), &signing_key);
        Self { record, row, state, signing_key, manifest, deployment }
    }

    pub fn create_status(&self) -> ServerStatus {
        ServerStatus {
            range: Some(ServedRange { oldest_version: 1, newest: self.manifest.clone() }),
            is_draining: false,
        }
    }

    pub fn compute_answer(&self, operator: OperatorId, share: &[u8]) -> Vec<u8> {
        // The odd rows and their tree are all zero, so only half 0 contributes.
        let mut paired_rows = vec![0; GEOMETRY.pair_count as usize * GEOMETRY.answer_bytes()];
        for (pair_index, row) in (0u32..).zip(paired_rows.chunks_mut(GEOMETRY.answer_bytes())) {
            add_half(operator, 0, &self.state.trees()[0].get_tier_block(0, pair_index), row);
        }
        paired_rows[PROOF_BYTES..][..self.row.len()].copy_from_slice(&self.row);
        compute_reference_answer(share, &paired_rows, GEOMETRY.answer_bytes())
    }
}
