//! Snapshot frames and segment files: a store either rejects them or holds exactly the signed table.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tpir_protocol::{decode, encode};
use tpir_store::{SnapshotImport, Store};
use tpir_table::{MatrixId, PerMatrix};

use crate::Target;
use crate::fixture::{FIXTURE, GEOMETRY};

pub(crate) const SNAPSHOTS: Target = Target {
    name: "snapshots",
    check_input: check_snapshot,
    create_seeds: || {
        let directory = create_data_directory();
        let frames: Vec<_> = open_store(directory.path()).export_snapshot().unwrap().map(Result::unwrap).collect();
        vec![encode(&frames)]
    },
};

pub(crate) const SEGMENT_FILES: Target = Target {
    name: "segment_files",
    check_input: check_segment_file,
    create_seeds: || vec![fs::read(find_segment_path(create_data_directory().path())).unwrap()],
};

fn check_snapshot(input: &[u8]) {
    let Ok(frames) = decode::<Vec<&[u8]>>(input) else { return };
    let Some((header, frames)) = frames.split_first() else { return };
    let directory = TempDir::new().unwrap();
    let store = open_store(directory.path());
    let Ok(import) = store.import_snapshot(header) else { return };
    let import = frames.iter().try_fold(import, |import, frame| import.push_frame(frame));
    if let Ok(table) = import.and_then(SnapshotImport::finish) {
        store.install(table).unwrap();
        assert_holds_fixture(&store);
    }
}

fn check_segment_file(input: &[u8]) {
    let directory = create_data_directory();
    fs::write(find_segment_path(directory.path()), input).unwrap();
    let store = open_store(directory.path());
    if store.read_leaf_hashes().is_ok() {
        assert_holds_fixture(&store);
    }
}

fn assert_holds_fixture(store: &Store) {
    let view = store.get_view().unwrap();
    assert_eq!(view.get_manifest(), &FIXTURE.manifest);
    for matrix in MatrixId::ALL {
        assert_eq!(view.get_metadata()[matrix], FIXTURE.metadata);
        assert_eq!(view.read_row(matrix, 0).unwrap(), FIXTURE.row);
        assert!((1..GEOMETRY.row_count() as u32).all(|row_index| view.read_row(matrix, row_index).unwrap().is_empty()));
    }
}

fn open_store(path: &Path) -> Store {
    Store::open(path, FIXTURE.deployment.create_verifier()).unwrap()
}

fn create_data_directory() -> TempDir {
    let directory = TempDir::new().unwrap();
    let store = open_store(directory.path());
    let mut builder = store.create_table_builder().unwrap();
    MatrixId::ALL.into_iter().for_each(|matrix| builder.push_row(matrix, &FIXTURE.row).unwrap());
    let metadata = PerMatrix::from_fn(|_| FIXTURE.metadata.clone());
    store.install(builder.finish(FIXTURE.manifest.clone(), metadata).unwrap()).unwrap();
    directory
}

fn find_segment_path(data_directory: &Path) -> PathBuf {
    let mut paths =
        fs::read_dir(data_directory).unwrap().map(|entry| entry.unwrap().path().join("records-000.segment"));
    paths.find(|path| path.exists()).unwrap()
}
