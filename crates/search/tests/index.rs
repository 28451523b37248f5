mod common;

use std::collections::BTreeMap;

use common::MemoryIndex;
use proptest::prelude::{ProptestConfig, any, prop, prop_assert, proptest};
use proptest::test_runner::RngSeed;
use rand::prelude::*;
use tpir_search::{
    INDEX_KEY_PREFIX, IndexError, MAX_HIT_COUNT, MAX_INDEX_VALUE_BYTES, MAX_KEY_AND_TITLE_BYTES, Search, TitleChange,
};

fn build_from_titles<T: ToString>(titles: impl IntoIterator<Item = T>) -> MemoryIndex {
    let pairs = titles.into_iter().enumerate().map(|(index, title)| (format!("key-{index}"), title.to_string()));
    MemoryIndex::build(&pairs.collect::<Vec<_>>())
}

fn find_titles(index: &MemoryIndex, term: &str) -> Vec<String> {
    index.run_search(term).0.unwrap().hits.into_iter().map(|hit| hit.title).collect()
}

fn generate_word(rng: &mut StdRng, length: usize) -> String {
    (0..length).map(|_| rng.random_range('a'..='z')).collect()
}

/// Long titles in groups with a common prefix have long separators, so a few thousand give a deep tree.
fn generate_long_titles(rng: &mut StdRng, group_count: usize) -> Vec<String> {
    let prefixes: Vec<String> = (0..group_count).map(|_| generate_word(rng, 200)).collect();
    prefixes
        .iter()
        .flat_map(|prefix| [prefix; 10])
        .map(|prefix| format!("{prefix}{}", generate_word(rng, 600)))
        .collect()
}

fn create_change(key: &str, old_title: Option<&str>, new_title: Option<&str>) -> TitleChange {
    TitleChange { key: key.into(), old_title: old_title.map(Into::into), new_title: new_title.map(Into::into) }
}

#[test]
fn folds_case_accents_and_punctuation() {
    let cases = [
        ("Ménière's Disease", "MENIERES"),
        ("Sjogren syndrome", "Sjo\u{308}gren"),
        ("Straße in Łódź", "lodz strasse"),
        ("ΠΥΡΕΤΌΣ", "πυρετος"),
        ("İlaç", "ilac"),
        ("ＣＯＶＩＤ-19", "covid 19"),
        ("二型糖尿病", "糖尿"),
        ("What is it?", "what is it"),
        ("♥", "♥"),
    ];
    let index = build_from_titles(cases.map(|(title, _)| title));
    for (title, term) in cases {
        assert_eq!(find_titles(&index, term), [title]);
    }
}

#[test]
fn ranks_the_exact_title_then_whole_words_then_prefixes() {
    let index = build_from_titles(["Cataract", "Cat scratch disease", "Cat", "Medication"]);
    assert_eq!(find_titles(&index, "cat"), ["Cat", "Cat scratch disease", "Cataract"]);
}

#[test]
fn reports_partial_matches_as_approximate() {
    let index = build_from_titles(["Kidney stones", "Asthma"]);
    let results = index.run_search("kidney stnoes").0.unwrap();
    assert!(results.is_approximate);
    assert_eq!(results.hits.iter().map(|hit| &hit.key[..]).collect::<Vec<_>>(), [b"key-0"]);
    assert!(!index.run_search("stones of the kidney").0.unwrap().is_approximate);
}

#[test]
fn finds_common_words_by_prefix_in_any_order() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut titles: Vec<String> = ["Treatments", "Diabetes", "Symptoms"]
        .iter()
        .flat_map(|word| [word; 3000])
        .map(|word| format!("{word} of {}", generate_word(&mut rng, 12)))
        .collect();
    titles.push("Treatments for diabetes".into());
    let index = build_from_titles(&titles);
    for term in ["treatments diabetes", "diabetes treatments", "diab treat", "treatment of diabetes"] {
        assert_eq!(find_titles(&index, term), ["Treatments for diabetes"], "term {term:?}");
    }
    let results = index.run_search("symptoms").0.unwrap();
    assert_eq!((results.hits.len(), results.is_exhaustive), (MAX_HIT_COUNT, false));
    assert!(index.run_search(&titles[0]).0.unwrap().is_exhaustive);
}

#[test]
fn lookup_counts_are_the_same_for_every_term_even_with_malformed_pages() {
    let titles = generate_long_titles(&mut StdRng::seed_from_u64(2), 60);
    let mut index = build_from_titles(&titles);
    let terms = ["", "a", "zzzz absent", "?", &"word ".repeat(500), &titles[0], &titles[599]];
    for term in terms {
        assert_eq!(index.run_search(term).1, [1, 3, 3]);
    }
    let root_key = Search::new("").list_keys().remove(0);
    let mut error_count = 0;
    for key in index.records.keys().filter(|key| **key != root_key).cloned().collect::<Vec<_>>() {
        let value = index.records.insert(key.clone(), vec![1, 1, 0xFF]).unwrap();
        for term in terms {
            let (outcome, lookup_counts) = index.run_search(term);
            assert_eq!(lookup_counts, [1, 3, 3]);
            error_count += usize::from(outcome.is_err());
        }
        index.records.insert(key, value);
    }
    assert!(error_count >= 2 * terms.len());
}

