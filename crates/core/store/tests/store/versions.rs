use tempfile::TempDir;
use tpir_fixtures::table::{HISTORY_VERSION_COUNT, create_put, create_request, get_verifier, open_store};
use tpir_fixtures::wait_until;
use tpir_protocol::replication::RETAINED_REQUEST_COUNT;
use tpir_store::{Store, StoreError, StoredRequest};
use tpir_table::synthetic::generate_record;
use tpir_table::{ManifestSigner, ManifestVerifier, SigningKey, TableId, VersionRecord};

use crate::{Fixture, LARGE_RECORD_COUNT, import_frames};

#[test]
fn growing_table_survives_compaction_and_reopening() {
    let mut fixture = Fixture::new(0);
    for step in 1..=40 {
        fixture.append_versions(1, 25 * step);
        if step % 7 == 0 {
            fixture.store.compact().unwrap();
        }
        if step % 5 == 0 {
            fixture = fixture.reopen_store();
        }
        fixture.assert_current();
    }
    assert!(fixture.table.rows.records.len() > 1024, "the table did not grow into a second segment");
}

#[test]
fn views_of_a_frequently_edited_row_keep_their_versions() {
    let mut fixture = Fixture::new(50);
    let mut history = Vec::new();
    for value_bytes in 0..40 {
        fixture.store.append(&fixture.table.apply_edits([create_put(&generate_record(0, value_bytes))])).unwrap();
        history.push((fixture.table.clone(), fixture.store.get_view().unwrap()));
        if value_bytes == 25 {
            fixture.store.compact().unwrap();
        }
    }
    history.into_iter().for_each(|(table, view)| table.assert_equals_view(&view));
    fixture.reopen_store().assert_current();
}

#[test]
fn invalid_versions_change_nothing() {
    let mut fixture = Fixture::new(50);
    let genesis = fixture.table.clone();
    let (record, successor) = (fixture.table.apply_random_edits(20), fixture.table.apply_random_edits(1));
    let modifications: [&dyn Fn(&mut VersionRecord); 4] = [
        &|record| drop(record.change.matrices.records.row_patches.pop()),
        &|record| record.change.requests.clear(),
        &|record| record.clone_from(&successor),
        &|record| {
            let signer = ManifestSigner::new(SigningKey::from_bytes(&[9; 32]));
            record.manifest = signer.sign((*record.manifest).clone()).unwrap();
        },
    ];
    for modify in modifications {
        let mut invalid_record = record.clone();
        modify(&mut invalid_record);
        assert!(matches!(fixture.store.append(&invalid_record), Err(StoreError::Invalid(_))));
        genesis.assert_equals_view(&fixture.store.get_view().unwrap());
    }
    fixture.store.append(&record).unwrap();
    assert!(matches!(fixture.store.append(&record), Err(StoreError::Invalid(_))));
    fixture.store.append(&successor).unwrap();
    fixture.assert_current();
}

#[test]
fn compaction_keeps_only_the_configured_history() {
    let mut fixture = Fixture::new(LARGE_RECORD_COUNT);
    fixture.append_versions(5, 10);
    let expired_position = fixture.table.get_position();
    fixture.append_versions(1, 10);
    let mut table = fixture.table.clone();
    fixture.append_versions(HISTORY_VERSION_COUNT.get(), 10);
    fixture.store.compact().unwrap();
    let fixture = fixture.reopen_store();

    let view = fixture.store.get_view().unwrap();
    assert_eq!(view.read_versions_after(expired_position, 0).unwrap(), None);
    assert!(view.read_changes_after(expired_position).unwrap().is_none());
    while table.get_position() != view.get_position() {
        let (position, mut rows) = (table.get_position(), table.rows.clone());
        assert_eq!(view.read_versions_after(position, 0).unwrap(), Some(vec![(&table.apply_random_edits(10)).into()]));
        for (matrix, changes) in view.read_changes_after(position).unwrap().unwrap().matrices.iter() {
            rows[matrix].resize(table.rows[matrix].len(), Vec::new());
            for change in &changes.rows {
                assert_eq!(
                    std::mem::replace(&mut rows[matrix][change.row_index as usize], change.new_row.clone()),
                    change.old_row
                );
            }
        }
        assert!(rows == table.rows);
    }
}

#[test]
fn log_is_compacted_in_the_background() {
    let mut fixture = Fixture::new(100);
    let genesis = fixture.table.get_position();
    fixture.append_versions(20, 50);
    wait_until("genesis leaves the log", || !fixture.store.get_view().unwrap().contains_position(genesis).unwrap());
    fixture.reopen_store().assert_current();
}

#[test]
fn newest_request_ids_survive_a_snapshot_and_older_ones_expire() {
    const BATCH_COUNT: u64 = 32;
    let (mut fixture, batch_size) = (Fixture::new(0), RETAINED_REQUEST_COUNT / BATCH_COUNT);
    for batch_index in 0..=BATCH_COUNT {
        let requests = (batch_index * batch_size..(batch_index + 1) * batch_size).map(create_request).collect();
        fixture.store.append(&fixture.table.apply_requests([], requests)).unwrap();
    }
    let directory = TempDir::new().unwrap();
    let copy = open_store(directory.path()).unwrap();
    copy.install(import_frames(&copy, &fixture.export_frames()).unwrap()).unwrap();
    for view in [&fixture.store, &copy].map(|store| store.get_view().unwrap()) {
        let request = create_request(batch_size);
        assert_eq!(
            view.find_request(&request.id).unwrap(),
            Some(StoredRequest { version: 3, body_hash: request.body_hash })
        );
        assert_eq!(view.find_request(&create_request(batch_size - 1).id).unwrap(), None);
    }
}

#[test]
fn missing_locked_and_foreign_directories_are_refused() {
    let Fixture { table, store, directory } = Fixture::new(10);
    let missing_path = directory.path().join("missing");
    assert!(matches!(open_store(&missing_path), Err(StoreError::MissingDirectory(_))));
    assert!(!missing_path.exists());
    assert!(matches!(open_store(directory.path()), Err(StoreError::Locked(_))));
    drop(store);
    let result =
        Store::open(directory.path(), ManifestVerifier::new(TableId([9; 16]), get_verifier().get_root().root_key));
    assert!(matches!(result, Err(StoreError::WrongTable { .. })));
    table.assert_equals_view(&open_store(directory.path()).unwrap().get_view().unwrap());
}
