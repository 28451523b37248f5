//! Lay phrases find a record, but never as an exact match, and a sentence spends its lookups on its complaint.

mod common;

use common::{MemoryIndex, create_indexes, create_record};
use tpir_search::{LOOKUP_COUNT, RecordChange, Search};
use tpir_table::Record;

fn create_guide(title: &str, phrases: &str) -> Record {
    let mut record = create_record(title, title, "");
    record.hints.keywords = vec![format!("lay phrases: {phrases}")];
    record
}

fn create_guides() -> Vec<Record> {
    let mut records = vec![
        create_guide("Stroke", "face drooping, slurred speech, one arm is weak, crooked smile"),
        create_guide("What I need to know about Temporomandibular Joint Dysfunction", "jaw clicks when chewing"),
        create_guide("Scoliosis", "crooked back"),
        create_guide("Burns", "scalded by a kettle, spilled boiling water on my arm, 2 blisters"),
        create_record("jaw", "Jaw", ""),
        create_record("speech", "Slurred speech", ""),
    ];
    records.extend((0..20).map(|index| create_record(&format!("other-{index}"), &format!("Arm water {index}"), "")));
    records
}

fn list_titles(index: &MemoryIndex, term: &str) -> Vec<String> {
    index.run_search(term).hits.into_iter().map(|hit| hit.title).collect()
}

#[test]
fn lay_phrases_find_their_record_as_an_approximate_hit() {
    for index in create_indexes(&create_guides()) {
        for (term, expected_word) in [
            ("her face is drooping", "Stroke"),
            ("smile crooked", "Stroke"),
            ("my jaw is clicking", "Temporomandibular"),
            ("scalded", "Burns"),
        ] {
            let results = index.run_search(term);
            assert!(results.hits[0].title.contains(expected_word) && results.is_approximate, "{term}");
        }
    }
}

#[test]
fn title_precedes_lay_phrases_which_match_no_beginning_number_or_marker() {
    for index in create_indexes(&create_guides()) {
        assert_eq!(list_titles(&index, "slurred speech"), ["Slurred speech", "Stroke"]);
        assert!(!list_titles(&index, "2").contains(&"Burns".to_owned()));
        assert!(list_titles(&index, "lay phrases").is_empty() && list_titles(&index, "scal").is_empty());
    }
}

#[test]
fn equal_titles_do_not_show_their_lay_phrases() {
    let records = ["first", "second"].map(|key| Record { key: key.into(), ..create_guide("Gout", "sore toe") });
    let hits = MemoryIndex::build(&records).run_search("gout").hits;
    assert_eq!(Vec::from_iter(hits.iter().map(|hit| &*hit.distinction)), ["", ""]);
}

#[test]
fn edits_remove_the_postings_of_lay_phrases() {
    let records = create_guides();
    for mut index in create_indexes(&records) {
        let edited = create_guide("Stroke", "lopsided face");
        index.apply_changes(&[RecordChange::new(Some(&records[0]), Some(&edited))]);
        assert!(list_titles(&index, "drooping").is_empty());
        assert_eq!(list_titles(&index, "lopsided"), ["Stroke"]);
        index.delete_records(&[edited]);
        assert!(list_titles(&index, "lopsided face").is_empty());
    }
}

#[test]
fn lay_phrases_leave_half_of_a_list_to_titles() {
    let mut records = Vec::from_iter((0..300).map(|index| create_guide(&format!("Topic {index}"), "gout gout gout")));
    let title = "Gout in older adults with chronic kidney disease";
    records.push(create_record("gout", title, ""));
    for index in create_indexes(&records) {
        let results = index.run_search("gout");
        assert!(results.hits.iter().any(|hit| hit.title == title) && results.is_exhaustive);
    }
}

#[test]
fn sentence_fetches_the_lists_of_its_complaint_and_not_those_of_its_narration() {
    let index = MemoryIndex::build(&create_guides());
    let term = "yesterday my grandma spilled kettle water onto her arm";
    let keys = Search::new(term, index.indexer.get_vocabulary()).list_keys();
    let has_list = |stem: &str| keys.iter().any(|key| key.ends_with(stem.as_bytes()));
    assert_eq!(keys.len(), LOOKUP_COUNT);
    assert!(["spill", "kettl", "water", "arm"].into_iter().all(has_list));
}

#[test]
fn new_title_that_is_a_personal_sentence_is_the_first_hit() {
    let mut index = MemoryIndex::build(&create_guides());
    let title = "My arm was scalded by kettle water";
    index.insert_records(&[create_record("story", title, "")]);
    let results = index.run_search(title);
    assert_eq!((&*results.hits[0].title, results.is_approximate), (title, false));
}
