//! Tables that are large enough for pair pages. Long keys reach that size with few records.

mod common;

use common::{MemoryIndex, create_record};
use rand::prelude::*;
use tpir_search::{IndexError, RecordChange, Search, Vocabulary, split_words};
use tpir_table::{MAX_INDEX_VALUE_BYTES, Record};

const RECORD_COUNT: usize = 9000;
const PAIR_PAGE_KIND: u8 = 6;

fn generate_record(rng: &mut StdRng, key_index: usize) -> Record {
    let word_count = rng.random_range(2..=6);
    let mut generate_word = |_| {
        let word = format!("w{}z", rng.random_range(10..50));
        [word.to_uppercase(), format!("{word},"), format!("{word} of  «the»"), word].choose(rng).unwrap().clone()
    };
    let title = Vec::from_iter((0..word_count).map(&mut generate_word)).join(" ");
    let mut record = create_record(&format!("{key_index:0200}"), &title, "");
    record.hints.rank = rng.random_range(-1..=0);
    record
}

/// Returns the mean share of the first ten matching titles that searches for `word_count` words of a title return.
fn measure_recall(index: &MemoryIndex, records: &[Record], word_count: usize, rng: &mut StdRng) -> f64 {
    let titles = Vec::from_iter(records.iter().map(|record| split_words(record.title.as_ref().unwrap())));
    let mut recalls = Vec::new();
    while recalls.len() < 60 {
        let candidates = Vec::from_iter(titles.choose(rng).unwrap().iter().filter(|word| word.starts_with('w')));
        let words = Vec::from_iter(candidates.sample(rng, word_count).map(|word| word.to_string()));
        let is_match = |title: &Vec<String>| words.iter().all(|word| title.contains(word));
        let hits = index.run_search(&words.join(" ")).hits;
        for hit in &hits {
            let record = records.iter().find(|record| record.key == hit.key).expect("a hit is in the table");
            assert_eq!(record.title.as_ref(), Some(&hit.title));
        }
        let match_count = hits.iter().filter(|hit| is_match(&split_words(&hit.title))).count().min(10);
        recalls.push(match_count as f64 / titles.iter().filter(|title| is_match(title)).take(10).count() as f64);
    }
    recalls.iter().sum::<f64>() / recalls.len() as f64
}

#[test]
fn common_words_find_their_titles_before_and_after_edits() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut records = Vec::from_iter((0..RECORD_COUNT).map(|key_index| generate_record(rng, key_index)));
    let mut index = MemoryIndex::build(&records);
    assert!(index.values.values().all(|value| value.len() <= MAX_INDEX_VALUE_BYTES));
    for _ in 0..2 {
        for word_count in [2, 3] {
            let recall = measure_recall(&index, &records, word_count, rng);
            assert!(recall > 0.9, "{word_count} words: recall {recall}");
        }
        for title in records.iter().step_by(50).map(|record| record.title.as_ref().unwrap()) {
            assert_eq!(index.run_search(title).hits[0].title.to_lowercase(), title.to_lowercase());
        }
        let replacements = Vec::from_iter((0..500).map(|key_index| generate_record(rng, key_index)));
        let changes = records.iter().zip(&replacements);
        let changes = changes.map(|(old, new)| RecordChange::new(Some(old), Some(new)));
        index.apply_changes(&Vec::from_iter(changes));
        records.splice(..500, replacements);
    }
    index.delete_records(&records);
    assert!(index.values.keys().all(|key| key[1] != PAIR_PAGE_KIND), "a pair page outlived its records");
}

#[test]
fn very_large_table_has_three_lookups_for_every_term() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut trainer = tpir_search::VocabularyTrainer::default();
    (0..100).for_each(|key_index| trainer.add_record(&generate_record(rng, key_index)));
    let public_page = trainer.train_vocabulary(2_000_000).encode();
    let vocabulary = Vocabulary::decode(&public_page).unwrap();
    assert_eq!(Vocabulary::count_lookups(&public_page), 3);
    for term in ["", "w10z", "w10z w11z", "w10z w11z w12z w13z unknown", &"é糖 x".repeat(5000)] {
        assert_eq!(Search::new(term, &vocabulary).list_keys().len(), 3);
    }

    let search = Search::new("w10z w11z", &vocabulary);
    for _ in 0..300 {
        let page = Vec::from_iter((0..rng.random_range(0..400)).map(|_| rng.random::<u8>()));
        let values = search.list_keys().into_iter().map(|key| (key[1] == PAIR_PAGE_KIND).then(|| page.clone()));
        let error = search.rank_results(&Vec::from_iter(values), &vocabulary).err();
        assert!(matches!(error, None | Some(IndexError::MalformedRecord)));
    }
}

