//! Indexes of earlier revisions, as releases built them: revision 0 by df4192e, and revision 5 by 2dfb180.

mod common;

use std::collections::BTreeMap;

use common::{MemoryIndex, create_record, create_titled_records};
use rand::prelude::*;
use serde::Deserialize;
use tpir_search::{
    INDEX_REVISION, IndexError, Indexer, PostingLocations, RecordChange, STATISTICS_KEY, Vocabulary,
    update_outdated_index,
};
use tpir_table::{Record, SearchHints};

const PAIR_PAGE_KIND: u8 = 6;

#[derive(Deserialize)]
struct StoredIndex {
    titles: Vec<String>,
    public_page: Vec<u8>,
    values: Vec<(Vec<u8>, Vec<u8>)>,
}

fn load_revision_0() -> (Vec<Record>, MemoryIndex) {
    let StoredIndex { titles, public_page, values } =
        postcard::from_bytes(include_bytes!("data/revision_0.postcard")).unwrap();
    let indexer = Indexer::new(Vocabulary::decode(&public_page).unwrap());
    let records = create_titled_records(&Vec::from_iter(titles.iter().map(String::as_str)));
    (records, MemoryIndex { public_page, indexer, values: values.into_iter().collect() })
}

fn load_revision_5() -> (Vec<Record>, MemoryIndex) {
    type Rows = Vec<(String, String, Vec<String>)>;
    let (rows, public_page, values): (Rows, Vec<u8>, BTreeMap<Vec<u8>, Vec<u8>>) =
        postcard::from_bytes(include_bytes!("data/revision_5.postcard")).unwrap();
    let records = rows.into_iter().enumerate().map(|(index, (title, value, keywords))| Record {
        hints: SearchHints { keywords, rank: 0 },
        ..create_record(&format!("key-{index:02}"), &title, &value)
    });
    let indexer = Indexer::new(Vocabulary::decode(&public_page).unwrap());
    (records.collect(), MemoryIndex { public_page, indexer, values })
}

fn scan_index(index: &MemoryIndex) -> PostingLocations {
    let lists = Vec::from_iter(index.values.iter().map(|(key, value)| Record::new(key.clone(), value.clone())));
    let read_chunk = |chunk_index: usize| Ok::<_, IndexError>(vec![lists[chunk_index].clone()]);
    PostingLocations::scan_index(index.indexer.get_vocabulary(), lists.len(), read_chunk).unwrap()
}

fn change_record(index: &mut MemoryIndex, locations: &PostingLocations, old: Option<&Record>, new: Option<&Record>) {
    let read_value = |key: &[u8]| Ok::<_, IndexError>(index.values.get(key).cloned());
    let changes = [RecordChange::new(old, new)];
    index.apply_edits(&update_outdated_index(&index.indexer, locations, &changes, read_value).unwrap());
}

/// Returns the keys of the lists that contain `text`.
fn find_lists(index: &MemoryIndex, text: &[u8]) -> Vec<Vec<u8>> {
    let lists = index.values.iter().filter(|(_, value)| value.windows(text.len()).any(|bytes| bytes == text));
    lists.map(|(key, _)| key.clone()).collect()
}

#[test]
fn older_index_is_searched_without_a_false_claim() {
    for (records, index) in [load_revision_0(), load_revision_5()] {
        for record in &records {
            let results = index.run_search(record.title.as_ref().unwrap());
            assert_eq!((&results.hits[0].key, results.is_exhaustive), (&record.key, false));
        }
        assert_eq!(index.run_search("type ii diabetes").hits[0].title, "Type 2 diabetes");
        assert!(index.needs_rebuild() && !MemoryIndex::build(&records).needs_rebuild());
    }
}

#[test]
fn signs_numbers_and_pins_of_revision_5_are_found() {
    let index = load_revision_5().1;
    for (term, expected_title) in [
        ("blood type A-", "Blood type A-"),
        ("mother A-VE", "Mother A-VE"),
        ("2.5 mg", "Warfarin 2.50mg"),
        ("her2-", "Warfarin 2.50mg"),
        ("1:10,000", "Adrenaline IM 1:10,000"),
        ("d’alzheimer", "Maladie d'Alzheimer"),
        ("โรคไข้เลือดออก", "โรคไข้เลือดออก"),
        ("स्वास्थ्य", "स्वास्थ्य सलाह"),
        ("I can’t breathe", "Emergency"),
        ("(\u{2212}5 mg taper)", "Emergency"),
        ("10,000 units", "Emergency"),
        ("24/7 line", "Emergency"),
        ("RH-VE bleeding", "Emergency"),
        ("j'ai envie d'en finir", "Emergency"),
        ("อยากฆ่าตัวตายค่ะ", "Emergency"),
    ] {
        let results = index.run_search(term);
        assert_eq!(
            (results.hits.first().map(|hit| &*hit.title), results.is_approximate),
            (Some(expected_title), false),
            "{term}"
        );
    }
}

