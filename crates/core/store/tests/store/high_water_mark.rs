use std::fs;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tpir_fixtures::files::{copy_directory, flip_bit};
use tpir_fixtures::table::{get_verifier, open_store, sign_acknowledgment};
use tpir_store::{Store, StoreError};
use tpir_table::{ManifestVerifier, TableId};

use crate::{Fixture, import_frames};

fn read_mark(data_directory: &Path, mark_path: &Path) -> Option<u64> {
    let store = open_store(data_directory).unwrap().with_high_water_mark(mark_path).unwrap();
    store.get_high_water_mark().map(|manifest| manifest.version)
}

/// Writes a mark whose slots hold versions 4 and 3.
fn write_mark(mark_path: &Path, backup_directory: &Path) {
    let fixture = Fixture::new(20);
    copy_directory(fixture.directory.path(), backup_directory);
    let mut fixture = Fixture { store: fixture.store.with_high_water_mark(mark_path).unwrap(), ..fixture };
    assert_eq!(fixture.store.get_high_water_mark(), None);
    fixture.append_versions(3, 1);
}

#[test]
fn mark_outlives_a_restore_and_damage_to_one_slot_loses_one_version() {
    let directory = TempDir::new().unwrap();
    let [mark_path, backup_directory] = ["mark", "backup"].map(|name| directory.path().join(name));
    write_mark(&mark_path, &backup_directory);
    assert_eq!(read_mark(&backup_directory, &mark_path), Some(4));
    for (slot_index, expected_version) in [(0, Some(3)), (1, None)] {
        flip_bit(&mark_path, 8 * (4096 * slot_index + 50));
        assert_eq!(read_mark(&backup_directory, &mark_path), expected_version);
    }
}

#[test]
fn mark_stays_complete_across_restarts_but_not_through_any_copy() {
    let directory = TempDir::new().unwrap();
    let [mark_path, copy_path, data_directory] = ["mark", "copy", "data"].map(|name| directory.path().join(name));
    write_mark(&mark_path, &data_directory);
    let open_marked_store = || open_store(&data_directory).unwrap().with_high_water_mark(&mark_path).unwrap();
    let replace_file = || fs::rename(&copy_path, &mark_path).unwrap();
    let overwrite_file = || {
        let modified_at = mark_path.metadata().unwrap().modified().unwrap();
        // Exceeds the margin of a slow write, and the resolution of any file system's times.
        std::thread::sleep(Duration::from_millis(2500));
        fs::copy(&copy_path, &mark_path).unwrap();
        fs::File::open(&mark_path).unwrap().set_modified(modified_at).unwrap();
    };
    for (version, restore_mark) in [(5, &replace_file as &dyn Fn()), (6, &overwrite_file)] {
        open_marked_store().complete_high_water_mark().unwrap();
        assert!(open_marked_store().is_high_water_mark_complete());
        fs::copy(&mark_path, &copy_path).unwrap();
        restore_mark();
        // A write does not turn the copy into an original.
        open_marked_store().record_acknowledgment(sign_acknowledgment(version)).unwrap();
        let store = open_marked_store();
        assert!(!store.is_high_water_mark_complete());
        assert_eq!((store.get_high_water_mark().unwrap().version, store.get_acknowledged_version()), (4, version));
    }
}

#[test]
fn mark_without_trailers_keeps_its_version_and_is_incomplete() {
    let directory = TempDir::new().unwrap();
    let [mark_path, data_directory] = ["mark", "data"].map(|name| directory.path().join(name));
    write_mark(&mark_path, &data_directory);
    let mut bytes = fs::read(&mark_path).unwrap();
    for slot in bytes.chunks_mut(4096) {
        let manifest_bytes = usize::from(u16::from_le_bytes([slot[0], slot[1]]));
        slot[2 + manifest_bytes..].fill(0);
    }
    fs::write(&mark_path, bytes).unwrap();
    let store = open_store(&data_directory).unwrap().with_high_water_mark(&mark_path).unwrap();
    assert_eq!((store.get_high_water_mark().unwrap().version, store.is_high_water_mark_complete()), (4, false));
}