#[test]
fn titles_under_one_key_prefix_do_not_fill_a_pair_page() {
    let mut rng = StdRng::seed_from_u64(7);
    let mut records = Vec::from_iter((0..RECORD_COUNT).map(|index| generate_record(&mut rng, index)));
    records.retain(|record| !split_words(record.title.as_ref().unwrap()).contains(&"w10z".into()));
    records.push(create_record("guide/a", "w10z w11z w12z w13z", ""));
    let create_copy = |index| create_record(&format!("es/{index:0200}"), "w10z w11z w12z w13z", "");
    records.extend((0..1000).map(create_copy));
    let index = MemoryIndex::build_with_scopes(&records, &["es/"]);
    assert!(index.values.keys().any(|key| key[1] == PAIR_PAGE_KIND));
    assert!(index.run_search("w10z w11z").hits.iter().any(|hit| hit.key == b"guide/a"));
}

#[test]
fn titles_under_one_prefix_do_not_empty_a_page_of_the_others() {
    let rng = &mut StdRng::seed_from_u64(4);
    let records = Vec::from_iter((0..RECORD_COUNT).map(|key_index| generate_record(rng, key_index)));
    let mut index = MemoryIndex::build_with_scopes(&records, &["es-"]);
    let create_copy = |number: usize| {
        let punctuation = format!("{number:b}").replace('0', "!").replace('1', "?");
        create_record(&format!("es-{number}"), &format!("w10z w11z {punctuation}"), "")
    };
    index.insert_records(&Vec::from_iter((0..1000).map(create_copy)));
    let mut hits = index.run_search("w10z w11z").hits;
    hits.retain(|hit| {
        hit.key[0] == b'0' && ["w10z", "w11z"].iter().all(|word| hit.title.to_lowercase().contains(word))
    });
    assert!(hits.len() >= 10, "{} hits", hits.len());
}

/// The list of an unknown word and the title list leave one lookup.
#[test]
fn very_large_table_fetches_the_subject_beside_an_unknown_word() {
    let mut trainer = tpir_search::VocabularyTrainer::default();
    // "Natural" and "environmental" are as rare as the subjects, but mostly in texts.
    let mut records = vec![("High", ""); 4];
    records.extend([("BPH", ""), ("Back", ""), ("Pain", ""), ("Blackfan", ""), ("Natural", "environmental")]);
    records.extend([("Constipation", "natural environmental"), ("Gout", "")].repeat(3));
    records.extend([("Constipation", ""), ("Gout", "")]);
    for (title, text) in records.repeat(20) {
        trainer.add_record(&create_record(&"k".repeat(200), title, text));
    }
    let vocabulary = trainer.train_vocabulary(2_000_000);
    for (term, expected_stem) in [
        ("high bp", "high"),
        ("natural remedies for constipation", "constip"),
        ("environmental remedies for gout", "gout"),
        ("backpain", "back"),
    ] {
        let keys = Search::new(term, &vocabulary).list_keys();
        assert_eq!((keys.len(), &keys[1][2..]), (3, expected_stem.as_bytes()), "term {term:?}");
    }
}

#[test]
fn joined_or_unfinished_title_is_found_among_full_lists() {
    let mut records = Vec::new();
    for word in ["Back", "Pain", "Kidney", "Stones", "Stomach", "Stool", "Stop"] {
        records.extend((0..1400).map(|index| create_record(&format!("{word}{index:0200}"), word, "")));
    }
    let titles = ["Back pain", "Kidney stones"].map(|title| create_record(title, title, ""));
    records.extend(titles.clone());
    let mut index = MemoryIndex::build(&records);
    assert!(index.values.keys().any(|key| key[1] == PAIR_PAGE_KIND));
    let terms = ["backpain", "kidney sto"];
    assert_eq!(terms.map(|term| index.run_search(term).hits[0].title.clone()), ["Back pain", "Kidney stones"]);
    index.delete_records(&titles);
    assert!(terms.iter().all(|term| index.run_search(term).hits.iter().all(|hit| !hit.title.contains(' '))));
}
