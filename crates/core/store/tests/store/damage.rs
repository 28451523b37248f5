use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tpir_fixtures::files::{copy_directory, flip_bit};
use tpir_fixtures::table::{TestTable, create_put, create_request, get_verifier, open_store};
use tpir_fixtures::wait_until;
use tpir_store::{Store, StoreError};
use tpir_table::MatrixId;
use tpir_table::synthetic::generate_record;

use crate::{Fixture, import_frames};

const LOG_FILE: &str = "table-1/log.redb";
const SEGMENT_FILE: &str = "table-1/records-000.segment";

#[test]
fn damaged_files_are_never_served() {
    let mut fixture = Fixture::new(20);
    let genesis_directory = TempDir::new().unwrap();
    copy_directory(fixture.directory.path(), genesis_directory.path());
    fixture.append_versions(8, 3);
    fixture.store.compact().unwrap();
    // Returns whether the damage was detected. Otherwise it must have hit unused bytes.
    let open_damaged_copy = |file_name: &str, damage_file: &dyn Fn(&Path)| {
        let copy = TempDir::new().unwrap();
        copy_directory(fixture.directory.path(), copy.path());
        damage_file(&copy.path().join(file_name));
        let store = open_store(copy.path()).unwrap();
        if let Ok(view) = store.get_view() {
            fixture.table.assert_equals_view(&view);
            assert!((2..10).all(|version| view.find_request(&create_request(version).id).unwrap().is_some()));
        }
        assert_eq!(store.get_damage_count(), u64::from(store.get_position().is_none()));
        store.get_position().is_none()
    };

    let mut rng = StdRng::seed_from_u64(2);
    for file_name in [LOG_FILE, SEGMENT_FILE] {
        let bytes = fs::read(fixture.directory.path().join(file_name)).unwrap();
        let used_offsets: Vec<_> = (0..bytes.len()).filter(|&offset| bytes[offset] != 0).collect();
        let edge_offsets = (0..320).step_by(7).chain(bytes.len() - 10..bytes.len());
        let offsets: Vec<_> = used_offsets.sample(&mut rng, 60).copied().chain(edge_offsets).collect();
        let bit_indices = offsets.into_iter().map(|offset| 8 * offset as u64 + rng.random_range(0..8));
        let detected_count =
            bit_indices.filter(|&index| open_damaged_copy(file_name, &|path| flip_bit(path, index))).count();
        assert!(detected_count > 20, "{file_name}: only {detected_count} bit flips were detected");
        for length in [0, 100, bytes.len() as u64 / 4] {
            let truncate = |path: &Path| File::options().write(true).open(path).unwrap().set_len(length).unwrap();
            assert!(open_damaged_copy(file_name, &truncate));
        }
        assert!(open_damaged_copy(file_name, &|path| fs::remove_file(path).unwrap()));
        let restore_old_file = |path: &Path| _ = fs::copy(genesis_directory.path().join(file_name), path).unwrap();
        assert!(open_damaged_copy(file_name, &restore_old_file));
    }
}

#[test]
fn read_of_a_damaged_row_withdraws_the_table_until_it_is_replaced() {
    let mut fixture = Fixture::new(100);
    fixture.store.mark_intact(0).unwrap();
    let (frames, view) = (fixture.export_frames(), fixture.store.get_view().unwrap());
    flip_bit(&fixture.directory.path().join(SEGMENT_FILE), 0);
    assert!(matches!(view.read_row(MatrixId::Records, 0), Err(StoreError::Damaged(_))));
    assert_eq!(*fixture.store.subscribe().borrow(), None);
    let record = fixture.table.apply_random_edits(5);
    assert!(matches!(fixture.store.append(&record), Err(StoreError::NoTable)));

    fixture.store.install(import_frames(&fixture.store, &frames).unwrap()).unwrap();
    assert!(view.read_row(MatrixId::Records, 0).is_err());
    fixture.store.append(&record).unwrap();
    assert!(fixture.store.mark_intact(0).is_err());
    let fixture = fixture.reopen_store();
    fixture.assert_current();
    assert!(!fixture.store.get_view().unwrap().is_intact());
}

#[test]
fn damage_to_the_logs_index_under_a_running_store_withdraws_the_table() {
    const PAGE_BYTES: usize = 4096;
    let (table, directory) = (TestTable::new(100), TempDir::new().unwrap());
    drop(table.create_store(directory.path()));
    // The default options retain 32 MiB of versions, which is twice redb's cache.
    let mut fixture = Fixture { table, store: Store::open(directory.path(), get_verifier()).unwrap(), directory };
    for round in 0..20u64 {
        let create_edit = |index| create_put(&generate_record(1000 * round + index, 1000));
        fixture.store.append(&fixture.table.apply_edits((0..1000).map(create_edit))).unwrap();
    }
    let path = fixture.directory.path().join(LOG_FILE);
    let file = File::options().write(true).open(&path).unwrap();
    // No compaction changes the view.
    let view = fixture.store.get_view().unwrap();
    let start = view.find_log_start().unwrap().unwrap();
    for (page_index, page) in fs::read(&path).unwrap().chunks(PAGE_BYTES).enumerate() {
        // A leaf with one entry, whose header is followed by the entry's length.
        if matches!(page, [1, _, 1, 0, ..]) {
            file.write_all_at(&[0xFF; 4], (page_index * PAGE_BYTES + 4) as u64).unwrap();
        }
    }
    let result = view.read_versions_after(start, u64::MAX).map(|versions| versions.map(|versions| versions.len()));
    assert!(matches!(result, Err(StoreError::Damaged(_))), "{result:?}");
    assert_eq!((fixture.store.get_position(), fixture.store.get_damage_count()), (None, 1));
    assert!(matches!(view.find_log_start(), Ok(_) | Err(StoreError::Damaged(_))));
}

#[test]
fn damage_to_an_unread_row_is_found_in_the_background() {
    let fixture = Fixture::new(100);
    flip_bit(&fixture.directory.path().join(SEGMENT_FILE), 100_000);
    wait_until("the table is withdrawn", || fixture.store.get_position().is_none());
    assert_eq!(fixture.store.get_damage_count(), 1);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn full_disk_during_compaction_stops_all_writes_and_loses_nothing() {
    let mut fixture = Fixture::new(100);
    fixture.append_versions(8, 3);
    std::os::unix::fs::symlink("/dev/full", fixture.directory.path().join("table-1/rows.partial")).unwrap();
    assert!(matches!(fixture.store.compact(), Err(StoreError::Failed(_))));
    assert!(fixture.store.wait_for_failure().await.to_string().contains("No space left"));
    assert!(matches!(fixture.store.append(&fixture.table.clone().apply_random_edits(1)), Err(StoreError::Failed(_))));
    fixture.reopen_store().assert_current();
}
