//! A signed table with one record, from which the targets build valid inputs.

use std::sync::LazyLock;

use tpir_pir::{OperatorId, PLANE_COUNT, add_row, compute_reference_answer, compute_reference_mask_answer};
use tpir_protocol::deployment::{Deployment, OperatorDescriptor};
use tpir_protocol::lookup::{DirectoryContent, MetadataUpdate, QueryKind, QueryRequest, ServedRange, ServerStatus};
use tpir_table::{
    Blob, Dictionary, Directory, Geometry, LayoutId, Manifest, ManifestSigner, MatrixId, MatrixMetadata, MatrixState,
    OPEN_SEPARATOR, PROOF_BYTES, PerMatrix, Record, SearchHints, SigningKey, TableId, TableState, VerifiedManifest,
    encode_row, hash_row,
};

pub(crate) const GEOMETRY: Geometry = Geometry { group_count: 64, row_block_count: 5 };
pub(crate) static FIXTURE: LazyLock<Fixture> = LazyLock::new(Fixture::new);

/// Both matrices hold the same compressed record. The directory has one row, so every key belongs to row 0.
pub(crate) struct Fixture {
    pub record: Record,
    pub row: Vec<u8>,
    pub metadata: MatrixMetadata,
    pub state: TableState,
    pub signer: ManifestSigner,
    pub manifest: VerifiedManifest,
    pub deployment: Deployment,
}

impl Fixture {
    fn new() -> Self {
        let value = b"take one tablet with water, and take one tablet with food".repeat(2);
        let hints = SearchHints { keywords: vec!["pill".into()], rank: 1 };
        let record = Record { title: Some("title".into()), hints, ..Record::new("key", value) };
        let metadata = MatrixMetadata {
            directory: Directory::new([3; 32], vec![OPEN_SEPARATOR]).unwrap(),
            dictionary: Dictionary::from(Blob::pack(b"take one tablet with water").unwrap()),
            public_page: Blob::pack(&b"public page ".repeat(8)).unwrap(),
        };
        let row = encode_row([metadata.dictionary.encode_record(&record).unwrap().to_ref()]);
        let leaves = PerMatrix::from_fn(|_| vec![hash_row(&row)]);
        let matrix = MatrixState::create(GEOMETRY, 1, row.len() as u64, metadata.clone(), &leaves.records).unwrap();
        let (table_id, signer) = (TableId([1; 16]), ManifestSigner::new(SigningKey::from_bytes(&[2; 32])));
        let matrices = PerMatrix::from_fn(|_| matrix.manifest().clone());
        let manifest = signer.sign(Manifest::create_genesis(table_id, LayoutId([4; 16]), 200, matrices)).unwrap();
        let state = TableState::new(&manifest, PerMatrix::from_fn(|_| metadata.clone()), &leaves).unwrap();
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
            publisher_key: signer.get_publisher_key(),
            root_chain: Default::default(),
            publishers: vec!["publisher.invalid:1".into()],
            owner_ca_certificate_pem: String::new(),
            relay_urls: Vec::new(),
            relay_ca_certificate_pem: None,
            operators: OperatorId::all().map(describe_operator).collect(),
        };
        Self { record, row, metadata, state, signer, manifest, deployment }
    }

    pub fn create_status(&self) -> ServerStatus {
        let range =
            ServedRange { oldest_version: 1, newest: Some(self.manifest.signed().clone()), is_feed_stalled: false };
        ServerStatus { range: Some(range), is_draining: false, reports_fallbacks: false }
    }

    pub fn create_metadata_update(&self) -> MetadataUpdate {
        let MatrixMetadata { directory, dictionary, public_page } = self.metadata.clone();
        MetadataUpdate {
            manifest: self.manifest.signed().clone(),
            directory: DirectoryContent::Whole(directory.pack()),
            dictionary: Some(dictionary),
            public_page: Some(public_page),
        }
    }

    pub fn compute_answer(&self, operator: OperatorId, query: &QueryRequest) -> Vec<u8> {
        // The rows at the other positions and their trees are all zero, and so are the upper tiers of the path.
        let (tree, group_bytes) =
            (&self.state.matrices()[MatrixId::Records].forest().trees[0], GEOMETRY.full_answer_bytes());
        let mut groups = vec![0; GEOMETRY.group_count as usize * group_bytes];
        for (group_index, group) in (0u32..).zip(groups.chunks_mut(group_bytes)) {
            add_row(operator, 0, &tree.get_tier_row(0, group_index), group);
        }
        add_row(operator, 0, &self.row, &mut groups[PLANE_COUNT * PROOF_BYTES..group_bytes]);
        match query.kind {
            QueryKind::Quorum { .. } => compute_reference_mask_answer(query.share, &groups, group_bytes),
            QueryKind::Full { .. } => compute_reference_answer(query.share, &groups, group_bytes),
        }
    }
}
