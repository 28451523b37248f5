use tpir_table::*;

use crate::fixture::{Fixture, GEOMETRY, create_table};

const REQUESTS: [RequestRecord; 1] = [RequestRecord { id: [1; 32], body_hash: [2; 32] }];

/// Replaces the 7-byte value of `key-7` with 100 bytes.
fn create_change(table: &Fixture) -> TableChange {
    let (directory, record) = (table.state.directory(), synthetic::generate_record(7, 100));
    let patch =
        RowPatch { row_index: directory.locate(&record.key), removed_keys: vec![], inserted_records: vec![record] };
    TableChange {
        geometry: GEOMETRY,
        max_value_bytes: DEFAULT_MAX_VALUE_BYTES,
        directory_diff: directory.diff(directory),
        row_patches: vec![patch],
    }
}

fn create_version(table: &Fixture) -> (VersionRecord, PublisherKey) {
    let (change, signing_key) = (create_change(table), SigningKey::from_bytes(&[3; 32]));
    let transition = table.state.prepare_version(2, &change, &REQUESTS, |index| table.read_row(index)).unwrap();
    let manifest = SignedManifest::sign(transition.manifest, &signing_key);
    let TableChange { directory_diff, row_patches, .. } = change;
    (VersionRecord { manifest, directory_diff, row_patches, requests: REQUESTS.to_vec() }, (&signing_key).into())
}

/// The hash depends on every format in the crate. If it changes, `FORMAT_VERSION` must change too.
#[test]
fn formats_are_stable() {
    let (version, _) = create_version(&create_table(300));
    assert_eq!(
        (FORMAT_VERSION, hex::encode(version.manifest.compute_hash()).as_str()),
        (1, "f9a947c730df8d8fd2bc7072fa479022c56698ced03ff4f7457ec41e0dc0a794")
    );
    let probes = (0..8).map(|index| KeyHash::new(&[0; 32], b"key").compute_probe(index, 70_000).row_index);
    assert_eq!(Vec::from_iter(probes), [17171, 45827, 62728, 36124, 12349, 44813, 49197, 7705]);
}

#[test]
fn a_mirror_reproduces_the_publishers_version() {
    let mut table = create_table(300);
    let (version, publisher_key) = create_version(&table);
    let decoded = VersionRecord::decode(version.manifest.clone(), &version.encode_changes(), &publisher_key).unwrap();
    let transition = table.state.verify_version(&decoded, |index| table.read_row(index)).unwrap();
    assert_eq!((transition.manifest.record_count, transition.manifest.request_count), (300, 1));
    assert_eq!(transition.manifest.record_bytes, table.state.manifest().record_bytes + 93);

    let RowChange { row_index, old_row, new_row, .. } = &transition.rows[0];
    assert_eq!(&RowPatch::from_rows(*row_index, new_row, old_row).unwrap().apply(new_row).unwrap(), old_row);
    let mut leaves = Vec::from_iter(table.rows.iter().map(|row| hash_row(row)));
    assert!(TableState::new(transition.manifest.clone(), transition.directory.clone(), &leaves).is_err());
    table.state.commit(&transition);
    leaves[*row_index as usize] = table.state.get_leaf(*row_index);
    assert!(TableState::new(transition.manifest, transition.directory, &leaves).is_ok());
}

#[test]
fn tampered_versions_are_rejected() {
    let table = create_table(300);
    let mutations: [fn(&mut VersionRecord); 4] = [
        |version| version.requests.clear(),
        |version| version.row_patches.clear(),
        |version| version.row_patches[0].inserted_records[0].value[0] ^= 1,
        |version| version.row_patches.push(RowPatch { row_index: 127, ..RowPatch::default() }),
    ];
    for mutate in mutations {
        let (mut version, publisher_key) = create_version(&table);
        mutate(&mut version);
        assert!(table.state.verify_version(&version, |index| table.read_row(index)).is_err());
        assert!(VersionRecord::decode(version.manifest.clone(), &version.encode_changes(), &publisher_key).is_err());
    }
    let other_key = PublisherKey::from(&SigningKey::from_bytes(&[4; 32]));
    assert_eq!(create_version(&table).0.manifest.verify(&other_key), Err(TableError::InvalidSignature));
}

#[test]
fn invalid_changes_get_no_manifest() {
    let table = create_table(300);
    let assert_rejected = |expected: &str, mutate: &dyn Fn(&mut TableChange)| {
        let mut change = create_change(&table);
        mutate(&mut change);
        let error = table.state.prepare_version(2, &change, &[], |index| table.read_row(index)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    };
    assert_rejected("maps to another row", &|change| change.row_patches[0].row_index ^= 1);
    assert_rejected("out of range", &|change| change.row_patches[0].row_index = 128);
    assert_rejected("or order", &|change| change.row_patches.extend_from_within(..));
    assert_rejected("is absent", &|change| change.row_patches[0].removed_keys.push(b"absent".to_vec()));
    assert_rejected("limit is 4096", &|change| change.row_patches[0].inserted_records[0].value.resize(4097, 0));
    assert_rejected("decreases", &|change| change.geometry.row_block_count -= 1);
    assert_rejected("unsupported geometry", &|change| change.geometry.pair_count += 1);
    assert_rejected("cannot hold", &|change| {
        let patch = &mut change.row_patches[0];
        let records = (0..1000).map(|index| synthetic::generate_record(index, 4096));
        patch
            .inserted_records
            .extend(records.filter(|record| table.state.directory().locate(&record.key) == patch.row_index));
    });
}

#[test]
fn a_damaged_stored_row_gets_no_manifest() {
    let table = create_table(300);
    let result = table.state.prepare_version(2, &create_change(&table), &[], |_| Ok(Vec::new()));
    assert!(matches!(result, Err(TableError::CorruptRow { .. })));
}

#[test]
fn identifiers_are_hexadecimal_in_text_formats() {
    assert_eq!(serde_json::to_value(TableId([0xAB; 16])).unwrap(), "ab".repeat(16));
    assert!(serde_json::from_str::<TableId>("\"abcd\"").is_err());
    let key = PublisherKey::from(&SigningKey::from_bytes(&[4; 32]));
    assert_eq!(serde_json::from_value::<PublisherKey>(hex::encode(key.to_bytes()).into()).unwrap(), key);
}