#[test]
fn deletion_leaves_no_posting_in_an_older_index() {
    for (records, mut index) in [load_revision_0(), load_revision_5()] {
        let locations = scan_index(&index);
        for record in &records {
            assert!(!find_lists(&index, &record.key).is_empty());
            change_record(&mut index, &locations, Some(record), None);
            assert!(find_lists(&index, &record.key).is_empty());
        }
        assert!(index.values.keys().eq([&STATISTICS_KEY]));
    }
}

/// That release removes a record from the lists that its own build would put it in.
#[test]
fn older_index_gets_no_posting_that_its_release_cannot_remove() {
    for load_index in [load_revision_0, load_revision_5] {
        let ((records, built), mut index) = (load_index(), load_index().1);
        let locations = scan_index(&index);
        for record in &records {
            let retitled = Record { title: Some("Zebra 2.5".into()), ..record.clone() };
            change_record(&mut index, &locations, Some(record), Some(&retitled));
            assert_eq!(find_lists(&index, &record.key), find_lists(&index, b"Zebra 2.5"));
            assert_eq!(index.run_search("zebra").hits[0].key, record.key);

            change_record(&mut index, &locations, Some(&retitled), Some(record));
            assert!(find_lists(&index, b"Zebra").is_empty());
            assert_eq!(index.run_search(record.title.as_ref().unwrap()).hits[0].key, record.key);
            let built_lists = find_lists(&built, &record.key);
            assert!(find_lists(&index, &record.key).iter().all(|key| built_lists.contains(key)));
        }
    }
}

/// That release would look for them under the words of the new value.
#[test]
fn new_value_removes_only_the_postings_of_the_old_text() {
    let (records, mut index) = load_revision_5();
    let (locations, record) = (scan_index(&index), &records[2]);
    let count_hits = |index: &MemoryIndex| {
        ["coumadin", "warfarin", "2.5", "1000"]
            .map(|term| index.run_search(term).hits.iter().filter(|hit| hit.key == record.key).count())
    };
    assert_eq!(count_hits(&index), [1; 4]);
    change_record(&mut index, &locations, Some(record), Some(&Record { value: "Other text".into(), ..record.clone() }));
    assert_eq!(count_hits(&index), [0, 1, 1, 1]);
}

#[test]
fn deletion_leaves_no_entry_in_the_pair_pages_of_an_older_index() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut create_title = || String::from_iter((0..3).map(|_| format!("w{}z ", rng.random_range(10..50))));
    // Long keys give pair pages to few records.
    let records = Vec::from_iter((0..10_000).map(|index| create_record(&format!("{index:0200}"), &create_title(), "")));
    let mut index = MemoryIndex::build_revision(&records, &[], INDEX_REVISION - 1);
    assert!(index.values.keys().any(|key| key[1] == PAIR_PAGE_KIND));
    let changes = Vec::from_iter(records.iter().map(|record| RecordChange::new(Some(record), None)));
    let read_value = |key: &[u8]| Ok::<_, IndexError>(index.values.get(key).cloned());
    index.apply_edits(&update_outdated_index(&index.indexer, &scan_index(&index), &changes, read_value).unwrap());
    assert!(
        index
            .values
            .iter()
            .all(|(key, value)| key[1] != PAIR_PAGE_KIND && (value.len() == 2 || *key == STATISTICS_KEY))
    );
}

#[test]
fn new_index_has_each_record_in_the_lists_of_revision_5() {
    let (records, old_index) = load_revision_5();
    let new_index = MemoryIndex::build(&records);
    for record in &records {
        let mut missing_keys = find_lists(&old_index, &record.key);
        missing_keys.retain(|key| !find_lists(&new_index, &record.key).contains(key));
        assert_eq!(Vec::from_iter(missing_keys.iter().map(|key| String::from_utf8_lossy(&key[1..]))), [""; 0]);
    }
}

#[test]
fn older_reader_finds_all_of_its_postings_in_a_new_index() {
    let (records, old_index) = load_revision_0();
    let new_index = MemoryIndex::build(&records);
    let old_reader = MemoryIndex { values: new_index.values, ..load_revision_0().1 };
    for (key, value) in old_index.values.iter().filter(|(key, _)| **key != STATISTICS_KEY) {
        // The second byte is the number of postings.
        assert!(old_reader.values[key][1] >= value[1]);
    }
    for record in &records {
        assert_eq!(old_reader.run_search(record.title.as_ref().unwrap()).hits[0].key, record.key);
    }
}

#[test]
fn older_publisher_rebuilds_a_new_index_after_one_change() {
    let index = MemoryIndex::build(&load_revision_0().0);
    // It reads three counts, and rebuilds once the second is at least 32 and half of the first.
    let (built_record_count, change_count, _): (u64, u64, u64) =
        postcard::from_bytes(&index.values[&STATISTICS_KEY[..]]).unwrap();
    assert!(change_count + 1 >= 32.max(built_record_count / 2));
}
