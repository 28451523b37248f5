//! A record with the typed words, numbers and signs precedes similar ones, and no similar one is an exact match.

mod common;

use common::{MemoryIndex, create_indexes, create_record, create_titled_records};
use tpir_table::{Record, SearchHints};

/// It lowers the score of the expected record below that of the similar one.
const SUBTITLE: &str = ": oral solution for older people, with side effects and warnings";

fn create_keyword_record(key: &str, title: &str, keywords: &[&str]) -> Record {
    let hints = SearchHints { keywords: keywords.iter().map(|keyword| keyword.to_string()).collect(), rank: 0 };
    Record { hints, ..create_record(key, title, "") }
}

/// Returns the key of the first hit, and `is_approximate`.
fn find_first_hit(index: &MemoryIndex, term: &str) -> Option<(String, bool)> {
    let results = index.run_search(term);
    Some((String::from_utf8(results.hits.first()?.key.clone()).unwrap(), results.is_approximate))
}

fn assert_first_hit(records: &[Record], term: &str, expected_key: &str, is_approximate: bool) {
    for index in create_indexes(records) {
        assert_eq!(find_first_hit(&index, term), Some((expected_key.to_owned(), is_approximate)), "term {term:?}");
    }
}

/// Each is a term, a title that has it, and a title that does not.
const DIFFERENT_TITLES: [(&str, &str, &str); 57] = [
    ("omega-3 500", "Omega-3 500 mg", "Omega-3 1 500 mg"),
    ("warfarin 2\u{60C}5 mg", "Warfarin 2.5 mg", "Warfarin 5 mg"),
    ("warfarin 5 mg", "Warfarin 5 mg", "Warfarin 0\u{60C}5 mg"),
    ("plasma B -ve", "Plasma B-", "Plasma B+"),
    ("储存\"-20\"", "储存 -20", "储存 20"),
    ("储存《-20》", "储存 -20", "储存 20"),
    ("lorazepam 5 mg", "Lorazepam—5 mg", "Lorazepam—.5 mg"),
    ("储存“-20”", "储存 -20", "储存 20"),
    ("dalteparin 2 500 IU", "Dalteparin 2 500 IU", "Dalteparin 500 IU"),
    ("dalteparin 500iu", "Dalteparin 500 IU", "Dalteparin 2 500 IU"),
    ("lorazepam '.5 mg'", "Lorazepam ‘.5 mg’", "Lorazepam 5 mg"),
    ("storage at „-20 C“", "Storage at '-20 C'", "Storage at 20 C"),
    ("weight 5'10\"", "Weight 5′10″", "Weight 5'1\""),
    ("weight 5'1", "Weight 5′1″", "Weight 5’10”"),
    ("O-型血", "O-型血", "O+型血"),
    ("RH-형", "RH-형", "RH+형"),
    ("tumor ER-HER2+", "Tumor ER-HER2+", "Tumor ER+HER2+"),
    ("варфарин 2 мг", "Варфарин 2 мг", "Варфарин 1 мг 2 раза"),
    ("fentanyl 50mcg", "Fentanyl 50 µg", "Fentanyl 50 mg"),
    ("fentanyl 50mcg", "Fentanyl 50µg", "Fentanyl 50mg"),
    ("hodgkin lymphoma", "Hodgkin lymphoma", "Non-Hodgkin lymphoma"),
    ("ibuprofen 5%", "Ibuprofen 5 %", "Ibuprofen 5 mg"),
    ("warfarin 2 mg", "Warfarin 2 mg", "Warfarin 1 mg 2 times"),
    ("methotrexate 2.5 mg", "Methotrexate 2.5 mg", "Methotrexate 25 mg"),
    ("methotrexate 25 mg", "Methotrexate 25 mg", "Methotrexate 2.5 mg"),
    ("methotrexate 5 mg", "Methotrexate 5 mg", "Methotrexate 2.5 mg"),
    ("methotrexate 2.5 mg", "Methotrexate 2,5 mg", "Methotrexate 2-5 mg"),
    ("methotrexate 2.5mg", "Methotrexate 2.50 mg", "Methotrexate 5.2 mg"),
    ("methotrexate 5mg", "Methotrexate 5 mg", "Methotrexate 2.5mg"),
    ("warfarin 1", "Warfarin 1mg", "Warfarin 10mg"),
    ("warfarin 1 mg", "Warfarin 1mg", "Warfarin 1.5mg"),
    ("warfarin 1/2", "Warfarin ½", "Warfarin 1½"),
    ("warfarin 12", "Warfarin 12", "Warfarin 1/2"),
    ("warfarin ٢٫٥", "Warfarin 2.5", "Warfarin ٢٥"),
    ("heparin 500", "Heparin 500", "Heparin 2 500"),
    ("heparin 2 500", "Heparin 2\u{A0}500", "Heparin 12\u{A0}500"),
    ("prednisona 25 mg", "Prednisona 25 mg", "Prednisona 2’5 mg"),
    ("glucose 5%,50 ml", "Glucose 5%,50 ml", "Glucose 5%,500 ml"),
    ("ondansetron 4", "Ondansetron 4 mg", "Ondansetron 8 mg IV"),
    ("dexamethasone IV", "Dexamethasone IV", "Dexamethasone 4 mg"),
    ("haemophilia a treatment", "Haemophilia A: treatment", "Haemophilia B treatment"),
    ("chiari I malformation", "Chiari I malformation", "Chiari II malformation"),
    ("heparin 5", "Heparin 5", "Heparin 5 000"),
    ("interferon 106", "Interferon 106", "Interferon 10⁶"),
    ("adrenaline 1:1000", "Adrenaline 1:1000", "Adrenaline 1:10000"),
    ("morphine 5 mg", "Morphine 5 mg", "Morphine 10 mg/5 ml"),
    ("vitamin b1", "Vitamin B1", "Vitamin B12"),
    ("storage at 20", "Storage at 20", "Storage at -20"),
    ("storage at -20", "Storage at −20", "Storage at 20"),
    ("dose <12 years", "Dose <12 years", "Dose >12 years"),
    ("blood type O-", "Blood type O-", "Blood type O+"),
    ("hepatitis a", "Hepatitis A", "Hepatitis B: a guide"),
    ("quinine", "Quinine", "Quinidine"),
    ("prednisone", "Prednisone", "Prednisolone"),
    ("hydroxyzine tablets", "Hydroxyzine tablets", "Hydralazine tablets"),
    ("adrenaline IM dose", "Adrenaline IM dose", "Adrenaline IV dose"),
    ("migraine with aura", "Migraine with aura", "Migraine without aura"),
];