#[test]
fn random_edits_keep_exactly_the_current_titles() {
    let mut rng = StdRng::seed_from_u64(3);
    let titles = generate_long_titles(&mut rng, 100);
    let mut index = MemoryIndex::build(&[]);
    let mut model: BTreeMap<String, &str> = BTreeMap::new();
    // Grow from empty, shrink to a few titles, and grow again.
    for insert_probability in [0.9, 0.002, 0.002, 0.002, 0.5] {
        for batch_size in [1, 1, 5, 20, 300, 1, 2000] {
            let mut changes = Vec::new();
            for _ in 0..batch_size {
                let key = format!("key-{}", rng.random_range(0..1000));
                let title = rng.random_bool(insert_probability).then(|| titles.choose(&mut rng).unwrap().as_str());
                changes.push(create_change(&key, model.remove(&key), title));
                model.extend(title.map(|title| (key, title)));
            }
            index.apply_changes(&changes).unwrap();
        }
        for title in &titles {
            let expected: Vec<&[u8]> =
                model.iter().filter(|(_, other)| *other == title).map(|(key, _)| key.as_bytes()).collect();
            let hits = index.run_search(title).0.unwrap().hits;
            assert_eq!(hits.iter().map(|hit| &hit.key[..]).collect::<Vec<_>>(), expected);
        }
        assert!(
            index.records.iter().all(|(key, value)| key[0] == INDEX_KEY_PREFIX && value.len() <= MAX_INDEX_VALUE_BYTES)
        );
    }
    assert!(index.run_search("").1.len() >= 3);
}

#[test]
fn deleting_every_title_deletes_the_index() {
    let titles = generate_long_titles(&mut StdRng::seed_from_u64(4), 60);
    let mut index = build_from_titles(&titles);
    let deletions =
        titles.iter().enumerate().map(|(index, title)| create_change(&format!("key-{index}"), Some(title), None));
    index.apply_changes(&deletions.collect::<Vec<_>>()).unwrap();
    assert!(index.records.is_empty());
    assert!(find_titles(&index, &titles[0]).is_empty());
}

#[test]
fn an_edit_rewrites_one_record_for_each_indexed_word() {
    let mut rng = StdRng::seed_from_u64(5);
    let mut index = build_from_titles((0..5000).map(|_| generate_word(&mut rng, 10)));
    assert_eq!(index.apply_changes(&[create_change("new", None, Some("Burns of the skin"))]), Ok(2));
    assert_eq!(
        index.apply_changes(&[create_change("new", Some("Burns of the skin"), Some("Burns of the skin"))]),
        Ok(0)
    );
    assert_eq!(index.apply_changes(&[create_change("new", Some("Burns of the skin"), Some("Skin Burns"))]), Ok(2));
    assert_eq!(find_titles(&index, "burns skin"), ["Skin Burns"]);
}

#[test]
fn accepts_titles_up_to_the_limit_and_rejects_longer_ones() {
    let mut rng = StdRng::seed_from_u64(6);
    let titles: Vec<_> = (0..50)
        .map(|_| (generate_word(&mut rng, 256), generate_word(&mut rng, MAX_KEY_AND_TITLE_BYTES - 256)))
        .collect();
    let mut index = MemoryIndex::build(&titles);
    assert_eq!(find_titles(&index, &titles[7].1), [titles[7].1.clone()]);
    let change = create_change("k", None, Some(&"x".repeat(MAX_KEY_AND_TITLE_BYTES)));
    assert_eq!(index.apply_changes(&[change]), Err(IndexError::TitleTooLong(MAX_KEY_AND_TITLE_BYTES + 1)));
}

#[test]
fn rejects_an_unknown_format_version() {
    let mut index = build_from_titles(["Asthma"]);
    index.records.values_mut().for_each(|value| value[0] = 9);
    assert_eq!(index.run_search("asthma").0.err(), Some(IndexError::UnsupportedFormat(9)));
    assert_eq!(index.apply_changes(&[create_change("k", None, Some("Gout"))]), Err(IndexError::UnsupportedFormat(9)));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn any_visible_title_is_found_by_typing_it(title in "[^\\pC\\pZ]\\PC{0,100}") {
        prop_assert!(find_titles(&build_from_titles([&title, "Asthma"]), &title).contains(&title));
    }

    #[test]
    fn an_arbitrary_root_gives_an_error_or_no_hits(level in 0..3u8, body in prop::collection::vec(any::<u8>(), 0..12)) {
        let mut index = build_from_titles(["Asthma"]);
        let body: Vec<u8> = body.iter().map(|byte| byte % 4).collect();
        let root = [&[1, level], &miniz_oxide::deflate::compress_to_vec(&body, 1)[..]].concat();
        index.records.values_mut().for_each(|value| value.clone_from(&root));
        prop_assert!(index.run_search("asthma").0.map_or(true, |results| results.hits.is_empty()));
    }
}
