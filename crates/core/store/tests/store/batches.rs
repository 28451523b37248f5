//! Several versions in one commit.

use tempfile::TempDir;
use tpir_fixtures::table::{create_put, create_request};
use tpir_store::StoreError;
use tpir_table::synthetic::generate_record;
use tpir_table::{ManifestSigner, SigningKey, VersionRecord};

use crate::Fixture;

#[test]
fn batch_stores_every_version_of_a_growing_table_and_raises_the_mark() {
    let (fixture, mark_directory) = (Fixture::new(0), TempDir::new().unwrap());
    let store = fixture.store.with_high_water_mark(&mark_directory.path().join("mark")).unwrap();
    let mut fixture = Fixture { store, ..fixture };
    let (genesis, genesis_view) = (fixture.table.clone(), fixture.store.get_view().unwrap());
    let records = Vec::from_iter((1..=40).map(|step| fixture.table.apply_random_edits(25 * step)));
    assert!(fixture.table.rows.records.len() > 1024, "the table did not grow into a second segment");
    let mut index = 0;
    while index < records.len() {
        let version_count = fixture.store.append_batch(&records[index], &records[index + 1..], None).unwrap().len();
        assert!(index > 0 || version_count > 1, "the first commit has {version_count} versions");
        index += version_count;
        assert_eq!(fixture.store.get_high_water_mark().unwrap().version, records[index - 1].manifest.version);
    }
    genesis.assert_equals_view(&genesis_view);
    drop(genesis_view);
    fixture.assert_current();
    fixture.store.compact().unwrap();
    fixture.reopen_store().assert_current();
}

#[test]
fn full_batch_of_edits_to_one_row_keeps_each_request() {
    let mut fixture = Fixture::new(50);
    let edits = (0..70).map(|value_bytes| create_put(&generate_record(0, value_bytes)));
    let records = Vec::from_iter(edits.map(|edit| fixture.table.apply_edits([edit])));
    assert_eq!(fixture.store.append_batch(&records[0], &records[1..], None).unwrap().len(), 64);
    let view = fixture.store.get_view().unwrap();
    for record in &records[..64] {
        let version = record.manifest.version;
        assert_eq!(view.find_request(&create_request(version).id).unwrap().unwrap().version, version);
    }
    let position = (&records[62].manifest).into();
    assert_eq!(view.read_changes_after(position).unwrap().unwrap().position, view.get_position());
    drop(view);
    assert_eq!(fixture.store.append_batch(&records[64], &records[65..], None).unwrap().len(), 6);
    fixture.reopen_store().assert_current();
}

#[test]
fn batch_ends_before_an_invalid_version() {
    let modifications: [fn(&mut Vec<VersionRecord>); 3] = [
        |records| drop(records[2].change.matrices.records.row_patches.pop()),
        |records| drop(records.remove(2)),
        |records| {
            let signer = ManifestSigner::new(SigningKey::from_bytes(&[9; 32]));
            records[2].manifest = signer.sign((*records[2].manifest).clone()).unwrap();
        },
    ];
    for modify in modifications {
        let mut fixture = Fixture::new(50);
        let mut records = Vec::from_iter((0..2).map(|_| fixture.table.apply_random_edits(20)));
        let valid_prefix = fixture.table.clone();
        records.extend((0..2).map(|_| fixture.table.apply_random_edits(20)));
        let mut invalid_records = records.clone();
        modify(&mut invalid_records);
        assert_eq!(fixture.store.append_batch(&invalid_records[0], &invalid_records[1..], None).unwrap().len(), 2);
        assert!(matches!(fixture.store.append(&invalid_records[2]), Err(StoreError::Invalid(_))));
        valid_prefix.assert_equals_view(&fixture.store.get_view().unwrap());
        assert_eq!(fixture.store.append_batch(&records[2], &records[3..], None).unwrap().len(), 2);
        fixture.reopen_store().assert_current();
    }
}