/// The same, where the first title has the term only in another notation, so that it is approximate too.
const RESPELLED_TITLES: [(&str, &str, &str); 37] = [
    ("sertraline 25 mg", "Sertraline \"Zoloft\",25 mg", "Sertraline 0.25 mg"),
    ("morphine 10 mg/ml", "Morphine 10 mg/1 ml", "Morphine 10 mg/5 ml"),
    ("omega 500", "Omega-3 500 mg", "Omega-3 1 500 mg"),
    ("adrenaline 1/10000", "Adrenaline 1:10,000", "Adrenaline 1:1000"),
    ("adrenaline 1\u{2236}10000", "Adrenaline 1:10,000", "Adrenaline 1:1000"),
    ("mother rh negative", "Mother Rh -ve", "Mother Rh +ve"),
    ("platelets A - donor", "Platelets A- donor", "Platelets A+ donor"),
    ("adrenaline 1:10000", "Adrenaline 1:10,000", "Adrenaline 1:1000"),
    ("adrenaline 1:10,000", "Adrenaline 1:10000", "Adrenaline 1:1,000"),
    ("adrenaline 1:20000", "Adrenaline 1:20 000", "Adrenaline 1:2000"),
    ("adrenaline 1/200.000", "Adrenaline 1/200,000", "Adrenaline 1/200"),
    ("adrenaline 1:2500", "Adrenaline 1:2 500", "Adrenaline 1:25000"),
    ("西泮＂.5 mg＂", "西泮 0.5 mg", "西泮 5 mg"),
    ("左洛复 25 mg", "\"左洛复\"-25 mg", "左洛复 100 mg"),
    ("blood O - donor", "Blood O- donor", "Blood O+ donor"),
    ("lorazepam;.5 mg", "Lorazepam 0.5 mg", "Lorazepam 5 mg"),
    ("左洛复 25 mg", "“左洛复”-25 mg", "左洛复 100 mg"),
    ("dalteparin 2 500IU", "Dalteparin 2,500 IU", "Dalteparin 500 IU"),
    ("dalteparin 2500iu", "Dalteparin 2 500 IU", "Dalteparin 2 500 mg"),
    ("penicillin 1250500", "Penicillin 1 250 500", "Penicillin 1 250"),
    ("vitamin b6 100", "Vitamin B-6 100 mg", "Vitamin B-6 25 mg"),
    ("vitamin b6 100", "Vitamin B 6, 100 mg", "Vitamin B6 2 100 mg"),
    ("omega-3 500", "Omega 3 500 mg", "Omega 3 1000 mg"),
    ("lorazepam \".5 mg\"", "Lorazepam 0.5 mg", "Lorazepam 5 mg"),
    ("sertraline 25 mg", "Sertraline „Zoloft“-25 mg", "Sertraline 100 mg"),
    ("warfarin 1-1/2", "Warfarin 1½", "Warfarin 1/2"),
    ("warfarin .5 mg", "Warfarin 0.5 mg", "Warfarin 5 mg"),
    ("heparin 5500", "Heparin 5,500", "Heparin 5.50"),
    ("heparin 1000", "Heparin 1.000", "Heparin 10.000"),
    ("heparin 1000", "Heparin 1'000", "Heparin 1"),
    ("heparin 3500", "Heparin 3 500", "Heparin 4 500"),
    ("prednisona 2'5 mg", "Prednisona 2,5 mg", "Prednisona 25 mg"),
    ("sertraline 25 mg", "Sertraline (Zoloft)-25 mg", "Sertraline 100 mg"),
    ("diabetes tipo I", "Diabetes tipo 1", "Diabetes tipo II"),
    ("blood type O negative", "Blood type O-", "Blood type O+"),
    ("blood type O-ve", "Blood type O negative", "Blood type O"),
    ("drugs you can't take", "Drugs you cannot take", "Drugs you can take"),
];

