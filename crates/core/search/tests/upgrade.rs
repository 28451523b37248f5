//! Indexes of earlier revisions. That of revision 0 is as release df4192e built it from the titles in the file.

mod common;

use common::{MemoryIndex, create_titled_records};
use serde::Deserialize;
use tpir_search::{INDEX_REVISION, Indexer, STATISTICS_KEY, Vocabulary, needs_rebuild};
use tpir_table::{Record, SearchHints};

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

#[test]
fn older_index_is_searched_without_a_false_claim() {
    let (records, index) = load_revision_0();
    for record in &records {
        assert_eq!(index.run_search(record.title.as_ref().unwrap()).hits[0].key, record.key);
    }
    assert_eq!(index.run_search("type ii diabetes").hits[0].title, "Type 2 diabetes");
    assert!(index.run_search("blood").is_exhaustive);
    for term in ["سكري", "เบาหวาน", "천식", "a1c"] {
        assert!(!index.run_search(term).is_exhaustive, "{term}");
    }
}

#[test]
fn older_index_accepts_edits_and_asks_for_a_rebuild() {
    let (records, mut index) = load_revision_0();
    assert!(index.needs_rebuild() && !MemoryIndex::build(&records).needs_rebuild());
    index.delete_records(&records);
    assert!(index.needs_rebuild());
    assert!(index.values.keys().eq([&STATISTICS_KEY]));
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

fn create_revision_4_records() -> Vec<Record> {
    let mut records = create_titled_records(&["Blood type A-", "Warfarin 2.5mg", "Adrenaline IM", "HbA1c", "1,000 IU"]);
    records[0].hints = SearchHints { keywords: vec!["Rh-".into(), "donor ".repeat(12), "type I".into()], rank: 1 };
    records
}

fn hash_index(index: &MemoryIndex) -> String {
    blake3::hash(&postcard::to_stdvec(&(&index.public_page, &index.values)).unwrap()).to_hex()[..16].to_owned()
}

#[test]
fn index_of_revision_3_is_built_and_edited_as_its_release_does() {
    let records = create_revision_4_records();
    let mut index = MemoryIndex::build_revision(&records[..2], &[], 3);
    index.insert_records(&records[2..]);
    // Release 0.3.0 gives this hash for the same steps.
    assert_eq!(hash_index(&index), "66157cfcb961b6e5");
    let statistics = Some(&index.values[&STATISTICS_KEY[..]][..]);
    assert_eq!([3, INDEX_REVISION].map(|revision| needs_rebuild(statistics, 3, revision)), [Ok(false), Ok(true)]);
}

#[test]
fn index_of_revision_0_gets_no_posting_that_its_release_cannot_remove() {
    let (records, old_index) = load_revision_0();
    let mut edited_index = load_revision_0().1;
    edited_index.delete_records(&records);
    edited_index.insert_records(&records);
    for index in [edited_index, MemoryIndex::build_revision(&records, &[], 0)] {
        assert!(index.values.keys().eq(old_index.values.keys()));
        assert_eq!(needs_rebuild(Some(&index.values[&STATISTICS_KEY[..]]), 0, 0), Ok(false));
    }
}

#[test]
fn inner_words_that_release_0_3_0_added_to_revision_0_are_removed() {
    let records = load_revision_0().0;
    let mut index = MemoryIndex::build_revision(&[], &[], 3);
    index.insert_records(&records);
    index.indexer = Indexer::new(Vocabulary::default());
    index.delete_records(&records);
    assert!(index.values.keys().eq([&STATISTICS_KEY]));
}

#[test]
fn capital_ve_finds_its_title_and_pin_in_revision_4() {
    let records = common::create_titled_records(&["Mother A-VE", "Emergency"]);
    let mut rules = tpir_search::PhraseRules::default();
    // Revision 4 stores "RH-VE bleeding" as this phrase.
    rules.add_pin(&["rh ve bleeding".to_owned()], "key-1", Some(&records[1]));
    let index = MemoryIndex::build_revision(&records, &[], 4).with_rules(rules);
    let titles = ["A-VE", "RH-VE bleeding"].map(|term| index.run_search(term).hits[0].title.clone());
    assert_eq!(titles, ["Mother A-VE", "Emergency"]);
}

#[test]
fn pin_of_revision_3_with_a_negative_dose_matches_after_any_dash() {
    // The encoding of no synonyms, and of one pin with its phrases, title and key.
    let pins = vec![((vec!["5- mg taper "], "Emergency"), "key-0")];
    let old_rules = postcard::from_bytes(&postcard::to_stdvec(&(0u8, pins)).unwrap()).unwrap();
    let records = create_titled_records(&["Emergency"]);
    let mut rules = tpir_search::PhraseRules::default();
    rules.add_pin(&["-5 mg taper".to_owned()], "key-0", Some(&records[0]));
    assert!(rules == old_rules);
    let index = MemoryIndex::build_revision(&records, &[], 3).with_rules(old_rules);
    for term in ["-5 mg taper", "(-5 mg taper)", "\u{2212}5 mg taper", "\u{FF0D}5 mg taper"] {
        assert_eq!(index.run_search(term).hits.len(), 1, "{term}");
    }
}

#[test]
fn signs_of_revision_5_are_written_only_after_a_rebuild() {
    let mut records = common::create_titled_records(&["Plasma", "Vaccine"]);
    records[0].hints.keywords = vec!["A-VE".to_owned()];
    records[1].hints.keywords = vec!["保存-70度".to_owned()];
    for (revision, is_outdated) in [(4, true), (5, false)] {
        let mut index = MemoryIndex::build_revision(&records, &[], revision);
        let flags = ["plasma a-", "vaccine -70"].map(|term| index.run_search(term).is_approximate);
        assert_eq!((flags, index.needs_rebuild()), ([is_outdated; 2], is_outdated));
        index.delete_records(&records);
        assert!(index.run_search("a-").hits.is_empty());
    }
}
