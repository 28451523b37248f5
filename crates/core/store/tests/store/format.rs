//! A data directory written by the release that introduced each store format must stay readable.

use std::path::Path;

use tempfile::TempDir;
use tpir_fixtures::files::copy_directory;
use tpir_fixtures::table::{create_put, create_request, open_store};
use tpir_store::StoreError;
use tpir_table::{MatrixId, Record};

use crate::Fixture;

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-2");
const HEAD_VERSION: u64 = 12;
const VALUE_REPEAT_COUNT: usize = 1500;

#[test]
fn format_2_is_readable() {
    let directory = copy_fixture();
    let view = open_store(directory.path()).unwrap().get_view().unwrap();
    assert_eq!((view.get_position().version, view.is_intact()), (HEAD_VERSION, true));
    for (key, value) in [("key-2", "2"), ("key-12", "12"), ("newest", "12")] {
        let record = view.read_record(MatrixId::Records, key.as_bytes()).unwrap().unwrap();
        assert_eq!(record.value, value.repeat(VALUE_REPEAT_COUNT).as_bytes());
    }
    assert_eq!(view.find_request(&create_request(2).id).unwrap().unwrap().version, 2);
}

#[test]
fn newer_format_is_refused_instead_of_repaired() {
    let directory = copy_fixture();
    let database = redb::Database::open(directory.path().join("table-1/log.redb")).unwrap();
    let transaction = database.begin_write().unwrap();
    let value = [&[3][..], &crc32fast::hash(&[3]).to_le_bytes()].concat();
    transaction
        .open_table(redb::TableDefinition::<&str, &[u8]>::new("state"))
        .unwrap()
        .insert("format", &*value)
        .unwrap();
    transaction.commit().unwrap();
    drop(database);
    assert!(matches!(open_store(directory.path()), Err(StoreError::UnsupportedFormat(3))));
}

/// The result has compacted rows, pending patches, a row image and a payload of two chunks.
#[test]
#[ignore = "writes the fixture; run it with a new FIXTURE_PATH for each new format"]
fn write_fixture() {
    let mut fixture = Fixture::new(0);
    for version in 2..=HEAD_VERSION {
        let put = |key: String| {
            create_put(&Record {
                title: Some("Title".into()),
                ..Record::new(key, version.to_string().repeat(VALUE_REPEAT_COUNT))
            })
        };
        fixture.store.append(&fixture.table.apply_edits([format!("key-{version}"), "newest".into()].map(put))).unwrap();
    }
    fixture.store.compact().unwrap();
    fixture.store.mark_intact(0).unwrap();
    fixture.assert_current();
    drop(fixture.store);
    copy_directory(fixture.directory.path(), Path::new(FIXTURE_PATH));
}

fn copy_fixture() -> TempDir {
    let directory = TempDir::new().unwrap();
    copy_directory(Path::new(FIXTURE_PATH), directory.path());
    directory
}