/// The same, where the second title is a weaker match.
const WEAKER_TITLES: [(&str, &str, &str); 4] = [
    ("insulin", "Insulin", "Insulinoma"),
    ("nicotine", "Nicotine", "Nicotinic acid"),
    ("gall stones", "Gall stones", "Gallstones"),
    ("adrenaline im dose", "Adrenaline IM dose", "Adrenaline IV dose"),
];

#[test]
fn literal_match_is_first_however_long_its_title_is() {
    let exact_cases = DIFFERENT_TITLES.into_iter().chain(WEAKER_TITLES).map(|case| (case, false));
    for ((term, title, other_title), is_approximate) in exact_cases.chain(RESPELLED_TITLES.map(|case| (case, true))) {
        let other = Record {
            hints: SearchHints { rank: 100, keywords: Vec::new() },
            ..create_record("other", other_title, "")
        };
        let records = [create_record("literal", &[title, SUBTITLE].concat(), ""), other];
        assert_first_hit(&records, term, "literal", is_approximate);
        for index in create_indexes(&records) {
            // Both records can be too weak for a term with a further word.
            let first_hit = find_first_hit(&index, &format!("pregnancy, {term}"));
            assert!(first_hit.is_none_or(|hit| hit == ("literal".to_owned(), true)), "term {term:?}");
        }
    }
}

