//! A phrase finds its pin or synonym in whatever surrounds it, and the rules always fit in the public page.

mod common;

use common::{MemoryIndex, create_record, create_titled_records};
use tpir_search::{MAX_RULES_BYTES, PhraseRules, Vocabulary};
use tpir_table::{MAX_BLOB_BYTES, MAX_TITLE_BYTES};

fn create_index() -> MemoryIndex {
    let records = create_titled_records(&[
        "Helpline",
        "Paracetamol >12 years",
        "Paracetamol <12 years: syrup",
        "ERBB2+",
        "ERBB2- tumors",
        "Paracetamol 1% 2 ml",
        "Paracetamol solution for infusion 2%",
        "당뇨병",
        "임신성당뇨 관리",
    ]);
    let mut rules = PhraseRules::default();
    let pinned = ["suicide", "overdose", "can't breathe", "O-", "988", "5 mg", "ฆ่าตัวตาย", "자살", "انتحار", "התאבדות"];
    rules.add_pin(&pinned.map(String::from), "key-0", Some(&records[0]));
    rules.add_synonym(&["kill myself", "don't want to live", "kms"].map(String::from), "suicide");
    rules.add_synonym(&["acetaminophen".into()], "paracetamol");
    rules.add_synonym(&["her2".into()], "erbb2");
    rules.add_synonym(&["당뇨".into()], "당뇨병");
    rules.add_synonym(&["죽".into()], "자살");
    MemoryIndex::build(&records).with_rules(rules)
}

fn is_pinned(index: &MemoryIndex, term: &str) -> bool {
    index.run_search(term).hits.first().is_some_and(|hit| hit.title == "Helpline")
}

#[test]
fn phrase_matches_in_any_punctuation() {
    let index = create_index();
    for mark in ["-", " -", "–", "+", "(", "'", "’", "\"", "…", "!!", "/", "_", "*", "😢"] {
        for phrase in ["KILL myself", "overdose", "can't breathe", "Don’t want to live"] {
            for term in
                [format!("{phrase}{mark}"), format!("{phrase}{mark} help"), format!("help{mark}{phrase}{mark}now")]
            {
                assert!(is_pinned(&index, &term), "{term}");
            }
        }
    }
}

#[test]
fn phrase_matches_with_any_apostrophe() {
    let index = create_index();
    for apostrophe in ["", "´", "`", "‘", "′", "ʻ", "＇", ";", " ", "\""] {
        for term in [format!("can{apostrophe}t breathe"), format!("I don{apostrophe}t want to live")] {
            assert!(is_pinned(&index, &term), "{term}");
        }
    }
}

#[test]
fn phrase_matches_inside_words_of_scripts_that_join_them() {
    let index = create_index();
    for term in ["อยากฆ่าตัวตายค่ะ", "자살하고 싶어요", "동반자살", "أفكر في الانتحار", "חושב על ההתאבדות"]
    {
        assert!(is_pinned(&index, term), "{term}");
    }
    assert!(!is_pinned(&index, "자삶") && !is_pinned(&index, "antisuicide"));
}

#[test]
fn phrase_matches_at_the_end_of_a_long_term() {
    assert!(is_pinned(&create_index(), &("я не знаю ".repeat(500) + "kill myself")));
}

#[test]
fn phrase_needs_its_sign_and_is_no_unit() {
    let index = create_index();
    let terms = ["o- blood", "kms", "i want to kms", "o+ blood", "o blood", "10 kms", "walk 2.5 kms a day"];
    assert_eq!(terms.map(|term| is_pinned(&index, term)), [true, true, true, false, false, false, false]);
}

#[test]
fn synonym_keeps_the_signs_of_the_term() {
    let index = create_index();
    for (term, expected_key) in [("acetaminophen <12 years", b"key-2"), ("HER2-", b"key-4")] {
        assert_eq!(index.run_search(term).hits[0].key, expected_key, "{term}");
    }
}

#[test]
fn synonym_keeps_a_percent_sign_and_the_rest_of_its_word() {
    let index = create_index();
    for (term, expected_key) in [("acetaminophen 2%", b"key-6"), ("임신성당뇨", b"key-8"), ("당뇨로죽고싶다", b"key-0")]
    {
        assert_eq!(index.run_search(term).hits[0].key, expected_key, "{term}");
    }
}

#[test]
fn phrase_matches_beside_a_number_but_not_inside_one() {
    let index = create_index();
    let terms = ["dumped at 16, kms", "year 12. kms", "16 - kms", "call 988/911", "2.5 mg", "2'5 mg", "1/5 mg"];
    assert_eq!(terms.map(|term| is_pinned(&index, term)), [true, true, true, true, false, false, false]);
}

#[test]
fn number_of_a_phrase_keeps_its_separators_apart_from_those_of_thousands() {
    let records = create_titled_records(&["Helpline"]);
    let mut rules = PhraseRules::default();
    rules.add_pin(&["24/7", "10,000 units", "2 5"].map(String::from), "key-0", Some(&records[0]));
    let index = MemoryIndex::build(&records).with_rules(rules);
    let terms = ["24/7 line", "10000 units", "10 000 units", "24 7", "2.5", "10 units"];
    assert_eq!(terms.map(|term| is_pinned(&index, term)), [true, true, true, false, false, false]);
}

/// Returns the most synonyms and 50 pins with the largest titles that take at most `max_bytes`.
fn create_rules(max_bytes: usize) -> PhraseRules {
    let (mut rules, record) = (PhraseRules::default(), create_record("key", &"é".repeat(MAX_TITLE_BYTES / 2), ""));
    (0..50).for_each(|index| rules.add_pin(&["suicide".into()], &format!("key-{index}"), Some(&record)));
    loop {
        let mut extended = rules.clone();
        extended.add_synonym(&vec!["심근경색".repeat(4); 4], "심장");
        if extended.clone().measure_page_bytes() > max_bytes {
            return rules;
        }
        rules = extended;
    }
}

#[test]
fn largest_vocabulary_scopes_and_rules_fit_in_the_public_page() {
    // Short words without common prefixes have the most overhead.
    let create_title = |index: u32| {
        String::from_iter(
            (0..20).flat_map(|offset| [char::from_u32(0x3400 + (index * 20 + offset) % 27_000).unwrap(), ' ']),
        )
    };
    let records = Vec::from_iter((0..1400).map(|index| create_record(&index.to_string(), &create_title(index), "")));
    let mut vocabulary = MemoryIndex::build(&records).indexer.get_vocabulary().clone();
    let scope_count = (0..).take_while(|index| vocabulary.add_scope(&[format!("{}{index}", "é".repeat(120))])).count();
    assert!(scope_count > 50);
    let rules = create_rules(MAX_RULES_BYTES);
    let page = vocabulary.with_rules(rules.clone()).unwrap().encode();
    assert!(page.len() <= MAX_BLOB_BYTES && Vocabulary::decode(&page).unwrap().with_rules(rules).is_none());

    // An earlier release accepted larger rules.
    let page = vocabulary.with_rules(create_rules(MAX_BLOB_BYTES)).unwrap().encode();
    assert!(page.len() <= MAX_BLOB_BYTES && Vocabulary::decode(&page).unwrap().is_pinned(b"key-49"));
}
