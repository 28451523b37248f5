use tpir_table::*;

use crate::fixture::{Fixture, GEOMETRY, create_layout, create_signer, create_table, create_verifier, store_record};

const REQUESTS: [RequestRecord; 1] = [RequestRecord { id: [1; 32], body_hash: [2; 32] }];

/// Replaces the 7-byte value of `key-7` with 100 bytes, and the index's public page.
fn create_change(table: &Fixture) -> TableChange {
    let (directory, record) = (table.get_directory(), store_record(7, 100));
    let mut matrices = PerMatrix::from_fn(|_| MatrixChange {
        geometry: GEOMETRY,
        metadata_diff: MetadataDiff { directory_diff: directory.diff(directory), public_page: None },
        row_patches: Vec::new(),
    });
    let row_index = directory.locate(&record.key);
    matrices.records.row_patches.push(RowPatch { row_index, removed_keys: vec![], inserted_records: vec![record] });
    matrices.index.metadata_diff.public_page = Some(Blob::pack(b"page").unwrap());
    TableChange { max_value_bytes: DEFAULT_MAX_VALUE_BYTES, matrices, requests: REQUESTS.to_vec() }
}

fn create_successor(table: &Fixture, predecessor: &Manifest) -> VersionRecord {
    let change = create_change(table);
    let transition =
        table.state.prepare_successor(predecessor, predecessor.version + 1, &change, table.create_reader());
    VersionRecord { manifest: create_signer().sign(transition.unwrap().manifest).unwrap(), change }
}

fn create_version(table: &Fixture) -> VersionRecord {
    create_successor(table, table.state.manifest())
}

/// The hash depends on every format in the crate. If it changes, `FORMAT_VERSION` must change too.
#[test]
fn formats_are_stable() {
    let version = create_version(&create_table(300));
    assert_eq!(
        (FORMAT_VERSION, hex::encode(version.manifest.hash()).as_str()),
        (2, "e3dfec70dfeba744b68cbdb47eaa604b0c6f79297320ffe17a5cf8362cd401bd")
    );
    let probes = (0..8).map(|index| KeyHash::new(&[0; 32], b"key").compute_probe(index, 70_000).row_index);
    assert_eq!(Vec::from_iter(probes), [17171, 45827, 62728, 36124, 12349, 44813, 49197, 7705]);
}

#[test]
fn a_mirror_reproduces_the_publishers_version() {
    let mut table = create_table(300);
    let version = create_version(&table);
    let manifest = create_verifier().verify(version.manifest.signed()).unwrap();
    let decoded = VersionRecord::decode(manifest, &version.change.encode()).unwrap();
    let transition = table.state.verify_version(table.state.manifest(), &decoded, table.create_reader()).unwrap();
    assert_eq!((transition.manifest.matrices.records.record_count, transition.manifest.request_count), (300, 1));
    assert_eq!(transition.manifest.sum_record_bytes(), table.state.manifest().sum_record_bytes() + 93);
    assert_eq!(transition.matrices.index.metadata.public_page.unpack().unwrap(), b"page");

    let RowChange { row_index, old_row, new_row, .. } = &transition.matrices.records.rows[0];
    assert_eq!(&RowPatch::from_rows(*row_index, new_row, old_row).unwrap().apply(new_row).unwrap(), old_row);
    let restore_state = |state: &TableState| {
        let metadata = transition.matrices.each_ref().map(|matrix| matrix.metadata.clone());
        TableState::new(&transition.manifest, metadata, &state.matrices().each_ref().map(MatrixState::list_leaves))
    };
    assert!(restore_state(&table.state).is_err());
    table.state.commit(&transition);
    assert!(restore_state(&table.state).is_ok());
}

#[test]
fn the_first_version_of_a_layout_follows_its_predecessor_and_patches_the_draft() {
    let table = create_table(300);
    let source = table.state.manifest();
    let draft = create_layout(300, 6, |matrices| source.create_draft(LayoutId([6; 16]), matrices));
    let predecessor = create_version(&table).manifest;
    let switch = create_successor(&draft, &predecessor);
    let manifest = &switch.manifest;
    assert_eq!((manifest.version, manifest.previous_hash, manifest.request_count), (3, predecessor.hash(), 2));
    assert!(create_verifier().verify(manifest.signed()).is_ok());
    assert!(draft.state.verify_version(&predecessor, &switch, draft.create_reader()).is_ok());
    assert!(draft.state.verify_version(source, &switch, draft.create_reader()).is_err());
    let result = table.state.verify_version(source, &create_successor(&draft, source), table.create_reader());
    assert_eq!(result.unwrap_err(), TableError::LayoutRequired { version: 2 });

    let signed_draft = draft.sign_manifest();
    assert!(create_verifier().verify_draft(signed_draft.signed()).is_ok());
    assert_eq!(create_verifier().verify(signed_draft.signed()), Err(TableError::WrongManifestKind { is_draft: true }));
}