#[test]
fn another_drug_number_or_sign_is_never_an_exact_match() {
    for (term, _, other_title) in DIFFERENT_TITLES.into_iter().chain(RESPELLED_TITLES).chain(WEAKER_TITLES) {
        for index in create_indexes(&[create_record("other", other_title, "")]) {
            assert!(find_first_hit(&index, term).is_none_or(|(_, is_approximate)| is_approximate), "term {term:?}");
        }
    }
}

#[test]
fn other_notation_is_exact_only_after_a_listed_normalisation() {
    let cases = [
        ("levothyroxine 100 mcg", "Levothyroxine 100 µg", false),
        ("amoxicillin 250mg/5ml", "Amoxicillin 250 mg/5 ml", false),
        ("שלום", "\u{5E9}\u{5C1}לום בית", false),
        ("السكري", "مرض الس\u{640}كري", false),
        ("freezer -80", "Freezer \u{200E}\u{2212}\u{200E}80", false),
        ("स्वास्थ्य", "मानसिक स्वास्थ्य", false),
        ("e119", "E11.9 Diabetes", true),
        ("J45.909", "J45909 Asthma", true),
        ("brca1", "BRCA1/2 test", true),
        ("covid19", "COVID-19 vaccine", true),
    ];
    let records = create_titled_records(&cases.map(|(_, title, _)| title));
    for (index, (term, _, is_approximate)) in cases.into_iter().enumerate() {
        assert_first_hit(&records, term, &format!("key-{index}"), is_approximate);
    }
}

#[test]
fn exact_match_has_every_typed_token_in_its_title_or_keywords() {
    let mut record = create_keyword_record("guide", "Kidney stones without fever", &["vitamin D 400 IU", "no salt"]);
    record.value = "Stones are also called calculi.".into();
    let exact_terms = ["kidney stone", "without fever", "vitamin", "400iu", "no salt"];
    let other_terms = [
        "STONES kidney",
        "kidney vitamin d",
        "kidney sto",
        "kidny stones",
        "kidneystones",
        "calculi",
        "kidney fever",
        "the kidney",
        "kidney 400 mg",
        "salt",
    ];
    for (terms, is_approximate) in [(&exact_terms[..], false), (&other_terms, true)] {
        terms.iter().for_each(|term| assert_first_hit(std::slice::from_ref(&record), term, "guide", is_approximate));
    }
}

#[test]
fn same_digit_groups_with_a_dot_are_first_and_approximate() {
    for (dose, same_dose, other_dose) in [
        ("2 500 IE", "2.500 IE", "5.000 IE"),
        ("2 500 IE", "2.500 IE", "500 IE"),
        ("3.500 UI", "3 500 UI", "4 500 UI"),
        ("2.400.000 UI", "2 400 000 UI", "600 000 UI"),
        ("3.125mg", "3,125 mg", "25 mg"),
        ("3,125 mg", "3.125mg", "25 mg"),
        ("3,125mg", "3.125mg", "3.125ml"),
        ("1:2500", "1:2.500", "1:25000"),
    ] {
        let records = create_titled_records(&[&format!("Drug {same_dose}{SUBTITLE}"), &format!("Drug {other_dose}")]);
        assert_first_hit(&records, &format!("drug {dose}"), "key-0", true);
    }
}

#[test]
fn same_number_with_a_stray_space_is_first_and_approximate() {
    for (dose, same_dose, other_dose) in [
        ("0. 5 mg", "0.5 mg", "5 mg"),
        ("2 .5 mg", "2.5 mg", "0.5 mg"),
        ("25 ,000 units", "25,000 units", "25 units"),
        ("1 in 10000", "1:10,000", "1:1000"),
        ("2, 5mg", "2.5 mg", "5 mg"),
        ("2. 5 mg", "2,5mg", "2 mg"),
        ("1 / 2", "1/2", "1"),
        ("1 : 1000", "1:1000", "1:10000"),
        ("1:1000", "1 : 1,000", "1:10000"),
        ("0.5 mg", "0. 5 mg", "5 mg"),
    ] {
        let records = create_titled_records(&[&format!("Drug {same_dose}{SUBTITLE}"), &format!("Drug {other_dose}")]);
        assert_first_hit(&records, &format!("drug {dose}"), "key-0", true);
    }
}

