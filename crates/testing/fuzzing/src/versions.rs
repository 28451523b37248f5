//! Any change that the publisher's side accepts, a mirror decodes and verifies to the same manifest.

use tpir_protocol::{decode, encode};
use tpir_table::{
    Blob, Directory, MatrixChange, MetadataDiff, PerMatrix, Record, RowPatch, TableChange, TableError, VersionRecord,
};

use crate::Target;
use crate::fixture::{FIXTURE, GEOMETRY};

pub(crate) const VERSIONS: Target = Target { name: "versions", check_input, create_seeds };

fn check_input(input: &[u8]) {
    let Ok(change) = decode::<TableChange>(input) else { return };
    let read_row = |_, row_index| Ok::<_, TableError>(if row_index == 0 { FIXTURE.row.clone() } else { Vec::new() });
    let Ok(transition) = FIXTURE.state.prepare_version(2, &change, read_row) else { return };
    let mut state = FIXTURE.state.clone();
    state.commit(&transition);
    for (matrix, matrix_transition) in transition.matrices.iter() {
        for row in &matrix_transition.rows {
            state.matrices()[matrix].verify_received_row(row.row_index, &row.new_row, change.max_value_bytes).unwrap();
        }
    }

    let manifest = FIXTURE.signer.sign(transition.manifest.clone()).unwrap();
    let decoded = VersionRecord::decode(manifest, &change.encode()).unwrap();
    assert_eq!(
        FIXTURE.state.verify_version(&FIXTURE.manifest, &decoded, read_row).unwrap().manifest,
        transition.manifest
    );
}

fn create_seeds() -> Vec<Vec<u8>> {
    let (metadata, record) = (&FIXTURE.metadata, Record { key: b"other".to_vec(), ..FIXTURE.record.clone() });
    let directory_diff = metadata.directory.diff(&Directory::new(*metadata.directory.seed(), vec![62]).unwrap());
    let inserted_records = vec![metadata.dictionary.encode_record(&record).unwrap()];
    let change = MatrixChange {
        geometry: GEOMETRY,
        metadata_diff: MetadataDiff { directory_diff, public_page: Some(Blob::pack(&[1; 40]).unwrap()) },
        row_patches: vec![RowPatch { row_index: 0, removed_keys: vec![FIXTURE.record.key.clone()], inserted_records }],
    };
    let (max_value_bytes, matrices) = (FIXTURE.manifest.max_value_bytes, PerMatrix::from_fn(|_| change.clone()));
    let change = TableChange { max_value_bytes, matrices, requests: Vec::new() };
    FIXTURE.state.prepare_version(2, &change, |_, _| Ok::<_, TableError>(FIXTURE.row.clone())).unwrap();
    vec![encode(&change)]
}