#[test]
fn tampered_versions_are_rejected() {
    let table = create_table(300);
    let mutations: [fn(&mut TableChange); 5] = [
        |change| change.requests.clear(),
        |change| change.matrices.index.metadata_diff.public_page = None,
        |change| change.matrices.records.row_patches.clear(),
        |change| change.matrices.records.row_patches[0].inserted_records[0].payload[9] ^= 1,
        |change| change.matrices.records.row_patches.push(RowPatch { row_index: 383, ..RowPatch::default() }),
    ];
    for mutate in mutations {
        let mut version = create_version(&table);
        mutate(&mut version.change);
        assert!(table.state.verify_version(table.state.manifest(), &version, table.create_reader()).is_err());
        assert!(VersionRecord::decode(version.manifest.clone(), &version.change.encode()).is_err());
    }
}

#[test]
fn only_the_exact_bytes_from_the_trusted_key_for_this_table_verify() {
    let (manifest, verifier) = (create_table(3).sign_manifest(), create_verifier());
    let bytes = manifest.signed().as_bytes();
    assert_eq!(manifest.signed().get_claimed_version(), 1);
    for index in 0..bytes.len() {
        let mut altered = bytes.to_vec();
        altered[index] ^= 1;
        assert!(verifier.verify(&altered.into()).is_err() && verifier.verify(&bytes[..index].to_vec().into()).is_err());
    }
    let forged = ManifestSigner::new(SigningKey::from_bytes(&[4; 32])).sign((*manifest).clone()).unwrap();
    assert_eq!(verifier.verify(forged.signed()), Err(TableError::UnknownSigningKey { root_serial: 0 }));
    let other_table = ManifestVerifier::new(TableId([0; 16]), create_signer().get_publisher_key());
    assert!(matches!(other_table.verify(manifest.signed()), Err(TableError::WrongTable { .. })));
}

#[test]
fn the_largest_manifest_is_within_the_limit() {
    let mut manifest = create_table(0).state.manifest().clone();
    (manifest.version, manifest.request_count, manifest.max_value_bytes) = (u64::MAX, u64::MAX, MAX_VALUE_BYTES);
    manifest.matrices = manifest.matrices.map(|matrix| MatrixManifest {
        geometry: Geometry { group_count: MAX_GROUP_COUNT, row_block_count: MAX_ROW_BLOCK_COUNT },
        record_count: u64::MAX,
        record_bytes: u64::MAX,
        dictionary_hash: Some([1; 32]),
        public_page_hash: Some([1; 32]),
        ..matrix
    });
    assert!(create_verifier().verify(create_signer().sign(manifest).unwrap().signed()).is_ok());
}

#[test]
fn invalid_changes_get_no_manifest() {
    let table = create_table(300);
    let assert_rejected = |expected: &str, mutate: &dyn Fn(&mut MatrixChange)| {
        let mut change = create_change(&table);
        mutate(&mut change.matrices.records);
        let error = table.state.prepare_version(2, &change, table.create_reader()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    };
    assert_rejected("maps to another row", &|change| change.row_patches[0].row_index ^= 1);
    assert_rejected("out of range", &|change| change.row_patches[0].row_index = 384);
    assert_rejected("or order", &|change| change.row_patches.extend_from_within(..));
    assert_rejected("is absent", &|change| change.row_patches[0].removed_keys.push(b"absent".to_vec()));
    assert_rejected("limit is 4096", &|change| change.row_patches[0].inserted_records[0] = store_record(7, 4097));
    assert_rejected("malformed record", &|change| change.row_patches[0].inserted_records[0].payload.clear());
    assert_rejected("decreases", &|change| change.geometry.row_block_count -= 1);
    assert_rejected("unsupported geometry", &|change| change.geometry.group_count += 1);
    assert_rejected("cannot hold", &|change| {
        let patch = &mut change.row_patches[0];
        let is_in_row = |&index: &u64| table.get_directory().locate(&store_record(index, 0).key) == patch.row_index;
        patch.inserted_records.extend((0..3000).filter(is_in_row).map(|index| store_record(index, 4096)));
    });
}

#[test]
fn a_damaged_stored_row_gets_no_manifest() {
    let table = create_table(300);
    let result = table.state.prepare_version(2, &create_change(&table), |_, _| Ok(Vec::new()));
    assert!(matches!(result, Err(TableError::CorruptRow { .. })));
}

#[test]
fn identifiers_are_hexadecimal_in_text_formats() {
    assert_eq!(serde_json::to_value(TableId([0xAB; 16])).unwrap(), "ab".repeat(16));
    assert!(serde_json::from_str::<TableId>("\"abcd\"").is_err());
    let key = PublisherKey::from(&SigningKey::from_bytes(&[4; 32]));
    assert_eq!(serde_json::from_value::<PublisherKey>(hex::encode(key.to_bytes()).into()).unwrap(), key);
}