#[test]
fn another_roman_numeral_follows_the_typed_number() {
    let titles = [&format!("Morquio syndrome type IV{}", SUBTITLE.repeat(2)), "Morquio syndrome type I"];
    assert_first_hit(&create_titled_records(&titles), "morquio syndrome 4", "key-0", true);
}

#[test]
fn number_of_a_ratio_is_a_close_approximate_match() {
    let records = create_titled_records(&["Co-codamol 8/500", "Co-codamol 30/500 tablets"]);
    assert_first_hit(&records, "co-codamol 30", "key-1", true);
}

#[test]
fn word_in_the_text_precedes_a_similar_title_and_follows_a_literal_one() {
    let text = "Quinine is also called quinine sulfate.";
    let records =
        [create_record("similar", "Quinidine", ""), create_record("text", &["Malaria", SUBTITLE].concat(), text)];
    assert_first_hit(&records, "quinine", "text", true);
    let records =
        [create_record("similar", "Quinidine", text), create_record("title", &["Quinine", SUBTITLE].concat(), "")];
    assert_first_hit(&records, "quinine", "title", false);
}

#[test]
fn keywords_keep_their_signs_numbers_and_beginnings_at_any_position() {
    for earlier_keywords in [String::new(), "brand ".repeat(20)] {
        let records = [
            create_keyword_record("positive", "Trastuzumab", &[&earlier_keywords, "HER2+", "25 mg"]),
            create_keyword_record(
                "negative",
                &["Palbociclib", SUBTITLE].concat(),
                &[&earlier_keywords, "HER2-", "2.5 mg", "Ibrance"],
            ),
        ];
        for (term, is_approximate) in [("HER2-", false), ("2.5", false), ("her2 negative", true), ("ibran", true)] {
            assert_first_hit(&records, term, "negative", is_approximate);
        }
        assert_first_hit(&records[..1], "HER2-", "positive", true);
        assert_first_hit(&records[1..], "palbociclib 5 mg", "negative", true);
    }
}

#[test]
fn keyword_keeps_the_word_before_its_dash_at_any_position() {
    for earlier_keywords in [String::new(), "brand ".repeat(20), "药".repeat(30)] {
        for keyword in ["COVID-19", "白介素-6"] {
            let records = [create_keyword_record("guide", "Guide", &[&earlier_keywords, keyword])];
            // Beyond the first 64 bytes of keywords, each list has only its own piece, so no phrase is whole.
            assert_first_hit(&records, keyword, "guide", !keyword.is_ascii() && !earlier_keywords.is_empty());
        }
        let records = [create_keyword_record("guide", "Covid", &[&earlier_keywords, "ward-19"])];
        assert_first_hit(&records, "covid-19", "guide", true);
    }
}

#[test]
fn keyword_with_the_same_digit_groups_is_first() {
    let records =
        [create_keyword_record("other", "Coreg", &["25 mg"]), create_keyword_record("same", "Coreg", &["3,125 mg"])];
    assert_first_hit(&records, "coreg 3.125mg", "same", true);
}

#[test]
fn negated_keyword_is_approximate() {
    let records = [create_keyword_record("negated", "Lymphoma", &["non-Hodgkin"])];
    assert_first_hit(&records, "hodgkin", "negated", true);
    assert_first_hit(&records, "non hodgkin", "negated", false);
}

#[test]
fn stop_word_with_a_meaning_is_found() {
    let records = create_titled_records(&[
        "Blood type A-",
        "Blood type A+",
        "O negative donors",
        "Living with ME",
        "Negative tests",
    ]);
    for (term, key) in [("A-", "key-0"), ("a+", "key-1"), ("blood type a-ve", "key-0"), ("ME", "key-3")] {
        assert_first_hit(&records, term, key, false);
    }
    for (term, key) in [("A negative", "key-0"), ("a pos", "key-1"), ("a negative test", "key-4")] {
        assert_first_hit(&records, term, key, true);
    }
}