#[test]
fn unsuitable_file_is_refused_and_left_unchanged() {
    let directory = TempDir::new().unwrap();
    let get_path = |name| directory.path().join(name);
    write_mark(&get_path("mark"), &get_path("data"));
    fs::write(get_path("large"), [1; 10_000]).unwrap();
    fs::create_dir(get_path("empty")).unwrap();
    let get_error = |table_id, name| {
        let store =
            Store::open(&get_path("empty"), ManifestVerifier::new(table_id, get_verifier().get_root().root_key))
                .unwrap();
        let Err(StoreError::HighWaterMark { reason, .. }) = store.with_high_water_mark(&get_path(name)) else {
            panic!("{name}")
        };
        reason
    };
    let other_id = TableId([9; 16]);
    assert!(get_error(other_id, "mark").contains("belongs to table"));
    assert!(get_error(other_id, "empty/mark").contains("inside the data directory"));
    assert!(get_error(other_id, "large").contains("too large"));
    let store = open_store(&get_path("data")).unwrap().with_high_water_mark(&get_path("mark")).unwrap();
    assert!(get_error(other_id, "mark").contains("another node"));
    assert_eq!(store.get_high_water_mark().unwrap().version, 4);
}

#[test]
fn table_that_is_restored_and_superseded_again_is_kept_beside_the_first() {
    let (mut source, mut fork) = (Fixture::new(20), Fixture::new(20));
    fork.append_versions(1, 1);
    source.table.start_epoch();
    source.append_versions(1, 1);
    let (Fixture { store, directory, table }, backup) = (fork, TempDir::new().unwrap());
    drop(store);
    copy_directory(directory.path(), backup.path());
    for expected_count in [1, 2] {
        let store = open_store(directory.path()).unwrap();
        assert!(store.install(import_frames(&store, &source.export_frames()).unwrap()).unwrap());
        assert_eq!(store.count_superseded_tables().unwrap(), expected_count);
        drop(store);
        let kept_store = open_store(&directory.path().join(format!("superseded-{expected_count}"))).unwrap();
        table.assert_equals_view(&kept_store.get_view().unwrap());
        fs::remove_dir_all(directory.path().join("table-2")).unwrap();
        copy_directory(backup.path(), directory.path());
    }
}

#[test]
fn replaced_table_is_kept_only_if_its_replacement_lacks_its_edits() {
    let (mut source, mut ancestor, mut fork) = (Fixture::new(20), Fixture::new(20), Fixture::new(20));
    [&mut source, &mut ancestor, &mut fork].into_iter().for_each(|fixture| fixture.append_versions(2, 1));
    fork.append_versions(1, 1);
    source.table.start_epoch();
    source.append_versions(2, 1);
    for (fixture, expected_count) in [(&ancestor, 0), (&fork, 1)] {
        assert!(fixture.store.install(import_frames(&fixture.store, &source.export_frames()).unwrap()).unwrap());
        assert_eq!(fixture.store.count_superseded_tables().unwrap(), expected_count);
    }
    let fork = fork.reopen_store();
    source.table.assert_equals_view(&fork.store.get_view().unwrap());
    fork.table
        .assert_equals_view(&open_store(&fork.directory.path().join("superseded-1")).unwrap().get_view().unwrap());
}

#[test]
fn waiting_for_writes_ends_only_after_the_writer_lock_is_released() {
    let store = Fixture::new(20).store;
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::scope(|scope| {
        let hold_lock = |_: &_, _: &_| {
            scope.spawn(|| {
                store.wait_for_writes();
                sender.send(()).unwrap();
            });
            assert!(receiver.recv_timeout(std::time::Duration::from_millis(300)).is_err());
        };
        store.with_state(hold_lock).unwrap();
        receiver.recv().unwrap();
    });
}
