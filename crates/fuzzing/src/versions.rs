//! Any change that the publisher's side accepts, a mirror decodes and verifies to the same manifest.

use tpir_protocol::{decode, encode};
use tpir_table::{Directory, Record, RowPatch, SignedManifest, TableChange, TableError, VersionRecord, summarize_row};

use crate::Target;
use crate::fixture::{FIXTURE, GEOMETRY};

pub(crate) const VERSIONS: Target = Target { name: "versions", check_input, create_seeds };

fn check_input(input: &[u8]) {
    let Ok(change) = decode::<TableChange>(input) else { return };
    let read_row = |row_index| Ok::<_, TableError>(if row_index == 0 { FIXTURE.row.clone() } else { Vec::new() });
    let Ok(transition) = FIXTURE.state.prepare_version(2, &change, &[], read_row) else { return };
    for row in &transition.rows {
        let summary = summarize_row(&transition.manifest, &transition.directory, row.row_index, &row.new_row).unwrap();
        assert_eq!(summary.leaf, row.new_leaf);
    }

    let manifest = SignedManifest::sign(transition.manifest.clone(), &FIXTURE.signing_key);
    let TableChange { directory_diff, row_patches, .. } = change;
    let record = VersionRecord { manifest: manifest.clone(), directory_diff, row_patches, requests: Vec::new() };
    let decoded = VersionRecord::decode(manifest, &record.encode_changes(), &FIXTURE.deployment.publisher_key).unwrap();
    assert_eq!(FIXTURE.state.verify_version(&decoded, read_row).unwrap().manifest, transition.manifest);
}

fn create_seeds() -> Vec<Vec<u8>> {
    let directory = FIXTURE.state.directory();
    let inserted_records = vec![Record { key: b"other".to_vec(), ..FIXTURE.record.clone() }];
    vec![encode(&TableChange {
        geometry: GEOMETRY,
        max_value_bytes: FIXTURE.state.manifest().max_value_bytes,
        directory_diff: directory.diff(&Directory::new(*directory.seed(), vec![254]).unwrap()),
        row_patches: vec![RowPatch { row_index: 0, removed_keys: vec![FIXTURE.record.key.clone()], inserted_records }],
    })]
}
