//! What a term finds. Each case runs on a built index and on one that grew from an empty table.

mod common;

use std::cell::Cell;
use std::path::{Path, PathBuf};
use std::time::Duration;

use common::{MemoryIndex, create_indexes, create_record, read_records, read_searches};
use tpir_search::{IndexError, Indexer, LOOKUP_COUNT, Search, Vocabulary, measure_round_delay};
use tpir_table::{Record, SearchHints};

fn create_guides() -> Vec<Record> {
    let guides = [
        ("Stroke", "A stroke is a medical emergency."),
        ("Asthma", "Asthma narrows the airways."),
        ("Symptoms of gout", "Joints swell."),
        ("Symptoms of measles", "A rash spreads."),
        ("Symptoms of anemia", "People feel tired."),
        ("Obsessive-Compulsive Disorder", "Obsessive-compulsive disorder (OCD) causes unwanted thoughts."),
        ("Acne", "Acne causes pimples. Pimples form when pores clog."),
        ("Blood Thinners", "These medicines, such as warfarin, also called Coumadin, prevent clots."),
        ("Gallstones", "Bile hardens."),
        ("Hay Fever", "Pollen irritates the nose."),
        ("Kidney Stones", "Minerals crystallize."),
        ("Kidney Cancer", "A tumor grows."),
        ("Vitamin A", "It helps vision."),
        ("Vitamin C", "It is in fruit."),
        ("Ménière’s Disease", "It affects the ear."),
        ("糖尿病の治療", ""),
        ("مَرَض السُّكَّري", ""),
        ("Сахарный диабет", ""),
        ("당뇨병 치료", ""),
        ("โรคเบาหวาน", ""),
        ("To be or not", ""),
        ("What is it", ""),
        ("???", ""),
    ];
    guides
        .iter()
        .enumerate()
        .map(|(index, (title, text))| create_record(&format!("key-{index}"), title, text))
        .collect()
}

fn assert_first_hits(cases: &[(&str, &str)]) {
    for (index_number, index) in create_indexes(&create_guides()).iter().enumerate() {
        for (term, expected) in cases {
            let title = index.run_search(term).hits.into_iter().next().map(|hit| hit.title);
            assert_eq!(title.as_deref(), Some(*expected), "term {term:?}, index {index_number}");
        }
    }
}

#[test]
fn inflections_and_wrong_letters_match() {
    assert_first_hits(&[
        ("strokes", "Stroke"),
        ("asthama", "Asthma"),
        ("kidny stnoes", "Kidney Stones"),
        ("gallstnes", "Gallstones"),
        ("диабэт", "Сахарный диабет"),
    ]);
}

#[test]
fn split_and_joined_words_match() {
    assert_first_hits(&[("gall stones", "Gallstones"), ("hayfever", "Hay Fever")]);
}

#[test]
fn words_of_the_text_lead_to_a_record() {
    assert_first_hits(&[("ocd", "Obsessive-Compulsive Disorder"), ("pimple", "Acne"), ("coumadin", "Blood Thinners")]);
}

#[test]
fn rare_words_decide_a_question() {
    assert_first_hits(&[("what are the symptoms of asthma", "Asthma"), ("do i need vitamin a", "Vitamin A")]);
}

#[test]
fn sentence_fetches_the_word_that_titles_have() {
    let mut records = create_guides();
    records.extend((0..6).map(|index| create_record(&format!("gout-{index}"), "Gout", "")));
    let text = "A doctor mentioned complications at the appointment.";
    records.extend((0..2).map(|index| create_record(&format!("other-{index}"), "Checkups", text)));
    let hits =
        MemoryIndex::build(&records).run_search("my doctor mentioned gout complications at the appointment").hits;
    assert!(hits.iter().any(|hit| hit.title == "Gout"));
}

#[test]
fn prefixes_match() {
    assert_first_hits(&[("kidney sto", "Kidney Stones"), ("obs", "Obsessive-Compulsive Disorder"), ("h", "Hay Fever")]);
}

#[test]
fn other_scripts_and_accents_match() {
    assert_first_hits(&[
        ("MENIERES", "Ménière’s Disease"),
        ("糖尿病", "糖尿病の治療"),
        ("السكري", "مَرَض السُّكَّري"),
        ("сахар", "Сахарный диабет"),
        ("당뇨", "당뇨병 치료"),
        ("โรคเบา", "โรคเบาหวาน"),
    ]);
}

#[test]
fn every_whole_title_is_its_first_hit() {
    let guides = create_guides();
    let titles = guides.iter().map(|guide| guide.title.as_deref().unwrap());
    assert_first_hits(&titles.map(|title| (title, title)).collect::<Vec<_>>());
}