#[test]
fn inflection_of_a_stop_word_is_not_exhaustive() {
    for index in create_indexes(&create_titled_records(&["Living will", "Human being"])) {
        assert!(!index.run_search("wills").is_exhaustive && !index.run_search("beings").is_exhaustive);
    }
}

#[test]
fn word_after_the_twelfth_counts_for_the_flag() {
    let title = "alfa bravo charlie delta echo foxtrot golf hotel india juliett kilo lima";
    assert_first_hit(&create_titled_records(&[title]), &format!("{title} zulu"), "key-0", true);
}

/// Comparing every pair of a long term with every title would exceed the deadline of the ranking.
#[test]
fn word_order_counts_only_at_the_start_of_a_long_term() {
    let index = MemoryIndex::build(&create_titled_records(&["高血压", "高压血"]));
    let find_first_hits = |word_count: usize| {
        ["血压", "压血"]
            .map(|ending| find_first_hit(&index, &format!("{} the {ending}", "高".repeat(word_count))).unwrap())
    };
    let [short_term_hits, long_term_hits] = [2, 300].map(find_first_hits);
    assert_ne!(short_term_hits[0], short_term_hits[1]);
    assert_eq!(long_term_hits[0], long_term_hits[1]);
}

#[test]
fn new_record_is_found_by_a_word_that_the_vocabulary_lacks() {
    let titles = [
        "Home care",
        "Less salt",
        "Feeling hopeless",
        "Heart failure",
        "Burn first aid",
        "Irregular heartbeat",
        "Ear infection",
        "Muscle ache",
        "Earwax",
        "Teach good habits",
        "Pregnancy",
    ];
    let mut index = MemoryIndex::build(&create_titled_records(&titles));
    let words = ["homeless", "heartburn", "earache", "hear", "hope"];
    index.insert_records(&words.map(|word| create_record(word, &format!("Advice: {word} in pregnancy"), "")));
    for word in words {
        for term in [word.to_owned(), format!("pregnancy {word}")] {
            assert_eq!(find_first_hit(&index, &term), Some((word.to_owned(), false)), "term {term:?}");
        }
    }
    let hits = index.run_search("heartburn homeless").hits;
    assert_eq!(hits.iter().filter(|hit| hit.title.starts_with("Advice")).count(), 2);
    assert_eq!(find_first_hit(&index, "iregular hartbeat infecton pregnansy").map(|hit| hit.1), Some(true));
}

#[test]
fn whole_title_is_found_among_many_new_ones_with_its_words() {
    let mut index = MemoryIndex::build(&create_titled_records(&["Parkview", "North clinic"]));
    let create_clinic =
        |index: usize| create_record(&format!("clinic-{index}"), ["Maryview North", "North clinic"][index % 2], "");
    index.insert_records(&Vec::from_iter((0..600).map(create_clinic)));
    index.insert_records(&[create_record("whole", "Maryview North clinic", "")]);
    assert_eq!(find_first_hit(&index, "maryview north clinic"), Some(("whole".to_owned(), false)));
}

#[test]
fn scope_leads_by_five_hits_whatever_the_lengths_of_the_titles() {
    let create_copy = |index| create_record(&format!("cms-{index}"), "Gout", "");
    let create_guide = |index| create_record(&format!("en-{index}"), &format!("Gout{}", SUBTITLE.repeat(4)), "");
    let records = Vec::from_iter((0..20).map(create_copy).chain((0..5).map(create_guide)));
    let hits = MemoryIndex::build_with_scopes(&records, &["cms-"]).run_search("gout").hits;
    assert_eq!(hits[..15].iter().filter(|hit| hit.key.starts_with(b"cms-")).count(), 10);
}
