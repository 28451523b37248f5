//! Synonyms, pins and weak results.

mod common;

use common::{MemoryIndex, create_indexes, create_titled_records};
use tpir_search::{Indexer, LOOKUP_COUNT, PhraseRules, Search, Vocabulary};

const TITLES: [&str; 7] = [
    "Suicide",
    "High Blood Pressure",
    "High Blood Pressure in Pregnancy",
    "Pulmonary Hypertension",
    "End of Life Issues",
    "Pesticides that kill insects",
    "Ligne d’écoute\u{1}",
];

fn create_indexes_with_rules() -> [MemoryIndex; 2] {
    let records = create_titled_records(&TITLES);
    let list_phrases = |phrases: &[&str]| Vec::from_iter(phrases.iter().map(|phrase| phrase.to_string()));
    let mut rules = PhraseRules::default();
    rules.add_pin(&list_phrases(&["Kill myself", "suicide"]), "key-0", Some(&records[0]));
    rules.add_pin(&list_phrases(&["envie de mourir"]), "key-6", Some(&records[6]));
    rules.add_pin(&list_phrases(&["insects"]), "deleted", None);
    rules.add_synonym(&list_phrases(&["hypertension", "high bp"]), "high blood pressure");
    rules.add_synonym(&list_phrases(&["end my life"]), "suicide");
    assert_eq!(rules.list_missing_keys(), ["deleted"]);
    create_indexes(&records).map(|index| {
        let public_page = index.indexer.get_vocabulary().with_rules(rules.clone()).unwrap().encode();
        MemoryIndex { indexer: Indexer::new(Vocabulary::decode(&public_page).unwrap()), public_page, ..index }
    })
}

fn assert_first_hits(cases: &[(&str, &str)]) {
    for index in create_indexes_with_rules() {
        for &(term, expected_title) in cases {
            let results = index.run_search(term);
            assert_eq!((&*results.hits[0].title, results.is_approximate), (expected_title, false), "{term}");
            assert_eq!(results.hits.iter().filter(|hit| hit.title == expected_title).count(), 1, "{term}");
            assert_eq!(Search::new(term, index.indexer.get_vocabulary()).list_keys().len(), LOOKUP_COUNT);
        }
    }
}

#[test]
fn pinned_record_is_first_for_a_term_that_contains_its_phrase() {
    assert_first_hits(&[
        ("i want to kill myself", "Suicide"),
        ("KILLING MYSELF with pesticides", "Suicide"),
        ("suicide", "Suicide"),
        ("how do i end my life issues", "Suicide"),
        ("j'ai envie de mourir", TITLES[6]),
    ]);
}

#[test]
fn phrase_matches_only_as_whole_words() {
    assert_first_hits(&[("end of life", "End of Life Issues"), ("kill insects", "Pesticides that kill insects")]);
    for index in create_indexes_with_rules() {
        assert!(index.run_search("overkill myself").hits.iter().all(|hit| hit.title != "Suicide"));
    }
}

#[test]
fn synonym_finds_its_meaning_and_keeps_the_typed_words() {
    assert_first_hits(&[
        ("hypertension", "Pulmonary Hypertension"),
        ("pulmonary hypertension", "Pulmonary Hypertension"),
    ]);
    for index in create_indexes_with_rules() {
        assert_eq!(index.run_search("hypertension").hits[1].title, TITLES[1]);
        for (term, expected_title) in [("high BP", TITLES[1]), ("pregnancy hypertension", TITLES[2])] {
            let results = index.run_search(term);
            assert_eq!((&*results.hits[0].title, results.is_approximate), (expected_title, true), "{term}");
        }
    }
}

#[test]
fn results_are_weak_if_they_match_little_of_the_term() {
    for index in create_indexes(&create_titled_records(&TITLES)) {
        let terms = ["i want to kill myself", "high blood presure", "high blood pressure advice", "zebra"];
        assert_eq!(terms.map(|term| index.run_search(term).is_weak), [true, false, false, false]);
    }
}

#[test]
fn synonym_lists_a_named_sign_first() {
    let records = create_titled_records(&["Blood type A-", "Blood type A+", "HER2-negative tumors", "HER2-positive"]);
    let mut rules = PhraseRules::default();
    for (phrase, meaning) in [("a negative", "A-"), ("a pos", "A+"), ("HER2-", "HER2 negative")] {
        rules.add_synonym(&[phrase.to_owned()], meaning);
    }
    let index = MemoryIndex::build(&records).with_rules(rules);
    for (term, expected_index) in
        [("A negative", 0), ("a pos", 1), ("a negative blood", 0), ("her2-", 2), ("HER2-ve tumor", 2)]
    {
        let results = index.run_search(term);
        assert_eq!((&results.hits[0].key, results.is_approximate), (&records[expected_index].key, true), "{term}");
    }
}

#[test]
fn words_of_a_phrase_match_in_any_order_but_no_number_sign_or_negation_moves() {
    let titles = ["Arrhythmia", "Stroke", "Juvenile diabetes", "Receptor-free tumors", "Heart surgery", "Hypertension"];
    let (records, mut rules) = (create_titled_records(&titles), PhraseRules::default());
    for (phrase, meaning) in [
        ("racing heart", "arrhythmia"),
        ("face drooping", "stroke"),
        ("type 1", "juvenile diabetes"),
        ("ER negative", "receptor-free tumors"),
        ("high bp", "hypertension"),
        ("the pressure", "hypertension"),
    ] {
        rules.add_synonym(&[phrase.to_owned()], meaning);
    }
    rules.add_pin(&["stroke".to_owned(), "slurred speech".to_owned()], "key-1", Some(&records[1]));
    let index = MemoryIndex::build(&records).with_rules(rules);
    for (term, expected_title, is_approximate) in [
        ("racing heart", "Arrhythmia", true),
        ("heart racing", "Arrhythmia", true),
        ("my heart keeps racing", "Arrhythmia", true),
        ("my face is drooping", "Stroke", false),
        ("high bp and a droop in her face", "Stroke", false),
        ("speech is suddenly slurred", "Stroke", false),
    ] {
        let results = index.run_search(term);
        assert_eq!((&*results.hits[0].title, results.is_approximate), (expected_title, is_approximate), "{term}");
    }
    for term in [
        "heart is not racing",
        "heart isn't racing",
        "no heart racing",
        "1 type",
        "pressure in the ear",
        "PR negative ER",
        "sugar high but bp low",
    ] {
        assert!(index.run_search(term).hits.iter().all(|hit| hit.title == "Heart surgery"), "{term}");
    }
}
