use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tpir_fixtures::files::copy_directory;
use tpir_fixtures::table::{TestTable, create_request, open_store, sign_manifest};
use tpir_protocol::replication::{SnapshotHeader, SnapshotRows};
use tpir_protocol::{decode, encode};
use tpir_store::StoreError;

use crate::{Fixture, LARGE_RECORD_COUNT, import_frames};

#[test]
fn snapshot_of_a_new_epoch_replaces_a_superseded_suffix() {
    let (mut source, mut target) = (Fixture::new(100), Fixture::new(100));
    source.table.start_epoch();
    source.append_versions(2, 10);
    target.append_versions(5, 10);
    target.store.mark_intact(0).unwrap();
    let (old_view, old_frames) = (target.store.get_view().unwrap(), target.export_frames());

    assert!(target.store.install(import_frames(&target.store, &source.export_frames()).unwrap()).unwrap());
    assert!(!target.store.install(import_frames(&target.store, &old_frames).unwrap()).unwrap());
    std::mem::replace(&mut target.table, source.table).assert_equals_view(&old_view);
    target.append_versions(1, 10);
    let target = target.reopen_store();
    target.assert_current();
    let view = target.store.get_view().unwrap();
    assert!(view.is_intact());
    assert_eq!(view.find_request(&create_request(2).id).unwrap(), None);
}

#[test]
fn modified_snapshots_are_rejected_and_leave_no_files() {
    let mut source = Fixture::new(20);
    source.append_versions(3, 5);
    let (frames, directory) = (source.export_frames(), TempDir::new().unwrap());
    let store = open_store(directory.path()).unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    for frame_index in (0..frames.len()).cycle().take(60) {
        let mut frames = frames.clone();
        let byte_index = rng.random_range(0..frames[frame_index].len());
        frames[frame_index][byte_index] ^= 1 << rng.random_range(0..8);
        assert!(import_frames(&store, &frames).is_err(), "byte {byte_index} of frame {frame_index} is not verified");
    }
    assert!(import_frames(&store, &frames[..frames.len() - 1]).is_err());
    assert!(import_frames(&store, &[&frames[..], &frames[frames.len() - 1..]].concat()).is_err());
    let empty_frame = encode(&SnapshotRows { row_lengths: Vec::new(), rows: &[] });
    assert!(store.import_snapshot(&frames[0]).unwrap().push_frame(&empty_frame).is_err());
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
    assert!(import_frames(&store, &frames).is_ok());
}

#[test]
fn crash_at_any_step_of_an_installation_leaves_one_whole_table() {
    let (mut source, target) = (Fixture::new(LARGE_RECORD_COUNT), Fixture::new(LARGE_RECORD_COUNT));
    source.append_versions(3, 10);
    let assert_recovers = |image: &TempDir, expected: &TestTable| {
        copy_directory(target.directory.path(), image.path());
        expected.assert_equals_view(&open_store(image.path()).unwrap().get_view().unwrap());
        assert_eq!(fs::read_dir(image.path()).unwrap().count(), 1);
    };
    let (frames, image) = (source.export_frames(), TempDir::new().unwrap());
    let mut import = target.store.import_snapshot(&frames[0]).unwrap();
    for frame in &frames[1..] {
        import = import.push_frame(frame).unwrap();
        assert_recovers(&image, &target.table);
    }
    let table = import.finish().unwrap();
    assert_recovers(&image, &target.table);
    target.store.install(table).unwrap();
    // The image still holds the old table, as after a crash between the rename and the removal.
    assert_recovers(&image, &source.table);
}

#[test]
fn snapshot_larger_than_the_free_space_is_refused_at_its_header() {
    let fixture = Fixture::new(0);
    let mut header: SnapshotHeader = decode(&fixture.export_frames()[0]).unwrap();
    let mut manifest = fixture.table.state.manifest().clone();
    manifest.matrices.records.record_bytes = 1 << 60;
    header.manifest = sign_manifest(manifest).signed().clone();
    assert!(matches!(fixture.store.import_snapshot(&encode(&header)), Err(StoreError::InsufficientSpace { .. })));
}
