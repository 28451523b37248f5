//! Signs, numerals, words inside words, and what the flags claim about them.

mod common;

use common::{MemoryIndex, create_indexes, create_record, create_titled_records};

/// Each case is a term, the expected first hit, and the expected `is_approximate`.
fn assert_first_hits(titles: &[&str], cases: &[(&str, &str, bool)]) {
    for (index_number, index) in create_indexes(&create_titled_records(titles)).iter().enumerate() {
        for &(term, expected_title, is_approximate) in cases {
            let results = index.run_search(term);
            let actual = (results.hits.first().map(|hit| &*hit.title), results.is_approximate);
            assert_eq!(actual, (Some(expected_title), is_approximate), "term {term:?}, index {index_number}");
        }
    }
}

#[test]
fn titles_that_differ_only_in_symbols_are_their_own_first_hits() {
    let titles = [
        "Blood group O+",
        "Blood group O-",
        "Blood group O",
        "Blood group A+",
        "Blood group A-",
        "HER2+ breast cancer",
        "HER2- breast cancer",
        "ER+/PR- tumors",
        "ER-/PR+ tumors",
        "Storage at +20 °C",
        "Storage at -20 °C",
        "Children <5 years",
        "Children >5 years",
        "Dose 2-5 mg",
        "Dose 2.5 mg",
        "C#",
        "C++",
    ];
    assert_first_hits(&titles, &titles.map(|title| (title, title, false)));
}

#[test]
fn signs_match_in_every_notation() {
    let titles = [
        "Blood group A+",
        "Blood group A-",
        "Blood group B+",
        "Blood group O+",
        "Blood group O-",
        "HER2-negative breast cancer",
        "HER2-positive breast cancer",
        "Short- and long-term care",
        "Storage at +20 °C",
        "Storage at -20 °C",
    ];
    assert_first_hits(
        &titles,
        &[
            ("o- blood", "Blood group O-", false),
            ("blood o\u{2212}", "Blood group O-", false),
            ("blood group o -", "Blood group O-", false),
            ("blood group O(-)", "Blood group O-", false),
            ("o negative blood", "Blood group O-", false),
            ("a- blood", "Blood group A-", false),
            ("blood group a neg", "Blood group A-", false),
            ("her2+ cancer", "HER2-positive breast cancer", false),
            ("her2- cancer", "HER2-negative breast cancer", false),
            ("-20 storage", "Storage at -20 °C", false),
            ("short and long term", "Short- and long-term care", false),
        ],
    );
}

#[test]
fn opposite_sign_or_another_number_is_approximate() {
    assert_first_hits(
        &["Blood group B+", "HER2-positive cancer", "Stage III melanoma", "Type 10 collagen"],
        &[
            ("blood group b-", "Blood group B+", true),
            ("her2- cancer", "HER2-positive cancer", true),
            ("stage ii melanoma", "Stage III melanoma", true),
            ("type 1 collagen", "Type 10 collagen", true),
        ],
    );
}

#[test]
fn numbers_match_in_every_notation() {
    let titles = [
        "Type 1 diabetes",
        "Type 2 diabetes",
        "Stage I cancer",
        "Stage II cancer",
        "Stage III cancer",
        "Stage IV cancer",
        "Factor V deficiency",
        "Factor VIII deficiency",
        "Factor X deficiency",
        "السكري من النوع 1",
        "السكري من النوع 2",
    ];
    assert_first_hits(
        &titles,
        &[
            ("type ii diabetes", "Type 2 diabetes", false),
            ("diabetes type Ⅱ", "Type 2 diabetes", false),
            ("type i diabetes", "Type 1 diabetes", false),
            ("cancer stage 4", "Stage IV cancer", false),
            ("cancer stage 1", "Stage I cancer", false),
            ("cancer stage ii", "Stage II cancer", false),
            ("factor 8", "Factor VIII deficiency", false),
            ("factor 10", "Factor X deficiency", false),
            ("النوع ٢", "السكري من النوع 2", false),
        ],
    );
}

#[test]
fn whole_title_with_a_respelled_number_is_found_among_full_lists() {
    let mut titles = vec!["Chronic kidney disease stage 4 diet".to_owned()];
    for word in ["Chronic", "Kidney", "Disease", "Stage", "4", "Diet"] {
        titles.extend((100..400).map(|index| format!("{word} {index}")));
    }
    let titles = Vec::from_iter(titles.iter().map(String::as_str));
    assert_first_hits(&titles, &[("chronic kidney disease stage iv diet", titles[0], false)]);
}

#[test]
fn words_inside_words_match() {
    let titles = [
        "مرض السكري",
        "علاج ربو",
        "โรคเบาหวาน",
        "โรคไข้เลือดออก",
        "소아천식",
        "폐암",
        "HbA1c test",
        "מחלת הסוכרת",
        "COVID19",
    ];
    assert_first_hits(
        &titles,
        &[
            ("سكري", "مرض السكري", false),
            ("بالسكري", "مرض السكري", false),
            ("الربو", "علاج ربو", false),
            ("เบาหวาน", "โรคเบาหวาน", false),
            ("เลือด", "โรคไข้เลือดออก", false),
            ("ไข้เลือดออก", "โรคไข้เลือดออก", false),
            ("천식", "소아천식", false),
            ("암", "폐암", false),
            ("a1c", "HbA1c test", false),
            ("סוכרת", "מחלת הסוכרת", false),
            ("19", "COVID19", false),
        ],
    );
}

#[test]
fn exhaustive_search_has_every_title_with_the_inner_word() {
    let titles = Vec::from_iter((0..300).map(|index| format!("소아천식 {index}")));
    for (title_count, expected) in [(20, (20, true)), (300, (50, false))] {
        let titles = Vec::from_iter(titles[..title_count].iter().map(String::as_str));
        let results = MemoryIndex::build(&create_titled_records(&titles)).run_search("천식");
        assert_eq!((results.hits.len(), results.is_exhaustive), expected);
    }
}

#[test]
fn title_with_three_common_words_survives_in_full_pair_lists() {
    let mut records = vec![create_record("expected", "Kidney pain and diet after surgery in older adults", "x")];
    for pair in ["Kidney diet", "Kidney pain", "Diet pain"] {
        records.extend((0..200).map(|index| format!("{pair} {index}")).map(|title| create_record(&title, &title, "x")));
    }
    let results = MemoryIndex::build(&records).run_search("kidney pain diet");
    assert_eq!((&results.hits[0].key[..], results.is_approximate), (&b"expected"[..], false));
}