#[test]
fn flags_describe_the_hits() {
    for index in create_indexes(&create_guides()) {
        let get_summary = |term| {
            let results = index.run_search(term);
            (results.hits.len(), results.is_exhaustive, results.is_approximate)
        };
        assert_eq!(get_summary("kidney"), (2, true, false));
        assert_eq!(get_summary("asthama"), (1, true, true));
        assert_eq!(get_summary("zebra"), (0, true, false));
        assert_eq!(get_summary(" "), (0, true, false));
    }
}

#[test]
fn no_search_is_exhaustive_while_records_are_unindexed() {
    for mut index in create_indexes(&create_guides()) {
        let public_page = index.indexer.get_vocabulary().encode_as_incomplete().unwrap();
        index.indexer = Indexer::new(Vocabulary::decode(&public_page).unwrap());
        assert_eq!(index.indexer.get_vocabulary().encode_as_incomplete(), None);
        let results = index.run_search("kidney");
        assert_eq!((results.hits.len(), results.is_exhaustive), (2, false));
    }
}

#[test]
fn keywords_match_and_rank_orders_equal_titles() {
    let create_hospital = |key, town: &str, rank| Record {
        hints: SearchHints { keywords: vec![town.to_owned(), "Illinois".to_owned()], rank },
        ..create_record(key, "Memorial Hospital", "")
    };
    let untitled = Record { title: None, ..create_hospital("d", "Peoria", -1) };
    let records = [
        create_hospital("a", "Springfield", 0),
        create_hospital("b", "Carthage", 5),
        create_hospital("c", "Chester", -5),
        untitled,
    ];
    for index in create_indexes(&records) {
        let find_keys = |term| index.run_search(term).hits.iter().map(|hit| hit.key[0] as char).collect::<String>();
        assert_eq!(find_keys("memorial hospital"), "bac");
        assert_eq!(find_keys("springfield"), "a");
        assert_eq!(find_keys("springfeild"), "a");
        assert_eq!(find_keys("peoria"), "d");
        assert!(find_keys("memorial chester illinois").starts_with('c'));
    }
}

#[test]
fn every_term_has_the_same_number_of_lookups() {
    let index = MemoryIndex::build(&create_guides());
    for term in ["", "a", "kidney", "what are the symptoms of asthma", &"é糖 x".repeat(5000), &"z".repeat(5000)] {
        let keys = Search::new(term, index.indexer.get_vocabulary()).list_keys();
        assert_eq!(keys.len(), LOOKUP_COUNT);
        keys.iter().for_each(|key| tpir_table::validate_key(key).unwrap());
    }
}

#[test]
fn round_delay_grows_in_steps_on_a_slow_device() {
    let measure_delay = |step_us| {
        let now = Cell::new(Duration::ZERO);
        measure_round_delay(|| now.replace(now.get() + Duration::from_micros(step_us)))
    };
    assert_eq!([0, 1_500, 9_000].map(measure_delay), [25, 25, 75].map(Duration::from_millis));
}

#[test]
fn truncated_or_extended_encodings_are_errors() {
    let index = MemoryIndex::build(&create_guides());
    assert_eq!(Vocabulary::decode(&[9]).err(), Some(IndexError::UnsupportedFormat(9)));
    for malformed in [&index.public_page[..40], &[&index.public_page[..], b"\0z"].concat()] {
        assert_eq!(Vocabulary::decode(malformed).err(), Some(IndexError::MalformedVocabulary));
    }
    let vocabulary = index.indexer.get_vocabulary();
    let search = Search::new("kidney", vocabulary);
    let value = &index.values[&search.list_keys()[0]];
    for malformed in (0..value.len()).map(|length| value[..length].to_vec()).chain([[&value[..], &[0]].concat()]) {
        assert_eq!(search.rank_results(&[Some(malformed)], vocabulary).err(), Some(IndexError::MalformedRecord));
    }
}

#[test]
#[ignore = "needs the data sets in TPIR_TEST_DATA_DIRECTORY"]
fn real_data_labelled_searches_find_a_fitting_guide() {
    let data_directory = PathBuf::from(std::env::var("TPIR_TEST_DATA_DIRECTORY").unwrap());
    let index = MemoryIndex::build(&read_records(&data_directory.join("medquad_guides.jsonl")));
    for (file_name, min_percentage) in [("development.jsonl", 90), ("tuning.jsonl", 85)] {
        let searches = read_searches(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data").join(file_name));
        let success_count = searches.iter().filter(|search| index.is_successful(search)).count();
        assert!(100 * success_count >= min_percentage * searches.len(), "{file_name}: {success_count} successes");
    }
}
